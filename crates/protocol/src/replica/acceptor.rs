//! The CASPaxos acceptor.
//!
//! # Invariant
//!
//! A promise or acceptance is sent only after its record is synced, so `promised` never falls below
//! a ballot that was voted for. Otherwise a restarted replica could accept a stale host's write.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Ballot, RecordUpdate, ValueId};

use super::Replica;
use crate::context::Context;
use crate::message::{Accept, RegisterMessage};
use crate::transitions::ResignationReason;

impl Replica {
    pub(super) fn handle_prepare(&mut self, context: &mut Context, ballot: Ballot) {
        if !self.admit_ballot(context, ballot) {
            return;
        }
        if ballot > self.record.header().promised {
            self.record.append_update(context, RecordUpdate::Promise(ballot));
        }
        let (accepted, is_restored) = (self.record.header().accepted, self.is_restored);
        let promise = RegisterMessage::Promise { round: ballot.round, accepted, is_restored };
        let is_own_ballot = ballot.proposer == context.local_replica();
        let skips_sync = if is_own_ballot {
            is_mutation_active("prepare_before_sync")
        } else {
            is_mutation_active("promise_before_sync")
        };
        self.send_vote(context, ballot, promise, skips_sync);
    }

    pub(super) fn handle_accept(&mut self, context: &mut Context, ballot: Ballot, accept: Accept) {
        if !self.admit_ballot(context, ballot) && !is_mutation_active("accept_ignores_promise") {
            return;
        }
        let Accept { round, version, base_ballot, version_step, status, delta } = accept;
        let accepted = self.record.header().accepted;
        if (ValueId { ballot, version }) > accepted {
            let base = ValueId {
                ballot: base_ballot.unwrap_or(ballot),
                version: version.wrapping_sub(version_step),
            };
            if base != accepted && !is_mutation_active("accept_ignores_base") {
                return self.record.send(
                    context,
                    ballot.proposer,
                    RegisterMessage::Behind { round, accepted },
                );
            }
            if !is_mutation_active("reuse_cached_state") {
                self.record.follow_delta(&delta, self.maintenance.is_standby());
            }
            self.maintenance.record_accepted_versions(version_step);
            let new_ballot = (ballot != accepted.ballot).then_some(ballot);
            self.record.append_update(
                context,
                RecordUpdate::Accept { ballot: new_ballot, version, status, delta },
            );
        }
        self.acknowledge_value(context);
    }

    pub(super) fn handle_confirm(
        &mut self,
        context: &mut Context,
        ballot: Ballot,
        read_round: u64,
    ) {
        if self.admit_ballot(context, ballot) {
            self.record.send(
                context,
                ballot.proposer,
                RegisterMessage::Confirmed { round: ballot.round, read_round },
            );
        }
    }

    /// Stops voting in this epoch for good. It takes effect on disk at the next sync.
    pub fn freeze(&mut self, context: &mut Context) {
        self.step_down();
        self.record.append_update(context, RecordUpdate::Promise(Ballot::FROZEN));
    }

    /// Acknowledges the accepted value to its proposer.
    pub(super) fn acknowledge_value(&mut self, context: &mut Context) {
        let ValueId { ballot, version } = self.record.header().accepted;
        self.is_restored = false;
        self.maintenance.record_live_host(context.now);
        let vote = RegisterMessage::Accepted { round: ballot.round, version };
        self.send_vote(context, ballot, vote, is_mutation_active("acknowledge_before_sync"));
    }

    /// Rejects `ballot` if a higher one is promised. Otherwise yields to its proposer.
    pub(super) fn admit_ballot(&mut self, context: &mut Context, ballot: Ballot) -> bool {
        let promised = self.record.header().promised;
        if ballot < promised {
            if !is_mutation_active("accept_ignores_promise") {
                self.record.send(context, ballot.proposer, RegisterMessage::Rejected { promised });
            }
            return false;
        }
        if ballot.proposer != context.local_replica() {
            // A pre-vote continues: it may be an invitation, or the proposer may be unable to receive.
            if self.claims_cell() {
                context.record_resignation(
                    &self.record.header().name,
                    ResignationReason::HigherBallot,
                );
                self.step_down();
            }
            self.election.record_claim(ballot.proposer, context.now);
        }
        true
    }

    fn send_vote(
        &self,
        context: &mut Context,
        ballot: Ballot,
        vote: RegisterMessage,
        skips_sync: bool,
    ) {
        if skips_sync {
            self.record.send(context, ballot.proposer, vote);
        } else {
            self.record.send_after_sync(context, ballot.proposer, vote);
        }
    }
}
