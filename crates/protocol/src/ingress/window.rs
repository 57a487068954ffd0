//! Limits the requests that an ingress has in flight, with a congestion window.
//!
//! A request causes most of its work a round trip or more after its admission, so a threshold on
//! the delay would act too late. The window admits a request when an earlier one completes.

use cellswarm_types::{ReplicaId, Timestamp};

use crate::scheduler::{CONTROL_INTERVAL, LoadMonitor, TARGET_DELAY};

/// Added in each congested interval. It keeps a floor of 32 when the window is not the cause.
const CONGESTED_INCREMENT: u32 = 4;
/// The fraction that an interval removes at an infinite delay. At twice the target it is half.
const MAX_DECREASE: f32 = 0.125;
const INITIAL_SIZE: u32 = 64;
/// The window grows slowly for this many intervals after congestion.
const SLOW_GROWTH_INTERVALS: u32 = 40;
/// Fewer congested hosts limit only their own cells, through credits.
const MIN_CONGESTED_HOSTS: u32 = 3;

/// Sizes are in the units of [`crate::delivery::get_request_cost`].
pub(super) struct Window {
    size: u32,
    pub in_flight_cost: u32,
    adjustment_time: Timestamp,
    slow_growth_end: Timestamp,
    /// One bit per hash of a host that has answered since the last adjustment.
    answering_hosts: u64,
    congested_hosts: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            in_flight_cost: 0,
            adjustment_time: Timestamp::default(),
            slow_growth_end: Timestamp::default(),
            answering_hosts: 0,
            congested_hosts: 0,
        }
    }
}

impl Window {
    pub fn get_size(&self) -> u32 {
        self.size
    }

    pub fn has_capacity(&self) -> bool {
        self.in_flight_cost < self.size
    }

    pub fn get_adjustment_time(&self) -> Timestamp {
        self.adjustment_time
    }

    pub fn record_answer(&mut self, host: ReplicaId, is_congested: bool) {
        let index = host.0 % u64::from(u64::BITS);
        self.answering_hosts |= 1 << index;
        self.congested_hosts |= u64::from(is_congested) << index;
    }

    /// Shrinks the window while this node or a third of the answering hosts are congested.
    pub fn adjust_size(&mut self, now: Timestamp, load: &LoadMonitor) {
        if now < self.adjustment_time {
            return;
        }
        self.adjustment_time = now + CONTROL_INTERVAL;
        let answering_count = std::mem::take(&mut self.answering_hosts).count_ones();
        let congested_count = std::mem::take(&mut self.congested_hosts).count_ones();
        let used_size = self.in_flight_cost.min(self.size);
        let are_hosts_congested = congested_count >= MIN_CONGESTED_HOSTS.max(answering_count / 3);
        let delay = load
            .is_congested()
            .then(|| load.get_delay())
            .or(are_hosts_congested.then_some(TARGET_DELAY * 3 / 2));
        self.size = if let Some(delay) = delay {
            self.slow_growth_end = now + CONTROL_INTERVAL * SLOW_GROWTH_INTERVALS;
            let decrease = MAX_DECREASE * (1.0 - TARGET_DELAY.div_duration_f32(delay));
            self.size.min((self.size as f32 * (1.0 - decrease)) as u32 + CONGESTED_INCREMENT)
        } else if now < self.slow_growth_end {
            self.size.max(used_size + used_size / 16 + 1)
        } else {
            INITIAL_SIZE.max(2 * used_size).max(self.size * 15 / 16)
        };
    }
}
