//! The requests of one ingress to one cell, and the credits with which its host paces them.
//!
//! A credit allows one request. The answer to that request returns it, after a delay that the host
//! chooses. Even one request in flight from each of 300 ingresses can saturate a host, so a window
//! alone would not be enough.
//!
//! # Invariant
//!
//! While a request waits for a credit, the flow has a credit or a request in flight. The requests
//! of a sender that must keep their order leave in that order.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::flow_control::{
    ANSWERS_PER_NEW_CREDIT, COMMITTED_RESERVE, HEAD_WINDOW_PAUSE, INITIAL_OPEN_LIMIT,
    MAX_CONSECUTIVE_HEADS, STALL_PROBE_INTERVAL,
};
use cellswarm_types::{ClassSelector, Timestamp, Version, WorkClass};

/// A flow may have [`INITIAL_OPEN_LIMIT`] stream heads in flight beyond its credits and its open limit.
/// Those may all be held by publishes that wait for seconds in the backlog of a proxy.
#[derive(Default)]
struct HeadWindow {
    counters: Vec<u64>,
    opens_at: Timestamp,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FlowState {
    /// Only the backlog of an earlier stall needs credits. New requests pass it.
    #[default]
    Open,
    /// The host has no capacity for more, so each call needs a credit.
    Limited,
    /// The cell does not answer. New requests join the backlog.
    Stalled { probe_at: Timestamp },
}

#[derive(Clone, Copy)]
pub(super) struct WaitingRequest {
    pub counter: u64,
    pub sender: u64,
    /// The cost with which admission ranks it.
    pub cost: u32,
    /// True if it must not overtake an earlier request of `sender`. It never joins the backlog.
    pub is_ordered: bool,
    pub arrived_at: Timestamp,
}

/// How a request that was sent has ended.
#[derive(Clone, Copy)]
pub(super) enum FlowOutcome {
    Answered { version: Version },
    Refused,
    TimedOut,
}

#[derive(Default)]
pub(super) struct Flow {
    state: FlowState,
    in_flight_count: usize,
    /// The requests in flight that have used a credit.
    credited_count: usize,
    /// What answers have added to [`INITIAL_OPEN_LIMIT`].
    open_limit_increase: usize,
    /// Since when an answer has been due.
    progress_at: Timestamp,
    /// By class, each in ascending order of counter. `Background` is the backlog.
    queues: [VecDeque<WaitingRequest>; WorkClass::COUNT],
    selector: ClassSelector,
    /// The counters of the publishes that have no pending predecessor, in the order in which they lost
    /// it. They go first, so the streams take turns. An entry may outlast its request.
    stream_heads: VecDeque<u64>,
    consecutive_head_count: u8,
    head_window: HeadWindow,
    /// The time from which each credit is usable, ascending.
    credits: VecDeque<Timestamp>,
    answer_count: u32,
    /// True if the host delayed the last credit.
    is_host_busy: bool,
    /// The version in the first answer after a stall.
    recovery_version: Version,
}

impl Flow {
    /// Moves the new requests to the backlog if the cell has answered nothing for `timeout`.
    pub fn detect_stall(&mut self, now: Timestamp, timeout: Duration) {
        if self.in_flight_count > 0 && now - self.progress_at >= timeout && !self.is_stalled() {
            self.state = FlowState::Stalled { probe_at: now + STALL_PROBE_INTERVAL };
            self.credits.clear();
            let [.., new, backlog] = &mut self.queues;
            backlog.extend(new.iter().filter(|request| !request.is_ordered));
            new.retain(|request| request.is_ordered);
            backlog.make_contiguous().sort_unstable_by_key(|request| request.counter);
        }
    }

    pub fn has_answers(&self) -> bool {
        self.answer_count > 0
    }

    /// Returns the class in which a request of `class` waits. `since` is from its message ID.
    pub fn classify_request(
        &self,
        class: WorkClass,
        request: WaitingRequest,
        since: Option<Version>,
    ) -> WorkClass {
        let backlog = &self.queues[WorkClass::Background as usize];
        // A request that names a version from before the recovery is a retry of the backlog.
        let joins_backlog = self.is_stalled()
            || (!backlog.is_empty() && since.is_some_and(|since| since < self.recovery_version));
        if class == WorkClass::New && !request.is_ordered && joins_backlog {
            WorkClass::Background
        } else {
            class
        }
    }

    /// True if a request of `class` needs no credit and has no earlier one to wait for.
    pub fn is_open_for(&self, class: WorkClass) -> bool {
        !self.needs_credit(class)
            && !self.is_at_open_limit(class)
            && self.queues[class as usize].is_empty()
    }

    /// Skips the slow start, which a host that is also the ingress does not need.
    pub fn raise_open_limit(&mut self, limit: usize) {
        self.open_limit_increase = self.open_limit_increase.max(limit - INITIAL_OPEN_LIMIT);
    }

    pub fn is_limited(&self) -> bool {
        self.state == FlowState::Limited
    }

    /// Returns the queue that a new call would join.
    pub fn get_arrival_queue(&self) -> &VecDeque<WaitingRequest> {
        let class = if self.is_stalled() { WorkClass::Background } else { WorkClass::New };
        &self.queues[class as usize]
    }

    pub fn push_request(&mut self, class: WorkClass, request: WaitingRequest) {
        self.queues[class as usize].push_back(request);
    }

    /// Lets the waiting request `counter` pass others. No earlier request of its stream may be pending.
    pub fn push_stream_head(&mut self, counter: u64) {
        self.stream_heads.push_back(counter);
    }

    pub fn remove_request(&mut self, counter: u64) {
        for queue in &mut self.queues {
            if let Ok(index) = queue.binary_search_by_key(&counter, |request| request.counter) {
                queue.remove(index);
            }
        }
        self.head_window.counters.retain(|&other| other != counter);
        self.find_next_head_index();
    }

    pub fn has_backlog(&self) -> bool {
        !self.queues[WorkClass::Background as usize].is_empty()
    }

    pub fn is_in_backlog(&self, counter: u64) -> bool {
        let backlog = &self.queues[WorkClass::Background as usize];
        backlog.binary_search_by_key(&counter, |request| request.counter).is_ok()
    }

    /// True if request `counter` is the one with which the stalled cell is probed next.
    pub fn is_next_probe(&self, counter: u64) -> bool {
        let backlog = &self.queues[WorkClass::Background as usize];
        self.is_stalled() && backlog.back().is_some_and(|next| next.counter == counter)
    }

    /// Takes the first request for the kind of all, and omits the backlog.
    pub fn count_refusable_calls(&self) -> usize {
        let queue = &self.queues[WorkClass::New as usize];
        if queue.front().is_some_and(|first| first.is_ordered) { 0 } else { queue.len() }
    }

    /// True if every waiting request but `counter` is an ordered one.
    pub fn is_only_call(&self, counter: u64) -> bool {
        self.queues.iter().flatten().all(|other| other.is_ordered || other.counter == counter)
    }

    pub fn get_newest_request(&self) -> Option<WaitingRequest> {
        self.queues[WorkClass::New as usize].back().copied()
    }

    /// Returns the first request of the highest class that may be sent at `now`.
    pub fn peek_request(&self, now: Timestamp) -> Option<(WorkClass, WaitingRequest)> {
        let class = WorkClass::ALL.into_iter().find(|&class| self.can_release(now, class))?;
        Some((class, *self.queues[class as usize].front()?))
    }

    /// Removes the next request to send. Returns its counter, and whether it has used a credit.
    pub fn pop_request(&mut self, now: Timestamp) -> Option<(u64, bool)> {
        // Credits go first, because only their answers can open the flow.
        let head_index = self
            .find_next_head_index()
            .filter(|_| !self.has_capacity_for(now, WorkClass::New) && self.can_release_head(now));
        let is_releasable = WorkClass::ALL.map(|class| self.can_release(now, class));
        let class = self.selector.select_class(|class| is_releasable[class as usize])?;
        // The newest request has the most time to find a host, and to wait for a busy one.
        let takes_newest =
            class == WorkClass::Background && (self.is_stalled() || self.is_host_busy);
        let head_index = head_index.filter(|_| class == WorkClass::New);
        let index = match class {
            _ if takes_newest => self.queues[class as usize].len() - 1,
            WorkClass::New => head_index.unwrap_or_else(|| self.select_new_request_index()),
            _ => 0,
        };
        let counter = self.queues[class as usize].remove(index)?.counter;
        self.find_next_head_index();
        self.head_window.counters.extend(head_index.map(|_| counter));
        Some((counter, head_index.is_none() && self.needs_credit(class)))
    }

    /// Returns true if request `counter` was in the [`HeadWindow`], and needs no [`Self::record_outcome`].
    pub fn record_head_outcome(
        &mut self,
        now: Timestamp,
        counter: u64,
        outcome: FlowOutcome,
    ) -> bool {
        let (is_limited, window) = (self.is_limited(), &mut self.head_window);
        if window.counters.extract_if(.., |other| *other == counter).count() == 0 || !is_limited {
            return false;
        }
        if !matches!(outcome, FlowOutcome::Answered { .. }) {
            window.opens_at = now + HEAD_WINDOW_PAUSE;
        }
        if !matches!(outcome, FlowOutcome::TimedOut) {
            self.progress_at = now;
        }
        self.in_flight_count -= 1;
        true
    }

    pub fn record_release(&mut self, now: Timestamp, uses_credit: bool) {
        if self.in_flight_count == 0 {
            self.progress_at = now;
        }
        if let (FlowState::Stalled { probe_at }, true) = (&mut self.state, uses_credit) {
            *probe_at = now + STALL_PROBE_INTERVAL;
        }
        self.in_flight_count += 1;
        if uses_credit {
            self.credited_count += 1;
            self.credits.pop_front();
        }
    }

    /// `credit_delay` is from the host's reply.
    pub fn record_outcome(
        &mut self,
        now: Timestamp,
        outcome: FlowOutcome,
        used_credit: bool,
        credit_delay: Duration,
    ) {
        self.in_flight_count -= 1;
        self.is_host_busy = !credit_delay.is_zero();
        self.credited_count -= usize::from(used_credit);
        let credit_count = match outcome {
            FlowOutcome::TimedOut => 0,
            FlowOutcome::Refused => {
                (self.state, self.progress_at) = (FlowState::Limited, now);
                0
            }
            FlowOutcome::Answered { version } => {
                let returns_credit = used_credit
                    || self.state != FlowState::Open
                    || self.credited_count + self.credits.len() == 0;
                self.record_answer(now, version, credit_delay);
                let adds_credit = credit_delay.is_zero()
                    && self.answer_count.is_multiple_of(ANSWERS_PER_NEW_CREDIT);
                usize::from(returns_credit) + usize::from(adds_credit)
            }
        };
        if self.state == FlowState::Open && self.queues[WorkClass::Background as usize].is_empty() {
            return self.credits.clear();
        }
        let needs_credit =
            self.in_flight_count + self.credits.len() <= self.head_window.counters.len();
        let time = now + credit_delay;
        for _ in 0..credit_count.max(needs_credit.into()) {
            self.credits.insert(self.credits.partition_point(|&other| other <= time), time);
        }
    }

    /// Returns the next time at which the flow can change without a request or an answer.
    pub fn get_wake_time(&self, now: Timestamp) -> Option<Timestamp> {
        let time = match self.state {
            FlowState::Stalled { probe_at } => Some(probe_at),
            _ => self.credits.front().copied(),
        };
        time.into_iter().chain([self.head_window.opens_at]).filter(|&time| time > now).min()
    }

    /// True if nothing would be lost by replacing the flow with a new one.
    pub fn is_idle(&self, now: Timestamp) -> bool {
        self.in_flight_count == 0
            && self.queues.iter().all(VecDeque::is_empty)
            && self.credits.front().is_none_or(|&time| time <= now)
    }

    fn select_new_request_index(&mut self) -> usize {
        let head_index = self.find_next_head_index();
        let head_index = head_index.filter(|_| self.consecutive_head_count < MAX_CONSECUTIVE_HEADS);
        self.consecutive_head_count = head_index.map_or(0, |_| self.consecutive_head_count + 1);
        head_index.unwrap_or(0)
    }

    /// Also discards the leading entries of `stream_heads` whose requests no longer wait.
    fn find_next_head_index(&mut self) -> Option<usize> {
        let queue = &self.queues[WorkClass::New as usize];
        loop {
            match queue.binary_search_by_key(self.stream_heads.front()?, |request| request.counter)
            {
                Ok(index) => return Some(index),
                Err(_) => self.stream_heads.pop_front(),
            };
        }
    }

    fn record_answer(&mut self, now: Timestamp, version: Version, credit_delay: Duration) {
        (self.progress_at, self.answer_count) = (now, self.answer_count.wrapping_add(1));
        let has_demand =
            self.queues[..WorkClass::Background as usize].iter().any(|queue| !queue.is_empty());
        match (self.state, has_demand, credit_delay.is_zero()) {
            (FlowState::Stalled { .. }, ..) => {
                (self.state, self.recovery_version, self.open_limit_increase) =
                    (FlowState::Open, version, 0)
            }
            (FlowState::Limited, false, true) => {
                (self.state, self.open_limit_increase) = (FlowState::Open, 0)
            }
            (FlowState::Open, true, true) => self.open_limit_increase += 1,
            (FlowState::Open, true, false) if self.in_flight_count + 1 >= INITIAL_OPEN_LIMIT => {
                self.state = FlowState::Limited
            }
            _ => {}
        }
    }

    fn is_at_open_limit(&self, class: WorkClass) -> bool {
        let reserve = if class == WorkClass::Committed { COMMITTED_RESERVE } else { 0 };
        self.in_flight_count - self.credited_count
            >= INITIAL_OPEN_LIMIT + self.open_limit_increase + reserve
    }

    pub fn is_stalled(&self) -> bool {
        matches!(self.state, FlowState::Stalled { .. })
    }

    fn needs_credit(&self, class: WorkClass) -> bool {
        class == WorkClass::Background || (class == WorkClass::New && self.state != FlowState::Open)
    }

    fn can_release_head(&self, now: Timestamp) -> bool {
        let HeadWindow { counters, opens_at } = &self.head_window;
        !self.is_stalled()
            && !self.stream_heads.is_empty()
            && !self.queues[WorkClass::New as usize].is_empty()
            && counters.len() < INITIAL_OPEN_LIMIT
            && *opens_at <= now
    }

    fn can_release(&self, now: Timestamp, class: WorkClass) -> bool {
        self.has_capacity_for(now, class) || (class == WorkClass::New && self.can_release_head(now))
    }

    fn has_capacity_for(&self, now: Timestamp, class: WorkClass) -> bool {
        // A stalled cell gets one request at a time, and an ordered one waits for its predecessor anyway.
        let yields_to_backlog = class == WorkClass::New && self.is_stalled() && self.has_backlog();
        !self.queues[class as usize].is_empty()
            && !yields_to_backlog
            && if self.needs_credit(class) {
                self.credits.front().is_some_and(|&time| time <= now)
                    || matches!(self.state, FlowState::Stalled { probe_at } if probe_at <= now)
            } else {
                !self.is_at_open_limit(class)
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_probes_a_stalled_cell_before_its_ordered_requests() {
        let (mut flow, start_time) = (Flow::default(), Timestamp(0));
        flow.record_release(start_time, false);
        flow.detect_stall(start_time, Duration::ZERO);
        for (counter, is_ordered) in [(1, true), (2, true), (3, false)] {
            let request =
                WaitingRequest { counter, sender: 0, cost: 1, is_ordered, arrived_at: start_time };
            flow.push_request(flow.classify_request(WorkClass::New, request, None), request);
        }
        let probe_time = start_time + STALL_PROBE_INTERVAL;
        let counters = std::iter::from_fn(|| Some(flow.pop_request(probe_time)?.0));
        assert_eq!(Vec::from_iter(counters), [3, 1, 2]);
    }
}
