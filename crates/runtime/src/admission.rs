//! Limits the requests in progress to what this node's link and CPU carry, with a congestion window.
//!
//! A request causes most of its traffic a round trip or more after its admission, so the send queue
//! shows an overload too late to prevent it. The window admits a request when an earlier one
//! completes. Others wait, and are refused only during congestion. See journal/overload.md.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_protocol::{RequestId, get_request_bytes};
use cellswarm_types::{Request, Timestamp};
use rustc_hash::FxHashSet;

/// The link is congested if the delay stays above this for a whole interval, unlike in a burst.
const TARGET_SEND_QUEUE_DELAY: Duration = Duration::from_millis(4);
/// At about twice this lag, peers suspect the node, and their campaigns multiply its work.
const TARGET_LAG: Duration = Duration::from_millis(25);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(25);
const MIN_WINDOW: usize = 4;
/// Lag does not shrink the window below this, because another process may be its cause.
const INITIAL_WINDOW: usize = 64;
/// For this long after congestion, the window grows slowly and waiting requests expire.
const CONGESTION_DURATION: Duration = Duration::from_secs(1);
/// For this long after congestion, replies tell the ingresses to hold their backlogs.
const SATURATION_DURATION: Duration = Duration::from_millis(100);
const MAX_CONGESTED_WAIT: Duration = Duration::from_millis(100);
/// A request stops counting after one or two of these, so unavailable cells cannot fill the window.
const GENERATION_DURATION: Duration = Duration::from_millis(250);
const MAX_WAITING_BYTES: usize = 4 << 20;

pub(crate) struct WaitingRequest {
    pub request_id: RequestId,
    pub request: Request,
    pub arrival_time: Timestamp,
    pub deadline: Timestamp,
}

impl WaitingRequest {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + get_request_bytes(&self.request)
    }
}

pub(crate) enum Decision {
    Admit(WaitingRequest),
    Refuse(RequestId),
}

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    window: usize,
    waiting: VecDeque<WaitingRequest>,
    waiting_bytes: usize,
    /// The requests in progress: the current generation, then the previous one.
    generations: [FxHashSet<RequestId>; 2],
    generation_end: Timestamp,
    next_adjustment_time: Timestamp,
    congestion_end: Timestamp,
    /// Since the last adjustment.
    has_send_queue_drained: bool,
}

impl AdmissionQueue {
    pub fn push_request(&mut self, request: WaitingRequest) {
        self.waiting_bytes += request.get_memory_bytes();
        self.waiting.push_back(request);
    }

    pub fn handle_completion(&mut self, request_id: RequestId) {
        if !self.generations[0].remove(&request_id) {
            self.generations[1].remove(&request_id);
        }
    }

    /// `lag` is how long the current batch has waited for the CPU.
    pub fn adjust_window(&mut self, now: Timestamp, send_queue_delay: Duration, lag: Duration) {
        self.has_send_queue_drained |= send_queue_delay <= TARGET_SEND_QUEUE_DELAY;
        if now < self.next_adjustment_time {
            return;
        }
        self.next_adjustment_time = now + ADJUSTMENT_INTERVAL;
        if now >= self.generation_end {
            self.generation_end = now + GENERATION_DURATION;
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        let used_window = self.count_in_progress().min(self.window);
        self.window = if !std::mem::take(&mut self.has_send_queue_drained) {
            self.congestion_end = now + CONGESTION_DURATION;
            MIN_WINDOW.max(self.window * 7 / 8)
        } else if lag > TARGET_LAG {
            self.congestion_end = now + CONGESTION_DURATION;
            self.window.clamp(MIN_WINDOW, INITIAL_WINDOW).max(self.window * 7 / 8)
        } else if now < self.congestion_end {
            self.window.max(used_window + used_window / 16 + 1)
        } else {
            INITIAL_WINDOW.max(2 * used_window).max(self.window * 15 / 16)
        };
    }

    pub fn is_saturated(&self, now: Timestamp) -> bool {
        self.congestion_end - now > CONGESTION_DURATION - SATURATION_DURATION
    }

    /// Decides on the oldest waiting request. Call until `None`.
    pub fn poll_decision(&mut self, now: Timestamp) -> Option<Decision> {
        let oldest = self.waiting.front()?;
        let has_capacity = self.has_capacity();
        let is_expired = now >= oldest.deadline
            || self.waiting_bytes > MAX_WAITING_BYTES
            || (now < self.congestion_end && now - oldest.arrival_time > MAX_CONGESTED_WAIT);
        let oldest = self.waiting.pop_front_if(|_| has_capacity || is_expired)?;
        self.waiting_bytes -= oldest.get_memory_bytes();
        if !has_capacity {
            return Some(Decision::Refuse(oldest.request_id));
        }
        self.generations[0].insert(oldest.request_id);
        Some(Decision::Admit(oldest))
    }

    pub fn get_next_timeout(&self, now: Timestamp) -> Option<Timestamp> {
        let deadline = self.waiting.front()?.deadline;
        Some(if self.has_capacity() { now } else { deadline.min(self.next_adjustment_time) })
    }

    pub fn is_congested(&self, now: Timestamp) -> bool {
        now < self.congestion_end
    }

    fn has_capacity(&self) -> bool {
        self.count_in_progress() < self.window
    }

    fn count_in_progress(&self) -> usize {
        self.generations.iter().map(FxHashSet::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_types::{CellName, Operation};

    use super::*;

    /// Queues 1,000 requests that never complete. Returns the admitted and refused counts at 200 ms.
    fn offer_burst(
        get_send_queue_delay: fn(Timestamp) -> Duration,
        lag: Duration,
    ) -> (usize, usize) {
        let mut queue = AdmissionQueue::default();
        queue.adjust_window(Timestamp(0), Duration::ZERO, Duration::ZERO);
        for request_id in 0..1_000 {
            let (cell, operation) = (CellName::new_directory(0), Operation::GetVersion);
            let request = Request::new(cell, operation);
            let (arrival_time, deadline) = (Timestamp(0), Timestamp(5_000_000));
            queue.push_request(WaitingRequest { request_id, request, arrival_time, deadline });
        }
        let (mut admitted_count, mut refused_count) = (0, 0);
        for now in (0..200_000).step_by(1_000).map(Timestamp) {
            queue.adjust_window(now, get_send_queue_delay(now), lag);
            while let Some(decision) = queue.poll_decision(now) {
                match decision {
                    Decision::Admit(_) => admitted_count += 1,
                    Decision::Refuse(_) => refused_count += 1,
                }
            }
        }
        (admitted_count, refused_count)
    }

    #[test]
    fn admits_a_whole_burst_while_the_link_is_free() {
        assert_eq!(offer_burst(|_| Duration::ZERO, Duration::ZERO), (1_000, 0));
    }

    #[test]
    fn tolerates_a_send_queue_that_drains_in_every_interval() {
        let get_delay = |now: Timestamp| Duration::from_micros(now.0 % 20_000);
        assert_eq!(offer_burst(get_delay, Duration::ZERO), (1_000, 0));
    }

    #[test]
    fn refuses_requests_beyond_the_window_while_the_link_or_cpu_is_congested() {
        let expected_counts = (INITIAL_WINDOW, 1_000 - INITIAL_WINDOW);
        assert_eq!(offer_burst(|_| 2 * TARGET_SEND_QUEUE_DELAY, Duration::ZERO), expected_counts);
        assert_eq!(offer_burst(|_| Duration::ZERO, 2 * TARGET_LAG), expected_counts);
    }
}
