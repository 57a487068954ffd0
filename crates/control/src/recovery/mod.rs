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

use crate::Control;

#[derive(Default)]
pub(crate) struct RecoveryState {
    /// The run that this process has promised. A step holds the read lock while it changes records.
    promised_run: tokio::sync::RwLock<Option<participant::Run>>,
    retired_records: retired::RetiredCache,
}

impl Control {
    pub(crate) fn start_recovery_services(self: &Arc<Self>) {
        self.register_service(Self::handle_shard_survey);
        self.register_service(Self::handle_generation_query);
        self.register_service(Self::handle_generation_promise);
        self.register_service(Self::handle_cell_freeze);
        self.register_service(Self::handle_copy_fetch);
        self.register_service(Self::handle_cell_installation);
        tokio::spawn(self.clone().reclaim_retired_space());
    }
}
