//! Makes each send of another cell take effect once, and in order. The inbox has one entry per
//! source, stored under [`MetadataKey::InboxEntry`] and the source's ID. See journal/sends.md.
//!
//! # Invariants
//!
//! An outcome stays until its source has committed the removal of the send, so a send never ends as
//! unknown. An eviction raises [`MetadataKey::InboxWatermark`] above the `since` of every copy of the
//! entry's sends, so a delayed copy never runs.

use bytes::Bytes;
use cellswarm_types::codec::{DecodeError, decode, decode_next, encode};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, CellId, CellName, ErrorCode, ErrorSource, Invocation, MAX_EFFECT_PAYLOAD_BYTES,
    MessageContext, RunOutcome, Section, SendAttempt, SendContent, SendReceipt, SendStatus,
    SourceProgress, Value, Version, create_send_expiry_error,
};
use serde::{Deserialize, Serialize};

use super::deletion::is_deleted;
use super::{Answer, MetadataKey, Step, Transaction, get_metadata};

const KEY_PREFIX: [u8; 1] = [MetadataKey::InboxEntry as u8];

type StoredOutcome = Result<Bytes, (ErrorCode, String)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct InboxEntry {
    /// Every send of the source up to this one has an outcome.
    pub highest_sequence: u64,
    /// The version that the send `highest_sequence` created.
    pub last_version: Version,
    pub source: CellName,
    /// The outcomes that the source may still need, by sequence, except the empty replies.
    outcomes: Vec<(u64, StoredOutcome)>,
    /// The outcomes of lower sequences are released. Stored after the other fields, and may be missing.
    #[serde(skip)]
    first_kept_sequence: u64,
}

impl InboxEntry {
    pub(super) fn decode_untrusted(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let entry = decode_next(&mut bytes)?;
        let first_kept_sequence = if bytes.is_empty() { 0 } else { decode(bytes)? };
        Ok(Self { first_kept_sequence, ..entry })
    }

    fn decode_stored(bytes: &[u8]) -> Self {
        Self::decode_untrusted(bytes)
            .expect("inbox entries are written or validated by this module")
    }

    fn get_outcome(&self, sequence: u64) -> Result<Bytes, CellError> {
        // Only a source that `recover` has set back can commit this answer.
        if sequence < self.first_kept_sequence {
            return Err(ErrorCode::AlreadyApplied.with_message(
                "the send was handled before its source was recovered, and its reply or error is no \
                 longer stored; neither onReply nor onError runs again",
            ));
        }
        let outcome = self.outcomes.iter().find(|outcome| outcome.0 == sequence);
        let result = outcome.map_or(Ok(Bytes::new()), |(_, result)| result.clone());
        result.map_err(|(code, message)| code.with_message(message))
    }

    /// Returns the size of the outcomes that remain after `progress`.
    fn count_outcome_bytes(&self, progress: SourceProgress) -> usize {
        let pending =
            self.outcomes.iter().filter(|outcome| outcome.0 >= progress.first_pending_sequence);
        pending
            .map(|(_, result)| result.as_ref().map_or_else(|error| error.1.len(), Bytes::len))
            .sum()
    }

    fn release_outcomes(&mut self, progress: SourceProgress) {
        self.first_kept_sequence = self.first_kept_sequence.max(progress.first_pending_sequence);
        self.outcomes.retain(|&(sequence, _)| sequence >= progress.first_pending_sequence);
    }
}

fn get_key(source: CellId) -> [u8; 9] {
    let mut key = [KEY_PREFIX[0]; 9];
    key[1..].copy_from_slice(&source.0.to_be_bytes());
    key
}

pub(crate) fn get_inbox_entry(value: &Value, source: CellId) -> Option<InboxEntry> {
    value[Section::Metadata].get(&get_key(source)).map(InboxEntry::decode_stored)
}

pub(crate) fn list_inbox_entries(value: &Value) -> impl Iterator<Item = InboxEntry> {
    value[Section::Metadata]
        .scan_prefix(&KEY_PREFIX)
        .map(|(_, entry)| InboxEntry::decode_stored(entry))
}

/// True if the host should ask the sources which entries it may evict.
pub(crate) fn needs_inbox_eviction(value: &Value, max_inbox_bytes: usize) -> bool {
    get_metadata::<usize>(value, MetadataKey::InboxBytes) > max_inbox_bytes / 2
}

impl Transaction<'_> {
    pub(super) fn start_incoming_send(
        &mut self,
        send: &SendAttempt,
        message: MessageContext,
    ) -> Step {
        if !is_mutation_active("send_omits_backup_number") {
            self.take_snapshot(send.progress.backup);
        }
        self.resume_pending_work();
        let SendContent { method, payload, catalog_revision, .. } = &send.content;
        let is_expired = self.has_send_expired(send);
        let entry = get_inbox_entry(self.cell.value, send.source.id());
        let has_outcome =
            |sequence| entry.as_ref().is_some_and(|entry| sequence <= entry.highest_sequence);
        if let Some(entry) = &entry
            && has_outcome(send.sequence)
            && !(is_expired && is_mutation_active("expire_before_deduplication"))
        {
            let receipt =
                self.create_receipt(SendStatus::Finished(entry.get_outcome(send.sequence)));
            return Step::Answer(Answer { is_duplicate: true, ..receipt });
        }
        if !send.predecessor.is_none_or(has_outcome) {
            let last_sequence = entry.map_or(0, |entry| entry.highest_sequence);
            return Step::AwaitPredecessor { last_sequence };
        }
        if let Some(status) = self.check_inbox_admission(send, entry.as_ref()) {
            return Step::Answer(self.create_receipt(status));
        }
        if let Some(result) = self.find_outcome_under_client_id(send) {
            return Step::Answer(self.record_incoming_send(send, result));
        }
        if is_expired {
            return Step::Answer(self.record_incoming_send(send, Err(create_send_expiry_error())));
        }
        Step::Run(Invocation {
            min_catalog_revision: if is_mutation_active("ignore_catalog_revision") {
                0
            } else {
                *catalog_revision
            },
            is_committed_work: true,
            ..self.create_invocation(method, payload, message, false, 0)
        })
    }

    pub(super) fn finish_incoming_send(
        &mut self,
        send: &SendAttempt,
        mut outcome: RunOutcome,
    ) -> Answer {
        // The run may have waited for a worker, and its outcome for a majority.
        if self.has_send_expired(send) {
            return self.record_incoming_send(send, Err(create_send_expiry_error()));
        }
        let (was_deleted, is_read_only) = (is_deleted(self.cell.value), outcome.is_read_only);
        let reply_bytes = outcome.result.as_ref().map_or(0, |effects| effects.reply.len());
        if send.content.needs_reply && reply_bytes > MAX_EFFECT_PAYLOAD_BYTES {
            outcome.result = Err(ErrorCode::TooLarge.with_message(format!(
                "the reply to a send with onReply is {reply_bytes} bytes, above the limit of \
                 {MAX_EFFECT_PAYLOAD_BYTES}; nothing was changed"
            )));
        }
        let sends = outcome.result.as_ref().map_or(&[][..], |effects| &effects.sends);
        let result = match self.classify_incoming_send(send, sends) {
            Ok(kind) => self.apply_outcome(outcome, kind, false),
            // A committed send must not be lost to backpressure, so its source repeats it.
            Err(cause) => return self.create_receipt(SendStatus::Deferred { cause: Some(cause) }),
        };
        let result = result.map_err(|error| match error.code {
            ErrorCode::OutboxFull => error.code.with_message(format!(
                "the send failed to end a deadlock of full outboxes in a cycle of cells: {}",
                error.message
            )),
            _ => error,
        });
        let answer = self.record_incoming_send(send, result.clone());
        let Err(error) = &result else { return answer };
        // An error record would list a cell that is deleted, or that no write was meant for.
        let creates_cell = !was_deleted && !is_read_only && error.code != ErrorCode::UnknownType;
        if creates_cell || !is_deleted(self.cell.value) {
            self.cell.record_error(ErrorSource::Call, &send.content.method, None, error);
        } else {
            self.cell.count_error(ErrorSource::Call);
        }
        answer
    }

    /// Drops what `source` no longer needs, which may be its whole entry.
    pub fn release_inbox_entry(&mut self, source: CellId, progress: SourceProgress) {
        let Some(mut entry) = get_inbox_entry(self.cell.value, source) else { return };
        // The snapshot of the source may still hold the sends that it has removed since.
        if !is_mutation_active("progress_omits_backup_number") {
            self.take_snapshot(progress.backup);
        }
        let outcome_count = entry.outcomes.len();
        entry.release_outcomes(progress);
        if entry.highest_sequence < progress.first_pending_sequence
            || is_mutation_active("evict_pending_source")
        {
            let watermark =
                entry.last_version.max(self.cell.get_metadata(MetadataKey::InboxWatermark));
            self.cell.set_metadata(MetadataKey::InboxWatermark, watermark);
            self.store_inbox_entry(source, None);
        } else if entry.outcomes.len() < outcome_count {
            self.store_inbox_entry(source, Some(&entry));
        }
    }

    fn has_send_expired(&self, send: &SendAttempt) -> bool {
        let expiry = send.content.expiry;
        expiry.is_some_and(|(start, lifetime_ms)| self.cell.clock.has_expired(start, lifetime_ms))
    }

    /// Returns the status of a new send that cannot run now. `entry` is that of its source.
    fn check_inbox_admission(
        &self,
        send: &SendAttempt,
        entry: Option<&InboxEntry>,
    ) -> Option<SendStatus> {
        // An unavailable source cannot release its outcomes. So the fuller the inbox is, the fewer
        // one source may hold, and the rest is reserved for the others.
        let max_bytes = self.cell.node.max_inbox_bytes;
        let factor = match entry.map_or(0, |entry| entry.count_outcome_bytes(send.progress)) {
            // Only an error lets such a send store an outcome.
            0 if !send.content.needs_reply => 8,
            own_bytes if own_bytes <= max_bytes / 256 => 7,
            own_bytes if own_bytes <= max_bytes / 16 => 3,
            _ => 2,
        };
        if 2 * self.cell.get_metadata::<usize>(MetadataKey::InboxBytes) >= factor * max_bytes {
            return Some(SendStatus::Deferred { cause: None });
        }
        let may_be_evicted =
            entry.is_none() && send.since < self.cell.get_metadata(MetadataKey::InboxWatermark);
        (may_be_evicted && !is_mutation_active("ignore_inbox_watermark"))
            .then_some(SendStatus::NeedsSince)
    }

    fn record_incoming_send(
        &mut self,
        send: &SendAttempt,
        result: Result<Bytes, CellError>,
    ) -> Answer {
        let result =
            result.map(|reply| if send.content.needs_reply { reply } else { Bytes::new() });
        if result.is_err() {
            self.mark_unused_cell_deleted();
        }
        let source = send.source.id();
        let (outcomes, first_kept_sequence) = get_inbox_entry(self.cell.value, source)
            .map_or((Vec::new(), 0), |entry| (entry.outcomes, entry.first_kept_sequence));
        let mut entry = InboxEntry {
            highest_sequence: send.sequence,
            last_version: self.cell.new_version,
            source: send.source.clone(),
            outcomes,
            first_kept_sequence,
        };
        entry.release_outcomes(send.progress);
        if !result.as_ref().is_ok_and(Bytes::is_empty) {
            let outcome = result.clone().map_err(|error| (error.code, error.message));
            entry.outcomes.push((send.sequence, outcome));
        }
        self.store_inbox_entry(source, Some(&entry));
        self.create_receipt(SendStatus::Finished(result))
    }

    fn store_inbox_entry(&mut self, source: CellId, entry: Option<&InboxEntry>) {
        let key = get_key(source);
        let count_bytes = |entry: Option<&[u8]>| entry.map_or(0, |entry| key.len() + entry.len());
        let entry = entry.map(|entry| Bytes::from(encode(&(entry, entry.first_kept_sequence))));
        let byte_count = self.cell.get_metadata::<usize>(MetadataKey::InboxBytes)
            + count_bytes(entry.as_deref());
        let removed_bytes = count_bytes(self.cell.value[Section::Metadata].get(&key));
        self.cell.set(Section::Metadata, &key, entry);
        self.cell.set_metadata(MetadataKey::InboxBytes, byte_count.saturating_sub(removed_bytes));
    }

    fn create_receipt(&self, status: SendStatus) -> Answer {
        let receipt = SendReceipt { status, backup: self.cell.get_backup_number() };
        self.create_answer(Ok(encode(&receipt).into()))
    }
}
