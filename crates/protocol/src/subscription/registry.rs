//! This node's subscriptions, and the interests that they need at other nodes.
//!
//! A subscription to one cell is registered at all of the cell's replicas, so a new host pushes
//! from its first commit. A subscription to a pattern is registered at every member.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::Bound;

use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    CalendarStart, CellId, CellName, CellPattern, DenseMap, EndedValue, EventPosition, EventStream,
    Interest, PeerStatus, ReplicaId, SubscriberId, SubscriptionId, SwarmTime, Timestamp, Version,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::links::{LinkIndex, Links};
use super::location::Location;
use super::message::InterestChange;
use crate::context::Context;

/// What a subscription takes from each of its cells.
#[derive(Clone, Copy)]
pub(super) struct Filter {
    pub stream: EventStream,
    pub includes_current_values: bool,
    /// A hash needs no allocation, and a byte array no padding. Zero matches every name.
    event_name_hash: [u8; 6],
}

fn hash_event_name(name: &str) -> [u8; 6] {
    let [hash @ .., _, _] = (xxh3_64(name.as_bytes()) | 1).to_le_bytes();
    hash
}

impl Filter {
    pub fn new(interest: &Interest) -> Self {
        Self {
            stream: interest.stream,
            includes_current_values: interest.includes_current_values,
            event_name_hash: interest
                .event_name
                .as_deref()
                .map(hash_event_name)
                .unwrap_or_default(),
        }
    }

    pub fn matches_name(&self, event_name: &str) -> bool {
        self.event_name_hash == [0; 6] || self.event_name_hash == hash_event_name(event_name)
    }

    pub fn matches_ended_value(&self, value: &EndedValue) -> bool {
        self.includes_current_values && self.matches_name(&value.name)
    }
}

/// An idle subscription consists of little else, so it has no padding and usually no allocation.
pub(super) struct CellSubscription {
    encoded_name: SmallVec<[u8; 32]>,
    pub filter: Filter,
    pub location: Location,
    /// The version after the cursor.
    next_version: Option<NonZeroU64>,
}

impl CellSubscription {
    pub fn new(name: &CellName, filter: Filter) -> Self {
        let encoded_name = SmallVec::from_slice(&encode(name));
        Self { encoded_name, filter, location: Location::default(), next_version: None }
    }

    pub fn has_cursor(&self) -> bool {
        self.next_version.is_some()
    }

    pub fn decode_name(&self) -> CellName {
        decode(&self.encoded_name).expect("`new` has encoded a name")
    }
}

pub(super) struct PatternSubscription {
    pub pattern: CellPattern,
    pub filter: Filter,
    pub start: EventPosition,
    pub creation_time: SwarmTime,
    pub start_time: SwarmTime,
    pub calendar_start: Option<CalendarStart>,
    pub deleted_since: Option<SwarmTime>,
    pub cursors: DenseMap<CellId, Version>,
    /// The cells that need a read, and have no catch-up yet. A version other than 0 replaces
    /// `start_time` for the first read.
    pub unread_cells: DenseMap<CellId, Version>,
    /// Reads start in cyclic order of cell ID, from this one on.
    pub next_read_cell: CellId,
    /// The peers whose listing the first checkpoint waits for.
    pub unlisted_peers: BTreeSet<LinkIndex>,
    /// Of the last checkpoint.
    pub resume_time: Option<SwarmTime>,
    pub is_unavailable: bool,
    pub available_since: Timestamp,
}

#[derive(Default)]
pub(super) struct Registry {
    pub cells: DenseMap<SubscriptionId, CellSubscription>,
    pub patterns: BTreeMap<SubscriptionId, PatternSubscription>,
    /// The cells of all patterns, each with its last known host.
    pub pattern_hosts: FxHashMap<CellId, (CellName, Option<ReplicaId>)>,
    pub links: Links,
}

impl Registry {
    pub fn list_cell_subscriptions(
        &self,
        cell: CellId,
    ) -> impl Iterator<Item = (SubscriptionId, &CellSubscription)> {
        self.cells.range(SubscriptionId::get_cell_range(cell))
    }

    pub fn list_subscriptions(&self, subscriber: SubscriberId) -> Vec<SubscriptionId> {
        let ids = self.cells.iter().map(|(id, _)| id).chain(self.patterns.keys().copied());
        ids.filter(|id| id.subscriber() == subscriber).collect()
    }

    /// Lists the patterns that match `cell`, and `stream` and `id` if they are given.
    pub fn list_matching_patterns(
        &self,
        cell: &CellName,
        stream: Option<EventStream>,
        id: Option<SubscriptionId>,
    ) -> Vec<SubscriptionId> {
        let matches = |subscription: &PatternSubscription| {
            stream.is_none_or(|stream| stream == subscription.filter.stream)
                && subscription.pattern.matches_cell(cell)
        };
        let bound = id.map_or(Bound::Unbounded, Bound::Included);
        self.patterns
            .range((bound, bound))
            .filter(|(_, entry)| matches(entry))
            .map(|(&id, _)| id)
            .collect()
    }

    pub fn get_filter(&self, id: SubscriptionId) -> Option<Filter> {
        match self.cells.get(&id) {
            Some(subscription) => Some(subscription.filter),
            None => Some(self.patterns.get(&id)?.filter),
        }
    }

    pub fn get_calendar_start(&self, id: SubscriptionId) -> Option<CalendarStart> {
        self.patterns.get(&id)?.calendar_start
    }

    /// Returns the version of `cell` up to which the subscription has been given every event.
    pub fn get_cursor(&self, id: SubscriptionId, cell: CellId) -> Option<Version> {
        match self.cells.get(&id) {
            Some(subscription) => subscription.next_version.map(|version| version.get() - 1),
            None => self.patterns.get(&id)?.cursors.get(&cell).copied(),
        }
    }

    pub fn set_cursor(&mut self, id: SubscriptionId, cell: CellId, cursor: Option<Version>) {
        if let Some(subscription) = self.cells.get_mut(&id) {
            subscription.next_version =
                cursor.map(|version| NonZeroU64::MIN.saturating_add(version));
        } else if let Some(subscription) = self.patterns.get_mut(&id) {
            match cursor {
                Some(version) => subscription.cursors.insert(cell, version),
                None => subscription.cursors.remove(&cell),
            }
        }
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.set_location(id, Location::default());
        self.cells.remove(&id);
        if let Some(removed) = self.patterns.remove(&id) {
            self.broadcast_change(|| InterestChange::RemovePattern { id });
            self.pattern_hosts.retain(|_, (cell, _)| {
                !removed.pattern.matches_cell(cell)
                    || self.patterns.values().any(|other| other.pattern.matches_cell(cell))
            });
            self.pattern_hosts.shrink_to_fit();
        }
    }

    /// Moves the interest of a subscription to one cell to `replicas`, which include any `host`.
    pub fn register_cell(
        &mut self,
        context: &Context,
        id: SubscriptionId,
        replicas: &[ReplicaId],
        host: Option<ReplicaId>,
    ) {
        if self.cells.get(&id).is_some() {
            let location = Location::open_links(context, &mut self.links, replicas, host);
            self.set_location(id, location);
        }
    }

    /// Sends only the changes that no other subscription to the same stream makes redundant.
    pub fn set_location(&mut self, id: SubscriptionId, location: Location) {
        let Some(subscription) = self.cells.get_mut(&id) else { return };
        let previous = std::mem::replace(&mut subscription.location, location);
        let (cell, stream) = (id.selector_id(), subscription.filter.stream);
        let others = self
            .cells
            .range(SubscriptionId::get_cell_range(cell))
            .filter(|(other_id, other)| *other_id != id && other.filter.stream == stream)
            .map(|(_, other)| &other.location);
        let is_shared = |index| others.clone().any(|other| other.replicas().contains(&index));
        for &index in location.replicas() {
            let expects_host = location.host() == Some(index);
            let is_registered = if expects_host {
                others.clone().chain([&previous]).any(|other| other.host() == location.host())
            } else {
                previous.replicas().contains(&index) || is_shared(index)
            };
            if !is_registered {
                let change = InterestChange::AddCell { cell, stream, expects_host };
                self.links.get_mut(index).queue_change(change, location.may_push_next(index));
            }
        }
        for &index in previous.replicas() {
            if !location.replicas().contains(&index) && !is_shared(index) {
                let change = InterestChange::RemoveCell { cell, stream };
                self.links.get_mut(index).queue_change(change, false);
            }
        }
    }

    /// Opens and returns the links to all live members, this node included.
    pub fn open_member_links(&mut self, context: &Context) -> BTreeSet<LinkIndex> {
        let peers = context.environment.list_live_peers().into_iter();
        peers
            .chain([context.local_replica()])
            .map(|peer| self.links.open_link(context, peer))
            .collect()
    }

    pub fn broadcast_change(&mut self, create_change: impl Fn() -> InterestChange) {
        for index in Vec::from_iter(self.links.iter().map(|(index, _)| index)) {
            self.links.get_mut(index).send_change(create_change());
        }
    }

    /// Starts a new session, or removes the link if it is unused and its peer is no member.
    pub fn reset_link(&mut self, context: &Context, index: LinkIndex) {
        self.patterns.values_mut().for_each(|pattern| _ = pattern.unlisted_peers.remove(&index));
        if context.get_status(self.links.get(index).peer) == PeerStatus::Unknown
            && !self.cells.iter().any(|(_, cell)| cell.location.replicas().contains(&index))
        {
            self.links.remove_link(index);
        } else {
            self.links.get_mut(index).start_session();
        }
    }

    /// Sends all interests over the link `index`, which has just been established.
    pub fn register_interests(&mut self, index: LinkIndex) {
        let link = self.links.get_mut(index);
        for (id, CellSubscription { filter, location, .. }) in self.cells.iter() {
            if location.replicas().contains(&index) {
                let (cell, expects_host) = (id.selector_id(), location.host() == Some(index));
                let change = InterestChange::AddCell { cell, stream: filter.stream, expects_host };
                link.queue_change(change, location.may_push_next(index));
            }
        }
        for (&id, subscription) in &self.patterns {
            link.send_change(subscription.create_interest_change(id));
        }
    }
}
