//! The node's one load signal: how long work waits for its CPU, its link or its disk.
//!
//! As in CoDel, only a delay that persists counts. A burst or a pause of the process ends with a
//! short sample, and a full resource does not.

use std::time::Duration;

use cellswarm_types::Timestamp;

/// A write passes four pairs of queues and a disk, and should take under 250 ms.
pub(crate) const TARGET_DELAY: Duration = Duration::from_millis(25);
/// The delay must exceed the target for this long. Each controller takes one step per interval.
pub(crate) const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
/// The ingresses get this long to end a congestion, before a host refuses what they have sent.
const BURST_TOLERANCE: Duration = Duration::from_millis(150);
const CONGESTION_MEMORY: Duration = Duration::from_millis(400);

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
