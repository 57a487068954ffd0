//! The catalog: the swarm-wide map of deployments, tokens and keys.
//!
//! It is divided into shards, and one system cell orders the changes of each. Tokens have their own
//! shards, so that a change transfers and stores only a 64th of them. The main shard holds all
//! other entries, and the revisions of the token shards. Every node keeps a full copy in memory and
//! on disk, so a request that hits the copy does not depend on any of these cells.
//!
//! # Invariant
//!
//! A node's copy of a shard is a committed state of its cell, whose revision never decreases. That
//! is why any peer's copy may be adopted. A copy can be stale, so absence from it proves nothing
//! until `refresh_catalog` has succeeded.
//!
//! A change of a token shard takes effect when the main shard lists its revision. A node whose copy
//! is ahead of that completes the change. Otherwise only that node would refuse a revoked token.

mod cache;
mod cell;
#[cfg(test)]
mod golden;
mod refresh;
mod shard;
mod snapshot;
mod startup;
mod update;

use std::sync::Arc;

pub(crate) use cache::{CATALOG_FILE_NAME, CatalogCache};
pub(crate) use shard::{Shard, TOKEN_SHARD_COUNT};
pub use snapshot::{Catalog, CatalogEntries};
pub use update::Committed;

use crate::Control;

impl Control {
    pub(crate) fn start_catalog_services(self: &Arc<Self>) {
        self.register_service(Self::handle_catalog_announcement);
        self.register_service(Self::handle_catalog_fetch);
        self.register_service(Self::handle_shard_revision_query);
        tokio::spawn(self.clone().serve_refresh_requests());
        tokio::spawn(self.clone().follow_gossiped_revision());
        tokio::spawn(self.clone().follow_listed_revisions());
        tokio::spawn(self.clone().follow_unlisted_revisions());
        tokio::spawn(self.clone().persist_catalog_changes());
    }
}
