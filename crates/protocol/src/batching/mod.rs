//! Sends the `Accept`s or `Confirm`s of many cells to one peer as one message, and their votes as a
//! bit mask. Forwarded calls and their replies share a [bundle]. Both are only encodings: replicas
//! and ingresses handle and produce the single messages.
//!
//! # Invariant
//!
//! A bit stands for a vote only if the replica produced exactly that vote, and the mask leaves only
//! after the sync that the last of its votes waits for. A batch ID is random for each boot, so a
//! late mask cannot be taken for the answer to another batch.

mod bundle;
mod encoding;
#[cfg(test)]
mod golden;
mod reply_bundle;
mod request_bundle;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

pub use bundle::Bundle;
use bundle::OpenBundles;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, LogPosition, ReplicaId, Timestamp, ValueStatus};
pub use encoding::Batch;
use encoding::{BatchedRequest, Change};
pub(crate) use encoding::{CellPrefix, MAX_BATCH_BYTES, Subject, get_cell_prefix};
pub(crate) use request_bundle::RequestBundler;
use smallvec::SmallVec;

use crate::context::Context;
use crate::message::{Accept, Message, RegisterMessage};
use crate::replica_table::ReplicaTable;

/// While more requests than this await their mask, further ones are sent singly.
const MAX_UNANSWERED_REQUESTS: usize = 16_384;
/// A later mask is ignored, and the hosts' retransmissions replace it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// After an election, a catch-up or an unresolved batch, a peer gets full batches for this long.
const FULL_SUBJECT_DURATION: Duration = Duration::from_secs(2);

type Requests = SmallVec<[BatchedRequest; 1]>;

struct SentBatch {
    peer: ReplicaId,
    is_write: bool,
    subjects: Vec<Subject>,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Batching {
    /// The unsent requests, by peer and [`Batch::is_write`].
    open_batches: BTreeMap<(ReplicaId, bool), Requests>,
    open_bundles: OpenBundles,
    abbreviation_suspended_at: BTreeMap<ReplicaId, Timestamp>,
    sent_batches: BTreeMap<u64, SentBatch>,
    unanswered_count: usize,
    last_id: Option<u64>,
    /// While a replica handles a request of a batch: its sender, and the vote that a bit stands for.
    expected_vote: Option<(ReplicaId, Message)>,
    /// The log position that the votes taken from that batch wait for.
    vote_position: LogPosition,
}

impl Batching {
    /// Call it when `peer` may know another ballot or version of a cell than this node. A batch
    /// that it cannot resolve counts as lost, so the hosts' retransmissions replace it.
    pub fn suspend_abbreviation(&mut self, peer: ReplicaId, now: Timestamp) {
        self.abbreviation_suspended_at.insert(peer, now);
    }

    /// Returns true if `message`, which waits for `position`, has become a bit of a mask.
    pub fn take_vote(&mut self, position: LogPosition, peer: ReplicaId, message: &Message) -> bool {
        let vote =
            self.expected_vote.take_if(|expected| expected.0 == peer && expected.1 == *message);
        vote.inspect(|_| self.vote_position = self.vote_position.max(position)).is_some()
    }

    /// Returns the cells that the sent batch `id` concerns.
    pub fn list_batch_cells(&self, id: u64) -> impl Iterator<Item = CellId> {
        let subjects = self.sent_batches.get(&id).into_iter().flat_map(|batch| &batch.subjects);
        subjects.map(|subject| subject.cell)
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
        let (round, number, change) = match body {
            RegisterMessage::Confirm { round, read_round } => (*round, *read_round, None),
            RegisterMessage::Accept(Accept {
                round,
                version,
                base_ballot: None,
                version_step: version_step @ 0..=255,
                status:
                    status @ (ValueStatus::Idle
                    | ValueStatus::PendingWork
                    | ValueStatus::IdleWithErrors
                    | ValueStatus::DeferrableTimers),
                delta,
            }) if delta.len() <= MAX_BATCH_BYTES / 2 => {
                let change = Change {
                    version_step: *version_step as u8,
                    status: status.clone(),
                    delta: std::mem::take(delta),
                };
                (*round, *version, Some(change))
            }
            RegisterMessage::Accept(_) | RegisterMessage::AcceptAndRelay { .. } => {
                // It must not overtake an earlier `Accept` of its cell.
                if let Entry::Occupied(entry) = self.node.batching.open_batches.entry((peer, true))
                    && entry.get().iter().any(|request| request.subject.cell == cell)
                {
                    let requests = entry.remove();
                    self.send_batches(peer, requests);
                }
                return false;
            }
            RegisterMessage::PreVote { .. }
            | RegisterMessage::PreVoteGranted { .. }
            | RegisterMessage::Offer { .. } => {
                self.node.batching.suspend_abbreviation(peer, self.now);
                return false;
            }
            _ => return false,
        };
        let requests = self.node.batching.open_batches.entry((peer, change.is_some())).or_default();
        requests.push(BatchedRequest { subject: Subject { cell, epoch, round, number }, change });
        true
    }

    /// Sends every open batch and bundle, and forgets the batches whose mask is overdue.
    pub fn close_batches(&mut self) {
        let Batching { sent_batches, unanswered_count, abbreviation_suspended_at, .. } =
            &mut self.node.batching;
        while let Some(oldest) = sent_batches.first_entry()
            && self.now - oldest.get().sent_at > ANSWER_TIMEOUT
        {
            *unanswered_count -= oldest.remove().subjects.len();
        }
        abbreviation_suspended_at.retain(|_, time| self.now - *time < FULL_SUBJECT_DURATION);
        self.close_bundles();
        while let Some(((peer, _), requests)) = self.node.batching.open_batches.pop_first() {
            self.send_batches(peer, requests);
        }
    }

    /// Passes each request of `batch` to its replica, and answers `peer` with the mask.
    pub fn answer_batch(&mut self, replicas: &mut ReplicaTable, peer: ReplicaId, batch: &Batch) {
        let Some(requests) = batch.decode_requests(
            |prefix| replicas.prefetch_subject(prefix),
            |prefix| replicas.find_subject(peer, prefix),
        ) else {
            return self.send(peer, Message::BatchUnresolved);
        };
        let (mut missing_bits, mut has_vote) = (0u64, false);
        for (index, request) in requests.into_iter().enumerate() {
            let vote = request.subject.create_vote(batch.is_write);
            self.node.batching.expected_vote = Some((peer, vote));
            if let Message::Register { cell, epoch, body } = request.into_message() {
                replicas.handle_message(self, peer, cell, epoch, body);
            }
            let is_missing = self.node.batching.expected_vote.take().is_some();
            missing_bits |= u64::from(is_missing) << index;
            has_vote |= !is_missing;
        }
        let position = std::mem::take(&mut self.node.batching.vote_position);
        let position = if is_mutation_active("answer_batch_before_sync") { 0 } else { position };
        // A mask counts as a sign of health, which a node with a failed disk must not give.
        if has_vote {
            self.send_after_sync(position, peer, Message::Votes { id: batch.id, missing_bits });
        }
    }

    fn send_batches(&mut self, peer: ReplicaId, mut requests: Requests) {
        let is_abbreviated = !self.node.batching.abbreviation_suspended_at.contains_key(&peer);
        let mut sent_count = 0;
        while let unsent @ [_, _, ..] = &requests[sent_count..]
            && self.node.batching.unanswered_count <= MAX_UNANSWERED_REQUESTS
        {
            let id = self.node.batching.last_id.unwrap_or_else(|| self.draw_random() >> 2) + 1;
            let (batch, request_count) = Batch::encode_requests(id, unsent, is_abbreviated);
            let subjects = unsent[..request_count].iter().map(|request| request.subject).collect();
            let batching = &mut self.node.batching;
            batching.last_id = Some(id);
            batching.unanswered_count += request_count;
            let sent_batch =
                SentBatch { peer, is_write: batch.is_write, subjects, sent_at: self.now };
            batching.sent_batches.insert(id, sent_batch);
            self.transmit(peer, &Message::Batch(batch));
            sent_count += request_count;
        }
        requests
            .drain(sent_count..)
            .for_each(|request| self.transmit(peer, &request.into_message()));
    }
}
