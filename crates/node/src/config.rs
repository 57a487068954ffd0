//! The parameters of [`crate::start_node`].

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use cellswarm_engine::Limits;
use cellswarm_membership::{DEFAULT_GRACE_PERIOD, DEFAULT_WEIGHT, Profile};
use cellswarm_storage::{OpenMode, WearBudget};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{PrefixQuota, ReplicaId};

use crate::DEFAULT_DISCOVERY_PORT;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub name: String,
    pub data_directory: PathBuf,
    pub key: SwarmKey,
    /// Also accepted, during a key rotation.
    pub other_keys: Vec<SwarmKey>,
    /// The UDP address for traffic between nodes.
    pub listen_address: SocketAddr,
    /// Where peers reach `listen_address`. By default that address, with an unspecified IP address
    /// replaced by the current address of a network interface.
    pub advertised_address: Option<SocketAddr>,
    /// `HOST:PORT` of any members. Host names are resolved in the background, repeatedly.
    pub join_addresses: Vec<String>,
    /// The UDP port for beacons, which are used if `listen_address` is 0.0.0.0. 0 disables them.
    pub discovery_port: u16,
    /// Gossiped for clients, with an unspecified IP address replaced by the advertised one.
    pub http_address: Option<SocketAddr>,
    /// Gossiped like `http_address`.
    pub mqtt_address: Option<SocketAddr>,
    pub power: Option<String>,
    pub rack: Option<String>,
    pub zone: Option<String>,
    pub weight: u32,
    pub grace_period: Duration,
    pub value_cache_bytes: usize,
    /// What the node and its child processes may use.
    pub memory_limit_bytes: u64,
    pub open_mode: OpenMode,
    pub wear_budget: WearBudget,
    pub engine_limits: Limits,
    pub prefix_quota: Option<&'static PrefixQuota>,
}

impl NodeConfig {
    pub fn new(
        name: impl Into<String>,
        data_directory: impl Into<PathBuf>,
        key: SwarmKey,
        listen_address: SocketAddr,
    ) -> Self {
        Self {
            name: name.into(),
            data_directory: data_directory.into(),
            key,
            other_keys: Vec::new(),
            listen_address,
            advertised_address: None,
            join_addresses: Vec::new(),
            discovery_port: DEFAULT_DISCOVERY_PORT,
            http_address: None,
            mqtt_address: None,
            power: None,
            rack: None,
            zone: None,
            weight: DEFAULT_WEIGHT,
            grace_period: DEFAULT_GRACE_PERIOD,
            value_cache_bytes: cellswarm_protocol::Settings::DEFAULT_VALUE_CACHE_BYTES,
            memory_limit_bytes: crate::detect_memory_limit(),
            open_mode: OpenMode::Normal,
            wear_budget: WearBudget::default(),
            engine_limits: Limits::default(),
            prefix_quota: None,
        }
    }

    pub(crate) fn create_profile(&self, replica: ReplicaId, node_address: SocketAddr) -> Profile {
        let complete_address = |mut address: SocketAddr| {
            if address.ip().is_unspecified() {
                address.set_ip(node_address.ip());
            }
            address
        };
        Profile {
            http_address: self.http_address.map(complete_address),
            mqtt_address: self.mqtt_address.map(complete_address),
            power: self.power.clone(),
            rack: self.rack.clone(),
            zone: self.zone.clone(),
            weight: self.weight,
            ..Profile::new(&self.name, replica, node_address)
        }
    }
}
