//! Limits the retries of slow requests, over all cells.
//!
//! Without a limit, the traffic of an ingress grows with its backlog, and a congested swarm stays
//! congested. Answers add to the budget, so a busy node that makes progress is not limited.

use std::time::Duration;

use cellswarm_types::Timestamp;

use super::PendingRequest;
use crate::delivery::is_subscription;

const SLOW_REQUEST_AGE: Duration = Duration::from_millis(300);
/// 100 messages per second.
const MESSAGE_COST: Duration = Duration::from_millis(10);
/// A burst of 1,000 messages.
const MAX_DEBT: Duration = Duration::from_secs(10);
const MESSAGES_PER_ANSWER: u32 = 2;

impl PendingRequest {
    /// True if the request's retries and searches count against the budget.
    pub(super) fn is_slow(&self, now: Timestamp) -> bool {
        self.get_age(now) >= SLOW_REQUEST_AGE && !is_subscription(&self.submission.request)
    }
}

#[derive(Default)]
pub(super) struct RetryBudget {
    /// The time at which the budget is full again.
    refill_time: Timestamp,
}

impl RetryBudget {
    pub fn is_exhausted(&self, now: Timestamp) -> bool {
        self.refill_time - now >= MAX_DEBT
    }

    pub fn charge_messages(&mut self, now: Timestamp, message_count: u32) {
        self.refill_time = self.refill_time.max(now) + MESSAGE_COST * message_count;
    }

    pub fn record_answer(&mut self, now: Timestamp) {
        let credit = MESSAGE_COST * MESSAGES_PER_ANSWER;
        self.refill_time = now + (self.refill_time - now).saturating_sub(credit);
    }
}
