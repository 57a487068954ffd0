//! Removes a type that has no cells.
//!
//! # Invariant
//!
//! The catalog keeps the last deployment number of a removed type. Its deleted cells store that
//! number, and would refuse the code of a later deployment with a lower one.

use cellswarm_api::{CellListQuery, RemovedType, Route};
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode, validate_identifier};

use crate::deployments::{History, format_deployment_key};
use crate::{CatalogEntries, Deadline, DeploymentService, ROUTE_PREFIX};

/// Holds the module hashes of a type whose removal may still be undone, which keeps those modules.
pub(crate) const PENDING_REMOVAL_PREFIX: &str = "pending-removal/";

fn format_removal_key(type_name: &str) -> String {
    format!("removed-type/{type_name}")
}

/// Returns the deployment number at the last removal of `type_name`, or 0.
pub(crate) fn get_removed_deployment(
    entries: &CatalogEntries,
    type_name: &str,
) -> DeploymentNumber {
    entries.get(&format_removal_key(type_name)).unwrap_or(0)
}

fn require_no_routes(entries: &CatalogEntries, type_name: &str) -> Result<(), CellError> {
    let mut routes = entries.scan_prefix::<Route>(ROUTE_PREFIX);
    match routes.find(|(_, route)| route.cell.split('/').next() == Some(type_name)) {
        None => Ok(()),
        Some((key, _)) => Err(ErrorCode::Conflict.with_message(format!(
            "type \"{type_name}\" is used by the route \"{}\"; see `cellswarm route remove`",
            &key[ROUTE_PREFIX.len()..]
        ))),
    }
}

impl DeploymentService {
    /// Makes the checks of [`Self::remove_type`] without a change.
    pub async fn check_type_removal(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        validate_identifier("type name", type_name)?;
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        catalog.entries.require_changeable_types()?;
        if get_removed_deployment(&catalog.entries, type_name) == 0 {
            catalog.get_current_deployment(type_name)?;
        }
        self.require_no_cells(type_name, deadline).await?;
        require_no_routes(&catalog.entries, type_name)
    }

    /// Removes the deployments of `type_name`. Repeating it has no effect.
    pub async fn remove_type(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<RemovedType, CellError> {
        self.check_type_removal(type_name, deadline).await?;
        let pending_key = format!("{PENDING_REMOVAL_PREFIX}{type_name}");
        let remove_history = |entries: &mut CatalogEntries| {
            entries.require_changeable_types()?;
            require_no_routes(entries, type_name)?;
            let history = History::read(entries, type_name).deployments;
            for deployment in &history {
                entries.remove(&format_deployment_key(deployment));
                entries.insert(&format_removal_key(type_name), &deployment.deployment);
            }
            if !history.is_empty() {
                let hashes = Vec::from_iter(history.iter().map(|info| &info.module_hash));
                entries.insert(&pending_key, &hashes);
            }
            Ok((history, get_removed_deployment(entries, type_name)))
        };
        let (history, last_deployment) =
            self.catalog.update_catalog(deadline, remove_history).await?.value;
        // A call may have created a cell before its node learned of the removal.
        let check_result = self.require_no_cells(type_name, deadline).await;
        let end_removal = |entries: &mut CatalogEntries| {
            if get_removed_deployment(entries, type_name) != last_deployment {
                return Ok(());
            }
            if check_result.is_err()
                && entries.contains(&pending_key)
                && History::read(entries, type_name).deployments.is_empty()
            {
                for deployment in &history {
                    entries.insert(&format_deployment_key(deployment), deployment);
                }
            }
            entries.remove(&pending_key);
            Ok(())
        };
        self.catalog.update_catalog(deadline, end_removal).await?;
        check_result?;
        tracing::info!(type_name, last_deployment, "removed a type");
        Ok(RemovedType { type_name: type_name.to_owned(), last_deployment })
    }

    async fn require_no_cells(&self, type_name: &str, deadline: Deadline) -> Result<(), CellError> {
        let query = CellListQuery { type_name: Some(type_name.to_owned()), ..Default::default() };
        match self.directory.find_first_cell(query, deadline).await? {
            None => Ok(()),
            Some(cell) => Err(ErrorCode::Conflict.with_message(format!(
                "type \"{type_name}\" has cells, such as {cell}; delete them with \
                 `cellswarm cell delete '{type_name}/*' --all`"
            ))),
        }
    }
}
