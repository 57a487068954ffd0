//! Best-effort, read-only access to the records of a retired replica ID, for `recover`.
//!
//! # Invariant
//!
//! Each returned state is one that the replica really held. No update is applied after a gap in
//! which another update of the same cell may be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellswarm_types::{CellId, LogPosition, RecordHeader, ReplicaId, Value};

use crate::chain::{CellState, Chain, ChainPart};
use crate::directory::Directory;
use crate::file_name::{get_log_name, get_snapshot_name, parse_replica};
use crate::manifest::Manifest;
use crate::segment::{Segment, SegmentDescriptor};
use crate::snapshot::{Snapshot, SnapshotDescriptor};
use crate::{FileSystem, StorageResult};

const ALL_CELLS: RangeInclusive<CellId> = CellId(0)..=CellId(u64::MAX);

pub struct RetiredStore {
    directory: Directory,
    manifest: Manifest,
    /// The usable entries of each cell, oldest first.
    parts_by_cell: BTreeMap<CellId, Vec<ChainPart>>,
    /// The cells that have lost no update since their base.
    complete_cells: BTreeSet<CellId>,
}

impl RetiredStore {
    /// Scans the files of `replica`, one of [`crate::Recovered::retired_replicas`]. It can run
    /// beside an open store. Fails with corruption if both manifest copies are lost.
    pub fn open(file_system: Arc<dyn FileSystem>, replica: ReplicaId) -> StorageResult<Self> {
        // The page size affects only the statistics of writes, of which there are none.
        let directory = Directory::new(file_system, 1).with_unreadable_pages_as_zeros();
        let manifest = Manifest::read_newest(&directory, replica)?;
        let mut store = Self {
            directory,
            manifest: manifest.clone(),
            parts_by_cell: BTreeMap::new(),
            complete_cells: BTreeSet::new(),
        };
        for descriptor in &manifest.snapshots {
            let lost_ranges = store.add_snapshot(*descriptor)?;
            store.complete_cells.retain(|cell| !lost_ranges.iter().any(|lost| lost.contains(cell)));
        }
        for (descriptor, end_position) in manifest.list_segments() {
            match (store.add_segment(descriptor, end_position)?, end_position) {
                (Some(successor), None) => drop(store.add_segment(successor, None)?),
                (Some(successor), Some(position)) if successor.start_position == position => {}
                _ => store.complete_cells.clear(),
            }
        }
        Ok(store)
    }

    /// Deletes the files of the retired `replica`. After an interruption, the rest opens like a
    /// damaged store.
    pub fn remove_files(file_system: Arc<dyn FileSystem>, replica: ReplicaId) -> StorageResult<()> {
        let directory = Directory::new(file_system, 1);
        directory.remove_files(|name| parse_replica(name) == Some(replica))?;
        directory.sync_entries()
    }

    /// Returns the cells with a readable record or tombstone, in ascending order.
    pub fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.parts_by_cell.keys().copied()
    }

    /// Returns the latest readable state of `cell`, unless that is a tombstone or damaged.
    pub fn load_record(&self, cell: CellId) -> StorageResult<Option<(RecordHeader, Value)>> {
        let parts = self.parts_by_cell.get(&cell).into_iter().flatten();
        match Chain::new(parts.rev().cloned()).read_state()? {
            CellState::Record(header, value) => Ok(Some((*header, value))),
            CellState::Absent | CellState::Damaged | CellState::Tombstone(_) => Ok(None),
        }
    }

    /// Returns the ranges of cells whose entries may be lost.
    fn add_snapshot(
        &mut self,
        descriptor: SnapshotDescriptor,
    ) -> StorageResult<Vec<RangeInclusive<CellId>>> {
        let name = get_snapshot_name(self.manifest.replica, descriptor.number);
        let Some(file) = self.directory.open_optional_file(&name)? else {
            return Ok(vec![ALL_CELLS]);
        };
        let mut snapshot = Snapshot::new(self.manifest.replica, descriptor.number, file);
        let lost_ranges = snapshot.scan_records(descriptor.length, drop)?;
        snapshot.list_cells().for_each(|cell| self.add_part(cell, snapshot.find_entries(cell)));
        Ok(lost_ranges)
    }

    /// Returns the successor of the segment's readable prefix, or `None` if its file is missing.
    fn add_segment(
        &mut self,
        descriptor: SegmentDescriptor,
        end_position: Option<LogPosition>,
    ) -> StorageResult<Option<SegmentDescriptor>> {
        let Manifest { replica, page_bytes, .. } = self.manifest;
        let name = get_log_name(replica, descriptor.is_in_second_file);
        let Some(file) = self.directory.open_optional_file(&name)? else { return Ok(None) };
        let mut segment = Segment::new_in_file(replica, descriptor, &file);
        segment.scan_records(end_position.unwrap_or(LogPosition::MAX), page_bytes, drop)?;
        segment.list_cells().for_each(|cell| self.add_part(cell, segment.find_entries(cell)));
        Ok(Some(segment.get_successor()))
    }

    fn add_part(&mut self, cell: CellId, part: Option<ChainPart>) {
        let Some(part) = part else { return };
        if part.starts_with_base {
            self.complete_cells.insert(cell);
            self.parts_by_cell.insert(cell, vec![part]);
        } else if self.complete_cells.contains(&cell) {
            self.parts_by_cell.entry(cell).or_default().push(part);
        }
    }
}
