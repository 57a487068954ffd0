//! Tests of the public API on a simulated network.

mod decoding;
mod golden;
mod handshake;
mod messages;
mod network;
mod paths;
mod transfers;
