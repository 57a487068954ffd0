//! Wakes the packed replicas that need maintenance, a limited number at a time.

use cellswarm_types::{CellId, CellName, Timestamp};

use super::slot::TargetState;
use super::table::SlotIndex;
use super::{MAINTENANCE_TIMEOUT, MOVE_TIMEOUT, PackedReplica, PackedRole, PackedTable};
use crate::context::Context;
use crate::replica_table::ReplicaTable;
use crate::takeover::Takeovers;

/// A tick examines no further bucket after this many replicas.
const IDLE_REPLICAS_PER_TICK: usize = 256;
/// The same after a tick that has woken a replica, or has found a new placement.
const BUSY_REPLICAS_PER_TICK: usize = 1024;
/// For each role, so that no role can occupy the turns of another.
const MAX_WOKEN_CELLS: usize = 512;

#[derive(Default)]
pub(crate) struct PackedSweep {
    bucket_index: usize,
    is_busy: bool,
    /// By role: the replicas that this sweep has woken, each with the end of its turn.
    woken_cells: [Vec<(CellId, Timestamp)>; 3],
}

impl PackedSweep {
    pub fn run_tick(
        &mut self,
        context: &Context,
        replicas: &mut ReplicaTable,
        takeovers: &mut Takeovers,
    ) {
        for cells in &mut self.woken_cells {
            cells.retain(|&(cell, deadline)| {
                context.now < deadline
                    && replicas.get(cell).is_some_and(|replica| replica.needs_maintenance(context))
            });
            cells.shrink_to(2 * cells.len());
        }
        let cells = self.select_cells(context, replicas.get_packed_table_mut());
        self.is_busy |= !cells.is_empty();
        for cell in cells {
            replicas.wake_replica(cell);
            // A takeover must not wait for the next pass of maintenance.
            if let Some(replica) =
                replicas.get(cell).filter(|replica| replica.needs_takeover(context))
            {
                takeovers
                    .record_failed_peer(replica.record.header().promised.proposer, context.now);
            }
        }
    }

    fn select_cells(&mut self, context: &Context, table: &mut PackedTable) -> Vec<CellId> {
        let placement_version = Some(context.environment.get_placement_version());
        let max_count = match std::mem::take(&mut self.is_busy) {
            true => BUSY_REPLICAS_PER_TICK,
            false => IDLE_REPLICAS_PER_TICK,
        };
        let (mut cells, mut examined_count) = (Vec::new(), 0);
        for _ in 0..table.buckets.len() {
            if examined_count >= max_count {
                break;
            }
            self.bucket_index = (self.bucket_index + 1) % table.buckets.len();
            let bucket = &mut table.buckets[self.bucket_index];
            let has_new_placement =
                std::mem::replace(&mut bucket.placement_version, placement_version)
                    != placement_version;
            self.is_busy |= has_new_placement;
            examined_count += bucket.slots.len();
            for slot in 0..bucket.slots.len() {
                let index = SlotIndex { bucket: self.bucket_index, slot };
                let mut replica = table.decode_entry(index).replica;
                if has_new_placement {
                    let name = table.decode_entry(index).decode_name();
                    let target =
                        context.environment.select_move_target(&name, &replica.config.members);
                    replica.is_on_target = target == replica.config.members;
                    table.get_slot_mut(index).flags.set_target_state(match replica.is_on_target {
                        true => TargetState::Reached,
                        false => TargetState::Changed,
                    });
                }
                let target_state = table.get_slot_mut(index).flags.get_target_state();
                let get_name = || table.decode_entry(index).decode_name();
                if self.try_start_turn(context, &replica, get_name, target_state) {
                    cells.push(replica.cell);
                }
            }
        }
        cells
    }

    fn try_start_turn(
        &mut self,
        context: &Context,
        replica: &PackedReplica,
        get_name: impl FnOnce() -> CellName,
        target_state: TargetState,
    ) -> bool {
        let (role_index, timeout) = match replica.role {
            PackedRole::Dormant { since: Some(time) }
                if target_state == TargetState::Missed && context.now - time < MOVE_TIMEOUT =>
            {
                return false;
            }
            PackedRole::Dormant { .. } => (0, MOVE_TIMEOUT),
            PackedRole::Follower { .. } => (1, MAINTENANCE_TIMEOUT),
            PackedRole::Host { .. } => (2, MAINTENANCE_TIMEOUT),
        };
        let cells = &mut self.woken_cells[role_index];
        let starts_turn =
            cells.len() < MAX_WOKEN_CELLS && replica.needs_maintenance(context, get_name);
        cells.extend(starts_turn.then_some((replica.cell, context.now + timeout)));
        starts_turn
    }
}
