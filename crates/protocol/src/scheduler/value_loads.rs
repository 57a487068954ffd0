//! Queues the hosts that need their value, or pages of it, from the disk. See journal/bugs/k29-loads-outlive-requests.md.
//!
//! # Invariant
//!
//! A host starts a load only while it has work, and while few other hosts are loading. The store
//! can neither cancel nor reorder a load, and stops syncing when its own queue is full.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{CellId, ClassSelector, Timestamp, WorkClass};
use rustc_hash::FxHashMap;

/// Keeps a board's load thread busy through a sync and a pause of the event loop.
const MAX_RUNNING_LOADS: usize = 32;
/// The same for the class `Recovery`, beside the others. The store sorts the loads that wait together,
/// so that those of a takeover share their reads.
const MAX_RECOVERY_LOADS: usize = 256;

#[derive(Default)]
pub(crate) struct ValueLoads {
    /// Those of the other classes, and those of `Recovery`.
    running_cells: [Vec<CellId>; 2],
    /// Also counts the loads that do not wait here, such as those for transfers.
    pending_count: usize,
    /// By class, with the time of each entry. An entry counts only if `classes` agrees with it.
    queues: [VecDeque<(Timestamp, CellId)>; WorkClass::COUNT],
    classes: FxHashMap<CellId, WorkClass>,
    selector: ClassSelector,
    /// By read ID.
    page_reads: FxHashMap<u64, CellId>,
    /// The cell that [`Self::select_next_cell`] has just returned.
    selected_cell: Option<CellId>,
}

fn has_capacity(running_cells: &[Vec<CellId>; 2], class: WorkClass) -> bool {
    match class {
        WorkClass::Recovery => running_cells[1].len() < MAX_RECOVERY_LOADS,
        _ => running_cells[0].len() < MAX_RUNNING_LOADS,
    }
}

impl ValueLoads {
    /// Returns true if `cell` must start its load now. Otherwise it waits, in `class` or a higher one.
    pub fn try_start_load(&mut self, now: Timestamp, cell: CellId, class: WorkClass) -> bool {
        let is_recovery = class == WorkClass::Recovery;
        let is_next = self.selected_cell.take() == Some(cell)
            || WorkClass::ALL.into_iter().all(|other| {
                (other == WorkClass::Recovery) != is_recovery
                    || self.queues[other as usize].is_empty()
            });
        if is_next && has_capacity(&self.running_cells, class) {
            self.running_cells[usize::from(is_recovery)].push(cell);
            return true;
        }
        if self.classes.get(&cell).is_none_or(|&other| class < other) {
            self.classes.insert(cell, class);
            self.queues[class as usize].push_back((now, cell));
        }
        false
    }

    /// Call it for every load, whether or not it has waited here.
    pub fn record_load(&mut self) {
        self.pending_count += 1;
    }

    /// True if a load that nothing waits for must not start.
    pub fn is_busy(&self) -> bool {
        self.pending_count >= MAX_RUNNING_LOADS
    }

    /// Call it for every read of pages, beside [`Self::record_load`].
    pub fn record_page_read(&mut self, read_id: u64, cell: CellId) {
        self.page_reads.insert(read_id, cell);
    }

    /// Returns the cell of the read.
    pub fn finish_page_read(&mut self, read_id: u64) -> Option<CellId> {
        self.page_reads.remove(&read_id).inspect(|&cell| self.finish_load(cell))
    }

    pub fn finish_load(&mut self, cell: CellId) {
        self.pending_count = self.pending_count.saturating_sub(1);
        self.running_cells.iter_mut().for_each(|cells| cells.retain(|&other| other != cell));
    }

    /// Returns a cell that may load, and that the caller must poll next. It may have no work left.
    pub fn select_next_cell(&mut self) -> Option<CellId> {
        self.selected_cell = None;
        while self.selected_cell.is_none() {
            let class = self.selector.select_class(|class| {
                !self.queues[class as usize].is_empty() && has_capacity(&self.running_cells, class)
            })?;
            let (_, cell) = self.queues[class as usize].pop_front()?;
            if self.classes.get(&cell) == Some(&class) {
                self.classes.remove(&cell);
                self.selected_cell = Some(cell);
            }
        }
        self.selected_cell
    }

    /// Returns how long the oldest entry has waited. A takeover loads each value once, however few calls
    /// this node admits, so its loads do not count.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        let classes = WorkClass::ALL.into_iter().filter(|&class| class != WorkClass::Recovery);
        let oldest_entries = classes.filter_map(|class| self.queues[class as usize].front());
        oldest_entries.map(|&(time, _)| now - time).max().unwrap_or_default()
    }
}
