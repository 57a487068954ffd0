//! The life cycle of sessions: index allocation, establishment, closing and key rotation.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;

use cellswarm_types::{ReplicaId, Timestamp};
use rand::RngExt;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;

use super::{HandshakePolicy, MAX_PEERS, Transport};
use crate::peer::{Peer, UnconfirmedSession};
use crate::session::Session;
use crate::wire::{MAX_SESSION_INDEX, SessionIndex};
use crate::{Event, HandshakeError, SwarmKey};

/// After simultaneous handshakes, each node can send on a different session.
const MAX_SESSIONS_PER_PEER: usize = 2;
pub const MAX_UNCONFIRMED_PER_PEER: usize = 4;
// `allocate_index` terminates because an index is always free. An initiator holds one more.
const _: () = assert!(
    MAX_PEERS * (MAX_SESSIONS_PER_PEER + MAX_UNCONFIRMED_PER_PEER + 1) < MAX_SESSION_INDEX as usize
);

/// Maps each local session index that is in use to its peer.
#[derive(Default)]
pub struct SessionTable(FxHashMap<SessionIndex, ReplicaId>);

impl SessionTable {
    pub fn get_peer(&self, index: SessionIndex) -> Option<ReplicaId> {
        self.0.get(&index).copied()
    }

    pub fn allocate_index(&mut self, peer: ReplicaId, rng: &mut StdRng) -> SessionIndex {
        loop {
            let index = rng.random_range(0..=MAX_SESSION_INDEX);
            if let Entry::Vacant(entry) = self.0.entry(index) {
                entry.insert(peer);
                return index;
            }
        }
    }

    pub fn release_index(&mut self, index: SessionIndex) {
        self.0.remove(&index);
    }

    fn remove_sessions(&mut self, peer: &mut Peer, predicate: impl Fn(&Session) -> bool) {
        for session in peer.sessions.extract_if(.., |session| predicate(session)) {
            self.release_index(session.local_index);
        }
        self.remove_unconfirmed(peer, |entry| predicate(&entry.session));
    }

    pub fn remove_unconfirmed(
        &mut self,
        peer: &mut Peer,
        predicate: impl FnMut(&mut UnconfirmedSession) -> bool,
    ) {
        for entry in peer.unconfirmed_sessions.extract_if(.., predicate) {
            self.release_index(entry.session.local_index);
        }
        peer.unconfirmed_sessions.shrink_to_fit();
    }
}

impl Transport {
    /// Replaces the accepted keys. A handshake tries `primary` first and the others after a refusal.
    ///
    /// Sessions of a key that is no longer accepted close at once. Those of `other_keys` stay in
    /// use until a handshake, started by the next message, has replaced them.
    pub fn set_keys(&mut self, primary: SwarmKey, other_keys: &[SwarmKey]) {
        let mut keys = vec![primary];
        for key in other_keys {
            if !keys.contains(key) {
                keys.push(key.clone());
            }
        }
        if keys == self.keys {
            return;
        }
        self.keys = keys;
        let fingerprints: Vec<u64> = self.keys.iter().map(SwarmKey::compute_fingerprint).collect();
        for peer in self.peers.values_mut() {
            self.session_table.remove_sessions(peer, |session| {
                !fingerprints.contains(&session.get_key_fingerprint())
            });
            peer.is_rekey_requested =
                peer.sessions.last().map(Session::get_key_fingerprint) != Some(fingerprints[0]);
            self.scheduler.advance_peer_timer(Timestamp::default(), peer);
        }
    }

    /// Makes `session`, which is proven fresh, the sending session of peer `id` if `policy`
    /// accepts `payload`. Returns `None` if it does not.
    pub(super) fn establish_session(
        &mut self,
        now: Timestamp,
        id: ReplicaId,
        address: SocketAddr,
        session: Session,
        payload: &[u8],
        policy: &mut impl HandshakePolicy,
    ) -> Option<()> {
        if !policy.verify_payload(id, payload) {
            self.session_table.release_index(session.local_index);
            self.disconnect_peer(id);
            self.report_failure(Some(id), address, HandshakeError::PayloadRefused);
            return None;
        }
        // A delayed response to this node's own initiation could come from an older incarnation.
        self.cancel_peer_handshake(id);
        let peer = self.peers.get_mut(&id)?;
        let incarnation = session.remote_incarnation;
        if peer.remote_incarnation.replace(incarnation) != Some(incarnation) {
            self.session_table.remove_sessions(peer, |old| old.remote_incarnation != incarnation);
            peer.restart_transfers(&mut self.statistics);
            peer.path.forget_reports();
        }
        if peer.sessions.len() == MAX_SESSIONS_PER_PEER {
            self.session_table.release_index(peer.sessions.remove(0).local_index);
        }
        peer.sessions.reserve_exact(1);
        peer.sessions.push(session);
        peer.is_session_reset = false;
        peer.is_connect_requested = false;
        peer.is_rekey_requested = false;
        peer.observe_address(now, address);
        self.statistics.established_sessions += 1;
        self.queue_event(Event::Established { peer: id, address });
        Some(())
    }

    /// Closes all sessions and handshakes with peer `id`, and drops its queued messages.
    pub(super) fn disconnect_peer(&mut self, id: ReplicaId) {
        self.cancel_peer_handshake(id);
        if let Some(peer) = self.peers.get_mut(&id) {
            self.session_table.remove_sessions(peer, |_| true);
            peer.drop_queued_data(&mut self.statistics);
        }
    }
}
