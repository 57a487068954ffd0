//! Selects a cell's replicas: the best-ranked members that fit the power and rack caps.
//!
//! # Invariant
//!
//! The result depends only on the cell ID and on the members' names, labels and weights: not on
//! their order, nor on the CPU. It is part of the disk format, because every start derives the
//! directory's first configs from it (see [`crate::Genesis`]).

mod cost;
mod domains;

use cellswarm_types::{CellId, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use cost::CostFunction;
pub use domains::DomainTolerance;
use domains::{Domains, get_minority_size};

/// How many members one pass ranks. A cell that skips too many of them takes another pass.
const RANKING_LENGTH: usize = 10;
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

/// The simultaneous failures through which every cell that is at its target keeps a majority.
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
}

impl Placement {
    pub fn new(members: &[PlacementMember], replica_count: usize) -> Self {
        let mut members: Vec<_> = members.iter().collect();
        members.sort_by_key(|member| &member.name);
        let target_size = replica_count.min(members.len());
        let mut placement = Self { target_size, ..Self::default() };
        let [mut power, mut rack] = [Domains::default(), Domains::default()];
        for member in members {
            let domains = [
                power.add_member(member.power.as_deref(), member.weight),
                rack.add_member(member.rack.as_deref(), member.weight),
            ];
            placement.candidates.push(Candidate { replica: member.replica, domains });
            placement.cost_functions.push(CostFunction::new(&member.name, member.weight));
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
        while selected.len() < self.target_size
            && self.extend_selection(cell, &mut selected, &mut 0)
        {}
        selected.sort_unstable();
        selected.iter().map(|choice| self.candidates[choice.index].replica).collect()
    }

    pub fn get_fault_tolerance(&self) -> FaultTolerance {
        self.tolerance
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
                    && self.can_add_member(selected, index, &[POWER])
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
        let can_add =
            |selected: &[Choice], index| self.can_add_member(selected, index, &[POWER, RACK]);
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
    fn can_add_member(&self, selected: &[Choice], index: usize, kinds: &[usize]) -> bool {
        let is_below_cap = |&kind: &usize| {
            let peers =
                selected.iter().filter(|choice| self.is_same_domain(kind, choice.index, index));
            peers.count() < self.caps[kind][self.candidates[index].domains[kind]]
        };
        selected.is_empty()
            || (selected.iter().all(|choice| choice.index != index)
                && kinds.iter().all(is_below_cap))
    }

    fn is_same_domain(&self, kind: usize, left_index: usize, right_index: usize) -> bool {
        self.candidates[left_index].domains[kind] == self.candidates[right_index].domains[kind]
    }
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
