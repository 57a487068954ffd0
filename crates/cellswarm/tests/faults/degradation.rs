//! Nodes that are alive but slow. The simulator checks the time limits and the other kinds.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_api::{SwarmStatus, paths};
use cellswarm_checker::NodeIndex;
use cellswarm_testbed::{LinkConditions, NodeFault, Testbed, retry_until_success, wait_until};
use tokio::time::sleep;

use crate::harness::*;

fn set_sync_delay(testbed: &Testbed, node: NodeIndex, delay_ms: u64) {
    testbed.get_disk(node).set_sync_delay(Box::new(move |_| Duration::from_millis(delay_ms)));
}

fn set_node_link(testbed: &Testbed, node: NodeIndex, conditions: LinkConditions) {
    let others = testbed.list_healthy_nodes_except(&[node]);
    testbed.network.set_links(&[node], &others, conditions);
    testbed.network.set_links(&others, &[node], conditions);
}

/// Returns a host other than node 0, through which the testbed inspects cells.
async fn find_host(testbed: &Testbed) -> Result<NodeIndex> {
    for node in testbed.list_healthy_nodes_except(&[0]) {
        if !testbed.list_hosted_cells(&[node]).await?.is_empty() {
            return Ok(node);
        }
    }
    anyhow::bail!("node 0 hosts all cells")
}

/// Fails unless `node` hosts no cell, and the members and the findings name it with `cause`.
async fn check_offload(testbed: &Testbed, node: NodeIndex, cause: &str) -> Result<()> {
    let (name, client) = (testbed.get_node_name(node), testbed.get_client(0));
    let members = client.list_members().await?.members;
    let member = members.into_iter().find(|member| member.name == name);
    let degradation = member.and_then(|member| member.degradation);
    ensure!(degradation.as_deref() == Some(cause), "the degradation is {degradation:?}");
    let SwarmStatus { findings, cells, .. } = client.get_json(paths::STATUS).await?;
    let is_named = findings
        .iter()
        .any(|finding| finding.code == "degraded_nodes" && finding.message.contains(name));
    ensure!(is_named && cells.unavailable == 0, "the findings are {findings:?}");
    let hosted_cells = testbed.list_hosted_cells(&[node]).await?;
    ensure!(hosted_cells.is_empty(), "it hosts {hosted_cells:?}");
    Ok(())
}

/// `set_fault` starts or ends the fault of a node.
fn check_degraded_host(cause: &str, set_fault: impl Fn(&Testbed, NodeIndex, bool)) {
    Scenario::new(7).run_steps(async |testbed| {
        let host = find_host(testbed).await?;
        set_fault(testbed, host, true);
        retry_until_success("the host is relieved", async || {
            check_offload(testbed, host, cause).await
        })
        .await?;
        let metric = format!("cellswarm_degraded{{cause=\"{cause}\"}}");
        assert_eq!(testbed.read_metric(host, &metric).await?, 1);
        set_fault(testbed, host, false);
        wait_until("cells return", async || {
            Ok(!testbed.list_hosted_cells(&[host]).await?.is_empty())
        })
        .await
    });
}

#[test]
fn lossy_host_loses_its_cells_until_it_recovers() {
    check_degraded_host("packet_loss", |testbed, node, is_faulty| {
        let loss_probability = if is_faulty { 0.4 } else { 0.0 };
        set_node_link(testbed, node, LinkConditions { loss_probability, ..Default::default() });
    });
}

#[test]
fn late_host_loses_its_cells_until_it_recovers() {
    check_degraded_host("slow_link", |testbed, node, is_faulty| {
        let delay = Duration::from_millis(if is_faulty { 80 } else { 0 });
        set_node_link(testbed, node, LinkConditions { delay, ..Default::default() });
    });
}

#[test]
fn host_with_slow_syncs_loses_its_cells_until_it_recovers() {
    check_degraded_host("slow_disk", |testbed, node, is_faulty| {
        set_sync_delay(testbed, node, if is_faulty { 1100 } else { 5 })
    });
}

#[test]
fn pausing_host_loses_its_cells() {
    Scenario::new(7).run_steps(async |testbed| {
        let host = find_host(testbed).await?;
        retry_until_success("the host is relieved", async || {
            for _ in 0..4 {
                testbed.inject_fault(&[host], NodeFault::Pause)?;
                sleep(Duration::from_millis(300)).await;
                testbed.restore_nodes(&[host]).await?;
                sleep(Duration::from_millis(600)).await;
            }
            check_offload(testbed, host, "pauses").await
        })
        .await
    });
}

#[test]
fn nobody_resigns_if_all_syncs_take_over_a_second() {
    async fn count_resignations(testbed: &Testbed) -> Result<u64> {
        let mut count = 0;
        for node in testbed.list_healthy_nodes() {
            count += testbed.read_metric(node, "cellswarm_resignations_total").await?;
            ensure!(testbed.read_metric(node, "cellswarm_degraded_members").await? == 0);
        }
        Ok(count)
    }
    Scenario::new(5).run_steps(async |testbed| {
        let (nodes, initial_count) =
            (testbed.list_healthy_nodes(), count_resignations(testbed).await?);
        nodes.iter().for_each(|&node| set_sync_delay(testbed, node, 1100));
        for _ in 0..3 {
            testbed.write_to_cells(&testbed.idle_cells).await?;
        }
        assert_eq!(count_resignations(testbed).await?, initial_count);
        nodes.iter().for_each(|&node| set_sync_delay(testbed, node, 5));
        Ok(())
    });
}
