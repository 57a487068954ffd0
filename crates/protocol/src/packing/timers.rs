//! The timers of packed hosts. A host is woken shortly before its next timer is due.
//!
//! # Invariant
//!
//! Each queue is examined as often as maintenance polls an awake host, because a change of calendar
//! time or news of an outage can make any timer due.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{CellId, ClockReading};

use crate::cell::timers::TimerQueue;

const MAX_TICKS_PER_PASS: usize = 50;
const MIN_QUEUES_PER_TICK: usize = 200;
/// Outlasts a pass, so that the woken host schedules its timer in time.
const WAKING_DELAY: Duration = Duration::from_secs(10);
/// A host with an earlier timer is not worth packing.
const MIN_PACKING_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct PackedTimers {
    pub queues: BTreeMap<CellId, Box<TimerQueue>>,
    /// The lowest cell ID that the current pass has not examined.
    next_cell: u64,
}

/// No timer of `queue` may have failed, so its delay does not depend on the deployment.
fn is_due_within(queue: &TimerQueue, clock: &ClockReading, duration: Duration) -> bool {
    queue.get_delay(clock, Default::default).is_none_or(|delay| delay <= duration)
}

impl PackedTimers {
    /// A host with a failed timer stays awake for its reports and retries.
    pub fn can_store_queue(queue: &TimerQueue, clock: &ClockReading) -> bool {
        queue.failing_count + queue.parked_count == 0
            && !is_due_within(queue, clock, MIN_PACKING_DELAY)
    }

    /// Examines one tick's share of the queues, and returns the hosts that must wake.
    pub fn select_due_cells(&mut self, clock: &ClockReading) -> Vec<CellId> {
        let count = MIN_QUEUES_PER_TICK.max(self.queues.len().div_ceil(MAX_TICKS_PER_PASS));
        let mut queues = self.queues.range(CellId(self.next_cell)..);
        let due = (&mut queues).take(count);
        let due = due.filter(|(_, queue)| is_due_within(queue, clock, WAKING_DELAY));
        let cells = due.map(|(&cell, _)| cell).collect();
        self.next_cell = queues.next().map_or(0, |(cell, _)| cell.0);
        cells
    }
}
