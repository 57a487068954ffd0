//! Restarts with new addresses, and duplicate names.

use cellswarm_testbed::{NodeFault, wait_until};

use crate::harness::Scenario;

const RESTART_COUNT: usize = 1000;

#[test]
fn fault_15_restarts_with_new_addresses_keep_member_tables_bounded() {
    Scenario::new(6).run_steps(async |testbed| {
        let node = 5;
        testbed.get_disk(node).set_sync_delay(Box::new(|_| Default::default()));
        for restart_number in 1..=RESTART_COUNT {
            testbed.inject_fault(&[node], NodeFault::Kill)?;
            let address = testbed.assign_new_address(node).await?.to_string();
            testbed.restore_nodes(&[node]).await?;
            if restart_number % 100 == 0 {
                wait_until("the new address is gossiped", async || {
                    Ok(testbed
                        .list_live_members(0)
                        .await?
                        .iter()
                        .any(|member| member.address == address))
                })
                .await?;
            }
        }
        testbed.wait_until_repaired().await?;
        for node in testbed.list_healthy_nodes() {
            assert_eq!(testbed.get_client(node).list_members().await?.members.len(), 6);
        }
        Ok(())
    });
}

#[test]
fn fault_15_duplicate_name_gets_clear_error() {
    Scenario::new(5).run_steps(async |testbed| {
        let (name, replica_id) =
            (testbed.get_node_name(2).to_owned(), testbed.get_replica_id(2).await?);
        let duplicate = testbed.add_node(2).await?;
        testbed.get_process(duplicate).options.name = name.clone();
        let output = testbed.start_failing_node(duplicate).await?;
        assert!(
            output.lines().any(|line| line.contains(&name) && line.contains("already in use")),
            "{output}"
        );
        testbed.destroy_nodes(&[duplicate])?;
        testbed.wait_until_repaired().await?;
        assert_eq!(testbed.get_replica_id(2).await?, replica_id);
        Ok(())
    });
}
