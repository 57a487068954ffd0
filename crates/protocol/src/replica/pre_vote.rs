//! The acceptor's side of the pre-vote, which keeps candidates from deposing a working host.
//!
//! A pre-vote changes nothing on disk, and safety does not depend on it.

use std::time::Duration;

use cellswarm_types::flow_control::{FAILURE_TIMEOUT, PROBE_INTERVAL};
use cellswarm_types::{Ballot, ReplicaId, Timestamp};

use super::{Replica, Role};
use crate::context::Context;
use crate::message::RegisterMessage;

/// How long a message from a proposer counts as evidence that it claims the cell.
const HINT_LIFETIME: Duration = Duration::from_millis(80);
/// A claim query ends when no candidate has asked for this long.
const QUERY_LIFETIME: Duration = Duration::from_millis(150);
/// After a grant, candidates of worse rank get none for this long.
const EXCLUSIVE_GRANT_DURATION: Duration = Duration::from_millis(150);
/// Exclusive grants are this far apart, so that a candidate that cannot receive blocks no other.
const EXCLUSIVE_GRANT_INTERVAL: Duration = Duration::from_millis(600);

/// The member through which the host was recently reachable.
#[derive(Clone, Copy)]
struct HostHint {
    next_hop: ReplicaId,
    time: Timestamp,
    /// True if `next_hop` itself claimed the cell. Only such hints are passed on, or two replicas
    /// could keep renewing each other's.
    is_direct: bool,
}

/// An acceptor's question to the proposer of its promised ballot.
struct ClaimQuery {
    started_at: Timestamp,
    sent_at: Timestamp,
    is_released: bool,
    candidate: ReplicaId,
}

#[derive(Default)]
pub(super) struct Election {
    /// The highest round that another acceptor has reported.
    pub highest_round: u64,
    hint: Option<HostHint>,
    query: Option<Box<ClaimQuery>>,
    /// The rank and time of the last exclusive grant.
    grant: Option<(u8, Timestamp)>,
}

impl Election {
    pub fn record_claim(&mut self, proposer: ReplicaId, now: Timestamp) {
        self.hint = Some(HostHint { next_hop: proposer, time: now, is_direct: true });
        self.query = None;
    }

    pub fn record_next_hop(&mut self, next_hop: ReplicaId, now: Timestamp) {
        self.hint = Some(HostHint { next_hop, time: now, is_direct: false });
    }

    pub fn forget_hint(&mut self) {
        self.hint = None;
    }

    pub fn get_next_hop(&self, context: &Context) -> Option<ReplicaId> {
        self.get_hint(context).map(|hint| hint.next_hop)
    }

    /// Returns the last hint of any age, if it shows that `proposer` has a successor.
    pub fn get_successor(&self, context: &Context, proposer: ReplicaId) -> Option<ReplicaId> {
        let hint =
            self.hint.filter(|hint| hint.is_direct || proposer == context.local_replica())?;
        Some(hint.next_hop).filter(|&next_hop| {
            next_hop != proposer && context.node.peers.has_just_answered(next_hop, context.now)
        })
    }

    fn get_hint(&self, context: &Context) -> Option<HostHint> {
        self.hint.filter(|hint| {
            context.now - hint.time < context.scale_peer_timeout(hint.next_hop, HINT_LIFETIME)
                && hint.next_hop != context.local_replica()
                && !context.is_suspected(hint.next_hop)
        })
    }

    /// Returns false if a candidate of better rank holds the exclusive grant.
    fn acquire_grant(&mut self, rank: u8, context: &Context) -> bool {
        // The holder syncs its own promise before the others hear of its ballot.
        let (now, sync_wait) = (context.now, 2 * context.get_commit_duration());
        match self.grant {
            Some((granted_rank, time))
                if granted_rank <= rank
                    && now - time
                        < context.scale_timeout(EXCLUSIVE_GRANT_INTERVAL).max(2 * sync_wait) =>
            {
                granted_rank == rank
                    || now - time >= context.scale_timeout(EXCLUSIVE_GRANT_DURATION).max(sync_wait)
            }
            _ => {
                self.grant = Some((rank, now));
                true
            }
        }
    }
}

impl Replica {
    /// Answers `candidate`, unless the answer is not known yet: the candidate then asks again.
    pub(super) fn handle_pre_vote(
        &mut self,
        context: &mut Context,
        candidate: ReplicaId,
        is_invited: bool,
    ) {
        if let (Role::Host(host), true) = (&mut self.role, is_invited) {
            return host.start_handover(context.now, candidate);
        }
        let promised = self.record.header().promised;
        // A candidate with a slow fetch invites the holder, whose campaign needs this grant.
        let is_invited_holder = is_invited
            && matches!(&self.role, Role::Candidate(local)
                if local.get_fetch().is_some_and(|(_, _, holder)| holder == candidate));
        let is_claimed = if context.may_preempt(promised.proposer, candidate) {
            Some(false)
        } else if self.check_claim(context) && !is_invited_holder {
            Some(true)
        } else if is_invited
            || promised == Ballot::ZERO
            || [candidate, context.local_replica()].contains(&promised.proposer)
        {
            Some(false)
        } else {
            self.query_claim(context, promised.proposer, candidate)
        };
        let rank = self.record.config().get_rank(candidate).unwrap_or_default() as u8;
        let answer = match is_claimed {
            Some(true) => RegisterMessage::PreVoteDeclined { host: promised.proposer },
            Some(false) if is_invited || self.election.acquire_grant(rank, context) => {
                RegisterMessage::PreVoteGranted { promised_round: promised.round }
            }
            _ => return,
        };
        self.record.send(context, candidate, answer);
    }

    pub(super) fn handle_claim(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        is_claimed: bool,
    ) {
        if from != self.record.header().promised.proposer {
            return;
        }
        let candidate = self.election.query.as_ref().map(|query| query.candidate);
        if is_claimed {
            self.election.record_claim(from, context.now);
        } else {
            self.maintenance.record_missing_host(context.now);
            if let Some(query) = &mut self.election.query {
                query.is_released = true;
            }
        }
        if let Some(candidate) = candidate {
            self.handle_pre_vote(context, candidate, false);
        }
    }

    /// Returns whether `proposer` is responsive and claims the cell, or `None` while it is being asked.
    fn query_claim(
        &mut self,
        context: &mut Context,
        proposer: ReplicaId,
        candidate: ReplicaId,
    ) -> Option<bool> {
        let now = context.now;
        context.probe_peer(proposer);
        if self
            .election
            .get_hint(context)
            .is_some_and(|hint| hint.is_direct && hint.next_hop == proposer)
        {
            return Some(true);
        }
        // A node in its rollback check answers pings, but no query.
        if context.has_failed(proposer) || context.environment.is_verifying_disk(proposer) {
            return Some(false);
        }
        self.election.query.take_if(|query| {
            now - query.sent_at >= context.scale_peer_timeout(proposer, QUERY_LIFETIME)
        });
        let is_new = self.election.query.is_none();
        let query = self.election.query.get_or_insert_with(|| {
            Box::new(ClaimQuery { started_at: now, sent_at: now, is_released: false, candidate })
        });
        query.candidate = candidate;
        if !query.is_released
            && (is_new
                || now - query.sent_at >= context.scale_peer_timeout(proposer, 2 * PROBE_INTERVAL))
        {
            query.sent_at = now;
            self.record.send(context, proposer, RegisterMessage::QueryClaim);
        }
        (query.is_released
            || now - query.started_at >= context.scale_peer_timeout(proposer, FAILURE_TIMEOUT))
        .then_some(false)
    }
}
