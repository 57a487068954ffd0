//! Finds the deleted cells among the names of a listing, without waking the dormant ones.
//!
//! # Invariant
//!
//! A cell counts as deleted only after a quorum read that started during the request: a majority of
//! its replicas has synced one and the same deleted value, or its host says so. A re-creation that
//! committed earlier has reached a member of every majority, so a cell with state is never omitted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{
    Ballot, CellDescription, CellError, CellId, CellName, Epoch, Operation, Priority, RecordHeader,
    ReplicaId, ValueId, ValueStatus,
};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::directory::listing::NameFilter;
use crate::peer_service::MAX_CONCURRENT_MEMBER_CALLS;
use crate::{CellDirectory, Deadline, PeerService, ServiceId};

/// The wait for the last members, if one round of reads can replace their replies.
const LAST_REPLY_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_CONCURRENT_READS: usize = 64;

/// Asks a member for its replicas of deleted cells.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeletionSurvey {
    filter: NameFilter,
    /// Directory indexes and cells, in the order of the listing.
    positions: RangeInclusive<(u32, CellId)>,
}

/// A cell and its deleted value. That is `None` if it has ended its epoch, and may have a successor.
type DeletionReport = (CellId, Option<(Epoch, ValueId)>);

impl PeerService for DeletionSurvey {
    const ID: ServiceId = ServiceId::SurveyDeletions;
    type Reply = Vec<DeletionReport>;
}

fn get_position(name: &CellName, directory_count: u32) -> (u32, CellId) {
    let cell = name.id();
    (cell.get_directory_index(directory_count), cell)
}

fn create_report(header: &RecordHeader) -> DeletionReport {
    let has_ended =
        matches!(header.status, ValueStatus::Sealed { .. }) || header.promised == Ballot::FROZEN;
    (header.name.id(), (!has_ended).then_some((header.config.epoch, header.accepted)))
}

#[derive(Default)]
struct ReportSummary {
    counts: BTreeMap<DeletionReport, usize>,
    deleted_cells: BTreeSet<CellId>,
    /// The cells with a report, but no majority for one value.
    undecided_cells: BTreeSet<CellId>,
}

impl ReportSummary {
    fn add_report(&mut self, report @ (cell, value): DeletionReport, quorum_size: usize) {
        let count = self.counts.entry(report).or_default();
        *count += 1;
        if value.is_some() && *count >= quorum_size {
            self.undecided_cells.remove(&cell);
            self.deleted_cells.insert(cell);
        } else if !self.deleted_cells.contains(&cell) {
            self.undecided_cells.insert(cell);
        }
    }
}

impl CellDirectory {
    /// `names` must match `filter`, and be in the order of the listing.
    pub(crate) async fn find_deleted_cells(
        &self,
        names: &[CellName],
        filter: &NameFilter,
        deadline: Deadline,
    ) -> Result<BTreeSet<CellId>, CellError> {
        let Some((first, last)) = names.first().zip(names.last()) else {
            return Ok(BTreeSet::new());
        };
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let positions = get_position(first, directory_count)..=get_position(last, directory_count);
        let survey = DeletionSurvey { filter: filter.clone(), positions };
        let ReportSummary { mut deleted_cells, undecided_cells, .. } =
            self.collect_deletion_reports(&survey, deadline).await?;
        let mut undecided_names = names.to_vec();
        undecided_names.retain(|name| undecided_cells.contains(&name.id()));
        let reads = stream::iter(undecided_names).map(|name| async move {
            let cell = name.id();
            let description: CellDescription = self
                .swarm
                .submit_operation(name, Operation::Inspect, deadline)
                .await?
                .decode_body()?;
            Ok::<_, CellError>(description.is_deleted.then_some(cell))
        });
        let mut results = reads.buffer_unordered(MAX_CONCURRENT_READS);
        while let Some(deleted_cell) = results.try_next().await? {
            deleted_cells.extend(deleted_cell);
        }
        Ok(deleted_cells)
    }

    /// Fails if the live members that do not reply could be a cell's majority.
    async fn collect_deletion_reports(
        &self,
        survey: &DeletionSurvey,
        deadline: Deadline,
    ) -> Result<ReportSummary, CellError> {
        let quorum_size = self.swarm.get_genesis()?.replica_count / 2 + 1;
        let mut members = self.swarm.sample_live_peers(usize::MAX);
        members.push(self.swarm.node.get_replica_id());
        let (mut tally, mut missing_count, mut last_error) =
            (ReportSummary::default(), members.len(), None);
        let deadline = Deadline::after(deadline.get_remaining_time() * 3 / 4);
        let calls = stream::iter(members)
            .map(|member| self.swarm.call_service(member, survey, Priority::Live, deadline));
        let mut replies = calls.buffer_unordered(MAX_CONCURRENT_MEMBER_CALLS);
        loop {
            let reply = if missing_count < quorum_size
                && tally.undecided_cells.len() <= MAX_CONCURRENT_READS
            {
                tokio::time::timeout(LAST_REPLY_TIMEOUT, replies.next()).await.unwrap_or(None)
            } else {
                replies.next().await
            };
            match reply {
                Some(Ok(reports)) => {
                    missing_count -= 1;
                    reports.into_iter().for_each(|report| tally.add_report(report, quorum_size));
                }
                Some(Err(error)) => last_error = Some(error),
                None => {
                    return last_error
                        .filter(|_| missing_count >= quorum_size)
                        .map_or(Ok(tally), Err);
                }
            }
        }
    }

    pub(crate) async fn handle_deletion_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        DeletionSurvey { filter, positions }: DeletionSurvey,
    ) -> Result<Vec<DeletionReport>, CellError> {
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let reports = self.swarm.node.filter_replicas(move |replica| {
            let header = &replica.header;
            let is_selected = header.status.is_deleted()
                && positions.contains(&get_position(&header.name, directory_count))
                && filter.matches_name(&header.name);
            is_selected.then(|| create_report(header))
        });
        let reports = reports.await?;
        if !reports.is_empty() {
            self.swarm.node.wait_for_sync().await?;
        }
        Ok(reports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_for_one_value_of_an_open_epoch_decides() {
        let is_decided = |values: &[Option<(Epoch, u64)>]| {
            let mut tally = ReportSummary::default();
            for value in values {
                let value = value
                    .map(|(epoch, version)| (epoch, ValueId { version, ..ValueId::default() }));
                tally.add_report((CellId(1), value), 3);
            }
            assert_eq!(tally.deleted_cells.len() + tally.undecided_cells.len(), 1);
            tally.undecided_cells.is_empty()
        };
        let value = Some((0, 5));
        assert!(is_decided(&[value, value, value, Some((0, 2))]));
        assert!(!is_decided(&[value, value, Some((0, 9)), Some((1, 5))]));
        assert!(!is_decided(&[None; 5]));
    }
}
