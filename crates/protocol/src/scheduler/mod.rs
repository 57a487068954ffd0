//! Decides which cell a node works on next, and whether it has capacity for more requests.
//! See docs/flow-control.md.
//!
//! # Invariant
//!
//! Load delays or refuses only the classes `New` and `Background`. A takeover, a timer or a send
//! waits for at most one turn of other work, so no flood can suppress it.

mod large_writes;
mod load;
mod pool;
mod reply_memory;
mod usage;
mod value_loads;

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::flow_control::TARGET_DELAY;
use cellswarm_types::{CellId, ClassSelector, Request, RunCost, SenderKind, Timestamp, WorkClass};
pub(crate) use large_writes::LARGE_WRITE_RETRY_INTERVAL;
use large_writes::LargeWrites;
pub(crate) use load::LoadMonitor;
pub(crate) use pool::RequestMemory;
pub use pool::SharedPool;
pub(crate) use reply_memory::{ReplyDemand, ReplyMemory};
pub(crate) use usage::UsageTracker;
use value_loads::ValueLoads;

/// With fewer steps per poll, the fixed cost of a turn would limit a hot cell, and add to the delay.
const MIN_FAST_STEP_COUNT: usize = 32;

/// A longer queue delay shows that the windows of the ingresses do not protect this node.
const MAX_WINDOW_CONTROL_DELAY: Duration = Duration::from_millis(500);

/// A limit on the work of a turn. The protocol reads no clock during a turn, so it finds the amount
/// that keeps turns short from the delay that they cause.
struct WorkLimit<const MIN: usize, const MAX: usize>(usize);

impl<const MIN: usize, const MAX: usize> Default for WorkLimit<MIN, MAX> {
    fn default() -> Self {
        Self(MAX)
    }
}

impl<const MIN: usize, const MAX: usize> WorkLimit<MIN, MAX> {
    fn adjust_limit(&mut self, is_delayed: bool) {
        self.0 = if is_delayed { self.0 * 2 / 3 } else { self.0 + 1 + self.0 / 16 }.clamp(MIN, MAX);
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    pub load: LoadMonitor,
    pub large_writes: LargeWrites,
    pub reply_memory: ReplyMemory,
    pub value_loads: ValueLoads,
    /// The requests that this node has admitted as a host, by cell.
    pub hosted_usage: UsageTracker,
    /// The cells to poll, by class, with the time at which each became ready.
    ready_cells: [VecDeque<(Timestamp, CellId)>; WorkClass::COUNT],
    selector: ClassSelector,
    /// The node's message count at which the current turn ends.
    turn_end_count: u64,
    /// The handler runs after which a turn ends, so that the node reads its socket again.
    turn_limit: WorkLimit<16, 1024>,
    /// The steps after which a busy cell yields to the others.
    step_limit: WorkLimit<4, 64>,
}

impl Scheduler {
    /// `queue_delay` is the driver's sample, and `message_count` the handler runs so far.
    pub fn start_turn(&mut self, now: Timestamp, queue_delay: Duration, message_count: u64) {
        let oldest_cells = self.ready_cells.iter().filter_map(VecDeque::front);
        let ready_delay = oldest_cells.map(|&(time, _)| now - time).max().unwrap_or_default();
        let load_delay = self.value_loads.get_delay(now);
        self.load.record_delay(now, queue_delay.max(ready_delay).max(load_delay));
        self.step_limit.adjust_limit(self.load.get_delay() > TARGET_DELAY / 2);
        self.turn_limit.adjust_limit(queue_delay > 2 * TARGET_DELAY);
        self.turn_end_count = message_count + self.turn_limit.0 as u64;
        self.hosted_usage.decay_usage(now);
    }

    pub fn get_step_limit(&self, cost: RunCost) -> usize {
        if cost == RunCost::High {
            self.step_limit.0
        } else {
            self.step_limit.0.max(MIN_FAST_STEP_COUNT)
        }
    }

    /// True if this node, while congested, limits requests like `request` to the cell that it hosts.
    ///
    /// A connection limits itself, and the window of a local ingress follows this node's delay. So their
    /// load on one of many busy cells is left to that window. A refusal would leave a flow with one
    /// request per commit, which costs the most.
    pub fn must_limit_request(&self, request: &Request, is_ingress_local: bool) -> bool {
        let cell = request.cell.id();
        let kind = request.message_id.map(|id| id.kind);
        self.hosted_usage.is_above_share(cell.0)
            && (!(is_ingress_local || matches!(kind, Some(SenderKind::Connection { .. })))
                || self.hosted_usage.is_dominant(cell.0)
                || self.load.get_delay() > MAX_WINDOW_CONTROL_DELAY)
    }

    /// True if the fixed cost of each proposal limits this node. A dominant cell has large batches anyway.
    pub fn needs_larger_batches(&self, now: Timestamp, cell: CellId) -> bool {
        self.load.was_recently_congested(now)
            && self.load.is_long_episode()
            && !self.hosted_usage.is_dominant(cell.0)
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

    /// Iterates in the order of [`Self::pop_ready_cell`].
    pub fn iter_ready_cells(&self) -> impl Iterator<Item = CellId> {
        let (mut selector, mut queues) =
            (self.selector.clone(), self.ready_cells.each_ref().map(VecDeque::iter));
        std::iter::from_fn(move || {
            let class = selector.select_class(|class| queues[class as usize].len() > 0)?;
            queues[class as usize].next().map(|&(_, cell)| cell)
        })
    }

    pub fn count_remaining_runs(&self, message_count: u64) -> usize {
        self.turn_end_count.saturating_sub(message_count) as usize
    }

    pub fn has_ready_cells(&self) -> bool {
        self.ready_cells.iter().any(|cells| !cells.is_empty())
    }
}
