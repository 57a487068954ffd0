//! The send path: from a message to a queue, and from the queues to datagrams.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::{Priority, ReplicaId, Timestamp};

use super::{HandshakePolicy, Transport};
use crate::transfer::TransferSender;
use crate::wire::{MAX_MESSAGE_HEADER_BYTES, get_fragment_capacity, get_frame_capacity};
use crate::{MAX_MESSAGE_BYTES, SendError};

impl Transport {
    /// Queues a copy of `message`, and starts a handshake with `peer` if needed.
    ///
    /// If it fits into one packet, it is sent once, or dropped after about a second in the
    /// queue. A longer message is retransmitted until it is acknowledged or `peer` has been silent
    /// for four seconds, and `transfer_key` identifies it for [`Self::is_transfer_pending`].
    pub fn send_message(
        &mut self,
        now: Timestamp,
        peer: ReplicaId,
        priority: Priority,
        transfer_key: u64,
        message: &[u8],
    ) -> Result<(), SendError> {
        self.queue_message(now, peer, priority, transfer_key, message)
            .inspect(|()| self.statistics.sent_messages += 1)
            .inspect_err(|_| self.statistics.refused_messages += 1)
    }

    fn queue_message(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        priority: Priority,
        transfer_key: u64,
        message: &[u8],
    ) -> Result<(), SendError> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(SendError::TooLarge { message_bytes: message.len() });
        }
        let peer = self.peers.get_mut(&id).ok_or(SendError::UnknownPeer { peer: id })?;
        peer.prefetch_state();
        let channel = &mut peer.channels[priority as usize];
        let datagram_bytes = peer.mtu.get_max_datagram_bytes();
        let frames_bytes = get_frame_capacity(datagram_bytes);
        let outcome = if MAX_MESSAGE_HEADER_BYTES + message.len() <= frames_bytes {
            self.statistics.dropped_messages += channel.messages.drop_stale_messages(now);
            channel.messages.push_message(
                now,
                priority,
                message,
                frames_bytes,
                &mut self.batch_pool,
            )
        } else {
            let fragment_bytes = get_fragment_capacity(datagram_bytes);
            (channel.sender.get_or_insert_with(|| Box::new(TransferSender::new(priority))))
                .push_message(now, transfer_key, message, fragment_bytes, &self.transfer_memory)
        };
        self.scheduler.schedule_peer(now, peer);
        outcome.ok_or(SendError::QueueFull { peer: id })
    }

    /// Returns true while a fragmented message with `transfer_key` is queued or unacknowledged.
    pub fn is_transfer_pending(&self, peer: ReplicaId, transfer_key: u64) -> bool {
        let channels = self.peers.get(&peer).into_iter().flat_map(|peer| &peer.channels);
        channels.flat_map(|channel| &channel.sender).any(|sender| sender.contains_key(transfer_key))
    }

    /// Returns the bytes of fragmented `Live` messages that `peer` has not acknowledged.
    pub fn count_transfer_bytes(&self, peer: ReplicaId) -> usize {
        let channel = self.peers.get(&peer).map(|peer| &peer.channels[Priority::Live as usize]);
        let sender = channel.and_then(|channel| channel.sender.as_deref());
        sender.map_or(0, TransferSender::count_unacknowledged_bytes)
    }

    /// Cancels a message with `transfer_key` for which either end has had no capacity so far. Returns
    /// false if there is none.
    pub fn cancel_deferred_transfer(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        transfer_key: u64,
    ) -> bool {
        let mut count = 0;
        self.update_peer(now, id, |peer| {
            let senders = peer.channels.iter_mut().flat_map(|channel| &mut channel.sender);
            count = senders.map(|sender| sender.cancel_deferred(transfer_key)).sum();
        });
        self.statistics.abandoned_transfers += count;
        count > 0
    }

    /// Returns how long `Live` messages currently wait for this node's link. Messages that wait
    /// for a handshake or an ack do not count, so a dead peer does not indicate overload.
    pub fn get_live_queue_delay(&self, now: Timestamp) -> Duration {
        self.scheduler.get_live_queue_delay(now).unwrap_or_default()
    }

    /// Replaces the contents of `datagram` with the next one to send, and returns its destination.
    /// The round trip of the path is measured from `now`.
    pub fn poll_transmit(
        &mut self,
        now: Timestamp,
        datagram: &mut Vec<u8>,
        policy: &mut impl HandshakePolicy,
    ) -> Option<SocketAddr> {
        let destination = loop {
            if let Some((destination, packet)) = self.setup_packets.pop_front() {
                datagram.clone_from(&packet);
                break destination;
            }
            let (id, priority) = self.scheduler.pop_ready_peer()?;
            let destination = self.serve_peer(now, id, priority, datagram, policy);
            self.update_peer(now, id, |peer| peer.schedule.is_ready[priority as usize] = false);
            self.scheduler.update_live_backlog();
            if let Some(destination) = destination {
                break destination;
            }
        };
        self.statistics.sent_packets += 1;
        self.statistics.sent_bytes += datagram.len() as u64;
        Some(destination)
    }

    /// Starts a handshake with peer `id` if one is due, and writes its next data packet, if any.
    fn serve_peer(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        priority: Priority,
        packet: &mut Vec<u8>,
        policy: &mut impl HandshakePolicy,
    ) -> Option<SocketAddr> {
        let mut peer = self.peers.get_mut(&id)?;
        let address = peer.get_address(now);
        if peer.get_handshake_time().is_some_and(|time| time <= now) {
            self.start_handshake(now, id, address, policy);
            peer = self.peers.get_mut(&id)?;
        }
        if !peer.has_usable_session() {
            return None;
        }
        peer.sessions.last()?.start_packet(self.watermark, packet);
        let header_length = packet.len();
        let Self { batch_pool, scheduler, statistics, .. } = self;
        let is_mtu_probe = priority == Priority::Control && peer.write_mtu_probe(now, packet);
        if !is_mtu_probe {
            peer.write_frames(now, priority, packet, batch_pool, scheduler, statistics);
            if !std::mem::take(&mut peer.is_confirmation_due) && packet.len() == header_length {
                return None;
            }
            peer.write_feedback(now, packet);
        }
        peer.sessions.last_mut()?.encrypt_packet(packet);
        peer.path.record_sent_packet(now, priority, packet.len());
        if !is_mtu_probe {
            peer.mtu.record_sent_packet(now, packet.len());
        }
        Some(address)
    }
}
