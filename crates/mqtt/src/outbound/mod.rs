//! Sends the events of a connection's feeds to its client.
//!
//! # Invariants
//!
//! On each topic, the fencing tokens of one cell never decrease. A *value* (a retained event) is
//! state: it depends on no cell but its own, and is never in the session's record. A *command* (a
//! one-shot event) is an entry of a queue, and is reported if it is not delivered.

mod abandoned_ids;
mod backlog;
mod cursors;
mod delivery;
mod feed;
mod filter;
mod filter_list;
mod queue;
mod subscriptions;
mod topics;

use std::cmp::Reverse;
use std::task::{Context, Poll};

use backlog::Backlog;
use bytes::Bytes;
use cellswarm_node::NodeHandle;
use cellswarm_types::{
    CellError, CellId, CellName, CellSelector, Event, EventBatch, EventPosition, SwarmTime, Update,
    UpdateKind,
};
use cursors::Cursors;
use feed::{FeedState, subscribe_source};
pub use filter::FilterOptions;
use filter::{Source, match_event};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use queue::{DeliveryQueue, MAX_DELAY};
use rmqtt_codec::v5::Unsubscribe;
use subscriptions::Subscriptions;
use tokio::time::Instant;

use crate::connection::Link;
use crate::session_store::{EntryKey, decode_value};
use crate::wire::CloseReason;

/// Lets the node's other tasks run during a burst.
const MAX_STEPS_PER_POLL: usize = 128;
/// How far the stored position of a cross-cell feed may lag, which a resumption then reads again.
const POSITION_WRITE_INTERVAL_MS: u64 = 60_000;

/// A read that shows whether waiting commands of `cell` are cancelled.
struct Verification {
    cell: CellName,
    stall_time: Instant,
    read: BoxFuture<'static, Result<EventBatch, CellError>>,
}

pub struct Outbound {
    pub subscriptions: Subscriptions,
    pub deliveries: DeliveryQueue,
    cursors: Cursors,
    backlog: Option<Box<Backlog>>,
    verifications: Vec<Verification>,
}

impl Outbound {
    pub fn new(link: &Link) -> Self {
        Self {
            subscriptions: Subscriptions::new(&link.session),
            deliveries: DeliveryQueue::default(),
            cursors: Cursors::default(),
            backlog: None,
            verifications: Vec::new(),
        }
    }

    pub fn load_entries(
        &mut self,
        link: &mut Link,
        entries: Vec<(EntryKey, Bytes)>,
    ) -> Result<(), CellError> {
        let (mut filters, mut deliveries) = (Vec::new(), Vec::<(_, (u64, _, _))>::new());
        for (key, value) in entries {
            match key {
                EntryKey::Filter(text) => filters.push((text, decode_value(&value)?)),
                EntryKey::Delivery(id) => deliveries.push((id, decode_value(&value)?)),
                EntryKey::Position(id) => {
                    _ = self
                        .subscriptions
                        .stored_positions
                        .insert(CellId(id), decode_value(&value)?)
                }
                EntryKey::Cursor(cell, hash) => self.cursors.load_cursor((cell, hash), &value)?,
                EntryKey::CursorOverflow => self.cursors.load_overflow_time(decode_value(&value)?),
                EntryKey::CalendarStart(id) => {
                    _ = self.subscriptions.calendar_starts.insert(id, decode_value(&value)?)
                }
                EntryKey::AbandonedIds(page_index) => {
                    self.deliveries.abandoned_ids.load_page(page_index, decode_value(&value)?)
                }
                EntryKey::Gap => self.deliveries.has_gap = true,
                EntryKey::PendingValue(..) => _ = link.record.delete_entry(key),
                EntryKey::Receipt(_) => {}
            }
        }
        deliveries.sort_by_key(|(_, (number, ..))| Reverse(*number));
        for (packet_id, stored) in deliveries {
            self.deliveries.load_delivery(link, packet_id, stored);
        }
        self.subscriptions.load_filters(filters, false);
        self.store_positions(link);
        Ok(())
    }

    pub fn store_positions(&self, link: &mut Link) {
        let Subscriptions { feeds, stored_positions, .. } = &self.subscriptions;
        for feed in feeds.iter().filter(|feed| feed.state != FeedState::New) {
            if !stored_positions.contains_key(&feed.subscription.selector_id()) {
                feed.store_position(&mut link.record);
            }
        }
    }

    pub fn handle_unsubscribe(&mut self, link: &mut Link, unsubscribe: Unsubscribe) {
        self.subscriptions.handle_unsubscribe(link, unsubscribe);
        let (routes, filters) = (&self.subscriptions.routes, self.subscriptions.filters.decode());
        self.deliveries.topics.remove_fallbacks(|fallback| {
            let matches = match_event(routes, &filters, &fallback.cell, &fallback.event.name);
            matches.iter().all(|matched| matched.topic != fallback.topic)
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
            + self.deliveries.count_bytes()
    }

    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CloseReason> {
        self.poll_verifications(context, link)?;
        self.cursors.shrink_record(&mut link.record);
        self.subscriptions.update_feeds(link, !self.are_commands_stalled(link));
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
        self.deliveries.send_fallbacks(link, false);
        Ok(self.poll_verifications(context, link)?)
    }

    /// True while commands wait for a majority, of the record or of their own cell.
    fn are_commands_stalled(&self, link: &Link) -> bool {
        link.record.is_unavailable(link.now)
            || self.verifications.iter().any(|verification| verification.stall_time <= link.now)
    }

    /// Converts one event or takes one update. Returns false if neither is possible now.
    fn poll_step(&mut self, context: &mut Context, link: &mut Link) -> Result<bool, CloseReason> {
        if let Some(backlog) = self.backlog.take() {
            return Ok(self.advance_backlog(link, backlog));
        }
        let polled = self.subscriptions.subscriber.poll_update(context)?;
        let Poll::Ready(update) = polled else { return Ok(false) };
        self.handle_update(link, update).map(|()| true)
    }

    fn handle_update(
        &mut self,
        link: &mut Link,
        Update { subscription, kind }: Update,
    ) -> Result<(), CloseReason> {
        let Some(feed_index) = self.subscriptions.find_feed_index(subscription) else {
            return Ok(());
        };
        let mut state = FeedState::Running;
        if let UpdateKind::Batch(batch) = kind {
            self.handle_batch(link, feed_index, batch);
            if self.subscriptions.feeds[feed_index].is_pattern {
                return Ok(());
            }
        } else if let UpdateKind::Checkpoint { resume_time } = kind {
            self.handle_checkpoint(link, feed_index, resume_time);
        } else if link.session.server.is_isolated() {
            return Err(CloseReason::new_isolation());
        } else {
            state = FeedState::Unavailable;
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
        if feed.state == FeedState::New {
            return feed.set_position(EventPosition::Since(resume_time.min(previous_time)));
        } else if feed.is_behind || resume_time <= previous_time || !link.record.is_loaded() {
            return;
        }
        feed.set_position(EventPosition::Since(resume_time));
        feed.is_catching_up = false;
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
        for cell in std::mem::take(&mut self.deliveries.unverified_cells) {
            if self.verifications.iter().all(|verification| verification.cell != cell) {
                let read = read_values(link.session.server.control.node().clone(), cell.clone());
                let stall_time = link.now + MAX_DELAY;
                self.verifications.push(Verification { cell, stall_time, read: read.boxed() });
            }
        }
        for mut verification in std::mem::take(&mut self.verifications) {
            let Poll::Ready(batch) = verification.read.poll_unpin(context)? else {
                if link.now < verification.stall_time {
                    link.request_wake(verification.stall_time);
                }
                self.verifications.push(verification);
                continue;
            };
            self.cancel_commands(&batch);
            self.deliveries.mark_verified(link, &batch.cell);
            context.waker().wake_by_ref();
        }
        Ok(())
    }
}

/// Returns the current and the ended values of `cell`. Waits while it is unavailable.
async fn read_values(node: NodeHandle, cell: CellName) -> Result<EventBatch, CellError> {
    let mut subscriber = node.create_subscriber();
    let source = Source { cells: CellSelector::Cell(cell), event_name: None };
    subscribe_source(&mut subscriber, &source, EventPosition::Now, None);
    loop {
        if let UpdateKind::Batch(batch) = subscriber.receive_update().await?.kind {
            return Ok(batch);
        }
    }
}
