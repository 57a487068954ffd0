//! Detects periods in which the event loop's thread did not run, as in a paused process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The tick that follows a stall runs after all tasks that the stall has delayed.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(1);
/// A longer gap between ticks is a stall. An MQTT expiry has a resolution of one second.
const MAX_TICK_GAP: Duration = Duration::from_millis(500);

/// Has the times of the last two ticks.
pub struct StallMonitor(Mutex<[Instant; 2]>);

impl StallMonitor {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new([now; 2]))
    }

    pub async fn record_ticks(self: Arc<Self>) {
        loop {
            let now = Instant::now();
            self.record_tick(now);
            let is_recovering = self.get_stall_start(now).is_some();
            tokio::time::sleep(if is_recovering { RECOVERY_INTERVAL } else { TICK_INTERVAL }).await;
        }
    }

    fn record_tick(&self, now: Instant) {
        let mut ticks = self.0.lock();
        *ticks = [ticks[1], now];
    }

    /// Returns the earliest time of the event that has woken a task that runs at `now`.
    pub fn get_wake_time(&self, now: Instant) -> Instant {
        self.get_stall_start(now).unwrap_or(now)
    }

    fn get_stall_start(&self, now: Instant) -> Option<Instant> {
        let [previous, last] = *self.0.lock();
        let gaps = [(previous, last), (last, now)];
        gaps.into_iter().find(|&(start, end)| end - start > MAX_TICK_GAP).map(|(start, _)| start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_lasts_until_the_second_tick_after_it() {
        let start = Instant::now();
        let (monitor, end) = (StallMonitor::new(start), start + Duration::from_secs(5));
        assert_eq!(monitor.get_stall_start(start + TICK_INTERVAL), None);
        assert_eq!(monitor.get_stall_start(end), Some(start));
        monitor.record_tick(end);
        assert_eq!(monitor.get_stall_start(end), Some(start));
        monitor.record_tick(end + RECOVERY_INTERVAL);
        assert_eq!(monitor.get_stall_start(end + RECOVERY_INTERVAL), None);
    }
}
