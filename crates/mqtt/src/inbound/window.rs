//! Limits the bytes of a connection's publishes in progress. At the limit the connection stops
//! reading, so TCP slows the client down.
//!
//! The limit is what the cells complete in [`MEASUREMENT_PERIOD`]. So a gateway can keep a hot cell
//! busy, while a flood of a slow cell takes little memory.

use std::time::Duration;

use tokio::time::Instant;

/// About 64 small publishes.
pub const MIN_WINDOW_BYTES: usize = 72 << 10;
const MAX_WINDOW_BYTES: usize = 1 << 20;
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(500);
/// Further calls to a stalled cell wait in the connection, where they can still be refused.
const MAX_STALLED_CALLS_IN_FLIGHT: f32 = 64.0;
/// Half of the delay at which a host refuses every call.
const TARGET_CALL_LATENCY: Duration = Duration::from_secs(1);

pub struct PublishWindow {
    period_end: Instant,
    /// In the current period and in the previous one.
    completed_bytes: [usize; 2],
}

impl PublishWindow {
    pub fn new(now: Instant) -> Self {
        Self { period_end: now, completed_bytes: [0; 2] }
    }

    pub fn get_limit(&self) -> usize {
        self.completed_bytes.into_iter().fold(MIN_WINDOW_BYTES, usize::max).min(MAX_WINDOW_BYTES)
    }

    pub fn advance_time(&mut self, now: Instant) {
        if now >= self.period_end {
            let is_adjacent = now < self.period_end + MEASUREMENT_PERIOD;
            self.completed_bytes = [0, if is_adjacent { self.completed_bytes[0] } else { 0 }];
            self.period_end = now + MEASUREMENT_PERIOD;
        }
    }

    pub fn record_completion(&mut self, byte_count: usize) {
        self.completed_bytes[0] = self.completed_bytes[0].saturating_add(byte_count);
    }
}

/// Limits a connection's calls in flight to each stalled cell, as a congestion window of TCP does.
/// The backlog of a saturated cell then stays in its connections, and not in the queues that they share.
pub struct CallWindow {
    size: f32,
}

impl Default for CallWindow {
    fn default() -> Self {
        Self { size: MAX_STALLED_CALLS_IN_FLIGHT }
    }
}

impl CallWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// In one round trip, the size doubles, grows by one, or halves.
    pub fn record_answer(&mut self, latency: Duration) {
        let change = match latency {
            _ if latency < TARGET_CALL_LATENCY / 4 => 1.0,
            _ if latency < TARGET_CALL_LATENCY => self.size.recip(),
            _ => -0.5,
        };
        self.size = (self.size + change).clamp(1.0, MAX_STALLED_CALLS_IN_FLIGHT);
    }

    pub fn record_failure(&mut self) {
        self.size = 1.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_window_follows_the_latency_of_each_round_trip() {
        let mut window = CallWindow::default();
        window.record_failure();
        let rounds =
            [(5000, 1), (10, 2), (10, 4), (10, 8), (10, 16), (2000, 8), (500, 8), (500, 9)];
        for (latency_ms, expected_size) in rounds {
            (0..window.get_size())
                .for_each(|_| window.record_answer(Duration::from_millis(latency_ms)));
            assert_eq!(window.get_size(), expected_size, "after {latency_ms} ms");
        }
        (0..100).for_each(|_| window.record_answer(Duration::ZERO));
        assert_eq!(window.get_size(), 64);
    }

    #[test]
    fn limit_follows_the_recent_throughput() {
        let start_time = Instant::now();
        let mut window = PublishWindow::new(start_time);
        let steps = [
            (0, 1000, MIN_WINDOW_BYTES),
            (100, 299_000, 300_000),
            (600, 0, 300_000),
            (700, 5_000_000, MAX_WINDOW_BYTES),
            (2000, 0, MIN_WINDOW_BYTES),
        ];
        for (time_ms, byte_count, expected_limit) in steps {
            window.advance_time(start_time + Duration::from_millis(time_ms));
            window.record_completion(byte_count);
            assert_eq!(window.get_limit(), expected_limit, "at {time_ms} ms");
        }
    }
}
