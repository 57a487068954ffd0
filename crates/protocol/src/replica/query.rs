//! A replica's part in a query across cells. None of it changes the replica.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Ballot, ReplicaId};

use super::Replica;
use crate::context::Context;
use crate::query::{BallotClaim, Reading};
use crate::record::VoteSet;

impl Replica {
    /// Returns a reading of the current value, without its entry. Only a host has one, and not after
    /// a seal, because the next epoch may have later values.
    pub fn start_reading(&self, context: &Context) -> Option<Reading> {
        let is_open =
            self.record.get_next_config().is_none() || is_mutation_active("query_after_seal");
        let host = self.get_host().filter(|_| is_open && self.can_propose(context))?;
        let (config, version) = (self.record.config(), host.get_version());
        let round = host.replication.ballot().round;
        let mut votes = VoteSet::default();
        votes.insert(config.get_rank(context.local_replica())?);
        Some(Reading {
            name: self.record.header().name.clone(),
            version,
            value: None,
            claim: BallotClaim { cell: self.record.cell, epoch: config.epoch, round },
            members: config.members.clone(),
            votes,
            is_committed: host.replication.committed() >= Some(version),
        })
    }

    /// True if this replica has committed the version of `reading`, under the same ballot.
    pub fn has_committed_reading(&self, reading: &Reading) -> bool {
        self.record.config().epoch == reading.claim.epoch
            && self.get_host().is_some_and(|host| {
                host.replication.ballot().round == reading.claim.round
                    && host.replication.committed() >= Some(reading.version)
            })
    }

    /// True if this replica would answer a `Confirm` of the ballot that `host` claims.
    pub fn confirms_claim(&self, context: &Context, host: ReplicaId, claim: BallotClaim) -> bool {
        let header = self.record.header();
        context.environment.is_disk_healthy()
            && !self.must_abstain(context)
            && !self.record.is_damaged()
            && header.config.epoch == claim.epoch
            && header.promised <= Ballot { round: claim.round, proposer: host }
    }
}
