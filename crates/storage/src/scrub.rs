//! Verifies the synced entries against the device in small steps, so that a replica is replaced
//! before its damage coincides with the loss of others.

use crate::StorageResult;
use crate::atomic_file::read_content;
use crate::entry::{EntryScanner, EntrySource};
use crate::file_name::{IDENTITY_FILE_NAME, get_log_name, get_snapshot_name};
use crate::shared::Shared;

/// The synced entries of one snapshot or segment.
struct Target {
    source: EntrySource,
    start_offset: u64,
    entry_count: u32,
}

/// The next entry to verify. It holds no file handle, which would prevent the reuse of a log file.
#[derive(Clone, Copy)]
struct Cursor {
    salt: u32,
    offset: u64,
    index: u32,
}

#[derive(Default)]
pub(crate) struct Scrub {
    target_index: usize,
    cursor: Option<Cursor>,
}

impl Scrub {
    pub fn run_step(&mut self, shared: &Shared) -> StorageResult<()> {
        read_content(&shared.directory, &*shared.directory.open_file(IDENTITY_FILE_NAME)?)?;
        verify_files_exist(shared)?;
        let targets = list_targets(shared);
        self.target_index %= targets.len();
        let target = &targets[self.target_index];
        let start = Cursor { salt: target.source.salt, offset: target.start_offset, index: 0 };
        let cursor = self.cursor.filter(|cursor| cursor.salt == start.salt).unwrap_or(start);
        self.cursor = verify_entries(shared, target, cursor)?;
        self.target_index += usize::from(self.cursor.is_none());
        Ok(())
    }
}

/// An open handle keeps working after its file is deleted, so no read or write would notice.
fn verify_files_exist(shared: &Shared) -> StorageResult<()> {
    let snapshots = shared.lock_state().layout.snapshots.clone();
    let mut names =
        Vec::from([false, true].map(|is_second| get_log_name(shared.replica, is_second)));
    names.extend(
        snapshots.iter().map(|snapshot| get_snapshot_name(shared.replica, snapshot.number)),
    );
    names.iter().try_for_each(|name| shared.directory.open_file(name).map(drop))
}

fn list_targets(shared: &Shared) -> Vec<Target> {
    let state = shared.lock_state();
    let snapshots = state.layout.snapshots.iter().map(|snapshot| Target {
        source: snapshot.source.clone(),
        start_offset: 0,
        entry_count: snapshot.get_entry_count(),
    });
    let segments = state.layout.segments.iter().map(|segment| Target {
        source: segment.source.clone(),
        start_offset: segment.descriptor.start_offset,
        entry_count: segment.get_entry_count(),
    });
    let active_segment = Target {
        source: state.active_source.clone(),
        start_offset: state.active_segment.start_offset,
        entry_count: (state.synced_position - state.active_segment.start_position) as u32,
    };
    snapshots.chain(segments).chain([active_segment]).collect()
}

/// Verifies about `step_bytes` from `cursor`. Returns the next cursor, or `None` at the end.
fn verify_entries(
    shared: &Shared,
    target: &Target,
    Cursor { salt, mut offset, index: start_index }: Cursor,
) -> StorageResult<Option<Cursor>> {
    let end_offset = offset + shared.options.step_bytes;
    target.source.file.evict_cache(offset, shared.options.step_bytes);
    let mut scanner = EntryScanner::new(target.source.clone())?;
    for index in start_index..target.entry_count {
        if offset >= end_offset {
            return Ok(Some(Cursor { salt, offset, index }));
        }
        let entry = scanner.read_padded_entry(offset, index, shared.options.page_bytes)?;
        let (location, ()) = entry.ok_or_else(|| target.source.create_checksum_error(offset))?;
        shared.directory.lock_statistics().scrubbed_bytes += u64::from(location.length);
        offset = location.get_end_offset();
    }
    Ok(None)
}
