//! Stores modules, the code of cell types, and brings them to every node.
//!
//! # Invariant
//!
//! A module is identified by its hash, and is verified against it after each transfer and each read
//! from disk. The system cells hold the durable copy; a node's files are a cache that lets it start
//! and take over cells without any other node.

mod collection;
mod fetch;
mod files;
mod install;
mod prefetch;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use cellswarm_api::DeploymentInfo;
pub(crate) use collection::StorageReceipt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::digest::{Digest, compute_digest};
use crate::{CatalogStore, Swarm};

/// A module is stored and transferred in chunks of this size. Changing it orphans stored modules.
const CHUNK_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleId {
    hash: Digest,
    pub byte_count: u64,
}

impl ModuleId {
    pub fn compute(module: &[u8]) -> Self {
        Self { hash: compute_digest(module), byte_count: module.len() as u64 }
    }

    /// A malformed hash yields an ID that matches no module.
    fn from_deployment(deployment: &DeploymentInfo) -> Self {
        let hash = hex::FromHex::from_hex(&deployment.module_hash).unwrap_or_default();
        Self { hash, byte_count: deployment.module_bytes }
    }

    pub fn format_hash(self) -> String {
        hex::encode(self.hash)
    }
}

/// Stores, fetches and installs modules.
pub struct ModuleStore {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    files: files::ModuleFiles,
    /// Locked during a transfer, which bounds memory and coalesces fetches of one module.
    fetch_lock: tokio::sync::Mutex<()>,
    /// Locked during an installation that no request waits for, so that the others go first.
    background_lock: tokio::sync::Mutex<()>,
    /// The types that have an installation task, and whether a request waits for it.
    pending_types: Mutex<HashSet<(String, bool)>>,
    /// The last prefetched modules whose deployments are not committed yet, and when each arrived.
    prefetched: Mutex<VecDeque<(ModuleId, Instant)>>,
}

impl ModuleStore {
    pub(crate) fn new(swarm: &Swarm, catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            files: files::ModuleFiles::new(swarm.node.clone()),
            fetch_lock: tokio::sync::Mutex::default(),
            background_lock: tokio::sync::Mutex::default(),
            pending_types: Mutex::default(),
            prefetched: Mutex::default(),
        })
    }

    pub(crate) fn start_module_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_module_query);
        self.swarm.register_service(self, Self::handle_chunk_fetch);
        self.swarm.register_service(self, Self::handle_module_prefetch);
        let store = self.clone();
        self.swarm.node.get_type_registry().set_missing_handler(
            move |type_name, min_deployment| {
                store.schedule_installation(type_name, min_deployment, true);
            },
        );
        tokio::spawn(self.clone().follow_deployments());
        tokio::spawn(self.clone().collect_unused_modules());
    }
}
