//! Subscriptions: a node registers its interests once, and hosts push committed events to it.
//!
//! A subscribing node has one *link* (`links`, `channel`) to each node that may host a cell of
//! interest. That node's `publisher` pushes *segments* of the cell's history over it. Each
//! subscription has a *cursor* for each of its cells (`cursors`), and falls back to a quorum read
//! (`catch_ups`) at its start, after a change of host, and when a segment is missing. The resulting
//! updates wait in `queues`. See journal/subscriptions.md.
//!
//! # Invariant
//!
//! For each cell, a subscription receives only committed events, in token order, and every one
//! unless it is told of a gap. Links and timeouts affect only when it receives them.

mod catch_ups;
mod channel;
mod cursors;
mod dense_map;
mod links;
mod location;
mod message;
mod patterns;
mod publisher;
mod queues;
mod registry;

use std::time::Duration;

use catch_ups::CatchUps;
use cellswarm_types::{
    CellId, CellSelector, EventBatch, FencingToken, Interest, ReplicaId, SubscriberId,
    SubscriptionCommand, SubscriptionId, Timestamp, UpdateResult,
};
use links::{Link, LinkIndex};
pub use message::SubscriptionMessage;
pub(crate) use message::{Notice, Segment};
use publisher::Publisher;
use queues::Queues;
use registry::{CellSubscription, Filter, Registry};

use crate::context::Context;
use crate::message::Message;
use crate::replica_table::ReplicaTable;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a cell is read while its pushes cannot arrive.
const TICKS_PER_POLL: u64 = 5;
const TICKS_PER_CHECKPOINT: u64 = 4 * TICKS_PER_POLL;
const TICKS_PER_HOST_CHECK: u64 = 8 * TICKS_PER_POLL;

impl From<SubscriptionMessage> for Message {
    fn from(message: SubscriptionMessage) -> Self {
        Self::Subscription(Box::new(message))
    }
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    publisher: Publisher,
    registry: Registry,
    catch_ups: CatchUps,
    queues: Queues,
    /// The answers to [`SubscriptionCommand::RequestUpdates`], for the driver to take.
    pub deliveries: Vec<(SubscriberId, UpdateResult)>,
    next_tick_at: Timestamp,
    tick_count: u64,
    /// The placement for which the subscriptions to absent cells are registered.
    placement_version: u64,
}

impl Subscriptions {
    /// True if a node has registered a subscription to `cell` here, other than by a pattern.
    pub fn has_cell_subscriber(&self, cell: CellId) -> bool {
        self.publisher.has_cell_subscriber(cell)
    }

    pub fn count_subscriptions(&self) -> usize {
        self.registry.cells.len() + self.registry.patterns.len()
    }

    pub fn handle_command(&mut self, context: &mut Context, command: SubscriptionCommand) {
        match command {
            SubscriptionCommand::Subscribe(id, interest) => self.subscribe(context, id, &interest),
            SubscriptionCommand::Unsubscribe(id) => self.unsubscribe(id),
            SubscriptionCommand::RequestUpdates(subscriber) => {
                self.queues.request_updates(subscriber)
            }
            SubscriptionCommand::Close(subscriber) => {
                self.end_subscriptions(subscriber);
                self.queues.remove_subscriber(subscriber);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        from: ReplicaId,
        message: SubscriptionMessage,
    ) {
        let links = &mut self.registry.links;
        match (message, links.find_index(from)) {
            (SubscriptionMessage::Interests(frame), _) => {
                // The answers must follow the notices that the hosts have already released.
                self.publisher.publish_notices(context);
                self.publisher.handle_frame(context, replicas, from, frame);
            }
            (SubscriptionMessage::Notices(frame), Some(link)) => {
                for notice in links.handle_frame(context, link, frame) {
                    self.handle_notice(context, link, notice);
                }
            }
            (SubscriptionMessage::Reset(id), Some(link)) => links.handle_reset(context, link, id),
            (_, None) => {}
        }
    }

    /// Does all work that is due, and returns the time at which more will be. The caller must also
    /// call it every [`TICK_INTERVAL`].
    pub fn advance(&mut self, context: &mut Context, replicas: &ReplicaTable) -> Option<Timestamp> {
        self.publisher.publish_notices(context);
        for (read_id, result) in std::mem::take(&mut context.node.event_read_results) {
            self.handle_read_result(context, read_id, result);
        }
        if self.next_tick_at <= context.now {
            self.next_tick_at = context.now + TICK_INTERVAL;
            self.run_tick(context, replicas);
        }
        self.publisher.queue_listings(context, replicas);
        self.exchange_frames(context, replicas);
        if std::mem::take(&mut self.registry.links.has_new_failure) {
            self.read_unreachable_cells(context);
        }
        self.deliver_updates();
        self.enforce_budget(context.now);
        self.start_reads(context);
        let timeouts = [
            self.publisher.get_next_timeout(context.now),
            self.registry.links.get_next_timeout(),
            (self.count_subscriptions() > 0).then_some(self.next_tick_at),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn subscribe(&mut self, context: &mut Context, id: SubscriptionId, interest: &Interest) {
        match &interest.cells {
            CellSelector::Pattern(pattern) => self.add_pattern(context, id, pattern, interest),
            CellSelector::Cell(name) => {
                self.registry.cells.insert(id, CellSubscription::new(name, Filter::new(interest)));
                self.catch_ups.request_read(context.now, id, name).start =
                    interest.get_start(name.id());
            }
        }
    }

    fn unsubscribe(&mut self, id: SubscriptionId) {
        self.registry.remove_subscription(id);
        self.catch_ups.remove_subscription(id);
    }

    fn end_subscriptions(&mut self, subscriber: SubscriberId) {
        for id in self.registry.list_subscriptions(subscriber) {
            self.unsubscribe(id);
        }
    }

    fn deliver_updates(&mut self) {
        for key in self.queues.deliver_updates(&mut self.deliveries) {
            self.catch_ups.resume_reads(key);
        }
    }

    /// Sends the frames that are due. Those of this node's link to itself take effect at once.
    fn exchange_frames(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        loop {
            let mut messages = Vec::new();
            self.registry.register_on_new_links();
            self.registry.links.poll_messages(context, &mut messages);
            self.publisher.poll_messages(context, &mut messages);
            if messages.is_empty() {
                return;
            }
            for (peer, message) in messages {
                if peer == context.local_replica() {
                    self.handle_message(context, replicas, peer, message);
                } else {
                    context.send(peer, message.into());
                }
            }
        }
    }

    fn handle_notice(&mut self, context: &mut Context, link: LinkIndex, notice: Notice) {
        match notice {
            Notice::Segment(segment) => self.handle_segment(context, link, segment),
            Notice::Released(cell) => self.handle_release(context.now, link, cell),
            Notice::Unhosted(cell) => {
                let id = self.registry.links.get(link).listed_pattern;
                self.read_unhosted_cell(
                    self.registry.list_matching_patterns(&cell, None, id),
                    &cell,
                );
            }
            Notice::Listing(id) => self.registry.links.get_mut(link).listed_pattern = Some(id),
            Notice::Listed => {
                if let Some(id) = self.registry.links.get_mut(link).listed_pattern.take()
                    && let Some(subscription) = self.registry.patterns.get_mut(&id)
                    && subscription.unlisted_peers.remove(&self.registry.links.get(link).peer)
                    && subscription.unlisted_peers.is_empty()
                {
                    self.report_pattern_progress(context, false);
                }
            }
        }
    }

    fn handle_segment(&mut self, context: &Context, link: LinkIndex, segment: Segment) {
        let cursor = FencingToken::at_end_of(segment.get_end_version());
        let Segment { cell, stream, base_version, events } = segment;
        let batch =
            self.queues.share_batch(EventBatch { events, ..EventBatch::new(cell.clone(), cursor) });
        let &Link { peer: host, listed_pattern, .. } = self.registry.links.get(link);
        let mut ids = self.registry.list_matching_patterns(&cell, Some(stream), listed_pattern);
        self.reserve_positions(&ids, &cell, Some(host));
        ids.iter().for_each(|&id| self.discover_cell(id, cell.id(), host, base_version));
        for (id, subscription) in self.registry.list_cell_subscriptions(cell.id()) {
            if subscription.filter.stream == stream {
                ids.push(id);
                // Only a quorum read shows which of two hosts is the current one.
                if subscription.location.host() != Some(link) {
                    self.catch_ups.request_read(context.now, id, &cell);
                }
            }
        }
        for id in ids {
            self.offer_segment(context.now, id, base_version, &batch);
        }
    }

    fn handle_release(&mut self, now: Timestamp, link: LinkIndex, cell: CellId) {
        let mut locations = Vec::new();
        for (id, subscription) in self.registry.list_cell_subscriptions(cell) {
            if subscription.location.host() == Some(link) {
                self.catch_ups.request_read(now, id, &subscription.decode_name());
                locations.push((id, subscription.location.without_host()));
            }
        }
        locations.into_iter().for_each(|(id, location)| self.registry.set_location(id, location));
    }

    fn run_tick(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        let has_patterns = !self.registry.patterns.is_empty();
        self.registry.links.maintain_links(context, has_patterns);
        self.tick_count += 1;
        if !self.tick_count.is_multiple_of(TICKS_PER_POLL) {
            return;
        }
        self.publisher.close_silent_links(context);
        if self.tick_count.is_multiple_of(TICKS_PER_HOST_CHECK) {
            self.publisher.report_unhosted_cells(context, replicas);
            self.read_cells_of_failed_hosts(context);
        }
        self.catch_ups.release_memory();
        self.follow_placement(context);
        if self.registry.links.iter().any(|(_, link)| link.is_unresponsive()) {
            self.read_unreachable_cells(context);
        }
        if has_patterns {
            self.registry.open_member_links(context);
            self.report_pattern_progress(
                context,
                self.tick_count.is_multiple_of(TICKS_PER_CHECKPOINT),
            );
        }
    }

    /// A read makes a replica take over from a failed host, and is relayed around a broken link.
    fn read_unreachable_cells(&mut self, context: &Context) {
        for (id, subscription) in self.registry.cells.iter() {
            if subscription.location.is_unreachable(context, &self.registry.links)
                && !self.catch_ups.contains((id, id.selector_id()))
            {
                self.catch_ups.request_read(context.now, id, &subscription.decode_name());
            }
        }
    }

    /// Keeps the subscriptions to absent cells registered where those cells would be created.
    fn follow_placement(&mut self, context: &mut Context) {
        let version = context.environment.get_placement_version();
        if std::mem::replace(&mut self.placement_version, version) == version {
            return;
        }
        let unhosted =
            self.registry.cells.iter().filter(|(_, entry)| entry.location.host().is_none());
        let unhosted: Vec<_> = unhosted.map(|(id, _)| (id, id.selector_id())).collect();
        for (id, cell) in unhosted {
            let target = context.environment.select_replicas(cell);
            self.registry.register_cell(context, id, &target, None);
        }
    }
}
