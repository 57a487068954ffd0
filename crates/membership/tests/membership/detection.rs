//! Failure detection, false suspicions and the spread of the gossiped counters.

use std::time::Duration;

use cellswarm_types::{DegradationCause, PeerStatus};

use crate::network::{Network, SECOND};

/// Kills nodes `1..=count`, and returns the time until all are `Down` on every other node.
pub fn measure_detection(network: &mut Network, count: usize, timeout: Duration) -> Duration {
    let replicas: Vec<_> = (1..=count).map(|index| network.get_replica(index)).collect();
    (1..=count).for_each(|index| network.kill_node(index));
    network.wait_until(timeout, |view| {
        replicas.iter().all(|&replica| view.get_peer_status(replica) == PeerStatus::Down)
    })
}

#[test]
fn detects_25_of_300_failures_within_three_seconds() {
    measure_detection(&mut Network::new_converged(300, 1), 25, 3 * SECOND);
}

#[test]
fn detects_failures_in_small_swarms_within_three_seconds() {
    for (node_count, failure_count) in [(2, 1), (3, 1), (3, 2), (5, 2), (7, 2), (30, 5)] {
        for seed in 0..20 {
            measure_detection(
                &mut Network::new_converged(node_count, seed),
                failure_count,
                3 * SECOND,
            );
        }
    }
}

#[test]
fn suspects_no_live_node_at_five_percent_loss() {
    let mut network = Network::new_converged(30, 2);
    network.loss_probability = 0.05;
    network.run_for(600 * SECOND);
    assert_eq!(network.sum_statistic(|statistics| statistics.suspicion_count), 0);
}

#[test]
fn probes_through_relays_when_one_link_is_down() {
    let mut network = Network::new_converged(3, 3);
    network.is_link_up = |from, to| from + to != 1;
    network.assert_invariant(30 * SECOND, |view| view.list_live_peers().len() == 2);
}

#[test]
fn node_with_one_way_link_spreads_no_suspicion() {
    let filters: [fn(usize, usize) -> bool; 2] = [|from, _| from != 4, |_, to| to != 4];
    for filter in filters {
        let mut network = Network::new_converged(20, 4);
        let faulty = network.get_replica(4);
        let healthy = network.get_view(4).list_live_peers();
        network.is_link_up = filter;
        network.assert_invariant(30 * SECOND, |view| {
            view.get_local_member().profile.replica == faulty
                || healthy.iter().all(|&peer| view.get_peer_status(peer) == PeerStatus::Stable)
        });
        assert_eq!(network.get_view(0).get_peer_status(faulty), PeerStatus::Down);
    }
}

#[test]
fn paused_node_refutes_and_suspects_nobody() {
    let mut network = Network::new_converged(20, 5);
    network.nodes[3].resume_time = network.now + 30 * SECOND;
    network.run_for(29 * SECOND);
    assert_eq!(network.get_view(0).get_peer_status(network.get_replica(3)), PeerStatus::Down);
    network.wait_until_converged(3 * SECOND);
    assert_eq!(network.get_view(0).get_peer_status(network.get_replica(3)), PeerStatus::Starting);
    assert_eq!(network.get_view(3).get_statistics().suspicion_count, 0);
}

#[test]
fn hint_starts_a_probe_at_once() {
    for seed in 0..10 {
        let mut network = Network::new_converged(30, seed);
        let replica = network.get_replica(1);
        network.kill_node(1);
        network.apply_input(0, |membership| membership.report_unresponsive(replica));
        network.run_for(SECOND);
        assert_eq!(network.get_view(0).get_peer_status(replica), PeerStatus::Down);
    }
}

#[test]
fn hints_are_rate_limited() {
    let mut network = Network::new_converged(30, 6);
    let peers = network.get_view(0).list_live_peers();
    let initial_count = network.get_view(0).get_statistics().sent_message_count;
    for _ in 0..1000 {
        network.apply_input(0, |membership| {
            peers.iter().for_each(|&peer| membership.report_unresponsive(peer))
        });
        network.run_for(SECOND / 100);
    }
    let message_count = network.get_view(0).get_statistics().sent_message_count - initial_count;
    assert!(message_count < 200, "{message_count} messages in 10 s");
}

#[test]
fn leaving_node_is_down_before_any_probe_fails() {
    let mut network = Network::new_converged(30, 7);
    network.apply_input(5, |membership| membership.announce_leave());
    network.wait_for_status(SECOND / 2, 5, PeerStatus::Down);
    assert_eq!(network.get_view(0).list_placement_members().len(), 30);
}

#[test]
fn spreads_catalog_version_and_swarm_time() {
    let mut network = Network::new_converged(100, 8);
    network.apply_input(7, |membership| membership.raise_catalog_version(9));
    network.apply_input(8, |membership| membership.raise_catalog_version(4));
    network.wait_until(SECOND / 2, |view| view.get_catalog_version() == 9);
    let time = network.get_view(0).get_swarm_time() + 60_000;
    network.run_for(SECOND);
    network.apply_input(9, |membership| membership.raise_swarm_time(time));
    network.wait_until(SECOND / 2, |view| view.get_swarm_time() == time);
}

#[test]
fn packet_from_a_down_member_makes_it_refute_at_once() {
    let mut network = Network::new_converged(30, 6);
    let replica = network.get_replica(1);
    network.is_link_up = |from, to| from % 2 == to % 2;
    network.run_for(10 * SECOND);
    // Over one link, the periodic attempts would take many seconds.
    network.is_link_up = |from, to| from % 2 == to % 2 || from + to == 1;
    let now = network.now;
    network.apply_input(0, |membership| membership.report_packet(now, replica));
    network.run_for(SECOND / 20);
    assert!(network.get_view(0).get_peer_status(replica).is_alive());
}

#[test]
fn three_way_partition_of_300_nodes_heals_with_little_traffic() {
    let mut network = Network::new_converged(300, 7);
    network.is_link_up = |from, to| from % 3 == to % 3;
    network.run_for(10 * SECOND);
    network.is_link_up = |_, _| true;
    let count_bytes =
        |network: &Network| network.sum_statistic(|statistics| statistics.sent_byte_count) / 300;
    let initial_count = count_bytes(&network);
    let duration = network.wait_until_converged(2 * SECOND);
    network.run_for(5 * SECOND);
    let byte_count = count_bytes(&network) - initial_count;
    println!("converged in {duration:?}, with {byte_count} bytes per node");
    assert!(byte_count < 150_000);
}

/// A degraded node declares no peer down, so a healthy one must monitor its successors.
#[test]
fn detects_the_failure_of_a_member_with_degraded_predecessors() {
    for (node_count, degraded_count) in [(7, 2), (30, 2), (30, 5)] {
        for seed in 0..5 {
            let mut network = Network::new_converged(node_count, seed);
            let mut ring = Vec::from_iter(0..node_count);
            ring.sort_by_key(|&index| network.get_replica(index));
            for &index in &ring[..degraded_count] {
                network.apply_input(index, |membership| {
                    membership.set_degradation(Some(DegradationCause::SlowDisk), SECOND)
                });
            }
            network.wait_until(3 * SECOND, |view| view.count_degraded() == degraded_count);
            network.kill_node(ring[degraded_count]);
            network.wait_for_status(3 * SECOND, ring[degraded_count], PeerStatus::Down);
        }
    }
}
