//! Appends records to the log and commits them in groups.
//!
//! # Invariants
//!
//! - Each commit starts on a page boundary. A page with synced records is never written again
//!   while they are needed, so a power loss cannot tear it.
//! - Unsynced entries stay in memory until a sync succeeds. After a failure they are written again,
//!   because the kernel may have discarded them.
//! - A log file is reused only when no manifest copy lists a segment in it.

use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, LogPosition, LogRecord};

use crate::atomic_file::TEMPORARY_SUFFIX;
use crate::entry::HEADER_BYTES;
use crate::memtable::Memtable;
use crate::operation::{Operation, encode_cell};
use crate::parity::LogParity;
use crate::reader::Chain;
use crate::segment::{LogFiles, Segment};
use crate::shared::Shared;
use crate::{StorageError, StorageResult};

/// Each boot adds a segment. This many start a checkpoint, which bounds the manifest's length.
const MAX_SEGMENT_COUNT: usize = 16;
/// While a checkpoint runs, the active file and its memtable may grow to this fill.
const MAX_FILL_PPM: u64 = FULL_PPM / 2 * 3;
pub(crate) const FULL_PPM: u64 = 1_000_000;
/// Bytes that stay unreadable for this many calls of `resume` are lost, which is corruption.
const MAX_FAILED_READ_PROBE_COUNT: u32 = 60;

pub(crate) struct LogWriter {
    shared: Arc<Shared>,
    files: LogFiles,
    /// Includes the unsynced records.
    segment: Segment,
    memtable: Memtable,
    /// The length of the active file, once it is known.
    file_length: Option<u64>,
    /// The bytes of the next commit, which starts at `commit_offset`.
    buffer: Vec<u8>,
    /// The start in `buffer` of the entry that takes the next record, once that entry has one.
    entry_start: Option<usize>,
    commit_offset: u64,
    failed_read_probe_count: u32,
}

impl LogWriter {
    pub fn new(shared: Arc<Shared>, files: LogFiles, memtable: Memtable) -> Self {
        let segment = shared.lock_state().active_segment.clone();
        Self {
            shared,
            files,
            commit_offset: segment.descriptor.start_offset,
            segment,
            memtable,
            file_length: None,
            buffer: Vec::new(),
            entry_start: None,
            failed_read_probe_count: 0,
        }
    }

    pub fn append_record(&mut self, record: &LogRecord) -> LogPosition {
        let entry_start = *self.entry_start.get_or_insert_with(|| {
            self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
            self.buffer.len() - HEADER_BYTES
        });
        let (cell, operation) = Operation::from_record(record);
        encode_cell(cell, &mut self.buffer);
        let operation_start = self.buffer.len();
        operation.encode(&mut self.buffer);
        self.memtable.add_operation(cell, &self.buffer[operation_start..]);
        if (self.buffer.len() - entry_start) as u64 >= self.shared.options.step_bytes / 4 {
            self.finish_entry();
        }
        self.segment.end_position += 1;
        self.segment.end_position
    }

    fn finish_entry(&mut self) {
        if let Some(start) = self.entry_start.take() {
            self.segment.source.write_header(self.segment.entry_count, &mut self.buffer[start..]);
            self.segment.entry_count += 1;
            self.segment.end_offset = self.commit_offset + self.get_unsynced_bytes();
        }
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.buffer.len() as u64
    }

    /// Returns how full the active file is. At [`FULL_PPM`] the next checkpoint is due.
    pub fn get_fill_ppm(&self) -> u64 {
        let options = &self.shared.options;
        let memtable_bytes = self.shared.reduce_memory_limit(options.get_memtable_bytes());
        let memtable_ppm = FULL_PPM * self.memtable.count_bytes() / memtable_bytes;
        (FULL_PPM * self.commit_offset / options.log_bytes).max(memtable_ppm)
    }

    /// Returns true if appends must wait for the running checkpoint.
    pub fn is_backlogged(&mut self) -> bool {
        let is_at_limit = |writer: &Self| writer.get_fill_ppm() >= MAX_FILL_PPM;
        // Recovery does not look for the successor of an empty segment.
        if is_at_limit(self) && self.buffer.is_empty() && self.segment.entry_count > 0 {
            self.switch_file_if_due();
        }
        is_at_limit(self) && self.shared.lock_state().needs_inactive_log()
    }

    /// Returns the operations of `cell` as of every record appended so far. Performs no I/O.
    pub fn find_chain(&self, cell: CellId) -> Chain {
        Chain::find(&self.shared, &self.memtable, cell)
    }

    pub fn sync_log(&mut self) -> StorageResult<LogPosition> {
        self.shared.clone().run_unless_failed(|| self.commit_buffer())
    }

    /// Ends an I/O failure if the disk accepts new data again, and commits the unsynced records.
    pub fn resume(&mut self) -> StorageResult<LogPosition> {
        if let Some(corruption) = self.shared.get_failure().filter(StorageError::is_corruption) {
            return Err(corruption);
        }
        self.probe_disk()?;
        self.probe_unreadable_range()?;
        self.shared.lock_state().failure.take_if(|failure| !failure.is_corruption());
        self.sync_log()
    }

    /// Repeats the read that failed the store, if a read did. A disk that fails every operation does
    /// not get here, so a disconnected device keeps its replica ID.
    fn probe_unreadable_range(&mut self) -> StorageResult<()> {
        let Some(StorageError::Unreadable { path, range, .. }) = self.shared.get_failure() else {
            return Ok(());
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let file = self.shared.directory.open_optional_file(&name)?;
        let Some(Err(error)) = file.map(|file| file.read_exact_at(&mut buffer, range.start)) else {
            self.failed_read_probe_count = 0;
            return Ok(());
        };
        self.failed_read_probe_count += 1;
        if self.failed_read_probe_count < MAX_FAILED_READ_PROBE_COUNT {
            return Err(error);
        }
        self.shared.record_failure(Err(self.shared.directory.create_corruption_error(&name, error)))
    }

    /// Tests for free space too, which an overwrite of the preallocated log would not.
    fn probe_disk(&self) -> StorageResult<()> {
        let name = format!("probe{TEMPORARY_SUFFIX}");
        let file = self.shared.directory.create_file(&name)?;
        let content = vec![0; self.shared.options.step_bytes as usize];
        let result = file.write_all_at(&content, 0).and_then(|()| file.sync_data());
        result.and(self.shared.directory.remove_file(&name))
    }

    fn commit_buffer(&mut self) -> StorageResult<LogPosition> {
        let position = self.segment.end_position;
        if self.buffer.is_empty() {
            return Ok(position);
        }
        self.finish_entry();
        let length = self.get_unsynced_bytes().next_multiple_of(self.shared.options.page_bytes);
        self.buffer.resize(length as usize, 0);
        self.segment.source.file.write_all_at(&self.buffer, self.commit_offset)?;
        self.preallocate_after(self.commit_offset + length)?;
        if !is_mutation_active("skip_fsync") {
            self.segment.source.file.sync_data()?;
        }
        self.commit_offset += length;
        let mut state = self.shared.lock_state();
        state.log_parities[usize::from(self.segment.descriptor.is_in_second_file)]
            .add_pages(&self.buffer, self.shared.options.page_bytes);
        let previous =
            std::mem::replace(&mut state.active_segment, self.segment.clone()).end_position;
        drop(state);
        self.buffer.clear();
        self.buffer.shrink_to(self.shared.options.step_bytes as usize);
        self.switch_file_if_due();
        let mut statistics = self.shared.directory.lock_statistics();
        statistics.commit_count += 1;
        statistics.record_count += position - previous;
        statistics.log_bytes += length;
        Ok(position)
    }

    /// Extends the file with zeros, so that the following commits change no file-system metadata.
    /// `fallocate` would not do: the first write to each of its blocks changes the extent tree.
    fn preallocate_after(&mut self, end_offset: u64) -> StorageResult<()> {
        let file = &self.segment.source.file;
        let mut file_length = self.file_length.map_or_else(|| file.get_length(), Ok)?;
        if end_offset >= file_length {
            file_length = (end_offset + 1).next_multiple_of(self.shared.options.step_bytes);
            file.write_all_at(&vec![0; (file_length - end_offset) as usize], end_offset)?;
            self.shared.directory.lock_statistics().preallocated_bytes += file_length - end_offset;
        }
        self.file_length = Some(file_length);
        Ok(())
    }

    fn switch_file_if_due(&mut self) {
        let successor = self.segment.get_successor();
        let is_file_full = self.get_fill_ppm() >= FULL_PPM;
        let mut state = self.shared.lock_state();
        let is_due = is_file_full || state.closed_segments.len() >= MAX_SEGMENT_COUNT;
        if is_due && !state.needs_inactive_log() {
            let file_index = usize::from(successor.is_in_second_file);
            let segment =
                Segment::new(self.shared.replica, successor, self.files[file_index].clone());
            state.active_segment = segment.clone();
            state.closed_segments.push(std::mem::replace(&mut self.segment, segment));
            state.closed_memtable = Some(Arc::new(std::mem::take(&mut self.memtable)));
            state.log_parities[file_index] = LogParity::default();
            self.commit_offset = 0;
            self.file_length = None;
        }
    }
}
