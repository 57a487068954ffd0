//! What the protocol needs from its driver.

use std::time::Duration;

use cellswarm_types::{
    CellId, CellName, CellResult, ClockReading, Engine, LogPosition, LogRecord, PageRead,
    PathDelay, PeerStatus, PrefixQuota, Priority, ReplicaId, ReplicaSet, SinkAttempt, SwarmTime,
    Timestamp,
};

/// Chosen by the caller of [`crate::Protocol::submit_request`], and returned with the result.
pub type RequestId = u64;

/// The node around the protocol. No method may block or call back into the protocol.
pub trait Environment: Engine {
    fn now(&self) -> Timestamp;

    fn read_clock(&self) -> ClockReading;

    fn get_swarm_time(&self) -> SwarmTime;

    /// Returns the version of the formats to write.
    fn get_cluster_version(&self) -> cellswarm_types::version::ClusterVersion;

    /// Reports a swarm time that a cell has already observed.
    fn raise_swarm_time(&mut self, time: SwarmTime);

    /// Sends `message`, which may be lost or reordered but is delivered at most once, and only to
    /// `peer`. `peer` is never the local replica.
    fn send_message(
        &mut self,
        peer: ReplicaId,
        priority: Priority,
        transfer_key: u64,
        message: &[u8],
    );

    /// True while a multi-packet message with `transfer_key` is queued or unacknowledged.
    fn is_transfer_pending(&self, peer: ReplicaId, transfer_key: u64) -> bool;

    /// Returns the remaining bytes of all such messages of live priority.
    fn count_transfer_bytes(&self, peer: ReplicaId) -> usize;

    /// Cancels such a message if either end has had no capacity for it, and then returns true.
    fn cancel_deferred_transfer(&mut self, peer: ReplicaId, transfer_key: u64) -> bool;

    /// Returns the peers whose paths have no spare capacity.
    fn list_delayed_paths(&mut self) -> Vec<(ReplicaId, PathDelay)> {
        Vec::new()
    }

    /// Counts the paths whose delay is known, with or without spare capacity.
    fn count_measured_paths(&self) -> usize {
        0
    }

    /// Returns how long work currently waits for the CPU, the link or the disk, whichever is longest.
    fn get_queue_delay(&self) -> Duration;

    /// Appends `record`, which is durable once [`crate::Protocol::handle_sync`] reports the
    /// returned position.
    fn append_record(&mut self, record: LogRecord) -> LogPosition;

    /// Returns the memory of the appended records that are not synced yet.
    fn count_unsynced_bytes(&self) -> usize {
        0
    }

    /// Asks for a call of [`crate::Protocol::handle_loaded_value`] with the value that results
    /// from exactly the records appended so far. The protocol never repeats a request.
    fn request_value(&mut self, cell: CellId, load_id: u64);

    /// Like [`Self::request_value`], but an earlier value of the cell will do if it is cheaper to read.
    fn request_patch_base(&mut self, cell: CellId, load_id: u64) {
        self.request_value(cell, load_id);
    }

    /// Asks for a call of [`crate::Protocol::handle_read_pages`]. The protocol verifies the bytes.
    fn request_pages(&mut self, read_id: u64, read: PageRead);

    /// Asks the store to write a new base of `cell` soon. It may ignore this.
    fn request_fold(&mut self, cell: CellId);

    /// False while the disk is failed, full or stalled. The protocol then neither votes nor hosts.
    fn is_disk_healthy(&self) -> bool;

    /// Returns how long the last sync took.
    fn get_sync_duration(&self) -> Duration {
        Duration::ZERO
    }

    /// Reports a late commit or a lost message, for which this node's link may be the cause.
    fn report_late_work(&mut self) {}

    /// True if work waits much longer for this node's CPU than for those of its peers.
    fn is_slower_than_peers(&self) -> bool {
        false
    }

    /// Returns the recent share of the time in which this node's event loop has run or waited for a CPU.
    fn get_utilization(&self) -> f32;

    /// Returns the percentage of its cells that `peer` may have back since it was last degraded.
    fn get_return_percent(&self, _peer: ReplicaId) -> u8 {
        100
    }

    /// True if `replica`, which may be the local one, has started and does not vote yet. For a peer,
    /// this is as of its last packet.
    fn is_verifying_disk(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// True if this node has restarted, and must not vote in a cell with `members` until another
    /// holder of that cell's last writes has returned.
    fn awaits_holder(&self, _members: &[ReplicaId]) -> bool {
        false
    }

    /// Also answers for the local replica.
    fn get_peer_status(&self, peer: ReplicaId) -> PeerStatus;

    /// True if `peer` has declared itself degraded, even if gossip has since reported it as down.
    fn has_degradation(&self, peer: ReplicaId) -> bool {
        self.get_peer_status(peer) == PeerStatus::Degraded
    }

    /// Returns the gossiped [`Settings::boot_count`] of `peer`, or 0.
    fn get_boot_count(&self, peer: ReplicaId) -> u64;

    fn list_live_peers(&self) -> Vec<ReplicaId>;

    /// Counts the members in the placement, this node and those that are briefly down included.
    fn count_members(&self) -> usize;

    /// True if `is_reachable` holds for a majority of the members of this node's zone.
    fn has_zone_majority(&self, _is_reachable: &dyn Fn(ReplicaId) -> bool) -> bool {
        false
    }

    /// True if this node has a zone, and `peer` is outside it.
    fn is_in_other_zone(&self, _peer: ReplicaId) -> bool {
        false
    }

    /// True if the members that have failed since `time`, and have neither returned nor been removed,
    /// could be all `replica_count` replicas of a cell.
    fn may_have_lost_replica_set(&self, time: SwarmTime, replica_count: usize) -> bool;

    /// Returns the target of `cell`, which is shorter than the replica count if members are too few.
    fn select_replicas(&self, cell: &CellName) -> ReplicaSet;

    /// The same for an existing `cell`, whose config has `members`.
    fn select_move_target(&self, cell: &CellName, _members: &[ReplicaId]) -> ReplicaSet {
        self.select_replicas(cell)
    }

    /// The same for a cell whose name is unknown. The result is empty if it depends on the name.
    fn select_replicas_by_id(&self, cell: CellId) -> ReplicaSet;

    /// Returns the revision of the placement rules that `select_replicas` applies, or 0.
    fn get_rule_revision(&self) -> u64 {
        0
    }

    /// True if the placement has last changed because of the rules, and not of a member.
    fn has_new_rules(&self) -> bool {
        false
    }

    /// True if those rules are the ones of `revision`, or later ones.
    fn has_rules_of_revision(&self, _revision: u64) -> bool {
        true
    }

    /// Counts the `members` of a cell that must be replaced soon. Its other differences from
    /// `target` cost only efficiency.
    fn count_misplaced_members(
        &self,
        cell: &CellName,
        members: &[ReplicaId],
        target: &[ReplicaId],
    ) -> usize;

    /// Changes whenever the result of `select_replicas` may change.
    fn get_placement_version(&self) -> u64;

    /// Reports that `peer` does not answer probes.
    fn report_unresponsive(&mut self, peer: ReplicaId);

    /// Asks for exactly one call of [`crate::Protocol::handle_sink_outcome`].
    fn start_sink_attempt(&mut self, attempt: SinkAttempt);

    /// Called exactly once for each submitted request, by its deadline.
    fn complete_request(&mut self, request_id: RequestId, result: CellResult);
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub replica: ReplicaId,
    pub replica_count: usize,
    pub directory_count: u32,
    /// Must differ from that of every earlier start of `replica`, and never decrease.
    pub boot_count: u64,
    pub seed: u64,
    /// The memory budget for the values of hosted cells.
    pub value_cache_bytes: usize,
    /// While more replicas than this are awake, idle ones are packed.
    pub awake_replica_count: usize,
    /// The size of a cell's inbox from which sources with many stored outcomes wait for an eviction.
    /// Other sources may fill it to four times this size.
    pub max_inbox_bytes: usize,
    /// The number of ingresses from which a busy cell uses proxies. With 0, every cell does.
    pub hot_ingress_count: u32,
    pub prefix_quota: Option<&'static PrefixQuota>,
}

impl Settings {
    pub const DEFAULT_VALUE_CACHE_BYTES: usize = cellswarm_types::memory::VALUE_CACHE_BYTES;
    pub const DEFAULT_AWAKE_REPLICA_COUNT: usize = cellswarm_types::memory::AWAKE_REPLICA_COUNT;
    pub const DEFAULT_MAX_INBOX_BYTES: usize = 256 << 10;
    /// Fewer ingresses fill their packets about as well as four proxies would.
    pub const DEFAULT_HOT_INGRESS_COUNT: u32 = 8;
    const HOT_RATE_PER_INGRESS: u32 = 50;

    /// Returns the messages per second from which a cell is hot.
    pub(crate) fn get_hot_rate(&self) -> u32 {
        self.hot_ingress_count * Self::HOT_RATE_PER_INGRESS
    }

    pub fn new(
        replica: ReplicaId,
        replica_count: usize,
        directory_count: u32,
        boot_count: u64,
        seed: u64,
    ) -> Self {
        let value_cache_bytes = Self::DEFAULT_VALUE_CACHE_BYTES;
        Self {
            replica,
            replica_count,
            directory_count,
            boot_count,
            seed,
            value_cache_bytes,
            awake_replica_count: Self::DEFAULT_AWAKE_REPLICA_COUNT,
            max_inbox_bytes: Self::DEFAULT_MAX_INBOX_BYTES,
            hot_ingress_count: Self::DEFAULT_HOT_INGRESS_COUNT,
            prefix_quota: None,
        }
    }
}
