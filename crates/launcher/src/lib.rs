//! Starts a swarm of node processes on one machine, for `dev`, `demo` and multi-process tests.

mod cluster;
mod cluster_file;
mod network;
mod options;
mod ports;
mod process;
mod setup;
mod signals;

pub use cluster::LocalCluster;
pub use cluster_file::*;
pub use network::{LinkConditions, Network, NetworkFault};
pub use options::{ClusterOptions, NodeOptions};
pub use process::{NodeProcess, bind_lifetime_to_launcher};
pub use rustix::process::Signal;
pub use setup::SwarmSetup;
pub use signals::wait_for_termination;
