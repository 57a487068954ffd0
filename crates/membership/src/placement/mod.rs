//! Selects a cell's replicas: the best-ranked member as its host, then that member's neighbors, and
//! if those are too few, the best-ranked members that fit the power and rack caps.
//!
//! # Invariant
//!
//! The result depends only on the cell ID and on the members' names, labels and weights: not on
//! their order, nor on the CPU. [`Placement::without_neighbors`] is part of the disk format, because
//! every start derives the directory's first configs from it (see [`crate::Genesis`]).

mod cost;
mod domains;
mod neighbors;

use cellswarm_types::{CellId, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use cost::CostFunction;
pub use domains::DomainTolerance;
use domains::{Domains, get_minority_size};
use neighbors::NeighborGraph;

use crate::MAX_WEIGHT;

/// How many members one pass ranks. A cell that skips too many of them takes another pass.
const RANKING_LENGTH: usize = 10;
/// In a smaller swarm each member has few peers anyway.
const MIN_MEMBER_COUNT_FOR_NEIGHBORS: usize = 13;
/// The neighbors beyond one cell's followers. They spread a failed host's cells over more members.
const SPARE_NEIGHBOR_COUNT: usize = 2;
const POWER: usize = 0;
const RACK: usize = 1;

/// The fields of a member that placement depends on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementMember {
    pub name: String,
    pub replica: ReplicaId,
    pub power: Option<String>,
    pub rack: Option<String>,
    pub weight: u32,
}

impl PlacementMember {
    fn get_valid_weight(&self) -> u32 {
        self.weight.clamp(1, MAX_WEIGHT)
    }
}

/// The simultaneous failures through which every cell that fits the caps keeps a majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultTolerance {
    pub tolerated_node_failure_count: usize,
    pub power: DomainTolerance,
    pub rack: DomainTolerance,
}

#[derive(Clone, Debug)]
struct Candidate {
    replica: ReplicaId,
    /// Domain indices, at `POWER` and `RACK`.
    domains: [usize; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Choice {
    cost: u64,
    index: usize,
}

type Choices = SmallVec<[Choice; RANKING_LENGTH]>;

/// The placement function of one set of members. Build it once and query it for many cells.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// Parallel to `candidates`, and separate so that a ranking pass reads contiguous memory.
    cost_functions: Vec<CostFunction>,
    candidates: Vec<Candidate>,
    /// The cap of each domain, at `POWER` and `RACK`. `target_size` members always fit them.
    caps: [Vec<usize>; 2],
    target_size: usize,
    tolerance: FaultTolerance,
    neighbors: Option<NeighborGraph>,
}

impl Placement {
    pub fn new(members: &[PlacementMember], replica_count: usize) -> Self {
        let mut placement = Self::without_neighbors(members, replica_count);
        if members.len() >= MIN_MEMBER_COUNT_FOR_NEIGHBORS {
            let group_sizes = placement.caps.iter().map(|caps| caps.iter().sum::<usize>());
            let degree = group_sizes.fold(replica_count + SPARE_NEIGHBOR_COUNT, usize::min) - 1;
            let can_add = |selected: &[usize], index| {
                placement.can_add_member(selected.iter().copied(), index, &[POWER, RACK])
            };
            placement.neighbors = Some(NeighborGraph::new(&sort_members(members), degree, can_add));
        }
        placement
    }

    /// Returns the function that ranks all members for each replica.
    pub fn without_neighbors(members: &[PlacementMember], replica_count: usize) -> Self {
        let members = sort_members(members);
        let target_size = replica_count.min(members.len());
        let mut placement = Self { target_size, ..Self::default() };
        let [mut power, mut rack] = [Domains::default(), Domains::default()];
        for member in members {
            let domains = [
                power.add_member(member.power.as_deref(), member.weight),
                rack.add_member(member.rack.as_deref(), member.weight),
            ];
            placement.candidates.push(Candidate { replica: member.replica, domains });
            placement
                .cost_functions
                .push(CostFunction::new(&member.name, member.get_valid_weight()));
        }
        // The selection is a maximum matching, so caps that fit one cell fit every cell.
        for (power_cap, rack_cap) in list_base_caps(target_size) {
            placement.caps = [
                power.assign_caps(power_cap, target_size),
                rack.assign_caps(rack_cap, target_size),
            ];
            if placement.select_replicas(CellId(0)).len() == target_size {
                break;
            }
        }
        let spare_count = target_size.saturating_sub(replica_count / 2 + 1);
        placement.tolerance = FaultTolerance {
            tolerated_node_failure_count: spare_count,
            power: power.compute_tolerance(spare_count),
            rack: rack.compute_tolerance(spare_count),
        };
        placement
    }

    /// Returns the target of `cell` in order of host preference. It is shorter than the replica
    /// count only if the members are fewer. Allocates only if the result exceeds 5 replicas.
    pub fn select_replicas(&self, cell: CellId) -> ReplicaSet {
        let mut selected = Choices::new();
        if self.neighbors.is_some() {
            selected = self.select_neighbors(cell, self.select_host(cell).index);
        }
        self.complete_target(cell, selected, 0)
    }

    /// Returns a target that starts with `host`, or `None` if that is not one of the members.
    pub(crate) fn select_replicas_with_host(
        &self,
        cell: CellId,
        host: ReplicaId,
    ) -> Option<ReplicaSet> {
        let selected = self.select_neighbors(cell, self.find_candidate(host)?);
        let mut target = self.complete_target(cell, selected, 1);
        // Where power domains cross racks, no selection with this host may fit the caps.
        self.extend_target(cell, &mut target, self.target_size);
        Some(target)
    }

    /// Appends the best-ranked members until `target` has `size`, exceeding caps only if none fits.
    pub(crate) fn extend_target(&self, cell: CellId, target: &mut ReplicaSet, size: usize) {
        while target.len() < size {
            let indices: SmallVec<[_; 7]> =
                target.iter().filter_map(|&member| self.find_candidate(member)).collect();
            let find_best = |kinds: &[usize]| {
                let can_add = |index| self.can_add_member(indices.iter().copied(), index, kinds);
                self.rank_members(cell, can_add).first().copied()
            };
            let Some(best) = [&[POWER, RACK][..], &[POWER], &[]].into_iter().find_map(find_best)
            else {
                return;
            };
            target.push(self.candidates[best.index].replica);
        }
    }

    /// Returns member `host_index` and the neighbors that follow `cell`.
    fn select_neighbors(&self, cell: CellId, host_index: usize) -> Choices {
        let followers =
            self.neighbors.iter().flat_map(|graph| graph.rank_followers(cell, host_index));
        let indices = std::iter::once(host_index).chain(followers.take(self.target_size - 1));
        indices.zip(0..).map(|(index, cost)| Choice { cost, index }).collect()
    }

    fn find_candidate(&self, replica: ReplicaId) -> Option<usize> {
        self.candidates.iter().position(|candidate| candidate.replica == replica)
    }

    /// Returns the target of a directory cell. It ignores neighbors, because nothing else records
    /// where the cell is, so a change of members must change its target as little as possible.
    pub fn select_directory_replicas(&self, cell: CellId) -> ReplicaSet {
        self.complete_target(cell, Choices::new(), 0)
    }

    /// `fixed_slots` is a bit mask of the choices that must stay.
    fn complete_target(&self, cell: CellId, mut selected: Choices, fixed_slots: u64) -> ReplicaSet {
        while selected.len() < self.target_size
            && self.extend_selection(cell, &mut selected, &mut { fixed_slots })
        {}
        selected.sort_unstable();
        selected.iter().map(|choice| self.candidates[choice.index].replica).collect()
    }

    pub fn get_fault_tolerance(&self) -> FaultTolerance {
        self.tolerance
    }

    /// Counts the `members` of a cell that must be replaced soon: those that have left the placement
    /// or exceed a cap. Without neighbors, a change of members moves few replicas, so that is every
    /// member outside `target`.
    pub fn count_misplaced_members(&self, members: &[ReplicaId], target: &[ReplicaId]) -> usize {
        if self.neighbors.is_none() {
            return members.iter().filter(|member| !target.contains(member)).count();
        }
        let mut accepted = SmallVec::<[usize; 7]>::new();
        for &member in members {
            accepted.extend(self.find_candidate(member).filter(|&index| {
                self.can_add_member(accepted.iter().copied(), index, &[POWER, RACK])
            }));
        }
        members.len() - accepted.len()
    }

    fn select_host(&self, cell: CellId) -> Choice {
        let mut best = Choice { cost: u64::MAX, index: 0 };
        for (index, function) in self.cost_functions.iter().enumerate() {
            if let Some(cost) = function.compute_cost_below(cell, best.cost) {
                best = Choice { cost, index };
            }
        }
        best
    }

    /// Adds at least one member, or returns false if no larger selection fits the caps.
    ///
    /// Where power domains cross racks, earlier choices can block every remaining member. The
    /// search then follows an augmenting path: it replaces a choice by another member of the same
    /// rack, which frees a power domain. `visited_slots` is a bit mask of the choices tried.
    fn extend_selection(
        &self,
        cell: CellId,
        selected: &mut Choices,
        visited_slots: &mut u64,
    ) -> bool {
        if self.add_best_members(cell, selected) {
            return true;
        }
        for slot in 0..selected.len() {
            if *visited_slots & (1 << slot) != 0 {
                continue;
            }
            let original = selected[slot];
            let ranking = self.rank_members(cell, |index| {
                self.is_same_domain(RACK, index, original.index)
                    && self.can_add_member(list_indices(selected), index, &[POWER])
            });
            let Some(&replacement) = ranking.first() else { continue };
            *visited_slots |= 1 << slot;
            selected[slot] = replacement;
            if self.extend_selection(cell, selected, visited_slots) {
                return true;
            }
            selected[slot] = original;
        }
        false
    }

    /// Adds members in rank order, skipping those at a cap. Returns false if none fits.
    fn add_best_members(&self, cell: CellId, selected: &mut Choices) -> bool {
        let can_add = |selected: &[Choice], index| {
            self.can_add_member(list_indices(selected), index, &[POWER, RACK])
        };
        let ranking = self.rank_members(cell, |index| can_add(selected, index));
        for &choice in &ranking {
            if selected.len() < self.target_size && can_add(selected, choice.index) {
                selected.push(choice);
            }
        }
        !ranking.is_empty()
    }

    /// Returns the `RANKING_LENGTH` eligible members of lowest cost, in order of cost.
    fn rank_members(&self, cell: CellId, is_eligible: impl Fn(usize) -> bool) -> Choices {
        let mut ranking = [Choice { cost: u64::MAX, index: 0 }; RANKING_LENGTH];
        for (index, function) in self.cost_functions.iter().enumerate() {
            let mut slot = RANKING_LENGTH - 1;
            if let Some(cost) = function.compute_cost_below(cell, ranking[slot].cost)
                && is_eligible(index)
            {
                while slot > 0 && ranking[slot - 1].cost > cost {
                    ranking[slot] = ranking[slot - 1];
                    slot -= 1;
                }
                ranking[slot] = Choice { cost, index };
            }
        }
        Choices::from_buf_and_len(ranking, ranking.partition_point(|choice| choice.cost < u64::MAX))
    }

    /// True if member `index` is not selected and its domain of each of `kinds` is below its cap.
    fn can_add_member(
        &self,
        mut selected: impl Iterator<Item = usize> + Clone,
        index: usize,
        kinds: &[usize],
    ) -> bool {
        let is_below_cap = |&kind: &usize| {
            let peers = selected.clone().filter(|&other| self.is_same_domain(kind, other, index));
            peers.count() < self.caps[kind][self.candidates[index].domains[kind]]
        };
        kinds.iter().all(is_below_cap) && selected.all(|other| other != index)
    }

    fn is_same_domain(&self, kind: usize, left_index: usize, right_index: usize) -> bool {
        self.candidates[left_index].domains[kind] == self.candidates[right_index].domains[kind]
    }
}

fn sort_members(members: &[PlacementMember]) -> Vec<&PlacementMember> {
    let mut members: Vec<_> = members.iter().collect();
    members.sort_by_key(|member| &member.name);
    members
}

fn list_indices(choices: &[Choice]) -> impl Iterator<Item = usize> + Clone {
    choices.iter().map(|choice| choice.index)
}

/// Returns all pairs of power cap and rack cap, best first: no majority in a power domain, then
/// none in a rack, then the widest spread over power domains, then over racks.
fn list_base_caps(replica_count: usize) -> Vec<(usize, usize)> {
    let minority = get_minority_size(replica_count);
    let mut pairs: Vec<_> = (1..=replica_count)
        .flat_map(|power| (1..=replica_count).map(move |rack| (power, rack)))
        .collect();
    pairs.sort_unstable_by_key(|&(power, rack)| (power > minority, rack > minority, power, rack));
    pairs
}
