//! Power loss, which discards unsynced writes.

use std::time::Duration;

use cellswarm_checker::Operation::{Get, Put};
use cellswarm_testbed::{NodeFault, create_clock_environment};

use crate::harness::*;

#[test]
fn fault_07_commit_survives_power_loss_of_its_last_holder() {
    Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, c, d, e] = cell.replicas;
        cell.apply_operation(testbed, Put(1), &[a]).await?;
        // If `c` voted before its sync, the power loss would come during that sync.
        testbed.get_disk(c).set_sync_delay(Box::new(|_| Duration::from_millis(150)));
        testbed.network.isolate_group(&[a, b, c]);
        cell.apply_operation(testbed, Put(2), &[a]).await?;
        testbed.inject_fault(&[c, a, b], NodeFault::PowerLoss)?;
        testbed.network.heal_links();
        testbed.restore_nodes(&[c]).await?;
        assert_eq!(cell.apply_operation(testbed, Get, &[c, d, e]).await?, create_scalar_reply(2));
        Ok(())
    });
}

#[test]
fn fault_08_site_recovers_from_power_loss_without_two_nodes() {
    Scenario::new(7).run_steps(async |testbed| {
        sleep_seconds(2).await;
        testbed.inject_fault(&testbed.list_healthy_nodes(), NodeFault::PowerLoss)?;
        testbed.destroy_nodes(&[0, 3])?;
        for node in [4, 1, 6, 2, 5] {
            testbed.get_process(node).options.environment =
                create_clock_environment(-100 * 24 * 3600 * node as i64);
            testbed.restore_nodes(&[node]).await?;
            sleep_seconds(1).await;
        }
        testbed.write_to_cells(&testbed.list_all_cells()).await
    });
}
