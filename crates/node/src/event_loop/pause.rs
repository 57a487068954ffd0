//! Lets a busy node sleep briefly when it runs out of work, so that more inputs share its next
//! wake-up and more messages share each packet. See journal/event-loop.md.
//!
//! The whole thread sleeps, because a task that waits on a timer would still be woken by the kernel
//! for each datagram. A pause starts with the wake-up, so a node that has no idle time never sleeps.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cellswarm_storage::StorageEvent;
use cellswarm_types::{LogPosition, Timestamp};

use crate::socket::DatagramPort;

/// In this time, a saturated 10 Mbit/s link sends two full packets to each of four peers.
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// From this many log records per second, the cold caches and the packets of each wake-up take
/// much of a board's CPU. The node then wakes only once per [`BUSY_PAUSE`]. See journal/many-cells.md.
const BUSY_RECORD_RATE: f32 = 1200.0;
/// It must stay well below the queue delay that counts as congestion.
const BUSY_PAUSE: Duration = Duration::from_millis(15);
/// Below this utilization that pause is shorter in proportion, down to [`MAX_PAUSE`]. That takes a tenth
/// more CPU, and about 13 ms off each write. See journal/wake-ups-and-copies.md.
const BUSY_UTILIZATION: f32 = 0.35;
/// A shorter pause costs more than it saves.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// With a faster disk, such as an SSD, pauses would dominate the latency of a write.
const MIN_SYNC_DURATION: Duration = Duration::from_millis(5);
/// With this many further records in a sync, a pause is as long as the interval between syncs.
const RECORDS_PER_INTERVAL: f32 = 32.0;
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

/// Derives the length of a pause from the recent syncs of the log: each write waits for their
/// interval anyway, and their size shows how many inputs a pause can merge.
#[derive(Default)]
pub(super) struct PausePolicy {
    synced_position: Option<LogPosition>,
    sync_seconds: f32,
    interval_seconds: f32,
    record_count: f32,
    synced_at: Timestamp,
    pub wake_conditions: Arc<WakeConditions>,
}

/// Which storage events end a pause.
#[derive(Default)]
pub(super) struct WakeConditions {
    ignores_syncs: AtomicBool,
    ignores_loads: AtomicBool,
}

impl WakeConditions {
    pub fn ends_pause(&self, event: &StorageEvent) -> bool {
        match event {
            StorageEvent::Synced { .. } => !self.ignores_syncs.load(Ordering::Relaxed),
            StorageEvent::Loaded { .. } | StorageEvent::PagesRead { .. } => {
                !self.ignores_loads.load(Ordering::Relaxed)
            }
            _ => true,
        }
    }
}

fn compute_busy_pause(utilization: f32) -> Duration {
    BUSY_PAUSE.mul_f32(utilization / BUSY_UTILIZATION).clamp(MAX_PAUSE, BUSY_PAUSE)
}

impl PausePolicy {
    pub fn record_sync(&mut self, now: Timestamp, position: LogPosition, duration: Duration) {
        let record_count = position - self.synced_position.replace(position).unwrap_or(position);
        let interval = now - std::mem::replace(&mut self.synced_at, now);
        if interval > IDLE_TIMEOUT {
            self.record_count = 0.0;
        }
        // The limits keep one stalled sync from pausing a node for the following ones.
        for (average, sample) in [
            (&mut self.record_count, (record_count as f32).min(4.0 * RECORDS_PER_INTERVAL)),
            (&mut self.sync_seconds, duration.min(4 * MAX_PAUSE).as_secs_f32()),
            (&mut self.interval_seconds, interval.min(IDLE_TIMEOUT).as_secs_f32()),
        ] {
            *average += SAMPLE_WEIGHT * (sample - *average);
        }
    }

    /// Schedules a pause from `start_time`, unless an earlier iteration of this wake-up has done so.
    pub fn schedule_pause(
        &self,
        start_time: Instant,
        now: Timestamp,
        port: &DatagramPort,
        utilization: f32,
    ) {
        let link_pause = port.was_recently_saturated(now).then_some(MAX_PAUSE);
        // With unsent datagrams, a pause would leave a fast link idle.
        let pause = link_pause.or(self.compute_pause(now)).filter(|_| !port.has_unsent_datagrams());
        let (conditions, is_busy) = (&self.wake_conditions, pause == Some(BUSY_PAUSE));
        conditions.ignores_loads.store(is_busy, Ordering::Relaxed);
        // A fast disk would end each pause at once.
        conditions.ignores_syncs.store(is_busy || !self.has_slow_disk(), Ordering::Relaxed);
        let pause = if is_busy { Some(compute_busy_pause(utilization)) } else { pause };
        PAUSE_END.set(pause.map(|pause| PAUSE_END.get().unwrap_or(start_time + pause)));
    }

    fn has_slow_disk(&self) -> bool {
        self.sync_seconds >= MIN_SYNC_DURATION.as_secs_f32()
    }

    fn compute_pause(&self, now: Timestamp) -> Option<Duration> {
        if now - self.synced_at > IDLE_TIMEOUT || !self.has_slow_disk() {
            return None;
        } else if self.record_count >= BUSY_RECORD_RATE * self.interval_seconds {
            return Some(BUSY_PAUSE);
        }
        let seconds = self.interval_seconds * (self.record_count - 1.0) / RECORDS_PER_INTERVAL;
        let pause = Duration::from_secs_f32(seconds.clamp(0.0, self.sync_seconds)).min(MAX_PAUSE);
        (pause >= MIN_PAUSE).then_some(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_pause_ms(sync_ms: u64, interval_ms: u64, record_count: u64) -> Option<u128> {
        let (mut policy, mut now) = (PausePolicy::default(), Timestamp(0));
        for index in 0..200 {
            now = now + Duration::from_millis(interval_ms);
            policy.record_sync(now, index * record_count, Duration::from_millis(sync_ms));
        }
        assert_eq!(policy.compute_pause(now + 2 * IDLE_TIMEOUT), None);
        policy.compute_pause(now).map(|pause| (pause.as_micros() + 500) / 1000)
    }

    #[test]
    fn pause_grows_with_the_load_on_a_slow_disk() {
        assert_eq!([9, 1000].map(|count| compute_pause_ms(12, 12, count)), [Some(3), Some(15)]);
        assert_eq!([9, 55].map(|count| compute_pause_ms(12, 50, count)), [Some(10); 2]);
    }

    #[test]
    fn busy_node_with_spare_cpu_wakes_sooner() {
        let pauses_ms =
            [0.0, 0.3, 0.9].map(|utilization| compute_busy_pause(utilization).as_millis());
        assert_eq!(pauses_ms, [10, 12, 15]);
    }

    #[test]
    fn does_not_pause_on_an_ssd_or_for_a_sequential_client() {
        assert_eq!([compute_pause_ms(2, 2, 1000), compute_pause_ms(40, 100, 1)], [None; 2]);
    }
}
