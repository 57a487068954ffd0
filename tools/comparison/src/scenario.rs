//! The workloads, and the networks on which they run.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail};
use cellswarm_launcher::Signal;
use cellswarm_load::Workload;

/// With fewer cells, an owner's batching would turn every workload into the hot one.
const CELLS_PER_NODE: u64 = 1000;
const LARGE_CELLS_PER_NODE: u64 = 400;
const FAILOVER_CELLS_PER_NODE: u64 = 10;
const HOT_SENDER_COUNT: usize = 200;

/// Parsed from `NETWORK/WORKLOAD`.
#[derive(Clone)]
pub struct Scenario {
    pub name: String,
    pub node_count: usize,
    pub has_board_links: bool,
    /// If true, the first board has a slower link than the others.
    pub has_slow_link: bool,
    /// If true, MQTT devices send the messages, and etcd takes no part.
    pub has_devices: bool,
    pub workload: Workload,
    pub state_kib: usize,
    /// If set, the first node gets this signal, and the result is a failover time and not a rate.
    pub fault_signal: Option<Signal>,
}

impl Scenario {
    pub fn get_latency_limit(&self) -> Duration {
        Duration::from_millis(if self.has_board_links { 250 } else { 100 })
    }

    /// The first rate of the search, at which the costs of the systems are compared.
    pub fn get_reference_rate(&self) -> f64 {
        self.node_count as f64 * if self.has_board_links { 100.0 } else { 400.0 }
    }
}

impl FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let (network_name, workload_name) = name.split_once('/').unwrap_or((name, ""));
        let (node_count, has_board_links) = match network_name {
            "loopback" => (5, false),
            "boards-5" => (5, true),
            "boards-15" => (15, true),
            _ => bail!("expected the network loopback, boards-5 or boards-15"),
        };
        let uniform = Workload::new(0..CELLS_PER_NODE * node_count);
        let failover = Workload::new(0..FAILOVER_CELLS_PER_NODE * node_count);
        let (workload, state_kib, fault_signal) = match workload_name {
            "uniform" | "devices" => (uniform, 1, None),
            "slow-link" if has_board_links => (uniform, 1, None),
            "zipf" => (Workload { zipf_exponent: 1.0, ..uniform }, 1, None),
            "hot" => {
                (Workload { hot_sender_count: HOT_SENDER_COUNT, ..Workload::new(0..1) }, 1, None)
            }
            "reads" => (Workload { read_fraction: 0.9, ..uniform }, 1, None),
            "large" => (Workload::new(0..LARGE_CELLS_PER_NODE * node_count), 64, None),
            "kill" => (failover, 1, Some(Signal::KILL)),
            "stop" => (failover, 1, Some(Signal::STOP)),
            _ => bail!(
                "expected the workload uniform, zipf, hot, reads, large, devices, slow-link (on boards), kill or stop"
            ),
        };
        let (name, node_count) = (name.to_owned(), node_count as usize);
        let has_slow_link = workload_name == "slow-link";
        Ok(Self {
            name,
            node_count,
            has_board_links,
            has_slow_link,
            has_devices: workload_name == "devices",
            workload,
            state_kib,
            fault_signal,
        })
    }
}
