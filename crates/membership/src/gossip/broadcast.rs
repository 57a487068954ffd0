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
use crate::Liveness;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const RANDOM_PEERS_PER_ROUND: usize = 3;
const ROUNDS_PER_CHANGE: u32 = 5;
const MAX_QUEUED_SUBJECTS: usize = 128;

#[derive(Default)]
pub(super) struct BroadcastState {
    /// The replicas whose state is to be sent, next first, each with its remaining round count.
    subjects: VecDeque<(ReplicaId, u32)>,
    /// The rounds to send even without subjects, for the values in the message header.
    header_round_count: u32,
    next_round_time: Timestamp,
}

impl BroadcastState {
    pub fn add_subject(&mut self, replica: ReplicaId) {
        self.subjects.retain(|&(subject, _)| subject != replica);
        self.subjects.truncate(MAX_QUEUED_SUBJECTS - 1);
        self.subjects.push_front((replica, ROUNDS_PER_CHANGE));
    }

    pub fn schedule_rounds(&mut self) {
        self.header_round_count = ROUNDS_PER_CHANGE;
    }
}

impl Membership {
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
        self.broadcasts.next_round_time = self.now + ROUND_INTERVAL;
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
        subjects.retain(|&(replica, _)| {
            table.get_member(replica).is_some() || table.is_removed(replica)
        });
        let updates = subjects.iter().map(|&(replica, _)| {
            match table.get_member(replica).filter(|_| !table.is_removed(replica)) {
                None => Update::Removal(replica),
                Some(member) if member.liveness == Liveness::Down => {
                    Update::Down { replica, incarnation: member.incarnation }
                }
                Some(member) => member.into(),
            }
        });
        let updates = take_updates(updates, MAX_UPDATE_BYTES);
        subjects.range_mut(..updates.len()).for_each(|(_, round_count)| *round_count -= 1);
        subjects.rotate_left(updates.len());
        subjects.retain(|&(_, round_count)| round_count > 0);
        updates
    }
}
