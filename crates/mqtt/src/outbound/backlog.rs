//! Turns the events of one batch into deliveries, as far as their queue has capacity.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{
    CellName, ClockReading, DeletedEvent, Event, EventBatch, EventPosition, FencingToken,
    SubscriptionId, SwarmTime,
};
use rmqtt_codec::types::QoS;

use super::Outbound;
use super::delivery::{Delivery, compute_expiry_time};
use super::feed::FeedState;
use super::filter::{
    Filter, TopicMatch, find_route_removal, match_event, resolve_sources, was_routed,
};
use super::queue::{
    create_cancellation_reason, create_expiry_reason, create_invalid_topic_reason,
    create_unconfirmed_reason,
};
use super::subscriptions::Subscriptions;
use super::topics::{TopicKey, build_topic_key};
use crate::connection::Link;
use crate::pattern::is_deliverable_topic;
use crate::payload::convert_outbound_payload;

/// Every read of a connection includes the events that are this much older than the connection.
const MAX_COMMIT_DELAY_MS: u64 = 5000;
/// Up to this many topics, overlapping feeds do not each send an old current value.
const MAX_OLD_VALUE_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// The event continues the feed's stream.
    Stream,
    /// The feed read it from the cell's stored events, at its start or after a gap.
    History,
    CurrentValue,
    /// A stored command that had expired when it was read.
    Expired,
}

pub struct Backlog {
    subscription: SubscriptionId,
    cell: CellName,
    /// In token order.
    events: VecDeque<(Event, Origin)>,
    last_values: BTreeMap<TopicKey, FencingToken>,
    cursor: FencingToken,
    read_time: SwarmTime,
    /// True if its commands have waited for the client or for the record.
    has_waited: bool,
}

impl Backlog {
    pub fn list_events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().map(|(event, _)| event)
    }
}

/// One event of a feed, with its topics.
struct MatchedEvent<'a> {
    feed_index: usize,
    backlog: &'a Backlog,
    event: &'a Event,
    origin: Origin,
    matches: &'a [TopicMatch<'a>],
}

/// A batch that the record refuses must not grow, or it might never fit.
fn can_store_command(link: &Link) -> bool {
    link.record.is_loaded() && !link.record.is_full() && !link.record.is_over_quota()
}

impl Outbound {
    /// Returns the filters, and one for each topic with a queued command of `cell`, because such a
    /// command outlasts an UNSUBSCRIBE.
    pub(super) fn list_command_filters(&self, cell: &CellName) -> Vec<Filter> {
        let mut filters = self.subscriptions.filters.decode();
        filters
            .extend(self.deliveries.list_command_topics(cell).into_iter().map(Filter::from_topic));
        filters
    }

    /// Marks the commands that a current or ended value of `batch` follows. Returns the token of the
    /// last such value of each topic.
    pub(super) fn cancel_commands(
        &mut self,
        link: &mut Link,
        batch: &EventBatch,
    ) -> BTreeMap<TopicKey, FencingToken> {
        self.deliveries.discard_commands_before(link, &batch.cell, batch.cancellation_horizon);
        let current = batch.current_values.iter().flatten().map(|value| (&value.name, value.token));
        let ended = batch.ended_values.iter().map(|value| (&value.name, value.token));
        let mut last_values = BTreeMap::new();
        let mut filters = None;
        for (name, token) in current.chain(ended) {
            let filters = filters.get_or_insert_with(|| self.list_command_filters(&batch.cell));
            for matched in match_event(&self.subscriptions.routes, filters, &batch.cell, name) {
                let key = build_topic_key(&batch.cell, &matched.topic);
                self.deliveries.mark_superseded(key, token);
                last_values.entry(key).and_modify(|last| *last = token.max(*last)).or_insert(token);
            }
        }
        last_values
    }

    /// Deletes a bridge's retained messages on the topics whose values have ended.
    fn clear_ended_values(
        &mut self,
        link: &mut Link,
        batch: &EventBatch,
        last_values: &BTreeMap<TopicKey, FencingToken>,
    ) {
        for value in &batch.ended_values {
            let Subscriptions { routes, filters, .. } = &self.subscriptions;
            for TopicMatch { topic, .. } in
                match_event(routes, &filters.decode(), &batch.cell, &value.name)
            {
                let (key, topics) =
                    (build_topic_key(&batch.cell, &topic), &mut self.deliveries.topics);
                if last_values.get(&key) == Some(&value.token) && is_deliverable_topic(&topic) {
                    topics.end_retained_value(link, key, &topic, value.token);
                }
            }
        }
    }

    /// A feed can start at a time that precedes events which the client has.
    fn has_missed_events(&self, feed_index: usize, batch: &EventBatch) -> bool {
        let Subscriptions { feeds, routes, filters, .. } = &self.subscriptions;
        let (feed, cell, topics) = (&feeds[feed_index], &batch.cell, &self.deliveries.topics);
        let Some(gap) = batch.gap else { return false };
        if !matches!(feed.get_position(), EventPosition::Since(_)) {
            return true;
        } else if self.cursors.has_reached(feed, cell.id(), gap)
            || (!feed.is_catching_up && topics.has_reached(cell.id(), gap))
        {
            return false;
        }
        // An event that was queued without the record does not show that earlier ones were read.
        let has_passed_events = self.get_passing_value(cell.id()).is_some();
        let is_missed = |&DeletedEvent { ref name, token, swarm_time }: &DeletedEvent| {
            match_event(routes, &filters.decode(), cell, name).iter().any(|matched| {
                let key = build_topic_key(cell, &matched.topic);
                let queued_token =
                    topics.get_token(key).filter(|&last| !has_passed_events || last == token);
                let stored_token = self.delivered_events.get(&key).map(|&(token, _)| token);
                matched.start_time.is_none_or(|start| start.swarm_time <= swarm_time)
                    && queued_token.max(stored_token) < Some(token)
                    && !self.cursors.contains_command(key, name, token)
            })
        };
        batch.deleted_events.is_empty() || batch.deleted_events.iter().any(is_missed)
    }

    pub(super) fn handle_batch(&mut self, link: &mut Link, feed_index: usize, batch: EventBatch) {
        self.has_unstored_deletion |=
            batch.current_values.is_none() && !batch.ended_values.is_empty();
        let last_values = self.cancel_commands(link, &batch);
        if self.deliveries.is_bridge(link) && link.session.credential.covers_cell(&batch.cell) {
            self.clear_ended_values(link, &batch, &last_values);
        }
        let gap = batch.gap.filter(|_| self.has_missed_events(feed_index, &batch));
        let EventBatch { cell, events, current_values, expired_commands, cursor, .. } = batch;
        let feed = &mut self.subscriptions.feeds[feed_index];
        if !link.session.credential.covers_cell(&cell) {
            return;
        } else if feed.state == FeedState::New && events.is_empty() {
            feed.advance_position(cursor);
        }
        if let Some(gap) = gap {
            self.deliveries.report_dropped_events(link, &cell, gap);
        }
        let origin = if current_values.is_some() { Origin::History } else { Origin::Stream };
        let values = current_values.into_iter().flatten();
        let values = values.map(|value| (value, Origin::CurrentValue));
        let mut events =
            Vec::from_iter(values.chain(events.into_iter().map(|event| (event, origin))));
        events.extend(expired_commands.into_iter().map(|command| (command, Origin::Expired)));
        events.sort_by_key(|(event, _)| event.token);
        events.dedup_by_key(|(event, _)| event.token);
        let has_waited = feed.is_catching_up && origin == Origin::History;
        let (subscription, events) = (feed.subscription, events.into());
        let read_time = link.session.server.get_swarm_time();
        let backlog =
            Backlog { subscription, cell, events, last_values, cursor, read_time, has_waited };
        self.backlog = Some(backlog.into());
    }

    /// Converts the first event of `backlog`. Returns false if that must wait.
    pub(super) fn advance_backlog(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        mut backlog: Box<Backlog>,
    ) -> bool {
        // A feed that has restarted reads these events again.
        let Some(feed_index) = self.subscriptions.find_feed_index(backlog.subscription) else {
            self.passing_state = None;
            return true;
        };
        if !self.subscriptions.feeds[feed_index].is_behind {
            self.subscriptions.read_time = self.subscriptions.read_time.max(backlog.read_time);
        }
        let Some(&(ref event, origin)) = backlog.events.front() else {
            let feed = &mut self.subscriptions.feeds[feed_index];
            feed.finish_batch(backlog.cursor);
            if !feed.is_pattern && !feed.is_behind && link.record.is_loaded() {
                self.passing_values.remove(&(backlog.cell.id(), feed.subscription.selector_id()));
            }
            return true;
        };
        let (routes, cell) = (self.subscriptions.routes.clone(), &backlog.cell);
        let matches =
            &match_event(&routes, &self.subscriptions.filters.decode(), cell, &event.name);
        let input = MatchedEvent { feed_index, backlog: &backlog, event, origin, matches };
        // A pattern can start after commands that the feed of this cell has not read.
        let feeds = &self.subscriptions.feeds;
        let is_left_to_cell_feed = feeds[feed_index].is_pattern
            && feeds.iter().any(|feed| feed.will_read_event(cell.id(), event));
        let is_converted = match event.is_retained {
            _ if is_left_to_cell_feed => {
                let token = self.subscriptions.delegated_tokens.entry(cell.id()).or_default();
                *token = event.token.max(*token);
                true
            }
            true => self.convert_value(context, link, &input),
            false => self.convert_command(link, &input),
        };
        backlog.has_waited |= !is_converted;
        self.passing_state.take_if(|_| is_converted);
        backlog.events.pop_front_if(|_| is_converted);
        self.backlog = Some(backlog);
        is_converted
    }

    /// Queues the current values of `batch` that precede a command of an earlier connection.
    pub(super) fn queue_earlier_values(
        &mut self,
        link: &mut Link,
        batch: &EventBatch,
        last_values: &BTreeMap<TopicKey, FencingToken>,
    ) {
        let (routes, cell) = (self.subscriptions.routes.clone(), &batch.cell);
        for value in batch.current_values.iter().flatten() {
            if self.deliveries.find_later_loaded_command(cell.id(), value.token).is_none() {
                return;
            }
            let filters = self.subscriptions.filters.decode();
            for matched in match_event(&routes, &filters, cell, &value.name) {
                let (key, topics) =
                    (build_topic_key(cell, &matched.topic), &mut self.deliveries.topics);
                if last_values.get(&key) == Some(&value.token)
                    && matched.replay_number > 0
                    && topics.get_token(key) < Some(value.token)
                {
                    topics.raise_token(key, value);
                    topics.record_replay(key, matched.replay_number);
                    let input = (cell, value, Origin::CurrentValue);
                    self.push_delivery(link, input, &matched, Duration::ZERO);
                }
            }
        }
    }

    fn is_value_due(&self, link: &Link, input: &MatchedEvent, matched: &TopicMatch) -> bool {
        let &MatchedEvent { feed_index, backlog, event, origin, .. } = input;
        let (feed, topics) = (&self.subscriptions.feeds[feed_index], &self.deliveries.topics);
        let key = build_topic_key(&backlog.cell, &matched.topic);
        // Routes can give several names one topic, whose current value is the last of theirs.
        let is_current =
            origin == Origin::CurrentValue && backlog.last_values.get(&key) == Some(&event.token);
        let is_replay = is_current
            && matched.replay_number >= feed.min_replay_number
            && matched.replay_number > topics.get_replay_number(key);
        let is_missed = origin != Origin::Stream
            && event.swarm_time <= self.subscriptions.start_time.swarm_time;
        let precedes_filter =
            || matched.starts_after(event, &link.session.server.control.node().read_clock());
        match (topics.get_token(key), origin) {
            (_, Origin::History) if precedes_filter() => false,
            // An earlier connection may have sent a newer value.
            _ if feed.is_catching_up && is_missed && !is_current => false,
            (Some(token), _) => {
                let may_be_unrouted =
                    topics.get_event_time(key) <= self.subscriptions.route_removal_time;
                token < event.token || (is_replay && (token == event.token || may_be_unrouted))
            }
            (None, Origin::Stream) => true,
            (None, _) => {
                // A restore brings current values that are older than the filter.
                let is_requested = is_current && !feed.is_pattern && matched.replay_number > 0;
                is_replay || (feed.is_after_position(event) && (is_requested || !precedes_filter()))
            }
        }
    }

    fn convert_value(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        input: &MatchedEvent,
    ) -> bool {
        let &MatchedEvent { feed_index, backlog, event, origin, matches } = input;
        if !self.deliveries.has_capacity(link, event) {
            return false;
        }
        let (cell, start_time) = (backlog.cell.id(), self.subscriptions.start_time.swarm_time);
        let passes_commands = !link.record.is_loaded()
            || self.subscriptions.has_stale_routes()
            || self.skipped_cells.contains(&(backlog.subscription, cell));
        if passes_commands && matches.iter().any(|matched| self.is_value_due(link, input, matched))
        {
            match self.poll_passing(context, link, &backlog.cell, event) {
                Poll::Pending => return false,
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(deadline)) => {
                    self.subscriptions.feeds[feed_index].is_behind = true;
                    self.skipped_cells.insert((backlog.subscription, cell));
                    let time = self.restart_times.entry(backlog.subscription).or_insert(deadline);
                    *time = deadline.min(*time);
                    link.request_wake(deadline);
                    return true;
                }
            }
        }
        for matched in matches {
            let key = build_topic_key(&backlog.cell, &matched.topic);
            self.deliveries.mark_superseded(key, event.token);
            if !self.is_value_due(link, input, matched) {
                continue;
            }
            let (feeds, topics) = (&self.subscriptions.feeds, &mut self.deliveries.topics);
            // No feed can bring an earlier event than an old value, and a site has very many. Another
            // feed can only repeat it. The exception is a route that is added again.
            if !feeds[feed_index].is_pattern
                || event.swarm_time + MAX_COMMIT_DELAY_MS >= start_time
                || (self.has_route_gap && feeds[feed_index].is_after_position(event))
                || (feeds.len() > 1 && topics.count_tokens() < MAX_OLD_VALUE_COUNT)
            {
                topics.raise_token(key, event);
            }
            if origin == Origin::CurrentValue {
                topics.record_replay(key, matched.replay_number);
            }
            if passes_commands {
                let key = (cell, backlog.subscription.selector_id());
                let token = self.passing_values.entry(key).or_default();
                *token = event.token.max(*token);
            }
            self.push_delivery(link, (&backlog.cell, event, origin), matched, Duration::ZERO);
        }
        self.bypassing_value.take_if(|(other, token)| *other == cell && *token <= event.token);
        let feed = &mut self.subscriptions.feeds[feed_index];
        if feed.is_after_position(event) {
            feed.advance_position(event.token);
        }
        true
    }

    /// True if `command` has lost its route and got one again, and a later event of its cell or topic
    /// may have been sent in between.
    pub(super) fn was_passed_while_unrouted(
        &self,
        (cell, command): (&CellName, &Event),
        matched: &TopicMatch,
        clock: &ClockReading,
    ) -> bool {
        if !matched.starts_after(command, clock) {
            return false;
        }
        let Subscriptions { routes, filters, .. } = &self.subscriptions;
        let removal =
            find_route_removal(routes, &filters.decode(), (cell, command), &matched.topic, clock);
        let Some((removal, addition)) = removal.zip(matched.route.addition) else { return false };
        let ((cell, topic_hash), topics) =
            (build_topic_key(cell, &matched.topic), &self.deliveries.topics);
        let is_later_on_topic = |(key, (_, time)): (TopicKey, _)| {
            key.0 != cell && key.1 == topic_hash && command.swarm_time < time
        };
        // The record does not show which values an earlier connection has sent.
        (removal.revision..addition.revision).contains(&self.previous_route_revision)
            || topics.get_last_token(cell) > Some(command.token)
            || (self.has_route_gap && topics.list_tokens().any(is_later_on_topic))
    }

    /// True if a filter that selects `cell` by name gives `event` the topic `topic`.
    fn has_cell_filter(
        &self,
        link: &Link,
        (cell, event): (&CellName, &Event),
        topic: &str,
    ) -> bool {
        let Subscriptions { routes, filters, .. } = &self.subscriptions;
        filters.decode().into_iter().any(|filter| {
            let sources = resolve_sources(routes, &link.session.credential, &filter.text);
            sources.iter().flatten().any(|source| source.cells.compute_id() == cell.id())
                && match_event(routes, &[filter], cell, &event.name)
                    .iter()
                    .any(|matched| matched.topic == topic)
        })
    }

    fn convert_command(&mut self, link: &mut Link, input: &MatchedEvent) -> bool {
        let &MatchedEvent { feed_index, backlog: Backlog { cell, .. }, event, origin, matches } =
            input;
        let is_tracked = link.record.is_persistent()
            && matches.iter().any(|matched| matched.qos != QoS::AtMostOnce);
        let skipped_key = (input.backlog.subscription, cell.id());
        let has_capacity = self.deliveries.has_capacity(link, event);
        self.deliveries.is_exhausted |= !has_capacity && self.deliveries.is_stalled(link.now);
        let is_blocked = !has_capacity
            || self.deliveries.is_cell_stalled(cell.id(), link.now)
            || (is_tracked && !can_store_command(link) && !self.deliveries.is_record_bypassed);
        if self.subscriptions.has_stale_routes()
            || self.skipped_cells.contains(&skipped_key)
            || (is_blocked && !matches.is_empty())
        {
            let is_skipped = self.skipped_cells.contains(&skipped_key)
                || self.are_commands_stalled(link, Some(cell.id()));
            if is_skipped {
                self.subscriptions.feeds[feed_index].is_behind = true;
                self.skipped_cells.insert(skipped_key);
                if let Some(next_command) = self.next_commands.get_mut(&cell.id()) {
                    *next_command = event.token.min(*next_command);
                }
            }
            return is_skipped;
        }
        let clock = link.session.server.control.node().read_clock();
        let age_ms = clock.swarm_time.saturating_sub(event.swarm_time);
        let age =
            if input.backlog.has_waited { Duration::MAX } else { Duration::from_millis(age_ms) };
        let passing_key = (cell.id(), input.backlog.subscription.selector_id());
        let is_passed = self.passing_values.get(&passing_key) > Some(&event.token);
        // A feed of one cell restarts for each new filter of its own, so its pushes follow those starts.
        let is_cell_push =
            origin == Origin::Stream && !self.subscriptions.feeds[feed_index].is_pattern;
        for matched in matches {
            let key = build_topic_key(cell, &matched.topic);
            let last_token = self.deliveries.topics.get_token(key);
            let Subscriptions { routes, filters, .. } = &self.subscriptions;
            if last_token == Some(event.token)
                || self.is_command_resolved(key, event.token)
                || self.cursors.contains_command(key, &event.name, event.token)
                || (matched.starts_after(event, &clock)
                    && !(is_cell_push && self.has_cell_filter(link, (cell, event), &matched.topic))
                    && !was_routed(
                        routes,
                        &filters.decode(),
                        (cell, event),
                        &matched.topic,
                        &clock,
                    ))
            {
                continue;
            }
            let is_uncertain = Some(event.swarm_time) <= self.cursors.uncertain_time;
            if origin == Origin::Expired {
                link.session.record_skipped_delivery(&matched.topic, &create_expiry_reason());
            } else if last_token > Some(event.token)
                && (!is_passed || input.backlog.last_values.get(&key) > Some(&event.token))
            {
                link.session.record_skipped_delivery(&matched.topic, &create_cancellation_reason());
            } else if is_uncertain && matched.qos == QoS::ExactlyOnce {
                link.session.record_skipped_delivery(&matched.topic, &create_unconfirmed_reason());
            } else if is_passed || self.was_passed_while_unrouted((cell, event), matched, &clock) {
                self.deliveries.report_passed_command(link, key, event.token, &matched.topic);
            } else {
                self.deliveries.topics.raise_token(key, event);
                self.push_delivery(link, (cell, event, origin), matched, age);
            }
        }
        self.subscriptions.feeds[feed_index].advance_position(event.token);
        let feeds = &self.subscriptions.feeds;
        if is_tracked {
            self.subscriptions.store_position(&feeds[feed_index], &mut link.record);
        }
        if feeds.iter().any(|feed| feed.is_pattern) && !matches.is_empty() {
            let record = is_tracked.then_some(&mut link.record);
            self.cursors.advance_cursor(&feeds[feed_index], cell.id(), event, record);
        }
        true
    }

    pub(super) fn push_delivery(
        &mut self,
        link: &mut Link,
        (cell, event, origin): (&CellName, &Event, Origin),
        matched: &TopicMatch,
        age: Duration,
    ) {
        let convert_payload = |payload: &Bytes| {
            let result = if !is_deliverable_topic(&matched.topic) {
                Err(create_invalid_topic_reason())
            } else if matched.route.name.is_none() {
                Ok(payload.clone())
            } else {
                convert_outbound_payload(&matched.route.definition, payload)
            };
            let report_drop =
                |reason: &_| link.session.record_skipped_delivery(&matched.topic, reason);
            result.inspect_err(report_drop).ok()
        };
        let Some(payload) = convert_payload(&event.payload) else {
            if self.deliveries.is_bridge(link) && is_deliverable_topic(&matched.topic) {
                let key = build_topic_key(cell, &matched.topic);
                self.deliveries.topics.end_earlier_values(link, key, &matched.topic, event);
            }
            return;
        };
        let fallback = event.fallback.as_ref().and_then(convert_payload);
        let delivery = Delivery {
            cell: cell.clone(),
            topic: matched.topic.clone(),
            event: Event { payload, fallback, ..event.clone() },
            qos: matched.qos,
            expiry_time: compute_expiry_time(link, event),
            has_retain_flag: origin == Origin::CurrentValue || matched.retains_as_published,
            retains_as_published: matched.retains_as_published,
            follows_gap: false,
        };
        self.deliveries.push_delivery(link, delivery, age);
    }
}
