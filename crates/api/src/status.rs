//! The bodies of `/v1/status`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MemberInfo, TimeStatus};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SwarmStatus {
    /// The answering node collects a new status at most this often.
    pub refresh_interval_ms: u64,
    pub replica_count: usize,
    pub time: TimeStatus,
    /// In order of name.
    pub nodes: Vec<NodeStatus>,
    pub cells: CellCounts,
    pub pending_repair_count: u64,
    pub tolerated_failures: ToleratedFailures,
    /// In order of name.
    #[serde(default)]
    pub zones: Vec<crate::ZoneStatus>,
    pub messages_per_second: f64,
    /// Refused and unavailable requests, and failed calls, timers and sends.
    pub errors_per_second: f64,
    /// Timers whose last run failed, and that will be retried.
    pub failing_timer_count: u64,
    /// Failed timers that wait for an operator.
    pub parked_timer_count: u64,
    /// Cells whose sends have stalled in a cycle of full outboxes. At most 8 for each node.
    #[serde(default)]
    pub deadlocked_cells: Vec<String>,
    pub repair_bytes_per_second: f64,
    /// Measured at the ingress nodes, and rounded up by at most a half. Null without traffic.
    pub latency_p50_ms: Option<u64>,
    pub latency_p99_ms: Option<u64>,
    pub hottest_cells: Vec<CellRate>,
    pub floating_addresses: Vec<crate::FloatingAddress>,
    /// The most severe first.
    pub findings: Vec<Finding>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: MemberInfo,
    pub software_version: String,
    /// Null if the node is down or did not answer.
    pub health: Option<NodeHealth>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    pub network: crate::NodeNetwork,
    pub replica_count: u64,
    pub hosted_cell_count: u64,
    pub pending_repair_count: u64,
    pub messages_per_second: f64,
    pub is_overloaded: bool,
    /// Replicas and tombstones, as a share of those that fit in memory. At 100, new cells are refused.
    pub replica_capacity_percent: u64,
    /// True while the node is near its memory budget, and gives clients smaller buffers.
    pub is_under_memory_pressure: bool,
    /// `stalled`, `full` or `failed`; null for a working disk.
    pub disk_fault: Option<String>,
    /// The mean duration of recent log commits.
    pub commit_ms: f64,
    /// The node's wall clock minus calendar time.
    pub clock_offset_ms: i64,
}

/// Counts of cells, system cells included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellCounts {
    pub total: u64,
    pub system: u64,
    /// Cells that lack a voter, but survive the loss of another.
    pub degraded: u64,
    /// Cells that have exactly a majority of live voters.
    pub at_risk: u64,
    /// Cells that have fewer than a majority of live voters.
    pub unavailable: u64,
    /// True if cells may be omitted: a node did not answer, or a part of the directory was not read.
    #[serde(default)]
    pub is_partial: bool,
    /// The names of a few of the cells at risk.
    pub at_risk_examples: Vec<String>,
    pub unavailable_examples: Vec<String>,
}

/// How many of each may fail together, in a fully repaired swarm with all members up, with every
/// cell keeping its majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ToleratedFailures {
    pub nodes: usize,
    pub power_domains: usize,
    pub racks: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CellRate {
    pub cell: String,
    pub messages_per_second: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Error,
    Warning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub severity: Severity,
    /// A stable identifier, such as `slow_disk`.
    pub code: String,
    pub message: String,
    pub remedy: String,
}

/// A hypothetical failure, in addition to the nodes that are down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FailureScenario {
    pub power_domains: Vec<String>,
    pub racks: Vec<String>,
    pub zones: Vec<String>,
}
