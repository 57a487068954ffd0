//! What the data files hold: each cell's base, each partition's chunks, and the header blocks.
//!
//! # Invariant
//!
//! The catalog follows from the footers of the listed files, in ascending order. A cell is in the
//! partition that its newest base names, so the manifest write that lists a file moves all of that
//! file's cells at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellswarm_types::CellId;
use cellswarm_types::mutation::is_mutation_active;

use crate::cell_index::{CellIndex, IndexEntry};
use crate::data_file::{
    EntryKind, Extent, FileDescriptor, FileKind, FileNumber, Footer, StoredFile,
};
use crate::partition::{Partition, PartitionId};

pub(crate) struct CatalogFile {
    pub file: Arc<StoredFile>,
    /// The length of its bases that no newer base or tombstone has replaced.
    pub live_base_bytes: u64,
    /// Empty once a newer header table exists.
    pub header_blocks: Vec<Extent>,
}

impl CatalogFile {
    /// Returns the length of its entries.
    pub fn get_length(&self) -> u64 {
        self.file.descriptor.footer_offset.into()
    }
}

#[derive(Default)]
pub(crate) struct Catalog {
    pub files: BTreeMap<FileNumber, CatalogFile>,
    pub partitions: BTreeMap<PartitionId, Partition>,
    pub index: CellIndex,
    /// The cells whose base only records that their value is damaged.
    pub damaged_cells: BTreeSet<CellId>,
    pub next_partition_number: u32,
}

impl Catalog {
    /// `file` must have a higher number than every earlier one.
    pub fn add_file(&mut self, file: Arc<StoredFile>, footer: &Footer) {
        let FileDescriptor { number, kind, .. } = file.descriptor;
        if kind == FileKind::HeaderTable {
            self.files.values_mut().for_each(|older| older.header_blocks = Vec::new());
        }
        let mut added = CatalogFile { file, live_base_bytes: 0, header_blocks: Vec::new() };
        for (entry_kind, extent) in footer.list_entries(number) {
            let id = match entry_kind {
                EntryKind::Base(cell, id) => {
                    added.live_base_bytes += u64::from(extent.length);
                    self.add_base(IndexEntry {
                        cell,
                        base: extent,
                        partition: id,
                        last_chunk_file: 0,
                    });
                    id
                }
                EntryKind::Chunk(id) => {
                    // The partition is absent if the files of all its bases are gone.
                    if let Some(partition) = self.partitions.get_mut(&id) {
                        partition.chunks.push(extent);
                    }
                    id
                }
                EntryKind::HeaderBlock => {
                    added.header_blocks.push(extent);
                    continue;
                }
            };
            self.next_partition_number = self.next_partition_number.max(id.serial_number() + 1);
            let Some(partition) = self.partitions.get_mut(&id) else { continue };
            if kind == FileKind::Checkpoint {
                partition.oldest_checkpoint.get_or_insert(number);
            } else if partition.fold_files.last() != Some(&number) {
                partition.fold_files.push(number);
            }
        }
        if !is_mutation_active("forget_damaged_values") {
            self.damaged_cells.extend(&footer.damaged_cells);
        }
        self.files.insert(number, added);
    }

    fn add_base(&mut self, entry: IndexEntry) {
        let partition = self.partitions.entry(entry.partition).or_default();
        partition.cell_count += 1;
        partition.base_bytes += u64::from(entry.base.length);
        if let Some(previous) = self.index.insert(entry) {
            self.release_base(previous);
        }
    }

    pub fn remove_cell(&mut self, cell: CellId) {
        if let Some(previous) = self.index.remove(cell) {
            self.release_base(previous);
        }
    }

    fn release_base(&mut self, IndexEntry { cell, base, partition: id, .. }: IndexEntry) {
        self.damaged_cells.remove(&cell);
        let file = self.files.get_mut(&base.file).expect("a file holds one base of a cell");
        file.live_base_bytes -= u64::from(base.length);
        let partition = self.partitions.get_mut(&id).expect("each indexed cell has a partition");
        partition.cell_count -= 1;
        partition.base_bytes -= u64::from(base.length);
        if partition.cell_count == 0 {
            self.partitions.remove(&id);
        }
    }

    /// Footers do not list the cells of a chunk, so after a start any chunk may concern any cell.
    pub fn assume_chunks_of_all_cells(&mut self) {
        for entry in self.index.iter_mut() {
            let last_chunk = self.partitions[&entry.partition].chunks.last();
            entry.last_chunk_file = last_chunk.map_or(0, |chunk| chunk.file);
        }
    }

    /// Removes and returns the files without a base, chunk or header block that is needed.
    pub fn remove_unused_files(&mut self) -> Vec<Arc<StoredFile>> {
        let chunks = self.partitions.values().flat_map(|partition| &partition.chunks);
        let mut chunk_files = BTreeSet::new();
        chunk_files.extend(chunks.map(|chunk| chunk.file));
        let unused = self.files.extract_if(.., |number, file| {
            file.live_base_bytes == 0
                && file.header_blocks.is_empty()
                && !chunk_files.contains(number)
        });
        unused.map(|(_, unused)| unused.file).collect()
    }

    pub fn get_file(&self, extent: Extent) -> Arc<StoredFile> {
        self.files[&extent.file].file.clone()
    }

    pub fn list_descriptors(&self) -> Vec<FileDescriptor> {
        self.files.values().map(|listed| listed.file.descriptor).collect()
    }

    pub fn count_base_bytes(&self) -> u64 {
        self.files.values().map(|file| file.live_base_bytes).sum()
    }
}
