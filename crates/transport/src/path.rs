//! Measures the path to one peer with the [`Report`]s that data packets carry, and paces it.
//!
//! A report never causes a packet. Its times are those of the sockets, so they exclude the wait for
//! either node's CPU.
//!
//! Loss alone is no sign of congestion, because links lose packets at random, and neither is a delay
//! that the path always has. A short queue limits background traffic. A long queue that has lasted
//! and is no standing delay, or loss behind any queue, limits all traffic but probes.
//! See journal/congestion-control.md.

use std::time::Duration;

use cellswarm_types::flow_control::{
    CONGESTION_LOSS_RATIO, LONG_QUEUE_DELAY, MAX_MESSAGE_AGE, MAX_PACKET_INTERVAL,
    MIN_CONGESTION_DELAY, OVERLOAD_QUEUE_DELAY, PATH_OBSERVATION_LIFETIME, REPORT_INTERVAL,
    RESUMPTION_QUEUE_DELAY, SHORT_QUEUE_DELAY, SPARE_CAPACITY_DELAY,
};
use cellswarm_types::{PathDelay, Priority, Timestamp};

use crate::pacer::{Pacer, Signal};
use crate::wire::{BACKLOG_UNIT, REPORT_TIME_UNIT_US, Report};

/// The Ethernet, IP and UDP overhead of a datagram.
const LINK_OVERHEAD_BYTES: usize = 66;
/// Packets that are further apart carry no report: no limit would apply to them.
const MAX_REPORTED_PACKET_INTERVAL: Duration = Duration::from_millis(250);
/// The weight of one packet in the loss ratio.
const LOSS_WEIGHT: f32 = 1.0 / 32.0;
/// A single loss keeps the ratio above this for about a dozen packets.
const RECENT_LOSS_RATIO: f32 = 0.02;
/// A longer run of lost packets counts as this many, because it shows an outage and not a rate.
const MAX_LOSS_RUN: i16 = 8;
/// The packets that are missing after so long a silence were lost in an outage, and not in a queue.
const OUTAGE_DURATION: Duration = Duration::from_millis(500);
/// After an outage all senders resume at once. For this long, [`RESUMPTION_QUEUE_DELAY`] is therefore an
/// overload, and decreases are steeper.
const RESUMPTION_DURATION: Duration = Duration::from_millis(1500);
const RESUMPTION_DECREASE_PER_SECOND: f32 = 6.0;
const MIN_RESUMPTION_DECREASE_FACTOR: f32 = 0.15;
/// The weight of one sample in the smoothed round trip.
const DELAY_WEIGHT: f32 = 0.125;
/// Random delay rarely makes two consecutive samples exceed this multiple of the baseline.
const BASELINE_FACTOR: f32 = 2.0;
/// The baseline moves this fraction of the way to a higher round trip per second, to follow a change
/// of the route.
const BASELINE_DRIFT: f32 = 0.03;
/// The same while the queue delay exceeds the standing delay, which a route's delay does not.
const CONGESTED_BASELINE_DRIFT: f32 = 0.006;
/// The standing delay moves this fraction of the way to a longer queue delay per second.
const STANDING_DELAY_DRIFT: f32 = 0.5;
/// The first samples may be from a full queue, as after a blackout. So the baseline starts at zero,
/// with this drift.
const INITIAL_BASELINE_DRIFT: f32 = 0.3;
const INITIAL_BASELINE_SECONDS: f32 = 5.0;
/// A decrease removes the loss ratio, and this fraction per second of queue delay, within these bounds.
const DECREASE_PER_SECOND: f32 = 0.5;
const MIN_DECREASE_FACTOR: f32 = 0.3;
const MAX_DECREASE_FACTOR: f32 = 0.85;
/// A sample below this fraction of the smoothed round trip shows that the queue is draining.
const DRAINING_FRACTION: f32 = 0.9;
const BACKGROUND_DECREASE_FACTOR: f32 = 0.7;

/// In seconds.
#[derive(Clone, Copy)]
struct RoundTrip {
    smoothed: f32,
    /// The minimum of `smoothed`, which therefore includes the path's usual jitter.
    baseline: f32,
    /// The part of the queue delay that has lately neither grown nor drained. Fewer packets have not
    /// shortened it, so it is a longer route or the window of another sender.
    standing_delay: f32,
    latest: f32,
    /// The lesser of the last two samples.
    persistent: f32,
    measured_at: Timestamp,
    measured_seconds: f32,
}

/// Returns `sample` if it is lower than `minimum`, and else moves `fraction` of the way to it.
fn follow_minimum(minimum: f32, sample: f32, fraction: f32) -> f32 {
    sample.min(minimum + (sample - minimum) * fraction)
}

impl RoundTrip {
    fn new(now: Timestamp, sample: f32) -> Self {
        Self {
            smoothed: sample,
            baseline: 0.0,
            standing_delay: 0.0,
            measured_seconds: 0.0,
            latest: sample,
            persistent: sample,
            measured_at: now,
        }
    }

    fn record_sample(&mut self, now: Timestamp, sample: f32) {
        let seconds = (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f32();
        self.smoothed += DELAY_WEIGHT * (sample - self.smoothed);
        let seconds = seconds.min(1.0);
        self.measured_seconds += seconds;
        let is_growing =
            self.get_mean_queue_delay() - self.standing_delay > SHORT_QUEUE_DELAY.as_secs_f32();
        let rate = if is_growing && self.measured_seconds > INITIAL_BASELINE_SECONDS {
            CONGESTED_BASELINE_DRIFT
        } else {
            BASELINE_DRIFT.max(INITIAL_BASELINE_DRIFT / (1.0 + self.measured_seconds))
        };
        self.baseline = follow_minimum(self.baseline, self.smoothed, rate * seconds);
        self.standing_delay = follow_minimum(
            self.standing_delay,
            self.get_mean_queue_delay(),
            STANDING_DELAY_DRIFT * seconds,
        );
        (self.latest, self.persistent) = (sample, sample.min(self.latest));
    }

    fn get_mean_queue_delay(&self) -> f32 {
        (self.smoothed - BASELINE_FACTOR * self.baseline).max(0.0)
    }

    /// Returns the current delay that neither the route nor its jitter explains.
    fn get_queue_delay(&self) -> Duration {
        Duration::from_secs_f32((self.persistent - BASELINE_FACTOR * self.baseline).max(0.0))
    }
}

/// What waits for each pacer.
#[derive(Clone, Copy)]
pub struct QueuedBytes {
    pub foreground: usize,
    pub background: usize,
}

/// Counts the paths that have had a sample of their round trip, per [`PATH_OBSERVATION_LIFETIME`].
#[derive(Default)]
pub struct MeasuredPaths {
    period_start: Timestamp,
    /// In the current period, and in the previous one.
    counts: [usize; 2],
}

impl MeasuredPaths {
    /// Records a sample at `time`, of a path whose previous one was at `previous_time`.
    pub fn record_sample(&mut self, time: Timestamp, previous_time: Option<Timestamp>) {
        let age = time - self.period_start;
        if age >= PATH_OBSERVATION_LIFETIME {
            let previous_count =
                if age < 2 * PATH_OBSERVATION_LIFETIME { self.counts[0] } else { 0 };
            (self.period_start, self.counts) = (time, [0, previous_count]);
        }
        self.counts[0] += usize::from(previous_time < Some(self.period_start));
    }

    pub fn count_paths(&self) -> usize {
        self.counts[0].max(self.counts[1])
    }
}

#[derive(Default)]
pub struct Path {
    foreground: Pacer,
    background: Pacer,
    round_trip: Option<RoundTrip>,
    /// Of the packets to the peer.
    loss_ratio: f32,
    /// The packets sent since the peer's last report.
    sent_count: u32,
    sent_at: Timestamp,
    received_at: Timestamp,
    resumption_end: Timestamp,
    reported_at: Timestamp,
    /// The wrapping count of the peer's packets that did not arrive.
    lost_count: u8,
    /// The peer's last report, its transit time, and when it arrived.
    remote: Option<(Report, u16, Timestamp)>,
}

fn to_report_time(time: Timestamp) -> u16 {
    (time.0 / REPORT_TIME_UNIT_US) as u16
}

impl Path {
    /// Discards what depends on the clock and the counts of the peer's previous incarnation.
    pub fn forget_reports(&mut self) {
        (self.remote, self.lost_count) = (None, 0);
    }

    fn is_limited(&self, now: Timestamp) -> bool {
        self.foreground.get_max_rate(now).is_some()
    }

    /// Returns the earliest time of the next packet of `priority`. If it `is_full`, a wait would
    /// save no packet.
    pub fn get_send_time(&self, now: Timestamp, priority: Priority, is_full: bool) -> Timestamp {
        match priority {
            Priority::Probe => now,
            Priority::Control | Priority::Live
                if is_full && !self.foreground.is_overloaded(now) =>
            {
                now
            }
            Priority::Control | Priority::Live => self.foreground.get_send_time(now),
            Priority::Background => self.background.get_send_time(now),
        }
    }

    pub fn record_sent_packet(
        &mut self,
        now: Timestamp,
        priority: Priority,
        datagram_bytes: usize,
    ) {
        let byte_count = datagram_bytes + LINK_OVERHEAD_BYTES;
        (self.sent_at, self.sent_count) = (now, self.sent_count.saturating_add(1));
        match priority {
            Priority::Background => self.background.record_bytes(now, byte_count, MAX_MESSAGE_AGE),
            _ => self.foreground.record_bytes(now, byte_count, MAX_PACKET_INTERVAL),
        }
    }

    /// `skipped_count` packets are missing before this one. It is negative for a late packet.
    pub fn record_received_packet(&mut self, now: Timestamp, skipped_count: i16) {
        if now - std::mem::replace(&mut self.received_at, now) >= OUTAGE_DURATION {
            if skipped_count > 0 {
                self.resumption_end = now + RESUMPTION_DURATION;
            }
            return;
        }
        self.lost_count =
            self.lost_count.wrapping_add_signed(skipped_count.clamp(-1, MAX_LOSS_RUN) as i8);
    }

    pub fn is_report_due(&self, now: Timestamp) -> bool {
        now - self.reported_at >= REPORT_INTERVAL
            && (now - self.sent_at < MAX_REPORTED_PACKET_INTERVAL
                || self.get_remote(now).is_some_and(|(.., time)| time > self.reported_at)
                || self.is_limited(now))
    }

    /// `queued_bytes` of foreground messages remain after the packet of this report.
    pub fn create_report(&mut self, now: Timestamp, queued_bytes: usize) -> Report {
        self.reported_at = now;
        Report {
            sent_at: to_report_time(now),
            transit_time: self.get_remote(now).map_or(0, |(_, time, _)| time.max(1)),
            lost_count: self.lost_count,
            backlog: self.estimate_backlog(now, queued_bytes).div_duration_f32(BACKLOG_UNIT) as u8,
        }
    }

    /// `now` is the time at which the socket received `report`.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        report: Report,
        queued: QueuedBytes,
        has_shared_delay: bool,
    ) {
        let transit_time = to_report_time(now).wrapping_sub(report.sent_at);
        let previous = self.remote.replace((report, transit_time, now));
        let lost_count = previous.map_or(0, |(previous, ..)| {
            report.lost_count.wrapping_sub(previous.lost_count).cast_signed()
        });
        let packet_count = std::mem::take(&mut self.sent_count).min(256) as i32;
        self.loss_ratio *= (1.0 - LOSS_WEIGHT).powi(packet_count);
        self.loss_ratio += f32::from(lost_count) / (1.0 / LOSS_WEIGHT + packet_count as f32 / 2.0);
        self.loss_ratio = self.loss_ratio.clamp(0.0, 1.0);
        if report.transit_time == 0 {
            return;
        }
        // The offset between the two clocks cancels out.
        let units = transit_time.wrapping_add(report.transit_time).cast_signed().max(0);
        let sample = f32::from(units) * REPORT_TIME_UNIT_US as f32 / 1e6;
        let round_trip = self.round_trip.get_or_insert(RoundTrip::new(now, sample));
        round_trip.record_sample(now, sample);
        let round_trip = *round_trip;
        self.update_pacers(now, round_trip, lost_count > 0, queued, has_shared_delay);
    }

    fn update_pacers(
        &mut self,
        now: Timestamp,
        round_trip: RoundTrip,
        has_new_loss: bool,
        queued: QueuedBytes,
        has_shared_delay: bool,
    ) {
        let queue_delay = round_trip.get_queue_delay();
        let is_overflowing = self.loss_ratio >= CONGESTION_LOSS_RATIO
            && queue_delay >= MIN_CONGESTION_DELAY
            || self.foreground.is_overloaded(now)
                && self.loss_ratio >= CONGESTION_LOSS_RATIO / 2.0
                && queue_delay >= SPARE_CAPACITY_DELAY;
        let is_resuming = now < self.resumption_end;
        let max_delay = if is_resuming { RESUMPTION_QUEUE_DELAY } else { OVERLOAD_QUEUE_DELAY };
        let is_overloaded = has_new_loss && is_overflowing || queue_delay >= max_delay;
        let is_draining = round_trip.latest < DRAINING_FRACTION * round_trip.smoothed;
        let (decrease, min_factor) = if is_resuming {
            (RESUMPTION_DECREASE_PER_SECOND, MIN_RESUMPTION_DECREASE_FACTOR)
        } else {
            (DECREASE_PER_SECOND, MIN_DECREASE_FACTOR)
        };
        let factor = (1.0 - self.loss_ratio - queue_delay.as_secs_f32() * decrease)
            .clamp(min_factor, MAX_DECREASE_FACTOR);
        let may_be_route = !is_resuming && self.loss_ratio < CONGESTION_LOSS_RATIO / 2.0;
        let route_delay = if may_be_route { round_trip.standing_delay } else { 0.0 };
        let long_delay = LONG_QUEUE_DELAY + Duration::from_secs_f32(route_delay);
        let foreground = match queue_delay {
            delay if delay >= SHORT_QUEUE_DELAY && is_draining => Signal::ShortQueue,
            _ if is_overloaded => Signal::Overload { factor },
            delay if delay >= long_delay => Signal::LongQueue { factor, max_wait: delay },
            delay if delay >= SHORT_QUEUE_DELAY => Signal::ShortQueue,
            _ if has_shared_delay => Signal::Clear,
            _ => Signal::AllClear,
        };
        let background = if is_overloaded || queue_delay >= SHORT_QUEUE_DELAY {
            Signal::Overload { factor: BACKGROUND_DECREASE_FACTOR }
        } else {
            Signal::Clear
        };
        let reaction_time = Duration::from_secs_f32(round_trip.persistent) + 2 * REPORT_INTERVAL;
        self.foreground.update_rate(now, foreground, reaction_time, queued.foreground);
        self.background.update_rate(now, background, reaction_time, queued.background);
    }

    fn get_remote(&self, now: Timestamp) -> Option<(Report, u16, Timestamp)> {
        self.remote.filter(|&(.., time)| now - time < PATH_OBSERVATION_LIFETIME)
    }

    pub fn get_measurement_time(&self) -> Option<Timestamp> {
        self.round_trip.map(|round_trip| round_trip.measured_at)
    }

    fn get_round_trip(&self, now: Timestamp) -> Option<RoundTrip> {
        self.round_trip
            .filter(|round_trip| now - round_trip.measured_at < PATH_OBSERVATION_LIFETIME)
    }

    fn estimate_backlog(&self, now: Timestamp, queued_bytes: usize) -> Duration {
        MAX_MESSAGE_AGE.min(self.foreground.estimate_wait(now, queued_bytes))
    }

    /// Returns the smoothed round trip and the loss ratio, if they are recent.
    pub fn get_measurements(&self, now: Timestamp) -> Option<(Duration, f32)> {
        Some((Duration::from_secs_f32(self.get_round_trip(now)?.smoothed), self.loss_ratio))
    }

    /// Returns `None` if the path has spare capacity.
    pub fn get_delay(&self, now: Timestamp, queued_bytes: usize) -> Option<PathDelay> {
        let round_trip = self.get_round_trip(now);
        let remote_units = self.get_remote(now).map_or(0, |(report, ..)| report.backlog);
        let backlog = self.estimate_backlog(now, queued_bytes) + BACKLOG_UNIT * remote_units.into();
        // Background transfers keep a queue of their own, which must not stop the repair that starts them.
        let may_overflow = self.loss_ratio >= RECENT_LOSS_RATIO || now < self.resumption_end;
        let min_delay = if may_overflow { SPARE_CAPACITY_DELAY } else { SHORT_QUEUE_DELAY };
        let is_delayed = !backlog.is_zero()
            || self.is_limited(now)
            || round_trip.is_some_and(|trip| trip.get_queue_delay() >= min_delay);
        let network = round_trip.map_or(Duration::ZERO, |trip| trip.get_queue_delay());
        // Timeouts are derived from these, and must be whole units of `Timestamp`.
        let [network, backlog] =
            [network, backlog].map(|delay| Duration::from_micros(delay.as_micros() as u64));
        is_delayed.then_some(PathDelay { network, backlog })
    }
}
