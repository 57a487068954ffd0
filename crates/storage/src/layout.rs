//! The immutable sources of a replica's records: all but the segment that is being appended to.

use std::sync::Arc;

use cellswarm_types::CellId;

use crate::chain::ChainPart;
use crate::segment::Segment;
use crate::snapshot::Snapshot;

/// Both lists are oldest first, and every snapshot is older than every segment.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    pub snapshots: Vec<Arc<Snapshot>>,
    pub segments: Vec<Arc<Segment>>,
}

impl Layout {
    /// Returns the entries of `cell` in each source, newest source first.
    pub fn find_entries(&self, cell: CellId) -> impl Iterator<Item = ChainPart> {
        let snapshots = self.snapshots.iter().map(move |snapshot| snapshot.find_entries(cell));
        let segments = self.segments.iter().map(move |segment| segment.find_entries(cell));
        snapshots.chain(segments).rev().flatten()
    }

    /// Returns the cells that have an entry, in ascending order.
    pub fn list_cells(&self) -> Vec<CellId> {
        let snapshots = self.snapshots.iter().flat_map(|snapshot| snapshot.list_cells());
        let segments = self.segments.iter().flat_map(|segment| segment.list_cells());
        let mut cells: Vec<_> = snapshots.chain(segments).collect();
        cells.sort_unstable();
        cells.dedup();
        cells.shrink_to_fit();
        cells
    }
}
