//! Paces replayed writes at the highest rate that the target answers without a backlog.
//!
//! A limit on concurrency alone does not do that: the unanswered writes of all machines collect at
//! the slowest nodes, and overload those. See journal/company.md.

use std::time::Duration;

use tokio::time::Instant;

/// A write without an answer after this long indicates a backlog.
pub(crate) const BACKLOG_DELAY: Duration = Duration::from_millis(500);
const CONTROL_PERIOD: Duration = Duration::from_millis(500);
/// Below the share of one machine in 64, and above what packet loss causes.
const MAX_DELAYED_FRACTION: f64 = 0.005;
const INITIAL_SPEED: f64 = 2.0;
const SPEED_INCREASE: f64 = 1.04;
const SPEED_DECREASE: f64 = 0.9;
/// A sender that is further behind its schedule does not catch up.
const MAX_LAG: Duration = Duration::from_millis(50);

pub(crate) struct ReplayPacer {
    /// The multiple of the phase's rate. It is at least 1.
    speed: f64,
    send_time: Instant,
    /// The offset in the phase of the last write.
    offset: Duration,
    period_start_time: Instant,
    period_start_offset: Duration,
    sent_count: u32,
    delayed_count: u32,
}

impl ReplayPacer {
    pub fn new(now: Instant) -> Self {
        Self {
            speed: INITIAL_SPEED,
            send_time: now,
            offset: Duration::ZERO,
            period_start_time: now,
            period_start_offset: Duration::ZERO,
            sent_count: 0,
            delayed_count: 0,
        }
    }

    /// Returns the send time of the write at `offset` in the phase.
    pub fn schedule_write(&mut self, now: Instant, offset: Duration) -> Instant {
        let elapsed = now - self.period_start_time;
        if elapsed >= CONTROL_PERIOD {
            let has_backlog =
                f64::from(self.delayed_count) > f64::from(self.sent_count) * MAX_DELAYED_FRACTION;
            let actual_speed =
                offset.saturating_sub(self.period_start_offset).div_duration_f64(elapsed);
            let factor = if has_backlog { SPEED_DECREASE } else { SPEED_INCREASE };
            self.speed = (self.speed * factor).min(2.0 * actual_speed).max(1.0);
            (self.period_start_time, self.period_start_offset) = (now, offset);
            (self.sent_count, self.delayed_count) = (0, 0);
        }
        self.sent_count += 1;
        let interval = offset.saturating_sub(std::mem::replace(&mut self.offset, offset));
        self.send_time = (self.send_time + interval.div_f64(self.speed)).max(now - MAX_LAG);
        self.send_time
    }

    /// Call it once for each write that has had no answer for [`BACKLOG_DELAY`].
    pub fn record_delayed_write(&mut self) {
        self.delayed_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_settles_at_the_capacity_of_the_slowest_node() {
        let start_time = Instant::now();
        let (mut pacer, mut now) = (ReplayPacer::new(start_time), start_time);
        // The node gets one write in 64 of a phase with 1,000 a second, and can answer five times that.
        let (service_time, mut idle_time) = (Duration::from_millis(64) / 5, start_time);
        let mut max_wait = Duration::ZERO;
        for index in 0..1_000_000 {
            now = now.max(pacer.schedule_write(now, Duration::from_millis(index)));
            if index % 64 == 0 {
                idle_time = idle_time.max(now) + service_time;
                max_wait = max_wait.max(idle_time - now);
                if idle_time - now > BACKLOG_DELAY {
                    pacer.record_delayed_write();
                }
            }
        }
        let speed = 1000.0 / (now - start_time).as_secs_f64();
        assert!((4.0..5.1).contains(&speed), "the mean speed is {speed}");
        assert!(max_wait < 3 * BACKLOG_DELAY, "a write waited for {max_wait:?}");
    }
}
