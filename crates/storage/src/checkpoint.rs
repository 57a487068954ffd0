//! Merges the closed log segments, and sometimes the newest snapshots, into one new snapshot.
//!
//! A cell's deltas are only concatenated until they are as long as its value; then they are folded
//! into it. So rewriting values costs about as many bytes as the deltas themselves.

use std::collections::VecDeque;
use std::sync::Arc;

use cellswarm_types::{CellId, LogRecord, RecordUpdate};

use crate::StorageResult;
use crate::chain::{CellState, Chain, is_base};
use crate::file_name::get_snapshot_name;
use crate::layout::Layout;
use crate::shared::Shared;
use crate::snapshot::Snapshot;

/// All snapshots are merged when the newer ones reach this multiple of the oldest one's length.
const FULL_MERGE_FACTOR: u64 = 2;
/// Bounds the indexes of all snapshots but the oldest at about 2 MiB.
const MAX_NEWER_ENTRY_COUNT: u32 = 120_000;
/// The log entries of one batch of cells are at most this multiple of `step_bytes`.
const PREFETCH_FACTOR: u64 = 3;
const MAX_BATCH_CELL_COUNT: usize = 2048;

pub(crate) struct Checkpoint {
    /// Every source that existed at the start.
    layout: Layout,
    /// The suffix of `layout` that `output` replaces.
    inputs: Layout,
    remaining_cells: std::vec::IntoIter<CellId>,
    /// The cells that precede `remaining_cells` and are not yet written.
    batch: VecDeque<(CellId, Chain)>,
    output: Snapshot,
}

/// The replacement of a checkpoint's inputs by its output.
pub(crate) struct LayoutChange {
    retained_snapshot_count: usize,
    merged_segment_count: usize,
    output: Arc<Snapshot>,
}

impl LayoutChange {
    pub fn apply_to(&self, layout: &mut Layout) {
        layout.snapshots.truncate(self.retained_snapshot_count);
        layout.snapshots.push(self.output.clone());
        layout.segments.drain(..self.merged_segment_count);
    }
}

impl Checkpoint {
    pub fn start(shared: &Shared, snapshot_number: u64) -> StorageResult<Self> {
        let layout = shared.lock_state().layout.clone();
        let mut inputs = layout.clone();
        let max_count = shared.options.max_snapshot_count;
        inputs.snapshots.drain(..count_retained_snapshots(&layout.snapshots, max_count));
        let name = get_snapshot_name(shared.replica, snapshot_number);
        let file = shared.directory.create_file(&name)?;
        let output = Snapshot::new(shared.replica, snapshot_number, file);
        let remaining_cells = inputs.list_cells().into_iter();
        Ok(Self { layout, inputs, remaining_cells, batch: VecDeque::new(), output })
    }

    pub fn is_complete(&self) -> bool {
        self.batch.is_empty() && self.remaining_cells.len() == 0
    }

    /// Writes about `step_bytes` and syncs them, so that a commit never queues behind more.
    pub fn write_step(&mut self, step_bytes: u64) -> StorageResult<()> {
        if self.batch.is_empty() {
            self.prefetch_batch(PREFETCH_FACTOR * step_bytes)?;
        }
        let (offset, mut buffer) = (self.output.get_length(), Vec::new());
        while (buffer.len() as u64) < step_bytes
            && let Some((cell, chain)) = self.batch.pop_front()
        {
            let records = compact_chain(cell, chain)?;
            if let Some(first) = records.first() {
                let index = self.output.get_entry_count();
                let length = self.output.source.encode_entry(index, &records, &mut buffer);
                self.output.add_entry(cell, length, is_base(first));
            }
        }
        self.output.source.file.write_all_at(&buffer, offset)?;
        self.output.source.file.sync_data()
    }

    /// Selects the next cells and reads their log entries together, because the entries of one cell
    /// are scattered and would need a system call each. A cell above `max_bytes` is streamed alone.
    fn prefetch_batch(&mut self, max_bytes: u64) -> StorageResult<()> {
        let sources = self.inputs.segments.iter().map(|segment| &segment.source);
        let mut log_bytes = 0;
        while self.batch.len() < MAX_BATCH_CELL_COUNT
            && let Some(&cell) = self.remaining_cells.as_slice().first()
        {
            let chain = self.select_chain(cell);
            log_bytes += sources.clone().map(|source| chain.count_bytes_in(source)).sum::<u64>();
            if log_bytes > max_bytes && !self.batch.is_empty() {
                break;
            }
            self.remaining_cells.next();
            self.batch.push_back((cell, chain));
            if log_bytes > max_bytes {
                return Ok(());
            }
        }
        for source in sources {
            Chain::prefetch_entries(self.batch.iter_mut().map(|(_, chain)| chain), source)?;
        }
        Ok(())
    }

    /// Returns all entries of `cell` if its deltas are due for folding, else those in `inputs`.
    fn select_chain(&self, cell: CellId) -> Chain {
        let chain = Chain::new(self.layout.find_entries(cell));
        let base_bytes = chain.list_entry_lengths().next().unwrap_or(0);
        let update_bytes: u64 = chain.list_entry_lengths().skip(1).sum();
        if update_bytes >= base_bytes { chain } else { Chain::new(self.inputs.find_entries(cell)) }
    }

    pub fn into_layout_change(mut self) -> LayoutChange {
        self.output.shrink_index();
        LayoutChange {
            retained_snapshot_count: self.layout.snapshots.len() - self.inputs.snapshots.len(),
            merged_segment_count: self.inputs.segments.len(),
            output: Arc::new(self.output),
        }
    }
}

/// Returns how many of the oldest `snapshots` stay out of the merge.
fn count_retained_snapshots(snapshots: &[Arc<Snapshot>], max_count: usize) -> usize {
    let Some((oldest, newer)) = snapshots.split_first() else { return 0 };
    let newer_bytes: u64 = newer.iter().map(|snapshot| snapshot.get_length()).sum();
    let newer_entry_count: u32 = newer.iter().map(|snapshot| snapshot.get_entry_count()).sum();
    if newer_bytes >= FULL_MERGE_FACTOR * oldest.get_length() {
        return 0;
    }
    if snapshots.len() < max_count && newer_entry_count < MAX_NEWER_ENTRY_COUNT {
        return snapshots.len();
    }
    // Size tiers: a snapshot joins unless it is much longer than all newer ones together.
    let mut merged_bytes = 0;
    let last_retained = snapshots.iter().rposition(|snapshot| {
        let is_retained = merged_bytes > 0 && snapshot.get_length() > 2 * merged_bytes;
        merged_bytes += snapshot.get_length();
        is_retained
    });
    last_retained.map_or(0, |index| index + 1)
}

/// Returns the fewest records that have the effect of `chain`.
fn compact_chain(cell: CellId, chain: Chain) -> StorageResult<Vec<LogRecord>> {
    if !chain.is_foldable() {
        return concatenate_deltas(chain);
    }
    Ok(match chain.read_state()? {
        CellState::Absent => Vec::new(),
        CellState::Record(header, value) => {
            vec![LogRecord::Replace { header, value: value.encode() }]
        }
        CellState::Tombstone(config) => vec![LogRecord::Tombstone { cell, config }],
    })
}

/// Returns the records of `chain`, with consecutive `Accept`s of one ballot merged into one.
fn concatenate_deltas(chain: Chain) -> StorageResult<Vec<LogRecord>> {
    let mut records = Vec::new();
    chain.read_records(|record| {
        if let Some(LogRecord::Update { update: previous, .. }) = records.last_mut()
            && let RecordUpdate::Accept { ballot, delta: previous_delta, .. } = previous
            && let LogRecord::Update { update, .. } = &record
            && let RecordUpdate::Accept { ballot: None, version, status, delta } = update
        {
            // The buffer has one owner, so both conversions keep its allocation.
            let mut merged = Vec::from(std::mem::take(previous_delta));
            merged.extend_from_slice(delta);
            let (ballot, version, status) = (*ballot, *version, status.clone());
            *previous = RecordUpdate::Accept { ballot, version, status, delta: merged.into() };
        } else {
            records.push(record);
        }
        Ok(())
    })?;
    Ok(records)
}
