//! Kills nodes, and measures when each bed that they hosted answers again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellswarm_client::{CellName, Client};
use cellswarm_launcher::{LocalCluster, NodeOptions};
use futures_util::future::try_join_all;
use serde::Serialize;

use super::sensors::list_beds;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Host,
    PowerDomain,
}

impl Fault {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::PowerDomain => "power domain",
        }
    }

    /// Returns the label that `node` shares with the nodes that fail together with it.
    fn get_label(self, node: &NodeOptions) -> &str {
        match self {
            Self::Host => &node.name,
            Self::PowerDomain => &node.power,
        }
    }
}

/// The times are from the kill to the answer of a quorum read.
#[derive(Serialize)]
pub struct Failover {
    pub fault: Fault,
    pub killed_nodes: Vec<String>,
    pub cell_count: usize,
    pub median_failover_ms: u128,
    pub max_failover_ms: u128,
}

/// Kills the current host of the first bed, or its whole power domain.
pub async fn inject_fault(
    cluster: &mut LocalCluster,
    client: &Client,
    fault: Fault,
) -> Result<Failover> {
    let beds = list_beds()?;
    let infos = try_join_all(beds.iter().map(|bed| client.inspect_cell(bed))).await?;
    let host = cluster.nodes.iter().find(|node| node.options.name == infos[0].host);
    let label = fault.get_label(&host.context("the host is not a local node")?.options).to_owned();
    let kill_time = Instant::now();
    let mut killed_nodes = Vec::new();
    for node in &mut cluster.nodes {
        if fault.get_label(&node.options) == label && node.pid().is_some() {
            node.kill_process();
            killed_nodes.push(node.options.name.clone());
        }
    }
    let affected = beds.iter().zip(&infos).filter(|(_, info)| killed_nodes.contains(&info.host));
    let mut times = try_join_all(
        affected.map(|(bed, _)| measure_failover(client, bed, kill_time, &killed_nodes)),
    )
    .await?;
    times.sort_unstable();
    Ok(Failover {
        fault,
        killed_nodes,
        cell_count: times.len(),
        median_failover_ms: times[times.len() / 2].as_millis(),
        max_failover_ms: times[times.len() - 1].as_millis(),
    })
}

async fn measure_failover(
    client: &Client,
    bed: &CellName,
    kill_time: Instant,
    killed_nodes: &[String],
) -> Result<Duration> {
    let info =
        client.inspect_cell(bed).await.with_context(|| format!("{bed} did not fail over"))?;
    ensure!(!killed_nodes.contains(&info.host), "{bed} reports the killed host {}", info.host);
    Ok(kill_time.elapsed())
}
