//! The node's one load signal: how long work waits for its CPU, its link or its disk.
//!
//! As in CoDel, only a delay that persists counts. A burst or a pause of the process ends with a
//! short sample, and a full resource does not.

use std::time::Duration;

use cellswarm_types::Timestamp;
use cellswarm_types::flow_control::{
    BURST_TOLERANCE, CONGESTION_MEMORY, CONTROL_INTERVAL, TARGET_DELAY,
};

#[derive(Default)]
pub(crate) struct LoadMonitor {
    delay: Duration,
    /// Since when every sample has exceeded the target.
    above_target_since: Option<Timestamp>,
    /// How long that had lasted at the last sample.
    above_target_duration: Duration,
    congested_at: Option<Timestamp>,
    /// Since when congestion has kept recurring.
    episode_start: Timestamp,
}

impl LoadMonitor {
    pub fn record_delay(&mut self, now: Timestamp, delay: Duration) {
        self.delay = delay;
        self.above_target_since =
            (delay > TARGET_DELAY).then(|| self.above_target_since.unwrap_or(now));
        self.above_target_duration = now - self.above_target_since.unwrap_or(now);
        if self.is_congested() {
            if !self.was_recently_congested(now) {
                self.episode_start = now;
            }
            self.congested_at = Some(now);
        }
    }

    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// True while the ingresses should send less.
    pub fn is_congested(&self) -> bool {
        self.above_target_duration >= CONTROL_INTERVAL
    }

    /// True while congestion persists, so that the node drops work of the class `Background`.
    pub fn is_overloaded(&self) -> bool {
        self.is_congested() && self.delay > 2 * TARGET_DELAY && self.is_long_episode()
    }

    /// True if the last episode of congestion has outlasted a burst.
    pub fn is_long_episode(&self) -> bool {
        self.congested_at.is_some_and(|time| time - self.episode_start >= BURST_TOLERANCE)
    }

    pub fn was_recently_congested(&self, now: Timestamp) -> bool {
        self.congested_at.is_some_and(|time| now - time < CONGESTION_MEMORY)
    }
}
