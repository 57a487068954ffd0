//! Reads the cluster's placement, membership and metrics through its public API.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use cellswarm_api::{CellInfo, MemberInfo, paths};
use cellswarm_checker::NodeIndex;
use cellswarm_client::{Client, Protocol};
use cellswarm_types::CellName;
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::Testbed;

const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Repeats `operation` until it succeeds. On a timeout, its last error is the cause.
pub async fn retry_until_success<T>(
    description: &str,
    mut operation: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        let result = operation().await;
        if result.is_ok() || start_time.elapsed() > WAIT_TIMEOUT {
            return result
                .with_context(|| format!("expected within {WAIT_TIMEOUT:?} that {description}"));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Polls `condition` until it returns `Ok(true)`.
pub async fn wait_until(
    description: &str,
    mut condition: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    retry_until_success(description, async || {
        condition().await?.then_some(()).context("the condition is false")
    })
    .await
}

impl Testbed {
    /// Returns an HTTP client that connects only to `node`. Its requests are not recorded.
    pub fn get_client(&self, node: NodeIndex) -> Client {
        self.clients.get_client(node, Protocol::Http)
    }

    pub fn get_node_name(&self, node: NodeIndex) -> &str {
        &self.cluster.nodes[node].options.name
    }

    fn find_node(&self, name: &str) -> Result<NodeIndex> {
        (0..self.nodes.len())
            .find(|&node| self.get_node_name(node) == name)
            .with_context(|| format!("no node is named {name}"))
    }

    /// Inspects `cell` through a healthy node.
    pub async fn inspect_cell(&self, cell: &CellName) -> Result<CellInfo> {
        let client = self.get_client(self.list_healthy_nodes()[0]);
        retry_until_success(&format!("{cell} can be inspected"), async || {
            Ok(client.inspect_cell(cell).await?)
        })
        .await
    }

    /// Inspects every busy and idle cell.
    pub async fn inspect_all_cells(&self) -> Result<Vec<CellInfo>> {
        try_join_all(self.list_all_cells().iter().map(|cell| self.inspect_cell(cell))).await
    }

    /// Returns the five replicas of `cell`, its host first.
    pub async fn list_replicas(&self, cell: &CellName) -> Result<[NodeIndex; 5]> {
        let CellInfo { host, mut replicas, .. } = self.inspect_cell(cell).await?;
        replicas.sort_by_key(|replica| replica.name != host);
        let nodes = replicas
            .iter()
            .map(|replica| self.find_node(&replica.name))
            .collect::<Result<Vec<_>>>()?;
        nodes.try_into().map_err(|nodes| anyhow!("{cell} has the replicas {nodes:?}, not five"))
    }

    pub async fn list_hosted_cells(&self, nodes: &[NodeIndex]) -> Result<Vec<CellName>> {
        let mut cells = Vec::new();
        for info in self.inspect_all_cells().await? {
            if nodes.iter().any(|&node| self.get_node_name(node) == info.host) {
                cells.push(info.cell.parse()?);
            }
        }
        Ok(cells)
    }

    /// Returns the members that `node` considers alive.
    pub async fn list_live_members(&self, node: NodeIndex) -> Result<Vec<MemberInfo>> {
        let mut members = self.get_client(node).list_members().await?.members;
        members.retain(|member| member.status == "alive");
        Ok(members)
    }

    /// Returns the current replica ID of `node`, in hexadecimal.
    pub async fn get_replica_id(&self, node: NodeIndex) -> Result<String> {
        let mut members = self.list_live_members(node).await?.into_iter();
        let member = members.find(|member| member.name == self.get_node_name(node));
        Ok(member.context("the node does not list itself as alive")?.replica_id)
    }

    /// Returns the value of the metric `name`, which has no labels, on `node`.
    pub async fn read_metric(&self, node: NodeIndex, name: &str) -> Result<u64> {
        let metrics = self.get_client(node).get_bytes(paths::METRICS).await?;
        let value = str::from_utf8(&metrics)?
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("there is no metric {name}"))?.parse::<f64>()? as u64)
    }

    /// Waits until all healthy nodes agree that they are the live members, each cell has five of
    /// them in five power domains as voters, and no host has a repair pending, for system cells too.
    pub async fn wait_until_repaired(&self) -> Result<()> {
        retry_until_success("the cluster is repaired", async || self.check_repair().await).await?;
        self.print_step("the cluster is repaired");
        Ok(())
    }

    async fn check_repair(&self) -> Result<()> {
        let nodes = self.list_healthy_nodes();
        let mut live_ids = BTreeSet::new();
        for &node in &nodes {
            let members = self.list_live_members(node).await?;
            live_ids.extend(members.iter().map(|member| member.replica_id.clone()));
            ensure!(
                [members.len(), live_ids.len()] == [nodes.len(); 2],
                "node index {node} has the live members {members:?}"
            );
        }
        for CellInfo { cell, replicas, .. } in self.inspect_all_cells().await? {
            let live_replicas =
                replicas.iter().filter(|replica| live_ids.contains(&replica.replica_id));
            let domains: BTreeSet<_> = live_replicas.map(|replica| &replica.power).collect();
            ensure!(domains.len() == 5, "{cell} has the voters {replicas:?}");
        }
        for &node in &nodes {
            let pending_count = self.read_metric(node, "cellswarm_pending_repairs").await?;
            ensure!(pending_count == 0, "node index {node} has {pending_count} pending repairs");
        }
        Ok(())
    }
}
