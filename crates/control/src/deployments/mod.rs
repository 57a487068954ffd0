//! Deploys, lists, promotes and rolls back cell types.
//!
//! # Invariant
//!
//! A deployment is committed only after its module is durable.

mod history;
pub(crate) mod removal;
mod staging;
mod status;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, MethodInfo};
use cellswarm_calendar::format_unix_time;
use cellswarm_types::{
    CanarySelector, CellError, DeploymentNumber, ErrorCode, validate_identifier,
};
use history::MAX_RETAINED_DEPLOYMENTS;
pub use history::check_replacement;
pub(crate) use history::{DEPLOYMENT_PREFIX, History, format_deployment_key};
use tokio::sync::Mutex;

use crate::catalog::Shard;
use crate::modules::StorageReceipt;
use crate::{CatalogEntries, CatalogStore, CellDirectory, Deadline, ModuleId, ModuleStore, Swarm};

/// Validation compiles the module. One at a time bounds its memory.
static VALIDATION_LOCK: Mutex<()> = Mutex::const_new(());

/// Returns an upper bound on the bytes of a deployment's entry in the catalog.
pub fn estimate_deployment_bytes(methods: &[MethodInfo]) -> usize {
    const MAX_OTHER_FIELD_BYTES: usize = 512;
    serde_json::json!(methods).to_string().len() + MAX_OTHER_FIELD_BYTES
}

/// Returns a deployment of `module` that has no number yet.
async fn validate_module(type_name: &str, module: Bytes) -> Result<DeploymentInfo, CellError> {
    validate_identifier("type name", type_name)?;
    let id = ModuleId::compute(&module);
    let guard = VALIDATION_LOCK.lock().await;
    let inspection = tokio::task::spawn_blocking(move || {
        let _guard = guard;
        cellswarm_engine::inspect_module(&module)
    });
    let description = inspection.await.map_err(|error| {
        ErrorCode::Unavailable
            .with_message(format!("validation of the module did not finish: {error}"))
    })??;
    let methods = description.methods.into_iter().map(|method| MethodInfo {
        name: method.name,
        is_read_only: method.is_read_only,
        is_private: method.is_private,
        tracks_causes: method.tracks_causes,
        has_text_payload: method.has_text_payload,
        payload_type: method.payload_type,
        payload_warning: method.payload_warning,
    });
    Ok(DeploymentInfo {
        type_name: type_name.to_owned(),
        module_hash: id.format_hash(),
        module_bytes: id.byte_count,
        methods: methods.collect(),
        state_version: description.state_version.unwrap_or(0),
        ..DeploymentInfo::default()
    })
}

/// Applies `candidate` to the history of its type.
fn edit_history(
    entries: &mut CatalogEntries,
    candidate: DeploymentInfo,
    is_forced: bool,
) -> Result<DeploymentInfo, CellError> {
    entries.require_changeable_types()?;
    let history = History::read(entries, &candidate.type_name);
    if !is_forced {
        history.check_candidate(&candidate)?;
    }
    history.deploy_candidate(entries, candidate)
}

fn log_deployment(deployed: &DeploymentInfo) {
    let action = if deployed.deployment == 0 { "staged" } else { "deployed" };
    tracing::info!(
        type_name = deployed.type_name,
        deployment = deployed.deployment,
        module = deployed.module_hash,
        canary = deployed.canary.as_ref().map(tracing::field::display),
        "{action} a type"
    );
}

/// Returns a deployment of the module of `earlier` to all cells.
fn create_rollback(earlier: &DeploymentInfo) -> DeploymentInfo {
    DeploymentInfo {
        rollback_of: Some(earlier.deployment),
        canary: None,
        equivalent_deployments: Vec::new(),
        ..earlier.clone()
    }
}

/// Changes and reports the deployments of cell types.
pub struct DeploymentService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    modules: Arc<ModuleStore>,
    directory: Arc<CellDirectory>,
}

impl DeploymentService {
    pub(crate) fn new(
        swarm: &Swarm,
        catalog: &Arc<CatalogStore>,
        modules: &Arc<ModuleStore>,
        directory: &Arc<CellDirectory>,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            modules: modules.clone(),
            directory: directory.clone(),
        })
    }

    pub(crate) fn start_deployment_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_run_count_query);
    }

    /// Makes `module` the code of `type_name`, or with `canary` only of some of its cells. Unless
    /// `is_forced`, it must pass [`check_replacement`].
    pub async fn deploy_module(
        &self,
        type_name: &str,
        module: Bytes,
        canary: Option<CanarySelector>,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let described =
            self.check_deployment(type_name, module.clone(), is_forced, deadline).await?;
        if let Some(addition) = &canary {
            self.read_history(type_name, deadline).await?.extend_canary(addition)?;
        }
        let candidate = DeploymentInfo { canary, deployed_at: self.format_time(), ..described };
        let edit =
            |entries: &mut CatalogEntries| edit_history(entries, candidate.clone(), is_forced);
        self.commit_deployment(module, None, &edit, deadline).await
    }

    /// Makes the checks of [`Self::deploy_module`] without a change, and describes the module.
    pub async fn check_deployment(
        &self,
        type_name: &str,
        module: Bytes,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let validation = validate_module(type_name, module);
        let described = deadline.run("validating the module", validation).await??;
        if !is_forced {
            self.read_history(type_name, deadline).await?.check_candidate(&described)?;
        }
        Ok(described)
    }

    /// Fails unless `added_bytes` fit into the catalog's main shard.
    pub async fn require_catalog_space(
        &self,
        added_bytes: usize,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let used_bytes = self.catalog.refresh_catalog(deadline).await?.entries.count_bytes();
        let max_bytes = Shard::Main.get_max_bytes();
        if used_bytes.saturating_add(added_bytes) <= max_bytes {
            return Ok(());
        }
        Err(ErrorCode::TooLarge.with_message(format!(
            "the catalog has {used_bytes} of {max_bytes} bytes, and the changes add up to \
             {added_bytes}; remove unused types, routes or admin tokens"
        )))
    }

    /// Returns the retained deployments of `type_name`, oldest first.
    pub async fn list_deployments(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<Vec<DeploymentInfo>, CellError> {
        let history = self.read_history(type_name, deadline).await?;
        history.require_stable()?;
        Ok(history.deployments)
    }

    /// Deploys the module of the earlier deployment `number` to all cells.
    pub async fn roll_back_type(
        &self,
        type_name: &str,
        number: DeploymentNumber,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let history = self.list_deployments(type_name, deadline).await?;
        let earlier =
            history.iter().find(|earlier| earlier.deployment == number).ok_or_else(|| {
                ErrorCode::NotFound.with_message(format!(
                    "deployment {number} is not among the last {MAX_RETAINED_DEPLOYMENTS} of type \
                 \"{type_name}\"; see `cellswarm deployment list --type {type_name}`"
                ))
            })?;
        let module = deadline
            .run("fetching the earlier module", self.modules.load_module(earlier))
            .await??;
        let candidate =
            DeploymentInfo { deployed_at: self.format_time(), ..create_rollback(earlier) };
        let edit =
            |entries: &mut CatalogEntries| edit_history(entries, candidate.clone(), is_forced);
        self.commit_deployment(
            module,
            Some(StorageReceipt::from_deployment(earlier)),
            &edit,
            deadline,
        )
        .await
    }

    /// Returns the cells of the canary of `type_name`, if it has one, to the module of the others.
    pub async fn roll_back_canary(
        &self,
        type_name: &str,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let edit = |entries: &mut CatalogEntries| {
            let candidate = create_rollback(History::read(entries, type_name).require_stable()?);
            edit_history(
                entries,
                DeploymentInfo { deployed_at: self.format_time(), ..candidate },
                is_forced,
            )
        };
        self.commit_history_edit(&edit, deadline).await
    }

    /// Makes the canary `number` the code of all cells. Repeating it changes nothing.
    pub async fn promote_canary(
        &self,
        type_name: &str,
        number: DeploymentNumber,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let edit = |entries: &mut CatalogEntries| {
            let history = History::read(entries, type_name);
            let stable = history.require_stable()?;
            match history.get_canary() {
                _ if stable.deployment == number => Ok(stable.clone()),
                Some(canary) if canary.deployment == number => edit_history(
                    entries,
                    DeploymentInfo { canary: None, ..canary.clone() },
                    is_forced,
                ),
                _ => Err(ErrorCode::Conflict.with_message(format!(
                    "deployment {number} is not the canary of type \"{type_name}\"; see \
                     `cellswarm deployment list --type {type_name}`"
                ))),
            }
        };
        self.commit_history_edit(&edit, deadline).await
    }

    /// Spreads and stores `module`, and then commits `edit`, which deploys or stages it. The module is not
    /// stored again while `receipt` holds.
    pub(crate) async fn commit_deployment(
        &self,
        module: Bytes,
        mut receipt: Option<StorageReceipt>,
        edit: &HistoryEdit<'_>,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        self.modules.distribute_module(module.clone(), deadline.get_remaining_time() / 2).await;
        loop {
            let receipt = match receipt.take() {
                Some(receipt) => receipt,
                None => self.modules.store_deployed_module(module.clone(), deadline).await?,
            };
            let is_collected = AtomicBool::new(false);
            let checked_edit = |entries: &mut CatalogEntries| {
                if !receipt.accepts_catalog(entries) {
                    is_collected.store(true, Relaxed);
                    return Err(ErrorCode::Unavailable.with_message("the module may be deleted"));
                }
                edit(entries)
            };
            let result = self.commit_history_edit(&checked_edit, deadline).await;
            if !is_collected.into_inner() {
                return result;
            }
        }
    }

    async fn commit_history_edit(
        &self,
        edit: &HistoryEdit<'_>,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let deployed = self.catalog.update_catalog(deadline, edit).await?.value;
        log_deployment(&deployed);
        Ok(deployed)
    }

    async fn read_history(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<History, CellError> {
        Ok(History::read(&self.catalog.refresh_catalog(deadline).await?.entries, type_name))
    }

    pub(crate) fn format_time(&self) -> Option<String> {
        Some(format_unix_time(self.swarm.node.read_clock().calendar.unix_ms))
    }
}

/// A trait object, so that the executable has one instance of the commit.
type HistoryEdit<'a> = dyn Fn(&mut CatalogEntries) -> Result<DeploymentInfo, CellError> + Sync + 'a;
