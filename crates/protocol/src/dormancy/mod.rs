//! Dormant replicas: those of deleted cells, reduced to a packed header. See journal/deleted-cells.md.
//!
//! # Invariant
//!
//! A replica becomes dormant only when its record is synced, and any input for its cell wakes it
//! first. To the register this is a restart of one acceptor, which forgets no promise or vote.

mod sweep;
mod table;

use std::time::Duration;

use cellswarm_types::RecordHeader;
pub(crate) use sweep::DormantSweep;
pub(crate) use table::DormantTable;

use crate::context::Context;

/// A deleted cell's replica stays awake for this long after its last use.
pub(crate) const DORMANCY_DELAY: Duration = Duration::from_secs(3);
/// A replica that cannot reach its target in this time becomes dormant until the next sweep.
pub(crate) const MOVE_TIMEOUT: Duration = Duration::from_secs(30);

/// True if the cell is off its target, and that target has the members for a step toward it.
pub(crate) fn is_move_possible(context: &Context, header: &RecordHeader) -> bool {
    let target = context.environment.select_replicas(header.name.id());
    let mut incoming = target.iter().filter(|&&member| !header.config.contains(member)).peekable();
    target != header.config.members
        && target.len() >= context.settings.replica_count
        && (incoming.peek().is_none() || incoming.any(|&member| context.is_alive(member)))
}
