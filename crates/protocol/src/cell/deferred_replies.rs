//! The calls that have taken effect, and whose replies a later run gives. Each has an entry under
//! [`MetadataKey::PendingReply`] and its [`ReplyId`]. See journal/deferred-replies.md.
//!
//! # Invariants
//!
//! The run that defers also settles the message ID, so no retry runs again, whatever happens to the entry.
//!
//! The removal of an entry commits together with the call's outcome. So a call has one outcome: its
//! first reply, or `reply_expired`.

use bytes::Bytes;
use cellswarm_types::codec::decode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, Deferral, ErrorCode, ErrorSource, Expiry, MAX_PENDING_REPLIES, MessageId, ReplyId,
    Request, Section, SenderId, SenderKind, create_pending_limit_error, create_reply_expiry_error,
};
use serde::{Deserialize, Serialize};

use super::deduplication::hash_operation;
use super::reply_list::PayloadHash;
use super::{Answer, MetadataKey, Transaction, decode_entry};

const KEY_PREFIX: [u8; 1] = [MetadataKey::PendingReply as u8];

type EntryKey = [u8; 9];

#[derive(Serialize, Deserialize)]
struct PendingReply {
    message_id: MessageId,
    payload_hash: PayloadHash,
    expiry: Expiry,
    method: String,
}

/// A deferred call, and the outcome that a transaction has given it.
pub(crate) type FinishedCall = (MessageId, Result<Bytes, CellError>);

fn create_key(id: ReplyId) -> EntryKey {
    let mut key = [KEY_PREFIX[0]; 9];
    key[1..].copy_from_slice(&id.0.to_be_bytes());
    key
}

pub(super) fn is_valid_pending_reply(key: &[u8], entry: &[u8]) -> bool {
    key.len() == size_of::<EntryKey>() && decode::<PendingReply>(entry).is_ok()
}

/// MQTT passes no reply on, so a publish is answered by the commit that defers.
fn is_publish(id: &MessageId) -> bool {
    matches!(id.kind, SenderKind::Connection { .. } | SenderKind::Session { .. })
}

impl Transaction<'_> {
    /// Must precede the changes of a run of `request` that defers its reply.
    pub(super) fn reserve_pending_reply(
        &mut self,
        request: &Request,
        deferral: Deferral,
    ) -> Result<(), CellError> {
        if request.message_id.as_ref().is_none_or(is_publish) {
            return Ok(());
        }
        let mut pending_count = 0;
        for (key, pending) in self.list_pending_replies() {
            match self.get_remaining_lifetime_ms(&pending) {
                0 => self.finish_pending_reply(key, None),
                _ => pending_count += 1,
            }
        }
        let is_id_used = self.cell.value[Section::Metadata].get(&create_key(deferral.id)).is_some();
        if pending_count >= MAX_PENDING_REPLIES || is_id_used {
            return Err(create_pending_limit_error());
        }
        Ok(())
    }

    /// Takes the place of `record_result` for a call of `method` that has deferred its reply.
    pub(super) fn defer_reply(
        &mut self,
        request: &Request,
        method: &str,
        Deferral { id, lifetime_ms }: Deferral,
    ) -> Answer {
        let payload_hash = hash_operation(&request.operation);
        if !is_mutation_active("deferral_settles_no_id") {
            self.record_deferral(request);
        }
        let Some(message_id) = request.message_id.filter(|id| !is_publish(id)) else {
            let ids = request.message_id.iter().chain(request.original_id.as_deref());
            let result = Ok(Bytes::new());
            self.record_deferred_result(ids.filter(|id| is_publish(id)), payload_hash, &result);
            return self.create_answer(result);
        };
        let expiry = Expiry { start: self.cell.clock.get_instant(), lifetime_ms };
        let pending = PendingReply { message_id, payload_hash, expiry, method: method.to_owned() };
        self.cell.put_encoded(Section::Metadata, &create_key(id), &pending);
        self.create_answer(Err(CellError::from_pending_reply(lifetime_ms)))
    }

    /// A reply whose call is not pending is dropped.
    pub(super) fn apply_deferred_replies(&mut self, replies: Vec<(ReplyId, Bytes)>) {
        for (id, reply) in replies {
            self.finish_pending_reply(create_key(id), Some(reply));
        }
    }

    pub(super) fn expire_pending_replies(&mut self) {
        for (key, _) in self.list_pending_replies() {
            self.finish_pending_reply(key, None);
        }
    }

    /// Must precede the removal of the entries of `senders`. Without its entry, a pending call would
    /// run again when its ingress repeats it, and a new call with its ID would get its reply.
    pub(super) fn require_no_pending_call(
        &mut self,
        senders: &[SenderId],
    ) -> Result<(), CellError> {
        for (key, pending) in self.list_pending_replies() {
            let MessageId { sender, sequence, kind, .. } = pending.message_id;
            if kind != SenderKind::Client || !senders.contains(&sender) {
                continue;
            }
            let remaining_ms = self.get_remaining_lifetime_ms(&pending);
            if remaining_ms > 0 {
                return Err(ErrorCode::Conflict.with_message(format!(
                    "sequence {sequence} of this sender awaits a deferred reply of cell {} for up to \
                     {remaining_ms} ms; nothing was reset, so retry after that, or use another sender name",
                    self.cell.name
                )));
            }
            self.finish_pending_reply(key, None);
        }
        Ok(())
    }

    /// Corrects `answer`, which deduplication has given to `request`, if that is a pending call.
    pub(super) fn answer_pending_call(&mut self, request: &Request, answer: Answer) -> Answer {
        let lacks_outcome = answer.result.as_ref().is_err_and(|error| {
            matches!(error.code, ErrorCode::AlreadyApplied | ErrorCode::SequenceExpired)
        });
        let Some(id) = request.message_id.filter(|_| lacks_outcome) else { return answer };
        let mut entries = self.list_pending_replies().into_iter();
        let Some((key, pending)) =
            entries.find(|(_, pending)| pending.message_id.is_same_message(&id))
        else {
            return answer;
        };
        let sequence = answer.result.err().and_then(|error| error.sequence);
        let error = match self.get_remaining_lifetime_ms(&pending) {
            _ if pending.payload_hash != hash_operation(&request.operation) => CellError {
                sequence,
                ..ErrorCode::SequenceReused.with_message(format!(
                    "sequence {} for cell {} belongs to a pending call with another method or \
                     payload; use a new sequence",
                    id.sequence, self.cell.name
                ))
            },
            0 => {
                self.finish_pending_reply(key, None);
                create_reply_expiry_error(&pending.method, pending.expiry.lifetime_ms)
            }
            remaining_ms => CellError { sequence, ..CellError::from_pending_reply(remaining_ms) },
        };
        self.create_answer(Err(error))
    }

    fn list_pending_replies(&self) -> Vec<(EntryKey, PendingReply)> {
        let entries = self.cell.value[Section::Metadata].scan_prefix(&KEY_PREFIX);
        entries.map(|(key, entry)| (decode_entry(key), decode_entry(entry))).collect()
    }

    fn get_remaining_lifetime_ms(&self, pending: &PendingReply) -> u64 {
        let Expiry { start, lifetime_ms } = pending.expiry;
        match self.cell.clock.get_max_elapsed_ms(start) {
            Some(elapsed_ms) => lifetime_ms.saturating_sub(elapsed_ms),
            None if self.cell.is_clock_ready() => 0,
            None => lifetime_ms,
        }
    }

    /// Without `reply`, or after the expiry, the outcome is `reply_expired`.
    fn finish_pending_reply(&mut self, key: EntryKey, reply: Option<Bytes>) {
        let Some(entry) = self.cell.value[Section::Metadata].get(&key) else { return };
        let pending: PendingReply = decode_entry(entry);
        let result = reply
            .filter(|_| self.get_remaining_lifetime_ms(&pending) > 0)
            .ok_or_else(|| create_reply_expiry_error(&pending.method, pending.expiry.lifetime_ms));
        if let Err(error) = &result {
            self.cell.record_error(ErrorSource::Call, &pending.method, None, error);
        }
        self.cell.set(Section::Metadata, &key, None);
        self.record_deferred_result(
            [&pending.message_id].into_iter(),
            pending.payload_hash,
            &result,
        );
        self.finished_calls.push((pending.message_id, result));
    }
}
