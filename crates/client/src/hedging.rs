//! The delay before a hedge, and the budgets that limit additional attempts.
//! journal/client-protocol.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const TRACKED_QUANTILE: f64 = 0.9;
/// The relative change of the quantile estimate per sample, before weighting by direction.
const ESTIMATE_STEP: f64 = 0.05;
const DELAY_PER_QUANTILE: f64 = 1.5;
const INITIAL_DELAY_SECONDS: f64 = 0.1;
const MIN_DELAY_SECONDS: f64 = 0.02;
const MAX_DELAY_SECONDS: f64 = 0.5;

/// Estimates 1.5 times the 90th percentile of the latency of successful attempts, in constant space.
pub(crate) struct HedgeDelay {
    delay_seconds: Mutex<f64>,
}

impl Default for HedgeDelay {
    fn default() -> Self {
        Self { delay_seconds: INITIAL_DELAY_SECONDS.into() }
    }
}

impl HedgeDelay {
    pub fn get_delay(&self) -> Duration {
        Duration::from_secs_f64(*self.delay_seconds.lock())
    }

    /// The upward and downward steps cancel when `TRACKED_QUANTILE` of the samples are lower.
    pub fn record_latency(&self, latency: Duration) {
        let mut delay_seconds = self.delay_seconds.lock();
        let is_higher = latency.as_secs_f64() * DELAY_PER_QUANTILE > *delay_seconds;
        let weight = if is_higher { TRACKED_QUANTILE } else { TRACKED_QUANTILE - 1.0 };
        *delay_seconds = (*delay_seconds * (1.0 + ESTIMATE_STEP * weight))
            .clamp(MIN_DELAY_SECONDS, MAX_DELAY_SECONDS);
    }
}

/// A delay is usual for a node up to this multiple of its recent peak.
const USUAL_DELAY_FACTOR: u32 = 3;
/// Leaves most of the 5 s of a failover to the swarm.
const MAX_USUAL_SILENCE: Duration = Duration::from_millis(1500);

/// The recent peaks of one node's delays. If every call to a node that is busier than the others
/// were hedged, the other nodes would forward the copies to it, and overload it further.
#[derive(Clone, Copy, Default)]
pub(crate) struct NodeDelays {
    latency: Duration,
    /// The time without any response while a call waited. With few calls, it equals the latency.
    silence: Duration,
    last_call_end: Option<Instant>,
}

impl NodeDelays {
    pub fn record_call(&mut self, now: Instant, latency: Duration) {
        let interval = self.last_call_end.replace(now).map_or(latency, |time| now - time);
        self.latency = latency.max(self.latency / 2);
        self.silence = interval.min(latency).max(self.silence / 2);
    }

    pub fn get_usual_latency(&self) -> Duration {
        self.latency * USUAL_DELAY_FACTOR
    }

    pub fn get_usual_silence(&self) -> Duration {
        MAX_USUAL_SILENCE.min(self.silence * USUAL_DELAY_FACTOR)
    }
}

const REQUESTS_PER_ATTEMPT: u32 = 10;
/// Covers the requests in flight to a power domain when it fails.
const MAX_BURST_ATTEMPTS: u32 = 1000;
const MAX_TOKENS: u32 = MAX_BURST_ATTEMPTS * REQUESTS_PER_ATTEMPT;
const RESERVED_TOKENS: u32 = MAX_TOKENS / 10;

/// A token bucket that allows one additional attempt per ten successful requests, after an initial
/// burst. A tenth of all requests would equal the capacity at ten times as much load.
pub(crate) struct AttemptBudget {
    token_count: Mutex<u32>,
}

impl Default for AttemptBudget {
    fn default() -> Self {
        Self { token_count: MAX_TOKENS.into() }
    }
}

impl AttemptBudget {
    pub fn record_success(&self) {
        let mut token_count = self.token_count.lock();
        *token_count = MAX_TOKENS.min(*token_count + 1);
    }

    pub fn has_surplus(&self) -> bool {
        *self.token_count.lock() > RESERVED_TOKENS
    }

    pub fn try_acquire_attempt(&self) -> bool {
        let mut token_count = self.token_count.lock();
        let remaining = token_count.checked_sub(REQUESTS_PER_ATTEMPT);
        remaining.inspect(|remaining| *token_count = *remaining).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_90th_percentile_and_ignores_rare_timeouts() {
        let delay = HedgeDelay::default();
        for index in 0..20_000 {
            let latency_ms = if index % 101 == 0 { 5000 } else { index * 7 % 40 };
            delay.record_latency(Duration::from_millis(latency_ms));
        }
        assert!((45..65).contains(&delay.get_delay().as_millis()), "{:?}", delay.get_delay());
    }

    #[test]
    fn silence_is_usual_only_for_a_slow_node_with_few_calls() {
        for (latency_ms, interval_ms, expected_ms) in
            [(400, 500, 1200), (400, 2, 6), (10, 500, 30), (4000, 4000, 1500)]
        {
            let (mut delays, latency) = (NodeDelays::default(), Duration::from_millis(latency_ms));
            let start_time = Instant::now();
            for index in 0..20 {
                delays
                    .record_call(start_time + Duration::from_millis(index * interval_ms), latency);
            }
            assert_eq!(delays.get_usual_silence().as_millis(), expected_ms);
            assert_eq!(delays.get_usual_latency(), 3 * latency);
        }
    }

    #[test]
    fn budget_allows_a_burst_and_then_a_tenth_of_the_requests() {
        let budget = AttemptBudget::default();
        assert_eq!((0..5000).filter(|_| budget.try_acquire_attempt()).count(), 1000);
        let requests = (0..5000).inspect(|_| budget.record_success());
        assert_eq!(requests.filter(|_| budget.try_acquire_attempt()).count(), 500);
    }
}
