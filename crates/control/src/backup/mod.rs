//! The swarm's side of `backup` and `restore`. The client reads and writes the file.
//!
//! # Invariant
//!
//! From the start of a restore to its end, the catalog names its file and calls are refused.
//! Otherwise two backups could be mixed. If a node with a stale catalog still admits a call, the
//! cell refuses its import.
//!
//! No import is admitted while the catalog has [`PENDING_CHECK_KEY`], and a failed check cancels the
//! restore only while it has. Otherwise a delayed request could mistake imports for user cells.
//!
//! No cell is resumed before the catalog has an [`ImportRecord`]. From then on the nodes resume
//! every cell, with or without the client. Otherwise a "start" could run, and its "stop" not.

mod cell_restoration;
mod restore_state;
mod resumption;

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_api::{
    CellListQuery, DeploymentInfo, MAX_RESTORE_GENERATION, RestoreQuery, RestoreState,
    RestoredRollout, RestoredType, StartedBackup,
};
use cellswarm_types::{
    CellError, CellName, CellResult, DeploymentNumber, ErrorCode, ImportSettings, Operation,
    get_generation,
};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use restore_state::{ImportRecord, create_no_restore_error};
use resumption::MAX_CONCURRENT_CELLS;

use crate::deployments::History;
use crate::{
    Catalog, CatalogEntries, CatalogStore, CellDirectory, Deadline, DeploymentService, ModuleStore,
    Swarm,
};

const RESTORE_KEY: &str = "restore";
/// Holds a random number from the start of a restore until a later check has found no user cell.
const PENDING_CHECK_KEY: &str = "restore-pending-check";
/// Must not start with [`RESTORE_KEY`], because it outlives the keys that do.
const IMPORT_KEY: &str = "imported-backup";

/// Serves the steps of a backup and of a restore.
pub struct BackupService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    modules: Arc<ModuleStore>,
    directory: Arc<CellDirectory>,
    deployments: Arc<DeploymentService>,
}

impl BackupService {
    pub(crate) fn new(
        swarm: &Swarm,
        catalog: &Arc<CatalogStore>,
        modules: &Arc<ModuleStore>,
        directory: &Arc<CellDirectory>,
        deployments: &Arc<DeploymentService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            modules: modules.clone(),
            directory: directory.clone(),
            deployments: deployments.clone(),
        })
    }

    /// Returns the number under which a new backup exports the cells. This changes nothing.
    pub async fn start_backup(&self, deadline: Deadline) -> Result<StartedBackup, CellError> {
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        catalog.check_no_restore()?;
        let time_settings = crate::time::get_settings(&catalog.entries);
        Ok(StartedBackup {
            backup: self.swarm.node.read_clock().swarm_time,
            generation: self.read_directory_generation(deadline).await?,
            time_zone: time_settings.zone.to_string(),
            time_sources: time_settings.sources,
            floating_addresses: catalog.list_floating_addresses(),
            address_zones: catalog.get_address_zones(),
        })
    }

    /// Returns the module of the type's current deployment, or of its canary if that has `number`.
    pub async fn export_module(
        &self,
        type_name: &str,
        number: Option<DeploymentNumber>,
        deadline: Deadline,
    ) -> Result<Bytes, CellError> {
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        catalog.get_current_deployment(type_name)?;
        let mut deployments = catalog.list_type_deployments(type_name);
        let found = deployments.find(|info| number.is_none_or(|number| number == info.deployment));
        let deployment = found.ok_or_else(|| {
            ErrorCode::Conflict.with_message("a type was deployed during the backup; run it again")
        })?;
        deadline.run("fetching the module", self.modules.load_module(deployment)).await?
    }

    /// Starts a restore, or returns the state of an unreported one of the same file.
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
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        let mut obsolete_record = None;
        if !catalog.is_restoring() {
            let record = catalog.entries.get::<ImportRecord>(IMPORT_KEY);
            let is_repetition = record.as_ref().is_some_and(|record| {
                record.state.checksum == request.checksum
                    && record.state.generation >= request.generation
                    && !record.is_expired(self.swarm.node.read_clock().swarm_time)
            });
            match self.check_no_user_cells(deadline).await {
                Ok(()) => obsolete_record = record,
                Err(_) if is_repetition => {}
                Err(error) => return Err(error),
            }
        }
        let claim = |entries: &mut CatalogEntries| {
            if entries.get(IMPORT_KEY) == obsolete_record {
                entries.remove(IMPORT_KEY);
            }
            Ok((claim_restore(entries, request)?, entries.get(PENDING_CHECK_KEY)))
        };
        let (state, check_id) = self.catalog.update_catalog(deadline, claim).await?.value;
        if let Some(check_id) = check_id {
            self.open_imports(&state, check_id, deadline).await?;
        }
        Ok(state)
    }

    /// Admits the imports of `state`. Cancels it instead if a call created a cell before its node
    /// learned of the restore. Of concurrent requests with one `check_id`, the first to commit decides.
    async fn open_imports(
        &self,
        state: &RestoreState,
        check_id: u64,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let check_result = self.check_no_user_cells(deadline).await;
        let record_result = |entries: &mut CatalogEntries| {
            if entries.get(PENDING_CHECK_KEY) == Some(check_id) {
                entries.remove(PENDING_CHECK_KEY);
                if check_result.is_err() {
                    entries.remove(RESTORE_KEY);
                }
            }
            Ok(entries.require_open_imports().is_ok_and(|open_state| open_state == *state))
        };
        if self.catalog.update_catalog(deadline, record_result).await?.value {
            return Ok(());
        }
        check_result?;
        Err(ErrorCode::Unavailable
            .with_message("a concurrent request has ended the restore; retry"))
    }

    /// Imports an exported `value` with its timers and sends suspended. Repeating it has no effect.
    pub async fn import_cell(
        &self,
        cell: CellName,
        value: Bytes,
        RestoreQuery { source_deployment, catalog_revision, source_time, .. }: RestoreQuery,
        deadline: Deadline,
    ) -> CellResult {
        let read_settings = |catalog: &Catalog| {
            let state = catalog.entries.require_open_imports()?;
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
        let settings = Box::new(self.catalog.query_catalog(deadline, read_settings).await?);
        self.swarm.submit_operation(cell, Operation::Import { value, settings }, deadline).await
    }

    /// Deploys `module` under a number of at least `source_deployment`, and records that number for
    /// [`Self::import_cell`], which must not take it from a stale catalog. A canary follows the
    /// current deployment of its type, and its number moves by as much.
    pub async fn import_type(
        &self,
        type_name: &str,
        module: Bytes,
        source_deployment: DeploymentNumber,
        rollout: RestoredRollout,
        deadline: Deadline,
    ) -> Result<RestoredType, CellError> {
        let described =
            self.deployments.check_deployment(type_name, module.clone(), true, deadline).await?;
        let (source_stable, canary) = rollout.canary.unzip();
        let candidate = DeploymentInfo {
            deployment: source_deployment,
            deployed_at: self.deployments.format_time(),
            canary,
            equivalent_deployments: rollout.equivalent_deployments,
            ..described
        };
        let import = |entries: &mut CatalogEntries| {
            entries.require_open_imports()?;
            import_deployment(entries, candidate.clone(), source_stable)
        };
        self.deployments.commit_deployment(module, None, &import, deadline).await?;
        Ok(RestoredType { catalog_revision: self.catalog.get_catalog().revision })
    }

    /// Records that every import of `state` has ended. Timers and sends may resume afterwards.
    pub async fn finish_imports(
        &self,
        state: &RestoreState,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        if state.outcome.is_none() {
            return Err(ErrorCode::InvalidRequest.with_message("outcome is required"));
        }
        // A resumed timer or send can create a cell.
        self.raise_restore_generation(deadline).await?;
        let record_outcome = |entries: &mut CatalogEntries| {
            if entries.find_imported_state(&state.checksum).is_some() {
                return Ok(());
            }
            if entries.require_open_imports()? != (RestoreState { outcome: None, ..state.clone() })
            {
                return Err(create_no_restore_error());
            }
            let record = ImportRecord { state: state.clone(), is_resumed: false, end_time: 0 };
            entries.insert(IMPORT_KEY, &record);
            Ok(())
        };
        self.catalog.update_catalog(deadline, record_outcome).await.map(drop)
    }

    /// Admits calls. The client has resumed every cell.
    pub async fn finish_restore(&self, deadline: Deadline) -> Result<(), CellError> {
        self.raise_restore_generation(deadline).await?;
        self.remove_restore_state(deadline).await
    }

    pub async fn discard_restore_outcome(&self, deadline: Deadline) -> Result<(), CellError> {
        let remove_record = |entries: &mut CatalogEntries| {
            if entries.get_suspended_import().is_none() {
                entries.remove(IMPORT_KEY);
            }
            Ok(())
        };
        self.catalog.update_catalog(deadline, remove_record).await.map(drop)
    }

    /// Makes the cells that are created later start in the restore's generation.
    async fn raise_restore_generation(&self, deadline: Deadline) -> Result<(), CellError> {
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        if let Ok(RestoreState { generation, .. }) = catalog.entries.require_open_imports() {
            let (operation, count) = (
                Operation::RaiseGeneration { generation },
                self.swarm.get_genesis()?.directory_count,
            );
            self.swarm.submit_to_directory(&operation, count, deadline).await?;
        }
        Ok(())
    }

    /// `recover` can raise the generation of a directory cell and of no user cell.
    pub async fn read_directory_generation(&self, deadline: Deadline) -> Result<u64, CellError> {
        let read_version = |index| {
            self.swarm.submit_operation(
                CellName::new_directory(index),
                Operation::GetVersion,
                deadline,
            )
        };
        let reads = stream::iter(0..self.swarm.get_genesis()?.directory_count).map(read_version);
        let responses: Vec<_> = reads.buffer_unordered(MAX_CONCURRENT_CELLS).try_collect().await?;
        Ok(responses.iter().map(|response| get_generation(response.version)).max().unwrap_or(0))
    }

    async fn remove_restore_state(&self, deadline: Deadline) -> Result<(), CellError> {
        let remove_state = |entries: &mut CatalogEntries| {
            entries.end_restore(true, self.swarm.node.read_clock().swarm_time);
            Ok(())
        };
        self.catalog.update_catalog(deadline, remove_state).await.map(drop)
    }

    async fn check_no_user_cells(&self, deadline: Deadline) -> Result<(), CellError> {
        let query = CellListQuery { include_deleted: Some(true), ..CellListQuery::default() };
        match self.directory.find_first_cell(query, deadline).await? {
            None => Ok(()),
            Some(cell) => Err(ErrorCode::Conflict.with_message(format!(
                "the swarm has user cells, such as {cell}; restore into a new swarm, or put chosen \
                 cells back with --cell"
            ))),
        }
    }
}

fn format_type_key(type_name: &str) -> String {
    format!("{RESTORE_KEY}/{type_name}")
}

/// `source_stable` is present for a canary. Repeating it changes nothing.
fn import_deployment(
    entries: &mut CatalogEntries,
    mut candidate: DeploymentInfo,
    source_stable: Option<DeploymentNumber>,
) -> Result<DeploymentInfo, CellError> {
    let key = format_type_key(&candidate.type_name);
    let history = History::read(entries, &candidate.type_name);
    match (source_stable, entries.get::<DeploymentNumber>(&key)) {
        (None, Some(deployment)) => return Ok(DeploymentInfo { deployment, ..candidate }),
        (None, None) => {}
        (Some(source), Some(stable)) if source < candidate.deployment => {
            candidate.deployment = stable.saturating_add(candidate.deployment - source);
        }
        (Some(_), _) => {
            return Err(ErrorCode::Conflict
                .with_message("a canary must follow the current deployment of its type"));
        }
    }
    let reusable = history.find_reusable(&candidate).cloned();
    let deployed = reusable.unwrap_or_else(|| history.append_deployment(entries, candidate));
    if source_stable.is_none() {
        entries.insert(&key, &deployed.deployment);
    }
    Ok(deployed)
}

fn claim_restore(
    entries: &mut CatalogEntries,
    request: &RestoreState,
) -> Result<RestoreState, CellError> {
    let state = entries.find_imported_state(&request.checksum).or_else(|| entries.get(RESTORE_KEY));
    let state = state.or_else(|| Some(entries.get_suspended_import()?.state));
    let state = state.unwrap_or_else(|| RestoreState { outcome: None, ..request.clone() });
    if state.checksum != request.checksum || state.generation < request.generation {
        return Err(ErrorCode::Conflict.with_message(format!(
            "the restore of the backup with checksum {:.64} into generation {} is unfinished; \
             resume that one, or restore into a new swarm",
            state.checksum, state.generation
        )));
    }
    if state.outcome.is_none() && !entries.contains(RESTORE_KEY) {
        entries.remove(IMPORT_KEY);
        entries.insert(PENDING_CHECK_KEY, &rand::random::<u64>());
        entries.insert(RESTORE_KEY, &state);
    }
    Ok(state)
}
