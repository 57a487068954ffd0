//! The difference between a swarm and a site file, and the request that resolves each part of it.
//!
//! # Invariant
//!
//! Computing a plan changes nothing, and makes every check that its requests will make. Only a fault
//! or a concurrent change can then leave a file partly applied.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    DeploymentInfo, MethodInfo, Route, RouteList, RuleList, SinkCheck, SinkInfo, SinkList,
    StagedDeployment, TimeStatus,
};
use cellswarm_client::{Client, Method};
use cellswarm_control::estimate_deployment_bytes;
use cellswarm_mqtt::check_route_replacement;
use cellswarm_sinks::{MAX_SINK_COUNT, describe_sink};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::site_file::SiteFile;
use crate::commands::deploy::print_payload_warnings;
use crate::commands::list_all_cells;
use crate::output::escape_control_characters;

#[derive(Serialize)]
pub struct Change {
    /// `time_zone`, `placement NAME`, `sink NAME`, `type NAME`, `canary NAME` or `route NAME`.
    pub(super) subject: String,
    /// Null for an addition. A type is represented by the hash of its module, and a sink without secrets.
    pub(super) old: Value,
    /// Null for a removal.
    pub(super) new: Value,
    #[serde(skip)]
    pub(super) path: String,
    /// The body of a `PUT`, or `None` for a `DELETE`.
    #[serde(skip)]
    pub(super) body: Option<Bytes>,
}

impl fmt::Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = escape_control_characters(&self.subject);
        match (&self.old, &self.new) {
            (Value::Null, new) => write!(formatter, "+ {subject}: {new}"),
            (old, Value::Null) => write!(formatter, "- {subject}: {old}"),
            (old, new) => write!(formatter, "~ {subject}: {old} -> {new}"),
        }
    }
}

impl Change {
    /// All changes of routes, of placement rules, or of modules share one request, which makes them atomic.
    pub fn has_same_request(&self, other: &Self) -> bool {
        self.path == other.path
    }

    pub async fn send_request(&self, client: &Client) -> Result<()> {
        let method = if self.body.is_none() { Method::DELETE } else { Method::PUT };
        client
            .send_bytes::<IgnoredAny>(method, &self.path, self.body.clone().unwrap_or_default())
            .await
            .with_context(|| format!("cannot update {}", self.path))?;
        Ok(())
    }
}

pub(super) struct Upload {
    pub deployment: StagedDeployment,
    pub module: Bytes,
}

impl Upload {
    /// Returns the subject of its [`Change`].
    fn format_subject(&self) -> String {
        let kind = if self.deployment.canary.is_some() { "canary" } else { "type" };
        format!("{kind} {}", self.deployment.type_name)
    }
}

#[derive(Default)]
pub struct Plan {
    /// In an order in which no route names a missing type or method.
    pub changes: Vec<Change>,
    /// The modules of the new deployments and canaries.
    pub(super) uploads: Vec<Upload>,
    /// The types that the file lacks, but that have cells.
    pub kept_types: Vec<String>,
    /// The methods of each type that exists after the changes.
    pub(super) methods_by_type: BTreeMap<String, Vec<MethodInfo>>,
    old_methods_by_type: BTreeMap<String, Vec<MethodInfo>>,
    /// True if a forced deployment removes a method, which a route may need.
    removes_method: bool,
}

impl Plan {
    pub async fn compute(client: &Client, file: &SiteFile, force: bool) -> Result<Self> {
        let mut plan = Self::default();
        plan.compare_time_zone(client, file).await?;
        let deployed = client.list_types().await?;
        let type_removals = plan.compare_types(client, file, &deployed.types, force).await?;
        plan.compare_canaries(client, file, &deployed, force).await?;
        plan.compare_routes(client, file).await?;
        plan.compare_placement_rules(client, file, force).await?;
        plan.changes.retain(|change| change.old != change.new);
        plan.combine_deployments(force);
        let sink_removals = plan.compare_sinks(client, file).await?;
        plan.check_catalog_space(client, file).await?;
        plan.changes.extend(type_removals.into_iter().chain(sink_removals));
        Ok(plan)
    }

    /// Repeats the dry run of one deployment, with the size of all other changes.
    async fn check_catalog_space(&self, client: &Client, file: &SiteFile) -> Result<()> {
        let (mut deployments, mut reserved_bytes) = (Vec::new(), 0);
        for Change { subject, old, new, body, .. } in &self.changes {
            match subject.strip_prefix("type ") {
                Some(name) => deployments.push(name),
                None if subject.starts_with("sink ") => {
                    reserved_bytes += new.to_string().len() + body.as_ref().map_or(0, Bytes::len)
                }
                None => {
                    let new_bytes = subject.len() + new.to_string().len() + "null".len();
                    reserved_bytes += new_bytes.saturating_sub(old.to_string().len());
                }
            }
        }
        let (Some(name), Some(types)) = (deployments.pop(), &file.types) else { return Ok(()) };
        for name in deployments {
            reserved_bytes += estimate_deployment_bytes(&self.methods_by_type[name]);
        }
        let path = format_path(paths::TYPE_DRY_RUN, &[name]);
        let path = format!("{path}?force=true&reserved_bytes={reserved_bytes}");
        let check = client.send_bytes::<IgnoredAny>(Method::PUT, &path, types[name].clone());
        check.await.context("the changes do not fit into the catalog").map(drop)
    }

    async fn compare_time_zone(&mut self, client: &Client, file: &SiteFile) -> Result<()> {
        let Some(zone) = &file.time_zone else { return Ok(()) };
        let old_zone = client.get_json::<TimeStatus>(paths::TIME).await?.zone;
        if !old_zone.eq_ignore_ascii_case(zone) {
            // This read needs the same scope as the change.
            client.get_bytes(paths::ROUTES).await.context("cannot set time_zone")?;
            self.changes.push(Change {
                subject: "time_zone".to_owned(),
                old: json!(old_zone),
                new: json!(zone),
                path: paths::TIME_ZONE.to_owned(),
                body: Some(json!({"zone": zone}).to_string().into()),
            });
        }
        Ok(())
    }

    /// Makes one request of all deployments, so that no type sends to a method that another lacks.
    fn combine_deployments(&mut self, force: bool) {
        self.uploads.retain(|upload| {
            self.changes.iter().any(|change| change.subject == upload.format_subject())
        });
        let deployments = Vec::from_iter(self.uploads.iter().map(|upload| &upload.deployment));
        let body = Bytes::from(json!({"deployments": deployments}).to_string());
        for change in &mut self.changes {
            if self.uploads.iter().any(|upload| upload.format_subject() == change.subject) {
                change.path = format!("{}?force={force}", paths::TYPES);
                change.body = Some(body.clone());
            }
        }
    }

    /// Precedes the changes, and affects no cell.
    pub async fn stage_modules(&self, client: &Client) -> Result<()> {
        for Upload { deployment: StagedDeployment { type_name, .. }, module } in &self.uploads {
            let path = format_path(paths::TYPE_STAGED, &[type_name]);
            let upload = client.send_bytes::<IgnoredAny>(Method::PUT, &path, module.clone());
            upload.await.with_context(|| format!("cannot store the module of type {type_name}"))?;
        }
        Ok(())
    }

    /// Returns the removals.
    async fn compare_types(
        &mut self,
        client: &Client,
        file: &SiteFile,
        deployed: &[DeploymentInfo],
        force: bool,
    ) -> Result<Vec<Change>> {
        let get_methods = |info: &DeploymentInfo| (info.type_name.clone(), info.methods.clone());
        self.methods_by_type = deployed.iter().map(get_methods).collect();
        self.old_methods_by_type.clone_from(&self.methods_by_type);
        let Some(types) = &file.types else { return Ok(Vec::new()) };
        let build_removal = |name: &str| Change {
            subject: format!("type {name}"),
            old: json!(
                deployed.iter().find(|info| info.type_name == name).map(|info| &info.module_hash)
            ),
            new: Value::Null,
            path: format_path(paths::TYPE, &[name]),
            body: None,
        };
        for (name, module) in types {
            let module_hash = hex::encode(digest(&SHA256, module));
            let (removal, new) = (build_removal(name), json!(module_hash));
            if removal.old == new {
                continue;
            }
            let dry_run_path =
                format!("{}?force={force}", format_path(paths::TYPE_DRY_RUN, &[name]));
            let check = client.send_bytes(Method::PUT, &dry_run_path, module.clone());
            let methods: Vec<MethodInfo> =
                check.await.with_context(|| format!("cannot deploy type {name}"))?;
            print_payload_warnings(name, &methods);
            let is_kept = |old: &MethodInfo| {
                old.is_private || methods.iter().any(|new| new.name == old.name && !new.is_private)
            };
            self.removes_method |=
                self.methods_by_type.get(name).is_some_and(|old| !old.iter().all(is_kept));
            self.methods_by_type.insert(name.clone(), methods);
            let deployment =
                StagedDeployment { type_name: name.clone(), module_hash, canary: None };
            self.uploads.push(Upload { deployment, module: module.clone() });
            self.changes.push(Change { new, ..removal });
        }
        let mut removals = Vec::new();
        for name in
            deployed.iter().map(|info| &info.type_name).filter(|&name| !types.contains_key(name))
        {
            if !list_all_cells(client, Some(name.clone())).await?.is_empty() {
                self.kept_types.push(name.clone());
                continue;
            }
            // Otherwise the routes are replaced first, and `compare_routes` checks the new ones.
            if file.routes.is_none() {
                let path = format_path(paths::TYPE_DRY_RUN, &[name]);
                let check = client.send_bytes::<()>(Method::DELETE, &path, Bytes::new());
                check.await.with_context(|| format!("cannot remove type {name}"))?;
            }
            self.methods_by_type.remove(name);
            removals.push(build_removal(name));
        }
        Ok(removals)
    }

    async fn compare_routes(&mut self, client: &Client, file: &SiteFile) -> Result<()> {
        if file.routes.is_none() && !self.removes_method {
            return Ok(());
        }
        let list = client.get_json::<RouteList>(paths::ROUTES).await;
        let old_routes = list.context("cannot check the routes")?.routes;
        let routes = file.routes.as_ref().unwrap_or(&old_routes);
        check_route_replacement(&old_routes, routes, &self.methods_by_type)
            .context("the routes do not fit the swarm that the file describes")?;
        let index = self.find_route_change_index(&old_routes, routes)?;
        let body = Some(Bytes::from(json!({"routes": routes}).to_string()));
        let removed_names = old_routes.keys().filter(|&name| !routes.contains_key(name));
        self.changes.splice(
            index..index,
            removed_names.chain(routes.keys()).map(|name| Change {
                subject: format!("route {name}"),
                old: json!(old_routes.get(name)),
                new: json!(routes.get(name)),
                path: paths::ROUTES.to_owned(),
                body: body.clone(),
            }),
        );
        Ok(())
    }

    /// The rules change first, so that the cells of a new type or route are created where they belong.
    async fn compare_placement_rules(
        &mut self,
        client: &Client,
        file: &SiteFile,
        force: bool,
    ) -> Result<()> {
        let Some(rules) = &file.placement else { return Ok(()) };
        let old_rules = client.get_json::<RuleList>(paths::PLACEMENT_RULES).await?.rules;
        let path = format!("{}?force={force}", paths::PLACEMENT_RULES);
        let body = Bytes::from(json!({"rules": rules}).to_string());
        let dry_run_path = format!("{path}&dry_run=true");
        let check = client.send_bytes::<IgnoredAny>(Method::PUT, &dry_run_path, body.clone());
        check.await.context("cannot set the placement rules")?;
        let removed_names = old_rules.keys().filter(|&name| !rules.contains_key(name));
        self.changes.splice(
            ..0,
            removed_names.chain(rules.keys()).map(|name| Change {
                subject: format!("placement {name}"),
                old: json!(old_rules.get(name)),
                new: json!(rules.get(name)),
                path: path.clone(),
                body: Some(body.clone()),
            }),
        );
        Ok(())
    }

    /// Returns the removals. The other changes go first, so that new code finds its sinks.
    async fn compare_sinks(&mut self, client: &Client, file: &SiteFile) -> Result<Vec<Change>> {
        let Some(sinks) = &file.sinks else { return Ok(Vec::new()) };
        ensure!(sinks.len() <= MAX_SINK_COUNT, "a swarm has at most {MAX_SINK_COUNT} sinks");
        let old_sinks = client.get_json::<SinkList>(paths::SINKS).await?.sinks;
        let build_removal = |name: &str| {
            let old = old_sinks.iter().find(|old| old.name == name);
            Change {
                subject: format!("sink {name}"),
                old: json!(old.map(|old| SinkInfo { stream: None, ..old.clone() })),
                new: Value::Null,
                path: format_path(paths::SINK, &[name]),
                body: None,
            }
        };
        for (name, sink) in sinks.iter().rev() {
            let path = format_path(paths::SINK_CHECK, &[name]);
            if client.send_json::<SinkCheck>(Method::PUT, &path, sink).await?.is_changed {
                let (new, body) = (json!(describe_sink(name, sink)), json!(sink).to_string());
                self.changes
                    .insert(0, Change { new, body: Some(body.into()), ..build_removal(name) });
            }
        }
        let removed_sinks = old_sinks.iter().filter(|old| !sinks.contains_key(&old.name));
        Ok(removed_sinks.map(|old| build_removal(&old.name)).collect())
    }

    /// The routes change after the deployments, unless one removes a method that a route is using.
    fn find_route_change_index(
        &self,
        old_routes: &BTreeMap<String, Route>,
        routes: &BTreeMap<String, Route>,
    ) -> Result<usize> {
        let mut deployed_methods = self.old_methods_by_type.clone();
        deployed_methods.extend(self.methods_by_type.clone());
        let broken_route = old_routes.iter().find(|&(name, route)| {
            let route = BTreeMap::from([(name.clone(), route.clone())]);
            let fits = |methods| check_route_replacement(&route, &route, methods).is_ok();
            fits(&self.old_methods_by_type) && !fits(&deployed_methods)
        });
        let Some((name, _)) = broken_route else { return Ok(self.changes.len()) };
        check_route_replacement(old_routes, routes, &self.old_methods_by_type).with_context(|| {
            format!(
                "route \"{name}\" would drop publishes between the removal of its method and the change \
                 of routes; apply the file with that method kept, and then remove the method"
            )
        })?;
        Ok(0)
    }
}
