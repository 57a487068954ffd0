//! Finds two routes that give one topic the events of two cells.
//!
//! Events of different cells have no common order, so two subscribers of that topic could end in
//! different states.

use std::collections::BTreeMap;
use std::fmt;

use cellswarm_api::{Finding, Route, Severity};
use cellswarm_types::{CellError, CellName, validate_identifier};

use crate::MqttServer;
use crate::pattern::Captures;
use crate::route::{CompiledRoute, create_invalid_error};
use crate::route_table::may_serve;

const REMEDY: &str = "Give each cell its own topic, or let one cell send its commands to the other";

/// An example of a shared topic, with the name and the cell of each route.
pub struct RouteConflict {
    topic: String,
    sources: [(String, CellName); 2],
}

impl fmt::Display for RouteConflict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { topic, sources: [(first_route, first_cell), (second_route, second_cell)] } =
            self;
        write!(
            formatter,
            "routes \"{first_route}\" and \"{second_route}\" give the topic {topic} the events of \
             two cells, {first_cell} and {second_cell}, which have no common order"
        )
    }
}

/// Fails if a topic has the events of two cells under `desired`, unless the same two routes are in
/// `current` with the same topics and cells.
pub fn check_route_conflicts(
    current: &BTreeMap<String, Route>,
    desired: &BTreeMap<String, Route>,
) -> Result<(), CellError> {
    let routes = desired
        .iter()
        .filter_map(|(name, route)| CompiledRoute::new(Some(name.clone()), route.clone()).ok());
    let is_new = |route: &CompiledRoute| {
        let Route { topic, cell, .. } = &route.definition;
        let stored = route.name.as_ref().and_then(|name| current.get(name));
        stored.is_none_or(|old| old.event.is_none() || (&old.topic, &old.cell) != (topic, cell))
    };
    match find_conflict(&routes.collect::<Vec<_>>(), is_new) {
        Some(conflict) => Err(create_invalid_error(format!("{conflict}. {REMEDY}"))),
        None => Ok(()),
    }
}

/// Returns the first conflict of which at least one route `is_selected`.
pub fn find_conflict(
    routes: &[CompiledRoute],
    is_selected: impl Fn(&CompiledRoute) -> bool,
) -> Option<RouteConflict> {
    let event_routes = routes.iter().filter(|route| route.is_event_route());
    event_routes.clone().filter(|route| is_selected(route)).find_map(|first| {
        event_routes.clone().find_map(|second| {
            let topic = first.topic.find_common_text(&second.topic)?;
            let sources = [resolve_source(first, &topic)?, resolve_source(second, &topic)?];
            (sources[0].1 != sources[1].1).then_some(RouteConflict { topic, sources })
        })
    })
}

/// Returns the name of `route` and the cell whose events it sends to `topic`.
fn resolve_source(route: &CompiledRoute, topic: &str) -> Option<(String, CellName)> {
    let captures =
        route.topic.match_text(topic, Captures::default()).filter(|_| may_serve(route, topic))?;
    validate_identifier("event", &route.target.render_text(&captures)?).ok()?;
    Some((route.name.clone()?, route.cell.render_text(&captures)?.parse().ok()?))
}

impl MqttServer {
    /// Reports a conflict among the stored routes, which an older release or a backup can contain.
    pub fn diagnose_routes(&self) -> Option<Finding> {
        Some(Finding {
            severity: Severity::Error,
            code: "conflicting_routes".into(),
            message: format!("The {}", self.get_routes().get_conflict()?),
            remedy: format!("{REMEDY}."),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each definition is a topic and a cell, separated by a space.
    fn build_routes(definitions: &[&str]) -> BTreeMap<String, Route> {
        let routes = definitions.iter().enumerate().map(|(index, definition)| {
            let (topic, cell) = definition.split_once(' ').unwrap();
            let (topic, cell, event) = (topic.into(), cell.into(), Some(format!("event-{index}")));
            (format!("route-{index}"), Route { topic, cell, event, ..Route::default() })
        });
        routes.collect()
    }

    #[test]
    fn refuses_exactly_the_pairs_that_give_a_topic_two_cells() {
        let cases = [
            ("cmnd/{bed}/POWER pump/{bed}", "cmnd/{bed}/POWER interlock/{bed}", true),
            ("cmnd/{bed}/POWER pump/{bed}", "cmnd/{id}/POWER pump/{id}", false),
            ("cmnd/{bed}/POWER pump/{bed}", "cmnd/{bed}/DIMMER light/{bed}", false),
            ("cmnd/{bed} pump/{bed}", "cmnd/{bed}/POWER light/{bed}", false),
            ("cmnd/{bed} pump/{bed}", "cmnd/7 pump/7", false),
            ("cmnd/{bed} pump/{bed}", "cmnd/7 pump/8", true),
            ("cmnd/{bed} pump/{bed}", "cmnd/{bed} pump/main", true),
            ("cmnd/pump-{bed} pump/{bed}", "cmnd/fan-{bed} fan/{bed}", false),
            ("cmnd/pump-{bed} pump/{bed}", "cmnd/{room}-fan fan/{room}", true),
            ("cmnd/pump-{bed} pump/{bed}", "cmnd/{id} pump/{id}", true),
            ("cmnd/pump-{bed} relay/pump-{bed}", "cmnd/{id} relay/{id}", false),
            ("{room}/{bed} pump/{room}", "{room}/{bed} pump/{bed}", true),
            ("{bed}/{bed} pump/{bed}", "{room}/{bed} pump/{bed}", false),
            ("{bed}/{bed} pump/{bed}", "a/b fan/main", false),
            ("{bed}/{bed} pump/{bed}", "a-{room}/{id}-b fan/main", true),
            ("{bed}/{bed}/{bed} pump/{bed}", "a{room}/{id}b/ab fan/main", true),
            ("{bed}/a{bed} pump/{bed}", "{id}/{id}a fan/main", true),
            ("{bed}/a{bed} pump/{bed}", "{id}/{id} fan/main", false),
            ("{bed}/state pump/main", "$SYS/state fan/main", false),
        ];
        for (first, second, is_conflict) in cases {
            for routes in [[first, second], [second, first]] {
                let result = check_route_conflicts(&BTreeMap::new(), &build_routes(&routes));
                assert_eq!(result.is_err(), is_conflict, "{routes:?}: {result:?}");
            }
        }
    }

    #[test]
    fn accepts_a_stored_conflict_but_no_further_one() {
        let stored = ["a/{id} pump/{id}", "a/{id} fan/{id}"];
        let check_routes = |desired: &[&str]| {
            check_route_conflicts(&build_routes(&stored), &build_routes(desired))
        };
        assert!(check_routes(&[stored[0], stored[1], "b/{id} light/{id}"]).is_ok());
        assert!(check_routes(&[stored[0], stored[1], "a/{id} light/{id}"]).is_err());
        assert!(check_routes(&[stored[0], "a/{id} light/{id}"]).is_err());
    }
}
