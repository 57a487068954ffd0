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

use cellswarm_types::{CellId, CellResult, ErrorCode, RateBucket, Timestamp, WorkClass};
use rustc_hash::FxHashMap;

use super::flow::{Flow, FlowOutcome, STALL_TIMEOUT, WaitingRequest};
use super::window::Window;
use super::{Ingress, OverloadPolicy, PendingRequest, Stage};
use crate::context::{Context, Schedule};
use crate::delivery::{create_overload_error, get_request_cost};
use crate::replica_table::ReplicaTable;
use crate::scheduler::{LoadMonitor, UsageTracker};

/// A queue that has not been empty for this long holds an overload, and not a burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// During overload, a request is refused after this wait. A cell's first one stays until a less
/// served cell displaces it.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(100);
/// A request leaves the window after this long, so that unavailable cells cannot fill it.
const MAX_WINDOW_AGE: Duration = Duration::from_millis(400);
/// With many cells, most have had no service from one ingress. Refusals count as usage up to this
/// value, which tells a flood from a quiet cell and does not starve a busy one.
const MAX_REFUSAL_USAGE: u32 = 3;
/// During overload, one window of cells may wait, or this many if even the last of them is quiet.
const MAX_QUIET_WAITING_WINDOWS: usize = 4;
/// The longer an overload has lasted, the later clients retry.
const BUSY_TIME_PER_RETRY_DELAY: u32 = 8;
/// A request that has used half of its timeout is not sent with less than this left for the answer.
const MIN_ANSWER_TIME: Duration = Duration::from_millis(250);
/// On a congested node, callers that follow [`QueueCapacity`] get one window of refusals in this time.
const REFUSAL_INTERVAL_PER_WINDOW: Duration = Duration::from_millis(400);
/// The windows of waiting and recently refused requests at which each of its limits is reached.
const QUEUED_WINDOWS: [u32; 3] = [2, 3, 4];
/// This part of the free window is always offered. Otherwise the refusals for the cells of a failed
/// host would leave the window of a congested node nearly empty, and its batches small.
const FREE_WINDOW_DIVISOR: u32 = 8;

/// How many more requests it is useful to submit during overload.
#[derive(Clone, Copy, Debug)]
pub struct QueueCapacity {
    /// For cells above their fair share, for cells within it, and for nearly idle cells.
    pub request_counts: [usize; 3],
    /// True if a request has just been refused.
    pub has_refused: bool,
    pub retry_delay: Duration,
}

/// The usage of a cell and of its next request's sender, and then that request's counter.
type ReadyKey = (u64, u64);

#[derive(Default)]
struct FlowEntry {
    flow: Flow,
    /// The flow's position in `ready_cells`.
    ready_key: Option<(WorkClass, ReadyKey)>,
    /// The flow's part of `ready_request_count`.
    ready_request_count: usize,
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
    /// The requests that wait only for the window, and that may be refused.
    ready_request_count: usize,
    refusals: RateBucket,
    refused_at: Option<Timestamp>,
    /// After a heal, the reads of sessions and subscriptions alone fill the window for seconds.
    was_last_committed: bool,
    /// Since when a cell has always been waiting for the window.
    busy_since: Option<Timestamp>,
    busy_duration: Duration,
    flow_schedule: Schedule<CellId>,
    cell_usage: UsageTracker,
    sender_usage: UsageTracker,
}

impl Admission {
    /// True while requests that have to wait are refused.
    pub fn is_shedding(&self) -> bool {
        self.busy_duration >= MAX_BURST_DURATION
    }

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

    pub fn record_refusal(&mut self, now: Timestamp, load: &LoadMonitor) {
        // With spare CPU, the refusals for an unavailable cell must not limit the other cells.
        if load.was_recently_congested(now) {
            let cost = REFUSAL_INTERVAL_PER_WINDOW / self.window.get_size();
            self.refusals.try_charge_cost(
                now,
                cost,
                REFUSAL_INTERVAL_PER_WINDOW * QUEUED_WINDOWS[2],
            );
        }
        self.refused_at = Some(now);
    }

    /// Takes the request with `permit` out of the window if it is too old.
    pub fn expire_permit(&mut self, now: Timestamp, permit: &mut Permit) {
        if now - permit.released_at >= MAX_WINDOW_AGE {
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
            entry.flow.record_outcome(now, outcome, permit.uses_credit, request.credit_delay);
        } else {
            entry.flow.remove_request(counter);
        }
        self.update_flow(now, request.cell);
    }

    fn has_ready_cells(&self) -> bool {
        self.ready_cells.iter().any(|cells| !cells.is_empty())
    }

    /// Brings the position and the timer of the flow of `cell` up to date, or removes the flow.
    fn update_flow(&mut self, now: Timestamp, cell: CellId) {
        let Some(entry) = self.flows.get_mut(&cell) else { return };
        if let Some((class, key)) = entry.ready_key.take() {
            self.ready_cells[class as usize].remove(&(key, cell));
            self.ready_request_count -= entry.ready_request_count;
        }
        if let Some((class, request)) = entry.flow.peek_request(now) {
            // Credits already pace a backlog. Its cell competes for the window like any other.
            let class = class.min(WorkClass::New);
            let usages =
                [self.cell_usage.get_usage(cell.0), self.sender_usage.get_usage(request.sender)];
            let key = (
                usages.map(|usage| u64::from(usage + request.cost)).iter().product(),
                request.counter,
            );
            entry.ready_key = Some((class, key));
            entry.ready_request_count =
                if request.is_ordered { 0 } else { entry.flow.count_new_requests() };
            self.ready_request_count += entry.ready_request_count;
            self.ready_cells[class as usize].insert((key, cell));
        } else if entry.flow.is_idle(now) {
            self.flows.remove(&cell);
        } else if let Some(time) = entry.flow.get_wake_time(now)
            && entry.wake_at.replace(time) != Some(time)
        {
            self.flow_schedule.insert(time, cell);
        }
    }

    /// Returns a request that is certain to wait too long, now that one for `cell` has arrived.
    fn find_excess_request(&self, cell: CellId) -> Option<u64> {
        let ready_cells = &self.ready_cells[WorkClass::New as usize];
        let mut flow = &self.flows.get(&cell)?.flow;
        if !flow.has_excess_requests() {
            let &(_, last_cell) = ready_cells.last().filter(|_| self.is_shedding())?;
            let is_quiet = self.cell_usage.get_usage(last_cell.0) == 0;
            let window_count = if is_quiet { MAX_QUIET_WAITING_WINDOWS } else { 1 };
            if ready_cells.len() <= window_count * self.window.get_size() as usize {
                return None;
            }
            flow = &self.flows.get(&last_cell)?.flow;
        }
        flow.get_newest_request()
            .filter(|request| !request.is_ordered)
            .map(|request| request.counter)
    }

    /// Returns how long a client should wait before it repeats a refused request to `cell`.
    pub fn compute_retry_delay(&self, now: Timestamp, cell: CellId) -> Duration {
        let credit_time = self.flows.get(&cell).and_then(|entry| entry.flow.get_wake_time(now));
        (credit_time.unwrap_or(now) - now).max(self.busy_duration / BUSY_TIME_PER_RETRY_DELAY)
    }
}

impl Ingress {
    pub fn get_queue_capacity(&self, now: Timestamp) -> QueueCapacity {
        let admission = &self.admission;
        let window_size = admission.window.get_size();
        let refused_windows =
            admission.refusals.get_debt(now).div_duration_f32(REFUSAL_INTERVAL_PER_WINDOW);
        let min_queue_size =
            window_size.saturating_sub(admission.window.in_flight_cost) / FREE_WINDOW_DIVISOR;
        let request_counts = QUEUED_WINDOWS.map(|window_count| {
            let queue_size =
                (window_size as f32 * (window_count as f32 - refused_windows)) as usize;
            let queue_size = queue_size.max(min_queue_size as usize);
            queue_size.saturating_sub(admission.ready_request_count).max(window_count as usize)
        });
        QueueCapacity {
            request_counts,
            has_refused: admission.refused_at == Some(now),
            retry_delay: admission.busy_duration / BUSY_TIME_PER_RETRY_DELAY,
        }
    }

    /// Sends the new request `counter`, or makes it wait.
    pub(super) fn admit_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };
        let has_room_for_backlog = self.has_room_for_backlog(context, pending);
        let (now, cell, admission) = (context.now, pending.cell, &mut self.admission);
        let has_capacity = admission.window.has_capacity() && !admission.has_ready_cells();
        let is_ordered = pending.get_policy() == OverloadPolicy::Wait;
        let cost = get_request_cost(&pending.submission.request);
        let request = WaitingRequest { counter, sender: pending.sender, cost, is_ordered };
        let since = pending.submission.request.message_id.and_then(|id| id.since);
        let flow = &mut admission.flows.entry(cell).or_default().flow;
        flow.detect_stall(now, context.scale_timeout(STALL_TIMEOUT));
        let class = flow.classify_request(pending.class, request, since.filter(|_| !is_ordered));
        if has_capacity && flow.is_open_for(class) {
            flow.record_release(now, false);
            return self.release_request(context, replicas, counter, false);
        }
        if flow.is_stalled() && !has_room_for_backlog {
            return self.refuse_request(context, replicas, counter);
        }
        flow.push_request(class, request);
        admission.update_flow(now, cell);
        if let Some(excess) = admission.find_excess_request(cell) {
            self.refuse_request(context, replicas, excess);
        }
        self.handle_queue_timeout(context, replicas, counter);
    }

    /// Sends the waiting requests for which the window and their credits have room.
    pub fn release_requests(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        let (now, admission) = (context.now, &mut self.admission);
        admission.window.adjust_size(now, &context.node.scheduler.load);
        while let Some((_, cell)) = admission.flow_schedule.pop_due(now) {
            admission.update_flow(now, cell);
        }
        if admission.cell_usage.decay_usage(now) | admission.sender_usage.decay_usage(now) {
            let ready_cells = Vec::from_iter(admission.ready_cells.iter().flatten().copied());
            ready_cells.into_iter().for_each(|(_, cell)| admission.update_flow(now, cell));
        }
        // The backlog of an outage and new requests take turns.
        while self.admission.window.has_capacity()
            && (self.release_next_request(context, replicas).is_some()
                | self.resume_next_request(context, replicas).is_some())
        {}
        let admission = &mut self.admission;
        admission.busy_since =
            admission.has_ready_cells().then(|| admission.busy_since.unwrap_or(now));
        admission.busy_duration = now - admission.busy_since.unwrap_or(now);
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
        let has_no_capacity =
            flow.is_limited() || (self.admission.is_shedding() && !flow.is_next_request(counter));
        // A backlog ends as `unavailable`, because the cell and not the load is its cause.
        let is_in_backlog = flow.is_stalled() || flow.is_in_backlog(counter);
        let end_time = if is_in_backlog {
            deadline
        } else {
            pending.started_at + (deadline - pending.started_at) / 2
        };
        if pending.class == WorkClass::Committed {
            self.schedule_wake(counter, deadline);
        } else if (now >= end_time && !is_in_backlog)
            || (is_refusable && has_no_capacity && waited >= MAX_OVERLOAD_WAIT)
        {
            self.refuse_request(context, replicas, counter);
        } else if is_refusable && !(is_in_backlog && waited > MAX_BURST_DURATION) {
            self.schedule_wake(counter, end_time.min(now + MAX_OVERLOAD_WAIT.max(waited / 2)));
        } else {
            // The retries of an old backlog would pass the rest of it as new requests.
            self.schedule_wake(counter, end_time);
        }
    }

    fn refuse_request(&mut self, context: &mut Context, replicas: &ReplicaTable, counter: u64) {
        let Some(pending) = self.pending.get(&counter) else { return };
        if self.admission.cell_usage.get_usage(pending.cell.0) < MAX_REFUSAL_USAGE {
            self.admission.cell_usage.record_usage(pending.cell.0, 1);
        }
        let retry_delay = self.admission.compute_retry_delay(context.now, pending.cell);
        self.complete_request(context, replicas, counter, Err(create_overload_error(retry_delay)));
    }

    /// Returns `None` if no cell is ready.
    fn release_next_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
    ) -> Option<()> {
        let is_shedding = self.admission.is_shedding();
        let Admission { was_last_committed, ready_cells, flows, .. } = &mut self.admission;
        let mut classes =
            WorkClass::ALL.into_iter().filter(|&class| !ready_cells[class as usize].is_empty());
        let class = if *was_last_committed { classes.next_back() } else { classes.next() }?;
        *was_last_committed = class == WorkClass::Committed;
        let (now, &(_, cell)) = (context.now, ready_cells[class as usize].first()?);
        let flow = &mut flows.get_mut(&cell).expect("a ready cell has a flow").flow;
        if let Some((counter, uses_credit)) = flow.pop_request(now)
            && let Some(pending) = self.pending.get(&counter)
        {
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
        self.admission.cell_usage.record_usage(pending.cell.0, window_cost);
        // The node's own requests have no sender, like a client's reads, and must not delay those.
        if pending.class == WorkClass::New || pending.sender != 0 {
            self.admission.sender_usage.record_usage(pending.sender, window_cost);
        }
        self.route_request(context, replicas, counter);
    }
}
