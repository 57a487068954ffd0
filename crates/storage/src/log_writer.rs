//! Appends records to the log and commits them in groups.
//!
//! # Invariants
//!
//! - Each commit starts on a page boundary. A page with synced records is never written again
//!   while they are needed, so a power loss cannot tear it.
//! - Unsynced entries stay in memory until a sync succeeds. After a failure they are written again,
//!   because the kernel may have discarded them.
//! - A log file is reused only when no segment, checkpoint or load holds a handle of it.

use std::sync::Arc;

use cellswarm_types::codec::decode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, LogPosition, LogRecord};

use crate::atomic_file::TEMPORARY_SUFFIX;
use crate::chain::{Chain, RecordList};
use crate::entry::HEADER_BYTES;
use crate::parity::LogParity;
use crate::segment::{LogFiles, Segment};
use crate::shared::Shared;
use crate::{StorageError, StorageResult};

/// Each boot adds a segment. This many start a checkpoint, which bounds the manifest's length.
const MAX_SEGMENT_COUNT: usize = 16;
/// While a checkpoint runs, the active file may grow to this multiple of `log_bytes`.
const MAX_LOG_GROWTH_FACTOR: u64 = 8;
/// The number of records at which a checkpoint is due even below `log_bytes`.
const CHECKPOINT_ENTRY_COUNT: u32 = 110_000;
/// Bounds the index of the active segment at 6 MiB while a checkpoint runs.
const MAX_ACTIVE_ENTRY_COUNT: u32 = 480_000;
pub(crate) const FULL_PPM: u64 = 1_000_000;
/// Bytes that stay unreadable for this many calls of `resume` are lost, which is corruption.
const MAX_FAILED_READ_PROBE_COUNT: u32 = 60;

pub(crate) struct LogWriter {
    shared: Arc<Shared>,
    files: LogFiles,
    segment: Segment,
    /// The length of the active file, once it is known.
    file_length: Option<u64>,
    /// The bytes of the next commit, which starts at `commit_offset`.
    buffer: Vec<u8>,
    commit_offset: u64,
    failed_read_probe_count: u32,
}

impl LogWriter {
    pub fn new(shared: Arc<Shared>, files: LogFiles, segment: Segment) -> Self {
        let commit_offset = segment.descriptor.start_offset;
        Self {
            shared,
            files,
            segment,
            file_length: None,
            buffer: Vec::new(),
            commit_offset,
            failed_read_probe_count: 0,
        }
    }

    pub fn append_record(&mut self, record: &LogRecord) -> LogPosition {
        let offset = self.commit_offset + self.get_unsynced_bytes();
        let (index, records) = (self.segment.get_entry_count(), std::slice::from_ref(record));
        let length = self.segment.source.encode_entry(index, &records, &mut self.buffer);
        self.segment.add_entry(record, offset, length);
        self.segment.get_end_position()
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.buffer.len() as u64
    }

    /// Returns how full the active file is. At [`FULL_PPM`] the next checkpoint is due.
    pub fn get_fill_ppm(&self) -> u64 {
        let entry_ppm = FULL_PPM * u64::from(self.segment.get_entry_count())
            / u64::from(CHECKPOINT_ENTRY_COUNT);
        (FULL_PPM * self.commit_offset / self.shared.options.log_bytes).max(entry_ppm)
    }

    /// Returns true if appends must wait for the running checkpoint.
    pub fn is_backlogged(&self) -> bool {
        let is_at_limit = self.segment.get_entry_count() >= MAX_ACTIVE_ENTRY_COUNT
            || self.commit_offset >= MAX_LOG_GROWTH_FACTOR * self.shared.options.log_bytes;
        is_at_limit && self.shared.lock_state().needs_checkpoint()
    }

    /// Returns the entries of `cell` as of every record appended so far. Performs no I/O.
    pub fn find_chain(&self, cell: CellId) -> Chain {
        let mut newest = self.segment.find_entries(cell);
        if let Some(part) = &mut newest {
            let synced_count =
                part.locations.partition_point(|location| location.offset < self.commit_offset);
            for location in part.locations.drain(synced_count..) {
                let start = (location.offset - self.commit_offset) as usize + HEADER_BYTES;
                let records: RecordList =
                    decode(&self.buffer[start..]).expect("append_record encoded this entry");
                part.unsynced_records.extend(records);
            }
        }
        Chain::new(newest.into_iter().chain(self.shared.lock_state().layout.find_entries(cell)))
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
        let position = self.segment.get_end_position();
        if self.buffer.is_empty() {
            return Ok(position);
        }
        let length = self.get_unsynced_bytes().next_multiple_of(self.shared.options.page_bytes);
        self.buffer.resize(length as usize, 0);
        self.segment.source.file.write_all_at(&self.buffer, self.commit_offset)?;
        self.preallocate_after(self.commit_offset + length)?;
        if !is_mutation_active("skip_fsync") {
            self.segment.source.file.sync_data()?;
        }
        self.commit_offset += length;
        self.shared.lock_state().log_parities
            [usize::from(self.segment.descriptor.is_in_second_file)]
        .add_pages(&self.buffer, self.shared.options.page_bytes);
        self.buffer.clear();
        self.buffer.shrink_to(self.shared.options.step_bytes as usize);
        let previous = std::mem::replace(&mut self.shared.lock_state().synced_position, position);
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
        let is_due = is_file_full || state.layout.segments.len() >= MAX_SEGMENT_COUNT;
        let other_file = &mut self.files[usize::from(successor.is_in_second_file)];
        if is_due && Arc::get_mut(other_file).is_some() {
            let segment = Segment::new(self.shared.replica, successor, &self.files);
            state.layout.segments.push(Arc::new(std::mem::replace(&mut self.segment, segment)));
            state.active_segment = successor;
            state.log_parities[usize::from(successor.is_in_second_file)] = LogParity::default();
            state.active_source = self.segment.source.clone();
            self.commit_offset = 0;
            self.file_length = None;
        }
    }
}
