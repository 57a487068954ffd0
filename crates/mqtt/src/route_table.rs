//! The swarm's routes: their catalog entries, and the compiled table of one catalog revision.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use cellswarm_api::{MethodInfo, Route, RouteList};
use cellswarm_control::{
    Catalog, CatalogEntries, Control, Deadline, ROUTE_PREFIX, create_unknown_type_error,
};
use cellswarm_types::{CellError, ErrorCode, create_private_method_error, validate_identifier};
use tokio::time::timeout;

use crate::pattern::{Captures, Pattern};
use crate::route::{CompiledRoute, create_invalid_error};
use crate::route_conflict::{RouteConflict, check_route_conflicts, find_conflict};
use crate::route_history::{RemovedRoute, edit_routes, find_addition, list_removed_routes};
use crate::waiting_commands::find_waiting_commands;

pub const MAX_ROUTE_COUNT: usize = 256;
const MAX_ROUTE_BYTES: usize = 1024;
/// Only the built-in routes match the topics with this prefix.
pub const RESERVED_TOPIC_PREFIX: &str = "cells/";

pub struct RouteTable {
    pub revision: u64,
    routes: Vec<CompiledRoute>,
    pub removed_routes: Vec<RemovedRoute>,
    conflict: OnceLock<Option<RouteConflict>>,
}

impl RouteTable {
    pub fn new(catalog: &Catalog) -> Self {
        let built_in = [
            ("{method}", Some("{method}"), None),
            ("{method}/{sender}/{sequence}", Some("{method}"), None),
            ("events/{event}", None, Some("{event}")),
        ];
        let built_in = built_in.into_iter().map(|(suffix, method, event)| Route {
            topic: format!("{RESERVED_TOPIC_PREFIX}{{type}}/{{name}}/{suffix}"),
            cell: "{type}/{name}".into(),
            method: method.map(String::from),
            event: event.map(String::from),
            ..Route::default()
        });
        let stored = scan_routes(&catalog.entries).map(|(name, route)| (Some(name), route));
        let routes =
            built_in.map(|route| (None, route)).chain(stored).filter_map(|(name, route)| {
                let log_error =
                    |error: &CellError| tracing::error!(%error, "ignoring an invalid route");
                let addition = find_addition(&catalog.entries, &route);
                let route = CompiledRoute::new(name, route).inspect_err(log_error).ok()?;
                Some(CompiledRoute { addition, ..route })
            });
        Self {
            revision: catalog.revision,
            routes: routes.collect(),
            removed_routes: list_removed_routes(&catalog.entries),
            conflict: OnceLock::new(),
        }
    }

    pub fn from_routes(revision: u64, routes: Vec<CompiledRoute>) -> Self {
        Self { revision, routes, removed_routes: Vec::new(), conflict: OnceLock::new() }
    }

    pub fn get_conflict(&self) -> Option<&RouteConflict> {
        self.conflict.get_or_init(|| find_conflict(&self.routes, |_| true)).as_ref()
    }

    /// Iterates over the method routes that match `topic`.
    pub fn match_topic<'a>(
        &'a self,
        topic: &'a str,
    ) -> impl Iterator<Item = (&'a CompiledRoute, Captures<'a>)> {
        let routes =
            self.routes.iter().filter(|route| !route.is_event_route() && may_serve(route, topic));
        routes
            .filter_map(|route| Some((route, route.topic.match_text(topic, Captures::default())?)))
    }

    /// Iterates over the event routes whose topic overlaps `filter`.
    pub fn match_filter<'a>(
        &'a self,
        filter: &'a str,
    ) -> impl Iterator<Item = (&'a CompiledRoute, Captures<'a>)> {
        let routes = self.list_event_routes().filter(|route| may_serve(route, filter));
        routes.filter_map(|route| {
            Some((route, route.topic.match_filter(filter, Captures::default())?))
        })
    }

    pub fn list_method_routes(&self) -> impl Iterator<Item = &CompiledRoute> {
        self.routes.iter().filter(|route| !route.is_event_route())
    }

    pub fn list_event_routes(&self) -> impl Iterator<Item = &CompiledRoute> {
        self.routes.iter().filter(|route| route.is_event_route())
    }
}

/// A capture in the first level matches neither the built-in topics nor those such as `$SYS/...`.
pub fn may_serve(route: &CompiledRoute, topic: &str) -> bool {
    (route.name.is_none() || !topic.starts_with(RESERVED_TOPIC_PREFIX))
        && topic.starts_with('$') == route.definition.topic.starts_with('$')
}

fn scan_routes(entries: &CatalogEntries) -> impl Iterator<Item = (String, Route)> {
    entries
        .scan_prefix(ROUTE_PREFIX)
        .map(|(key, route)| (key[ROUTE_PREFIX.len()..].to_owned(), route))
}

pub async fn list_routes(control: &Control, deadline: Deadline) -> Result<RouteList, CellError> {
    let catalog = control.catalog.refresh_catalog(deadline).await?;
    Ok(RouteList { routes: scan_routes(&catalog.entries).collect() })
}

/// Adds the route `name`, or replaces it.
pub async fn put_route(
    control: &Control,
    name: &str,
    route: &Route,
    deadline: Deadline,
) -> Result<(), CellError> {
    let routes = [(name.to_owned(), route.clone())].into();
    store_routes(control, &RouteList { routes }, false, deadline).await
}

/// Replaces all routes in one step, so that no publish meets a mix of the old and the new ones.
pub async fn replace_routes(
    control: &Control,
    list: &RouteList,
    deadline: Deadline,
) -> Result<(), CellError> {
    store_routes(control, list, true, deadline).await
}

/// Makes the checks that need no swarm.
pub fn validate_route(name: &str, route: &Route) -> Result<(), CellError> {
    compile_route(name, route).map(drop)
}

/// Makes every check of [`replace_routes`], for a swarm with these types and the `current` routes.
pub fn check_route_replacement(
    current: &BTreeMap<String, Route>,
    desired: &BTreeMap<String, Route>,
    methods_by_type: &BTreeMap<String, Vec<MethodInfo>>,
) -> Result<(), CellError> {
    check_route_count(desired.len())?;
    for (name, route) in desired {
        check_destination(&compile_route(name, route)?, methods_by_type.iter()).map_err(
            |error| error.code.with_message(format!("route \"{name}\": {}", error.message)),
        )?;
    }
    check_route_conflicts(current, desired)
}

fn check_route_count(route_count: usize) -> Result<(), CellError> {
    if route_count > MAX_ROUTE_COUNT {
        return Err(ErrorCode::TooLarge.with_message(format!(
            "a swarm has at most {MAX_ROUTE_COUNT} routes; use a {{capture}} to serve many devices with one"
        )));
    }
    Ok(())
}

fn compile_route(name: &str, route: &Route) -> Result<CompiledRoute, CellError> {
    validate_identifier("route name", name)?;
    let compiled = CompiledRoute::new(Some(name.into()), route.clone())?;
    if route.topic.starts_with(RESERVED_TOPIC_PREFIX) {
        return Err(create_invalid_error(format!(
            "topics that start with \"{RESERVED_TOPIC_PREFIX}\" are built in; choose another topic"
        )));
    }
    let byte_count = serde_json::json!(route).to_string().len();
    if byte_count > MAX_ROUTE_BYTES {
        return Err(ErrorCode::TooLarge.with_message(format!(
            "the route is {byte_count} bytes of JSON, above the limit of {MAX_ROUTE_BYTES}"
        )));
    }
    Ok(compiled)
}

async fn store_routes(
    control: &Control,
    list: &RouteList,
    removes_others: bool,
    deadline: Deadline,
) -> Result<(), CellError> {
    let catalog = control.catalog.refresh_catalog(deadline).await?;
    // A backup can hold conflicting routes, or one whose method a later deployment removed.
    let is_restore = catalog.is_restoring();
    for (name, route) in &list.routes {
        let compiled = compile_route(name, route)?;
        if !is_restore {
            check_destination(
                &compiled,
                catalog.list_active_deployments().map(|info| (&info.type_name, &info.methods)),
            )?;
        }
    }
    let insert_routes = |entries: &mut CatalogEntries| {
        let current: BTreeMap<_, _> = scan_routes(entries).collect();
        for name in current.keys().filter(|_| removes_others) {
            entries.remove(&format!("{ROUTE_PREFIX}{name}"));
        }
        for (name, route) in &list.routes {
            entries.insert(&format!("{ROUTE_PREFIX}{name}"), route);
        }
        check_route_count(scan_routes(entries).count())?;
        if is_restore {
            Ok(())
        } else {
            check_route_conflicts(&current, &scan_routes(entries).collect())
        }
    };
    update_routes(control, deadline, insert_routes).await
}

async fn update_routes<T>(
    control: &Control,
    deadline: Deadline,
    edit: impl Fn(&mut CatalogEntries) -> Result<T, CellError>,
) -> Result<T, CellError> {
    let edit_entries =
        |entries: &mut CatalogEntries| edit_routes(entries, &control.node().read_clock(), &edit);
    Ok(control.catalog.update_catalog(deadline, edit_entries).await?.value)
}

/// Fails unless one of `types`, and one of its public methods, matches the patterns of `route`.
fn check_destination<'a>(
    route: &CompiledRoute,
    types: impl Iterator<Item = (&'a String, &'a Vec<MethodInfo>)>,
) -> Result<(), CellError> {
    let type_text = route.definition.cell.split('/').next().unwrap_or_default();
    let type_pattern = Pattern::parse("type", type_text)?;
    let is_match =
        |pattern: &Pattern, text: &str| pattern.match_text(text, Captures::default()).is_some();
    let types: Vec<_> = types.filter(|(name, _)| is_match(&type_pattern, name)).collect();
    if types.is_empty() {
        return Err(create_unknown_type_error(type_text));
    }
    let Some(method) = &route.definition.method else { return Ok(()) };
    let methods = types.iter().flat_map(|&(_, methods)| methods);
    let (private, public): (Vec<_>, Vec<_>) = methods.partition(|info| info.is_private);
    if public.iter().any(|info| is_match(&route.target, &info.name)) {
        return Ok(());
    }
    if let Some(info) = private.iter().find(|info| is_match(&route.target, &info.name)) {
        return Err(create_private_method_error(&info.name));
    }
    Err(ErrorCode::UnknownMethod.with_message(format!(
        "type \"{type_text}\" has no method \"{method}\"; its methods are: {:.1000}",
        Vec::from_iter(public.iter().map(|info| &*info.name)).join(", ")
    )))
}

async fn require_no_waiting_commands(
    control: &Control,
    name: &str,
    deadline: Deadline,
) -> Result<(), CellError> {
    let routes = RouteTable::new(&*control.catalog.refresh_catalog(deadline).await?);
    let Some(route) = routes.list_event_routes().find(|route| route.name.as_deref() == Some(name))
    else {
        return Ok(());
    };
    let advice = "use --force (?force=true), which drops any waiting commands and reports them in `cellswarm route drops`";
    let search = timeout(
        deadline.get_remaining_time(),
        find_waiting_commands(control, &routes, route, deadline),
    );
    let topics = search
        .await
        .unwrap_or_else(|_| Err(ErrorCode::Unavailable.with_message("the search timed out")));
    let topics = topics.map_err(|error| {
        error.code.with_message(format!(
            "route \"{name}\" was not removed, because its waiting commands are unknown: {}; retry, or {advice}",
            error.message
        ))
    })?;
    if topics.is_empty() {
        return Ok(());
    }
    let counts =
        Vec::from_iter(topics.iter().map(|(topic, count)| format!("{count} on {topic:.200}")));
    Err(ErrorCode::Conflict.with_message(format!(
        "route \"{name}\" was not removed, because commands wait for MQTT sessions, among them {}; \
         wait for their devices, or {advice}",
        counts.join(", ")
    )))
}

/// Returns the removed route. Unless `is_forced`, a command that waits for it is a `conflict`.
pub async fn remove_route(
    control: &Control,
    name: &str,
    is_forced: bool,
    deadline: Deadline,
) -> Result<Route, CellError> {
    if !is_forced {
        require_no_waiting_commands(control, name, deadline).await?;
    }
    let key = format!("{ROUTE_PREFIX}{name}");
    let remove_entry = |entries: &mut CatalogEntries| {
        let route = entries.get::<Route>(&key);
        entries.remove(&key);
        Ok(route)
    };
    update_routes(control, deadline, remove_entry).await?.ok_or_else(|| {
        ErrorCode::NotFound
            .with_message(format!("no route is named \"{name:.80}\"; see `cellswarm route list`"))
    })
}
