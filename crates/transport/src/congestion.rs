//! Round-trip estimation and the send window of fragmented messages.
//!
//! Each receiver has one fixed window per priority, which its current senders share equally. That
//! bounds the queue in front of its link without knowledge of the link rate, and random loss does
//! not reduce throughput. A link that several receivers share is left to [`crate::path`].
//! See journal/transport.md.

use std::time::Duration;

use cellswarm_types::Priority;

/// 39 ms of a 10 Mbit/s link.
const FOREGROUND_WINDOW: f32 = 32.0;
/// Two fragments in flight let an ack reveal a loss before the probe timeout.
const MIN_FOREGROUND_WINDOW: f32 = 2.0;
const BACKGROUND_WINDOW: f32 = 8.0;
/// Assumed until the first ack reports the actual count.
const INITIAL_SENDER_COUNT: u16 = 4;
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(30);
/// Covers timer granularity and the serialization of a full packet on a slow link.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(3);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
struct RoundTrip {
    smoothed: Duration,
    deviation: Duration,
}

#[derive(Default)]
pub struct CongestionController {
    round_trip: Option<RoundTrip>,
    /// From the latest ack.
    pub sender_count: Option<u16>,
}

impl CongestionController {
    pub fn record_round_trip(&mut self, sample: Duration) {
        self.round_trip = Some(match self.round_trip {
            None => RoundTrip { smoothed: sample, deviation: sample / 2 },
            Some(RoundTrip { smoothed, deviation }) => RoundTrip {
                smoothed: (smoothed * 7 + sample) / 8,
                deviation: (deviation * 3 + smoothed.abs_diff(sample)) / 4,
            },
        });
    }

    /// Returns how long to wait for an ack after `timeout_count` consecutive timeouts.
    pub fn get_probe_timeout(&self, timeout_count: u32) -> Duration {
        let timeout = self.round_trip.map_or(INITIAL_PROBE_TIMEOUT, |round_trip| {
            round_trip.smoothed + MIN_TIMEOUT_MARGIN.max(round_trip.deviation * 4)
        });
        MAX_PROBE_TIMEOUT.min(timeout * (1 << timeout_count.min(8)))
    }

    /// True if the latest ack showed so few senders that the receiver will admit another message.
    pub fn is_receiver_idle(&self) -> bool {
        self.sender_count.is_some_and(|count| count <= INITIAL_SENDER_COUNT)
    }

    pub fn get_max_in_flight(&self, priority: Priority) -> usize {
        (self.get_window(priority) as usize).max(1)
    }

    /// Returns the window in fragments.
    fn get_window(&self, priority: Priority) -> f32 {
        let sender_count = f32::from(self.sender_count.unwrap_or(INITIAL_SENDER_COUNT).max(1));
        if priority != Priority::Background {
            return MIN_FOREGROUND_WINDOW.max(FOREGROUND_WINDOW / sender_count);
        }
        BACKGROUND_WINDOW / sender_count
    }
}
