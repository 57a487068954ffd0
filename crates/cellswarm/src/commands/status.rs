//! `cellswarm status`: summarizes the nodes and cell types.

use std::collections::BTreeMap;

use anyhow::Result;
use cellswarm_api::{DeploymentInfo, MemberInfo};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// The number of nodes with each gossiped status.
type NodeCounts = BTreeMap<String, usize>;

#[derive(Default, Serialize)]
struct SwarmStatus {
    nodes: NodeCounts,
    power_domains: BTreeMap<String, NodeCounts>,
    types: Vec<DeploymentInfo>,
    /// Set if `types` could not be read. The member list needs no quorum, but the types do.
    types_error: Option<String>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let mut status = SwarmStatus::default();
    for MemberInfo { status: member_status, power, .. } in client.list_members().await?.members {
        *status.nodes.entry(member_status.clone()).or_default() += 1;
        *status.power_domains.entry(power).or_default().entry(member_status).or_default() += 1;
    }
    match client.list_types().await {
        Ok(list) => status.types = list.types,
        Err(error) => status.types_error = Some(error.to_string()),
    }
    arguments.output.print_result(&status, format_status)
}

fn format_status(status: &SwarmStatus) -> String {
    let type_names: Vec<_> = status.types.iter().map(|info| info.type_name.as_str()).collect();
    let domains = status.power_domains.iter();
    let rows = domains.map(|(power, counts)| [power.clone(), format_node_counts(counts)]);
    format!(
        "Nodes: {}\nTypes: {}\n\n{}",
        format_node_counts(&status.nodes),
        status.types_error.clone().unwrap_or_else(|| type_names.join(", ")),
        format_table(["POWER", "NODES"], rows)
    )
}

fn format_node_counts(counts: &NodeCounts) -> String {
    let entries: Vec<_> =
        counts.iter().map(|(status, count)| format!("{count} {status}")).collect();
    entries.join(", ")
}
