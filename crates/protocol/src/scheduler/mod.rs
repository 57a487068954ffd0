//! Decides which cell a node works on next, and whether it has capacity for more requests.
//! See docs/flow-control.md.
//!
//! # Invariant
//!
//! Load delays or refuses only the classes `New` and `Background`. A takeover, a timer or a send
//! waits for at most one turn of other work, so no flood can suppress it.

mod load;
mod pool;
mod usage;

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{CellId, ClassSelector, Timestamp, WorkClass};
pub(crate) use load::{CONTROL_INTERVAL, LoadMonitor, TARGET_DELAY};
pub(crate) use pool::RequestMemory;
pub use pool::SharedPool;
pub use usage::UsageTracker;

/// A turn ends after this many handler runs, so that the node reads its socket again.
const MAX_TURN_MESSAGES: u64 = 1024;
const MAX_CONGESTED_TURN_MESSAGES: u64 = 128;
/// A busy cell yields to the others after at most this many steps. The protocol reads no clock
/// during a turn, so it finds a number that keeps turns short from the delay that they cause.
const MAX_STEPS_PER_POLL: usize = 64;
const MIN_STEPS_PER_POLL: usize = 4;

#[derive(Default)]
pub(crate) struct Scheduler {
    pub load: LoadMonitor,
    /// The requests that this node has admitted as a host, by cell.
    pub hosted_usage: UsageTracker,
    /// The cells to poll, by class, with the time at which each became ready.
    ready_cells: [VecDeque<(Timestamp, CellId)>; WorkClass::COUNT],
    selector: ClassSelector,
    /// The node's message count at which the current turn ends.
    turn_end_count: u64,
    step_limit: Option<usize>,
}

impl Scheduler {
    /// `queue_delay` is the driver's sample, and `message_count` the handler runs so far.
    pub fn start_turn(&mut self, now: Timestamp, queue_delay: Duration, message_count: u64) {
        let oldest_cells = self.ready_cells.iter().filter_map(VecDeque::front);
        let ready_delay = oldest_cells.map(|&(time, _)| now - time).max().unwrap_or_default();
        self.load.record_delay(now, queue_delay.max(ready_delay));
        let step_limit = self.get_step_limit();
        let step_limit = if self.load.get_delay() > TARGET_DELAY / 2 {
            step_limit * 3 / 4
        } else {
            step_limit + 1
        };
        self.step_limit = Some(step_limit.clamp(MIN_STEPS_PER_POLL, MAX_STEPS_PER_POLL));
        self.hosted_usage.decay_usage(now);
        let is_congested = self.load.was_recently_congested(now);
        self.turn_end_count = message_count
            + if is_congested { MAX_CONGESTED_TURN_MESSAGES } else { MAX_TURN_MESSAGES };
    }

    pub fn get_step_limit(&self) -> usize {
        self.step_limit.unwrap_or(MAX_STEPS_PER_POLL)
    }

    pub fn push_ready_cell(&mut self, now: Timestamp, class: WorkClass, cell: CellId) {
        self.ready_cells[class as usize].push_back((now, cell));
    }

    /// Returns `None` if no cell is ready, or the turn is over at `message_count`.
    pub fn pop_ready_cell(&mut self, message_count: u64) -> Option<CellId> {
        if message_count >= self.turn_end_count {
            return None;
        }
        let class =
            self.selector.select_class(|class| !self.ready_cells[class as usize].is_empty())?;
        self.ready_cells[class as usize].pop_front().map(|(_, cell)| cell)
    }

    pub fn has_ready_cells(&self) -> bool {
        self.ready_cells.iter().any(|cells| !cells.is_empty())
    }
}
