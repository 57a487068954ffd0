//! Sends the fragmented messages for one peer at one priority, and retransmits lost fragments.
//!
//! # Invariant
//!
//! Only transfers within `SequenceWindow::CAPACITY` IDs of the oldest unfinished one are sent.
//! Otherwise the receiver would take the oldest for a duplicate, and acknowledge but not store it.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{Charge, Priority, Timestamp};

use crate::Statistics;
use crate::congestion::CongestionController;
use crate::quota::TransferMemory;
use crate::sequence_window::SequenceWindow;
use crate::wire::{Ack, Deferral, FragmentHeader, Frame, needs_admission};

/// All transfers are abandoned after this time without an ack.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// For this long, an ack counts as evidence that its sender is idle.
const ACK_LIFETIME: Duration = Duration::from_millis(250);
/// A fragment is lost once a fragment this many sequences later is acknowledged.
const REORDERING_THRESHOLD: u64 = 3;
/// An ack covers no more transmissions than this.
const MAX_TRACKED_TRANSMISSIONS: usize = 64;
/// After this time in the queue, the oldest foreground transfer gets every second fragment.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(1);

struct Transfer {
    id: u64,
    key: u64,
    message: Box<[u8]>,
    queued_at: Timestamp,
    fragment_bytes: usize,
    /// The receiver may have delivered the message.
    was_sent_in_full: bool,
    is_acknowledged: Vec<bool>,
    unacknowledged_count: usize,
    first_unsent_index: u16,
    lost_indexes: Vec<u16>,
    /// The receiver has acknowledged a fragment, and so has reserved memory.
    is_admitted: bool,
    deferred_until: Timestamp,
    _charge: Charge,
}

impl Transfer {
    fn get_next_index(&self) -> Option<u16> {
        if !self.is_acknowledged[0] {
            return (self.first_unsent_index == 0 || self.lost_indexes.contains(&0)).then_some(0);
        }
        let has_unsent = usize::from(self.first_unsent_index) < self.is_acknowledged.len();
        self.lost_indexes.last().copied().or(has_unsent.then_some(self.first_unsent_index))
    }

    fn is_requesting_admission(&self) -> bool {
        !self.is_acknowledged[0] && self.get_next_index().is_none()
    }

    /// Pauses the transfer. It resumes with a request for admission, unless it has been admitted.
    fn defer_until(&mut self, time: Timestamp) {
        self.deferred_until = time;
        if !self.is_admitted && std::mem::take(&mut self.is_acknowledged[0]) {
            self.unacknowledged_count += 1;
            self.lost_indexes.push(0);
        }
    }

    /// Marks all fragments as unsent.
    fn reset_progress(&mut self, awaits_admission: bool) {
        self.unacknowledged_count = 1 + self.message.len().div_ceil(self.fragment_bytes);
        self.is_acknowledged = vec![false; self.unacknowledged_count];
        self.first_unsent_index = 0;
        self.lost_indexes.clear();
        if !awaits_admission {
            self.acknowledge_fragment(0);
            self.first_unsent_index = 1;
        }
        self.is_admitted = false;
    }

    fn acknowledge_fragment(&mut self, index: u16) {
        if !std::mem::replace(&mut self.is_acknowledged[usize::from(index)], true) {
            self.unacknowledged_count -= 1;
            self.lost_indexes.retain(|&lost_index| lost_index != index);
        }
    }
}

/// One unacknowledged transmission of a fragment.
struct Transmission {
    sequence: u64,
    transfer_id: u64,
    index: u16,
    sent_at: Timestamp,
    /// False once declared lost. The entry remains, so that a late ack still counts.
    is_in_flight: bool,
}

impl Transmission {
    fn declare_lost(&mut self, transfers: &mut VecDeque<Transfer>) {
        if std::mem::take(&mut self.is_in_flight)
            && let Some(transfer) = find_transfer(transfers, self.transfer_id)
            && !transfer.is_acknowledged[usize::from(self.index)]
        {
            transfer.lost_indexes.push(self.index);
        }
    }
}

fn find_transfer(transfers: &mut VecDeque<Transfer>, id: u64) -> Option<&mut Transfer> {
    let position = transfers.binary_search_by_key(&id, |transfer| transfer.id).ok()?;
    transfers.get_mut(position)
}

pub struct TransferSender {
    priority: Priority,
    /// Ordered by ID.
    transfers: VecDeque<Transfer>,
    /// Ordered by sequence.
    transmissions: VecDeque<Transmission>,
    congestion: CongestionController,
    next_transfer_id: u64,
    next_sequence: u64,
    last_sent_at: Timestamp,
    /// The time of the latest ack, or at which `transfers` became non-empty.
    silent_since: Timestamp,
    /// Until when the receiver is assumed to admit a message at once.
    idle_until: Timestamp,
    last_timeout_at: Timestamp,
    timeout_count: u32,
    /// Allows one fragment beyond the window after a probe timeout.
    is_probe_due: bool,
}

impl TransferSender {
    pub fn new(priority: Priority) -> Self {
        Self {
            priority,
            transfers: VecDeque::new(),
            transmissions: VecDeque::new(),
            congestion: CongestionController::default(),
            next_transfer_id: 0,
            next_sequence: 0,
            last_sent_at: Timestamp::default(),
            silent_since: Timestamp::default(),
            idle_until: Timestamp::default(),
            last_timeout_at: Timestamp::default(),
            timeout_count: 0,
            is_probe_due: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.transfers.iter().any(|transfer| transfer.key == key)
    }

    /// Removes the transfers with `key` that the receiver has not admitted, and returns their number.
    pub fn cancel_deferred(&mut self, key: u64) -> u64 {
        self.remove_transfers(|transfer| transfer.key == key && !transfer.is_admitted)
    }

    pub fn count_unacknowledged_bytes(&self) -> usize {
        self.transfers
            .iter()
            .map(|transfer| transfer.unacknowledged_count * transfer.fragment_bytes)
            .sum()
    }

    /// Returns `None` if this queue or `memory` is full.
    pub fn push_message(
        &mut self,
        now: Timestamp,
        key: u64,
        message: &[u8],
        fragment_bytes: usize,
        memory: &TransferMemory,
    ) -> Option<()> {
        let lengths = self.transfers.iter().map(|transfer| transfer.message.len());
        let lengths = lengths.chain([message.len()]);
        // The longest message is exempt, so that an oversized one does not exclude all others.
        let backlog_bytes = lengths.clone().sum::<usize>() - lengths.max()?;
        let charge = memory.try_reserve(message.len(), backlog_bytes, self.priority)?;
        if self.is_empty() {
            self.silent_since = now;
        }
        // A stream of messages to an idle receiver saves the round trip of each request.
        let expects_admission = self.priority != Priority::Background && now < self.idle_until;
        let mut transfer = Transfer {
            id: self.next_transfer_id,
            key,
            message: message.into(),
            queued_at: now,
            fragment_bytes,
            was_sent_in_full: false,
            is_acknowledged: Vec::new(),
            unacknowledged_count: 0,
            first_unsent_index: 0,
            lost_indexes: Vec::new(),
            is_admitted: false,
            deferred_until: now,
            _charge: charge,
        };
        transfer
            .reset_progress(needs_admission(self.priority, message.len()) && !expects_admission);
        self.transfers.push_back(transfer);
        self.next_transfer_id += 1;
        Some(())
    }

    /// Returns the earliest time for the next fragment, or `None` if an ack must arrive first.
    pub fn get_send_time(&self) -> Option<Timestamp> {
        let in_flight_count = self.transmissions.iter().filter(|sent| sent.is_in_flight).count();
        if !self.is_probe_due && in_flight_count >= self.congestion.get_max_in_flight(self.priority)
        {
            return None;
        }
        self.list_sendable().map(|transfer| transfer.deferred_until).min()
    }

    /// While a transfer requests admission, longer ones do not: a deferral applies to them too.
    fn list_sendable(&self) -> impl Iterator<Item = &Transfer> {
        let requesting =
            self.transfers.iter().filter(|transfer| transfer.is_requesting_admission());
        let requested_bytes =
            requesting.map(|transfer| transfer.message.len()).min().unwrap_or(usize::MAX);
        (self.transfers.iter())
            .take_while(|transfer| transfer.id - self.transfers[0].id < SequenceWindow::CAPACITY)
            .filter(move |transfer| {
                transfer
                    .get_next_index()
                    .is_some_and(|index| index > 0 || transfer.message.len() < requested_bytes)
            })
    }

    /// Selects from the transfer that is nearest to completion, so short messages pass long ones.
    /// `STARVATION_TIMEOUT` keeps a stream of short messages from blocking a long one.
    fn select_fragment(&self, now: Timestamp) -> Option<FragmentHeader> {
        self.get_send_time().filter(|&time| time <= now)?;
        let mut ready =
            self.list_sendable().filter(|transfer| transfer.deferred_until <= now).peekable();
        let prefers_oldest =
            self.priority != Priority::Background && self.next_sequence.is_multiple_of(2);
        let transfer = ready
            .next_if(|oldest| prefers_oldest && now - oldest.queued_at >= STARVATION_TIMEOUT)
            .or_else(|| ready.min_by_key(|transfer| transfer.unacknowledged_count))?;
        Some(FragmentHeader {
            priority: self.priority,
            sequence: self.next_sequence,
            transfer_id: transfer.id,
            oldest_offset: (transfer.id - self.transfers[0].id) as u8,
            message_bytes: transfer.message.len() as u32,
            fragment_bytes: transfer.fragment_bytes as u16,
            index: transfer.get_next_index()?,
        })
    }

    /// Appends a fragment to `packet` if the window and `max_length` allow it. For the first
    /// fragment of a message, returns the time at which the message was queued.
    pub fn write_fragment(
        &mut self,
        now: Timestamp,
        packet: &mut Vec<u8>,
        max_length: usize,
        statistics: &mut Statistics,
    ) -> Option<Timestamp> {
        let header = (self.select_fragment(now))
            .filter(|header| packet.len() + header.get_max_frame_bytes() <= max_length)?;
        self.record_transmission(now, &header);
        let transfer = find_transfer(&mut self.transfers, header.transfer_id)?;
        Frame::Fragment(header, &transfer.message[header.get_range()]).encode_into(packet);
        if header.index < transfer.first_unsent_index {
            transfer.lost_indexes.retain(|&lost_index| lost_index != header.index);
            statistics.retransmitted_fragments += 1;
            return None;
        }
        transfer.first_unsent_index += 1;
        transfer.was_sent_in_full |=
            usize::from(transfer.first_unsent_index) == transfer.is_acknowledged.len();
        (header.index == 1).then_some(transfer.queued_at)
    }

    fn record_transmission(&mut self, now: Timestamp, header: &FragmentHeader) {
        if self.transmissions.len() == MAX_TRACKED_TRANSMISSIONS
            && let Some(mut oldest) = self.transmissions.pop_front()
        {
            oldest.declare_lost(&mut self.transfers);
        }
        let &FragmentHeader { sequence, transfer_id, index, .. } = header;
        let sent = Transmission { sequence, transfer_id, index, sent_at: now, is_in_flight: true };
        self.transmissions.push_back(sent);
        self.next_sequence += 1;
        self.last_sent_at = now;
        self.is_probe_due = false;
    }

    pub fn handle_ack(&mut self, now: Timestamp, ack: &Ack) {
        self.silent_since = now;
        self.timeout_count = 0;
        self.congestion.sender_count = Some(ack.sender_count);
        let is_idle = self.congestion.is_receiver_idle() && ack.deferral.is_none();
        self.idle_until = if is_idle { now + ACK_LIFETIME } else { now };
        // No further ack follows that of the last transmission, so each gap is then a loss.
        let is_last_ack = ack.next_sequence == self.next_sequence;
        self.transmissions.retain_mut(|sent| {
            if !ack.contains(sent.sequence) {
                if is_last_ack
                    || sent.sequence + REORDERING_THRESHOLD < ack.next_sequence
                    || ack.deferral.is_some_and(|deferral| deferral.transfer_id == sent.transfer_id)
                {
                    sent.declare_lost(&mut self.transfers);
                }
                return true;
            }
            if sent.sequence + 1 == ack.next_sequence {
                self.congestion.record_round_trip(now - sent.sent_at);
            }
            if let Some(transfer) = find_transfer(&mut self.transfers, sent.transfer_id) {
                transfer.is_admitted = true;
                transfer.acknowledge_fragment(sent.index);
            }
            false
        });
        if let Some(deferral) = ack.deferral {
            self.defer_transfers(now, deferral);
        }
        self.remove_transfers(|transfer| transfer.unacknowledged_count == 0);
    }

    /// Pauses the deferred transfer, and all others that the receiver would defer as well.
    fn defer_transfers(&mut self, now: Timestamp, deferral: Deferral) {
        let Some(refused) = find_transfer(&mut self.transfers, deferral.transfer_id) else {
            return;
        };
        let refused_bytes = refused.message.len();
        for transfer in &mut self.transfers {
            if transfer.id == deferral.transfer_id
                || !transfer.is_admitted && transfer.message.len() >= refused_bytes
            {
                transfer.defer_until(now + Duration::from_millis(deferral.retry_after_ms.into()));
            }
        }
    }

    /// Returns when `handle_timeout` has work to do.
    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let abandon_at = (!self.is_empty()).then(|| self.silent_since + SILENCE_TIMEOUT)?;
        Some(self.get_probe_time().map_or(abandon_at, |probe_at| probe_at.min(abandon_at)))
    }

    fn get_probe_time(&self) -> Option<Timestamp> {
        let start = self.last_sent_at.max(self.silent_since).max(self.last_timeout_at);
        let is_awaiting_ack = self.transmissions.iter().any(|sent| sent.is_in_flight);
        is_awaiting_ack.then(|| start + self.congestion.get_probe_timeout(self.timeout_count))
    }

    pub fn handle_timeout(&mut self, now: Timestamp, statistics: &mut Statistics) {
        if now >= self.silent_since + SILENCE_TIMEOUT {
            statistics.abandoned_transfers += self.abandon_all();
        } else if self.get_probe_time().is_some_and(|time| time <= now)
            && let Some(oldest) = self.transmissions.iter_mut().find(|sent| sent.is_in_flight)
        {
            // The ack of this one retransmission reveals all other losses.
            oldest.declare_lost(&mut self.transfers);
            self.last_timeout_at = now;
            self.timeout_count += 1;
            self.is_probe_due = true;
        }
    }

    /// Returns the number of transfers abandoned.
    pub fn abandon_all(&mut self) -> u64 {
        self.remove_transfers(|_| true)
    }

    /// Restarts each transfer for a receiver that has lost its state. A transfer that was sent in
    /// full may have been delivered, so it is abandoned. Returns the number abandoned.
    pub fn restart_transfers(&mut self) -> u64 {
        self.transmissions.clear();
        let abandoned_count = self.remove_transfers(|transfer| transfer.was_sent_in_full);
        for transfer in &mut self.transfers {
            transfer.reset_progress(needs_admission(self.priority, transfer.message.len()));
        }
        abandoned_count
    }

    /// Restarts each transfer whose fragments are longer than `max_fragment_bytes`. It keeps its ID,
    /// so a receiver that has delivered it ignores it.
    pub fn limit_fragment_length(&mut self, max_fragment_bytes: usize) {
        for transfer in &mut self.transfers {
            if transfer.fragment_bytes > max_fragment_bytes {
                transfer.fragment_bytes = max_fragment_bytes;
                transfer.reset_progress(needs_admission(self.priority, transfer.message.len()));
                self.transmissions.retain(|sent| sent.transfer_id != transfer.id);
            }
        }
    }

    fn remove_transfers(&mut self, predicate: impl Fn(&Transfer) -> bool) -> u64 {
        let initial_count = self.transfers.len();
        self.transfers.retain(|transfer| !predicate(transfer));
        if self.is_empty() {
            self.transfers = VecDeque::new();
            self.transmissions = VecDeque::new();
            self.timeout_count = 0;
        }
        (initial_count - self.transfers.len()) as u64
    }
}
