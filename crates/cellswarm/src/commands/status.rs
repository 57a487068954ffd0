//! `cellswarm status`: summarizes nodes, cells and traffic, or predicts the effect of a failure.

use std::collections::BTreeMap;

use anyhow::Result;
use cellswarm_api::{
    CellCounts, FailureScenario, NodeStatus, SwarmStatus, ToleratedFailures, ZoneLoss, ZoneStatus,
    paths,
};
use cellswarm_client::Method;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Count the cells that the loss of this power domain would affect; may be repeated
    #[arg(long, value_name = "LABEL")]
    without_power: Vec<String>,
    /// Count the cells that the loss of this rack would affect; may be repeated
    #[arg(long, value_name = "LABEL")]
    without_rack: Vec<String>,
    /// Count the cells that the loss of this zone would affect; may be repeated
    #[arg(long, value_name = "LABEL")]
    without_zone: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let scenario = FailureScenario {
        power_domains: arguments.without_power,
        racks: arguments.without_rack,
        zones: arguments.without_zone,
    };
    if scenario == FailureScenario::default() {
        return arguments
            .output
            .print_result(&client.get_json(paths::STATUS).await?, format_status);
    }
    let cells = client.send_json(Method::POST, paths::FAILURE_PREDICTION, &scenario).await?;
    arguments.output.print_result(&cells, |cells| {
        format!("Cells after that failure: {}", format_cell_counts(cells))
    })
}

fn format_status(status: &SwarmStatus) -> String {
    let ToleratedFailures { nodes, power_domains, racks } = status.tolerated_failures;
    let latency = status.latency_p50_ms.zip(status.latency_p99_ms);
    let latency =
        latency.map(|(p50, p99)| format!(", p50 {p50} ms, p99 {p99} ms")).unwrap_or_default();
    let mut lines = vec![
        format!("Nodes:    {}", format_node_counts(status.nodes.iter())),
        format!("Cells:    {}", format_cell_counts(&status.cells)),
        format!(
            "Repair:   {} cells pending, {:.0} kB/s",
            status.pending_repair_count,
            status.repair_bytes_per_second / 1e3
        ),
        format!(
            "Traffic:  {:.0} messages/s, {:.0} errors/s{latency}",
            status.messages_per_second, status.errors_per_second
        ),
        format!(
            "Survives: with all members up, the loss of any {nodes} nodes, {power_domains} power domains or {racks} racks"
        ),
        format!("Time:     {}", super::time::format_time(&status.time)),
        format!("Problems: {}; `cellswarm doctor` has details", status.findings.len()),
        String::new(),
        format_power_domains(&status.nodes),
    ];
    if !status.zones.is_empty() {
        lines.extend([String::new(), format_zones(&status.zones)]);
    }
    if !status.hottest_cells.is_empty() {
        let rows = status
            .hottest_cells
            .iter()
            .map(|rate| [rate.cell.clone(), format!("{:.0}", rate.messages_per_second)]);
        lines.extend([String::new(), format_table(["HOTTEST CELL", "MESSAGES/S"], rows)]);
    }
    lines.join("\n")
}

fn format_cell_counts(
    CellCounts { total, system, degraded, at_risk, unavailable, is_partial, .. }: &CellCounts,
) -> String {
    let suffix = if *is_partial { "; some cells could not be counted" } else { "" };
    format!(
        "{total} ({system} system): {unavailable} unavailable, {at_risk} at risk, {degraded} degraded{suffix}"
    )
}

fn format_power_domains(nodes: &[NodeStatus]) -> String {
    // Ordering by length first puts strip-2 before strip-10.
    let mut domains = BTreeMap::<(usize, &str), Vec<&NodeStatus>>::new();
    for node in nodes {
        domains.entry((node.member.power.len(), &node.member.power)).or_default().push(node);
    }
    let rows = domains.into_iter().map(|((_, power), nodes)| {
        let replica_count: u64 =
            nodes.iter().flat_map(|node| &node.health).map(|health| health.replica_count).sum();
        [power.to_owned(), format_node_counts(nodes.into_iter()), replica_count.to_string()]
    });
    format_table(["POWER", "NODES", "LIVE REPLICAS"], rows)
}

fn format_zones(zones: &[ZoneStatus]) -> String {
    let rows = zones.iter().map(|zone| {
        let ZoneLoss { ruled_cells, site_wide_cells, system_cells } = zone.loss;
        [
            zone.name.clone(),
            zone.node_count.to_string(),
            zone.rules.join(","),
            format!("{} power domains", zone.tolerated_failures.power_domains),
            format!(
                "{ruled_cells} ruled, {site_wide_cells} site-wide and {system_cells} system cells"
            ),
        ]
    });
    format_table(["ZONE", "NODES", "RULES", "SURVIVES", "ITS LOSS STOPS"], rows)
}

fn format_node_counts<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    nodes.for_each(|node| *counts.entry(&node.member.status).or_default() += 1);
    let entries: Vec<_> =
        counts.iter().map(|(status, count)| format!("{count} {status}")).collect();
    entries.join(", ")
}
