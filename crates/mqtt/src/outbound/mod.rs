//! Turns the events of a connection's feeds into deliveries.
//!
//! # Invariants
//!
//! On each topic, the fencing tokens of one cell never decrease. A current value depends on no cell
//! but its own: only the one-shot events and the QoS 2 deliveries of a persistent session are
//! written to the session's record, and current values pass them while that is unavailable.

mod abandoned_ids;
mod cursors;
mod deliveries;
mod feed;
mod filter;
mod filter_list;
mod pending_values;
mod subscriptions;

use std::collections::BTreeSet;
use std::task::{Context, Poll};

use bytes::Bytes;
use cellswarm_control::Reservation;
use cellswarm_node::NodeHandle;
use cellswarm_types::{
    CellError, CellName, CellSelector, Event, EventPosition, SwarmTime, Update, UpdateKind,
};
use cursors::Cursors;
use deliveries::{Delivery, DeliveryQueue, StoredDelivery};
use feed::{Backlog, FeedState, subscribe_source};
pub use filter::FilterOptions;
use filter::{Filter, Source, TopicMatch, match_event};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pending_values::PendingValues;
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::DisconnectReasonCode;
use subscriptions::Subscriptions;
use tokio::time::Instant;

use crate::connection::Link;
use crate::drops::DropReason;
use crate::pattern::is_valid_topic;
use crate::payload::convert_outbound_payload;
use crate::session_store::{EntryKey, decode_value};
use crate::wire::CloseReason;

/// A backlog this short needs none of the budget, so slow readers cannot block its events.
const UNRESERVED_BYTES: usize = 16 << 10;
/// Lets the node's other tasks run during a burst.
const MAX_STEPS_PER_POLL: usize = 128;
/// How far the stored position of a cross-cell feed may lag, which a resumption then reads again.
const POSITION_WRITE_INTERVAL_MS: u64 = 60_000;

type CurrentValues = Result<(CellName, Vec<Event>), CellError>;

pub struct Outbound {
    pub subscriptions: Subscriptions,
    pub deliveries: DeliveryQueue,
    cursors: Cursors,
    pending_values: PendingValues,
    backlog: Option<Box<Backlog>>,
    /// One read for each cell that has stored deliveries.
    verifications: Option<FuturesUnordered<BoxFuture<'static, CurrentValues>>>,
    /// When the session was resumed. Earlier one-shot events are not queued at QoS 0.
    resume_time: SwarmTime,
    reservation: Reservation,
}

impl Outbound {
    pub fn new(link: &Link) -> Self {
        Self {
            subscriptions: Subscriptions::new(&link.session),
            deliveries: DeliveryQueue::new(link.receive_maximum),
            cursors: Cursors::default(),
            pending_values: PendingValues::default(),
            backlog: None,
            verifications: None,
            resume_time: 0,
            reservation: link
                .session
                .credential
                .memory
                .responses
                .create_reservation(UNRESERVED_BYTES),
        }
    }

    pub fn load_entries(
        &mut self,
        link: &mut Link,
        entries: Vec<(EntryKey, Bytes)>,
    ) -> Result<(), CellError> {
        let mut filters = Vec::new();
        for (key, value) in entries {
            match key {
                EntryKey::Filter(text) => filters.push((text, decode_value(&value)?)),
                EntryKey::PendingValue(cell, topic_hash) => {
                    self.pending_values.load_value(cell, topic_hash, decode_value(&value)?)
                }
                EntryKey::Position(_) => {
                    self.subscriptions.load_position(key, decode_value(&value)?)
                }
                EntryKey::Cursor(cell, topic_hash) => {
                    self.cursors.load_cursor(cell, topic_hash, decode_value(&value)?)
                }
                EntryKey::Delivery(packet_id) => {
                    let stored: StoredDelivery = decode_value(&value)?;
                    let (_, _, delivery) = &stored;
                    let expiry_time = compute_expiry_time(link, &delivery.event);
                    self.deliveries.load_delivery(packet_id, stored, expiry_time);
                }
                EntryKey::CalendarStart(id) => {
                    _ = self.subscriptions.calendar_starts.insert(id, decode_value(&value)?)
                }
                EntryKey::AbandonedIds(page_index) => {
                    self.deliveries.abandoned_ids.load_page(page_index, decode_value(&value)?)
                }
                EntryKey::Receipt(_) => {}
            }
        }
        self.subscriptions.load_filters(filters);
        let (server, cells) =
            (&link.session.server, BTreeSet::from_iter(self.deliveries.list_unverified_cells()));
        let start_read = |cell: &CellName| {
            read_current_values(server.control.node().clone(), cell.clone()).boxed()
        };
        self.verifications = Some(cells.into_iter().map(start_read).collect());
        self.resume_time = server.get_swarm_time();
        self.store_positions(link);
        Ok(())
    }

    pub fn store_positions(&self, link: &mut Link) {
        for feed in self.subscriptions.feeds.iter().filter(|feed| feed.state != FeedState::New) {
            feed.store_position(&mut link.record);
        }
    }

    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CloseReason> {
        self.subscriptions.update_feeds(link);
        self.poll_verifications(context, link)?;
        for step_index in 0.. {
            let is_acknowledgement_next = self.subscriptions.send_acknowledgements(link);
            self.deliveries.send_packets(link);
            if step_index == MAX_STEPS_PER_POLL {
                context.waker().wake_by_ref();
                break;
            } else if is_acknowledgement_next || !self.poll_step(context, link)? {
                break;
            }
        }
        for (Delivery { cell, topic, event, .. }, is_new) in
            std::mem::take(&mut self.deliveries.missed_values)
        {
            self.pending_values.insert_value(
                &mut link.record,
                &cell,
                &topic,
                &event,
                QoS::ExactlyOnce,
                is_new,
            );
        }
        let backlog_bytes = self.backlog.as_ref().map_or(0, |backlog| backlog.count_bytes());
        if !self.reservation.try_resize(
            backlog_bytes + self.cursors.count_bytes() + self.pending_values.count_bytes(),
        ) {
            let message = "this token's memory for undelivered events is in use; reconnect later";
            return Err(CloseReason::new(DisconnectReasonCode::ServerBusy, message));
        }
        Ok(())
    }

    /// Converts one event or takes one update. Returns false if neither is possible now.
    fn poll_step(&mut self, context: &mut Context, link: &mut Link) -> Result<bool, CloseReason> {
        let Some(mut backlog) = self.backlog.take() else {
            let Poll::Ready(update) = self.subscriptions.subscriber.poll_update(context) else {
                return Ok(false);
            };
            return self.handle_update(link, update?).map(|()| true);
        };
        // A feed that has restarted reads these events again.
        let Some(feed_index) = self.subscriptions.find_feed_index(backlog.subscription) else {
            return Ok(true);
        };
        let may_continue = self.deliveries.has_capacity(false)
            && ((self.deliveries.has_capacity(true) && !link.record.is_full())
                || link.record.is_unavailable(link.now))
            && self.deliveries.list_unverified_cells().all(|cell| *cell != backlog.cell);
        if let Some(event) = backlog.events.pop_front_if(|_| may_continue) {
            self.convert_event(link, feed_index, &mut backlog, &event);
        }
        if !backlog.events.is_empty() {
            self.backlog = Some(backlog);
            return Ok(may_continue);
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        feed.advance_position(backlog.cursor);
        if !feed.is_pattern {
            feed.min_replay_number = u32::MAX;
        }
        Ok(true)
    }

    fn handle_update(
        &mut self,
        link: &mut Link,
        Update { subscription, kind }: Update,
    ) -> Result<(), CloseReason> {
        let Some(feed_index) = self.subscriptions.find_feed_index(subscription) else {
            return Ok(());
        };
        let feed = &mut self.subscriptions.feeds[feed_index];
        let state = if matches!(kind, UpdateKind::Unavailable { .. }) {
            FeedState::Unavailable
        } else {
            FeedState::Running
        };
        match kind {
            UpdateKind::Unavailable { .. } if link.session.server.is_isolated() => {
                return Err(CloseReason::new_isolation());
            }
            UpdateKind::Unavailable { .. } => {}
            UpdateKind::Batch(mut batch) => {
                // A cross-cell feed resumes from a time, which precedes events that the client has.
                batch.gap.take_if(|gap| {
                    self.cursors.has_delivered(subscription.selector_id(), batch.cell.id(), *gap)
                });
                if feed.state == FeedState::New && batch.events.is_empty() {
                    feed.advance_position(batch.cursor);
                }
                if batch.gap.is_some() {
                    link.session.server.metrics.event_gaps.inc();
                    let reason = DropReason::new(
                        "event_gap",
                        "the cell no longer stores events that the client has missed",
                    );
                    link.session.record_skipped_delivery(
                        &format!("cells/{}/events/#", batch.cell),
                        &reason,
                    );
                }
                self.pending_values.remove_obsolete(&mut link.record, &batch, feed.event_name_hash);
                let is_authorized = link.session.credential.covers_cell(&batch.cell);
                self.backlog =
                    is_authorized.then(|| Backlog::new(subscription, batch, false).into());
                if feed.is_pattern {
                    return Ok(());
                }
            }
            UpdateKind::Checkpoint { resume_time } => {
                self.handle_checkpoint(link, feed_index, resume_time)
            }
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        if std::mem::replace(&mut feed.state, state) == FeedState::New {
            self.subscriptions.revision =
                self.subscriptions.revision.max(feed.store_position(&mut link.record));
        }
        Ok(())
    }

    fn handle_checkpoint(&mut self, link: &mut Link, feed_index: usize, resume_time: SwarmTime) {
        let feed = &mut self.subscriptions.feeds[feed_index];
        let EventPosition::Since(previous_time) = feed.get_position() else { return };
        if feed.is_behind || resume_time <= previous_time || link.record.is_unavailable(link.now) {
            return;
        }
        feed.set_position(EventPosition::Since(resume_time));
        if resume_time / POSITION_WRITE_INTERVAL_MS > previous_time / POSITION_WRITE_INTERVAL_MS
            || self.cursors.has_stored_cursors()
        {
            self.store_positions(link);
        }
        let (mut min_time, mut kept_cells) = (resume_time, Vec::new());
        for feed in &self.subscriptions.feeds {
            match feed.get_position() {
                _ if !feed.is_pattern => kept_cells.push(feed.subscription.selector_id()),
                EventPosition::Since(time) => min_time = min_time.min(time),
                _ => {}
            }
        }
        self.cursors.remove_before(min_time, &kept_cells, &mut link.record);
    }

    fn convert_event(
        &mut self,
        link: &mut Link,
        feed_index: usize,
        backlog: &mut Backlog,
        event: &Event,
    ) {
        let routes = self.subscriptions.routes.clone();
        let is_current_value = backlog.is_snapshot && event.is_retained;
        let (expiry_time, mut has_tracked_delivery) = (compute_expiry_time(link, event), false);
        let filters = self.subscriptions.filters.decode();
        for matched in match_event(&routes, &filters, &backlog.cell, &event.name) {
            let Some(is_new) = self.classify_event(feed_index, backlog, event, &matched) else {
                continue;
            };
            if backlog.withheld_tokens.contains(&event.token) {
                self.pending_values.insert_value(
                    &mut link.record,
                    &backlog.cell,
                    &matched.topic,
                    event,
                    matched.qos,
                    is_new,
                );
                continue;
            }
            let Some((qos, is_tracked)) =
                self.plan_delivery(link, feed_index, backlog, event, matched.qos, is_new)
            else {
                continue;
            };
            self.pending_values.remove_value(
                &mut link.record,
                &backlog.cell,
                &matched.topic,
                event.token,
            );
            let payload = match self.convert_payload(&filters, backlog, event, &matched) {
                Ok(payload) => payload,
                Err(reason) => {
                    link.session.record_skipped_delivery(&matched.topic, &reason);
                    continue;
                }
            };
            let feeds = &self.subscriptions.feeds;
            // A sole feed has no use for the cursors of old values, of which a site has very many.
            let may_repeat = feeds.iter().any(|feed| feed.is_pattern)
                && (feeds.len() > 1 || !is_current_value || feeds[0].is_after_position(event));
            if may_repeat || feeds[feed_index].is_behind || !link.record.is_loaded() {
                self.cursors.advance_cursor(
                    &backlog.cell,
                    &matched.topic,
                    event,
                    (!feeds[feed_index].is_behind).then(|| backlog.subscription.selector_id()),
                    is_tracked.then_some(&mut link.record),
                );
            }
            // A bridged 3.1.1 broker would retain the value beyond its expiry.
            let may_be_retained =
                event.is_retained && !(expiry_time.is_some() && link.packets.is_bridge());
            let delivery = Delivery {
                cell: backlog.cell.clone(),
                has_retain_flag: may_be_retained
                    && (is_current_value || matched.retains_as_published),
                topic: matched.topic,
                event: Event { payload, ..event.clone() },
                qos,
                follows_gap: std::mem::take(&mut backlog.has_gap),
            };
            self.deliveries.push_delivery(link, delivery, expiry_time, is_tracked);
            has_tracked_delivery |= is_tracked;
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        if !is_current_value || feed.is_after_position(event) {
            feed.advance_position(event.token);
        }
        if has_tracked_delivery {
            feed.store_position(&mut link.record);
        }
    }

    /// Returns true if `event` is new to the client, false if it is a replay of a current value, and
    /// `None` if the client must not get it.
    fn classify_event(
        &self,
        feed_index: usize,
        backlog: &Backlog,
        event: &Event,
        matched: &TopicMatch,
    ) -> Option<bool> {
        let pending = self.pending_values.get_value(&backlog.cell, &matched.topic, event.token);
        if pending.is_some() || backlog.is_refresh {
            return pending.filter(|_| backlog.is_snapshot).map(|value| value.is_new);
        }
        let feed = &self.subscriptions.feeds[feed_index];
        let last_token = self.cursors.get_token(&backlog.cell, &matched.topic);
        let is_current_value = backlog.is_snapshot && event.is_retained;
        let is_new =
            Some(event.token) > last_token && (!is_current_value || feed.is_after_position(event));
        let is_replay = is_current_value
            && Some(event.token) >= last_token
            && matched.replay_number >= feed.min_replay_number;
        (is_new || is_replay).then_some(is_new)
    }

    /// Returns the QoS of the delivery and whether it is tracked, or `None` if none is due now.
    fn plan_delivery(
        &mut self,
        link: &Link,
        feed_index: usize,
        backlog: &Backlog,
        event: &Event,
        max_qos: QoS,
        is_new: bool,
    ) -> Option<(QoS, bool)> {
        if !link.record.is_persistent() {
            return Some((max_qos, false));
        }
        let feed = &mut self.subscriptions.feeds[feed_index];
        let is_record_available = !link.record.is_unavailable(link.now);
        match (event.is_retained, max_qos) {
            (true, QoS::ExactlyOnce) if is_new && is_record_available => {
                Some((QoS::ExactlyOnce, true))
            }
            (true, qos) => Some((qos.min(QoS::AtLeastOnce), false)),
            (false, QoS::AtMostOnce) => (!backlog.is_snapshot
                || event.swarm_time >= self.resume_time)
                .then_some((QoS::AtMostOnce, false)),
            (false, qos) => {
                feed.is_behind |= !is_record_available;
                (!feed.is_behind).then_some((qos, true))
            }
        }
    }

    fn convert_payload(
        &self,
        filters: &[Filter],
        backlog: &Backlog,
        event: &Event,
        matched: &TopicMatch,
    ) -> Result<Bytes, DropReason> {
        let routes = &self.subscriptions.routes;
        let has_same_topic = |later: &Event| {
            match_event(routes, filters, &backlog.cell, &later.name)
                .iter()
                .any(|other| other.topic == matched.topic)
        };
        if !is_valid_topic(&matched.topic) {
            Err(DropReason::new("invalid_topic", "the name of the cell contains '+' or '#'"))
        } else if backlog.is_snapshot
            && backlog.events.iter().filter(|later| later.is_retained).any(has_same_topic)
        {
            // An earlier connection may already have sent the newer value.
            Err(DropReason::new("superseded", "the topic has a newer current value"))
        } else if matched.route.name.is_none() {
            Ok(event.payload.clone())
        } else {
            convert_outbound_payload(&matched.route.definition, &event.payload)
        }
    }

    fn poll_verifications(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CellError> {
        while let Some(Poll::Ready(result)) =
            self.verifications.as_mut().map(|reads| reads.poll_next_unpin(context))
        {
            let Some((cell, values)) = result.transpose()? else {
                self.verifications = None;
                break;
            };
            let filters = self.subscriptions.filters.decode();
            for value in &values {
                for matched in match_event(&self.subscriptions.routes, &filters, &cell, &value.name)
                {
                    self.deliveries.discard_superseded(link, &cell, &matched.topic, value.token);
                }
            }
            self.deliveries.mark_verified(link, &cell, &values);
        }
        Ok(())
    }
}

fn compute_expiry_time(link: &Link, event: &Event) -> Option<Instant> {
    let clock = link.session.server.control.node().read_clock();
    link.now.checked_add(event.get_remaining_lifetime(&clock)?)
}

/// Waits while `cell` is unavailable.
async fn read_current_values(node: NodeHandle, cell: CellName) -> CurrentValues {
    let mut subscriber = node.create_subscriber();
    subscribe_source(
        &mut subscriber,
        &Source { cells: CellSelector::Cell(cell), event_name: None },
        EventPosition::Now,
        None,
    );
    loop {
        if let UpdateKind::Batch(batch) = subscriber.receive_update().await?.kind {
            return Ok((batch.cell, batch.current_values.unwrap_or_default()));
        }
    }
}
