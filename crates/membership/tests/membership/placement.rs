//! Spread, balance, stability and determinism of placement. Replica IDs equal member indices.

use std::collections::BTreeSet;

use cellswarm_membership::{DEFAULT_WEIGHT, Placement, PlacementMember};
use cellswarm_types::{CellId, CellName, ReplicaId, codec};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

/// `get_domains` maps a member index to its power domain and rack.
pub fn create_members(
    count: usize,
    mut get_domains: impl FnMut(usize) -> (usize, usize),
) -> Vec<PlacementMember> {
    let create_member = |index| {
        let (power, rack) = get_domains(index);
        PlacementMember {
            name: format!("node-{index}"),
            replica: ReplicaId(index as u64),
            power: Some(format!("strip-{power}")),
            rack: Some(format!("rack-{rack}")),
            weight: DEFAULT_WEIGHT,
        }
    };
    (0..count).map(create_member).collect()
}

/// Power strips of 25 and racks of 15.
pub fn create_site(count: usize) -> Vec<PlacementMember> {
    create_members(count, |index| (index / 25, index / 15))
}

/// One power domain of 200 members and four of 25.
pub fn create_uneven_site() -> Vec<PlacementMember> {
    create_members(300, |index| ((index / 25).min(4), index))
}

pub fn list_cells(count: u32) -> impl Iterator<Item = CellId> {
    (0..count).map(|index| CellName::new_directory(index).id())
}

/// Returns each member's number of replicas, relative to the mean.
pub fn compute_loads(members: &[PlacementMember], cell_count: u32) -> Vec<f64> {
    let placement = Placement::new(members, 5);
    let mut loads = vec![0.0; members.len()];
    for replica in list_cells(cell_count).flat_map(|cell| placement.select_replicas(cell)) {
        loads[replica.0 as usize] += members.len() as f64 / f64::from(5 * cell_count);
    }
    loads
}

/// Returns the highest number of `replicas` in one power domain, and in one rack.
pub fn count_max_per_domain(members: &[PlacementMember], replicas: &[ReplicaId]) -> [usize; 2] {
    let labels: Vec<_> = replicas
        .iter()
        .map(|replica| &members[replica.0 as usize])
        .map(|member| [&member.power, &member.rack])
        .collect();
    [0, 1].map(|kind| {
        let counts = labels
            .iter()
            .map(|label| labels.iter().filter(|other| other[kind] == label[kind]).count());
        counts.max().unwrap()
    })
}

/// A change of these values changes the disk format: see the invariant of the placement module.
#[test]
fn matches_golden_values() {
    let mut weighted = create_site(300);
    weighted.iter_mut().zip(1..).for_each(|(member, number)| member.weight = 33 * number);
    let crossed = create_members(9, |index| (index % 5, index / 2));
    let digests = [create_site(300), weighted, create_uneven_site(), crossed].map(|members| {
        let placement = Placement::without_neighbors(&members, 5);
        let targets: Vec<_> =
            list_cells(1000).map(|cell| placement.select_replicas(cell)).collect();
        xxh3_64(&codec::encode(&targets))
    });
    assert_eq!(
        digests,
        [0xfdc6_cb78_4ed4_5b0f, 0x33e_3faf_f21e_ad6d, 0xe2b0_a014_d4b5_3137, 0x836_75e8_d242_e9e2]
    );
}

#[test]
fn site_survives_two_domains_with_even_load() {
    let members = create_site(300);
    let placement = Placement::new(&members, 5);
    for cell in list_cells(10_000) {
        let target = placement.select_replicas(cell);
        assert_eq!((target.len(), count_max_per_domain(&members, &target)), (5, [1, 1]));
    }
    let tolerance = placement.get_fault_tolerance();
    assert_eq!(
        [tolerance.power.tolerated_failure_count, tolerance.rack.tolerated_failure_count],
        [2, 2]
    );
    assert!(compute_loads(&members, 50_000).iter().all(|load| (0.85..1.15).contains(load)));
}

#[test]
fn depends_on_names_and_not_on_order_or_replica_ids() {
    let mut members = create_uneven_site();
    let original = Placement::new(&members, 5);
    members.reverse();
    members.iter_mut().for_each(|member| member.replica.0 ^= u64::MAX);
    let changed = Placement::new(&members, 5);
    for cell in list_cells(1000) {
        let restored =
            changed.select_replicas(cell).into_iter().map(|replica| ReplicaId(!replica.0));
        assert!(restored.eq(original.select_replicas(cell)));
    }
}

#[test]
fn removing_a_member_moves_only_its_cells_without_neighbors() {
    let members = create_site(300);
    let [before, after] =
        [&members[..], &members[1..]].map(|members| Placement::without_neighbors(members, 5));
    for cell in list_cells(10_000) {
        let target = before.select_replicas(cell);
        assert_eq!(target != after.select_replicas(cell), target.contains(&ReplicaId(0)));
    }
}

#[test]
fn first_rank_is_proportional_to_weight() {
    let mut members = create_members(4, |index| (index, index));
    members.iter_mut().zip(1..).for_each(|(member, number)| member.weight = 50 * number);
    let placement = Placement::new(&members, 3);
    let mut host_counts = [0_u32; 4];
    list_cells(100_000)
        .for_each(|cell| host_counts[placement.select_replicas(cell)[0].0 as usize] += 1);
    assert_eq!(host_counts.map(|count| (count + 500) / 1000), [10, 20, 30, 40]);
}

#[test]
fn large_domain_takes_more_replicas_but_no_majority() {
    let members = create_uneven_site();
    let power = Placement::new(&members, 5).get_fault_tolerance().power;
    assert_eq!((power.max_replicas_per_domain, power.tolerated_failure_count), (2, 1));
    // With one replica per domain, the small domains would have 2.4 times the mean load.
    assert!(compute_loads(&members, 20_000).iter().all(|&load| load < 2.1));
}

#[test]
fn unlabeled_members_get_even_load_and_no_guarantee() {
    let mut members = create_site(300);
    members[..150].iter_mut().for_each(|member| (member.power, member.rack) = (None, None));
    let tolerance = Placement::new(&members, 5).get_fault_tolerance();
    assert_eq!(
        (tolerance.power.unlabeled_member_count, tolerance.power.tolerated_failure_count),
        (150, 0)
    );
    assert_eq!(tolerance.tolerated_node_failure_count, 2);
    assert!(compute_loads(&members, 50_000).iter().all(|load| (0.75..1.25).contains(load)));
}

#[test]
fn too_few_members_give_a_short_target() {
    for count in 0..4 {
        let placement = Placement::new(&create_site(count), 5);
        assert_eq!(placement.select_replicas(CellId(1)).len(), count);
        assert_eq!(placement.get_fault_tolerance().tolerated_node_failure_count, 0);
    }
}

/// Compares random small topologies with an exhaustive search over all replica sets.
#[test]
fn no_domain_holds_an_avoidable_majority() {
    for seed in 0..1500 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let replica_count = [3, 5, 7][seed as usize % 3];
        let (member_count, domain_count) =
            (rng.random_range(replica_count..=10), rng.random_range(1..7));
        let members = create_members(member_count, |_| {
            (rng.random_range(0..domain_count), rng.random_range(0..domain_count))
        });
        let find_majorities = |replicas: &[ReplicaId]| {
            count_max_per_domain(&members, replicas).map(|count| count > replica_count / 2)
        };
        let subsets = (0_u32..1 << member_count)
            .filter(|mask| mask.count_ones() as usize == replica_count)
            .map(|mask| {
                (0..member_count as u64)
                    .filter(|index| mask >> index & 1 == 1)
                    .map(ReplicaId)
                    .collect::<Vec<_>>()
            });
        let best = subsets.map(|subset| find_majorities(&subset)).min().unwrap();

        let placement = Placement::new(&members, replica_count);
        let tolerance = placement.get_fault_tolerance();
        for target in list_cells(30).map(|cell| placement.select_replicas(cell)) {
            assert_eq!(BTreeSet::from_iter(&target).len(), replica_count, "seed {seed}");
            assert_eq!(find_majorities(&target), best, "seed {seed}");
            let [power_count, rack_count] = count_max_per_domain(&members, &target);
            assert!(power_count <= tolerance.power.max_replicas_per_domain, "seed {seed}");
            assert!(rack_count <= tolerance.rack.max_replicas_per_domain, "seed {seed}");
        }
    }
}
