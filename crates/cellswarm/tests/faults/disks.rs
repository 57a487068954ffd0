//! Damaged, empty, old and failing disks.

use std::time::Duration;

use anyhow::Result;
use cellswarm_checker::Operation::{Get, Put};
use cellswarm_checker::{Limits, NodeIndex, Outcome, Promise};
use cellswarm_testbed::{
    ATTEMPT_TIMEOUT, Damage, DirectoryImage, DiskFault, NodeFault, Testbed, wait_until,
};
use cellswarm_types::ErrorCode;
use futures_util::future::join_all;

use crate::harness::*;

/// Damages each file of two replicas in turn, then makes every cell depend on those two.
fn check_repair_of_damage(damage: Damage) {
    Scenario::new(5).run_steps(async |testbed| {
        let damaged_nodes = [3, 4];
        for round in 0..testbed.get_data_directory(3).list_files()?.len().div_ceil(2) {
            testbed.inject_fault(&damaged_nodes, NodeFault::Kill)?;
            for (node, file_index) in damaged_nodes.into_iter().zip(2 * round..) {
                let directory = testbed.get_data_directory(node);
                let files = directory.list_files()?;
                let path = &files[file_index % files.len()];
                testbed.print_step(format!("{damage:?} in {}", path.display()));
                directory.damage_file(path, damage, file_index as u64)?;
            }
            testbed.restore_nodes(&damaged_nodes).await?;
            testbed.wait_until_repaired().await?;
        }
        testbed.destroy_nodes(&[0, 1])?;
        testbed.write_to_cells(&testbed.list_all_cells()).await
    });
}

#[test]
fn fault_09_flipped_bits_are_repaired() {
    check_repair_of_damage(Damage::FlipBit);
}

#[test]
fn fault_09_truncated_files_are_repaired() {
    check_repair_of_damage(Damage::Truncate);
}

#[test]
fn fault_09_deleted_files_are_repaired() {
    check_repair_of_damage(Damage::Delete);
}

#[test]
fn fault_09_corrupted_writes_retire_the_replica() {
    Scenario::new(5).run_steps(async |testbed| {
        let old_replica_id = testbed.get_replica_id(4).await?;
        testbed.inject_fault(&[4], NodeFault::Disk(DiskFault::CorruptingWrites))?;
        sleep_seconds(1).await;
        testbed.restore_nodes(&[4]).await?;
        sleep_seconds(2).await;
        testbed.inject_fault(&[4], NodeFault::Kill)?;
        testbed.restore_nodes(&[4]).await?;
        testbed.wait_until_repaired().await?;
        assert_ne!(testbed.get_replica_id(4).await?, old_replica_id);
        testbed.destroy_nodes(&[0, 1])
    });
}

/// Commits a write at `a`, `b` and `c` only, stops them, and restarts `c` after `replace_disk`, which
/// gets images of the disk of `c` from its previous boot and from its last boot before the write.
fn check_old_disk_never_votes(
    replace_disk: impl AsyncFnOnce(&mut Testbed, NodeIndex, [DirectoryImage; 2]) -> Result<()>,
) {
    Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, c, d, e] = cell.replicas;
        cell.apply_operation(testbed, Put(1), &[a]).await?;
        let mut images = <[DirectoryImage; 2]>::default();
        for (image, fault) in images.iter_mut().zip([NodeFault::Kill, NodeFault::Pause]) {
            testbed.inject_fault(&[c], fault)?;
            *image = testbed.get_data_directory(c).capture_image()?;
            testbed.restore_nodes(&[c]).await?;
            // The load lets `d` and `e` witness votes of `c` that are not in the image.
            testbed.wait_until_repaired().await?;
            sleep_seconds(1).await;
        }
        testbed.network.isolate_group(&[a, b, c]);
        cell.apply_operation(testbed, Put(2), &[a]).await?;
        testbed.inject_fault(&[a, b, c], NodeFault::Kill)?;
        testbed.network.heal_links();

        replace_disk(testbed, c, images).await?;
        testbed.restore_nodes(&[c]).await?;
        wait_until("c has rejoined", async || Ok(testbed.list_live_members(d).await?.len() == 3))
            .await?;
        assert_unavailable(testbed, &cell, Get, &[c, d, e]).await;
        testbed.restore_nodes(&[b]).await?;
        assert_eq!(cell.apply_operation(testbed, Get, &[c, d, e]).await?, create_scalar_reply(2));
        testbed.restore_nodes(&[a]).await?;
        testbed.wait_until_repaired().await
    });
}

async fn assert_unavailable(
    testbed: &Testbed,
    cell: &TargetCell,
    operation: cellswarm_checker::Operation,
    ingresses: &[NodeIndex],
) {
    let message = testbed.clients.create_message(cell.create_command(operation));
    let attempts = ingresses
        .iter()
        .map(|&ingress| testbed.clients.send_attempt(message, ingress, 2 * ATTEMPT_TIMEOUT));
    assert_eq!(
        join_all(attempts).await,
        vec![Outcome::Error(ErrorCode::Unavailable); ingresses.len()]
    );
}

#[test]
fn fault_10_empty_disk_never_votes() {
    check_old_disk_never_votes(async |testbed, c, _| testbed.get_data_directory(c).remove_all());
}

#[test]
fn fault_10_disk_from_previous_boot_never_votes() {
    check_old_disk_never_votes(async |testbed, c, [image, _]| {
        testbed.get_data_directory(c).restore_image(&image)
    });
}

#[test]
fn fault_10_disk_from_same_boot_never_votes() {
    check_old_disk_never_votes(async |testbed, c, [_, image]| {
        testbed.get_data_directory(c).restore_image(&image)
    });
}

#[test]
fn fault_10_copied_disk_is_refused_until_retired() {
    check_old_disk_never_votes(async |testbed, c, [image, _]| {
        testbed.get_data_directory(c).remove_all()?;
        testbed.get_data_directory(c).restore_image(&image)?;
        let output = testbed.start_failing_node(c).await?;
        assert!(output.contains("--copied-data"), "{output}");
        testbed.set_flag(c, "--copied-data", "retire");
        Ok(())
    });
}

fn check_failover_from_disk(fault: DiskFault, duration: Duration) {
    let report = Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, c, ..] = cell.replicas;
        let [end_of_failover, end_of_fault] =
            [Limits::default().max_failover_time, duration].map(tokio::time::sleep);
        testbed.fail_hosts(&[a], NodeFault::Disk(fault), Duration::ZERO).await?;
        end_of_failover.await;
        let cells = testbed.inspect_all_cells().await?;
        assert!(cells.iter().all(|cell| cell.host != testbed.get_node_name(a)));
        end_of_fault.await;

        // This majority needs the vote of `a`.
        testbed.network.isolate_group(&[a, b, c]);
        assert_unavailable(testbed, &cell, Put(1), &[b, c]).await;
        testbed.restore_nodes(&[a]).await?;
        cell.apply_operation(testbed, Put(2), &[b, c]).await?;
        testbed.inject_fault(&[a], NodeFault::PowerLoss)?;
        testbed.destroy_nodes(&[b, c])
    });
    assert_ne!(report[Promise::Failover].checked_count, 0);
}

/// The first write after each fault needs the vote of the failed disk, which is not the host's.
#[test]
fn fault_16_failed_disk_sends_no_vote_before_its_failure_is_detected() {
    use DiskFault::{FailingSync, Full, ReadOnly, Stalled};
    Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, c, ..] = cell.replicas;
        testbed.network.isolate_group(&[a, b, c]);
        for (value, fault) in (0..).step_by(2).zip([Full, ReadOnly, FailingSync, Stalled]) {
            cell.apply_operation(testbed, Put(value), &[a, b]).await?;
            testbed.inject_fault(&[c], NodeFault::Disk(fault))?;
            assert_unavailable(testbed, &cell, Put(value + 1), &[a, b]).await;
            testbed.restore_nodes(&[c]).await?;
        }
        Ok(())
    });
}

#[test]
fn fault_16_full_disk_stops_voting_and_hosting() {
    check_failover_from_disk(DiskFault::Full, Duration::ZERO);
}

#[test]
fn fault_16_read_only_disk_stops_voting_and_hosting() {
    check_failover_from_disk(DiskFault::ReadOnly, Duration::ZERO);
}

#[test]
fn fault_16_failing_sync_stops_voting_and_hosting() {
    check_failover_from_disk(DiskFault::FailingSync, Duration::ZERO);
}

#[test]
fn fault_16_stalled_disk_stops_voting_and_hosting() {
    check_failover_from_disk(DiskFault::Stalled, Duration::from_secs(30));
}
