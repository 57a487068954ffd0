//! The subscribing end of links: one for each node at which this node has an interest.
//!
//! Keep-alives are per link, so their rate does not depend on the number of subscriptions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{PeerStatus, ReplicaId, SubscriptionId, Timestamp};

use super::channel::Channel;
use super::message::{
    Frame, INTEREST_TRANSFER_KEY, InterestChange, LinkId, Notice, SubscriptionMessage,
};
use super::publisher::LINK_TIMEOUT;
use crate::context::Context;

/// Bounds the delay of an event that its host committed just before it failed.
const HOST_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(800);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
const _: () = assert!(3 * KEEP_ALIVE_INTERVAL.as_secs() < LINK_TIMEOUT.as_secs());
/// Bounds the queue of an unresponsive link: it then starts again, with only the current interests.
const MAX_REMOVAL_BYTES: usize = 16 << 10;

/// Stands for a peer in two bytes, for as long as a subscription refers to it.
pub(super) type LinkIndex = u16;

pub(super) struct Link {
    pub peer: ReplicaId,
    /// The number of subscriptions to one cell of which the peer is a replica.
    pub replica_use_count: usize,
    /// The number of subscriptions to one cell of which the peer is the host.
    pub host_use_count: usize,
    /// The pattern whose listing the peer is sending.
    pub listed_pattern: Option<SubscriptionId>,
    channel: Channel,
    received_at: Timestamp,
    /// The length of the changes that removed an interest since the last answer.
    removal_bytes: usize,
}

impl Link {
    pub fn is_unresponsive(&self) -> bool {
        self.channel.is_unresponsive()
    }

    /// True if other nodes reach the peer, but this one has not for at least `duration`.
    pub fn is_partitioned(&self, context: &Context, duration: Duration) -> bool {
        self.is_unresponsive()
            && context.is_alive(self.peer)
            && context.now - self.received_at >= duration
    }
}

#[derive(Default)]
pub(super) struct Links {
    links: BTreeMap<LinkIndex, Link>,
    indexes: BTreeMap<ReplicaId, LinkIndex>,
    /// The links that may have a frame to send.
    active_indexes: BTreeSet<LinkIndex>,
    /// The links whose peer has none of this node's interests, for the caller to register them.
    pub new_indexes: BTreeSet<LinkIndex>,
    /// Set when a link becomes unresponsive.
    pub has_new_failure: bool,
}

fn create_channel(context: &mut Context) -> Channel {
    Channel::new(LinkId { subscriber_nonce: context.draw_random(), publisher_nonce: None })
}

impl Links {
    pub fn iter(&self) -> impl Iterator<Item = (LinkIndex, &Link)> {
        self.links.iter().map(|(&index, link)| (index, link))
    }

    pub fn get(&self, index: LinkIndex) -> &Link {
        &self.links[&index]
    }

    pub fn get_mut(&mut self, index: LinkIndex) -> &mut Link {
        self.links.get_mut(&index).expect("a link stays while a subscription refers to it")
    }

    pub fn find_index(&self, peer: ReplicaId) -> Option<LinkIndex> {
        self.indexes.get(&peer).copied()
    }

    pub fn open_link(&mut self, context: &mut Context, peer: ReplicaId) -> LinkIndex {
        if let Some(index) = self.find_index(peer) {
            return index;
        }
        let index = (0..=LinkIndex::MAX).find(|index| !self.links.contains_key(index));
        let index = index.expect("a swarm has fewer than 65,536 members");
        let link = Link {
            peer,
            replica_use_count: 0,
            host_use_count: 0,
            listed_pattern: None,
            channel: create_channel(context),
            received_at: context.now,
            removal_bytes: 0,
        };
        self.links.insert(index, link);
        self.indexes.insert(peer, index);
        self.new_indexes.insert(index);
        index
    }

    /// Does nothing for a new link, on which all interests have yet to be registered.
    pub fn send_change(&mut self, index: LinkIndex, change: &InterestChange) {
        if self.new_indexes.contains(&index) {
            return;
        }
        let (link, item) = (self.get_mut(index), encode(change));
        if let InterestChange::RemoveCell { .. } | InterestChange::RemovePattern { .. } = change {
            link.removal_bytes += item.len();
        }
        link.channel.push_item(item.into_boxed_slice().into());
        self.active_indexes.insert(index);
    }

    pub fn broadcast_change(&mut self, change: &InterestChange) {
        let indexes: Vec<_> = self.links.keys().copied().collect();
        indexes.into_iter().for_each(|index| self.send_change(index, change));
    }

    /// Returns the new notices of `frame`.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        index: LinkIndex,
        frame: Frame,
    ) -> Vec<Notice> {
        self.active_indexes.insert(index);
        let link = self.get_mut(index);
        let id = &mut link.channel.id;
        if id.subscriber_nonce == frame.link.subscriber_nonce && id.publisher_nonce.is_none() {
            (*id, link.listed_pattern) = (frame.link, None);
        }
        if *id != frame.link {
            self.handle_reset(context, index, frame.link);
            return Vec::new();
        }
        (link.received_at, link.removal_bytes) = (context.now, 0);
        link.channel.handle_frame(frame).iter().filter_map(|item| decode(item).ok()).collect()
    }

    pub fn handle_reset(&mut self, context: &mut Context, index: LinkIndex, id: LinkId) {
        let link = self.get_mut(index);
        if link.channel.id.subscriber_nonce == id.subscriber_nonce {
            link.channel = create_channel(context);
            self.new_indexes.insert(index);
        }
    }

    /// Starts the keep-alives that are due, and closes unused links. A pattern uses the link to
    /// every member.
    pub fn maintain_links(&mut self, context: &mut Context, has_patterns: bool) {
        self.links.retain(|index, link| {
            let status = context.get_status(link.peer);
            if link.replica_use_count == 0 && (!has_patterns || status == PeerStatus::Unknown) {
                self.indexes.remove(&link.peer);
                self.new_indexes.remove(index);
                return false;
            }
            if link.removal_bytes > MAX_REMOVAL_BYTES && link.is_unresponsive() {
                (link.channel, link.removal_bytes) = (create_channel(context), 0);
                self.new_indexes.insert(*index);
            }
            let is_urgent = link.host_use_count > 0 || !status.is_alive();
            let interval = if is_urgent { HOST_KEEP_ALIVE_INTERVAL } else { KEEP_ALIVE_INTERVAL };
            if context.now - link.received_at >= interval {
                link.channel.start_probe();
                self.active_indexes.insert(*index);
            }
            true
        });
    }

    pub fn poll_messages(
        &mut self,
        context: &mut Context,
        messages: &mut Vec<(ReplicaId, SubscriptionMessage)>,
    ) {
        self.active_indexes.retain(|index| {
            let Some(link) = self.links.get_mut(index) else { return false };
            let was_unresponsive = link.is_unresponsive();
            let frame = link.channel.poll_frame(context, link.peer, INTEREST_TRANSFER_KEY);
            messages.extend(frame.map(|frame| (link.peer, SubscriptionMessage::Interests(frame))));
            if link.is_unresponsive() && !was_unresponsive {
                self.has_new_failure = true;
                context.environment.report_unresponsive(link.peer);
            }
            if link.is_unresponsive() && !context.is_alive(link.peer) {
                // The silence of a peer that is down is no sign of a partial partition.
                link.received_at = context.now;
            }
            link.channel.get_resend_time().is_some()
        });
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let links = self.active_indexes.iter().filter_map(|index| self.links.get(index));
        links.filter_map(|link| link.channel.get_resend_time()).min()
    }
}
