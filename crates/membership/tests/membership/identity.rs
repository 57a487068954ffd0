//! Names, replica IDs and addresses that change or collide.

use cellswarm_membership::{MembershipError, Profile, ProfileError};
use cellswarm_types::{PeerStatus, ReplicaId};

use crate::network::{Network, SECOND, create_address};

#[test]
fn wiped_node_replaces_its_old_replica_id() {
    // Node 0 is the seed, so after a wipe it knows no peer and must be contacted.
    for (index, address_number, timeout) in
        [(3, 3, SECOND), (3, 500, 2 * SECOND), (0, 0, 5 * SECOND)]
    {
        let mut network = Network::new_converged(10, 1);
        let old_replica = network.get_replica(index);
        network.kill_node(index);
        network.wipe_disk(index);
        network.nodes[index].settings.profile.node_address = create_address(address_number);
        network.start_node(index);
        network.wait_for_status(timeout, index, PeerStatus::Starting);
        for view in network.list_views() {
            assert_eq!(view.get_peer_status(old_replica), PeerStatus::Unknown);
            assert_eq!(
                view.get_member(network.get_replica(index)).unwrap().retired_replicas,
                [old_replica]
            );
        }
    }
}

#[test]
fn duplicate_name_fails_without_affecting_the_original() {
    // The duplicate joins through node 0, which in the second case is the original.
    for index in [3, 0] {
        for seed in 0..10 {
            let mut network = Network::new_converged(10, seed);
            let (name, versions) = (format!("node-{index}"), network.list_placement_versions());
            let duplicate_index = network.add_node(&name);
            let [original, duplicate] =
                [index, duplicate_index].map(|index| network.get_replica(index));
            network.assert_invariant(10 * SECOND, |view| {
                view.get_local_member().profile.replica == duplicate
                    || view.get_peer_status(original) == PeerStatus::Stable
            });
            let expected = MembershipError::DuplicateName { name, address: create_address(index) };
            assert_eq!(network.get_view(duplicate_index).get_fatal_error(), Some(&expected));
            assert_eq!(network.list_placement_versions(), versions);
        }
    }
}

#[test]
fn exactly_one_of_two_simultaneous_duplicates_fails() {
    for seed in 0..30 {
        let mut network = Network::new(10, seed);
        network.add_node("node-3");
        network.run_for(5 * SECOND);
        assert_eq!(network.list_views().count(), 10, "seed {seed}");
        network.wait_until_converged(5 * SECOND);
    }
}

#[test]
fn replaced_node_fails_when_it_returns() {
    let mut network = Network::new_converged(10, 2);
    network.kill_node(3);
    let replacement_index = network.add_node("node-3");
    network.wait_for_status(10 * SECOND, replacement_index, PeerStatus::Stable);
    let versions = network.list_placement_versions();
    network.start_node(3);
    network.run_for(5 * SECOND);
    assert!(matches!(
        network.get_view(3).get_fatal_error(),
        Some(MembershipError::DuplicateName { .. })
    ));
    assert_eq!(network.list_placement_versions(), versions);
}

/// Returns a network in which node 3 and its successor are down, and the successor's index.
fn create_network_with_stopped_successor(seed: u64) -> (Network, usize) {
    let mut network = Network::new_converged(10, seed);
    network.kill_node(3);
    let successor_index = network.add_node("node-3");
    network.wait_for_status(10 * SECOND, successor_index, PeerStatus::Stable);
    network.kill_node(successor_index);
    (network, successor_index)
}

#[test]
fn replaced_node_leaves_the_name_to_its_stopped_successor() {
    for (seed, delay) in (0..).zip([SECOND / 4, SECOND / 2, SECOND, 10 * SECOND]) {
        let (mut network, successor_index) = create_network_with_stopped_successor(seed);
        network.start_node(3);
        network.run_for(delay);
        let holder = network.get_view(0).get_member_by_name("node-3").unwrap().profile.replica;
        assert_eq!(holder, network.get_replica(successor_index));
        network.start_node(successor_index);
        network.run_for(5 * SECOND);
        assert!(network.get_view(3).get_fatal_error().is_some(), "delay {delay:?}");
        network.wait_for_status(20 * SECOND, successor_index, PeerStatus::Stable);
    }
}

#[test]
fn replaced_node_returns_under_another_name_or_at_the_address_of_its_successor() {
    for is_renamed in [false, true] {
        let (mut network, successor_index) = create_network_with_stopped_successor(1);
        let profile = &mut network.nodes[3].settings.profile;
        match is_renamed {
            true => profile.name = "renamed".into(),
            false => profile.node_address = create_address(successor_index),
        }
        network.start_node(3);
        network.wait_for_status(10 * SECOND, 3, PeerStatus::Stable);
    }
}

#[test]
fn replaced_node_returns_after_the_eviction_of_its_successor() {
    let (mut network, _) = create_network_with_stopped_successor(1);
    network.run_for(network.nodes[3].settings.grace_period + 5 * SECOND);
    network.start_node(3);
    network.wait_for_status(10 * SECOND, 3, PeerStatus::Stable);
}

#[test]
fn replaced_node_returns_to_a_swarm_without_a_majority() {
    // In the second case, node 3 completes the majority.
    for first_index in [4, 6] {
        let (mut network, _) = create_network_with_stopped_successor(1);
        (first_index..10).for_each(|index| network.kill_node(index));
        network.run_for(10 * SECOND);
        network.start_node(3);
        network.wait_for_status(15 * SECOND, 3, PeerStatus::Stable);
    }
}

#[test]
#[should_panic(expected = "known issue: the replaced node took its name back")]
fn known_issue_replaced_node_takes_the_name_if_it_returns_early_from_a_blackout() {
    let (mut network, successor_index) = create_network_with_stopped_successor(1);
    (4..10).for_each(|index| network.kill_node(index));
    network.run_for(10 * SECOND);
    network.start_node(3);
    network.run_for(10 * SECOND);
    (4..10).for_each(|index| network.start_node(index));
    network.run_for(10 * SECOND);
    network.start_node(successor_index);
    network.run_for(10 * SECOND);
    let error = network.get_view(successor_index).get_fatal_error();
    assert_eq!(error, None, "known issue: the replaced node took its name back");
}

#[test]
fn running_successor_keeps_the_name_that_a_replaced_node_took_in_a_minority() {
    for seed in 0..5 {
        let mut network = Network::new_converged(10, seed);
        network.kill_node(3);
        let successor_index = network.add_node("node-3");
        network.wait_for_status(10 * SECOND, successor_index, PeerStatus::Stable);
        network.run_for(10 * SECOND);
        network.is_link_up = |from, to| (from <= 3) == (to <= 3);
        network.run_for(10 * SECOND);
        network.start_node(3);
        network.run_for(20 * SECOND);
        network.is_link_up = |_, _| true;
        network.wait_for_status(30 * SECOND, successor_index, PeerStatus::Stable);
        network.run_for(10 * SECOND);
        assert!(network.get_view(3).get_fatal_error().is_some(), "seed {seed}");
        assert_eq!(network.get_view(successor_index).get_fatal_error(), None, "seed {seed}");
    }
}

#[test]
fn holder_that_was_cut_off_takes_its_name_back_from_a_duplicate() {
    let mut network = Network::new_converged(10, 2);
    network.is_link_up = |from, to| from != 3 && to != 3;
    let duplicate_index = network.add_node("node-3");
    network.run_for(10 * SECOND);
    network.is_link_up = |_, _| true;
    network.wait_for_status(20 * SECOND, 3, PeerStatus::Stable);
    assert!(network.get_view(duplicate_index).get_fatal_error().is_some());
}

#[test]
#[should_panic(expected = "known issue: two running nodes have one name")]
fn known_issue_duplicate_name_is_accepted_while_its_holder_is_cut_off() {
    let mut network = Network::new_converged(10, 2);
    network.is_link_up = |from, to| from != 3 && to != 3;
    let duplicate_index = network.add_node("node-3");
    network.run_for(10 * SECOND);
    let has_failed = network.get_view(duplicate_index).get_fatal_error().is_some();
    assert!(has_failed, "known issue: two running nodes have one name");
}

#[test]
fn tables_stay_bounded_through_1000_restarts_with_new_addresses() {
    let mut network = Network::new_converged(7, 3);
    for restart_index in 0..1000 {
        network.kill_node(3);
        if restart_index % 10 == 0 {
            network.wipe_disk(3);
        }
        let profile = &mut network.nodes[3].settings.profile;
        profile.node_address = create_address(100 + restart_index);
        profile.rack = Some(format!("rack-{restart_index}"));
        network.start_node(3);
        network.run_for(SECOND / 2 * (1 + restart_index as u32 % 7));
    }
    network.wait_until_converged(3 * SECOND);
    for view in network.list_views() {
        assert_eq!(view.list_members().count(), 7);
        assert_eq!(view.get_member_by_name("node-3").unwrap().retired_replicas.len(), 4);
    }
}

#[test]
fn rejoins_with_a_new_name_and_a_lower_boot_count() {
    let mut network = Network::new_converged(7, 4);
    for (name, boot_count) in [("node-3", 50), ("renamed", 0)] {
        network.kill_node(3);
        let node = &mut network.nodes[3];
        (node.settings.profile.name, node.settings.boot_count, node.snapshot) =
            (name.into(), boot_count, None);
        network.start_node(3);
        network.run_for(SECOND);
        network.wait_until_converged(2 * SECOND);
    }
    assert!(network.list_views().all(|view| view.get_member_by_name("node-3").is_none()));
}

#[test]
fn rejects_invalid_profiles() {
    let valid = Profile::new("node-1", ReplicaId(1), create_address(1));
    for name in ["", "node\r", " node", &"n".repeat(65)] {
        let result = Profile { name: name.into(), ..valid.clone() }.validate();
        assert!(matches!(result, Err(ProfileError::InvalidText { field: "node name", .. })));
    }
    assert!(Profile { power: Some(String::new()), ..valid.clone() }.validate().is_err());
    assert_eq!(Profile { weight: 0, ..valid }.validate(), Err(ProfileError::InvalidWeight(0)));
}
