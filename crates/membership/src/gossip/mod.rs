//! The gossip state machine: its public interface, timers and message dispatch.
//!
//! `probe` detects failures, `broadcast` spreads changes, `sync` repairs what broadcasts miss,
//! `join` contacts unreachable nodes, `merge` and `identity` decide which records win, `expiry`
//! evicts and deletes members, and `snapshot` persists the table. Every sender has a fixed rate
//! limit, so no failure or overload can cause a gossip storm.

mod broadcast;
mod catalog_version;
mod degradation;
mod domain_replicas;
mod expiry;
mod identity;
mod join;
mod merge;
mod message;
mod probe;
mod snapshot;
mod sync;
mod targets;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::codec::{self, DecodeError};
use cellswarm_types::{
    CellId, PeerStatus, Priority, RateBucket, ReplicaId, ReplicaSet, SwarmTime, Timestamp,
};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use crate::table::MemberTable;
use crate::{
    Genesis, Incarnation, Liveness, Member, Mode, Placement, PlacementMember, Profile, ProfileError,
};
pub use catalog_version::CatalogKnowledge;
pub use identity::MembershipError;
use merge::Source;
use message::{Body, Message};
pub use message::{Destination, MAX_GOSSIP_BYTES, Transmit};
pub use snapshot::Snapshot;

pub const DEFAULT_GRACE_PERIOD: Duration = Duration::from_secs(600);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_QUEUED_TRANSMITS: usize = 4096;
/// A larger step of swarm time is broadcast at once instead of with the next probes.
const SWARM_TIME_JUMP_MS: u64 = 2000;

#[derive(Clone, Debug)]
pub struct Settings {
    pub profile: Profile,
    /// Rises with each start on one data directory.
    pub boot_count: u64,
    /// Node addresses of any members. The list may include the local address.
    pub join_addresses: Vec<SocketAddr>,
    /// How long a member that is down stays in placement.
    pub grace_period: Duration,
    pub seed: u64,
}

impl Settings {
    pub fn new(profile: Profile, boot_count: u64, seed: u64) -> Self {
        Self {
            profile,
            boot_count,
            join_addresses: Vec::new(),
            grace_period: DEFAULT_GRACE_PERIOD,
            seed,
        }
    }
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub sent_message_count: u64,
    pub sent_byte_count: u64,
    /// How often this node declared a peer down.
    pub suspicion_count: u64,
    /// How often this node overrode a wrong record of itself.
    pub refutation_count: u64,
}

/// One node's view of the swarm.
///
/// After each batch of inputs, and at the time that it last returned, call [`Self::advance`]. Then
/// call [`Self::poll_transmit`] until `None`, and check [`Self::get_fatal_error`].
pub struct Membership {
    settings: Settings,
    table: MemberTable,
    rng: Xoshiro256PlusPlus,
    now: Timestamp,
    start_time: Timestamp,
    next_maintenance_time: Timestamp,
    /// Limits the joins for `report_packet`.
    join_budget: RateBucket,
    swarm_time: SwarmTime,
    catalog_version: u64,
    /// The revision of the catalog from which the placement rules are.
    rule_catalog_revision: u64,
    catalog_version_state: catalog_version::CatalogVersionState,
    probes: probe::ProbeState,
    broadcasts: broadcast::BroadcastState,
    sync: sync::SyncState,
    expiry: expiry::ExpiryState,
    name_conflict: Option<identity::NameConflict>,
    fatal_error: Option<MembershipError>,
    transmits: VecDeque<Transmit>,
    statistics: Statistics,
}

impl Membership {
    /// `snapshot` is the last persisted result of [`Self::create_snapshot`], if any.
    pub fn new(
        now: Timestamp,
        settings: Settings,
        snapshot: Option<Snapshot>,
    ) -> Result<Self, ProfileError> {
        settings.profile.validate()?;
        let mut table = MemberTable::new();
        let local = Member {
            profile: settings.profile.clone(),
            name_generation: 0,
            retired_replicas: Vec::new(),
            incarnation: Incarnation { boot_count: settings.boot_count, revision: 0 },
            mode: Mode::Active,
            liveness: Liveness::Alive,
            liveness_time: 0,
            max_domain_replicas: 1,
        };
        table.put_member(now, local);
        let mut membership = Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(settings.seed),
            settings,
            table,
            now,
            start_time: now,
            next_maintenance_time: now,
            join_budget: RateBucket::default(),
            swarm_time: 0,
            catalog_version: 0,
            rule_catalog_revision: 0,
            catalog_version_state: Default::default(),
            probes: Default::default(),
            broadcasts: Default::default(),
            sync: Default::default(),
            expiry: Default::default(),
            name_conflict: None,
            fatal_error: None,
            transmits: VecDeque::new(),
            statistics: Statistics::default(),
        };
        if let Some(snapshot) = snapshot {
            membership.restore_snapshot(snapshot);
        }
        membership.broadcasts.add_subject(membership.get_local_replica());
        Ok(membership)
    }

    /// Processes a message that the transport authenticated as coming from `from`, which need not
    /// be a member. After an error the state is unchanged.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        from: ReplicaId,
        message: &[u8],
    ) -> Result<(), DecodeError> {
        let message: Message = codec::decode(message)?;
        self.set_time(now);
        if !self.is_running() || from == self.get_local_replica() {
            return Ok(());
        }
        if self.table.is_removed(from) {
            self.refuse_removed_sender(from, &message.body);
            return Ok(());
        }
        self.raise_swarm_time(message.swarm_time);
        self.raise_catalog_version(message.catalog_version);
        match message.body {
            Body::Ping { requester } => self.handle_ping(from, requester),
            Body::Ack { requester, table_digest, uptime_ms } => {
                self.handle_ack(from, requester);
                self.compare_table_digest(from, table_digest);
                self.resolve_name_conflict(from, Duration::from_millis(uptime_ms));
            }
            Body::IndirectPing { target } => self.handle_indirect_ping(from, target),
            Body::IndirectAck { target } => self.handle_ack(target, None),
            Body::Broadcast(_) | Body::Records(_) if self.is_stale(message.swarm_time) => {}
            Body::Broadcast(updates) => self.merge_updates(updates, Source::Broadcast),
            Body::Join { sender, receiver } => self.handle_join(from, *sender, receiver),
            Body::SyncRequest(digests) => self.handle_sync_request(from, &digests),
            Body::Records(updates) => self.handle_records(updates),
        }
        if self.get_required_catalog_version(now).is_none() {
            self.start_probe(from);
        }
        Ok(())
    }

    /// Runs the timers that are due, and returns the time of the next one.
    pub fn advance(&mut self, now: Timestamp) -> Timestamp {
        self.set_time(now);
        if !self.is_running() {
            return now + MAINTENANCE_INTERVAL;
        }
        if now >= self.next_maintenance_time {
            self.next_maintenance_time = now + MAINTENANCE_INTERVAL;
            self.probes.reset_hint_limit();
            self.contact_unreachable_nodes();
            self.expire_members();
            self.raise_domain_replica_count();
        }
        self.next_maintenance_time
            .min(self.advance_probes())
            .min(self.advance_name_conflict().unwrap_or(self.next_maintenance_time))
            .min(self.advance_sync())
            .min(self.advance_broadcasts().unwrap_or(self.next_maintenance_time))
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    /// Once this is set, the node no longer gossips, and its process should exit with the error.
    pub fn get_fatal_error(&self) -> Option<&MembershipError> {
        self.fatal_error.as_ref()
    }

    pub fn get_local_member(&self) -> &Member {
        self.table.get_member(self.get_local_replica()).expect("the local record is never deleted")
    }

    pub fn get_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.table.get_member(replica)
    }

    pub fn get_member_by_name(&self, name: &str) -> Option<&Member> {
        self.table.get_member_by_name(name)
    }

    /// Iterates over all records, including the local one, in order of name.
    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.table.list_members()
    }

    /// Returns the status as of the latest `now`. `replica` may be the local replica.
    pub fn get_peer_status(&self, replica: ReplicaId) -> PeerStatus {
        self.table.get_status(self.now, replica)
    }

    /// Returns the live members other than the local node.
    pub fn list_live_peers(&self) -> Vec<ReplicaId> {
        self.table.list_successors(self.get_local_replica()).collect()
    }

    /// True if an operator removed `replica`. The caller must drop all its messages except gossip.
    pub fn is_removed(&self, replica: ReplicaId) -> bool {
        self.table.is_removed(replica)
    }

    /// Rises whenever a record changes. The step from `Starting` to `Stable` changes no record.
    pub fn get_table_version(&self) -> u64 {
        self.table.get_versions().table
    }

    /// Takes the replica count and the directory cells from `genesis`.
    pub fn apply_genesis(&mut self, genesis: &Genesis) {
        self.table.apply_genesis(genesis);
    }

    /// Selects the placement function. Two of them in one swarm would move cells back and forth.
    pub fn set_cluster_version(&mut self, version: cellswarm_types::version::ClusterVersion) {
        self.table.set_cluster_version(version);
    }

    /// Returns the target that `cell` has without a rule. See [`Self::select_target`].
    pub fn select_replicas(&self, cell: CellId) -> ReplicaSet {
        self.table.select_replicas(cell)
    }

    pub fn get_placement(&self) -> &Placement {
        self.table.get_placement()
    }

    /// Returns the input from which [`Placement::new`] builds this node's placement.
    pub fn list_placement_members(&self) -> Vec<PlacementMember> {
        self.table.list_placement_members()
    }

    /// Rises when the input of placement changes, and not on a restart or a short outage.
    pub fn get_placement_version(&self) -> u64 {
        self.table.get_versions().placement
    }

    /// Returns the highest time supplied or received. It does not advance by itself.
    pub fn get_swarm_time(&self) -> SwarmTime {
        self.swarm_time
    }

    /// Call with the current swarm time before `handle_message` and `advance`.
    pub fn raise_swarm_time(&mut self, time: SwarmTime) {
        if time.saturating_sub(self.swarm_time) > SWARM_TIME_JUMP_MS {
            self.broadcasts.schedule_rounds();
        }
        self.swarm_time = self.swarm_time.max(time);
    }

    pub fn get_catalog_version(&self) -> u64 {
        self.catalog_version
    }

    pub fn raise_catalog_version(&mut self, version: u64) {
        if version > self.catalog_version {
            self.catalog_version = version;
            self.catalog_version_state.raised_at = self.now;
            self.broadcasts.schedule_rounds();
        }
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    fn get_local_replica(&self) -> ReplicaId {
        self.settings.profile.replica
    }

    fn is_running(&self) -> bool {
        self.fatal_error.is_none() && self.get_local_member().is_alive()
    }

    fn set_time(&mut self, now: Timestamp) {
        let elapsed = now - self.now;
        self.now = self.now.max(now);
        self.handle_elapsed_time(elapsed);
    }

    /// Returns up to `count` distinct random live peers.
    fn sample_peers(&mut self, count: usize) -> Vec<ReplicaId> {
        let local_replica = self.get_local_replica();
        let sample = self.table.get_live_replicas().sample(&mut self.rng, count + 1);
        sample.copied().filter(|&replica| replica != local_replica).take(count).collect()
    }

    fn send_to_peer(&mut self, peer: ReplicaId, body: Body) -> usize {
        self.send_message(Destination::Replica(peer), body)
    }

    /// Returns the number of bytes queued, which is 0 if the queue is full.
    fn send_message(&mut self, destination: Destination, body: Body) -> usize {
        if self.transmits.len() >= MAX_QUEUED_TRANSMITS {
            return 0;
        }
        let (swarm_time, catalog_version) = (self.swarm_time, self.catalog_version);
        let is_probe = matches!(
            body,
            Body::Ping { .. }
                | Body::Ack { .. }
                | Body::IndirectPing { .. }
                | Body::IndirectAck { .. }
        );
        let message = codec::encode(&Message { swarm_time, catalog_version, body });
        let byte_count = message.len();
        let priority = match byte_count {
            _ if is_probe => Priority::Probe,
            ..=MAX_GOSSIP_BYTES => Priority::Control,
            _ => Priority::Live,
        };
        self.statistics.sent_message_count += 1;
        self.statistics.sent_byte_count += byte_count as u64;
        self.transmits.push_back(Transmit { destination, priority, message });
        byte_count
    }
}
