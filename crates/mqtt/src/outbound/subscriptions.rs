//! The topic filters of one connection, the feeds that serve them, and their SUBACK packets.
//!
//! # Invariant
//!
//! A feed starts at its stored position, or else when its first filter and route both existed. It starts
//! at the present only while the SUBACK of all its filters waits for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_node::{Subscriber, is_under_memory_pressure};
use cellswarm_types::{
    CalendarStart, CellError, CellId, CellPattern, CellSelector, EventPosition, FencingToken,
    SubscriptionId, SwarmTime,
};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{
    Packet, RetainHandling, Subscribe, SubscribeAck, SubscribeAckReason, SubscriptionOptions,
    Unsubscribe, UnsubscribeAck, UnsubscribeAckReason,
};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::feed::{Feed, FeedState, hash_event_name};
use super::filter::{Filter, FilterOptions, Source, StoredFilter, resolve_sources};
use super::filter_list::FilterList;
use super::session_copy::SessionCopy;
use crate::connection::Link;
use crate::drops::DropReason;
use crate::pattern::{Captures, is_valid_filter};
use crate::route_history::RemovedRoute;
use crate::route_table::{RESERVED_TOPIC_PREFIX, RouteTable};
use crate::session::Session;
use crate::session_store::{EntryKey, RecordWriter, Revision, decode_value};
use crate::start_time::StartTime;

const MAX_FILTER_COUNT: usize = 128;
/// The limit for new filters while the node is short of memory.
const MAX_FILTER_COUNT_UNDER_PRESSURE: usize = 4;
const MAX_PENDING_ACKNOWLEDGEMENTS: usize = 2 * MAX_FILTER_COUNT;
/// A Mosquitto bridge sends one UNSUBSCRIBE for each outgoing topic before its SUBSCRIBE.
const MAX_PENDING_UNSUBSCRIBES: usize = 1024;
const ISOLATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// No change of routes is confirmed within this time unless a node has adopted it.
const MIN_ANNOUNCEMENT_MS: u64 = 250;

/// What all filters need from one cell or pattern.
struct MergedSource {
    source: Source,
    /// True if a filter asks for the current values.
    is_replayed: bool,
    has_new_filter: bool,
    /// When its first filter and route both existed.
    start_time: StartTime,
    /// The earliest start with a route that the positions do not take into account.
    new_route_time: Option<SwarmTime>,
}

/// After a change of filters or routes, [`Self::update_feeds`] must precede the next event.
pub struct Subscriptions {
    pub subscriber: Subscriber,
    pub routes: Arc<RouteTable>,
    pub filters: FilterList,
    /// What a replica has supplied, until the record is loaded.
    pub session_copy: Option<Box<SessionCopy>>,
    pub feeds: Vec<Feed>,
    /// Of the feeds that resume from a time, by hash of the source.
    pub calendar_starts: BTreeMap<CellId, CalendarStart>,
    /// No feed of this connection started earlier.
    pub start_time: StartTime,
    /// By hash of the filter: when this connection last raised its QoS from 0. That is its stored start.
    upgrade_times: BTreeMap<u64, StartTime>,
    /// The start of the first filter that was added since `update_feeds`.
    new_filter_time: Option<SwarmTime>,
    /// The start of the first filter whose SUBACK is pending.
    unacknowledged_time: Option<SwarmTime>,
    /// From then on, every node's clock has passed the starts of the new filters.
    start_deadline: Option<Instant>,
    /// See [`EntryKey::RouteRevision`].
    pub route_revision: u64,
    /// The `route_revision` of the loaded record, until the routes are confirmed.
    resumed_revision: Option<u64>,
    /// When a filter last lost a route. An earlier event may no longer belong to its topic.
    pub route_removal_time: Option<SwarmTime>,
    /// False while a quorum read of the routes is pending.
    are_routes_confirmed: bool,
    /// When a feed of the session last got a batch. No position has passed a later event.
    pub read_time: SwarmTime,
    /// True until `update_feeds` has applied the loaded record.
    is_loading: bool,
    /// Counts the calls of `update_feeds`, from 1.
    change_number: u32,
    has_changes: bool,
    /// The positions of a resumed session, until their feeds exist or the routes are confirmed.
    stored_positions: BTreeMap<CellId, EventPosition>,
    /// The positions of the lagging feeds that have lost their routes, in case those are added again.
    /// The flag is true for a pattern.
    unrouted_positions: BTreeMap<CellId, (EventPosition, bool)>,
    /// By cell: the last event that a pattern has left to the feed of that cell.
    pub delegated_tokens: BTreeMap<CellId, FencingToken>,
    /// UNSUBACK packets. Each waits for its revision, or the filter would return at a resumption.
    unsubscribe_acknowledgements: VecDeque<(Revision, Packet)>,
    /// The last deletion of a filter.
    unsubscribe_revision: Revision,
    /// SUBACK packets, which wait for new feeds to start and for `revision`.
    acknowledgements: VecDeque<Packet>,
    pub revision: Revision,
}

pub fn format_source_topic(cells: &CellSelector) -> String {
    match cells {
        CellSelector::Cell(cell) => format!("{RESERVED_TOPIC_PREFIX}{cell}/events/#"),
        CellSelector::Pattern(pattern) => format!("{RESERVED_TOPIC_PREFIX}{pattern}/events/#"),
    }
}

/// Where a pattern starts or continues. A new feed of one of its cells starts no later, or it would pass
/// the commands that the pattern has not read.
struct PatternPosition<'a> {
    pattern: &'a CellPattern,
    time: SwarmTime,
    is_lagging: bool,
    /// True if the pattern has no feed yet.
    is_new: bool,
}

fn may_overlap(pattern: &CellPattern, cells: &CellSelector) -> bool {
    match cells {
        CellSelector::Cell(cell) => pattern.matches_cell(cell),
        CellSelector::Pattern(other) => {
            let (other_type, _) = other.split_parts();
            other_type.contains('*') || pattern.matches_type(other_type)
        }
    }
}

fn read_start_time(session: &Session) -> StartTime {
    StartTime::new(&session.server.control.node().read_clock())
}

impl Subscriptions {
    pub fn new(session: &Session) -> Self {
        Self {
            subscriber: session.server.control.node().create_subscriber(),
            routes: session.server.get_routes(),
            filters: FilterList::default(),
            session_copy: None,
            feeds: Vec::new(),
            calendar_starts: BTreeMap::new(),
            start_time: read_start_time(session),
            upgrade_times: BTreeMap::new(),
            new_filter_time: None,
            unacknowledged_time: None,
            start_deadline: None,
            route_revision: 0,
            resumed_revision: None,
            route_removal_time: None,
            are_routes_confirmed: true,
            read_time: 0,
            is_loading: false,
            change_number: 1,
            has_changes: false,
            stored_positions: BTreeMap::new(),
            unrouted_positions: BTreeMap::new(),
            delegated_tokens: BTreeMap::new(),
            unsubscribe_acknowledgements: VecDeque::new(),
            unsubscribe_revision: Revision::default(),
            acknowledgements: VecDeque::new(),
            revision: Revision::default(),
        }
    }

    /// True if the connection must read no further SUBSCRIBE or UNSUBSCRIBE now.
    pub fn is_full(&self) -> bool {
        self.acknowledgements.len() >= MAX_PENDING_ACKNOWLEDGEMENTS
            || self.unsubscribe_acknowledgements.len() >= MAX_PENDING_UNSUBSCRIBES
    }

    /// True if a new filter could miss the command that a PUBLISH causes now, or one that
    /// an old filter loses by an UNSUBSCRIBE.
    pub fn is_filter_starting(&self, now: Instant) -> bool {
        self.start_deadline.is_some_and(|deadline| now < deadline)
    }

    /// True unless a quorum read of its cells will define where the new filter `text` starts.
    fn starts_by_clock(&self, link: &Link, text: &str) -> bool {
        let sources = resolve_sources(&self.routes, &link.session.credential, text);
        sources.unwrap_or_default().iter().any(|Source { cells, .. }| {
            let id = cells.compute_id();
            matches!(cells, CellSelector::Pattern(_))
                || !link.record.is_loaded()
                || self
                    .feeds
                    .iter()
                    .any(|feed| feed.is_pattern || feed.subscription.selector_id() == id)
        })
    }

    /// Returns a start that the clocks of all nodes place after the SUBSCRIBE and before its SUBACK.
    fn schedule_start(&mut self, link: &Link) -> StartTime {
        let clock = link.session.server.control.node().read_clock();
        let margin = clock.get_ordering_margin();
        self.start_deadline = self.start_deadline.max(Some(Instant::now() + 2 * margin));
        StartTime::new(&clock.add_duration(margin))
    }

    pub fn has_unavailable_feed(&self) -> bool {
        self.feeds.iter().any(|feed| feed.state == FeedState::Unavailable)
    }

    pub fn find_feed_index(&self, subscription: SubscriptionId) -> Option<usize> {
        self.feeds.iter().position(|feed| feed.subscription == subscription)
    }

    pub fn handle_subscribe(
        &mut self,
        link: &mut Link,
        Subscribe { packet_id, topic_filters, .. }: Subscribe,
    ) {
        let mut filters = self.filters.decode();
        let needs_margin = self.is_filter_starting(link.now)
            || topic_filters.iter().any(|(text, _)| {
                filters.iter().all(|filter| *filter.text != **text)
                    && self.starts_by_clock(link, text)
            });
        let now =
            if needs_margin { self.schedule_start(link) } else { read_start_time(&link.session) };
        let add_filter = |(text, options): &(_, SubscriptionOptions)| {
            let text: &str = AsRef::as_ref(text);
            self.add_filter(link, &mut filters, text, *options, now).unwrap_or_else(|refusal| {
                let reason = DropReason::new("subscription_refused", format!("{refusal:?}"));
                link.session.record_skipped_delivery(text, &reason);
                refusal
            })
        };
        let status = topic_filters.iter().map(add_filter).collect();
        self.filters = FilterList::encode(&filters);
        self.acknowledgements.push_back(
            SubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status }.into(),
        );
    }

    pub fn handle_unsubscribe(
        &mut self,
        link: &mut Link,
        Unsubscribe { packet_id, topic_filters, .. }: Unsubscribe,
    ) {
        let mut filters = self.filters.decode();
        let status =
            topic_filters.iter().map(|text| self.remove_filter(link, &mut filters, text)).collect();
        self.filters = FilterList::encode(&filters);
        let packet =
            UnsubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status };
        self.unsubscribe_acknowledgements.push_back((self.unsubscribe_revision, packet.into()));
        self.remove_unrouted_positions(&mut link.record, |_| true);
    }

    /// `is_obsolete` receives whether the position belongs to a pattern.
    fn remove_unrouted_positions(
        &mut self,
        record: &mut RecordWriter,
        is_obsolete: impl Fn(bool) -> bool,
    ) {
        let removed =
            self.unrouted_positions.extract_if(.., |_, (_, is_pattern)| is_obsolete(*is_pattern));
        for (id, _) in Vec::from_iter(removed) {
            self.delete_position(record, id);
        }
    }

    fn delete_position(&mut self, record: &mut RecordWriter, id: CellId) {
        self.calendar_starts.remove(&id);
        record.delete_entry(EntryKey::CalendarStart(id));
        self.revision = record.delete_entry(EntryKey::Position(id.0));
    }

    fn add_filter(
        &mut self,
        link: &mut Link,
        filters: &mut Vec<Filter>,
        text: &str,
        requested: SubscriptionOptions,
        now: StartTime,
    ) -> Result<SubscribeAckReason, SubscribeAckReason> {
        let index = filters.iter().position(|filter| &*filter.text == text);
        let max_count = if is_under_memory_pressure() {
            MAX_FILTER_COUNT_UNDER_PRESSURE
        } else {
            MAX_FILTER_COUNT
        };
        if !is_valid_filter(text) {
            return Err(SubscribeAckReason::TopicFilterInvalid);
        } else if text.starts_with("$share/") {
            return Err(SubscribeAckReason::SharedSubscriptionNotSupported);
        } else if index.is_none() && filters.len() >= max_count {
            return Err(SubscribeAckReason::QuotaExceeded);
        }
        resolve_sources(&self.routes, &link.session.credential, text)?;
        let options = FilterOptions {
            qos: requested.qos,
            // Otherwise the bridged broker would keep the first value as its retained message.
            retains_as_published: requested.retain_as_published || link.packets.is_bridge(),
            receives_current_values: requested.retain_handling != RetainHandling::NoAtSubscribe,
        };
        let previous = index.map(|index| filters.remove(index));
        let replay_number = match (requested.retain_handling, &previous) {
            (RetainHandling::AtSubscribe, _) | (RetainHandling::AtSubscribeNew, None) => {
                self.change_number
            }
            _ => previous.as_ref().map_or(0, |filter| filter.replay_number),
        };
        let start_time = previous.as_ref().map_or(Some(now), |filter| filter.start_time);
        if previous.is_none() {
            self.new_filter_time.get_or_insert(now.swarm_time);
            self.unacknowledged_time.get_or_insert(now.swarm_time);
        }
        // The record does not tell which commands were sent at QoS 0.
        if previous.as_ref().is_some_and(|old| old.options.qos == QoS::AtMostOnce)
            && options.qos != QoS::AtMostOnce
        {
            self.upgrade_times.insert(xxh3_64(text.as_bytes()), now);
        }
        if previous.is_none_or(|filter| filter.is_provisional || filter.options != options) {
            let start_time =
                self.upgrade_times.get(&xxh3_64(text.as_bytes())).copied().or(start_time);
            let stored = StoredFilter { options, start_time };
            self.revision = link.record.put_entry(EntryKey::Filter(text.into()), &stored);
        }
        let filter =
            Filter { text: text.into(), options, replay_number, start_time, is_provisional: false };
        filters.insert(index.unwrap_or(filters.len()), filter);
        self.has_changes = true;
        Ok(match options.qos {
            QoS::AtMostOnce => SubscribeAckReason::GrantedQos0,
            QoS::AtLeastOnce => SubscribeAckReason::GrantedQos1,
            QoS::ExactlyOnce => SubscribeAckReason::GrantedQos2,
        })
    }

    fn remove_filter(
        &mut self,
        link: &mut Link,
        filters: &mut Vec<Filter>,
        text: &str,
    ) -> UnsubscribeAckReason {
        let was_present = filters.extract_if(.., |filter| &*filter.text == text).count() > 0;
        if was_present || (!link.record.is_loaded() && is_valid_filter(text)) {
            self.unsubscribe_revision = link.record.delete_entry(EntryKey::Filter(text.into()));
        }
        if let Some(copy) = &mut self.session_copy {
            copy.filters.remove(text);
        }
        self.upgrade_times.remove(&xxh3_64(text.as_bytes()));
        self.has_changes |= was_present;
        if was_present {
            UnsubscribeAckReason::Success
        } else {
            UnsubscribeAckReason::NoSubscriptionExisted
        }
    }

    /// Adds filters from one replica of a record that is not loaded.
    pub fn load_provisional_filters(&mut self, copy: Box<SessionCopy>) {
        let start_time = Some(self.start_time);
        let filters = copy.filters.iter();
        let filters =
            filters.map(|(text, &stored)| (text.clone(), StoredFilter { start_time, ..stored }));
        self.replace_provisional_filters(filters.collect(), true);
        self.session_copy = Some(copy);
    }

    pub fn load_filters(&mut self, stored: Vec<(String, StoredFilter)>) {
        self.replace_provisional_filters(stored, false);
        (self.is_loading, self.session_copy) = (true, None);
    }

    /// A resumed session gets all current values, because the record does not tell which of them the
    /// client has. It queues no commands at QoS 0.
    fn replace_provisional_filters(
        &mut self,
        stored: Vec<(String, StoredFilter)>,
        is_provisional: bool,
    ) {
        let (provisional, mut filters): (Vec<_>, Vec<_>) =
            self.filters.decode().into_iter().partition(|filter| filter.is_provisional);
        for (text, StoredFilter { options, start_time }) in stored {
            let start_time =
                if options.qos == QoS::AtMostOnce { Some(self.start_time) } else { start_time };
            if let Some(subscribed) = filters.iter_mut().find(|filter| *filter.text == text) {
                subscribed.start_time = start_time;
                continue;
            }
            let previous = provisional.iter().find(|filter| *filter.text == text);
            filters.push(Filter {
                text: text.into(),
                options,
                replay_number: previous.map_or(self.change_number, |filter| filter.replay_number),
                start_time,
                is_provisional,
            });
        }
        (self.filters, self.has_changes) = (FilterList::encode(&filters), true);
    }

    pub fn load_position(&mut self, id: CellId, entry: &[u8]) -> Result<(), CellError> {
        // An entry of release 0.4.0 ends after the position.
        let (position, read_time) = decode_value(entry)
            .or_else(|_| decode_value(entry).map(|position| (position, SwarmTime::MIN)))?;
        self.stored_positions.insert(id, position);
        self.read_time = self.read_time.max(read_time);
        Ok(())
    }

    /// Does nothing before the record is applied, because that may hold an earlier position.
    pub fn store_position(&self, feed: &Feed, record: &mut RecordWriter) -> Revision {
        if !record.is_loaded() || self.is_loading {
            return Revision::default();
        }
        let key = EntryKey::Position(feed.subscription.selector_id().0);
        record.put_entry(key, &(feed.get_position(), self.read_time))
    }

    /// True if stored routes can serve a filter.
    pub fn depends_on_routes(&self) -> bool {
        self.filters.decode().iter().any(|filter| !filter.text.starts_with(RESERVED_TOPIC_PREFIX))
    }

    /// True if this node lacks routes that an earlier connection of the session has used.
    pub fn has_stale_routes(&self) -> bool {
        !self.are_routes_confirmed && self.routes.revision < self.route_revision
    }

    pub fn set_routes_confirmed(&mut self, session: &Session, is_confirmed: bool) {
        self.refresh_routes(session);
        self.are_routes_confirmed = is_confirmed;
        self.has_changes |= is_confirmed;
    }

    /// Adopts the current routes. A filter that gains or loses a route gets its current values.
    pub fn refresh_routes(&mut self, session: &Session) {
        let previous = std::mem::replace(&mut self.routes, session.server.get_routes());
        if previous.list_event_routes().eq(self.routes.list_event_routes()) {
            return;
        }
        let has_other_route = |first: &RouteTable, second: &RouteTable, filter: &Filter| {
            let mut routes = first.match_filter(&filter.text);
            routes.any(|(route, _)| second.list_event_routes().all(|other| other != route))
        };
        let mut filters = self.filters.decode();
        for filter in &mut filters {
            let has_lost_route = has_other_route(&previous, &self.routes, filter);
            if has_lost_route {
                self.route_removal_time = Some(session.server.get_swarm_time());
            }
            if has_lost_route || has_other_route(&self.routes, &previous, filter) {
                filter.replay_number = self.change_number;
            }
        }
        (self.filters, self.has_changes) = (FilterList::encode(&filters), true);
    }

    /// Starts, restarts and stops feeds to match the filters. Returns the topics on which a change of
    /// routes may have lost commands.
    pub fn update_feeds(
        &mut self,
        link: &mut Link,
        caught_up: &[SubscriptionId],
        has_backlog: bool,
    ) -> Vec<String> {
        let is_due = |feed: &Feed| {
            feed.state == FeedState::Unstarted || caught_up.contains(&feed.subscription)
        };
        if !std::mem::take(&mut self.has_changes) && !self.feeds.iter().any(is_due) {
            return Vec::new();
        }
        let (sources, mut lost_topics) = (self.merge_sources(&link.session), Vec::new());
        let previous_feeds = std::mem::replace(&mut self.feeds, Vec::with_capacity(sources.len()));
        let pattern_positions = self.list_pattern_positions(&sources, &previous_feeds);
        // The commands that a feed has not converted lose their topics with their route.
        let is_lagging =
            |feed: &Feed| feed.state != FeedState::Running || feed.is_catching_up || feed.is_behind;
        let may_lose_commands = !self.is_loading
            && self.route_removal_time.is_some()
            && link.record.is_loaded()
            && (has_backlog || previous_feeds.iter().any(is_lagging));
        let unrouted_topics = if may_lose_commands {
            self.list_unrouted_topics(self.route_revision)
        } else {
            Vec::new()
        };
        // Patterns must read again what they have left to a feed that is removed.
        let is_removed = |id: &CellId, _: &mut FencingToken| {
            sources.iter().all(|merged| merged.source.cells.compute_id() != *id)
        };
        let is_unread = |&(id, token): &(CellId, FencingToken)| {
            !previous_feeds.iter().any(|feed| {
                feed.subscription.selector_id() == id
                    && matches!(feed.get_position(), EventPosition::After(last) if last >= token)
            })
        };
        let has_removed_cell_feed =
            self.delegated_tokens.extract_if(.., is_removed).filter(is_unread).count() > 0;
        for merged in &sources {
            let MergedSource { source, is_replayed, has_new_filter, start_time, .. } = merged;
            let id = source.cells.compute_id();
            let previous = previous_feeds.iter().find(|feed| feed.subscription.selector_id() == id);
            let stored_position = self
                .stored_positions
                .remove(&id)
                .or(self.unrouted_positions.remove(&id).map(|(position, _)| position));
            let is_own = |position: &PatternPosition| matches!(&source.cells, CellSelector::Pattern(own) if own == position.pattern);
            let covering = pattern_positions.iter().filter(|position| {
                may_overlap(position.pattern, &source.cells)
                    && !(position.is_new && is_own(position))
            });
            let find_covering_time = |must_lag: bool| {
                let positions =
                    covering.clone().filter(|position| position.is_lagging || !must_lag);
                positions.map(|position| position.time).min()
            };
            // At the present, it could start after commands that another pattern has yet to deliver.
            let has_other_pattern = covering.clone().any(|position| !is_own(position));
            let lower_time = |time| find_covering_time(false).map_or(time, |other| other.min(time));
            // Before the record was loaded, the feed could not know that its filter was older.
            let is_rewound = stored_position.is_some()
                || (self.is_loading
                    && lower_time(start_time.swarm_time) < self.start_time.swarm_time);
            let is_unchanged = |feed: &&Feed| {
                // A feed of all names stays, because a restart can read only the stored events.
                let name_hash = source.event_name.as_deref().map(hash_event_name);
                feed.event_name_hash.is_none_or(|hash| Some(hash) == name_hash)
                    && !(*is_replayed || *has_new_filter || is_due(feed) || is_rewound)
                    && !(feed.is_pattern && has_removed_cell_feed)
                    && !(feed.state == FeedState::New && has_other_pattern)
            };
            let started = previous
                .filter(|feed| !is_rewound && (feed.state != FeedState::New || feed.is_behind));
            let known_position = stored_position.or(started.map(Feed::get_position));
            let is_replacement = known_position.is_none()
                && merged.new_route_time.is_some()
                && self.find_removed_route(self.route_revision).is_some();
            if (known_position.is_some() || is_replacement)
                && merged
                    .new_route_time
                    .is_some_and(|time| time + MIN_ANNOUNCEMENT_MS < self.read_time)
            {
                lost_topics.push(format_source_topic(&source.cells));
            }
            if let Some(feed) = previous.filter(is_unchanged) {
                self.feeds.push(*feed);
                continue;
            }
            let is_new =
                known_position.is_none() && !is_replacement && self.is_unacknowledged(*start_time);
            let position = match known_position {
                // The feed of the replaced route may have delivered the commands up to `read_time`.
                None if is_replacement => Some(EventPosition::Since(lower_time(
                    start_time.swarm_time.max(self.read_time + 1),
                ))),
                // The start of a filter of one cell can lack the margin for the nodes' clocks.
                None if is_new => find_covering_time(false).map(|time| match source.cells {
                    CellSelector::Cell(_) => EventPosition::Since(time),
                    CellSelector::Pattern(_) => {
                        EventPosition::Since(time.min(start_time.swarm_time))
                    }
                }),
                None => Some(EventPosition::Since(lower_time(start_time.swarm_time))),
                position => position,
            };
            let calendar_start = self.record_calendar_start(link, merged, position);
            let time = start_time.swarm_time;
            let mut feed =
                Feed::start(&mut self.subscriber, source, position, time, calendar_start);
            let min_replay_number = previous.map_or(u32::MAX, |feed| feed.min_replay_number);
            feed.min_replay_number = min_replay_number.min(self.change_number);
            feed.is_behind = self.has_stale_routes();
            if is_new && position.is_some() && find_covering_time(true).is_none() {
                feed.is_catching_up = false;
                if feed.is_pattern {
                    feed.state = FeedState::Restarting;
                }
            }
            if let Some(started) = started.filter(|feed| !feed.is_behind) {
                feed.is_catching_up = started.is_catching_up;
                feed.state = match started.state {
                    FeedState::Running | FeedState::Restarting => FeedState::Restarting,
                    FeedState::Resuming if *has_new_filter => FeedState::Restarting,
                    FeedState::Unstarted | FeedState::Unavailable => FeedState::Unavailable,
                    _ => feed.state,
                };
            }
            self.feeds.push(feed);
        }
        lost_topics.extend(self.remove_unused_feeds(
            link,
            previous_feeds,
            !unrouted_topics.is_empty(),
        ));
        // Any feed that may overlap would deliver later values before the commands of such a position.
        let (has_feed, has_pattern) =
            (!self.feeds.is_empty(), self.feeds.iter().any(|feed| feed.is_pattern));
        self.remove_unrouted_positions(&mut link.record, |is_pattern| {
            has_pattern || (is_pattern && has_feed)
        });
        if lost_topics.is_empty() {
            lost_topics = unrouted_topics;
        }
        if self.is_loading {
            self.resumed_revision = Some(self.route_revision);
        }
        if let Some(revision) = self.resumed_revision.take_if(|_| self.are_routes_confirmed)
            && lost_topics.is_empty()
        {
            lost_topics = self.list_unrouted_topics(revision);
        }
        let revision = self.routes.get_event_revision();
        if !self.has_stale_routes() && revision != self.route_revision && self.depends_on_routes() {
            self.route_revision = revision;
            if link.record.is_loaded() {
                link.record.put_entry(EntryKey::RouteRevision, &revision);
            }
        }
        (self.is_loading, self.new_filter_time) = (false, None);
        self.change_number = self.change_number.saturating_add(1);
        lost_topics
    }

    /// True if the SUBACK of a filter that began at `start_time` is pending.
    fn is_unacknowledged(&self, start_time: StartTime) -> bool {
        self.unacknowledged_time.is_some_and(|time| time <= start_time.swarm_time)
    }

    fn list_pattern_positions<'a>(
        &self,
        sources: &'a [MergedSource],
        feeds: &[Feed],
    ) -> Vec<PatternPosition<'a>> {
        let find_position = |MergedSource { source, start_time, .. }: &'a MergedSource| {
            let CellSelector::Pattern(pattern) = &source.cells else { return None };
            let id = source.cells.compute_id();
            let (position, is_lagging) = match self.stored_positions.get(&id) {
                Some(&position) => (position, true),
                None => {
                    let Some(feed) =
                        feeds.iter().find(|feed| feed.subscription.selector_id() == id)
                    else {
                        let (time, is_new) =
                            (start_time.swarm_time, self.is_unacknowledged(*start_time));
                        return is_new.then_some(PatternPosition {
                            pattern,
                            time,
                            is_lagging: false,
                            is_new,
                        });
                    };
                    (feed.get_position(), feed.is_catching_up || feed.is_behind)
                }
            };
            let EventPosition::Since(time) = position else { return None };
            Some(PatternPosition { pattern, time, is_lagging, is_new: false })
        };
        sources.iter().filter_map(find_position).collect()
    }

    /// Returns a route that served a filter, and was removed after `revision`.
    fn find_removed_route(&self, revision: u64) -> Option<&RemovedRoute> {
        let filters = self.filters.decode();
        self.routes.removed_routes.iter().find(|RemovedRoute { route, removal }| {
            let is_served = |filter: &Filter| {
                route.topic.match_filter(&filter.text, Captures::default()).is_some()
            };
            removal.revision > revision && filters.iter().any(is_served)
        })
    }

    /// Returns the topics of the routes that queued commands for a filter, were removed after
    /// `revision`, and were not added again.
    fn list_unrouted_topics(&self, revision: u64) -> Vec<String> {
        let filters = self.filters.decode();
        let has_lost_queue = |RemovedRoute { route, removal }: &&RemovedRoute| {
            let had_queue = |filter: &Filter| {
                filter.options.qos != QoS::AtMostOnce
                    && filter
                        .start_time
                        .is_none_or(|start| start.swarm_time <= removal.time.swarm_time)
                    && route.topic.match_filter(&filter.text, Captures::default()).is_some()
            };
            let is_added_again = self.routes.list_event_routes().any(|other| {
                (&other.topic, &other.cell, &other.target)
                    == (&route.topic, &route.cell, &route.target)
            });
            removal.revision > revision && !is_added_again && filters.iter().any(had_queue)
        };
        let removed_routes = self.routes.removed_routes.iter().filter(has_lost_queue);
        removed_routes.map(|removed| removed.route.definition.topic.clone()).collect()
    }

    /// Returns the topic of a removed route, if that ends a queue of a client that was away.
    fn remove_unused_feeds(
        &mut self,
        link: &mut Link,
        previous_feeds: Vec<Feed>,
        keeps_positions: bool,
    ) -> Option<String> {
        let (mut unused_ids, mut lost_topic) = (Vec::new(), None);
        // This node may have missed the route that a stored position belongs to.
        if self.are_routes_confirmed && !self.stored_positions.is_empty() {
            unused_ids.extend(std::mem::take(&mut self.stored_positions).into_keys());
            lost_topic =
                self.find_removed_route(0).map(|removed| removed.route.definition.topic.clone());
        }
        for feed @ Feed { subscription, .. } in previous_feeds {
            if self.find_feed_index(subscription).is_none() {
                self.subscriber.unsubscribe(subscription);
                let id = subscription.selector_id();
                if keeps_positions
                    && self.unrouted_positions.len() < MAX_FILTER_COUNT
                    && self.feeds.iter().all(|other| other.subscription.selector_id() != id)
                {
                    self.unrouted_positions.insert(id, (feed.get_position(), feed.is_pattern));
                    continue;
                }
                // A position of a record that is not loaded may belong to an unknown filter.
                unused_ids.extend(link.record.is_loaded().then_some(id));
            }
        }
        unused_ids.retain(|&id| {
            !self.stored_positions.contains_key(&id)
                && self.feeds.iter().all(|feed| feed.subscription.selector_id() != id)
        });
        for id in unused_ids {
            self.delete_position(&mut link.record, id);
        }
        lost_topic
    }

    /// Returns when the session first subscribed to the source, if its feed resumes from a time.
    fn record_calendar_start(
        &mut self,
        link: &mut Link,
        merged: &MergedSource,
        position: Option<EventPosition>,
    ) -> Option<CalendarStart> {
        let (id, start) = (merged.source.cells.compute_id(), merged.start_time.calendar);
        let time = match (position, &merged.source.cells) {
            (Some(EventPosition::Since(time)), _) => time,
            (None, CellSelector::Pattern(_)) => merged.start_time.swarm_time,
            _ => return None,
        };
        if let Some(&stored) = self.calendar_starts.get(&id) {
            return Some(stored);
        } else if time < merged.start_time.swarm_time {
            // The position belongs to an earlier filter or route, whose commands must not be excluded.
            return None;
        } else if link.record.is_loaded() {
            link.record.put_entry(EntryKey::CalendarStart(id), &start);
            self.calendar_starts.insert(id, start);
        }
        Some(start)
    }

    /// Returns one source for each cell or pattern.
    fn merge_sources(&self, session: &Session) -> Vec<MergedSource> {
        let mut merged: Vec<MergedSource> = Vec::new();
        for filter in self.filters.decode() {
            let is_replayed = filter.replay_number == self.change_number;
            let has_new_filter = self.new_filter_time.is_some_and(|time| {
                filter.start_time.is_some_and(|start| start.swarm_time >= time)
            });
            for source in
                resolve_sources(&self.routes, &session.credential, &filter.text).unwrap_or_default()
            {
                let route_start = source.route_addition.map(|addition| addition.time);
                // If release 0.4.0 has stored both, only the position tells when they began.
                let start_time = StartTime::select_later(filter.start_time, route_start)
                    .unwrap_or(self.start_time);
                let new_route_time = source
                    .route_addition
                    .filter(|addition| addition.revision > self.route_revision)
                    .map(|_| start_time.swarm_time);
                let Some(other) =
                    merged.iter_mut().find(|other| other.source.cells == source.cells)
                else {
                    merged.push(MergedSource {
                        source,
                        is_replayed,
                        has_new_filter,
                        start_time,
                        new_route_time,
                    });
                    continue;
                };
                other.source.event_name.take_if(|name| Some(&*name) != source.event_name.as_ref());
                other.is_replayed |= is_replayed;
                other.has_new_filter |= has_new_filter;
                other.new_route_time = other.new_route_time.into_iter().chain(new_route_time).min();
                if start_time.swarm_time < other.start_time.swarm_time {
                    other.start_time = start_time;
                }
            }
        }
        // Feeds advance independently, so each needs all events of a shared cell to keep their order.
        let event_names =
            Vec::from_iter(merged.iter().map(|other| other.source.event_name.clone()));
        for index in 0..merged.len() {
            let CellSelector::Pattern(pattern) = merged[index].source.cells.clone() else {
                continue;
            };
            for other_index in 0..merged.len() {
                if event_names[index] != event_names[other_index]
                    && may_overlap(&pattern, &merged[other_index].source.cells)
                {
                    merged[index].source.event_name = None;
                    merged[other_index].source.event_name = None;
                }
            }
        }
        merged
    }

    /// A SUBACK is sent once every later event will reach the session. Returns true if one waits
    /// only for the clocks or the record, which is brief, so that events can follow it.
    pub fn send_acknowledgements(&mut self, link: &mut Link) -> bool {
        if let Some(deadline) = self.start_deadline.filter(|&deadline| link.now < deadline) {
            link.request_wake(deadline);
        }
        while self.acknowledgements.is_empty()
            && let Some(&(revision, _)) = self.unsubscribe_acknowledgements.front()
            && link.record.is_committed(revision)
        {
            // The majority of a partition sends commands to the filters in its copy of the record.
            if link.record.is_persistent() && link.session.server.control.node().may_be_isolated() {
                link.request_wake(link.now + ISOLATION_POLL_INTERVAL);
                break;
            } else if let Some((_, packet)) = self.unsubscribe_acknowledgements.pop_front() {
                link.packets.queue_packet(packet);
            }
        }
        if self.acknowledgements.is_empty()
            || self
                .feeds
                .iter()
                .any(|feed| matches!(feed.state, FeedState::New | FeedState::Restarting))
        {
            return false;
        } else if self.is_filter_starting(link.now) {
            return true;
        }
        if !link.record.is_committed(self.revision) && !link.record.is_unavailable(link.now) {
            return true;
        }
        self.unacknowledged_time = None;
        for packet in std::mem::take(&mut self.acknowledgements) {
            link.packets.queue_packet(packet);
        }
        self.send_acknowledgements(link)
    }
}
