//! Sends the `Accept`s or `Confirm`s of many cells to one peer as one message, and their votes as a
//! bit mask. This is only an encoding: replicas handle and produce the single messages.
//!
//! # Invariant
//!
//! A bit stands for a vote only if the replica produced exactly that vote, and the mask leaves only
//! after the sync that the last of its votes waits for. A batch ID is random for each boot, so a
//! late mask cannot be taken for the answer to another batch.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, Epoch, LogPosition, ReplicaId, Timestamp, ValueStatus};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::context::Context;
use crate::message::{Accept, Message, RegisterMessage};

const MAX_BATCH_REQUESTS: usize = u64::BITS as usize;
/// The limit on the encoded requests, which keeps a batch within one packet.
pub(crate) const MAX_BATCH_BYTES: usize = 1380;
/// The version step and the length of a delta.
const DELTA_HEADER_BYTES: usize = 3;
/// While more requests than this await their mask, further ones are sent singly.
const MAX_UNANSWERED_REQUESTS: usize = 16_384;
/// A later mask is ignored, and the hosts' retransmissions replace it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// What a request and its vote have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Subject {
    cell: CellId,
    epoch: Epoch,
    round: u64,
    /// The version of an `Accept`, or the read round of a `Confirm`.
    number: u64,
}

impl Subject {
    fn create_vote(self, is_write: bool) -> Message {
        let Self { cell, epoch, round, number } = self;
        let body = if is_write {
            RegisterMessage::Accepted { round, version: number }
        } else {
            RegisterMessage::Confirmed { round, read_round: number }
        };
        Message::Register { cell, epoch, body }
    }

    fn count_encoded_bytes(self) -> usize {
        let count_varint_bytes = |number: u64| (number | 1).ilog2() as usize / 7 + 1;
        let numbers = [self.epoch, self.round, self.number];
        size_of::<CellId>() + numbers.into_iter().map(count_varint_bytes).sum::<usize>()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    id: u64,
    subjects: SmallVec<[Subject; 1]>,
    /// The version step and delta of each `Accept`. Empty in a batch of `Confirm`s.
    deltas: SmallVec<[(u8, Bytes); 1]>,
    /// Bit `n` is set if `Accept` number `n` has the status `PendingWork`.
    pending_work_bits: u64,
    /// The same for `IdleWithErrors`. An `Accept` with neither bit is `Idle`.
    error_bits: u64,
}

impl Batch {
    pub(crate) fn is_write(&self) -> bool {
        !self.deltas.is_empty()
    }

    fn into_requests(self) -> impl Iterator<Item = (Subject, Message)> {
        let mut deltas = self.deltas.into_iter();
        (0..MAX_BATCH_REQUESTS).zip(self.subjects).map(move |(index, subject)| {
            let Subject { cell, epoch, round, number } = subject;
            let has_pending_work = self.pending_work_bits >> index & 1 == 1;
            let body = match deltas.next() {
                None => RegisterMessage::Confirm { round, read_round: number },
                Some((version_step, delta)) => RegisterMessage::Accept(Accept {
                    round,
                    version: number,
                    base_ballot: None,
                    version_step: version_step.into(),
                    status: if has_pending_work {
                        ValueStatus::PendingWork
                    } else if self.error_bits >> index & 1 == 1 {
                        ValueStatus::IdleWithErrors
                    } else {
                        ValueStatus::Idle
                    },
                    delta,
                }),
            };
            (subject, Message::Register { cell, epoch, body })
        })
    }
}

struct SentBatch {
    peer: ReplicaId,
    is_write: bool,
    subjects: SmallVec<[Subject; 1]>,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Batching {
    /// The unsent batches and their encoded lengths, by peer and [`Batch::is_write`].
    open_batches: BTreeMap<(ReplicaId, bool), (Batch, usize)>,
    sent_batches: BTreeMap<u64, SentBatch>,
    unanswered_count: usize,
    last_id: Option<u64>,
    /// While a replica handles a request of a batch: its sender, and the vote that a bit stands for.
    expected_vote: Option<(ReplicaId, Message)>,
    /// The log position that the votes taken from that batch wait for.
    vote_position: LogPosition,
}

impl Batching {
    /// Returns true if `message`, which waits for `position`, has become a bit of a mask.
    pub fn take_vote(&mut self, position: LogPosition, peer: ReplicaId, message: &Message) -> bool {
        let vote =
            self.expected_vote.take_if(|expected| expected.0 == peer && expected.1 == *message);
        vote.inspect(|_| self.vote_position = self.vote_position.max(position)).is_some()
    }

    /// Returns the votes of `peer` for its batch `id`, except those in `missing_bits`.
    pub fn expand_votes(
        &mut self,
        peer: ReplicaId,
        id: u64,
        missing_bits: u64,
    ) -> Option<impl Iterator<Item = Message> + use<>> {
        self.sent_batches.get(&id).filter(|batch| batch.peer == peer)?;
        let SentBatch { subjects, is_write, .. } = self.sent_batches.remove(&id)?;
        self.unanswered_count -= subjects.len();
        let has_vote = move |index: usize| {
            missing_bits >> index & 1 == 0 || is_mutation_active("count_missing_votes")
        };
        let voted = subjects.into_iter().enumerate().filter(move |(index, _)| has_vote(*index));
        Some(voted.map(move |(_, subject)| subject.create_vote(is_write)))
    }
}

impl Context<'_> {
    /// Adds `message` to a batch for `peer`, or returns false if it must be sent singly.
    pub fn add_to_batch(&mut self, peer: ReplicaId, message: &mut Message) -> bool {
        let &mut Message::Register { cell, epoch, ref mut body } = message else { return false };
        let (round, number, change, status) = match body {
            RegisterMessage::Confirm { round, read_round } => {
                (*round, *read_round, None, ValueStatus::Idle)
            }
            RegisterMessage::Accept(Accept {
                round,
                version,
                base_ballot: None,
                version_step: version_step @ 0..=255,
                status:
                    status
                    @ (ValueStatus::Idle | ValueStatus::PendingWork | ValueStatus::IdleWithErrors),
                delta,
            }) if delta.len() <= MAX_BATCH_BYTES / 2 => {
                let change = (*version_step as u8, std::mem::take(delta));
                (*round, *version, Some(change), status.clone())
            }
            RegisterMessage::Accept(_) => {
                // It must not overtake an earlier `Accept` of its cell.
                self.close_batch(peer, true);
                return false;
            }
            _ => return false,
        };
        let (subject, key) = (Subject { cell, epoch, round, number }, (peer, change.is_some()));
        let byte_count = subject.count_encoded_bytes()
            + change.as_ref().map_or(0, |(_, delta)| DELTA_HEADER_BYTES + delta.len());
        if self.node.batching.open_batches.get(&key).is_some_and(|(batch, batch_bytes)| {
            batch.subjects.len() == MAX_BATCH_REQUESTS || batch_bytes + byte_count > MAX_BATCH_BYTES
        }) {
            self.close_batch(peer, change.is_some());
        }
        let (batch, batch_bytes) = self.node.batching.open_batches.entry(key).or_default();
        *batch_bytes += byte_count;
        batch.pending_work_bits |=
            u64::from(status == ValueStatus::PendingWork) << batch.subjects.len();
        batch.error_bits |=
            u64::from(status == ValueStatus::IdleWithErrors) << batch.subjects.len();
        batch.subjects.push(subject);
        batch.deltas.extend(change);
        true
    }

    /// Sends every open batch, and forgets the batches whose mask is overdue.
    pub fn close_batches(&mut self) {
        let Batching { sent_batches, unanswered_count, .. } = &mut self.node.batching;
        while let Some(oldest) = sent_batches.first_entry()
            && self.now - oldest.get().sent_at > ANSWER_TIMEOUT
        {
            *unanswered_count -= oldest.remove().subjects.len();
        }
        while let Some(((peer, _), (batch, _))) = self.node.batching.open_batches.pop_first() {
            self.send_batch(peer, batch);
        }
    }

    /// Passes each request of `batch` to `handle_request`, and answers `peer` with the mask.
    pub fn answer_batch(
        &mut self,
        peer: ReplicaId,
        batch: Batch,
        mut handle_request: impl FnMut(&mut Self, Message),
    ) {
        let (id, is_write, mut missing_bits) = (batch.id, batch.is_write(), 0u64);
        let mut has_vote = false;
        for (index, (subject, request)) in batch.into_requests().enumerate() {
            self.node.batching.expected_vote = Some((peer, subject.create_vote(is_write)));
            handle_request(self, request);
            let is_missing = self.node.batching.expected_vote.take().is_some();
            missing_bits |= u64::from(is_missing) << index;
            has_vote |= !is_missing;
        }
        let position = std::mem::take(&mut self.node.batching.vote_position);
        let position = if is_mutation_active("answer_batch_before_sync") { 0 } else { position };
        // A mask counts as a sign of health, which a node with a failed disk must not give.
        if has_vote {
            self.send_after_sync(position, peer, Message::Votes { id, missing_bits });
        }
    }

    fn close_batch(&mut self, peer: ReplicaId, is_write: bool) {
        if let Some((batch, _)) = self.node.batching.open_batches.remove(&(peer, is_write)) {
            self.send_batch(peer, batch);
        }
    }

    fn send_batch(&mut self, peer: ReplicaId, mut batch: Batch) {
        if batch.subjects.len() == 1
            || self.node.batching.unanswered_count > MAX_UNANSWERED_REQUESTS
        {
            return batch.into_requests().for_each(|(_, request)| self.transmit(peer, &request));
        }
        batch.id = self.node.batching.last_id.unwrap_or_else(|| self.draw_random() >> 2) + 1;
        let (batching, subjects) = (&mut self.node.batching, batch.subjects.clone());
        batching.last_id = Some(batch.id);
        batching.unanswered_count += subjects.len();
        let sent_batch =
            SentBatch { peer, is_write: batch.is_write(), subjects, sent_at: self.now };
        batching.sent_batches.insert(batch.id, sent_batch);
        self.transmit(peer, &Message::Batch(Box::new(batch)));
    }
}
