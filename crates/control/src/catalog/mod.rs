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

pub(crate) use cache::CATALOG_FILE_NAME;
use refresh::RefreshState;
use shard::ShardMap;
pub(crate) use shard::{Shard, TOKEN_SHARD_COUNT};
pub use snapshot::{Catalog, CatalogEntries};
use tokio::sync::{Mutex, watch};
pub use update::Committed;

use crate::credential::CredentialCache;
use crate::{KeyFile, Swarm};

/// This node's copy of the catalog, and the reads and updates of the replicated one.
pub struct CatalogStore {
    pub(crate) swarm: Swarm,
    current: watch::Sender<Arc<Catalog>>,
    /// Locked during a write, so that an older revision never replaces a newer one on disk.
    persisted_revisions: ShardMap<Mutex<u64>>,
    /// Locked during a commit, so that updates through this node do not conflict with each other.
    commit_locks: ShardMap<Mutex<()>>,
    refresh: RefreshState,
    /// The adoption of a shard revokes these, so that no request sees a new copy with an old credential.
    credentials: Arc<CredentialCache>,
    /// Selects the key ring that the adoption of the main shard applies.
    pub(crate) key_file: KeyFile,
}

impl CatalogStore {
    pub(crate) fn new(
        swarm: &Swarm,
        credentials: Arc<CredentialCache>,
        key_file: KeyFile,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            current: watch::Sender::default(),
            persisted_revisions: ShardMap::default(),
            commit_locks: ShardMap::default(),
            refresh: RefreshState::default(),
            credentials,
            key_file,
        })
    }

    pub(crate) fn start_catalog_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_catalog_announcement);
        self.swarm.register_service(self, Self::handle_catalog_fetch);
        self.swarm.register_service(self, Self::handle_shard_revision_query);
        tokio::spawn(self.clone().serve_refresh_requests());
        tokio::spawn(self.clone().follow_gossiped_revision());
        tokio::spawn(self.clone().follow_listed_revisions());
        tokio::spawn(self.clone().follow_unlisted_revisions());
        tokio::spawn(self.clone().persist_catalog_changes());
    }
}
