//! The background work of a store, in bounded steps: checkpoints, manifest updates and scrubbing.

use std::sync::Arc;

use cellswarm_types::CellId;

use crate::StorageResult;
use crate::checkpoint::{Checkpoint, LayoutChange, ProgressCallback};
use crate::manifest::Manifest;
use crate::scrub::Scrub;
use crate::shared::Shared;

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    manifest: Manifest,
    checkpoint: Option<Checkpoint>,
    /// True after a failed step, which may have left a partial snapshot or a damaged manifest copy.
    needs_cleanup: bool,
    scrub: Scrub,
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, manifest: Manifest) -> Self {
        Self { shared, manifest, checkpoint: None, needs_cleanup: false, scrub: Scrub::default() }
    }

    pub fn has_work(&self) -> bool {
        let state = self.shared.lock_state();
        state.failure.is_none() && (self.needs_cleanup || state.needs_checkpoint())
    }

    /// Returns the cells whose values the step found damaged.
    pub fn run_step(&mut self, report_progress: ProgressCallback) -> StorageResult<Vec<CellId>> {
        let mut damaged_cells = Vec::new();
        self.run_operation(|this| this.advance_checkpoint(&mut damaged_cells, report_progress))?;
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
                self.checkpoint = None;
                self.publish_layout(None)?;
            }
            operation(self)?;
            self.needs_cleanup = false;
            Ok(())
        })
    }

    fn advance_checkpoint(
        &mut self,
        damaged_cells: &mut Vec<CellId>,
        report_progress: ProgressCallback,
    ) -> StorageResult<()> {
        if let Some(checkpoint) = self.checkpoint.take_if(|checkpoint| checkpoint.is_complete()) {
            self.shared.directory.sync_entries()?;
            self.publish_layout(Some(&checkpoint.into_layout_change()))?;
            self.shared.directory.lock_statistics().checkpoint_count += 1;
        } else if let Some(checkpoint) = &mut self.checkpoint {
            checkpoint.write_step(
                self.shared.options.step_bytes,
                damaged_cells,
                report_progress,
            )?;
        } else if self.shared.lock_state().needs_checkpoint() {
            self.checkpoint = Some(Checkpoint::start(&self.shared, self.manifest.sequence)?);
        }
        Ok(())
    }

    /// Makes the layout with `change` durable, and only then releases the files that it omits.
    fn publish_layout(&mut self, change: Option<&LayoutChange>) -> StorageResult<()> {
        self.update_manifest(change);
        self.manifest.write_both_copies(&self.shared.directory)?;
        if let Some(change) = change {
            change.apply_to(&mut self.shared.lock_state().layout);
        }
        self.manifest.remove_unlisted_snapshots(&self.shared.directory)
    }

    fn update_manifest(&mut self, change: Option<&LayoutChange>) {
        let state = self.shared.lock_state();
        let mut layout = state.layout.clone();
        if let Some(change) = change {
            change.apply_to(&mut layout);
        }
        self.manifest.set_layout(&layout, state.active_segment);
        self.manifest.synced_position = state.synced_position;
    }

    pub fn run_scrub_step(&mut self) -> StorageResult<()> {
        self.shared.run_unless_failed(|| self.scrub.run_step(&self.shared))
    }
}
