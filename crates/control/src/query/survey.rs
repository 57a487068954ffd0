//! The services through which a member answers a query for its replicas.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_protocol::query::{
    BallotClaim, CellSetDigest, Confirmation, ReadLimits, ReadResult, Reading, RecentRemovals,
    ScannedReplica, SelectedValue, StateSelector,
};
use cellswarm_types::{
    CellError, CellId, CellName, CellPattern, ErrorCode, Priority, ReplicaId, Version,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::pacing::compute_report_delay;
use crate::credential::CellLimits;
use crate::{Deadline, PeerService, QueryService, ServiceId};

/// A page ends where one member has examined this many of its cells.
const MAX_HOSTED_CELLS: usize = 4096;
/// Or where one member has listed this many cells for which no host may have answered.
const MAX_FOLLOWED_CELLS: usize = 2048;
const MAX_CONCURRENT_SURVEYS: usize = 4;
const MAX_REMEMBERED_SURVEYS: usize = 16;

/// The digest of some cells for each peer.
pub(super) type Digests = BTreeMap<ReplicaId, CellSetDigest>;

pub(crate) struct SurveyState {
    slots: Semaphore,
    /// The cells that the latest replies have accounted for, by query ID.
    hosted_cells: Mutex<VecDeque<(u64, Vec<CellId>)>>,
}

impl Default for SurveyState {
    fn default() -> Self {
        Self { slots: Semaphore::new(MAX_CONCURRENT_SURVEYS), hosted_cells: Mutex::default() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CellSelection {
    pub pattern: CellPattern,
    /// Each member filters by it, so that no count or cursor depends on another cell.
    pub limits: CellLimits,
    pub first_cell: CellId,
}

impl CellSelection {
    fn contains_cell(&self, name: &CellName) -> bool {
        self.pattern.matches_cell(name) && self.limits.covers_cell(name)
    }
}

/// Asks a member to read the selected cells that it hosts.
#[derive(Serialize, Deserialize)]
pub(super) struct StateSurvey {
    pub query_id: u64,
    pub selection: CellSelection,
    pub selector: StateSelector,
    pub limits: ReadLimits,
    /// The reply is due after this time.
    pub timeout: Duration,
}

impl PeerService for StateSurvey {
    const ID: ServiceId = ServiceId::SurveyState;
    type Reply = StateReport;
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StateReport {
    pub matches: Vec<(CellName, Version, SelectedValue)>,
    /// The hosted cells without a confirmed reading.
    pub unconfirmed_cells: Vec<CellName>,
    /// If set, the report says nothing about the hosted cells after this one.
    pub last_cell: Option<CellId>,
    /// All hosted cells, by each of their members.
    pub hosted_digests: Digests,
    /// All cells, by their presumed host, which may be this member.
    pub followed_digests: Digests,
    /// The member has removed no selected replica for this long before the end of its scan.
    pub removal_age: Duration,
}

/// Asks a member to vote on the ballots of the caller.
#[derive(Serialize, Deserialize)]
struct ClaimBatch(Vec<BallotClaim>);

impl PeerService for ClaimBatch {
    const ID: ServiceId = ServiceId::ConfirmClaims;
    /// The sorted cells that get no vote.
    type Reply = Vec<CellId>;
}

/// Asks a member for the names of its cells, except where a host's digest shows that it has them all.
#[derive(Serialize, Deserialize)]
pub(super) struct FollowerSurvey {
    pub selection: CellSelection,
    pub last_cell: CellId,
    /// What each host has reported for this member.
    pub hosted_digests: Digests,
    /// The age of the query when the reply is due.
    pub max_removal_age: Duration,
}

impl PeerService for FollowerSurvey {
    const ID: ServiceId = ServiceId::SurveyFollowers;
    type Reply = FollowerReport;
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FollowerReport {
    /// By presumed host.
    pub cells: BTreeMap<ReplicaId, Vec<CellName>>,
    /// If set, the report says nothing about the cells after this one.
    pub last_cell: Option<CellId>,
    pub removals: RecentRemovals,
}

/// Asks a host for the sorted cells that its [`StateReport`] has accounted for.
#[derive(Serialize, Deserialize)]
pub(super) struct HostedCellQuery {
    pub query_id: u64,
}

impl PeerService for HostedCellQuery {
    const ID: ServiceId = ServiceId::ListHostedCells;
    type Reply = Vec<CellId>;
}

impl QueryService {
    pub(crate) fn start_query_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_state_survey);
        self.swarm.register_service(self, Self::handle_follower_survey);
        self.swarm.register_service(self, Self::handle_failure_query);
        self.swarm.register_service(self, |service, host, ClaimBatch(claims)| async move {
            service.swarm.node.list_refused_claims(host, &claims).await
        });
        self.swarm.register_service(self, |service, _, HostedCellQuery { query_id }| async move {
            // Without the list, the caller reads each of the cells.
            let lists = service.surveys.hosted_cells.lock();
            let mut lists = lists.iter().filter(|(id, _)| *id == query_id);
            // After a repeated survey, it is unknown which reply the caller has.
            Ok(match (lists.next(), lists.next()) {
                (Some((_, cells)), None) => cells.clone(),
                _ => Vec::new(),
            })
        });
    }

    /// Returns the selected replicas that were removed before the end of the scan.
    async fn scan_selection(
        &self,
        selection: &CellSelection,
        max_removal_age: Duration,
        mut visit: impl FnMut(ScannedReplica),
    ) -> Result<RecentRemovals, CellError> {
        let scan = self.swarm.node.scan_replicas(selection.first_cell, |replica| {
            if selection.contains_cell(&replica.name) {
                visit(replica);
            }
        });
        scan.await?;
        let mut removals = self.swarm.node.list_removals(max_removal_age).await?;
        removals.replicas.retain(|replica| {
            replica.name.id() >= selection.first_cell && selection.contains_cell(&replica.name)
        });
        Ok(removals)
    }

    async fn handle_state_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        StateSurvey { query_id, selection, selector, limits, timeout }: StateSurvey,
    ) -> Result<StateReport, CellError> {
        let (deadline, read_deadline) =
            (Deadline::after(timeout), Deadline::after(timeout * 2 / 3));
        let Ok(slot) = tokio::time::timeout(timeout / 4, self.surveys.slots.acquire()).await else {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "a node is serving {MAX_CONCURRENT_SURVEYS} other queries; retry later"
            )));
        };
        let (mut report, mut cells) = (StateReport::default(), Vec::<CellName>::new());
        let scan = self.scan_selection(&selection, Duration::MAX, |replica| {
            report.followed_digests.entry(replica.proposer).or_default().add_cell(replica.cell);
            if !replica.is_host {
                return;
            }
            for &member in &replica.members {
                report.hosted_digests.entry(member).or_default().add_cell(replica.cell);
            }
            match cells.get(MAX_HOSTED_CELLS - 1) {
                Some(last) => report.last_cell = Some(last.id()),
                None => cells.push(replica.name),
            }
        });
        let RecentRemovals { replicas, covered_age } = scan.await?;
        report.removal_age = replicas.first().map_or(covered_age, |replica| replica.age);
        drop(replicas);
        let mut hosted_cells = Vec::from_iter(cells.iter().map(CellName::id));
        let read_timeout = read_deadline.get_remaining_time();
        let ReadResult { readings, unread_cells, last_cell } =
            self.swarm.node.read_hosted_cells(selector, cells, limits, read_timeout).await?;
        (report.last_cell, report.unconfirmed_cells) =
            (last_cell.or(report.last_cell), unread_cells);
        for reading in self.confirm_readings(readings, deadline).await? {
            if !reading.is_confirmed() {
                report.unconfirmed_cells.push(reading.name);
            } else if let Some(value) = reading.value {
                report.matches.push((reading.name, reading.version, value));
            }
        }
        hosted_cells.retain(|&cell| report.last_cell.is_none_or(|last| cell <= last));
        hosted_cells.shrink_to_fit();
        self.store_hosted_cells(query_id, hosted_cells);
        drop(slot);
        let (hosts, replica) = (self.swarm.list_live_replicas(), self.swarm.node.get_replica_id());
        let host_index = hosts.iter().position(|&host| host == replica).unwrap_or(0);
        let delay = compute_report_delay(host_index, report.matches.len());
        tokio::time::sleep(delay.min(deadline.get_remaining_time() / 2)).await;
        Ok(report)
    }

    fn store_hosted_cells(&self, query_id: u64, cells: Vec<CellId>) {
        let mut lists = self.surveys.hosted_cells.lock();
        lists.truncate(MAX_REMEMBERED_SURVEYS - 1);
        lists.push_front((query_id, cells));
    }

    /// Runs one round with each peer, until every reading has a majority.
    async fn confirm_readings(
        &self,
        readings: Vec<Reading>,
        deadline: Deadline,
    ) -> Result<Vec<Reading>, CellError> {
        let mut confirmation = Confirmation { readings };
        let send_claims = async |(peer, claims)| {
            (
                peer,
                self.swarm
                    .call_live_member(peer, &ClaimBatch(claims), Priority::Live, deadline)
                    .await,
            )
        };
        let mut replies =
            FuturesUnordered::from_iter(confirmation.list_claims().into_iter().map(send_claims));
        while !confirmation.has_all_majorities()
            && let Some((peer, reply)) = replies.next().await
        {
            if let Ok(refused_cells) = reply {
                confirmation.record_votes(peer, &refused_cells);
            }
        }
        let timeout = deadline.get_remaining_time();
        Ok(self.swarm.node.wait_for_commits(confirmation, timeout).await?.readings)
    }

    async fn handle_follower_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        FollowerSurvey { selection, last_cell, hosted_digests, max_removal_age }: FollowerSurvey,
    ) -> Result<FollowerReport, CellError> {
        let _slot = self.surveys.slots.acquire().await;
        let (mut report, mut digests) = (FollowerReport::default(), Digests::new());
        let (mut name_count, mut last_listed_cell) = (0, None);
        // A cell that this member hosts by now is listed too, because it may have followed it before.
        let scan = self.scan_selection(
            &selection,
            max_removal_age,
            |ScannedReplica { cell, name, proposer, .. }| {
                digests.entry(proposer).or_default().add_cell(cell);
                if cell <= last_cell && name_count < MAX_FOLLOWED_CELLS {
                    report.cells.entry(proposer).or_default().push(name);
                    (name_count, last_listed_cell) = (name_count + 1, Some(cell));
                } else if cell <= last_cell {
                    report.last_cell = last_listed_cell;
                }
            },
        );
        report.removals = scan.await?;
        report.cells.retain(|host, _| digests.get(host) != hosted_digests.get(host));
        // The limit matters only if the omitted cells may be among those that no host has.
        report.last_cell.take_if(|_| {
            digests.iter().all(|(host, digest)| hosted_digests.get(host) == Some(digest))
        });
        Ok(report)
    }
}
