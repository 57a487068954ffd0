//! Makes a retried message take effect once. [`Section::Senders`] has one entry per sender.
//!
//! # Invariants
//!
//! A message is never applied twice and never silently dropped, and the section's size is bounded.
//! So whatever is forgotten about a sequence turns into an explicit error for its retries.

use std::mem::{Discriminant, discriminant};

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ErrorCode, MessageId, Operation, Request, Section, SendAttempt, SenderId,
    SenderKind, SequenceDetails, codec,
};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::reply_list::PayloadHash;
use super::sender_compaction::{EvictionClass, SenderKey, get_sender_key};
use super::sender_entry::SenderEntry;
use super::{Answer, MetadataKey, Step, Transaction};

/// A longer reply is stored at once, so that compaction keeps the section's size bounded.
const MAX_CACHED_REPLY_BYTES: usize = 1024;

/// The decoded entries of one run of requests, so that each is decoded and encoded once.
///
/// [`Transaction::store_sender_entries`] must empty it before the value is proposed.
#[derive(Default)]
pub(crate) struct SenderCache {
    entries: Vec<CachedEntry>,
    indexes: FxHashMap<(SenderId, Discriminant<SenderKind>), usize>,
}

struct CachedEntry {
    key: SenderKey,
    entry: SenderEntry,
    is_changed: bool,
}

impl SenderCache {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn find_index(&self, id: &MessageId) -> Option<usize> {
        self.indexes.get(&(id.sender, discriminant(&id.kind))).copied()
    }

    /// Returns the index of the new entry.
    fn insert_entry(&mut self, id: &MessageId, entry: SenderEntry) -> usize {
        let index = self.entries.len();
        self.indexes.insert((id.sender, discriminant(&id.kind)), index);
        self.entries.push(CachedEntry { key: get_sender_key(id), entry, is_changed: false });
        index
    }
}

fn hash_operation(operation: &Operation) -> PayloadHash {
    let hash = match operation {
        Operation::Call { method, payload, .. } => {
            xxh3_64_with_seed(payload, xxh3_64(method.as_bytes()))
        }
        _ => xxh3_64(&codec::encode(operation)),
    };
    (hash as u32).to_le_bytes()
}

impl Transaction<'_> {
    /// Returns the step for a request that must not run now, or `None` for a new one.
    pub(super) fn deduplicate_request(&mut self, request: &Request) -> Option<Step> {
        let Some(id) = &request.message_id else { return None };
        let payload_hash = hash_operation(&request.operation);
        if let Some(answer) = self.check_message(id, payload_hash) {
            return Some(Step::Answer(answer));
        }
        if let SenderKind::Connection { predecessor: Some(sequence), .. } = id.kind
            && !self.is_sequence_settled(id, sequence)
        {
            let index = self.load_sender_entry(id);
            let last_sequence =
                index.map_or(0, |index| self.senders.entries[index].entry.get_highest_sequence());
            return Some(Step::AwaitPredecessor { last_sequence });
        }
        let Answer { is_duplicate, result, .. } =
            self.check_message(request.original_id.as_deref()?, payload_hash)?;
        // The details describe `message_id` only, and its successors need an outcome of it.
        let result = result.map_err(|error| CellError { sequence: None, ..error });
        self.record_message(id, payload_hash, &result);
        Some(Step::Answer(Answer { is_duplicate, ..self.create_answer(result) }))
    }

    /// Stores the outcome of a request for which `deduplicate_request` returned `None`.
    pub(super) fn record_result(
        &mut self,
        request: &Request,
        result: Result<Bytes, CellError>,
    ) -> Answer {
        if let Some(id) = &request.message_id {
            let payload_hash = hash_operation(&request.operation);
            for id in std::iter::once(id).chain(request.original_id.as_deref()) {
                self.record_message(id, payload_hash, &result);
            }
        }
        self.create_answer(result)
    }

    /// Returns the outcome that a release with disk format 1 or 2 has stored for `send`.
    pub(super) fn find_outcome_under_client_id(
        &mut self,
        send: &SendAttempt,
    ) -> Option<Result<Bytes, CellError>> {
        if !send.content.has_client_id {
            return None;
        }
        let id = MessageId::new(SenderId(!send.source.id().0), send.sequence);
        let index = self.load_sender_entry(&id)?;
        let entry = &self.senders.entries[index].entry;
        match entry.replies.find_reply(send.sequence) {
            Some(reply) => Some(reply.to_answer().1.result),
            None => entry.is_settled(send.sequence).then(|| Ok(Bytes::new())),
        }
    }

    /// Returns the cache index of the entry of the sender of `id`, if it has an entry.
    fn load_sender_entry(&mut self, id: &MessageId) -> Option<usize> {
        self.senders.find_index(id).or_else(|| {
            let bytes = self.value[Section::Senders].get(&get_sender_key(id))?;
            Some(self.senders.insert_entry(id, SenderEntry::decode_stored(bytes)))
        })
    }

    /// True if the message `sequence` of the sender of `id` can no longer take effect.
    pub(super) fn is_sequence_settled(&mut self, id: &MessageId, sequence: u64) -> bool {
        self.load_sender_entry(id).is_some_and(|index| {
            let CachedEntry { key, entry, .. } = &self.senders.entries[index];
            entry.is_settled(sequence)
                || self.find_block_reply(key, entry.blocks, sequence).is_some()
        })
    }

    /// Returns the answer for a message that must not run, or `None` for a new message.
    fn check_message(&mut self, id: &MessageId, payload_hash: PayloadHash) -> Option<Answer> {
        if is_mutation_active("skip_deduplication") {
            return None;
        }
        let index = self.load_sender_entry(id);
        let is_plain = id.kind == SenderKind::Client && id.since.is_none();
        if index.is_none()
            && is_plain
            && let Err(error) = self.admit_plain_sender()
        {
            return Some(self.create_answer(Err(error)));
        }
        let entry = match index {
            Some(index) => &self.senders.entries[index].entry,
            None => &self.create_sender_entry(id),
        };
        let reply = match entry.replies.find_reply(id.sequence) {
            Some(reply) => Some(reply.to_answer()),
            None => self.find_block_reply(&get_sender_key(id), entry.blocks, id.sequence),
        };
        let (code, reason) = match reply {
            Some((stored_hash, answer)) if stored_hash == payload_hash => return Some(answer),
            Some(_) => (
                ErrorCode::SequenceReused,
                "was used for another method or payload; use a new sequence",
            ),
            None if entry.is_in_applied_range(id.sequence) => (
                ErrorCode::AlreadyApplied,
                "was handled earlier, and its reply or handler error is no longer stored",
            ),
            None if Some(id.sequence) <= entry.floor => (
                ErrorCode::SequenceExpired,
                "is older than the sender's window; an earlier attempt may have taken effect",
            ),
            None if id
                .since
                .is_some_and(|since| !(entry.horizon..=self.base_version).contains(&since)) =>
            {
                (
                    ErrorCode::SequenceExpired,
                    "has a Cell-Since that is not a recent version of the cell; an earlier attempt may have taken effect",
                )
            }
            None if id.kind.issued_at_s().is_some_and(|time_s| time_s < entry.horizon) => (
                ErrorCode::SequenceExpired,
                "is older than a sender that the cell has evicted; an earlier attempt may have taken effect",
            ),
            None => return None,
        };
        let details = SequenceDetails {
            highest_sequence: entry.get_highest_sequence(),
            version: self.base_version,
        };
        let error =
            code.with_message(format!("sequence {} for cell {} {reason}", id.sequence, self.name));
        Some(self.create_answer(Err(CellError { sequence: Some(details), ..error })))
    }

    /// Stores the outcome of a message for which `check_message` returned `None`.
    fn record_message(
        &mut self,
        id: &MessageId,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        let stored_index = self.load_sender_entry(id);
        let index = stored_index.unwrap_or_else(|| {
            let entry = self.create_sender_entry(id);
            self.senders.insert_entry(id, entry)
        });
        let now_s = self.get_time_s();
        let CachedEntry { key, entry, is_changed } = &mut self.senders.entries[index];
        let previous_class = stored_index.and(EvictionClass::from_entry(key, entry));
        // MQTT passes no reply on to its client.
        let is_mqtt = matches!(id.kind, SenderKind::Connection { .. } | SenderKind::Session { .. });
        let result = if is_mqtt && result.is_ok() { &Ok(Bytes::new()) } else { result };
        let (previous_floor, previous_time_s) = (entry.floor, entry.activity.time_s);
        entry.add_reply(id, self.new_version, now_s, payload_hash, result);
        let may_release_block = previous_floor < entry.floor || previous_time_s < now_s;
        (*is_changed, self.is_changed) = (true, true);

        let class = EvictionClass::from_entry(key, entry);
        if entry.needs_block() || (may_release_block && entry.blocks.count > 0) {
            let (key, mut entry) = (key.clone(), std::mem::take(entry));
            self.archive_replies(&key, &mut entry, id.retry_window.is_some());
            self.senders.entries[index].entry = entry;
        }
        if class != previous_class {
            self.adjust_sender_count(previous_class, -1);
            self.adjust_sender_count(class, 1);
        }
        // The limits on senders count the stored entries.
        if stored_index.is_none()
            || class != previous_class
            || result.as_ref().is_ok_and(|body| body.len() > MAX_CACHED_REPLY_BYTES)
        {
            self.store_sender_entries();
        }
    }

    /// Moves the cached entries into the value. Their messages have created versions that are not
    /// proposed yet, so this creates no further one.
    pub fn store_sender_entries(&mut self) {
        let was_changed = std::mem::take(&mut self.is_changed);
        for CachedEntry { key, entry, is_changed } in std::mem::take(self.senders).entries {
            if is_changed {
                self.set(Section::Senders, &key, Some(entry.encode()));
            }
        }
        if self.is_changed {
            self.sweep_senders();
            if self.needs_compaction() {
                self.compact_senders();
            }
        }
        self.is_changed = was_changed;
    }

    fn adjust_sender_count(&mut self, class: Option<EvictionClass>, difference: isize) {
        if let Some(class) = class {
            self.adjust_count(class.count_key(), difference);
        }
    }

    pub(super) fn adjust_count(&mut self, key: MetadataKey, difference: isize) {
        self.set_metadata(key, self.get_metadata::<usize>(key).saturating_add_signed(difference));
    }

    fn create_sender_entry(&self, id: &MessageId) -> SenderEntry {
        let mut entry = SenderEntry::default();
        entry.is_short_lived = id.since.is_some();
        // A plain sender may have been evicted as a short-lived one, and may retry such a message.
        let class = EvictionClass::from_entry(&get_sender_key(id), &entry);
        entry.horizon = self.get_metadata(class.unwrap_or(EvictionClass::ShortLived).horizon_key());
        entry
    }
}
