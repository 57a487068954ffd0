//! Restarts the cells that have permanently lost a majority, in a new generation.
//!
//! The work is split into shards: one directory cell and the cells that it lists. `survey` decides
//! which cells of a shard are lost, `coordinator` orders the steps, and `participant` performs them
//! on each member. See journal/recovery.md.
//!
//! # Invariant
//!
//! Every surviving member promises a generation to one run before that run changes anything, and
//! then obeys no earlier run. A run installs each cell on one member. So a generation of a cell has
//! one initial value and one config; with two, both could form a majority.

mod coordinator;
mod participant;
mod retired;
mod survey;

use std::sync::Arc;
use std::time::Instant;

use crate::{CatalogStore, ModuleStore, PlacementService, Swarm};

/// Coordinates recoveries, and takes part in those of other members.
pub struct RecoveryService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    modules: Arc<ModuleStore>,
    placement: Arc<PlacementService>,
    /// The run that this process has promised. A step holds the read lock while it changes records.
    promised_run: tokio::sync::RwLock<Option<participant::Run>>,
    /// When a run last asked for this member's promise, which it does first and last.
    last_promise_time: parking_lot::Mutex<Option<Instant>>,
    retired_records: retired::RetiredCache,
}

impl RecoveryService {
    pub(crate) fn new(
        swarm: &Swarm,
        catalog: &Arc<CatalogStore>,
        modules: &Arc<ModuleStore>,
        placement: &Arc<PlacementService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            modules: modules.clone(),
            placement: placement.clone(),
            promised_run: tokio::sync::RwLock::default(),
            last_promise_time: parking_lot::Mutex::default(),
            retired_records: retired::RetiredCache::default(),
        })
    }

    pub(crate) fn start_recovery_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_shard_survey);
        self.swarm.register_service(self, Self::handle_generation_query);
        self.swarm.register_service(self, Self::handle_generation_promise);
        self.swarm.register_service(self, Self::handle_cell_freeze);
        self.swarm.register_service(self, Self::handle_copy_fetch);
        self.swarm.register_service(self, Self::handle_cell_installation);
        tokio::spawn(self.clone().reclaim_retired_space());
    }
}
