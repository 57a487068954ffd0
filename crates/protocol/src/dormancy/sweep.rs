//! Wakes the dormant replicas that are off their target, so that maintenance moves their cells.

use std::time::Duration;

use cellswarm_types::{CellId, Timestamp};

use super::{DormantTable, MOVE_TIMEOUT, is_move_possible};
use crate::context::Context;
use crate::replica_table::ReplicaTable;

/// The time between sweeps while the placement is unchanged.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// A tick examines no further bucket after this many headers.
const HEADERS_PER_TICK: usize = 256;
const MAX_MOVING_CELLS: usize = 512;

#[derive(Default)]
pub(crate) struct DormantSweep {
    placement_version: u64,
    next_sweep_at: Timestamp,
    /// Continues from one sweep to the next, so that frequent placement changes starve no bucket.
    bucket_index: usize,
    remaining_bucket_count: usize,
    queued_cells: Vec<CellId>,
    moving_cells: Vec<(CellId, Timestamp)>,
}

impl DormantSweep {
    pub fn run_tick(&mut self, context: &Context, replicas: &mut ReplicaTable) {
        let (now, version) = (context.now, context.environment.get_placement_version());
        if std::mem::replace(&mut self.placement_version, version) != version {
            self.queued_cells.clear();
            self.next_sweep_at = now;
        }
        if self.next_sweep_at <= now {
            self.remaining_bucket_count = DormantTable::BUCKET_COUNT;
        }
        if self.remaining_bucket_count > 0 {
            self.next_sweep_at = now + SWEEP_INTERVAL;
        }
        if self.queued_cells.is_empty() {
            self.queue_cells(context, replicas.get_dormant_table());
        }
        self.moving_cells.retain(|&(cell, woken_at)| {
            now - woken_at < MOVE_TIMEOUT
                && replicas.get(cell).is_some_and(|replica| !replica.is_on_target())
        });
        while let Some(cell) =
            self.queued_cells.pop_if(|_| self.moving_cells.len() < MAX_MOVING_CELLS)
        {
            replicas.wake_replica(cell);
            self.moving_cells.push((cell, now));
        }
    }

    fn queue_cells(&mut self, context: &Context, table: &DormantTable) {
        let mut header_count = 0;
        while self.remaining_bucket_count > 0 && header_count < HEADERS_PER_TICK {
            self.remaining_bucket_count -= 1;
            self.bucket_index = (self.bucket_index + 1) % DormantTable::BUCKET_COUNT;
            for header in table.list_bucket_headers(self.bucket_index) {
                header_count += 1;
                self.queued_cells
                    .extend(is_move_possible(context, &header).then(|| header.name.id()));
            }
        }
    }
}
