//! Log segments, the consecutive records that one boot wrote to one log file, and their replay.

use std::sync::Arc;

use cellswarm_types::{LogPosition, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::directory::{DataFile, Directory};
use crate::entry::{EntryLocation, EntryScanner, EntrySource};
use crate::manifest::{FileList, Manifest};
use crate::{StorageError, StorageResult};

/// The log alternates between two files, which are overwritten in place.
pub(crate) type LogFiles = [Arc<DataFile>; 2];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SegmentDescriptor {
    pub boot_count: u64,
    pub is_in_second_file: bool,
    pub start_offset: u64,
    /// The position before the segment's first record.
    pub start_position: LogPosition,
}

#[derive(Clone)]
pub(crate) struct Segment {
    pub descriptor: SegmentDescriptor,
    pub source: EntrySource,
    pub entry_count: u32,
    pub end_offset: u64,
    pub end_position: LogPosition,
}

impl Segment {
    pub fn new(replica: ReplicaId, descriptor: SegmentDescriptor, file: Arc<DataFile>) -> Self {
        Self {
            descriptor,
            source: EntrySource::new(file, &("log", replica, descriptor)),
            entry_count: 0,
            end_offset: descriptor.start_offset,
            end_position: descriptor.start_position,
        }
    }

    /// Returns the segment that continues this one in the other file. Recovery derives it too, so
    /// a switch of files needs no manifest write.
    pub fn get_successor(&self) -> SegmentDescriptor {
        SegmentDescriptor {
            boot_count: self.descriptor.boot_count,
            is_in_second_file: !self.descriptor.is_in_second_file,
            start_offset: 0,
            start_position: self.end_position,
        }
    }
}

/// Receives the entries of a log in order.
pub(crate) trait LogVisitor {
    /// Returns the number of records in `payload`.
    fn visit_entry(
        &mut self,
        segment: &Segment,
        location: EntryLocation,
        payload: &[u8],
    ) -> StorageResult<u64>;

    /// Reports that synced records are lost. If this returns `Ok`, the next segment follows.
    fn visit_gap(&mut self, error: StorageError) -> StorageResult<()>;
}

pub(crate) struct ReplayedLog {
    /// Those with an entry, oldest first.
    pub segments: Vec<Segment>,
    /// Where the log continues.
    pub next_segment: SegmentDescriptor,
}

impl ReplayedLog {
    /// Reads each segment of `manifest` up to its end or its first invalid entry.
    pub fn read_entries<F: FileList>(
        directory: &Directory,
        manifest: &Manifest<F>,
        visitor: &mut impl LogVisitor,
    ) -> StorageResult<Self> {
        let next_segment = manifest.segments.first().copied().unwrap_or_default();
        let mut log = Self { segments: Vec::new(), next_segment };
        for (descriptor, end_position) in manifest.list_segments() {
            let mut read_segment = |descriptor, end_position| {
                log.read_segment(directory, manifest, descriptor, end_position, visitor)
            };
            if let (Some(successor), None) = (read_segment(descriptor, end_position)?, end_position)
            {
                read_segment(successor, None)?;
            }
            let synced_position = end_position.unwrap_or(manifest.synced_position);
            let SegmentDescriptor { start_position, is_in_second_file, .. } = log.next_segment;
            if start_position < synced_position {
                visitor.visit_gap(directory.create_corruption_error(
                    &F::FORMAT.get_log_name(manifest.replica, is_in_second_file),
                    format!("the log ends at position {start_position}, but {synced_position} was synced"),
                ))?;
            }
        }
        Ok(log)
    }

    /// Returns the segment that would continue this one in the other file, unless this one is empty.
    fn read_segment<F: FileList>(
        &mut self,
        directory: &Directory,
        &Manifest { replica, page_bytes, .. }: &Manifest<F>,
        descriptor: SegmentDescriptor,
        end_position: Option<LogPosition>,
        visitor: &mut impl LogVisitor,
    ) -> StorageResult<Option<SegmentDescriptor>> {
        let name = F::FORMAT.get_log_name(replica, descriptor.is_in_second_file);
        let Some(file) = directory.open_optional_file(&name)? else { return Ok(None) };
        let mut segment = Segment::new(replica, descriptor, file);
        let mut scanner = EntryScanner::new(segment.source.clone())?;
        while segment.end_position < end_position.unwrap_or(LogPosition::MAX)
            && let Some(location) =
                scanner.read_padded_entry(segment.end_offset, segment.entry_count, page_bytes)?
        {
            let payload = scanner.get_payload(location);
            segment.end_position += visitor.visit_entry(&segment, location, payload)?;
            segment.end_offset = location.get_end_offset();
            segment.entry_count += 1;
        }
        if segment.entry_count == 0 {
            return Ok(None);
        }
        self.next_segment = SegmentDescriptor {
            start_offset: segment.end_offset.next_multiple_of(page_bytes),
            start_position: segment.end_position,
            ..descriptor
        };
        let successor = segment.get_successor();
        self.segments.push(segment);
        Ok(Some(successor))
    }
}
