//! What the successor of a host with many cells sends and loads. Node 0 is that host, and node 1 the successor.

use std::cell::Cell;
use std::rc::Rc;

use cellswarm_protocol::{Message, RegisterMessage, Statistics};
use cellswarm_types::PeerStatus;

use crate::cluster::*;

const CELL_COUNT: usize = 300;

fn get_cell_name(index: usize) -> String {
    format!("test/{index}")
}

/// Node 1 has no value in memory.
fn create_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for index in 0..CELL_COUNT {
        let call = create_call(&get_cell_name(index), "append_quietly", "a");
        cluster.execute_request(0, call).unwrap();
    }
    cluster.run_for(8000);
    cluster
}

fn get_successor_statistics(cluster: &ScriptedCluster) -> Statistics {
    cluster.nodes[1].protocol.get_statistics()
}

fn submit_calls(cluster: &mut ScriptedCluster, ingress: usize, count: usize) -> Vec<RequestHandle> {
    let calls = (0..count).map(|index| create_call(&get_cell_name(index), "append_quietly", "b"));
    calls.map(|call| cluster.submit_request(ingress, call)).collect()
}

#[test]
fn successor_asks_once_per_member_and_not_once_per_cell_whether_the_host_has_failed() {
    let (mut cluster, message_count) = (create_cluster(), Rc::new(Cell::new(0)));
    let counter = message_count.clone();
    cluster.set_filter(move |_, _, message| {
        let is_counted = matches!(
            message,
            Message::Register { body: RegisterMessage::PreVote { .. }, .. }
                | Message::QueryFailure { .. }
        );
        counter.set(counter.get() + usize::from(is_counted));
        Action::Deliver
    });
    cluster.nodes[0].is_running = false;
    submit_calls(&mut cluster, 9, 1);
    cluster.run_for(1500);
    assert!(get_successor_statistics(&cluster).hosted_cell_count >= CELL_COUNT as u64);
    assert!(message_count.get() < CELL_COUNT / 2, "{} questions", message_count.get());
}

/// The host's claims of the first cell are lost, so node 1 wins that cell's pre-vote.
#[test]
fn successor_that_alone_cannot_reach_the_host_deposes_it_in_no_other_cell() {
    let mut cluster = create_cluster();
    let first_cell = create_call(&get_cell_name(0), "get", "").cell.id();
    cluster.set_filter(move |from, to, message| match message {
        _ if from + to == 1 => Action::Drop,
        Message::Register { cell, .. } if from == 0 && *cell == first_cell => Action::Drop,
        _ => Action::Deliver,
    });
    submit_calls(&mut cluster, 1, 1);
    for index in 1..CELL_COUNT {
        cluster.submit_request(1, create_call(&get_cell_name(index), "get", ""));
        cluster.run_for(5);
    }
    let activation_count = get_successor_statistics(&cluster).activations_total;
    assert_eq!(activation_count, 1, "the host was deposed");
}

/// Node 2 is the first successor here, so that its ballot exceeds that of node 1 in the same round.
#[test]
fn successor_that_has_missed_the_failover_deposes_no_new_host() {
    let mut cluster = ScriptedCluster::new();
    cluster.set_target([0, 2, 1, 3, 4]);
    for call in submit_calls(&mut cluster, 0, 50) {
        cluster.wait_for_result(call).unwrap();
    }
    cluster.run_for(2000);
    (cluster.nodes[0].is_running, cluster.nodes[2].is_running) = (false, false);
    [0, 2].into_iter().for_each(|node| cluster.set_status(node, PeerStatus::Down));
    cluster.run_for(3000);
    assert!(get_successor_statistics(&cluster).hosted_cell_count >= 50);
    // Node 2 learns of the new host only through its own campaigns.
    cluster.set_filter(|_, _, message| match message {
        Message::Register { body: RegisterMessage::Accept(_), .. } => Action::Drop,
        _ => Action::Deliver,
    });
    cluster.nodes[2].is_running = true;
    cluster.set_status(2, PeerStatus::Stable);
    cluster.run_for(3000);
    assert_eq!(cluster.nodes[2].protocol.get_statistics().ballots_total, 0, "the host was deposed");
}

#[test]
#[cfg(debug_assertions)]
fn detects_a_pre_vote_that_was_skipped_wrongly() {
    let cases: [(fn(), _, _); 2] = [
        (
            successor_that_alone_cannot_reach_the_host_deposes_it_in_no_other_cell,
            "confirm_failure_without_majority",
            "was deposed",
        ),
        (
            successor_that_has_missed_the_failover_deposes_no_new_host,
            "confirm_failure_without_sample",
            "was deposed",
        ),
    ];
    cases.into_iter().for_each(assert_caught_mutation);
}

#[test]
fn loads_of_a_takeover_are_no_congestion() {
    let mut cluster = create_cluster();
    (cluster.nodes[0].is_running, cluster.nodes[1].is_loading) = (false, false);
    for ingress in 5..NODE_COUNT {
        submit_calls(&mut cluster, ingress, CELL_COUNT);
    }
    cluster.run_for(1500);
    let statistics = get_successor_statistics(&cluster);
    let load_count = cluster.nodes[1].environment.loads.len();
    assert!((CELL_COUNT / 2..CELL_COUNT).contains(&load_count), "{load_count} loads have started");
    assert!(statistics.queue_delay.is_zero() && statistics.window_size >= 64, "{statistics:?}");
}

#[test]
fn successor_loads_the_value_during_its_election() {
    let mut cluster = create_cluster();
    let initial = get_successor_statistics(&cluster);
    (cluster.nodes[0].is_running, cluster.nodes[1].is_syncing) = (false, false);
    submit_calls(&mut cluster, 9, 1);
    cluster.run_for(600);
    let statistics = get_successor_statistics(&cluster);
    assert_eq!(statistics.activations_total, initial.activations_total);
    assert_eq!(statistics.value_loads_total, initial.value_loads_total + 1);
}

#[test]
fn unused_cells_of_a_degraded_host_wait_for_the_loads_of_the_requested_ones() {
    let mut cluster = create_cluster();
    cluster.nodes[1].is_loading = false;
    cluster.set_status(0, PeerStatus::Degraded);
    submit_calls(&mut cluster, 9, 50);
    cluster.run_for(1500);
    let hosted_count = get_successor_statistics(&cluster).hosted_cell_count;
    // The first 192 takeovers may precede those loads.
    assert!((50..=50 + 192).contains(&hosted_count), "{hosted_count} cells");
    cluster.nodes[1].is_loading = true;
    cluster.run_for(3000);
    assert_eq!(cluster.nodes[0].protocol.get_statistics().hosted_cell_count, 0);
}

#[test]
fn successor_under_memory_pressure_takes_all_cells_of_a_degraded_host() {
    let mut cluster = create_cluster();
    (1..5).for_each(|node| cluster.set_memory_pressure(node, true));
    cluster.set_status(0, PeerStatus::Degraded);
    for call in submit_calls(&mut cluster, 9, 50) {
        assert_eq!(cluster.wait_for_result(call).unwrap().host, get_replica(1));
    }
    cluster.run_for(3000);
    assert_eq!(cluster.nodes[0].protocol.get_statistics().hosted_cell_count, 0);
}

#[test]
fn successor_with_exhausted_memory_takes_cells_only_from_a_failed_host() {
    let mut cluster = create_cluster();
    for node in 1..5 {
        cluster.set_memory_pressure(node, true);
        cluster.nodes[node].protocol.set_memory_exhaustion(true, 1 << 20);
    }
    cluster.set_status(0, PeerStatus::Degraded);
    for call in submit_calls(&mut cluster, 9, 50) {
        assert_eq!(cluster.wait_for_result(call).unwrap().host, get_replica(0));
    }
    cluster.nodes[0].is_running = false;
    let call = submit_calls(&mut cluster, 9, 1)[0];
    assert_eq!(cluster.wait_for_result(call).unwrap().host, get_replica(1));
}

/// The store sorts the loads that wait together, so a lower limit would make each one read more.
#[test]
fn memory_pressure_does_not_limit_the_loads_of_a_takeover() {
    let mut cluster = create_cluster();
    cluster.set_memory_pressure(1, true);
    (cluster.nodes[0].is_running, cluster.nodes[1].is_loading) = (false, false);
    submit_calls(&mut cluster, 9, 100);
    cluster.run_for(1500);
    assert_eq!(cluster.nodes[1].environment.loads.len(), 100);
    assert!(get_successor_statistics(&cluster).queue_delay.is_zero());
}

#[test]
fn quiet_cells_return_from_a_busy_successor_a_few_at_a_time() {
    for (utilization, expected_counts) in [(0.0, CELL_COUNT..=usize::MAX), (0.3, 40..=70)] {
        let mut cluster = create_cluster();
        cluster.set_status(0, PeerStatus::Degraded);
        cluster.run_for(3000);
        cluster.nodes[1].environment.utilization = utilization;
        cluster.set_status(0, PeerStatus::Stable);
        let initial_count = cluster.nodes[0].protocol.get_statistics().handovers_total;
        let count_returns = |cluster: &ScriptedCluster| {
            (cluster.nodes[0].protocol.get_statistics().handovers_total - initial_count) as usize
        };
        cluster.run_for(3500);
        let count = count_returns(&cluster);
        assert!(expected_counts.contains(&count), "{count} cells have returned");
        cluster.run_for(25_000);
        assert_eq!(get_successor_statistics(&cluster).hosted_cell_count, 0);
    }
}
