//! The state machine that callers drive: its configuration, timers and reports.

mod handshake;
mod receive;
mod send;
mod sessions;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use cellswarm_types::version::{ClusterVersion, MIN_CLUSTER_VERSION};
use cellswarm_types::{PathDelay, PathStatistics, RateBucket, ReplicaId, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use crate::message_queue::BatchPool;
use crate::path::MeasuredPaths;
use crate::peer::Peer;
use crate::quota::TransferMemory;
use crate::reassembly::ReassemblyResources;
use crate::scheduler::{Scheduler, Timer};
use crate::wire::HandshakeId;
use crate::{Event, HandshakeError, Statistics, SwarmKey};
use handshake::Initiator;
pub use receive::Received;
use sessions::SessionTable;

/// At this count, a new peer evicts the one that has been silent for longest.
const MAX_PEERS: usize = 4096;
/// At this count, a new event evicts the oldest.
const MAX_QUEUED_EVENTS: usize = 4096;
const MAX_QUEUED_SETUP_PACKETS: usize = 1024;

/// The caller's part of each handshake.
pub trait HandshakePolicy {
    /// Returns at most [`MAX_HANDSHAKE_PAYLOAD_BYTES`](crate::MAX_HANDSHAKE_PAYLOAD_BYTES) for
    /// `peer`. A call is no evidence that `peer` is alive, because a replay can cause it.
    fn build_payload(&mut self, peer: ReplicaId) -> Vec<u8>;

    /// Called once per session, before this node sends or delivers a message on it, and never for
    /// a replayed payload. Returning false closes all sessions with `peer`.
    fn verify_payload(&mut self, peer: ReplicaId, payload: &[u8]) -> bool;
}

/// One node's end of the transport. The caller owns the socket and the clock:
///
/// 1. Provide input with `handle_datagram`, `send_message` and `connect`, and call
///    `handle_timeout` once the time from `get_next_timeout` is reached.
/// 2. Call `poll_event` until `None`.
/// 3. Call `poll_transmit` until `None`, but only while the socket is writable. Data that waits
///    here shares packets and is sent by priority, unlike data in the socket's buffer.
/// 4. Read `get_next_timeout` again.
pub struct Transport {
    replica: ReplicaId,
    /// The primary key first.
    keys: Vec<SwarmKey>,
    cluster_version: ClusterVersion,
    rng: StdRng,
    watermark: u64,
    peers: FxHashMap<ReplicaId, Box<Peer>>,
    /// The peers whose path had a delay at its last report.
    delayed_peers: BTreeSet<ReplicaId>,
    measured_paths: MeasuredPaths,
    session_table: SessionTable,
    initiators: FxHashMap<HandshakeId, Box<Initiator>>,
    scheduler: Scheduler,
    setup_packets: VecDeque<(SocketAddr, Vec<u8>)>,
    /// Limits the replies to unauthenticated packets.
    error_replies: RateBucket,
    identifications: RateBucket,
    events: VecDeque<Event>,
    batch_pool: BatchPool,
    transfer_memory: TransferMemory,
    reassembly: ReassemblyResources,
    statistics: Statistics,
}

impl Transport {
    /// `seed` determines all ephemeral keys. It must be secret and must differ at each start:
    /// with a repeated seed, recorded packets would be accepted again.
    pub fn new(replica: ReplicaId, primary_key: SwarmKey, seed: [u8; 32]) -> Self {
        Self {
            replica,
            keys: vec![primary_key],
            cluster_version: MIN_CLUSTER_VERSION,
            rng: StdRng::from_seed(seed),
            watermark: 0,
            peers: FxHashMap::default(),
            delayed_peers: BTreeSet::new(),
            measured_paths: MeasuredPaths::default(),
            session_table: SessionTable::default(),
            initiators: FxHashMap::default(),
            scheduler: Scheduler::default(),
            setup_packets: VecDeque::new(),
            error_replies: RateBucket::default(),
            identifications: RateBucket::default(),
            events: VecDeque::new(),
            batch_pool: BatchPool::default(),
            transfer_memory: TransferMemory::default(),
            reassembly: ReassemblyResources::default(),
            statistics: Statistics::default(),
        }
    }

    /// Sets where to reach `peer`. A changed `address` applies at once; after that, the source of
    /// recent authentic packets takes precedence. A peer that connects to this node needs no call.
    pub fn set_peer_address(&mut self, peer: ReplicaId, address: SocketAddr) {
        if peer != self.replica {
            self.get_or_insert_peer(peer, address).configure_address(address);
        }
    }

    /// Discards the address, sessions and queued messages of `peer`. It can connect again.
    pub fn remove_peer(&mut self, peer: ReplicaId) {
        self.disconnect_peer(peer);
        self.peers.remove(&peer);
        self.delayed_peers.remove(&peer);
    }

    /// Sets the version of the handshakes that this node starts. It answers every supported one.
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = version;
    }

    /// Sets the value that each later packet carries.
    pub fn set_watermark(&mut self, watermark: u64) {
        self.watermark = watermark;
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        self.scheduler.get_next_timeout()
    }

    /// Runs the timers that have expired at `now`. An early call does nothing.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(timer) = self.scheduler.pop_expired_timer(now) {
            match timer {
                Timer::Handshake(id) => self.handle_handshake_timeout(now, id),
                Timer::Peer(id) => {
                    let Some(peer) = self.peers.get_mut(&id) else { continue };
                    peer.schedule.timer_at = None;
                    self.session_table.remove_unconfirmed(peer, |entry| entry.expires_at <= now);
                    peer.handle_transfer_timeouts(now, &mut self.statistics);
                    self.scheduler.schedule_peer(now, peer);
                }
            }
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns `None` unless packets have recently passed in both directions.
    pub fn get_path_statistics(&self, now: Timestamp, peer: ReplicaId) -> Option<PathStatistics> {
        let Peer { path, mtu, .. } = &**self.peers.get(&peer)?;
        let (round_trip, loss_ratio) = path.get_measurements(now)?;
        let max_datagram_bytes = mtu.get_max_datagram_bytes();
        Some(PathStatistics { round_trip, loss_ratio, max_datagram_bytes })
    }

    /// Returns the peers whose paths have no spare capacity, in ascending order.
    pub fn list_delayed_paths(&mut self, now: Timestamp) -> Vec<(ReplicaId, PathDelay)> {
        let mut paths = Vec::new();
        self.delayed_peers.retain(|id| {
            let delay = self.peers.get(id).and_then(|peer| peer.get_path_delay(now));
            paths.extend(delay.map(|delay| (*id, delay)));
            delay.is_some()
        });
        paths
    }

    /// Counts the paths that are busy enough for [`Self::list_delayed_paths`] to know their delay.
    pub fn count_measured_paths(&self) -> usize {
        self.measured_paths.count_paths()
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            peer_count: self.peers.len() as u64,
            transfer_bytes: self.transfer_memory.get_usage() as u64,
            reassembly_bytes: self.reassembly.memory.get_usage() as u64,
            ..self.statistics
        }
    }

    fn get_or_insert_peer(&mut self, id: ReplicaId, address: SocketAddr) -> &mut Peer {
        if self.peers.len() >= MAX_PEERS
            && !self.peers.contains_key(&id)
            && let Some(evicted) = self.peers.values().min_by_key(|peer| peer.observed_at)
        {
            self.remove_peer(evicted.id);
        }
        self.peers.entry(id).or_insert_with(|| Box::new(Peer::new(id, address, self.rng.random())))
    }

    /// Applies `update` to peer `id`, if it exists, and schedules the resulting work.
    fn update_peer(&mut self, now: Timestamp, id: ReplicaId, update: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.get_mut(&id) {
            update(peer);
            self.scheduler.schedule_peer(now, peer);
        }
    }

    /// Drops `packet` if the queue is full; every setup packet is repeated when needed.
    fn queue_setup_packet(&mut self, destination: SocketAddr, packet: Vec<u8>) {
        if self.setup_packets.len() < MAX_QUEUED_SETUP_PACKETS {
            self.setup_packets.push_back((destination, packet));
        }
    }

    fn queue_event(&mut self, event: Event) {
        if self.events.len() == MAX_QUEUED_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }

    fn report_failure(
        &mut self,
        peer: Option<ReplicaId>,
        address: SocketAddr,
        error: HandshakeError,
    ) {
        self.statistics.failed_handshakes += 1;
        self.statistics.wrong_key_handshakes += u64::from(error == HandshakeError::WrongKey);
        self.statistics.incompatible_version_handshakes +=
            u64::from(matches!(error, HandshakeError::IncompatibleVersion { .. }));
        self.queue_event(Event::HandshakeFailed { peer, address, error });
    }
}
