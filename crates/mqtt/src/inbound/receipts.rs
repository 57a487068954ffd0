//! The QoS 2 publishes that a client has sent and not yet released.
//!
//! # Invariant
//!
//! In a persistent session, a receipt is committed before its publish runs, and its deletion before
//! PUBCOMP is sent. So on any node a resent publish gets the same message ID, which the cell
//! deduplicates, and a new publish with the same packet ID gets another.
//!
//! No PUBREL follows a PUBREC that reports a failure (MQTT-4.3.3-9). The failure is committed before
//! that PUBREC is sent, and answers every resend until the client has provably received it.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;

use cellswarm_types::{CellError, MessageId, SenderId, SenderKind, SwarmTime};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{
    DisconnectReasonCode, Packet, PublishAck2, PublishAck2Reason, PublishAckReason,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pinned_routes::{LegacyCalls, PinnedRoutes};
use super::resolution::{RouteHash, convert_to_seconds};
use super::{MAX_PENDING_PUBLISHES, hash_content};
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::session_store::{ClientKey, EntryKey, RecordWriter, Revision, decode_value};
use crate::wire::{CloseReason, PacketStream, create_release};

/// MQTT 3.1.1 has no Receive Maximum, so some clients send many publishes before their first PUBREL.
const MAX_RECEIPT_COUNT: usize = 2048;
/// A client that lacks the PUBREC of an older failure has exceeded Receive Maximum.
const MAX_FAILURE_COUNT: usize = MAX_PENDING_PUBLISHES.get() as usize;
/// Further failures are stored without their message.
const MAX_FAILURE_MESSAGE_COUNT: usize = 16;
const MAX_FAILURE_MESSAGE_BYTES: usize = 256;

/// An entry of the record holds it, an `Option<Failure>`, and without a failure `legacy_calls` and
/// `routes`. Release 0.4.0 has only the first, and 0.5.0 lacks the last.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    content_hash: u32,
    sequence: u64,
    issue_time: SwarmTime,
    /// True if release 0.4.0 has stored it, whose message IDs depend on the names of routes.
    #[serde(skip)]
    is_legacy: bool,
    #[serde(skip)]
    pub legacy_calls: LegacyCalls,
    #[serde(skip)]
    pub routes: PinnedRoutes,
}

impl Receipt {
    pub fn new(publish: &Publish, sequence: u64, issue_time: SwarmTime) -> Self {
        Self {
            content_hash: hash_content(publish),
            sequence,
            issue_time,
            is_legacy: false,
            legacy_calls: LegacyCalls::default(),
            routes: PinnedRoutes::default(),
        }
    }

    /// True if the connection that owns `sequence` has created this receipt.
    pub fn shares_connection(&self, sequence: u64) -> bool {
        ConnectionEpoch::from_sequence(self.sequence) == ConnectionEpoch::from_sequence(sequence)
    }
}

/// This format is stored.
#[derive(Serialize, Deserialize)]
struct Failure {
    reason_code: u8,
    message: String,
}

/// Orders the PUBRECs of a session.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AckPosition {
    EarlierConnection,
    Sent(u64),
    Unsent,
}

struct FailedReceipt {
    receipt: Receipt,
    failure: Failure,
    position: AckPosition,
}

#[derive(Default)]
pub struct Receipts {
    /// The packet IDs whose publish arrived on this connection. The 16-bit ID bounds the size.
    /// A PUBREL proves that the client has received the PUBRECs before the position.
    received_ids: BTreeMap<NonZeroU16, AckPosition>,
    stored: BTreeMap<NonZeroU16, Receipt>,
    failures: BTreeMap<NonZeroU16, FailedReceipt>,
    sent_count: u64,
    /// Each PUBCOMP with the revision that it waits for, and the deleted receipt.
    completions: VecDeque<(NonZeroU16, PublishAck2Reason, Revision, Option<Receipt>)>,
}

impl Receipts {
    pub fn load_receipt(&mut self, packet_id: NonZeroU16, entry: &[u8]) -> Result<(), CellError> {
        match decode_value(entry) {
            Ok((receipt, Some(failure))) => {
                let position = AckPosition::EarlierConnection;
                self.failures.insert(packet_id, FailedReceipt { receipt, failure, position });
            }
            Ok((receipt, None)) => {
                type Head = (Receipt, Option<Failure>);
                let (legacy_calls, routes) = decode_value(entry)
                    .map(|(_, calls, routes): (Head, _, _)| (calls, routes))
                    .or_else(|_| {
                        decode_value(entry).map(|(_, calls): (Head, _)| (calls, <_>::default()))
                    })
                    .unwrap_or_default();
                self.stored.insert(packet_id, Receipt { legacy_calls, routes, ..receipt });
            }
            Err(_) => {
                self.stored.insert(packet_id, Receipt { is_legacy: true, ..decode_value(entry)? });
            }
        }
        Ok(())
    }

    /// Returns the number of publishes of this connection that are neither released nor refused.
    pub fn count_open_exchanges(&self) -> usize {
        self.received_ids.len()
    }

    /// Returns false if this connection has already received an unreleased publish with the ID.
    pub fn insert_packet_id(&mut self, packet_id: NonZeroU16) -> Result<bool, CloseReason> {
        if !self.stored.contains_key(&packet_id) {
            check_count(self.stored.len())?;
        }
        let is_new = !self.received_ids.contains_key(&packet_id);
        self.received_ids.entry(packet_id).or_insert(AckPosition::EarlierConnection);
        Ok(is_new)
    }

    /// Returns the failure of the original, if `publish` is a resend.
    fn find_failure(&self, publish: &Publish) -> Option<&FailedReceipt> {
        let failed = self.failures.get(&publish.packet_id.filter(|_| publish.dup)?)?;
        (failed.receipt.content_hash == hash_content(publish)).then_some(failed)
    }

    /// True if `publish` is a resend, and this connection has sent the failure of its original.
    pub fn is_failure_sent(&self, publish: &Publish) -> bool {
        self.find_failure(publish)
            .is_some_and(|failed| matches!(failed.position, AckPosition::Sent(_)))
    }

    /// Returns the outcome of the original, if `publish` is a resend of one that has failed.
    pub fn get_failure_reason(&self, publish: &Publish) -> Option<DropReason> {
        let Failure { reason_code, message } = &self.find_failure(publish)?.failure;
        let code = (*reason_code).try_into().unwrap_or(PublishAckReason::UnspecifiedError);
        Some(DropReason { code, ..DropReason::new("duplicate", message) })
    }

    /// Returns the receipt of the original, if `publish` can be a resend.
    pub fn find_receipt(&self, publish: &Publish) -> Option<&Receipt> {
        let stored = self.stored.get(&publish.packet_id?)?;
        (stored.content_hash == hash_content(publish)).then_some(stored)
    }

    /// Writes nothing if `packet_id` already has `receipt`.
    pub fn store_receipt(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
        receipt: Receipt,
    ) -> Revision {
        if self.stored.get(&packet_id) == Some(&receipt) {
            return Revision::default();
        }
        let key = EntryKey::Receipt(packet_id);
        let revision = match receipt.is_legacy {
            true => record.put_entry(key, &receipt),
            false => record.put_entry(
                key,
                &(&receipt, None::<Failure>, &receipt.legacy_calls, &receipt.routes),
            ),
        };
        self.failures.remove(&packet_id);
        self.stored.insert(packet_id, receipt);
        revision
    }

    /// Replaces the receipt of `packet_id`. Its PUBREC must wait for the returned revision.
    pub fn store_failure(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
        receipt: Receipt,
        reason: &DropReason,
    ) -> Revision {
        let has_capacity = self.failures.len() < MAX_FAILURE_MESSAGE_COUNT;
        let message_end = reason.message.floor_char_boundary(MAX_FAILURE_MESSAGE_BYTES);
        let message = reason.message[..if has_capacity { message_end } else { 0 }].into();
        let failure = Failure { reason_code: reason.code.into(), message };
        let revision = record.put_entry(EntryKey::Receipt(packet_id), &(&receipt, Some(&failure)));
        self.stored.remove(&packet_id);
        let position = AckPosition::Unsent;
        self.failures.insert(packet_id, FailedReceipt { receipt, failure, position });
        if self.failures.len() > MAX_FAILURE_COUNT
            && let Some((&oldest_id, _)) = self
                .failures
                .iter()
                .min_by_key(|(_, failed)| (failed.position, failed.receipt.sequence))
        {
            self.failures.remove(&oldest_id);
            record.delete_entry(EntryKey::Receipt(oldest_id));
        }
        revision
    }

    /// Call it when the PUBREC of `packet_id` is queued. A client resends its unanswered publishes
    /// first, so only a publish that is no resend follows those of all earlier connections.
    pub fn record_acknowledgement(
        &mut self,
        packet_id: NonZeroU16,
        is_failure: bool,
        is_resend: bool,
    ) {
        self.sent_count += 1;
        let position = AckPosition::Sent(self.sent_count);
        if is_failure {
            self.received_ids.remove(&packet_id);
            self.failures.entry(packet_id).and_modify(|failed| failed.position = position);
        } else if !is_resend {
            self.received_ids.insert(packet_id, position);
        }
    }

    pub fn build_message_id(
        &self,
        receipt: &Receipt,
        client_key: ClientKey,
        route_hash: RouteHash,
    ) -> MessageId {
        let route_hash = if receipt.is_legacy { route_hash.by_name } else { route_hash.by_effect };
        let released = self.completions.iter().filter_map(|(.., receipt)| receipt.as_ref());
        let oldest_sequence = self
            .stored
            .values()
            .chain(released)
            .map(|stored| stored.sequence)
            .fold(receipt.sequence, u64::min);
        MessageId {
            kind: SenderKind::Session { issued_at_s: convert_to_seconds(receipt.issue_time) },
            retry_window: Some(receipt.sequence - oldest_sequence),
            ..MessageId::new(
                SenderId(xxh3_64_with_seed(&client_key.0, route_hash)),
                receipt.sequence,
            )
        }
    }

    pub fn handle_release(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
    ) -> Result<(), CloseReason> {
        check_count(self.completions.len() / 2)?;
        let is_known = self.received_ids.contains_key(&packet_id)
            || self.stored.contains_key(&packet_id)
            || !record.is_loaded();
        let reason =
            if is_known { PublishAck2Reason::Success } else { PublishAck2Reason::PacketIdNotFound };
        let position = self.received_ids.remove(&packet_id);
        let receipt = self.stored.remove(&packet_id);
        let has_entry = self.failures.remove(&packet_id).is_some() || receipt.is_some();
        let revision = match has_entry || !record.is_loaded() {
            true => record.delete_entry(EntryKey::Receipt(packet_id)),
            false => Revision::default(),
        };
        for (failed_id, _) in
            self.failures.extract_if(.., |_, failed| Some(failed.position) < position)
        {
            record.delete_entry(EntryKey::Receipt(failed_id));
        }
        self.completions.push_back((packet_id, reason, revision, receipt));
        Ok(())
    }

    /// Call it at a DISCONNECT, after which the client waits for no PUBCOMP.
    pub fn discard_completions(&mut self) {
        self.completions.clear();
    }

    /// Stores the receipts again whose PUBCOMP this connection will not send. The client cannot reuse
    /// their packet IDs, and paho for Python 2.1 may resend the PUBLISH instead of the PUBREL.
    pub fn restore_uncompleted(&mut self, record: &mut RecordWriter) {
        for (packet_id, _, _, receipt) in std::mem::take(&mut self.completions) {
            if let Some(receipt) = receipt.filter(|_| !self.received_ids.contains_key(&packet_id)) {
                self.store_receipt(record, packet_id, receipt);
            }
        }
    }

    pub fn send_completions(&mut self, record: &RecordWriter, packets: &mut PacketStream) {
        while let Some((packet_id, reason_code, ..)) =
            self.completions.pop_front_if(|(_, _, revision, _)| record.is_committed(*revision))
        {
            packets.queue_packet(Packet::PublishComplete(PublishAck2 {
                reason_code,
                ..create_release(packet_id)
            }));
        }
    }
}

fn check_count(exchange_count: usize) -> Result<(), CloseReason> {
    if exchange_count < MAX_RECEIPT_COUNT {
        return Ok(());
    }
    let message = format!("more than {MAX_RECEIPT_COUNT} QoS 2 exchanges are incomplete");
    Err(CloseReason::new(DisconnectReasonCode::ReceiveMaximumExceeded, message))
}
