//! Turns the events of one batch into deliveries, as far as their queue has capacity.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellName, Event, EventBatch, FencingToken, SubscriptionId};
use rmqtt_codec::types::QoS;

use super::Outbound;
use super::delivery::{Delivery, compute_expiry_time};
use super::feed::FeedState;
use super::filter::{TopicMatch, match_event};
use super::queue::{create_cancellation_reason, create_unconfirmed_reason};
use super::topics::{TopicKey, build_topic_key};
use crate::connection::Link;
use crate::drops::DropReason;
use crate::pattern::is_valid_topic;
use crate::payload::convert_outbound_payload;
use crate::session_store::EntryKey;

/// Every read of a connection includes the events that are this much older than the connection.
const MAX_COMMIT_DELAY_MS: u64 = 5000;

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The event continues the feed's stream.
    Stream,
    /// The feed read it from the cell's stored events, at its start or after a gap.
    History,
    CurrentValue,
}

pub struct Backlog {
    subscription: SubscriptionId,
    cell: CellName,
    /// In token order.
    events: VecDeque<(Event, Origin)>,
    last_values: BTreeMap<TopicKey, FencingToken>,
    cursor: FencingToken,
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

impl Outbound {
    /// Marks the commands that a current or ended value of `batch` follows. Returns the token of the
    /// last such value of each topic.
    pub(super) fn cancel_commands(
        &mut self,
        batch: &EventBatch,
    ) -> BTreeMap<TopicKey, FencingToken> {
        let current = batch.current_values.iter().flatten().map(|value| (&value.name, value.token));
        let ended = batch.ended_values.iter().map(|value| (&value.name, value.token));
        let mut last_values = BTreeMap::new();
        for (name, token) in current.chain(ended) {
            let filters = self.subscriptions.filters.decode();
            for matched in match_event(&self.subscriptions.routes, &filters, &batch.cell, name) {
                let key = build_topic_key(&batch.cell, &matched.topic);
                self.deliveries.mark_superseded(key, token);
                last_values.entry(key).and_modify(|last| *last = token.max(*last)).or_insert(token);
            }
        }
        last_values
    }

    pub(super) fn handle_batch(&mut self, link: &mut Link, feed_index: usize, batch: EventBatch) {
        let last_values = self.cancel_commands(&batch);
        let EventBatch { cell, events, current_values, gap, cursor, .. } = batch;
        let feed = &mut self.subscriptions.feeds[feed_index];
        if !link.session.credential.covers_cell(&cell) {
            return;
        } else if feed.state == FeedState::New && events.is_empty() {
            feed.advance_position(cursor);
        }
        // A cross-cell feed resumes from a time, which precedes events that the client has.
        let has_passed = |token| {
            self.cursors.has_reached(feed, cell.id(), token)
                || (!feed.is_catching_up && self.deliveries.topics.has_reached(cell.id(), token))
        };
        if gap.is_some_and(|token| !feed.is_pattern || !has_passed(token)) {
            link.session.server.metrics.event_gaps.inc();
            let message = "the cell no longer stores events that the client has missed";
            let reason = DropReason::new("event_gap", message);
            link.session.record_skipped_delivery(&format!("cells/{cell}/events/#"), &reason);
            link.record.put_entry(EntryKey::Gap, &true);
            self.deliveries.has_gap = true;
        }
        let origin = if current_values.is_some() { Origin::History } else { Origin::Stream };
        let values = current_values.into_iter().flatten();
        let values = values.map(|value| (value, Origin::CurrentValue));
        let mut events =
            Vec::from_iter(values.chain(events.into_iter().map(|event| (event, origin))));
        events.sort_by_key(|(event, _)| event.token);
        events.dedup_by_key(|(event, _)| event.token);
        let has_waited = feed.is_catching_up && origin == Origin::History;
        let (subscription, events) = (feed.subscription, events.into());
        self.backlog =
            Some(Backlog { subscription, cell, events, last_values, cursor, has_waited }.into());
    }

    /// Converts the first event of `backlog`. Returns false if that must wait.
    pub(super) fn advance_backlog(&mut self, link: &mut Link, mut backlog: Box<Backlog>) -> bool {
        // A feed that has restarted reads these events again.
        let Some(feed_index) = self.subscriptions.find_feed_index(backlog.subscription) else {
            return true;
        };
        let Some(&(ref event, origin)) = backlog.events.front() else {
            self.subscriptions.feeds[feed_index].finish_batch(backlog.cursor);
            return true;
        };
        let (routes, cell) = (self.subscriptions.routes.clone(), &backlog.cell);
        let matches =
            &match_event(&routes, &self.subscriptions.filters.decode(), cell, &event.name);
        let input = MatchedEvent { feed_index, backlog: &backlog, event, origin, matches };
        let is_converted = match event.is_retained {
            true => self.convert_value(link, &input),
            false => self.convert_command(link, &input),
        };
        backlog.has_waited |= !is_converted;
        backlog.events.pop_front_if(|_| is_converted);
        self.backlog = Some(backlog);
        is_converted
    }

    fn convert_value(&mut self, link: &mut Link, input: &MatchedEvent) -> bool {
        let &MatchedEvent { feed_index, backlog, event, origin, matches } = input;
        if !self.deliveries.has_capacity(link, event) {
            return false;
        }
        for matched in matches {
            let feed = &self.subscriptions.feeds[feed_index];
            let key = build_topic_key(&backlog.cell, &matched.topic);
            self.deliveries.mark_superseded(key, event.token);
            let last_token = self.deliveries.topics.get_token(key);
            // Routes can give several names one topic, whose current value is the last of theirs.
            let is_current = origin == Origin::CurrentValue
                && backlog.last_values.get(&key) == Some(&event.token);
            let is_replay = is_current && matched.replay_number >= feed.min_replay_number;
            let is_due = match (last_token, origin) {
                // An earlier connection may have sent a newer value.
                _ if feed.is_catching_up && origin != Origin::Stream && !is_current => false,
                (Some(token), _) => token < event.token || (token == event.token && is_replay),
                (None, Origin::Stream) => true,
                (None, _) => {
                    is_replay
                        || (feed.is_after_position(event) && event.swarm_time >= matched.start_time)
                }
            };
            if is_due {
                // No feed can bring an earlier event than an old value, and a site has very many.
                if !feed.is_pattern
                    || event.swarm_time + MAX_COMMIT_DELAY_MS >= self.subscriptions.start_time
                {
                    self.deliveries.topics.raise_token(key, event);
                }
                self.push_delivery(link, input, matched, Duration::ZERO);
            }
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        if feed.is_after_position(event) {
            feed.advance_position(event.token);
        }
        true
    }

    fn convert_command(&mut self, link: &mut Link, input: &MatchedEvent) -> bool {
        let &MatchedEvent { feed_index, backlog: Backlog { cell, .. }, event, origin, matches } =
            input;
        let is_tracked = link.record.is_persistent()
            && matches.iter().any(|matched| matched.qos != QoS::AtMostOnce);
        let is_blocked = !self.deliveries.has_capacity(link, event)
            || (is_tracked && (link.record.is_full() || link.record.is_unavailable(link.now)));
        let is_stalled = is_blocked && self.are_commands_stalled(link);
        let has_pattern = self.subscriptions.feeds.iter().any(|feed| feed.is_pattern);
        let feed = &mut self.subscriptions.feeds[feed_index];
        feed.is_behind |= is_stalled;
        if is_blocked || feed.is_behind {
            return feed.is_behind;
        }
        let age_ms = link.session.server.get_swarm_time().saturating_sub(event.swarm_time);
        let age =
            if input.backlog.has_waited { Duration::MAX } else { Duration::from_millis(age_ms) };
        for matched in matches {
            let key = build_topic_key(cell, &matched.topic);
            let last_token = self.deliveries.topics.get_token(key);
            if (origin == Origin::History && event.swarm_time < matched.start_time)
                || last_token == Some(event.token)
                || self.cursors.contains_command(key, event)
            {
                continue;
            }
            let is_uncertain = Some(event.swarm_time) <= self.cursors.uncertain_time;
            if last_token > Some(event.token) {
                link.session.record_skipped_delivery(&matched.topic, &create_cancellation_reason());
            } else if is_uncertain && matched.qos == QoS::ExactlyOnce {
                link.session.record_skipped_delivery(&matched.topic, &create_unconfirmed_reason());
            } else {
                self.deliveries.topics.raise_token(key, event);
                self.push_delivery(link, input, matched, age);
            }
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        feed.advance_position(event.token);
        if is_tracked {
            feed.store_position(&mut link.record);
        }
        if has_pattern && !matches.is_empty() {
            let record = is_tracked.then_some(&mut link.record);
            self.cursors.advance_cursor(feed, cell.id(), event, record);
        }
        true
    }

    fn push_delivery(
        &mut self,
        link: &mut Link,
        input: &MatchedEvent,
        matched: &TopicMatch,
        age: Duration,
    ) {
        let convert_payload = |payload: &Bytes| {
            let result = if !is_valid_topic(&matched.topic) {
                Err(DropReason::new("invalid_topic", "the name of the cell contains '+' or '#'"))
            } else if matched.route.name.is_none() {
                Ok(payload.clone())
            } else {
                convert_outbound_payload(&matched.route.definition, payload)
            };
            let report_drop =
                |reason: &_| link.session.record_skipped_delivery(&matched.topic, reason);
            result.inspect_err(report_drop).ok()
        };
        let Some(payload) = convert_payload(&input.event.payload) else { return };
        let fallback = input.event.fallback.as_ref().and_then(convert_payload);
        let delivery = Delivery {
            cell: input.backlog.cell.clone(),
            topic: matched.topic.clone(),
            event: Event { payload, fallback, ..input.event.clone() },
            qos: matched.qos,
            expiry_time: compute_expiry_time(link, input.event),
            has_retain_flag: input.origin == Origin::CurrentValue || matched.retains_as_published,
            follows_gap: false,
        };
        self.deliveries.push_delivery(link, delivery, age);
    }
}
