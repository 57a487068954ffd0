//! Clusters of real nodes, with real sockets and data directories, in one process.

mod bad_input;
mod genesis;
mod harness;
mod peer_calls;
mod recovery;
mod requests;
