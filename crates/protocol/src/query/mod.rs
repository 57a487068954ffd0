//! One node's part in a query across cells. See docs/queries.md.
//!
//! A node scans its replicas, reads one state key of the cells that it hosts, and asks their other
//! replicas to confirm its ballots. No step runs a handler, wakes a packed replica, or caches a value.
//!
//! # Invariant
//!
//! A [`Reading`] counts only once its version is committed, and a majority has promised no higher
//! ballot. Both the reading and the votes follow the request, so it reflects every write that was
//! acknowledged before. That holds for a reading that does not match too: a deposed host would
//! otherwise hide a cell that matches.

mod confirmation;
mod reader;
mod removals;
mod scan;
mod selector;

pub use confirmation::{BallotClaim, Confirmation, Reading};
pub(crate) use reader::StateReader;
pub use reader::{ReadLimits, ReadProgress, ReadResult};
pub(crate) use removals::RemovalLog;
pub use removals::{RecentRemovals, RemovedReplica};
pub use scan::{CellSetDigest, ScannedReplica};
pub use selector::{MAX_SELECTED_BYTES, SelectedValue, StateSelector};
