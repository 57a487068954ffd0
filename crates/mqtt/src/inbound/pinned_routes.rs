//! The routes through which any connection may have submitted a call for one QoS 2 publish.
//!
//! # Invariant
//!
//! A resend has the calls of its original, however the routes have changed: the cells deduplicate those
//! that have run, and run the others. It gains a route only if every pinned route is still current.

use std::collections::{BTreeMap, BTreeSet};

use cellswarm_api::Route;
use cellswarm_types::{CellName, MessageId};
use serde::{Deserialize, Serialize};

use super::resolution::hash_route_name;
use crate::route::CompiledRoute;
use crate::route_table::RouteTable;

/// This format is stored.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PinnedRoute {
    name: String,
    topic: String,
    cell: String,
    method: String,
    field: Option<String>,
    values: BTreeMap<String, String>,
}

impl PinnedRoute {
    /// Returns `None` for a built-in route, which never changes.
    fn new(route: &CompiledRoute) -> Option<Self> {
        let name = route.name.clone()?;
        let Route { topic, cell, method, field, values, .. } = route.definition.clone();
        Some(Self { name, topic, cell, method: method?, field, values })
    }

    fn compile_route(&self) -> Option<CompiledRoute> {
        let Self { name, topic, cell, method, field, values } = self.clone();
        let route = Route { topic, cell, method: Some(method), event: None, field, values };
        CompiledRoute::new(Some(name), route).ok()
    }
}

/// This format is stored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PinnedRoutes(Vec<PinnedRoute>);

impl PinnedRoutes {
    /// Adds the members of `routes` that match `topic`, and whose name has its hash in `called_routes`.
    pub fn pin_routes(&mut self, routes: &RouteTable, topic: &str, called_routes: &[u64]) {
        let called = routes.match_topic(topic).map(|(route, _)| route);
        let called = called.filter(|route| called_routes.contains(&hash_route_name(route)));
        for route in called.filter_map(PinnedRoute::new) {
            if self.0.iter().all(|other| other.name != route.name) {
                self.0.reserve_exact(1);
                self.0.push(route);
            }
        }
        // As in a table of the catalog, because the order decides between equal message IDs.
        self.0.sort_by(|first, second| first.name.cmp(&second.name));
    }

    /// Returns a table of the pinned routes, if `routes` lacks one of them.
    pub fn build_replacement(&self, routes: &RouteTable, topic: &str) -> Option<RouteTable> {
        let is_current = |pinned: &PinnedRoute| {
            let mut matches = routes.match_topic(topic);
            matches.any(|(route, _)| PinnedRoute::new(route).as_ref() == Some(pinned))
        };
        let compiled = self.0.iter().filter_map(PinnedRoute::compile_route);
        (!self.0.iter().all(is_current))
            .then(|| RouteTable::from_routes(routes.revision, compiled.collect()))
    }
}

/// The calls that release 0.5.0 has stored in place of the routes. This format is stored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LegacyCalls(Vec<LegacyCall>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct LegacyCall {
    cell: CellName,
    message_id: MessageId,
    route_name_hash: u64,
    kind: LegacyCallKind,
}

/// A substitute is the call of a changed route. It may run only if the calls that it replaces have not.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum LegacyCallKind {
    Original,
    UnpairedSubstitute,
    Substitute(BTreeSet<usize>),
}

impl LegacyCalls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the sequences of the members of `calls` that may repeat a listed call under another ID.
    pub fn list_substitutes(&self, calls: &[(u64, CellName, MessageId)]) -> Vec<u64> {
        let is_original = |listed: &LegacyCall, (_, cell, id): &(u64, CellName, MessageId)| {
            listed.kind == LegacyCallKind::Original
                && (&listed.cell, listed.message_id.sender) == (cell, id.sender)
        };
        if self.0.iter().all(|listed| calls.iter().any(|call| is_original(listed, call))) {
            return Vec::new();
        }
        let is_substitute = |call: &&_| !self.0.iter().any(|listed| is_original(listed, call));
        calls.iter().filter(is_substitute).map(|(sequence, ..)| *sequence).collect()
    }
}
