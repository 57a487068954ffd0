//! Refuses, as soon as they are decoded, the requests for which the admission queue has no room.
//!
//! A request that reaches the admission point has been parsed, authorized and queued. At ten times
//! the capacity, that alone uses the whole CPU of a board. See journal/scheduler.md.
//!
//! # Invariant
//!
//! The gate has no limit of its own: each iteration of the event loop replaces it with the room in
//! the queue. Requests that wait for a failed host therefore cannot close it.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use cellswarm_protocol::{QueueCapacity, UsageTracker, create_overload_error};
use cellswarm_types::{CellError, Timestamp};
use rustc_hash::FxBuildHasher;

/// The gate passes every request once none has been refused for this long.
const LIMIT_DURATION: Duration = Duration::from_millis(250);

struct Limit {
    capacity: QueueCapacity,
    passed_count: usize,
    has_refused: bool,
    end_time: Timestamp,
    refusal: CellError,
}

#[derive(Default)]
struct GateState {
    limit: Option<Limit>,
    /// The requests that were offered during a limit, by cell.
    usage: UsageTracker,
    refusal_count: u64,
}

#[derive(Default)]
pub struct RequestGate {
    has_limit: AtomicBool,
    state: Mutex<GateState>,
}

impl RequestGate {
    /// Returns true if a request to `cell_name` may be submitted. Otherwise calls `send_refusal`.
    pub fn admit_request(&self, cell_name: &str, send_refusal: impl FnOnce(&CellError)) -> bool {
        if !self.has_limit.load(Relaxed) {
            return true;
        }
        let GateState { limit: Some(limit), usage, refusal_count } = &mut *self.lock_state() else {
            return true;
        };
        let key = FxBuildHasher.hash_one(cell_name);
        usage.record_usage(key, 1);
        let [busy_count, fair_count, idle_count] = limit.capacity.request_counts;
        let max_count = if usage.is_above_share(key) {
            busy_count
        } else if usage.is_nearly_idle(key) {
            idle_count
        } else {
            fair_count
        };
        if limit.passed_count < max_count {
            limit.passed_count += 1;
            return true;
        }
        limit.has_refused = true;
        *refusal_count += 1;
        send_refusal(&limit.refusal);
        false
    }

    pub(crate) fn set_capacity(&self, now: Timestamp, capacity: QueueCapacity) {
        if !capacity.has_refused && !self.has_limit.load(Relaxed) {
            return;
        }
        let mut state = self.lock_state();
        state.usage.decay_usage(now);
        let end_time = match &state.limit {
            Some(limit) if !limit.has_refused && !capacity.has_refused => limit.end_time,
            _ => now + LIMIT_DURATION,
        };
        state.limit = (now < end_time).then(|| {
            let refusal = create_overload_error(capacity.retry_delay);
            Limit { capacity, passed_count: 0, has_refused: false, end_time, refusal }
        });
        self.has_limit.store(state.limit.is_some(), Relaxed);
    }

    pub(crate) fn count_refusals(&self) -> u64 {
        self.lock_state().refusal_count
    }

    fn lock_state(&self) -> MutexGuard<'_, GateState> {
        self.state.lock().expect("no holder of the lock can panic")
    }
}
