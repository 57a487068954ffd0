//! The catalog: the swarm-wide map of deployments, tokens and keys.
//!
//! One system cell orders all changes. Every node keeps a full copy in memory and on disk, so a
//! request that hits the copy does not depend on that cell.
//!
//! # Invariant
//!
//! A node's copy is always a committed state of the cell, and its revision never decreases. That
//! is why any peer's copy may be adopted. A copy can be stale, so absence from it proves nothing
//! until `refresh_catalog` has succeeded.

mod cache;
mod cell;
mod refresh;
mod snapshot;
mod update;

use std::sync::Arc;

pub(crate) use cache::{CATALOG_FILE_NAME, CatalogCache};
pub use snapshot::{Catalog, CatalogEntries};
pub use update::Committed;

use crate::Control;

impl Control {
    pub(crate) fn start_catalog_services(self: &Arc<Self>) {
        self.register_service(Self::handle_catalog_announcement);
        self.register_service(Self::handle_catalog_fetch);
        tokio::spawn(self.clone().serve_refresh_requests());
        tokio::spawn(self.clone().follow_gossiped_revision());
        tokio::spawn(self.clone().persist_catalog_changes());
    }
}
