//! Tests of the public API on a simulated network.

mod decoding;
mod handshake;
mod messages;
mod network;
mod paths;
mod transfers;
