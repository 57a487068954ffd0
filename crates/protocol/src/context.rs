//! The node-wide state and services that the ingress and every replica use.
//!
//! # Invariant
//!
//! A message passed to [`Context::send_after_sync`] leaves only after its log position is synced,
//! so no driver can send a vote before the record that backs it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use cellswarm_types::codec::encode_into;
use cellswarm_types::flow_control::VERIFYING_PEER_PROBE_INTERVAL;
use cellswarm_types::memory::MemoryState;
use cellswarm_types::{
    BackupNumber, CellId, CellResult, ErrorCode, Invocation, LogPosition, PeerStatus, Priority,
    RateBucket, ReplicaId, RunOutcome, RunStatus, Timestamp,
};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::background_budget::BackgroundBudget;
use crate::batching::Batching;
use crate::engine_health::EngineHealth;
use crate::failure_reports::FailureReports;
use crate::health::{CommitTimes, LatePeers};
use crate::host_balancer::HostBalancer;
use crate::inbound_request::InboundRegistry;
use crate::ingress::Submission;
use crate::message::{Message, get_cell_transfer_key};
use crate::peer_monitor::PeerMonitor;
use crate::replica_table::PatchBases;
use crate::scheduler::Scheduler;
use crate::subscription::Notice;
use crate::{Environment, Settings, Statistics};

/// The delay before a run that the engine did not take is offered again.
pub(crate) const ENGINE_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// 200 ms of a 10 Mbit/s link.
const MAX_TRANSFER_BACKLOG_BYTES: usize = 256 << 10;
/// A larger encoding buffer is released after use.
const MAX_RETAINED_BUFFER_BYTES: usize = 16 << 10;

/// True if this node could not run the handler. That is not an outcome of the cell, so the run is
/// repeated and nothing is stored.
pub(crate) fn is_engine_failure(outcome: &RunOutcome) -> bool {
    outcome.result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable)
}

/// Keys in order of their due time. An entry cannot be cancelled, so its consumer must tolerate
/// entries that are no longer relevant.
pub(crate) struct Schedule<K>(BinaryHeap<Reverse<(Timestamp, K)>>);

impl<K: Ord> Default for Schedule<K> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<K: Ord> Schedule<K> {
    pub fn insert(&mut self, time: Timestamp, key: K) {
        self.0.push(Reverse((time, key)));
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.0.peek().map(|Reverse((time, _))| *time)
    }

    /// Removes the earliest entries for as long as `is_obsolete` holds for them.
    pub fn discard_leading(&mut self, is_obsolete: impl Fn(&K) -> bool) {
        while self.0.peek().is_some_and(|Reverse((_, key))| is_obsolete(key)) {
            self.0.pop();
        }
    }

    pub fn pop_due(&mut self, now: Timestamp) -> Option<(Timestamp, K)> {
        if self.get_next_time()? > now {
            return None;
        }
        self.0.pop().map(|Reverse(entry)| entry)
    }
}

/// The receiver of a deferred run's outcome.
#[derive(Clone, Copy)]
pub(crate) enum RunOwner {
    Host(CellId),
    /// The counter of a read-only call to a cell that does not exist.
    Ingress(u64),
}

#[derive(Default)]
pub(crate) struct NodeState {
    pub peers: PeerMonitor,
    pub failure_reports: FailureReports,
    pub background_budget: BackgroundBudget,
    pub balancer: HostBalancer,
    pub commit_times: CommitTimes,
    pub late_peers: LatePeers,
    pub engine_health: EngineHealth,
    pub transition_log: RateBucket,
    /// Paces the first writes of new cells during a backlog of transfers.
    pub first_writes: RateBucket,
    pub inbound_requests: InboundRegistry,
    pub batching: Batching,
    pub statistics: Statistics,
    /// Messages from this node to itself.
    pub local_messages: VecDeque<Message>,
    /// Requests that this node's cells and ingress make.
    pub submissions: VecDeque<Submission>,
    /// What this node's hosts have for subscribers.
    pub notices: Vec<Notice>,
    /// The results of subscriptions' reads, by read ID.
    pub event_read_results: Vec<(u64, CellResult)>,
    pub scheduler: Scheduler,
    pub patch_bases: PatchBases,
    pub memory: MemoryState,
    pub is_memory_exhausted: bool,
    pub is_link_saturated: bool,
    pub cell_schedule: Schedule<CellId>,
    pub deferred_runs: FxHashMap<u64, RunOwner>,
    /// The cells that may have a value in memory, in eviction order.
    pub resident_cells: VecDeque<CellId>,
    /// The length of the replies that wait for a commit or a confirmation.
    pub withheld_answer_bytes: usize,
    /// The length of the hosts' uncommitted deltas, and of those that running handlers have reserved.
    pub uncommitted_delta_bytes: usize,
    /// From the engine, after the last run that sent something.
    pub catalog_revision: u64,
    pub latest_backup: BackupNumber,
    pub synced_position: LogPosition,
    awaiting_sync: VecDeque<(LogPosition, ReplicaId, Message)>,
    last_id: u64,
    buffer: Vec<u8>,
}

pub(crate) struct Context<'a> {
    pub environment: &'a mut dyn Environment,
    pub settings: &'a Settings,
    pub node: &'a mut NodeState,
    pub now: Timestamp,
}

impl Context<'_> {
    pub fn local_replica(&self) -> ReplicaId {
        self.settings.replica
    }

    /// Returns a number that no earlier call has returned since the node started.
    pub fn allocate_id(&mut self) -> u64 {
        self.node.last_id += 1;
        self.node.last_id
    }

    pub fn draw_random(&mut self) -> u64 {
        xxh3_64_with_seed(&self.allocate_id().to_le_bytes(), self.settings.seed)
    }

    pub fn send(&mut self, peer: ReplicaId, message: Message) {
        self.send_after_sync(0, peer, message);
    }

    /// Passes `message` to the network at once, and as it is.
    pub fn transmit(&mut self, peer: ReplicaId, message: &Message) {
        let buffer = &mut self.node.buffer;
        encode_into(message, buffer);
        self.environment.send_message(
            peer,
            message.get_priority(),
            message.get_transfer_key(),
            buffer,
        );
        buffer.clear();
        buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    }

    pub fn send_after_sync(
        &mut self,
        position: LogPosition,
        peer: ReplicaId,
        mut message: Message,
    ) {
        if self.node.batching.take_vote(position, peer, &message) {
            return;
        }
        if position > self.node.synced_position {
            self.node.awaiting_sync.push_back((position, peer, message));
        } else if peer == self.local_replica() {
            self.node.local_messages.push_back(message);
        } else if matches!(message, Message::Request(_) | Message::Reply(_)) {
            self.add_to_bundle(peer, message);
        } else if !self.add_to_batch(peer, &mut message) {
            self.transmit(peer, &message);
        }
    }

    pub fn handle_sync(&mut self, position: LogPosition) {
        self.node.synced_position = self.node.synced_position.max(position);
        while let Some((_, peer, message)) =
            self.node.awaiting_sync.pop_front_if(|entry| entry.0 <= position)
        {
            self.send(peer, message);
        }
    }

    /// True while a multi-packet message about `cell` is on its way to `peer`. Urgent traffic
    /// does not wait for a background transfer, so `is_urgent` ignores those.
    pub fn is_transferring(&self, peer: ReplicaId, cell: CellId, is_urgent: bool) -> bool {
        let is_pending = |priority| {
            self.environment.is_transfer_pending(peer, get_cell_transfer_key(cell, priority))
        };
        is_pending(Priority::Live) || (!is_urgent && is_pending(Priority::Background))
    }

    pub fn has_transfer_backlog(&self, peers: &[ReplicaId]) -> bool {
        let byte_counts = peers.iter().map(|&peer| self.environment.count_transfer_bytes(peer));
        byte_counts.sum::<usize>() > MAX_TRANSFER_BACKLOG_BYTES
    }

    /// Returns true if it cancelled a live message about `cell` for which `peer` has no capacity.
    pub fn cancel_deferred_transfer(&mut self, peer: ReplicaId, cell: CellId) -> bool {
        self.environment.cancel_deferred_transfer(peer, get_cell_transfer_key(cell, Priority::Live))
    }

    /// Pings `peer`, unless it has just answered or just been pinged.
    pub fn probe_peer(&mut self, peer: ReplicaId) {
        // It announces the end of its rollback check. The pings of all nodes would take half of its CPU.
        if self.node.peers.has_answered_within(peer, self.now, VERIFYING_PEER_PROBE_INTERVAL)
            && self.environment.is_verifying_disk(peer)
        {
            return;
        }
        let had_failed = self.has_failed(peer);
        let is_unreachable = had_failed && !self.is_alive(peer);
        if peer != self.local_replica()
            && self.node.peers.start_probe(peer, is_unreachable, self.now)
        {
            self.send(peer, Message::Ping { sent_at_us: self.now.0 });
            if !had_failed && self.has_failed(peer) {
                self.environment.report_unresponsive(peer);
            }
        } else if !self.node.peers.is_awaiting_answer(peer, self.now) {
            // Answers keep arriving from a congested peer, but only a pong shows how late they are.
            self.refresh_vote_ability(peer);
        }
    }

    /// Lengthens `timeout` in proportion to the round trips that this node currently observes.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        self.node.peers.scale_timeout(timeout)
    }

    /// Lengthens `timeout` for an answer from `peer`, also in proportion to the round trip to it.
    pub fn scale_peer_timeout(&self, peer: ReplicaId, timeout: Duration) -> Duration {
        self.node.peers.scale_peer_timeout(peer, timeout, self.now)
    }

    /// Lengthens `timeout` for the reply to a request to `peer`.
    pub fn scale_request_timeout(&self, peer: ReplicaId, timeout: Duration) -> Duration {
        self.node.peers.scale_request_timeout(peer, timeout, self.now)
    }

    /// Lengthens `timeout` for the answers of a majority of `members`.
    pub fn scale_quorum_timeout(&self, members: &[ReplicaId], timeout: Duration) -> Duration {
        self.node.peers.scale_quorum_timeout(members, timeout)
    }

    /// Returns true, and charges the budget, if an exchange that no answer needs may start now.
    pub fn start_background_work(&mut self) -> bool {
        !self.node.peers.is_recovering(self.now)
            && self.node.background_budget.start_exchange(self.now)
    }

    /// Pings `peer` if that is needed to keep [`Self::can_vote`] up to date.
    pub fn refresh_vote_ability(&mut self, peer: ReplicaId) {
        if peer != self.local_replica()
            && self.is_alive(peer)
            && self.node.peers.start_health_check(peer, self.now)
        {
            self.send(peer, Message::Ping { sent_at_us: self.now.0 });
        }
    }

    pub fn can_vote(&self, peer: ReplicaId) -> bool {
        peer == self.local_replica()
            || (self.node.peers.can_vote(peer, self.now) && !self.is_suspected(peer))
    }

    pub fn is_suspected(&self, peer: ReplicaId) -> bool {
        self.node.peers.is_suspected(peer, self.now)
    }

    pub fn has_failed(&self, peer: ReplicaId) -> bool {
        self.node.peers.has_failed(peer, self.now)
    }

    pub fn get_status(&self, peer: ReplicaId) -> PeerStatus {
        match self.environment.get_peer_status(peer) {
            PeerStatus::Stable | PeerStatus::Starting
                if self.node.late_peers.contains_peer(self.now, peer) =>
            {
                PeerStatus::Degraded
            }
            status => status,
        }
    }

    pub fn is_alive(&self, peer: ReplicaId) -> bool {
        peer == self.local_replica() || self.get_status(peer).is_alive()
    }

    /// True if gossip or this node's own probes show that `peer` needs its cells taken over.
    pub fn is_down(&self, peer: ReplicaId) -> bool {
        !self.is_alive(peer) || self.node.peers.is_lost(peer)
    }

    /// Like `is_down`, but false as soon as `peer` answers, which gossip reports only later.
    /// A replica that answers but does not vote yet is unreachable, so that requests wait for it.
    pub fn is_unreachable(&self, peer: ReplicaId) -> bool {
        let peers = &self.node.peers;
        if self.environment.is_verifying_disk(peer)
            && (peer == self.local_replica() || peers.has_answered_recently(peer, self.now))
        {
            return true;
        }
        peers.is_lost(peer) || !(self.is_alive(peer) || peers.has_answered_recently(peer, self.now))
    }

    pub fn can_reach_majority(&self, members: &[ReplicaId]) -> bool {
        let mut reachable = members.iter().filter(|&&member| !self.is_unreachable(member));
        members.is_empty() || reachable.nth(members.len() / 2).is_some()
    }

    /// Like `can_reach_majority`, and pings the unreachable `members` if the result is false.
    pub fn probe_majority(&mut self, members: &[ReplicaId]) -> bool {
        let has_majority = self.can_reach_majority(members);
        for &member in members {
            if !has_majority && self.is_unreachable(member) {
                self.probe_peer(member);
            }
        }
        has_majority
    }

    pub fn accepts_cells(&self, peer: ReplicaId) -> bool {
        matches!(self.get_status(peer), PeerStatus::Stable | PeerStatus::Starting)
    }

    pub fn is_overloaded(&self) -> bool {
        self.node.scheduler.load.is_overloaded()
    }

    pub fn is_draining(&self) -> bool {
        self.get_status(self.local_replica()) == PeerStatus::Draining
    }

    /// Gives `invocation` its run ID and `random_seed` or a new one, and starts it. Returns the run ID too.
    pub fn run_handler(
        &mut self,
        owner: RunOwner,
        invocation: Invocation,
        random_seed: Option<u64>,
    ) -> (u64, RunStatus) {
        let (run_id, random_seed) =
            (self.allocate_id(), random_seed.unwrap_or_else(|| self.draw_random()));
        let status = self.environment.run_handler(Invocation { run_id, random_seed, ..invocation });
        if matches!(status, RunStatus::Deferred) {
            self.node.deferred_runs.insert(run_id, owner);
        }
        (run_id, status)
    }
}
