//! The repair of a cell's replicas.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::PeerStatus;
use cellswarm_types::memory::MemoryState;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;

#[test]
fn returning_replica_fetches_only_what_changed() {
    let mut cluster = ScriptedCluster::new();
    let state: Vec<u8> =
        (0..8192u64).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes()).collect();
    cluster.call(0, "append_quietly", state).unwrap();
    cluster.run_for(2000);
    cluster.nodes[4].is_running = false;
    cluster.set_status(4, PeerStatus::Down);
    cluster.set_memory_pressure(0, true);
    cluster.call(0, "append_quietly", "b").unwrap();
    cluster.run_for(5000);

    cluster.restart_node(4);
    cluster.set_status(4, PeerStatus::Stable);
    cluster.delivered_bytes = 0;
    cluster.run_for(5000);
    assert_eq!(cluster.get_record(4), cluster.get_record(0));
    assert!(cluster.delivered_bytes < 6000, "catch-up moved {} bytes", cluster.delivered_bytes);
    assert!(cluster.sum_statistic(|statistics| statistics.snapshot_bytes_total) > 0);
}

/// Node 4 misses writes of `lengths` bytes. Returns the bytes of snapshots with which it catches up.
fn catch_up_after_reboot(lengths: &[usize]) -> u64 {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.run_for(2000);
    cluster.nodes[4].is_running = false;
    cluster.set_status(4, PeerStatus::Down);
    for (index, &length) in lengths.iter().enumerate() {
        let payload =
            (0..length).map(|offset| xxh3_64(&(index << 16 | offset).to_le_bytes()) as u8);
        cluster.call(0, "append_quietly", Vec::from_iter(payload)).unwrap();
        cluster.run_for(3000);
    }
    cluster.restart_node(4);
    cluster.set_status(4, PeerStatus::Stable);
    cluster.run_for(5000);
    assert!(cluster.get_record(4) == cluster.get_record(0), "the replicas diverged");
    cluster.sum_statistic(|statistics| statistics.snapshot_bytes_total)
}

#[test]
fn rebooted_replica_needs_a_snapshot_only_after_long_deltas() {
    assert_eq!(catch_up_after_reboot(&[20; 10]), 0);
    assert!(catch_up_after_reboot(&[20, 3000, 20]) > 0);
}

#[cfg(debug_assertions)]
#[test]
fn backlog_must_not_skip_a_delta() {
    assert_caught_mutation((|| _ = catch_up_after_reboot(&[20, 3000]), "backlog_skips_delta", ""));
}

#[test]
fn host_keeps_few_deltas_for_a_replica_that_waits_for_its_snapshot() {
    let [shorter, longer] = [20, 120].map(|write_count| {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.isolate_nodes(&[4]);
        cluster.call(0, "append_quietly", [7; 3000]).unwrap();
        cluster.run_for(5000);
        cluster.set_filter(|_, _, message| match message {
            Message::Register { body: RegisterMessage::Pull { .. }, .. } => Action::Drop,
            _ => Action::Deliver,
        });
        for _ in 0..write_count {
            cluster.call(0, "append_quietly", "b").unwrap();
            cluster.run_for(1000);
        }
        let protocol = cluster.nodes.swap_remove(0).protocol;
        -allocation_counter::measure(|| drop(protocol)).bytes_current
    });
    assert!(longer < shorter + 4000, "{shorter} and then {longer} bytes");
}

#[test]
fn idle_cell_moves_to_a_disjoint_target() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_target([5, 6, 7, 8, 9]);
    cluster.run_for(20_000);
    for index in 0..5 {
        assert_eq!(cluster.get_record(index), None);
        assert_eq!(
            cluster.get_record(index + 5).unwrap().0.config.members[..],
            [5, 6, 7, 8, 9].map(get_replica)
        );
        cluster.nodes[index].is_running = false;
    }
    let response = cluster.execute_request(9, create_call(CELL, "get", "")).unwrap();
    assert_eq!((&response.body[..], response.host), (&b"a"[..], get_replica(5)));
}

#[test]
fn cell_moves_to_a_full_node_only_to_replace_a_lost_member() {
    let mut cluster = ScriptedCluster::with_active_host();
    let state = MemoryState { max_replica_count: Some(0), is_under_pressure: false };
    cluster.nodes[5].protocol.set_memory_state(state);
    cluster.set_target([0, 1, 2, 3, 5]);
    cluster.run_for(20_000);
    assert_eq!(cluster.get_record(0).unwrap().0.config.epoch, 0);
    cluster.set_status(4, PeerStatus::Down);
    cluster.run_for(5000);
    assert!(cluster.get_record(0).unwrap().0.config.contains(get_replica(5)));
}

#[test]
fn requests_stay_fast_during_a_move() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_target([5, 6, 7, 8, 9]);
    for index in 0..2000 {
        let started_at = cluster.nodes[0].environment.now;
        cluster.call(index % 5, "append_quietly", "x").unwrap();
        let elapsed = cluster.nodes[0].environment.now - started_at;
        assert!(elapsed.as_millis() < 100, "request {index} took {elapsed:?} of simulated time");
    }
    assert_eq!(cluster.get_record(0), None);
    assert_eq!(cluster.call(9, "get", "").unwrap().len(), 2001);
}

#[test]
fn draining_host_hands_over_and_later_gets_the_cell_back() {
    let mut cluster = ScriptedCluster::with_active_host();
    for (status, expected_count) in
        [(PeerStatus::Draining, 0), (PeerStatus::Starting, 0), (PeerStatus::Stable, 2)]
    {
        cluster.set_status(0, status);
        cluster.run_for(2000);
        assert_eq!(cluster.nodes[0].protocol.get_statistics().hosted_cell_count, expected_count);
        assert_eq!(cluster.sum_statistic(|statistics| statistics.hosted_cell_count), 2);
        cluster.call(7, "append", "b").unwrap();
    }
    assert_eq!(cluster.call(0, "get", "").as_deref(), Ok("abbb"));
}

#[test]
fn draining_majority_takes_over_from_members_that_cannot_host() {
    let mut cluster = ScriptedCluster::with_active_host();
    (2..5).for_each(|index| cluster.set_status(index, PeerStatus::Draining));
    cluster.nodes[0].is_running = false;
    cluster.nodes[1].environment.has_disk_failure = true;
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
}

#[test]
fn idle_host_regains_the_vote_of_a_failed_candidate() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|from, to, message| match message {
        Message::Register { body: RegisterMessage::Prepare { .. }, .. } => Action::Drop,
        _ if from == 0 || to == 0 => Action::Drop,
        _ => Action::Deliver,
    });
    cluster.call(1, "get", "").unwrap_err();
    (1..5).for_each(|index| cluster.restart_node(index));
    cluster.isolate_nodes(&[]);
    cluster.run_for(10_000);
    assert_eq!(cluster.get_record(1), cluster.get_record(0));
}

#[test]
fn new_node_finds_many_cells_that_are_neither_on_their_first_replicas_nor_on_its_target() {
    let mut cluster = ScriptedCluster::new();
    let cells = Vec::from_iter((0..40).map(|index| format!("test/bed-{index}")));
    let set_targets = |node: &mut TestNode, target: [usize; 5]| {
        for cell in &cells {
            let cell = cell.parse::<cellswarm_types::CellName>().unwrap().id();
            node.environment.cell_targets.insert(cell, target.map(get_replica).into());
        }
    };
    cluster.nodes.iter_mut().for_each(|node| set_targets(node, [5, 6, 7, 8, 9]));
    for cell in &cells {
        cluster.execute_request(5, create_call(cell, "append", "a")).unwrap();
    }
    cluster.nodes.iter_mut().for_each(|node| node.environment.cell_targets.clear());
    cluster.set_target([0, 1, 2, 3, 4]);
    cluster.run_for(20_000);
    for index in 5..10 {
        cluster.set_status(index, PeerStatus::Unknown);
        cluster.nodes[index].is_running = false;
    }
    // Node 4 stands for a new node: it has no record, and is the only live member of its target.
    cluster.nodes[4].environment.synced_count = 0;
    cluster.restart_node(4);
    set_targets(&mut cluster.nodes[4], [4, 5, 6, 7, 8]);
    let requests = cells.iter().map(|cell| cluster.submit_request(4, create_call(cell, "get", "")));
    for request in Vec::from_iter(requests) {
        assert_eq!(get_text(cluster.wait_for_result(request)).as_deref(), Ok("a"));
    }
}
