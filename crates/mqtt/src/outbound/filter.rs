//! A topic filter: which cells it selects through the routes, and which topics an event has under it.

use bytes::Bytes;
use cellswarm_control::Credential;
use cellswarm_delivery::StartTime;
use cellswarm_types::{CellError, CellName, CellPattern, CellSelector};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::SubscribeAckReason;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::pattern::{Captures, is_hidden_from_filter};
use crate::route::CompiledRoute;
use crate::route_table::{RouteTable, may_serve};
use crate::session_store::{decode_value, encode_value};

pub const SHARE_PREFIX: &str = "$share/";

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
    /// With its share name, if it has one.
    pub text: Box<str>,
    pub state: FilterState,
    /// It gets no earlier command.
    pub start_time: Option<StartTime>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FilterState {
    pub options: FilterOptions,
    /// See [`cellswarm_delivery::FilterMatch`].
    pub start_number: u32,
    pub replay_number: u32,
    pub source: FilterSource,
}

impl FilterState {
    /// Returns the state of a filter that the client has just subscribed to, before the feed `number`.
    pub fn new(options: FilterOptions, number: u32) -> Self {
        Self { options, start_number: number, replay_number: number, source: FilterSource::Client }
    }
}

/// From where the connection knows a filter and its start. This format is stored.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum FilterSource {
    /// A SUBSCRIBE. While the record is not loaded, that may have an earlier start.
    Client,
    /// One replica of a record that is not loaded.
    Copy,
    /// A SUBSCRIBE that has repeated a filter of the copy.
    ClientAndCopy,
    Record,
    /// The zone's copy of a filter of a record that is not loaded.
    Zone,
}

impl FilterSource {
    pub fn is_from_client(self) -> bool {
        matches!(self, Self::Client | Self::ClientAndCopy)
    }

    /// True if the filter lasts only until the record is loaded.
    pub fn is_copy(self) -> bool {
        matches!(self, Self::Copy | Self::Zone)
    }
}

/// Returns the share name of a shared subscription, and the filter without it.
pub fn split_share_name(text: &str) -> (Option<&str>, &str) {
    let parts = text.strip_prefix(SHARE_PREFIX).and_then(|remainder| remainder.split_once('/'));
    parts.map_or((None, text), |(share_name, filter)| (Some(share_name), filter))
}

/// The result is stored.
pub fn hash_filter(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// A share name and a filter together name a group (MQTT 5, section 4.8.2).
pub fn get_group(text: &str) -> Option<u64> {
    split_share_name(text).0.map(|_| hash_filter(text))
}

/// A filter that overlaps no route is accepted, because devices subscribe to many topics of their
/// own. One that overlaps only routes that cannot serve it is refused.
pub fn resolve_sources(
    routes: &RouteTable,
    credential: &Credential,
    text: &str,
) -> Result<Vec<CellSelector>, SubscribeAckReason> {
    let (mut sources, mut refusal, (_, filter)) = (Vec::new(), None, split_share_name(text));
    for (route, captures) in routes.match_filter(filter) {
        match resolve_source(route, &captures, credential) {
            Ok(source) => sources.push(source),
            Err(reason) => refusal = Some(reason),
        }
    }
    refusal.filter(|_| sources.is_empty()).map_or(Ok(sources), Err)
}

pub fn resolve_source(
    route: &CompiledRoute,
    captures: &Captures,
    credential: &Credential,
) -> Result<CellSelector, SubscribeAckReason> {
    let is_known = |name: &str| {
        let mut event_captures =
            route.cell.list_capture_names().chain(route.target.list_capture_names());
        captures.get(name).is_some() || event_captures.any(|other| other == name)
    };
    if !route.topic.list_capture_names().all(is_known) {
        return Err(SubscribeAckReason::WildcardSubscriptionsNotSupported);
    }
    let cells = select_cells(route, captures).ok_or(SubscribeAckReason::TopicFilterInvalid)?;
    let is_authorized = match &cells {
        CellSelector::Cell(cell) => credential.covers_cell(cell),
        CellSelector::Pattern(pattern) => {
            let (type_pattern, _) = pattern.split_parts();
            type_pattern.contains('*') || credential.covers_type(type_pattern)
        }
    };
    is_authorized.then_some(cells).ok_or(SubscribeAckReason::NotAuthorized)
}

/// Returns the cells of `route` for a filter that has given `captures`.
pub fn select_cells(route: &CompiledRoute, captures: &Captures) -> Option<CellSelector> {
    let cells = match route.cell.render_text(captures) {
        Some(name) => name.parse().map(CellSelector::Cell),
        None => {
            let pattern = route.cell.render_with_default(captures, "*").parse::<CellPattern>();
            pattern.map(CellSelector::Pattern)
        }
    };
    cells.ok()
}

/// The topics that one route gives one event. There are several if only a filter can supply a capture.
pub struct EventTopics<'a> {
    route: &'a CompiledRoute,
    captures: Captures<'a>,
}

pub fn list_topics<'a>(
    route: &'a CompiledRoute,
    cell: &'a CellName,
    event_name: &'a str,
) -> Option<EventTopics<'a>> {
    let captures = route.target.match_text(event_name, Captures::default())?;
    Some(EventTopics { route, captures: route.cell.match_text(cell.as_str(), captures)? })
}

impl EventTopics<'_> {
    pub fn get_only_topic(&self) -> Option<String> {
        self.route.topic.render_text(&self.captures)
    }

    /// Returns the topic that `filter`, which has no share name, selects.
    pub fn match_filter(&self, filter: &str) -> Option<String> {
        let captures = self.route.topic.match_filter(filter, self.captures.reborrow())?;
        let topic = self.route.topic.render_text(&captures)?;
        (may_serve(self.route, &topic) && !is_hidden_from_filter(&topic, filter)).then_some(topic)
    }
}
