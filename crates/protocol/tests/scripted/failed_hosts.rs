//! What the successor of a host with many cells sends and loads. Node 0 is that host, and node 1 the successor.

use std::cell::Cell;
use std::rc::Rc;

use cellswarm_protocol::{Message, RegisterMessage, Statistics};

use crate::cluster::*;

const CELL_COUNT: usize = 200;

fn get_cell_name(index: usize) -> String {
    format!("test/{index}")
}

/// Node 1 has no value in memory.
fn create_cluster(value_bytes: usize) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for index in 0..CELL_COUNT {
        let call = create_call(&get_cell_name(index), "append_quietly", "a".repeat(value_bytes));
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
    let (mut cluster, message_count) = (create_cluster(1), Rc::new(Cell::new(0)));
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
    let mut cluster = create_cluster(1);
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

/// Returns the loads that node 1 has started before its first ballot, while `call_count` cells have a call.
fn count_early_loads(value_bytes: usize, call_count: usize) -> usize {
    let mut cluster = create_cluster(value_bytes);
    // A value of its own tells the successor how large the others are.
    cluster.set_target([1, 2, 3, 4, 5]);
    let call = create_call(OTHER_CELL, "append_quietly", "a".repeat(value_bytes));
    cluster.execute_request(1, call).unwrap();
    cluster.set_target([0, 1, 2, 3, 4]);
    let initial = get_successor_statistics(&cluster);
    cluster.nodes[0].is_running = false;
    let calls = submit_calls(&mut cluster, 9, call_count);
    let mut load_count = 0;
    while get_successor_statistics(&cluster).ballots_total == initial.ballots_total {
        load_count = get_successor_statistics(&cluster).value_loads_total;
        cluster.run_for(1);
    }
    calls.into_iter().for_each(|call| assert!(cluster.wait_for_result(call).is_ok()));
    (load_count - initial.value_loads_total) as usize
}

#[test]
fn successor_loads_all_values_of_a_silent_host_only_if_they_are_in_demand_and_small() {
    assert_eq!(count_early_loads(1, 10), 10);
    assert!(count_early_loads(1, 30) >= CELL_COUNT);
    assert_eq!(count_early_loads(200 << 10, 30), 30);
}

#[test]
fn loads_of_a_takeover_are_no_congestion() {
    let mut cluster = create_cluster(1);
    (cluster.nodes[0].is_running, cluster.nodes[1].is_loading) = (false, false);
    for ingress in 5..NODE_COUNT {
        submit_calls(&mut cluster, ingress, CELL_COUNT);
    }
    cluster.run_for(1500);
    let statistics = get_successor_statistics(&cluster);
    assert!(cluster.nodes[1].environment.loads.len() >= CELL_COUNT);
    assert!(statistics.queue_delay.is_zero() && statistics.window_size >= 64, "{statistics:?}");
}
