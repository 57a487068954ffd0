//! The tables `[canaries.TYPE]` of a site file, and their difference from a swarm.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{DeploymentInfo, MethodInfo, StagedDeployment, TypeList};
use cellswarm_client::{Client, Method};
use cellswarm_control::{ModuleId, check_replacement};
use cellswarm_types::{CanarySelector, CellPattern};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::changes::{Change, Plan, Upload};
use super::site_file::SiteFile;
use crate::commands::deploy::print_payload_warnings;

/// Without `cells` and with a `percent` of 0, the site has no such canary.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Canary<Module> {
    pub module: Module,
    #[serde(default)]
    pub cells: Vec<CellPattern>,
    #[serde(default, deserialize_with = "deserialize_percent")]
    pub percent: u8,
}

/// Accepts a string too, because only strings can have variables.
fn deserialize_percent<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let percent = text.parse().ok().filter(|&percent| percent <= 100);
    percent
        .ok_or_else(|| serde::de::Error::custom(format!("percent is {value}, expected 0 to 100")))
}

fn format_hash(module: &Bytes) -> String {
    ModuleId::compute(module).format_hash()
}

fn describe_canary(module_hash: &str, selector: &CanarySelector) -> Value {
    let cells = BTreeSet::from_iter(selector.cells.iter().map(ToString::to_string));
    json!({"module": module_hash, "cells": cells, "percent": selector.percent})
}

fn create_removal(type_name: &str, old: Option<&DeploymentInfo>, force: bool) -> Change {
    let old = old.and_then(|old| Some(describe_canary(&old.module_hash, old.canary.as_ref()?)));
    Change {
        subject: format!("canary {type_name}"),
        old: old.unwrap_or_default(),
        new: Value::Null,
        path: format!("{}?force={force}", format_path(paths::TYPE_CANARY, &[type_name])),
        body: None,
    }
}

impl Plan {
    /// Follows the comparison of the types, because a deployment to all cells ends a canary.
    pub(super) async fn compare_canaries(
        &mut self,
        client: &Client,
        file: &SiteFile,
        deployed: &TypeList,
        force: bool,
    ) -> Result<()> {
        let find_stable = |name: &str| deployed.types.iter().find(|info| info.type_name == name);
        let mut remaining = Vec::from_iter(&deployed.canaries);
        remaining.retain(|old| {
            let subject = format!("type {}", old.type_name);
            self.methods_by_type.contains_key(&old.type_name)
                && self.changes.iter().all(|change| change.subject != subject)
        });
        for (name, Canary { module, cells, percent }) in file.canaries.iter().flatten() {
            ensure!(self.methods_by_type.contains_key(name), "canary {name} has no deployed type");
            let (selector, hash) =
                (CanarySelector { cells: cells.clone(), percent: *percent }, format_hash(module));
            let stable_module = file.types.as_ref().and_then(|types| types.get(name));
            let stable_hash = stable_module.map(format_hash);
            let stable_hash =
                stable_hash.or(find_stable(name).map(|info| info.module_hash.clone()));
            if selector == CanarySelector::default() || stable_hash.as_ref() == Some(&hash) {
                continue;
            }
            let old = remaining.extract_if(.., |old| old.type_name == *name).next();
            let old_selector = old.and_then(|old| old.canary.clone()).unwrap_or_default();
            let new = describe_canary(&hash, &selector);
            ensure!(
                describe_canary(&hash, &old_selector.extend_selection(&selector, name)?) == new,
                "the canary of type {name} has the cells {old_selector}, and cannot shrink; roll it back first"
            );
            let is_checked = old.is_some_and(|old| old.module_hash == hash);
            let path = format_path(paths::TYPE_DRY_RUN, &[name]);
            let path = format!("{path}?force={}", force || is_checked);
            let check = client.send_bytes::<Vec<MethodInfo>>(Method::PUT, &path, module.clone());
            let methods = check.await.with_context(|| format!("cannot deploy canary {name}"))?;
            if !is_checked {
                print_payload_warnings(name, &methods);
            }
            self.add_methods(name, methods);
            let (type_name, canary) = (name.clone(), Some(selector));
            let deployment = StagedDeployment { type_name, module_hash: hash, canary };
            self.uploads.push(Upload { deployment, module: module.clone() });
            self.changes.push(Change { new, ..create_removal(name, old, force) });
        }
        for old in remaining {
            let name = &old.type_name;
            if file.canaries.is_none() {
                self.add_methods(name, old.methods.clone());
                continue;
            }
            if let Some(stable) = find_stable(name).filter(|_| !force) {
                let check = check_replacement([old], stable);
                check.with_context(|| format!("cannot roll back canary {name}"))?;
            }
            self.changes.push(create_removal(name, Some(old), force));
        }
        Ok(())
    }

    /// A route may name a method that only the canary has.
    fn add_methods(&mut self, type_name: &str, methods: Vec<MethodInfo>) {
        self.methods_by_type.entry(type_name.to_owned()).or_default().extend(methods);
    }
}
