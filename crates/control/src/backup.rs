//! The swarm's side of `backup` and `restore`. The client reads and writes the file.
//!
//! # Invariant
//!
//! From the start of a restore to its end, the catalog names its file and calls are refused.
//! Otherwise two backups could be mixed. If a node with a stale catalog still admits a call, the
//! cell refuses its import.

use bytes::Bytes;
use cellswarm_api::{
    CellListQuery, MAX_RESTORE_GENERATION, RestoreQuery, RestoreState, RestoredType, StartedBackup,
};
use cellswarm_types::{
    CellError, CellName, CellResult, DeploymentNumber, ErrorCode, ImportSettings, Operation,
};

use crate::{Catalog, CatalogEntries, Control, Deadline};

const RESTORE_KEY: &str = "restore";

impl Catalog {
    pub fn is_restoring(&self) -> bool {
        self.entries.contains(RESTORE_KEY)
    }

    pub fn check_no_restore(&self) -> Result<(), CellError> {
        if self.is_restoring() {
            return Err(ErrorCode::Unavailable.with_message(
                "a restore is in progress; if it was interrupted, run `cellswarm restore` again",
            ));
        }
        Ok(())
    }
}

impl Control {
    /// Returns the number under which a new backup exports the cells. This changes nothing.
    pub async fn start_backup(&self, deadline: Deadline) -> Result<StartedBackup, CellError> {
        let catalog = self.refresh_catalog(deadline).await?;
        catalog.check_no_restore()?;
        let time_settings = crate::time::get_settings(&catalog.entries);
        Ok(StartedBackup {
            backup: self.node.read_clock().swarm_time,
            time_zone: time_settings.zone.to_string(),
            time_sources: time_settings.sources,
            floating_addresses: catalog.list_floating_addresses(),
        })
    }

    /// Returns the module of the type's current deployment.
    pub async fn export_module(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<Bytes, CellError> {
        let catalog = self.refresh_catalog(deadline).await?;
        let load = self.load_module(catalog.get_current_deployment(type_name)?);
        deadline.run("fetching the module", load).await?
    }

    /// Starts a restore, or returns the state of an unfinished one of the same file.
    pub async fn start_restore(
        &self,
        request: &RestoreState,
        deadline: Deadline,
    ) -> Result<RestoreState, CellError> {
        if !(1..=MAX_RESTORE_GENERATION).contains(&request.generation) {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "generation is {}, but must be 1 to {MAX_RESTORE_GENERATION}",
                request.generation
            )));
        }
        let is_new = !self.refresh_catalog(deadline).await?.entries.contains(RESTORE_KEY);
        if is_new {
            self.check_no_user_cells(deadline).await?;
        }
        let state =
            self.update_catalog(deadline, |entries| claim_restore(entries, request)).await?;
        // A call may have created a cell before its node learned of the restore.
        if is_new && let Err(error) = self.check_no_user_cells(deadline).await {
            self.remove_restore_state(deadline).await?;
            return Err(error);
        }
        Ok(state.value)
    }

    /// Imports an exported `value` with its timers and sends suspended. Repeating it has no effect.
    pub async fn import_cell(
        &self,
        cell: CellName,
        value: Bytes,
        RestoreQuery { source_deployment, catalog_revision, source_time }: RestoreQuery,
        deadline: Deadline,
    ) -> CellResult {
        let read_settings = |catalog: &Catalog| {
            let state: RestoreState = catalog.entries.get(RESTORE_KEY).ok_or_else(|| {
                ErrorCode::Conflict
                    .with_message("no restore is in progress; use `cellswarm restore`")
            })?;
            let key = format_type_key(cell.type_name());
            let deployment = catalog.entries.get(&key).or((source_deployment == 0).then_some(0));
            let deployment = deployment.filter(|_| catalog_revision <= catalog.revision).ok_or_else(|| {
                ErrorCode::Conflict.with_message(format!(
                    "the type of cell {cell} is not restored yet in catalog revision {catalog_revision}"
                ))
            })?;
            let generation = state.generation;
            Ok(ImportSettings {
                generation,
                source_deployment,
                deployment,
                catalog_revision,
                source_time,
            })
        };
        let settings = Box::new(self.query_catalog(deadline, read_settings).await?);
        self.submit_operation(cell, Operation::Import { value, settings }, deadline).await
    }

    /// Deploys `module` under a number of at least `source_deployment`, and records that number for
    /// [`Self::import_cell`], which must not take it from a stale catalog.
    pub async fn import_type(
        &self,
        type_name: &str,
        module: Bytes,
        source_deployment: DeploymentNumber,
        deadline: Deadline,
    ) -> Result<RestoredType, CellError> {
        let deployed =
            self.deploy_module(type_name, module, source_deployment, true, deadline).await?;
        let record_number = |entries: &mut CatalogEntries| {
            entries.insert(&format_type_key(type_name), &deployed.deployment);
            Ok(())
        };
        self.update_catalog(deadline, record_number).await?;
        Ok(RestoredType { catalog_revision: self.get_catalog().revision })
    }

    /// Makes the cells that are created later start in the restore's generation.
    pub async fn raise_restore_generation(&self, deadline: Deadline) -> Result<(), CellError> {
        let state = self.refresh_catalog(deadline).await?.entries.get(RESTORE_KEY);
        if let Some(RestoreState { generation, .. }) = state {
            let (operation, count) =
                (Operation::RaiseGeneration { generation }, self.get_genesis()?.directory_count);
            self.submit_to_directory(&operation, count, deadline).await?;
        }
        Ok(())
    }

    pub async fn finish_restore(&self, deadline: Deadline) -> Result<(), CellError> {
        self.raise_restore_generation(deadline).await?;
        self.remove_restore_state(deadline).await
    }

    async fn remove_restore_state(&self, deadline: Deadline) -> Result<(), CellError> {
        let remove_state = |entries: &mut CatalogEntries| {
            for (key, _) in entries.clone().scan_prefix::<serde::de::IgnoredAny>(RESTORE_KEY) {
                entries.remove(key);
            }
            Ok(())
        };
        self.update_catalog(deadline, remove_state).await.map(drop)
    }

    async fn check_no_user_cells(&self, deadline: Deadline) -> Result<(), CellError> {
        let query = CellListQuery { include_deleted: Some(true), ..CellListQuery::default() };
        match self.find_first_cell(query, deadline).await? {
            None => Ok(()),
            Some(cell) => Err(ErrorCode::Conflict.with_message(format!(
                "the swarm has user cells, such as {cell}; restore into a new swarm"
            ))),
        }
    }
}

fn format_type_key(type_name: &str) -> String {
    format!("{RESTORE_KEY}/{type_name}")
}

fn claim_restore(
    entries: &mut CatalogEntries,
    request: &RestoreState,
) -> Result<RestoreState, CellError> {
    let state = entries.get(RESTORE_KEY).unwrap_or_else(|| request.clone());
    if state.checksum != request.checksum || state.generation < request.generation {
        return Err(ErrorCode::Conflict.with_message(format!(
            "the restore of the backup with checksum {:.64} into generation {} is unfinished; \
             resume that one, or restore into a new swarm",
            state.checksum, state.generation
        )));
    }
    entries.insert(RESTORE_KEY, &state);
    Ok(state)
}
