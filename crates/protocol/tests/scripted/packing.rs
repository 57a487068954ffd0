//! Nodes that pack every idle replica.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::*;

use crate::cluster::*;

/// Restarts all nodes so that they pack what they can.
pub fn create_packing_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for index in 0..NODE_COUNT {
        cluster.nodes[index].environment.awake_replica_count = Some(0);
        cluster.restart_node(index);
    }
    cluster
}

/// Node 0 hosts [`CELL`], whose text is "a", and all replicas are packed.
pub fn create_packed_cell() -> ScriptedCluster {
    let mut cluster = create_packing_cluster();
    assert_eq!(cluster.call(9, "append", "a").as_deref(), Ok("a"));
    cluster.run_for(12_000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    cluster
}

pub fn list_awake_nodes(cluster: &ScriptedCluster) -> Vec<usize> {
    let is_awake = |&index: &usize| {
        let statistics = cluster.nodes[index].protocol.get_statistics();
        cluster.nodes[index].is_running
            && statistics.packed_replica_count < statistics.replica_count
    };
    (0..NODE_COUNT).filter(is_awake).collect()
}

fn count_hosted_cells(cluster: &ScriptedCluster, index: usize) -> u64 {
    cluster.nodes[index].protocol.get_statistics().hosted_cell_count
}

fn create_cells(cluster: &mut ScriptedCluster, cell_count: usize) {
    create_cells_with_call(cluster, cell_count, "append", b"a");
}

pub fn create_cells_with_call(
    cluster: &mut ScriptedCluster,
    cell_count: usize,
    method: &str,
    payload: &[u8],
) {
    for first_index in (0..cell_count).step_by(25) {
        let calls = (first_index..first_index + 25)
            .map(|index| create_call(&format!("sensor/rack-{index:06}"), method, payload));
        for handle in Vec::from_iter(calls.map(|call| cluster.submit_request(9, call))) {
            cluster.wait_for_result(handle).unwrap();
        }
        // The directory limits the cells whose creation it has yet to check.
        cluster.run_for(150);
    }
    cluster.run_for(12_000);
}

#[test]
fn followers_stay_packed_and_the_host_keeps_its_ballot() {
    let mut cluster = create_packed_cell();
    let ballot_count = cluster.sum_statistic(|statistics| statistics.ballots_total);
    assert_eq!(count_hosted_cells(&cluster, 0), 2);
    assert_eq!(cluster.call(9, "append", "b").as_deref(), Ok("ab"));
    assert_eq!(cluster.call(9, "get", "").as_deref(), Ok("ab"));
    assert_eq!(list_awake_nodes(&cluster), [0]);
    cluster.run_for(5000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.ballots_total), ballot_count);
    assert!((1..5).all(|index| cluster.get_record(index) == cluster.get_record(0)));
}

#[test]
fn packed_replica_takes_tens_of_bytes() {
    let measure_nodes = |cell_count| {
        let mut cluster = create_packing_cluster();
        create_cells(&mut cluster, cell_count);
        assert_eq!(list_awake_nodes(&cluster), [0; 0]);
        [1, 0].map(|index| {
            let protocol = cluster.nodes.swap_remove(index).protocol;
            -allocation_counter::measure(|| drop(protocol)).bytes_current
        })
    };
    for (fewer, more) in std::iter::zip(measure_nodes(1500), measure_nodes(3000)) {
        let bytes_per_replica = (more - fewer) / 1500;
        assert!(bytes_per_replica < 70, "{bytes_per_replica} bytes");
    }
}

#[test]
fn packed_cells_are_taken_over_repaired_and_handed_back_without_requests() {
    // More than a sweep wakes at a time.
    const CELL_COUNT: usize = 1200;
    let mut cluster = create_packing_cluster();
    create_cells(&mut cluster, CELL_COUNT);
    let all_count = count_hosted_cells(&cluster, 0);
    assert_eq!(all_count, CELL_COUNT as u64 + 1);

    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster.run_for(2000);
    assert_eq!((1..5).map(|index| count_hosted_cells(&cluster, index)).sum::<u64>(), all_count);
    cluster.run_for(8000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0], "a lost member must not keep hosts awake");

    cluster.restart_node(0);
    cluster.set_status(0, PeerStatus::Stable);
    cluster.run_for(30_000);
    assert_eq!(count_hosted_cells(&cluster, 0), all_count);

    cluster.set_target([0, 1, 2, 3, 5]);
    cluster.run_for(30_000);
    assert_eq!(cluster.nodes[5].protocol.get_statistics().replica_count, all_count);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
}

const LARGE_CELL_COUNT: usize = 14_000;

fn create_large_cluster_with_failed_host() -> ScriptedCluster {
    let mut cluster = create_packing_cluster();
    create_cells(&mut cluster, LARGE_CELL_COUNT);
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster
}

#[test]
#[should_panic(expected = "known issue: cells still have no host")]
fn known_issue_failover_of_very_many_cells_is_paced() {
    let mut cluster = create_large_cluster_with_failed_host();
    cluster.run_for(2000);
    let hosted_count = count_hosted_cells(&cluster, 1) as usize;
    assert!(hosted_count >= LARGE_CELL_COUNT, "known issue: cells still have no host");
}

#[test]
fn failover_of_many_cells_wakes_a_bounded_number_of_replicas() {
    let mut cluster = create_large_cluster_with_failed_host();
    let mut max_awake_count = 0;
    for _ in 0..100 {
        cluster.run_for(100);
        for node in &cluster.nodes[1..5] {
            let statistics = node.protocol.get_statistics();
            max_awake_count =
                max_awake_count.max(statistics.replica_count - statistics.packed_replica_count);
        }
    }
    assert_eq!(count_hosted_cells(&cluster, 1), LARGE_CELL_COUNT as u64 + 1);
    let ballot_count = cluster.nodes[2].protocol.get_statistics().ballots_total;
    assert_eq!(ballot_count, 0, "the second successor must leave the cells to the first");
    // A voter may not have packed one wave of 4,096 when the successor starts the next.
    assert!(max_awake_count < 9000, "{max_awake_count} replicas were awake on one node");
}

#[test]
fn timer_fires_after_a_restart_of_all_nodes() {
    let mut cluster = create_packed_cell();
    cluster.call(9, "schedule", "b").unwrap();
    (0..NODE_COUNT).for_each(|index| cluster.restart_node(index));
    cluster.run_for(5000);
    assert_eq!(cluster.get_record(3).unwrap().1[Section::State].get(b"text"), Some(&b"ab!"[..]));
}

pub fn encode_timer(delay_ms: u64) -> Vec<u8> {
    let schedule = TimerSchedule::Delay { delay_ms };
    codec::encode(&("timer", Some(TimerSetting::new("append", "!".into(), schedule))))
}

#[test]
fn host_with_a_distant_timer_is_packed_and_fires_it_on_time() {
    let mut cluster = create_packed_cell();
    let get_text = |cluster: &ScriptedCluster| {
        cluster.get_record(3).unwrap().1[Section::State].get(b"text").unwrap().to_vec()
    };
    let call = create_call(CELL, "set_timer", encode_timer(100_000));
    cluster.execute_request(9, call).unwrap();
    let load_count = cluster.sum_statistic(|statistics| statistics.value_loads_total);
    // The followers' checks wake the host every 30 s.
    cluster.run_for(25_000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    cluster.run_for(25_000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.value_loads_total), load_count);
    // Without those checks, only the host's own schedule wakes it.
    cluster.set_filter(|_, _, message| match get_body(message) {
        Some(RegisterMessage::PreVote { .. } | RegisterMessage::QueryClaim) => Action::Drop,
        _ => Action::Deliver,
    });
    cluster.run_for(49_800);
    assert_eq!(get_text(&cluster), b"a");
    cluster.run_for(400);
    assert_eq!(get_text(&cluster), b"a!");
}

#[test]
fn packed_host_with_a_timer_takes_a_few_hundred_bytes() {
    let [fewer, more] = [500, 1000].map(|cell_count| {
        let mut cluster = create_packing_cluster();
        create_cells_with_call(&mut cluster, cell_count, "set_timer", &encode_timer(86_400_000));
        let protocol = cluster.nodes.swap_remove(0).protocol;
        -allocation_counter::measure(|| drop(protocol)).bytes_current
    });
    let bytes_per_host = (more - fewer) / 500;
    println!("a host takes {bytes_per_host} bytes");
    assert!(bytes_per_host < 300, "{bytes_per_host} bytes");
}

#[test]
fn election_of_other_cells_does_not_cost_a_host_its_cached_values() {
    const HOSTED_COUNT: usize = 100;
    let mut cluster = ScriptedCluster::new();
    cluster.nodes[1].environment.awake_replica_count = Some(HOSTED_COUNT);
    cluster.restart_node(1);
    create_cells(&mut cluster, 600);
    cluster.set_target([1, 0, 2, 3, 4]);
    let write_hosted_cells = |cluster: &mut ScriptedCluster| {
        for index in 0..HOSTED_COUNT {
            cluster
                .execute_request(9, create_call(&format!("bed/{index}"), "append", "a"))
                .unwrap();
        }
        cluster.nodes[1].protocol.get_statistics().value_loads_total
    };
    let load_count = write_hosted_cells(&mut cluster);
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster.run_for(5000);
    assert_eq!(write_hosted_cells(&mut cluster), load_count);
}

#[test]
fn restarted_follower_packs_more_cells_with_timers_than_it_can_check_in_one_interval() {
    const CELL_COUNT: usize = 4000;
    let mut cluster = create_packing_cluster();
    create_cells_with_call(&mut cluster, CELL_COUNT, "set_timer", &encode_timer(86_400_000));
    cluster.restart_node(2);
    // With a tick every 500 ms, the checks of one pass take over 30 s.
    for _ in 0..300 {
        cluster.run_for(20);
        for node in &mut cluster.nodes {
            node.environment.now = node.environment.now + std::time::Duration::from_millis(500);
        }
    }
    let packed_count = cluster.nodes[2].protocol.get_statistics().packed_replica_count;
    assert!(packed_count > CELL_COUNT as u64 / 2, "only {packed_count} replicas are packed");
}

#[test]
fn start_packs_cells_with_timers_and_still_fires_them() {
    const CELL_COUNT: u64 = 1500;
    let mut cluster = create_packing_cluster();
    create_cells_with_call(&mut cluster, CELL_COUNT as usize, "set_timer", &encode_timer(60_000));
    for index in 0..5 {
        cluster.restart_node(index);
        let statistics = cluster.nodes[index].protocol.get_statistics();
        assert!(statistics.packed_replica_count >= CELL_COUNT, "{statistics:?}");
    }
    cluster.run_for(65_000);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.timer_firings_total), CELL_COUNT);
}

#[test]
fn busy_cell_wakes_its_followers() {
    let mut cluster = create_packed_cell();
    for _ in 0..250 {
        cluster.call(0, "append_quietly", "").unwrap();
    }
    assert_eq!(list_awake_nodes(&cluster), [0, 1, 2, 3, 4]);
}

fn get_body(message: &Message) -> Option<&RegisterMessage> {
    if let Message::Register { body, .. } = message { Some(body) } else { None }
}

fn assert_unanswered(cluster: &mut ScriptedCluster, method: &str, ingress: usize) {
    let (_, request_id) = cluster.submit_request(ingress, create_call(CELL, method, ""));
    cluster.run_for(600);
    let result = cluster.nodes[ingress].environment.results.get(&request_id);
    assert!(result.is_none_or(Result::is_err), "a minority has answered");
}

/// The host's retransmission wakes the followers.
fn write_without_syncs() {
    let mut cluster = create_packed_cell();
    (1..5).for_each(|index| cluster.nodes[index].is_syncing = false);
    assert_unanswered(&mut cluster, "append", 0);
}

/// Passes `body` to node 2, and returns its answer.
fn exchange_messages(
    cluster: &mut ScriptedCluster,
    from: usize,
    epoch: Epoch,
    body: RegisterMessage,
) -> RegisterMessage {
    let message = Message::Register { cell: CELL.parse::<CellName>().unwrap().id(), epoch, body };
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[2];
    protocol.handle_message(environment, get_replica(from), &codec::encode(&message));
    environment.synced_count = environment.log.len();
    let position = environment.synced_count as u64;
    protocol.handle_sync(environment, position);
    get_body(&codec::decode(&environment.sent.pop().unwrap().1).unwrap()).unwrap().clone()
}

/// A restart packs the follower with its promise.
fn confirm_after_a_higher_promise() {
    let mut cluster = create_packed_cell();
    let round = cluster.get_record(2).unwrap().0.promised.round;
    exchange_messages(&mut cluster, 1, 0, RegisterMessage::Prepare { round: round + 1 });
    cluster.restart_node(2);
    assert_eq!(cluster.nodes[2].protocol.get_statistics().packed_replica_count, 1);
    let answer =
        exchange_messages(&mut cluster, 0, 0, RegisterMessage::Confirm { round, read_round: 1 });
    assert!(matches!(answer, RegisterMessage::Rejected { .. }), "it has voted");
}

/// Node 4 misses one write.
fn write_after_a_gap() {
    let mut cluster = create_packed_cell();
    cluster.isolate_nodes(&[4]);
    cluster.call(0, "append", "b").unwrap();
    cluster.isolate_nodes(&[]);
    cluster.call(0, "append", "c").unwrap();
    cluster.run_for(1000);
    assert!(cluster.get_record(4) == cluster.get_record(0), "the replicas diverged");
}

/// The ballots of a new epoch start again, so the next one can equal that of a replica that lags.
fn confirm_in_a_later_epoch() {
    let mut cluster = create_packed_cell();
    let round = cluster.get_record(2).unwrap().0.promised.round;
    let answer =
        exchange_messages(&mut cluster, 0, 1, RegisterMessage::Confirm { round, read_round: 1 });
    assert!(matches!(answer, RegisterMessage::NoRecord), "it has voted");
}

/// The confirmations of one read arrive only during a read of the woken host.
fn read_with_late_confirmations() {
    let mut cluster = create_packed_cell();
    let is_confirmation =
        |message: &Message| matches!(get_body(message), Some(RegisterMessage::Confirmed { .. }));
    // The host repeats its first round, so the read still succeeds.
    let mut first_round = None;
    cluster.set_filter(move |_, _, message| match get_body(message) {
        Some(&RegisterMessage::Confirmed { read_round, .. })
            if read_round == *first_round.get_or_insert(read_round) =>
        {
            Action::Delay
        }
        _ => Action::Deliver,
    });
    cluster.call(0, "get", "").unwrap();
    cluster.run_for(5000);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    let mut step_count = 0;
    cluster.set_filter(move |_, _, message| {
        step_count += 1;
        match is_confirmation(message) {
            true if step_count < 20 => Action::Delay,
            true => Action::Deliver,
            false => Action::Drop,
        }
    });
    assert_unanswered(&mut cluster, "get", 0);
}

/// Each scenario with a mutation that makes it fail, and a part of the message.
const SCENARIOS: [(fn(), &str, &str); 6] = [
    (write_without_syncs, "packed_vote_before_sync", "a minority has answered"),
    (write_without_syncs, "wake_forgets_unsynced_accept", "a minority has answered"),
    (confirm_after_a_higher_promise, "packed_vote_ignores_promise", "it has voted"),
    (write_after_a_gap, "packed_accept_ignores_base", "the replicas diverged"),
    (confirm_in_a_later_epoch, "packed_vote_ignores_epoch", "it has voted"),
    (read_with_late_confirmations, "woken_host_repeats_read_rounds", "a minority has answered"),
];

#[test]
fn packed_replicas_vote_only_where_awake_ones_would() {
    SCENARIOS.iter().for_each(|(scenario, ..)| scenario());
}

#[cfg(debug_assertions)]
#[test]
fn each_rule_of_packing_is_necessary() {
    SCENARIOS.into_iter().for_each(assert_caught_mutation);
}
