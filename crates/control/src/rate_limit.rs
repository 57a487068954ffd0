//! Limits a request rate with the generic cell rate algorithm.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

/// An idle client may send this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct RateLimiter {
    request_interval: Duration,
    /// The time at which the admitted requests would have ended, had they been evenly spaced.
    scheduled_time: Instant,
}

impl RateLimiter {
    pub fn new(requests_per_second: NonZeroU32, now: Instant) -> Self {
        Self {
            request_interval: Duration::from_secs(1) / requests_per_second.get(),
            scheduled_time: now,
        }
    }

    /// Returns false, and counts nothing, if the request exceeds the rate.
    pub fn admit_request(&mut self, now: Instant) -> bool {
        let scheduled_time = self.scheduled_time.max(now) + self.request_interval;
        let is_admitted = scheduled_time <= now + BURST_DURATION;
        if is_admitted {
            self.scheduled_time = scheduled_time;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_burst_and_then_the_rate() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(NonZeroU32::new(10).unwrap(), start);
        let mut count_admitted = |elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            (0..100).filter(|_| limiter.admit_request(now)).count()
        };
        assert_eq!([0, 50, 300, 60_000].map(&mut count_admitted), [10, 0, 3, 10]);
    }
}
