//! Data files, which are written once: bases, chunks and header blocks, then two copies of a footer.
//!
//! - A *base* is the operation that holds one cell's whole value.
//! - A *chunk* holds later operations of a partition's cells: `cell ID, length, operations` for
//!   each, in ascending order. A cell may continue in the next chunk.
//! - A *header block* holds `cell ID, operation` in that order, without values or deltas.

use std::sync::Arc;

use cellswarm_types::codec::encode_into;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{BaseLocation, CellId, ReplicaId, StoredBase};
use serde::{Deserialize, Serialize};

use crate::StorageResult;
use crate::directory::{DataFile, Directory};
use crate::entry::{EntrySource, HEADER_BYTES};
use crate::file_name::Format;
use crate::operation::{Operation, decode_bytes, decode_cell};
use crate::partition::PartitionId;

/// Rises with each file, so the newest base of a cell is in the file with the highest number.
pub(crate) type FileNumber = u32;

/// The location of one entry. `length` includes the entry's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub file: FileNumber,
    pub offset: u32,
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FileKind {
    /// The records of one log file.
    Checkpoint,
    /// The bases of one partition's cells.
    Fold,
    /// Every header. It makes the header blocks of older files obsolete.
    HeaderTable,
}

/// What the manifest records of a data file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FileDescriptor {
    pub number: FileNumber,
    pub kind: FileKind,
    pub footer_offset: u32,
    pub footer_length: u32,
}

/// The length of each entry, in the order of the file.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footer {
    bases: Vec<(CellId, PartitionId, u32)>,
    chunks: Vec<(PartitionId, u32)>,
    header_blocks: Vec<u32>,
    /// The cells whose base in this file only records that their value is damaged.
    pub damaged_cells: Vec<CellId>,
}

#[derive(Clone, Copy)]
pub(crate) enum EntryKind {
    Base(CellId, PartitionId),
    Chunk(PartitionId),
    HeaderBlock,
}

impl Footer {
    pub fn list_entries(&self, file: FileNumber) -> impl Iterator<Item = (EntryKind, Extent)> {
        let bases =
            self.bases.iter().map(|&(cell, id, length)| (EntryKind::Base(cell, id), length));
        let chunks = self.chunks.iter().map(|&(id, length)| (EntryKind::Chunk(id), length));
        let blocks = self.header_blocks.iter().map(|&length| (EntryKind::HeaderBlock, length));
        bases.chain(chunks).chain(blocks).scan(0, move |end_offset, (kind, length)| {
            let offset = std::mem::replace(end_offset, *end_offset + length);
            Some((kind, Extent { file, offset, length }))
        })
    }
}

/// Returns each cell of a chunk's payload with its operations.
pub(crate) fn list_chunk_cells(mut chunk: &[u8]) -> impl Iterator<Item = (CellId, &[u8])> {
    std::iter::from_fn(move || decode_cell(&mut chunk).ok().zip(decode_bytes(&mut chunk).ok()))
}

/// Returns the operations of `cell` in a chunk's payload.
pub(crate) fn find_chunk_operations(chunk: &[u8], cell: CellId) -> &[u8] {
    let found = list_chunk_cells(chunk).find(|&(other, _)| other >= cell);
    found.filter(|&(other, _)| other == cell).map_or(&[], |(_, operations)| operations)
}

/// A chunk's payload, for the search of many cells. Each step of a scan is a cache miss.
pub(crate) struct IndexedChunk {
    payload: Vec<u8>,
    /// Every [`Self::INDEX_INTERVAL`]th cell, with its offset.
    starts: Box<[(CellId, usize)]>,
}

impl IndexedChunk {
    const INDEX_INTERVAL: usize = 6;

    pub fn new(payload: Vec<u8>) -> Self {
        let mut input = &payload[..];
        let starts = std::iter::from_fn(|| {
            let offset = payload.len() - input.len();
            let cell = decode_cell(&mut input).ok()?;
            decode_bytes(&mut input).ok().map(|_| (cell, offset))
        });
        Self { starts: starts.step_by(Self::INDEX_INTERVAL).collect(), payload }
    }

    pub fn find_operations(&self, cell: CellId) -> &[u8] {
        let earlier = &self.starts[..self.starts.partition_point(|&(start, _)| start <= cell)];
        earlier
            .last()
            .map_or(&[], |&(_, offset)| find_chunk_operations(&self.payload[offset..], cell))
    }
}

/// Returns the pages and the encoded value of `base`, the payload at `extent`, unless the value is too
/// small for paging.
pub(crate) fn locate_pages(extent: Extent, base: &[u8]) -> Option<(StoredBase, &[u8])> {
    let Ok(Operation::Replace { header, value }) = Operation::decode(&mut &base[..]) else {
        return None;
    };
    let offset = u64::from(extent.offset + extent.length) - value.len() as u64;
    let location = BaseLocation { file: extent.file.into(), offset };
    Some((StoredBase::new(location, header.accepted.version, value)?, value))
}

/// A finished data file. It stays readable after its removal.
pub(crate) struct StoredFile {
    pub descriptor: FileDescriptor,
    pub source: EntrySource,
    page_bytes: u64,
}

fn create_source(file: Arc<DataFile>, replica: ReplicaId, number: FileNumber) -> EntrySource {
    EntrySource::new(file, &("data", replica, number))
}

impl StoredFile {
    pub fn open(
        directory: &Directory,
        replica: ReplicaId,
        descriptor: FileDescriptor,
        page_bytes: u64,
    ) -> StorageResult<Arc<Self>> {
        let name = Format::Current.get_data_name(replica, descriptor.number.into());
        let source = create_source(directory.open_file(&name)?, replica, descriptor.number);
        Ok(Arc::new(Self { descriptor, source, page_bytes }))
    }

    /// Reads the second copy only if the first is damaged. No page holds a part of both.
    pub fn read_footer(&self) -> StorageResult<Footer> {
        let FileDescriptor { number, footer_offset, footer_length, .. } = self.descriptor;
        let read_copy = |offset| {
            let payload =
                self.read_intact_entry(Extent { file: number, offset, length: footer_length })?;
            self.source.file.decode_payload(&payload)
        };
        let second_offset =
            (footer_offset + footer_length).next_multiple_of(self.page_bytes as u32);
        read_copy(footer_offset).or_else(|error| read_copy(second_offset).map_err(|_| error))
    }

    /// Returns the payload, or `None` if the entry fails its checksum.
    pub fn read_entry(&self, extent: Extent) -> StorageResult<Option<Vec<u8>>> {
        let mut entry = self.read_bytes(extent.offset, extent.length)?;
        let is_valid = self.verify_entry(extent, &entry).is_some();
        entry.drain(..HEADER_BYTES);
        Ok(is_valid.then_some(entry))
    }

    /// Reads an entry whose damage is corruption.
    pub fn read_intact_entry(&self, extent: Extent) -> StorageResult<Vec<u8>> {
        let payload = self.read_entry(extent)?;
        payload.ok_or_else(|| self.source.create_checksum_error(extent.offset.into()))
    }

    pub fn read_bytes(&self, offset: u32, length: u32) -> StorageResult<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.source.file.read_exact_at(&mut bytes, offset.into())?;
        Ok(bytes)
    }

    /// Returns the payload of `entry`, which was read from `extent`, if it passes its checksum.
    pub fn verify_entry<'a>(&self, extent: Extent, entry: &'a [u8]) -> Option<&'a [u8]> {
        self.source.is_valid(extent.offset, entry).then(|| &entry[HEADER_BYTES..])
    }
}

/// Writes a data file in whole pages, and syncs every few, so that no sync delays a commit for long.
pub(crate) struct FileWriter {
    number: FileNumber,
    kind: FileKind,
    source: EntrySource,
    page_bytes: u64,
    sync_bytes: usize,
    pub footer: Footer,
    /// The bytes from `written_bytes` on.
    buffer: Vec<u8>,
    written_bytes: u64,
    /// True if the written pages stay in the page cache.
    pub keeps_cache: bool,
}

impl FileWriter {
    pub fn create(
        directory: &Directory,
        replica: ReplicaId,
        (number, kind): (FileNumber, FileKind),
        options: &crate::StoreOptions,
    ) -> StorageResult<Self> {
        let file = directory.create_file(&Format::Current.get_data_name(replica, number.into()))?;
        Ok(Self {
            number,
            kind,
            source: create_source(file, replica, number),
            page_bytes: options.page_bytes,
            sync_bytes: options.step_bytes.max(2 * options.page_bytes) as usize / 2,
            footer: Footer::default(),
            buffer: Vec::new(),
            written_bytes: 0,
            keeps_cache: false,
        })
    }

    pub fn get_length(&self) -> u32 {
        let length = self.written_bytes + self.buffer.len() as u64;
        length.try_into().expect("a data file stays below 4 GiB")
    }

    /// All bases must precede all chunks, and those all header blocks.
    pub fn append_entry(&mut self, kind: EntryKind, payload: &[u8]) -> StorageResult<Extent> {
        let offset = self.get_length();
        let length = self
            .source
            .append_entry(offset, &mut self.buffer, |output| output.extend_from_slice(payload));
        match kind {
            EntryKind::Base(cell, partition) => self.footer.bases.push((cell, partition, length)),
            EntryKind::Chunk(partition) => self.footer.chunks.push((partition, length)),
            EntryKind::HeaderBlock => self.footer.header_blocks.push(length),
        }
        if self.buffer.len() >= self.sync_bytes {
            self.write_bytes(self.buffer.len() - self.buffer.len() % self.page_bytes as usize)?;
        }
        Ok(Extent { file: self.number, offset, length })
    }

    fn write_bytes(&mut self, byte_count: usize) -> StorageResult<()> {
        let file = &self.source.file;
        file.write_all_at(&self.buffer[..byte_count], self.written_bytes)?;
        if !is_mutation_active("skip_data_file_sync") {
            file.sync_data()?;
        }
        if !self.keeps_cache {
            file.evict_cache(self.written_bytes, byte_count as u64);
        }
        self.buffer.drain(..byte_count);
        self.buffer.shrink_to(2 * self.sync_bytes);
        self.written_bytes += byte_count as u64;
        Ok(())
    }

    /// Makes the content durable, but not the file's name.
    pub fn finish_file(mut self) -> StorageResult<(Arc<StoredFile>, Footer)> {
        let append_footer = |writer: &mut Self| {
            let (offset, footer) = (writer.get_length(), &writer.footer);
            writer
                .source
                .append_entry(offset, &mut writer.buffer, |output| encode_into(footer, output))
        };
        let (footer_offset, footer_length) = (self.get_length(), append_footer(&mut self));
        self.buffer.resize(self.buffer.len().next_multiple_of(self.page_bytes as usize), 0);
        append_footer(&mut self);
        self.write_bytes(self.buffer.len())?;
        let Self { number, kind, source, page_bytes, footer, .. } = self;
        let descriptor = FileDescriptor { number, kind, footer_offset, footer_length };
        Ok((Arc::new(StoredFile { descriptor, source, page_bytes }), footer))
    }
}
