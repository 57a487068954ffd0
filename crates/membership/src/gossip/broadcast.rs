//! Epidemic broadcast of recent changes, at a bounded rate.
//!
//! Each round sends one packet to a few random peers, which spreads a change exponentially, and to
//! the ring successor, which reaches the nodes that random choice misses. When the queue is full,
//! the oldest change is dropped and left to anti-entropy.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};

use super::Membership;
use super::message::{Body, MAX_UPDATE_BYTES, Update, take_updates};
use crate::{Liveness, Member};

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const RANDOM_PEERS_PER_ROUND: usize = 3;
const ROUNDS_PER_CHANGE: u32 = 5;
/// Holds the refutations of a whole site.
const MAX_QUEUED_SUBJECTS: usize = 512;

struct Subject {
    replica: ReplicaId,
    remaining_round_count: u32,
    /// True if the change leaves the member alive, and concerns no field but its incarnation.
    is_renewal: bool,
}

#[derive(Default)]
pub(super) struct BroadcastState {
    /// The replicas whose state is to be sent, next first.
    subjects: VecDeque<Subject>,
    /// The rounds to send even without subjects, for the values in the message header.
    header_round_count: u32,
    next_round_time: Timestamp,
}

impl BroadcastState {
    pub fn add_subject(&mut self, replica: ReplicaId) {
        self.push_subject(replica, false);
    }

    fn push_subject(&mut self, replica: ReplicaId, mut is_renewal: bool) {
        let index = self.subjects.iter().position(|subject| subject.replica == replica);
        if let Some(unfinished) = index.and_then(|index| self.subjects.remove(index)) {
            is_renewal &= unfinished.is_renewal;
        }
        self.subjects.truncate(MAX_QUEUED_SUBJECTS - 1);
        self.subjects.push_front(Subject {
            replica,
            remaining_round_count: ROUNDS_PER_CHANGE,
            is_renewal,
        });
    }

    pub fn schedule_rounds(&mut self) {
        self.header_round_count = ROUNDS_PER_CHANGE;
    }
}

impl Membership {
    /// Stores `member`, and broadcasts the change.
    pub(super) fn broadcast_member(&mut self, member: Member) {
        let replica = member.profile.replica;
        let is_renewal = self
            .get_member(replica)
            .is_some_and(|stored| stored.with_live_incarnation(member.incarnation) == member);
        self.broadcasts.push_subject(replica, is_renewal);
        self.table.put_member(self.now, member);
    }

    /// Returns the time of the next round, unless there is nothing to send or no peer to send to.
    pub(super) fn advance_broadcasts(&mut self) -> Option<Timestamp> {
        let is_idle =
            self.broadcasts.subjects.is_empty() && self.broadcasts.header_round_count == 0;
        if is_idle || self.get_successor().is_none() {
            return None;
        }
        if self.now >= self.broadcasts.next_round_time {
            self.send_broadcast_round();
        }
        Some(self.broadcasts.next_round_time)
    }

    pub(super) fn send_broadcast_round(&mut self) {
        self.broadcasts.next_round_time = self.now + ROUND_INTERVAL + self.probes.link_delay;
        self.broadcasts.header_round_count = self.broadcasts.header_round_count.saturating_sub(1);
        let updates = self.take_round_updates();
        let mut peers = self.sample_peers(RANDOM_PEERS_PER_ROUND);
        peers.extend(self.get_successor().filter(|successor| !peers.contains(successor)));
        for peer in peers {
            self.send_to_peer(peer, Body::Broadcast(updates.clone()));
        }
    }

    /// Fills one packet from the front of the queue, and moves those subjects to its back.
    fn take_round_updates(&mut self) -> Vec<Update> {
        let (table, subjects) = (&self.table, &mut self.broadcasts.subjects);
        subjects.retain(|&Subject { replica, .. }| {
            table.get_member(replica).is_some() || table.is_removed(replica)
        });
        let updates = subjects.iter().map(|&Subject { replica, is_renewal, .. }| {
            match table.get_member(replica).filter(|_| !table.is_removed(replica)) {
                None => Update::Removal(replica),
                Some(member) if member.liveness == Liveness::Down => {
                    Update::Down { replica, incarnation: member.incarnation }
                }
                Some(member) if is_renewal && member.is_alive() => Update::Alive {
                    replica,
                    incarnation: member.incarnation,
                    digest: member.compute_digest().to_le_bytes(),
                },
                Some(member) => member.into(),
            }
        });
        let updates = take_updates(updates, MAX_UPDATE_BYTES);
        subjects.range_mut(..updates.len()).for_each(|subject| subject.remaining_round_count -= 1);
        subjects.rotate_left(updates.len());
        subjects.retain(|subject| subject.remaining_round_count > 0);
        updates
    }
}
