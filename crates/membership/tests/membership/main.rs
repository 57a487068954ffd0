//! Tests of gossip on a simulated network, of placement and of the genesis record.

mod decoding;
mod detection;
mod genesis;
mod golden;
mod identity;
mod lifecycle;
mod measurements;
mod neighbors;
mod network;
mod placement;
mod rules;
