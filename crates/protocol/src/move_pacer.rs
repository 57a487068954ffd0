//! Paces the moves that placement rules cause. A change of rules can move every cell at once, and each
//! step of a move delays the messages of its cell. See journal/placement-rules.md.

use std::time::Duration;

use cellswarm_types::{RateBucket, Timestamp};

/// The repair priority of a move whose cell has all its replicas. Every other repair goes first.
pub(crate) const PACED_MOVE_PRIORITY: usize = usize::MAX;
/// A step delays messages for a seal, a promise and an activation.
const COMMITS_PER_STEP: f32 = 3.0;
/// The share of a host's messages that may wait for a step.
const MAX_DELAYED_SHARE: f32 = 0.005;
/// Bounds the CPU time that the moves of idle cells take.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(25);
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(3);
const MAX_DEBT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct MovePacer {
    bucket: RateBucket,
    /// The node's message count at the start of the maintenance pass.
    total_message_count: u64,
    /// The messages of the last pass.
    pass_message_count: u64,
}

impl MovePacer {
    pub fn start_pass(&mut self, total_message_count: u64) {
        self.pass_message_count = total_message_count - self.total_message_count;
        self.total_message_count = total_message_count;
    }

    pub fn may_start_step(&self, now: Timestamp) -> bool {
        self.bucket.get_debt(now) < MAX_DEBT
    }

    /// Charges a step of a cell that has handled `message_count` messages in one pass.
    pub fn record_step(&mut self, now: Timestamp, message_count: u16, commit_duration: Duration) {
        let share = (f32::from(message_count) / self.pass_message_count.max(1) as f32).min(1.0);
        let interval = commit_duration.mul_f32(COMMITS_PER_STEP * share / MAX_DELAYED_SHARE);
        self.bucket.charge_cost(now, interval.clamp(MIN_STEP_INTERVAL, MAX_STEP_INTERVAL));
    }
}
