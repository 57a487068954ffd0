//! Reads and writes the entries of a cell's value for one [`super::Transaction`].
//!
//! [`EventStore`], [`TimerTable`] and [`Outbox`] each borrow the editor, and own the meaning of their
//! sections. None of them can reach the deduplication entries, or start a handler.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::version::next;
use cellswarm_types::{
    Cause, CellName, ClockReading, DeltaBuilder, ErrorSource, RangeWrite, RecordHeader, Section,
    SwarmTime, UnixTime, Value, Version,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::backup_snapshot::SnapshotState;
use super::{EventStore, MetadataKey, NodeView, Outbox, TimerTable, get_metadata};
use crate::subscription::Segment;

/// A cell's value during one transaction, with the clocks and versions of that transaction.
pub(crate) struct CellEditor<'a> {
    pub(super) header: &'a RecordHeader,
    pub(super) name: &'a CellName,
    pub(super) value: &'a mut Value,
    pub(super) changes: &'a mut DeltaBuilder,
    pub(super) base_version: Version,
    pub(super) new_version: Version,
    pub(super) time: SwarmTime,
    pub clock: ClockReading,
    /// The host's own calendar time, or `None` while the cell knows a later epoch than the host.
    pub(super) host_unix_ms: Option<UnixTime>,
    pub(super) node: NodeView<'a>,
    pub(super) snapshot_state: SnapshotState,
    /// The failures of this transaction, indexed by [`ErrorSource`].
    pub error_counts: [u64; ErrorSource::ALL.len()],
    pub(super) is_changed: bool,
    /// The cause of the events, sends and timers that the transaction adds.
    pub(super) cause: Option<Arc<Cause>>,
    /// The events and log lines that the transaction has added.
    pub(super) segments: Vec<Segment>,
}

impl<'a> CellEditor<'a> {
    /// The caller must call [`Self::apply_calendar_bound`] next.
    pub(super) fn new(
        header: &'a RecordHeader,
        value: &'a mut Value,
        changes: &'a mut DeltaBuilder,
        version: Version,
        clock: ClockReading,
        node: NodeView<'a>,
    ) -> Self {
        Self {
            header,
            name: &header.name,
            time: clock.swarm_time.max(get_metadata(value, MetadataKey::Time)),
            snapshot_state: get_metadata(value, MetadataKey::SnapshotState),
            value,
            changes,
            base_version: version,
            new_version: version + 1,
            host_unix_ms: Some(clock.calendar.unix_ms),
            clock,
            node,
            error_counts: Default::default(),
            is_changed: false,
            cause: None,
            segments: Vec::new(),
        }
    }

    pub fn events(&mut self) -> EventStore<'_, 'a> {
        EventStore { cell: self }
    }

    pub fn timers(&mut self) -> TimerTable<'_, 'a> {
        TimerTable { cell: self }
    }

    pub fn outbox(&mut self) -> Outbox<'_, 'a> {
        Outbox { cell: self }
    }

    /// The cell's version after this transaction.
    pub fn version(&self) -> Version {
        if self.is_changed { self.new_version } else { self.base_version }
    }

    /// The swarm time, raised to the latest that the cell has observed.
    pub fn time(&self) -> SwarmTime {
        self.time
    }

    pub(super) fn set(&mut self, section: Section, key: &[u8], entry: Option<Bytes>) {
        if self.snapshot_state == SnapshotState::Logging {
            self.log_change(section, key, entry.as_deref());
        }
        self.changes.set(self.value, section, key, entry);
        self.is_changed = true;
    }

    pub(super) fn write_range(&mut self, write: &RangeWrite) {
        if self.snapshot_state == SnapshotState::Logging {
            let mut entry = self.value[Section::State].get(&write.key).unwrap_or_default().to_vec();
            write.apply_to_value(&mut entry);
            return self.set(Section::State, &write.key, Some(entry.into()));
        }
        self.changes.write_range(self.value, write);
        self.is_changed = true;
    }

    pub(super) fn put_encoded(&mut self, section: Section, key: &[u8], entry: &impl Serialize) {
        self.set(section, key, Some(encode(entry).into()));
    }

    pub(super) fn clear_section(&mut self, section: Section) {
        for (key, _) in self.value[section].clone().iter() {
            self.set(section, key, None);
        }
    }

    pub(super) fn get_metadata<T: DeserializeOwned + Default>(&self, key: MetadataKey) -> T {
        get_metadata(self.value, key)
    }

    pub(super) fn set_metadata<T: DeserializeOwned + Serialize + Default + PartialEq>(
        &mut self,
        key: MetadataKey,
        entry: T,
    ) {
        if self.get_metadata::<T>(key) != entry {
            match next::get_entry_prefix(self.node.cluster_version) {
                Some(prefix) => self.put_encoded(Section::Metadata, &[key as u8], &(prefix, entry)),
                None => self.put_encoded(Section::Metadata, &[key as u8], &entry),
            }
        }
    }
}
