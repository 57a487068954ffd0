//! The data file that a job writes, and what its publication reports.

use cellswarm_types::{CellId, ReplicaId, StoredBase};

use crate::StorageResult;
use crate::data_file::{EntryKind, FileWriter, locate_pages};
use crate::headers::HeaderBlock;
use crate::operation::Operation;
use crate::partition::{FailoverGroup, PartitionAllocator, PartitionId};

pub(crate) struct JobOutput {
    pub writer: FileWriter,
    /// The new bases of the cells that this node hosts.
    pub hosted_bases: Vec<(CellId, StoredBase)>,
    replica: ReplicaId,
    /// The length of bases at which a partition is full.
    capacity_bytes: u64,
}

impl JobOutput {
    pub fn new(writer: FileWriter, replica: ReplicaId, capacity_bytes: u64) -> Self {
        Self { writer, hosted_bases: Vec::new(), replica, capacity_bytes }
    }

    /// Writes `base`, one encoded operation, into the partition that its config selects.
    pub fn write_base(
        &mut self,
        allocator: &mut PartitionAllocator,
        cell: CellId,
        base: &[u8],
    ) -> StorageResult<PartitionId> {
        let (group, is_hosted) = match Operation::decode(&mut &base[..]) {
            Ok(Operation::Replace { header, .. }) => (
                FailoverGroup::new(&header.config, self.replica, base.len()),
                header.accepted.ballot.proposer == self.replica,
            ),
            _ => {
                self.writer.footer.damaged_cells.push(cell);
                (FailoverGroup::UNKNOWN, false)
            }
        };
        let partition = allocator.assign_base(group, base.len() as u64, self.capacity_bytes);
        self.writer.keeps_cache = is_hosted;
        let extent = self.writer.append_entry(EntryKind::Base(cell, partition), base)?;
        if is_hosted && let Some((pages, _)) = locate_pages(extent, base) {
            self.hosted_bases.push((cell, pages));
        }
        Ok(partition)
    }

    pub fn write_header_block(&mut self, block: &HeaderBlock) -> StorageResult<()> {
        if !block.bytes.is_empty() {
            self.writer.append_entry(EntryKind::HeaderBlock, &block.bytes)?;
        }
        Ok(())
    }
}
