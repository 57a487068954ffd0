//! Partitions: sets of cells that fail over together, and so share chunks and folds.

use cellswarm_types::{Config, ReplicaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::data_file::{Extent, FileNumber};

/// Bounds the scan of a chunk for one cell.
pub(crate) const MAX_CELL_COUNT: u32 = 1024;
/// A host evicts a smaller value as a whole, and so needs its chunks again. Apart from the large
/// values, those are short, because a fold of small values is cheap and therefore frequent.
const MAX_SMALL_BASE_BYTES: usize = 6 << 10;

/// A serial number, and in the lowest bit whether this node is a first or second member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct PartitionId(u32);

impl PartitionId {
    /// True if this node hosts the cells, or takes them over when their host fails.
    pub fn is_preferred_host(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn serial_number(self) -> u32 {
        self.0 >> 1
    }
}

#[derive(Clone, Default)]
pub(crate) struct Partition {
    pub cell_count: u32,
    pub base_bytes: u64,
    /// The part of `base_bytes` whose cells have been deleted since this start.
    pub deleted_bytes: u64,
    /// Oldest first.
    pub chunks: Vec<Extent>,
    /// The oldest checkpoint file that holds one of its bases or chunks.
    pub oldest_checkpoint: Option<FileNumber>,
    /// The files of folds that have added bases to it, oldest first.
    pub fold_files: Vec<FileNumber>,
}

impl Partition {
    pub fn count_chunk_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.length)).sum()
    }
}

/// What the cells of a partition had in common when their bases were written. It follows from the
/// config, so a change of host moves no data.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct FailoverGroup {
    first_member: Option<ReplicaId>,
    is_preferred_host: bool,
    has_small_values: bool,
}

impl FailoverGroup {
    /// For values that are lost, whose config is unknown.
    pub const UNKNOWN: Self =
        Self { first_member: None, is_preferred_host: false, has_small_values: false };

    pub fn new(config: &Config, replica: ReplicaId, base_bytes: usize) -> Self {
        let is_preferred_host = config.get_rank(replica).is_some_and(|rank| rank <= 1);
        let has_small_values = is_preferred_host && base_bytes <= MAX_SMALL_BASE_BYTES;
        Self { first_member: config.members.first().copied(), is_preferred_host, has_small_values }
    }
}

struct OpenPartition {
    id: PartitionId,
    cell_count: u32,
    base_bytes: u64,
}

/// Assigns each new base to the one open partition of its group. That alone creates, splits and
/// merges partitions, and moves a cell whose config has changed.
pub(crate) struct PartitionAllocator {
    /// By group, and by whether only the current job may add to the partition.
    open_partitions: FxHashMap<(FailoverGroup, bool), OpenPartition>,
    is_job_exclusive: bool,
    next_serial_number: u32,
}

impl PartitionAllocator {
    /// No file may name a partition with `next_serial_number` or a higher one.
    pub fn new(next_serial_number: u32) -> Self {
        Self { open_partitions: FxHashMap::default(), is_job_exclusive: false, next_serial_number }
    }

    /// Keeps the partitions open for which `stays_open` returns true. An exclusive job shares no
    /// partition with another job, so that a full partition is not spread over several.
    pub fn start_job(&mut self, is_exclusive: bool, stays_open: impl Fn(PartitionId) -> bool) {
        self.is_job_exclusive = is_exclusive;
        self.open_partitions
            .retain(|&(_, was_exclusive), open| !was_exclusive && stays_open(open.id));
    }

    /// A partition takes no further base once it has `capacity_bytes`.
    pub fn assign_base(
        &mut self,
        group: FailoverGroup,
        base_bytes: u64,
        capacity_bytes: u64,
    ) -> PartitionId {
        let key = (group, self.is_job_exclusive);
        let open = self.open_partitions.entry(key).or_insert_with(|| {
            let id = PartitionId(self.next_serial_number << 1 | u32::from(group.is_preferred_host));
            self.next_serial_number += 1;
            OpenPartition { id, cell_count: 0, base_bytes: 0 }
        });
        open.cell_count += 1;
        open.base_bytes += base_bytes;
        let id = open.id;
        if open.base_bytes >= capacity_bytes || open.cell_count >= MAX_CELL_COUNT {
            self.open_partitions.remove(&key);
        }
        id
    }
}
