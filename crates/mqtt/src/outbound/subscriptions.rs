//! The topic filters of one connection, the feeds that serve them, and their SUBACK packets.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cellswarm_node::{Subscriber, is_under_memory_pressure};
use cellswarm_types::{
    CalendarStart, CellId, CellSelector, EventPosition, SubscriptionId, SwarmTime,
};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{
    Packet, RetainHandling, Subscribe, SubscribeAck, SubscribeAckReason, SubscriptionOptions,
    Unsubscribe, UnsubscribeAck, UnsubscribeAckReason,
};

use super::feed::{Feed, FeedState, hash_event_name};
use super::filter::{Filter, FilterOptions, Source, resolve_sources};
use super::filter_list::FilterList;
use crate::connection::Link;
use crate::drops::DropReason;
use crate::pattern::is_valid_filter;
use crate::route_table::RouteTable;
use crate::session::Session;
use crate::session_store::{EntryKey, Revision};

const MAX_FILTER_COUNT: usize = 128;
/// The limit for new filters while the node is short of memory.
const MAX_FILTER_COUNT_UNDER_PRESSURE: usize = 4;
const MAX_PENDING_ACKNOWLEDGEMENTS: usize = 2 * MAX_FILTER_COUNT;

/// After a change of filters or routes, [`Self::update_feeds`] must precede the next event.
pub struct Subscriptions {
    pub subscriber: Subscriber,
    pub routes: Arc<RouteTable>,
    pub filters: FilterList,
    pub feeds: Vec<Feed>,
    /// Of the cross-cell feeds, by hash of the source.
    pub calendar_starts: BTreeMap<CellId, CalendarStart>,
    /// No feed of this connection started earlier.
    pub start_time: SwarmTime,
    /// Counts the calls of `update_feeds`, from 1.
    change_number: u32,
    has_changes: bool,
    /// The positions of a resumed session, until its feeds exist.
    pub stored_positions: BTreeMap<CellId, EventPosition>,
    /// SUBACK and UNSUBACK packets, which wait for new feeds to start and for `revision`.
    acknowledgements: VecDeque<Packet>,
    pub revision: Revision,
}

impl Subscriptions {
    pub fn new(session: &Session) -> Self {
        Self {
            subscriber: session.server.control.node().create_subscriber(),
            routes: session.server.get_routes(),
            filters: FilterList::default(),
            feeds: Vec::new(),
            calendar_starts: BTreeMap::new(),
            start_time: session.server.get_swarm_time(),
            change_number: 1,
            has_changes: false,
            stored_positions: BTreeMap::new(),
            acknowledgements: VecDeque::new(),
            revision: Revision::default(),
        }
    }

    /// True if the connection must read no further SUBSCRIBE or UNSUBSCRIBE now.
    pub fn is_full(&self) -> bool {
        self.acknowledgements.len() >= MAX_PENDING_ACKNOWLEDGEMENTS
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
        let add_filter = |(text, options): &(_, SubscriptionOptions)| {
            let text: &str = AsRef::as_ref(text);
            self.add_filter(link, &mut filters, text, *options).unwrap_or_else(|refusal| {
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
        self.acknowledgements.push_back(
            UnsubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status }
                .into(),
        );
    }

    fn add_filter(
        &mut self,
        link: &mut Link,
        filters: &mut Vec<Filter>,
        text: &str,
        requested: SubscriptionOptions,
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
        let sources = resolve_sources(&self.routes, &link.session.credential, text)?;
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
        let has_position = |source: &Source| {
            let id = source.cells.compute_id();
            self.stored_positions.contains_key(&id)
                || self.feeds.iter().any(|feed| feed.subscription.selector_id() == id)
        };
        let start_time = match &previous {
            Some(filter) => filter.start_time,
            None if !link.record.is_loaded() => self.get_resumed_start_time(options),
            None if sources.iter().any(has_position) => link.session.server.get_swarm_time(),
            None => 0,
        };
        if previous.is_none_or(|filter| filter.is_provisional || filter.options != options) {
            self.revision = link.record.put_entry(EntryKey::Filter(text.into()), &options);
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
            self.revision = link.record.delete_entry(EntryKey::Filter(text.into()));
        }
        self.has_changes |= was_present;
        if was_present {
            UnsubscribeAckReason::Success
        } else {
            UnsubscribeAckReason::NoSubscriptionExisted
        }
    }

    /// A session queues no commands at QoS 0.
    fn get_resumed_start_time(&self, options: FilterOptions) -> SwarmTime {
        if options.qos == QoS::AtMostOnce { self.start_time } else { 0 }
    }

    /// Replaces the provisional filters with `stored`. A resumed session gets all current values,
    /// because the record does not tell which of them the client has.
    pub fn load_filters(&mut self, stored: Vec<(String, FilterOptions)>, is_provisional: bool) {
        let (provisional, mut filters): (Vec<_>, Vec<_>) =
            self.filters.decode().into_iter().partition(|filter| filter.is_provisional);
        for (text, options) in stored {
            let previous = provisional.iter().find(|filter| *filter.text == text);
            filters.push(Filter {
                text: text.into(),
                options,
                replay_number: previous.map_or(self.change_number, |filter| filter.replay_number),
                start_time: self.get_resumed_start_time(options),
                is_provisional,
            });
        }
        (self.filters, self.has_changes) = (FilterList::encode(&filters), true);
    }

    /// Adopts the current routes. A filter that a new route serves gets its current values.
    pub fn refresh_routes(&mut self, session: &Session) {
        let previous = std::mem::replace(&mut self.routes, session.server.get_routes());
        if previous.list_event_routes().eq(self.routes.list_event_routes()) {
            return;
        }
        let mut filters = self.filters.decode();
        for filter in &mut filters {
            if self
                .routes
                .match_filter(&filter.text)
                .any(|(route, _)| previous.list_event_routes().all(|other| other != route))
            {
                filter.replay_number = self.change_number;
            }
        }
        (self.filters, self.has_changes) = (FilterList::encode(&filters), true);
    }

    /// Starts, restarts and stops feeds to match the filters.
    pub fn update_feeds(&mut self, link: &mut Link, accepts_commands: bool) {
        let may_catch_up = |feed: &Feed| feed.is_behind && accepts_commands;
        if !std::mem::take(&mut self.has_changes) && !self.feeds.iter().any(may_catch_up) {
            return;
        }
        let sources = self.merge_sources(&link.session);
        let previous_feeds = std::mem::replace(&mut self.feeds, Vec::with_capacity(sources.len()));
        for (source, is_replayed) in sources {
            let id = source.cells.compute_id();
            let calendar_start = self.record_calendar_start(link, &source.cells);
            let stored_position = self.stored_positions.remove(&id);
            let previous = previous_feeds.iter().find(|feed| feed.subscription.selector_id() == id);
            let is_unchanged = |feed: &&Feed| {
                feed.event_name_hash == source.event_name.as_deref().map(hash_event_name)
                    && !(is_replayed || may_catch_up(feed) || stored_position.is_some())
            };
            if let Some(feed) = previous.filter(is_unchanged) {
                self.feeds.push(*feed);
                continue;
            }
            let started = previous.filter(|feed| feed.state != FeedState::New || feed.is_behind);
            let position = stored_position.or(started.map(Feed::get_position));
            let time = link.session.server.get_swarm_time();
            let mut feed =
                Feed::start(&mut self.subscriber, &source, position, time, calendar_start);
            let min_replay_number = previous.map_or(u32::MAX, |feed| feed.min_replay_number);
            feed.min_replay_number = min_replay_number.min(self.change_number);
            if let Some(started) =
                started.filter(|feed| !feed.is_behind && stored_position.is_none())
            {
                feed.is_catching_up = started.is_catching_up;
                if matches!(started.state, FeedState::Running | FeedState::Restarting) {
                    feed.state = FeedState::Restarting;
                }
            }
            self.feeds.push(feed);
        }
        let mut unused_ids = Vec::from_iter(std::mem::take(&mut self.stored_positions).into_keys());
        for Feed { subscription, .. } in previous_feeds {
            if self.find_feed_index(subscription).is_none() {
                self.subscriber.unsubscribe(subscription);
                unused_ids.push(subscription.selector_id());
            }
        }
        unused_ids
            .retain(|&id| self.feeds.iter().all(|feed| feed.subscription.selector_id() != id));
        for id in unused_ids {
            self.calendar_starts.remove(&id);
            link.record.delete_entry(EntryKey::CalendarStart(id));
            self.revision = link.record.delete_entry(EntryKey::Position(id.0));
        }
        self.change_number = self.change_number.saturating_add(1);
    }

    /// Returns when the session first subscribed to `cells`, if they are a pattern.
    fn record_calendar_start(
        &mut self,
        link: &mut Link,
        cells: &CellSelector,
    ) -> Option<CalendarStart> {
        let CellSelector::Pattern(_) = cells else { return None };
        Some(*self.calendar_starts.entry(cells.compute_id()).or_insert_with_key(|&id| {
            let start = CalendarStart::new(&link.session.server.control.node().read_clock());
            // A record that is not loaded may hold an earlier start, which then replaces this one.
            if link.record.is_loaded() {
                link.record.put_entry(EntryKey::CalendarStart(id), &start);
            }
            start
        }))
    }

    /// Returns one source for each cell or pattern, and whether a filter wants its current values.
    fn merge_sources(&self, session: &Session) -> Vec<(Source, bool)> {
        let mut merged: Vec<(Source, bool)> = Vec::new();
        for filter in self.filters.decode() {
            let is_replayed = filter.replay_number == self.change_number;
            for source in
                resolve_sources(&self.routes, &session.credential, &filter.text).unwrap_or_default()
            {
                match merged.iter_mut().find(|(other, _)| other.cells == source.cells) {
                    None => merged.push((source, is_replayed)),
                    Some((other, is_other_replayed)) => {
                        other.event_name.take_if(|name| Some(&*name) != source.event_name.as_ref());
                        *is_other_replayed |= is_replayed;
                    }
                }
            }
        }
        merged
    }

    /// A SUBACK is sent once every later event will reach the session. Returns true if one waits
    /// only for the record, which is brief, so that events can follow it.
    pub fn send_acknowledgements(&mut self, link: &mut Link) -> bool {
        if self.acknowledgements.is_empty()
            || self
                .feeds
                .iter()
                .any(|feed| matches!(feed.state, FeedState::New | FeedState::Restarting))
        {
            return false;
        } else if !link.record.is_committed(self.revision) && !link.record.is_unavailable(link.now)
        {
            return true;
        }
        for packet in std::mem::take(&mut self.acknowledgements) {
            link.packets.queue_packet(packet);
        }
        false
    }
}
