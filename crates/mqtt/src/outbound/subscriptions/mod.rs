//! The topic filters of one connection, and their SUBACK and UNSUBACK packets.
//!
//! # Invariant
//!
//! A filter's start never changes, except that it restarts when its QoS rises from 0. A filter is removed
//! only once the record has lost it, so it cannot return with commands that later events have passed.

mod zone_copy;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::Reservation;
use cellswarm_delivery::{Delivery, FilterMatch, FilterStart, Match, Qos, StartSource, StartTime};
use cellswarm_node::is_under_memory_pressure;
use cellswarm_types::{
    COMMAND_RETENTION_MS, CellError, CellName, CellSelector, ClockReading, Event, SwarmTime,
};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{
    Packet, RetainHandling, Subscribe, SubscribeAck, SubscribeAckReason, SubscriptionOptions,
    Unsubscribe, UnsubscribeAck, UnsubscribeAckReason,
};
use tokio::time::Instant;

use super::feeds::Feeds;
use super::filter::{
    Filter, FilterOptions, FilterSource, FilterState, SHARE_PREFIX, StoredFilter, get_group,
    hash_filter, list_topics, resolve_source, resolve_sources, select_cells, split_share_name,
};
use super::filter_list::FilterList;
use super::legacy_progress::LegacyRecord;
use super::removed_filters::RemovedFilters;
use super::zone_writer::ZoneWriter;
use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::output_memory::MIN_FREE_BYTES;
use crate::pattern::{Captures, is_valid_filter};
use crate::route_history::RemovedRoute;
use crate::route_table::{RESERVED_TOPIC_PREFIX, RouteTable, may_serve};
use crate::session_store::{EntryKey, RecordCopy, Revision, decode_value};

const MAX_FILTER_COUNT: usize = 8192;
/// The limit for new filters while the node is short of memory.
const MAX_FILTER_COUNT_UNDER_PRESSURE: usize = 4;
/// Further filters are charged to the token's memory, with their text and [`BYTES_PER_FILTER`].
const UNCHARGED_FILTER_COUNT: usize = 128;
const BYTES_PER_FILTER: usize = 160;
const MAX_PENDING_ACKNOWLEDGEMENTS: usize = 256;
/// A Mosquitto bridge sends one UNSUBSCRIBE for each outgoing topic before its SUBSCRIBE.
const MAX_PENDING_UNSUBSCRIBES: usize = 1024;
/// How often a connection checks whether its node has regained its peers or its routes.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Finding the unused feeds resolves all filters, so it waits this long for each.
const SWEEP_DELAY_PER_FILTER: Duration = Duration::from_micros(100);

/// An UNSUBSCRIBE that waits for the record.
struct Removal {
    revision: Revision,
    texts: Vec<Box<str>>,
    acknowledgement: UnsubscribeAck,
}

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

fn is_valid_subscription(text: &str) -> bool {
    let (share_name, filter) = split_share_name(text);
    let is_valid_name = |name: &str| !name.is_empty() && !name.contains(['+', '#']);
    is_valid_filter(text)
        && !filter.is_empty()
        && share_name.map_or(!text.starts_with(SHARE_PREFIX), is_valid_name)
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

    pub fn handle_subscribe(
        &mut self,
        connection: &mut ConnectionContext,
        (feeds, delivery): (&mut Feeds, &mut Delivery),
        subscribe: Subscribe,
    ) {
        // The clocks of all nodes place this start after the SUBSCRIBE, and before the deadline.
        let clock = connection.session.server.control.node().read_clock();
        let margin = clock.get_ordering_margin();
        let start = (StartTime::new(&clock.add_duration(margin)), Instant::now() + 2 * margin);
        let add_filter = |(text, options): &(_, SubscriptionOptions)| {
            let text: &str = AsRef::as_ref(text);
            self.add_filter(connection, (feeds, delivery), text, *options, start).unwrap_or_else(
                |refusal| {
                    let reason = DropReason::new("subscription_refused", format!("{refusal:?}"));
                    connection.session.record_skipped_delivery(text, &reason);
                    refusal
                },
            )
        };
        let status = subscribe.topic_filters.iter().map(add_filter).collect();
        let packet = SubscribeAck {
            packet_id: subscribe.packet_id,
            properties: Vec::new(),
            reason_string: None,
            status,
        };
        self.acknowledgements.push(packet.into());
        self.store_session_epoch(connection);
        self.store_zone(connection);
    }

    fn store_session_epoch(&mut self, connection: &mut ConnectionContext) {
        if connection.record.is_loaded() && !std::mem::replace(&mut self.is_epoch_stored, true) {
            connection.record.put_entry(EntryKey::SessionEpoch, &self.session_epoch);
        }
    }

    /// Charges the filters, and one more with `added_bytes` of text. Leaves room for events.
    fn reserve_filter_memory(
        &mut self,
        connection: &ConnectionContext,
        added_bytes: Option<usize>,
    ) -> bool {
        let filter_count = self.filters.count_filters() + usize::from(added_bytes.is_some());
        if filter_count <= UNCHARGED_FILTER_COUNT {
            self.reservation = None;
            return true;
        }
        let text_bytes = self.filters.count_text_bytes() + added_bytes.unwrap_or(0);
        let byte_count = (filter_count - UNCHARGED_FILTER_COUNT)
            * (BYTES_PER_FILTER + text_bytes / filter_count);
        let budget = &connection.session.credential.memory.responses;
        let reservation =
            self.reservation.get_or_insert_with(|| budget.create_reservation(0).into());
        (added_bytes.is_none() || reservation.try_resize(byte_count + MIN_FREE_BYTES))
            && reservation.try_resize(byte_count)
    }

    fn add_filter(
        &mut self,
        connection: &mut ConnectionContext,
        (feeds, delivery): (&mut Feeds, &mut Delivery),
        text: &str,
        requested: SubscriptionOptions,
        (start, start_deadline): (StartTime, Instant),
    ) -> Result<SubscribeAckReason, SubscribeAckReason> {
        if !is_valid_subscription(text) {
            return Err(SubscribeAckReason::TopicFilterInvalid);
        }
        let sources = resolve_sources(&self.routes, &connection.session.credential, text)?;
        let previous = self.filters.find_filter(text);
        let max_count = if is_under_memory_pressure() {
            MAX_FILTER_COUNT_UNDER_PRESSURE
        } else {
            MAX_FILTER_COUNT
        };
        if previous.is_none()
            && (self.filters.count_filters() >= max_count
                || !self.reserve_filter_memory(connection, Some(text.len())))
        {
            return Err(SubscribeAckReason::QuotaExceeded);
        }
        let options = FilterOptions {
            qos: requested.qos,
            // Otherwise the bridged broker would keep the first value as its retained message.
            retains_as_published: requested.retain_as_published || connection.packets.is_bridge(),
            receives_current_values: requested.retain_handling != RetainHandling::NoAtSubscribe,
        };
        let number = feeds.get_next_number();
        let mut filter = Filter {
            text: text.into(),
            state: FilterState::new(options, number),
            start_time: Some(start),
        };
        let was_removed = self.cancel_removal(text);
        if was_removed && !self.removed_filters.is_empty() {
            self.removed_filters.cancel_removal(hash_filter(text));
            self.store_removed_filters(connection);
        }
        let (mut is_started, mut is_changed) = (false, true);
        if let Some(Filter { state, start_time, .. }) = previous {
            filter.state.start_number = state.start_number;
            // No cell knows which commands were sent at QoS 0.
            is_started = state.options.qos != QoS::AtMostOnce || options.qos == QoS::AtMostOnce;
            if is_started {
                filter.start_time = start_time;
                if state.source.is_copy() || state.source == FilterSource::ClientAndCopy {
                    filter.state.source = FilterSource::ClientAndCopy;
                }
            }
            is_changed = was_removed || state.source.is_copy() || state.options != options;
        }
        let is_replayed = match requested.retain_handling {
            RetainHandling::AtSubscribe => true,
            RetainHandling::AtSubscribeNew => previous.is_none(),
            RetainHandling::NoAtSubscribe => false,
        };
        if !is_replayed {
            filter.state.replay_number =
                previous.as_ref().map_or(0, |previous| previous.state.replay_number);
        }
        let has_queue = connection.record.is_persistent() && options.qos != QoS::AtMostOnce;
        if is_changed {
            let stored = StoredFilter { options, start_time: filter.start_time };
            self.revision = connection.record.put_entry(EntryKey::Filter(text.into()), &stored);
            self.mark_zone_copy_outdated();
        }
        if !is_started {
            // Otherwise the first read of each cell shows where the filter starts.
            let has_pattern = sources.iter().any(|cells| matches!(cells, CellSelector::Pattern(_)));
            self.awaits_start |= has_queue || has_pattern;
            // Consumers may have this filter from a connection whose SUBSCRIBE never reached the record.
            if has_queue
                && has_pattern
                && connection.terms.is_resumed
                && connection.record.is_loaded()
            {
                self.add_pending_removal(connection, text);
                self.removed_filters.commit_removal(hash_filter(text));
            }
            self.start_deadline = self.start_deadline.max(Some(start_deadline));
        }
        for cells in sources {
            if let (CellSelector::Cell(cell), Some(start)) = (&cells, filter.start_time)
                && has_queue
                && is_changed
            {
                let registered = FilterStart::new(hash_filter(text), start);
                delivery.register_filter(
                    (cell, get_group(text)),
                    registered,
                    options.qos == QoS::ExactlyOnce,
                );
            }
            if is_replayed || previous.is_none() {
                feeds.request_feed(cells);
            }
        }
        self.depends_on_routes |= !split_share_name(text).1.starts_with(RESERVED_TOPIC_PREFIX);
        self.filters.replace_filter(text, Some(filter));
        self.has_changes = true;
        Ok(match options.qos {
            QoS::AtMostOnce => SubscribeAckReason::GrantedQos0,
            QoS::AtLeastOnce => SubscribeAckReason::GrantedQos1,
            QoS::ExactlyOnce => SubscribeAckReason::GrantedQos2,
        })
    }

    /// Returns true if a removal of the filter `text` was waiting for the record.
    fn cancel_removal(&mut self, text: &str) -> bool {
        let cancel =
            |removal: &mut Removal| removal.texts.extract_if(.., |other| **other == *text).count();
        self.removals.iter_mut().map(cancel).sum::<usize>() > 0
    }

    pub fn handle_unsubscribe(
        &mut self,
        connection: &mut ConnectionContext,
        unsubscribe: Unsubscribe,
    ) {
        let mut revision = self.removals.back().map(|removal| removal.revision).unwrap_or_default();
        let (mut texts, mut status) = (Vec::new(), Vec::new());
        for text in &unsubscribe.topic_filters {
            let filter = self.filters.find_filter(text);
            let is_present = filter.is_some();
            if connection.record.is_persistent()
                && filter.is_some_and(|filter| filter.state.options.qos != QoS::AtMostOnce)
            {
                self.add_pending_removal(connection, text);
            }
            // An earlier connection may have ended before the cells stored its removal of the filter.
            let may_be_stored = !connection.record.is_loaded() || !self.removed_filters.is_empty();
            if is_present || (may_be_stored && is_valid_filter(text)) {
                revision = connection.record.delete_entry(EntryKey::Filter(text.to_string()));
                texts.push(Box::from(&**text));
            }
            status.push(match is_present {
                true => UnsubscribeAckReason::Success,
                false => UnsubscribeAckReason::NoSubscriptionExisted,
            });
        }
        let packet_id = unsubscribe.packet_id;
        let acknowledgement =
            UnsubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status };
        self.removals.push_back(Removal { revision, texts, acknowledgement });
        if !connection.record.is_persistent() {
            // A SUBSCRIBE that follows at once starts a new filter.
            self.remove_committed_filters(connection, None);
        }
    }

    fn add_pending_removal(&mut self, connection: &mut ConnectionContext, text: &str) {
        if get_group(text).is_none() {
            let sources = self.list_sources(connection, text);
            let has_pattern = sources.iter().any(|cells| matches!(cells, CellSelector::Pattern(_)));
            self.removed_filters.add_pending(create_removal(connection, text), has_pattern);
            self.store_removed_filters(connection);
        }
    }

    fn store_removed_filters(&self, connection: &mut ConnectionContext) {
        if connection.record.is_loaded() {
            connection.record.put_entry(EntryKey::RemovedFilters, self.removed_filters.get_entry());
        }
    }

    fn remove_committed_filters(
        &mut self,
        connection: &ConnectionContext,
        mut delivery: Option<&mut Delivery>,
    ) {
        let committed = self
            .removals
            .iter_mut()
            .take_while(|removal| connection.record.is_committed(removal.revision));
        for text in Vec::from_iter(committed.flat_map(|removal| std::mem::take(&mut removal.texts)))
        {
            if self.filters.replace_filter(&text, None).is_some() {
                self.mark_zone_copy_outdated();
            }
            let sources = self.list_sources(connection, &text);
            let has_queue = !self.removed_filters.is_empty();
            if let Some(delivery) =
                delivery.as_mut().filter(|_| has_queue && get_group(&text).is_none())
            {
                let removal = self.removed_filters.commit_removal(hash_filter(&text));
                delivery.unregister_filter(
                    &sources,
                    removal.unwrap_or_else(|| create_removal(connection, &text)),
                );
            }
            self.release_sources(connection, sources);
        }
    }

    fn release_sources(&mut self, connection: &ConnectionContext, sources: Vec<CellSelector>) {
        self.released_sources.extend(sources);
        let filter_count = self.filters.count_filters().saturating_sub(UNCHARGED_FILTER_COUNT);
        self.sweep_time
            .get_or_insert(connection.now + SWEEP_DELAY_PER_FILTER * filter_count as u32);
        self.has_changes = true;
    }

    /// Adds the filters of a copy of a record that is not loaded.
    pub fn load_copy(
        &mut self,
        connection: &ConnectionContext,
        feeds: &mut Feeds,
        copy: &RecordCopy,
        source: FilterSource,
    ) -> Result<(), CellError> {
        self.load_entries(connection, feeds, &copy.entries, source)?;
        self.mark_zone_copy_outdated();
        let starts = self
            .filters
            .list_filters()
            .filter(|filter| filter.state.options.qos != QoS::AtMostOnce);
        let latest_start = starts.map(|filter| filter.start_time).max_by_key(get_swarm_time);
        self.copy_end = latest_start.flatten().filter(|_| copy.is_complete);
        self.copy_time = if copy.is_complete { copy.connection_time } else { 0 };
        Ok(())
    }

    pub fn load_record(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &mut Feeds,
        entries: &[(EntryKey, Bytes)],
    ) -> Result<(), CellError> {
        self.session_epoch = connection.terms.epoch;
        let migration_time = self.load_entries(connection, feeds, entries, FilterSource::Record)?;
        self.is_epoch_stored = find_entry(entries, &EntryKey::SessionEpoch).is_some();
        if let Some(time) = migration_time.filter(|_| !self.is_epoch_stored) {
            connection.record.put_entry(EntryKey::MigrationTime, &time);
        } else if !self.is_epoch_stored {
            // The session has begun while its zone was cut off.
            let epoch = self.zone_writer.as_ref().and_then(|writer| writer.session_epoch);
            self.session_epoch = epoch.unwrap_or(self.session_epoch);
        }
        ZoneWriter::load_record(&mut self.zone_writer, connection, entries);
        self.store_zone(connection);
        for key in connection.record.take_deleted_keys() {
            if let EntryKey::Filter(text) = key
                && self
                    .removals
                    .iter()
                    .any(|removal| removal.texts.iter().any(|other| **other == text))
            {
                self.add_pending_removal(connection, &text);
            }
        }
        if self.filters.count_filters() > 0 {
            self.store_session_epoch(connection);
        }
        for (key, _) in entries {
            let is_expired = self.legacy.is_none()
                && (key.is_legacy_progress() || *key == EntryKey::MigrationTime);
            if is_expired || key.is_obsolete() {
                connection.record.delete_entry(key.clone());
            }
        }
        self.reserve_filter_memory(connection, None);
        Ok(())
    }

    /// Replaces the filters of the copy with those of `entries`. Returns the time of the migration, if
    /// an earlier release has written them.
    fn load_entries(
        &mut self,
        connection: &ConnectionContext,
        feeds: &mut Feeds,
        entries: &[(EntryKey, Bytes)],
        source: FilterSource,
    ) -> Result<Option<SwarmTime>, CellError> {
        let (mut copied, mut filters): (BTreeMap<_, _>, BTreeMap<_, _>) = self
            .filters
            .list_filters()
            .map(|filter| (filter.text.clone(), filter))
            .partition(|(_, filter)| filter.state.source.is_copy());
        let (now, mut has_stored_filter) = (self.start_time.swarm_time, false);
        self.min_stored_time = now;
        for (key, value) in entries {
            let EntryKey::Filter(text) = key else { continue };
            let StoredFilter { options, start_time: stored_start } =
                StoredFilter::decode_entry(value)?;
            self.min_stored_time =
                self.min_stored_time.min(get_swarm_time(&stored_start).unwrap_or(0));
            has_stored_filter = true;
            if options.qos != QoS::AtMostOnce {
                self.min_start = std::cmp::min_by_key(self.min_start, stored_start, get_swarm_time);
            }
            // A resumed session gets all current values, and has queued no commands at QoS 0.
            let filter = filters.entry(text.as_str().into()).or_insert_with(|| {
                let mut state =
                    FilterState { source, ..FilterState::new(options, feeds.get_next_number()) };
                match copied.remove(text.as_str()) {
                    Some(Filter {
                        state: FilterState { start_number, replay_number, .. }, ..
                    }) => state = FilterState { start_number, replay_number, ..state },
                    None => self
                        .list_sources(connection, text)
                        .into_iter()
                        .for_each(|cells| feeds.request_feed(cells)),
                }
                Filter { text: text.as_str().into(), state, start_time: Some(self.start_time) }
            });
            if options.qos != QoS::AtMostOnce {
                filter.start_time = stored_start;
            }
            self.depends_on_routes |= !split_share_name(text).1.starts_with(RESERVED_TOPIC_PREFIX);
        }
        self.filters = FilterList::new(filters.into_values().collect());
        for text in copied.keys() {
            self.release_sources(connection, self.list_sources(connection, text));
        }
        self.has_changes = true;
        let stored_epoch = find_entry(entries, &EntryKey::SessionEpoch)
            .map(|value| decode_value(value))
            .transpose()?;
        self.removed_filters.load_entry(find_entry(entries, &EntryKey::RemovedFilters), now)?;
        let is_recent = |time: &SwarmTime| now.saturating_sub(*time) < COMMAND_RETENTION_MS;
        let is_legacy = has_stored_filter && stored_epoch.is_none();
        if is_legacy || stored_epoch.is_some() {
            let min_epoch =
                if source.is_copy() { self.session_epoch } else { ConnectionEpoch::default() };
            self.session_epoch = min_epoch.max(stored_epoch.unwrap_or_default());
        }
        let migration_time =
            find_entry(entries, &EntryKey::MigrationTime).map(|value| decode_value(value));
        let migration_time: Option<SwarmTime> =
            migration_time.transpose()?.or(is_legacy.then_some(now));
        self.legacy = migration_time
            .filter(is_recent)
            .map(|time| LegacyRecord::decode(entries, time).map(Box::new))
            .transpose()?;
        self.copy_legacy_entries(entries, migration_time);
        Ok(migration_time)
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

    /// True if the peers of this node may know routes that it lacks.
    fn has_stale_routes(&self, connection: &ConnectionContext) -> bool {
        let node = connection.session.server.control.node();
        self.depends_on_routes
            && node
                .get_required_catalog_version()
                .is_none_or(|version| self.routes.revision < version)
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

    /// Returns the parts of a [`cellswarm_delivery::Uncertainty`].
    pub fn get_uncertainty(
        &self,
        connection: &ConnectionContext,
    ) -> Option<(Instant, Option<StartTime>)> {
        let lacks_filters = connection.terms.is_resumed && !connection.record.is_loaded();
        let filters = lacks_filters.then_some((self.creation_time, self.copy_end));
        let routes = self.has_stale_routes(connection).then(|| {
            let since = self.stale_routes_time.get().unwrap_or(connection.now);
            self.stale_routes_time.set(Some(since));
            (since, self.min_start)
        });
        let merge = |(first_time, first_start): (Instant, _), (second_time, second_start)| {
            (
                first_time.max(second_time),
                std::cmp::min_by_key(first_start, second_start, get_swarm_time),
            )
        };
        filters.into_iter().chain(routes).reduce(merge)
    }

    pub fn may_miss_command(&self, cell: &CellName, record: &Event, clock: &ClockReading) -> bool {
        !self.min_start.is_some_and(|start| start.follows_event(record, clock))
            && self.legacy.as_ref().is_none_or(|legacy| legacy.may_miss_command(cell, record))
    }

    pub fn match_event(
        &self,
        connection: &ConnectionContext,
        cell: &CellName,
        event: &Event,
    ) -> Vec<Match> {
        let removed = self.routes.removed_routes.iter().filter(|_| !event.is_retained);
        let removed = removed.map(|removed| (&removed.route, Some(removed.removal.time)));
        let routes = self.routes.list_event_routes().map(|route| (route, None)).chain(removed);
        let mut matches = Vec::new();
        for (route_index, (route, route_removal)) in routes.enumerate() {
            let Some(topics) = list_topics(route, cell, &event.name) else { continue };
            let filters = match topics.get_only_topic() {
                Some(topic) => self.filters.list_candidates(&topic),
                None => self.filters.list_filters().collect(),
            };
            for filter in filters {
                let (_, text) = split_share_name(&filter.text);
                let Some(topic) = topics.match_filter(text) else { continue };
                let progress = self.legacy.as_ref().filter(|_| !event.is_retained).map(|legacy| {
                    let captures = route.topic.match_filter(text, Captures::default());
                    let source = captures.and_then(|captures| select_cells(route, &captures));
                    legacy.find_progress(
                        (cell, event, &topic),
                        filter.start_time,
                        source.map(|cells| cells.compute_id()),
                    )
                });
                let mut description = self.describe_filter(connection, &filter);
                description.has_single_cell = description.may_be_removed && {
                    let captures = route.topic.match_filter(text, Captures::default());
                    let source = captures.and_then(|captures| select_cells(route, &captures));
                    description.group.is_none() && matches!(source, Some(CellSelector::Cell(_)))
                };
                matches.push(Match {
                    topic,
                    filter: description,
                    route_index,
                    route_addition: route.addition.map(|change| change.time),
                    route_removal,
                    progress: progress.unwrap_or_default(),
                });
            }
        }
        matches
    }

    fn describe_filter(
        &self,
        connection: &ConnectionContext,
        Filter { text, state, start_time }: &Filter,
    ) -> FilterMatch {
        let (record, node) = (&connection.record, connection.session.server.control.node());
        let qos = match state.options.qos {
            QoS::AtMostOnce => Qos::AtMostOnce,
            QoS::AtLeastOnce => Qos::AtLeastOnce,
            QoS::ExactlyOnce => Qos::ExactlyOnce,
        };
        FilterMatch {
            hash: hash_filter(text),
            group: get_group(text),
            qos,
            retains_as_published: state.options.retains_as_published,
            start: *start_time,
            start_number: state.start_number,
            replay_number: state.replay_number,
            is_unconfirmed: match qos {
                Qos::AtMostOnce => !record.is_loaded() || !record.is_committed(self.revision),
                _ => {
                    !record.is_loaded()
                        && connection.terms.is_resumed
                        && state.source == FilterSource::Client
                }
            },
            start_source: match state.source {
                _ if record.is_loaded() => StartSource::Connection,
                FilterSource::Client | FilterSource::Record => StartSource::Connection,
                FilterSource::Copy | FilterSource::Zone => StartSource::Copy,
                FilterSource::ClientAndCopy => StartSource::RepeatedCopy,
            },
            has_single_cell: false,
            // Only a node that sees a majority of the members sends UNSUBACK.
            may_be_removed: state.source == FilterSource::Copy
                && (self.was_isolated || node.may_be_isolated()),
        }
    }

    /// A SUBACK is sent once every later event will reach the session. Returns true if one waits
    /// only for the clocks, the record or a registration, which is brief, so that events can follow it.
    pub fn send_acknowledgements(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &Feeds,
        is_registering: bool,
    ) -> bool {
        if let Some(deadline) = self.start_deadline.filter(|&deadline| connection.now < deadline) {
            connection.request_wake(deadline);
        }
        if self.stale_routes_time.get().is_some() {
            connection.request_wake(connection.now + POLL_INTERVAL);
        }
        if !self.acknowledgements.is_empty() {
            if feeds.is_starting() {
                return false;
            } else if (self.awaits_start && self.is_filter_starting(connection.now))
                || is_registering
                || self.zone_writer.as_ref().is_some_and(|writer| writer.is_writing(connection))
                || !(connection.record.is_committed(self.revision)
                    || connection.record.is_unavailable(connection.now))
            {
                return true;
            }
            if self.start_deadline.take().is_some() && connection.throttled_since.is_some() {
                connection.request_wake(connection.now);
            }
            self.awaits_start = false;
            std::mem::take(&mut self.acknowledgements)
                .into_iter()
                .for_each(|packet| _ = connection.packets.queue_packet(packet));
        }
        false
    }

    /// An UNSUBACK is sent once the record, its zones and the filter's cells have stored the removal.
    pub fn acknowledge_removals(
        &mut self,
        connection: &mut ConnectionContext,
        delivery: &Delivery,
    ) {
        while let Some(removal) = self.removals.front()
            && self.acknowledgements.is_empty()
            && removal.texts.is_empty()
            && connection.record.is_committed(removal.revision)
            && !delivery.is_unregistering()
            && (self.removed_filters.is_empty()
                || self.zone_writer.as_ref().is_none_or(|writer| writer.is_settled()))
        {
            // The majority of a partition sends commands to the filters in its copy of the record.
            if connection.record.is_persistent()
                && connection.session.server.control.node().may_be_isolated()
            {
                connection.request_wake(connection.now + POLL_INTERVAL);
                break;
            } else if let Some(removal) = self.removals.pop_front() {
                connection.packets.queue_packet(Packet::from(removal.acknowledgement));
            }
        }
    }
}
