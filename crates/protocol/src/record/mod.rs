//! One stored register: its header, which is always in memory, and its value, which may be on disk.
//!
//! # Invariant
//!
//! The header changes only together with a log record. A resident value equals the stored one,
//! except for a host's changes that it has not proposed yet. Only a caller that asks for a partial
//! value gets one with evicted pages.

mod paging;

use bytes::Bytes;
use cellswarm_types::{
    Ballot, CellId, Config, Epoch, KeyRange, LastValidValue, LoadedValue, LogPosition, LogRecord,
    RecordHeader, RecordUpdate, ReplicaId, UnverifiedValue, Value, ValueId, ValueStatus, WorkClass,
};
use paging::ResidentValue;

use crate::context::Context;
use crate::message::{Message, RegisterMessage};

const MAX_DEFERRED_MESSAGES: usize = 8;
/// A busy cell's value is stored anew after its size in deltas, and at least after this many bytes.
/// That bounds the deltas that a fold applies, and a checkpoint omits the earlier ones.
const MIN_REWRITE_DELTA_BYTES: usize = 1 << 20;

/// A message that needs the value, with its sender and epoch.
pub(crate) type DeferredMessage = (ReplicaId, Epoch, RegisterMessage);

struct PendingLoad {
    load_id: u64,
    /// The value that was requested.
    value_id: ValueId,
    /// The deltas that were appended after the load was requested.
    later_deltas: Vec<u8>,
    messages: Vec<DeferredMessage>,
}

#[derive(Default)]
enum ValueSlot {
    #[default]
    OnDisk,
    Loading(Box<PendingLoad>),
    Resident(Box<ResidentValue>),
    /// A follower applies each delta of a busy cell, so that a takeover need not fold the log.
    Standby(Box<UnverifiedValue>),
    /// The stored deltas fail to apply, or fail their checksum.
    Damaged(Box<LastValidValue>),
}

pub(crate) struct ReplicaRecord {
    pub cell: CellId,
    header: RecordHeader,
    value: ValueSlot,
    last_position: LogPosition,
    /// The length of the deltas that this boot has appended since it last stored the value.
    delta_bytes: usize,
}

impl ReplicaRecord {
    /// Wraps a header that is already on disk.
    pub fn new(header: RecordHeader) -> Self {
        Self {
            cell: header.name.id(),
            header,
            value: ValueSlot::OnDisk,
            last_position: 0,
            delta_bytes: 0,
        }
    }

    /// Appends a record that replaces whatever is stored for the cell.
    pub fn store(context: &mut Context, header: RecordHeader, value: Bytes) -> Self {
        let record = LogRecord::Replace { header: Box::new(header.clone()), value };
        Self { last_position: context.environment.append_record(record), ..Self::new(header) }
    }

    /// Delays this record's votes until `position` is synced.
    pub fn await_position(&mut self, position: LogPosition) {
        self.last_position = self.last_position.max(position);
    }

    pub fn header(&self) -> &RecordHeader {
        &self.header
    }

    pub fn config(&self) -> &Config {
        &self.header.config
    }

    /// Returns the next config if the accepted value is a seal.
    pub fn get_next_config(&self) -> Option<&Config> {
        match &self.header.status {
            ValueStatus::Sealed { next, .. } => Some(next),
            _ => None,
        }
    }

    pub fn append_update(&mut self, context: &mut Context, update: RecordUpdate) {
        self.header.apply_update(&update);
        if let RecordUpdate::Accept { delta, .. } = &update {
            self.delta_bytes = self.delta_bytes.saturating_add(delta.len());
        }
        self.last_position =
            context.environment.append_record(LogRecord::Update { cell: self.cell, update });
    }

    /// Accounts for another node's `delta`, which is applied in memory only if `is_standby`.
    pub fn follow_delta(&mut self, delta: &[u8], is_standby: bool) {
        if let Some(value) = self.get_partial_value_mut()
            && !delta.is_empty()
        {
            self.value = match is_standby && value.is_complete() {
                true => ValueSlot::Standby(Box::new(UnverifiedValue::new(std::mem::take(value)))),
                false => ValueSlot::OnDisk,
            };
        }
        if let ValueSlot::Loading(load) = &mut self.value {
            load.later_deltas.extend_from_slice(delta);
        } else if let ValueSlot::Standby(value) = &mut self.value
            && value.apply_delta(delta).is_err()
        {
            self.value = ValueSlot::OnDisk;
        }
    }

    pub fn estimate_value_bytes(&self) -> usize {
        match &self.value {
            ValueSlot::Standby(value) => value.estimate_memory_bytes(),
            ValueSlot::Resident(resident) => resident.estimate_memory_bytes(),
            _ => 0,
        }
    }

    /// Pages of the state may be evicted.
    pub fn get_partial_value(&self) -> Option<&Value> {
        if let ValueSlot::Resident(resident) = &self.value { Some(&resident.value) } else { None }
    }

    pub fn get_partial_value_mut(&mut self) -> Option<&mut Value> {
        self.get_resident_value().map(|resident| &mut resident.value)
    }

    fn get_resident_value(&mut self) -> Option<&mut ResidentValue> {
        if let ValueSlot::Resident(resident) = &mut self.value { Some(resident) } else { None }
    }

    /// Returns the header and the whole value, or starts to load what is missing and returns `None`.
    pub fn load_value(&mut self, context: &mut Context) -> Option<(&RecordHeader, &mut Value)> {
        self.load_partial_value(context)?;
        self.request_pages(context, &KeyRange::ALL);
        self.load_partial_value(context).filter(|(_, value)| value.is_complete())
    }

    /// Like [`Self::load_value`], but pages of the state may be evicted. Its counts are still exact.
    pub fn load_partial_value(
        &mut self,
        context: &mut Context,
    ) -> Option<(&RecordHeader, &mut Value)> {
        self.value = match std::mem::take(&mut self.value) {
            // After a wrong checksum, the load finds the last valid value.
            ValueSlot::Standby(value) => value
                .verify_checksum()
                .map_or(ValueSlot::OnDisk, |value| ValueSlot::Resident(ResidentValue::new(value))),
            slot => slot,
        };
        if matches!(self.value, ValueSlot::OnDisk) {
            let load_id = context.allocate_id();
            context.environment.request_value(self.cell, load_id);
            context.node.scheduler.value_loads.record_load();
            context.node.statistics.value_loads_total += 1;
            let load = PendingLoad {
                load_id,
                value_id: self.header.accepted,
                later_deltas: Vec::new(),
                messages: Vec::new(),
            };
            self.value = ValueSlot::Loading(Box::new(load));
        }
        match &mut self.value {
            ValueSlot::Resident(resident) => Some((&self.header, &mut resident.value)),
            _ => None,
        }
    }

    /// Starts to load the value of a cell that this node is about to host, or waits for its turn.
    pub fn start_takeover_load(&mut self, context: &mut Context) {
        let loads = &mut context.node.scheduler.value_loads;
        if self.is_on_disk() && loads.try_start_load(context.now, self.cell, WorkClass::Recovery) {
            self.load_partial_value(context);
        }
    }

    /// Keeps `message`, in place of any earlier one from its sender, until the current load ends.
    pub fn defer_message(&mut self, message: DeferredMessage) {
        let messages = match &mut self.value {
            ValueSlot::Loading(load) => Some(&mut load.messages),
            ValueSlot::Resident(resident) => resident.get_deferred_messages(),
            _ => None,
        };
        if let Some(messages) = messages {
            messages.retain(|(sender, ..)| *sender != message.0);
            messages.truncate(MAX_DEFERRED_MESSAGES - 1);
            messages.push(message);
        }
    }

    /// Returns the messages that waited for the value, or `None` if the load is obsolete.
    pub fn finish_load(
        &mut self,
        load_id: u64,
        value: LoadedValue,
    ) -> Option<Vec<DeferredMessage>> {
        let ValueSlot::Loading(load) = &mut self.value else { return None };
        if load.load_id != load_id {
            return None;
        }
        let messages = std::mem::take(&mut load.messages);
        self.value = match value {
            Ok(loaded) => {
                let mut value = loaded.clone();
                match value.apply_delta(&load.later_deltas) {
                    Ok(()) => ValueSlot::Resident(ResidentValue::new(value)),
                    Err(_) => ValueSlot::Damaged(Box::new(LastValidValue {
                        id: load.value_id,
                        value: loaded,
                    })),
                }
            }
            Err(last_valid) => ValueSlot::Damaged(last_valid),
        };
        Some(messages)
    }

    /// True if the log has everything, so that `ReplicaRecord::new` could replace this record.
    pub fn is_persisted(&self, context: &Context) -> bool {
        self.last_position <= context.node.synced_position
            && matches!(self.value, ValueSlot::OnDisk | ValueSlot::Resident(_))
            && !self.is_reading_pages()
    }

    /// True if [`Self::load_partial_value`] would start a load.
    pub fn is_on_disk(&self) -> bool {
        matches!(self.value, ValueSlot::OnDisk)
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self.value, ValueSlot::Damaged(_))
    }

    /// Returns `None` unless the value is damaged.
    pub fn get_last_valid_value(&self) -> Option<&LastValidValue> {
        if let ValueSlot::Damaged(last_valid) = &self.value { Some(last_valid) } else { None }
    }

    /// True if storing the value from memory costs much less than a checkpoint's fold of its deltas.
    pub fn is_rewrite_due(&self) -> bool {
        self.delta_bytes >= MIN_REWRITE_DELTA_BYTES
            && self.get_partial_value().is_none_or(Value::is_complete)
            && (1..=self.delta_bytes).contains(&self.estimate_value_bytes())
    }

    /// Replaces the stored value by the resident one, which must have no unproposed changes.
    pub fn store_resident_value(&mut self, context: &mut Context) {
        if let Some(value) = self.get_partial_value().filter(|value| value.is_complete()) {
            self.last_position =
                Self::store(context, self.header.clone(), value.encode()).last_position;
            self.delta_bytes = 0;
        }
    }

    /// Returns the header as `recover` must see it: a damaged record has no vote and an older value.
    pub fn describe_for_recovery(&self) -> RecordHeader {
        let header = self.header.clone();
        if let Some(last_valid) = self.get_last_valid_value() {
            return RecordHeader { promised: Ballot::FROZEN, accepted: last_valid.id, ..header };
        }
        header
    }

    /// `value` must equal the stored value.
    pub fn set_resident_value(&mut self, value: Value) {
        self.value = ValueSlot::Resident(ResidentValue::new(value));
    }

    pub fn evict_value(&mut self) {
        if matches!(self.value, ValueSlot::Resident(_) | ValueSlot::Standby(_)) {
            self.value = ValueSlot::OnDisk;
        }
    }

    pub fn send(&self, context: &mut Context, peer: ReplicaId, body: RegisterMessage) {
        context.send(peer, self.wrap_message(body));
    }

    /// Sends `body` once every change of this record so far is synced.
    pub fn send_after_sync(&self, context: &mut Context, peer: ReplicaId, body: RegisterMessage) {
        context.send_after_sync(self.last_position, peer, self.wrap_message(body));
    }

    /// Sends `body` to each member, the local one too, that is not in `excluded`.
    pub fn broadcast(&self, context: &mut Context, excluded: VoteSet, body: &RegisterMessage) {
        for (rank, &member) in self.config().members.iter().enumerate() {
            if !excluded.contains(rank) {
                self.send(context, member, body.clone());
            }
        }
    }

    fn wrap_message(&self, body: RegisterMessage) -> Message {
        Message::Register { cell: self.cell, epoch: self.config().epoch, body }
    }
}

/// A set of ranks in a config.
#[derive(Clone, Copy, Default)]
pub(crate) struct VoteSet(pub u32);

impl VoteSet {
    pub fn insert(&mut self, rank: usize) {
        self.0 |= 1 << rank;
    }

    pub fn contains(self, rank: usize) -> bool {
        self.0 >> rank & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}

/// Returns the highest value that at least `quorum_size` of `values` reach.
pub(crate) fn get_quorum_value<T: Copy + Ord>(
    values: impl Iterator<Item = T>,
    quorum_size: usize,
) -> T {
    let mut values: smallvec::SmallVec<[T; 7]> = values.collect();
    values.sort_unstable();
    values[values.len() - quorum_size]
}
