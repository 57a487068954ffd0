//! Writes the closed log segments, the newest snapshots or both into one new snapshot.
//!
//! A cell's deltas are only concatenated until they are as long as its value; then they are folded
//! into it. So rewriting values costs about as many bytes as the deltas themselves.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cellswarm_types::{CellId, LogRecord, RecordUpdate};

use crate::StorageResult;
use crate::chain::{CellState, Chain, IncrementalFold, is_base, prefetch_entries};
use crate::file_name::get_snapshot_name;
use crate::layout::Layout;
use crate::shared::Shared;
use crate::snapshot::Snapshot;

/// All snapshots are merged when the newer ones reach this multiple of the oldest one's length.
const FULL_MERGE_FACTOR: u64 = 2;
/// Bounds the indexes of all snapshots but the oldest at about 2 MiB.
const MAX_NEWER_ENTRY_COUNT: u32 = 120_000;
/// A merge of up to this multiple of the log size is part of a checkpoint, which saves one copy.
const SHORT_MERGE_FACTOR: u64 = 2;
/// One pass over the input files reads entries of about this multiple of the step size.
const PREFETCH_FACTOR: u64 = 4;
/// The memory that a prefetched entry takes besides its bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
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
    /// The next cells, each with its entries in memory, and whether to fold them.
    prefetched: VecDeque<(CellId, Chain, bool)>,
    /// The cell whose deltas exceed one step, while they are being folded.
    long_fold: Option<(CellId, IncrementalFold)>,
    /// Each entry is read twice: from its file, and then from memory.
    total_read_count: u32,
    read_count: u32,
    output: Snapshot,
}

/// The replacement of a checkpoint's inputs by its output.
pub(crate) struct LayoutChange {
    merged_snapshots: Range<usize>,
    merged_segment_count: usize,
    output: Arc<Snapshot>,
}

impl LayoutChange {
    pub fn apply_to(&self, layout: &mut Layout) {
        if self.merged_snapshots.is_empty() {
            // A long merge may have shortened the list meanwhile.
            layout.snapshots.push(self.output.clone());
        } else {
            layout.snapshots.splice(self.merged_snapshots.clone(), [self.output.clone()]);
        }
        layout.segments.drain(..self.merged_segment_count);
    }
}

impl Checkpoint {
    /// Starts to write the closed log segments, with the snapshots that are due for a merge. If those
    /// are long, it takes only them: see [`Self::is_long_merge`]. `may_merge` is false during one.
    pub fn start(shared: &Shared, snapshot_number: u64, may_merge: bool) -> StorageResult<Self> {
        let mut layout = shared.lock_state().layout.clone();
        let retained_count = match may_merge {
            true => count_retained_snapshots(&layout.snapshots, shared.options.max_snapshot_count),
            false => layout.snapshots.len(),
        };
        let snapshots = layout.snapshots[retained_count..].to_vec();
        let merged_bytes: u64 = snapshots.iter().map(|snapshot| snapshot.get_length()).sum();
        if snapshots.len() > 1 && merged_bytes > SHORT_MERGE_FACTOR * shared.options.log_bytes {
            layout.segments.clear();
        }
        let inputs = Layout { snapshots, segments: layout.segments.clone() };
        let name = get_snapshot_name(shared.replica, snapshot_number);
        let file = shared.directory.create_file(&name)?;
        let output = Snapshot::new(shared.replica, snapshot_number, file);
        let snapshot_counts = inputs.snapshots.iter().map(|snapshot| snapshot.get_entry_count());
        let segment_counts = inputs.segments.iter().map(|segment| segment.get_entry_count());
        Ok(Self {
            total_read_count: 2 * snapshot_counts.chain(segment_counts).sum::<u32>(),
            prefetched: VecDeque::new(),
            read_count: 0,
            remaining_cells: inputs.list_cells().into_iter(),
            layout,
            inputs,
            long_fold: None,
            output,
        })
    }

    pub fn get_snapshot_number(&self) -> u64 {
        self.output.number
    }

    /// True if it leaves the log to other checkpoints, which run concurrently.
    pub fn is_long_merge(&self) -> bool {
        self.inputs.segments.is_empty()
    }

    /// True if this long merge must speed up to end before the snapshots exceed their limit by half.
    /// `log_fill` is the fraction of the active log file that is in use.
    pub fn is_merge_behind(&self, shared: &Shared, log_fill: f64) -> bool {
        let (state, max_count) = (shared.lock_state(), shared.options.max_snapshot_count);
        let later_snapshots = &state.layout.snapshots[self.layout.snapshots.len().min(max_count)..];
        let entry_counts = later_snapshots.iter().map(|snapshot| snapshot.get_entry_count());
        let count_by_memory = MAX_NEWER_ENTRY_COUNT / entry_counts.fold(1, u32::max);
        let allowed_count = (max_count / 2).min(count_by_memory as usize).max(1);
        let closed_log_count = later_snapshots.len() + usize::from(state.needs_checkpoint());
        // One log file was already closed at the start.
        let due_progress =
            (closed_log_count as f64 + log_fill.min(1.0) - 1.0) / allowed_count as f64;
        due_progress >= (f64::from(self.read_count) / f64::from(self.total_read_count)).min(1.0)
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_cells.len() == 0 && self.prefetched.is_empty() && self.long_fold.is_none()
    }

    /// Writes about `step_bytes` and syncs them, so that a commit never queues behind more.
    /// Adds the cells whose values it finds damaged to `damaged_cells`.
    pub fn write_step(
        &mut self,
        step_bytes: u64,
        damaged_cells: &mut Vec<CellId>,
        report_progress: ProgressCallback,
    ) -> StorageResult<()> {
        let offset = self.output.get_length();
        let mut buffer = Vec::new();
        let (mut read_count, total_count) = (self.read_count, f64::from(self.total_read_count));
        let may_continue = Cell::new(true);
        let mut count_reads = |count| {
            read_count += count;
            may_continue.set(report_progress((f64::from(read_count) / total_count).min(1.0)));
        };
        while may_continue.get() && (buffer.len() as u64) < step_bytes && !self.is_complete() {
            let (cell, state) = if let Some((cell, chain, needs_fold)) = self.prefetched.pop_front()
            {
                if !needs_fold {
                    let records = concatenate_deltas(chain, || count_reads(1))?;
                    self.append_entry(cell, &records, &mut buffer);
                    continue;
                }
                (cell, chain.fold_records(|| count_reads(1))?)
            } else if let Some((cell, mut fold)) = self.long_fold.take() {
                let Some(state) =
                    fold.apply_entries(step_bytes / FOLD_STEP_DIVISOR, || count_reads(2))?
                else {
                    self.long_fold = Some((cell, fold));
                    continue;
                };
                (cell, state)
            } else {
                self.prefetch_chains(step_bytes, || count_reads(1))?;
                continue;
            };
            let records =
                convert_to_records(cell, state, || self.select_chain(cell), damaged_cells)?;
            self.append_entry(cell, &records, &mut buffer);
        }
        self.read_count = read_count;
        if buffer.is_empty() && !self.is_complete() {
            return Ok(());
        }
        self.output.source.file.write_all_at(&buffer, offset)?;
        self.output.source.file.sync_data()
    }

    /// Reads the entries of the next cells, up to the first that needs a long fold.
    fn prefetch_chains(
        &mut self,
        step_bytes: u64,
        report_progress: impl FnMut(),
    ) -> StorageResult<()> {
        let mut input_bytes = 0;
        while input_bytes < PREFETCH_FACTOR * step_bytes
            && let Some(cell) = self.remaining_cells.next()
        {
            let chain = self.select_chain(cell);
            let update_bytes: u64 = chain.list_entry_lengths().skip(1).sum();
            let needs_fold = chain.has_base() && update_bytes > 0;
            if needs_fold && update_bytes > step_bytes {
                self.long_fold = Some((cell, IncrementalFold::new(chain)));
                break;
            }
            input_bytes +=
                chain.list_entry_lengths().map(|length| length + ENTRY_OVERHEAD_BYTES).sum::<u64>();
            self.prefetched.push_back((cell, chain, needs_fold));
        }
        prefetch_entries(self.prefetched.iter_mut().map(|(_, chain, _)| chain), report_progress)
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
        let end = self.layout.snapshots.len();
        LayoutChange {
            merged_snapshots: end - self.inputs.snapshots.len()..end,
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

/// `state` is the result of folding the chain that `get_chain` returns.
fn convert_to_records(
    cell: CellId,
    state: CellState,
    get_chain: impl FnOnce() -> Chain,
    damaged_cells: &mut Vec<CellId>,
) -> StorageResult<Vec<LogRecord>> {
    Ok(match state {
        CellState::Absent => Vec::new(),
        CellState::Record(header, value) => {
            vec![LogRecord::Replace { header, value: value.encode() }]
        }
        CellState::Damaged => {
            damaged_cells.push(cell);
            concatenate_deltas(get_chain(), || {})?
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
