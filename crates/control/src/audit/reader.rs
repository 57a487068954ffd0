//! Merges the log's cells and the queues of the live nodes into pages, the newest entry first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::{AuditEntry, AuditList, AuditQuery, MAX_AUDIT_PAGE_LENGTH};
use cellswarm_calendar::parse_past_time;
use cellswarm_membership::Mode;
use cellswarm_types::audit::{AUDIT_CELL_COUNT, AuditKey, EVICTION_KEY};
use cellswarm_types::{CellError, ErrorCode, Operation, ReplicaId, StatePage, codec};
use futures_util::StreamExt;
use futures_util::future::join_all;
use hex::FromHex;
use serde::{Deserialize, Serialize};

use super::{get_audit_cell, may_have_cause};
use crate::{AuditLog, Deadline, PeerService, ServiceId};

const DEFAULT_LIMIT: u32 = 200;
/// A page reads this much of each cell.
const SCAN_BYTES: u32 = 64 << 10;
const MAX_QUEUED_ENTRY_COUNT: usize = 256;
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(crate) struct QueuedEntryQuery {
    after: Option<AuditKey>,
}

/// Entries in order of key, and whether their source has more.
type SourcePage = (Vec<(AuditKey, Bytes)>, bool);

impl PeerService for QueuedEntryQuery {
    const ID: ServiceId = ServiceId::ListAuditEntries;
    type Reply = SourcePage;
}

#[derive(Default)]
struct MergedEntries {
    entries: BTreeMap<AuditKey, AuditEntry>,
    /// Beyond this key, a source has entries that it has not returned.
    last_complete_key: Option<AuditKey>,
}

impl MergedEntries {
    fn add_page(&mut self, (entries, has_more): SourcePage) {
        let last_key = entries.last().filter(|_| has_more).map(|(key, _)| *key);
        self.last_complete_key = self.last_complete_key.into_iter().chain(last_key).min();
        for (key, bytes) in entries {
            if let Ok(entry) = codec::decode::<AuditEntry>(&bytes)
                && (entry.outcome.is_some() || !self.entries.contains_key(&key))
            {
                self.entries.insert(key, entry);
            }
        }
        // This bounds the memory, however many nodes have queued entries.
        while self.entries.len() > 4 * MAX_AUDIT_PAGE_LENGTH as usize {
            self.entries.pop_last();
            let last_key = self.entries.last_key_value().map(|(key, _)| *key);
            self.last_complete_key = self.last_complete_key.into_iter().chain(last_key).min();
        }
    }
}

fn matches_query(entry: &AuditEntry, query: &AuditQuery) -> bool {
    let contains_text = |text: &str| entry.action.contains(text) || entry.target.contains(text);
    query.caller.as_ref().is_none_or(|caller| entry.caller == *caller)
        && query.search.as_deref().is_none_or(contains_text)
        && query
            .cause
            .as_ref()
            .is_none_or(|cause| cause.parse().is_ok_and(|id| may_have_cause(entry, id)))
}

/// Returns the key after which the page starts.
fn validate_query(query: &AuditQuery) -> Result<Option<AuditKey>, CellError> {
    let create_error = |message: &str| ErrorCode::InvalidRequest.with_message(message);
    if query.cause.as_ref().is_some_and(|cause| <[u8; 8]>::from_hex(cause).is_err()) {
        return Err(create_error("cause must be a cause ID of 16 hexadecimal digits"));
    }
    let after = query.after.as_ref().map(|text| FromHex::from_hex(text).map(AuditKey));
    after.transpose().map_err(|_| create_error("after must be the \"next\" of the previous page"))
}

impl AuditLog {
    /// Returns one page of the entries that match `query`.
    pub async fn list_audit_entries(
        &self,
        query: &AuditQuery,
        deadline: Deadline,
    ) -> Result<AuditList, CellError> {
        let limit = crate::directory::listing::parse_limit(
            query.limit,
            DEFAULT_LIMIT,
            MAX_AUDIT_PAGE_LENGTH,
        )?;
        let (clock, after) = (self.swarm.node.read_clock(), validate_query(query)?);
        let now = clock.calendar.unix_ms;
        let since = query.since.as_deref().map_or(Ok(0), |text| parse_past_time(text, now))?;
        let members = self.swarm.get_members();
        let down_members =
            members.iter().filter(|member| !member.is_alive() && member.mode != Mode::Removed);
        let down_node_count = down_members.count() as u32;
        let mut list = AuditList { is_complete: true, down_node_count, ..AuditList::default() };
        let merged = self.read_audit_sources(after, &mut list, deadline).await;

        let mut next = merged.last_complete_key;
        for (key, entry) in merged.entries {
            if merged.last_complete_key.is_some_and(|last_key| key > last_key) {
                break;
            }
            // Calendar time may have been set, so the swarm's own clock must agree.
            let age_ms = clock.swarm_time.saturating_sub(key.get_time());
            if entry.time_ms < since && age_ms > now.saturating_sub(since) {
                next = None;
                break;
            } else if entry.time_ms >= since && matches_query(&entry, query) {
                list.entries.push(entry);
                if list.entries.len() == limit {
                    next = Some(key);
                    break;
                }
            }
        }
        Ok(AuditList { next: next.map(|key| hex::encode(key.0)), ..list })
    }

    /// Reads the queues first, because an entry only moves from a queue to a cell.
    async fn read_audit_sources(
        &self,
        after: Option<AuditKey>,
        list: &mut AuditList,
        deadline: Deadline,
    ) -> MergedEntries {
        let step_timeout = (deadline.get_remaining_time() * 2 / 5).min(MAX_STEP_TIMEOUT);
        let (mut merged, request) = (MergedEntries::default(), QueuedEntryQuery { after });
        let (nodes, survey_deadline) =
            (self.swarm.list_live_replicas(), Deadline::after(step_timeout));
        let mut replies =
            self.swarm.survey_members(nodes, &request, Duration::ZERO, || survey_deadline);
        while let Some((_, reply)) = replies.next().await {
            list.is_complete &= reply.is_ok();
            merged.add_page(reply.unwrap_or_default());
        }
        let scan_deadline = Deadline::after(step_timeout);
        let scan_cell = |index| self.scan_audit_cell(index, after, scan_deadline);
        for result in join_all((0..AUDIT_CELL_COUNT).map(scan_cell)).await {
            list.is_complete &= result.is_ok();
            let (page, eviction_time) = result.unwrap_or_default();
            merged.add_page(page);
            list.evicted_through_ms = list.evicted_through_ms.max(eviction_time);
        }
        merged
    }

    /// Also returns the time of the cell's newest evicted entry, if `after` is `None`.
    async fn scan_audit_cell(
        &self,
        index: usize,
        after: Option<AuditKey>,
        deadline: Deadline,
    ) -> Result<(SourcePage, Option<u64>), CellError> {
        let after = after.map(|key| Bytes::copy_from_slice(&key.0));
        let scan = Operation::Scan { prefix: Bytes::new(), after, max_bytes: SCAN_BYTES };
        let StatePage { entries, has_more } =
            match self.swarm.submit_operation(get_audit_cell(index), scan, deadline).await {
                Err(error) if error.code == ErrorCode::UnknownCell => StatePage::default(),
                result => result?.decode_body()?,
            };
        let marker = entries.first().filter(|(key, _)| key == EVICTION_KEY);
        let evicted = marker.and_then(|(_, value)| value.get(size_of::<AuditKey>()..));
        let evicted = evicted.and_then(|bytes| codec::decode::<AuditEntry>(bytes).ok());
        let entries = entries
            .into_iter()
            .filter_map(|(key, value)| Some((AuditKey::from_bytes(&key)?, value)));
        Ok(((entries.collect(), has_more), evicted.map(|entry| entry.time_ms)))
    }

    pub(super) async fn handle_queued_entry_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        query: QueuedEntryQuery,
    ) -> Result<SourcePage, CellError> {
        Ok(self.queue.list_entries(query.after, MAX_QUEUED_ENTRY_COUNT))
    }
}
