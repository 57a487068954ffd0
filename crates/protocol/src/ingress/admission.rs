//! The one place where requests wait for capacity, and where they are refused as `overloaded`.
//!
//! A request needs room in the node's [`Window`], and at times a credit of its cell's [`Flow`].
//! Committed work and calls take turns. The cell and sender that were served least go first, so
//! one that asks for less than its fair share does not wait behind a flood.
//!
//! # Invariant
//!
//! A waiting request has never been sent, so `overloaded` is true for it.

use std::collections::BTreeSet;
use std::time::Duration;

use cellswarm_types::flow_control::{
    ANONYMOUS_SENDER_COUNT, FLOW_STALL_TIMEOUT, LARGE_REQUEST_SHARE_DIVISOR, MAX_BATCH_COST,
    MAX_BURST_DURATION, MAX_CREDIT_WAIT, MAX_REFUSAL_USAGE, MAX_WAITING_WINDOWS, MAX_WINDOW_AGE,
    MIN_ANSWER_TIME, OVERLOAD_STALL_TIMEOUT,
};
use cellswarm_types::{CellId, CellResult, ErrorCode, Timestamp, WorkClass};
use rustc_hash::FxHashMap;

use super::flow::{Flow, FlowOutcome, WaitingRequest};
use super::shedding::{LoadShedder, OfferedCall};
use super::window::Window;
use super::{Caller, Ingress, OverloadPolicy, PendingRequest, Stage};
use crate::context::{Context, Schedule};
use crate::inbound_request::{create_overload_error, get_request_cost};
use crate::replica_table::ReplicaTable;
use crate::scheduler::UsageTracker;

/// The usage of a cell and of its next request's sender, and then that request's counter.
type ReadyKey = (u64, u64);

#[derive(Default)]
struct RecentUsage {
    cells: UsageTracker,
    senders: UsageTracker,
    /// The cost to release before the next large request is ranked as a small one.
    large_request_debt: u32,
}

impl RecentUsage {
    /// Returns the cost with which a request of `cost` that starts to wait is ranked.
    fn assign_rank_cost(&mut self, cell: CellId, cost: u32) -> u32 {
        if cost == 1
            || self.large_request_debt > 0
            || self.cells.get_usage(cell.0) > MAX_REFUSAL_USAGE
        {
            return cost;
        }
        self.large_request_debt = cost * LARGE_REQUEST_SHARE_DIVISOR;
        1
    }

    /// Returns the first part of the [`ReadyKey`] of a request with `cost`.
    fn compute_rank(&self, cell: CellId, sender: u64, cost: u32) -> u64 {
        let sender_count = if sender == 0 { ANONYMOUS_SENDER_COUNT } else { 1 };
        let usages = [self.cells.get_usage(cell.0), self.senders.get_usage(sender) / sender_count];
        usages.map(|usage| u64::from(usage + cost)).iter().product()
    }
}

#[derive(Default)]
struct FlowEntry {
    flow: Flow,
    /// The flow's position in `ready_cells`.
    ready_key: Option<(WorkClass, ReadyKey)>,
    /// The flow's part of `waiting_call_count`.
    waiting_call_count: usize,
    wake_at: Option<Timestamp>,
}

/// What a request in flight holds.
#[derive(Clone, Copy)]
pub(super) struct Permit {
    pub released_at: Timestamp,
    pub uses_credit: bool,
    window_cost: u32,
}

#[derive(Default)]
pub(super) struct Admission {
    pub window: Window,
    flows: FxHashMap<CellId, Box<FlowEntry>>,
    /// The cells that wait only for the window, by class, in order of their recent usage.
    ready_cells: [BTreeSet<(ReadyKey, CellId)>; WorkClass::COUNT],
    /// The calls that wait outside a backlog, and that may be refused.
    waiting_call_count: usize,
    pub shedder: LoadShedder,
    /// After a heal, the reads of sessions and subscriptions alone fill the window for seconds.
    was_last_committed: bool,
    flow_schedule: Schedule<CellId>,
    usage: RecentUsage,
}

impl Admission {
    pub fn get_next_timeout(
        &self,
        now: Timestamp,
        has_resumable_request: bool,
    ) -> Option<Timestamp> {
        let window_time = (has_resumable_request || self.has_ready_cells()).then(|| {
            if self.window.has_capacity() { now } else { self.window.get_adjustment_time() }
        });
        window_time.into_iter().chain(self.flow_schedule.get_next_time()).min()
    }

    pub fn get_flow(&self, cell: CellId) -> Option<&Flow> {
        self.flows.get(&cell).map(|entry| &entry.flow)
    }

    pub fn push_stream_head(&mut self, cell: CellId, counter: u64) {
        self.flows.entry(cell).and_modify(|entry| entry.flow.push_stream_head(counter));
    }

    pub fn count_waiting_calls(&self) -> usize {
        self.waiting_call_count
    }

    pub fn get_cell_usage(&self, cell: CellId) -> u32 {
        self.usage.cells.get_usage(cell.0)
    }

    pub fn is_above_share(&self, cell: CellId) -> bool {
        self.usage.cells.is_above_share(cell.0)
    }

    /// True if the cell of `call` can wait beside `other_cell_count` further ones, or displace one.
    pub fn has_capacity_for_cell(&self, call: OfferedCall, other_cell_count: usize) -> bool {
        let ready_cells = &self.ready_cells[WorkClass::New as usize];
        ready_cells.len() + other_cell_count < self.get_max_cell_count()
            || ready_cells.last().is_none_or(|&((last_rank, _), _)| {
                self.usage.compute_rank(call.cell, call.sender, 1) < last_rank
            })
    }

    pub fn record_refusal(&mut self, cell: CellId) {
        if self.usage.cells.get_usage(cell.0) < MAX_REFUSAL_USAGE {
            self.usage.cells.record_usage(cell.0, 1);
        }
    }

    /// Takes the request with `permit` out of the window if it is too old.
    pub fn expire_permit(&mut self, context: &Context, permit: &mut Permit) {
        if context.now - permit.released_at
            >= MAX_WINDOW_AGE + 4 * context.node.peers.get_overload_delay()
        {
            self.window.in_flight_cost -= std::mem::take(&mut permit.window_cost);
        }
    }

    /// Handles the failure of the host that `request` was meant for. Unless the cell has answered
    /// within `timeout`, the request leaves the window, and later ones wait for its answer.
    pub fn stall_flow(&mut self, now: Timestamp, request: &mut PendingRequest, timeout: Duration) {
        let (Some(permit), Some(entry)) = (&mut request.permit, self.flows.get_mut(&request.cell))
        else {
            return;
        };
        let flow = &mut entry.flow;
        flow.detect_stall(now, if flow.has_answers() { timeout } else { Duration::ZERO });
        if flow.is_stalled() {
            self.window.in_flight_cost -= std::mem::take(&mut permit.window_cost);
            self.update_flow(now, request.cell);
        }
    }

    /// Returns what request `counter` held, after it has ended with `result`.
    pub fn finish_request(
        &mut self,
        now: Timestamp,
        counter: u64,
        request: &PendingRequest,
        result: &CellResult,
    ) {
        let Some(entry) = self.flows.get_mut(&request.cell) else { return };
        if let Some(permit) = request.permit {
            let outcome = match result.as_ref().map_err(|error| error.code) {
                Ok(response) => FlowOutcome::Answered { version: response.version },
                Err(ErrorCode::Overloaded) => FlowOutcome::Refused,
                Err(ErrorCode::Unavailable) => FlowOutcome::TimedOut,
                Err(_) => FlowOutcome::Answered { version: 0 },
            };
            self.window.in_flight_cost -= permit.window_cost;
            if let FlowOutcome::Answered { .. } = outcome {
                self.shedder.record_answer(now);
            }
            if !entry.flow.record_head_outcome(now, counter, outcome) {
                entry.flow.record_outcome(now, outcome, permit.uses_credit, request.credit_delay);
            }
        } else {
            entry.flow.remove_request(counter);
        }
        self.update_flow(now, request.cell);
    }

    fn has_ready_cells(&self) -> bool {
        self.ready_cells.iter().any(|cells| !cells.is_empty())
    }

    fn get_max_cell_count(&self) -> usize {
        MAX_WAITING_WINDOWS * self.window.get_size() as usize
    }

    /// Brings the position and the timer of the flow of `cell` up to date, or removes the flow.
    fn update_flow(&mut self, now: Timestamp, cell: CellId) {
        let Some(entry) = self.flows.get_mut(&cell) else { return };
        if let Some((class, key)) = entry.ready_key.take() {
            self.ready_cells[class as usize].remove(&(key, cell));
        }
        let call_count = entry.flow.count_refusable_calls();
        self.waiting_call_count += call_count;
        self.waiting_call_count -= std::mem::replace(&mut entry.waiting_call_count, call_count);
        if let Some((class, request)) = entry.flow.peek_request(now) {
            // Credits already pace a backlog. Its cell competes for the window like any other.
            let class = class.min(WorkClass::New);
            let key =
                (self.usage.compute_rank(cell, request.sender, request.cost), request.counter);
            entry.ready_key = Some((class, key));
            self.ready_cells[class as usize].insert((key, cell));
        } else if entry.flow.is_idle(now) {
            self.flows.remove(&cell);
        } else if let Some(time) = entry.flow.get_wake_time(now)
            && entry.wake_at.replace(time) != Some(time)
        {
            self.flow_schedule.insert(time, cell);
        }
    }

    /// Returns a request of the most served cell, if too many cells are waiting.
    fn find_displaced_request(&self) -> Option<u64> {
        let ready_cells = &self.ready_cells[WorkClass::New as usize];
        if !self.shedder.is_shedding() || ready_cells.len() <= self.get_max_cell_count() {
            return None;
        }
        let flow = self.get_flow(ready_cells.last()?.1)?;
        flow.get_newest_request()
            .filter(|request| !request.is_ordered)
            .map(|request| request.counter)
    }

    /// Returns how long a client should wait before it repeats a refused request to `cell`.
    pub fn compute_retry_delay(&self, now: Timestamp, cell: CellId) -> Duration {
        let credit_time = self.flows.get(&cell).and_then(|entry| entry.flow.get_wake_time(now));
        (credit_time.unwrap_or(now) - now).max(self.shedder.get_retry_delay())
    }
}

impl Ingress {
    /// Sends the new request `counter`, or makes it wait.
    pub(super) fn admit_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };
        let has_capacity_for_backlog = self.has_capacity_for_backlog(context, pending)
            || self.has_reserve_in_backlog(context, replicas, pending.cell);
        let call = OfferedCall { cell: pending.cell, sender: pending.sender };
        let needs_capacity = match pending.submission.caller {
            Caller::Client(_, OverloadPolicy::Refuse) => true,
            Caller::Client(_, OverloadPolicy::Prechecked) => {
                self.is_exempt_from_precheck(context, replicas, call.cell)
            }
            _ => false,
        };
        if pending.class == WorkClass::New
            && needs_capacity
            && !self.has_capacity_for_call(context, replicas, call)
        {
            return self.refuse_request(context, replicas, counter);
        }
        let is_stream_head = self.is_stream_head(pending);
        let (now, cell, admission) = (context.now, pending.cell, &mut self.admission);
        let has_capacity = admission.window.has_capacity() && !admission.has_ready_cells();
        let is_ordered = pending.get_policy() == OverloadPolicy::Wait;
        let cost = get_request_cost(&pending.submission.request);
        let request =
            WaitingRequest { counter, sender: pending.sender, cost, is_ordered, arrived_at: now };
        let since = pending.submission.request.message_id.and_then(|id| id.since);
        let flow = &mut admission.flows.entry(cell).or_default().flow;
        let stall_timeout = if admission.shedder.is_shedding() {
            OVERLOAD_STALL_TIMEOUT
        } else {
            FLOW_STALL_TIMEOUT
        };
        flow.detect_stall(
            now,
            context.scale_timeout(stall_timeout).max(2 * context.get_commit_duration()),
        );
        let class = flow.classify_request(pending.class, request, since.filter(|_| !is_ordered));
        if has_capacity && flow.is_open_for(class) {
            flow.record_release(now, false);
            return self.release_request(context, replicas, counter, false);
        }
        if flow.is_stalled() && !has_capacity_for_backlog {
            return self.refuse_request(context, replicas, counter);
        }
        let cost = admission.usage.assign_rank_cost(cell, cost);
        flow.push_request(class, WaitingRequest { cost, ..request });
        if is_stream_head {
            flow.push_stream_head(counter);
        }
        admission.update_flow(now, cell);
        while let Some(displaced) = self.admission.find_displaced_request() {
            self.refuse_request(context, replicas, displaced);
        }
        self.handle_queue_timeout(context, replicas, counter);
    }

    /// Sends the waiting requests for which the window and their credits have room.
    pub fn release_requests(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        let (now, admission) = (context.now, &mut self.admission);
        admission.window.adjust_size(
            now,
            &context.node.scheduler.load,
            context.node.peers.get_overload_delay(),
        );
        while let Some((_, cell)) = admission.flow_schedule.pop_due(now) {
            admission.update_flow(now, cell);
        }
        if admission.usage.cells.decay_usage(now) | admission.usage.senders.decay_usage(now) {
            let ready_cells = Vec::from_iter(admission.ready_cells.iter().flatten().copied());
            ready_cells.into_iter().for_each(|(_, cell)| admission.update_flow(now, cell));
        }
        while self.suspended.may_exceed_window()
            && self.resume_next_request(context, replicas).is_some()
        {}
        // The backlog of an outage and new requests take turns.
        while self.admission.window.has_capacity()
            && (self.release_next_batch(context, replicas).is_some()
                | self.resume_next_request(context, replicas).is_some())
        {}
        let admission = &mut self.admission;
        // With few cells, the calls wait for the limits of their flows and not for the window.
        let is_busy = admission.has_ready_cells()
            || admission.waiting_call_count > 0
                && context.node.scheduler.load.was_recently_congested(now);
        admission.shedder.finish_turn(now, is_busy);
    }

    /// Refuses the waiting request `counter` if it has waited too long, or schedules the next check.
    pub(super) fn handle_queue_timeout(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };

        let Some(entry) = self.admission.flows.get(&pending.cell) else { return };
        let (now, deadline) = (context.now, pending.submission.deadline);
        let (flow, waited) = (&entry.flow, now - pending.started_at);
        let is_refusable = pending.get_policy() == OverloadPolicy::Refuse;
        // A backlog ends as `unavailable`, because the cell and not the load is its cause.
        let is_in_backlog = flow.is_stalled() || flow.is_in_backlog(counter);
        let has_no_capacity = flow.is_limited()
            || (self.is_shedding() && is_in_backlog && !flow.is_next_probe(counter));
        let end_time = if is_in_backlog {
            deadline
        } else {
            pending.started_at + (deadline - pending.started_at) / 2
        };
        // Publishes never leave the queue, so they could keep a call waiting until its deadline.
        let is_starved = is_refusable
            && waited >= MAX_BURST_DURATION
            && deadline - now >= waited
            && !flow.is_limited()
            && flow.is_only_call(counter)
            && self.admission.waiting_call_count <= self.admission.window.get_size() as usize;
        if pending.class == WorkClass::Committed {
            self.schedule_wake(counter, deadline);
        } else if is_starved {
            self.release_starved_call(context, replicas, pending.cell, counter);
        } else if (now >= end_time && !is_in_backlog)
            || (is_refusable && has_no_capacity && waited >= MAX_CREDIT_WAIT)
        {
            self.refuse_request(context, replicas, counter);
        } else if is_refusable && !(is_in_backlog && waited > MAX_BURST_DURATION) {
            self.schedule_wake(counter, end_time.min(now + MAX_CREDIT_WAIT.max(waited / 2)));
        } else {
            // The retries of an old backlog would pass the rest of it as new requests.
            self.schedule_wake(counter, end_time);
        }
    }

    fn release_starved_call(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        cell: CellId,
        counter: u64,
    ) {
        let Some(entry) = self.admission.flows.get_mut(&cell) else { return };
        entry.flow.remove_request(counter);
        entry.flow.record_release(context.now, false);
        self.admission.update_flow(context.now, cell);
        self.release_request(context, replicas, counter, false);
    }

    fn refuse_request(&mut self, context: &mut Context, replicas: &ReplicaTable, counter: u64) {
        let Some(pending) = self.pending.get(&counter) else { return };
        self.admission.record_refusal(pending.cell);
        let retry_delay = self.admission.compute_retry_delay(context.now, pending.cell);
        self.complete_request(context, replicas, counter, Err(create_overload_error(retry_delay)));
    }

    /// Sends the waiting requests of the next cell. Returns `None` if no cell is ready.
    fn release_next_batch(&mut self, context: &mut Context, replicas: &ReplicaTable) -> Option<()> {
        let is_shedding = self.is_shedding();
        let Admission { was_last_committed, ready_cells, flows, .. } = &mut self.admission;
        let mut classes =
            WorkClass::ALL.into_iter().filter(|&class| !ready_cells[class as usize].is_empty());
        let class = if *was_last_committed { classes.next_back() } else { classes.next() }?;
        *was_last_committed = class == WorkClass::Committed;
        let (now, &(_, cell)) = (context.now, ready_cells[class as usize].first()?);
        if is_shedding && replicas.get(cell).is_some_and(|replica| replica.get_host().is_some()) {
            flows.get_mut(&cell)?.flow.raise_open_limit(MAX_BATCH_COST as usize);
        }
        let mut batch_cost = 0;
        while batch_cost < MAX_BATCH_COST
            && let Some(FlowEntry { flow, .. }) =
                self.admission.flows.get_mut(&cell).map(Box::as_mut)
            && let Some((counter, uses_credit)) = flow.pop_request(now)
            && let Some(pending) = self.pending.get(&counter)
        {
            batch_cost += get_request_cost(&pending.submission.request);
            let (waited, remaining) = (now - pending.started_at, pending.submission.deadline - now);
            // Overload leaves no spare capacity for the backlog of a cell that has recovered.
            let is_excess = is_shedding
                && !flow.is_stalled()
                && uses_credit
                && waited > MAX_BURST_DURATION
                && pending.class == WorkClass::New
                && pending.get_policy() == OverloadPolicy::Refuse;
            // The head of a long backlog is always old, and its answers would all come too late.
            let is_late = remaining < waited.min(MIN_ANSWER_TIME)
                || (flow.has_backlog() && !flow.is_stalled() && remaining < waited / 2);
            if is_late && flow.is_stalled() {
                self.schedule_wake(counter, now + remaining);
            } else if is_late || is_excess {
                self.refuse_request(context, replicas, counter);
            } else {
                flow.record_release(now, uses_credit);
                self.release_request(context, replicas, counter, uses_credit);
            }
        }
        self.admission.update_flow(now, cell);
        Some(())
    }

    /// Returns `None` if no suspended request has a majority again.
    fn resume_next_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
    ) -> Option<()> {
        let counter = self.suspended.pop_resumable_request()?;
        match self.pending.get(&counter)?.permit {
            Some(permit) => {
                self.admission.window.in_flight_cost -= permit.window_cost;
                self.release_request(context, replicas, counter, permit.uses_credit)
            }
            None => self.route_request(context, replicas, counter),
        }
        Some(())
    }

    fn release_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        uses_credit: bool,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let window_cost = get_request_cost(&pending.submission.request);
        pending.stage = Stage::Routing;
        pending.permit = Some(Permit { released_at: context.now, uses_credit, window_cost });
        self.admission.window.in_flight_cost += window_cost;
        let usage = &mut self.admission.usage;
        usage.cells.record_usage(pending.cell.0, window_cost);
        usage.large_request_debt = usage.large_request_debt.saturating_sub(window_cost);
        // The node's own requests have no sender, like a client's reads, and must not delay those.
        if pending.class == WorkClass::New || pending.sender != 0 {
            self.admission.usage.senders.record_usage(pending.sender, window_cost);
        }
        self.route_request(context, replicas, counter);
    }
}
