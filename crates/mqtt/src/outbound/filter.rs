//! A topic filter: which cells it selects through the routes, and which topics an event has under it.

use bytes::Bytes;
use cellswarm_control::Credential;
use cellswarm_types::{CellError, CellName, CellPattern, CellSelector, ClockReading, Event};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::SubscribeAckReason;
use serde::{Deserialize, Serialize};

use crate::pattern::{Captures, is_hidden_from_filter};
use crate::route::CompiledRoute;
use crate::route_history::{RemovedRoute, RouteChange};
use crate::route_table::{RouteTable, may_serve};
use crate::session_store::{decode_value, encode_value};
use crate::start_time::StartTime;

/// This format is stored.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FilterOptions {
    pub qos: QoS,
    pub retains_as_published: bool,
    /// False if its SUBSCRIBE asked for none. A resumed session gets them regardless.
    pub receives_current_values: bool,
}

/// This format is stored. An entry of release 0.4.0 ends after `options`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredFilter {
    pub options: FilterOptions,
    pub start_time: Option<StartTime>,
}

impl StoredFilter {
    pub fn decode_entry(entry: &[u8]) -> Result<Self, CellError> {
        decode_value(entry)
            .or_else(|_| decode_value(entry).map(|options| Self { options, start_time: None }))
    }

    /// Returns `change` with the start of `stored`, if the session has queued commands for that.
    pub fn merge_entries(stored: &[u8], change: &Bytes) -> Bytes {
        match (Self::decode_entry(stored), Self::decode_entry(change)) {
            (Ok(stored), Ok(Self { options, .. })) if stored.options.qos != QoS::AtMostOnce => {
                encode_value(&Self { options, ..stored })
            }
            _ => change.clone(),
        }
    }
}

pub struct Filter {
    pub text: Box<str>,
    pub options: FilterOptions,
    /// The number of the last change of filters at which it asked for current values, or 0.
    pub replay_number: u32,
    /// It gets no earlier command, although its feed may have an earlier position.
    pub start_time: Option<StartTime>,
    /// True if it comes from one replica of a record that is not loaded yet.
    pub is_provisional: bool,
}

impl Filter {
    /// Returns a filter that only serves to find the events of `topic`.
    pub fn from_topic(topic: &str) -> Self {
        let options = FilterOptions {
            qos: QoS::AtMostOnce,
            retains_as_published: false,
            receives_current_values: false,
        };
        Self {
            text: topic.into(),
            options,
            replay_number: 0,
            start_time: None,
            is_provisional: false,
        }
    }
}

/// The events that one filter needs from one route.
pub struct Source {
    pub cells: CellSelector,
    pub event_name: Option<Box<str>>,
    pub route_addition: Option<RouteChange>,
}

/// A filter that overlaps no route is accepted, because devices subscribe to many topics of their
/// own. One that overlaps only routes that cannot serve it is refused.
pub fn resolve_sources(
    routes: &RouteTable,
    credential: &Credential,
    filter: &str,
) -> Result<Vec<Source>, SubscribeAckReason> {
    let (mut sources, mut refusal) = (Vec::new(), None);
    for (route, captures) in routes.match_filter(filter) {
        match resolve_source(route, &captures, credential) {
            Ok(source) => sources.push(source),
            Err(reason) => refusal = Some(reason),
        }
    }
    if sources.iter().any(|source| source.event_name != sources[0].event_name) {
        // The routes may share a topic, and only one feed keeps their events in order.
        sources.iter_mut().for_each(|source| source.event_name = None);
    }
    refusal.filter(|_| sources.is_empty()).map_or(Ok(sources), Err)
}

fn resolve_source(
    route: &CompiledRoute,
    captures: &Captures,
    credential: &Credential,
) -> Result<Source, SubscribeAckReason> {
    let is_known = |name: &str| {
        let mut event_captures =
            route.cell.list_capture_names().chain(route.target.list_capture_names());
        captures.get(name).is_some() || event_captures.any(|other| other == name)
    };
    if !route.topic.list_capture_names().all(is_known) {
        return Err(SubscribeAckReason::WildcardSubscriptionsNotSupported);
    }
    let cells = match route.cell.render_text(captures) {
        Some(name) => name.parse().map(CellSelector::Cell),
        None => route
            .cell
            .render_with_default(captures, "*")
            .parse::<CellPattern>()
            .map(CellSelector::Pattern),
    };
    let cells = cells.map_err(|_| SubscribeAckReason::TopicFilterInvalid)?;
    let is_authorized = match &cells {
        CellSelector::Cell(cell) => credential.covers_cell(cell),
        CellSelector::Pattern(pattern) => {
            let (type_pattern, _) = pattern.split_parts();
            type_pattern.contains('*') || credential.covers_type(type_pattern)
        }
    };
    let event_name = route.target.render_text(captures).map(Box::from);
    let source = Source { cells, event_name, route_addition: route.addition };
    is_authorized.then_some(source).ok_or(SubscribeAckReason::NotAuthorized)
}

/// One topic of an event, with the combined options of all filters that match it (MQTT-3.3.4-2).
pub struct TopicMatch<'a> {
    pub route: &'a CompiledRoute,
    pub topic: String,
    pub qos: QoS,
    pub retains_as_published: bool,
    pub replay_number: u32,
    /// From then on, a filter and a route have both existed.
    pub start_time: Option<StartTime>,
}

impl TopicMatch<'_> {
    pub fn starts_after(&self, event: &Event, clock: &ClockReading) -> bool {
        self.start_time.is_some_and(|start| start.follows_event(event, clock))
    }
}

/// True if a route that has since been removed gave `command` the topic `topic` under `filters`.
pub fn was_routed(
    routes: &RouteTable,
    filters: &[Filter],
    command: (&CellName, &Event),
    topic: &str,
    clock: &ClockReading,
) -> bool {
    find_route_removal(routes, filters, command, topic, clock).is_some()
}

/// Returns the removal of the route for which [`was_routed`] is true.
pub fn find_route_removal(
    routes: &RouteTable,
    filters: &[Filter],
    (cell, command): (&CellName, &Event),
    topic: &str,
    clock: &ClockReading,
) -> Option<RouteChange> {
    let removed = routes.removed_routes.iter().find(|RemovedRoute { route, removal }| {
        removal.time.follows_event(command, clock)
            && match_routes([route], filters, cell, &command.name)
                .iter()
                .any(|matched| matched.topic == topic && !matched.starts_after(command, clock))
    });
    removed.map(|removed| removed.removal)
}

pub fn match_event<'a>(
    routes: &'a RouteTable,
    filters: &[Filter],
    cell: &CellName,
    event_name: &str,
) -> Vec<TopicMatch<'a>> {
    match_routes(routes.list_event_routes(), filters, cell, event_name)
}

fn match_routes<'a>(
    routes: impl IntoIterator<Item = &'a CompiledRoute>,
    filters: &[Filter],
    cell: &CellName,
    event_name: &str,
) -> Vec<TopicMatch<'a>> {
    let mut matches: Vec<TopicMatch> = Vec::new();
    for route in routes {
        let captures = route.target.match_text(event_name, Captures::default());
        let Some(captures) =
            captures.and_then(|captures| route.cell.match_text(cell.as_str(), captures))
        else {
            continue;
        };
        for &Filter { ref text, options, replay_number, start_time, .. } in filters {
            let topic = route
                .topic
                .match_filter(text, captures.clone())
                .and_then(|captures| route.topic.render_text(&captures));
            let Some(topic) = topic
                .filter(|topic| may_serve(route, topic) && !is_hidden_from_filter(topic, text))
            else {
                continue;
            };
            let FilterOptions { qos, retains_as_published, .. } = options;
            let start_time =
                StartTime::select_later(start_time, route.addition.map(|change| change.time));
            let matched =
                TopicMatch { route, topic, qos, retains_as_published, replay_number, start_time };
            match matches.iter_mut().find(|other| other.topic == matched.topic) {
                None => matches.push(matched),
                Some(other) => {
                    other.qos = other.qos.max(qos);
                    other.retains_as_published |= retains_as_published;
                    other.replay_number = other.replay_number.max(replay_number);
                    other.start_time = StartTime::select_earlier(other.start_time, start_time);
                }
            }
        }
    }
    matches
}
