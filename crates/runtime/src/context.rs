//! Everything in a node except the protocol, presented to the protocol as its [`Environment`].

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_membership::{Liveness, Member, Membership, Mode};
use cellswarm_protocol::{Environment, RequestId};
use cellswarm_transport::{MAX_UNFRAGMENTED_BYTES, SendError, Transport};
use cellswarm_types::version::{ClusterVersion, next};
use cellswarm_types::{
    CellId, CellName, CellResult, ClockReading, DeploymentNumber, Engine, Invocation, LogPosition,
    LogRecord, PathDelay, PeerStatus, Priority, ReplicaId, ReplicaSet, RunCost, RunOutcome,
    RunStatus, SwarmTime, Timestamp,
};

use crate::disk::DiskQueue;
use crate::handshake::LocalState;
use crate::health::HealthMonitor;
use crate::message::CATALOG_VERSION_TAG;
use crate::quorum_check::QuorumCheck;
use crate::witness::encode_watermark;

use crate::{DiskHealth, Event};

/// A message waits in the transport only while the socket's send buffer holds this much.
const SEND_BUFFER_DELAY: Duration = Duration::from_millis(21);
/// The write rate by which unsynced bytes become a delay: 25 ms for 512 KiB.
const DISK_BYTES_PER_MICROSECOND: usize = 20;

pub(crate) struct Context<E> {
    pub replica: ReplicaId,
    pub local: LocalState,
    pub engine: E,
    pub transport: Transport,
    pub membership: Membership,
    /// False until the member table has been loaded from disk, has equalled a peer's, or has as
    /// many members as the genesis record.
    pub has_member_table: bool,
    pub disk: DiskQueue,
    pub health: HealthMonitor,
    pub quorum_check: QuorumCheck,
    /// How long the oldest input of the batch has waited for the driver.
    pub input_delay: Duration,
    pub events: VecDeque<Event>,
}

impl<E> Context<E> {
    /// Makes each later packet carry the synced position, once the rollback check has ended.
    pub fn publish_watermark(&mut self) {
        if self.local.is_disk_verified {
            self.transport.set_watermark(encode_watermark(self.local.synced_position));
        }
    }

    /// A message that the transport refuses counts as lost, and its sender retransmits it. A new
    /// member is reachable at once, before the member table is next published.
    pub fn send_to_peer(
        &mut self,
        peer: ReplicaId,
        priority: Priority,
        transfer_key: u64,
        message: &[u8],
    ) {
        let now = self.local.now;
        let message = &*next::encode_message(self.local.versions.durable.cluster, message);
        let result = self.transport.send_message(now, peer, priority, transfer_key, message);
        if let Err(SendError::UnknownPeer { .. }) = result
            && let Some(member) = self.membership.get_member(peer)
        {
            self.transport.set_peer_address(peer, member.profile.node_address);
            let _ = self.transport.send_message(now, peer, priority, transfer_key, message);
        }
    }
}

impl<E: Engine> Engine for Context<E> {
    fn run_handler(&mut self, mut invocation: Invocation) -> RunStatus {
        let catalog_version = self.membership.get_required_catalog_version(self.local.now);
        let Some(catalog_version) = catalog_version.filter(|_| self.local.clock.is_ready()) else {
            return RunStatus::NotReady;
        };
        // The cell stores this refusal like any other outcome, so no node with other rules can apply
        // another attempt of the message. A read-only outcome leaves the cell absent.
        if invocation.state_deployment == 0
            && invocation.state.is_empty()
            && let Err(error) = self.membership.check_cell_scope(&invocation.cell)
        {
            if !self.has_member_table || !self.membership.has_rules_of_revision(catalog_version) {
                return RunStatus::NotReady;
            }
            return RunStatus::Finished(RunOutcome {
                is_read_only: true,
                ..RunOutcome::new(0, Err(error))
            });
        }
        invocation.min_catalog_revision = invocation.min_catalog_revision.max(catalog_version);
        self.engine.run_handler(invocation)
    }

    fn get_run_cost(&self, cell: &CellName) -> RunCost {
        if self.local.clock.is_ready() { self.engine.get_run_cost(cell) } else { RunCost::High }
    }

    fn prepare_runs(&mut self, invocations: Vec<Invocation>) {
        self.engine.prepare_runs(invocations);
    }

    fn count_prepared_runs(&self) -> usize {
        self.engine.count_prepared_runs()
    }

    fn get_deployment(&self, cell: &CellName) -> DeploymentNumber {
        self.engine.get_deployment(cell)
    }

    fn get_catalog_revision(&self) -> u64 {
        self.engine.get_catalog_revision()
    }
}

impl<E: Engine> Environment for Context<E> {
    fn now(&self) -> Timestamp {
        self.local.now
    }

    fn read_clock(&self) -> ClockReading {
        self.local.clock.retain_timeline();
        self.local.clock.read_clock(self.local.now)
    }

    fn get_swarm_time(&self) -> SwarmTime {
        self.local.get_swarm_time()
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        self.local.versions.durable.cluster
    }

    fn raise_swarm_time(&mut self, time: SwarmTime) {
        self.local.raise_swarm_time(time);
    }

    fn send_message(
        &mut self,
        peer: ReplicaId,
        priority: Priority,
        transfer_key: u64,
        message: &[u8],
    ) {
        if self.membership.is_removed(peer) {
            return;
        }
        // After a partition, the peer would otherwise act on `message` with its previous code and
        // routes until gossip reaches it.
        let version = self.membership.get_catalog_version();
        if version > 0 && !self.membership.get_member(peer).is_some_and(Member::is_alive) {
            let prefix = [&[CATALOG_VERSION_TAG][..], &version.to_le_bytes()].concat();
            if prefix.len() + message.len() <= MAX_UNFRAGMENTED_BYTES {
                let message = [&prefix, message].concat();
                return self.send_to_peer(peer, priority, transfer_key, &message);
            }
            self.send_to_peer(peer, priority, 0, &prefix);
        }
        self.send_to_peer(peer, priority, transfer_key, message);
    }

    fn is_transfer_pending(&self, peer: ReplicaId, transfer_key: u64) -> bool {
        self.transport.is_transfer_pending(peer, transfer_key)
    }

    fn count_transfer_bytes(&self, peer: ReplicaId) -> usize {
        self.transport.count_transfer_bytes(peer)
    }

    fn cancel_deferred_transfer(&mut self, peer: ReplicaId, transfer_key: u64) -> bool {
        self.transport.cancel_deferred_transfer(self.local.now, peer, transfer_key)
    }

    fn list_delayed_paths(&mut self) -> Vec<(ReplicaId, PathDelay)> {
        self.transport.list_delayed_paths(self.local.now)
    }

    fn count_measured_paths(&self) -> usize {
        self.transport.count_measured_paths()
    }

    fn get_queue_delay(&self) -> Duration {
        let mut link_delay = self.transport.get_live_queue_delay(self.local.now);
        if !link_delay.is_zero() {
            link_delay += SEND_BUFFER_DELAY;
        }
        // A node whose disk has failed still routes requests to other hosts.
        let unsynced_bytes =
            if self.is_disk_healthy() { self.disk.get_unsynced_bytes() } else { 0 };
        let disk_delay =
            Duration::from_micros((unsynced_bytes / DISK_BYTES_PER_MICROSECOND) as u64);
        self.input_delay.max(link_delay).max(disk_delay)
    }

    fn append_record(&mut self, record: LogRecord) -> LogPosition {
        self.disk.append_record(self.local.now, record)
    }

    fn request_value(&mut self, cell: CellId, load_id: u64) {
        self.disk.request_value(self.local.now, cell, load_id);
    }

    fn request_patch_base(&mut self, cell: CellId, load_id: u64) {
        self.disk.request_patch_base(self.local.now, cell, load_id);
    }

    fn request_pages(&mut self, read_id: u64, read: cellswarm_types::PageRead) {
        self.disk.request_pages(self.local.now, read_id, read);
    }

    fn request_fold(&mut self, cell: CellId) {
        self.disk.commands.push(cellswarm_storage::Command::RequestFold { cell });
    }

    fn is_disk_healthy(&self) -> bool {
        self.local.is_disk_verified && self.disk.get_health(self.local.now) == DiskHealth::Healthy
    }

    fn count_unsynced_bytes(&self) -> usize {
        self.disk.get_unsynced_bytes()
    }

    fn get_sync_duration(&self) -> Duration {
        self.disk.get_sync_duration()
    }

    fn report_late_work(&mut self) {
        self.health.report_late_work(self.local.now);
    }

    fn get_utilization(&self) -> f32 {
        self.health.get_utilization()
    }

    fn is_slower_than_peers(&self) -> bool {
        self.health.is_slower_than_peers()
    }

    fn get_return_percent(&self, peer: ReplicaId) -> u8 {
        self.membership.get_return_percent(peer)
    }

    fn is_verifying_disk(&self, replica: ReplicaId) -> bool {
        if replica == self.replica {
            !self.local.is_disk_verified
        } else {
            self.local.witnesses.is_verifying_disk(replica)
        }
    }

    fn awaits_holder(&self, members: &[ReplicaId]) -> bool {
        self.quorum_check.awaits_holder(members, self.local.now)
    }

    fn get_peer_status(&self, peer: ReplicaId) -> PeerStatus {
        self.membership.get_peer_status(peer)
    }

    fn has_degradation(&self, peer: ReplicaId) -> bool {
        let member = self.membership.get_member(peer);
        member.is_some_and(|member| matches!(member.mode, Mode::Degraded { .. }))
    }

    fn get_boot_count(&self, peer: ReplicaId) -> u64 {
        self.membership.get_member(peer).map_or(0, |member| member.incarnation.boot_count)
    }

    fn list_live_peers(&self) -> Vec<ReplicaId> {
        self.membership.list_live_peers()
    }

    fn count_members(&self) -> usize {
        self.membership.list_members().filter(|member| member.is_in_placement()).count()
    }

    fn has_zone_majority(&self, is_reachable: &dyn Fn(ReplicaId) -> bool) -> bool {
        let zone = self.membership.get_local_member().profile.zone.as_deref();
        let is_reachable = |member: &Member| is_reachable(member.profile.replica);
        cellswarm_membership::has_zone_majority(self.membership.list_members(), zone, is_reachable)
    }

    fn is_in_other_zone(&self, peer: ReplicaId) -> bool {
        let zone = &self.membership.get_local_member().profile.zone;
        zone.is_some()
            && self.membership.get_member(peer).is_some_and(|member| member.profile.zone != *zone)
    }

    fn may_have_lost_replica_set(&self, time: SwarmTime, replica_count: usize) -> bool {
        let has_failed = |member: &&Member| match member.liveness {
            Liveness::Alive => false,
            Liveness::Unconfirmed => true,
            Liveness::Down | Liveness::Evicted => {
                member.mode != Mode::Removed && member.liveness_time >= time
            }
        };
        let members = self.membership.list_members().filter(has_failed);
        let (domains, counts): (Vec<_>, Vec<_>) =
            members.map(|member| (member.get_power_domain(), member.max_domain_replicas)).unzip();
        if domains.len() < replica_count {
            return false;
        }
        // The placement limits the replicas of a cell in each power domain, if others have room.
        domains.iter().any(|domain| domain.is_none() || *domain != domains[0])
            || self.membership.get_max_replicas_per_power_domain() >= replica_count
            || counts.into_iter().any(|count| usize::from(count) >= replica_count)
    }

    /// A partial member table gives no target, so that it neither places nor moves a cell.
    fn select_replicas(&self, cell: &CellName) -> ReplicaSet {
        self.select_move_target(cell, &[])
    }

    fn select_move_target(&self, cell: &CellName, members: &[ReplicaId]) -> ReplicaSet {
        match self.has_member_table {
            true => self.membership.select_move_target(cell, members),
            false => ReplicaSet::new(),
        }
    }

    fn select_replicas_by_id(&self, cell: CellId) -> ReplicaSet {
        if self.has_member_table && self.membership.get_placement_rules().is_empty() {
            self.membership.select_replicas(cell)
        } else {
            ReplicaSet::new()
        }
    }

    fn get_rule_revision(&self) -> u64 {
        self.membership.get_placement_rules().get_revision()
    }

    fn has_new_rules(&self) -> bool {
        self.membership.has_new_rules()
    }

    fn has_rules_of_revision(&self, revision: u64) -> bool {
        self.membership.has_rules_of_revision(revision)
    }

    fn count_misplaced_members(
        &self,
        cell: &CellName,
        members: &[ReplicaId],
        target: &[ReplicaId],
    ) -> usize {
        self.membership.count_misplaced_members(cell, members, target)
    }

    fn get_placement_version(&self) -> u64 {
        self.membership.get_placement_version() + u64::from(self.has_member_table)
    }

    fn report_unresponsive(&mut self, peer: ReplicaId) {
        self.membership.report_unresponsive(peer);
    }

    fn start_sink_attempt(&mut self, attempt: cellswarm_types::SinkAttempt) {
        self.events.push_back(Event::SinkAttempt(attempt.into()));
    }

    fn complete_request(&mut self, request_id: RequestId, result: CellResult) {
        self.events.push_back(Event::RequestCompleted { request_id, result });
    }
}
