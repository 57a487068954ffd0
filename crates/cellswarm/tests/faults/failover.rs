//! Hosts fail, and nodes restart, while every cell keeps its majority.

use std::time::Duration;

use anyhow::Result;
use cellswarm_checker::Promise;
use cellswarm_testbed::{NetworkFault, NodeFault, Testbed, run_random_faults};

use crate::harness::{Scenario, TargetCell, sleep_seconds};

const IDLE_TIME: Duration = Duration::from_secs(6);

#[test]
fn fault_01_killed_host_fails_over() {
    let report = Scenario::new(7).run_steps(async |testbed| {
        let [a, ..] = TargetCell::new(testbed).await?.replicas;
        testbed.fail_hosts(&[a], NodeFault::Kill, IDLE_TIME).await
    });
    assert_ne!(report[Promise::Failover].checked_count, 0);
}

#[test]
fn fault_01_lost_power_domain_fails_over() {
    let report = Scenario::new(12).run_steps(async |testbed| {
        let [a, ..] = TargetCell::new(testbed).await?.replicas;
        testbed.fail_hosts(&testbed.list_power_domain(a), NodeFault::PowerLoss, IDLE_TIME).await
    });
    assert_ne!(report[Promise::Failover].checked_count, 0);
}

#[test]
fn fault_01_killed_host_fails_over_on_lossy_links() {
    let report = Scenario::new(7).run_steps(async |testbed| {
        testbed
            .network
            .inject_fault(NetworkFault::LossyLinks, [&testbed.list_healthy_nodes(), &[], &[]]);
        sleep_seconds(5).await;
        let [a, ..] = TargetCell::new(testbed).await?.replicas;
        testbed.fail_hosts(&[a], NodeFault::Kill, Duration::ZERO).await
    });
    assert_ne!(report[Promise::Failover].checked_count, 0);
}

#[test]
fn fault_20_reboot_and_crash_loop_move_no_replica() {
    async fn list_epochs(testbed: &Testbed) -> Result<Vec<u64>> {
        Ok(testbed.inspect_all_cells().await?.iter().map(|cell| cell.epoch).collect())
    }
    Scenario::new(12).run_steps(async |testbed| {
        let (rebooting, crashing) = ([1], [2]);
        let expected_epochs = list_epochs(testbed).await?;
        testbed.fail_hosts(&rebooting, NodeFault::PowerLoss, Duration::ZERO).await?;
        for uptime_ms in (0..2000).step_by(200) {
            testbed.fail_hosts(&crashing, NodeFault::Kill, Duration::ZERO).await?;
            testbed.restore_nodes(&crashing).await?;
            tokio::time::sleep(Duration::from_millis(uptime_ms)).await;
        }
        testbed.end_all_faults().await?;
        testbed.wait_until_repaired().await?;
        assert_eq!(list_epochs(testbed).await?, expected_epochs);
        Ok(())
    });
}

#[test]
fn every_node_is_killed_and_restarted() {
    Scenario::new(7).run_steps(async |testbed| {
        let nodes = testbed.list_healthy_nodes();
        for &node in &nodes {
            testbed.fail_hosts(&[node], NodeFault::Kill, Duration::ZERO).await?;
            testbed.restore_nodes(&[node]).await?;
            sleep_seconds(1).await;
        }
        testbed.inject_fault(&nodes, NodeFault::Kill)?;
        testbed.restore_nodes(&nodes).await?;
        testbed.write_to_cells(&testbed.list_all_cells()).await
    });
}

#[test]
fn promises_hold_under_random_faults() {
    Scenario::new(8)
        .with_short_grace_period()
        .run_steps(async |testbed| run_random_faults(testbed, Duration::from_secs(30)).await);
}
