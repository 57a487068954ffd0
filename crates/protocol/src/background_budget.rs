//! Limits the exchanges that no answer needs to the capacity that live traffic leaves: repairs,
//! catch-ups, hand-overs to a preferred host, and checks of an idle cell's host.
//!
//! The rate rises only while it is used, so a sudden need for repair starts slowly.

use std::time::Duration;

use cellswarm_types::flow_control::{
    INITIAL_BACKGROUND_RATE, MAINTENANCE_INTERVAL, MIN_BACKGROUND_RATE,
};
use cellswarm_types::{RateBucket, Timestamp};

/// The factors of the rate per tick: while a shared link is full, while it is used soon after that, while
/// it is used otherwise, and while it is unused.
const DECREASE_FACTOR: f32 = 0.75;
const SLOW_INCREASE_FACTOR: f32 = 1.03;
const FAST_INCREASE_FACTOR: f32 = 1.12;
const IDLE_FACTOR: f32 = 0.98;
const SLOW_INCREASE_DURATION: Duration = Duration::from_secs(15);

/// Rates are in exchanges per second.
pub(crate) struct BackgroundBudget {
    rate: f32,
    bucket: RateBucket,
    was_exhausted: bool,
    slow_increase_end: Timestamp,
}

impl Default for BackgroundBudget {
    fn default() -> Self {
        Self {
            rate: INITIAL_BACKGROUND_RATE,
            bucket: RateBucket::default(),
            was_exhausted: false,
            slow_increase_end: Timestamp::default(),
        }
    }
}

impl BackgroundBudget {
    /// Call it once per [`MAINTENANCE_INTERVAL`].
    pub fn adjust_rate(&mut self, now: Timestamp, is_link_full: bool) {
        let is_needed =
            std::mem::take(&mut self.was_exhausted) || self.rate < INITIAL_BACKGROUND_RATE;
        self.rate *= if is_link_full {
            self.slow_increase_end = now + SLOW_INCREASE_DURATION;
            DECREASE_FACTOR
        } else if !is_needed {
            IDLE_FACTOR.max(INITIAL_BACKGROUND_RATE / self.rate)
        } else if now < self.slow_increase_end {
            SLOW_INCREASE_FACTOR
        } else {
            FAST_INCREASE_FACTOR
        };
        self.rate = self.rate.max(MIN_BACKGROUND_RATE);
    }

    /// Returns true, and charges the budget, if an exchange may start.
    pub fn start_exchange(&mut self, now: Timestamp) -> bool {
        let may_start = self.bucket.get_debt(now) < MAINTENANCE_INTERVAL;
        if may_start {
            self.bucket.charge_cost(now, Duration::from_secs(1).div_f32(self.rate));
        }
        self.was_exhausted |= !may_start;
        may_start
    }
}
