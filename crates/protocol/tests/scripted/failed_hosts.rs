//! What the successor of a host with many cells sends and loads. Node 0 is that host, and node 1 the successor.

use std::cell::Cell;
use std::rc::Rc;

use cellswarm_protocol::{Message, RegisterMessage, Statistics};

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

#[test]
fn successor_that_alone_cannot_reach_the_host_deposes_it_in_no_cell() {
    let mut cluster = create_cluster();
    let count_ballots =
        |cluster: &ScriptedCluster| cluster.sum_statistic(|statistics| statistics.ballots_total);
    let initial_count = count_ballots(&cluster);
    cluster.set_filter(|from, to, _| if from + to == 1 { Action::Drop } else { Action::Deliver });
    for _ in 0..3 {
        for call in submit_calls(&mut cluster, 1, 30) {
            assert_eq!(
                cluster.wait_for_result(call).unwrap().host,
                get_replica(0),
                "it was deposed"
            );
        }
        cluster.run_for(700);
    }
    assert_eq!(count_ballots(&cluster), initial_count, "it was deposed");
}

#[test]
#[cfg(debug_assertions)]
fn detects_a_failure_that_no_majority_has_confirmed() {
    assert_caught_mutation((
        successor_that_alone_cannot_reach_the_host_deposes_it_in_no_cell,
        "confirm_failure_without_majority",
        "it was deposed",
    ));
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
