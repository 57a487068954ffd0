//! Starts a swarm of node processes on one machine, for `dev`, `demo` and multi-process tests.

mod cluster;
mod cluster_file;
mod network;
mod options;
mod ports;
mod process;
mod signals;

pub use cluster::{LocalCluster, run_command};
pub use cluster_file::*;
pub use network::{LinkConditions, Network, NetworkFault};
pub use options::{ClusterOptions, NodeOptions};
pub use process::{NodeProcess, bind_lifetime_to_launcher};
pub use rustix::process::Signal;
pub use signals::wait_for_termination;
