//! When each event route was added, and when earlier ones were removed.
//!
//! # Invariant
//!
//! A command reaches a topic only if a route gave it that topic when it was emitted. A *mapping* is a
//! route's topic, cell and event, so a new name, field or map keeps the commands that are waiting.

use cellswarm_api::Route;
use cellswarm_control::{Catalog, CatalogEntries, ROUTE_PREFIX};
use cellswarm_delivery::StartTime;
use cellswarm_types::{ClockReading, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::route::CompiledRoute;

const START_PREFIX: &str = "route-start/";
const REMOVED_ROUTES_KEY: &str = "removed-routes";
/// The oldest removed routes are forgotten beyond this size of their JSON.
const MAX_REMOVED_BYTES: usize = 48 << 10;

/// One change of the event routes. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteChange {
    /// A catalog has the change if it has this revision or a higher one.
    pub revision: u64,
    pub time: StartTime,
}

/// This format is stored.
#[derive(Serialize, Deserialize)]
struct RemovedMapping {
    mapping: Route,
    addition: Option<RouteChange>,
    removal: RouteChange,
}

pub struct RemovedRoute {
    pub route: CompiledRoute,
    pub removal: RouteChange,
}

fn build_start_key(Route { topic, cell, event, .. }: &Route) -> String {
    format!("{START_PREFIX}{:016x}", xxh3_64(&codec::encode(&(topic, cell, event))))
}

fn list_mappings(entries: &CatalogEntries) -> Vec<Route> {
    let routes = entries.scan_prefix::<Route>(ROUTE_PREFIX).map(|(_, route)| route);
    routes
        .filter(|route| route.event.is_some())
        .map(|Route { topic, cell, event, .. }| Route { topic, cell, event, ..Route::default() })
        .collect()
}

fn list_removed_mappings(entries: &CatalogEntries) -> Vec<RemovedMapping> {
    entries.get(REMOVED_ROUTES_KEY).unwrap_or_default()
}

pub fn find_addition(entries: &CatalogEntries, route: &Route) -> Option<RouteChange> {
    entries.get(&build_start_key(route))
}

/// Returns the most recently removed route first.
pub fn list_removed_routes(entries: &CatalogEntries) -> Vec<RemovedRoute> {
    let compile_mapping = |RemovedMapping { mapping, addition, removal }| {
        let route = CompiledRoute::new(Some(String::new()), mapping).ok()?;
        Some(RemovedRoute { route: CompiledRoute { addition, ..route }, removal })
    };
    list_removed_mappings(entries).into_iter().filter_map(compile_mapping).collect()
}

/// Applies `edit` to the routes in `entries`, and records the mappings that it adds or removes.
pub fn edit_routes<T>(
    entries: &mut CatalogEntries,
    clock: &ClockReading,
    edit: impl FnOnce(&mut CatalogEntries) -> T,
) -> T {
    let revision = Catalog::from(entries.clone()).revision + 1;
    let change = RouteChange { revision, time: StartTime::new(clock) };
    let previous = list_mappings(entries);
    let result = edit(entries);
    let current = list_mappings(entries);
    for mapping in current.iter().filter(|mapping| !previous.contains(mapping)) {
        entries.insert(&build_start_key(mapping), &change);
    }
    let create_removed = |mapping: Route| RemovedMapping {
        addition: find_addition(entries, &mapping),
        mapping,
        removal: change,
    };
    let absent = previous.into_iter().filter(|mapping| !current.contains(mapping));
    let mut removed = Vec::from_iter(absent.map(create_removed));
    if !removed.is_empty() {
        removed.iter().for_each(|removed| entries.remove(&build_start_key(&removed.mapping)));
        removed.extend(list_removed_mappings(entries));
        let mut byte_count = 0;
        removed.retain(|mapping| {
            byte_count += serde_json::json!(mapping).to_string().len();
            byte_count <= MAX_REMOVED_BYTES
        });
        entries.insert(REMOVED_ROUTES_KEY, &removed);
    }
    result
}

#[cfg(test)]
mod tests {
    use cellswarm_types::Timestamp;

    use super::*;

    fn create_route(topic: &str) -> Route {
        let event = Some("dose".into());
        Route { topic: topic.into(), cell: "pump/a".into(), event, ..Route::default() }
    }

    fn replace_route(entries: &mut CatalogEntries, time_ms: u64, route: &Route) {
        let clock = ClockReading::from_timestamp(Timestamp(time_ms * 1000));
        edit_routes(entries, &clock, |entries| entries.insert("route/dose", route));
    }

    #[test]
    fn keeps_the_start_of_a_route_until_its_mapping_changes() {
        let (mut entries, route) = (CatalogEntries::default(), create_route("a"));
        replace_route(&mut entries, 1, &route);
        replace_route(&mut entries, 2, &Route { field: Some("/ml".into()), ..route.clone() });
        assert_eq!(find_addition(&entries, &route).unwrap().time.swarm_time, 1);

        replace_route(&mut entries, 3, &create_route("b"));
        assert_eq!(find_addition(&entries, &route), None);
        let [RemovedRoute { route, removal }] = &list_removed_routes(&entries)[..] else {
            panic!("expected one removed route");
        };
        assert_eq!((route.addition.unwrap().time.swarm_time, removal.time.swarm_time), (1, 3));
    }

    #[test]
    fn forgets_the_oldest_removed_routes() {
        let mut entries = CatalogEntries::default();
        for index in 0..300 {
            replace_route(&mut entries, index, &create_route(&format!("{index:0250}")));
        }
        let removed = list_removed_routes(&entries);
        assert_eq!(removed[0].removal.time.swarm_time, 299);
        assert!((50..MAX_REMOVED_BYTES / 250).contains(&removed.len()), "{}", removed.len());
    }
}
