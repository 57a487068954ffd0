//! The checksummed entry: the unit of logs, data files and manifests.
//!
//! An entry is `length: u32, checksum: u32, payload`. The checksum's initial value depends on the
//! sequence that the entry belongs to and on its index there. So stale bytes in a reused file, a
//! misdirected write and an entry that follows a lost one all fail verification.

use std::sync::Arc;

use cellswarm_types::codec::encode;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::DataFile;
use crate::{StorageError, StorageResult};

pub(crate) const HEADER_BYTES: usize = 8;
/// Bounds the allocation that a damaged length field can cause.
const MAX_ENTRY_BYTES: u64 = 64 << 20;
const READ_AHEAD_BYTES: u64 = 128 << 10;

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

    /// Appends entry number `index` with the payload that `write_payload` appends, and returns its length.
    pub fn append_entry(
        &self,
        index: u32,
        output: &mut Vec<u8>,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> u32 {
        let start = output.len();
        output.extend_from_slice(&[0; HEADER_BYTES]);
        write_payload(output);
        self.write_header(index, &mut output[start..]);
        (output.len() - start) as u32
    }

    /// Fills the first bytes of `entry`, which its payload follows.
    pub fn write_header(&self, index: u32, entry: &mut [u8]) {
        let length = entry.len() as u64;
        assert!(length <= MAX_ENTRY_BYTES, "entry of {length} bytes exceeds {MAX_ENTRY_BYTES}");
        let (header, payload) = entry.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&self.compute_header(index, payload));
    }

    pub fn is_valid(&self, index: u32, entry: &[u8]) -> bool {
        let (header, payload) = entry.split_at(HEADER_BYTES);
        header == self.compute_header(index, payload)
    }

    pub fn create_checksum_error(&self, offset: u64) -> StorageError {
        self.file
            .create_corruption_error(format!("the entry at offset {offset} fails its checksum"))
    }

    pub fn read_payload(&self, location: EntryLocation) -> StorageResult<Vec<u8>> {
        let mut entry = vec![0; location.length as usize];
        self.file.read_exact_at(&mut entry, location.offset)?;
        if !self.is_valid(location.index, &entry) {
            return Err(self.create_checksum_error(location.offset));
        }
        Ok(entry.split_off(HEADER_BYTES))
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

    /// Returns the location of entry number `index`, if it is intact at `offset`.
    pub fn read_entry(&mut self, offset: u64, index: u32) -> StorageResult<Option<EntryLocation>> {
        let Some(location) = self.read_location(offset, index)? else { return Ok(None) };
        self.read_bytes(offset, location.length)?;
        let entry = self.get_buffered_bytes(offset, location.length);
        Ok(self.source.is_valid(index, entry).then_some(location))
    }

    /// As [`Self::read_entry`], but `offset` may be the end of a commit, which padding follows.
    pub fn read_padded_entry(
        &mut self,
        offset: u64,
        index: u32,
        page_bytes: u64,
    ) -> StorageResult<Option<EntryLocation>> {
        match self.read_entry(offset, index)? {
            None => self.read_entry(offset.next_multiple_of(page_bytes), index),
            location => Ok(location),
        }
    }

    /// `location` must be the result of the last read.
    pub fn get_payload(&self, location: EntryLocation) -> &[u8] {
        &self.get_buffered_bytes(location.offset, location.length)[HEADER_BYTES..]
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
