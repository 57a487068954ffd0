//! Finds the cells that have errors.
//!
//! Each cell stores its own errors, and its host keeps a summary of them in memory. A query asks
//! every node for the matching names, and then reads only the cells of one page. See journal/errors.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{ErrorInfo, FailingCell, FailingCellList, FailingCellOrder, FailingCellQuery};
use cellswarm_calendar::{format_unix_time, parse_past_time};
use cellswarm_types::{
    CellDescription, CellError, CellName, ErrorRecord, FailureSummary, Operation, ReplicaId,
    UnixTime,
};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::credential::CellLimits;
use crate::{Credential, Deadline, PeerService, QueryService, ServiceId};

const DEFAULT_LIMIT: u32 = 100;
const MAX_LIMIT: u32 = 200;
const MAX_CONCURRENT_READS: usize = 32;
/// A query waits at most this long for a cell to get a host.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(crate) struct FailureQuery {
    since: UnixTime,
    type_name: Option<String>,
    /// Each node filters by it, so that no count, cursor or flag depends on another cell.
    limits: CellLimits,
    order: FailingCellOrder,
    /// A sort key.
    after: String,
    limit: usize,
}

impl PeerService for FailureQuery {
    const ID: ServiceId = ServiceId::QueryFailures;
    type Reply = FailureReport;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FailureReport {
    /// The first `limit` matches, by sort key.
    cells: BTreeMap<String, (CellName, FailureSummary)>,
    omitted_count: u64,
    is_complete: bool,
}

impl FailureQuery {
    fn matches_name(&self, name: &CellName) -> bool {
        !name.is_system()
            && self.limits.covers_cell(name)
            && self.type_name.as_ref().is_none_or(|selected| selected == name.type_name())
    }

    fn format_sort_key(&self, name: &CellName, summary: &FailureSummary) -> String {
        match self.order {
            FailingCellOrder::Name => name.to_string(),
            FailingCellOrder::Recent => {
                let inverted_time = UnixTime::MAX - summary.last_error_time.unwrap_or(0);
                format!("{}-{inverted_time:016x}-{name}", u8::from(!has_failed_timers(summary)))
            }
        }
    }

    fn matches_summary(&self, summary: &FailureSummary) -> bool {
        summary.last_error_time.is_some_and(|time| time >= self.since) || has_failed_timers(summary)
    }
}

impl FailureReport {
    fn truncate(&mut self, limit: usize) {
        while self.cells.len() > limit {
            self.cells.pop_last();
            self.omitted_count += 1;
        }
    }
}

fn has_failed_timers(summary: &FailureSummary) -> bool {
    summary.failing_timer_count + summary.parked_timer_count > 0
}

pub fn describe_error(record: ErrorRecord) -> ErrorInfo {
    ErrorInfo {
        source: record.source.as_str().to_owned(),
        method: record.method,
        target: record.target,
        code: record.code.as_str().to_owned(),
        message: record.message,
        count: record.count,
        first_time: format_unix_time(record.first_time),
        last_time: format_unix_time(record.last_time),
        deployment: Some(record.deployment).filter(|&number| number > 0),
    }
}

fn parse_query(
    query: FailingCellQuery,
    limits: CellLimits,
    now: UnixTime,
) -> Result<FailureQuery, CellError> {
    let limit = crate::directory::listing::parse_limit(query.limit, DEFAULT_LIMIT, MAX_LIMIT)?;
    let since = query.since.as_deref().map_or(Ok(0), |text| parse_past_time(text, now))?;
    let (order, after) = (query.order.unwrap_or_default(), query.after.unwrap_or_default());
    Ok(FailureQuery { since, type_name: query.type_name, limits, order, after, limit })
}

impl QueryService {
    /// Returns one page of the cells that match `query` and that `credential` covers.
    pub async fn list_failing_cells(
        &self,
        query: FailingCellQuery,
        credential: &Credential,
        deadline: Deadline,
    ) -> Result<FailingCellList, CellError> {
        let now = self.swarm.node.read_clock().calendar.unix_ms;
        let query = parse_query(query, credential.get_cell_limits(), now)?;
        let _slot = crate::directory::listing::acquire_listing_slot(deadline).await?;
        let phase_timeout = FAILOVER_TIMEOUT.min(deadline.get_remaining_time() / 3);
        let collection = self.collect_failures(&query, Deadline::after(phase_timeout));
        let report = deadline.run("finding the cells that have errors", collection).await?;
        let mut list = FailingCellList {
            cell_count: report.omitted_count,
            cells: Vec::new(),
            next: report.cells.keys().next_back().filter(|_| report.omitted_count > 0).cloned(),
            is_complete: report.is_complete,
        };
        let (mut reads, mut listed_cells) = (Vec::new(), BTreeSet::new());
        let read_deadline = Deadline::after(deadline.get_remaining_time() / 2);
        for (name, summary) in report.cells.into_values() {
            // During a handover, two nodes can report one cell with different sort keys.
            if listed_cells.insert(name.id()) {
                reads.push(self.read_errors(name, summary, query.since, read_deadline));
            }
        }
        list.cell_count += reads.len() as u64;
        let mut results = stream::iter(reads).buffered(MAX_CONCURRENT_READS);
        while let Some(result) = results.next().await {
            list.is_complete &= result.is_ok();
            list.cells.extend(result);
        }
        Ok(list)
    }

    /// Merges the reports of all nodes. Until `deadline`, repeats a query that is incomplete.
    async fn collect_failures(&self, query: &FailureQuery, deadline: Deadline) -> FailureReport {
        loop {
            let reports = self.swarm.query_live_members(query).await;
            let is_complete = self.swarm.find_missing_member(&reports).is_none();
            let mut merged =
                FailureReport { cells: BTreeMap::new(), omitted_count: 0, is_complete };
            for report in reports.into_values() {
                merged.cells.extend(report.cells);
                merged.omitted_count += report.omitted_count;
                merged.is_complete &= report.is_complete;
                merged.truncate(query.limit);
            }
            if merged.is_complete || deadline.get_remaining_time() < RETRY_INTERVAL {
                return merged;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_errors(
        &self,
        name: CellName,
        summary: FailureSummary,
        since: UnixTime,
        deadline: Deadline,
    ) -> Result<FailingCell, CellError> {
        let response =
            self.swarm.submit_operation(name.clone(), Operation::Inspect, deadline).await?;
        let CellDescription { mut errors, timers, .. } = response.decode_body()?;
        errors.retain(|record| {
            let mut failed_timers = timers.iter().filter(|timer| timer.error.is_some());
            record.last_time >= since
                || failed_timers.any(|timer| record.target.as_ref() == Some(&timer.name))
        });
        Ok(FailingCell {
            cell: name.to_string(),
            failing_timer_count: summary.failing_timer_count,
            parked_timer_count: summary.parked_timer_count,
            errors: errors.into_iter().map(describe_error).collect(),
        })
    }

    pub(crate) async fn handle_failure_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        query: FailureQuery,
    ) -> Result<FailureReport, CellError> {
        let (limit, live_peers) =
            (query.limit, BTreeSet::from_iter(self.swarm.sample_live_peers(usize::MAX)));
        // An inner `None` stands for a cell whose errors no node can report now.
        let findings = self.swarm.node.filter_replicas(move |replica| {
            let header = &replica.header;
            if header.status.is_idle() || !query.matches_name(&header.name) {
                return None;
            }
            match replica.failures {
                Some(summary) if !query.matches_summary(&summary) => None,
                Some(summary) => {
                    let key = query.format_sort_key(&header.name, &summary);
                    (key > query.after).then(|| Some((key, (header.name.clone(), summary))))
                }
                None if live_peers.contains(&header.accepted.ballot.proposer) => None,
                None => Some(None),
            }
        });
        let findings = findings.await?;
        let is_complete = findings.iter().all(Option::is_some);
        let mut report = FailureReport {
            cells: findings.into_iter().flatten().collect(),
            omitted_count: 0,
            is_complete,
        };
        report.truncate(limit);
        Ok(report)
    }
}
