//! Formats the results of the load generator.

use cellswarm_load::{Summary, Verification};

pub fn format_latency(latency_ms: Option<f64>) -> String {
    latency_ms.map_or_else(|| "unanswered".into(), |latency_ms| format!("{latency_ms:.1} ms"))
}

pub fn format_throughput(summary: &Summary) -> String {
    let Summary { throughput, error_count, .. } = summary;
    let [p50, p99] = [summary.p50_ms, summary.p99_ms].map(format_latency);
    format!("{throughput:.0} messages/s, p50 {p50}, p99 {p99}, {error_count} errors")
}

pub fn format_verification(verification: &Verification) -> String {
    format!(
        "Checked {} acknowledged writes in {} cells: {} wrong answers or counts, {} unknown outcomes",
        verification.acknowledged_write_count,
        verification.cell_count,
        verification.violation_count,
        verification.unresolved_write_count
    )
}
