//! The description of the cells, their state and the traffic to them.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The mean is 16 KiB.
const MIXED_SIZES_KIB: [usize; 8] = [1, 1, 2, 4, 8, 16, 32, 64];
const MAX_STATE_KIB: usize = 64;
const MAX_RATE: f64 = 1e7;
const MAX_INTERVAL_COUNT: f64 = 100_000.0;
/// The part of each burst period that has the raised rate.
pub(crate) const BURST_DUTY_CYCLE: f64 = 0.1;

#[derive(Clone, Debug, Serialize)]
pub struct Workload {
    /// The cell numbers. Concurrent generators must use disjoint ranges.
    pub cells: Range<u64>,
    /// The cell of rank `r` receives traffic in proportion to `r^-zipf_exponent`; 0 is uniform.
    pub zipf_exponent: f64,
    /// The fraction of all messages that goes to the first cell, before the rest is distributed.
    pub hot_fraction: f64,
    /// The number of senders to the first cell. The other cells have one sender.
    pub hot_sender_count: usize,
    /// The cells take this many copies of their type in turn.
    #[serde(skip)]
    pub type_count: u64,
    /// If not empty, the cells take these node numbers in turn. A cell's name has its number, and on
    /// the device path its probes start on the node with the same index in the list of addresses.
    #[serde(skip)]
    pub node_numbers: Vec<usize>,
    /// The first cell's Zipf rank, from 0, and the distance between the ranks of consecutive cells.
    /// With these, several generators share one ranking.
    #[serde(skip)]
    pub rank_progression: (u64, u64),
    /// Gives each cell at least this many senders, times its share of the messages.
    #[serde(skip)]
    pub senders_per_share: f64,
    pub read_fraction: f64,
    /// The fraction of acknowledged writes that are sent again. Duplicates are checked, not timed.
    pub duplicate_fraction: f64,
    /// The rate in the first tenth of each `burst_period`, relative to the mean rate.
    pub burst_factor: f64,
    #[serde(skip)]
    pub burst_period: Duration,
    pub thread_count: usize,
    /// The number of concurrent requests per thread while cells are created.
    pub setup_concurrency: usize,
    /// The same while the counters of all cells are read.
    #[serde(skip)]
    pub read_concurrency: usize,
    pub seed: u64,
}

impl Workload {
    /// Returns uniform writes from one thread.
    pub fn new(cells: Range<u64>) -> Self {
        Self {
            cells,
            zipf_exponent: 0.0,
            hot_fraction: 0.0,
            hot_sender_count: 1,
            type_count: 1,
            node_numbers: Vec::new(),
            rank_progression: (0, 1),
            senders_per_share: 0.0,
            read_fraction: 0.0,
            duplicate_fraction: 0.0,
            burst_factor: 1.0,
            burst_period: Duration::from_secs(1),
            thread_count: 1,
            setup_concurrency: 64,
            read_concurrency: 64,
            seed: 0,
        }
    }

    /// Returns the relative share of the messages that Zipf's law gives the cell.
    pub fn get_weight(&self, cell_number: u64) -> f64 {
        let (first_rank, rank_step) = self.rank_progression;
        ((first_rank + rank_step * (cell_number - self.cells.start) + 1) as f64)
            .powf(-self.zipf_exponent)
    }

    pub fn sum_weights(&self) -> f64 {
        self.cells.clone().map(|cell_number| self.get_weight(cell_number)).sum()
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(!self.cells.is_empty(), "the cell count must be at least 1");
        for (name, value, range) in [
            ("Zipf exponent", self.zipf_exponent, 0.0..=4.0),
            ("hot fraction", self.hot_fraction, 0.0..=1.0),
            ("hot sender count", self.hot_sender_count as f64, 1.0..=100_000.0),
            ("type count", self.type_count as f64, 1.0..=1000.0),
            ("read fraction", self.read_fraction, 0.0..=1.0),
            ("duplicate fraction", self.duplicate_fraction, 0.0..=1.0),
            ("burst factor", self.burst_factor, 1.0..=1.0 / BURST_DUTY_CYCLE),
            ("burst period in seconds", self.burst_period.as_secs_f64(), 0.01..=3600.0),
            ("thread count", self.thread_count as f64, 1.0..=256.0),
            ("setup concurrency", self.setup_concurrency as f64, 1.0..=100_000.0),
        ] {
            let (minimum, maximum) = (range.start(), range.end());
            ensure!(
                range.contains(&value),
                "the {name} is {value}, but must be {minimum} to {maximum}"
            );
        }
        Ok(())
    }
}

/// Returns the name of the copy of `type_name` that the cell has, among `type_count` copies.
pub fn format_type_name(type_name: &str, cell_number: u64, type_count: u64) -> Cow<'_, str> {
    match cell_number % type_count {
        0 => type_name.into(),
        index => format!("{type_name}-{index}").into(),
    }
}

/// The cells take the nodes in turn, and each round starts one node later. Otherwise a thread would
/// publish to few nodes, and move the devices of a failed node only to those.
pub(crate) fn select_node_index(cell_number: u64, node_count: usize) -> Option<usize> {
    let number = cell_number as usize;
    Some((number.checked_div(node_count)? % node_count + number % node_count) % node_count)
}

/// Returns `PREFIX-CELL`, or `PREFIX-NODE-CELL` with [`Workload::node_numbers`].
pub fn format_instance_name(prefix: &str, cell_number: u64, node_numbers: &[usize]) -> String {
    match select_node_index(cell_number, node_numbers.len()) {
        Some(index) => format!("{prefix}-{}-{cell_number}", node_numbers[index]),
        None => format!("{prefix}-{cell_number}"),
    }
}

/// One period of traffic at a constant mean rate.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    /// Messages per second, over all threads.
    pub rate: f64,
    /// Traffic before the measurement. Its answers are checked but not timed.
    pub warm_up: Duration,
    pub duration: Duration,
    /// The resolution of the time series.
    pub interval: Duration,
    /// A message with a higher latency, or an error, is late.
    pub latency_limit: Duration,
    /// When the warm-up starts, to align several generators. `None` or a past time means now.
    pub start_time: Option<SystemTime>,
    pub peak: Option<Peak>,
}

/// A part of a phase that has another rate. Its times are from the end of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peak {
    pub start_seconds: f64,
    pub end_seconds: f64,
    pub rate_factor: f64,
}

impl Peak {
    /// Returns the time of the message that a constant rate would send at `seconds`.
    pub(crate) fn convert_time(&self, seconds: f64) -> f64 {
        let even_duration = (self.end_seconds - self.start_seconds) * self.rate_factor;
        let peak_seconds = (seconds - self.start_seconds).clamp(0.0, even_duration);
        seconds - peak_seconds + peak_seconds / self.rate_factor
    }
}

impl Phase {
    pub fn new(rate: f64, duration: Duration) -> Self {
        Self {
            rate,
            warm_up: Duration::ZERO,
            duration,
            interval: Duration::from_secs(1),
            latency_limit: Duration::from_millis(250),
            start_time: None,
            peak: None,
        }
    }

    pub fn validate(&self) -> Result<()> {
        let Self { rate, duration, interval, .. } = self;
        ensure!((1.0..=MAX_RATE).contains(rate), "the rate is {rate}, but must be 1 to {MAX_RATE}");
        ensure!(!duration.is_zero(), "the duration must be above 0");
        ensure!(
            interval.as_millis() >= 10
                && duration.div_duration_f64(*interval) <= MAX_INTERVAL_COUNT,
            "the interval is {interval:?}, but must be at least 10 ms and 1/{MAX_INTERVAL_COUNT} of the duration"
        );
        Ok(())
    }
}

/// The size of each cell's incompressible state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StateSize {
    /// 1 to 64 KiB, with a mean of 16 KiB.
    Mixed,
    #[serde(untagged)]
    FixedKib(usize),
}

impl StateSize {
    pub fn get_byte_count(self, cell_number: u64) -> usize {
        let index = xxh3_64(&cell_number.to_le_bytes()) as usize % MIXED_SIZES_KIB.len();
        match self {
            Self::Mixed => MIXED_SIZES_KIB[index] << 10,
            Self::FixedKib(size_kib) => size_kib << 10,
        }
    }
}

impl FromStr for StateSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(size_kib @ 1..=MAX_STATE_KIB) => Ok(Self::FixedKib(size_kib)),
            _ if text == "mixed" => Ok(Self::Mixed),
            _ => Err(format!("expected 1 to {MAX_STATE_KIB}, or \"mixed\"")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum StateLayout {
    /// Many 128-byte values; a write changes 16 bytes of one
    Keys,
    /// One large value; a write changes 16 bytes of it
    Value,
    /// One large value; a write changes all of it
    Rewrite,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mixed_sizes_have_a_mean_of_16_kib() {
        let total_bytes: usize =
            (0..50_000).map(|cell| StateSize::Mixed.get_byte_count(cell)).sum();
        assert!((total_bytes / 50_000).abs_diff(16 << 10) < 400);
    }
}
