//! Moves replicas between their awake and packed forms, and reads both alike.

use std::borrow::Cow;
use std::ops::Deref;

use cellswarm_types::memory::reduce_client_limit;
use cellswarm_types::{Ballot, CellId, Config, RecordHeader};

use super::ReplicaTable;
use crate::ReplicaSummary;
use crate::context::Context;
use crate::packing::{PackedEntry, PackedReplica, PackedRole, PackedTable};
use crate::record::ReplicaRecord;
use crate::replica::Replica;

/// This multiple of the usual number of awake replicas may stay awake for their cached values.
const MAX_AWAKE_FACTOR: usize = 2;
/// The same for replicas with pending work at a start. It covers a board of the largest swarm.
const RESTORED_PENDING_FACTOR: usize = 6;
/// An awake host takes as much memory as this many packed replicas.
const AWAKE_REPLICA_WEIGHT: usize = 12;
/// The same for what a packed host keeps of its timers.
const TIMER_QUEUE_WEIGHT: usize = 2;

/// An awake replica, or a temporary copy of a packed one.
pub(crate) enum ReplicaView<'a> {
    Awake(&'a Replica),
    Packed(Box<Replica>),
}

impl Deref for ReplicaView<'_> {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        match self {
            Self::Awake(replica) => replica,
            Self::Packed(replica) => replica,
        }
    }
}

impl ReplicaTable {
    pub fn get_packed_table(&self) -> &PackedTable {
        &self.packed
    }

    pub fn get_packed_table_mut(&mut self) -> &mut PackedTable {
        &mut self.packed
    }

    /// More records with timers or sends stay awake than idle ones, so that their campaigns need no sweep.
    pub(super) fn restore_record(&mut self, header: RecordHeader, awake_count: usize) {
        let factor = if header.status.is_idle() { 1 } else { RESTORED_PENDING_FACTOR };
        let is_packed = header.is_dormant() || self.entries.len() >= factor * awake_count;
        match Replica::pack_restored_header(&header).filter(|_| is_packed) {
            Some(packed) => self.packed.insert_replica(&header.name, &packed),
            None => self
                .insert_replica(header.name.id(), Replica::new(ReplicaRecord::new(header), true)),
        }
    }

    /// Unpacks the replica of `cell`, if it is packed.
    pub fn wake_replica(&mut self, cell: CellId) {
        if self.packed.count_replicas() > 0
            && !self.entries.contains_key(&cell)
            && let Some((name, packed)) = self.packed.remove_replica(cell)
        {
            let mut replica = Replica::from_packed(name, &packed, &self.packed);
            if let Some(host) = replica.get_host_mut()
                && let Some(queue) = self.packed_timers.queues.remove(&cell)
            {
                host.restore_timer_queue(queue);
            }
            self.insert_replica(cell, replica);
        }
    }

    /// Wakes and polls packed hosts whose timers are nearly due. Call it in each tick of maintenance.
    pub fn wake_timer_hosts(&mut self, context: &mut Context) {
        for cell in self.packed_timers.select_due_cells(&context.environment.read_clock()) {
            self.update(context, cell, |_, _| {});
        }
    }

    /// [`Replica::advance_dormancy`] must have just returned true for `cell`.
    pub fn make_replica_dormant(&mut self, context: &mut Context, cell: CellId) {
        if let Some(packed) = self.get(cell).and_then(|replica| replica.pack_dormant_state(context))
        {
            self.pack_replica(context, &packed);
        }
    }

    /// Packs the replica of `cell` if it is idle, and too many are awake. Returns true if it did.
    pub fn try_pack_replica(&mut self, context: &mut Context, cell: CellId) -> bool {
        let usual_count = context.settings.awake_replica_count;
        if self.entries.len() <= reduce_client_limit(usual_count, context.node.is_memory_exhausted)
        {
            return false;
        }
        // An election wakes thousands of followers for a moment, which must not cost a host its value.
        let has_too_many_values =
            context.node.resident_cells.len() > MAX_AWAKE_FACTOR * usual_count;
        let entry = self.entries.get(&cell);
        let entry = entry.filter(|entry| entry.value_bytes == 0 || has_too_many_values);
        let Some(packed) = entry.and_then(|entry| entry.replica.pack_idle_state(context)) else {
            return false;
        };
        self.pack_replica(context, &packed);
        true
    }

    fn pack_replica(&mut self, context: &mut Context, packed: &PackedReplica) {
        let Some(mut entry) = self.remove_entry(packed.cell) else { return };
        let header = entry.replica.record.header().clone();
        self.packed.insert_replica(&header.name, packed);
        if let Some(host) = entry.replica.get_host_mut().filter(|_| packed.is_host()) {
            self.packed_timers
                .queues
                .extend(host.take_timer_queue().map(|queue| (packed.cell, queue)));
            self.packed.max_read_round = self.packed.max_read_round.max(host.get_read_round());
            // It still hosts the cell.
            entry.is_announced = false;
        }
        entry.replica = Replica::new(ReplicaRecord::new(header), true);
        entry.report_release(context);
        entry.account_for_memory(context);
        self.has_spare_capacity = true;
    }

    /// Frees what the replicas that have been packed occupied.
    pub fn release_memory(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.has_spare_capacity) {
            self.entries.shrink_to(2 * self.entries.len());
            // A replica that has been woken again may have a second item in the queue.
            let cells = &mut context.node.resident_cells;
            cells.retain(|cell| {
                let entry = self.entries.get_mut(cell);
                entry.is_some_and(|entry| std::mem::take(&mut entry.is_in_eviction_queue))
            });
            for cell in &*cells {
                if let Some(entry) = self.entries.get_mut(cell) {
                    entry.is_in_eviction_queue = true;
                }
            }
            cells.shrink_to(2 * cells.len());
        }
    }

    /// Counts the replicas and tombstones by their memory, in units of a packed replica. Hosts with
    /// near timers, sends or errors cannot be packed, so they are what can keep too many replicas awake.
    pub fn count_stored_cells(&self, usual_awake_count: usize) -> u64 {
        let excess_count = self.entries.len().saturating_sub(MAX_AWAKE_FACTOR * usual_awake_count);
        let count = self.entries.len() + self.packed.count_replicas() + self.tombstones.len();
        let count = count + self.packed_timers.queues.len() * TIMER_QUEUE_WEIGHT;
        (count + excess_count * (AWAKE_REPLICA_WEIGHT - 1)) as u64
    }

    fn unpack_copy(&self, entry: &PackedEntry) -> ReplicaView<'_> {
        let replica = Replica::from_packed(entry.decode_name(), &entry.replica, &self.packed);
        ReplicaView::Packed(replica.into())
    }

    /// Like [`Self::get`], and includes the packed replicas that are not dormant.
    pub fn view_replica(&self, cell: CellId) -> Option<ReplicaView<'_>> {
        self.get(cell).map(ReplicaView::Awake).or_else(|| {
            let entry = self.packed.get_entry(cell).filter(|entry| !entry.replica.is_dormant())?;
            Some(self.unpack_copy(&entry))
        })
    }

    /// Iterates over all awake replicas, and over the packed ones that are selected and not dormant.
    pub fn view_replicas(
        &self,
        is_selected: impl Fn(&PackedEntry) -> bool,
    ) -> impl Iterator<Item = ReplicaView<'_>> {
        let packed = self.packed.iter();
        let packed = packed.filter(move |entry| !entry.replica.is_dormant() && is_selected(entry));
        self.iter().map(ReplicaView::Awake).chain(packed.map(|entry| self.unpack_copy(&entry)))
    }

    /// Returns the config of the record or tombstone of `cell`.
    pub fn get_config(&self, cell: CellId) -> Option<Cow<'_, Config>> {
        let awake_config = self.get(cell).map(|replica| replica.record.config());
        match awake_config.or_else(|| self.tombstones.get(&cell)) {
            Some(config) => Some(Cow::Borrowed(config)),
            None => self.packed.get_entry(cell).map(|entry| Cow::Owned(entry.replica.config)),
        }
    }

    /// Returns the promise of the replica of `cell`, unless that is dormant.
    pub fn get_promise(&self, cell: CellId) -> Option<Ballot> {
        self.get(cell).map(|replica| replica.record.header().promised).or_else(|| {
            let replica = self.packed.get_entry(cell)?.replica;
            (!replica.is_dormant()).then_some(replica.promised)
        })
    }

    pub fn list_summaries(&self) -> impl Iterator<Item = ReplicaSummary> {
        let packed = self.packed.iter().map(|entry| {
            let replica = &entry.replica;
            let ranked_members = replica.config.members.iter().copied().enumerate();
            let current_voters = ranked_members.filter(|&(rank, _)| {
                matches!(replica.role, PackedRole::Host { lagging_ranks } if !lagging_ranks.contains(rank))
            });
            ReplicaSummary {
                header: replica.create_header(entry.decode_name()),
                is_host: replica.is_host(),
                is_on_target: replica.is_on_target,
                current_voters: current_voters.map(|(_, member)| member).collect(),
                message_count: 0,
                failures: replica.is_host().then(Default::default),
            }
        });
        self.iter().map(Replica::create_summary).chain(packed)
    }
}
