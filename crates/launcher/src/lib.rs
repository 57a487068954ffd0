//! Starts a swarm of node processes on one machine, for `dev`, `demo` and multi-process tests.

mod cluster_file;

pub use cluster_file::*;
