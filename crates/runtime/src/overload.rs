//! Decides when to refuse new requests.
//!
//! A queue above its target is congested. A burst or a pause of the process causes brief congestion,
//! which is tolerated. Once congestion has kept recurring for [`BURST_TOLERANCE`], requests are
//! refused exactly while it lasts, which holds the queues at their targets and the bottleneck busy.
//! See journal/overload.md.

use std::time::Duration;

use cellswarm_types::Timestamp;

/// A request passes about four send queues and as many input queues, and should take under 250 ms.
const TARGET_DELAY: Duration = Duration::from_millis(25);
const TARGET_UNSYNCED_BYTES: usize = 1 << 20;
const BURST_TOLERANCE: Duration = Duration::from_millis(150);
/// This long without congestion ends an episode.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(75);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LoadSample {
    pub send_queue_delay: Duration,
    pub input_delay: Duration,
    pub unsynced_bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct OverloadDetector {
    episode_start: Timestamp,
    episode_end: Timestamp,
    is_overloaded: bool,
}

impl OverloadDetector {
    pub fn record_sample(&mut self, now: Timestamp, sample: LoadSample) {
        let is_congested = sample.send_queue_delay.max(sample.input_delay) > TARGET_DELAY
            || sample.unsynced_bytes > TARGET_UNSYNCED_BYTES;
        if is_congested {
            if now >= self.episode_end {
                self.episode_start = now;
            }
            self.episode_end = now + RECOVERY_INTERVAL;
        }
        self.is_overloaded = is_congested && now - self.episode_start >= BURST_TOLERANCE;
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Models a queue that serves one request per millisecond. Returns the number of admitted
    /// requests and the queue's delay for each millisecond.
    fn simulate_queue(arrival_counts: impl Iterator<Item = u64>) -> Vec<(u64, Duration)> {
        let mut detector = OverloadDetector::default();
        let mut queue_length = 0;
        let steps = arrival_counts.zip(1..).map(|(arrival_count, millisecond)| {
            let send_queue_delay = Duration::from_millis(queue_length);
            let sample = LoadSample { send_queue_delay, ..LoadSample::default() };
            detector.record_sample(Timestamp(millisecond * 1_000), sample);
            let admitted_count = if detector.is_overloaded() { 0 } else { arrival_count };
            queue_length = (queue_length + admitted_count).saturating_sub(1);
            (admitted_count, send_queue_delay)
        });
        steps.collect()
    }

    #[test]
    fn admits_a_whole_burst() {
        let steps = simulate_queue((0..1_000).map(|index| if index % 500 < 20 { 5 } else { 0 }));
        assert_eq!(steps.iter().map(|(count, _)| count).sum::<u64>(), 200);
    }

    #[test]
    fn holds_goodput_and_delay_at_five_times_the_capacity() {
        let steps = simulate_queue(std::iter::repeat_n(5, 3_000));
        let steady_steps = &steps[1_000..];
        assert_eq!(steady_steps.iter().map(|(count, _)| count).sum::<u64>(), 2_000);
        assert!(steady_steps.iter().all(|(_, delay)| *delay < 2 * TARGET_DELAY));
    }
}
