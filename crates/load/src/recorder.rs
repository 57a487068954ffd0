//! Records the latencies, errors and outages of one thread in one phase.
//!
//! An outage of a cell is a period in which a message to it is outstanding or has failed, and none
//! succeeds. On a healthy cell it is the latency of one message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hdrhistogram::Histogram;
use tokio::time::Instant;

use crate::Phase;

const HISTOGRAM_SIGNIFICANT_DIGITS: u8 = 2;

/// The outcome of one measured message.
pub struct Answer {
    pub cell_number: u64,
    /// The index of the address to which the message's device was connected, if it has a device.
    pub ingress_index: Option<usize>,
    /// From the end of the warm-up.
    pub scheduled_offset: Duration,
    pub is_late: bool,
}

/// Every thread of a generator calls it.
pub trait AnswerObserver: Send + Sync {
    fn record_answer(&self, answer: &Answer);

    /// True if the phase must end now.
    fn is_stopped(&self) -> bool {
        false
    }
}

/// The measurements of one interval of the time series.
#[derive(Clone)]
pub(crate) struct Samples {
    /// Of the successful messages that were scheduled in the interval.
    pub latencies_us: Histogram<u64>,
    pub error_count: u64,
    pub late_count: u64,
    /// The successful answers that arrived in the interval.
    pub completed_count: u64,
    pub waiting_cell_count: u64,
}

impl Default for Samples {
    fn default() -> Self {
        Self {
            latencies_us: Histogram::new(HISTOGRAM_SIGNIFICANT_DIGITS)
                .expect("the precision is valid"),
            error_count: 0,
            late_count: 0,
            completed_count: 0,
            waiting_cell_count: 0,
        }
    }
}

impl Samples {
    pub fn add_samples(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.error_count += other.error_count;
        self.late_count += other.late_count;
        self.completed_count += other.completed_count;
        self.waiting_cell_count += other.waiting_cell_count;
    }
}

#[derive(Default)]
pub(crate) struct Measurements {
    pub intervals: Vec<Samples>,
    pub error_counts: BTreeMap<&'static str, u64>,
    pub target_statistics: BTreeMap<&'static str, u64>,
    /// The cell number and longest outage of each cell with an outage above the latency limit.
    pub outages: Vec<(u64, Outage)>,
    pub max_send_lag: Duration,
}

impl Measurements {
    pub fn merge(mut self, other: Self) -> Self {
        for (samples, other_samples) in self.intervals.iter_mut().zip(&other.intervals) {
            samples.add_samples(other_samples);
        }
        for (counts, other_counts) in [
            (&mut self.error_counts, other.error_counts),
            (&mut self.target_statistics, other.target_statistics),
        ] {
            for (name, count) in other_counts {
                *counts.entry(name).or_default() += count;
            }
        }
        self.outages.extend(other.outages);
        self.max_send_lag = self.max_send_lag.max(other.max_send_lag);
        self
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Outage {
    pub duration: Duration,
    /// From the start of the measurement.
    pub start_offset: Duration,
}

#[derive(Clone, Default)]
struct CellAvailability {
    outstanding_count: u32,
    outage_start_time: Option<Instant>,
    longest_outage: Option<Outage>,
    /// The cell has been counted as waiting in the intervals below this index.
    next_interval_index: usize,
}

pub(crate) struct SentMessage {
    pub cell_index: usize,
    pub cell_number: u64,
    pub ingress_index: Option<usize>,
    pub scheduled_time: Instant,
}

pub(crate) struct Recorder {
    phase: Phase,
    /// The end of the warm-up.
    start_time: Instant,
    cells: Vec<CellAvailability>,
    measurements: Measurements,
    observer: Option<Arc<dyn AnswerObserver>>,
}

impl Recorder {
    pub fn new(
        phase: Phase,
        start_time: Instant,
        cell_count: usize,
        observer: Option<Arc<dyn AnswerObserver>>,
    ) -> Self {
        let interval_count = phase.duration.as_nanos().div_ceil(phase.interval.as_nanos());
        let intervals = vec![Samples::default(); interval_count as usize];
        Self {
            phase,
            start_time,
            cells: vec![CellAvailability::default(); cell_count],
            measurements: Measurements { intervals, ..Measurements::default() },
            observer,
        }
    }

    pub fn record_send(&mut self, now: Instant, cell_index: usize, scheduled_time: Instant) {
        let cell = &mut self.cells[cell_index];
        cell.outstanding_count += 1;
        cell.outage_start_time.get_or_insert(scheduled_time);
        self.measurements.max_send_lag = self.measurements.max_send_lag.max(now - scheduled_time);
    }

    pub fn record_answer(
        &mut self,
        now: Instant,
        message: &SentMessage,
        error_code: Option<&'static str>,
    ) {
        let SentMessage { cell_index, cell_number, ingress_index, scheduled_time } = *message;
        self.cells[cell_index].outstanding_count -= 1;
        if error_code.is_none() {
            self.record_success(now, cell_index);
        }
        let latency = now - scheduled_time;
        let is_late = error_code.is_some() || latency > self.phase.latency_limit;
        if let Some(observer) = &self.observer
            && let Some(scheduled_offset) = scheduled_time.checked_duration_since(self.start_time)
        {
            observer.record_answer(&Answer {
                cell_number,
                ingress_index,
                scheduled_offset,
                is_late,
            });
        }
        let Some(samples) = self.get_samples(scheduled_time) else { return };
        samples.late_count += u64::from(is_late);
        if let Some(code) = error_code {
            samples.error_count += 1;
            *self.measurements.error_counts.entry(code).or_default() += 1;
        } else {
            samples.latencies_us += latency.as_micros() as u64;
        }
    }

    /// Records a successful answer, also one to a retry after the message has counted as an error.
    pub fn record_success(&mut self, now: Instant, cell_index: usize) {
        self.end_outage(now, cell_index);
        if let Some(samples) = self.get_samples(now) {
            samples.completed_count += 1;
        }
    }

    fn end_outage(&mut self, now: Instant, cell_index: usize) {
        let cell = &mut self.cells[cell_index];
        let next_start_time = (cell.outstanding_count > 0).then_some(now);
        let start_time = std::mem::replace(&mut cell.outage_start_time, next_start_time);
        let start_offset = start_time.unwrap_or(now) - self.start_time;
        let duration = (now - self.start_time).saturating_sub(start_offset);
        if duration <= self.phase.latency_limit {
            return;
        }
        cell.longest_outage = cell.longest_outage.max(Some(Outage { duration, start_offset }));
        let first_index = get_interval_index(&self.phase, start_offset + self.phase.latency_limit);
        let end_index = get_interval_index(&self.phase, start_offset + duration) + 1;
        let intervals = self.measurements.intervals.iter_mut().take(end_index);
        for samples in intervals.skip(first_index.max(cell.next_interval_index)) {
            samples.waiting_cell_count += 1;
        }
        cell.next_interval_index = end_index;
    }

    /// Ends the open outages, and returns the measurements.
    pub fn take_measurements(&mut self, now: Instant, cell_numbers: &[u64]) -> Measurements {
        for (cell_index, &cell_number) in cell_numbers.iter().enumerate() {
            self.end_outage(now, cell_index);
            let outage = self.cells[cell_index].longest_outage;
            self.measurements.outages.extend(outage.map(|outage| (cell_number, outage)));
        }
        std::mem::take(&mut self.measurements)
    }

    /// Returns `None` if `time` is outside the measurement.
    fn get_samples(&mut self, time: Instant) -> Option<&mut Samples> {
        let offset = time.checked_duration_since(self.start_time)?;
        let index =
            (offset < self.phase.duration).then(|| get_interval_index(&self.phase, offset))?;
        self.measurements.intervals.get_mut(index)
    }
}

fn get_interval_index(phase: &Phase, offset: Duration) -> usize {
    (offset.as_nanos() / phase.interval.as_nanos()) as usize
}
