//! Loads the replicas that the next messages concern into the CPU cache, all at the same time.

use cellswarm_types::CellId;
use cellswarm_types::prefetch::{Prefetch, prefetch_memory};
use smallvec::SmallVec;

use super::{Entry, ReplicaTable};
use crate::batching::CellPrefix;

/// The memory of more cells would leave the cache before its use.
pub(crate) const MAX_PREFETCHED_CELLS: usize = 64;

/// The levels of pointers, from a replica on, that a caller is about to follow.
#[derive(Clone, Copy)]
pub(crate) enum PrefetchDepth {
    Host = 1,
    Followers = 2,
    /// With the entries of the value, if a request is queued.
    Poll = 3,
}

impl ReplicaTable {
    pub fn prefetch_cells(&self, cells: impl IntoIterator<Item = CellId>, depth: PrefetchDepth) {
        let cells = cells.into_iter().take(MAX_PREFETCHED_CELLS);
        let entries = cells.filter_map(|cell| Some(&**self.entries.get(&cell)?));
        let entries: SmallVec<[&Entry; MAX_PREFETCHED_CELLS]> =
            entries.inspect(|&entry| prefetch_memory(entry)).collect();
        for depth in 1..=depth as usize {
            entries.iter().for_each(|entry| entry.replica.prefetch_level(depth));
        }
    }

    /// Prepares for [`Self::find_subject`].
    pub fn prefetch_subject(&self, prefix: CellPrefix) {
        self.entries.scan_prefix(prefix).for_each(|(_, entry)| prefetch_memory(&**entry));
    }
}
