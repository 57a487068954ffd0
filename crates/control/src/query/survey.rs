//! The services through which a member answers a query for its replicas.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_protocol::query::{
    BallotClaim, CellSetDigest, Confirmation, ReadLimits, ReadResult, Reading, ScannedReplica,
    SelectedValue, StateSelector,
};
use cellswarm_types::{
    CellError, CellId, CellName, CellPattern, ErrorCode, Priority, ReplicaId, Version,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::credential::CellLimits;
use crate::{Control, Deadline, PeerService, ServiceId};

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

impl Control {
    pub(crate) fn start_query_services(self: &Arc<Self>) {
        self.register_service(Self::handle_state_survey);
        self.register_service(Self::handle_follower_survey);
        self.register_service(|control, host, ClaimBatch(claims)| async move {
            control.node.list_refused_claims(host, &claims).await
        });
        self.register_service(|control, _, HostedCellQuery { query_id }| async move {
            // Without the list, the caller reads each of the cells.
            let lists = control.surveys.hosted_cells.lock();
            let mut lists = lists.iter().filter(|(id, _)| *id == query_id);
            // After a repeated survey, it is unknown which reply the caller has.
            Ok(match (lists.next(), lists.next()) {
                (Some((_, cells)), None) => cells.clone(),
                _ => Vec::new(),
            })
        });
    }

    async fn scan_selection(
        &self,
        CellSelection { pattern, limits, first_cell }: &CellSelection,
        mut visit: impl FnMut(ScannedReplica),
    ) -> Result<(), CellError> {
        let scan = self.node.scan_replicas(*first_cell, |replica| {
            if pattern.matches_cell(&replica.name) && limits.covers_cell(&replica.name) {
                visit(replica);
            }
        });
        scan.await
    }

    async fn handle_state_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        StateSurvey { query_id, selection, selector, limits, timeout }: StateSurvey,
    ) -> Result<StateReport, CellError> {
        let (deadline, read_deadline) =
            (Deadline::after(timeout), Deadline::after(timeout * 2 / 3));
        let Ok(_slot) = tokio::time::timeout(timeout / 4, self.surveys.slots.acquire()).await
        else {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "a node is serving {MAX_CONCURRENT_SURVEYS} other queries; retry later"
            )));
        };
        let (mut report, mut cells) = (StateReport::default(), Vec::<CellName>::new());
        let scan = self.scan_selection(&selection, |replica| {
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
        scan.await?;
        let mut hosted_cells = Vec::from_iter(cells.iter().map(CellName::id));
        let read_timeout = read_deadline.get_remaining_time();
        let ReadResult { readings, unread_cells, last_cell } =
            self.node.read_hosted_cells(selector, cells, limits, read_timeout).await?;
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
        let mut lists = self.surveys.hosted_cells.lock();
        lists.truncate(MAX_REMEMBERED_SURVEYS - 1);
        lists.push_front((query_id, hosted_cells));
        Ok(report)
    }

    /// Runs one round with each peer, until every reading has a majority.
    async fn confirm_readings(
        &self,
        readings: Vec<Reading>,
        deadline: Deadline,
    ) -> Result<Vec<Reading>, CellError> {
        let mut confirmation = Confirmation { readings };
        let send_claims = async |(peer, claims)| {
            (peer, self.call_live_member(peer, &ClaimBatch(claims), Priority::Live, deadline).await)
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
        Ok(self.node.wait_for_commits(confirmation, timeout).await?.readings)
    }

    async fn handle_follower_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        FollowerSurvey { selection, last_cell, hosted_digests }: FollowerSurvey,
    ) -> Result<FollowerReport, CellError> {
        let _slot = self.surveys.slots.acquire().await;
        let (mut report, mut digests) = (FollowerReport::default(), Digests::new());
        let (mut name_count, mut last_listed_cell) = (0, None);
        // A cell that this member hosts by now is listed too, because it may have followed it before.
        let scan =
            self.scan_selection(&selection, |ScannedReplica { cell, name, proposer, .. }| {
                digests.entry(proposer).or_default().add_cell(cell);
                if cell <= last_cell && name_count < MAX_FOLLOWED_CELLS {
                    report.cells.entry(proposer).or_default().push(name);
                    (name_count, last_listed_cell) = (name_count + 1, Some(cell));
                } else if cell <= last_cell {
                    report.last_cell = last_listed_cell;
                }
            });
        scan.await?;
        report.cells.retain(|host, _| digests.get(host) != hosted_digests.get(host));
        // The limit matters only if the omitted cells may be among those that no host has.
        report.last_cell.take_if(|_| {
            digests.iter().all(|(host, digest)| hosted_digests.get(host) == Some(digest))
        });
        Ok(report)
    }
}
