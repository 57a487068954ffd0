//! Partitions of the network between nodes.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_checker::Operation::{Append, Get, Put};
use cellswarm_checker::{Command, NodeIndex, Reply};
use cellswarm_testbed::{
    ATTEMPT_TIMEOUT, LinkConditions, NetworkFault, NodeFault, Testbed, create_cell_names,
    wait_until,
};
use cellswarm_types::{CellName, Timestamp};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::harness::*;

const HOT_CELL_RATE: u32 = 2000;
const MAX_BALLOTS_PER_PARTITION: u64 = 5;
const FLAP_COUNT: u64 = 6;

/// Lets `Put(2)` reach only `a` and `b`, kills `a`, and reads through each majority of the other
/// replicas. Asserts that all reads agree, and returns their reply.
async fn read_minority_write(testbed: &mut Testbed, is_b_in_first_majority: bool) -> Result<Reply> {
    let cell = TargetCell::new(testbed).await?;
    let [a, b, c, d, e] = cell.replicas;
    cell.apply_operation(testbed, Put(1), &[a]).await?;
    testbed.network.isolate_group(&[a, b]);
    testbed.network.set_links(&[b], &[a], LinkConditions::CUT);
    let message = testbed.clients.create_message(cell.create_command(Put(2)));
    assert!(
        !testbed
            .clients
            .send_attempt(message, a, Duration::from_millis(500))
            .await
            .is_acknowledged()
    );
    testbed.inject_fault(&[a], NodeFault::Kill)?;

    let mut majorities = [[c, d, e], [b, c, d], [b, d, e], [b, c, e]];
    majorities.swap(0, usize::from(is_b_in_first_majority));
    let mut replies = Vec::new();
    for majority in majorities {
        testbed.network.isolate_group(&majority);
        replies.push(cell.apply_operation(testbed, Get, &majority).await?);
    }
    assert!(replies.iter().all(|reply| *reply == replies[0]), "{replies:?}");
    Ok(replies.remove(0))
}

#[test]
fn fault_05_minority_write_stays_visible_once_read() {
    Scenario::new(5).run_steps(async |testbed| {
        assert_eq!(read_minority_write(testbed, true).await?, create_scalar_reply(2));
        Ok(())
    });
}

#[test]
fn fault_05_minority_write_stays_invisible_once_missed() {
    Scenario::new(5).run_steps(async |testbed| {
        assert_eq!(read_minority_write(testbed, false).await?, create_scalar_reply(1));
        Ok(())
    });
}

/// Partitions the cluster until each side has declared the other down and the grace period is over.
async fn partition_beyond_grace_period(testbed: &Testbed, sides: [&[NodeIndex]; 2]) -> Result<()> {
    testbed.network.isolate_group(sides[0]);
    for side in sides {
        for &node in side {
            wait_until("each side has dropped the other", async || {
                Ok(testbed.list_live_members(node).await?.len() == side.len())
            })
            .await?;
        }
    }
    sleep(2 * SHORT_GRACE_PERIOD).await;
    Ok(())
}

#[test]
fn fault_11_partition_creates_at_most_one_cell_per_name() {
    Scenario::new(11).with_short_grace_period().run_steps(async |testbed| {
        let sides = [&[0, 1, 2, 3, 4, 5][..], &[6, 7, 8, 9, 10]];
        partition_beyond_grace_period(testbed, sides).await?;
        let cells = [create_cell_names("new", 32), testbed.idle_cells.clone()].concat();
        let write_to_cells = |ingress: NodeIndex| {
            let commands =
                cells.iter().map(move |cell| Command::new(cell, "sides", Append(ingress as u64)));
            let messages = commands.map(|command| testbed.clients.create_message(command));
            join_all(
                messages.map(|message| {
                    testbed.clients.send_attempt(message, ingress, 2 * ATTEMPT_TIMEOUT)
                }),
            )
        };
        let (left, right) = tokio::join!(write_to_cells(sides[0][0]), write_to_cells(sides[1][0]));
        assert!(left[..32].iter().any(|outcome| outcome.is_acknowledged()), "no cell was created");
        for ((cell, left), right) in cells.iter().zip(left).zip(right) {
            assert!(
                !(left.is_acknowledged() && right.is_acknowledged()),
                "{cell} is on both sides"
            );
        }
        testbed.network.heal_links();
        testbed.write_to_cells(&cells).await?;
        testbed.wait_until_repaired().await
    });
}

fn count_acknowledgements(testbed: &Testbed, cell: &CellName, interval: Range<Timestamp>) -> usize {
    let history = testbed.clients.lock_history();
    let messages = history.messages.iter().filter(|message| message.command.cell == *cell);
    let times = messages.filter_map(|message| message.get_acknowledgement_time());
    times.filter(|time| interval.contains(time)).count()
}

/// Heals the network, and requires that a second with 95% of the offered rate starts within 5 s.
async fn heal_and_await_full_rate(testbed: &Testbed, cell: &CellName) -> Result<()> {
    testbed.network.heal_links();
    let mut counts = Vec::new();
    while counts.last().is_none_or(|&count| count < HOT_CELL_RATE as usize * 95 / 100) {
        ensure!(counts.len() <= 5, "acknowledgements in each second after the heal: {counts:?}");
        let start_time = testbed.clients.get_time();
        sleep_seconds(1).await;
        counts.push(count_acknowledgements(
            testbed,
            cell,
            start_time..start_time + Duration::from_secs(1),
        ));
    }
    testbed.print_step(format!("acknowledgements in each second after the heal: {counts:?}"));
    Ok(())
}

#[test]
fn fault_13_hot_cell_recovers_from_partitions_with_few_ballots() {
    use NetworkFault::*;
    let single_faults =
        [TwoWayPartition, ThreeWayPartition, OutboundCut, InboundCut, PartialPartition];
    let schedule =
        single_faults.map(|fault| (fault, 1)).into_iter().chain([(TwoWayPartition, FLAP_COUNT)]);
    Scenario::new(7).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?.name;
        let load = testbed.clients.start_hot_cell_load(&cell, HOT_CELL_RATE);
        for (fault, repeat_count) in schedule {
            let [a, b, c, d, _] = testbed.list_replicas(&cell).await?;
            let first_round = testbed.inspect_cell(&cell).await?.ballot_round;
            let others = testbed.list_healthy_nodes_except(&[a, b, c, d]);
            for _ in 0..repeat_count {
                testbed.network.heal_links();
                sleep(Duration::from_millis(200)).await;
                testbed.network.inject_fault(fault, [&[a, b], &[c, d], &others]);
                sleep(Duration::from_millis(3000 / repeat_count)).await;
            }
            heal_and_await_full_rate(testbed, &cell).await?;
            let ballot_count = testbed.inspect_cell(&cell).await?.ballot_round - first_round;
            testbed.print_step(format!("{repeat_count} times {fault:?}: {ballot_count} ballots"));
            assert!(ballot_count <= MAX_BALLOTS_PER_PARTITION * repeat_count);
        }
        load.stop_sending().await;
        Ok(())
    });
}

#[test]
fn fault_14_long_partition_heals_without_restart() {
    Scenario::new(7).with_short_grace_period().run_steps(async |testbed| {
        partition_beyond_grace_period(testbed, [&[0, 1, 2, 3, 4], &[5, 6]]).await?;
        sleep_seconds(15).await;
        testbed.network.heal_links();
        testbed.wait_until_repaired().await?;
        for cell in testbed.list_all_cells() {
            testbed.clients.deliver_command(Command::new(&cell, "probe", Get), &[5, 6]).await?;
        }
        Ok(())
    });
}
