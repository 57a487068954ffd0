//! What a node with an unconverted disk knows of its swarm, and its search for a converted peer.
//!
//! # Invariant
//!
//! Only a handshake payload that states the stored swarm ID counts. A node has such an ID in the
//! current wire format only after a conversion, or from a node that had it. A spare board with the
//! new release and the same key therefore starts no upgrade.

use std::net::SocketAddr;

use cellswarm_membership::{Genesis, Member, Mode, Snapshot};
use cellswarm_storage::{NamedFiles, StorageResult, StoreOptions};
use cellswarm_transport::wire::{Datagram, SetupHeader, decode_datagram};
use cellswarm_transport::{HandshakePolicy, SwarmKey, Transport};
use cellswarm_types::version::is_version_supported;
use cellswarm_types::{ReplicaId, Timestamp, codec};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::StateFile;
use crate::handshake::PayloadHeader;
use crate::startup::Observations;

#[derive(Clone, Debug)]
pub struct StoredSwarm {
    pub swarm_id: u64,
    /// As of the node's last run.
    pub members: Vec<Member>,
}

impl StoredSwarm {
    /// Returns `None` if the node has never joined a swarm. Writes nothing.
    pub fn read_files(files: &NamedFiles) -> StorageResult<Option<Self>> {
        let options = StoreOptions { treats_unreadable_as_corrupt: true, ..StoreOptions::new(0) };
        let genesis = StateFile::Genesis.read_content::<Genesis>(files, &options)?;
        let observations = StateFile::Observations.read_content::<Observations>(files, &options)?;
        let snapshot = StateFile::Members.read_content::<Snapshot>(files, &options)?;
        let mut members = snapshot.map(Snapshot::into_members).unwrap_or_default();
        members.retain(|member| member.mode != Mode::Removed);
        let swarm_id = genesis.map(|genesis| genesis.swarm_id);
        let swarm_id = swarm_id.or(observations.and_then(|stored| stored.swarm_id));
        Ok(swarm_id.map(|swarm_id| Self { swarm_id, members }))
    }
}

/// Starts handshakes under a random replica ID and completes none, so no peer takes it for a member.
pub struct ConvertedPeerSearch {
    transport: Transport,
    policy: SearchPolicy,
    /// The latest node that has tried to connect in a current wire format.
    caller_address: Option<SocketAddr>,
    rng: StdRng,
}

struct SearchPolicy {
    swarm_id: u64,
    has_found_peer: bool,
}

impl HandshakePolicy for SearchPolicy {
    fn build_payload(&mut self, _peer: ReplicaId) -> Vec<u8> {
        Vec::new()
    }

    fn verify_payload(&mut self, _peer: ReplicaId, payload: &[u8]) -> bool {
        self.has_found_peer |= codec::decode::<PayloadHeader>(payload)
            .is_ok_and(|header| header.swarm_id == Some(self.swarm_id));
        false
    }
}

impl ConvertedPeerSearch {
    /// `seed` must be secret, and must differ at each start.
    pub fn new(swarm_id: u64, key: SwarmKey, other_keys: &[SwarmKey], seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let mut transport = Transport::new(ReplicaId(rng.random()), key.clone(), rng.random());
        transport.set_keys(key, other_keys);
        let policy = SearchPolicy { swarm_id, has_found_peer: false };
        Self { transport, policy, caller_address: None, rng }
    }

    pub fn has_found_peer(&self) -> bool {
        self.policy.has_found_peer
    }

    /// Contacts the latest caller, whose address may be new, or else one of `addresses`.
    pub fn start_round(&mut self, now: Timestamp, addresses: &[SocketAddr]) {
        let caller_address = self.caller_address.take().filter(|_| self.rng.random());
        let index = self.rng.random_range(0..addresses.len().max(1));
        if let Some(address) = caller_address.or(addresses.get(index).copied()) {
            self.transport.connect(now, address);
        }
    }

    pub fn handle_datagram(&mut self, now: Timestamp, source: SocketAddr, datagram: &mut [u8]) {
        match decode_datagram(datagram) {
            Ok(Datagram::Setup(SetupHeader::Initiation { version, .. }, _))
                if is_version_supported(version) =>
            {
                self.caller_address = Some(source);
            }
            Ok(Datagram::Setup(SetupHeader::Response { .. } | SetupHeader::Refusal { .. }, _)) => {
                self.transport.handle_datagram(now, now, source, datagram, &mut self.policy);
            }
            _ => {}
        }
    }

    /// Runs the timers, and replaces the contents of `datagram` with the next one to send.
    pub fn poll_transmit(&mut self, now: Timestamp, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        self.transport.handle_timeout(now);
        while self.transport.poll_event().is_some() {}
        self.transport.poll_transmit(now, datagram, &mut self.policy)
    }
}
