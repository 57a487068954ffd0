//! Deploys several modules in one catalog change, so that no type sends to a method that another
//! does not have yet.
//!
//! # Invariant
//!
//! A staged module is durable, and is not collected while its entry exists. No cell runs it.

use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, StagedDeployment};
use cellswarm_types::{CellError, ErrorCode, SwarmTime};
use serde::{Deserialize, Serialize};

use super::{DeploymentService, History, edit_history, log_deployment, validate_module};
use crate::{CatalogEntries, Deadline};

const STAGED_PREFIX: &str = "staged/";
/// One for all cells of a type, and one for its canary.
const MAX_STAGED_MODULES_PER_TYPE: usize = 2;
/// An older entry belongs to an interrupted command, and the next staging removes it.
const MAX_STAGED_AGE: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
struct StagedModules {
    staging_time: SwarmTime,
    /// Oldest first, and without numbers.
    modules: Vec<DeploymentInfo>,
}

impl CatalogEntries {
    pub(crate) fn list_staged_modules(&self) -> impl Iterator<Item = DeploymentInfo> {
        self.scan_prefix::<StagedModules>(STAGED_PREFIX).flat_map(|(_, staged)| staged.modules)
    }
}

fn format_staged_key(type_name: &str) -> String {
    format!("{STAGED_PREFIX}{type_name}")
}

fn add_staged_module(entries: &mut CatalogEntries, module: &DeploymentInfo, now: SwarmTime) {
    let expired_keys: Vec<String> = (entries.scan_prefix::<StagedModules>(STAGED_PREFIX))
        .filter(|(_, staged)| now.abs_diff(staged.staging_time) > MAX_STAGED_AGE.as_millis() as u64)
        .map(|(key, _)| key.to_owned())
        .collect();
    expired_keys.iter().for_each(|key| entries.remove(key));
    let key = format_staged_key(&module.type_name);
    let mut modules = entries.get::<StagedModules>(&key).unwrap_or_default().modules;
    modules.retain(|other| other.module_hash != module.module_hash);
    modules.push(module.clone());
    modules.drain(..modules.len().saturating_sub(MAX_STAGED_MODULES_PER_TYPE));
    entries.insert(&key, &StagedModules { staging_time: now, modules });
}

/// Applies `requests` in order, and removes the staged modules of their types. Repeating it changes
/// nothing.
fn deploy_staged_modules(
    entries: &mut CatalogEntries,
    requests: &[StagedDeployment],
    deployed_at: &Option<String>,
    is_forced: bool,
) -> Result<Vec<DeploymentInfo>, CellError> {
    let mut deployments = Vec::new();
    for StagedDeployment { type_name, module_hash, canary } in requests {
        let has_module = |other: &&DeploymentInfo| other.module_hash == *module_hash;
        let staged: StagedModules = entries.get(&format_staged_key(type_name)).unwrap_or_default();
        let history = History::read(entries, type_name);
        let running_canary = history.get_canary().filter(|_| canary.is_some());
        let deployment = match staged.modules.iter().chain(running_canary).find(has_module) {
            Some(module) => {
                let (canary, deployed_at) = (canary.clone(), deployed_at.clone());
                let candidate = DeploymentInfo { canary, deployed_at, ..module.clone() };
                edit_history(entries, candidate, is_forced)?
            }
            None => {
                let stable = history.get_stable().filter(has_module).filter(|_| canary.is_none());
                stable.cloned().ok_or_else(|| {
                    ErrorCode::Conflict.with_message(format!(
                        "module {module_hash:.64} of type \"{type_name:.64}\" is not staged, or \
                         another command has replaced it; stage it again"
                    ))
                })?
            }
        };
        deployments.push(deployment);
    }
    requests.iter().for_each(|request| entries.remove(&format_staged_key(&request.type_name)));
    Ok(deployments)
}

impl DeploymentService {
    /// Validates, spreads and stores `module` for [`Self::deploy_staged_modules`].
    pub async fn stage_module(
        &self,
        type_name: &str,
        module: Bytes,
        deadline: Deadline,
    ) -> Result<DeploymentInfo, CellError> {
        let validation = validate_module(type_name, module.clone());
        let described = deadline.run("validating the module", validation).await??;
        let edit = |entries: &mut CatalogEntries| {
            entries.require_changeable_types()?;
            add_staged_module(entries, &described, self.swarm.node.read_clock().swarm_time);
            Ok(described.clone())
        };
        self.commit_deployment(module, None, &edit, deadline).await
    }

    /// Deploys all of `requests` or none, each as [`Self::deploy_module`] would.
    pub async fn deploy_staged_modules(
        &self,
        requests: &[StagedDeployment],
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<Vec<DeploymentInfo>, CellError> {
        let deployed_at = self.format_time();
        let edit = |entries: &mut CatalogEntries| {
            deploy_staged_modules(entries, requests, &deployed_at, is_forced)
        };
        let deployments = self.catalog.update_catalog(deadline, edit).await?.value;
        deployments.iter().for_each(log_deployment);
        Ok(deployments)
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_types::CanarySelector;

    use super::*;

    fn stage_module(entries: &mut CatalogEntries, type_name: &str, hash: &str, now: SwarmTime) {
        let (type_name, module_hash) = (type_name.into(), hash.into());
        let module = DeploymentInfo { type_name, module_hash, ..DeploymentInfo::default() };
        add_staged_module(entries, &module, now);
    }

    fn list_staged_hashes(entries: &CatalogEntries) -> Vec<String> {
        entries.list_staged_modules().map(|module| module.module_hash).collect()
    }

    #[test]
    fn a_repeated_request_changes_nothing() {
        let canary = Some(CanarySelector { cells: Vec::new(), percent: 10 });
        let requests = [("bed", "a", None), ("valve", "b", None), ("bed", "c", canary)].map(
            |(type_name, hash, canary)| StagedDeployment {
                type_name: type_name.into(),
                module_hash: hash.into(),
                canary,
            },
        );
        let mut entries = CatalogEntries::default();
        let error = deploy_staged_modules(&mut entries, &requests, &None, false).unwrap_err();
        assert_eq!(error.code, ErrorCode::Conflict);
        for request in &requests {
            stage_module(&mut entries, &request.type_name, &request.module_hash, 0);
        }
        let deployments = deploy_staged_modules(&mut entries, &requests, &None, false).unwrap();
        assert_eq!(Vec::from_iter(deployments.iter().map(|info| info.deployment)), [1, 1, 2]);
        assert!(list_staged_hashes(&entries).is_empty());

        let mut repeated = entries.clone();
        assert_eq!(deploy_staged_modules(&mut repeated, &requests, &None, false), Ok(deployments));
        assert!(repeated == entries);
    }

    #[test]
    fn interrupted_commands_leave_a_bounded_number_of_modules() {
        let mut entries = CatalogEntries::default();
        ["a", "b", "c", "c"].iter().for_each(|hash| stage_module(&mut entries, "bed", hash, 0));
        assert_eq!(list_staged_hashes(&entries), ["b", "c"]);
        stage_module(&mut entries, "valve", "d", MAX_STAGED_AGE.as_millis() as u64 + 1);
        assert_eq!(list_staged_hashes(&entries), ["d"]);
    }
}
