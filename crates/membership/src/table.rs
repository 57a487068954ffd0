//! Stores one record per node name, with the indices, digests and placement derived from them.
//!
//! # Invariant
//!
//! Records change only through `put_member` and `delete_member`, which keep all derived data
//! consistent. Which record wins is not decided here but in `gossip::merge`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellswarm_types::version::{ClusterVersion, MIN_CLUSTER_VERSION, next};
use cellswarm_types::{CellId, CellName, PeerStatus, ReplicaId, ReplicaSet, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Availability, Genesis, Liveness, Member, Mode, Placement, PlacementMember, PlacementRules,
    Profile, RulePlacement, ZoneMember,
};

pub(crate) const BUCKET_COUNT: usize = 256;
/// Applies until the genesis record is known.
const INITIAL_REPLICA_COUNT: usize = 5;
/// How long a member is `Starting`. Each restart in a crash loop doubles it.
const STARTING_PERIOD: Duration = Duration::from_secs(5);
const MAX_STARTING_DOUBLINGS: u32 = 6;
/// A member that has been stable for this long is not in a crash loop.
const CRASH_LOOP_WINDOW: Duration = Duration::from_secs(60);
/// After a degradation, a member gets no cells back until every node has heard of its end,
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// and then a share that grows to all of them in this time.
const RETURN_DURATION: Duration = Duration::from_secs(10);

struct Entry {
    member: Member,
    bucket_index: usize,
    stable_time: Timestamp,
    recent_restart_count: u32,
    /// The last local time at which the member was known as alive, or else when it was added.
    down_time: Timestamp,
    /// When the member's last degradation ended.
    recovery_time: Option<Timestamp>,
}

/// Counters that rise when the named view of the table changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Versions {
    pub table: u64,
    pub placement: u64,
    pub snapshot: u64,
    /// The value of `placement` after the last change of the rules.
    pub rules: Option<u64>,
}

pub(crate) struct MemberTable {
    entries: FxHashMap<ReplicaId, Box<Entry>>,
    replicas_by_name: BTreeMap<String, ReplicaId>,
    /// Sorted. Failure detection uses this order as a ring.
    live_replicas: Vec<ReplicaId>,
    /// The members that are not alive.
    down_replicas: BTreeSet<ReplicaId>,
    removed_replicas: BTreeSet<ReplicaId>,
    /// The XOR of the digests of the records and removals in each bucket.
    bucket_digests: [u32; BUCKET_COUNT],
    replica_count: usize,
    cluster_version: ClusterVersion,
    directory_cells: FxHashSet<CellId>,
    /// Built on first use, so that a burst of changes costs one rebuild.
    placement: OnceLock<Placement>,
    rules: Arc<PlacementRules>,
    /// Never built in a swarm whose cells have no scope.
    rule_placement: OnceLock<RulePlacement>,
    versions: Versions,
}

impl MemberTable {
    pub fn new() -> Self {
        Self {
            entries: FxHashMap::default(),
            replicas_by_name: BTreeMap::new(),
            live_replicas: Vec::new(),
            down_replicas: BTreeSet::new(),
            removed_replicas: BTreeSet::new(),
            bucket_digests: [0; BUCKET_COUNT],
            replica_count: INITIAL_REPLICA_COUNT,
            cluster_version: MIN_CLUSTER_VERSION,
            directory_cells: FxHashSet::default(),
            placement: OnceLock::new(),
            rules: Arc::default(),
            rule_placement: OnceLock::new(),
            versions: Versions::default(),
        }
    }

    pub fn get_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.entries.get(&replica).map(|entry| &entry.member)
    }

    pub fn get_member_by_name(&self, name: &str) -> Option<&Member> {
        self.get_member(*self.replicas_by_name.get(name)?)
    }

    pub fn is_alive(&self, replica: ReplicaId) -> bool {
        self.get_member(replica).is_some_and(Member::is_alive)
    }

    pub fn is_down(&self, replica: ReplicaId) -> bool {
        self.down_replicas.contains(&replica)
    }

    pub fn get_status(&self, now: Timestamp, replica: ReplicaId) -> PeerStatus {
        let Some(entry) = self.entries.get(&replica) else { return PeerStatus::Unknown };
        match entry.member.mode {
            Mode::Removed => PeerStatus::Unknown,
            _ if !entry.member.is_alive() => PeerStatus::Down,
            Mode::Draining | Mode::Decommissioning => PeerStatus::Draining,
            Mode::Degraded { .. } => PeerStatus::Degraded,
            Mode::Active if now < entry.stable_time => PeerStatus::Starting,
            Mode::Active => PeerStatus::Stable,
        }
    }

    pub fn get_return_percent(&self, now: Timestamp, replica: ReplicaId) -> u8 {
        self.entries.get(&replica).and_then(|entry| entry.recovery_time).map_or(100, |time| {
            let elapsed = RETURN_DURATION.min(now - (time + RETURN_DELAY));
            (100 * elapsed.as_millis() / RETURN_DURATION.as_millis()) as u8
        })
    }

    /// Iterates in order of name.
    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.replicas_by_name.values().map(|replica| &self.entries[replica].member)
    }

    /// Returns each member that is not alive, with the local time since which it has not been.
    pub fn list_down_members(&self) -> impl ExactSizeIterator<Item = (&Member, Timestamp)> {
        let entries = self.down_replicas.iter().map(|replica| &self.entries[replica]);
        entries.map(|entry| (&entry.member, entry.down_time))
    }

    /// Returns each record with its bucket index.
    pub fn list_bucketed_members(&self) -> impl Iterator<Item = (usize, &Member)> {
        self.entries.values().map(|entry| (entry.bucket_index, &entry.member))
    }

    /// Returns each removed replica ID with its bucket index.
    pub fn list_removals(&self) -> impl Iterator<Item = (usize, ReplicaId)> {
        self.removed_replicas.iter().map(|&replica| (hash_removal(replica).0, replica))
    }

    pub fn get_live_replicas(&self) -> &[ReplicaId] {
        &self.live_replicas
    }

    /// Iterates once around the ring of live members, from after `replica` and without it.
    pub fn list_successors(&self, replica: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        let start = self.live_replicas.partition_point(|&other| other < replica);
        let (lower, higher) = self.live_replicas.split_at(start);
        higher.iter().chain(lower).copied().filter(move |&other| other != replica)
    }

    pub fn is_removed(&self, replica: ReplicaId) -> bool {
        self.removed_replicas.contains(&replica)
    }

    pub fn get_bucket_digests(&self) -> &[u32; BUCKET_COUNT] {
        &self.bucket_digests
    }

    pub fn compute_digest(&self) -> u32 {
        self.bucket_digests.iter().fold(0, |digest, bucket_digest| digest ^ bucket_digest)
    }

    pub fn get_versions(&self) -> Versions {
        self.versions
    }

    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        if std::mem::replace(&mut self.cluster_version, version) != version {
            self.invalidate_placement();
        }
    }

    pub fn apply_genesis(&mut self, genesis: &Genesis) {
        self.directory_cells =
            (0..genesis.directory_count).map(|index| CellName::new_directory(index).id()).collect();
        self.replica_count = genesis.replica_count;
        self.invalidate_placement();
    }

    pub fn has_genesis(&self) -> bool {
        !self.directory_cells.is_empty()
    }

    pub fn select_replicas(&self, cell: CellId) -> ReplicaSet {
        if self.directory_cells.contains(&cell) {
            self.get_placement().select_directory_replicas(cell)
        } else {
            self.get_placement()
                .select_replicas(next::get_placement_key(self.cluster_version, cell))
        }
    }

    pub fn get_placement(&self) -> &Placement {
        self.placement
            .get_or_init(|| Placement::new(&self.list_placement_members(), self.replica_count))
    }

    pub fn get_rules(&self) -> &Arc<PlacementRules> {
        &self.rules
    }

    pub fn set_rules(&mut self, rules: Arc<PlacementRules>) {
        if rules != self.rules {
            self.versions.placement += 1;
            (self.rules, self.versions.rules) = (rules, Some(self.versions.placement));
        }
    }

    pub fn get_rule_placement(&self) -> &RulePlacement {
        self.rule_placement.get_or_init(|| {
            let members = Vec::from_iter(self.list_members().map(ZoneMember::from));
            RulePlacement::new(&members, self.replica_count)
        })
    }

    /// If fewer than `replica_count` members are in placement, decommissioning and then evicted
    /// members complete the list, so that a small swarm with a dead node can still create cells.
    pub fn list_placement_members(&self) -> Vec<PlacementMember> {
        let usable = self.list_members().filter(|member| member.mode != Mode::Removed);
        let (mut members, mut excluded): (Vec<_>, Vec<_>) =
            usable.partition(|member| member.is_in_placement());
        excluded.sort_by_key(|member| member.liveness == Liveness::Evicted);
        excluded.truncate(self.replica_count.saturating_sub(members.len()));
        members.append(&mut excluded);
        members.iter().map(|member| member.profile.to_placement_member()).collect()
    }

    /// Returns false if `replica` was already removed.
    pub fn add_removal(&mut self, replica: ReplicaId) -> bool {
        let is_new = self.removed_replicas.insert(replica);
        if is_new {
            let (bucket_index, digest) = hash_removal(replica);
            self.bucket_digests[bucket_index] ^= digest;
            self.versions.table += 1;
            self.versions.snapshot += 1;
        }
        is_new
    }

    /// Stores `member`, replacing any record with its name or its replica ID.
    pub fn put_member(&mut self, now: Timestamp, member: Member) {
        let replica = member.profile.replica;
        let previous = self.take_entry(replica);
        if let Some(&retired_replica) = self.replicas_by_name.get(&member.profile.name) {
            self.delete_member(retired_replica);
        }
        self.update_versions(previous.as_ref().map(|entry| &entry.member), Some(&member));
        if member.is_alive() {
            let index = self.live_replicas.partition_point(|&other| other < replica);
            self.live_replicas.insert(index, replica);
        } else {
            self.down_replicas.insert(replica);
        }
        self.replicas_by_name.insert(member.profile.name.clone(), replica);
        let entry = Entry::new(now, member, previous.as_deref());
        self.bucket_digests[entry.bucket_index] ^= entry.member.compute_digest();
        self.entries.insert(replica, Box::new(entry));
    }

    pub fn delete_member(&mut self, replica: ReplicaId) {
        if let Some(entry) = self.take_entry(replica) {
            self.update_versions(Some(&entry.member), None);
        }
    }

    fn take_entry(&mut self, replica: ReplicaId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&replica)?;
        self.replicas_by_name.remove(&entry.member.profile.name);
        self.down_replicas.remove(&replica);
        if let Ok(index) = self.live_replicas.binary_search(&replica) {
            self.live_replicas.remove(index);
        }
        self.bucket_digests[entry.bucket_index] ^= entry.member.compute_digest();
        Some(entry)
    }

    /// Call while neither record is in the table.
    fn update_versions(&mut self, previous: Option<&Member>, current: Option<&Member>) {
        self.versions.table += 1;
        let get_availability = |member: Option<&Member>| member.map(Availability::from_member);
        // A member that is out of placement still completes its zone, and still names a node.
        if self.rule_placement.get().is_some()
            && (get_availability(previous) != get_availability(current)
                || previous.map(get_durable_fields) != current.map(get_durable_fields))
            && previous.map(ZoneMember::from) != current.map(ZoneMember::from)
        {
            self.rule_placement.take();
            self.versions.placement += 1;
        }
        if previous.map(get_durable_fields) == current.map(get_durable_fields) {
            return;
        }
        self.versions.snapshot += 1;
        let others = self.entries.values().filter(|entry| entry.member.is_in_placement());
        let is_padded = others.take(self.replica_count).count() < self.replica_count;
        let get_input = |member: &Member| {
            (is_padded || member.is_in_placement())
                .then(|| (member.profile.to_placement_member(), get_exclusions(member)))
        };
        if previous.and_then(get_input) != current.and_then(get_input) {
            self.invalidate_placement();
        }
    }

    fn invalidate_placement(&mut self) {
        self.placement.take();
        self.rule_placement.take();
        self.versions.placement += 1;
    }
}

impl Entry {
    fn new(now: Timestamp, member: Member, previous: Option<&Self>) -> Self {
        let mut entry = Self {
            bucket_index: get_bucket_index(xxh3_64(member.profile.name.as_bytes())),
            member,
            stable_time: now + STARTING_PERIOD,
            recent_restart_count: 0,
            down_time: now,
            recovery_time: None,
        };
        let Some(previous) = previous else { return entry };
        let was_degraded = matches!(previous.member.mode, Mode::Degraded { .. });
        entry.recovery_time = if was_degraded { Some(now) } else { previous.recovery_time };
        if !previous.member.is_alive() {
            entry.down_time = previous.down_time;
        }
        if now - previous.stable_time < CRASH_LOOP_WINDOW {
            entry.recent_restart_count = previous.recent_restart_count;
        }
        if entry.member.incarnation.boot_count != previous.member.incarnation.boot_count {
            entry.stable_time = now + STARTING_PERIOD * (1 << entry.recent_restart_count);
            entry.recent_restart_count = MAX_STARTING_DOUBLINGS.min(entry.recent_restart_count + 1);
        } else if entry.member.is_alive() && !previous.member.is_alive() {
            entry.stable_time = entry.stable_time.max(previous.stable_time);
        } else {
            entry.stable_time = previous.stable_time;
        }
        entry
    }
}

/// The fields whose change justifies a flash write. A restart or a short outage changes none.
fn get_durable_fields(member: &Member) -> (&Profile, u32, u8, [bool; 3]) {
    (&member.profile, member.name_generation, member.max_domain_replicas, get_exclusions(member))
}

/// The reasons for which `member` is out of placement.
fn get_exclusions(member: &Member) -> [bool; 3] {
    [
        matches!(member.mode, Mode::Decommissioning | Mode::Degraded { is_replaced: true, .. }),
        member.mode == Mode::Removed,
        member.liveness == Liveness::Evicted,
    ]
}

/// Returns the bucket index and the digest of a removal.
fn hash_removal(replica: ReplicaId) -> (usize, u32) {
    let hash = xxh3_64(&replica.0.to_le_bytes());
    (get_bucket_index(hash), (hash >> 32) as u32)
}

fn get_bucket_index(hash: u64) -> usize {
    (hash % BUCKET_COUNT as u64) as usize
}
