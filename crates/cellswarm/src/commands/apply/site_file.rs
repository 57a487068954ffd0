//! The TOML file of `apply`. A section that is absent leaves that part of a swarm unchanged.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use cellswarm_api::{Route, RuleDefinition, Sink};
use cellswarm_control::parse_placement_rule;
use cellswarm_javascript::read_module;
use cellswarm_mqtt::validate_route;
use cellswarm_time_zone::find_time_zone;
use cellswarm_types::validate_identifier;
use serde::Deserialize;

use super::canaries::Canary;
use super::variables::{Variables, expand_variables};

/// `Module` is a path in the file, and the module's content once it is loaded.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteFile<Module = Bytes> {
    pub time_zone: Option<String>,
    pub types: Option<BTreeMap<String, Module>>,
    pub canaries: Option<BTreeMap<String, Canary<Module>>>,
    pub routes: Option<BTreeMap<String, Route>>,
    pub placement: Option<BTreeMap<String, RuleDefinition>>,
    pub sinks: Option<BTreeMap<String, Sink>>,
}

impl SiteFile {
    pub fn load(path: &Path, context: Option<&str>, overrides: &Variables) -> Result<Self> {
        let table = toml::from_str(&std::fs::read_to_string(path)?)?;
        let SiteFile::<PathBuf> { time_zone, types, canaries, routes, placement, sinks } =
            expand_variables(table, context, overrides)?.try_into()?;
        time_zone.as_deref().map(find_time_zone).transpose().context("invalid time_zone")?;
        for (name, route) in routes.iter().flatten() {
            validate_route(name, route).with_context(|| format!("invalid route {name:?}"))?;
        }
        for (name, rule) in placement.iter().flatten() {
            parse_placement_rule(name, rule)?;
        }
        for (name, sink) in sinks.iter().flatten() {
            cellswarm_sinks::validate_sink(name, sink)?;
        }
        let load_type = |(name, relative_path): (String, PathBuf)| {
            validate_identifier("type name", &name)?;
            let module_path = path.with_file_name(relative_path);
            let module = read_module(&module_path)
                .with_context(|| format!("cannot load {}", module_path.display()))?;
            anyhow::Ok((name, Bytes::from(module)))
        };
        let types = types.map(|types| types.into_iter().map(load_type).collect::<Result<_>>());
        let load_canary = |(name, Canary { module, cells, percent }): (String, Canary<PathBuf>)| {
            load_type((name, module))
                .map(|(name, module)| (name, Canary { module, cells, percent }))
        };
        let canaries =
            canaries.map(|tables| tables.into_iter().map(load_canary).collect::<Result<_>>());
        Ok(Self {
            time_zone,
            types: types.transpose()?,
            canaries: canaries.transpose()?,
            routes,
            placement,
            sinks,
        })
    }
}
