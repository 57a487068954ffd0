//! The state for one remote replica: its address, sessions and queues.
//!
//! # Invariant
//!
//! All of `sessions` and the reassemblers belong to `remote_incarnation`. Otherwise
//! a delayed packet from before the peer's restart could complete one of its newer messages.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::prefetch::prefetch_memory;
use cellswarm_types::{PathDelay, Priority, ReplicaId, Timestamp};

use crate::message_queue::{BatchPool, MessageQueue};
use crate::mtu::MtuDiscovery;
use crate::path::{Path, QueuedBytes};
use crate::reassembly::Reassembler;
use crate::scheduler::{ScheduleEntry, Scheduler};
use crate::session::Session;
use crate::transfer::TransferSender;
use crate::wire::{
    Frame, HandshakeId, MTU_ACK_BYTES, MtuAck, MtuProbe, REPORT_BYTES, Report, SessionIndex,
    TAG_BYTES, get_fragment_capacity, get_frame_capacity,
};
use crate::{PRIORITIES, PRIORITY_COUNT, Statistics};

/// For this long, the source of an authentic packet overrides the caller's address.
const OBSERVED_ADDRESS_LIFETIME: Duration = Duration::from_secs(3);

/// A responder's session before its first data packet. The initiation may have been a replay.
pub struct UnconfirmedSession {
    pub session: Session,
    pub handshake_id: HandshakeId,
    pub initiation: Vec<u8>,
    pub response: Vec<u8>,
    pub payload: Vec<u8>,
    pub expires_at: Timestamp,
}

/// The traffic with one peer at one priority.
#[derive(Default)]
pub struct Channel {
    pub messages: MessageQueue,
    pub sender: Option<Box<TransferSender>>,
    pub reassembler: Option<Box<Reassembler>>,
    /// Alternates, so that messages and fragments cannot starve each other.
    is_fragment_first: bool,
}

impl Channel {
    fn has_queued_data(&self) -> bool {
        !self.messages.is_empty() || self.sender.as_ref().is_some_and(|sender| !sender.is_empty())
    }

    fn has_full_packet(&self) -> bool {
        self.messages.has_full_batch()
            || self.sender.as_ref().is_some_and(|sender| !sender.is_empty())
    }

    fn get_fragment_send_time(&self) -> Option<Timestamp> {
        self.sender.as_ref()?.get_send_time()
    }
}

pub struct Peer {
    pub id: ReplicaId,
    pub configured_address: Option<SocketAddr>,
    observed_address: SocketAddr,
    pub observed_at: Timestamp,
    pub local_incarnation: u64,
    pub remote_incarnation: Option<u64>,
    /// Oldest first. The last one sends; all receive.
    pub sessions: Vec<Session>,
    /// Oldest first.
    pub unconfirmed_sessions: Vec<UnconfirmedSession>,
    /// The peer reported that it cannot decrypt the packets of the sending session.
    pub is_session_reset: bool,
    /// Requests a handshake even if no message is queued.
    pub is_connect_requested: bool,
    /// Requests a handshake with the next message, which still uses the current session.
    pub is_rekey_requested: bool,
    /// Requests a data packet, even an empty one, so that the responder confirms the session.
    pub is_confirmation_due: bool,
    pub handshake_id: Option<HandshakeId>,
    pub earliest_handshake_at: Timestamp,
    pub channels: [Channel; PRIORITY_COUNT],
    pub path: Path,
    pub mtu: MtuDiscovery,
    pub schedule: ScheduleEntry,
}

impl Peer {
    pub fn new(id: ReplicaId, address: SocketAddr, local_incarnation: u64) -> Self {
        Self {
            id,
            configured_address: None,
            observed_address: address,
            observed_at: Timestamp::default(),
            local_incarnation,
            remote_incarnation: None,
            sessions: Vec::new(),
            unconfirmed_sessions: Vec::new(),
            is_session_reset: false,
            is_connect_requested: false,
            is_rekey_requested: false,
            is_confirmation_due: false,
            handshake_id: None,
            earliest_handshake_at: Timestamp::default(),
            channels: Default::default(),
            path: Path::default(),
            mtu: MtuDiscovery::default(),
            schedule: ScheduleEntry::default(),
        }
    }

    /// Starts to load what each packet reads into the CPU cache.
    pub fn prefetch_state(&self) {
        prefetch_memory(self);
        prefetch_memory(&*self.sessions);
        self.channels
            .iter()
            .filter_map(|channel| channel.sender.as_deref())
            .for_each(prefetch_memory);
    }

    pub fn get_address(&self, now: Timestamp) -> SocketAddr {
        let is_observation_stale = now >= self.observed_at + OBSERVED_ADDRESS_LIFETIME;
        self.configured_address.filter(|_| is_observation_stale).unwrap_or(self.observed_address)
    }

    pub fn configure_address(&mut self, address: SocketAddr) {
        if self.configured_address.replace(address) != Some(address) {
            self.observed_address = address;
        }
    }

    pub fn observe_address(&mut self, now: Timestamp, address: SocketAddr) {
        self.observed_address = address;
        self.observed_at = now;
    }

    pub fn find_session(&mut self, index: SessionIndex) -> Option<&mut Session> {
        let unconfirmed = self.unconfirmed_sessions.iter_mut().map(|entry| &mut entry.session);
        self.sessions.iter_mut().chain(unconfirmed).find(|session| session.local_index == index)
    }

    pub fn has_usable_session(&self) -> bool {
        !self.sessions.is_empty() && !self.is_session_reset
    }

    /// Returns when to start a handshake, or `None` if none is needed.
    pub fn get_handshake_time(&self) -> Option<Timestamp> {
        let needs_session = self.is_rekey_requested || !self.has_usable_session();
        let is_needed = self.is_connect_requested
            || needs_session && self.channels.iter().any(Channel::has_queued_data);
        (is_needed && self.handshake_id.is_none()).then_some(self.earliest_handshake_at)
    }

    /// Returns when this peer has a packet to send at `priority`. Handshakes and acks are `Probe`.
    pub fn get_send_time(&self, now: Timestamp, priority: Priority) -> Option<Timestamp> {
        let is_probe = priority == Priority::Probe;
        let handshake_time = if is_probe { self.get_handshake_time() } else { None };
        if !self.has_usable_session() {
            return handshake_time;
        }
        let channel = &self.channels[priority as usize];
        let time = if !channel.messages.is_empty() || is_probe && self.is_ack_due() {
            now
        } else {
            let mtu_time =
                if priority == Priority::Control { self.mtu.get_probe_time() } else { None };
            [channel.get_fragment_send_time(), handshake_time, mtu_time]
                .into_iter()
                .flatten()
                .min()?
        };
        Some(time.max(self.get_paced_time(now, priority)))
    }

    fn is_ack_due(&self) -> bool {
        let mut reassemblers = self.channels.iter().flat_map(|channel| &channel.reassembler);
        self.is_confirmation_due
            || self.mtu.is_probe_ack_due
            || reassemblers.any(|entry| entry.pending_ack.is_some())
    }

    /// Counts the bytes of the unfragmented messages that wait for the foreground pacer.
    fn count_paced_bytes(&self) -> usize {
        let channels = &self.channels[Priority::Control as usize..=Priority::Live as usize];
        channels.iter().map(|channel| channel.messages.count_bytes()).sum()
    }

    /// Returns when the path may take the next packet of `priority`.
    fn get_paced_time(&self, now: Timestamp, priority: Priority) -> Timestamp {
        let is_full = self.channels[priority as usize].has_full_packet();
        self.path.get_send_time(now, priority, is_full)
    }

    pub fn handle_report(&mut self, arrived_at: Timestamp, report: Report, has_shared_delay: bool) {
        let Channel { messages, sender, .. } = &self.channels[Priority::Background as usize];
        let transfer_bytes =
            sender.as_ref().map_or(0, |sender| sender.count_unacknowledged_bytes());
        let background = messages.count_bytes() + transfer_bytes;
        let queued = QueuedBytes { foreground: self.count_paced_bytes(), background };
        self.path.handle_report(arrived_at, report, queued, has_shared_delay);
    }

    pub fn get_path_delay(&self, now: Timestamp) -> Option<PathDelay> {
        self.path.get_delay(now, self.count_paced_bytes())
    }

    /// Appends an MTU probe and returns true, if one is due. It must be the only frame.
    pub fn write_mtu_probe(&mut self, now: Timestamp, packet: &mut Vec<u8>) -> bool {
        let may_send = self.get_paced_time(now, Priority::Control) <= now;
        let probe = may_send.then(|| self.mtu.poll_probe(now)).flatten();
        let Some((id, datagram_bytes)) = probe else { return false };
        let unpadded_bytes = packet.len() + MtuProbe::UNPADDED_BYTES + TAG_BYTES;
        let padding_bytes = datagram_bytes.saturating_sub(unpadded_bytes) as u16;
        Frame::MtuProbe(MtuProbe { id, padding_bytes }).encode_into(packet);
        true
    }

    /// Appends what this node has observed of the path, as far as that is due and fits.
    pub fn write_feedback(&mut self, now: Timestamp, packet: &mut Vec<u8>) {
        let max_length = self.mtu.get_max_datagram_bytes() - TAG_BYTES;
        if packet.len() + REPORT_BYTES <= max_length && self.path.is_report_due(now) {
            let report = self.path.create_report(now, self.count_paced_bytes());
            Frame::Report(report).encode_into(packet);
        }
        if packet.len() + MTU_ACK_BYTES <= max_length
            && let Some(ack) = self.mtu.take_confirmation()
        {
            Frame::MtuAck(ack).encode_into(packet);
        }
    }

    pub fn handle_mtu_ack(&mut self, now: Timestamp, ack: MtuAck, statistics: &mut Statistics) {
        let previous_bytes = self.mtu.get_max_datagram_bytes();
        self.mtu.handle_ack(now, ack);
        let max_bytes = self.mtu.get_max_datagram_bytes();
        if max_bytes < previous_bytes {
            statistics.mtu_reductions += 1;
            for channel in &mut self.channels {
                statistics.dropped_messages +=
                    channel.messages.limit_batch_length(get_frame_capacity(max_bytes));
                if let Some(sender) = &mut channel.sender {
                    sender.limit_fragment_length(get_fragment_capacity(max_bytes));
                }
            }
        }
    }

    /// Appends acks, then the frames of `priority`, then whatever else fits and may be sent.
    pub fn write_frames(
        &mut self,
        now: Timestamp,
        priority: Priority,
        packet: &mut Vec<u8>,
        pool: &mut BatchPool,
        scheduler: &mut Scheduler,
        statistics: &mut Statistics,
    ) {
        let max_length = packet.len() + get_frame_capacity(self.mtu.get_max_datagram_bytes());
        let reassemblers = self.channels.iter_mut().flat_map(|channel| &mut channel.reassembler);
        for ack in reassemblers.filter_map(|reassembler| reassembler.pending_ack.take()) {
            Frame::Ack(ack).encode_into(packet);
        }
        if let Some(ack) = self.mtu.take_probe_ack() {
            Frame::MtuAck(ack).encode_into(packet);
        }
        // Background data never lengthens a packet of a higher priority.
        let lowest_priority = priority.max(Priority::Live);
        for &priority in &PRIORITIES[priority as usize..=lowest_priority as usize] {
            if self.get_paced_time(now, priority) > now {
                continue;
            }
            let channel = &mut self.channels[priority as usize];
            statistics.dropped_messages += channel.messages.drop_stale_messages(now);
            let initial_length = packet.len();
            for is_fragment in [channel.is_fragment_first, !channel.is_fragment_first] {
                let is_first_write = packet.len() == initial_length;
                let queued_at = match (is_fragment, &mut channel.sender) {
                    (false, _) => channel.messages.write_batch(packet, max_length, pool),
                    (true, Some(sender)) => {
                        sender.write_fragment(now, packet, max_length, statistics)
                    }
                    (true, None) => None,
                };
                if is_first_write && packet.len() > initial_length {
                    channel.is_fragment_first = !is_fragment;
                }
                if let (Some(queued_at), Priority::Live) = (queued_at, priority) {
                    scheduler.record_live_delay(now - queued_at);
                }
            }
        }
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let senders = self.channels.iter().flat_map(|channel| &channel.sender);
        let reassemblers = self.channels.iter().flat_map(|channel| &channel.reassembler);
        (senders.filter_map(|sender| sender.get_next_timeout()))
            .chain(reassemblers.filter_map(|reassembler| reassembler.get_next_timeout()))
            .chain(self.unconfirmed_sessions.first().map(|entry| entry.expires_at))
            .min()
    }

    pub fn handle_transfer_timeouts(&mut self, now: Timestamp, statistics: &mut Statistics) {
        for channel in &mut self.channels {
            if let Some(sender) = &mut channel.sender {
                sender.handle_timeout(now, statistics);
            }
            if let Some(reassembler) = &mut channel.reassembler {
                reassembler.handle_timeout(now);
            }
        }
    }

    /// Discards the transfer state that was shared with the peer's previous incarnation.
    pub fn restart_transfers(&mut self, statistics: &mut Statistics) {
        for channel in &mut self.channels {
            channel.reassembler = None;
            if let Some(sender) = &mut channel.sender {
                statistics.abandoned_transfers += sender.restart_transfers();
            }
        }
    }

    pub fn drop_queued_data(&mut self, statistics: &mut Statistics) {
        for channel in &mut self.channels {
            statistics.dropped_messages += channel.messages.drop_all_messages();
            if let Some(sender) = &mut channel.sender {
                statistics.abandoned_transfers += sender.abandon_all();
            }
        }
    }
}
