//! The background work of a store, in bounded steps: checkpoints, manifest updates and scrubbing.

use std::sync::Arc;

use cellswarm_types::CellId;

use crate::StorageResult;
use crate::checkpoint::{Checkpoint, LayoutChange};
use crate::manifest::Manifest;
use crate::parity::LogParities;
use crate::scrub::Scrub;
use crate::shared::Shared;

/// What a step reports after each record.
#[derive(Clone, Copy)]
pub(crate) enum Progress {
    Checkpoint { fraction: f64 },
    Merge { is_behind: bool },
}

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    manifest: Manifest,
    checkpoint: Option<Checkpoint>,
    /// A merge of snapshots can rewrite the whole store, so it spans several checkpoints.
    merge: Option<Checkpoint>,
    /// True after a failed step, which may have left a partial snapshot or a damaged manifest copy.
    needs_cleanup: bool,
    scrub: Scrub,
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, manifest: Manifest) -> Self {
        Self {
            shared,
            manifest,
            checkpoint: None,
            merge: None,
            needs_cleanup: false,
            scrub: Scrub::default(),
        }
    }

    pub fn has_work(&self) -> bool {
        let state = self.shared.lock_state();
        state.failure.is_none()
            && (self.needs_cleanup || self.merge.is_some() || state.needs_checkpoint())
    }

    /// Returns the cells whose values the step found damaged. `log_fill` is the used fraction of the
    /// active log file. `report_progress` may block, and returns false to end the step.
    pub fn run_step(
        &mut self,
        log_fill: f64,
        report_progress: &mut dyn FnMut(Progress) -> bool,
    ) -> StorageResult<Vec<CellId>> {
        let mut damaged_cells = Vec::new();
        self.run_operation(|this| {
            this.advance_checkpoints(log_fill, &mut damaged_cells, report_progress)
        })?;
        Ok(damaged_cells)
    }

    pub fn record_synced_position(&mut self) -> StorageResult<()> {
        self.run_operation(|this| {
            if this.shared.lock_state().synced_position == this.manifest.synced_position {
                return Ok(());
            }
            this.update_manifest(None);
            this.manifest.write_copy(&this.shared.directory)
        })
    }

    /// Runs `operation`, after the cleanup that an earlier failure requires.
    fn run_operation(
        &mut self,
        operation: impl FnOnce(&mut Self) -> StorageResult<()>,
    ) -> StorageResult<()> {
        self.shared.clone().run_unless_failed(|| {
            if std::mem::replace(&mut self.needs_cleanup, true) {
                (self.checkpoint, self.merge) = (None, None);
                self.publish_layout(None)?;
            }
            operation(self)?;
            self.needs_cleanup = false;
            Ok(())
        })
    }

    fn advance_checkpoints(
        &mut self,
        log_fill: f64,
        damaged_cells: &mut Vec<CellId>,
        report_progress: &mut dyn FnMut(Progress) -> bool,
    ) -> StorageResult<()> {
        let (shared, step_bytes) = (self.shared.clone(), self.shared.options.step_bytes);
        let needs_checkpoint = shared.lock_state().needs_checkpoint();
        let is_behind =
            self.merge.as_ref().is_some_and(|merge| merge.is_merge_behind(&shared, log_fill));
        if let Some(merge) = self.merge.take_if(|merge| merge.is_complete()) {
            self.publish_snapshot(merge)?;
        } else if let Some(checkpoint) =
            self.checkpoint.take_if(|checkpoint| checkpoint.is_complete())
        {
            self.publish_snapshot(checkpoint)?;
            shared.directory.lock_statistics().checkpoint_count += 1;
        } else if let Some(merge) = self.merge.as_mut().filter(|_| is_behind || !needs_checkpoint) {
            let mut report_progress = |_| report_progress(Progress::Merge { is_behind });
            merge.write_step(step_bytes, damaged_cells, &mut report_progress)?;
        } else if let Some(checkpoint) = &mut self.checkpoint {
            let mut report_progress = |fraction| report_progress(Progress::Checkpoint { fraction });
            checkpoint.write_step(step_bytes, damaged_cells, &mut report_progress)?;
        } else if needs_checkpoint {
            let checkpoint =
                Checkpoint::start(&shared, self.manifest.sequence, self.merge.is_none())?;
            if checkpoint.is_long_merge() {
                self.merge = Some(checkpoint);
                // This gives the next snapshot another number.
                self.manifest.write_copy(&shared.directory)?;
            } else {
                self.checkpoint = Some(checkpoint);
            }
        }
        Ok(())
    }

    fn publish_snapshot(&mut self, checkpoint: Checkpoint) -> StorageResult<()> {
        self.shared.directory.sync_entries()?;
        self.publish_layout(Some(&checkpoint.into_layout_change()))
    }

    /// Makes the layout with `change` durable, and only then releases the files that it omits.
    fn publish_layout(&mut self, change: Option<&LayoutChange>) -> StorageResult<()> {
        self.update_manifest(change);
        self.manifest.write_both_copies(&self.shared.directory)?;
        if let Some(change) = change {
            change.apply_to(&mut self.shared.lock_state().layout);
        }
        let unfinished = self.checkpoint.iter().chain(&self.merge);
        let numbers = Vec::from_iter(unfinished.map(Checkpoint::get_snapshot_number));
        self.manifest.remove_unlisted_snapshots(&self.shared.directory, &numbers)
    }

    fn update_manifest(&mut self, change: Option<&LayoutChange>) {
        let state = self.shared.lock_state();
        let mut layout = state.layout.clone();
        if let Some(change) = change {
            change.apply_to(&mut layout);
        }
        self.manifest.set_layout(&layout, state.active_segment);
        self.manifest.synced_position = state.synced_position;
        self.manifest.log_parities = LogParities::default();
        for segment in &self.manifest.segments {
            let index = usize::from(segment.is_in_second_file);
            self.manifest.log_parities[index].clone_from(&state.log_parities[index]);
        }
    }

    pub fn run_scrub_step(&mut self) -> StorageResult<()> {
        self.shared.run_unless_failed(|| self.scrub.run_step(&self.shared))
    }
}
