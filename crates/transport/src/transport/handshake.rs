//! Initiates and answers handshakes.
//!
//! An initiation names its recipient. Any other node answers with its own ID and creates no
//! session; `connect` uses that to identify the node at an address before the actual handshake.
//!
//! # Invariant
//!
//! An initiation can be a replay, so it only adds an unconfirmed session. The responder verifies
//! the payload, and changes its sessions and the peer's address, at the first data packet.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::version::ClusterVersion;
use cellswarm_types::{ReplicaId, Timestamp};
use rand::RngExt;

use super::sessions::MAX_UNCONFIRMED_PER_PEER;
use super::{HandshakePolicy, Transport};
use crate::noise::{NoiseHandshake, Role};
use crate::peer::UnconfirmedSession;
use crate::scheduler::Timer;
use crate::session::Session;
use crate::wire::{HandshakeId, Hello, SessionOffer, SetupHeader};
use crate::{HandshakeError, MAX_HANDSHAKE_PAYLOAD_BYTES, SwarmKey};

const MIN_RETRANSMIT_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRANSMIT_INTERVAL: Duration = Duration::from_millis(250);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits the key exchanges with a peer that refuses or resets every session.
const MIN_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
/// Each copy of an initiation without a recipient costs a key exchange. Without a rate limit, hundreds
/// of joining nodes fill the socket of a join address until every response exceeds the timeout.
const IDENTIFICATION_INTERVAL: Duration = Duration::from_millis(10);
const IDENTIFICATION_BURST: u32 = 200;
const UNCONFIRMED_SESSION_LIFETIME: Duration = Duration::from_secs(10);

/// A handshake that this node started and that awaits its response.
pub struct Initiator {
    noise: NoiseHandshake,
    key: SwarmKey,
    hello: Hello,
    packet: Vec<u8>,
    address: SocketAddr,
    started_at: Timestamp,
    retransmit_at: Timestamp,
}

impl Initiator {
    fn get_recipient(&self) -> Option<ReplicaId> {
        self.hello.offer.as_ref().map(|offer| offer.recipient)
    }
}

impl Transport {
    /// Establishes a session with whichever node is at `address`. The outcome is an
    /// [`Event`](crate::Event), also if a session with that node already exists.
    pub fn connect(&mut self, now: Timestamp, address: SocketAddr) {
        let is_connecting = (self.initiators.values())
            .any(|initiator| initiator.address == address && initiator.get_recipient().is_none());
        if !is_connecting {
            self.start_initiator(now, address, Hello { sender: self.replica, offer: None }, 0);
        }
    }

    pub(super) fn start_handshake(
        &mut self,
        now: Timestamp,
        peer: ReplicaId,
        address: SocketAddr,
        policy: &mut impl HandshakePolicy,
    ) {
        let offer = Some(self.create_offer(peer, address, policy));
        self.start_initiator(now, address, Hello { sender: self.replica, offer }, 0);
    }

    fn create_offer(
        &mut self,
        recipient: ReplicaId,
        address: SocketAddr,
        policy: &mut impl HandshakePolicy,
    ) -> SessionOffer {
        let payload = policy.build_payload(recipient);
        assert!(
            payload.len() <= MAX_HANDSHAKE_PAYLOAD_BYTES,
            "handshake payload of {} bytes is above the limit of {MAX_HANDSHAKE_PAYLOAD_BYTES}",
            payload.len()
        );
        let incarnation = self.get_or_insert_peer(recipient, address).local_incarnation;
        let index = self.session_table.allocate_index(recipient, &mut self.rng);
        SessionOffer { recipient, index, incarnation, initial_watermark: self.watermark, payload }
    }

    fn start_initiator(
        &mut self,
        now: Timestamp,
        address: SocketAddr,
        hello: Hello,
        key_index: usize,
    ) {
        let id = self.rng.random();
        if let Some(offer) = &hello.offer {
            self.update_peer(now, offer.recipient, |peer| {
                peer.handshake_id = Some(id);
                peer.earliest_handshake_at = now + MIN_HANDSHAKE_INTERVAL;
                peer.is_connect_requested = false;
                peer.is_rekey_requested = false;
            });
        }
        let key = self.keys[key_index].clone();
        let version = self.cluster_version;
        let mut noise = NoiseHandshake::new(Role::Initiator, version, &key, &mut self.rng);
        let packet = noise.write_hello(SetupHeader::Initiation { version, id }, &hello);
        let initiator =
            Initiator { noise, key, hello, packet, address, started_at: now, retransmit_at: now };
        self.initiators.insert(id, Box::new(initiator));
        self.handle_handshake_timeout(now, id);
    }

    /// Sends the initiation of handshake `id`, or fails the handshake after `HANDSHAKE_TIMEOUT`.
    pub(super) fn handle_handshake_timeout(&mut self, now: Timestamp, id: HandshakeId) {
        let Some(initiator) = self.initiators.get_mut(&id) else { return };
        let elapsed = now - initiator.started_at;
        if elapsed >= HANDSHAKE_TIMEOUT {
            return self.fail_handshake(now, id, HandshakeError::TimedOut);
        }
        if let Some(peer) = initiator.get_recipient().and_then(|peer| self.peers.get(&peer)) {
            initiator.address = peer.get_address(now);
        }
        initiator.retransmit_at =
            now + (elapsed / 2).clamp(MIN_RETRANSMIT_INTERVAL, MAX_RETRANSMIT_INTERVAL);
        self.scheduler.set_timer(initiator.retransmit_at, Timer::Handshake(id));
        let (address, packet) = (initiator.address, initiator.packet.clone());
        self.queue_setup_packet(address, packet);
    }

    /// Removes handshake `id`. Its session index stays allocated.
    fn take_initiator(&mut self, id: HandshakeId) -> Option<Box<Initiator>> {
        let initiator = self.initiators.remove(&id)?;
        self.scheduler.cancel_timer(initiator.retransmit_at, Timer::Handshake(id));
        if let Some(peer) = initiator.get_recipient().and_then(|peer| self.peers.get_mut(&peer)) {
            peer.handshake_id = None;
        }
        Some(initiator)
    }

    fn cancel_handshake(&mut self, id: HandshakeId) -> Option<Box<Initiator>> {
        let initiator = self.take_initiator(id)?;
        if let Some(offer) = &initiator.hello.offer {
            self.session_table.release_index(offer.index);
        }
        Some(initiator)
    }

    pub(super) fn cancel_peer_handshake(&mut self, peer: ReplicaId) {
        if let Some(id) = self.peers.get(&peer).and_then(|peer| peer.handshake_id) {
            self.cancel_handshake(id);
        }
    }

    fn fail_handshake(&mut self, now: Timestamp, id: HandshakeId, error: HandshakeError) {
        let Some(initiator) = self.cancel_handshake(id) else { return };
        let recipient = initiator.get_recipient();
        if let Some(peer) = recipient.and_then(|peer| self.peers.get_mut(&peer)) {
            if !peer.has_usable_session() {
                peer.drop_queued_data(&mut self.statistics);
            }
            self.scheduler.schedule_peer(now, peer);
        }
        self.report_failure(recipient, initiator.address, error);
    }

    pub(super) fn handle_initiation(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        (version, id): (ClusterVersion, HandshakeId),
        message: &[u8],
        policy: &mut impl HandshakePolicy,
    ) {
        let Some((remote, mut noise)) = self.keys.iter().find_map(|key| {
            let mut noise = NoiseHandshake::new(Role::Responder, version, key, &mut self.rng);
            Some((noise.read_hello(message)?, noise))
        }) else {
            return self.refuse_initiation(now, source, (version, id), HandshakeError::WrongKey);
        };
        if let Some(response) = self.find_sent_response(remote.sender, id, message) {
            return self.queue_setup_packet(source, response);
        }
        let max_debt = IDENTIFICATION_INTERVAL * IDENTIFICATION_BURST;
        if remote.offer.is_none()
            && !self.identifications.try_charge_cost(now, IDENTIFICATION_INTERVAL, max_debt)
        {
            return;
        }
        let remote_offer = (remote.offer)
            .filter(|offer| offer.recipient == self.replica && remote.sender != self.replica);
        let offer =
            remote_offer.is_some().then(|| self.create_offer(remote.sender, source, policy));
        let hello = Hello { sender: self.replica, offer };
        let response = noise.write_hello(SetupHeader::Response { id }, &hello);
        self.queue_setup_packet(source, response.clone());
        if let Some((offer, remote_offer)) = hello.offer.zip(remote_offer) {
            let entry = UnconfirmedSession {
                session: Session::new(noise.into_keys(), &offer, &remote_offer),
                handshake_id: id,
                initiation: message.to_vec(),
                response,
                payload: remote_offer.payload,
                expires_at: now + UNCONFIRMED_SESSION_LIFETIME,
            };
            self.add_unconfirmed_session(now, remote.sender, entry);
        }
    }

    /// Saves a key exchange when an initiation is retransmitted.
    fn find_sent_response(
        &self,
        peer: ReplicaId,
        id: HandshakeId,
        initiation: &[u8],
    ) -> Option<Vec<u8>> {
        (self.peers.get(&peer)?.unconfirmed_sessions.iter())
            .find(|entry| entry.handshake_id == id && entry.initiation == initiation)
            .map(|entry| entry.response.clone())
    }

    fn add_unconfirmed_session(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        entry: UnconfirmedSession,
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.unconfirmed_sessions.len() == MAX_UNCONFIRMED_PER_PEER {
            let oldest = peer.unconfirmed_sessions.remove(0);
            self.session_table.release_index(oldest.session.local_index);
        }
        peer.unconfirmed_sessions.reserve_exact(1);
        peer.unconfirmed_sessions.push(entry);
        self.scheduler.schedule_peer(now, peer);
    }

    pub(super) fn refuse_initiation(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        (version, id): (ClusterVersion, HandshakeId),
        error: HandshakeError,
    ) {
        self.queue_error_reply(now, source, SetupHeader::Refusal { version, id });
        self.report_failure(None, source, error);
    }

    pub(super) fn handle_refusal(&mut self, now: Timestamp, id: HandshakeId, remote_version: u16) {
        if self.initiators.get(&id).is_some_and(|own| own.noise.version != remote_version) {
            let error = HandshakeError::IncompatibleVersion { remote_version };
            return self.fail_handshake(now, id, error);
        }
        self.retry_with_next_key(now, id);
    }

    fn retry_with_next_key(&mut self, now: Timestamp, id: HandshakeId) {
        let Some(initiator) = self.initiators.get(&id) else { return };
        let key_index = self.keys.iter().position(|key| *key == initiator.key);
        let next_key_index = key_index.map_or(0, |index| index + 1);
        if next_key_index == self.keys.len() {
            self.fail_handshake(now, id, HandshakeError::WrongKey);
        } else if let Some(initiator) = self.take_initiator(id) {
            self.start_initiator(now, initiator.address, initiator.hello, next_key_index);
        }
    }

    /// Returns `None` if the response completes no handshake.
    pub(super) fn handle_response(
        &mut self,
        now: Timestamp,
        id: HandshakeId,
        message: &[u8],
        policy: &mut impl HandshakePolicy,
    ) -> Option<()> {
        let initiator = self.initiators.get_mut(&id)?;
        if !self.keys.contains(&initiator.key) {
            self.retry_with_next_key(now, id);
            return None;
        }
        let Hello { sender, offer: remote_offer } = initiator.noise.read_hello(message)?;
        if sender == self.replica {
            self.fail_handshake(now, id, HandshakeError::OwnAddress);
            return None;
        }
        if initiator.get_recipient().is_some_and(|recipient| recipient != sender) {
            self.fail_handshake(now, id, HandshakeError::WrongReplica { actual: sender });
            return None;
        }
        let address = initiator.address;
        if let Some(remote_offer) = remote_offer {
            let Initiator { noise, hello, .. } = *self.take_initiator(id)?;
            let session = Session::new(noise.into_keys(), &hello.offer?, &remote_offer);
            self.establish_session(now, sender, address, session, &remote_offer.payload, policy)?;
            self.update_peer(now, sender, |peer| peer.is_confirmation_due = true);
        } else {
            self.cancel_handshake(id);
            self.get_or_insert_peer(sender, address).observe_address(now, address);
            self.update_peer(now, sender, |peer| peer.is_connect_requested = true);
        }
        Some(())
    }
}
