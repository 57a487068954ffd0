//! Decides whether this board is degraded. See docs/health.md.
//!
//! The node measures how long its CPU, its link and its disk take to serve it. One rule applies to
//! each such delay: the board is degraded if the delay has lasted, is several times that of most
//! peers, and is not explained by the board's load.
//!
//! # Invariant
//!
//! A verdict needs the reports of peers that are faster, unless the node is too slow to receive
//! them. So if all boards are slow, or the network is full, none is degraded.

mod history;
mod prober;
mod verdict;

use std::time::Duration;

use bytes::Bytes;
use cellswarm_membership::Membership;
use cellswarm_transport::{MAX_UNFRAGMENTED_BYTES, Statistics};
use cellswarm_types::DegradationCause::{PacketLoss, Pauses, SlowCpu, SlowDisk, SlowLink};
use cellswarm_types::{DegradationCause, ReplicaId, Timestamp};
use history::{DelayHistory, SLOT_DURATION};
use prober::LinkProber;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use verdict::Verdict;

/// A degraded board's delay exceeds this multiple of its peers' median.
const PEER_DELAY_FACTOR: u32 = 3;
/// A node is *slower* once its event loop has exceeded this utilization for [`SLOWER_DURATION`], and
/// also that of its peers by the margin.
const SLOWER_UTILIZATION: f32 = 0.7;
const SLOWER_UTILIZATION_MARGIN: f32 = 0.15;
const SLOWER_DURATION: Duration = Duration::from_millis(1500);
/// A stopped process does not wait for the CPU, so above this utilization a pause is the node's own work.
const MAX_PAUSED_UTILIZATION: f32 = 0.8;
/// A wait of this length, after a much shorter batch, is a pause and not a queue.
const MIN_PAUSE: Duration = Duration::from_millis(150);
/// What a lost probe adds to the mean: about the cost of two retransmissions.
const LOSS_DELAY: Duration = Duration::from_millis(400);
/// A round trip or a sync, as the node measures it, includes up to this many waits for its own CPU.
const CPU_WAITS_PER_EXCHANGE: u32 = 3;
/// A link that carries this many bytes per second in one direction is full and not slow: half of a board's.
const BUSY_LINK_RATE: f32 = 625_000.0;
/// With this round trip and this multiple of its peers' traffic, a link's losses are the overflow of its queue.
const MIN_OVERFLOW_ROUND_TRIP: Duration = Duration::from_millis(20);
const OVERFLOW_TRAFFIC_FACTOR: f32 = 1.5;
/// A late node that gets this share of the usual CPU time is busy and not slow.
const MIN_BUSY_CPU_USE_FACTOR: f32 = 0.8;
/// From this utilization on, a node compares it with that of its peers. A board at its CPU quota can
/// be below [`SLOWER_UTILIZATION`], because the event loop sleeps while other threads use the quota.
const STARVED_UTILIZATION: f32 = 0.5;
/// The same for a node that has had that verdict, and so has no cells.
const RECOVERED_UTILIZATION: f32 = 0.35;
/// Up to this multiple of its peers' CPU time, a node's load does not explain a far higher utilization.
const MAX_STARVED_CPU_USE_FACTOR: f32 = 1.25;
/// A node that gains more cells per second is busy with their elections and loads, and then with its backlog.
const MIN_BUSY_CELL_GAIN_RATE: f32 = 20.0;
const CELL_GAIN_BACKLOG_DURATION: Duration = Duration::from_secs(4);
/// With this multiple of the usual CPU time, a node's pauses are bursts of its own work.
const BURST_CPU_USE_FACTOR: f32 = 2.0;
/// Stands for the peers' delay while their reports wait among the inputs of a node that is far behind.
const UNREPORTED_CPU_DELAY: Duration = Duration::from_millis(250);
/// The same while the node's link drops their reports. Three of four probes must then be lost.
const UNREPORTED_LOSS_DELAY: Duration = Duration::from_millis(100);
const USUAL_CPU_USE_TIME_CONSTANT: Duration = Duration::from_secs(3);
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(750);
const MIN_REPORT_COUNT: usize = 2;
const MAX_REPORT_COUNT: usize = 5;
const REPORT_REFRESH_AGE: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// An idle disk gets a write this often while it seems slow, and otherwise when a peer asks.
const DISK_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const SLOW_DISK_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const MAX_QUEUED_MESSAGES: usize = 64;
const PROBE_PADDING: &[u8] = &[0; MAX_UNFRAGMENTED_BYTES - 64];

/// Returns the mean delay up to which a board is on time, however fast its peers are.
fn get_min_delay(cause: DegradationCause) -> Duration {
    Duration::from_millis(match cause {
        // A pause of 175 ms in each second.
        Pauses => 15,
        SlowCpu => 20,
        SlowLink => 50,
        // One probe in eight.
        PacketLoss => 50,
        // A commit needs only three disks of five, so a slow one delays little but a takeover.
        SlowDisk => 200,
    })
}

/// Returns the number of probes per second below which a few unlucky ones could decide.
fn get_min_period_weight(cause: DegradationCause) -> f32 {
    match cause {
        PacketLoss => 16.0,
        SlowLink => 3.0,
        Pauses | SlowCpu | SlowDisk => 0.0,
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum HealthMessage {
    Probe {
        sent_at_us: u64,
        padding: Bytes,
    },
    ProbeAnswer {
        sent_at_us: u64,
        /// From the probe's arrival at the peer's socket until this answer left.
        held_us: u32,
        report: Report,
        padding: Bytes,
    },
    /// With `needs_disk_delay`, a receiver whose disk is idle measures it for the next query.
    Query {
        needs_disk_delay: bool,
    },
    Report(Report),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// In the order of [`DegradationCause::ALL`]. That of an idle disk is unknown.
    delays_ms: [Option<u16>; DegradationCause::ALL.len()],
    /// In cores.
    cpu_use: f32,
    utilization: f32,
    /// In bytes per second.
    traffic_rate: f32,
}

/// Totals since any fixed instant.
#[derive(Clone, Copy, Default)]
pub struct CpuTimes {
    /// The CPU time of the process and its children.
    pub used: Duration,
    /// The time in which the event loop's thread has run or has waited for a CPU.
    pub runnable: Duration,
}

/// The smoothed growth of a counter, per second.
#[derive(Default)]
struct RateMeter {
    last_sample: Option<(Timestamp, f64)>,
    rate: f32,
}

fn smooth_value(value: &mut f32, sample: f32, elapsed: Duration, time_constant: Duration) {
    *value += (sample - *value) * elapsed.div_duration_f32(elapsed + time_constant);
}

impl RateMeter {
    /// Returns true if the counter has grown.
    fn record_total(&mut self, now: Timestamp, total: f64) -> bool {
        let (time, previous) = self.last_sample.replace((now, total)).unwrap_or((now, total));
        if time < now {
            let rate = (total - previous).max(0.0) as f32 / (now - time).as_secs_f32();
            smooth_value(&mut self.rate, rate, now - time, RATE_TIME_CONSTANT);
        }
        total > previous
    }
}

/// What the node has observed at the end of a batch.
pub(crate) struct BatchSample {
    /// How long the batch's oldest request or timer has waited.
    pub input_delay: Duration,
    /// The duration of the last disk operation, or of the current one if that is longer.
    pub disk_delay: Duration,
    /// The time since a disk operation was last in progress.
    pub disk_idle_duration: Duration,
}

pub(crate) struct HealthMonitor {
    /// The messages to send, each with the time at which it became due.
    messages: Vec<(Timestamp, ReplicaId, HealthMessage)>,
    /// True if the runtime must write to the disk, so that its delay is known.
    pub needs_disk_probe: bool,
    histories: [DelayHistory; DegradationCause::ALL.len()],
    prober: LinkProber,
    verdict: Verdict,
    /// The latest is last.
    reports: Vec<(Timestamp, ReplicaId, Report)>,
    cpu_use: RateMeter,
    /// The mean of `cpu_use` while the node was on time.
    usual_cpu_use: f32,
    /// The share of the time in which the event loop is runnable.
    utilization: RateMeter,
    /// Since when that has exceeded [`SLOWER_UTILIZATION`], and [`STARVED_UTILIZATION`].
    busy_since: Option<Timestamp>,
    starved_since: Option<Timestamp>,
    gained_cells: RateMeter,
    /// Until then, the cells that the node has gained explain its utilization.
    cell_gain_end_time: Timestamp,
    received_bytes: RateMeter,
    sent_bytes: RateMeter,
    received_packets: RateMeter,
    skipped_packets: RateMeter,
    /// True if the link is late, and those of the peers are too.
    is_network_slow: bool,
    batch_time: Timestamp,
    /// The longest in this batch.
    datagram_wait: Duration,
    /// Of the datagram that is being handled.
    arrived_at: Timestamp,
    last_busy_duration: Duration,
    disk_idle_duration: Duration,
    slot_end_time: Timestamp,
    rng: StdRng,
}

impl HealthMonitor {
    pub fn new(now: Timestamp, seed: u64) -> Self {
        Self {
            messages: Vec::new(),
            needs_disk_probe: false,
            histories: DegradationCause::ALL
                .map(|cause| DelayHistory::new(get_min_period_weight(cause))),
            prober: LinkProber::default(),
            verdict: Verdict::default(),
            reports: Vec::new(),
            cpu_use: RateMeter::default(),
            usual_cpu_use: 0.0,
            utilization: RateMeter::default(),
            busy_since: None,
            starved_since: None,
            gained_cells: RateMeter::default(),
            cell_gain_end_time: now,
            received_bytes: RateMeter::default(),
            sent_bytes: RateMeter::default(),
            received_packets: RateMeter::default(),
            skipped_packets: RateMeter::default(),
            is_network_slow: false,
            batch_time: now,
            datagram_wait: Duration::ZERO,
            arrived_at: now,
            last_busy_duration: Duration::ZERO,
            disk_idle_duration: Duration::ZERO,
            slot_end_time: now + SLOT_DURATION,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Reports that an exchange with peers was late, for which this node's link may be the cause.
    pub fn report_late_work(&mut self, now: Timestamp) {
        self.prober.start_series(now);
    }

    /// Reports the peers whose paths have a queue, which says nothing about the others.
    pub fn set_delayed_peers(&mut self, peers: Vec<ReplicaId>) {
        self.prober.delayed_peers = peers;
    }

    pub fn record_cpu_times(&mut self, now: Timestamp, times: CpuTimes) {
        self.cpu_use.record_total(now, times.used.as_secs_f64());
        self.utilization.record_total(now, times.runnable.as_secs_f64());
        let utilization = self.utilization.rate;
        self.busy_since =
            (utilization > SLOWER_UTILIZATION).then(|| self.busy_since.unwrap_or(now));
        self.starved_since =
            (utilization > STARVED_UTILIZATION).then(|| self.starved_since.unwrap_or(now));
    }

    /// Reports how many cells the node has taken from other hosts since its start.
    pub fn record_gained_cells(&mut self, now: Timestamp, total: u64) {
        self.gained_cells.record_total(now, total as f64);
        if self.gained_cells.rate > MIN_BUSY_CELL_GAIN_RATE {
            self.cell_gain_end_time = now + CELL_GAIN_BACKLOG_DURATION;
        }
    }

    /// Reports when the socket received the datagram whose messages follow.
    pub fn record_datagram(&mut self, now: Timestamp, arrived_at: Timestamp) {
        self.datagram_wait = self.datagram_wait.max(now - arrived_at);
        self.arrived_at = arrived_at;
    }

    /// Weights the delays by time, so that they are those of an input at a random instant.
    pub fn record_batch(&mut self, now: Timestamp, sample: BatchSample) {
        let BatchSample { input_delay, disk_delay, disk_idle_duration } = sample;
        let input_delay = input_delay.max(std::mem::take(&mut self.datagram_wait));
        let interval = now - std::mem::replace(&mut self.batch_time, now);
        let (busy_duration, weight) = (input_delay.min(interval), interval.as_secs_f32());
        let is_pause = busy_duration >= MIN_PAUSE.max(self.last_busy_duration * 3);
        let [waiting, idle] = if is_pause { [Pauses, SlowCpu] } else { [SlowCpu, Pauses] };
        let history = self.get_history_mut(waiting);
        history.record_sample(input_delay - busy_duration / 2, busy_duration.as_secs_f32());
        history.record_sample(Duration::ZERO, weight - busy_duration.as_secs_f32());
        self.get_history_mut(idle).record_sample(Duration::ZERO, weight);
        self.get_history_mut(SlowDisk).record_sample(disk_delay, weight);
        (self.last_busy_duration, self.disk_idle_duration) = (busy_duration, disk_idle_duration);
    }

    pub fn handle_message(&mut self, now: Timestamp, peer: ReplicaId, message: HealthMessage) {
        match message {
            HealthMessage::Probe { sent_at_us, padding } => {
                let report = self.create_report();
                let answer = HealthMessage::ProbeAnswer { sent_at_us, held_us: 0, report, padding };
                self.queue_message(self.arrived_at, peer, answer);
            }
            HealthMessage::ProbeAnswer { sent_at_us, held_us, report, .. } => {
                self.record_report(now, peer, report);
                let sent_at = Timestamp(sent_at_us);
                let round_trip = (self.arrived_at - sent_at)
                    .saturating_sub(Duration::from_micros(held_us.into()));
                self.get_history_mut(SlowLink).record_sample(LOSS_DELAY.min(round_trip), 1.0);
                let is_quick = round_trip < get_min_delay(SlowLink) + self.get_cpu_share();
                if self.prober.handle_answer(now, peer, sent_at, is_quick) {
                    self.get_history_mut(PacketLoss).record_sample(Duration::ZERO, 1.0);
                }
            }
            HealthMessage::Query { needs_disk_delay } => {
                self.needs_disk_probe |= needs_disk_delay && self.is_disk_idle();
                self.queue_message(now, peer, HealthMessage::Report(self.create_report()));
            }
            HealthMessage::Report(report) => self.record_report(now, peer, report),
        }
    }

    /// Sends the probe that is due, and returns the time of the next.
    pub fn advance_probes(&mut self, now: Timestamp, membership: &Membership) -> Option<Timestamp> {
        let probe = self.prober.poll_probe(now, self.is_network_slow, membership, &mut self.rng);
        if let Some(probe) = probe {
            let padding = if probe.is_large { PROBE_PADDING.into() } else { Bytes::new() };
            self.queue_message(now, probe.peer, HealthMessage::Probe { sent_at_us: 0, padding });
        }
        self.prober.get_next_time()
    }

    /// Returns the next message, which leaves at `now`. A probe and its answer get their times only
    /// here, so that their round trip includes no wait for either node's CPU or send buffer.
    pub fn poll_message(&mut self, now: Timestamp) -> Option<(ReplicaId, HealthMessage)> {
        let (due_at, peer, mut message) = self.messages.pop()?;
        match &mut message {
            HealthMessage::Probe { sent_at_us, .. } => {
                *sent_at_us = now.0;
                self.prober.record_probe(now);
            }
            HealthMessage::ProbeAnswer { held_us, .. } => {
                *held_us = u32::try_from((now - due_at).as_micros()).unwrap_or(u32::MAX);
            }
            HealthMessage::Query { .. } | HealthMessage::Report(_) => {}
        }
        Some((peer, message))
    }

    fn queue_message(&mut self, due_at: Timestamp, peer: ReplicaId, message: HealthMessage) {
        if self.messages.len() < MAX_QUEUED_MESSAGES {
            self.messages.push((due_at, peer, message));
        }
    }

    /// The protocol's ticks are more frequent, so the verdict needs no timer of its own.
    pub fn is_verdict_due(&self, now: Timestamp) -> bool {
        self.slot_end_time <= now
    }

    pub fn update_verdict(
        &mut self,
        now: Timestamp,
        traffic: &Statistics,
        membership: &Membership,
    ) {
        let slot_count = 1 + (now - self.slot_end_time).div_duration_f32(SLOT_DURATION) as u32;
        self.slot_end_time = self.slot_end_time + SLOT_DURATION * slot_count;
        self.sent_bytes.record_total(now, traffic.sent_bytes as f64);
        self.received_packets.record_total(now, traffic.received_packets as f64);
        self.skipped_packets.record_total(now, traffic.skipped_packets as f64);
        // While nothing arrives, losses wait. An outage thus fills one slot, and is left to failure detection.
        if self.received_bytes.record_total(now, traffic.received_bytes as f64) {
            let lost_count = self.prober.take_lost_count(self.has_heavy_inbound_loss());
            self.get_history_mut(PacketLoss).record_sample(LOSS_DELAY, lost_count.into());
        }
        self.reports.retain(|&(time, ..)| now - time < REPORT_LIFETIME);
        self.histories.iter_mut().for_each(|history| history.close_slot(slot_count as usize));
        if self.get_cause().is_none()
            && !self.exceeds_threshold(SlowCpu, 1)
            && !self.exceeds_threshold(Pauses, 1)
        {
            let (usual, time_constant) = (&mut self.usual_cpu_use, USUAL_CPU_USE_TIME_CONSTANT);
            smooth_value(usual, self.cpu_use.rate, SLOT_DURATION, time_constant);
        }

        // The current cause goes first, so that it changes only once it has ended.
        let current_cause = self.verdict.get_cause();
        // A board proves nothing while it is cut off.
        let mut late_cause = current_cause.filter(|_| self.prober.is_in_outage(now));
        self.is_network_slow = false;
        for cause in current_cause.into_iter().chain(DegradationCause::ALL) {
            if late_cause.is_none()
                && (self.is_degraded_by(cause) || cause == SlowCpu && self.is_starved_of_cpu())
                && (current_cause.is_some() || membership.has_capacity_for_degradation())
            {
                late_cause = Some(cause);
            }
        }
        self.verdict.update_episode(now, late_cause);
        tracing::trace!(delays = ?self.list_delays(), cpu_use = self.cpu_use.rate, self.usual_cpu_use);
        self.query_peers(now, membership);
        self.keep_measuring(now);
    }

    /// True if the node should host fewer cells, whether it is slow or has more work than its peers.
    pub fn is_slower_than_peers(&self) -> bool {
        self.has_lasted(self.busy_since)
            && self
                .compute_peer_median(|report| Some(report.utilization))
                .is_some_and(|median| self.utilization.rate > median + SLOWER_UTILIZATION_MARGIN)
    }

    pub fn get_utilization(&self) -> f32 {
        self.utilization.rate
    }

    pub fn get_cause(&self) -> Option<DegradationCause> {
        self.verdict.get_cause()
    }

    pub fn get_late_duration(&self) -> Duration {
        self.verdict.get_late_duration()
    }

    /// Returns the recent mean of each delay, in the order of [`DegradationCause::ALL`].
    pub fn list_delays(&self) -> [Duration; DegradationCause::ALL.len()] {
        self.histories.each_ref().map(DelayHistory::compute_mean)
    }

    fn get_history(&self, cause: DegradationCause) -> &DelayHistory {
        &self.histories[cause as usize]
    }

    fn get_history_mut(&mut self, cause: DegradationCause) -> &mut DelayHistory {
        &mut self.histories[cause as usize]
    }

    /// Returns the part of a measured round trip or sync that may be a wait for the node's CPU.
    fn get_cpu_share(&self) -> Duration {
        let waits = [Pauses, SlowCpu].map(|cause| self.get_history(cause).compute_mean());
        waits.into_iter().sum::<Duration>() * CPU_WAITS_PER_EXCHANGE
    }

    fn subtract_cpu_share(&self, cause: DegradationCause, delay: Duration) -> Duration {
        match cause {
            Pauses | SlowCpu => delay,
            SlowLink | PacketLoss | SlowDisk => delay.saturating_sub(self.get_cpu_share()),
        }
    }

    fn exceeds_threshold(&self, cause: DegradationCause, period_count: usize) -> bool {
        let delay = self.get_history(cause).compute_lowest_mean(period_count);
        self.subtract_cpu_share(cause, delay) > self.get_threshold(cause)
    }

    /// True from shortly before the delay can have lasted long enough for a verdict.
    fn is_suspected(&self, cause: DegradationCause) -> bool {
        let delay = self.get_history(cause).compute_emerging_delay();
        self.subtract_cpu_share(cause, delay) > self.get_threshold(cause)
    }

    /// A board without cells is faster than with them, so its CPU must be well below the threshold to recover.
    fn get_threshold(&self, cause: DegradationCause) -> Duration {
        let is_recovering = cause == SlowCpu && self.get_cause() == Some(SlowCpu);
        get_min_delay(cause) / if is_recovering { 3 } else { 1 }
    }

    /// Returns the upper median of the peers' reports, if enough of them have the field.
    fn compute_peer_median(&self, get_field: impl Fn(&Report) -> Option<f32>) -> Option<f32> {
        let mut values: Vec<_> =
            self.reports.iter().filter_map(|entry| get_field(&entry.2)).collect();
        values.sort_unstable_by(f32::total_cmp);
        (values.len() >= MIN_REPORT_COUNT).then(|| values[values.len() / 2])
    }

    fn compute_peer_delay(&self, cause: DegradationCause) -> Option<Duration> {
        let get_delay_ms = |report: &Report| report.delays_ms[cause as usize].map(f32::from);
        Some(Duration::from_millis(self.compute_peer_median(get_delay_ms)? as u64))
    }

    /// Applies the rule.
    fn is_degraded_by(&mut self, cause: DegradationCause) -> bool {
        if !self.exceeds_threshold(cause, 2) {
            return false;
        }
        let default_delay = match cause {
            SlowCpu => Some(UNREPORTED_CPU_DELAY),
            PacketLoss if self.has_heavy_inbound_loss() => Some(UNREPORTED_LOSS_DELAY),
            _ => None,
        };
        let Some(peer_delay) = self.compute_peer_delay(cause).or(default_delay) else {
            return false;
        };
        let max_delay = peer_delay * PEER_DELAY_FACTOR;
        let history = self.get_history(cause);
        let delay = self.subtract_cpu_share(cause, history.compute_sustained_delay());
        tracing::debug!(?cause, ?delay, ?peer_delay, cpu_use = self.cpu_use.rate, "late");
        self.is_network_slow |=
            matches!(cause, SlowLink | PacketLoss) && history.compute_mean() <= max_delay;
        delay > max_delay.max(self.get_threshold(cause)) && !self.is_explained_by_load(cause)
    }

    /// Applies the rule to the time that the event loop needs for its peers' amount of work. That
    /// shows a slow CPU before it is saturated, and after it has shed enough cells to hide its waits.
    fn is_starved_of_cpu(&self) -> bool {
        let is_busy = match self.get_cause() {
            Some(SlowCpu) => self.utilization.rate > RECOVERED_UTILIZATION,
            // At its quota, a successor uses little more CPU time than peers that are half busy.
            _ => self.has_lasted(self.starved_since) && self.cell_gain_end_time <= self.batch_time,
        };
        // Busier peers would reach their own quota with this node's cells, and get the verdict in turn.
        let max_utilization =
            self.utilization.rate.min(STARVED_UTILIZATION) / PEER_DELAY_FACTOR as f32;
        is_busy
            && self.has_more_work_than_peers() == Some(false)
            && self
                .compute_peer_median(|report| Some(report.utilization))
                .is_some_and(|median| median < max_utilization)
    }

    /// Returns `None` without enough reports.
    fn has_more_work_than_peers(&self) -> Option<bool> {
        let median = self.compute_peer_median(|report| Some(report.cpu_use))?;
        Some(self.cpu_use.rate > median * MAX_STARVED_CPU_USE_FACTOR)
    }

    fn has_lasted(&self, since: Option<Timestamp>) -> bool {
        since.is_some_and(|time| self.batch_time - time >= SLOWER_DURATION)
    }

    /// True if the delay is that of a queue in front of a resource that works at its usual speed.
    fn is_explained_by_load(&self, cause: DegradationCause) -> bool {
        let peer_use = self.compute_peer_median(|report| Some(report.cpu_use));
        let usual_use = self.usual_cpu_use.max(peer_use.unwrap_or_default());
        match cause {
            Pauses => {
                self.cpu_use.rate > usual_use * BURST_CPU_USE_FACTOR
                    || self.utilization.rate > MAX_PAUSED_UTILIZATION
            }
            SlowCpu => self.cpu_use.rate >= usual_use * MIN_BUSY_CPU_USE_FACTOR,
            PacketLoss if self.is_link_overflowing() && self.get_cause().is_none() => true,
            SlowLink | PacketLoss => self.get_traffic_rate() > BUSY_LINK_RATE,
            // One sync covers all records that wait, so its duration includes no queue.
            SlowDisk => false,
        }
    }

    /// Returns the bytes per second in the busier direction of the link.
    fn get_traffic_rate(&self) -> f32 {
        self.received_bytes.rate.max(self.sent_bytes.rate)
    }

    /// True if a third of the peers' packets are lost. An outage, even of one direction, shows no such loss.
    fn has_heavy_inbound_loss(&self) -> bool {
        self.skipped_packets.rate > self.received_packets.rate / 2.0
    }

    fn is_link_overflowing(&self) -> bool {
        self.get_history(SlowLink).compute_mean() >= MIN_OVERFLOW_ROUND_TRIP
            && self
                .compute_peer_median(|report| Some(report.traffic_rate))
                .is_some_and(|median| self.get_traffic_rate() > median * OVERFLOW_TRAFFIC_FACTOR)
    }

    /// Asks random peers for their reports, before a verdict can need them.
    fn query_peers(&mut self, now: Timestamp, membership: &Membership) {
        let is_late = DegradationCause::ALL.into_iter().any(|cause| self.is_suspected(cause));
        if !is_late && self.starved_since.is_none() && self.get_cause() != Some(SlowCpu) {
            return;
        }
        let needs_disk_delay = self.exceeds_threshold(SlowDisk, 2);
        let is_urgent = is_late && self.get_cause().is_none();
        let max_age = if is_urgent { REPORT_REFRESH_AGE } else { REPORT_LIFETIME / 2 };
        let usable = self.reports.iter().filter(|(time, _, report)| {
            now - *time < max_age
                && (!needs_disk_delay || report.delays_ms[SlowDisk as usize].is_some())
        });
        let peers = membership.list_live_peers();
        if usable.count() < peers.len().min(MAX_REPORT_COUNT - 1) {
            for &peer in peers.sample(&mut self.rng, MAX_REPORT_COUNT) {
                self.queue_message(now, peer, HealthMessage::Query { needs_disk_delay });
            }
        }
    }

    fn record_report(&mut self, now: Timestamp, peer: ReplicaId, report: Report) {
        self.reports.retain(|entry| entry.1 != peer);
        if self.reports.len() == MAX_REPORT_COUNT {
            self.reports.remove(0);
        }
        self.reports.push((now, peer, report));
    }

    /// Continues the measurements that a suspicion needs, and those by which a degraded board proves healthy.
    fn keep_measuring(&mut self, now: Timestamp) {
        if matches!(self.get_cause(), Some(SlowLink | PacketLoss)) {
            self.prober.continue_series(now);
        }
        let is_known = self.get_cause() == Some(SlowDisk) || self.exceeds_threshold(SlowDisk, 3);
        let interval = if is_known { SLOW_DISK_PROBE_INTERVAL } else { DISK_PROBE_INTERVAL };
        self.needs_disk_probe |= (is_known || self.exceeds_threshold(SlowDisk, 1))
            && self.disk_idle_duration >= interval;
    }

    fn is_disk_idle(&self) -> bool {
        self.disk_idle_duration >= SLOW_DISK_PROBE_INTERVAL
    }

    /// A link without samples is on time, because a late probe of gossip would have caused some.
    fn create_report(&self) -> Report {
        let delays_ms = DegradationCause::ALL.map(|cause| {
            let delay_ms = self.get_history(cause).compute_reported_delay().as_millis();
            let is_known = cause != SlowDisk || !self.is_disk_idle();
            is_known.then(|| u16::try_from(delay_ms).unwrap_or(u16::MAX))
        });
        Report {
            delays_ms,
            cpu_use: self.cpu_use.rate,
            utilization: self.utilization.rate,
            traffic_rate: self.get_traffic_rate(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node is at its quota of 0.2 cores, and its peers use 0.17 with little throttling.
    #[test]
    fn saturation_from_gained_cells_is_no_slow_cpu() {
        for (gained_cells_per_sample, is_expected) in [(0, true), (10, false)] {
            let (mut monitor, mut now) = (HealthMonitor::new(Timestamp(0), 0), Timestamp(0));
            for index in 1..=60 {
                now = now + Duration::from_millis(100);
                let [used, runnable] = [20, 80].map(|ms| Duration::from_millis(ms * index));
                monitor.batch_time = now;
                monitor.record_cpu_times(now, CpuTimes { used, runnable });
                monitor.record_gained_cells(now, gained_cells_per_sample * index.min(30));
            }
            let report = Report { cpu_use: 0.17, utilization: 0.15, ..monitor.create_report() };
            (1..=3).for_each(|peer| monitor.record_report(now, ReplicaId(peer), report));
            assert_eq!(monitor.is_starved_of_cpu(), is_expected);
        }
    }
}
