//! The deployments of a type in the catalog, and the edits of them.
//!
//! # Invariant
//!
//! A type's deployment numbers only rise. A cell refuses code below the number that it has run, so
//! a rollback is a new deployment.
//!
//! The *stable* deployment is the last one without a selector. If the last of all has one, it is the
//! *canary*. That selector only grows, and a canary that replaces another inherits it. So a cell's
//! name decides which code it runs, and an ingress needs no state of the cell to check a call.

use cellswarm_api::{DeploymentInfo, MethodInfo};
use cellswarm_types::{CanarySelector, CellError, DeploymentNumber, ErrorCode};

use crate::deployments::removal::get_removed_deployment;
use crate::{CatalogEntries, create_unknown_type_error};

pub(crate) const DEPLOYMENT_PREFIX: &str = "deployment/";
pub(super) const MAX_RETAINED_DEPLOYMENTS: usize = 10;
/// A cell that has not written during this many rollbacks of canaries runs the migration hook.
const MAX_EQUIVALENT_DEPLOYMENTS: usize = 100;

/// The number is zero-padded, so that key order is deployment order.
pub(crate) fn format_deployment_key(deployment: &DeploymentInfo) -> String {
    format!("{DEPLOYMENT_PREFIX}{}/{:010}", deployment.type_name, deployment.deployment)
}

/// Fails if code with the methods and `stateVersion` of `candidate` can harm a cell that has run one
/// of `replaced`. Any cell of any type may hold a timer or send for a method.
pub fn check_replacement<'a>(
    replaced: impl IntoIterator<Item = &'a DeploymentInfo>,
    candidate: &DeploymentInfo,
) -> Result<(), CellError> {
    let mut reasons = Vec::new();
    for DeploymentInfo { deployment, type_name, methods, state_version, .. } in replaced {
        let mut names: Vec<_> = methods.iter().map(|method| method.name.as_str()).collect();
        names.retain(|name| candidate.methods.iter().all(|method| method.name != *name));
        if !names.is_empty() {
            reasons.push(format!(
                "the module lacks methods of deployment {deployment} of type \"{type_name}\": {}; \
                 pending timers, sends and routes for them would fail, so keep the methods",
                names.join(", ")
            ));
        }
        let is_now_private = |old: &&MethodInfo| {
            let mut new_methods = candidate.methods.iter();
            !old.is_private && new_methods.any(|new| new.name == old.name && new.is_private)
        };
        let names = Vec::from_iter(methods.iter().filter(is_now_private).map(|old| &*old.name));
        if !names.is_empty() {
            reasons.push(format!(
                "the module makes methods of deployment {deployment} of type \"{type_name}\" private: \
                 {}; calls, routes and other cells' sends for them would fail, so keep them public",
                names.join(", ")
            ));
        }
        if candidate.state_version < *state_version {
            reasons.push(format!(
                "the module has stateVersion {}, but deployment {deployment} of type \"{type_name}\" \
                 stores version {state_version}; it would misread that state, so give it a higher \
                 stateVersion and a migration hook that converts back",
                candidate.state_version
            ));
        }
    }
    if reasons.is_empty() {
        return Ok(());
    }
    let message = format!("{} or use --force (?force=true)", reasons.join("; and "));
    Err(ErrorCode::Conflict.with_message(message))
}

pub(crate) struct History {
    type_name: String,
    /// Oldest first.
    pub deployments: Vec<DeploymentInfo>,
}

impl History {
    pub fn read(entries: &CatalogEntries, type_name: &str) -> Self {
        let prefix = format!("{DEPLOYMENT_PREFIX}{type_name}/");
        let deployments = entries.scan_prefix(&prefix).map(|(_, deployment)| deployment).collect();
        Self { type_name: type_name.to_owned(), deployments }
    }

    pub(super) fn get_stable(&self) -> Option<&DeploymentInfo> {
        self.deployments.iter().rfind(|deployment| deployment.canary.is_none())
    }

    pub(super) fn require_stable(&self) -> Result<&DeploymentInfo, CellError> {
        self.get_stable().ok_or_else(|| create_unknown_type_error(&self.type_name))
    }

    pub(super) fn get_canary(&self) -> Option<&DeploymentInfo> {
        self.deployments.last().filter(|deployment| deployment.canary.is_some())
    }

    /// Checks `candidate` against the code of every cell that would change to it.
    pub(super) fn check_candidate(&self, candidate: &DeploymentInfo) -> Result<(), CellError> {
        let current = self.get_stable().into_iter().chain(self.get_canary());
        check_replacement(current.filter(|old| old.module_hash != candidate.module_hash), candidate)
    }

    /// Returns the selector of a canary to which the operator adds `addition`.
    pub(super) fn extend_canary(
        &self,
        addition: &CanarySelector,
    ) -> Result<CanarySelector, CellError> {
        self.require_stable()?;
        let current = self.get_canary().and_then(|canary| canary.canary.clone());
        current.unwrap_or_default().extend_selection(addition, &self.type_name)
    }

    /// Makes the module of `candidate` the code of the cells of its selector, or of all cells without
    /// one. Repeating it changes nothing.
    pub(super) fn deploy_candidate(
        &self,
        entries: &mut CatalogEntries,
        mut candidate: DeploymentInfo,
    ) -> Result<DeploymentInfo, CellError> {
        let has_module = |other: &&DeploymentInfo| other.module_hash == candidate.module_hash;
        let (stable, canary) = (self.get_stable().filter(has_module), self.get_canary());
        let same_canary = canary.filter(has_module);
        if let Some(addition) = &candidate.canary {
            candidate.canary = Some(self.extend_canary(addition)?);
        }
        match (stable, same_canary) {
            (_, Some(canary)) => {
                let changed = DeploymentInfo { canary: candidate.canary, ..canary.clone() };
                entries.insert(&format_deployment_key(&changed), &changed);
                return Ok(changed);
            }
            // The stored description may be an older release's, without payload warnings.
            (Some(stable), _) if canary.is_none() => {
                return Ok(DeploymentInfo { methods: candidate.methods, ..stable.clone() });
            }
            (Some(stable), _) if candidate.canary.is_some() => {
                return Err(ErrorCode::Conflict.with_message(format!(
                    "the module is that of deployment {}; to end the canary, use `cellswarm \
                     deployment rollback --type {}`",
                    stable.deployment, self.type_name
                )));
            }
            (Some(stable), _) => {
                let mut numbers =
                    [&stable.equivalent_deployments[..], &[stable.deployment]].concat();
                numbers.drain(..numbers.len().saturating_sub(MAX_EQUIVALENT_DEPLOYMENTS));
                candidate.equivalent_deployments = numbers;
                candidate.rollback_of = Some(stable.deployment);
            }
            (None, None) => {}
        }
        Ok(self.append_deployment(entries, DeploymentInfo { deployment: 0, ..candidate }))
    }

    /// Returns the last deployment if a restore of `candidate`, with its number, can use it as it is.
    pub(crate) fn find_reusable(&self, candidate: &DeploymentInfo) -> Option<&DeploymentInfo> {
        self.deployments.last().filter(|last| {
            last.deployment >= candidate.deployment
                && last.module_hash == candidate.module_hash
                && (&last.canary, &last.equivalent_deployments)
                    == (&candidate.canary, &candidate.equivalent_deployments)
        })
    }

    /// Appends `candidate` with the next number, or with its own if that is higher.
    pub(crate) fn append_deployment(
        &self,
        entries: &mut CatalogEntries,
        mut candidate: DeploymentInfo,
    ) -> DeploymentInfo {
        let last_number = self.deployments.last().map(|last| last.deployment);
        let last_number: DeploymentNumber =
            last_number.unwrap_or_else(|| get_removed_deployment(entries, &self.type_name));
        candidate.deployment = candidate.deployment.max(last_number + 1);
        // Canaries expire first, because a rollback restores a deployment that all cells have run.
        let mut retained = Vec::from_iter(self.deployments.iter().rev());
        retained.sort_by_key(|&old| old.canary.is_some() && Some(old) != self.get_canary());
        for expired in retained.into_iter().skip(MAX_RETAINED_DEPLOYMENTS - 1) {
            entries.remove(&format_deployment_key(expired));
        }
        entries.insert(&format_deployment_key(&candidate), &candidate);
        candidate
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Catalog;

    /// A `percent` of 0 deploys to all cells.
    fn deploy_module(
        entries: &mut CatalogEntries,
        type_name: &str,
        hash: u32,
        percent: u8,
    ) -> DeploymentInfo {
        let candidate = DeploymentInfo {
            type_name: type_name.into(),
            module_hash: hash.to_string(),
            canary: (percent > 0).then(|| CanarySelector { percent, cells: Vec::new() }),
            ..DeploymentInfo::default()
        };
        History::read(entries, type_name).deploy_candidate(entries, candidate).unwrap()
    }

    fn list_numbers(entries: &CatalogEntries) -> Vec<u32> {
        History::read(entries, "kv").deployments.iter().map(|info| info.deployment).collect()
    }

    #[test]
    fn reuses_a_number_only_for_the_current_module() {
        let mut entries = CatalogEntries::default();
        let numbers =
            [7, 7, 8, 7].map(|hash| deploy_module(&mut entries, "kv", hash, 0).deployment);
        assert_eq!(numbers, [1, 1, 2, 3]);

        let history = History::read(&entries, "kv");
        let restored = DeploymentInfo { deployment: 20, ..history.deployments[2].clone() };
        assert_eq!(history.find_reusable(&restored), None);
        assert_eq!(history.append_deployment(&mut entries, restored).deployment, 20);
        assert_eq!(deploy_module(&mut entries, "kv", 8, 0).deployment, 21);
    }

    #[test]
    fn retains_the_last_deployments_of_each_type() {
        let mut entries = CatalogEntries::default();
        deploy_module(&mut entries, "kv2", 1, 0);
        for hash in 1..=12 {
            deploy_module(&mut entries, "kv", hash, 0);
        }
        assert!(list_numbers(&entries).into_iter().eq(3..=12));
        let types = Catalog::from(entries).types;
        assert_eq!((types["kv"].deployment, types["kv2"].deployment), (12, 1));
    }

    #[test]
    fn canaries_do_not_displace_the_stable_deployments() {
        let mut entries = CatalogEntries::default();
        for hash in 1..=20 {
            deploy_module(&mut entries, "kv", hash, u8::from(hash > 2));
        }
        assert_eq!(list_numbers(&entries), [1, 2, 13, 14, 15, 16, 17, 18, 19, 20]);
        let catalog = Catalog::from(entries);
        assert_eq!((catalog.types["kv"].deployment, catalog.canaries["kv"].deployment), (2, 20));
    }

    #[test]
    fn only_rollbacks_of_canaries_are_equivalent_to_earlier_deployments() {
        let mut entries = CatalogEntries::default();
        let steps = [(7, 0), (8, 5), (8, 10), (7, 0), (9, 1), (7, 0), (9, 1), (9, 0), (7, 0)];
        let results = steps.map(|(hash, percent)| deploy_module(&mut entries, "kv", hash, percent));
        assert_eq!(results.each_ref().map(|info| info.deployment), [1, 2, 2, 3, 4, 5, 6, 6, 7]);
        let equivalents = [3, 5, 8].map(|index| &results[index].equivalent_deployments[..]);
        assert_eq!(equivalents, [&[1][..], &[1, 3], &[]]);
        assert!(Catalog::from(entries).canaries.is_empty());
    }
}
