//! Every original node is replaced.

use std::time::Duration;

use cellswarm_checker::Operation::{Get, Put};
use cellswarm_testbed::{NodeFault, create_cell_names, wait_until};

use crate::harness::*;

#[test]
fn fault_12_write_survives_replacement_of_all_replicas_with_crashes() {
    Scenario::new(5).with_short_grace_period().run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, c, ..] = cell.replicas;
        testbed.network.isolate_group(&[a, b, c]);
        cell.apply_operation(testbed, Put(1), &[a]).await?;
        testbed.network.heal_links();
        for original in cell.replicas {
            testbed.destroy_nodes(&[original])?;
            let [host, ..] = testbed.list_replicas(&cell.name).await?;
            let replacement = testbed.add_node(original).await?;
            testbed.restore_nodes(&[replacement]).await?;
            wait_until("replicas are moving", async || {
                Ok(testbed.read_metric(replacement, "cellswarm_replicas").await? > 0)
            })
            .await?;
            testbed.inject_fault(&[host, replacement], NodeFault::PowerLoss)?;
            testbed.restore_nodes(&[host, replacement]).await?;
            testbed.wait_until_repaired().await?;
        }
        let new_node = testbed.add_node(a).await?;
        testbed.restore_nodes(&[new_node]).await?;
        assert_eq!(cell.apply_operation(testbed, Get, &[new_node]).await?, create_scalar_reply(1));
        Ok(())
    });
}

#[test]
fn every_original_node_is_replaced_in_turn() {
    Scenario::new(7).with_short_grace_period().run_steps(async |testbed| {
        for original in testbed.list_healthy_nodes() {
            testbed.fail_hosts(&[original], NodeFault::PowerLoss, Duration::ZERO).await?;
            testbed.destroy_nodes(&[original])?;
            let replacement = testbed.add_node(original).await?;
            testbed.restore_nodes(&[replacement]).await?;
            testbed.wait_until_repaired().await?;
        }
        // Creation needs the directory cells, which have moved too.
        testbed.write_to_cells(&create_cell_names("new", 512)).await
    });
}
