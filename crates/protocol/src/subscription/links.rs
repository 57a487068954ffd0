//! This node's links. Each carries the interests and the notices of both of its ends.
//!
//! An idle link sends nothing of its own. It is probed when gossip reports a failure or a restart of
//! its peer. The frames of an unresponsive link to a live peer also go through a third node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{RateBucket, ReplicaId, Timestamp};

use super::link::SubscriptionLink;
use super::message::SubscriptionMessage;
use crate::context::Context;

/// Gossip needs many seconds to tell an isolated node of all its peers. So each unexpected failure
/// of a link starts this many further probes.
const PROBES_PER_FAILURE: usize = 6;
/// Each subscription changes the interests at five replicas. When all clients of a node subscribe
/// at once, this limit merges the changes for followers, and sends them after the reads.
const DEFERRED_FRAME_INTERVAL: Duration = Duration::from_millis(25);
const DEFERRED_FRAME_BURST: u32 = 32;

/// Stands for a peer in two bytes.
pub(super) type LinkIndex = u16;

#[derive(Default)]
pub(super) struct Links {
    links: BTreeMap<LinkIndex, SubscriptionLink>,
    indexes: BTreeMap<ReplicaId, LinkIndex>,
    /// The links that may have a frame to send.
    active_indexes: BTreeSet<LinkIndex>,
    /// The links that may have deferred items, each with the time since which it has had them.
    deferred_indexes: BTreeMap<LinkIndex, Timestamp>,
    deferred_frames: RateBucket,
    next_probe_index: LinkIndex,
    /// Set when a link becomes unresponsive.
    pub has_new_failure: bool,
}

impl Links {
    pub fn iter(&self) -> impl Iterator<Item = (LinkIndex, &SubscriptionLink)> {
        self.links.iter().map(|(&index, link)| (index, link))
    }

    pub fn get(&self, index: LinkIndex) -> &SubscriptionLink {
        &self.links[&index]
    }

    pub fn get_mut(&mut self, index: LinkIndex) -> &mut SubscriptionLink {
        self.active_indexes.insert(index);
        self.links.get_mut(&index).expect("a link stays while a subscription refers to it")
    }

    pub fn open_link(&mut self, context: &Context, peer: ReplicaId) -> LinkIndex {
        *self.indexes.entry(peer).or_insert_with(|| {
            let index = (0..LinkIndex::MAX).find(|index| !self.links.contains_key(index));
            let index = index.expect("a swarm has fewer than 65,535 members");
            self.links.insert(index, SubscriptionLink::new(context, peer));
            self.active_indexes.insert(index);
            index
        })
    }

    pub fn remove_link(&mut self, index: LinkIndex) {
        self.links.remove(&index);
        self.indexes.retain(|_, other| *other != index);
    }

    pub fn is_peer_responsive(&self, peer: ReplicaId) -> bool {
        let link = self.indexes.get(&peer).and_then(|index| self.links.get(index));
        link.is_some_and(|link| !link.is_unresponsive())
    }

    /// Probes the next `count` links, in cyclic order.
    pub fn probe_links(&mut self, count: usize) {
        for _ in 0..count.min(self.links.len()) {
            let mut links = self.links.range(self.next_probe_index..).chain(&self.links);
            let Some((&index, _)) = links.next() else { return };
            self.next_probe_index = index + 1;
            self.get_mut(index).start_probe();
        }
    }

    /// Follows gossip, and retries the unresponsive links to reachable peers. Call it once per poll.
    pub fn maintain_links(&mut self, context: &Context) {
        for (&index, link) in &mut self.links {
            let boot_count = context.environment.get_boot_count(link.peer);
            let has_restarted = std::mem::replace(&mut link.boot_count, boot_count) != boot_count;
            let is_alive = context.is_alive(link.peer);
            if link.is_unresponsive() {
                // The silence of a peer that is down is no sign of a partial partition.
                link.partitioned_poll_count =
                    if is_alive { link.partitioned_poll_count + 1 } else { 0 };
                if is_alive || !context.is_unreachable(link.peer) {
                    self.active_indexes.insert(index);
                }
            } else if (has_restarted || !is_alive) && !is_mutation_active("link_ignores_gossip") {
                link.start_probe();
                self.active_indexes.insert(index);
            }
        }
    }

    /// Probes the links whose deferred items have waited longest, as far as the rate limit allows.
    fn release_deferred_items(&mut self, now: Timestamp) {
        while self.deferred_frames.get_debt(now) < DEFERRED_FRAME_INTERVAL * DEFERRED_FRAME_BURST
            && let Some((&index, _)) = self.deferred_indexes.iter().min_by_key(|(_, time)| **time)
        {
            self.deferred_indexes.remove(&index);
            if self.links.get(&index).is_some_and(SubscriptionLink::has_deferred_items) {
                // Few links need no limit, because each has only one frame in flight.
                if self.links.len() > DEFERRED_FRAME_BURST as usize {
                    self.deferred_frames.charge_cost(now, DEFERRED_FRAME_INTERVAL);
                }
                self.get_mut(index).start_probe();
            }
        }
    }

    pub fn poll_messages(
        &mut self,
        context: &mut Context,
    ) -> Vec<(ReplicaId, SubscriptionMessage)> {
        for index in &self.active_indexes {
            if self.links.get(index).is_some_and(SubscriptionLink::has_deferred_items) {
                self.deferred_indexes.entry(*index).or_insert(context.now);
            }
        }
        if !context.node.peers.is_recovering(context.now) {
            self.release_deferred_items(context.now);
        }
        let (mut messages, mut failure_count) = (Vec::new(), 0);
        self.active_indexes.retain(|&index| {
            let Some(link) = self.links.get_mut(&index) else { return false };
            let (peer, was_unresponsive) = (link.peer, link.is_unresponsive());
            let is_resend = link.has_sent_frame();
            let Some(frame) = link.poll_frame(context) else {
                return link.get_resend_time().is_some();
            };
            self.has_new_failure |= link.is_unresponsive() && !was_unresponsive;
            // A peer that has just returned has had no frame to answer yet.
            let has_returned = was_unresponsive && link.partitioned_poll_count <= 1;
            if frame.needs_answer
                && link.is_unresponsive()
                && context.is_alive(peer)
                && !has_returned
            {
                failure_count += usize::from(!was_unresponsive);
                context.environment.report_unresponsive(peer);
                link.select_relay(context);
            }
            messages.extend(link.address_frame(context, frame, is_resend));
            link.get_resend_time().is_some()
        });
        self.probe_links(failure_count * PROBES_PER_FAILURE);
        messages
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        self.active_indexes.iter().filter_map(|&index| self.get(index).get_resend_time()).min()
    }
}
