//! Merges the closed log segments, and sometimes the newest snapshots, into one new snapshot.
//!
//! A cell's deltas are only concatenated until they are as long as its value; then they are folded
//! into it. So rewriting values costs about as many bytes as the deltas themselves.

use std::cell::Cell;
use std::sync::Arc;

use cellswarm_types::{CellId, LogRecord, RecordUpdate};

use crate::StorageResult;
use crate::chain::{CellState, Chain, IncrementalFold, is_base};
use crate::file_name::get_snapshot_name;
use crate::layout::Layout;
use crate::shared::Shared;
use crate::snapshot::Snapshot;

/// All snapshots are merged when the newer ones reach this multiple of the oldest one's length.
const FULL_MERGE_FACTOR: u64 = 2;
/// Bounds the indexes of all snapshots but the oldest at about 2 MiB.
const MAX_NEWER_ENTRY_COUNT: u32 = 120_000;
/// A step reads at most this multiple of the bytes that it may write.
const STEP_INPUT_FACTOR: u64 = 8;
/// Applying deltas takes CPU time, so a step of a long fold takes this fraction of the step size.
const FOLD_STEP_DIVISOR: u64 = 16;

/// Gets the approximate fraction of the checkpoint that is done, after each record. It may block,
/// and returns false to end the step after the current cell.
pub(crate) type ProgressCallback<'a> = &'a mut dyn FnMut(f64) -> bool;

pub(crate) struct Checkpoint {
    /// Every source that existed at the start.
    layout: Layout,
    /// The suffix of `layout` that `output` replaces.
    inputs: Layout,
    remaining_cells: std::vec::IntoIter<CellId>,
    /// The cell whose deltas exceed one step, while they are being folded.
    long_fold: Option<(CellId, IncrementalFold)>,
    input_entry_count: u32,
    read_record_count: u32,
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
        let snapshot_counts = inputs.snapshots.iter().map(|snapshot| snapshot.get_entry_count());
        let segment_counts = inputs.segments.iter().map(|segment| segment.get_entry_count());
        Ok(Self {
            input_entry_count: snapshot_counts.chain(segment_counts).sum(),
            read_record_count: 0,
            remaining_cells: inputs.list_cells().into_iter(),
            layout,
            inputs,
            long_fold: None,
            output,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_cells.len() == 0 && !self.has_long_fold()
    }

    pub fn has_long_fold(&self) -> bool {
        self.long_fold.is_some()
    }

    /// Writes about `step_bytes` and syncs them, so that a commit never queues behind more.
    /// Adds the cells whose values it finds damaged to `damaged_cells`.
    pub fn write_step(
        &mut self,
        step_bytes: u64,
        damaged_cells: &mut Vec<CellId>,
        report_progress: ProgressCallback,
    ) -> StorageResult<()> {
        let (may_continue, total_count) = (Cell::new(true), f64::from(self.input_entry_count));
        let mut count_record = |count: &mut u32| {
            *count += 1;
            may_continue.set(report_progress((f64::from(*count) / total_count).min(1.0)));
        };
        let offset = self.output.get_length();
        let (mut buffer, mut input_bytes) = (Vec::new(), 0);
        if let Some((cell, mut fold)) = self.long_fold.take() {
            let Some(state) = fold.apply_entries(step_bytes / FOLD_STEP_DIVISOR, || {
                count_record(&mut self.read_record_count)
            })?
            else {
                self.long_fold = Some((cell, fold));
                return Ok(());
            };
            let records = convert_to_records(cell, state, self.select_chain(cell), damaged_cells)?;
            self.append_entry(cell, &records, &mut buffer);
        }
        while may_continue.get()
            && (buffer.len() as u64) < step_bytes
            && input_bytes < STEP_INPUT_FACTOR * step_bytes
            && let Some(cell) = self.remaining_cells.next()
        {
            let chain = self.select_chain(cell);
            if chain.has_base() && chain.list_entry_lengths().skip(1).sum::<u64>() > step_bytes {
                self.long_fold = Some((cell, IncrementalFold::new(chain)));
                break;
            }
            input_bytes += chain.list_entry_lengths().sum::<u64>();
            let records = compact_chain(cell, chain, damaged_cells, || {
                count_record(&mut self.read_record_count)
            })?;
            self.append_entry(cell, &records, &mut buffer);
        }
        self.output.source.file.write_all_at(&buffer, offset)?;
        self.output.source.file.sync_data()
    }

    fn append_entry(&mut self, cell: CellId, records: &[LogRecord], buffer: &mut Vec<u8>) {
        if let Some(first) = records.first() {
            let index = self.output.get_entry_count();
            let length = self.output.source.encode_entry(index, &records, buffer);
            self.output.add_entry(cell, length, is_base(first));
        }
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
fn compact_chain(
    cell: CellId,
    chain: Chain,
    damaged_cells: &mut Vec<CellId>,
    report_progress: impl FnMut(),
) -> StorageResult<Vec<LogRecord>> {
    if !chain.has_base() || chain.list_entry_lengths().count() == 1 {
        return concatenate_deltas(chain, report_progress);
    }
    convert_to_records(cell, chain.clone().fold_records(report_progress)?, chain, damaged_cells)
}

/// `state` is the result of folding `chain`.
fn convert_to_records(
    cell: CellId,
    state: CellState,
    chain: Chain,
    damaged_cells: &mut Vec<CellId>,
) -> StorageResult<Vec<LogRecord>> {
    Ok(match state {
        CellState::Absent => Vec::new(),
        CellState::Record(header, value) => {
            vec![LogRecord::Replace { header, value: value.encode() }]
        }
        CellState::Damaged => {
            damaged_cells.push(cell);
            concatenate_deltas(chain, || {})?
        }
        CellState::Tombstone(config) => vec![LogRecord::Tombstone { cell, config }],
    })
}

/// Returns the records of `chain`, with consecutive `Accept`s of one ballot merged into one.
fn concatenate_deltas(
    chain: Chain,
    mut report_progress: impl FnMut(),
) -> StorageResult<Vec<LogRecord>> {
    let mut records = Vec::new();
    chain.read_records(|record| {
        report_progress();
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
    })?;
    Ok(records)
}
