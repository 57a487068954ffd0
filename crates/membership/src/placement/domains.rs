//! The failure domains of one kind (power or rack), and how many replicas of a cell each may hold.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Large domains get a higher cap until small ones hold at most this multiple of their share.
const MAX_LOAD_FACTOR: u64 = 2;

/// What the placement guarantees for one kind of failure domain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainTolerance {
    /// The number of distinct labels.
    pub domain_count: usize,
    pub unlabeled_member_count: usize,
    pub max_replicas_per_domain: usize,
    /// Every cell keeps a majority if this many domains fail together, whichever they are and
    /// even if they contain all unlabeled members.
    pub tolerated_failure_count: usize,
}

#[derive(Clone, Copy, Default)]
struct Domain {
    has_label: bool,
    member_count: usize,
    weight: u64,
    cap: usize,
}

#[derive(Default)]
pub(super) struct Domains<'a> {
    indices: BTreeMap<&'a str, usize>,
    domains: Vec<Domain>,
}

impl<'a> Domains<'a> {
    /// Returns the index of the member's domain. A member without a label gets its own domain.
    pub fn add_member(&mut self, label: Option<&'a str>, weight: u32) -> usize {
        let new_index = self.domains.len();
        let index =
            label.map_or(new_index, |label| *self.indices.entry(label).or_insert(new_index));
        if index == new_index {
            self.domains.push(Domain { has_label: label.is_some(), ..Domain::default() });
        }
        self.domains[index].member_count += 1;
        self.domains[index].weight += u64::from(weight);
        index
    }

    /// Gives every domain `base_cap`, then raises the caps of the largest domains while the small
    /// ones are overloaded. A cap reaches a majority only if `base_cap` already is one.
    pub fn assign_caps(&mut self, base_cap: usize, replica_count: usize) -> Vec<usize> {
        let minority = get_minority_size(replica_count);
        let max_cap = if base_cap <= minority { minority } else { replica_count };
        self.domains.iter_mut().for_each(|domain| domain.cap = base_cap.min(domain.member_count));

        // Both limits are in replicas per cell, multiplied by `total_weight`.
        let total_weight: u64 = self.domains.iter().map(|domain| domain.weight).sum();
        let get_cap_limit = |domain: &Domain| domain.cap as u64 * total_weight;
        let get_load_limit =
            |domain: &Domain| MAX_LOAD_FACTOR * replica_count as u64 * domain.weight;
        let get_capacity = |domain: &Domain| get_cap_limit(domain).min(get_load_limit(domain));
        let required_capacity = replica_count as u64 * total_weight;
        while self.domains.iter().map(get_capacity).sum::<u64>() < required_capacity {
            let candidates = self.domains.iter_mut().filter(|domain| {
                domain.cap < max_cap.min(domain.member_count)
                    && get_cap_limit(domain) < get_load_limit(domain)
            });
            match candidates.max_by_key(|domain| domain.weight / domain.cap as u64) {
                Some(domain) => domain.cap += 1,
                None => break,
            }
        }
        self.domains.iter().map(|domain| domain.cap).collect()
    }

    /// `spare_count` is the number of replicas that a cell can lose while it keeps a majority.
    pub fn compute_tolerance(&self, spare_count: usize) -> DomainTolerance {
        let labeled_domains = self.domains.iter().filter(|domain| domain.has_label);
        let mut caps: Vec<usize> = labeled_domains.map(|domain| domain.cap).collect();
        caps.sort_unstable_by_key(|&cap| Reverse(cap));
        let unlabeled_member_count = self.domains.len() - caps.len();
        let is_tolerated = |&failure_count: &usize| {
            unlabeled_member_count + caps[..failure_count].iter().sum::<usize>() <= spare_count
        };
        DomainTolerance {
            domain_count: caps.len(),
            unlabeled_member_count,
            max_replicas_per_domain: caps.first().copied().unwrap_or(0),
            tolerated_failure_count: (1..=caps.len()).take_while(is_tolerated).count(),
        }
    }
}

/// Returns the most replicas that can fail while a majority of `replica_count` remains.
pub(super) fn get_minority_size(replica_count: usize) -> usize {
    replica_count.saturating_sub(1) / 2
}
