//! All of a node's replicas and tombstones: their creation, polling, removal and cached values.
//!
//! # Invariant
//!
//! A node with no record of an epoch never votes in it, and never enters an epoch twice. So a
//! tombstone stays for as long as the replica ID does.

mod cell_map;
mod packing;
mod patch_bases;
mod prefetch;
mod value_cache;

use std::ops::RangeInclusive;

use bytes::Bytes;
use cell_map::CellMap;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    Ballot, CellId, CellName, Config, Epoch, LogRecord, RecordHeader, ReplicaId, Section,
    StoredCell, Timestamp, ValueId, ValueStatus,
};
pub(crate) use patch_bases::PatchBases;
pub(crate) use prefetch::{MAX_PREFETCHED_CELLS, PrefetchDepth};
use rustc_hash::FxHashMap;

use crate::batching::{CellPrefix, Subject};
use crate::cell::calendar::InitialCalendarBound;
use crate::context::Context;
use crate::host::Host;
use crate::inbound_request::InboundRequest;
use crate::message::{Message, RegisterMessage, ReplyStatus};
use crate::packing::{PackedReplica, PackedTable, PackedTimers};
use crate::proxy::RequestBatch;
use crate::query::RemovalLog;
use crate::record::ReplicaRecord;
use crate::replica::{Replica, request_snapshot, unpack_snapshot};
use crate::run_forecast::RunForecast;
use crate::subscription::Notice;

struct Entry {
    replica: Replica,
    is_ready: bool,
    scheduled_at: Option<Timestamp>,
    /// The size with which the value is counted in `resident_value_bytes`.
    value_bytes: u32,
    /// The size with which the host's answers are counted in `withheld_answer_bytes`.
    answer_bytes: u32,
    /// The size with which the host's deltas are counted in `uncommitted_delta_bytes`.
    delta_bytes: u32,
    is_in_eviction_queue: bool,
    /// How often the value has passed through the eviction queue since the last request.
    idle_pass_count: u8,
    /// True if subscribers were last told that this node hosts the cell.
    is_announced: bool,
}

impl Entry {
    fn new(replica: Replica) -> Box<Self> {
        Box::new(Self {
            is_announced: replica.get_host().is_some(),
            replica,
            is_ready: false,
            scheduled_at: None,
            value_bytes: 0,
            answer_bytes: 0,
            delta_bytes: 0,
            is_in_eviction_queue: false,
            idle_pass_count: u8::MAX,
        })
    }

    /// Returns false for a vote that commits nothing, as four of five do. It has no consequences.
    fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        epoch: Epoch,
        message: RegisterMessage,
    ) -> bool {
        let is_vote = matches!(message, RegisterMessage::Accepted { .. });
        let host = self.replica.get_host().filter(|host| is_vote && host.expects_vote(from));
        let committed = host.map(|host| host.replication.committed());
        self.replica.handle_message(context, from, epoch, message);
        let host = self.replica.get_host();
        let Some(host) = host.filter(|host| committed == Some(host.replication.committed())) else {
            return true;
        };
        self.scheduled_at.take_if(|_| host.has_no_timeouts());
        false
    }

    fn report_release(&mut self, context: &mut Context) {
        let is_hosting = self.replica.get_host().is_some_and(|host| host.event_gate.is_open());
        if std::mem::replace(&mut self.is_announced, is_hosting) && !is_hosting {
            context.node.notices.push(Notice::Released(self.replica.record.cell));
        }
    }

    fn account_for_memory(&mut self, context: &mut Context) {
        let value_bytes = self.replica.record.estimate_value_bytes();
        let total = &mut context.node.statistics.resident_value_bytes;
        *total = *total + value_bytes as u64 - u64::from(self.value_bytes);
        let answer_bytes = self.replica.get_host().map_or(0, Host::count_answer_bytes);
        context.node.withheld_answer_bytes += answer_bytes;
        context.node.withheld_answer_bytes -= self.answer_bytes as usize;
        (self.value_bytes, self.answer_bytes) = (value_bytes as u32, answer_bytes as u32);
        let delta_bytes = self.replica.get_host().map_or(0, Host::count_delta_bytes);
        context.node.uncommitted_delta_bytes += delta_bytes;
        context.node.uncommitted_delta_bytes -= self.delta_bytes as usize;
        self.delta_bytes = delta_bytes as u32;
        if value_bytes > 0 && !std::mem::replace(&mut self.is_in_eviction_queue, true) {
            let (record, cells) = (&self.replica.record, &mut context.node.resident_cells);
            // The unused pages of a value that was loaded whole are the first to go.
            match record.get_partial_value().is_some_and(|value| value[Section::State].is_paged()) {
                true => cells.push_front(record.cell),
                false => cells.push_back(record.cell),
            }
        }
    }
}

/// `get`, `iter` and `list_cells` omit the packed replicas.
#[derive(Default)]
pub(crate) struct ReplicaTable {
    entries: CellMap<Box<Entry>>,
    tombstones: FxHashMap<CellId, Config>,
    pub removals: RemovalLog,
    packed: PackedTable,
    packed_timers: PackedTimers,
    /// True if a replica has been packed since the last `release_memory`.
    has_spare_capacity: bool,
    next_fold_request_at: Timestamp,
    cache_extension: value_cache::CacheExtension,
}

impl ReplicaTable {
    pub fn new(stored: impl IntoIterator<Item = (CellId, StoredCell)>, awake_count: usize) -> Self {
        let mut table = Self::default();
        for (cell, stored_cell) in stored {
            match stored_cell {
                StoredCell::Record(header) => table.restore_record(header, awake_count),
                StoredCell::Tombstone(config) => {
                    table.tombstones.insert(cell, config);
                }
            }
        }
        table
    }

    fn insert_replica(&mut self, cell: CellId, replica: Replica) {
        self.entries.insert(cell, Entry::new(replica));
    }

    fn remove_entry(&mut self, cell: CellId) -> Option<Box<Entry>> {
        self.entries.remove(&cell)
    }

    /// Returns the promise and the accepted version of a cell with `prefix` that is promised
    /// to `proposer`.
    pub fn find_subject(&self, proposer: ReplicaId, prefix: CellPrefix) -> Option<Subject> {
        let first_cell = CellId(u64::from(prefix) << CellPrefix::BITS);
        let has_prefix = |cell: CellId| cell.0 >> CellPrefix::BITS == u64::from(prefix);
        let select_subject = |cell, config: &Config, promised: Ballot, accepted: ValueId| {
            let (epoch, round, number) = (config.epoch, promised.round, accepted.version);
            (promised.proposer == proposer).then_some(Subject { cell, epoch, round, number })
        };
        // While many replicas are packed, most followers are.
        let packed = self.packed.iter_from(first_cell).map(|entry| entry.replica);
        let mut packed = packed.take_while(|replica| has_prefix(replica.cell));
        let subject =
            packed.find_map(|PackedReplica { cell, config, promised, accepted, .. }| {
                select_subject(cell, &config, promised, accepted)
            });
        subject.or_else(|| {
            self.entries.scan_prefix(prefix).find_map(|(cell, entry)| {
                let header = entry.replica.record.header();
                select_subject(cell, &header.config, header.promised, header.accepted)
            })
        })
    }

    pub fn get(&self, cell: CellId) -> Option<&Replica> {
        self.entries.get(&cell).map(|entry| &entry.replica)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Replica> {
        self.entries.values().map(|entry| &entry.replica)
    }

    pub fn iter_range(&self, cells: RangeInclusive<CellId>) -> impl Iterator<Item = &Replica> {
        self.entries
            .keys()
            .filter(move |cell| cells.contains(cell))
            .filter_map(|&cell| self.get(cell))
    }

    pub fn list_cells(&self) -> Vec<CellId> {
        self.entries.keys().copied().collect()
    }

    pub fn list_stored_cells(
        &self,
        is_selected: impl Fn(CellId) -> bool + Copy,
    ) -> impl Iterator<Item = (CellId, StoredCell)> {
        let records = self.iter().map(|Replica { record, .. }| {
            (record.cell, StoredCell::Record(record.describe_for_recovery()))
        });
        let tombstones = self.tombstones.iter();
        let packed = self.packed.iter().filter(move |entry| is_selected(entry.replica.cell));
        let packed = packed.map(|entry| {
            let header = entry.replica.create_header(entry.decode_name());
            (entry.replica.cell, StoredCell::Record(header))
        });
        records
            .chain(packed)
            .chain(tombstones.map(|(&cell, config)| (cell, StoredCell::Tombstone(config.clone()))))
            .filter(move |(cell, _)| is_selected(*cell))
    }

    /// True if no new cell fits.
    pub fn is_full(&self, context: &Context) -> bool {
        !self.has_capacity(context, 0)
    }

    /// Repair has a further quarter of the capacity, because it protects existing data.
    fn has_capacity(&self, context: &Context, epoch: Epoch) -> bool {
        let is_repair = !Config { epoch, ..Config::default() }.is_initial();
        context.node.memory.max_replica_count.is_none_or(|limit| {
            self.count_stored_cells(context.settings.awake_replica_count)
                < limit + if is_repair { limit / 4 } else { 0 }
        })
    }

    pub fn count_tombstones(&self) -> usize {
        self.tombstones.len()
    }

    /// Runs `update` on the replica of `cell`, if there is one, and arranges for the consequences.
    pub fn update(
        &mut self,
        context: &mut Context,
        cell: CellId,
        update: impl FnOnce(&mut Replica, &mut Context),
    ) {
        self.wake_replica(cell);
        let Some(entry) = self.entries.get_mut(&cell) else { return };
        update(&mut entry.replica, context);
        let tombstone = entry.replica.get_tombstone().cloned();
        if tombstone.is_some() {
            // This redirects the requests that arrived in the same batch.
            entry.replica.poll(context);
            entry.replica.record.evict_value();
        }
        entry.report_release(context);
        entry.account_for_memory(context);
        if let Some(config) = tombstone {
            self.removals.record_removal(context.now, entry.replica.record.header());
            self.remove_entry(cell);
            context
                .environment
                .append_record(LogRecord::Tombstone { cell, config: config.clone() });
            if !is_mutation_active("delete_tombstone") {
                self.tombstones.insert(cell, config);
            }
        } else if entry.replica.needs_poll() && !std::mem::replace(&mut entry.is_ready, true) {
            let class = entry.replica.get_work_class(context);
            context.node.scheduler.push_ready_cell(context.now, class, cell);
        }
    }

    /// Marks the cells whose poll time has come as ready.
    pub fn wake_due_cells(&mut self, context: &mut Context) {
        while let Some((time, cell)) = context.node.cell_schedule.pop_due(context.now) {
            let entry = self.entries.get_mut(&cell);
            if entry.is_some_and(|entry| {
                entry.scheduled_at.take_if(|scheduled_at| *scheduled_at == time).is_some()
            }) {
                self.update(context, cell, |_, _| {});
            }
        }
    }

    pub fn forecast_runs(
        &mut self,
        context: &mut Context,
        cell: CellId,
        forecast: &mut RunForecast,
    ) {
        if let Some(entry) = self.entries.get_mut(&cell) {
            entry.replica.forecast_runs(context, forecast);
        }
    }

    pub fn poll_cell(&mut self, context: &mut Context, cell: CellId) {
        let Some(entry) = self.entries.get_mut(&cell) else { return };
        entry.is_ready = false;
        let poll_time = entry.replica.poll(context);
        entry.scheduled_at.take_if(|_| poll_time.is_none() && entry.replica.get_host().is_some());
        if let Some(time) = poll_time
            && entry.scheduled_at.is_none_or(|scheduled_at| time < scheduled_at)
        {
            entry.scheduled_at = Some(time);
            context.node.cell_schedule.insert(time, cell);
        }
        entry.report_release(context);
        entry.account_for_memory(context);
    }

    pub fn handle_request(&mut self, context: &mut Context, inbound: InboundRequest) {
        self.handle_requests(context, inbound.forwarded.request.cell.id(), [inbound].into_iter());
    }

    fn handle_requests(
        &mut self,
        context: &mut Context,
        cell: CellId,
        inbound_requests: impl Iterator<Item = InboundRequest>,
    ) {
        self.wake_replica(cell);
        self.prefetch_cells([cell], PrefetchDepth::Host);
        let Some(entry) = self.entries.get_mut(&cell) else {
            let status = match self.tombstones.get(&cell) {
                None if self.is_full(context) => ReplyStatus::Full,
                config => ReplyStatus::NotReplica(config.cloned()),
            };
            return inbound_requests.for_each(|inbound| inbound.reply(context, status.clone()));
        };
        entry.idle_pass_count = 0;
        self.update(context, cell, |replica, context| {
            inbound_requests.for_each(|inbound| replica.handle_request(context, inbound))
        });
    }

    pub fn handle_request_batch(
        &mut self,
        context: &mut Context,
        proxy: ReplicaId,
        batch: &RequestBatch,
    ) {
        let (cell, now) = (batch.cell, context.now);
        let inbound_requests = batch.requests.decode_requests().map(|forwarded| {
            let mut inbound = InboundRequest::new(proxy, forwarded, now);
            inbound.is_admitted = true;
            inbound
        });
        self.handle_requests(context, cell, inbound_requests);
        let host = self.entries.get_mut(&cell).and_then(|entry| entry.replica.get_host_mut());
        if let Some(indexes) = host.and_then(|host| host.fan_in.detect_loss(proxy, &batch.indexes))
        {
            context.send(proxy, Message::RequestsLost { cell, indexes });
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        cell: CellId,
        epoch: Epoch,
        message: RegisterMessage,
    ) {
        context.node.balancer.record_register_message();
        if !context.environment.is_disk_healthy() {
            // The poll makes a host resign. It may have just lost its own vote, which nothing resends.
            self.update(context, cell, |_, _| {});
            // This node answers pings, so a voter would otherwise wait for the timeout of its query.
            if matches!(message, RegisterMessage::QueryClaim) {
                let body = RegisterMessage::Claim { is_claimed: false };
                context.send(from, Message::Register { cell, epoch, body });
            }
            return;
        }
        let Some(message) = self.packed.try_follow_host(context, from, (cell, epoch), message)
        else {
            return;
        };
        self.wake_replica(cell);
        if let Some(entry) = self.entries.get_mut(&cell) {
            if entry.handle_message(context, from, epoch, message) {
                self.update(context, cell, |_, _| {});
            }
            return;
        }
        let tombstone = self.tombstones.get(&cell).filter(|config| config.epoch >= epoch);
        match (message, tombstone) {
            (RegisterMessage::Offer { .. } | RegisterMessage::Snapshot(_), None)
                if !self.has_capacity(context, epoch) => {}
            (RegisterMessage::Offer { is_urgent, .. }, None) => {
                request_snapshot(context, from, cell, epoch, &[], is_urgent)
            }
            (RegisterMessage::Snapshot(snapshot), None) => {
                if let Some((header, value)) = unpack_snapshot(context, from, *snapshot, &[])
                    && self.install_record(context, header, value)
                {
                    self.update(context, cell, |replica, context| {
                        replica.record.send_after_sync(context, from, RegisterMessage::Installed);
                    });
                }
            }
            (message, tombstone) if message.is_request() => {
                let body = tombstone.map_or(RegisterMessage::NoRecord, |config| {
                    RegisterMessage::Moved(Box::new(config.clone()))
                });
                context.send(from, Message::Register { cell, epoch, body });
            }
            _ => {}
        }
    }

    /// Installs the initial value of a cell's first epoch.
    pub fn create_cell(
        &mut self,
        context: &mut Context,
        name: CellName,
        config: Config,
        calendar_bound: Option<InitialCalendarBound>,
    ) {
        let (cell, value) =
            (name.id(), calendar_bound.map(InitialCalendarBound::create_value).unwrap_or_default());
        let accepted = ValueId { ballot: Ballot::ZERO, version: config.epoch };
        let header = RecordHeader {
            name,
            config,
            promised: Ballot::ZERO,
            accepted,
            status: ValueStatus::Idle,
        };
        if header.config.is_initial()
            && (header.name.is_directory() || !self.is_full(context))
            && self.install_record(context, header, value.encode())
        {
            self.update(context, cell, |replica, context| {
                replica.record.set_resident_value(value);
                replica.activate_if_first(context);
            });
        }
    }

    /// Enters the epoch of `header`. Returns false if this node may not, or has done so before.
    pub fn install_record(
        &mut self,
        context: &mut Context,
        header: RecordHeader,
        value: Bytes,
    ) -> bool {
        let cell = header.name.id();
        self.wake_replica(cell);
        if !context.environment.is_disk_healthy()
            || !header.config.contains(context.local_replica())
            || self.get_config(cell).is_some_and(|config| config.epoch >= header.config.epoch)
        {
            return false;
        }
        if self.entries.contains_key(&cell) {
            self.update(context, cell, |replica, context| {
                replica.install_record(context, header, value)
            });
        } else {
            self.tombstones.remove(&cell);
            self.insert_replica(
                cell,
                Replica::new(ReplicaRecord::store(context, header, value), false),
            );
        }
        true
    }
}
