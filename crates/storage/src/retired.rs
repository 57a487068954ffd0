//! Best-effort, read-only access to the records of a retired replica ID, for `recover`.
//!
//! # Invariant
//!
//! Each returned state is one that the replica really held. No update is applied after a gap in
//! which another update of the same cell may be lost.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex};

use cellswarm_types::{CellId, RecordHeader, ReplicaId, StoredCell, Value};

use crate::cell_state::CellState;
use crate::data_file::{
    EntryKind, Extent, FileKind, FileNumber, StoredFile, find_chunk_operations,
};
use crate::directory::Directory;
use crate::entry::EntryLocation;
use crate::file_name::{Format, parse_replica};
use crate::headers::HeaderCursor;
use crate::identity::read_history;
use crate::legacy::LegacyStore;
use crate::manifest::Manifest;
use crate::operation::starts_with_base;
use crate::partition::PartitionId;
use crate::recovery::split_log_entry;
use crate::segment::{LogVisitor, ReplayedLog, Segment};
use crate::{FileSystem, StorageError, StorageResult, lock_mutex, tolerate_corruption};

/// `None` stands for a damaged chunk.
type ChunkPayloads = BTreeMap<Extent, Option<Vec<u8>>>;

pub struct RetiredStore(Records);

enum Records {
    Legacy(LegacyStore),
    Current(CurrentRecords),
}

impl RetiredStore {
    /// Scans the files of `replica`, one of [`crate::Recovered::retired_replicas`]. It can run
    /// beside an open store. Fails with corruption if both manifest copies are lost.
    pub fn open(file_system: Arc<dyn FileSystem>, replica: ReplicaId) -> StorageResult<Self> {
        // The page size affects only the statistics of writes, of which there are none.
        let directory = &Directory::new(file_system, 1).with_unreadable_pages_as_zeros();
        Ok(Self(match read_history(directory, replica)?.format {
            Format::Legacy => {
                let manifest = Manifest::read_newest(directory, replica)?;
                Records::Legacy(LegacyStore::scan_files(directory, &manifest)?)
            }
            Format::Current => {
                let manifest = Manifest::read_newest(directory, replica)?;
                Records::Current(CurrentRecords::scan_files(directory, &manifest)?)
            }
        }))
    }

    /// Deletes the files of the retired `replica`. After an interruption, the rest opens like a
    /// damaged store.
    pub fn remove_files(file_system: Arc<dyn FileSystem>, replica: ReplicaId) -> StorageResult<()> {
        let directory = Directory::new(file_system, 1);
        directory.remove_files(|name| parse_replica(name) == Some(replica))?;
        directory.sync_entries()
    }

    /// Returns the cells that may have a readable record, in the order that reads fastest.
    pub fn list_cells(&self) -> impl Iterator<Item = CellId> + use<> {
        match &self.0 {
            Records::Legacy(store) => Vec::from_iter(store.list_cells()).into_iter(),
            Records::Current(records) => {
                let mut cells = Vec::from_iter(records.cells.keys().copied());
                cells.sort_by_cached_key(|cell| records.cells[cell].base);
                cells.into_iter()
            }
        }
    }

    /// Returns the latest readable state of `cell`, unless that is a tombstone or damaged.
    pub fn load_record(&self, cell: CellId) -> StorageResult<Option<(RecordHeader, Value)>> {
        let operations = match &self.0 {
            Records::Legacy(store) => store.read_operations(cell)?,
            Records::Current(records) => records.read_operations(cell)?,
        };
        Ok(CellState::from_operations(&[&operations], &mut || {}).into_record())
    }
}

#[derive(Default)]
struct RetiredCell {
    /// `None` if the base is in the log.
    base: Option<(PartitionId, Extent)>,
    logged_operations: Vec<u8>,
    /// False if an update after these may be lost.
    is_complete: bool,
}

#[derive(Default)]
struct CurrentRecords {
    files: BTreeMap<FileNumber, Arc<StoredFile>>,
    /// The newest file whose footer is lost. It may have held a newer base of any older cell, and
    /// some chunks before that base may be gone, so no chunk is applied to those cells.
    last_lost_file: FileNumber,
    chunks: BTreeMap<PartitionId, Vec<Extent>>,
    cells: BTreeMap<CellId, RetiredCell>,
    /// The chunks of the partition that was read last.
    cached_chunks: Mutex<(Option<PartitionId>, ChunkPayloads)>,
}

impl CurrentRecords {
    fn scan_files(directory: &Directory, manifest: &Manifest) -> StorageResult<Self> {
        let mut records = Self::default();
        for &descriptor in &manifest.files {
            let file =
                StoredFile::open(directory, manifest.replica, descriptor, manifest.page_bytes);
            let footer = file.and_then(|file| Ok((file.read_footer()?, file)));
            let Some((footer, file)) = tolerate_corruption(footer)? else {
                // A header table holds no value.
                if descriptor.kind != FileKind::HeaderTable {
                    records.last_lost_file = descriptor.number;
                }
                continue;
            };
            for (kind, extent) in footer.list_entries(descriptor.number) {
                match kind {
                    EntryKind::Base(cell, id) => {
                        let (base, is_complete) = (Some((id, extent)), true);
                        records
                            .cells
                            .insert(cell, RetiredCell { base, is_complete, ..Default::default() });
                    }
                    EntryKind::Chunk(id) => records.chunks.entry(id).or_default().push(extent),
                    EntryKind::HeaderBlock => {
                        tolerate_corruption(records.apply_tombstones(&file, extent))?;
                    }
                }
            }
            records.files.insert(descriptor.number, file);
        }
        ReplayedLog::read_entries(directory, manifest, &mut records)?;
        Ok(records)
    }

    fn apply_tombstones(&mut self, file: &Arc<StoredFile>, block: Extent) -> StorageResult<()> {
        let mut cursor = HeaderCursor::new(file.clone(), vec![block]);
        while let Some(cell) = cursor.peek_cell()? {
            let mut stored = None;
            cursor.apply_operations(cell, &mut stored)?;
            if let Some(StoredCell::Tombstone(_)) = stored {
                self.cells.remove(&cell);
            }
        }
        Ok(())
    }

    /// Returns the encoded operations of `cell` up to the first that may be lost.
    fn read_operations(&self, cell: CellId) -> StorageResult<Vec<u8>> {
        let Some(retired) = self.cells.get(&cell) else { return Ok(Vec::new()) };
        let mut operations = Vec::new();
        if let Some((id, base)) = retired.base {
            let Some(payload) = self.files[&base.file].read_entry(base)? else {
                return Ok(operations);
            };
            operations = payload;
            let (cached_id, cached_chunks) = &mut *lock_mutex(&self.cached_chunks);
            if cached_id.replace(id) != Some(id) {
                cached_chunks.clear();
            }
            let is_complete = base.file > self.last_lost_file;
            let chunks = self.chunks.get(&id).into_iter().flatten();
            for &extent in chunks
                .filter(|chunk| chunk.file == base.file || is_complete && chunk.file > base.file)
            {
                let chunk = match cached_chunks.entry(extent) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        entry.insert(self.files[&extent.file].read_entry(extent)?)
                    }
                };
                let Some(chunk) = chunk else { return Ok(operations) };
                operations.extend_from_slice(find_chunk_operations(chunk, cell));
            }
            if !is_complete {
                return Ok(operations);
            }
        }
        operations.extend_from_slice(&retired.logged_operations);
        Ok(operations)
    }
}

impl LogVisitor for CurrentRecords {
    fn visit_entry(
        &mut self,
        segment: &Segment,
        _: EntryLocation,
        payload: &[u8],
    ) -> StorageResult<u64> {
        split_log_entry(segment, payload, |cell, operation| {
            if starts_with_base(operation) {
                self.cells
                    .insert(cell, RetiredCell { is_complete: true, ..RetiredCell::default() });
            }
            if let Some(retired) = self.cells.get_mut(&cell).filter(|retired| retired.is_complete) {
                retired.logged_operations.extend_from_slice(operation);
            }
        })
    }

    fn visit_gap(&mut self, _: StorageError) -> StorageResult<()> {
        self.cells.values_mut().for_each(|retired| retired.is_complete = false);
        Ok(())
    }
}
