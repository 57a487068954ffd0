//! The raw measurements of one machine, and their combination over all machines of a run.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cellswarm_board::{CardMeasurement, LinkMeasurement, TunnelMeasurement};
use cellswarm_load::{PhaseReport, Verification};
use serde::{Deserialize, Serialize};

use crate::degradation::injection::DegradationMeasurement;
use crate::lateness::{Counts, Lateness};
use crate::machine::MachineResult;
use crate::scenario::Scenario;
use crate::traces::TraceEvent;

const RESULTS_FILE_NAME: &str = "results.json";
pub const INTERVAL_SECONDS: f64 = 0.25;
/// The statistic of a load that counts its unacknowledged writes that had no effect.
pub const UNAPPLIED_WRITES: &str = "unapplied_writes";

/// Names that start with `max_` hold a maximum, and all others a sum.
pub type Metrics = BTreeMap<String, f64>;

pub fn merge_metric(metrics: &mut Metrics, name: &str, value: f64) {
    match metrics.get_mut(name) {
        Some(maximum) if name.starts_with("max_") => *maximum = maximum.max(value),
        Some(sum) => *sum += value,
        None => drop(metrics.insert(name.to_owned(), value)),
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Results {
    pub scenario: Scenario,
    pub machine_index: usize,
    pub machine_count: usize,
    pub start_unix_seconds: u64,
    pub link: LinkMeasurement,
    pub card: Option<CardMeasurement>,
    /// The measured rate between two zones.
    pub uplink_mbit: Option<f64>,
    /// By machine index.
    pub machines: Vec<MachineResult>,
    pub creation_seconds: f64,
    /// The seconds of load that the disks had received at time 0.
    pub disk_age_seconds: f64,
    /// The scenario time at which SIGINT or SIGTERM ended the traffic.
    pub interruption_seconds: Option<f64>,
    pub lateness: Lateness,
    /// One per load of the scenario.
    pub loads: Vec<LoadResult>,
    /// One per fault of the scenario.
    pub recoveries: Vec<Recovery>,
    /// One per command of the scenario; `None` if it failed.
    pub command_seconds: Vec<Option<f64>>,
    /// By scenario time in seconds. Negative times are the setup.
    pub samples: BTreeMap<i64, Metrics>,
    /// By board and scenario time. A sample is empty while its board is down.
    pub board_samples: BTreeMap<usize, BTreeMap<i64, Metrics>>,
    /// By the index in the schedule of degradations.
    pub degradations: BTreeMap<usize, DegradationMeasurement>,
    /// Their times are those of machine 0's clock.
    pub trace_events: Vec<TraceEvent>,
    pub verification: Verification,
    /// The cells without five live voters at the end. They are counted only if a repair is due.
    pub degraded_cell_count: usize,
    /// From the end of the grace period until every cell had five live voters, if it had.
    pub repair_seconds: Option<f64>,
    pub strip_tolerance: StripTolerance,
    pub crashes: Vec<String>,
}

/// How many power strips, whichever they are, can fail with every cell keeping its majority.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct StripTolerance {
    /// According to `status`.
    pub reported_count: usize,
    pub actual_count: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LoadResult {
    /// From the start of the load, each `INTERVAL_SECONDS` long.
    pub intervals: Vec<Interval>,
    /// Errors by code, retries, hedges and the latencies of the whole load.
    pub statistics: Metrics,
}

/// The fields are those of [`cellswarm_load::IntervalReport`]. The sum of several intervals has
/// the highest of their percentiles, which is an upper bound.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Interval {
    pub message_count: u64,
    pub late_count: u64,
    pub error_count: u64,
    pub completed_count: f64,
    pub waiting_cell_count: u64,
    /// The part of the messages that a degradation exempts.
    pub exempt: Counts,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// The first answers of the cells that a fault affected.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recovery {
    pub cell_count: usize,
    /// Shorter than `cell_count` if cells did not answer.
    pub answer_times_ms: Vec<u32>,
    /// The cells that lost their majority. They are not part of `cell_count`.
    pub minority_cell_count: usize,
    /// The cells that lost a regained majority before they answered. Their times exclude that outage.
    pub interrupted_cell_count: usize,
    /// The members of `answer_times_ms` whose cells belong to a uniform flood, with its load's index.
    pub flooded_answers: Vec<(usize, u32)>,
}

impl Recovery {
    pub fn add_cells(&mut self, other: Self) {
        self.cell_count += other.cell_count;
        self.minority_cell_count += other.minority_cell_count;
        self.interrupted_cell_count += other.interrupted_cell_count;
        self.flooded_answers.extend(other.flooded_answers);
        self.answer_times_ms.extend(other.answer_times_ms);
    }
}

impl std::ops::Add for Interval {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.exempt += other.exempt;
        Self {
            exempt: self.exempt,
            message_count: self.message_count + other.message_count,
            late_count: self.late_count + other.late_count,
            error_count: self.error_count + other.error_count,
            completed_count: self.completed_count + other.completed_count,
            waiting_cell_count: self.waiting_cell_count + other.waiting_cell_count,
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
        }
    }
}

impl Interval {
    /// Returns NaN, which fails every limit, if there was no message.
    pub fn get_late_percent(&self) -> f64 {
        100.0 * (self.late_count - self.exempt.late_count) as f64
            / (self.message_count - self.exempt.message_count) as f64
    }
}

impl From<PhaseReport> for LoadResult {
    /// A percentile that falls among errors becomes the client's timeout.
    fn from(report: PhaseReport) -> Self {
        let timeout_ms = cellswarm_client::api::headers::DEFAULT_TIMEOUT_MS as f64;
        let intervals = report.intervals.iter().map(|interval| {
            let summary = &interval.summary;
            let default_ms = if summary.error_count > 0 { timeout_ms } else { 0.0 };
            Interval {
                message_count: summary.message_count,
                late_count: summary.late_count,
                error_count: summary.error_count,
                completed_count: summary.throughput * INTERVAL_SECONDS,
                waiting_cell_count: interval.waiting_cell_count,
                exempt: Counts::default(),
                p50_ms: summary.p50_ms.unwrap_or(default_ms),
                p99_ms: summary.p99_ms.unwrap_or(default_ms),
            }
        });
        let counts = report.error_counts.iter().chain(&report.target_statistics);
        let statistics = counts.map(|(&name, &count)| (name, count as f64)).chain([
            ("max_p50_ms", report.summary.p50_ms.unwrap_or(timeout_ms)),
            ("max_p99_ms", report.summary.p99_ms.unwrap_or(timeout_ms)),
            ("max_send_lag_ms", report.max_send_lag_ms),
        ]);
        Self {
            intervals: intervals.collect(),
            statistics: statistics.map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    }
}

impl Results {
    pub fn read_file(directory: &Path) -> Result<Self> {
        let path = directory.join(RESULTS_FILE_NAME);
        cellswarm_launcher::read_json_file(&path)?
            .with_context(|| format!("{} does not exist", path.display()))
    }

    pub fn write_file(&self, directory: &Path) -> Result<()> {
        Ok(std::fs::write(directory.join(RESULTS_FILE_NAME), serde_json::to_vec(self)?)?)
    }

    /// Fails unless `parts` are from different machines of one run. A missing machine counts as a crash.
    pub fn merge(mut parts: Vec<Self>) -> Result<Self> {
        parts.sort_by_key(|part| part.machine_index);
        let indices: Vec<_> = parts.iter().map(|part| part.machine_index).collect();
        let mut parts = parts.into_iter();
        let mut total = parts.next().context("there are no results")?;
        ensure!(
            indices.is_sorted_by(|left, right| left < right),
            "the results are from the machines {indices:?}, but each must occur once"
        );
        for part in parts {
            ensure!(
                part.scenario == total.scenario
                    && part.start_unix_seconds == total.start_unix_seconds,
                "the results of machine {} are from another run than those of machine {}",
                part.machine_index,
                total.machine_index
            );
            total.add_machine(part);
        }
        for index in (0..total.machine_count).filter(|index| !indices.contains(index)) {
            total.machines.insert(index.min(total.machines.len()), MachineResult::default());
            total.crashes.push(format!("machine {index} has no results"));
        }
        if let Some(seconds) = total.interruption_seconds {
            total.truncate_scenario(seconds);
        }
        Ok(total)
    }

    fn truncate_scenario(&mut self, end_seconds: f64) {
        let scenario = &mut self.scenario;
        scenario.duration_seconds = end_seconds;
        let faults = std::mem::take(&mut scenario.faults).into_iter();
        let faults = faults.zip(std::mem::take(&mut self.recoveries));
        (scenario.faults, self.recoveries) =
            faults.filter(|(fault, _)| fault.start_seconds < end_seconds).unzip();
        self.verification.problems.insert(0, format!("the run was interrupted at {end_seconds} s"));
    }

    fn add_machine(&mut self, other: Self) {
        let merge_metrics = |metrics: &mut Metrics, other: Metrics| {
            other.iter().for_each(|(name, &value)| merge_metric(metrics, name, value));
        };
        for (load, other) in self.loads.iter_mut().zip(other.loads) {
            load.intervals
                .resize(load.intervals.len().max(other.intervals.len()), Interval::default());
            load.intervals
                .iter_mut()
                .zip(other.intervals)
                .for_each(|(sum, other)| *sum = *sum + other);
            merge_metrics(&mut load.statistics, other.statistics);
        }
        for (recovery, other) in self.recoveries.iter_mut().zip(other.recoveries) {
            recovery.add_cells(other);
        }
        let mut other_samples = other.samples;
        self.samples.retain(|time, metrics| {
            other_samples.remove(time).map(|other| merge_metrics(metrics, other)).is_some()
        });
        self.creation_seconds = self.creation_seconds.max(other.creation_seconds);
        self.disk_age_seconds = self.disk_age_seconds.min(other.disk_age_seconds);
        let interruptions = self.interruption_seconds.into_iter().chain(other.interruption_seconds);
        self.interruption_seconds = interruptions.reduce(f64::min);
        self.verification = std::mem::take(&mut self.verification).merge(other.verification);
        self.degraded_cell_count += other.degraded_cell_count;
        self.repair_seconds =
            self.repair_seconds.zip(other.repair_seconds).map(|(left, right)| left.max(right));
        let (tolerance, other_tolerance) = (&mut self.strip_tolerance, other.strip_tolerance);
        tolerance.reported_count = tolerance.reported_count.max(other_tolerance.reported_count);
        tolerance.actual_count = tolerance.actual_count.min(other_tolerance.actual_count);
        self.crashes.extend(other.crashes);
        self.machines.extend(other.machines);
        self.board_samples.extend(other.board_samples);
        self.degradations.extend(other.degradations);
        self.trace_events.extend(other.trace_events);
        self.lateness.add_counts(other.lateness);
    }

    /// Returns the intervals of a load that start within `period`, in scenario time.
    pub fn list_intervals(
        &self,
        load_index: usize,
        period: &Range<f64>,
    ) -> impl Iterator<Item = Interval> {
        let start_seconds = self.scenario.loads[load_index].start_seconds;
        let get_index =
            |seconds: f64| ((seconds - start_seconds) / INTERVAL_SECONDS).ceil() as usize;
        let intervals = self.loads[load_index].intervals.iter().copied();
        intervals.take(get_index(period.end)).skip(get_index(period.start))
    }

    pub fn sum_intervals(&self, load_index: usize, period: &Range<f64>) -> Interval {
        self.list_intervals(load_index, period)
            .fold(Interval::default(), |sum, interval| sum + interval)
    }

    pub fn sum_all_loads(&self, period: &Range<f64>) -> Interval {
        (0..self.loads.len())
            .fold(Interval::default(), |sum, index| sum + self.sum_intervals(index, period))
    }

    /// Describes the machine of these results. Call it before they are merged.
    pub fn describe_machine(&self, tunnel: TunnelMeasurement) -> MachineResult {
        // JSON has no NaN, which a run without two samples gives.
        let [task_seconds, core_count, idle_cores, steal_cores] = [
            self.get_mean("machine_task_seconds", &(0.0..self.scenario.duration_seconds)),
            self.get_maximum("machine_cores"),
            self.get_mean_rate("machine_idle_seconds_total"),
            self.get_mean_rate("machine_steal_seconds_total"),
        ]
        .map(|value| value.max(0.0));
        MachineResult {
            task_us: task_seconds * 1e6,
            busy_percent: 100.0 - 100.0 * idle_cores / core_count.max(1.0),
            steal_percent: 100.0 * steal_cores / core_count.max(1.0),
            tunnel,
        }
    }

    /// Returns the time and value of each sample of a metric.
    pub fn list_values(&self, name: &str) -> Vec<(f64, f64)> {
        self.samples
            .iter()
            .filter_map(|(&time, metrics)| Some((time as f64, *metrics.get(name)?)))
            .collect()
    }

    /// Returns a counter's increase per second between consecutive samples, at the later one's time.
    pub fn list_rates(&self, name: &str) -> Vec<(f64, f64)> {
        self.list_values(name)
            .windows(2)
            .map(|pair| (pair[1].0, get_slope(pair[0], pair[1])))
            .collect()
    }

    /// Returns NaN if the metric has no sample.
    pub fn get_maximum(&self, name: &str) -> f64 {
        self.list_values(name).iter().fold(f64::NAN, |maximum, &(_, value)| maximum.max(value))
    }

    /// Returns a counter's mean increase per second during the scenario, or NaN without samples.
    pub fn get_mean_rate(&self, name: &str) -> f64 {
        // A sample holds values that were read up to one interval before it.
        self.get_rate(
            name,
            self.scenario.sample_interval_seconds as f64..=self.scenario.duration_seconds,
        )
    }

    /// Returns the mean of a gauge's samples in `period`, or NaN without samples.
    pub fn get_mean(&self, name: &str, period: &Range<f64>) -> f64 {
        let values = self.list_values(name).into_iter().filter(|(time, _)| period.contains(time));
        values.clone().map(|(_, value)| value).sum::<f64>() / values.count() as f64
    }

    /// Returns the mean of a gauge per running board during the scenario.
    pub fn get_board_mean(&self, name: &str) -> f64 {
        let samples = self.samples.range(0..self.scenario.duration_seconds as i64);
        let sum_metric =
            |name: &str| samples.clone().filter_map(|(_, metrics)| metrics.get(name)).sum::<f64>();
        sum_metric(name) / sum_metric("running_boards")
    }

    /// Returns a counter's mean increase per second in `period`, or NaN without two samples.
    pub fn get_rate(&self, name: &str, period: RangeInclusive<f64>) -> f64 {
        let mut values =
            self.list_values(name).into_iter().filter(|(time, _)| period.contains(time));
        values
            .next()
            .zip(values.next_back())
            .map_or(f64::NAN, |(first, last)| get_slope(first, last))
    }
}

fn get_slope(first: (f64, f64), last: (f64, f64)) -> f64 {
    (last.1 - first.1) / (last.0 - first.0)
}
