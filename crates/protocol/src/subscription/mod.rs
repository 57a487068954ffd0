//! Subscriptions: a node registers its interests once, and hosts push committed events to it.
//!
//! A subscribing node has one *link* (`links`, `link`) to each node that may host a cell of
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
mod cursors;
mod deferred_reads;
mod link;
mod links;
mod location;
mod message;
mod patterns;
mod publisher;
mod queues;
mod registry;

use std::time::Duration;

use catch_ups::CatchUps;
use cellswarm_types::codec::decode;
use cellswarm_types::{
    CellId, CellSelector, EventBatch, FencingToken, Interest, ReplicaId, SubscriberId,
    SubscriptionCommand, SubscriptionId, Timestamp, UpdateResult,
};
use link::SubscriptionLink;
use links::LinkIndex;
pub use message::SubscriptionMessage;
pub(crate) use message::{Deletion, Notice, Segment};
use publisher::Publisher;
use queues::Queues;
use registry::{CellSubscription, Filter, Registry};

use crate::context::Context;
use crate::message::Message;
use crate::replica_table::ReplicaTable;

/// How often a cell is read while its pushes cannot arrive.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A subscribing node probes one of its links this often, which reveals its own isolation.
const POLLS_PER_PROBE: u64 = 2;
const POLLS_PER_CHECKPOINT: u64 = 4;
const POLLS_PER_HOST_CHECK: u64 = 8;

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
    pub update_batches: Vec<(SubscriberId, UpdateResult)>,
    next_poll_at: Timestamp,
    poll_count: u64,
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
        let (peer, relay, frame) = match message {
            SubscriptionMessage::Frame(frame) => (from, None, frame),
            SubscriptionMessage::Relayed { to, .. } if to != context.local_replica() => {
                return context.send(to, message.into());
            }
            SubscriptionMessage::Relayed { from: peer, frame, .. } => (peer, Some(from), frame),
        };
        // The answers to interests must follow the notices that the hosts have already released.
        self.publisher.publish_notices(links, context);
        let index = links.open_link(context, peer);
        let link = links.get_mut(index);
        link.answer_relay = relay.filter(|_| frame.needs_answer).or(link.answer_relay);
        link.handle_session(frame.sender);
        let was_established = link.channel.is_established;
        let Some(items) = link.handle_frame(frame, relay.is_none()) else { return };
        if !was_established {
            self.publisher.remove_interests(index);
            self.registry.register_interests(index);
        }
        for notice in items.iter().filter_map(|item| decode(item).ok()) {
            self.handle_notice(context, replicas, index, notice);
        }
    }

    /// Does all work that is due, and returns the time at which more will be. The caller must also
    /// call it at each maintenance tick.
    pub fn advance(&mut self, context: &mut Context, replicas: &ReplicaTable) -> Option<Timestamp> {
        self.publisher.publish_notices(&mut self.registry.links, context);
        for (read_id, result) in std::mem::take(&mut context.node.event_read_results) {
            self.handle_read_result(context, read_id, result);
        }
        if self.next_poll_at <= context.now {
            self.next_poll_at = context.now + POLL_INTERVAL;
            self.run_poll(context, replicas);
        }
        self.publisher.queue_listings(&mut self.registry.links, context, replicas);
        self.exchange_frames(context, replicas);
        if std::mem::take(&mut self.registry.links.has_new_failure) {
            self.read_unreachable_cells();
        }
        let first_index = self.update_batches.len();
        self.queues.deliver_updates(&mut self.update_batches, &mut self.catch_ups);
        self.remove_earlier_commands(context, first_index);
        self.enforce_budget(context.now);
        self.start_reads(context);
        let links = &self.registry.links;
        self.publisher.find_due_listing(links).map(|_| context.now).or(links.get_next_timeout())
    }

    fn subscribe(&mut self, context: &mut Context, id: SubscriptionId, interest: &Interest) {
        match &interest.cells {
            CellSelector::Pattern(pattern) => self.add_pattern(context, id, pattern, interest),
            CellSelector::Cell(name) => {
                self.registry.cells.insert(id, CellSubscription::new(name, Filter::new(interest)));
                let catch_up = self.catch_ups.request_read(id, name);
                catch_up.start = interest.start;
                catch_up.calendar_start = interest.calendar_start.map(Box::new);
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

    /// Sends the frames that are due. Those of this node's link to itself take effect at once.
    fn exchange_frames(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        loop {
            let messages = self.registry.links.poll_messages(context);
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

    fn handle_notice(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        link: LinkIndex,
        notice: Notice,
    ) {
        let links = &mut self.registry.links;
        let listed_pattern = &mut links.get_mut(link).channel.listed_pattern;
        match notice {
            Notice::Interest(change) => {
                self.publisher.apply_change(links, context, replicas, link, change)
            }
            Notice::Segment(segment) => self.handle_segment(context, link, segment),
            Notice::Released(cell) => self.handle_release(link, cell),
            Notice::Unhosted(cell) => {
                let id = *listed_pattern;
                self.read_unhosted_cell(&cell, id);
            }
            Notice::Listing(id) => *listed_pattern = Some(id),
            Notice::Listed => {
                if let Some(id) = listed_pattern.take()
                    && let Some(subscription) = self.registry.patterns.get_mut(&id)
                    && subscription.unlisted_peers.remove(&link)
                    && subscription.unlisted_peers.is_empty()
                {
                    self.report_pattern_progress(context, false);
                }
            }
        }
    }

    fn handle_segment(&mut self, context: &Context, link: LinkIndex, segment: Segment) {
        let cursor = FencingToken::at_end_of(segment.get_end_version());
        let Segment { cell, stream, base_version, events, deletion } = segment;
        let ended_values = deletion.map(|deletion| deletion.ended_values).unwrap_or_default();
        let batch = EventBatch {
            events,
            ended_values,
            base_version,
            ..EventBatch::new(cell.clone(), cursor)
        };
        let batch = self.queues.share_batch(batch);
        let &SubscriptionLink { peer: host, ref channel, .. } = self.registry.links.get(link);
        let mut ids =
            self.registry.list_matching_patterns(&cell, Some(stream), channel.listed_pattern);
        self.reserve_positions(&ids, &cell, Some(host));
        let has_undated_command = !ids.is_empty() && {
            let clock = context.environment.read_clock();
            let mut ages = batch.value.events.iter().filter_map(|event| event.get_age(&clock));
            ages.any(|age| !age.is_bounded)
        };
        ids.retain(|&id| {
            self.discover_cell(id, &batch.value, link, base_version, has_undated_command)
        });
        for (id, subscription) in self.registry.list_cell_subscriptions(cell.id()) {
            if subscription.filter.stream == stream {
                ids.push(id);
                // Only a quorum read shows which of two hosts is the current one.
                if subscription.location.host() != Some(link) {
                    self.catch_ups.request_cell_read(id, subscription);
                }
            }
        }
        for id in ids {
            self.offer_segment(context, id, base_version, &batch);
        }
    }

    fn handle_release(&mut self, link: LinkIndex, cell: CellId) {
        let mut locations = Vec::new();
        for (id, subscription) in self.registry.list_cell_subscriptions(cell) {
            if subscription.location.host() == Some(link) {
                self.catch_ups.request_cell_read(id, subscription);
                locations.push((id, subscription.location.without_host()));
            }
        }
        locations.into_iter().for_each(|(id, location)| self.registry.set_location(id, location));
    }

    fn run_poll(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        self.poll_count += 1;
        let is_probe_due =
            self.poll_count.is_multiple_of(POLLS_PER_PROBE) && self.count_subscriptions() > 0;
        let links = &mut self.registry.links;
        links.probe_links(is_probe_due.into());
        links.maintain_links(context);
        let timed_out = links.iter().filter(|(_, link)| link.has_session_timed_out(context.now));
        for index in Vec::from_iter(timed_out.map(|(index, _)| index)) {
            self.registry.reset_link(context, index);
            self.publisher.remove_interests(index);
        }
        if self.poll_count.is_multiple_of(POLLS_PER_HOST_CHECK) {
            self.publisher.report_unhosted_cells(&mut self.registry.links, context, replicas);
            self.read_cells_of_failed_hosts(context);
        }
        self.catch_ups.release_memory();
        self.follow_placement(context);
        if self.registry.links.iter().any(|(_, link)| link.is_unresponsive()) {
            self.read_unreachable_cells();
        }
        if !self.registry.patterns.is_empty() {
            self.registry.open_member_links(context);
            self.report_pattern_progress(
                context,
                self.poll_count.is_multiple_of(POLLS_PER_CHECKPOINT),
            );
        }
    }

    /// A read makes a replica take over from a failed host, and is relayed around a broken link.
    fn read_unreachable_cells(&mut self) {
        for (id, subscription) in self.registry.cells.iter() {
            if subscription.location.is_unreachable(&self.registry.links)
                && !self.catch_ups.has_cell_read(id)
            {
                self.catch_ups.request_cell_read(id, subscription);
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
        let unhosted: Vec<_> = unhosted.map(|(id, entry)| (id, entry.decode_name())).collect();
        for (id, cell) in unhosted {
            let target = context.environment.select_replicas(&cell);
            self.registry.register_cell(context, id, &target, None);
        }
    }
}
