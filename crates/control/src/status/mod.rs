//! The state of the whole swarm, collected on demand from every live member.
//!
//! It needs no quorum, so it also works while cells are unavailable. A node collects at most once
//! per refresh interval, however many clients ask, and not at all if none does.

mod cell_counts;
mod diagnosis;
mod report;
mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{CellCounts, FailureScenario, NodeStatus, SwarmStatus};
use cellswarm_membership::{Member, Mode, Placement};
use cellswarm_types::{CellError, ErrorCode, LatencyHistogram, ReplicaId};
use report::{NodeReport, ReportRequest, Sample};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::swarm::is_live_member;
use crate::{
    CatalogStore, CellDirectory, FloatingAddressService, PlacementService, Swarm, TimeService,
    UpgradeService, describe_member,
};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps the collecting node's traffic near 5% of a 10 Mbit/s link, whatever the swarm's size.
const REFRESH_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);

#[derive(Default)]
struct StatusCache {
    /// The last status, with the time at which it expires.
    swarm: Mutex<Option<(Instant, SwarmStatus)>>,
    local: Mutex<Option<(Sample, NodeReport)>>,
    missing_cells: Mutex<Option<cell_counts::MissingCellSearch>>,
}

/// Collects the status of the swarm, and reports that of this node.
pub struct StatusService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    directory: Arc<CellDirectory>,
    addresses: Arc<FloatingAddressService>,
    time: Arc<TimeService>,
    upgrade: Arc<UpgradeService>,
    placement: Arc<PlacementService>,
    cache: StatusCache,
}

impl StatusService {
    pub(crate) fn new(
        swarm: &Swarm,
        catalog: &Arc<CatalogStore>,
        directory: &Arc<CellDirectory>,
        addresses: &Arc<FloatingAddressService>,
        time: &Arc<TimeService>,
        upgrade: &Arc<UpgradeService>,
        placement: &Arc<PlacementService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            directory: directory.clone(),
            addresses: addresses.clone(),
            time: time.clone(),
            upgrade: upgrade.clone(),
            placement: placement.clone(),
            cache: StatusCache::default(),
        })
    }

    pub(crate) fn start_status_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_report_request);
        self.swarm.register_service(self, Self::handle_failure_scenario);
    }

    pub async fn get_swarm_status(self: &Arc<Self>) -> SwarmStatus {
        let mut cache = self.cache.swarm.lock().await;
        if let Some((_, status)) = cache.as_ref().filter(|(expiry, _)| Instant::now() < *expiry) {
            return status.clone();
        }
        let (reports, mut missing_cells) =
            tokio::join!(self.swarm.query_live_members(&ReportRequest), self.count_missing_cells());
        let members = self.swarm.get_members();
        let live_members_hash = cell_counts::hash_live_members(&members);
        missing_cells.is_partial |=
            reports.values().any(|report| report.live_members_hash != live_members_hash)
                || reports.len() != count_live_members(&members);
        let replica_count = self
            .swarm
            .node
            .watch_genesis()
            .borrow()
            .as_ref()
            .map_or(0, |genesis| genesis.replica_count);
        let mut zone_losses = zones::ZoneLosses::new();
        for (zone, loss) in reports.values().flat_map(|report| &report.zone_losses) {
            *zone_losses.entry(zone.clone()).or_default() += *loss;
        }
        let mut status = build_status(&members, replica_count, reports);
        let rules = &self.catalog.get_catalog().placement_rules;
        let zone_findings = zones::describe_zones(
            &mut status,
            rules,
            &self.placement.list_zone_members(),
            &zone_losses,
        );
        status.cells = cell_counts::merge_counts(missing_cells, status.cells);
        status.floating_addresses = self.addresses.describe_floating_addresses(&status.nodes);
        status.time = self.time.get_time_status().await.unwrap_or_default();
        status.findings = diagnosis::diagnose_swarm(&status);
        status.findings.extend(zone_findings);
        status.findings.splice(..0, self.catalog.get_catalog().diagnose_restore());
        status.findings.extend(self.upgrade.diagnose_upgrade().await);
        *cache = Some((
            Instant::now() + Duration::from_millis(status.refresh_interval_ms),
            status.clone(),
        ));
        status
    }

    /// Counts the cells as they would be after `scenario`, from their actual configs.
    pub async fn predict_failure(
        self: &Arc<Self>,
        scenario: &FailureScenario,
    ) -> Result<CellCounts, CellError> {
        cell_counts::validate_scenario(scenario, &self.swarm.get_members())?;
        let replies = self.swarm.query_live_members(scenario).await;
        if let Some(name) = self.swarm.find_missing_member(&replies) {
            return Err(ErrorCode::Unavailable
                .with_message(format!("node {name} did not report its cells; retry")));
        }
        Ok(replies.into_values().fold(self.count_missing_cells().await, cell_counts::merge_counts))
    }
}

fn count_live_members(members: &[Member]) -> usize {
    members.iter().filter(|member| is_live_member(member)).count()
}

fn build_status(
    members: &[Member],
    replica_count: usize,
    mut reports: BTreeMap<ReplicaId, NodeReport>,
) -> SwarmStatus {
    let refresh_interval =
        MIN_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_MEMBER * members.len() as u32);
    let placed = members.iter().filter(|member| member.is_in_placement());
    let placed: Vec<_> = placed.map(|member| member.profile.to_placement_member()).collect();
    let tolerance = Placement::without_neighbors(&placed, replica_count).get_fault_tolerance();
    let mut status = SwarmStatus {
        refresh_interval_ms: refresh_interval.as_millis() as u64,
        replica_count,
        tolerated_failures: zones::describe_tolerance(tolerance),
        ..SwarmStatus::default()
    };
    let (mut latency, live_member_count) =
        (LatencyHistogram::default(), count_live_members(members));
    for member in members.iter().filter(|member| member.mode != Mode::Removed) {
        let health = reports.remove(&member.profile.replica).map(|mut report| {
            // A node with a bad link takes its peers for down, and their cells for unavailable.
            if report.live_member_count < live_member_count {
                let CellCounts { total, system, .. } = report.cells;
                report.cells = CellCounts { total, system, ..CellCounts::default() };
            }
            status.cells =
                cell_counts::merge_counts(std::mem::take(&mut status.cells), report.cells);
            status.pending_repair_count += report.health.pending_repair_count;
            status.messages_per_second += report.health.messages_per_second;
            status.errors_per_second += report.errors_per_second;
            status.failing_timer_count += report.failing_timer_count;
            status.parked_timer_count += report.parked_timer_count;
            status.deadlocked_cells.extend(report.deadlocked_cells);
            status.repair_bytes_per_second += report.repair_bytes_per_second;
            status.hottest_cells.extend(report.hottest_cells);
            latency = latency + report.latency;
            report.health
        });
        let software_version = member.profile.software_version.clone();
        status.nodes.push(NodeStatus { member: describe_member(member), software_version, health });
    }
    report::keep_hottest_cells(&mut status.hottest_cells);
    (status.latency_p50_ms, status.latency_p99_ms) =
        (latency.get_quantile_ms(0.5), latency.get_quantile_ms(0.99));
    status
}
