//! Lets a busy node sleep briefly when it runs out of work, so that more inputs share its next
//! wake-up and more messages share each packet. See journal/event-loop.md.
//!
//! The whole thread sleeps, because a task that waits on a timer would still be woken by the kernel
//! for each datagram. A pause starts with the wake-up, so a node that has no idle time never sleeps.

use std::cell::Cell;
use std::time::{Duration, Instant};

use cellswarm_types::{LogPosition, Timestamp};

use crate::socket::DatagramPort;

/// In this time, a saturated 10 Mbit/s link sends one full packet to each of four peers.
const SATURATED_LINK_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// A shorter pause costs more than it saves.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// With a faster disk, such as an SSD, pauses would dominate the latency of a write.
const MIN_SYNC_DURATION: Duration = Duration::from_millis(5);
/// With this many records in a sync, a pause is as long as the sync.
const FULL_RECORD_COUNT: f32 = 32.0;
/// The weight of a sync in the moving averages.
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;
/// A node is idle after this long without a sync.
const IDLE_TIMEOUT: Duration = Duration::from_millis(200);

thread_local! {
    static PAUSE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Sleeps until the end of the pause that this thread's event loop has scheduled, or until the
/// thread is unparked. Pass it to [`tokio::runtime::Builder::on_thread_park`], which calls it only
/// when no task can run.
pub fn wait_for_pause_end() {
    if let Some(duration) =
        PAUSE_END.take().and_then(|end| end.checked_duration_since(Instant::now()))
    {
        std::thread::park_timeout(duration);
    }
}

/// Derives the length of a pause from the recent syncs of the log: their duration is what each write
/// waits for anyway, and their size shows the load.
#[derive(Default)]
pub(super) struct PausePolicy {
    synced_position: Option<LogPosition>,
    sync_seconds: f32,
    record_count: f32,
    idle_time: Timestamp,
}

impl PausePolicy {
    pub fn record_sync(&mut self, now: Timestamp, position: LogPosition, duration: Duration) {
        let record_count = position - self.synced_position.replace(position).unwrap_or(position);
        if self.idle_time < now {
            self.record_count = 0.0;
        }
        // The limits keep one stalled sync from pausing a node for the following ones.
        let record_count = (record_count as f32).min(2.0 * FULL_RECORD_COUNT);
        let sync_seconds = duration.min(4 * MAX_PAUSE).as_secs_f32();
        self.record_count += SAMPLE_WEIGHT * (record_count - self.record_count);
        self.sync_seconds += SAMPLE_WEIGHT * (sync_seconds - self.sync_seconds);
        self.idle_time = now + IDLE_TIMEOUT;
    }

    /// Schedules a pause from `start_time`, unless an earlier iteration of this wake-up has done so.
    pub fn schedule_pause(&self, start_time: Instant, now: Timestamp, port: &DatagramPort) {
        let link_pause = port.was_recently_saturated(now).then_some(SATURATED_LINK_PAUSE);
        // With unsent datagrams, a pause would leave a fast link idle.
        let pause =
            self.compute_pause(now).max(link_pause).filter(|_| !port.has_unsent_datagrams());
        PAUSE_END.set(pause.map(|pause| PAUSE_END.get().unwrap_or(start_time + pause)));
    }

    fn compute_pause(&self, now: Timestamp) -> Option<Duration> {
        if self.idle_time < now || self.sync_seconds < MIN_SYNC_DURATION.as_secs_f32() {
            return None;
        }
        let load = (self.record_count / FULL_RECORD_COUNT).min(1.0);
        let pause = Duration::from_secs_f32(self.sync_seconds).min(MAX_PAUSE).mul_f32(load);
        (pause >= MIN_PAUSE).then_some(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_pause_ms(sync_ms: u64, record_count: u64, idle_ms: u64) -> Option<u128> {
        let mut policy = PausePolicy::default();
        for index in 0..200 {
            policy.record_sync(Timestamp(0), index * record_count, Duration::from_millis(sync_ms));
        }
        let pause = policy.compute_pause(Timestamp(0) + Duration::from_millis(idle_ms));
        pause.map(|pause| (pause.as_micros() + 500) / 1000)
    }

    #[test]
    fn pause_grows_with_the_load_on_a_slow_disk() {
        assert_eq!([16, 1000].map(|count| compute_pause_ms(12, count, 0)), [Some(5), Some(10)]);
    }

    #[test]
    fn does_not_pause_on_an_ssd_for_a_sequential_client_or_when_idle() {
        assert_eq!(compute_pause_ms(2, 1000, 0), None);
        assert_eq!(compute_pause_ms(40, 1, 0), None);
        assert_eq!(compute_pause_ms(12, 1000, 300), None);
    }
}
