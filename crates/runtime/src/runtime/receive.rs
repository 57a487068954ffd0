//! Dispatches the messages of a datagram.
//!
//! # Invariant
//!
//! The protocol receives messages only from replicas that have stated the local swarm ID and were
//! not removed. Otherwise a vote of another swarm or of a destroyed replica could count.

use std::net::SocketAddr;

use cellswarm_types::codec::{self, DecodeError};
use cellswarm_types::{Engine, ReplicaId, Timestamp};

use super::Runtime;
use crate::context::Context;
use crate::message::{CATALOG_VERSION_TAG, GOSSIP_TAG, RUNTIME_TAG, RuntimeMessage};

impl<E: Engine> Runtime<E> {
    /// Decrypts `datagram` in place and processes it. Invalid input is counted and dropped.
    /// `arrived_at` is when the socket received it.
    pub fn handle_datagram(
        &mut self,
        arrived_at: Timestamp,
        source: SocketAddr,
        datagram: &mut [u8],
    ) {
        let Context { local, transport, health, .. } = &mut self.context;
        health.record_datagram(local.now, arrived_at);
        let Some(packet) =
            transport.handle_datagram(local.now, arrived_at, source, datagram, local)
        else {
            return;
        };
        let peer = packet.peer;
        let peer_swarm_id = local.witnesses.record_packet(peer, packet.watermark);
        if peer_swarm_id.is_some() && peer_swarm_id != local.swarm_id {
            return transport.remove_peer(peer);
        }
        let catalog_version = self.context.membership.get_catalog_version();
        for message in packet {
            let message = cellswarm_types::version::next::decode_message(&message);
            if let Err(error) = self.dispatch_message(peer, peer_swarm_id.is_some(), message) {
                tracing::debug!(%peer, %error, "dropped a message");
            }
        }
        self.context.membership.report_packet(self.context.local.now, peer);
        // The change may be a `time set`. Timers wait for the catalog, which usually takes longer.
        if self.context.membership.get_catalog_version() > catalog_version {
            self.start_clock_exchange(peer);
        }
    }

    fn dispatch_message(
        &mut self,
        peer: ReplicaId,
        is_peer_initialized: bool,
        message: &[u8],
    ) -> Result<(), DecodeError> {
        let Context { local, membership, .. } = &mut self.context;
        match message {
            [GOSSIP_TAG, gossip @ ..] => {
                membership.handle_message(local.now, peer, gossip)?;
                local.raise_swarm_time(membership.get_swarm_time());
            }
            _ if membership.is_removed(peer) => return Ok(()),
            [CATALOG_VERSION_TAG, body @ ..] => {
                if let Some((version, message)) = body.split_first_chunk() {
                    membership.raise_catalog_version(u64::from_le_bytes(*version));
                    if message.first().is_some_and(|&tag| tag != CATALOG_VERSION_TAG) {
                        return self.dispatch_message(peer, is_peer_initialized, message);
                    }
                }
            }
            [RUNTIME_TAG, body @ ..] => {
                return codec::decode(body).map(|body| self.handle_runtime_message(peer, body));
            }
            _ => {
                if let Some(protocol) = self.protocol.as_mut().filter(|_| is_peer_initialized) {
                    tracing::trace!(%peer, received = ?codec::decode::<cellswarm_protocol::Message>(message));
                    protocol.handle_message(&mut self.context, peer, message);
                }
            }
        }
        // Gossip never stops, so it also retries the spreading of the genesis record.
        if is_peer_initialized {
            self.request_genesis(peer);
        } else {
            self.announce_swarm(peer, false);
        }
        Ok(())
    }

    fn handle_runtime_message(&mut self, peer: ReplicaId, message: RuntimeMessage) {
        match message {
            RuntimeMessage::SwarmAnnouncement { swarm_id, is_reply } => {
                self.handle_announcement(peer, swarm_id, is_reply);
            }
            RuntimeMessage::GenesisRequest => self.send_genesis(peer),
            RuntimeMessage::Genesis(genesis) => {
                if let Err(error) = self.accept_genesis(genesis) {
                    tracing::warn!(%peer, %error, "refused a genesis record");
                }
            }
            RuntimeMessage::EvidenceRequest => self.send_evidence(peer),
            RuntimeMessage::Evidence(observations) => self.handle_evidence(peer, observations),
            RuntimeMessage::Clock(message) => self.handle_clock_message(peer, message),
            RuntimeMessage::Health(message) => {
                self.context.health.handle_message(self.context.local.now, peer, message);
            }
            RuntimeMessage::Call(message) => {
                self.calls.handle_message(&mut self.context, peer, message);
            }
        }
    }
}
