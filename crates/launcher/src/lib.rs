//! Starts a swarm of node processes on one machine, for `dev`, `demo` and multi-process tests.

mod cluster;
mod cluster_file;
mod options;
mod ports;
mod process;

pub use cluster::LocalCluster;
pub use cluster_file::*;
pub use options::{ClusterOptions, NodeOptions};
pub use process::NodeProcess;
pub use rustix::process::Signal;
