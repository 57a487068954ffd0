//! Activation: a pre-vote, the prepare phase, and the adoption of the highest accepted value.
//!
//! # Invariant
//!
//! A candidate syncs its own promise before any other node learns of its ballot, so it never uses
//! one ballot twice, even across a power loss.

use std::time::Duration;

use cellswarm_types::flow_control::PROBE_INTERVAL;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Ballot, RecordUpdate, ReplicaId, Timestamp, ValueId};

use super::{Replica, Role};
use crate::context::Context;
use crate::failure_reports::FailureVerdict;
use crate::host::Host;
use crate::message::{RegisterMessage, ReplyStatus};
use crate::record::{ReplicaRecord, VoteSet};
use crate::transitions::{Activation, ResignationReason};

/// Reserved for the first member of an epoch. No lower ballot can have proposed anything, so its
/// owner needs no promises from others.
const FIRST_ROUND: u64 = 1;
const PRE_VOTE_TIMEOUT: Duration = Duration::from_millis(600);
/// Replaces a lost pre-vote while the members are also asked whether the host has failed.
const INQUIRING_PRE_VOTE_INTERVAL: Duration = Duration::from_millis(300);
/// The wait for the candidate's own promise, beyond the duration of its last syncs. It blocks the
/// others from then on, so load does not lengthen this timeout or the next two.
const OWN_PROMISE_TIMEOUT: Duration = Duration::from_millis(1200);
/// The longest wait for a further promise from a majority that answers pings.
const MAX_PROMISE_WAIT: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, a fetching candidate offers the cell to the holder, which needs no fetch.
const SLOW_FETCH_DURATION: Duration = Duration::from_secs(1);
const PREPARE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FETCH_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const HEALTHY_MAJORITY_WAIT: Duration = Duration::from_millis(300);
/// How long a majority that includes a restarted acceptor waits for the other live ones. They may
/// hold a value that a disk lost without a trace.
const RESTART_GRACE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CampaignReason {
    Request,
    /// Nothing waits, so the other members are asked only if the host does not claim the cell.
    HostCheck,
    /// The host asked this replica to take over, and must itself grant the pre-vote.
    Invitation {
        host_rank: usize,
    },
}

#[derive(Clone, Copy)]
enum Phase {
    PreVoting(CampaignReason),
    Preparing(Ballot),
    Fetching(Ballot),
}

pub(super) struct Candidate {
    phase: Phase,
    activation: Activation,
    phase_started_at: Timestamp,
    /// The start of the phase, or the time of its last promise.
    progress_at: Timestamp,
    retry_at: Timestamp,
    /// The grants or promises of the current phase.
    votes: VoteSet,
    highest_round: u64,
    /// The highest value among the promises, and a member that holds it.
    highest_value: Option<(ValueId, ReplicaId)>,
    /// The same among the promises of degraded members that do not count yet.
    deferred_value: Option<(ValueId, ReplicaId)>,
    /// Set once a restarted acceptor has promised.
    grace_ends_at: Option<Timestamp>,
}

impl Candidate {
    pub fn get_ballot(&self) -> Option<Ballot> {
        match self.phase {
            Phase::PreVoting(_) => None,
            Phase::Preparing(ballot) | Phase::Fetching(ballot) => Some(ballot),
        }
    }

    /// Returns the ballot, the value to adopt and its holder, while that value is being fetched.
    pub fn get_fetch(&self) -> Option<(Ballot, ValueId, ReplicaId)> {
        let (Phase::Fetching(ballot), Some((value, holder))) = (self.phase, self.highest_value)
        else {
            return None;
        };
        Some((ballot, value, holder))
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
        response: RegisterMessage,
    ) {
        let member = record.config().members[rank];
        match (self.phase, response) {
            (Phase::PreVoting(reason), RegisterMessage::PreVoteGranted { promised_round }) => {
                if reason == CampaignReason::HostCheck {
                    self.enter_phase(Phase::PreVoting(CampaignReason::Request), context.now);
                }
                self.votes.insert(rank);
                self.highest_round = self.highest_round.max(promised_round);
            }
            (
                Phase::Preparing(ballot),
                RegisterMessage::Promise { round, accepted, is_restored },
            ) if round == ballot.round && !self.votes.contains(rank) => {
                if self.can_defer_promise(context, member, accepted) {
                    self.deferred_value = self.deferred_value.max(Some((accepted, member)));
                    return;
                }
                self.progress_at = context.now;
                self.votes.insert(rank);
                self.record_value(accepted, member);
                if is_restored {
                    self.grace_ends_at = Some(context.now + RESTART_GRACE);
                    // The restarted acceptor may have lost the value that a degraded member holds.
                    if let Some((value, holder)) = self.deferred_value.take() {
                        self.record_value(value, holder);
                    }
                }
                if member == ballot.proposer {
                    self.retry_at = context.now;
                }
            }
            (_, RegisterMessage::NoRecord) => {
                record.send(
                    context,
                    member,
                    RegisterMessage::Offer {
                        accepted: record.header().accepted,
                        is_urgent: self.is_short_of_votes(context.now),
                    },
                );
            }
            _ => {}
        }
    }

    fn record_value(&mut self, value: ValueId, holder: ReplicaId) {
        if self.highest_value.is_none_or(|(highest, _)| is_preferred(value, highest)) {
            self.highest_value = Some((value, holder));
        }
    }

    /// True once the members that have a record have had time to answer, and were too few.
    fn is_short_of_votes(&self, now: Timestamp) -> bool {
        now - self.phase_started_at > PREPARE_RETRY_INTERVAL
    }

    fn enter_phase(&mut self, phase: Phase, now: Timestamp) {
        (self.phase, self.votes) = (phase, VoteSet::default());
        (self.phase_started_at, self.progress_at, self.retry_at) = (now, now, now);
    }

    /// Returns true, and schedules the next retry, if a transmission is due.
    fn start_retry(
        &mut self,
        context: &Context,
        record: &ReplicaRecord,
        interval: Duration,
    ) -> bool {
        let is_due = self.retry_at <= context.now;
        if is_due {
            self.retry_at =
                context.now + context.scale_quorum_timeout(&record.config().members, interval);
        }
        is_due
    }

    fn has_timed_out(&self, context: &mut Context, record: &ReplicaRecord) -> bool {
        let timeout = match self.phase {
            Phase::PreVoting(_) => {
                context.scale_quorum_timeout(&record.config().members, PRE_VOTE_TIMEOUT)
            }
            Phase::Preparing(_) if self.votes.len() == 0 => {
                // The promise waits for the sync in progress, and then for its own. Either may be slower.
                OWN_PROMISE_TIMEOUT + 3 * context.environment.get_sync_duration()
            }
            Phase::Preparing(_) => {
                let members = &record.config().members;
                return context.has_stalled(members, self.progress_at, MAX_PROMISE_WAIT);
            }
            Phase::Fetching(_) => FETCH_TIMEOUT,
        };
        context.now - self.progress_at >= timeout
    }

    /// True if the promise of `member` would make it the source of a fetch, which the healthy
    /// members may yet avoid. The next `Prepare` repeats the promise.
    fn can_defer_promise(&self, context: &Context, member: ReplicaId, accepted: ValueId) -> bool {
        context.is_degraded(member)
            && self.highest_value.is_some_and(|(highest, _)| accepted > highest)
            && self.grace_ends_at.is_none()
            && context.now - self.progress_at < HEALTHY_MAJORITY_WAIT
    }
}

fn is_preferred(value: ValueId, other: ValueId) -> bool {
    if is_mutation_active("adopt_by_version") {
        return value.version > other.version;
    }
    value > other && !is_mutation_active("adopt_first_promise")
}

impl Replica {
    /// Campaigns if this replica is the first member of an epoch that has never had a host.
    pub fn activate_if_first(&mut self, context: &mut Context) {
        if self.owns_first_round(context) && !self.declines_new_cell(context) {
            self.start_campaign(context, CampaignReason::Request);
        }
    }

    /// True if this node leaves a new cell to the next member. A host sends the first state four
    /// times and a follower receives it once, and the later hand-over transfers nothing.
    pub(super) fn declines_new_cell(&self, context: &Context) -> bool {
        (context.is_overloaded() || context.is_degraded(context.local_replica()))
            && self.owns_first_round(context)
            && self.record.config().is_initial()
    }

    pub(super) fn start_campaign(&mut self, context: &mut Context, reason: CampaignReason) {
        if !matches!(self.role, Role::Follower)
            || !self.can_propose(context)
            || !context.node.engine_health.may_campaign(&self.record.header().name, context.now)
        {
            return;
        }
        self.maintenance.record_campaign();
        let promised = self.record.header().promised;
        let mut candidate = Box::new(Candidate {
            phase: Phase::PreVoting(reason),
            activation: Activation {
                started_at: context.now,
                previous_host: (promised != Ballot::ZERO).then_some(promised.proposer),
                is_invited: matches!(reason, CampaignReason::Invitation { .. }),
            },
            progress_at: context.now,
            phase_started_at: context.now,
            retry_at: context.now,
            votes: VoteSet::default(),
            highest_round: self.election.highest_round,
            highest_value: None,
            deferred_value: None,
            grace_ends_at: None,
        });
        if self.owns_first_round(context) {
            start_prepare(context, &mut self.record, &mut candidate, FIRST_ROUND);
        }
        self.role = Role::Candidate(candidate);
    }

    fn owns_first_round(&self, context: &Context) -> bool {
        self.record.header().promised == Ballot::ZERO
            && self.record.config().members.first() == Some(&context.local_replica())
    }

    /// Advances a campaign, and returns the time of the next poll if it continues.
    pub(super) fn poll_candidate(&mut self, context: &mut Context) -> Option<Timestamp> {
        let Role::Candidate(candidate) = &mut self.role else { return None };
        let mut verdict = None;
        if let Phase::PreVoting(reason) = candidate.phase {
            verdict = confirm_host_failure(context, &self.record, reason);
            poll_pre_vote(context, &mut self.record, candidate, reason, verdict);
        }
        if let Phase::Preparing(ballot) = candidate.phase {
            // The load takes longer than the election. An earlier one would let a busy host, which is
            // often suspected, make its neighbors busy too.
            if !self.queue.is_empty() {
                self.record.start_takeover_load(context);
            }
            poll_prepare(context, &self.record, candidate, ballot);
        }
        let fetch = candidate.get_fetch();
        let is_fetch_due =
            fetch.is_some() && candidate.start_retry(context, &self.record, FETCH_RETRY_INTERVAL);
        let grace_ends_at = candidate.grace_ends_at.filter(|&time| time > context.now);
        let poll_time = match candidate.phase {
            Phase::PreVoting(_) if verdict.is_some() => context.now + PROBE_INTERVAL,
            _ => grace_ends_at.unwrap_or(candidate.retry_at).min(candidate.retry_at),
        };
        let is_slow = context.now - candidate.phase_started_at >= SLOW_FETCH_DURATION;
        let mut has_failed = candidate.has_timed_out(context, &self.record);
        match fetch {
            Some((ballot, value, _)) if value == self.record.header().accepted => {
                self.become_host(context, ballot, value);
                return None;
            }
            Some((_, value, holder)) if is_fetch_due => {
                context.probe_peer(holder);
                has_failed |=
                    context.has_failed(holder) || context.node.peers.has_disk_failure(holder);
                self.handle_offer(context, holder, self.record.config().epoch, value, true);
                if is_slow {
                    self.record.send(
                        context,
                        holder,
                        RegisterMessage::Invite { message_rate: None },
                    );
                }
            }
            _ => {}
        }
        if has_failed {
            self.resign(context, ResignationReason::CampaignTimedOut);
            self.answer_queue(context, &ReplyStatus::Refused);
            return None;
        }
        Some(poll_time)
    }

    pub(super) fn become_host(&mut self, context: &mut Context, ballot: Ballot, adopted: ValueId) {
        let mut host = Box::new(Host::new(&self.record, ballot, adopted));
        host.is_elected = true;
        if let Role::Candidate(candidate) = &self.role {
            host.activation = Some(Box::new(candidate.activation));
        }
        self.role = Role::Host(host);
        self.election.forget_hint();
        self.is_restored = false;
        context.node.statistics.activations_total += 1;
    }

    /// Ends a pre-vote because `decliner` knows that `host` claims the cell.
    pub(super) fn handle_pre_vote_declined(
        &mut self,
        context: &mut Context,
        decliner: ReplicaId,
        host: ReplicaId,
    ) {
        if !matches!(self.role, Role::Candidate(_))
            || self.claims_cell()
            || host == context.local_replica()
        {
            return;
        }
        self.step_down();
        self.maintenance.record_declined_campaign(context.now);
        // After a failed campaign this replica cannot vote for `host`, and an idle host would never
        // find that out. The host ignores a promise that is not above its ballot.
        let promised = self.record.header().promised;
        if promised.proposer != host {
            context.node.failure_reports.record_other_successor(promised.proposer);
            self.record.send(context, host, RegisterMessage::Rejected { promised });
        }
        context.probe_peer(host);
        let next_hop = if context.is_suspected(host) && decliner != context.local_replica() {
            decliner
        } else {
            host
        };
        if self.election.get_next_hop(context) != Some(next_hop) {
            self.election.record_next_hop(next_hop, context.now);
        }
        std::mem::take(&mut self.queue)
            .into_iter()
            .for_each(|inbound| inbound.relay(context, next_hop));
    }

    /// A candidate passes its requests to the winner. A host may have been rejected by a minority
    /// only, so it campaigns again, and the pre-vote shows whether it has a successor.
    pub(super) fn handle_rejection(&mut self, context: &mut Context, promised: Ballot) {
        if self.get_own_ballot().is_none_or(|ballot| promised <= ballot) {
            return;
        }
        context.record_resignation(&self.record.header().name, ResignationReason::HigherBallot);
        let was_host = self.get_host().is_some();
        self.election.highest_round = self.election.highest_round.max(promised.round);
        self.step_down();
        if was_host && !context.is_degraded(context.local_replica()) {
            self.start_campaign(context, CampaignReason::Request);
        } else {
            self.election.record_next_hop(promised.proposer, context.now);
        }
    }
}

/// Returns `None` unless the host is suspected and this node is its first successor. Any other
/// candidate needs the pre-vote of its cell, whose exclusive grants keep it from competing.
fn confirm_host_failure(
    context: &mut Context,
    record: &ReplicaRecord,
    reason: CampaignReason,
) -> Option<FailureVerdict> {
    let (host, config) = (record.header().promised.proposer, record.config());
    ((context.is_suspected(host) || context.environment.is_verifying_disk(host))
        && !matches!(reason, CampaignReason::Invitation { .. })
        && context.is_first_successor(host, config))
    .then(|| context.confirm_failure(host, record.cell, config))?
}

fn poll_pre_vote(
    context: &mut Context,
    record: &mut ReplicaRecord,
    candidate: &mut Candidate,
    reason: CampaignReason,
    verdict: Option<FailureVerdict>,
) {
    let (is_invited, has_consent) = match reason {
        CampaignReason::Invitation { host_rank } => (true, candidate.votes.contains(host_rank)),
        _ => (false, true),
    };
    if verdict == Some(FailureVerdict::Confirmed)
        || (has_consent && candidate.votes.len() >= record.config().quorum_size())
    {
        if !is_invited {
            context.node.failure_reports.record_won_pre_vote(record.header().promised.proposer);
        }
        context.node.statistics.handovers_total += u64::from(is_invited);
        let round =
            candidate.highest_round.max(record.header().promised.round).max(FIRST_ROUND) + 1;
        start_prepare(context, record, candidate, round);
    } else if verdict != Some(FailureVerdict::Expected)
        && candidate.start_retry(
            context,
            record,
            get_pre_vote_interval(context, record, candidate, verdict),
        )
    {
        let pre_vote = RegisterMessage::PreVote { is_invited };
        if reason == CampaignReason::HostCheck {
            record.send(context, context.local_replica(), pre_vote);
        } else {
            // One ping to a failed member replaces the pre-votes of all cells.
            let mut skipped = candidate.votes;
            for (rank, &member) in record.config().members.iter().enumerate() {
                if context.has_failed(member) || context.is_unreachable(member) {
                    context.probe_peer(member);
                    skipped.insert(rank);
                }
            }
            record.broadcast(context, skipped, &pre_vote);
        }
    }
}

/// Each pre-vote makes its receivers ping a silent host. Otherwise it only replaces a lost one.
fn get_pre_vote_interval(
    context: &Context,
    record: &ReplicaRecord,
    candidate: &Candidate,
    verdict: Option<FailureVerdict>,
) -> Duration {
    if verdict.is_some() {
        return INQUIRING_PRE_VOTE_INTERVAL;
    }
    let host = record.header().promised.proposer;
    let is_host_silent = context.node.peers.is_awaiting_answer(host, context.now);
    let age = context.now - candidate.phase_started_at;
    if is_host_silent { PROBE_INTERVAL } else { PROBE_INTERVAL.max(age) }
}

fn start_prepare(
    context: &mut Context,
    record: &mut ReplicaRecord,
    candidate: &mut Candidate,
    round: u64,
) {
    let ballot = Ballot { round, proposer: context.local_replica() };
    record.append_update(context, RecordUpdate::Promise(ballot));
    record.send(context, ballot.proposer, RegisterMessage::Prepare { round });
    candidate.enter_phase(Phase::Preparing(ballot), context.now);
    context.node.statistics.ballots_total += 1;
}

fn poll_prepare(
    context: &mut Context,
    record: &ReplicaRecord,
    candidate: &mut Candidate,
    ballot: Ballot,
) {
    let (config, votes) = (record.config(), candidate.votes);
    let has_own_promise = config.get_rank(ballot.proposer).is_some_and(|rank| votes.contains(rank));
    let awaits_live_member = candidate.grace_ends_at.is_some_and(|time| context.now < time)
        && config.members.iter().enumerate().any(|(rank, &member)| {
            !votes.contains(rank) && context.is_alive(member) && !context.is_suspected(member)
        });
    let quorum_size =
        config.quorum_size() - usize::from(is_mutation_active("prepare_with_minority"));
    if has_own_promise
        && (ballot.round == FIRST_ROUND || (votes.len() >= quorum_size && !awaits_live_member))
    {
        candidate.enter_phase(Phase::Fetching(ballot), context.now);
    } else if candidate.start_retry(context, record, PREPARE_RETRY_INTERVAL) && has_own_promise {
        record.broadcast(context, votes, &RegisterMessage::Prepare { round: ballot.round });
    }
}
