//! This node's subscriptions, and the interests that they need at other nodes.
//!
//! A subscription to one cell is registered at all of the cell's replicas, so a new host pushes
//! from its first commit. A subscription to a pattern is registered at every member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_types::{
    CellId, CellName, CellPattern, EventPosition, EventStream, FencingToken, Interest, ReplicaId,
    SubscriptionId, SwarmTime, Timestamp, Version,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::links::{LinkIndex, Links};
use super::message::InterestChange;
use crate::context::Context;

/// What a subscription takes from each of its cells.
#[derive(Clone, Copy)]
pub(super) struct Filter {
    pub stream: EventStream,
    pub includes_current_values: bool,
    /// A hash needs no allocation, and a byte array no padding.
    event_name_hash: Option<[u8; 8]>,
}

fn hash_event_name(name: &str) -> [u8; 8] {
    xxh3_64(name.as_bytes()).to_le_bytes()
}

impl Filter {
    pub fn new(interest: &Interest) -> Self {
        Self {
            stream: interest.stream,
            includes_current_values: interest.includes_current_values,
            event_name_hash: interest.event_name.as_deref().map(hash_event_name),
        }
    }

    pub fn matches_name(&self, event_name: &str) -> bool {
        self.event_name_hash.is_none_or(|hash| hash == hash_event_name(event_name))
    }
}

/// Where a cell was at its last read. A cell that does not exist has its target, and no host.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Location {
    pub replicas: SmallVec<[LinkIndex; 7]>,
    pub host: Option<LinkIndex>,
}

impl Location {
    /// True if the cell may be unavailable, or may have a host whose pushes cannot arrive.
    pub fn is_unreachable(&self, context: &Context, links: &Links) -> bool {
        let mut replicas = self.replicas.iter().map(|&index| links.get(index));
        let unresponsive_count = replicas.clone().filter(|link| link.is_unresponsive()).count();
        2 * unresponsive_count >= self.replicas.len()
            || match self.host {
                Some(host) => links.get(host).is_unresponsive(),
                None => replicas.any(|link| link.is_partitioned(context, Duration::ZERO)),
            }
    }
}

pub(super) struct CellSubscription {
    pub name: CellName,
    pub filter: Filter,
    pub location: Location,
    pub cursor: Option<Version>,
}

pub(super) struct PatternSubscription {
    pub pattern: CellPattern,
    pub filter: Filter,
    pub start: EventPosition,
    pub start_time: SwarmTime,
    pub start_tokens: FxHashMap<CellId, FencingToken>,
    pub cursors: FxHashMap<CellId, Version>,
    /// The peers whose listing the first checkpoint waits for.
    pub unlisted_peers: BTreeSet<ReplicaId>,
    /// Of the last checkpoint.
    pub resume_time: Option<SwarmTime>,
    pub is_unavailable: bool,
    pub available_since: Timestamp,
}

#[derive(Default)]
pub(super) struct Registry {
    /// Boxed, because a third of a tree's slots are empty.
    pub cells: BTreeMap<SubscriptionId, Box<CellSubscription>>,
    pub patterns: BTreeMap<SubscriptionId, PatternSubscription>,
    pub links: Links,
}

impl Registry {
    pub fn list_cell_subscriptions(
        &self,
        cell: CellId,
    ) -> impl Iterator<Item = (SubscriptionId, &CellSubscription)> {
        let entries = self.cells.range(SubscriptionId::get_cell_range(cell));
        entries.map(|(&id, subscription)| (id, &**subscription))
    }

    /// Lists the patterns that match `cell`, and `stream` if it is given.
    pub fn list_matching_patterns(
        &self,
        cell: &CellName,
        stream: Option<EventStream>,
    ) -> Vec<SubscriptionId> {
        let matches = |subscription: &PatternSubscription| {
            stream.is_none_or(|stream| stream == subscription.filter.stream)
                && subscription.pattern.matches_cell(cell)
        };
        self.patterns.iter().filter(|(_, entry)| matches(entry)).map(|(&id, _)| id).collect()
    }

    pub fn get_filter(&self, id: SubscriptionId) -> Option<Filter> {
        match self.cells.get(&id) {
            Some(subscription) => Some(subscription.filter),
            None => Some(self.patterns.get(&id)?.filter),
        }
    }

    /// Returns the version of `cell` up to which the subscription has been given every event.
    pub fn get_cursor(&self, id: SubscriptionId, cell: CellId) -> Option<Version> {
        match self.cells.get(&id) {
            Some(subscription) => subscription.cursor,
            None => self.patterns.get(&id)?.cursors.get(&cell).copied(),
        }
    }

    pub fn set_cursor(&mut self, id: SubscriptionId, cell: CellId, cursor: Option<Version>) {
        if let Some(subscription) = self.cells.get_mut(&id) {
            subscription.cursor = cursor;
        } else if let Some(subscription) = self.patterns.get_mut(&id) {
            match cursor {
                Some(version) => subscription.cursors.insert(cell, version),
                None => subscription.cursors.remove(&cell),
            };
        }
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.set_location(id, Location::default());
        self.cells.remove(&id);
        if self.patterns.remove(&id).is_some() {
            self.links.broadcast_change(&InterestChange::RemovePattern { id });
        }
    }

    /// Moves the interest of a subscription to one cell to `replicas`, which include any `host`.
    pub fn register_cell(
        &mut self,
        context: &mut Context,
        id: SubscriptionId,
        replicas: &[ReplicaId],
        host: Option<ReplicaId>,
    ) {
        if self.cells.contains_key(&id) {
            let location = Location {
                replicas: replicas
                    .iter()
                    .map(|&peer| self.links.open_link(context, peer))
                    .collect(),
                host: host.and_then(|peer| self.links.find_index(peer)),
            };
            self.set_location(id, location);
        }
    }

    /// Sends only the changes that no other subscription to the same stream makes redundant.
    pub fn set_location(&mut self, id: SubscriptionId, location: Location) {
        let Some(subscription) = self.cells.get_mut(&id) else { return };
        let previous = std::mem::replace(&mut subscription.location, location.clone());
        let (cell, stream) = (subscription.name.id(), subscription.filter.stream);
        let others = self
            .cells
            .range(SubscriptionId::get_cell_range(cell))
            .filter(|(other_id, other)| **other_id != id && other.filter.stream == stream)
            .map(|(_, other)| &other.location);
        let is_shared = |index| others.clone().any(|other| other.replicas.contains(&index));
        for &index in &location.replicas {
            let expects_host = location.host == Some(index);
            let link = self.links.get_mut(index);
            link.replica_use_count += 1;
            link.host_use_count += usize::from(expects_host);
            let is_registered = if expects_host {
                others.clone().chain([&previous]).any(|other| other.host == location.host)
            } else {
                previous.replicas.contains(&index) || is_shared(index)
            };
            if !is_registered {
                let change = InterestChange::AddCell { cell, stream, expects_host };
                self.links.send_change(index, &change);
            }
        }
        for &index in &previous.replicas {
            let link = self.links.get_mut(index);
            link.replica_use_count -= 1;
            link.host_use_count -= usize::from(previous.host == Some(index));
            if !location.replicas.contains(&index) && !is_shared(index) {
                self.links.send_change(index, &InterestChange::RemoveCell { cell, stream });
            }
        }
    }

    /// Opens a link to each live member, this node included, and returns those members.
    pub fn open_member_links(&mut self, context: &mut Context) -> BTreeSet<ReplicaId> {
        let mut members = BTreeSet::from_iter(context.environment.list_live_peers());
        members.insert(context.local_replica());
        for &member in &members {
            self.links.open_link(context, member);
        }
        members
    }

    /// Sends all interests to the peers that have none of them.
    pub fn register_on_new_links(&mut self) {
        let new_indexes = std::mem::take(&mut self.links.new_indexes);
        if new_indexes.is_empty() {
            return;
        }
        for subscription in self.cells.values() {
            let CellSubscription { name, filter, location, .. } = &**subscription;
            for &index in location.replicas.iter().filter(|index| new_indexes.contains(index)) {
                let change = InterestChange::AddCell {
                    cell: name.id(),
                    stream: filter.stream,
                    expects_host: location.host == Some(index),
                };
                self.links.send_change(index, &change);
            }
        }
        for (&id, subscription) in &self.patterns {
            let change = subscription.create_interest_change(id);
            new_indexes.iter().for_each(|&index| self.links.send_change(index, &change));
        }
    }
}
