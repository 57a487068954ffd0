//! Lists a node's replicas in short steps, so that a large table does not block the event loop.

use cellswarm_types::{CellId, CellName, ReplicaId, ReplicaSet, ValueStatus};
use serde::{Deserialize, Serialize};

use crate::replica_table::ReplicaTable;

const REPLICAS_PER_STEP: usize = 256;

pub struct ScannedReplica {
    pub cell: CellId,
    pub name: CellName,
    pub members: ReplicaSet,
    pub is_host: bool,
    /// True if the cell's deletion is committed.
    pub is_dormant: bool,
    /// The proposer of the highest ballot that the replica has promised.
    pub proposer: ReplicaId,
}

/// Identifies a set of cells. IDs are hashes, so their sum is one too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSetDigest {
    cell_count: u32,
    id_sum: u64,
}

impl CellSetDigest {
    pub fn add_cell(&mut self, cell: CellId) {
        self.cell_count += 1;
        self.id_sum = self.id_sum.wrapping_add(cell.0);
    }
}

impl ReplicaTable {
    /// Returns the next replicas from `start` on, in order of ID, and the start of the next step.
    pub fn scan_replicas(&self, start: CellId) -> (Vec<ScannedReplica>, Option<CellId>) {
        let replica_count = self.iter().len() + self.get_packed_table().count_replicas();
        let step_count = replica_count.div_ceil(REPLICAS_PER_STEP).max(1) as u64;
        let end = start.0.saturating_add(u64::MAX / step_count);
        let range = start..=CellId(end);
        let awake = self.iter_range(range.clone()).map(|replica| {
            let header = replica.record.header();
            ScannedReplica {
                cell: replica.record.cell,
                name: header.name.clone(),
                members: header.config.members.clone(),
                is_host: replica.get_host().is_some(),
                is_dormant: header.status == ValueStatus::Dormant,
                proposer: header.promised.proposer,
            }
        });
        let packed = self.get_packed_table().iter_range(range);
        let packed = packed.map(|entry| ScannedReplica {
            cell: entry.replica.cell,
            name: entry.decode_name(),
            is_host: entry.replica.is_host(),
            is_dormant: entry.replica.is_dormant(),
            proposer: entry.replica.promised.proposer,
            members: entry.replica.config.members,
        });
        let mut replicas = Vec::from_iter(awake.chain(packed));
        replicas.sort_unstable_by_key(|replica| replica.cell);
        (replicas, end.checked_add(1).map(CellId))
    }
}
