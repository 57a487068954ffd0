//! The topic filters of one connection, and their SUBACK and UNSUBACK packets.
//!
//! # Invariant
//!
//! A filter's start never changes, except that it restarts when its QoS rises from 0. A filter is removed
//! only once the record has lost it, so it cannot return with commands that later events have passed.

mod loading;
mod matching;
mod subscribe;
mod unsubscribe;
mod zone_copy;

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::Reservation;
use cellswarm_delivery::{Delivery, FilterStart, StartTime};
use cellswarm_types::{COMMAND_RETENTION_MS, CellSelector, SwarmTime};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::Packet;
use subscribe::UNCHARGED_FILTER_COUNT;
use tokio::time::Instant;
use unsubscribe::Removal;

use super::feeds::Feeds;
use super::filter::{
    Filter, hash_filter, list_topics, resolve_source, resolve_sources, split_share_name,
};
use super::filter_list::FilterList;
use super::legacy_progress::LegacyRecord;
use super::removed_filters::RemovedFilters;
use super::zone_writer::ZoneWriter;
use crate::connection::ConnectionContext;
use crate::epoch::ConnectionEpoch;
use crate::pattern::Captures;
use crate::route_history::RemovedRoute;
use crate::route_table::{RouteTable, may_serve};
use crate::session_store::{EntryKey, Revision};

const MAX_PENDING_ACKNOWLEDGEMENTS: usize = 256;
/// A Mosquitto bridge sends one UNSUBSCRIBE for each outgoing topic before its SUBSCRIBE.
const MAX_PENDING_UNSUBSCRIBES: usize = 1024;
/// How often a connection checks whether its node has regained its peers or its routes.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Finding the unused feeds resolves all filters, so it waits this long for each.
const SWEEP_DELAY_PER_FILTER: Duration = Duration::from_micros(100);

/// After a change of filters or routes, [`Self::apply_changes`] must precede the next event.
pub struct TopicSubscriptions {
    pub routes: Arc<RouteTable>,
    filters: FilterList,
    /// Set once the filters exceed [`UNCHARGED_FILTER_COUNT`].
    reservation: Option<Box<Reservation>>,
    legacy: Option<Box<LegacyRecord>>,
    zone_writer: Option<Box<ZoneWriter>>,
    /// When the connection began.
    pub start_time: StartTime,
    creation_time: Instant,
    /// No filter has started earlier. `None` precedes every event.
    min_start: Option<StartTime>,
    /// The same in swarm time for the stored filters, whatever their QoS.
    min_stored_time: SwarmTime,
    /// Until the record is loaded: the filters that its copy lacks have started later.
    copy_end: Option<StartTime>,
    /// The copy has each filter of the record that has started earlier.
    pub copy_time: SwarmTime,
    /// The epoch of the session's first connection, or a lower bound of it.
    pub session_epoch: ConnectionEpoch,
    is_epoch_stored: bool,
    pub removed_filters: RemovedFilters,
    /// True once a filter has topics other than the built-in ones.
    depends_on_routes: bool,
    /// Since when commands have been selected with routes that may be outdated.
    stale_routes_time: Cell<Option<Instant>>,
    /// True once the node has seen no majority of the members while the record was not loaded.
    was_isolated: bool,
    has_changes: bool,
    /// The sources that have lost a filter or route, and when to end the feeds that no other needs.
    released_sources: Vec<CellSelector>,
    sweep_time: Option<Instant>,
    removals: VecDeque<Removal>,
    /// SUBACK packets, which wait for new feeds to start and for `revision`.
    acknowledgements: Vec<Packet>,
    /// The last change of a filter.
    revision: Revision,
    /// From then on, every node's clock has passed the starts of the new filters.
    start_deadline: Option<Instant>,
    /// True if a pending SUBACK also waits for that.
    awaits_start: bool,
}

fn find_entry<'a>(entries: &'a [(EntryKey, Bytes)], key: &EntryKey) -> Option<&'a Bytes> {
    entries.iter().find(|(other, _)| other == key).map(|(_, value)| value)
}

fn create_removal(connection: &ConnectionContext, text: &str) -> FilterStart {
    let clock = connection.session.server.control.node().read_clock();
    FilterStart::new_removal(hash_filter(text), StartTime::new(&clock))
}

fn get_swarm_time(start: &Option<StartTime>) -> Option<SwarmTime> {
    start.map(|start| start.swarm_time)
}

impl TopicSubscriptions {
    pub fn new(connection: &ConnectionContext) -> Self {
        let (server, terms) = (&connection.session.server, &connection.terms);
        let start_time = StartTime::new(&server.control.node().read_clock());
        let is_session_unknown = terms.is_resumed && !connection.record.is_loaded();
        Self {
            routes: server.get_routes(),
            filters: FilterList::default(),
            reservation: None,
            legacy: None,
            zone_writer: ZoneWriter::new(connection),
            start_time,
            creation_time: connection.now,
            min_start: Some(start_time),
            min_stored_time: if is_session_unknown { 0 } else { start_time.swarm_time },
            copy_end: None,
            copy_time: 0,
            session_epoch: match is_session_unknown {
                true => server.get_announcement(connection.session.client_key).min_session_epoch,
                false => terms.epoch,
            },
            is_epoch_stored: false,
            removed_filters: RemovedFilters::default(),
            depends_on_routes: false,
            stale_routes_time: Cell::new(None),
            was_isolated: false,
            has_changes: false,
            released_sources: Vec::new(),
            sweep_time: None,
            removals: VecDeque::new(),
            acknowledgements: Vec::new(),
            revision: Revision::default(),
            start_deadline: None,
            awaits_start: false,
        }
    }

    /// True if the connection must read no further SUBSCRIBE or UNSUBSCRIBE now.
    pub fn is_full(&self) -> bool {
        self.acknowledgements.len() >= MAX_PENDING_ACKNOWLEDGEMENTS
            || self.removals.len() >= MAX_PENDING_UNSUBSCRIBES
    }

    /// True if a new filter could miss the command that a PUBLISH causes now, or one that
    /// an old filter loses by an UNSUBSCRIBE.
    pub fn is_filter_starting(&self, now: Instant) -> bool {
        self.start_deadline.is_some_and(|deadline| now < deadline)
    }

    /// Includes the cells of a removed route that may still have commands to report.
    fn list_sources(&self, connection: &ConnectionContext, text: &str) -> Vec<CellSelector> {
        let min_time =
            connection.session.server.get_swarm_time().saturating_sub(COMMAND_RETENTION_MS);
        let min_time = min_time.max(get_swarm_time(&self.min_start).unwrap_or(0));
        let removed = self
            .routes
            .removed_routes
            .iter()
            .filter(|removed| removed.removal.time.swarm_time >= min_time);
        let removed_sources = removed.filter_map(|RemovedRoute { route, .. }| {
            let (_, filter) = split_share_name(text);
            let captures = route
                .topic
                .match_filter(filter, Captures::default())
                .filter(|_| may_serve(route, filter))?;
            resolve_source(route, &captures, &connection.session.credential).ok()
        });
        let current =
            resolve_sources(&self.routes, &connection.session.credential, text).unwrap_or_default();
        current.into_iter().chain(removed_sources).collect()
    }

    fn release_sources(&mut self, connection: &ConnectionContext, sources: Vec<CellSelector>) {
        self.released_sources.extend(sources);
        let filter_count = self.filters.count_filters().saturating_sub(UNCHARGED_FILTER_COUNT);
        self.sweep_time
            .get_or_insert(connection.now + SWEEP_DELAY_PER_FILTER * filter_count as u32);
        self.has_changes = true;
    }

    /// Adopts the current routes. A filter that gains or loses a route gets its current values.
    pub fn refresh_routes(&mut self, connection: &ConnectionContext, feeds: &mut Feeds) {
        let previous = std::mem::replace(&mut self.routes, connection.session.server.get_routes());
        if previous.list_event_routes().eq(self.routes.list_event_routes()) {
            return;
        }
        let has_other_route = |first: &RouteTable, second: &RouteTable, text: &str| {
            let mut routes = first.match_filter(split_share_name(text).1);
            routes.any(|(route, _)| second.list_event_routes().all(|other| other != route))
        };
        let mut filters = Vec::from_iter(self.filters.list_filters());
        for Filter { text, state, .. } in &mut filters {
            if has_other_route(&previous, &self.routes, text)
                || has_other_route(&self.routes, &previous, text)
            {
                state.replay_number = feeds.get_next_number();
                self.list_sources(connection, text)
                    .into_iter()
                    .for_each(|cells| feeds.request_feed(cells));
                let released = resolve_sources(&previous, &connection.session.credential, text);
                self.release_sources(connection, released.unwrap_or_default());
            }
        }
        (self.filters, self.has_changes) = (FilterList::new(filters), true);
    }

    /// Starts and ends feeds to match the filters. Returns true if events may now be selected differently.
    pub fn apply_changes(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &mut Feeds,
        delivery: &mut Delivery,
        is_bridge: bool,
    ) -> bool {
        self.remove_committed_filters(connection, Some(delivery));
        self.was_isolated |= !connection.record.is_loaded()
            && connection.session.server.control.node().is_in_minority();
        if self.stale_routes_time.get().is_some() && !self.has_stale_routes(connection) {
            self.stale_routes_time.set(None);
            self.has_changes = true;
        }
        if self.has_changes && self.sweep_time.is_some() {
            // A relay whose route is removed still needs its fallback.
            delivery.remove_fallbacks(|cell, fallback| {
                let is_routed = self.routes.list_event_routes().any(|route| {
                    let topics = list_topics(route, cell, &fallback.event.name);
                    topics.is_some_and(|topics| topics.match_filter(&fallback.topic).is_some())
                });
                is_routed
                    && self
                        .match_event(connection, cell, &fallback.event)
                        .iter()
                        .all(|other| other.topic != fallback.topic)
            });
        }
        if self.sweep_time.take_if(|time| *time <= connection.now).is_some() {
            let sources = self
                .filters
                .list_filters()
                .flat_map(|filter| self.list_sources(connection, &filter.text));
            let required = sources.map(|cells| (cells.compute_id(), cells)).collect();
            feeds.retain_feeds(delivery, &required, &std::mem::take(&mut self.released_sources));
            self.reserve_filter_memory(connection, None);
        }
        self.sweep_time.inspect(|&time| connection.request_wake(time));
        // A deleted cell may have dropped commands of the session. A bridged broker may retain its
        // values from any earlier session.
        let deleted_since = match is_bridge {
            true => Some(0),
            false => connection.record.is_persistent().then_some(self.min_stored_time),
        };
        feeds.start_feeds(connection, delivery, deleted_since);
        std::mem::take(&mut self.has_changes)
    }

    pub fn has_filter(&self, text: &str) -> bool {
        self.filters.find_filter(text).is_some()
    }

    pub fn has_pending_acknowledgement(&self) -> bool {
        !self.acknowledgements.is_empty() || !self.removals.is_empty()
    }

    pub fn has_qos_0_filter(&self) -> bool {
        self.filters.list_filters().any(|filter| filter.state.options.qos == QoS::AtMostOnce)
    }
}
