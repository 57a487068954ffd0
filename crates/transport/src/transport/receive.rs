//! The receive path: from a datagram to the messages in it.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::flow_control::MEASURED_PATHS_PER_DELAYED_PATH;
use cellswarm_types::version::is_version_supported;
use cellswarm_types::{ReplicaId, Timestamp};

use super::{HandshakePolicy, Transport};
use crate::session::{DecryptError, Plaintext};
use crate::wire::{
    DataHeader, Datagram, Frame, SessionIndex, SetupHeader, decode_datagram, decode_frame,
};
use crate::{HandshakeError, MAX_DATAGRAM_BYTES};

/// Replies to unauthenticated packets are limited to one per interval, after an initial burst.
const ERROR_REPLY_INTERVAL: Duration = Duration::from_micros(500);
const ERROR_REPLY_BURST: u32 = 1000;

#[derive(Clone, Copy)]
struct Arrival {
    source: SocketAddr,
    time: Timestamp,
    datagram_bytes: usize,
}

/// An authentic packet, and an iterator over its messages, of which there may be none.
/// It borrows only the datagram, so the caller can send while iterating.
pub struct Received<'a> {
    pub peer: ReplicaId,
    /// The peer's watermark when it sent this packet.
    pub watermark: u64,
    frames: &'a [u8],
    reassembled_messages: Vec<Vec<u8>>,
}

impl<'a> Iterator for Received<'a> {
    type Item = Cow<'a, [u8]>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.frames.is_empty() {
            match decode_frame(&mut self.frames) {
                Ok(Frame::Message(message)) => return Some(Cow::Borrowed(message)),
                Ok(_) => {}
                Err(_) => self.frames = &[],
            }
        }
        self.reassembled_messages.pop().map(Cow::Owned)
    }
}

impl Transport {
    /// Processes `datagram`, decrypting it in place. Returns `None` for a setup packet, and for
    /// a packet that is invalid or replayed. The socket received it at `arrived_at`.
    pub fn handle_datagram<'a>(
        &mut self,
        now: Timestamp,
        arrived_at: Timestamp,
        source: SocketAddr,
        datagram: &'a mut [u8],
        policy: &mut impl HandshakePolicy,
    ) -> Option<Received<'a>> {
        self.statistics.received_packets += 1;
        self.statistics.received_bytes += datagram.len() as u64;
        let arrival = Arrival { source, time: arrived_at, datagram_bytes: datagram.len() };
        match decode_datagram(datagram).ok().filter(|_| datagram.len() <= MAX_DATAGRAM_BYTES) {
            Some(Datagram::Data(header)) => {
                return self.handle_data_packet(now, arrival, header, datagram, policy);
            }
            Some(Datagram::Setup(header, message)) => {
                self.handle_setup_packet(now, source, header, message, policy);
            }
            None => self.statistics.invalid_packets += 1,
        }
        None
    }

    fn handle_setup_packet(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        header: SetupHeader,
        message: &[u8],
        policy: &mut impl HandshakePolicy,
    ) {
        match header {
            SetupHeader::Initiation { version, id } if is_version_supported(version) => {
                self.handle_initiation(now, source, (version, id), message, policy);
            }
            SetupHeader::Initiation { version: remote_version, id } => {
                let error = HandshakeError::IncompatibleVersion { remote_version };
                self.refuse_initiation(now, source, (self.cluster_version, id), error);
            }
            SetupHeader::Response { id } => {
                self.handle_response(now, id, message, policy);
            }
            SetupHeader::Refusal { version, id } => self.handle_refusal(now, id, version),
            // A reset is not authenticated, so it removes no session. The next message starts a
            // handshake.
            SetupHeader::Reset { replica, index } => self.update_peer(now, replica, |peer| {
                let sending_index = peer.sessions.last().map(|session| session.remote_index);
                peer.is_session_reset |= sending_index == Some(index);
            }),
        }
    }

    /// Queues the reply to an unauthenticated packet, unless that would exceed the rate limit.
    pub(super) fn queue_error_reply(
        &mut self,
        now: Timestamp,
        destination: SocketAddr,
        reply: SetupHeader,
    ) {
        let max_debt = ERROR_REPLY_INTERVAL * ERROR_REPLY_BURST;
        if self.error_replies.try_charge_cost(now, ERROR_REPLY_INTERVAL, max_debt) {
            self.queue_setup_packet(destination, reply.encode());
        }
    }

    fn handle_data_packet<'a>(
        &mut self,
        now: Timestamp,
        arrival: Arrival,
        header: DataHeader,
        packet: &'a mut [u8],
        policy: &mut impl HandshakePolicy,
    ) -> Option<Received<'a>> {
        match self.decrypt_packet(header, packet) {
            Ok((id, plaintext)) => {
                if self.confirm_session(now, id, arrival.source, header.index, policy).is_some() {
                    return self.handle_plaintext(now, id, arrival, plaintext);
                }
            }
            Err(DecryptError::Replayed) => {
                self.statistics.replayed_packets += 1;
                return None;
            }
            Err(DecryptError::NotAuthentic) => self.statistics.invalid_packets += 1,
        }
        let reset = SetupHeader::Reset { replica: self.replica, index: header.index };
        self.queue_error_reply(now, arrival.source, reset);
        None
    }

    fn decrypt_packet<'a>(
        &mut self,
        header: DataHeader,
        packet: &'a mut [u8],
    ) -> Result<(ReplicaId, Plaintext<'a>), DecryptError> {
        let id = self.session_table.get_peer(header.index).ok_or(DecryptError::NotAuthentic)?;
        let peer = self.peers.get_mut(&id).inspect(|peer| peer.prefetch_state());
        let session = peer.and_then(|peer| peer.find_session(header.index));
        Ok((id, session.ok_or(DecryptError::NotAuthentic)?.decrypt_packet(header, packet)?))
    }

    /// Establishes session `index` if it is unconfirmed. Returns `None` if `policy` refuses it.
    fn confirm_session(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        source: SocketAddr,
        index: SessionIndex,
        policy: &mut impl HandshakePolicy,
    ) -> Option<()> {
        let entries = &mut self.peers.get_mut(&id)?.unconfirmed_sessions;
        let Some(position) = entries.iter().position(|entry| entry.session.local_index == index)
        else {
            return Some(());
        };
        let entry = entries.remove(position);
        entries.shrink_to_fit();
        self.establish_session(now, id, source, entry.session, &entry.payload, policy)
    }

    fn handle_plaintext<'a>(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        arrival: Arrival,
        Plaintext { watermark, frames, skipped_count }: Plaintext<'a>,
    ) -> Option<Received<'a>> {
        let peer = self.peers.get_mut(&id)?;
        let is_newest = skipped_count >= 0;
        if is_newest {
            peer.observe_address(now, arrival.source);
            self.statistics.skipped_packets += skipped_count as u64;
        }
        peer.path.record_received_packet(arrival.time, skipped_count);
        peer.mtu.record_received_packet(arrival.datagram_bytes);
        let mut reassembled_messages = Vec::new();
        let mut remaining_frames = frames;
        while !remaining_frames.is_empty() {
            match decode_frame(&mut remaining_frames) {
                Ok(Frame::Message(_)) => self.statistics.received_messages += 1,
                Ok(Frame::Fragment(header, data)) => {
                    let channel = &mut peer.channels[header.priority as usize];
                    let reassembler = channel.reassembler.get_or_insert_default();
                    let message =
                        reassembler.handle_fragment(now, &header, data, &mut self.reassembly);
                    reassembled_messages.extend(message);
                }
                Ok(Frame::Ack(ack)) => {
                    if let Some(sender) = &mut peer.channels[ack.priority as usize].sender {
                        sender.handle_ack(now, &ack);
                    }
                }
                Ok(Frame::Report(report)) if is_newest => {
                    let previous_time = peer.path.get_measurement_time();
                    let has_shared_delay = self.delayed_peers.len()
                        * MEASURED_PATHS_PER_DELAYED_PATH
                        >= self.measured_paths.count_paths();
                    peer.handle_report(arrival.time, report, has_shared_delay);
                    if peer.path.get_measurement_time() != previous_time {
                        self.measured_paths.record_sample(arrival.time, previous_time);
                    }
                    if peer.get_path_delay(now).is_some() {
                        self.delayed_peers.insert(id);
                    }
                }
                Ok(Frame::Report(_)) => {}
                Ok(Frame::MtuProbe(probe)) => {
                    peer.mtu.record_received_probe(probe.id, arrival.datagram_bytes);
                }
                Ok(Frame::MtuAck(ack)) => peer.handle_mtu_ack(now, ack, &mut self.statistics),
                Err(_) => {
                    self.statistics.invalid_packets += 1;
                    break;
                }
            }
        }
        self.statistics.received_messages += reassembled_messages.len() as u64;
        self.scheduler.schedule_peer(now, peer);
        Some(Received { peer: id, watermark, frames, reassembled_messages })
    }
}
