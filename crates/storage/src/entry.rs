//! The checksummed entry: the unit of logs, snapshots and manifests.
//!
//! An entry is `length: u32, checksum: u32, payload`. The checksum's initial value depends on the
//! sequence that the entry belongs to and on its index there. So stale bytes in a reused file, a
//! misdirected write and an entry that follows a lost one all fail verification.

use std::sync::Arc;

use cellswarm_types::codec::{encode, encode_into};
use cellswarm_types::mutation::is_mutation_active;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::DataFile;
use crate::{StorageError, StorageResult};

pub(crate) const HEADER_BYTES: usize = 8;
/// Bounds the allocation that a damaged length field can cause.
const MAX_ENTRY_BYTES: u64 = 64 << 20;
const READ_AHEAD_BYTES: u64 = 64 << 10;

/// A file, and the salt of one sequence of entries in it.
#[derive(Clone)]
pub(crate) struct EntrySource {
    pub file: Arc<DataFile>,
    pub salt: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct EntryLocation {
    pub offset: u64,
    /// Includes the header.
    pub length: u32,
    pub index: u32,
}

impl EntryLocation {
    pub fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

impl EntrySource {
    /// `sequence_key` must differ from that of every other sequence that `file` could contain.
    pub fn new(file: Arc<DataFile>, sequence_key: &impl Serialize) -> Self {
        Self { file, salt: xxh3_64(&encode(sequence_key)) as u32 }
    }

    fn compute_header(&self, index: u32, payload: &[u8]) -> [u8; HEADER_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt ^ index);
        hasher.update(payload);
        (u64::from(hasher.finalize()) << 32 | payload.len() as u64).to_le_bytes()
    }

    /// Appends entry number `index` to `output`, and returns its length.
    pub fn encode_entry(&self, index: u32, payload: &impl Serialize, output: &mut Vec<u8>) -> u32 {
        let start = output.len();
        output.extend_from_slice(&[0; HEADER_BYTES]);
        encode_into(payload, output);
        let (header, payload) = output[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&self.compute_header(index, payload));
        let length = (output.len() - start) as u64;
        assert!(length <= MAX_ENTRY_BYTES, "entry of {length} bytes exceeds {MAX_ENTRY_BYTES}");
        length as u32
    }

    fn is_valid(&self, index: u32, entry: &[u8]) -> bool {
        let (header, payload) = entry.split_at(HEADER_BYTES);
        header == self.compute_header(index, payload)
    }

    pub fn create_checksum_error(&self, offset: u64) -> StorageError {
        self.file
            .create_corruption_error(format!("the entry at offset {offset} fails its checksum"))
    }

    /// Verifies the entries at `locations`, which ascend, and passes each payload to `visit`.
    /// Entries that are at most `max_gap_bytes` apart share a read.
    pub fn read_entries<T: DeserializeOwned>(
        &self,
        locations: &[EntryLocation],
        max_gap_bytes: u64,
        mut visit: impl FnMut(T) -> StorageResult<()>,
    ) -> StorageResult<()> {
        let can_share_read = |left: &EntryLocation, right: &EntryLocation| {
            right.offset <= left.get_end_offset() + max_gap_bytes
                && left.offset / READ_AHEAD_BYTES == right.get_end_offset() / READ_AHEAD_BYTES
        };
        let (mut buffer, mut payloads) = (Vec::new(), Vec::new());
        for group in locations.chunk_by(can_share_read) {
            let start = group[0].offset;
            buffer.resize((group[group.len() - 1].get_end_offset() - start) as usize, 0);
            self.file.read_exact_at(&mut buffer, start)?;
            for &EntryLocation { offset, length, index } in group {
                let entry = &buffer[(offset - start) as usize..][..length as usize];
                if !self.is_valid(index, entry) && !is_mutation_active("ignore_corruption") {
                    return Err(self.create_checksum_error(offset));
                }
                payloads.push(self.file.decode_payload(&entry[HEADER_BYTES..])?);
            }
            // Releases one copy of a large value before `visit` makes another.
            buffer.truncate(READ_AHEAD_BYTES as usize);
            buffer.shrink_to(READ_AHEAD_BYTES as usize);
            payloads.drain(..).try_for_each(&mut visit)?;
        }
        Ok(())
    }
}

/// Reads entries whose locations are not yet known, with read-ahead.
pub(crate) struct EntryScanner {
    source: EntrySource,
    file_length: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl EntryScanner {
    pub fn new(source: EntrySource) -> StorageResult<Self> {
        let file_length = source.file.get_length()?;
        Ok(Self { source, file_length, buffer: Vec::new(), buffer_offset: 0 })
    }

    /// Returns the location that the header at `offset` states, unless no entry can have it.
    pub fn read_location(
        &mut self,
        offset: u64,
        index: u32,
    ) -> StorageResult<Option<EntryLocation>> {
        let max_length = self.file_length.saturating_sub(offset).min(MAX_ENTRY_BYTES);
        let Some(max_payload_length) = (max_length as u32).checked_sub(HEADER_BYTES as u32) else {
            return Ok(None);
        };
        let field = self.read_bytes(offset, 4)?.try_into().expect("4 bytes were requested");
        let payload_length = u32::from_le_bytes(field);
        let is_possible = (1..=max_payload_length).contains(&payload_length);
        let length = payload_length.saturating_add(HEADER_BYTES as u32);
        Ok(is_possible.then_some(EntryLocation { offset, length, index }))
    }

    /// Returns the location and payload of entry number `index`, if it is intact at `offset`.
    pub fn read_entry<T: DeserializeOwned>(
        &mut self,
        offset: u64,
        index: u32,
    ) -> StorageResult<Option<(EntryLocation, T)>> {
        let Some(location) = self.read_location(offset, index)? else { return Ok(None) };
        self.read_bytes(offset, location.length)?;
        let entry = self.get_buffered_bytes(offset, location.length);
        if !self.source.is_valid(index, entry) {
            return Ok(None);
        }
        Ok(Some((location, self.source.file.decode_payload(&entry[HEADER_BYTES..])?)))
    }

    /// As [`Self::read_entry`], but `offset` may be the end of a commit, which padding follows.
    pub fn read_padded_entry<T: DeserializeOwned>(
        &mut self,
        offset: u64,
        index: u32,
        page_bytes: u64,
    ) -> StorageResult<Option<(EntryLocation, T)>> {
        match self.read_entry(offset, index)? {
            None => self.read_entry(offset.next_multiple_of(page_bytes), index),
            entry => Ok(entry),
        }
    }

    fn read_bytes(&mut self, offset: u64, length: u32) -> StorageResult<&[u8]> {
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + u64::from(length) > buffer_end {
            let read_length = READ_AHEAD_BYTES.max(length.into()).min(self.file_length - offset);
            self.buffer.resize(read_length as usize, 0);
            self.buffer_offset = offset;
            if self.source.file.read_exact_at(&mut self.buffer, offset).is_err() {
                // An unreadable page in the read-ahead may hold no entry.
                self.buffer.truncate(length as usize);
                self.source.file.read_exact_at(&mut self.buffer, offset)?;
            }
        }
        Ok(self.get_buffered_bytes(offset, length))
    }

    fn get_buffered_bytes(&self, offset: u64, length: u32) -> &[u8] {
        &self.buffer[(offset - self.buffer_offset) as usize..][..length as usize]
    }
}
