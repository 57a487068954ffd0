//! The accept phase: streams a host's deltas to its followers and finds what is committed.
//!
//! # Invariant
//!
//! The proposals of one ballot form one chain, so an acknowledgement of a version covers all
//! earlier versions, and any run of consecutive deltas may be sent as one.

mod chain;
mod relay;
mod resumption;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::prefetch::{Prefetch, prefetch_memory};
use cellswarm_types::{Ballot, RecordUpdate, ReplicaId, Timestamp, ValueId, ValueStatus, Version};

use crate::context::Context;
use crate::message::{Accept, RegisterMessage};
use crate::record::{ReplicaRecord, get_quorum_value};

/// The retransmission timeout while a commit waits. It exceeds a commit window plus a slow fsync.
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The retransmission timeout for a follower that no commit waits for.
const CATCH_UP_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// After this many unanswered retransmissions, a follower is left to maintenance.
const MAX_CATCH_UP_RETRIES: u8 = 2;
/// Each pipelined `Accept` behind a lost one reports the same gap. Repeats within this time are ignored.
const GAP_REPORT_INTERVAL: Duration = Duration::from_millis(60);
/// The same after the offer of a snapshot, because each repeated offer causes another transfer.
const OFFER_INTERVAL: Duration = Duration::from_millis(180);
/// Once a commit has waited for this long, a catch-up is no longer background work.
const URGENT_OFFER_DELAY: Duration = Duration::from_millis(500);
/// A larger retransmission is replaced by a probe, because only the acknowledgement may be lost.
const MAX_UNPROBED_RETRANSMISSION_BYTES: usize = 1000;

struct Batch {
    base: ValueId,
    version: Version,
    delta: Bytes,
    proposed_at: Timestamp,
}

/// What the host knows of one member. The host is its own follower too.
struct Follower {
    replica: ReplicaId,
    acknowledged: Option<Version>,
    /// The value that the follower has once it has received everything sent to it.
    sent: ValueId,
    /// The time of the last retransmission or progress, while an acknowledgement is missing.
    waiting_since: Option<Timestamp>,
    /// The retransmissions since the follower last answered.
    retry_count: u8,
    needs_snapshot: bool,
    lacks_record: bool,
    /// True if the next offer of a snapshot has been charged as background work.
    is_offer_charged: bool,
    /// The follower through which this one receives its `Accept`s.
    relay_rank: Option<u8>,
    last_gap_report: Option<Box<(Version, Timestamp)>>,
}

impl Follower {
    fn is_streaming(&self) -> bool {
        self.retry_count == 0 && !self.needs_snapshot
    }
}

pub(crate) struct Replication {
    ballot: Ballot,
    /// The last proposed value; before the first proposal, the adopted one.
    proposed: ValueId,
    committed: Option<Version>,
    /// Since when the oldest uncommitted proposal has been the oldest.
    commit_waiting_since: Option<Timestamp>,
    chain: VecDeque<Batch>,
    chain_bytes: usize,
    backlog: Option<Box<chain::Backlog>>,
    /// In the order of the config's members.
    followers: Box<[Follower]>,
}

impl Prefetch for Replication {
    fn prefetch_level(&self, depth: usize) {
        if depth == 1 {
            prefetch_memory(&*self.followers);
            self.chain.front().into_iter().for_each(prefetch_memory);
        }
    }
}

impl Replication {
    pub fn new(record: &ReplicaRecord, ballot: Ballot, adopted: ValueId) -> Self {
        let followers = record.config().members.iter().map(|&replica| Follower {
            replica,
            acknowledged: None,
            sent: adopted,
            waiting_since: None,
            retry_count: 0,
            needs_snapshot: false,
            lacks_record: false,
            is_offer_charged: false,
            relay_rank: None,
            last_gap_report: None,
        });
        Self {
            ballot,
            proposed: adopted,
            committed: is_mutation_active("skip_write_back").then_some(adopted.version),
            commit_waiting_since: None,
            chain: VecDeque::new(),
            chain_bytes: 0,
            backlog: None,
            followers: followers.collect(),
        }
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn proposed_version(&self) -> Version {
        self.proposed.version
    }

    /// The highest version committed under this ballot; `None` until the write-back commits.
    pub fn committed(&self) -> Option<Version> {
        self.committed
    }

    pub fn commit_waiting_since(&self) -> Option<Timestamp> {
        self.commit_waiting_since
    }

    pub fn needs_write_back(&self) -> bool {
        self.proposed.ballot != self.ballot && self.committed.is_none()
    }

    pub fn count_uncommitted_bytes(&self) -> usize {
        let uncommitted =
            self.chain.iter().rev().take_while(|batch| Some(batch.version) > self.committed);
        uncommitted.map(|batch| batch.delta.len()).sum()
    }

    /// True if `replica` has accepted this ballot and keeps up with the proposals.
    pub fn is_current(&self, replica: ReplicaId) -> bool {
        self.followers.iter().any(|follower| {
            follower.replica == replica
                && follower.acknowledged.is_some()
                && follower.is_streaming()
        })
    }

    /// Returns the other members that have the record and are healthy. A new host assumes that they do.
    pub fn list_responsive_followers(
        &self,
        context: &Context,
        is_new_host: bool,
    ) -> impl Iterator<Item = ReplicaId> {
        let peers = &context.node.peers;
        let followers = self.followers.iter().filter(move |follower| {
            follower.replica != self.ballot.proposer
                && !follower.lacks_record
                && (peers.has_answered_recently(follower.replica, context.now) || is_new_host)
                && !peers.has_disk_failure(follower.replica)
                && !context.is_degraded(follower.replica)
                && !context.has_failed(follower.replica)
                && !context.is_unreachable(follower.replica)
        });
        followers.map(|follower| follower.replica)
    }

    /// True if every member has synced the last proposed value.
    pub fn is_acknowledged_by_all(&self) -> bool {
        self.followers.iter().all(|follower| follower.acknowledged == Some(self.proposed.version))
    }

    pub fn is_acknowledged_by(&self, replica: ReplicaId) -> bool {
        self.followers.iter().any(|follower| {
            follower.replica == replica && follower.acknowledged == Some(self.proposed.version)
        })
    }

    /// True if the next commit may need a message of several packets.
    pub fn needs_transfer(&self) -> bool {
        self.chain_bytes > MAX_UNPROBED_RETRANSMISSION_BYTES
            || self.followers.iter().any(|follower| follower.needs_snapshot)
    }

    /// Stores and sends the value that `delta` makes of the last proposed one.
    pub fn propose(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        version: Version,
        status: ValueStatus,
        delta: Bytes,
    ) {
        let ballot = (record.header().accepted.ballot != self.ballot).then_some(self.ballot);
        record.append_update(
            context,
            RecordUpdate::Accept { ballot, version, status, delta: delta.clone() },
        );
        let own_vote = RegisterMessage::Accepted { round: self.ballot.round, version };
        if is_mutation_active("count_own_vote_before_sync") {
            record.send(context, self.ballot.proposer, own_vote);
        } else {
            record.send_after_sync(context, self.ballot.proposer, own_vote);
        }
        self.update_relays(context, record, delta.len());
        self.chain_bytes += delta.len();
        self.chain.push_back(Batch {
            base: self.proposed,
            version,
            delta,
            proposed_at: context.now,
        });
        self.proposed = ValueId { ballot: self.ballot, version };
        self.commit_waiting_since.get_or_insert(context.now);

        for rank in 0..self.followers.len() {
            let follower = &mut self.followers[rank];
            follower.waiting_since.get_or_insert(context.now);
            // Otherwise each cell would learn of the same failure by its own retransmissions.
            if context.is_unreachable(follower.replica) {
                follower.retry_count = follower.retry_count.max(MAX_CATCH_UP_RETRIES);
            }
            if follower.replica != self.ballot.proposer
                && (follower.retry_count == 0 || context.is_alive(follower.replica))
            {
                self.send_unsent(context, record, rank);
            }
        }
        self.trim_chain(context);
    }

    pub fn handle_accepted(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
        version: Version,
    ) {
        let follower = &mut self.followers[rank];
        (follower.retry_count, follower.needs_snapshot, follower.lacks_record) = (0, false, false);
        if Some(version) <= follower.acknowledged {
            return;
        }
        follower.acknowledged = Some(version);
        follower.waiting_since = (version < self.proposed.version).then_some(context.now);
        follower.sent = follower.sent.max(ValueId { ballot: self.ballot, version });
        if follower.replica != self.ballot.proposer {
            self.send_unsent(context, record, rank);
        }
        let quorum_size =
            record.config().quorum_size() - usize::from(is_mutation_active("commit_with_minority"));
        let committed = get_quorum_value(
            self.followers.iter().map(|follower| follower.acknowledged),
            quorum_size,
        );
        if committed > self.committed {
            if let Some(batch) = self.chain.iter().rfind(|batch| Some(batch.version) == committed) {
                let (now, duration) = (context.now, context.now - batch.proposed_at);
                if batch.delta.len() <= MAX_UNPROBED_RETRANSMISSION_BYTES {
                    context.node.commit_times.record_commit(now, duration);
                } else if batch.delta.len() > super::large_writes::MAX_SMALL_EFFECT_BYTES {
                    context.node.scheduler.large_writes.record_commit(now, duration);
                }
            }
            self.committed = committed;
            self.commit_waiting_since =
                (committed < Some(self.proposed.version)).then_some(context.now);
        }
        self.trim_chain(context);
    }

    /// Handles a follower's report that it holds `accepted` instead of the base of an `Accept`.
    pub fn handle_behind(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
        accepted: ValueId,
    ) {
        let follower = &mut self.followers[rank];
        let repeat_interval = context.scale_peer_timeout(
            follower.replica,
            if follower.needs_snapshot { OFFER_INTERVAL } else { GAP_REPORT_INTERVAL },
        );
        let is_repeat = follower.last_gap_report.as_deref().is_some_and(|&(version, time)| {
            version == accepted.version && context.now - time < repeat_interval
        });
        let acknowledged =
            follower.acknowledged.map(|version| ValueId { ballot: self.ballot, version });
        if is_repeat || Some(accepted) < acknowledged || accepted == self.proposed {
            return;
        }
        follower.last_gap_report = Some((accepted.version, context.now).into());
        if self.has_backlog_from(accepted) {
            // Like a snapshot, the backlog is background work unless a commit waits for it.
            if !(self.is_catch_up_urgent(context, record)
                || std::mem::take(&mut self.followers[rank].is_offer_charged)
                || context.start_background_work())
            {
                self.followers[rank].retry_count = MAX_CATCH_UP_RETRIES;
                return;
            }
            self.restore_backlog(context.now);
        }
        let follower = &mut self.followers[rank];
        (follower.sent, follower.retry_count) = (accepted, 0);
        if self.chain.iter().any(|batch| batch.base == accepted) {
            self.send_unsent(context, record, rank);
        } else {
            self.offer_snapshot(context, record, rank);
        }
    }

    pub fn handle_missing_record(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
    ) {
        self.followers[rank].lacks_record = true;
        self.offer_snapshot(context, record, rank);
    }

    /// Starts the catch-up of a follower whose value is not in the chain, or that has no record.
    pub fn offer_snapshot(&mut self, context: &mut Context, record: &ReplicaRecord, rank: usize) {
        let follower = &mut self.followers[rank];
        if follower.waiting_since.is_none() {
            return;
        }
        (follower.needs_snapshot, follower.retry_count) = (true, 0);
        let (replica, is_charged) =
            (follower.replica, std::mem::take(&mut follower.is_offer_charged));
        let is_urgent = self.is_catch_up_urgent(context, record);
        if !context.is_transferring(replica, record.cell, is_urgent)
            && (is_urgent || is_charged || context.start_background_work())
        {
            record.send(
                context,
                replica,
                RegisterMessage::Offer { accepted: self.proposed, is_urgent },
            );
        }
    }

    /// True if commits need a follower that lags.
    fn is_catch_up_urgent(&self, context: &Context, record: &ReplicaRecord) -> bool {
        let streaming = self
            .followers
            .iter()
            .filter(|other| other.is_streaming() && context.is_alive(other.replica));
        // A member that seems to keep up may have a stalled disk.
        let timeout = context.scale_quorum_timeout(&record.config().members, URGENT_OFFER_DELAY);
        streaming.count() < record.config().quorum_size()
            || self.commit_waiting_since.is_some_and(|time| context.now - time >= timeout)
    }

    /// Asks the follower at `rank` for its value, and resumes retransmission to it.
    pub fn resume_catch_up(&mut self, context: &mut Context, record: &ReplicaRecord, rank: usize) {
        let follower = &mut self.followers[rank];
        if follower.waiting_since.is_some() && follower.replica != self.ballot.proposer {
            follower.retry_count = follower.retry_count.min(1);
            follower.is_offer_charged = true;
            follower.waiting_since = Some(context.now);
            self.send_accept(context, record, rank, self.proposed, 0);
        }
    }

    /// Retransmits what is due, and returns the time of the next retransmission.
    pub fn retransmit(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
    ) -> Option<Timestamp> {
        for rank in 0..self.followers.len() {
            if self
                .get_retry_time(context, &self.followers[rank])
                .is_none_or(|time| time > context.now)
            {
                continue;
            }
            if self
                .commit_waiting_since
                .is_some_and(|time| context.now - time >= COMMIT_RETRY_INTERVAL)
            {
                context.environment.report_late_work();
            }
            self.remove_broken_relays(context);
            let first_hop = self.followers[rank].relay_rank.map_or(rank, usize::from);
            let is_transferring =
                context.is_transferring(self.followers[first_hop].replica, record.cell, true);
            let follower = &mut self.followers[rank];
            follower.waiting_since = Some(context.now);
            // A follower with a full link catches up in the background, unless a commit needs it.
            if self.commit_waiting_since.is_none()
                && context.cancel_deferred_transfer(follower.replica, record.cell)
            {
                follower.retry_count = MAX_CATCH_UP_RETRIES;
                self.trim_chain(context);
                continue;
            }
            context.probe_peer(follower.replica);
            if !is_transferring || context.is_suspected(follower.replica) {
                follower.retry_count = follower.retry_count.saturating_add(1);
            }
            if !is_transferring {
                let acknowledged =
                    follower.acknowledged.map(|version| ValueId { ballot: self.ballot, version });
                let base = acknowledged
                    .or(self.chain.front().map(|batch| batch.base))
                    .unwrap_or(self.proposed);
                self.send_accept(context, record, rank, base, MAX_UNPROBED_RETRANSMISSION_BYTES);
                context.node.statistics.retransmissions_total += 1;
            }
            self.trim_chain(context);
        }
        self.followers.iter().filter_map(|follower| self.get_retry_time(context, follower)).min()
    }

    pub fn release_memory(&mut self) {
        self.chain.shrink_to_fit();
    }

    /// Scaling only lengthens an interval, so it is omitted while the unscaled time is in the future.
    fn get_retry_time(&self, context: &Context, follower: &Follower) -> Option<Timestamp> {
        let since = follower.waiting_since.filter(|_| follower.replica != self.ballot.proposer)?;
        let compute_time = |scale_interval: &dyn Fn(Duration) -> Duration| {
            let for_commit = self
                .commit_waiting_since
                .map(|time| time.max(since) + scale_interval(COMMIT_RETRY_INTERVAL));
            // Maintenance repeats the offer of a snapshot, at a rate that is limited over all cells.
            let for_catch_up = (!follower.needs_snapshot
                && follower.retry_count < MAX_CATCH_UP_RETRIES)
                .then(|| since + scale_interval(CATCH_UP_RETRY_INTERVAL));
            for_commit.into_iter().chain(for_catch_up).min()
        };
        match compute_time(&|interval| interval)? {
            time if time > context.now => Some(time),
            _ => compute_time(&|interval| {
                context
                    .scale_peer_timeout(follower.replica, interval)
                    .max(context.get_commit_duration() / 2)
            }),
        }
    }

    /// A small `Accept` would overtake a large one and find a gap, so it waits for the transfer.
    fn send_unsent(&mut self, context: &mut Context, record: &ReplicaRecord, rank: usize) {
        let Follower { replica, sent, .. } = self.followers[rank];
        if sent == self.proposed {
            return;
        }
        self.remove_broken_relays(context);
        if self.followers[rank].relay_rank.is_none()
            && !context.is_transferring(replica, record.cell, true)
        {
            let accept = self.create_accept(record, sent, usize::MAX);
            self.followers[rank].sent = self.proposed;
            let Some(target_rank) = self.find_relay_target(rank) else {
                return record.send(context, replica, RegisterMessage::Accept(accept));
            };
            self.followers[target_rank].sent = self.proposed;
            record.send(context, replica, RegisterMessage::AcceptAndRelay { accept, target_rank });
        }
    }

    /// Sends the deltas from `base` on to one follower, directly.
    fn send_accept(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        rank: usize,
        base: ValueId,
        max_bytes: usize,
    ) {
        let accept = self.create_accept(record, base, max_bytes);
        let follower = &mut self.followers[rank];
        (follower.sent, follower.relay_rank) = (self.proposed, None);
        record.send(context, follower.replica, RegisterMessage::Accept(accept));
    }

    /// Returns the deltas from `base` on. If they are gone or exceed `max_bytes`, returns an empty
    /// `Accept` instead, which a follower answers with `Accepted` or `Behind`.
    fn create_accept(&self, record: &ReplicaRecord, base: ValueId, max_bytes: usize) -> Accept {
        let (base, delta) = match self.concatenate_deltas(base, max_bytes) {
            Some(delta) => (base, delta),
            None => (self.proposed, Bytes::new()),
        };
        Accept {
            round: self.ballot.round,
            version: self.proposed.version,
            base_ballot: (base.ballot != self.ballot).then_some(base.ballot),
            version_step: self.proposed.version - base.version,
            status: record.header().status.clone(),
            delta,
        }
    }
}
