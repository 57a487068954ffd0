//! What the protocol does about degraded members and slow disks. The runtime's health monitor
//! decides who is degraded, and gossip spreads that. See docs/health.md.
//!
//! # Invariant
//!
//! A host or candidate gives a cell up only if another replica may do better. Waiting for a
//! majority that answers is no such case, however slow its disks are.

use std::time::Duration;

use cellswarm_types::flow_control::{MAX_PING_ROUND_TRIP, PEER_OBSERVATION_LIFETIME};
use cellswarm_types::{ReplicaId, Timestamp, ValueStatus};

use crate::context::Context;

/// A proposer that cannot reach a majority for this long gives the cell up.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
const COMMIT_SAMPLE_COUNT: usize = 8;
const COMMIT_SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

/// The durations of this node's last commits of small changes.
#[derive(Default)]
pub(crate) struct CommitTimes {
    samples: [Duration; COMMIT_SAMPLE_COUNT],
    next_index: usize,
    shortest: Duration,
    recorded_at: Timestamp,
}

impl CommitTimes {
    pub fn record_commit(&mut self, now: Timestamp, duration: Duration) {
        self.recorded_at = now;
        self.samples[self.next_index] = duration;
        self.next_index = (self.next_index + 1) % COMMIT_SAMPLE_COUNT;
        self.shortest = self.samples.into_iter().fold(duration, Duration::min);
    }
}

/// The peers whose latest pong took over [`MAX_PING_ROUND_TRIP`]. They count as degraded, because their
/// own verdict spreads as slowly as their answers.
#[derive(Default)]
pub(crate) struct LatePeers(Vec<(ReplicaId, Timestamp)>);

impl LatePeers {
    pub fn record_pong(&mut self, now: Timestamp, peer: ReplicaId, ping_sent_at: Timestamp) {
        self.0.retain(|&(other, end_time)| other != peer && now < end_time);
        if now - ping_sent_at > MAX_PING_ROUND_TRIP {
            self.0.push((peer, now + PEER_OBSERVATION_LIFETIME));
        }
    }

    /// False for all peers if several are late, because a link or this node is then the likely cause.
    pub fn contains_peer(&self, now: Timestamp, peer: ReplicaId) -> bool {
        matches!(self.0[..], [(other, end_time)] if other == peer && now < end_time)
    }
}

impl Context<'_> {
    pub fn is_degraded(&self, peer: ReplicaId) -> bool {
        self.environment.has_degradation(peer) || self.node.late_peers.contains_peer(self.now, peer)
    }

    /// True if `successor` may take a cell from `host`, although that still claims it.
    pub fn may_preempt(&self, host: ReplicaId, successor: ReplicaId) -> bool {
        self.is_degraded(host) && self.accepts_cells(successor)
    }

    /// True if `host` is degraded, and this node has room for its cells.
    pub fn can_offload(&self, host: ReplicaId) -> bool {
        self.may_preempt(host, self.local_replica())
            && !self.is_overloaded()
            && !self.node.is_memory_exhausted
            && !self.node.balancer.is_dedicated()
    }

    /// Like [`Self::can_offload`], for a cell that no request waits for. Unless it has timers or
    /// sends, it waits until this node has spare capacity, so that the takeovers delay no other cell.
    pub fn can_offload_unused_cell(&self, host: ReplicaId, status: &ValueStatus) -> bool {
        let scheduler = &self.node.scheduler;
        let is_busy =
            scheduler.load.was_recently_congested(self.now) || scheduler.value_loads.is_busy();
        self.can_offload(host) && !(status.is_idle() && is_busy)
    }

    /// Returns the duration of the quickest recent commit, which timeouts follow if all disks are
    /// slow. One quick commit resets it, so an outage leaves no trace.
    pub fn get_commit_duration(&self) -> Duration {
        let CommitTimes { shortest, recorded_at, .. } = self.node.commit_times;
        if self.now - recorded_at < COMMIT_SAMPLE_LIFETIME { shortest } else { Duration::ZERO }
    }

    /// True if a proposer that has waited for the votes of `members` from `since` on must give up.
    /// While a majority answers pings and has working disks, it waits for up to `max_wait`.
    pub fn has_stalled(
        &mut self,
        members: &[ReplicaId],
        since: Timestamp,
        max_wait: Duration,
    ) -> bool {
        let (wait, timeout) =
            (self.now - since, self.scale_quorum_timeout(members, MAJORITY_TIMEOUT));
        if wait < timeout / 2 {
            return false;
        }
        let mut voter_count = 0;
        for &member in members {
            self.probe_peer(member);
            let is_lost = self.has_failed(member)
                || self.is_unreachable(member)
                || self.node.peers.has_disk_failure(member);
            voter_count += usize::from(!is_lost);
        }
        wait >= if voter_count > members.len() / 2 { max_wait.max(timeout) } else { timeout }
    }
}
