//! The majority round that confirms the readings of many cells at once.

use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, CellName, Epoch, ReplicaId, ReplicaSet, Version};
use serde::{Deserialize, Serialize};

use super::SelectedValue;
use crate::record::VoteSet;

/// Says that its sender hosts `cell` under the ballot of `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BallotClaim {
    pub cell: CellId,
    pub epoch: Epoch,
    pub round: u64,
}

/// What a host has seen of one cell.
#[derive(Clone)]
pub struct Reading {
    pub name: CellName,
    pub version: Version,
    /// `None` if the cell does not match.
    pub value: Option<SelectedValue>,
    pub(crate) claim: BallotClaim,
    pub(crate) members: ReplicaSet,
    /// Includes the host's own.
    pub(crate) votes: VoteSet,
    pub(crate) is_committed: bool,
}

impl Reading {
    fn has_majority(&self) -> bool {
        self.votes.len() > self.members.len() / 2
            || is_mutation_active("query_without_quorum")
            || (self.value.is_none() && is_mutation_active("query_confirms_only_matches"))
    }

    pub fn is_confirmed(&self) -> bool {
        self.has_majority() && (self.is_committed || is_mutation_active("query_before_commit"))
    }

    /// Returns the rank of `peer`, if it is a member that has not voted.
    fn find_missing_voter(&self, peer: ReplicaId) -> Option<usize> {
        let rank = self.members.iter().position(|&member| member == peer)?;
        (!self.votes.contains(rank)).then_some(rank)
    }
}

/// Counts the votes for the readings of one host.
pub struct Confirmation {
    pub readings: Vec<Reading>,
}

impl Confirmation {
    /// Returns the claims to send to each peer. Call it once, before the first vote.
    pub fn list_claims(&self) -> BTreeMap<ReplicaId, Vec<BallotClaim>> {
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for Reading { claim, members, votes, .. } in &self.readings {
            for (_, &member) in
                members.iter().enumerate().filter(|(rank, _)| !votes.contains(*rank))
            {
                claims.entry(member).or_default().push(*claim);
            }
        }
        claims
    }

    /// Records the reply of `peer` to its claims. `refused_cells` is sorted.
    pub fn record_votes(&mut self, peer: ReplicaId, refused_cells: &[CellId]) {
        for reading in &mut self.readings {
            if let Some(rank) = reading.find_missing_voter(peer)
                && refused_cells.binary_search(&reading.claim.cell).is_err()
            {
                reading.votes.insert(rank);
            }
        }
    }

    pub fn has_all_majorities(&self) -> bool {
        self.readings.iter().all(Reading::has_majority)
    }

    /// True if a reading lacks only the commit of its version.
    pub fn awaits_commit(&self) -> bool {
        self.readings.iter().any(|reading| reading.has_majority() && !reading.is_confirmed())
    }
}
