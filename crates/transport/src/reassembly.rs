//! Reassembles the fragmented messages from one peer at one priority, and acknowledges fragments.
//!
//! # Invariant
//!
//! The memory of a whole message is reserved before its first fragment is stored, so incomplete
//! messages cannot deadlock. Without memory, the ack defers the transfer and the sender retries.

use std::time::Duration;

use cellswarm_types::Timestamp;

use crate::quota::{Quota, Reservation, TransferMemory};
use crate::sequence_window::SequenceWindow;
use crate::transfer::SILENCE_TIMEOUT;
use crate::wire::{Ack, FRAGMENT_BYTES, FragmentHeader};

/// Longer than the sender's timeout, so that no active transfer loses acknowledged fragments.
const REASSEMBLY_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_add(Duration::from_secs(1));

/// The state that the reassemblers of all peers share.
#[derive(Default)]
pub struct ReassemblyResources {
    pub memory: TransferMemory,
    /// The number of peers with an incomplete message, by priority.
    sender_counts: [Quota; 3],
}

struct PartialMessage {
    transfer_id: u64,
    message: Vec<u8>,
    is_received: Vec<bool>,
    missing_count: usize,
    _reservation: Reservation,
}

#[derive(Default)]
pub struct Reassembler {
    partial_messages: Vec<PartialMessage>,
    completed_transfers: SequenceWindow,
    stored_sequences: SequenceWindow,
    /// The sender has finished or abandoned all transfers below this ID.
    oldest_transfer_id: u64,
    last_received_at: Timestamp,
    sender_registration: Option<Reservation>,
    pub pending_ack: Option<Ack>,
}

/// The fragment was not stored and must not be acknowledged.
struct Deferred;

impl Reassembler {
    /// Returns the message that this fragment completes.
    pub fn handle_fragment(
        &mut self,
        now: Timestamp,
        header: &FragmentHeader,
        data: &[u8],
        resources: &ReassemblyResources,
    ) -> Option<Vec<u8>> {
        let oldest_id = header.transfer_id.saturating_sub(header.oldest_offset.into());
        self.oldest_transfer_id = self.oldest_transfer_id.max(oldest_id);
        self.partial_messages.retain(|partial| partial.transfer_id >= oldest_id);
        self.last_received_at = now;
        let sender_count = &resources.sender_counts[header.priority as usize];
        self.sender_registration.get_or_insert_with(|| sender_count.reserve(1));

        let result = self.store_fragment(header, data, &resources.memory);
        let deferred_transfer_id = if result.is_ok() {
            self.stored_sequences.insert(header.sequence);
            self.pending_ack.and_then(|ack| ack.deferred_transfer_id)
        } else {
            Some(header.transfer_id)
        };
        self.pending_ack = Some(Ack {
            priority: header.priority,
            next_sequence: self.stored_sequences.next,
            missing_bits: self.stored_sequences.missing_bits as u64,
            sender_count: sender_count.get_usage() as u16,
            deferred_transfer_id,
        });
        if self.partial_messages.is_empty() {
            self.release_resources();
        }
        result.ok().flatten()
    }

    fn store_fragment(
        &mut self,
        header: &FragmentHeader,
        data: &[u8],
        memory: &TransferMemory,
    ) -> Result<Option<Vec<u8>>, Deferred> {
        let id = header.transfer_id;
        if id < self.oldest_transfer_id || self.completed_transfers.contains(id) {
            return Ok(None);
        }
        let position = (self.partial_messages.iter().position(|partial| partial.transfer_id == id))
            .or_else(|| self.start_message(header, memory))
            .ok_or(Deferred)?;
        let partial = &mut self.partial_messages[position];
        if partial.message.len() != header.message_bytes as usize {
            return Err(Deferred);
        }
        if !std::mem::replace(&mut partial.is_received[usize::from(header.index)], true) {
            partial.message[header.get_range()].copy_from_slice(data);
            partial.missing_count -= 1;
        }
        let is_complete = partial.missing_count == 0 && self.completed_transfers.insert(id);
        Ok(is_complete.then(|| self.partial_messages.swap_remove(position).message))
    }

    /// Returns the new message's index in `partial_messages`, or `None` if `memory` is full.
    fn start_message(&mut self, header: &FragmentHeader, memory: &TransferMemory) -> Option<usize> {
        let message_bytes = header.message_bytes as usize;
        let fragment_count = message_bytes.div_ceil(FRAGMENT_BYTES);
        self.partial_messages.push(PartialMessage {
            _reservation: memory.try_reserve(message_bytes, header.priority)?,
            transfer_id: header.transfer_id,
            message: vec![0; message_bytes],
            is_received: vec![false; fragment_count],
            missing_count: fragment_count,
        });
        Some(self.partial_messages.len() - 1)
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        (!self.partial_messages.is_empty()).then(|| self.last_received_at + REASSEMBLY_TIMEOUT)
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.get_next_timeout().is_some_and(|time| time <= now) {
            self.release_resources();
        }
    }

    fn release_resources(&mut self) {
        self.partial_messages = Vec::new();
        self.sender_registration = None;
    }
}
