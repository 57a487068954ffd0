//! Decides whether the state that `restore --cell` puts back must be migrated.

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, StateRestorationQuery};
use cellswarm_types::{
    CellError, CellName, DeploymentNumber, ErrorCode, FOREIGN_DEPLOYMENT, Operation,
    StateRestoration,
};

use crate::{BackupService, Deadline};

impl BackupService {
    pub async fn build_state_restoration(
        &self,
        cell: &CellName,
        state: Bytes,
        query: &StateRestorationQuery,
        deadline: Deadline,
    ) -> Result<Operation, CellError> {
        let build_operation = |catalog: &crate::Catalog| {
            catalog.check_no_restore()?;
            let stable = catalog.get_current_deployment(cell.type_name())?;
            let current = catalog.get_cell_deployment(cell)?;
            if query.state_version > current.state_version && !query.force {
                return Err(ErrorCode::Conflict.with_message(format!(
                    "the backup of cell {cell} has stateVersion {}, but deployment {} has \
                     stateVersion {} and would misread it; deploy the later code first, or use \
                     --force (?force=true)",
                    query.state_version, current.deployment, current.state_version
                )));
            }
            Ok(Operation::RestoreState(Box::new(StateRestoration {
                state: state.clone(),
                state_deployment: renumber_state_deployment(query, stable, current),
                state_version: query.state_version,
                deployment: current.deployment,
                is_forced: query.force,
            })))
        };
        self.catalog.query_catalog(deadline, build_operation).await
    }
}

/// Returns the current number only for state that needs no migration. `current` is the cell's
/// deployment, and `stable` the one to which a rollback of a canary would return it.
fn renumber_state_deployment(
    query: &StateRestorationQuery,
    stable: &DeploymentInfo,
    current: &DeploymentInfo,
) -> DeploymentNumber {
    match query.state_deployment {
        0 => current.deployment,
        _ if query.module_hash.as_ref() == Some(&current.module_hash) => current.deployment,
        _ if query.module_hash.as_ref() == Some(&stable.module_hash) => stable.deployment,
        number if stable.is_equivalent_to(number) => FOREIGN_DEPLOYMENT,
        number if number < current.deployment => number,
        _ => FOREIGN_DEPLOYMENT,
    }
}
