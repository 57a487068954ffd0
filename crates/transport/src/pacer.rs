//! Limits the rate of one class of traffic to one peer, while its path is congested. That moves the
//! queue from a switch, which drops any packet, into the sender, where messages share packets and
//! leave by priority.
//!
//! There is no limit until the first congestion. That sets one below the rate actually sent, so the
//! pacer needs no knowledge of the link. The limit then rises, faster the longer no queue shows.

use std::time::Duration;

use cellswarm_types::flow_control::{
    LONG_QUEUE_DELAY, MAX_PACKET_INTERVAL, MIN_PACING_RATE, PACING_BURST, PACING_LIFETIME,
};
use cellswarm_types::{RateBucket, Timestamp};

use crate::MAX_DATAGRAM_BYTES;

/// The time constant of the average of the sent rate.
const SENT_RATE_SECONDS: f32 = 0.25;
/// The limit is strict for this long after an overload, and while a backlog remains.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);
/// In bytes per second squared. It is equal for all paths, so their rates converge.
const ADDITIVE_INCREASE: f32 = 2000.0;
/// The same for each queued byte, so that a path with a backlog gains on the others.
const INCREASE_PER_QUEUED_BYTE: f32 = 4.0;
/// More queued bytes than this are a backlog, and do not raise the increase further.
const BACKLOG_BYTES: usize = 2000;
/// The relative increase per second, for each second since the path last had a queue.
const INCREASE_ACCELERATION: f32 = 1.0;
/// The relative increase per second of a path that has a backlog and no queue, if few others have a
/// queue. No senders then need to converge, so the rate doubles within a few reports.
const SLOW_START_INCREASE: f32 = 6.0;
/// A limit ends at this multiple of the sent rate.
const UNUSED_RATE_FACTOR: f32 = 8.0;
/// The wait for fuller packets grows by this fraction of the time for which a long queue has lasted. So
/// a stall of a switch or of a peer, whose packets then arrive together, causes almost none.
const WAIT_PER_QUEUE_DURATION: f32 = 0.25;
/// One report shows that the queue has lasted for at most this long.
const MAX_OBSERVED_SECONDS: f32 = 0.25;
/// The time constant with which that wait ends.
const WAIT_DECAY_SECONDS: f32 = 0.5;

/// What a report says about the path.
#[derive(Clone, Copy, PartialEq)]
pub enum Signal {
    /// The path has no queue, and nor have most other paths of the node.
    AllClear,
    Clear,
    /// The rate may rise only slowly.
    ShortQueue,
    /// The rate must fall by `factor`. The queue may be another sender's, so the limit only
    /// serves to fill packets, and delays a message by at most `max_wait`.
    LongQueue {
        factor: f32,
        max_wait: Duration,
    },
    /// The rate must fall by `factor`.
    Overload {
        factor: f32,
    },
}

/// Rates are in bytes per second.
#[derive(Default)]
pub struct Pacer {
    max_rate: Option<f32>,
    bucket: RateBucket,
    sent_rate: f32,
    /// The longest wait for a fuller packet, while there is no overload.
    max_wait: Duration,
    overload_end: Timestamp,
    /// Since `updated_at`.
    sent_bytes: u32,
    updated_at: Timestamp,
    decreased_at: Timestamp,
    queued_at: Timestamp,
}

impl Pacer {
    pub fn get_max_rate(&self, now: Timestamp) -> Option<f32> {
        self.max_rate.filter(|_| now - self.updated_at < PACING_LIFETIME)
    }

    /// True if the limit also applies to full packets, and regardless of the wait that it causes.
    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overload_end
    }

    /// Returns the earliest time of the next packet.
    pub fn get_send_time(&self, now: Timestamp) -> Timestamp {
        now + self.bucket.get_debt(now).saturating_sub(PACING_BURST)
    }

    /// Returns how long a foreground message would wait behind `queued_bytes`. That is at least
    /// [`LONG_QUEUE_DELAY`] while the path is overloaded or has had a long queue for long, and else zero.
    pub fn estimate_wait(&self, now: Timestamp, queued_bytes: usize) -> Duration {
        match self.get_max_rate(now) {
            Some(rate) if self.is_overloaded(now) => {
                let min_rate = MAX_DATAGRAM_BYTES as f32 / MAX_PACKET_INTERVAL.as_secs_f32();
                let duration = Duration::from_secs_f32(queued_bytes as f32 / rate.max(min_rate));
                LONG_QUEUE_DELAY.max(self.get_send_time(now) - now + duration)
            }
            Some(_) if self.max_wait >= LONG_QUEUE_DELAY => LONG_QUEUE_DELAY,
            _ => Duration::ZERO,
        }
    }

    /// The next packet may follow after at most `max_interval`.
    pub fn record_bytes(&mut self, now: Timestamp, byte_count: usize, max_interval: Duration) {
        self.sent_bytes = self.sent_bytes.saturating_add(byte_count as u32);
        let Some(rate) = self.get_max_rate(now) else { return };
        // Probes are sent regardless of the debt, and must not exclude all other messages.
        let max_wait =
            if self.is_overloaded(now) { max_interval } else { max_interval.min(self.max_wait) };
        let max_cost = (max_wait + PACING_BURST).saturating_sub(self.bucket.get_debt(now));
        self.bucket
            .charge_cost(now, max_cost.min(Duration::from_secs_f32(byte_count as f32 / rate)));
    }

    /// A decrease takes `reaction_time` to show in the signals, so no other follows within it.
    pub fn update_rate(
        &mut self,
        now: Timestamp,
        signal: Signal,
        reaction_time: Duration,
        queued_bytes: usize,
    ) {
        self.max_rate = self.get_max_rate(now);
        let seconds = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f32();
        let sent_bytes = std::mem::take(&mut self.sent_bytes) as f32;
        self.sent_rate =
            (self.sent_rate * SENT_RATE_SECONDS + sent_bytes) / (SENT_RATE_SECONDS + seconds);
        if !matches!(signal, Signal::Clear | Signal::AllClear) {
            self.queued_at = now;
        }
        let was_overloaded = self.is_overloaded(now);
        if matches!(signal, Signal::Overload { .. })
            || was_overloaded && queued_bytes > BACKLOG_BYTES
        {
            self.overload_end = now + OVERLOAD_DURATION;
        }
        if let Signal::LongQueue { max_wait, .. } = signal {
            let increase = seconds.min(MAX_OBSERVED_SECONDS) * WAIT_PER_QUEUE_DURATION;
            self.max_wait = max_wait.min(self.max_wait + Duration::from_secs_f32(increase));
        } else if !self.is_overloaded(now) && !self.max_wait.is_zero() {
            self.max_wait = self.max_wait.div_f32(1.0 + seconds / WAIT_DECAY_SECONDS);
        }
        if let Signal::LongQueue { factor, .. } | Signal::Overload { factor } = signal {
            let is_onset = self.is_overloaded(now) && !was_overloaded;
            if is_onset || now - self.decreased_at >= reaction_time {
                // Full packets have not obeyed the limit before the onset of an overload.
                let max_rate = self.max_rate.filter(|_| !is_onset).unwrap_or(f32::MAX);
                let rate = factor * self.sent_rate.min(max_rate);
                (self.max_rate, self.decreased_at) = (Some(MIN_PACING_RATE.max(rate)), now);
            }
        } else if let Some(rate) = self.max_rate {
            let is_slow_start = signal == Signal::AllClear && queued_bytes > BACKLOG_BYTES;
            let increase = ADDITIVE_INCREASE
                + if is_slow_start { SLOW_START_INCREASE * rate } else { 0.0 }
                + INCREASE_PER_QUEUED_BYTE * queued_bytes.min(BACKLOG_BYTES) as f32
                + INCREASE_ACCELERATION * (now - self.queued_at).as_secs_f32() * rate;
            let rate = rate + seconds * increase;
            let unused_rate = UNUSED_RATE_FACTOR * self.sent_rate.max(MIN_PACING_RATE);
            self.max_rate = (rate < unused_rate).then_some(rate);
        }
    }
}
