//! Loads all values that this node will take over from a failed host, in one pass over the disk.
//!
//! Each load needs the chunks of its partition, and those of one host's cells exceed the store's cache.
//! So loads in the order of the requests would read them many times. See journal/takeover-cost.md.

use cellswarm_types::{ReplicaId, Section};

use super::ReplicaTable;
use crate::context::Context;
use crate::packing::PackedEntry;

/// A card reads these bases and their chunks in about a second. A request may wait for all of them.
const MAX_PRELOAD_BYTES: usize = 12 << 20;
const SIZE_SAMPLE_COUNT: usize = 64;

impl ReplicaTable {
    /// Does nothing if the values are too many or too large for one pass.
    pub fn preload_values(&mut self, context: &mut Context, host: ReplicaId) {
        let follows_host = |entry: &PackedEntry| entry.replica.promised.proposer == host;
        let replicas = self.view_replicas(follows_host).filter(|replica| {
            replica.record.header().promised.proposer == host
                && replica.record.is_on_disk()
                && context.is_first_successor(host, replica.record.config())
        });
        let max_count = (MAX_PRELOAD_BYTES / self.estimate_mean_state_bytes(context).max(1))
            .min(context.node.scheduler.value_loads.count_free_recovery_loads());
        let cells = Vec::from_iter(replicas.map(|replica| replica.record.cell).take(max_count + 1));
        if cells.len() <= max_count {
            for cell in cells {
                self.update(context, cell, |replica, context| {
                    replica.record.start_takeover_load(context);
                });
            }
        }
    }

    /// Hashing gives every host values of similar sizes, so this node's own are a sample.
    fn estimate_mean_state_bytes(&self, context: &Context) -> usize {
        let values = context
            .node
            .resident_cells
            .iter()
            .filter_map(|&cell| self.get(cell)?.record.get_partial_value());
        let sizes = values.take(SIZE_SAMPLE_COUNT).map(|value| value[Section::State].byte_count());
        let (count, total_bytes) =
            sizes.fold((0, 0), |(count, total), bytes| (count + 1, total + bytes));
        total_bytes / count.max(1)
    }
}
