//! The background work of a store, in bounded steps: checkpoints, manifest updates and scrubbing.

use std::sync::Arc;

use crate::StorageResult;
use crate::checkpoint::{Checkpoint, LayoutChange};
use crate::entry::{EntryLocation, EntrySource};
use crate::manifest::Manifest;
use crate::shared::Shared;

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    manifest: Manifest,
    checkpoint: Option<Checkpoint>,
    /// True after a failed step, which may have left a partial snapshot or a damaged manifest copy.
    needs_cleanup: bool,
    /// The next source to scrub, counting snapshots and then segments, and the next entry in it.
    scrub_cursor: (usize, u32),
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, manifest: Manifest) -> Self {
        Self { shared, manifest, checkpoint: None, needs_cleanup: false, scrub_cursor: (0, 0) }
    }

    pub fn has_work(&self) -> bool {
        let state = self.shared.lock_state();
        state.failure.is_none() && (self.needs_cleanup || state.needs_checkpoint())
    }

    pub fn run_step(&mut self) -> StorageResult<()> {
        self.run_operation(Self::advance_checkpoint)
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

    fn advance_checkpoint(&mut self) -> StorageResult<()> {
        if let Some(checkpoint) = self.checkpoint.take_if(|checkpoint| checkpoint.is_complete()) {
            self.shared.directory.sync_entries()?;
            self.publish_layout(Some(&checkpoint.into_layout_change()))?;
            self.shared.directory.lock_statistics().checkpoint_count += 1;
        } else if let Some(checkpoint) = &mut self.checkpoint {
            checkpoint.write_step(self.shared.options.step_bytes)?;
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

    /// Verifies about `step_bytes` of the snapshots and closed segments against the device.
    pub fn run_scrub_step(&mut self) -> StorageResult<()> {
        let layout = self.shared.lock_state().layout.clone();
        let (source_index, start) = self.scrub_cursor;
        if let Some(snapshot) = layout.snapshots.get(source_index) {
            let indexes = start..snapshot.get_entry_count();
            self.scrub_entries(&snapshot.source, indexes.map(|index| snapshot.get_location(index)))
        } else if let Some(segment) = layout.segments.get(source_index - layout.snapshots.len()) {
            let indexes = start..segment.get_entry_count();
            self.scrub_entries(&segment.source, indexes.map(|index| segment.get_location(index)))
        } else {
            self.scrub_cursor = (0, 0);
            Ok(())
        }
    }

    fn scrub_entries(
        &mut self,
        source: &EntrySource,
        remaining: impl Iterator<Item = EntryLocation>,
    ) -> StorageResult<()> {
        let mut remaining = remaining.peekable();
        let start = remaining.peek().map_or(0, |first| first.offset);
        let is_in_step =
            |next: &EntryLocation| next.offset < start + self.shared.options.step_bytes;
        let locations: Vec<_> = std::iter::from_fn(|| remaining.next_if(is_in_step)).collect();
        let (source_index, _) = self.scrub_cursor;
        self.scrub_cursor =
            remaining.next().map_or((source_index + 1, 0), |next| (source_index, next.index));
        let Some(last) = locations.last() else { return Ok(()) };
        let length = last.get_end_offset() - start;
        source.file.evict_cache(start, length);
        self.shared.directory.lock_statistics().scrubbed_bytes += length;
        self.shared.run_unless_failed(|| source.read_entries(&locations, |_| Ok(())))
    }
}
