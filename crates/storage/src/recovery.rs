//! Reads and verifies every record of one replica ID, and starts its next boot.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, LogPosition, ReplicaId, StoredCell};

use crate::chain::apply_to_headers;
use crate::directory::{DataFile, Directory};
use crate::file_name::{get_corruption_marker_name, get_log_name, get_snapshot_name};
use crate::layout::Layout;
use crate::manifest::Manifest;
use crate::parity::LogParity;
use crate::segment::{LogFiles, Segment, SegmentDescriptor};
use crate::snapshot::{Snapshot, SnapshotDescriptor};
use crate::{BootHistory, StorageResult};

pub(crate) struct Recovery {
    pub manifest: Manifest,
    pub log_files: LogFiles,
    pub layout: Layout,
    pub cells: BTreeMap<CellId, StoredCell>,
    /// Where the log continues.
    pub next_segment: SegmentDescriptor,
}

impl Recovery {
    fn new(manifest: Manifest, log_files: LogFiles) -> Self {
        let next_segment = manifest.segments.first().copied().unwrap_or_default();
        Self {
            manifest,
            log_files,
            layout: Layout::default(),
            cells: BTreeMap::new(),
            next_segment,
        }
    }

    pub fn create_empty(
        directory: &Directory,
        replica: ReplicaId,
        page_bytes: u64,
        boots: BootHistory,
    ) -> StorageResult<Self> {
        let create_log = |is_second| directory.create_file(&get_log_name(replica, is_second));
        let manifest = Manifest { replica, page_bytes, boots, ..Manifest::default() };
        Ok(Self::new(manifest, [create_log(false)?, create_log(true)?]))
    }

    /// Returns only durable records, and changes no file.
    pub fn read_existing(directory: &Directory, replica: ReplicaId) -> StorageResult<Self> {
        if let Some(marker) = directory.open_optional_file(&get_corruption_marker_name(replica))? {
            report_corruption(&marker, "an earlier run found damaged records".into())?;
        }
        Self::read_records(directory, replica)
    }

    fn read_records(directory: &Directory, replica: ReplicaId) -> StorageResult<Self> {
        let manifest = Manifest::read_newest(directory, replica)?;
        let open_log = |is_second| {
            let file = directory.open_file(&get_log_name(replica, is_second))?;
            file.sync_and_evict_cache().map(|()| file)
        };
        let mut recovery = Self::new(manifest.clone(), [open_log(false)?, open_log(true)?]);
        for descriptor in &manifest.snapshots {
            recovery.replay_snapshot(directory, *descriptor)?;
        }
        for (descriptor, end_position) in manifest.list_segments() {
            let successor = recovery.replay_segment(descriptor, end_position)?;
            if end_position.is_none() && successor.start_position > descriptor.start_position {
                recovery.replay_segment(successor, None)?;
            }
            recovery.require_position(end_position.unwrap_or(manifest.synced_position))?;
        }
        recovery.compute_parities()?;
        Ok(recovery)
    }

    /// Returns `None` unless it rewrites a damaged log page, after which every record verifies.
    pub fn repair_existing(
        directory: &Directory,
        replica: ReplicaId,
    ) -> StorageResult<Option<Self>> {
        let manifest = Manifest::read_newest(directory, replica)?;
        let mut has_repaired = false;
        for (is_second, parity) in [false, true].into_iter().zip(&manifest.log_parities) {
            let name = get_log_name(replica, is_second);
            let file = directory.open_file(&name)?;
            file.sync_and_evict_cache()?;
            if let Some(offset) = parity.repair_file(&file)? {
                tracing::warn!(name, offset, "rebuilt a damaged log page; the disk may be failing");
                has_repaired = true;
            }
        }
        if !has_repaired {
            return Ok(None);
        }
        let recovery = Self::read_records(directory, replica)?;
        directory.remove_file(&get_corruption_marker_name(replica))?;
        Ok(Some(recovery))
    }

    fn compute_parities(&mut self) -> StorageResult<()> {
        let (page_bytes, mut page_counts) = (self.manifest.page_bytes, [0; 2]);
        let closed = self.layout.segments.iter();
        let ends = closed.map(|segment| (segment.descriptor, segment.get_end_offset()));
        for (segment, offset) in ends.chain([(self.next_segment, self.next_segment.start_offset)]) {
            page_counts[usize::from(segment.is_in_second_file)] = offset.div_ceil(page_bytes);
        }
        for (index, file) in self.log_files.iter().enumerate() {
            self.manifest.log_parities[index] =
                LogParity::read_file(file, page_counts[index], page_bytes)?;
        }
        Ok(())
    }

    fn replay_snapshot(
        &mut self,
        directory: &Directory,
        SnapshotDescriptor { number, length }: SnapshotDescriptor,
    ) -> StorageResult<()> {
        let file = directory.open_file(&get_snapshot_name(self.manifest.replica, number))?;
        let mut snapshot = Snapshot::new(self.manifest.replica, number, file);
        let lost_ranges =
            snapshot.scan_records(length, |record| apply_to_headers(&mut self.cells, record))?;
        if let Some(range) = lost_ranges.first() {
            let detail = format!("the entries of cells {range:?} are damaged or missing");
            report_corruption(&snapshot.source.file, detail)?;
        }
        self.layout.snapshots.push(Arc::new(snapshot));
        Ok(())
    }

    /// Returns the segment that would continue the replayed one in the other file.
    fn replay_segment(
        &mut self,
        descriptor: SegmentDescriptor,
        end_position: Option<LogPosition>,
    ) -> StorageResult<SegmentDescriptor> {
        let page_bytes = self.manifest.page_bytes;
        let mut segment = Segment::new(self.manifest.replica, descriptor, &self.log_files);
        segment.scan_records(end_position.unwrap_or(LogPosition::MAX), page_bytes, |record| {
            apply_to_headers(&mut self.cells, record);
        })?;
        let successor = segment.get_successor();
        if segment.get_entry_count() > 0 {
            self.next_segment = SegmentDescriptor {
                start_offset: segment.get_end_offset().next_multiple_of(page_bytes),
                start_position: segment.get_end_position(),
                ..descriptor
            };
            self.layout.segments.push(Arc::new(segment));
        }
        Ok(successor)
    }

    fn require_position(&self, synced_position: LogPosition) -> StorageResult<()> {
        let SegmentDescriptor { start_position, is_in_second_file, .. } = self.next_segment;
        if start_position >= synced_position {
            return Ok(());
        }
        report_corruption(
            &self.log_files[usize::from(is_in_second_file)],
            format!("the log ends at position {start_position}, but {synced_position} was synced"),
        )
    }

    /// Durably starts a boot with a segment of its own. That segment has a new salt, so entries
    /// that survived beyond a torn tail can never become part of the log.
    pub fn start_boot(&mut self, directory: &Directory, nonce: u32) -> StorageResult<()> {
        self.manifest.synced_position = self.next_segment.start_position;
        self.manifest.boots.start_boot(self.manifest.synced_position, nonce);
        self.next_segment.boot_count = self.manifest.boots.get_boot_count();
        self.manifest.set_layout(&self.layout, self.next_segment);
        self.manifest.write_both_copies(directory)?;
        directory.sync_entries()?;
        self.manifest.remove_unlisted_snapshots(directory, &[])
    }
}

fn report_corruption(file: &DataFile, detail: String) -> StorageResult<()> {
    if is_mutation_active("ignore_corruption") {
        return Ok(());
    }
    Err(file.create_corruption_error(detail))
}
