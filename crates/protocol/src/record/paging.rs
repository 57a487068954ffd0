//! Reads the evicted pages of a record's resident value.

use std::time::Duration;

use cellswarm_types::codec::DecodeError;
use cellswarm_types::prefetch::Prefetch;
use cellswarm_types::{KeyRange, PageRead, Section, StoredBase, Timestamp, Value};

use super::{DeferredMessage, ReplicaRecord, ValueSlot};
use crate::context::Context;

struct PendingRead {
    read_id: u64,
    read: PageRead,
    messages: Vec<DeferredMessage>,
}

pub(super) struct ResidentValue {
    pub value: Value,
    pending_read: Option<Box<PendingRead>>,
    /// When the base was last replaced, or its replacement requested.
    base_time: Option<Timestamp>,
}

impl ResidentValue {
    pub fn new(value: Value) -> Box<Self> {
        Box::new(Self { value, pending_read: None, base_time: None })
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>() - size_of::<Value>() + self.value.estimate_memory_bytes()
    }

    pub fn get_deferred_messages(&mut self) -> Option<&mut Vec<DeferredMessage>> {
        self.pending_read.as_mut().map(|pending| &mut pending.messages)
    }
}

impl Prefetch for ResidentValue {
    fn prefetch_level(&self, depth: usize) {
        self.value.prefetch_level(depth);
    }
}

impl Prefetch for ReplicaRecord {
    fn prefetch_level(&self, depth: usize) {
        if let ValueSlot::Resident(resident) = &self.value {
            resident.prefetch_level(depth);
        }
    }
}

impl ReplicaRecord {
    pub fn is_reading_pages(&self) -> bool {
        matches!(&self.value, ValueSlot::Resident(resident) if resident.pending_read.is_some())
    }

    /// True if the value is resident, and a page with one of `keys` is not.
    pub fn lacks_pages(&self, keys: &KeyRange) -> bool {
        self.get_partial_value()
            .is_some_and(|value| value[Section::State].plan_read(keys).is_some())
    }

    /// Starts to read the evicted pages with `keys`, unless another read is in progress.
    pub fn request_pages(&mut self, context: &mut Context, keys: &KeyRange) {
        let cell = self.cell;
        if let Some(resident @ ResidentValue { pending_read: None, .. }) = self.get_resident_value()
            && let Some(read) = resident.value[Section::State].plan_read(keys)
        {
            let read_id = context.allocate_id();
            context.environment.request_pages(read_id, read);
            context.node.scheduler.value_loads.record_load();
            context.node.scheduler.value_loads.record_page_read(read_id, cell);
            context.node.statistics.page_reads_total += 1;
            let pending = PendingRead { read_id, read, messages: Vec::new() };
            resident.pending_read = Some(pending.into());
        }
    }

    /// Returns the messages that waited for the read. An error means that the base cannot supply the pages.
    pub fn finish_page_read(
        &mut self,
        read_id: u64,
        bytes: Option<&[u8]>,
    ) -> (Vec<DeferredMessage>, Result<(), DecodeError>) {
        if let Some(ResidentValue { value, pending_read, .. }) = self.get_resident_value()
            && let Some(pending) = pending_read.take_if(|pending| pending.read_id == read_id)
        {
            return (pending.messages, value[Section::State].restore_pages(pending.read, bytes));
        }
        (Vec::new(), Ok(()))
    }

    pub fn change_base(&mut self, now: Timestamp, base: &StoredBase) {
        let version = self.header.accepted.version;
        // The operations of system cells read many keys at once.
        if !self.header.name.is_system()
            && let Some(resident) = self.get_resident_value()
        {
            resident.value[Section::State].change_base(base, version);
            resident.base_time = Some(now);
        }
    }

    /// Returns the memory that a fold would free, and for how long it has accumulated at least.
    pub fn measure_unfolded_changes(&mut self, now: Timestamp) -> Option<(usize, Duration)> {
        let resident = self.get_resident_value()?;
        let byte_count = resident.value[Section::State].count_unfolded_bytes();
        (byte_count > 0).then(|| (byte_count, now - *resident.base_time.get_or_insert(now)))
    }

    pub fn request_fold(&mut self, context: &mut Context) {
        context.environment.request_fold(self.cell);
        if let Some(resident) = self.get_resident_value() {
            resident.base_time = Some(context.now);
        }
    }
}
