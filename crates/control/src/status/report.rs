//! One node's share of the status. Rates are differences between two samples of its counters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{CellCounts, CellRate, FailureScenario, NodeHealth, NodeNetwork};
use cellswarm_node::{DiskHealth, NodeStatistics, read_wall_clock};
use cellswarm_types::{CellError, CellName, LatencyHistogram, ReplicaId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cell_counts::hash_live_members;
use super::count_live_members;
use super::zones::ZoneLosses;
use crate::{PeerService, ServiceId, StatusService};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// An older sample would hide the present rates in a long average.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(15);
const MAX_HOTTEST_CELLS: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct ReportRequest;

impl PeerService for ReportRequest {
    const ID: ServiceId = ServiceId::ReportStatus;
    type Reply = NodeReport;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct NodeReport {
    pub health: NodeHealth,
    pub cells: CellCounts,
    pub zone_losses: ZoneLosses,
    /// Of the members with which `cells` was counted.
    pub live_members_hash: u64,
    pub live_member_count: usize,
    pub errors_per_second: f64,
    pub failing_timer_count: u64,
    pub parked_timer_count: u64,
    pub deadlocked_cells: Vec<String>,
    pub repair_bytes_per_second: f64,
    pub latency: LatencyHistogram,
    pub hottest_cells: Vec<CellRate>,
}

pub(super) struct Sample {
    time: Instant,
    clock_offset_ms: i64,
    statistics: NodeStatistics,
    network: NodeNetwork,
    cells: CellCounts,
    zone_losses: ZoneLosses,
    live_members_hash: u64,
    live_member_count: usize,
    message_counts: BTreeMap<CellName, u64>,
}

impl StatusService {
    pub(super) async fn handle_report_request(
        self: Arc<Self>,
        _caller: ReplicaId,
        _request: ReportRequest,
    ) -> Result<NodeReport, CellError> {
        let mut cache = self.cache.local.lock().await;
        if let Some((_, report)) =
            cache.as_ref().filter(|(sample, _)| sample.time.elapsed() < MIN_SAMPLE_INTERVAL)
        {
            return Ok(report.clone());
        }
        let previous = match cache.take() {
            Some((sample, _)) if sample.time.elapsed() < MAX_SAMPLE_INTERVAL => sample,
            _ => self.take_sample().await?,
        };
        tokio::time::sleep_until(previous.time + MIN_SAMPLE_INTERVAL).await;
        let current = self.take_sample().await?;
        let report = build_report(&previous, &current);
        *cache = Some((current, report.clone()));
        Ok(report)
    }

    async fn take_sample(&self) -> Result<Sample, CellError> {
        let (scenario, members) = (FailureScenario::default(), self.swarm.get_members());
        let used_cells = self.swarm.node.filter_replicas(|replica| {
            let is_used = replica.message_count > 0 && !replica.header.name.is_system();
            is_used.then_some((replica.header.name, replica.message_count))
        });
        let (statistics, (cells, zone_losses), used_cells) = tokio::try_join!(
            self.swarm.node.get_statistics(),
            self.count_cells(&scenario, &members),
            used_cells
        )?;
        let message_counts = used_cells.into_iter().collect();
        Ok(Sample {
            time: Instant::now(),
            clock_offset_ms: read_wall_clock() as i64
                - self.swarm.node.read_clock().calendar.unix_ms as i64,
            network: self.addresses.describe_network(),
            statistics,
            cells,
            zone_losses,
            live_members_hash: hash_live_members(&members),
            live_member_count: count_live_members(&members),
            message_counts,
        })
    }
}

fn build_report(previous: &Sample, current: &Sample) -> NodeReport {
    let seconds = (current.time - previous.time).as_secs_f64();
    let get_rate = |get_total: fn(&NodeStatistics) -> u64| {
        get_total(&current.statistics).saturating_sub(get_total(&previous.statistics)) as f64
            / seconds
    };
    let mut hottest_cells = Vec::new();
    for (cell, &count) in &current.message_counts {
        let new_count =
            count.saturating_sub(previous.message_counts.get(cell).copied().unwrap_or(0));
        if new_count > 0 {
            hottest_cells.push(CellRate {
                cell: cell.to_string(),
                messages_per_second: new_count as f64 / seconds,
            });
        }
    }
    keep_hottest_cells(&mut hottest_cells);

    let runtime = &current.statistics.runtime;
    let health = NodeHealth {
        network: current.network.clone(),
        replica_count: runtime.protocol.replica_count,
        hosted_cell_count: runtime.protocol.hosted_cell_count,
        pending_repair_count: runtime.protocol.pending_repair_count,
        messages_per_second: get_rate(|node| {
            node.runtime.protocol.writes_total + node.runtime.protocol.reads_total
        }),
        is_overloaded: runtime.protocol.is_shedding_load,
        replica_capacity_percent: 100 * runtime.protocol.stored_cell_count
            / runtime.protocol.max_replica_count.unwrap_or(u64::MAX),
        is_under_memory_pressure: runtime.protocol.is_under_memory_pressure,
        disk_fault: (runtime.disk_health != DiskHealth::Healthy)
            .then(|| format!("{:?}", runtime.disk_health).to_lowercase()),
        commit_ms: compute_commit_ms(&previous.statistics, &current.statistics),
        clock_offset_ms: current.clock_offset_ms,
    };
    NodeReport {
        health,
        cells: current.cells.clone(),
        zone_losses: current.zone_losses.clone(),
        live_members_hash: current.live_members_hash,
        live_member_count: current.live_member_count,
        errors_per_second: get_rate(|node| {
            let protocol = &node.runtime.protocol;
            let cell_error_count: u64 = protocol.cell_errors_total.values().flatten().sum();
            protocol.overloaded_total + protocol.unavailable_total + cell_error_count
        }),
        failing_timer_count: runtime.protocol.failing_timer_count,
        parked_timer_count: runtime.protocol.parked_timer_count,
        deadlocked_cells: runtime.protocol.deadlocked_cells.clone(),
        repair_bytes_per_second: get_rate(|node| node.runtime.protocol.snapshot_bytes_total),
        latency: runtime.protocol.request_latency
            - previous.statistics.runtime.protocol.request_latency,
        hottest_cells,
    }
}

/// Returns the mean between the samples or, for an idle node, since its start.
fn compute_commit_ms(previous: &NodeStatistics, current: &NodeStatistics) -> f64 {
    let (previous, current) = (&previous.storage, &current.storage);
    let (duration, count) = match current.commit_count.saturating_sub(previous.commit_count) {
        0 => (current.total_commit_duration, current.commit_count.max(1)),
        count => {
            (current.total_commit_duration.saturating_sub(previous.total_commit_duration), count)
        }
    };
    duration.as_secs_f64() * 1000.0 / count as f64
}

pub(super) fn keep_hottest_cells(cells: &mut Vec<CellRate>) {
    cells.sort_by(|left, right| right.messages_per_second.total_cmp(&left.messages_per_second));
    cells.truncate(MAX_HOTTEST_CELLS);
}
