//! The background work of a store, in bounded steps: one job at a time writes one data file.
//!
//! # Invariants
//!
//! - Jobs never overlap. So a base includes every chunk of older files, and none of its own file
//!   or of newer ones.
//! - A data file is durable before a manifest lists it. Both manifest copies omit a data file or
//!   log segment before it is removed or overwritten.

mod checkpoint;
mod fold;
mod output;
mod schedule;
mod scrub;

use std::cmp::Reverse;
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;

use self::checkpoint::Checkpoint;
use self::fold::Fold;
use self::output::JobOutput;
use self::schedule::{FoldSchedule, OVERDUE_PRESSURE};
use self::scrub::Scrub;
use crate::data_file::{FileKind, FileNumber, FileWriter};
use crate::headers::{HeaderBlock, HeaderMerge};
use crate::manifest::Manifest;
use crate::partition::{MAX_CELL_COUNT, Partition, PartitionAllocator, PartitionId};
use crate::shared::{FoldPriority, Shared, SharedState};
use crate::{StorageEvent, StorageResult};

/// A partition under more pressure takes no new base, which it would soon have to rewrite.
const MAX_OPEN_PRESSURE: f64 = 0.5;

struct JobContext<'a> {
    shared: &'a Shared,
    allocator: &'a mut PartitionAllocator,
    output: &'a mut JobOutput,
    report_progress: &'a mut dyn FnMut(),
}

enum Job {
    Checkpoint(Checkpoint),
    Fold(Fold),
    /// Writes a header table.
    HeaderMerge(HeaderMerge),
}

impl Job {
    /// Does a small unit of work. Returns the bytes handled, or `None` at the end.
    fn advance(&mut self, context: &mut JobContext) -> StorageResult<Option<u64>> {
        let merge = match self {
            Self::Checkpoint(checkpoint) => return checkpoint.advance(context),
            Self::Fold(fold) => return fold.advance(context),
            Self::HeaderMerge(merge) => merge,
        };
        let mut block = HeaderBlock::default();
        while block.bytes.len() < context.shared.options.get_header_block_bytes()
            && let Some(cell) = merge.peek_cell()?
        {
            if let Some(stored) = merge.read_cell(cell)? {
                block.add_cell(cell, stored);
            }
            (context.report_progress)();
        }
        context.output.write_header_block(&block)?;
        Ok((!block.bytes.is_empty()).then_some(block.bytes.len() as u64))
    }
}

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    manifest: Manifest,
    allocator: PartitionAllocator,
    next_file_number: FileNumber,
    job: Option<(Job, JobOutput)>,
    /// The next fold by the schedule, with its pressure.
    due_fold: Option<(PartitionId, f64)>,
    is_header_merge_due: bool,
    /// True if a job has removed files since the last call of [`Self::record_synced_position`].
    has_removed_files: bool,
    /// The length of the active log file that is evicted from the page cache, in `step_bytes`.
    evicted_step_count: u64,
    events: Vec<StorageEvent>,
    /// True after a failed step, which may have left a partial file or a damaged manifest copy.
    needs_cleanup: bool,
    scrub: Scrub,
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, manifest: Manifest) -> Self {
        let next_partition_number = shared.lock_state().catalog.next_partition_number;
        let mut maintenance = Self {
            next_file_number: manifest.files.last().map_or(0, |file| file.number) + 1,
            shared,
            manifest,
            allocator: PartitionAllocator::new(next_partition_number),
            job: None,
            due_fold: None,
            is_header_merge_due: false,
            has_removed_files: false,
            evicted_step_count: 0,
            events: Vec::new(),
            needs_cleanup: false,
            scrub: Scrub::default(),
        };
        maintenance.update_schedule(&maintenance.shared.clone().lock_state());
        maintenance
    }

    pub fn has_work(&self) -> bool {
        let state = self.shared.lock_state();
        state.failure.is_none()
            && (self.needs_cleanup
                || self.job.is_some()
                || self.due_fold.is_some()
                || self.is_header_merge_due
                || state.closed_memtable.is_some()
                || !state.requested_folds.is_empty())
    }

    /// True if an urgent fold runs, or waits for the current job.
    pub fn has_urgent_fold(&self) -> bool {
        let state = self.shared.lock_state();
        state.requested_folds.values().any(|&priority| priority == FoldPriority::Urgent)
    }

    /// Advances the current or next job by about `step_bytes`. `report_progress` may block.
    pub fn run_step(
        &mut self,
        report_progress: &mut dyn FnMut(),
    ) -> StorageResult<Vec<StorageEvent>> {
        self.run_operation(|this| match this.advance_job(report_progress)? {
            true => this.publish_catalog(),
            false => Ok(()),
        })?;
        Ok(std::mem::take(&mut self.events))
    }

    /// Runs every job that is due, and writes no manifest. This builds a converted store.
    pub fn run_unpublished_jobs(&mut self) -> StorageResult<()> {
        while self.has_work() {
            self.advance_job(&mut || {})?;
            self.events.clear();
        }
        Ok(())
    }

    /// Call it about once a second.
    pub fn record_synced_position(&mut self) -> StorageResult<()> {
        if !std::mem::take(&mut self.has_removed_files) {
            self.close_removed_files();
        }
        self.run_operation(|this| {
            if this.shared.lock_state().active_segment.end_position == this.manifest.synced_position
            {
                return Ok(());
            }
            this.evict_log();
            this.update_manifest();
            this.manifest.write_copy(&this.shared.directory)
        })
    }

    pub fn run_scrub_step(&mut self) -> StorageResult<()> {
        self.shared.run_unless_failed(|| self.scrub.run_step(&self.shared))
    }

    /// Runs `operation`, after the cleanup that an earlier failure requires.
    fn run_operation(
        &mut self,
        operation: impl FnOnce(&mut Self) -> StorageResult<()>,
    ) -> StorageResult<()> {
        self.shared.clone().run_unless_failed(|| {
            if std::mem::replace(&mut self.needs_cleanup, true) {
                self.job = None;
                self.close_removed_files();
                self.publish_catalog()?;
            }
            operation(self)?;
            self.needs_cleanup = false;
            Ok(())
        })
    }

    /// Returns true if a job has ended, and so has changed the catalog.
    fn advance_job(&mut self, report_progress: &mut dyn FnMut()) -> StorageResult<bool> {
        if self.job.is_none() {
            self.job = self.start_job()?;
        }
        let Some((job, output)) = &mut self.job else { return Ok(false) };
        let (shared, allocator) = (&*self.shared, &mut self.allocator);
        let mut context = JobContext { shared, allocator, output, report_progress };
        let mut step_bytes = 0;
        while let Some(byte_count) = job.advance(&mut context)? {
            (context.report_progress)();
            step_bytes += byte_count;
            if step_bytes >= shared.options.step_bytes {
                return Ok(false);
            }
        }
        self.finish_job().map(|()| true)
    }

    fn start_job(&mut self) -> StorageResult<Option<(Job, JobOutput)>> {
        let Shared { directory, replica, options, .. } = &*self.shared;
        let mut state = self.shared.lock_state();
        let SharedState { catalog, closed_memtable, requested_folds, .. } = &mut *state;
        requested_folds.retain(|id, _| catalog.partitions.contains_key(id));
        let requested_fold = requested_folds.iter().min_by_key(|&(_, &priority)| Reverse(priority));
        let schedule = FoldSchedule::new(catalog, options, *replica);
        let overdue_fold = self.due_fold.filter(|&(_, pressure)| pressure >= OVERDUE_PRESSURE);
        let next_fold = (overdue_fold.map(|(id, _)| id))
            .or(requested_fold.map(|(&id, _)| id))
            .or(self.due_fold.map(|(id, _)| id));
        let (mut capacity_bytes, mut folded_id, mut is_exclusive) =
            (schedule.get_partition_bytes(), None, false);
        let (job, kind) = if self.is_header_merge_due {
            (Job::HeaderMerge(HeaderMerge::new(catalog)), FileKind::HeaderTable)
        } else if let (Some(memtable), None) = (closed_memtable, overdue_fold) {
            (Job::Checkpoint(Checkpoint::new(memtable.clone())), FileKind::Checkpoint)
        } else if let Some(id) = next_fold {
            // Small partitions merge, and a large one splits only after real growth.
            let Partition { base_bytes, cell_count, .. } = catalog.partitions[&id];
            (folded_id, is_exclusive) =
                (Some(id), 2 * base_bytes >= capacity_bytes || 2 * cell_count >= MAX_CELL_COUNT);
            capacity_bytes += capacity_bytes / 2;
            (Job::Fold(Fold::new(catalog, id, &self.shared)), FileKind::Fold)
        } else {
            return Ok(None);
        };
        self.allocator.start_job(is_exclusive, |id| {
            let partition = catalog.partitions.get(&id).filter(|_| folded_id != Some(id));
            partition.is_some_and(|partition| {
                schedule.compute_pressure(id, partition) <= MAX_OPEN_PRESSURE
            })
        });
        drop(state);
        let number = self.next_file_number;
        self.next_file_number += 1;
        let writer = FileWriter::create(directory, *replica, (number, kind), options)?;
        Ok(Some((job, JobOutput::new(writer, *replica, capacity_bytes))))
    }

    fn finish_job(&mut self) -> StorageResult<()> {
        let Some((job, JobOutput { writer, hosted_bases, .. })) = self.job.take() else {
            return Ok(());
        };
        let (file, footer) = writer.finish_file()?;
        let shared = self.shared.clone();
        shared.directory.sync_entries()?;
        let (number, mut state) = (file.descriptor.number, shared.lock_state());
        state.catalog.add_file(file, &footer);
        match &job {
            Job::Checkpoint(checkpoint) => {
                checkpoint.update_catalog(&mut state.catalog, number);
                state.closed_memtable = None;
                shared.directory.lock_statistics().checkpoint_count += 1;
            }
            Job::Fold(_) => shared.directory.lock_statistics().fold_count += 1,
            Job::HeaderMerge(_) => {}
        }
        let removed_files = state.catalog.remove_unused_files();
        self.has_removed_files = true;
        let earlier_files = std::mem::replace(&mut state.removed_files, removed_files);
        self.update_schedule(&state);
        drop(state);
        drop(earlier_files);
        self.events
            .extend(footer.damaged_cells.iter().map(|&cell| StorageEvent::ValueDamaged { cell }));
        self.events
            .extend((!hosted_bases.is_empty()).then_some(StorageEvent::Folded(hosted_bases)));
        Ok(())
    }

    /// Only a recovery reads the log, so its pages would waste the page cache. An eviction can wait
    /// for every CPU, and therefore happens neither in a commit nor in a load.
    fn evict_log(&mut self) {
        let segment = self.shared.lock_state().active_segment.clone();
        let step_count = segment.end_offset / self.shared.options.step_bytes;
        if std::mem::replace(&mut self.evicted_step_count, step_count) < step_count {
            segment.source.file.evict_cache(0, step_count * self.shared.options.step_bytes);
        }
    }

    /// This frees their blocks, which is I/O, and so happens outside the lock.
    fn close_removed_files(&self) {
        let files = std::mem::take(&mut self.shared.lock_state().removed_files);
        drop(files);
    }

    fn update_schedule(&mut self, SharedState { catalog, .. }: &SharedState) {
        self.shared.directory.lock_statistics().partition_count = catalog.partitions.len() as u64;
        let options = &self.shared.options;
        self.due_fold = FoldSchedule::new(catalog, options, self.shared.replica).select_partition();
        let header_files = catalog.files.values().filter(|file| !file.header_blocks.is_empty());
        self.is_header_merge_due = header_files.count() > options.max_header_file_count;
    }

    /// Makes the catalog durable, and only then releases the files that it omits.
    fn publish_catalog(&mut self) -> StorageResult<()> {
        let omitted_count = self.update_manifest();
        if is_mutation_active("remove_files_before_manifest") {
            self.manifest.remove_unlisted_files(&self.shared.directory)?;
        }
        if is_mutation_active("publish_one_manifest_copy") {
            self.manifest.write_copy(&self.shared.directory)?;
        } else {
            self.manifest.write_both_copies(&self.shared.directory)?;
        }
        self.shared.lock_state().closed_segments.drain(..omitted_count);
        self.manifest.remove_unlisted_files(&self.shared.directory)
    }

    /// Returns how many of the oldest closed segments the manifest omits.
    fn update_manifest(&mut self) -> usize {
        let state = self.shared.lock_state();
        let active = state.active_segment.descriptor;
        let segments = state.closed_segments.iter().map(|segment| segment.descriptor);
        let segments = segments.chain([active]).filter(|segment| {
            state.closed_memtable.is_some() || segment.is_in_second_file == active.is_in_second_file
        });
        self.manifest.segments = segments.collect();
        self.manifest.files = state.catalog.list_descriptors();
        self.manifest.synced_position = state.active_segment.end_position;
        self.manifest.log_parities = Default::default();
        for segment in &self.manifest.segments {
            let index = usize::from(segment.is_in_second_file);
            self.manifest.log_parities[index].clone_from(&state.log_parities[index]);
        }
        state.closed_segments.len() + 1 - self.manifest.segments.len()
    }
}
