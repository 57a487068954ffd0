//! Reassembles the fragmented messages from one peer at one priority, and acknowledges fragments.
//!
//! # Invariant
//!
//! The memory of a whole message is reserved before its first fragment is stored, so incomplete
//! messages cannot deadlock. Without memory, the ack defers the transfer and the sender retries.
//! Only a few long or background messages are admitted at a time, over all peers, so that any number
//! of senders cannot fill the queue in front of this node's link. A sender is admitted only if it has
//! waited about as long as any other, so later senders cannot starve it.

use std::collections::BTreeSet;
use std::time::Duration;

use cellswarm_types::{Charge, Priority, Quota, Timestamp};

use crate::PRIORITY_COUNT;
use crate::quota::TransferMemory;
use crate::sequence_window::SequenceWindow;
use crate::transfer::SILENCE_TIMEOUT;
use crate::wire::{Ack, Deferral, FragmentHeader, needs_admission};

/// Longer than the sender's timeout, so that no active transfer loses acknowledged fragments.
const REASSEMBLY_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_add(Duration::from_secs(1));
/// By priority.
const MAX_ADMITTED_MESSAGES: [usize; PRIORITY_COUNT] = [8, 8, 8, 4];
/// The messages of a sender that is silent for this long stop counting as admitted.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Deferred senders retry in turn, with an empty fragment. That uses 4% of a 10 Mbit/s link.
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// What such a link carries in that interval.
const BYTES_PER_RETRY_INTERVAL: usize = 2500;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A deferred sender's position in the queue for admission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    deferred_at: Timestamp,
    /// A sender that has not retried by this time no longer delays others.
    expires_at: Timestamp,
}

/// The state that the reassemblers of all peers share.
#[derive(Default)]
pub struct ReassemblyResources {
    pub memory: TransferMemory,
    /// The number of peers with an incomplete message, by priority.
    sender_counts: [Quota; PRIORITY_COUNT],
    admitted_messages: [Quota; PRIORITY_COUNT],
    /// The latest retry time given to a deferred sender, by priority.
    last_retry_times: [Timestamp; PRIORITY_COUNT],
    /// By priority. Each peer has at most one.
    tickets: [BTreeSet<Ticket>; PRIORITY_COUNT],
}

impl ReassemblyResources {
    /// Admits a message of the sender with `ticket` if few enough senders have waited for longer.
    fn try_admit_message(
        &mut self,
        now: Timestamp,
        header: &FragmentHeader,
        ticket: Option<Ticket>,
    ) -> Option<Charge> {
        let index = header.priority as usize;
        let (tickets, admitted) = (&mut self.tickets[index], &self.admitted_messages[index]);
        while tickets.first().is_some_and(|first| first.expires_at <= now) {
            tickets.pop_first();
        }
        let earlier = tickets.iter().take_while(|&&other| ticket.is_none_or(|own| other < own));
        let position = earlier.filter(|other| other.expires_at > now).count();
        // The link would otherwise be idle until the first senders retry.
        let tolerance =
            tickets.len() * BYTES_PER_RETRY_INTERVAL / (header.message_bytes as usize).max(1);
        // The extra slot keeps shorter messages from always overtaking the first sender.
        let limit = MAX_ADMITTED_MESSAGES[index] + usize::from(ticket.is_some() && position == 0);
        let admission = admitted
            .try_charge_amount(1, limit.saturating_sub(position.saturating_sub(tolerance)))?;
        ticket.inspect(|ticket| _ = tickets.remove(ticket));
        Some(admission)
    }

    fn schedule_retry(&mut self, now: Timestamp, priority: Priority) -> Timestamp {
        let retry_time = &mut self.last_retry_times[priority as usize];
        *retry_time = (now.max(*retry_time) + RETRY_INTERVAL).min(now + MAX_RETRY_DELAY);
        *retry_time
    }
}

struct PartialMessage {
    transfer_id: u64,
    message: Vec<u8>,
    fragment_bytes: u16,
    is_received: Vec<bool>,
    missing_count: usize,
    _memory: Charge,
    admission: Option<Charge>,
}

impl PartialMessage {
    /// Marks all data as missing, in fragments of `fragment_bytes`.
    fn reset_progress(&mut self, fragment_bytes: u16) {
        self.fragment_bytes = fragment_bytes;
        self.missing_count = self.message.len().div_ceil(fragment_bytes.into());
        self.is_received = vec![false; self.missing_count];
    }
}

#[derive(Default)]
pub struct Reassembler {
    partial_messages: Vec<PartialMessage>,
    completed_transfers: SequenceWindow,
    stored_sequences: SequenceWindow,
    /// The sender has finished or abandoned all transfers below this ID.
    oldest_transfer_id: u64,
    last_received_at: Timestamp,
    /// Shared by all fragments that are deferred before this time.
    retry_at: Timestamp,
    ticket: Option<Ticket>,
    sender_registration: Option<Charge>,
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
        resources: &mut ReassemblyResources,
    ) -> Option<Vec<u8>> {
        let oldest_id = header.transfer_id.saturating_sub(header.oldest_offset.into());
        self.oldest_transfer_id = self.oldest_transfer_id.max(oldest_id);
        self.partial_messages.retain(|partial| partial.transfer_id >= oldest_id);
        self.last_received_at = now;
        let sender_count = &resources.sender_counts[header.priority as usize];
        self.sender_registration.get_or_insert_with(|| sender_count.charge_amount(1));
        let sender_count = sender_count.get_usage() as u16;

        let result = self.store_fragment(now, header, data, resources);
        let deferral =
            if result.is_ok() {
                self.stored_sequences.insert(header.sequence);
                self.pending_ack.and_then(|ack| ack.deferral)
            } else {
                if self.retry_at <= now {
                    self.retry_at = resources.schedule_retry(now, header.priority);
                    let tickets = &mut resources.tickets[header.priority as usize];
                    let previous = self.ticket.inspect(|ticket| _ = tickets.remove(ticket));
                    let deferred_at = previous.map_or(now, |ticket| ticket.deferred_at);
                    tickets.insert(*self.ticket.insert(Ticket {
                        deferred_at,
                        expires_at: self.retry_at + ADMISSION_TIMEOUT,
                    }));
                }
                let retry_after_ms = (self.retry_at - now).as_micros().div_ceil(1000) as u16;
                Some(Deferral { transfer_id: header.transfer_id, retry_after_ms })
            };
        self.pending_ack = Some(Ack {
            priority: header.priority,
            next_sequence: self.stored_sequences.next,
            missing_bits: self.stored_sequences.missing_bits as u64,
            sender_count,
            deferral,
        });
        if self.partial_messages.is_empty() {
            self.release_resources();
        }
        result.ok().flatten()
    }

    fn store_fragment(
        &mut self,
        now: Timestamp,
        header: &FragmentHeader,
        data: &[u8],
        resources: &mut ReassemblyResources,
    ) -> Result<Option<Vec<u8>>, Deferred> {
        let id = header.transfer_id;
        if id < self.oldest_transfer_id || self.completed_transfers.contains(id) {
            return Ok(None);
        }
        let position = (self.partial_messages.iter().position(|partial| partial.transfer_id == id))
            .or_else(|| self.start_message(now, header, resources))
            .ok_or(Deferred)?;
        let partial = &mut self.partial_messages[position];
        if partial.message.len() != header.message_bytes as usize {
            return Err(Deferred);
        }
        if header.fragment_bytes < partial.fragment_bytes {
            partial.reset_progress(header.fragment_bytes);
        }
        // A longer fragment is from before the sender started again, and it ignores the ack.
        if header.fragment_bytes == partial.fragment_bytes
            && let Some(data_index) = header.index.checked_sub(1)
            && !std::mem::replace(&mut partial.is_received[usize::from(data_index)], true)
        {
            partial.message[header.get_range()].copy_from_slice(data);
            partial.missing_count -= 1;
        }
        let is_complete = partial.missing_count == 0 && self.completed_transfers.insert(id);
        Ok(is_complete.then(|| self.partial_messages.swap_remove(position).message))
    }

    /// Returns the new message's index in `partial_messages`, or `None` if it must wait.
    fn start_message(
        &mut self,
        now: Timestamp,
        header: &FragmentHeader,
        resources: &mut ReassemblyResources,
    ) -> Option<usize> {
        let message_bytes = header.message_bytes as usize;
        let admission = if needs_admission(header.priority, message_bytes) {
            let admission = resources.try_admit_message(now, header, self.ticket)?;
            self.ticket = None;
            Some(admission)
        } else {
            None
        };
        let mut partial = PartialMessage {
            _memory: resources.memory.try_reserve(message_bytes, 0, header.priority)?,
            admission,
            transfer_id: header.transfer_id,
            message: vec![0; message_bytes],
            fragment_bytes: 0,
            is_received: Vec::new(),
            missing_count: 0,
        };
        partial.reset_progress(header.fragment_bytes);
        self.partial_messages.push(partial);
        Some(self.partial_messages.len() - 1)
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let has_admission = self.partial_messages.iter().any(|partial| partial.admission.is_some());
        let timeout = if has_admission { ADMISSION_TIMEOUT } else { REASSEMBLY_TIMEOUT };
        (!self.partial_messages.is_empty()).then(|| self.last_received_at + timeout)
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now - self.last_received_at >= REASSEMBLY_TIMEOUT {
            self.release_resources();
        } else if now - self.last_received_at >= ADMISSION_TIMEOUT {
            self.partial_messages.iter_mut().for_each(|partial| partial.admission = None);
        }
    }

    fn release_resources(&mut self) {
        self.partial_messages = Vec::new();
        self.sender_registration = None;
    }
}
