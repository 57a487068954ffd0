//! The verdicts and main figures of a run, as they are printed and written to `summary.json`.

use std::fmt;

use serde::Serialize;

use crate::results::{Metrics, Results};
use crate::tables::{Table, build_degradation_table, build_lateness_table, build_timeline};
use crate::time_table::{build_board_table, build_limit_table, build_machine_table};
use crate::traces::build_phase_table;
use crate::verdicts::{Verdict, list_verdicts};

pub const MEBIBYTE: f64 = (1 << 20) as f64;
pub const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Serialize)]
pub struct Summary {
    pub verdicts: Vec<Verdict>,
    /// Rates are means over the scenario, faults included.
    pub figures: Metrics,
    pub tables: Vec<Table>,
}

impl Summary {
    pub fn new(results: &Results) -> Self {
        let mut figures = compute_site_figures(results);
        for (index, load) in results.scenario.loads.iter().enumerate() {
            let period = results.scenario.get_load_period(load);
            let rate =
                results.sum_intervals(index, &period).completed_count / (period.end - period.start);
            let statistics =
                results.loads[index].statistics.iter().map(|(name, &value)| (name.as_str(), value));
            let statistics = statistics.chain([("messages_per_second", rate)]);
            figures.extend(
                statistics.map(|(name, value)| (format!("load.{}.{name}", load.name), value)),
            );
        }
        figures.retain(|_, value| value.is_finite());
        let mut tables = Vec::from(
            [
                build_limit_table,
                build_board_table,
                build_phase_table,
                build_machine_table,
                build_timeline,
                build_lateness_table,
                build_degradation_table,
            ]
            .map(|build_table| build_table(results)),
        );
        tables.retain(|table| table.rows.len() > 1);
        Self { verdicts: list_verdicts(results), figures, tables }
    }
}

fn compute_site_figures(results: &Results) -> Metrics {
    let duration = results.scenario.duration_seconds;
    let board_count = results.scenario.board_count as f64;
    let message_rate = results.sum_all_loads(&(0.0..duration)).completed_count / duration;
    let get_node_rate = |name| results.get_mean_rate(name) / board_count;
    let get_message_cost = |name| results.get_mean_rate(name) / message_rate;
    let core_count = results.get_maximum("machine_cores");
    let figures = [
        ("cell_creation_seconds", results.creation_seconds),
        ("machines.cores", core_count),
        ("machines.busy_cores", core_count - results.get_mean_rate("machine_idle_seconds_total")),
        ("machines.testbed_cores", results.get_mean_rate("testbed_cpu_seconds_total")),
        ("message.cpu_microseconds", get_message_cost("cpu_seconds_total") * 1e6),
        ("message.sent_bytes", get_message_cost("link_sent_bytes_total")),
        ("message.sent_packets", get_message_cost("link_sent_packets_total")),
        ("node.cpu_percent", get_node_rate("cpu_seconds_total") * 100.0),
        ("node.commits_per_second", get_node_rate("disk_commits_total")),
        (
            "node.flash_gb_per_day",
            get_node_rate("disk_written_bytes_total") * SECONDS_PER_DAY / 1e9,
        ),
        ("node.gossip_bytes_per_second", get_node_rate("gossip_bytes_total")),
        ("node.sent_bytes_per_second", get_node_rate("link_sent_bytes_total")),
        ("node.mean_resident_mib", results.get_maximum("resident_bytes") / board_count / MEBIBYTE),
        ("node.peak_resident_mib", results.get_maximum("max_peak_resident_bytes") / MEBIBYTE),
        (
            "uplink.mean_mbit",
            results.get_mean_rate("uplink_sent_bytes_total") * 8e-6
                / results.scenario.count_zones() as f64,
        ),
        ("uplink.measured_capacity_mbit", results.uplink_mbit.unwrap_or(f64::NAN)),
        ("node.max_replicas", results.get_maximum("max_replicas")),
        ("repair.copied_mib", results.get_mean_rate("snapshot_bytes_total") * duration / MEBIBYTE),
    ];
    let get_daily_gb = |name| get_node_rate(name) * SECONDS_PER_DAY / 1e9;
    let get_mean_mib = |name| results.get_board_mean(name) / MEBIBYTE;
    let card_figures = [
        ("card.age_seconds", results.disk_age_seconds),
        ("card.busy_percent", get_node_rate("card_busy_seconds_total") * 100.0),
        ("card.gb_per_day_in_4_kib_pages", get_daily_gb("card_written_4_kib_page_bytes_total")),
        ("card.gb_per_day_in_16_kib_pages", get_daily_gb("card_written_16_kib_page_bytes_total")),
        (
            "card.read_ms",
            1e3 * get_node_rate("card_read_wait_seconds_total") / get_node_rate("card_reads_total"),
        ),
        (
            "card.read_ms_due_to_machine",
            1e3 * get_node_rate("card_read_excess_seconds_total")
                / get_node_rate("card_reads_total"),
        ),
        (
            "card.sync_ms",
            1e3 * get_node_rate("card_sync_seconds_total") / get_node_rate("card_syncs_total"),
        ),
        ("card.syncs_per_second", get_node_rate("card_syncs_total")),
        ("message.card_reads", get_message_cost("card_reads_total")),
        ("message.card_read_bytes", get_message_cost("card_read_bytes_total")),
        ("node.executable_mib", get_mean_mib("executable_bytes")),
        ("node.page_cache_mib", get_mean_mib("page_cache_bytes")),
    ];
    let card_figures = card_figures.into_iter().filter(|_| results.scenario.use_cards);
    figures.into_iter().chain(card_figures).map(|(name, value)| (name.to_owned(), value)).collect()
}

impl Verdict {
    pub fn get_label(&self) -> &'static str {
        if self.has_passed { "PASS" } else { "FAIL" }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.figures {
            writeln!(formatter, "{name} = {value:.2}")?;
        }
        writeln!(formatter)?;
        self.tables.iter().try_for_each(|table| table.fmt(formatter))?;
        self.verdicts.iter().try_for_each(|verdict| {
            writeln!(formatter, "{} {}: {}", verdict.get_label(), verdict.check, verdict.details)
        })
    }
}
