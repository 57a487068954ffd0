//! Limits the requests that an ingress has in flight, with a congestion window.
//!
//! A request causes most of its work a round trip or more after its admission, so a threshold on
//! the delay would act too late. The window admits a request when an earlier one completes.

use std::time::Duration;

use cellswarm_types::flow_control::{
    ANSWERS_PER_SAMPLE, CONGESTED_WINDOW_INCREMENT, CONTROL_INTERVAL, FULL_LINK_WINDOW_INCREMENT,
    INITIAL_WINDOW_SIZE, MAX_SAMPLE_INTERVALS, MAX_WINDOW_DECREASE, MIN_CONGESTED_HOSTS,
    MIN_WINDOW_SIZE, SLOW_GROWTH_INTERVALS, TARGET_DELAY,
};
use cellswarm_types::{ReplicaId, Timestamp};

use crate::scheduler::LoadMonitor;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum CongestedHosts {
    #[default]
    Few,
    /// At least a third.
    Many,
    All,
}

/// Collects the feedback of the answering hosts.
#[derive(Default)]
struct CongestionSample {
    /// One bit per hash of a host.
    answering_hosts: u64,
    congested_hosts: u64,
    has_uncongested_answer: bool,
    answer_count: u32,
    interval_count: u32,
    last_result: CongestedHosts,
}

impl CongestionSample {
    /// Returns the result of the last complete sample.
    fn finish_interval(&mut self) -> CongestedHosts {
        self.interval_count += 1;
        if self.answer_count >= ANSWERS_PER_SAMPLE || self.interval_count >= MAX_SAMPLE_INTERVALS {
            let min_count = MIN_CONGESTED_HOSTS.max(self.answering_hosts.count_ones() / 3);
            let last_result = match self.has_uncongested_answer {
                _ if self.congested_hosts.count_ones() < min_count => CongestedHosts::Few,
                true => CongestedHosts::Many,
                false => CongestedHosts::All,
            };
            *self = Self { last_result, ..Self::default() };
        }
        self.last_result
    }
}

/// Sizes are in the units of [`crate::inbound_request::get_request_cost`].
pub(super) struct Window {
    size: u32,
    pub in_flight_cost: u32,
    adjustment_time: Timestamp,
    slow_growth_end: Timestamp,
    sample: CongestionSample,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL_WINDOW_SIZE,
            in_flight_cost: 0,
            adjustment_time: Timestamp::default(),
            slow_growth_end: Timestamp::default(),
            sample: CongestionSample::default(),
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
        self.sample.answering_hosts |= 1 << index;
        self.sample.congested_hosts |= u64::from(is_congested) << index;
        self.sample.has_uncongested_answer |= !is_congested;
        self.sample.answer_count += 1;
    }

    /// Shrinks the window while this node or a third of the answering hosts are congested.
    pub fn adjust_size(&mut self, now: Timestamp, load: &LoadMonitor, path_delay: Duration) {
        if now < self.adjustment_time {
            return;
        }
        self.adjustment_time = now + CONTROL_INTERVAL;
        let used_size = self.in_flight_cost.min(self.size);
        let congested_hosts = self.sample.finish_interval();
        let are_hosts_congested = congested_hosts != CongestedHosts::Few;
        let is_link_full = path_delay > 4 * TARGET_DELAY;
        let delay = load
            .is_congested()
            .then(|| load.get_delay())
            .or(is_link_full.then_some(path_delay / 4))
            .or(are_hosts_congested.then_some(TARGET_DELAY * 3 / 2));
        self.size = if let Some(delay) = delay {
            self.slow_growth_end = now + CONTROL_INTERVAL * SLOW_GROWTH_INTERVALS;
            let decrease = MAX_WINDOW_DECREASE * (1.0 - TARGET_DELAY.div_duration_f32(delay));
            let increment = match congested_hosts {
                CongestedHosts::All => 0,
                _ if is_link_full => FULL_LINK_WINDOW_INCREMENT,
                _ => CONGESTED_WINDOW_INCREMENT,
            };
            self.size
                .min((self.size as f32 * (1.0 - decrease)) as u32 + increment)
                .max(MIN_WINDOW_SIZE)
        } else if now < self.slow_growth_end {
            self.size.max(used_size + used_size / 16 + 1)
        } else {
            INITIAL_WINDOW_SIZE.max(2 * used_size).max(self.size * 15 / 16)
        };
    }
}
