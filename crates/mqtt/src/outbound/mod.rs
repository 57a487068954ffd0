//! Sends the events of a connection's feeds to its client.
//!
//! # Invariants
//!
//! In each feed, the fencing tokens of one cell never decrease, except in a replayed value. A *value* (a retained event) is
//! state: it depends on no cell but its own, and is never in the session's record. A *command* (a
//! one-shot event) is an entry of a queue, and is reported if it is not delivered.

mod abandoned_ids;
mod backlog;
mod cursors;
mod delivery;
mod feed;
mod filter;
mod filter_list;
mod floors;
mod passing;
mod queue;
mod session_copy;
mod subscriptions;
mod topics;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::task::{Context, Poll};
use std::time::Duration;

use backlog::Backlog;
use bytes::Bytes;
use cellswarm_node::NodeHandle;
use cellswarm_types::{
    CellError, CellId, CellName, CellSelector, CommandDelivery, DeliveryLog, Event, EventBatch,
    EventPosition, FencingToken, SubscriptionId, SwarmTime, Update, UpdateKind,
};
use cursors::Cursors;
use delivery::Delivery;
use feed::{Feed, FeedState, subscribe_source};
pub use filter::StoredFilter;
use filter::{Source, match_event, was_routed};
use floors::CommandFloors;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use passing::PassingState;
use queue::{DeliveryQueue, STALL_TIMEOUT};
use rmqtt_codec::v5::{DisconnectReasonCode, Subscribe, Unsubscribe};
pub use session_copy::SessionCopy;
use subscriptions::Subscriptions;
use tokio::time::Instant;
use topics::{TopicKey, build_topic_key};

use crate::connection::Link;
use crate::retry::OPERATION_TIMEOUT;
use crate::session_store::{EntryKey, decode_value};
use crate::wire::CloseReason;

/// Lets the node's other tasks run during a burst.
const MAX_STEPS_PER_POLL: usize = 128;
/// How far the stored position of a cross-cell feed may lag, which a resumption then reads again.
const POSITION_WRITE_INTERVAL_MS: u64 = 60_000;
/// Bounds the size of [`EntryKey::DeliveredEvents`].
const MAX_DELIVERED_EVENT_COUNT: usize = 128;
/// A connection ends once its node has been unable to serve a pattern for this long.
const PATTERN_TIMEOUT: Duration = Duration::from_secs(5);
/// Events wait this long for a quorum read of the routes, unless those are known to be stale.
const ROUTE_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A quorum read that shows whether this node has missed a change of the routes.
struct RouteRead {
    start_time: Instant,
    read: BoxFuture<'static, ()>,
}

/// An update of the delivery log of `cell`, and a read that shows whether its waiting commands are cancelled.
struct Verification {
    cell: CellName,
    /// The token to which `read` raises the floor of `cell`.
    floor: FencingToken,
    updates: Vec<CommandDelivery>,
    /// Returns the values only if an entry of the queue has asked for them.
    read: BoxFuture<'static, Result<(DeliveryLog, Option<EventBatch>), CellError>>,
}

pub struct Outbound {
    pub subscriptions: Subscriptions,
    pub deliveries: DeliveryQueue,
    cursors: Cursors,
    backlog: Option<Box<Backlog>>,
    verifications: Vec<Verification>,
    route_read: Option<RouteRead>,
    /// The cells whose commands a feed skips until it restarts.
    skipped_cells: BTreeSet<(SubscriptionId, CellId)>,
    /// The last value that has passed unread commands, by cell and hash of the feed's source.
    passing_values: BTreeMap<(CellId, CellId), FencingToken>,
    /// By cell: from then on, the values that were emitted earlier may pass unread commands.
    passing_times: BTreeMap<CellId, Instant>,
    /// When each feed that has skipped such a value reads it again.
    restart_times: BTreeMap<SubscriptionId, Instant>,
    /// Belongs to the first event of `backlog`.
    passing_state: Option<PassingState>,
    /// By cell: a value below this token passes no unread command above the cell's floor.
    next_commands: BTreeMap<CellId, FencingToken>,
    /// The value for which a feed has restarted to bypass the record, until it reads that again.
    bypassing_value: Option<(CellId, FencingToken)>,
    /// By topic: the commands that were queued, reported or found complete before the record was loaded.
    resolved_commands: BTreeMap<TopicKey, RangeInclusive<FencingToken>>,
    /// The commands of the loaded record. If they were queued without it, they follow its positions.
    loaded_commands: BTreeSet<(TopicKey, FencingToken)>,
    /// The content of [`EntryKey::DeliveredEvents`].
    delivered_events: BTreeMap<TopicKey, (FencingToken, SwarmTime)>,
    /// True if a cell may have been deleted since that was stored.
    has_unstored_deletion: bool,
    /// The last change of the event routes that an earlier connection of the session has applied.
    previous_route_revision: u64,
    /// True once a change of routes has caused a gap. Its commands return with their route.
    has_route_gap: bool,
    floors: CommandFloors,
    /// Set while this node cannot serve patterns.
    pattern_deadline: Option<Instant>,
}

impl Outbound {
    pub fn new(link: &Link) -> Self {
        Self {
            subscriptions: Subscriptions::new(&link.session),
            deliveries: DeliveryQueue::default(),
            cursors: Cursors::default(),
            backlog: None,
            verifications: Vec::new(),
            route_read: None,
            skipped_cells: BTreeSet::new(),
            passing_values: BTreeMap::new(),
            passing_times: BTreeMap::new(),
            restart_times: BTreeMap::new(),
            passing_state: None,
            next_commands: BTreeMap::new(),
            bypassing_value: None,
            resolved_commands: BTreeMap::new(),
            loaded_commands: BTreeSet::new(),
            delivered_events: BTreeMap::new(),
            has_unstored_deletion: false,
            previous_route_revision: 0,
            has_route_gap: false,
            floors: CommandFloors::new(link),
            pattern_deadline: None,
        }
    }

    pub fn load_session_copy(&mut self, copy: Box<SessionCopy>) {
        let DeliveryQueue { abandoned_ids, resent_ids, .. } = &mut self.deliveries;
        copy.abandoned_pages.iter().for_each(|&(index, page)| abandoned_ids.load_page(index, page));
        copy.resent_pages.iter().for_each(|&(index, page)| resent_ids.load_page(index, page));
        copy.packet_ids.values().for_each(|&packet_id| resent_ids.load_id(packet_id));
        self.previous_route_revision = copy.route_revision;
        self.subscriptions.load_provisional_filters(copy);
    }

    fn is_command_resolved(&self, key: TopicKey, token: FencingToken) -> bool {
        self.resolved_commands.get(&key).is_some_and(|tokens| tokens.contains(&token))
            || self.loaded_commands.contains(&(key, token))
    }

    /// Returns the token of the last value of `cell` that has passed unread commands.
    fn get_passing_value(&self, cell: CellId) -> Option<FencingToken> {
        let values = self.passing_values.range((cell, CellId(0))..=(cell, CellId(u64::MAX)));
        values.map(|(_, &token)| token).max()
    }

    pub fn load_entries(
        &mut self,
        link: &mut Link,
        entries: Vec<(EntryKey, Bytes)>,
    ) -> Result<(), CellError> {
        let (mut filters, mut deliveries) = (Vec::new(), Vec::<(_, (u64, _, _))>::new());
        (self.subscriptions.read_time, self.subscriptions.route_revision) = (0, 0);
        for (key, value) in entries {
            match key {
                EntryKey::Filter(text) => filters.push((text, StoredFilter::decode_entry(&value)?)),
                EntryKey::Delivery(id) => deliveries.push((id, decode_value(&value)?)),
                EntryKey::Position(id) => self.subscriptions.load_position(CellId(id), &value)?,
                EntryKey::Cursor(cell, hash) => self.cursors.load_cursor((cell, hash), &value)?,
                EntryKey::CursorOverflow => self.cursors.load_overflow_time(decode_value(&value)?),
                EntryKey::CalendarStart(id) => {
                    _ = self.subscriptions.calendar_starts.insert(id, decode_value(&value)?)
                }
                EntryKey::AbandonedIds(page_index) => {
                    self.deliveries.abandoned_ids.load_page(page_index, decode_value(&value)?)
                }
                EntryKey::ResentIds(page_index) => {
                    self.deliveries.resent_ids.load_page(page_index, decode_value(&value)?)
                }
                EntryKey::RouteRevision => {
                    self.subscriptions.route_revision = decode_value(&value)?
                }
                EntryKey::DeliveredEvents => self.delivered_events = decode_value(&value)?,
                EntryKey::Gap => self.deliveries.has_gap = true,
                EntryKey::PendingValue(..) => _ = link.record.delete_entry(key),
                EntryKey::Receipt(_) => {}
            }
        }
        deliveries.sort_by_key(|(_, (number, ..))| Reverse(*number));
        for (packet_id, stored) in deliveries {
            let (number, is_published, stored) = stored;
            let delivery = Delivery::from_stored(link, stored);
            let (key, token) =
                (build_topic_key(&delivery.cell, &delivery.topic), delivery.event.token);
            if self.is_command_resolved(key, token) {
                link.record.delete_entry(EntryKey::Delivery(packet_id));
            } else {
                self.loaded_commands.insert((key, token));
                let is_passed = self.get_passing_value(key.0) > Some(token);
                self.deliveries.load_delivery(
                    link,
                    packet_id,
                    (number, is_published, delivery),
                    is_passed,
                );
            }
        }
        self.passing_state = None;
        self.next_commands.clear();
        self.previous_route_revision = self.subscriptions.route_revision;
        self.subscriptions.load_filters(filters);
        self.start_route_read(link);
        Ok(())
    }

    pub fn store_positions(&mut self, link: &mut Link) {
        self.store_delivered_events(link);
        for feed in self.subscriptions.feeds.iter().filter(|feed| feed.state != FeedState::New) {
            self.subscriptions.store_position(feed, &mut link.record);
        }
    }

    /// Lets the next connection tell that the events of a deleted cell are no gap.
    fn store_delivered_events(&mut self, link: &mut Link) {
        let patterns = self.subscriptions.feeds.iter().filter(|feed| feed.is_pattern);
        let times = patterns.filter_map(|feed| match feed.get_position() {
            EventPosition::Since(time) => Some(time),
            _ => None,
        });
        let Some(min_time) = times.min() else { return };
        if !link.record.is_persistent() || !link.record.is_loaded() {
            return;
        }
        let mut events = self.delivered_events.clone();
        let queued = self.deliveries.topics.list_tokens();
        events.extend(queued.filter(|&(key, _)| !self.deliveries.contains_topic(key)));
        let mut events =
            Vec::from_iter(events.into_iter().filter(|&(_, (_, time))| time >= min_time));
        events.sort_by_key(|&(_, (_, time))| Reverse(time));
        // In a full record, the entry would block commands.
        events.truncate(if link.record.is_over_quota() { 0 } else { MAX_DELIVERED_EVENT_COUNT });
        let events = BTreeMap::from_iter(events);
        if events == self.delivered_events {
            return;
        } else if events.is_empty() {
            link.record.delete_entry(EntryKey::DeliveredEvents);
        } else {
            link.record.put_entry(EntryKey::DeliveredEvents, &events);
        }
        self.delivered_events = events;
    }

    /// Completes the delivery logs after the connection has ended, so that no acknowledged command
    /// is sent again.
    pub fn store_completions(&self) {
        for cell in self.deliveries.list_completed_cells() {
            let (floors, updates) = (self.floors.clone(), self.deliveries.list_log_updates(&cell));
            tokio::spawn(tokio::time::timeout(OPERATION_TIMEOUT, async move {
                floors.update_log(&cell, FencingToken::default(), &updates).await
            }));
        }
    }

    pub fn handle_subscribe(&mut self, link: &mut Link, subscribe: Subscribe) {
        let mut options = subscribe.topic_filters.iter().map(|(_, options)| options);
        self.deliveries.is_version_5_bridge |=
            options.any(|options| options.no_local && options.retain_as_published);
        self.subscriptions.handle_subscribe(link, subscribe);
    }

    pub fn handle_unsubscribe(&mut self, link: &mut Link, unsubscribe: Unsubscribe) {
        let previous_filters = self.subscriptions.filters.decode();
        self.subscriptions.handle_unsubscribe(link, unsubscribe);
        let (routes, filters) = (&self.subscriptions.routes, self.subscriptions.filters.decode());
        // A relay whose route is removed still needs its fallback.
        self.deliveries.topics.remove_fallbacks(|fallback| {
            let is_matched = |filters| {
                let matches = match_event(routes, filters, &fallback.cell, &fallback.event.name);
                matches.iter().any(|matched| matched.topic == fallback.topic)
            };
            is_matched(&previous_filters) && !is_matched(&filters)
        });
    }

    /// True if some event is not yet acknowledged.
    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some() || !self.deliveries.is_empty()
    }

    /// Returns the memory that depends on the connection's events.
    pub fn count_bytes(&self) -> usize {
        let events = self.backlog.iter().flat_map(|backlog| backlog.list_events());
        events.map(Event::estimate_memory_bytes).sum::<usize>()
            + self.subscriptions.subscriber.count_received_bytes()
            + self.cursors.count_bytes()
            + self.skipped_cells.len() * size_of::<(SubscriptionId, CellId)>()
            + self.passing_values.len() * size_of::<(CellId, CellId, FencingToken)>()
            + self.resolved_commands.len() * size_of::<(TopicKey, RangeInclusive<FencingToken>)>()
            + self.loaded_commands.len() * size_of::<(TopicKey, FencingToken)>()
            + self.deliveries.count_bytes()
    }

    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CloseReason> {
        self.poll_verifications(context, link)?;
        self.cursors.shrink_record(&mut link.record);
        if link.record.is_over_quota() && !self.delivered_events.is_empty() {
            self.store_delivered_events(link);
        }
        self.poll_route_read(context, link);
        self.update_feeds(link);
        for step_index in 0.. {
            let is_acknowledgement_next = self.subscriptions.send_acknowledgements(link);
            self.deliveries.send_packets(link);
            if step_index == MAX_STEPS_PER_POLL {
                context.waker().wake_by_ref();
                break;
            }
            let has_written =
                !link.packets.has_write_capacity() && link.packets.poll_flush(context).is_ready();
            if !has_written && (is_acknowledgement_next || !self.poll_step(context, link)?) {
                break;
            }
        }
        self.deliveries.send_fallbacks(link, self.deliveries.needs_reconnection);
        if self.deliveries.needs_reconnection {
            return Err(CloseReason::new(
                DisconnectReasonCode::ImplementationSpecificError,
                "a value waits for a command that the client has not acknowledged; connect again",
            ));
        }
        self.poll_verifications(context, link)?;
        self.deliveries.request_stall_wakes(link);
        Ok(())
    }

    /// True while the commands of `cell` wait for a majority: of the record, the catalog or a cell.
    fn are_commands_stalled(&self, link: &Link, cell: Option<CellId>) -> bool {
        self.deliveries.waits_for_record(link)
            || self.subscriptions.has_stale_routes()
            || self.deliveries.is_exhausted
            || cell.is_some_and(|cell| self.deliveries.is_cell_stalled(cell, link.now))
    }

    fn update_feeds(&mut self, link: &mut Link) {
        let can_continue = |&id: &SubscriptionId| {
            let mut cells = self.skipped_cells.range((id, CellId(0))..=(id, CellId(u64::MAX)));
            !self.are_commands_stalled(link, None)
                && (cells.clone().next().is_none()
                    || cells.any(|&(_, cell)| !self.are_commands_stalled(link, Some(cell))))
        };
        let behind = self.subscriptions.feeds.iter().filter(|feed| feed.is_behind);
        let mut caught_up =
            Vec::from_iter(behind.map(|feed| feed.subscription).filter(can_continue));
        caught_up.extend(
            self.restart_times.extract_if(.., |_, time| *time <= link.now).map(|(id, _)| id),
        );
        for topic in self.subscriptions.update_feeds(link, &caught_up, self.backlog.is_some()) {
            let message = "commands may be lost, because a route changed while the client was \
                           away or behind, or its node was cut off";
            self.deliveries.report_gap(link, &topic, message);
            self.has_route_gap = true;
        }
        self.skipped_cells.retain(|&(id, _)| self.subscriptions.find_feed_index(id).is_some());
        self.restart_times.retain(|&id, _| self.subscriptions.find_feed_index(id).is_some());
        self.restart_times.values().for_each(|&time| link.request_wake(time));
        self.reset_passing(link);
    }

    fn start_route_read(&mut self, link: &Link) {
        if self.subscriptions.depends_on_routes() {
            let server = link.session.server.clone();
            let read = async move { drop(server.confirm_routes().await) }.boxed();
            self.route_read = Some(RouteRead { start_time: link.now, read });
            self.subscriptions.set_routes_confirmed(&link.session, false);
        }
    }

    fn poll_route_read(&mut self, context: &mut Context, link: &Link) {
        if self.route_read.take_if(|pending| pending.read.poll_unpin(context).is_ready()).is_some()
        {
            self.subscriptions.set_routes_confirmed(&link.session, true);
        }
    }

    /// Converts one event or takes one update. Returns false if neither is possible now.
    fn poll_step(&mut self, context: &mut Context, link: &mut Link) -> Result<bool, CloseReason> {
        let is_stale = self.subscriptions.has_stale_routes();
        let timeout = if is_stale { STALL_TIMEOUT } else { ROUTE_READ_TIMEOUT };
        if let Some(deadline) = self.route_read.as_ref().map(|pending| pending.start_time + timeout)
            && link.now < deadline
        {
            link.request_wake(deadline);
            return Ok(false);
        }
        if let Some(backlog) = self.backlog.take() {
            return Ok(self.advance_backlog(context, link, backlog));
        }
        if let Poll::Ready(update) = self.subscriptions.subscriber.poll_update(context)? {
            self.handle_update(link, update)?;
            self.poll_route_read(context, link);
            self.update_feeds(link);
            return Ok(true);
        }
        let feeds = &self.subscriptions.feeds;
        self.pattern_deadline.take_if(|_| feeds.iter().all(|feed| !feed.is_pattern));
        match self.pattern_deadline {
            Some(deadline) if deadline <= link.now => return Err(CloseReason::new_isolation()),
            Some(deadline) => link.request_wake(deadline),
            None => {}
        }
        Ok(false)
    }

    fn handle_update(
        &mut self,
        link: &mut Link,
        Update { subscription, kind }: Update,
    ) -> Result<(), CloseReason> {
        let Some(feed_index) = self.subscriptions.find_feed_index(subscription) else {
            return Ok(());
        };
        let Feed { state: previous_state, is_pattern, .. } = self.subscriptions.feeds[feed_index];
        let state = match kind {
            UpdateKind::Batch(batch) => {
                // The outage of the cell may have been one of this node.
                if previous_state == FeedState::Unavailable
                    && !is_pattern
                    && self.route_read.is_none()
                {
                    self.start_route_read(link);
                }
                self.handle_batch(link, feed_index, batch);
                if is_pattern {
                    return Ok(());
                }
                FeedState::Running
            }
            UpdateKind::Checkpoint { resume_time } => {
                self.pattern_deadline = None;
                if std::mem::take(&mut self.has_unstored_deletion) {
                    self.store_positions(link);
                }
                self.handle_checkpoint(link, feed_index, resume_time);
                FeedState::Running
            }
            UpdateKind::Unavailable { .. } if link.session.server.is_isolated() => {
                return Err(CloseReason::new_isolation());
            }
            UpdateKind::Unavailable { cell } => {
                if cell.is_none() {
                    self.pattern_deadline.get_or_insert(link.now + PATTERN_TIMEOUT);
                }
                match previous_state {
                    FeedState::New => FeedState::Unstarted,
                    _ => FeedState::Unavailable,
                }
            }
        };
        let subscriptions = &mut self.subscriptions;
        subscriptions.feeds[feed_index].state = state;
        if previous_state == FeedState::New {
            let feed = &subscriptions.feeds[feed_index];
            subscriptions.revision =
                subscriptions.revision.max(subscriptions.store_position(feed, &mut link.record));
        }
        Ok(())
    }

    fn handle_checkpoint(&mut self, link: &mut Link, feed_index: usize, resume_time: SwarmTime) {
        let feed = &mut self.subscriptions.feeds[feed_index];
        let EventPosition::Since(previous_time) = feed.get_position() else { return };
        if feed.state == FeedState::New {
            return feed.set_position(EventPosition::Since(resume_time.min(previous_time)));
        } else if feed.is_behind || resume_time <= previous_time || !link.record.is_loaded() {
            return;
        }
        feed.set_position(EventPosition::Since(resume_time));
        feed.is_catching_up = false;
        let source_id = feed.subscription.selector_id();
        self.passing_values.retain(|(_, other_id), _| *other_id != source_id);
        let (mut min_time, mut kept_cells) = (resume_time, Vec::new());
        for feed in &self.subscriptions.feeds {
            match feed.get_position() {
                _ if !feed.is_pattern => kept_cells.push(feed.subscription.selector_id()),
                EventPosition::Since(time) => min_time = min_time.min(time),
                _ => {}
            }
        }
        let is_obsolete = |cell, time| time < min_time && !kept_cells.contains(&cell);
        self.deliveries.topics.remove_tokens(is_obsolete);
        if self.cursors.remove_cursors(min_time, is_obsolete, &mut link.record)
            || resume_time / POSITION_WRITE_INTERVAL_MS > previous_time / POSITION_WRITE_INTERVAL_MS
        {
            self.store_positions(link);
        }
    }

    fn poll_verifications(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CellError> {
        let unverified = std::mem::take(&mut self.deliveries.unverified_cells).into_iter();
        let unlogged = self.deliveries.list_unlogged_cells().into_iter().map(|cell| (cell, None));
        for (cell, floor) in unverified.map(|(cell, floor)| (cell, Some(floor))).chain(unlogged) {
            if self.verifications.iter().all(|verification| verification.cell != cell) {
                let node = link.session.server.control.node().clone();
                let (reads_values, floor) = (floor.is_some(), floor.unwrap_or_default());
                let updates = self.deliveries.list_log_updates(&cell);
                let (floors, name, deliveries) =
                    (self.floors.clone(), cell.clone(), updates.clone());
                let read = async move {
                    let log = floors.update_log(&name, floor, &deliveries).await?;
                    if !reads_values {
                        return Ok((log, None));
                    }
                    Ok((log, Some(read_values(node, name, EventPosition::Now).await?)))
                };
                self.deliveries.start_verification(link, &cell);
                self.verifications.push(Verification { cell, floor, updates, read: read.boxed() });
            }
        }
        // Only the current routes show which values cancel a command.
        if self.subscriptions.has_stale_routes() {
            return Ok(());
        }
        for mut verification in std::mem::take(&mut self.verifications) {
            let Poll::Ready((log, batch)) = verification.read.poll_unpin(context)? else {
                self.verifications.push(verification);
                continue;
            };
            self.deliveries.apply_log(link, &verification.cell, &verification.updates, &log);
            if let Some(batch) = batch {
                let last_values = self.cancel_commands(link, &batch);
                self.discard_unrouted_commands(link, &batch.cell);
                self.deliveries.mark_verified(link, &batch.cell, verification.floor);
                self.queue_earlier_values(link, &batch, &last_values);
            }
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// No value of `cell` could cancel a command whose route is gone.
    fn discard_unrouted_commands(&mut self, link: &mut Link, cell: &CellName) {
        let (routes, filters) = (&self.subscriptions.routes, self.list_command_filters(cell));
        let clock = link.session.server.control.node().read_clock();
        self.deliveries.discard_unrouted_commands(link, cell, |command| {
            let matches = match_event(routes, &filters, cell, &command.event.name);
            matches.iter().all(|matched| matched.topic != command.topic)
                && was_routed(routes, &filters, (cell, &command.event), &command.topic, &clock)
        });
    }
}

/// Returns the current and the ended values of `cell`, and its events from `start` on. Waits while it
/// is unavailable.
async fn read_values(
    node: NodeHandle,
    cell: CellName,
    start: EventPosition,
) -> Result<EventBatch, CellError> {
    let mut subscriber = node.create_subscriber();
    let source = Source { cells: CellSelector::Cell(cell), event_name: None, route_addition: None };
    subscribe_source(&mut subscriber, &source, start, None);
    loop {
        if let UpdateKind::Batch(batch) = subscriber.receive_update().await?.kind {
            return Ok(batch);
        }
    }
}
