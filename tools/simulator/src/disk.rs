//! Drives a production [`Store`] in simulated time, as the storage crate's threads do in a node.

use std::time::Duration;

use cellswarm_runtime::StateFile;
use cellswarm_storage::{
    Command, FileSystem, MemoryFileSystem, StorageEvent, StorageResult, Store,
};
use cellswarm_types::{LogPosition, Timestamp};

use crate::node::{BoardFault, Input};
use crate::random::Random;

/// The interval of recording the synced position, of scrubbing, and of attempts to resume.
const PERIODIC_INTERVAL: Duration = Duration::from_secs(1);
const MAINTENANCE_STEPS_PER_OPERATION: usize = 4;
/// Lets the scrub find damage within a liveness phase.
const SCRUB_STEPS_ON_DAMAGED_DISK: usize = 32;

#[derive(Clone, Copy, Debug)]
pub enum Corruption {
    BitFlip,
    Truncation,
    Deletion,
}

impl Corruption {
    pub const ALL: [Self; 3] = [Self::BitFlip, Self::Truncation, Self::Deletion];

    /// Damages one random file whose name contains `name_pattern`.
    pub(crate) fn damage_file(
        self,
        file_system: &MemoryFileSystem,
        name_pattern: &str,
        random: &mut Random,
    ) {
        let mut names = file_system.list_files().expect("listing cannot fail in memory");
        names.retain(|name| name.contains(name_pattern));
        let name = random.draw_element(&names);
        tracing::info!(name, corruption = ?self, "damaging a file");
        let damage_content = |content: &mut Vec<u8>| {
            let offset = random.draw_index(content.len().max(1));
            match (self, content.get_mut(offset)) {
                (Self::BitFlip, Some(byte)) => *byte ^= 1 << random.draw_index(8),
                _ => content.truncate(offset),
            }
        };
        match self {
            Self::Deletion => file_system.delete_file(&name),
            _ => file_system.corrupt_file(&name, damage_content).expect("the file was just listed"),
        }
    }
}

pub(crate) struct DiskDriver {
    pub store: Store,
    pub commands: Vec<Command>,
    pub file_writes: Vec<(StateFile, Vec<u8>)>,
    max_latency: Duration,
    /// The end of the write and sync in progress. Later commands wait for it.
    operation_end: Option<Timestamp>,
    next_periodic_time: Timestamp,
    has_failed: bool,
    /// False if only a wrong delta could damage a value.
    pub may_have_damaged_values: bool,
}

impl DiskDriver {
    pub fn new(now: Timestamp, store: Store, max_latency: Duration) -> Self {
        Self {
            store,
            commands: Vec::new(),
            file_writes: Vec::new(),
            max_latency,
            operation_end: None,
            next_periodic_time: now + PERIODIC_INTERVAL,
            has_failed: false,
            may_have_damaged_values: false,
        }
    }

    pub fn get_next_time(&self) -> Timestamp {
        self.operation_end.unwrap_or(self.next_periodic_time)
    }

    /// Performs the I/O that completes at `now`, and returns its results.
    pub fn finish_operation(&mut self, now: Timestamp) -> Vec<Input> {
        let mut inputs = Vec::new();
        if now < self.get_next_time() {
            return inputs;
        }
        self.operation_end = None;
        for (file, content) in self.file_writes.drain(..) {
            let result = file.write_content(&self.store.get_named_files(), &content);
            inputs.push(Input::FileWritten(file, result));
        }
        if let Err(error) = self.write_store(now, &mut inputs) {
            self.has_failed = true;
            inputs.push(Input::Storage(StorageEvent::Failed(error)));
        }
        inputs
    }

    /// Passes the queued commands to an idle store. Returns the results of loads, with their times.
    pub fn start_operation(
        &mut self,
        now: Timestamp,
        fault: &BoardFault,
        random: &mut Random,
    ) -> Vec<(Timestamp, Input)> {
        let mut loads = Vec::new();
        if self.operation_end.is_some() || self.has_failed {
            return loads;
        }
        for command in self.commands.drain(..) {
            let event = match command {
                Command::Append(record) => {
                    self.store.append_record(&record);
                    continue;
                }
                Command::RequestFold { cell } => {
                    self.store.request_fold(cell);
                    continue;
                }
                Command::ReadPages { read_id, read } => {
                    StorageEvent::PagesRead { read_id, bytes: self.store.read_pages(read) }
                }
                Command::LoadPatchBase { cell, load_id } => {
                    self.store.load_patch_base(cell).map_or_else(StorageEvent::Failed, |value| {
                        StorageEvent::Loaded { cell, load_id, value }
                    })
                }
                Command::Load { cell, load_id } => self
                    .store
                    .load_last_valid_value(cell)
                    .map_or_else(StorageEvent::Failed, |value| {
                        let is_expected = value.is_ok() || self.may_have_damaged_values;
                        assert!(is_expected, "divergence: {cell} fails its checksum");
                        StorageEvent::Loaded { cell, load_id, value }
                    }),
            };
            loads.push((now + random.draw_duration(self.max_latency / 2), Input::Storage(event)));
        }
        self.assert_no_divergence();
        if self.store.get_unsynced_bytes() > 0
            || !self.file_writes.is_empty()
            || self.store.needs_maintenance()
        {
            let end_time = now + random.draw_duration(self.max_latency);
            self.operation_end = Some(fault.delay_sync(end_time, random));
        }
        loads
    }

    /// Performs the pending writes of a process that is ending, until the file system refuses one.
    pub fn interrupt_operation(mut self) {
        self.finish_operation(self.get_next_time());
    }

    fn write_store(&mut self, now: Timestamp, inputs: &mut Vec<Input>) -> StorageResult<()> {
        let create_sync_input = |position: LogPosition| {
            Input::Storage(StorageEvent::Synced { position, duration: Duration::ZERO })
        };
        let is_periodic_work_due = now >= self.next_periodic_time;
        if is_periodic_work_due {
            self.next_periodic_time = now + PERIODIC_INTERVAL;
        }
        if self.has_failed {
            let position = self.store.resume()?;
            self.has_failed = false;
            inputs.extend([Input::Storage(StorageEvent::Resumed), create_sync_input(position)]);
        } else if self.store.get_unsynced_bytes() > 0 {
            inputs.push(create_sync_input(self.store.sync_log()?));
        }
        for _ in 0..MAINTENANCE_STEPS_PER_OPERATION {
            if self.store.needs_maintenance() {
                let events = self.store.run_maintenance_step()?;
                self.report_events(events, inputs);
            }
        }
        if is_periodic_work_due {
            self.store.record_synced_position()?;
            for _ in 0..if self.may_have_damaged_values { SCRUB_STEPS_ON_DAMAGED_DISK } else { 1 } {
                self.store.run_scrub_step()?;
            }
        }
        Ok(())
    }

    /// Damage to a file can only lose operations, so this holds on a damaged disk too.
    fn assert_no_divergence(&self) {
        let divergence_count = self.store.get_statistics().divergence_count;
        assert_eq!(divergence_count, 0, "divergence: intact deltas fail their value checksum");
    }

    fn report_events(&self, events: Vec<StorageEvent>, inputs: &mut Vec<Input>) {
        self.assert_no_divergence();
        for event in events {
            if let StorageEvent::ValueDamaged { cell } = event {
                assert!(self.may_have_damaged_values, "divergence: {cell} fails its checksum");
            }
            inputs.push(Input::Storage(event));
        }
    }
}
