//! This node's part in one cell: always an acceptor, and at times a candidate or the host.
//!
//! The files of this module each add one group of methods to [`Replica`].

mod acceptor;
mod candidate;
mod maintenance;
mod packing;
mod paging;
mod pre_vote;
mod quarantine;
mod query;
mod reconfiguration;
mod transfer;

use std::collections::VecDeque;
use std::time::Duration;

use candidate::{CampaignReason, Candidate};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::prefetch::{Prefetch, prefetch_memory};
use cellswarm_types::{Ballot, Epoch, ReplicaId, Timestamp, WorkClass};
use maintenance::MaintenanceState;
pub(crate) use maintenance::{HOST_CHECK_INTERVAL, MaintenanceBudget};
use pre_vote::Election;
use reconfiguration::Successor;
pub(crate) use transfer::{request_snapshot, unpack_snapshot};

use crate::ReplicaSummary;
use crate::context::Context;
use crate::host::Host;
use crate::inbound_request::{InboundRequest, get_request_cost};
use crate::message::{Message, RegisterMessage, ReplyStatus};
use crate::record::{ReplicaRecord, VoteSet};
use crate::run_forecast::RunForecast;
use crate::transitions::ResignationReason;

/// Committed work passes only calls that have waited for less than this.
const MAX_OVERTAKEN_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
enum Role {
    #[default]
    Follower,
    Candidate(Box<Candidate>),
    Host(Box<Host>),
}

pub(crate) struct Replica {
    pub record: ReplicaRecord,
    role: Role,
    /// Requests that wait for execution, or for a host to be found.
    queue: VecDeque<InboundRequest>,
    election: Election,
    /// A later config that does not name this replica.
    successor: Option<Box<Successor>>,
    maintenance: MaintenanceState,
    /// True from a restart until the first accepted value.
    is_restored: bool,
}

impl Prefetch for Replica {
    fn prefetch_level(&self, depth: usize) {
        let Role::Host(host) = &self.role else { return };
        host.prefetch_level(depth);
        if depth == 1 {
            prefetch_memory(self.record.header().name.as_str());
        }
        // Only a request reads the entries of the value.
        if depth == 1 || !self.queue.is_empty() {
            self.record.prefetch_level(depth);
        }
    }
}

impl Replica {
    pub fn new(record: ReplicaRecord, is_restored: bool) -> Self {
        Self {
            record,
            role: Role::Follower,
            queue: VecDeque::new(),
            election: Election::default(),
            successor: None,
            maintenance: MaintenanceState::default(),
            is_restored,
        }
    }

    pub fn get_host(&self) -> Option<&Host> {
        if let Role::Host(host) = &self.role { Some(host) } else { None }
    }

    pub fn get_host_mut(&mut self) -> Option<&mut Host> {
        if let Role::Host(host) = &mut self.role { Some(host) } else { None }
    }

    /// Returns the host that this replica follows, if it has just heard from it.
    pub fn get_responsive_host(&self, context: &Context) -> Option<ReplicaId> {
        let host = self.record.header().promised.proposer;
        self.election.get_next_hop(context).filter(|&next_hop| next_hop == host)
    }

    /// True from the start of a campaign until its first commit.
    pub fn is_activating(&self) -> bool {
        match &self.role {
            Role::Follower => false,
            Role::Candidate(_) => true,
            Role::Host(host) => host.activation.is_some(),
        }
    }

    /// False for a follower with no requests, which only ever reacts to messages.
    pub fn needs_poll(&self) -> bool {
        !matches!(self.role, Role::Follower) || !self.queue.is_empty()
    }

    /// A value that queued requests wait for is evicted only if `is_forced`.
    pub fn can_evict_value(&self, is_forced: bool) -> bool {
        self.get_host()
            .is_none_or(|host| !host.is_using_value() && (is_forced || self.queue.is_empty()))
    }

    pub fn create_summary(&self) -> ReplicaSummary {
        let (host, members) = (self.get_host(), &self.record.config().members);
        let is_current =
            |member: &&ReplicaId| host.is_some_and(|host| host.replication.is_current(**member));
        ReplicaSummary {
            header: self.record.header().clone(),
            is_host: host.is_some(),
            is_on_target: self.maintenance.is_on_target,
            current_voters: members.iter().filter(is_current).copied().collect(),
            message_count: host.map_or(0, |host| host.message_count),
            failures: host.and_then(Host::summarize_failures),
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, inbound: InboundRequest) {
        // An idle host that runs nothing without a majority needs no election after a heal.
        let lacks_majority = self.get_host().is_some_and(Host::is_idle)
            && self.queue.is_empty()
            && !context.probe_majority(&self.record.config().members);
        if lacks_majority || self.declines_new_cell(context) {
            return inbound.reply(context, ReplyStatus::Refused);
        }
        let Some(mut inbound) = inbound.register(context) else { return };
        if let Role::Host(host) = &mut self.role {
            let cell = self.record.cell;
            host.fan_in.record_request(context, &inbound);
            // The successors of a refused request would fill the proxies' windows until its retry.
            inbound.is_admitted |= inbound.forwarded.uses_proxy
                && inbound.forwarded.request.get_stream_position().is_some();
            if host.admission.must_refuse_request(context, &self.queue, &inbound) {
                inbound.feedback.proxy = host.fan_in.assign_proxy(inbound.get_ingress());
                let feedback = host.admission.create_refusal_feedback(context.now);
                return inbound.refuse(context, feedback);
            }
            let cost = get_request_cost(&inbound.forwarded.request);
            context.node.scheduler.hosted_usage.record_usage(cell.0, cost);
        }
        // Committed requests keep their order among themselves.
        let is_committed = |inbound: &InboundRequest| inbound.get_class() == WorkClass::Committed;
        if is_committed(&inbound)
            && !self.queue.iter().rev().any(is_committed)
            && self
                .queue
                .front()
                .is_none_or(|first| context.now - first.received_at < MAX_OVERTAKEN_WAIT)
        {
            self.queue.push_front(inbound);
        } else {
            self.queue.push_back(inbound);
        }
    }

    /// Adds the runs that the next poll will probably start to `forecast`.
    pub fn forecast_runs(&mut self, context: &mut Context, forecast: &mut RunForecast) {
        let Role::Host(host) = &mut self.role else { return };
        host.forecast_runs(context, &mut self.record, &self.queue, forecast);
    }

    pub fn count_queued_requests(&self) -> usize {
        self.queue.len()
    }

    /// Returns the class of the work that the next poll does.
    pub fn get_work_class(&self, context: &Context) -> WorkClass {
        match self.queue.front().map(InboundRequest::get_class) {
            _ if self.get_host().is_none_or(|host| host.activation.is_some()) => {
                WorkClass::Recovery
            }
            Some(WorkClass::New)
                if context.node.scheduler.hosted_usage.is_above_share(self.record.cell.0) =>
            {
                WorkClass::Background
            }
            class => class.unwrap_or(WorkClass::Committed),
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        epoch: Epoch,
        message: RegisterMessage,
    ) {
        use RegisterMessage::*;
        let own_epoch = self.record.config().epoch;
        if self.must_abstain(context) && epoch <= own_epoch && !matches!(message, Moved(_)) {
            return;
        }
        if self.record.is_damaged()
            && epoch == own_epoch
            && !quarantine::is_allowed_in_quarantine(&message)
        {
            return;
        }
        let cell = self.record.cell;
        let ignores_epoch =
            is_mutation_active("vote_without_epoch") && matches!(message, Accepted { .. });
        match message {
            Moved(config) => self.handle_later_config(context, from, *config),
            _ if epoch < own_epoch && !ignores_epoch => {
                if message.is_request() {
                    let body = Moved(Box::new(self.record.config().clone()));
                    context.send(from, Message::Register { cell, epoch, body });
                }
            }
            Offer { accepted, is_urgent } => {
                self.handle_offer(context, from, epoch, accepted, is_urgent)
            }
            Snapshot(snapshot) => self.handle_snapshot(context, from, snapshot),
            Installed if epoch > own_epoch => self.handle_successor_installed(from, epoch),
            _ if epoch > own_epoch => {
                if message.is_request() {
                    context.send(from, Message::Register { cell, epoch, body: NoRecord });
                }
            }
            Pull { signature, is_urgent } => self.handle_pull(context, from, signature, is_urgent),
            QueryInstalled => self.record.send_after_sync(context, from, Installed),
            _ => {
                if let Some(rank) = self.record.config().get_rank(from) {
                    self.handle_member_message(context, from, rank, message);
                }
            }
        }
    }

    /// Handles a message of this record's epoch from the member at `rank`.
    fn handle_member_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        rank: usize,
        message: RegisterMessage,
    ) {
        use RegisterMessage::*;
        let get_ballot = |round| Ballot { round, proposer: from };
        match message {
            Accept(accept) => self.handle_accept(context, get_ballot(accept.round), accept),
            AcceptAndRelay { accept, target_rank } => {
                // Behind a backlog, this copy would only duplicate the host's retransmission.
                if let Some(&target) = self.record.config().members.get(target_rank)
                    && !context.has_transfer_backlog(&[target])
                {
                    let relayed = RelayedAccept { accept: accept.clone(), proposer_rank: rank };
                    self.record.send(context, target, relayed);
                }
                self.handle_accept(context, get_ballot(accept.round), accept)
            }
            RelayedAccept { accept, proposer_rank } => {
                if let Some(&proposer) = self.record.config().members.get(proposer_rank) {
                    self.handle_accept(context, Ballot { round: accept.round, proposer }, accept)
                }
            }
            Confirm { round, read_round } => {
                self.handle_confirm(context, get_ballot(round), read_round)
            }
            Prepare { round } => self.handle_prepare(context, get_ballot(round)),
            Rejected { promised } => self.handle_rejection(context, promised),
            PreVote { is_invited } => self.handle_pre_vote(context, from, is_invited),
            PreVoteDeclined { host } => self.handle_pre_vote_declined(context, from, host),
            QueryClaim => {
                let is_claimed = self.check_claim(context);
                self.record.send(context, from, Claim { is_claimed })
            }
            Claim { is_claimed } => self.handle_claim(context, from, is_claimed),
            Invite { message_rate } => self.handle_invitation(context, rank, message_rate),
            ValueDamaged => self.handle_damaged_member(context, from),
            InviteDeclined => context.node.balancer.record_decline(from, context.now),
            SealCommitted { sealed, next, host } => {
                self.handle_committed_seal(context, sealed, *next, host)
            }
            response => match &mut self.role {
                Role::Host(host) => host.handle_response(context, &self.record, rank, response),
                Role::Candidate(candidate) => {
                    candidate.handle_response(context, &self.record, rank, response)
                }
                Role::Follower => {}
            },
        }
    }

    /// Does everything that is due, and returns the time of the next poll.
    pub fn poll(&mut self, context: &mut Context) -> Option<Timestamp> {
        while let Some(expired) =
            self.queue.pop_front_if(|inbound| inbound.get_deadline() < context.now)
        {
            expired.reply(context, ReplyStatus::Pending);
        }
        if !self.can_propose(context) {
            self.resign(context, ResignationReason::DiskUnhealthy);
            let later_config = self.successor.as_ref().map(|successor| successor.config.clone());
            self.answer_queue(
                context,
                &later_config
                    .map_or(ReplyStatus::Refused, |config| ReplyStatus::NotReplica(Some(config))),
            );
            return None;
        }
        if matches!(self.role, Role::Follower) && !self.queue.is_empty() {
            self.find_host(context);
        }
        self.poll_candidate(context).or_else(|| self.poll_host(context))
    }

    fn poll_host(&mut self, context: &mut Context) -> Option<Timestamp> {
        let Role::Host(host) = &mut self.role else { return None };
        let poll_time = host.poll(context, &mut self.record, &mut self.queue);
        if let Some(activation) =
            host.activation.take_if(|_| host.replication.committed().is_some())
        {
            context.record_takeover(&self.record.header().name, *activation);
        }
        if let Some(successor) = host.take_handover_grant(context) {
            let promised_round = host.replication.ballot().round;
            self.record.send(
                context,
                successor,
                RegisterMessage::PreVoteGranted { promised_round },
            );
        }
        let is_committed =
            host.replication.committed() == Some(self.record.header().accepted.version);
        if self.record.get_next_config().is_some()
            && (is_committed || is_mutation_active("install_before_seal_commits"))
        {
            self.announce_committed_seal(context);
        } else if let Some(reason) = host.find_resignation_reason(context, &self.record) {
            self.resign(context, reason);
            self.answer_queue(context, &ReplyStatus::Refused);
        }
        poll_time
    }

    /// Passes a follower's requests to the host if one is known, and otherwise campaigns. A draining
    /// node campaigns too, because the members that seem willing to host may be unable to.
    fn find_host(&mut self, context: &mut Context) {
        let has_majority = context.probe_majority(&self.record.config().members);
        let promised = self.record.header().promised;
        // The last host may reach members that this node cannot.
        let is_last_resort = !has_majority
            && promised != Ballot::ZERO
            && promised.proposer != context.local_replica()
            && !context.is_unreachable(promised.proposer);
        // The members would grant a degraded host's cell, for which this node has no memory.
        let declines_offload = context.node.is_memory_exhausted
            && context.may_preempt(promised.proposer, context.local_replica())
            && !context.is_down(promised.proposer);
        let next_hop = self
            .election
            .get_next_hop(context)
            .or_else(|| self.election.get_successor(context, promised.proposer))
            .or((is_last_resort || declines_offload).then_some(promised.proposer))
            .filter(|&next_hop| !(has_majority && context.can_offload(next_hop)));
        if let Some(next_hop) = next_hop {
            context.probe_peer(next_hop);
            for inbound in std::mem::take(&mut self.queue) {
                if inbound.has_visited(next_hop) {
                    self.queue.push_back(inbound);
                } else {
                    inbound.relay(context, next_hop);
                }
            }
        }
        if has_majority && !self.queue.is_empty() {
            // Asking only the host takes 2 messages, and a declined pre-vote 16.
            let is_host_responsive =
                context.node.peers.has_just_answered(promised.proposer, context.now);
            let reason = if is_host_responsive {
                CampaignReason::HostCheck
            } else {
                CampaignReason::Request
            };
            self.start_campaign(context, reason);
        }
        if matches!(self.role, Role::Follower) {
            self.answer_queue(context, &ReplyStatus::Refused);
        }
    }

    fn is_frozen(&self) -> bool {
        self.record.header().promised == Ballot::FROZEN
    }

    fn must_abstain(&self, context: &Context) -> bool {
        self.is_frozen() || context.environment.awaits_holder(&self.record.config().members)
    }

    fn can_propose(&self, context: &Context) -> bool {
        context.environment.is_disk_healthy()
            && !self.must_abstain(context)
            && !self.record.is_damaged()
            && self.successor.is_none()
    }

    /// Returns the ballot under which this replica prepares or hosts.
    fn get_own_ballot(&self) -> Option<Ballot> {
        match &self.role {
            Role::Follower => None,
            Role::Candidate(candidate) => candidate.get_ballot(),
            Role::Host(host) => Some(host.replication.ballot()),
        }
    }

    fn claims_cell(&self) -> bool {
        self.get_own_ballot().is_some()
    }

    /// True if other members must not campaign. A claim without a majority would block them for ever.
    fn check_claim(&self, context: &mut Context) -> bool {
        self.claims_cell() && context.probe_majority(&self.record.config().members)
    }

    /// Becomes a follower. Unanswered requests return to the queue: deduplication makes it safe
    /// to run them again, here or elsewhere.
    fn step_down(&mut self) {
        if let Role::Host(host) = std::mem::take(&mut self.role) {
            if host.has_unproposed_changes() && !is_mutation_active("reuse_cached_state") {
                self.record.evict_value();
            }
            self.queue = host.into_requests().chain(self.queue.drain(..)).collect();
        }
    }

    /// Steps down with no successor, and tells the other members to look for a host.
    fn resign(&mut self, context: &mut Context, reason: ResignationReason) {
        if self.claims_cell() {
            context.record_resignation(&self.record.header().name, reason);
            self.record.broadcast(
                context,
                VoteSet::default(),
                &RegisterMessage::Claim { is_claimed: false },
            );
        }
        self.step_down();
    }

    /// Forgets everything that belongs to the record's previous epoch.
    fn reset_for_new_epoch(&mut self) {
        self.step_down();
        (self.election, self.successor, self.maintenance) = Default::default();
    }

    fn answer_queue(&mut self, context: &mut Context, status: &ReplyStatus) {
        std::mem::take(&mut self.queue)
            .into_iter()
            .for_each(|inbound| inbound.reply(context, status.clone()));
    }
}
