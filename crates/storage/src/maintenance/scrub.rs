//! Verifies the stored entries against the device in small steps, so that damage is repaired before
//! it coincides with the loss of other replicas.
//!
//! Each step first evicts its whole file from the page cache. Linux keeps a cached run of pages that
//! an eviction covers only in part, and the step would then verify memory.

use crate::StorageResult;
use crate::atomic_file::read_content;
use crate::data_file::{EntryKind, Extent, FileNumber, StoredFile};
use crate::directory::DataFile;
use crate::entry::EntryScanner;
use crate::file_name::{Format, IDENTITY_FILE_NAME};
use crate::segment::Segment;
use crate::shared::{FoldPriority, Shared};

/// The next log entry to verify.
#[derive(Clone, Copy)]
struct LogCursor {
    salt: u32,
    offset: u64,
    index: u32,
}

/// One cycle verifies the log, and then the data files that exist at that time.
#[derive(Default)]
pub(crate) struct Scrub {
    segment_index: usize,
    log_cursor: Option<LogCursor>,
    /// The data files that remain in this cycle, newest first.
    remaining_files: Vec<FileNumber>,
    /// The next offset in the last of `remaining_files`.
    file_offset: u32,
}

impl Scrub {
    pub fn run_step(&mut self, shared: &Shared) -> StorageResult<()> {
        let identity = shared.directory.open_file(IDENTITY_FILE_NAME)?;
        evict_file(&identity);
        read_content(&shared.directory, &identity)?;
        verify_files_exist(shared)?;
        while let Some(number) = self.remaining_files.last() {
            let file =
                shared.lock_state().catalog.files.get(number).map(|listed| listed.file.clone());
            let next_offset = match &file {
                Some(file) => verify_data_file(shared, file, self.file_offset)?,
                None => None,
            };
            self.file_offset = next_offset.unwrap_or(0);
            self.remaining_files.pop_if(|_| next_offset.is_none());
            if file.is_some() {
                return Ok(());
            }
        }
        self.verify_log(shared)
    }

    fn verify_log(&mut self, shared: &Shared) -> StorageResult<()> {
        let state = shared.lock_state();
        let closed = state.closed_segments.get(self.segment_index);
        let (is_last, segment) =
            (closed.is_none(), closed.unwrap_or(&state.active_segment).clone());
        drop(state);
        let salt = segment.source.salt;
        let start = LogCursor { salt, offset: segment.descriptor.start_offset, index: 0 };
        let is_replaced = self.log_cursor.is_some_and(|cursor| cursor.salt != salt);
        // A busy log is replaced faster than it is verified, and must not keep the cycle here.
        self.log_cursor = match is_replaced {
            true => None,
            false => verify_segment(shared, &segment, self.log_cursor.unwrap_or(start))?,
        };
        if self.log_cursor.is_none() {
            self.segment_index = if is_last { 0 } else { self.segment_index + 1 };
            if is_last {
                self.remaining_files =
                    shared.lock_state().catalog.files.keys().rev().copied().collect();
            }
        }
        Ok(())
    }
}

fn evict_file(file: &DataFile) {
    if !cellswarm_types::mutation::is_mutation_active("scrub_page_cache") {
        file.evict_cache(0, 0);
    }
}

/// An open handle keeps working after its file is deleted, so no read or write would notice.
fn verify_files_exist(shared: &Shared) -> StorageResult<()> {
    let (format, replica) = (Format::Current, shared.replica);
    let files = shared.lock_state().catalog.list_descriptors();
    let data_names = files.iter().map(|file| format.get_data_name(replica, file.number.into()));
    let log_names = [false, true].map(|is_second| format.get_log_name(replica, is_second));
    let names = shared.directory.list_files()?;
    match data_names.chain(log_names).find(|name| names.binary_search(name).is_err()) {
        Some(name) => Err(shared.directory.create_corruption_error(&name, "the file is missing")),
        None => Ok(()),
    }
}

/// Verifies about `step_bytes` from `cursor`. Returns the next cursor, or `None` at the end.
fn verify_segment(
    shared: &Shared,
    segment: &Segment,
    LogCursor { salt, mut offset, index: start_index }: LogCursor,
) -> StorageResult<Option<LogCursor>> {
    let end_offset = offset + shared.options.step_bytes;
    evict_file(&segment.source.file);
    let mut scanner = EntryScanner::new(segment.source.clone())?;
    for index in start_index..segment.entry_count {
        if offset >= end_offset {
            return Ok(Some(LogCursor { salt, offset, index }));
        }
        let location = scanner.read_padded_entry(offset, index, shared.options.page_bytes)?;
        let location = location.ok_or_else(|| segment.source.create_checksum_error(offset))?;
        shared.directory.lock_statistics().scrubbed_bytes += u64::from(location.length);
        offset = location.get_end_offset();
    }
    Ok(None)
}

/// Verifies about `step_bytes` from `start_offset`. Returns the next offset, or `None` at the end.
fn verify_data_file(
    shared: &Shared,
    file: &StoredFile,
    start_offset: u32,
) -> StorageResult<Option<u32>> {
    evict_file(&file.source.file);
    let footer = file.read_footer()?;
    let entries = footer.list_entries(file.descriptor.number);
    let end_offset = u64::from(start_offset) + shared.options.step_bytes;
    let entries =
        Vec::from_iter(entries.filter(|(_, extent)| {
            (start_offset.into()..end_offset).contains(&extent.offset.into())
        }));
    let Some((_, last)) = entries.last() else { return Ok(None) };
    let next_offset = last.offset + last.length;
    let bytes = file.read_bytes(start_offset, next_offset - start_offset)?;
    evict_file(&file.source.file);
    shared.directory.lock_statistics().scrubbed_bytes += bytes.len() as u64;
    for (kind, extent) in entries {
        let entry = &bytes[(extent.offset - start_offset) as usize..][..extent.length as usize];
        if file.verify_entry(extent, entry).is_none() {
            handle_damaged_entry(shared, file, kind, extent)?;
        }
    }
    Ok((next_offset < file.descriptor.footer_offset).then_some(next_offset))
}

/// A fold reports the values that the damage concerns, and releases the damaged bytes.
fn handle_damaged_entry(
    shared: &Shared,
    file: &StoredFile,
    kind: EntryKind,
    extent: Extent,
) -> StorageResult<()> {
    let error = file.source.create_checksum_error(extent.offset.into());
    let mut state = shared.lock_state();
    let catalog = &state.catalog;
    let partition = match kind {
        EntryKind::Base(cell, id) => {
            catalog.index.get(cell).filter(|entry| entry.base == extent).map(|_| id)
        }
        EntryKind::Chunk(id) => catalog
            .partitions
            .get(&id)
            .filter(|partition| partition.chunks.contains(&extent))
            .map(|_| id),
        EntryKind::HeaderBlock if catalog.files[&extent.file].header_blocks.is_empty() => None,
        EntryKind::HeaderBlock => return Err(error),
    };
    state.requested_folds.extend(partition.map(|id| (id, FoldPriority::Urgent)));
    tracing::warn!(%error, "the scrub found damage; the disk may be failing");
    Ok(())
}
