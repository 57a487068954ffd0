//! Lists the cells that the directory names, and finds those that are deleted or have no live replica.

mod deleted_cells;
pub(crate) mod listing;
pub(crate) mod missing_cells;

use std::sync::Arc;

use crate::Swarm;

/// Finds cells by their names in the directory cells.
pub struct CellDirectory {
    swarm: Swarm,
}

impl CellDirectory {
    pub(crate) fn new(swarm: &Swarm) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone() })
    }

    pub(crate) fn start_directory_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_deletion_survey);
        self.swarm.register_service(self, Self::handle_held_cell_query);
        self.swarm.register_service(self, Self::handle_unheld_cell_search);
        self.swarm.register_service(self, Self::handle_stored_cell_query);
    }
}
