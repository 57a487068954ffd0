//! A replica that has won a ballot: it runs the cell, and proposes the changes in batches.
//!
//! # Invariant
//!
//! A host exists only while its record has promised the host's ballot. It proposes nothing after
//! a seal, and starts no read after one.

mod admission;
mod event_gate;
mod execution;
mod fan_in;
mod forecast;
mod inbox_evictor;
mod large_writes;
mod majority_check;
mod outbox_sender;
mod output_gate;
mod packing;
mod page_misses;
mod pending_work;
mod reorder_buffer;
mod replication;
mod reply_waiters;
mod send_window;
mod sends;
mod sink_window;

use std::collections::VecDeque;
use std::time::Duration;

use admission::HostAdmission;
pub(crate) use admission::{CreditDelay, is_flooded};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::prefetch::Prefetch;
use cellswarm_types::{
    Ballot, Config, DeltaBuilder, NextEpochStatus, ReplicaId, RunOutcome, Timestamp, ValueId,
    ValueStatus, Version,
};
use event_gate::EventGate;
use execution::{DeferredJob, Job};
use fan_in::FanIn;
use inbox_evictor::InboxEvictor;
use majority_check::MajorityCheck;
use outbox_sender::OutboxSender;
use output_gate::OutputGate;
use page_misses::PageMisses;
use pending_work::PendingWork;
use reorder_buffer::ReorderBuffer;
use replication::Replication;
use reply_waiters::ReplyWaiters;
pub(crate) use sends::HostRequestKey;

use crate::cell::SenderCache;
use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::message::RegisterMessage;
use crate::record::ReplicaRecord;
use crate::transitions::{Activation, ResignationReason};

/// While a proposal is uncommitted, further changes are merged for this long.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);
const CONGESTED_BATCH_INTERVAL: Duration = Duration::from_millis(120);
/// On a saturated link, a busy cell merges changes for this long, even if all are committed.
const SATURATED_LINK_BATCH_INTERVAL: Duration = Duration::from_millis(80);
/// A longer delta would occupy the link for so long that the node counts as congested.
const MAX_DELAYED_DELTA_BYTES: usize = 4 << 10;
/// A longer delta shares its packet with few others.
const MAX_QUIET_DELTA_BYTES: usize = 512;
/// The longest wait for a majority that answers pings.
const MAX_VOTE_WAIT: Duration = Duration::from_secs(5);
/// The same for a change that needs a transfer, which a new ballot would void. That transfer may be
/// queued at a relay, or not be requested yet.
const MAX_LARGE_CHANGE_WAIT: Duration = Duration::from_secs(20);
/// The same while the transport of this node is sending it.
const MAX_TRANSFER_WAIT: Duration = Duration::from_secs(60);
/// A follower that has not answered a new host after this long is no proxy.
const FIRST_VOTE_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest pause for a successor that has accepted an invitation.
const HANDOVER_PAUSE: Duration = Duration::from_millis(400);

/// Execution is paused so that `successor` can take over with no request in progress.
struct Handover {
    successor: ReplicaId,
    ends_at: Timestamp,
    is_granted: bool,
}

pub(crate) struct Host {
    pub replication: Replication,
    pub message_count: u64,
    /// The messages that this host has handled during the node's present congestion.
    pub congested_message_count: u8,
    /// Present until the first commit.
    pub activation: Option<Box<Activation>>,
    /// False for a host that has been packed since its election.
    pub is_elected: bool,
    is_engine_unusable: bool,
    gate: OutputGate,
    reorder_buffer: ReorderBuffer,
    /// The version of the value in memory, which includes `changes`.
    version: Version,
    adopted_version: Version,
    /// The time of the first transaction.
    started_at: Option<Timestamp>,
    changes: DeltaBuilder,
    /// Has no unstored change except during `execute`.
    senders: SenderCache,
    proposed_at: Timestamp,
    /// True if the last proposal was short and had several versions, unlike a sequential client's.
    gains_from_merging: bool,
    /// True if the last proposal had one small change, and followed a pause. A second change is then
    /// mostly a coincidence, so its wait for a third would rarely save a proposal.
    is_quiet: bool,
    /// `None` until the adopted value has been examined.
    pending_work: Option<PendingWork>,
    outbox: Option<Box<OutboxSender>>,
    inbox: Option<Box<InboxEvictor>>,
    may_need_inbox_eviction: bool,
    deferred_job: Option<Box<DeferredJob>>,
    page_misses: Option<Box<PageMisses>>,
    majority_check: Option<Box<MajorityCheck>>,
    reply_waiters: Option<Box<ReplyWaiters>>,
    pub admission: HostAdmission,
    pub fan_in: FanIn,
    was_last_job_timer: bool,
    /// The longest recent reply. It decays with each shorter one.
    peak_answer_bytes: u32,
    /// Since when the next reply has waited for memory.
    reply_waiting_since: Option<Timestamp>,
    /// Nonzero while the next call must run again, because the node had no room for this much of effects.
    expected_delta_bytes: u32,
    pub event_gate: EventGate,
    handover: Option<Handover>,
    /// True if the last poll has returned no time other than that of a retransmission.
    awaits_only_votes: bool,
}

impl Prefetch for Host {
    fn prefetch_level(&self, depth: usize) {
        self.replication.prefetch_level(depth);
        self.gate.prefetch_level(depth);
    }
}

impl Host {
    /// `record` must hold the value `adopted`.
    pub fn new(record: &ReplicaRecord, ballot: Ballot, adopted: ValueId) -> Self {
        Self {
            replication: Replication::new(record, ballot, adopted),
            message_count: 0,
            congested_message_count: 0,
            activation: None,
            is_elected: false,
            is_engine_unusable: false,
            gate: OutputGate::new(record.config().members.len()),
            reorder_buffer: ReorderBuffer::default(),
            version: adopted.version,
            adopted_version: adopted.version,
            started_at: None,
            changes: DeltaBuilder::default(),
            senders: SenderCache::default(),
            proposed_at: Timestamp::default(),
            gains_from_merging: false,
            is_quiet: false,
            pending_work: PendingWork::from_status(&record.header().status),
            outbox: None,
            inbox: None,
            may_need_inbox_eviction: false,
            deferred_job: None,
            page_misses: None,
            majority_check: None,
            reply_waiters: None,
            admission: HostAdmission::default(),
            fan_in: FanIn::default(),
            was_last_job_timer: false,
            peak_answer_bytes: 0,
            reply_waiting_since: None,
            expected_delta_bytes: 0,
            event_gate: EventGate::new(adopted.version),
            handover: None,
            awaits_only_votes: false,
        }
    }

    /// Does everything that is due, and returns the time of the next poll.
    pub fn poll(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        let now = context.now;
        self.handover.take_if(|handover| handover.ends_at <= now);
        let is_new_host = self.started_at.is_none_or(|time| now - time < FIRST_VOTE_TIMEOUT);
        self.fan_in
            .update_proxies(self.replication.list_responsive_followers(context, is_new_host));
        if let Some(committed) = self.replication.committed() {
            self.event_gate.release_segments(
                &record.header().name,
                committed,
                &mut context.node.notices,
            );
        }
        // These must precede the answers to their polls, which may be `already_applied`.
        self.release_deferred_outcomes(context);
        // This makes room for further answers.
        self.gate.release_answers(context, self.replication.committed(), &mut self.fan_in);
        let is_open = record.get_next_config().is_none() || is_mutation_active("serve_after_seal");
        let execution_time = if is_open { self.execute(context, record, queue) } else { None };
        self.gate.release_answers(context, self.replication.committed(), &mut self.fan_in);
        let proposal_time = self.propose_when_due(context, record);
        let confirmation_time = self.gate.confirm_reads(context, record, &self.replication);
        let retransmission_time = self.replication.retransmit(context, record);
        let other_times = [
            execution_time,
            proposal_time,
            confirmation_time,
            self.submit_sends(context, record),
            self.query_sources(context, record),
            self.reorder_buffer.expire_streams(context),
            self.handover.as_ref().map(|handover| handover.ends_at),
        ];
        self.awaits_only_votes = other_times.iter().all(Option::is_none);
        other_times.into_iter().chain([retransmission_time]).flatten().min()
    }

    /// True if an `Accepted` from `member` gives a poll no work, unless it commits a version.
    pub fn expects_vote(&self, member: ReplicaId) -> bool {
        self.handover.is_none() && self.replication.is_current(member)
    }

    /// True if votes have ended everything for which the last poll has returned a time.
    pub fn has_no_timeouts(&self) -> bool {
        self.awaits_only_votes && self.replication.is_acknowledged_by_all()
    }

    /// Handles the answer of the member at `rank` to one of this host's messages.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
        response: RegisterMessage,
    ) {
        let own_round = self.replication.ballot().round;
        match response {
            RegisterMessage::Accepted { round, version } if round == own_round => {
                self.replication.handle_accepted(context, record, rank, version);
            }
            RegisterMessage::Behind { round, accepted } if round == own_round => {
                self.replication.handle_behind(context, record, rank, accepted);
            }
            RegisterMessage::Confirmed { round, read_round } if round == own_round => {
                self.gate.handle_confirmed(record, rank, read_round);
            }
            RegisterMessage::NoRecord => {
                self.replication.handle_missing_record(context, record, rank)
            }
            RegisterMessage::Installed => self.replication.resume_catch_up(context, record, rank),
            _ => {}
        }
    }

    pub fn handle_run_outcome(&mut self, run_id: u64, outcome: RunOutcome) {
        if let Some(deferred) =
            self.deferred_job.as_mut().filter(|deferred| deferred.run_id == run_id)
        {
            deferred.outcome = Some(outcome);
        }
    }

    /// Returns the version of the value in memory, which may be uncommitted.
    pub fn get_version(&self) -> Version {
        self.version
    }

    /// True if the value in memory differs from the stored one.
    pub fn has_unproposed_changes(&self) -> bool {
        self.version > self.replication.proposed_version()
    }

    /// True if the value has unproposed changes, or a running handler shares it.
    pub fn is_using_value(&self) -> bool {
        self.has_unproposed_changes() || self.deferred_job.is_some()
    }

    pub fn count_answer_bytes(&self) -> usize {
        let held_outcome =
            self.deferred_job.as_ref().and_then(|deferred| deferred.outcome.as_ref());
        self.gate.byte_count() + held_outcome.map_or(0, RunOutcome::estimate_memory_bytes)
    }

    pub fn count_delta_bytes(&self) -> usize {
        let reserved_bytes = self.deferred_job.as_ref().map_or(0, |_| self.expected_delta_bytes);
        self.replication.count_uncommitted_bytes() + reserved_bytes as usize
    }

    /// Returns why this host can no longer serve its cell, if that is so.
    pub fn find_resignation_reason(
        &self,
        context: &mut Context,
        record: &ReplicaRecord,
    ) -> Option<ResignationReason> {
        if self.is_engine_unusable {
            return Some(ResignationReason::EngineUnusable);
        }
        self.is_stalled(context, record).then_some(ResignationReason::NoMajority)
    }

    fn is_stalled(&self, context: &mut Context, record: &ReplicaRecord) -> bool {
        let waits = [self.replication.commit_waiting_since(), self.gate.confirm_waiting_since()];
        let Some(since) = waits.into_iter().flatten().min() else { return false };
        let members = &record.config().members;
        let is_receiving = |&member: &ReplicaId| context.is_transferring(member, record.cell, true);
        let max_wait = match context.now - since {
            wait if wait < MAX_VOTE_WAIT || !self.replication.needs_transfer() => MAX_VOTE_WAIT,
            _ if members.iter().any(is_receiving) => MAX_TRANSFER_WAIT,
            _ => MAX_LARGE_CHANGE_WAIT,
        };
        context.has_stalled(members, since, max_wait)
    }

    /// Proposes the changes so far, if any, without waiting for the batch interval.
    pub fn propose_changes(&mut self, context: &mut Context, record: &mut ReplicaRecord) {
        if self.has_unproposed_changes() || self.replication.needs_write_back() {
            let status =
                match self.pending_work.as_ref().filter(|_| record.get_next_config().is_none()) {
                    Some(work) if self.has_unproposed_changes() => work.get_status(),
                    _ => record.header().status.clone(),
                };
            assert!(
                record.get_partial_value().is_some() || !self.has_unproposed_changes(),
                "the value of {} was evicted with unproposed changes",
                record.header().name
            );
            let value = record.get_partial_value_mut();
            let delta = value.map(|value| self.changes.take_paged_delta(value, self.version));
            let delta = delta.unwrap_or_default();
            let merge_factor =
                SATURATED_LINK_BATCH_INTERVAL.div_duration_f32(context.now - self.proposed_at);
            self.gains_from_merging = self.version > self.replication.proposed_version() + 1
                && delta.len() as f32 * merge_factor <= MAX_DELAYED_DELTA_BYTES as f32;
            self.is_quiet = self.version == self.replication.proposed_version() + 1
                && delta.len() <= MAX_QUIET_DELTA_BYTES
                && context.now - self.proposed_at > BATCH_INTERVAL;
            self.replication.propose(context, record, self.version, status, delta);
            self.proposed_at = context.now;
        }
    }

    /// Proposes the current value as the last of its epoch.
    pub fn propose_seal(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        next: Config,
    ) {
        self.propose_changes(context, record);
        let next_status = match record.header().status {
            ValueStatus::Idle => NextEpochStatus::Idle,
            ValueStatus::Deleted | ValueStatus::Dormant => NextEpochStatus::Deleted,
            // The next host examines the value, and corrects the status.
            _ => NextEpochStatus::PendingWork,
        };
        self.propose_status(
            context,
            record,
            ValueStatus::Sealed { next: Box::new(next), next_status },
        );
    }

    /// Proposes the value, which must have no unproposed changes, with another `status`.
    pub fn propose_status(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        status: ValueStatus,
    ) {
        self.version += 1;
        self.replication.propose(context, record, self.version, status, bytes::Bytes::new());
    }

    /// Pauses execution for `successor`, which asks to take over by invitation.
    pub fn start_handover(&mut self, now: Timestamp, successor: ReplicaId) {
        let ends_at =
            self.handover.as_ref().map_or(now + HANDOVER_PAUSE, |handover| handover.ends_at);
        self.handover = Some(Handover { successor, ends_at, is_granted: false });
    }

    /// Returns the successor that may now take over, once per request from it. One that lacks the
    /// last change would stop the cell while it fetches the value.
    pub fn take_handover_grant(&mut self, context: &Context) -> Option<ReplicaId> {
        let successor = self.handover.as_ref()?.successor;
        let is_ready = self.is_idle()
            && (self.replication.is_acknowledged_by(successor) || context.is_draining());
        let handover =
            self.handover.as_mut().filter(|handover| is_ready && !handover.is_granted)?;
        handover.is_granted = true;
        Some(handover.successor)
    }

    /// Releases the spare capacity of an idle host's queues.
    pub fn release_memory(&mut self) {
        if self.is_idle() {
            self.gate.release_memory();
            self.senders.release_memory();
            self.replication.release_memory();
            self.event_gate.release_memory();
            self.majority_check.take_if(|_| self.deferred_job.is_none());
            self.inbox.take_if(|_| !self.may_need_inbox_eviction);
            self.outbox.take_if(|_| self.pending_work.as_ref().is_some_and(|work| !work.has_sends));
        }
    }

    /// Returns every request that this host has taken and not answered.
    pub fn into_requests(self) -> impl Iterator<Item = InboundRequest> {
        let running = self.deferred_job.and_then(|deferred| match deferred.job {
            Job::Request(inbound) => Some(inbound),
            Job::Timer(_) => None,
        });
        self.gate.into_requests().chain(running).chain(self.reorder_buffer.into_requests())
    }

    pub fn is_idle(&self) -> bool {
        self.replication.committed() == Some(self.version) && self.gate.len() == 0
    }

    fn is_paused(&self, now: Timestamp) -> bool {
        self.handover.as_ref().is_some_and(|handover| now < handover.ends_at)
    }

    fn propose_when_due(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
    ) -> Option<Timestamp> {
        let due_at = self.get_proposal_time(context, record);
        if due_at <= context.now {
            self.propose_changes(context, record);
        }
        self.has_unproposed_changes().then_some(due_at)
    }

    fn get_proposal_time(&self, context: &Context, record: &ReplicaRecord) -> Timestamp {
        let saves_bytes = context.node.is_link_saturated && self.gains_from_merging;
        if (self.replication.commit_waiting_since().is_none() || self.is_quiet) && !saves_bytes {
            context.now
        } else if context.node.scheduler.needs_larger_batches(context.now, record.cell) {
            self.proposed_at + CONGESTED_BATCH_INTERVAL
        } else if saves_bytes {
            self.proposed_at + SATURATED_LINK_BATCH_INTERVAL
        } else {
            self.proposed_at + BATCH_INTERVAL
        }
    }
}
