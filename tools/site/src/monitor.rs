//! Samples each node's `/metrics` and its process's resource use, and sums them over this machine.
//!
//! Samples are taken at multiples of the interval in Unix time, so those of all machines align.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use cellswarm_board::{
    UplinkCounters, read_cpu_seconds, read_proc_numbers, read_resident_bytes, read_thread_seconds,
};
use cellswarm_client::{Client, ClientConfig};
use parking_lot::Mutex;

use crate::boards::{Hardware, ProcessIds};
use crate::faults::sleep_until;
use crate::machine::read_machine_metrics;
use crate::results::{Metrics, merge_metric};
use crate::swarm::create_board_client;
use crate::time_table::THREAD_PREFIX;

/// The metrics for which a sample also has `max_NAME`, the highest value of any node.
const MAXIMUM_METRICS: [&str; 11] = [
    "anonymous_bytes",
    "dirty_bytes",
    "writeback_bytes",
    "kernel_memory_bytes",
    "memory_limit_bytes",
    "executable_bytes",
    "resident_bytes",
    "peak_resident_bytes",
    "replicas",
    "hosted_cells",
    "send_queue_delay_seconds",
];

/// The counters of the link, the card and the cgroup, which outlive the process.
const BOARD_PREFIXES: [&str; 3] = ["link_", "card_", "throttled_"];

/// The interval of the samples that are kept for each board, if the other interval divides it.
const BOARD_SAMPLE_INTERVAL_SECONDS: u64 = 10;

#[derive(Default)]
struct BoardMetrics {
    pid: u32,
    latest: Metrics,
    /// The final counters of the board's earlier processes.
    earlier_counters: Metrics,
}

#[derive(Default)]
struct State {
    boards: BTreeMap<usize, BoardMetrics>,
    /// By Unix time in seconds.
    samples: BTreeMap<u64, Metrics>,
    /// By board and Unix time.
    board_samples: BTreeMap<usize, BTreeMap<u64, Metrics>>,
}

/// Its tasks run until the Tokio runtime ends.
#[derive(Clone)]
pub struct Monitor {
    state: Arc<Mutex<State>>,
    process_ids: ProcessIds,
    interval: Duration,
    /// Whether each board's memory limit is lowered by its node's resident file pages.
    charges_executable: Arc<AtomicBool>,
}

pub fn to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Monitor {
    pub fn start(
        hardware: &BTreeMap<usize, Arc<Hardware>>,
        process_ids: ProcessIds,
        config: &ClientConfig,
        interval: Duration,
        uplinks: Option<Arc<UplinkCounters>>,
    ) -> Result<Self> {
        let monitor = Self {
            state: Arc::default(),
            process_ids,
            interval,
            charges_executable: Arc::default(),
        };
        for (position, (&index, board)) in hardware.iter().enumerate() {
            // Simultaneous scrapes would be a burst of CPU use that real boards do not share.
            let delay = interval.mul_f64(position as f64 / hardware.len() as f64 / 2.0);
            let client = create_board_client(config, index, interval / 2)?;
            tokio::spawn(monitor.clone().scrape_board(index, Arc::downgrade(board), client, delay));
        }
        tokio::spawn(monitor.clone().record_samples(uplinks));
        Ok(monitor)
    }

    pub fn start_charging_executable(&self) {
        self.charges_executable.store(true, Relaxed);
    }

    /// Returns the samples by their time in seconds after `start_unix_seconds`.
    pub fn list_samples(&self, start_unix_seconds: u64) -> BTreeMap<i64, Metrics> {
        shift_times(&self.state.lock().samples, start_unix_seconds)
    }

    /// Like [`Self::list_samples`], for the resource use of each board.
    pub fn list_board_samples(
        &self,
        start_unix_seconds: u64,
    ) -> BTreeMap<usize, BTreeMap<i64, Metrics>> {
        let boards = &self.state.lock().board_samples;
        boards
            .iter()
            .map(|(&index, samples)| (index, shift_times(samples, start_unix_seconds)))
            .collect()
    }

    /// Waits until the boards take less than one cell a second each by hand-overs.
    pub async fn wait_for_stable_hosts(&self) {
        let count_handovers = || {
            let state = self.state.lock();
            let counts = state.boards.values().map(|board| board.latest.get("handovers_total"));
            counts.flatten().sum::<f64>() / state.boards.len().max(1) as f64
        };
        loop {
            let initial_count = count_handovers();
            tokio::time::sleep(2 * self.interval).await;
            if count_handovers() - initial_count < 2.0 * self.interval.as_secs_f64() {
                return;
            }
        }
    }

    async fn wait_for_sample_time(&self) -> u64 {
        let seconds =
            (to_unix_seconds(SystemTime::now()) + 1).next_multiple_of(self.interval.as_secs());
        sleep_until(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).await;
        seconds
    }

    async fn scrape_board(
        self,
        index: usize,
        hardware: Weak<Hardware>,
        client: Client,
        delay: Duration,
    ) {
        loop {
            self.wait_for_sample_time().await;
            tokio::time::sleep(delay).await;
            let Some(pid) = self.process_ids.lock().get(&index).copied() else { continue };
            let body = client.get_bytes("/metrics").await.unwrap_or_default();
            let mut metrics = parse_metrics(&String::from_utf8_lossy(&body));
            metrics.extend(read_process_metrics(pid).unwrap_or_default());
            let Some(hardware) = hardware.upgrade() else { return };
            if let Some(&byte_count) = metrics.get("executable_bytes")
                && self.charges_executable.load(Relaxed)
            {
                // The board keeps its earlier limit, and the check of its resident memory applies.
                let _ = hardware.control_group.charge_memory(byte_count as u64);
            }
            let counters = hardware.card.list_counters().into_iter();
            let counters = counters.chain(hardware.control_group.list_metrics());
            metrics.extend(counters.map(|(name, value)| (name.to_owned(), value)));
            self.state.lock().boards.entry(index).or_default().update_metrics(pid, metrics);
        }
    }

    async fn record_samples(self, uplinks: Option<Arc<UplinkCounters>>) {
        loop {
            let time = self.wait_for_sample_time().await;
            let mut sample = read_machine_metrics().unwrap_or_default();
            let process_ids = self.process_ids.lock().clone();
            sample.insert("running_boards".to_owned(), process_ids.len() as f64);
            let uplink_bytes = uplinks.as_ref().and_then(|uplinks| uplinks.read_sent_bytes());
            sample.extend(uplink_bytes.map(|count| ("uplink_sent_bytes_total".to_owned(), count)));
            let state = &mut *self.state.lock();
            for (index, board) in &state.boards {
                let is_running = process_ids.contains_key(index);
                board.add_to_sample(&mut sample, is_running);
                if time.is_multiple_of(BOARD_SAMPLE_INTERVAL_SECONDS) {
                    let mut board_sample = Metrics::new();
                    board.add_to_sample(&mut board_sample, is_running);
                    board_sample.retain(|name, _| is_running && is_resource_counter(name));
                    state.board_samples.entry(*index).or_default().insert(time, board_sample);
                }
            }
            state.samples.insert(time, sample);
        }
    }
}

impl BoardMetrics {
    fn update_metrics(&mut self, pid: u32, metrics: Metrics) {
        if std::mem::replace(&mut self.pid, pid) != pid {
            for (name, value) in std::mem::take(&mut self.latest) {
                let is_of_board = BOARD_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
                if is_counter(&name) && !is_of_board {
                    merge_metric(&mut self.earlier_counters, &name, value);
                }
            }
        }
        self.latest.extend(metrics);
    }

    fn add_to_sample(&self, sample: &mut Metrics, is_running: bool) {
        for (name, &value) in self.latest.iter().chain(&self.earlier_counters) {
            if is_running || is_counter(name) {
                merge_metric(sample, name, value);
            }
            if MAXIMUM_METRICS.contains(&name.as_str()) {
                merge_metric(sample, &format!("max_{name}"), value);
            }
        }
    }
}

fn shift_times(
    samples: &BTreeMap<u64, Metrics>,
    start_unix_seconds: u64,
) -> BTreeMap<i64, Metrics> {
    let get_offset = |time: u64| time as i64 - start_unix_seconds as i64;
    samples.iter().map(|(&time, metrics)| (get_offset(time), metrics.clone())).collect()
}

fn is_resource_counter(name: &str) -> bool {
    let mut prefixes = BOARD_PREFIXES.iter().chain(&["cpu_", THREAD_PREFIX]);
    is_counter(name) && prefixes.any(|prefix| name.starts_with(prefix))
}

fn is_counter(name: &str) -> bool {
    name.ends_with("_total")
}

/// Returns the metrics that have no labels, without their prefix.
fn parse_metrics(text: &str) -> Metrics {
    let parse_line = |line: &str| {
        let (name, value) = line.strip_prefix("cellswarm_")?.split_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    text.lines().filter(|line| !line.contains('{')).filter_map(parse_line).collect()
}

fn read_process_metrics(pid: u32) -> Option<Metrics> {
    let (resident_bytes, peak_resident_bytes) = read_resident_bytes(pid)?;
    let link = read_proc_numbers(&format!("{pid}/net/dev"), "eth0:")?;
    let read_number = |file_name, label| {
        read_proc_numbers(&format!("{pid}/{file_name}"), label)?.first().copied()
    };
    let mut metrics = Metrics::from([
        ("link_received_bytes_total".to_owned(), *link.first()?),
        ("link_received_packets_total".to_owned(), *link.get(1)?),
        ("executable_bytes".to_owned(), read_number("status", "RssFile:")? * 1024.0),
        ("kernel_read_bytes_total".to_owned(), read_number("io", "read_bytes:").unwrap_or(0.0)),
        ("resident_bytes".to_owned(), resident_bytes),
        ("peak_resident_bytes".to_owned(), peak_resident_bytes),
        ("cpu_seconds_total".to_owned(), read_cpu_seconds(pid)?),
        ("link_sent_bytes_total".to_owned(), *link.get(8)?),
        ("link_sent_packets_total".to_owned(), *link.get(9)?),
    ]);
    for (name, seconds) in read_thread_seconds(pid)? {
        merge_metric(&mut metrics, &format!("{THREAD_PREFIX}{name}_seconds_total"), seconds);
    }
    Some(metrics)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_restarts_and_gauges_do_not() {
        let mut board = BoardMetrics::default();
        board.update_metrics(1, parse_metrics("cellswarm_writes_total 7\ncellswarm_members 9"));
        board.update_metrics(2, parse_metrics("cellswarm_writes_total 1\ncellswarm_members 5"));
        let mut sample = Metrics::new();
        board.add_to_sample(&mut sample, true);
        assert_eq!(sample, parse_metrics("cellswarm_writes_total 8\ncellswarm_members 5"));
    }
}
