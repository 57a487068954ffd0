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
    /// Spreads the nodes over `zone-1` to `zone-N`. If `None`, a resumed cluster keeps its zones.
    pub zone_count: Option<usize>,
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
            zone_count: None,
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
    /// If empty, the cluster assigns one of its [`ClusterOptions::zone_count`] zones.
    pub zone: String,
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
            zone: String::new(),
            join_addresses: None,
            ip_address: Ipv4Addr::LOCALHOST.into(),
            command_prefix: Vec::new(),
            extra_arguments: Vec::new(),
            environment: Vec::new(),
        }
    }
}

/// Returns the zone of the node at `index`. Zones are assigned round-robin, and the order rotates
/// whenever it would repeat a power domain within a zone. Adding nodes changes no assignment.
pub(crate) fn select_zone(index: usize, zone_count: usize) -> String {
    let mut multiples = (1..).map(|factor| factor * zone_count);
    let period = multiples.find(|multiple| multiple % POWER_DOMAIN_COUNT == 0).unwrap_or(1);
    format!("zone-{}", (index + index / period) % zone_count + 1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn gives_each_zone_every_power_domain_once() {
        for zone_count in 1..=20 {
            let node_count = zone_count * POWER_DOMAIN_COUNT;
            let get_labels =
                |index| (select_zone(index, zone_count), NodeOptions::new(index).power);
            assert_eq!(BTreeSet::from_iter((0..node_count).map(get_labels)).len(), node_count);
        }
    }
}
