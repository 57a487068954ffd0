//! Limits a token's request rate.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use cellswarm_types::{RateBucket, Timestamp};

/// An idle client may send this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct RateLimiter {
    request_interval: Duration,
    start_time: Instant,
    bucket: RateBucket,
}

impl RateLimiter {
    pub fn new(requests_per_second: NonZeroU32, now: Instant) -> Self {
        Self {
            request_interval: Duration::from_secs(1) / requests_per_second.get(),
            start_time: now,
            bucket: RateBucket::default(),
        }
    }

    /// Returns false, and counts nothing, if the request exceeds the rate.
    pub fn admit_request(&mut self, now: Instant) -> bool {
        let now = Timestamp(0) + (now - self.start_time);
        self.bucket.try_charge_cost(now, self.request_interval, BURST_DURATION)
    }
}
