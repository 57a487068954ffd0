//! Holds the requests whose cells have no reachable majority, until a replica returns.
//!
//! # Invariant
//!
//! A suspended request has no timer but its deadline, holds none of the window, and causes no
//! message of its own. Otherwise a partition would use the CPU that its recovery needs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_types::flow_control::{
    ATTEMPT_INTERVAL_PER_MESSAGE, MAX_RESUMED_REQUESTS, MIN_RESUMED_REQUESTS,
    NO_MAJORITY_RETRY_DELAY_MS, RESERVED_BACKLOG_PER_CELL, RESUMPTION_TIMEOUT,
    SUBSCRIPTION_READ_USAGE, SUSPENSION_CHECK_INTERVAL,
};
use cellswarm_types::memory::{NEW_REQUEST_BYTES, reduce_client_limit};
use cellswarm_types::{CellError, CellId, ErrorCode, ReplicaId, ReplicaSet, Timestamp, WorkClass};

use super::{Ingress, OverloadPolicy, PendingRequest};
use crate::context::Context;
use crate::replica_table::ReplicaTable;

/// Replaces `overloaded` for a cell without a reachable majority.
pub fn create_no_majority_error() -> CellError {
    let error = ErrorCode::Unavailable
        .with_message("the cell has no reachable majority; retry with the same message ID");
    CellError { retry_after_ms: Some(NO_MAJORITY_RETRY_DELAY_MS), ..error }
}

/// The recent usage of a request's cell, and the counter of that cell's newest request. So a quiet
/// cell does not wait for the backlog of a flood, and the requests of one cell keep their order.
type ResumptionRank = (u32, Reverse<u64>);

#[derive(Default)]
pub(super) struct SuspendedRequests {
    /// The replicas of each request's cell, by counter.
    members: BTreeMap<u64, ReplicaSet>,
    unreachable_peers: BTreeSet<ReplicaId>,
    /// The requests whose cells have a majority again, and that wait for the window.
    resumable: BTreeMap<u64, ResumptionRank>,
    resumption_order: BTreeSet<(ResumptionRank, u64)>,
    /// The resumed requests that count against [`MAX_RESUMED_REQUESTS`], each until its time.
    resumed: BTreeMap<u64, Timestamp>,
    check_at: Timestamp,
    attempt_at: Timestamp,
    last_attempt_counter: u64,
}

impl SuspendedRequests {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn remove_request(&mut self, counter: u64) {
        self.members.remove(&counter);
        if let Some(rank) = self.resumable.remove(&counter) {
            self.resumption_order.remove(&(rank, counter));
        }
    }

    pub fn has_resumable_request(&self) -> bool {
        !self.resumable.is_empty() && self.resumed.len() < MAX_RESUMED_REQUESTS
    }

    pub fn may_exceed_window(&self) -> bool {
        self.resumed.len() < MIN_RESUMED_REQUESTS
    }

    pub fn pop_resumable_request(&mut self) -> Option<u64> {
        let &(_, counter) =
            self.resumption_order.first().filter(|_| self.has_resumable_request())?;
        self.remove_request(counter);
        self.resumed.insert(counter, self.check_at + RESUMPTION_TIMEOUT);
        Some(counter)
    }

    pub fn finish_request(&mut self, counter: u64) {
        self.remove_request(counter);
        self.resumed.remove(&counter);
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        (!self.members.is_empty() || !self.resumable.is_empty()).then_some(self.check_at)
    }

    fn record_unreachable_peers(&mut self, context: &Context, members: &[ReplicaId]) {
        self.unreachable_peers.extend(members.iter().filter(|&&peer| context.is_unreachable(peer)));
    }

    /// Takes time linear in the number of requests only after a peer has returned.
    fn find_resumable_requests(
        &mut self,
        context: &Context,
        get_rank: impl Fn(u64) -> ResumptionRank,
    ) {
        if self.unreachable_peers.iter().all(|&peer| context.is_unreachable(peer)) {
            return;
        }
        self.unreachable_peers.clear();
        for (counter, members) in std::mem::take(&mut self.members) {
            if context.can_reach_majority(&members) {
                let rank = get_rank(counter);
                self.resumable.insert(counter, rank);
                self.resumption_order.insert((rank, counter));
            } else {
                self.record_unreachable_peers(context, &members);
                self.members.insert(counter, members);
            }
        }
    }

    /// Returns the request whose turn it is for a further attempt.
    fn select_next_attempt(&mut self) -> Option<u64> {
        let later = self.members.range(self.last_attempt_counter + 1..);
        self.last_attempt_counter = *later.chain(&self.members).next()?.0;
        Some(self.last_attempt_counter)
    }
}

impl Ingress {
    /// True if at least half of the replicas of `cell` are unreachable or answer no ping.
    pub fn lacks_majority(&self, context: &Context, replicas: &ReplicaTable, cell: CellId) -> bool {
        let members = self.list_members(context, replicas, cell);
        let is_silent =
            |&&member: &&ReplicaId| context.has_failed(member) || context.is_unreachable(member);
        !members.is_empty() && 2 * members.iter().filter(is_silent).count() >= members.len()
    }

    /// True if `pending` may wait for a cell that does not answer. Such requests must leave memory
    /// to other cells, and also half of the requests that a binary connection can have in flight.
    pub(super) fn has_capacity_for_backlog(
        &self,
        context: &Context,
        pending: &PendingRequest,
    ) -> bool {
        pending.class != WorkClass::New
            || self.has_capacity_in_backlog(context, pending.get_policy(), pending.memory_bytes)
    }

    /// True if `class` is committed work, and may not wait for a cell without a majority. Its caller
    /// repeats it, and the other half of its memory stays with the cells that answer.
    pub(super) fn is_committed_backlog_full(&self, class: WorkClass) -> bool {
        class == WorkClass::Committed && self.memory.is_committed_pool_half_full()
    }

    /// True if a call to `cell` may exceed a backlog that the cells without a majority have filled.
    /// Otherwise each short delay of a healthy cell would cause refusals during a partition.
    pub(super) fn has_reserve_in_backlog(
        &self,
        context: &Context,
        replicas: &ReplicaTable,
        cell: CellId,
    ) -> bool {
        !self.suspended.is_empty()
            && self
                .counters_by_cell
                .get(&cell)
                .is_none_or(|counters| counters.len() <= RESERVED_BACKLOG_PER_CELL)
            && !self.lacks_majority(context, replicas, cell)
    }

    /// `own_bytes` is the memory that the request has already taken.
    pub(super) fn has_capacity_in_backlog(
        &self,
        context: &Context,
        policy: OverloadPolicy,
        own_bytes: usize,
    ) -> bool {
        let divisor = if policy == OverloadPolicy::Refuse { 4 } else { 2 };
        let max_bytes =
            reduce_client_limit(NEW_REQUEST_BYTES, context.node.memory.is_under_pressure);
        self.memory.count_new_bytes() < max_bytes / divisor + own_bytes
    }

    /// Suspends request `counter`, which every reachable one of `members` has refused.
    pub(super) fn suspend_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        members: ReplicaSet,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };
        if !self.has_capacity_for_backlog(context, pending)
            || pending.memory_bytes > 0 && self.is_committed_backlog_full(pending.class)
        {
            let error = match pending.open_copy_count {
                0 => create_no_majority_error(),
                _ => ErrorCode::Unavailable.with_message(format!(
                    "cell {} has no reachable majority, and too many requests wait for such cells; \
                     the outcome is unknown, retry with the same message ID",
                    pending.submission.request.cell
                )),
            };
            return self.complete_request(context, replicas, counter, Err(error));
        }
        let (deadline, has_searched) = (pending.submission.deadline, pending.has_searched());
        let may_have_moved = || {
            let target = context.environment.select_replicas(&pending.submission.request.cell);
            target.iter().any(|&peer| !members.contains(&peer) && context.is_alive(peer))
        };
        if !has_searched && self.get_config(replicas, pending.cell).is_some() && may_have_moved() {
            self.search_for_cell(context, replicas, counter);
        }
        if let Some(pending) = self.pending.get_mut(&counter) {
            self.admission.stall_flow(context.now, pending, Duration::ZERO);
        }
        if self.suspended.members.is_empty() {
            self.suspended.unreachable_peers.clear();
        }
        self.suspended.record_unreachable_peers(context, &members);
        self.suspended.members.insert(counter, members);
        self.schedule_wake(counter, deadline);
    }

    pub(super) fn check_suspended_requests(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
    ) {
        let (now, suspended) = (context.now, &mut self.suspended);
        if suspended.get_next_timeout().is_none_or(|time| now < time) {
            return;
        }
        suspended.check_at = now + SUSPENSION_CHECK_INTERVAL;
        suspended.resumed.retain(|_, time| now < *time);
        suspended.find_resumable_requests(context, |counter| {
            let PendingRequest { cell, permit, .. } = *self.pending[&counter];
            let usage =
                permit.map_or(SUBSCRIPTION_READ_USAGE, |_| self.admission.get_cell_usage(cell));
            (usage, Reverse(*self.counters_by_cell[&cell].last().unwrap_or(&counter)))
        });
        suspended.unreachable_peers.iter().for_each(|&peer| context.probe_peer(peer));
        if suspended.attempt_at <= now
            && let Some(counter) = suspended.select_next_attempt()
        {
            let message_count =
                self.search_for_cell(context, replicas, counter) + context.settings.replica_count;
            self.suspended.attempt_at = now + ATTEMPT_INTERVAL_PER_MESSAGE * message_count as u32;
            self.restart_routing(context, replicas, counter);
        }
    }
}
