//! Makes a retried message take effect once. [`Section::Senders`] has one entry per sender.
//!
//! # Invariants
//!
//! A message is never applied twice and never silently dropped, and the section's size is bounded.
//! So whatever is forgotten about a sequence turns into an explicit error for its retries.

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ErrorCode, MessageId, Operation, Request, SendAttempt, SenderId, SenderKind,
    SequenceDetails, codec,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::reply_list::PayloadHash;
use super::sender_cache::Sender;
use super::sender_compaction::{EvictionClass, get_sender_key};
use super::sender_entry::SenderEntry;
use super::{Answer, MetadataKey, Step, Transaction};

/// A longer reply is stored at once, so that compaction keeps the section's size bounded.
const MAX_CACHED_REPLY_BYTES: usize = 1024;

pub(super) fn hash_operation(operation: &Operation) -> PayloadHash {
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
            return Some(Step::Answer(self.answer_pending_call(request, answer)));
        }
        if let SenderKind::Connection { predecessor: Some(sequence), .. } = id.kind
            && !self.is_sequence_settled(id, sequence)
        {
            let cached = self.load_sender_entry(Sender::from_message_id(id));
            let last_sequence = cached.map_or(0, |cached| cached.entry.get_highest_sequence());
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
            // In this order, the two IDs of a publish share most of a record of the log.
            for id in request.original_id.as_deref().into_iter().chain([id]) {
                self.record_message(id, payload_hash, &result);
            }
        }
        self.create_answer(result)
    }

    /// Settles the IDs of a request whose outcome follows later. Until
    /// [`Self::record_deferred_result`], `deduplicate_request` answers it with `already_applied`.
    pub(super) fn record_deferral(&mut self, request: &Request) {
        for id in request.message_id.iter().chain(request.original_id.as_deref()) {
            self.change_sender_entry(id, None);
        }
    }

    /// Stores the outcome of a request that was passed to [`Self::record_deferral`], under `ids`.
    pub(super) fn record_deferred_result<'a>(
        &mut self,
        ids: impl Iterator<Item = &'a MessageId>,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        for id in ids {
            // A sender that was removed meanwhile may have started its sequences anew.
            if self.is_sequence_settled(id, id.sequence) {
                self.change_sender_entry(id, Some((payload_hash, result)));
            }
        }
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
        let entry = &self.load_sender_entry(Sender::from_message_id(&id))?.entry;
        match entry.replies.find_reply(send.sequence) {
            Some(reply) => Some(reply.to_answer().1.result),
            None => entry.is_settled(send.sequence).then(|| Ok(Bytes::new())),
        }
    }

    /// True if the message `sequence` of the sender of `id` can no longer take effect.
    pub(super) fn is_sequence_settled(&mut self, id: &MessageId, sequence: u64) -> bool {
        let sender = Sender::from_message_id(id);
        let Some(cached) = self.load_sender_entry(sender) else { return false };
        let blocks = cached.entry.blocks;
        cached.entry.is_settled(sequence)
            || self.find_block_reply(sender, blocks, sequence).is_some()
    }

    /// Returns the answer for a message that must not run, or `None` for a new message.
    fn check_message(&mut self, id: &MessageId, payload_hash: PayloadHash) -> Option<Answer> {
        if is_mutation_active("skip_deduplication") {
            return None;
        }
        let sender = Sender::from_message_id(id);
        let is_plain = id.kind == SenderKind::Client && id.since.is_none();
        if self.load_sender_entry(sender).is_none()
            && is_plain
            && let Err(error) = self.admit_plain_sender()
        {
            return Some(self.create_answer(Err(error)));
        }
        let entry = match self.senders.entries.get(&sender) {
            Some(cached) => &cached.entry,
            None => &self.create_sender_entry(id),
        };
        let reply = match entry.replies.find_reply(id.sequence) {
            Some(reply) => Some(reply.to_answer()),
            None => self.find_block_reply(sender, entry.blocks, id.sequence).or_else(|| {
                entry
                    .is_settled(id.sequence)
                    .then(|| self.find_logged_reply(sender, id.sequence))?
            }),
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
            None if Some(id.sequence) <= entry.low_watermark => (
                ErrorCode::SequenceExpired,
                "is older than the sender's window; an earlier attempt may have taken effect",
            ),
            None if id.since.is_some_and(|since| {
                !(entry.eviction_watermark..=self.cell.base_version).contains(&since)
            }) =>
            {
                (
                    ErrorCode::SequenceExpired,
                    "has a Cell-Since that is not a recent version of the cell; an earlier attempt may have taken effect",
                )
            }
            None if id
                .kind
                .issued_at_s()
                .is_some_and(|time_s| time_s < entry.eviction_watermark) =>
            {
                (
                    ErrorCode::SequenceExpired,
                    "is older than a sender that the cell has evicted; an earlier attempt may have taken effect",
                )
            }
            None => return None,
        };
        let details = SequenceDetails {
            highest_sequence: entry.get_highest_sequence(),
            version: self.cell.base_version,
        };
        let error = code
            .with_message(format!("sequence {} for cell {} {reason}", id.sequence, self.cell.name));
        Some(self.create_answer(Err(CellError { sequence: Some(details), ..error })))
    }

    /// Stores the outcome of a message for which `check_message` returned `None`.
    fn record_message(
        &mut self,
        id: &MessageId,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        let is_logged = result.as_ref().is_ok_and(|body| {
            body.len() <= MAX_CACHED_REPLY_BYTES && self.try_log_message(id, payload_hash, body)
        });
        if !is_logged {
            self.change_sender_entry(id, Some((payload_hash, result)));
        }
    }

    /// Adds the message `id` to the entry of its sender, with its `outcome` if it has one yet.
    fn change_sender_entry(
        &mut self,
        id: &MessageId,
        outcome: Option<(PayloadHash, &Result<Bytes, CellError>)>,
    ) {
        let (sender, key) = (Sender::from_message_id(id), get_sender_key(id));
        let is_new = self.load_sender_entry(sender).is_none();
        if is_new {
            self.insert_sender_entry(sender, self.create_sender_entry(id));
        }
        let now_s = self.get_time_s();
        let time_s = now_s.max(id.kind.issued_at_s().unwrap_or(0));
        let entry = &mut self.senders.change_entry(sender).entry;
        let previous_class = EvictionClass::from_entry(&key, entry).filter(|_| !is_new);
        let (previous_low_watermark, previous_time_s) =
            (entry.low_watermark, entry.activity.time_s);
        let mut is_long = false;
        match outcome {
            Some((payload_hash, result)) => {
                let is_omitted = result.is_ok() && !sender.needs_reply_body();
                let result = if is_omitted { &Ok(Bytes::new()) } else { result };
                is_long = result.as_ref().is_ok_and(|body| body.len() > MAX_CACHED_REPLY_BYTES);
                entry.add_reply(id, self.cell.new_version, time_s, payload_hash, result);
            }
            None => entry.add_sequence(id.sequence, id.retry_window, self.cell.new_version, time_s),
        }
        entry.is_short_lived &= id.since.is_some();
        let may_release_block =
            previous_low_watermark < entry.low_watermark || previous_time_s < now_s;
        self.cell.is_changed = true;

        let class = EvictionClass::from_entry(&key, entry);
        if entry.needs_block() || (may_release_block && entry.blocks.count > 0) {
            let mut entry = std::mem::take(entry);
            self.archive_replies(&key, &mut entry, id.retry_window.is_some());
            self.senders.change_entry(sender).entry = entry;
        }
        if class != previous_class {
            self.adjust_sender_count(previous_class, -1);
            self.adjust_sender_count(class, 1);
        }
        // The limits on senders count the stored entries.
        if is_new || class != previous_class || is_long {
            self.store_sender_entries();
        }
    }

    fn adjust_sender_count(&mut self, class: Option<EvictionClass>, difference: isize) {
        if let Some(class) = class {
            self.adjust_count(class.count_key(), difference);
        }
    }

    pub(super) fn adjust_count(&mut self, key: MetadataKey, difference: isize) {
        self.cell.set_metadata(
            key,
            self.cell.get_metadata::<usize>(key).saturating_add_signed(difference),
        );
    }

    fn create_sender_entry(&self, id: &MessageId) -> SenderEntry {
        let mut entry = SenderEntry::default();
        entry.is_short_lived = id.since.is_some();
        // A plain sender may have been evicted as a short-lived one, and may retry such a message.
        let class = EvictionClass::from_entry(&get_sender_key(id), &entry);
        entry.eviction_watermark =
            self.cell.get_metadata(class.unwrap_or(EvictionClass::ShortLived).watermark_key());
        entry
    }
}
