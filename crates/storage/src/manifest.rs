//! The manifest: which files hold a replica's records, and how far the log is known to be synced.
//!
//! # Invariant
//!
//! Two files are overwritten alternately, so a torn write leaves one intact. A change of the file
//! set or boot history is written to both before anything depends on it. Either file therefore
//! leads to every synced record, and the loss of one never yields an older state.

use cellswarm_types::codec::{decode, decode_next, encode_into};
use cellswarm_types::{LogPosition, ReplicaId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::data_file::FileDescriptor;
use crate::directory::Directory;
use crate::entry::{EntryScanner, EntrySource};
use crate::file_name::Format;
use crate::parity::LogParities;
use crate::segment::SegmentDescriptor;
use crate::{BootHistory, StorageResult};

const SLOT_COUNT: u64 = 2;
/// Two pages for the lists, and one for the parity of each log file.
const RESERVED_PAGE_COUNT: u64 = 4;

/// The part of a manifest that depends on the format.
pub(crate) trait FileList: DeserializeOwned {
    const FORMAT: Format;
}

impl FileList for Vec<FileDescriptor> {
    const FORMAT: Format = Format::Current;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest<F = Vec<FileDescriptor>> {
    pub replica: ReplicaId,
    /// Counts the successful writes. Its parity selects the file.
    pub sequence: u64,
    pub page_bytes: u64,
    pub boots: BootHistory,
    /// A log that ends below this position is corrupt.
    pub synced_position: LogPosition,
    /// Oldest first.
    pub files: F,
    /// Oldest first. Each ends where the next starts, and the last may have an unlisted successor.
    pub segments: Vec<SegmentDescriptor>,
    /// Follows the other fields in the entry. The first formats lack it.
    #[serde(skip)]
    pub log_parities: LogParities,
}

impl<F: FileList> Manifest<F> {
    /// Returns the newest intact copy.
    pub fn read_newest(directory: &Directory, replica: ReplicaId) -> StorageResult<Self> {
        let (mut copies, mut read_error) = (Vec::new(), None);
        for slot in 0..SLOT_COUNT {
            let name = F::FORMAT.get_manifest_name(replica, slot);
            let Some(file) = directory.open_optional_file(&name)? else { continue };
            file.sync_and_evict_cache()?;
            match Self::read_copy(EntrySource::new(file, &name)) {
                Err(error) if error.is_unreadable() => read_error = Some(error),
                copy => copies.extend(copy?),
            }
        }
        copies.into_iter().max_by_key(|manifest| manifest.sequence).ok_or_else(|| {
            let name = F::FORMAT.get_manifest_name(replica, 0);
            let detail = "both manifest copies are missing or damaged";
            read_error.unwrap_or_else(|| directory.create_corruption_error(&name, detail))
        })
    }

    fn read_copy(source: EntrySource) -> StorageResult<Option<Self>> {
        let mut scanner = EntryScanner::new(source.clone())?;
        let Some(location) = scanner.read_entry(0, 0)? else { return Ok(None) };
        let mut payload = scanner.get_payload(location);
        let manifest = decode_next(&mut payload)
            .map_err(|error| source.file.create_corruption_error(error))?;
        Ok(Some(Self { log_parities: decode(payload).unwrap_or_default(), ..manifest }))
    }

    /// Returns each segment with the position at which it ends, if that is recorded.
    pub fn list_segments(&self) -> impl Iterator<Item = (SegmentDescriptor, Option<LogPosition>)> {
        let end_positions = self.segments.iter().skip(1).map(|next| Some(next.start_position));
        self.segments.iter().copied().zip(end_positions.chain([None]))
    }
}

impl Manifest {
    /// Overwrites the older copy. After a failure, the next call overwrites the same copy.
    pub fn write_copy(&mut self, directory: &Directory) -> StorageResult<()> {
        let next = Self { sequence: self.sequence + 1, ..self.clone() };
        let name = Format::Current.get_manifest_name(self.replica, next.sequence % SLOT_COUNT);
        let file = directory.open_optional_file(&name)?;
        let file = file.map_or_else(|| directory.create_file(&name), Ok)?;
        let mut bytes = Vec::new();
        let payload = (&next, &next.log_parities);
        EntrySource::new(file.clone(), &name)
            .append_entry(0, &mut bytes, |output| encode_into(&payload, output));
        // A constant file length spares the sync a metadata write, and works on a full disk.
        let reserved_bytes = RESERVED_PAGE_COUNT * self.page_bytes;
        if file.get_length()? < reserved_bytes {
            bytes.resize(bytes.len().max(reserved_bytes as usize), 0);
        }
        bytes.resize(bytes.len().next_multiple_of(self.page_bytes as usize), 0);
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
        self.sequence = next.sequence;
        Ok(())
    }

    pub fn write_both_copies(&mut self, directory: &Directory) -> StorageResult<()> {
        (0..SLOT_COUNT).try_for_each(|_| self.write_copy(directory))
    }

    /// Call only while both copies on disk list the same files as `self`, and no job runs.
    pub fn remove_unlisted_files(&self, directory: &Directory) -> StorageResult<()> {
        directory.remove_files(|name| {
            Format::Current.parse_data_number(self.replica, name).is_some_and(|number| {
                self.files.binary_search_by_key(&number, |file| file.number.into()).is_err()
            })
        })
    }
}
