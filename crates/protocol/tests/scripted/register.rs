//! Reads and writes of one register, with and without faults.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::flow_control::FAILURE_TIMEOUT;
use cellswarm_types::{ErrorCode, Operation, PeerStatus};

use crate::cluster::*;

#[test]
fn missing_cell_reads_as_empty_and_is_not_created() {
    let mut cluster = ScriptedCluster::new();
    assert_eq!(cluster.call(7, "get", "").as_deref(), Ok(""));
    let result = cluster.execute_request(7, create_request(CELL, Operation::Inspect));
    assert_eq!(get_text(result), Err(ErrorCode::UnknownCell));
}

#[test]
fn every_node_is_an_ingress() {
    let mut cluster = ScriptedCluster::new();
    for ingress in (0..NODE_COUNT).rev() {
        cluster.call(ingress, "append", ingress.to_string()).unwrap();
    }
    assert_eq!(cluster.call(6, "get", "").as_deref(), Ok("9876543210"));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.ballots_total), 2);
}

#[test]
fn idle_cell_sends_nothing() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.delivered_bytes = 0;
    cluster.run_for(60_000);
    assert_eq!(cluster.delivered_bytes, 0);
}

#[test]
fn request_fails_over_without_gossip() {
    let mut cluster = ScriptedCluster::with_active_host();
    (cluster.nodes[0].is_running, cluster.nodes[1].is_running) = (false, false);
    let started_at = cluster.nodes[7].environment.now;
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
    let elapsed = cluster.nodes[7].environment.now - started_at;
    assert!(elapsed.as_millis() < 500, "failover took {elapsed:?} of simulated time");
}

#[test]
fn isolated_host_answers_nothing_from_local_state() {
    for method in ["get", "append", "fail"] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.isolate_nodes(&[0, 1]);
        assert_eq!(cluster.call(0, method, ""), Err(ErrorCode::Unavailable));
    }
}

#[test]
fn stale_accepts_are_refused_and_the_write_takes_effect_once() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(
        |from, to, _| if from == 0 || to == 0 { Action::Delay } else { Action::Deliver },
    );
    let stale_write = cluster.submit_request(0, create_call(CELL, "append", "c"));
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
    cluster.isolate_nodes(&[]);
    assert_eq!(get_text(cluster.wait_for_result(stale_write)).as_deref(), Ok("abc"));
    assert_eq!(cluster.call(7, "get", "").as_deref(), Ok("abc"));
}

#[test]
fn replica_relays_for_an_ingress_that_cannot_reach_the_host() {
    let mut cluster = ScriptedCluster::with_active_host();
    let is_cut = |from, to| from == 0 && [1, 7].contains(&to);
    cluster.set_filter(move |from, to, _| {
        if is_cut(from, to) || is_cut(to, from) { Action::Drop } else { Action::Deliver }
    });
    let response = cluster.execute_request(7, create_call(CELL, "append", "b")).unwrap();
    assert_eq!(response.host, get_replica(0));
}

#[test]
fn host_that_cannot_receive_loses_the_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|_, to, _| if to == 0 { Action::Drop } else { Action::Deliver });
    cluster.submit_request(0, create_call(CELL, "get", ""));
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
}

#[test]
fn host_with_a_failed_disk_loses_the_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[0].environment.has_disk_failure = true;
    let record_count = cluster.nodes[0].environment.log.len();
    assert_eq!(cluster.call(0, "append", "b").as_deref(), Ok("ab"));
    assert_eq!(cluster.nodes[0].environment.log.len(), record_count);
}

/// The host answers pings, so without its answer each voter would wait for its own query's timeout.
#[test]
fn host_with_a_failed_disk_tells_the_voters_that_it_claims_nothing() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[0].environment.has_disk_failure = true;
    let started_at = cluster.nodes[7].environment.now;
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
    let elapsed = cluster.nodes[7].environment.now - started_at;
    assert!(elapsed < FAILURE_TIMEOUT, "failover took {elapsed:?} of simulated time");
}

#[test]
fn write_survives_power_loss_of_the_only_shared_replica() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(&[3, 4]);
    cluster.call(0, "append", "b").unwrap();
    cluster.restart_node(2);
    cluster.isolate_nodes(&[0, 1]);
    assert_eq!(cluster.call(4, "get", "").as_deref(), Ok("ab"));
}

#[test]
fn pipelined_writes_survive_the_loss_of_every_third_accept() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut accept_count = 0;
    cluster.set_filter(move |_, _, message| {
        let is_accept =
            matches!(message, Message::Register { body: RegisterMessage::Accept(_), .. });
        accept_count += usize::from(is_accept);
        if is_accept && accept_count % 3 == 0 { Action::Drop } else { Action::Deliver }
    });
    let handles: Vec<_> = (0..500)
        .map(|index| {
            cluster.run_for(1);
            cluster.submit_request(index % NODE_COUNT, create_call(CELL, "append_quietly", "x"))
        })
        .collect();
    handles.into_iter().for_each(|handle| assert!(cluster.wait_for_result(handle).is_ok()));
    assert_eq!(cluster.call(7, "get", "").unwrap().len(), 501);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.ballots_total), 2);
}

/// Calls `method` of 200 cells at once. Returns the replies and the delivered bytes per call.
fn call_many_cells(
    cluster: &mut ScriptedCluster,
    method: &str,
    payload: &str,
) -> (Vec<String>, usize) {
    cluster.delivered_bytes = 0;
    let requests = (0..200).map(|index| create_call(&format!("test/{index}"), method, payload));
    let handles: Vec<_> = requests.map(|request| cluster.submit_request(0, request)).collect();
    let replies =
        handles.into_iter().map(|handle| get_text(cluster.wait_for_result(handle)).unwrap());
    (replies.collect(), cluster.delivered_bytes / 200)
}

#[test]
fn concurrent_calls_of_many_cells_share_their_votes() {
    let mut cluster = ScriptedCluster::new();
    for _ in 0..2 {
        call_many_cells(&mut cluster, "append", "a");
        cluster.run_for(2000);
    }
    let (_, write_bytes) = call_many_cells(&mut cluster, "append", "b");
    let (replies, read_bytes) = call_many_cells(&mut cluster, "get", "");
    assert_eq!(replies, ["aab"; 200]);
    assert!(write_bytes <= 200, "a write took {write_bytes} bytes");
    assert!(read_bytes <= 24, "a read took {read_bytes} bytes");
}

/// Runs under load, while each sync of `slow_node` takes 150 ms.
fn run_with_slow_disk(cluster: &mut ScriptedCluster, slow_node: usize, sync_count: usize) {
    cluster.nodes[slow_node].is_syncing = false;
    for _ in 0..sync_count {
        let position = cluster.nodes[slow_node].environment.log.len() as u64;
        for ingress in [2, 3, 4] {
            cluster.submit_request(ingress, create_call(CELL, "append_quietly", ""));
            cluster.run_for(50);
        }
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[slow_node];
        protocol.handle_sync(environment, position);
    }
}

#[test]
fn bare_majority_with_a_slow_disk_elects_one_host() {
    for (slow_node, lagging_nodes) in [(2, &[3, 4]), (3, &[2, 4]), (4, &[2, 3])] {
        for offset_ms in (0..400).step_by(37) {
            let mut cluster = ScriptedCluster::with_active_host();
            cluster.isolate_nodes(lagging_nodes);
            cluster.call(0, "append", "b").unwrap();
            for node in [0, 1, slow_node] {
                cluster.nodes[node].is_running = false;
                cluster.set_status(node, PeerStatus::Down);
            }
            cluster.isolate_nodes(&[]);
            for &ingress in lagging_nodes {
                cluster.submit_request(ingress, create_call(CELL, "get", ""));
                cluster.run_for(500 + offset_ms);
            }
            cluster.restart_node(slow_node);
            cluster.set_status(slow_node, PeerStatus::Starting);
            let (ingress, read) = cluster.submit_request(3, create_call(CELL, "get", ""));
            run_with_slow_disk(&mut cluster, slow_node, 20);
            let result = cluster.nodes[ingress].environment.results.remove(&read).map(get_text);
            assert_eq!(result, Some(Ok("ab".to_owned())));
            assert!(cluster.sum_statistic(|statistics| statistics.ballots_total) <= 8);
        }
    }
}

#[test]
fn an_ingress_that_missed_replacements_creates_a_cell_on_current_replicas() {
    let mut cluster = ScriptedCluster::new();
    for index in 7..10 {
        cluster.set_status(index, cellswarm_types::PeerStatus::Unknown);
        cluster.nodes[index].is_running = false;
    }
    let cell = CELL.parse::<cellswarm_types::CellName>().unwrap().id();
    cluster.nodes[6].environment.cell_targets.insert(cell, [0, 1, 7, 8, 9].map(get_replica).into());
    assert_eq!(cluster.call(6, "append", "a").as_deref(), Ok("a"));
}
