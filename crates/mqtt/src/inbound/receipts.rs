//! The QoS 2 publishes that a client has sent and not yet released.
//!
//! # Invariant
//!
//! In a persistent session, a receipt is committed before its publish runs, and its deletion before
//! PUBCOMP is sent. So on any node a resent publish gets the same message ID, which the cell
//! deduplicates, and a new publish with the same packet ID gets another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU16;

use cellswarm_types::{MessageId, SenderId, SenderKind, SwarmTime};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{DisconnectReasonCode, Packet, PublishAck2, PublishAck2Reason};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::resolution::convert_to_seconds;
use crate::session_store::{ClientKey, EntryKey, RecordWriter, Revision};
use crate::wire::{CloseReason, PacketStream, create_release};

/// MQTT 3.1.1 has no Receive Maximum, so some clients send many publishes before their first PUBREL.
const MAX_RECEIPT_COUNT: usize = 2048;

/// This format is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    content_hash: u32,
    sequence: u64,
    issue_time: SwarmTime,
}

impl Receipt {
    pub fn new(publish: &Publish, sequence: u64, issue_time: SwarmTime) -> Self {
        let content_hash = xxh3_64_with_seed(&publish.payload, xxh3_64(publish.topic.as_bytes()));
        Self { content_hash: content_hash as u32, sequence, issue_time }
    }
}

#[derive(Default)]
pub struct Receipts {
    /// The packet IDs whose publish arrived on this connection. The 16-bit ID bounds the size.
    received_ids: BTreeSet<NonZeroU16>,
    stored: BTreeMap<NonZeroU16, Receipt>,
    /// Each PUBCOMP with the revision that it waits for, and the deleted receipt.
    completions: VecDeque<(NonZeroU16, PublishAck2Reason, Revision, Option<Receipt>)>,
}

impl Receipts {
    pub fn load_receipt(&mut self, packet_id: NonZeroU16, receipt: Receipt) {
        self.stored.insert(packet_id, receipt);
    }

    /// Returns false if this connection has already received an unreleased publish with the ID.
    pub fn insert_packet_id(&mut self, packet_id: NonZeroU16) -> Result<bool, CloseReason> {
        if !self.stored.contains_key(&packet_id) {
            check_count(self.stored.len())?;
        }
        Ok(self.received_ids.insert(packet_id))
    }

    /// Stores `receipt`, unless `may_be_resent` and an earlier connection stored one for the publish.
    pub fn store_receipt(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
        receipt: Receipt,
        may_be_resent: bool,
    ) -> (Receipt, Revision) {
        match self.stored.get(&packet_id) {
            Some(&stored) if may_be_resent && stored.content_hash == receipt.content_hash => {
                (stored, Revision::default())
            }
            _ => {
                self.stored.insert(packet_id, receipt);
                (receipt, record.put_entry(EntryKey::Receipt(packet_id), &receipt))
            }
        }
    }

    pub fn build_message_id(
        &self,
        receipt: Receipt,
        client_key: ClientKey,
        route_hash: u64,
    ) -> MessageId {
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

    /// Makes `packet_id` available for a new publish.
    pub fn remove_packet_id(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
    ) -> Revision {
        self.received_ids.remove(&packet_id);
        match self.stored.remove(&packet_id).is_some() || !record.is_loaded() {
            true => record.delete_entry(EntryKey::Receipt(packet_id)),
            false => Revision::default(),
        }
    }

    pub fn handle_release(
        &mut self,
        record: &mut RecordWriter,
        packet_id: NonZeroU16,
    ) -> Result<(), CloseReason> {
        check_count(self.completions.len() / 2)?;
        let is_known = self.received_ids.contains(&packet_id)
            || self.stored.contains_key(&packet_id)
            || !record.is_loaded();
        let reason =
            if is_known { PublishAck2Reason::Success } else { PublishAck2Reason::PacketIdNotFound };
        let receipt = self.stored.get(&packet_id).copied();
        let revision = self.remove_packet_id(record, packet_id);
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
            if let Some(receipt) = receipt.filter(|_| !self.received_ids.contains(&packet_id)) {
                self.store_receipt(record, packet_id, receipt, false);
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
