//! The placement with neighbors: few peers, even load and local changes.

use std::collections::BTreeSet;

use cellswarm_membership::{Placement, PlacementMember};
use cellswarm_types::{ReplicaId, ReplicaSet};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::placement::*;

fn list_targets(members: &[PlacementMember], cell_count: u32) -> Vec<ReplicaSet> {
    let placement = Placement::new(members, 5);
    list_cells(cell_count).map(|cell| placement.select_replicas(cell)).collect()
}

fn count_moved_replicas(before: &[ReplicaSet], after: &[ReplicaSet]) -> usize {
    let count_new = |(old, new): (&ReplicaSet, &ReplicaSet)| {
        new.iter().filter(|replica| !old.contains(replica)).count()
    };
    before.iter().zip(after).map(count_new).sum()
}

/// Returns the mean number of replication peers, and the highest number of hosted cells relative
/// to the mean before the failure, while the first `down_count` members are down.
fn measure_hosts(targets: &[ReplicaSet], member_count: usize, down_count: usize) -> (f64, f64) {
    let (mut links, mut host_counts) = (BTreeSet::new(), vec![0; member_count]);
    for target in targets {
        let mut live =
            target.iter().map(|replica| replica.0 as usize).filter(|&index| index >= down_count);
        let host = live.next().unwrap();
        host_counts[host] += member_count;
        links.extend(live.flat_map(|follower| [(host, follower), (follower, host)]));
    }
    let max_load = host_counts.into_iter().max().unwrap() as f64 / targets.len() as f64;
    (links.len() as f64 / (member_count - down_count) as f64, max_load)
}

#[test]
fn members_have_few_peers_before_and_after_a_strip_loss() {
    let targets = list_targets(&create_site(300), 100_000);
    assert!(measure_hosts(&targets, 300, 0).0 <= 6.0);
    let (peer_count, max_load) = measure_hosts(&targets, 300, 25);
    assert!(peer_count < 8.0 && max_load < 1.35, "{peer_count} peers, load {max_load}");
}

#[test]
fn removal_of_a_member_has_local_effects() {
    let members = create_site(300);
    let before = list_targets(&members, 6000);
    let count_moves = |index| {
        let mut remaining = members.clone();
        remaining.remove(index);
        count_moved_replicas(&before, &list_targets(&remaining, 6000))
    };
    // Each of these 20 members holds about 100 replicas.
    assert!((0..300).step_by(15).map(count_moves).sum::<usize>() < 8 * 2000);
}

#[test]
fn replica_load_follows_weight() {
    let mut members = create_site(300);
    for (index, weight) in [(0, 1000), (30, 10), (60, 50), (90, 150), (120, 200)] {
        members[index].weight = weight;
    }
    for (member, load) in members.iter().zip(compute_loads(&members, 100_000)) {
        let ratio = load * 100.0 / f64::from(member.weight);
        assert!(ratio < 1.3 && (member.weight == 100 || ratio > 0.7), "{member:?}: {ratio}");
    }
}

#[test]
fn targets_fit_the_caps_of_random_topologies() {
    for seed in 0..300 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let replica_count = [3, 5, 7][seed as usize % 3];
        let (member_count, domain_count) = (rng.random_range(13..60), rng.random_range(1..12));
        let mut members = create_members(member_count, |_| {
            (rng.random_range(0..domain_count), rng.random_range(0..domain_count))
        });
        members.iter_mut().step_by(3).for_each(|member| member.weight = rng.random_range(1..500));
        let placement = Placement::new(&members, replica_count);
        let tolerance = placement.get_fault_tolerance();
        for mut target in list_cells(100).map(|cell| placement.select_replicas(cell)) {
            assert_eq!(BTreeSet::from_iter(&target).len(), replica_count, "seed {seed}");
            let [power_count, rack_count] = count_max_per_domain(&members, &target);
            assert!(power_count <= tolerance.power.max_replicas_per_domain, "seed {seed}");
            assert!(rack_count <= tolerance.rack.max_replicas_per_domain, "seed {seed}");
            assert_eq!(placement.count_misplaced_members(&target, &[]), 0, "seed {seed}");
            target[1] = ReplicaId(u64::MAX);
            assert_eq!(placement.count_misplaced_members(&target, &[]), 1, "seed {seed}");
        }
    }
}

/// Returns one count for each of 200 failures of a random 5% of the members.
fn count_cells_without_a_majority(targets: &[ReplicaSet], member_count: usize) -> Vec<usize> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    Vec::from_iter((0..200).map(|_| {
        let mut is_down = vec![false; member_count];
        rand::seq::index::sample(&mut rng, member_count, member_count / 20)
            .iter()
            .for_each(|index| is_down[index] = true);
        let is_lost = |target: &&ReplicaSet| {
            target.iter().filter(|replica| is_down[replica.0 as usize]).count() > 2
        };
        targets.iter().filter(is_lost).count()
    }))
}

#[test]
#[should_panic(expected = "known issue: neighbors concentrate the loss of majorities")]
fn known_issue_neighbors_raise_the_worst_loss_of_majorities() {
    let members = create_site(300);
    let placements = [Placement::new(&members, 5), Placement::without_neighbors(&members, 5)];
    let [with_neighbors, without_neighbors] = placements.map(|placement| {
        let targets =
            Vec::from_iter(list_cells(50_000).map(|cell| placement.select_replicas(cell)));
        count_cells_without_a_majority(&targets, members.len()).into_iter().max().unwrap()
    });
    assert!(without_neighbors > 0);
    assert!(
        with_neighbors <= 2 * without_neighbors,
        "known issue: neighbors concentrate the loss of majorities: {with_neighbors} cells instead of {without_neighbors}"
    );
}

#[test]
#[ignore = "prints measurements"]
fn measure_neighbors() {
    let sites = [
        ("24", create_members(26, |index| (index / 2, index)), 2),
        ("120", create_members(130, |index| (index / 10, index / 6)), 10),
        ("300", create_site(325), 25),
        ("1000", create_site(1025), 25),
        ("5 strips", create_members(325, |index| (index / 60 % 5, index)), 25),
        ("uneven", create_members(325, |index| ((index / 25).min(4), index)), 25),
        ("uneven 1000", create_members(1025, |index| ((index / 80).min(4), index)), 25),
    ];
    for (name, grown_members, strip_size) in sites {
        let count = grown_members.len() - strip_size;
        let members = &grown_members[..count];
        let start_time = std::time::Instant::now();
        drop(Placement::new(members, 5));
        let build_time = start_time.elapsed();
        let targets = list_targets(members, 50_000);
        let max_load = compute_loads(members, 50_000).into_iter().fold(0.0, f64::max);
        let moves = [&members[1..], &members[strip_size..], &grown_members]
            .map(|changed| count_moved_replicas(&targets, &list_targets(changed, 50_000)));
        let hosts = [0, strip_size].map(|down_count| measure_hosts(&targets, count, down_count));
        let lost_counts = count_cells_without_a_majority(&targets, count);
        println!(
            "{name}: built in {build_time:.1?}; load {max_load:.2}; peers and host load {hosts:.2?}; \
             moves {moves:?}; cells without a majority: mean {}, max {}",
            lost_counts.iter().sum::<usize>() / 200,
            lost_counts.iter().max().unwrap()
        );
    }
}
