//! The verdicts and main figures of a run, as they are printed and written to `summary.json`.

use std::fmt;

use serde::Serialize;

use crate::results::{Metrics, Results};
use crate::verdicts::{Verdict, list_verdicts};

pub const MEBIBYTE: f64 = (1 << 20) as f64;
const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Serialize)]
pub struct Summary {
    pub verdicts: Vec<Verdict>,
    /// Rates are means over the scenario, faults included.
    pub figures: Metrics,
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
        Self { verdicts: list_verdicts(results), figures }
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
        ("node.max_replicas", results.get_maximum("max_replicas")),
        ("repair.copied_mib", results.get_mean_rate("snapshot_bytes_total") * duration / MEBIBYTE),
    ];
    figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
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
        self.verdicts.iter().try_for_each(|verdict| {
            writeln!(formatter, "{} {}: {}", verdict.get_label(), verdict.check, verdict.details)
        })
    }
}
