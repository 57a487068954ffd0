//! The results of one phase. `bench --json` prints these types, so scripts depend on their fields.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Serialize;

use crate::Phase;
use crate::recorder::{Measurements, Samples};

#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    pub offered_rate: f64,
    /// True if at most 1% of the messages were late, that is, p99 is within the latency limit.
    pub is_held: bool,
    #[serde(flatten)]
    pub summary: Summary,
    pub error_counts: BTreeMap<&'static str, u64>,
    /// Includes the warm-up.
    pub target_statistics: BTreeMap<&'static str, u64>,
    /// How far the generator fell behind its schedule. The latencies include this time.
    pub max_send_lag_ms: f64,
    pub intervals: Vec<IntervalReport>,
    /// The longest outage of each cell that had one above the latency limit, longest first.
    pub outages: Vec<OutageReport>,
}

/// An error has infinite latency: a percentile that falls among the errors is `None`.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Successful answers per second, by time of arrival. The other fields go by scheduled time.
    pub throughput: f64,
    pub message_count: u64,
    pub error_count: u64,
    /// Errors, and answers above the latency limit.
    pub late_count: u64,
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct IntervalReport {
    pub start_unix_ms: u64,
    #[serde(flatten)]
    pub summary: Summary,
    /// The cells that had been without an answer for longer than the latency limit.
    pub waiting_cell_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct OutageReport {
    pub cell_number: u64,
    pub start_unix_ms: u64,
    pub duration_ms: f64,
}

impl PhaseReport {
    /// `start_time` is the end of the warm-up.
    pub(crate) fn new(
        phase: &Phase,
        start_time: SystemTime,
        mut measurements: Measurements,
    ) -> Self {
        let mut total = Samples::default();
        measurements.intervals.iter().for_each(|samples| total.add_samples(samples));
        let summary = Summary::new(&total, phase.duration);
        let intervals = (0..).zip(&measurements.intervals).map(|(index, samples)| {
            let offset = phase.interval * index;
            IntervalReport {
                start_unix_ms: to_unix_ms(start_time + offset),
                summary: Summary::new(samples, phase.interval.min(phase.duration - offset)),
                waiting_cell_count: samples.waiting_cell_count,
            }
        });
        measurements.outages.sort_unstable_by_key(|&(_, outage)| Reverse(outage));
        let outages = measurements.outages.iter().map(|&(cell_number, outage)| OutageReport {
            cell_number,
            start_unix_ms: to_unix_ms(start_time + outage.start_offset),
            duration_ms: to_milliseconds(outage.duration),
        });
        Self {
            offered_rate: phase.rate,
            is_held: summary.message_count > 0 && summary.late_count * 100 <= summary.message_count,
            summary,
            error_counts: measurements.error_counts,
            target_statistics: measurements.target_statistics,
            max_send_lag_ms: to_milliseconds(measurements.max_send_lag),
            intervals: intervals.collect(),
            outages: outages.collect(),
        }
    }

    /// Returns the median and the maximum of `outages`, in milliseconds.
    pub fn summarize_outages(&self) -> Option<(f64, f64)> {
        let longest = self.outages.first()?;
        Some((self.outages[self.outages.len() / 2].duration_ms, longest.duration_ms))
    }
}

impl Summary {
    fn new(samples: &Samples, duration: Duration) -> Self {
        let success_count = samples.latencies_us.len();
        let message_count = success_count + samples.error_count;
        let get_latency_ms = |per_mille: u64| {
            let rank = (message_count * per_mille).div_ceil(1000);
            (1..=success_count).contains(&rank).then(|| {
                let quantile = (rank as f64 - 0.5) / success_count as f64;
                to_milliseconds(Duration::from_micros(
                    samples.latencies_us.value_at_quantile(quantile),
                ))
            })
        };
        Self {
            throughput: samples.completed_count as f64 / duration.as_secs_f64(),
            message_count,
            error_count: samples.error_count,
            late_count: samples.late_count,
            p50_ms: get_latency_ms(500),
            p90_ms: get_latency_ms(900),
            p99_ms: get_latency_ms(990),
            p999_ms: get_latency_ms(999),
            max_ms: get_latency_ms(1000),
        }
    }
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
