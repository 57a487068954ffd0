//! Takeover without a request, and the resignation of a host that cannot run handlers.

use cellswarm_protocol::{Message, Protocol, RegisterMessage, Settings};
use cellswarm_types::{CellName, PeerStatus, RecordHeader, StoredCell};

use crate::cluster::*;

fn count_hosted_cells(cluster: &ScriptedCluster, node: usize) -> u64 {
    cluster.nodes[node].protocol.get_statistics().hosted_cell_count
}

#[test]
fn one_unanswered_request_fails_over_every_cell_of_the_host_without_gossip() {
    let mut cluster = ScriptedCluster::with_active_host();
    for index in 0..300 {
        cluster.execute_request(0, create_call(&format!("test/{index}"), "append", "a")).unwrap();
    }
    let cell_count = count_hosted_cells(&cluster, 0);
    cluster.nodes[0].is_running = false;
    cluster.submit_request(9, create_call(CELL, "append", "b"));
    cluster.run_for(1500);
    assert_eq!(count_hosted_cells(&cluster, 1), cell_count);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.takeovers_total), cell_count);
}

#[test]
fn brief_silence_moves_no_idle_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.execute_request(0, create_call(OTHER_CELL, "append", "a")).unwrap();
    cluster.run_for(2000);
    cluster.nodes[0].is_running = false;
    cluster.submit_request(9, create_call(CELL, "append", "b"));
    cluster.run_for(600);
    cluster.nodes[0].is_running = true;
    cluster.run_for(3000);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.takeovers_total), 1);
}

#[test]
fn host_without_a_working_engine_resigns_and_stays_a_follower() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[0].environment.is_engine_busy = true;
    assert_eq!(cluster.call(0, "append", "b").as_deref(), Ok("ab"));
    cluster.run_for(20_000);
    assert_eq!(cluster.call(0, "append", "c").as_deref(), Ok("abc"));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.resignations_total), 1);

    cluster.nodes[0].environment.is_engine_busy = false;
    cluster.run_for(15_000);
    let response = cluster.execute_request(0, create_call(CELL, "get", "")).unwrap();
    assert_eq!(response.host, get_replica(0));
}

#[test]
fn cell_recovers_after_every_engine_was_unusable() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes.iter_mut().for_each(|node| node.environment.is_engine_busy = true);
    (0..3).for_each(|_| assert!(cluster.call(9, "get", "").is_err()));
    cluster.nodes.iter_mut().for_each(|node| node.environment.is_engine_busy = false);
    assert_eq!(cluster.call(9, "get", "").as_deref(), Ok("a"));
}

#[test]
fn candidate_whose_fetch_stalls_yields_to_the_holder() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(&[1]);
    cluster.call(0, "append", "b").unwrap();
    cluster.run_for(10);
    cluster.nodes[0].is_running = false;
    cluster.set_filter(|_, _, message| match message {
        Message::Register { body: RegisterMessage::Snapshot(_), .. } => Action::Drop,
        _ => Action::Deliver,
    });
    assert_eq!(cluster.call(1, "get", "").as_deref(), Ok("ab"));
}

#[test]
fn fetching_candidate_grants_the_pre_vote_of_the_invited_holder() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(&[1]);
    cluster.call(0, "append", "b").unwrap();
    cluster.run_for(10);
    cluster.nodes[0].is_running = false;
    // Only node 1, whose value is stale, can campaign without an invitation.
    cluster.set_filter(|from, _, message| match message {
        Message::Register { body: RegisterMessage::Snapshot(_), .. } => Action::Drop,
        Message::Register { body: RegisterMessage::PreVote { is_invited: false }, .. }
            if from != 1 =>
        {
            Action::Drop
        }
        _ => Action::Deliver,
    });
    assert_eq!(cluster.call(1, "append", "c").as_deref(), Ok("abc"));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.handovers_total), 1);
}

#[test]
fn follower_asks_only_a_responsive_host_before_it_relays() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.execute_request(0, create_call(OTHER_CELL, "append", "a")).unwrap();
    cluster.run_for(2000);
    let filter_link = |from, to| if (from, to) == (9, 0) { Action::Drop } else { Action::Deliver };
    cluster.set_filter(move |from, to, _| filter_link(from, to));
    cluster.call(9, "get", "").unwrap();
    cluster.set_filter(move |from, to, message| {
        assert!(!matches!(
            message,
            Message::Register { body: RegisterMessage::PreVote { .. }, .. }
        ));
        filter_link(from, to)
    });
    let result = cluster.execute_request(9, create_call(OTHER_CELL, "get", ""));
    assert_eq!(get_text(result).as_deref(), Ok("a"));
}

fn is_large(message: &Message) -> bool {
    cellswarm_types::codec::encode(message).len() > 10_000
}

fn create_incompressible_payload() -> Vec<u8> {
    (0..2500u64).flat_map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()).collect()
}

#[test]
fn host_keeps_its_ballot_while_a_large_change_is_queued_but_not_for_ever() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster
        .set_filter(|_, _, message| if is_large(message) { Action::Drop } else { Action::Deliver });
    cluster.submit_request(0, create_call(CELL, "append_quietly", create_incompressible_payload()));
    cluster.run_for(10_000);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.resignations_total), 0);
    cluster.run_for(11_000);
    assert!(cluster.sum_statistic(|statistics| statistics.resignations_total) > 0);
}

#[test]
fn invited_member_that_lacks_the_last_change_does_not_stop_the_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[0].is_running = false;
    cluster.call(1, "append", "b").unwrap();
    cluster.nodes[0].is_running = true;
    cluster.set_filter(|_, _, message| match message {
        Message::Register { body: RegisterMessage::Invite { .. }, .. } => Action::Delay,
        _ => Action::Deliver,
    });
    cluster.run_for(3000);
    let request = create_call(CELL, "append_quietly", create_incompressible_payload());
    cluster.submit_request(1, request);
    cluster.set_filter(
        |_, to, message| if to == 0 && is_large(message) { Action::Drop } else { Action::Deliver },
    );
    let ballot = cluster.get_record(1).unwrap().0.promised;
    cluster.run_for(900);
    assert_eq!(
        (cluster.get_record(1).unwrap().0.promised, ballot.proposer),
        (ballot, get_replica(1))
    );
}

/// Restarts `node` with 100,000 further idle replicas, which are copies of the records of `cells`.
fn add_idle_replicas(cluster: &mut ScriptedCluster, node: usize, cells: [&str; 2]) {
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[node];
    let stored = environment.replay_log();
    let idle_records = (0..100_000).map(|index| {
        let StoredCell::Record(header) = &stored[&CellName::compute_id(cells[index % 2])].0 else {
            panic!("node {node} has no record of {}", cells[index % 2]);
        };
        let name = CellName::new("idle", &index.to_string()).unwrap();
        (name.id(), StoredCell::Record(RecordHeader { name, ..header.clone() }))
    });
    let records = stored.iter().map(|(&cell, (record, _))| (cell, record.clone()));
    *protocol =
        Protocol::new(Settings::new(get_replica(node), 5, 1, 1, 1), records.chain(idle_records));
}

/// The boards of a strip fail together, and are reported one after the other.
#[test]
fn timer_of_a_second_failed_host_is_not_delayed_by_a_large_replica_table() {
    let mut cluster = ScriptedCluster::with_active_host();
    for node in &mut cluster.nodes {
        let target = [1, 0, 2, 3, 4].map(get_replica).into();
        node.environment.cell_targets.insert(CellName::compute_id(OTHER_CELL), target);
    }
    let response = cluster.execute_request(1, create_call(OTHER_CELL, "append", "a")).unwrap();
    assert_eq!(response.host, get_replica(1));
    cluster.run_for(100);
    (2..5).for_each(|node| add_idle_replicas(&mut cluster, node, [CELL, OTHER_CELL]));
    cluster.execute_request(1, create_call(OTHER_CELL, "schedule", "")).unwrap();
    (0..2).for_each(|node| cluster.nodes[node].is_running = false);
    for node in 0..2 {
        cluster.set_status(node, PeerStatus::Down);
        cluster.run_for(1200);
    }
    assert_eq!(cluster.sum_statistic(|statistics| statistics.timer_firings_total), 1);
}

/// Of the holders of "b", node 0 has failed and node 2 has lost it without a trace. The only
/// promise of node 1 arrives before that of node 2.
#[test]
fn promise_of_a_degraded_member_counts_beside_that_of_a_restarted_one() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.run_for(100);
    let synced_count = cluster.nodes[2].environment.synced_count;
    cluster.isolate_nodes(&[0, 1, 2]);
    assert_eq!(cluster.call(0, "append", "b").as_deref(), Ok("ab"));
    cluster.nodes[0].is_running = false;
    cluster.nodes[2].environment.synced_count = synced_count;
    cluster.restart_node(2);
    cluster.set_status(1, PeerStatus::Degraded);
    let mut has_promised = false;
    cluster.set_filter(move |from, to, message| match message {
        Message::Register { body: RegisterMessage::PreVote { .. }, .. } if from != 3 => {
            Action::Drop
        }
        Message::Register { body: RegisterMessage::Promise { .. }, .. } if from != to => {
            match (from, has_promised) {
                (1, true) => Action::Drop,
                (2 | 4, false) => Action::Delay,
                _ => {
                    has_promised = true;
                    Action::Deliver
                }
            }
        }
        _ => Action::Deliver,
    });
    assert_eq!(cluster.call(3, "get", "").as_deref(), Ok("ab"));
}
