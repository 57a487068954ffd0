//! Joins, restarts, partitions, modes, eviction and deletion.

use cellswarm_membership::{Liveness, Membership, MembershipError, Mode};
use cellswarm_types::{CellId, PeerStatus};

use crate::network::{GRACE_PERIOD, Network, SECOND};

const MONTH_MS: u64 = 30 * 24 * 3600 * 1000;

fn has_placement_size(member_count: usize) -> impl Fn(&Membership) -> bool {
    move |view| view.list_placement_members().len() == member_count
}

#[test]
fn joins_through_a_seed_that_starts_late() {
    let mut network = Network::new(30, 1);
    network.kill_node(0);
    network.assert_invariant(20 * SECOND, |view| !view.has_synchronized());
    network.start_node(0);
    network.wait_until_converged(3 * SECOND);
    network.wait_until(2 * SECOND, Membership::has_synchronized);
    let expected = network.get_view(0).select_replicas(CellId(1));
    assert!(network.list_views().all(|view| view.select_replicas(CellId(1)) == expected));
}

#[test]
fn restart_changes_neither_placement_nor_snapshot() {
    let mut network = Network::new_converged(10, 2);
    let get_versions =
        |view: &Membership| (view.get_placement_version(), view.get_snapshot_version());
    let versions = get_versions(network.get_view(0));
    network.apply_input(3, |membership| membership.set_mode(Mode::Draining));
    network.wait_for_status(SECOND, 3, PeerStatus::Draining);
    network.kill_node(3);
    network.run_for(GRACE_PERIOD / 2);
    network.start_node(3);
    network.wait_for_status(SECOND, 3, PeerStatus::Starting);
    assert!(network.wait_for_status(6 * SECOND, 3, PeerStatus::Stable) > 4 * SECOND);
    assert_eq!(get_versions(network.get_view(0)), versions);
}

#[test]
fn crash_loop_extends_the_starting_period() {
    let mut network = Network::new_converged(10, 3);
    let mut restart_and_get_status = |uptime| {
        network.kill_node(3);
        network.start_node(3);
        network.run_for(uptime);
        network.get_view(0).get_peer_status(network.get_replica(3))
    };
    assert_eq!(restart_and_get_status(8 * SECOND), PeerStatus::Stable);
    for _ in 0..10 {
        assert_eq!(restart_and_get_status(8 * SECOND), PeerStatus::Starting);
    }
    assert_eq!(restart_and_get_status(400 * SECOND), PeerStatus::Stable);
    assert_eq!(restart_and_get_status(8 * SECOND), PeerStatus::Stable);
}

#[test]
fn evicts_after_the_grace_period_and_readmits() {
    let mut network = Network::new_converged(10, 4);
    network.kill_node(3);
    network.assert_invariant(GRACE_PERIOD, has_placement_size(10));
    network.wait_until(4 * SECOND, has_placement_size(9));
    let replica = network.get_replica(3);
    let is_selected =
        |view: &Membership| (0..100).any(|id| view.select_replicas(CellId(id)).contains(&replica));
    assert!(!network.list_views().any(is_selected));
    network.start_node(3);
    network.wait_until(2 * SECOND, is_selected);
}

#[test]
#[should_panic(expected = "known issue: no member is evicted")]
fn known_issue_lost_majority_is_never_evicted() {
    let mut network = Network::new_converged(14, 4);
    (6..14).for_each(|index| network.kill_node(index));
    network.assert_invariant(6 * GRACE_PERIOD, has_placement_size(14));
    network.run_for(10 * SECOND);
    assert!(
        network.find_violation(&has_placement_size(6)).is_none(),
        "known issue: no member is evicted"
    );
}

#[test]
fn evicted_member_completes_a_target_that_would_be_short() {
    let mut network = Network::new_converged(5, 5);
    network.kill_node(3);
    network.run_for(2 * GRACE_PERIOD);
    let replica = network.get_replica(3);
    assert_eq!(network.get_view(0).get_member(replica).unwrap().liveness, Liveness::Evicted);
    assert!(network.get_view(0).select_replicas(CellId(1)).contains(&replica));
    network.add_node("replacement");
    network.wait_until(2 * SECOND, |view| !view.select_replicas(CellId(1)).contains(&replica));
}

#[test]
fn isolated_node_keeps_its_placement_and_returns_without_flaps() {
    let mut network = Network::new_converged(30, 6);
    let initial_versions = network.list_placement_versions();
    network.is_link_up = |from, to| from != 29 && to != 29;
    network.run_for(3 * GRACE_PERIOD);
    network.is_link_up = |_, _| true;
    network.wait_until_converged(3 * SECOND);
    network.run_for(2 * GRACE_PERIOD);
    // The other nodes evict and readmit the isolated node.
    let expected: Vec<_> =
        (0..30).map(|index| initial_versions[index] + if index == 29 { 0 } else { 2 }).collect();
    assert_eq!(network.list_placement_versions(), expected);
}

#[test]
fn healing_a_partition_marks_no_reachable_node_down() {
    for seed in 0..10 {
        let mut network = Network::new_converged(30, seed);
        let replicas: Vec<_> = (0..30).map(|index| network.get_replica(index)).collect();
        network.is_link_up = |from, to| (from < 10) == (to < 10);
        network.run_for(2 * GRACE_PERIOD);
        assert!(
            has_placement_size(30)(network.get_view(0))
                && has_placement_size(20)(network.get_view(10))
        );
        let minority_versions = network.list_placement_versions()[..10].to_vec();
        network.is_link_up = |_, _| true;
        network.assert_invariant(4 * SECOND, |view| {
            let (minority, majority) = replicas.split_at(10);
            let side = if minority.contains(&view.get_local_member().profile.replica) {
                minority
            } else {
                majority
            };
            side.iter().all(|&replica| view.get_peer_status(replica) == PeerStatus::Stable)
        });
        network.wait_until_converged(SECOND);
        assert_eq!(network.list_placement_versions()[..10], minority_versions);
    }
}

#[test]
fn heals_a_partition_that_outlasts_every_timeout() {
    let mut network = Network::new_converged(16, 7);
    network.kill_node(0); // The only join address.
    network.is_link_up = |from, to| (from < 6) == (to < 6);
    network.run_for(2 * GRACE_PERIOD);
    network.swarm_time_offset += MONTH_MS;
    network.run_for(SECOND);
    let count_members = |index| network.get_view(index).list_members().count();
    assert!((1..6).all(|index| count_members(index) == 16));
    assert!((6..16).all(|index| count_members(index) == 10));
    network.is_link_up = |_, _| true;
    network.wait_until_converged(5 * SECOND);
    network.wait_until(15 * SECOND, has_placement_size(15));
}

#[test]
fn heals_a_partition_whose_sides_have_deleted_each_other() {
    let mut network = Network::new_converged(16, 7);
    network.is_link_up = |from, to| (6..16).contains(&from) == (6..16).contains(&to);
    // The new members make the smaller side a majority too.
    for index in 16..26 {
        network.add_node(&format!("node-{index}"));
    }
    network.run_for(15 * SECOND);
    network.kill_node(0); // The only join address.
    network.run_for(2 * GRACE_PERIOD);
    network.swarm_time_offset += MONTH_MS;
    network.run_for(SECOND);
    assert_eq!([1, 6].map(|index| network.get_view(index).list_members().count()), [15, 10]);
    network.is_link_up = |_, _| true;
    network.wait_until_converged(5 * SECOND);
}

#[test]
fn minority_keeps_its_members_beyond_the_retention() {
    let mut network = Network::new_converged(16, 7);
    network.is_link_up = |from, to| from % 3 == to % 3;
    network.run_for(2 * GRACE_PERIOD);
    network.swarm_time_offset += MONTH_MS;
    network.assert_invariant(15 * SECOND, has_placement_size(16));

    network.kill_node(3);
    network.kill_node(6);
    network.wipe_disk(6);
    network.start_node(3);
    network.start_node(6);
    network.wait_until(10 * SECOND, has_placement_size(16));
    network.assert_invariant(15 * SECOND, has_placement_size(16));

    network.is_link_up = |_, _| true;
    network.wait_until_converged(5 * SECOND);
}

#[test]
fn returning_node_deletes_the_members_that_the_swarm_has_deleted() {
    let mut network = Network::new_converged(12, 7);
    network.is_link_up = |from, to| (from == 1) == (to == 1);
    for index in 4..12 {
        network.kill_node(index);
        network.run_for(2 * GRACE_PERIOD);
    }
    network.swarm_time_offset += MONTH_MS;
    network.run_for(15 * SECOND);
    assert_eq!([0, 1].map(|index| network.get_view(index).list_members().count()), [3, 12]);
    network.is_link_up = |_, _| true;
    network.wait_until(30 * SECOND, |view| view.list_members().count() == 4);
}

#[test]
fn site_restart_in_any_order_keeps_placement() {
    let mut network = Network::new_converged(30, 8);
    (0..30).for_each(|index| network.kill_node(index));
    (20..30).for_each(|index| network.start_node(index));
    network.assert_invariant(2 * GRACE_PERIOD, has_placement_size(30));
    (2..20).for_each(|index| network.start_node(index)); // The seed and one more never return.
    let versions = network.list_placement_versions();
    network.wait_until_converged(3 * SECOND);
    network.run_for(GRACE_PERIOD - 5 * SECOND);
    assert_eq!(network.list_placement_versions(), versions);
    network.wait_until(10 * SECOND, has_placement_size(28));
}

#[test]
fn stale_tables_do_not_reintroduce_a_deleted_member() {
    let mut network = Network::new_converged(7, 9);
    let suspension = 4000 * SECOND;
    network.kill_node(1);
    network.nodes[2].resume_time = network.now + suspension;
    network.kill_node(3);
    network.run_for(suspension / 2);
    network.swarm_time_offset += MONTH_MS;
    network.run_for(suspension / 2 - SECOND);
    network.start_node(1);
    let [restarted, suspended, deleted] = [1, 2, 3].map(|index| network.get_replica(index));
    network.assert_invariant(15 * SECOND, |view| {
        [restarted, suspended].contains(&view.get_local_member().profile.replica)
            || view.get_member(deleted).is_none()
    });
    network.wait_until_converged(SECOND);
    assert!(network.list_views().all(|view| view.get_member(deleted).is_none()));
}

#[test]
fn decommissioning_leaves_placement_and_survives_a_restart() {
    let mut network = Network::new_converged(10, 10);
    network.apply_input(3, |membership| membership.set_mode(Mode::Decommissioning));
    network.wait_until(SECOND, has_placement_size(9));
    network.kill_node(3);
    network.start_node(3);
    network.assert_invariant(10 * SECOND, has_placement_size(9));
    network.wait_for_status(SECOND, 3, PeerStatus::Draining);
}

#[test]
fn removed_replica_is_refused_permanently() {
    let mut network = Network::new_converged(10, 11);
    let replica = network.get_replica(3);
    network.kill_node(3);
    network.apply_input(5, |membership| membership.remove_member(replica));
    network.wait_for_status(SECOND, 3, PeerStatus::Unknown);
    assert!(network.list_views().all(has_placement_size(9)));
    network.swarm_time_offset += MONTH_MS;
    network.wait_until(15 * SECOND, |view| view.get_member(replica).is_none());

    network.start_node(3);
    network.run_for(2 * SECOND);
    let expected = MembershipError::Removed { name: "node-3".into(), replica };
    assert_eq!(network.get_view(3).get_fatal_error(), Some(&expected));

    network.kill_node(3);
    network.wipe_disk(3);
    network.start_node(3);
    network.wait_until_converged(3 * SECOND);
    network.wait_until(3 * SECOND, |view| view.is_removed(replica));
}

#[test]
fn running_node_learns_of_its_removal() {
    for requester_index in [3, 5] {
        let mut network = Network::new_converged(10, 12);
        let replica = network.get_replica(3);
        network.apply_input(requester_index, |membership| membership.remove_member(replica));
        network.wait_until(2 * SECOND, |view| view.is_removed(replica));
        assert!(matches!(
            network.get_view(3).get_fatal_error(),
            Some(MembershipError::Removed { .. })
        ));
    }
}

#[test]
fn number_of_domain_replicas_survives_a_restart_unless_the_power_label_changes() {
    let mut network = Network::new_converged(5, 1);
    let replica = network.get_replica(1);
    let has_count = |count| {
        move |view: &Membership| view.get_member(replica).unwrap().max_domain_replicas == count
    };
    network.apply_input(1, |membership| membership.set_domain_replica_count(3));
    for (label, expected_count) in [("STRIP-1", 3), ("strip-2", u8::MAX)] {
        network.kill_node(1);
        network.nodes[1].settings.profile.power = Some(label.into());
        network.start_node(1);
        network.wait_until_converged(5 * SECOND);
        assert_eq!(network.find_violation(&has_count(expected_count)), None);
    }
}
