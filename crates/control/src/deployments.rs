//! Deploys, lists and rolls back cell types.
//!
//! # Invariant
//!
//! A deployment is committed only after its module is durable, and a type's deployment numbers only
//! rise. A cell refuses code below the number that last wrote it, so a rollback is a new deployment.

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, MethodInfo};
use cellswarm_calendar::format_unix_time;
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode, validate_identifier};
use tokio::sync::Mutex;

use crate::catalog::Shard;
use crate::type_removal::get_removed_deployment;
use crate::{CatalogEntries, Control, Deadline};

pub(crate) const DEPLOYMENT_PREFIX: &str = "deployment/";
const MAX_RETAINED_DEPLOYMENTS: usize = 10;

/// Validation compiles the module. One at a time bounds its memory.
static VALIDATION_LOCK: Mutex<()> = Mutex::const_new(());

/// The number is zero-padded, so that key order is deployment order.
pub(crate) fn format_deployment_key(deployment: &DeploymentInfo) -> String {
    format!("{DEPLOYMENT_PREFIX}{}/{:010}", deployment.type_name, deployment.deployment)
}

pub(crate) fn read_history(entries: &CatalogEntries, type_name: &str) -> Vec<DeploymentInfo> {
    let prefix = format!("{DEPLOYMENT_PREFIX}{type_name}/");
    entries.scan_prefix(&prefix).map(|(_, deployment)| deployment).collect()
}

/// Appends `candidate` with the next number, or with its own if that is higher. If its module is
/// already current, changes nothing, which makes a retry safe.
fn append_deployment(
    entries: &mut CatalogEntries,
    mut candidate: DeploymentInfo,
) -> DeploymentInfo {
    let history = read_history(entries, &candidate.type_name);
    if history.is_empty() {
        let removed_deployment = get_removed_deployment(entries, &candidate.type_name);
        candidate.deployment = candidate.deployment.max(removed_deployment + 1);
    }
    if let Some(current) =
        history.last().filter(|current| current.deployment >= candidate.deployment)
    {
        if current.module_hash == candidate.module_hash {
            // The stored description may be an older release's, without payload warnings.
            return DeploymentInfo { methods: candidate.methods, ..current.clone() };
        }
        candidate.deployment = current.deployment + 1;
    }
    for expired in history.iter().rev().skip(MAX_RETAINED_DEPLOYMENTS - 1) {
        entries.remove(&format_deployment_key(expired));
    }
    entries.insert(&format_deployment_key(&candidate), &candidate);
    candidate
}

/// Returns an upper bound on the bytes of a deployment's entry in the catalog.
pub fn estimate_deployment_bytes(methods: &[MethodInfo]) -> usize {
    const MAX_OTHER_FIELD_BYTES: usize = 512;
    serde_json::json!(methods).to_string().len() + MAX_OTHER_FIELD_BYTES
}

/// Any cell of any type may hold a timer or send for a method, so every removal is a conflict.
fn require_current_methods(
    entries: &CatalogEntries,
    type_name: &str,
    methods: &[MethodInfo],
) -> Result<(), CellError> {
    let Some(current) = read_history(entries, type_name).pop() else { return Ok(()) };
    let mut removed_names: Vec<_> = current.methods.into_iter().map(|method| method.name).collect();
    removed_names.retain(|name| methods.iter().all(|method| method.name != *name));
    if removed_names.is_empty() {
        return Ok(());
    }
    Err(ErrorCode::Conflict.with_message(format!(
        "the module lacks methods of deployment {} of type \"{}\": {}; pending timers, sends and routes for them \
         would fail, so keep the methods or use --force (?force=true)",
        current.deployment, current.type_name, removed_names.join(", ")
    )))
}

async fn validate_module(module: Bytes) -> Result<Vec<MethodInfo>, CellError> {
    let guard = VALIDATION_LOCK.lock().await;
    let inspection = tokio::task::spawn_blocking(move || {
        let _guard = guard;
        cellswarm_engine::inspect_module(&module)
    });
    let description = inspection.await.map_err(|error| {
        ErrorCode::Unavailable
            .with_message(format!("validation of the module did not finish: {error}"))
    })??;
    let methods = description.methods.into_iter();
    Ok(methods
        .map(|method| MethodInfo {
            name: method.name,
            is_read_only: method.is_read_only,
            is_private: method.is_private,
            tracks_causes: method.tracks_causes,
            has_text_payload: method.has_text_payload,
            payload_type: method.payload_type,
            payload_warning: method.payload_warning,
        })
        .collect())
}

impl Control {
    /// Makes `module` the code of `type_name`. Unless `is_forced`, it must have every method of the
    /// current deployment. Only a restore passes `source_deployment`, the lowest number to use.
    pub async fn deploy_module(
        &self,
        type_name: &str,
        module: Bytes,
        source_deployment: Option<DeploymentNumber>,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let methods = self.check_deployment(type_name, module.clone(), is_forced, deadline).await?;
        let id = self.store_module(module.clone(), deadline).await?;
        let candidate = DeploymentInfo {
            type_name: type_name.to_owned(),
            deployment: source_deployment.unwrap_or(0).max(1),
            module_hash: id.format_hash(),
            module_bytes: id.byte_count,
            methods,
            rollback_of: None,
            deployed_at: None,
        };
        let is_import = source_deployment.is_some();
        self.activate_deployment(candidate, module, is_forced, is_import, deadline).await
    }

    /// Makes the checks of [`Self::deploy_module`] without a change, and returns the methods.
    pub async fn check_deployment(
        &self,
        type_name: &str,
        module: Bytes,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<Vec<MethodInfo>, CellError> {
        validate_identifier("type name", type_name)?;
        let methods = deadline.run("validating the module", validate_module(module)).await??;
        if !is_forced {
            require_current_methods(
                &self.refresh_catalog(deadline).await?.entries,
                type_name,
                &methods,
            )?;
        }
        Ok(methods)
    }

    /// Fails unless `added_bytes` fit into the catalog's main shard.
    pub async fn require_catalog_space(
        &self,
        added_bytes: usize,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let used_bytes = self.refresh_catalog(deadline).await?.entries.count_bytes();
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
        let catalog = self.refresh_catalog(deadline).await?;
        catalog.get_current_deployment(type_name)?;
        Ok(read_history(&catalog.entries, type_name))
    }

    /// Deploys the module of the earlier deployment `number` again.
    pub async fn roll_back_type(
        &self,
        type_name: &str,
        number: DeploymentNumber,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let history = self.list_deployments(type_name, deadline).await?;
        let earlier =
            history.into_iter().find(|earlier| earlier.deployment == number).ok_or_else(|| {
                ErrorCode::NotFound.with_message(format!(
                    "deployment {number} is not among the last {MAX_RETAINED_DEPLOYMENTS} of type \
                 \"{type_name}\"; see `cellswarm deployment list --type {type_name}`"
                ))
            })?;
        let module =
            deadline.run("fetching the earlier module", self.load_module(&earlier)).await??;
        let candidate = DeploymentInfo { rollback_of: Some(number), ..earlier };
        self.activate_deployment(candidate, module, is_forced, false, deadline).await
    }

    async fn activate_deployment(
        &self,
        candidate: DeploymentInfo,
        module: Bytes,
        is_forced: bool,
        is_import: bool,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        self.distribute_module(module, deadline.get_remaining_time() / 2).await;
        let deployed_at = Some(format_unix_time(self.node.read_clock().calendar.unix_ms));
        let candidate = DeploymentInfo { deployed_at, ..candidate };
        let append = |entries: &mut CatalogEntries| {
            if is_import {
                entries.require_open_imports()?;
            } else {
                entries.require_changeable_types()?;
            }
            if !is_forced {
                require_current_methods(entries, &candidate.type_name, &candidate.methods)?;
            }
            Ok(append_deployment(entries, candidate.clone()))
        };
        let deployed = self.update_catalog(deadline, append).await?.value;
        tracing::info!(
            type_name = deployed.type_name,
            deployment = deployed.deployment,
            module = deployed.module_hash,
            "deployed a type"
        );
        Ok(deployed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Catalog;

    fn append_module(
        entries: &mut CatalogEntries,
        type_name: &str,
        hash: u32,
        min_deployment: u32,
    ) -> u32 {
        let candidate = DeploymentInfo {
            type_name: type_name.into(),
            deployment: min_deployment,
            module_hash: hash.to_string(),
            module_bytes: 1,
            methods: Vec::new(),
            rollback_of: None,
            deployed_at: None,
        };
        append_deployment(entries, candidate).deployment
    }

    #[test]
    fn reuses_a_number_only_for_the_current_module() {
        let mut entries = CatalogEntries::default();
        let numbers = [(7, 1), (7, 1), (8, 1), (7, 1), (7, 20), (8, 1)]
            .map(|(hash, min_deployment)| append_module(&mut entries, "kv", hash, min_deployment));
        assert_eq!(numbers, [1, 1, 2, 3, 20, 21]);
    }

    #[test]
    fn retains_the_last_deployments_of_each_type() {
        let mut entries = CatalogEntries::default();
        append_module(&mut entries, "kv2", 1, 1);
        for hash in 1..=12 {
            append_module(&mut entries, "kv", hash, 1);
        }
        assert!(read_history(&entries, "kv").iter().map(|retained| retained.deployment).eq(3..=12));
        let types = Catalog::from(entries).types;
        assert_eq!((types["kv"].deployment, types["kv2"].deployment), (12, 1));
    }
}
