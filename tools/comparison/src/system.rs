//! The systems under test.

use std::any::Any;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Result, bail};
use cellswarm_launcher::{ClusterOptions, LocalCluster};
use cellswarm_load::{
    BlobMethods, CounterMethods, DEFAULT_DEVICES_PER_NODE, DeviceSettings, LoadGenerator,
    SENSOR_SOURCE, SensorMethods, StateLayout, StateSize, SwarmTarget, Workload,
    start_device_generator,
};

use crate::Options;
use crate::machines::Machines;
use crate::peers::{MAX_GROUP_COUNT, Peer, PeerLauncher};
use crate::scenario::Scenario;

pub const CELL_NAME_PREFIX: &str = "c";
/// Holds a node's 400 cells of 64 KiB. The default is sized for a site, with 167 smaller ones.
const LARGE_STATE_CACHE_FLAG: &str = "--cache-mib=36";

#[derive(Clone)]
pub struct System {
    pub name: String,
    pub kind: SystemKind,
}

#[derive(Clone)]
pub enum SystemKind {
    Cellswarm { binary: PathBuf },
    Peer { peer: Peer, group_count: Option<usize> },
}

/// Dropping it stops the system.
pub struct RunningSystem {
    pub generator: LoadGenerator,
    /// By node index.
    pub server_pids: Vec<Vec<u32>>,
    pub _processes: Box<dyn Any>,
}

impl FromStr for System {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let (program, parameter) = name.split_once(':').unwrap_or((name, ""));
        let parse_group_count = || match parameter.parse() {
            Ok(count @ 1..=MAX_GROUP_COUNT) => Ok(Some(count)),
            _ if parameter.is_empty() => Ok(None),
            _ => bail!("expected 1 to {MAX_GROUP_COUNT} groups"),
        };
        let kind = match program {
            "cellswarm" if parameter.is_empty() => {
                SystemKind::Cellswarm { binary: std::env::current_exe()?.with_file_name(program) }
            }
            "cellswarm" => SystemKind::Cellswarm { binary: parameter.into() },
            "etcd" => SystemKind::Peer { peer: Peer::Etcd, group_count: parse_group_count()? },
            "nats" => SystemKind::Peer { peer: Peer::Nats, group_count: parse_group_count()? },
            _ => bail!("expected cellswarm[:BINARY], etcd[:GROUPS] or nats[:GROUPS]"),
        };
        Ok(Self { name: name.to_owned(), kind })
    }
}

impl System {
    pub fn is_peer(&self) -> bool {
        matches!(self.kind, SystemKind::Peer { .. })
    }

    pub fn supports_scenario(&self, scenario: &Scenario) -> bool {
        !(scenario.has_devices && matches!(self.kind, SystemKind::Peer { peer: Peer::Etcd, .. }))
    }

    pub async fn start_servers(
        &self,
        scenario: &Scenario,
        machines: &Machines,
        options: &Options,
    ) -> Result<RunningSystem> {
        match self.kind {
            SystemKind::Cellswarm { ref binary } => start_swarm(binary, scenario, machines).await,
            SystemKind::Peer { peer, group_count } => {
                let group_count = group_count.unwrap_or(select_group_count(peer, scenario));
                PeerLauncher { peer, scenario, machines, options }.start_system(group_count).await
            }
        }
    }
}

/// Returns the number of groups with which `peer` is fastest (journal/peer-comparison.md).
fn select_group_count(peer: Peer, scenario: &Scenario) -> usize {
    let Workload { zipf_exponent, read_fraction, .. } = scenario.workload;
    let has_only_uniform_writes = zipf_exponent == 0.0 && read_fraction == 0.0;
    match peer {
        _ if scenario.workload.cells.end == 1 || scenario.fault_signal.is_some() => 1,
        Peer::Etcd if !scenario.has_board_links => 1,
        Peer::Etcd if scenario.node_count == 5 || has_only_uniform_writes => 5,
        Peer::Etcd => 3,
        Peer::Nats if scenario.has_devices => 4,
        Peer::Nats => MAX_GROUP_COUNT,
    }
}

async fn start_swarm(
    binary: &Path,
    scenario: &Scenario,
    machines: &Machines,
) -> Result<RunningSystem> {
    let mut options = ClusterOptions::new(binary, machines.directory.path(), scenario.node_count);
    options.types = vec![("blob", cellswarm_examples::BLOB)];
    options.types.extend(scenario.has_devices.then_some((SensorMethods::TYPE_NAME, SENSOR_SOURCE)));
    let is_large = scenario.state_kib > 1;
    for (index, node) in options.nodes.iter_mut().enumerate() {
        node.ip_address = machines.addresses[index];
        node.command_prefix = machines.build_server_prefix(index);
        node.extra_arguments
            .extend(["--allow-plain-http", "--allow-plain-mqtt"].map(str::to_owned));
        node.extra_arguments.extend(is_large.then(|| LARGE_STATE_CACHE_FLAG.to_owned()));
    }
    let cluster = LocalCluster::start(options).await?;
    let size = StateSize::FixedKib(scenario.state_kib);
    let layout = if is_large { StateLayout::Value } else { StateLayout::Keys };
    let (workload, config, methods) =
        (&scenario.workload, cluster.build_client_config(), BlobMethods { size, layout });
    let generator = if scenario.has_devices {
        let addresses = cluster.nodes.iter().map(|node| node.mqtt_address()).collect();
        let devices = 0..DEFAULT_DEVICES_PER_NODE * scenario.node_count;
        let settings = DeviceSettings::new(addresses, devices, config.token.clone());
        start_device_generator(
            settings,
            &config,
            workload,
            CELL_NAME_PREFIX,
            SensorMethods(methods),
        )?
    } else {
        LoadGenerator::start(workload, || {
            SwarmTarget::new(config.clone(), workload, CELL_NAME_PREFIX, methods)
        })?
    };
    let server_pids = cluster.nodes.iter().map(|node| Vec::from_iter(node.pid())).collect();
    Ok(RunningSystem { generator, server_pids, _processes: Box::new(cluster) })
}
