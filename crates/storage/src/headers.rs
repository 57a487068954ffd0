//! Headers, which are stored apart from the values, so that a start need not read those.
//!
//! # Invariant
//!
//! The header table, the header blocks of later checkpoints and the log determine every header. A
//! damaged block is corruption, because it may hide a promise, a vote, an epoch or a tombstone.

use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, RecordUpdate, StoredCell};

use crate::StorageResult;
use crate::catalog::Catalog;
use crate::data_file::{Extent, StoredFile};
use crate::memtable::Memtable;
use crate::operation::{
    Operation, ReplicaDictionary, decode_cell, decode_operations, encode_cell, starts_with_base,
};

/// The payload of a header block.
#[derive(Clone, Debug, Default)]
pub(crate) struct HeaderBlock {
    pub bytes: Vec<u8>,
    dictionary: ReplicaDictionary,
}

impl HeaderBlock {
    pub fn add_cell(&mut self, cell: CellId, stored: StoredCell) {
        self.add_operation(cell, &Operation::from_stored_cell(stored));
    }

    fn add_operation(&mut self, cell: CellId, operation: &Operation) {
        encode_cell(cell, &mut self.bytes);
        self.dictionary.encode_operation(operation, &mut self.bytes);
    }

    /// Adds the shortest operations that change the header as `base`, if any, and `updates` do.
    pub fn add_changes<'a>(
        &mut self,
        cell: CellId,
        base: &'a [u8],
        updates: impl Iterator<Item = &'a [u8]>,
    ) {
        let updates = updates.flat_map(decode_operations);
        if starts_with_base(base) {
            let (mut stored, operations) = (None, decode_operations(base));
            operations.chain(updates).for_each(|operation| operation.apply_to_header(&mut stored));
            return self.add_cell(cell, stored.expect("a base creates a header"));
        }
        let mut pending: Option<RecordUpdate> = None;
        for operation in updates {
            let Operation::Update { mut update, .. } = operation else { continue };
            match (pending.take(), &mut update) {
                (
                    Some(RecordUpdate::Accept { ballot: earlier_ballot, .. }),
                    RecordUpdate::Accept { ballot: ballot @ None, .. },
                ) => *ballot = earlier_ballot,
                (Some(update), _) => {
                    self.add_operation(cell, &Operation::Update { update, delta: &[] })
                }
                (None, _) => {}
            }
            pending = Some(update);
        }
        if let Some(update) = pending {
            self.add_operation(cell, &Operation::Update { update, delta: &[] });
        }
    }
}

/// Reads the header blocks of one file, one at a time.
pub(crate) struct HeaderCursor {
    file: Arc<StoredFile>,
    unread_blocks: std::vec::IntoIter<Extent>,
    block: HeaderBlock,
    offset: usize,
}

impl HeaderCursor {
    pub fn new(file: Arc<StoredFile>, blocks: Vec<Extent>) -> Self {
        Self { file, unread_blocks: blocks.into_iter(), block: HeaderBlock::default(), offset: 0 }
    }

    pub fn peek_cell(&mut self) -> StorageResult<Option<CellId>> {
        while self.offset == self.block.bytes.len() {
            let Some(extent) = self.unread_blocks.next() else { return Ok(None) };
            let bytes = match self.file.read_intact_entry(extent) {
                Err(_) if is_mutation_active("ignore_damaged_headers") => continue,
                result => result?,
            };
            (self.block, self.offset) = (HeaderBlock { bytes, ..HeaderBlock::default() }, 0);
        }
        let cell = decode_cell(&mut &self.block.bytes[self.offset..]);
        cell.map(Some).map_err(|error| self.file.source.file.create_corruption_error(error))
    }

    /// Applies the operations of `cell`, which must not exceed [`Self::peek_cell`].
    pub fn apply_operations(
        &mut self,
        cell: CellId,
        stored: &mut Option<StoredCell>,
    ) -> StorageResult<()> {
        while self.peek_cell()? == Some(cell) {
            let mut input = &self.block.bytes[self.offset + size_of::<CellId>()..];
            let operation = self.block.dictionary.decode_operation(&mut input);
            operation
                .map_err(|error| self.file.source.file.create_corruption_error(error))?
                .apply_to_header(stored);
            self.offset = self.block.bytes.len() - input.len();
        }
        Ok(())
    }
}

/// Merges the header blocks of all data files, with one block of each in memory.
pub(crate) struct HeaderMerge {
    /// Oldest first.
    cursors: Vec<HeaderCursor>,
}

impl HeaderMerge {
    pub fn new(catalog: &Catalog) -> Self {
        let files = catalog.files.values().filter(|file| !file.header_blocks.is_empty());
        let cursors =
            files.map(|file| HeaderCursor::new(file.file.clone(), file.header_blocks.clone()));
        Self { cursors: cursors.collect() }
    }

    /// Returns the lowest cell that [`Self::read_cell`] has not read.
    pub fn peek_cell(&mut self) -> StorageResult<Option<CellId>> {
        self.cursors.iter_mut().try_fold(None, |lowest, cursor| {
            Ok(cursor.peek_cell()?.into_iter().chain(lowest).min())
        })
    }

    /// `cell` must not exceed [`Self::peek_cell`].
    pub fn read_cell(&mut self, cell: CellId) -> StorageResult<Option<StoredCell>> {
        let mut stored = None;
        self.cursors
            .iter_mut()
            .try_for_each(|cursor| cursor.apply_operations(cell, &mut stored))?;
        Ok(stored)
    }
}

/// The records and tombstones of a store in ascending order, packed into about 40 bytes each.
#[derive(Clone, Debug, Default)]
pub struct StoredCells {
    block: HeaderBlock,
    count: usize,
}

impl StoredCells {
    /// Reads the headers of `catalog`, removes the cells with a tombstone from it, and applies
    /// `memtables` in order.
    pub(crate) fn read_all(
        catalog: &mut Catalog,
        memtables: [&Memtable; 2],
    ) -> StorageResult<Self> {
        let (mut cells, mut merge) = (Self::default(), HeaderMerge::new(catalog));
        let mut logged_cells = memtables.map(Memtable::list_cells).concat();
        logged_cells.sort_unstable_by_key(|&cell| std::cmp::Reverse(cell));
        logged_cells.dedup();
        while let Some(cell) =
            merge.peek_cell()?.into_iter().chain(logged_cells.last().copied()).min()
        {
            let mut stored = merge.read_cell(cell)?;
            // The catalog describes only the data files, whatever the log adds.
            if !matches!(stored, Some(StoredCell::Record(_))) {
                catalog.remove_cell(cell);
            }
            if logged_cells.pop_if(|logged| *logged == cell).is_some() {
                for memtable in memtables {
                    let (base, updates) = memtable.find_operations(cell);
                    let operations = [base]
                        .into_iter()
                        .chain(memtable.list_updates(&updates))
                        .flat_map(decode_operations);
                    operations.for_each(|operation| operation.apply_to_header(&mut stored));
                }
            }
            if let Some(stored) = stored {
                cells.block.add_cell(cell, stored);
                cells.count += 1;
            }
        }
        Ok(cells)
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn iter(&self) -> StoredCellIterator<&[u8]> {
        StoredCellIterator { bytes: &self.block.bytes, offset: 0, dictionary: Default::default() }
    }

    /// Takes time linear in the number of cells.
    pub fn find_cell(&self, cell: CellId) -> Option<StoredCell> {
        self.iter().find(|(other, _)| *other == cell).map(|(_, stored)| stored)
    }
}

impl IntoIterator for StoredCells {
    type Item = (CellId, StoredCell);
    type IntoIter = StoredCellIterator<Vec<u8>>;

    fn into_iter(self) -> Self::IntoIter {
        StoredCellIterator { bytes: self.block.bytes, offset: 0, dictionary: Default::default() }
    }
}

pub struct StoredCellIterator<B> {
    bytes: B,
    offset: usize,
    dictionary: ReplicaDictionary,
}

impl<B: AsRef<[u8]>> Iterator for StoredCellIterator<B> {
    type Item = (CellId, StoredCell);

    fn next(&mut self) -> Option<Self::Item> {
        let (mut input, mut stored) = (&self.bytes.as_ref()[self.offset..], None);
        let cell = decode_cell(&mut input).ok()?;
        let operation = self.dictionary.decode_operation(&mut input);
        operation.expect("read_all encoded this operation").apply_to_header(&mut stored);
        self.offset = self.bytes.as_ref().len() - input.len();
        Some((cell, stored?))
    }
}
