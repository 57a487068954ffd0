//! The settings of a local cluster and of its nodes.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use cellswarm_api::{DEFAULT_DIRECTORY_COUNT, DEFAULT_REPLICA_COUNT};

const POWER_DOMAIN_COUNT: usize = 6;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The path of the `cellswarm` binary.
    pub binary: PathBuf,
    /// Holds the swarm key, `cluster.json`, and each node's log file and data directory.
    pub directory: PathBuf,
    pub nodes: Vec<NodeOptions>,
    /// Used only when the swarm is first initialized, as is `directory_count`.
    pub replica_count: usize,
    pub directory_count: u32,
    /// The name and module of each type to deploy unless it exists.
    pub types: Vec<(&'static str, &'static [u8])>,
}

impl ClusterOptions {
    pub fn new(
        binary: impl Into<PathBuf>,
        directory: impl Into<PathBuf>,
        node_count: usize,
    ) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            nodes: (0..node_count).map(NodeOptions::new).collect(),
            replica_count: DEFAULT_REPLICA_COUNT,
            directory_count: DEFAULT_DIRECTORY_COUNT,
            types: Vec::new(),
        }
    }
}

/// A change takes effect at the node's next start.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: String,
    pub power: String,
    pub rack: String,
    /// Absolute, or relative to the cluster's directory.
    pub data_directory: PathBuf,
    /// If `None`, the cluster sets it to the listen addresses of other nodes.
    pub join_addresses: Option<Vec<SocketAddr>>,
    /// The address on which the node listens.
    pub ip_address: IpAddr,
    /// A program and its arguments, such as `taskset`, that executes the node's command.
    pub command_prefix: Vec<String>,
    /// Additional flags of `cellswarm node`.
    pub extra_arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
}

impl NodeOptions {
    /// Returns the node at the zero-based `index`. Power domains are assigned round-robin.
    pub fn new(index: usize) -> Self {
        let name = format!("node-{}", index + 1);
        let domain_number = index % POWER_DOMAIN_COUNT + 1;
        Self {
            data_directory: name.clone().into(),
            name,
            power: format!("strip-{domain_number}"),
            rack: format!("rack-{domain_number}"),
            join_addresses: None,
            ip_address: Ipv4Addr::LOCALHOST.into(),
            command_prefix: Vec::new(),
            extra_arguments: Vec::new(),
            environment: Vec::new(),
        }
    }
}
