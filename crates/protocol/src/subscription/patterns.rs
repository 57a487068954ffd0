//! What a subscription to a pattern adds: where it starts in each cell, and its checkpoints.
//!
//! Tokens order only the events of one cell, so a subscriber to many cells resumes from a time.

use std::cell::LazyCell;
use std::time::Duration;

use cellswarm_types::memory::PATTERN_BYTES;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CalendarStart, CellId, CellName, CellPattern, DenseMap, EventBatch, EventPosition,
    FencingToken, Interest, ReplicaId, SubscriptionId, SwarmTime, UpdateKind, Version,
};

use super::catch_ups::CatchUpKey;
use super::link::SubscriptionLink;
use super::links::LinkIndex;
use super::message::InterestChange;
use super::registry::{Filter, PatternSubscription, Registry};
use super::{POLL_INTERVAL, Subscriptions};
use crate::context::Context;

/// A checkpoint stays this far behind the clock, which covers the takeover of a cell whose host
/// failed before it pushed an event.
const CHECKPOINT_LAG: Duration = Duration::from_secs(20);
/// Patterns are unavailable after this node has not reached a live member for this long.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(10);
/// An entry of `cursors` or `unread_cells`, with its spare capacity.
const BYTES_PER_POSITION: usize = 25;
/// An entry of `pattern_hosts`, with its name.
const BYTES_PER_CELL: usize = 96;
/// A pattern with at most this much memory is refused only if no larger one is left.
const SMALL_PATTERN_BYTES: usize = 8 << 10;
/// The patterns take turns to start this many reads.
const READS_PER_TURN: usize = 4;
/// A pattern starts no read while its subscriber has more queued updates.
const MAX_UPDATES_FOR_READ: usize = 64;

/// True if the members that have failed since `time` can be the only ones that know of some cell. A
/// creation or a move needs only a majority of the replicas.
fn may_have_lost_cell(context: &Context, time: SwarmTime) -> bool {
    context.environment.may_have_lost_replica_set(time, context.settings.replica_count / 2 + 1)
}

impl PatternSubscription {
    fn count_bytes(&self) -> usize {
        (self.cursors.len() + self.unread_cells.len()) * BYTES_PER_POSITION
    }

    /// True while a pattern from the present waits for listings. It delivers nothing until then,
    /// because a delayed push, or the listing of a deposed host, can show an old version of a cell.
    fn is_starting(&self) -> bool {
        self.start == EventPosition::Now && !self.unlisted_peers.is_empty()
    }

    /// Makes this starting pattern skip the events of `cell` up to `version`.
    fn raise_start_version(&mut self, cell: CellId, version: Version) {
        if let Some(&cursor) = self.cursors.get(&cell) {
            self.cursors.insert(cell, cursor.max(version));
        } else if let Some(&start) = self.unread_cells.get(&cell) {
            self.unread_cells.insert(cell, start.max(version));
        } else if self.filter.includes_current_values {
            self.unread_cells.insert(cell, version);
        } else {
            self.cursors.insert(cell, version);
        }
    }

    /// Removes the next unread cell. Returns it with the start of a first read.
    fn take_unread_cell(&mut self) -> Option<(CellId, EventPosition)> {
        let find_from = |first| self.unread_cells.range(first..=CellId(u64::MAX)).next();
        let (cell, &version) = find_from(self.next_read_cell).or_else(|| find_from(CellId(0)))?;
        self.unread_cells.remove(&cell);
        self.next_read_cell = CellId(cell.0.wrapping_add(1));
        let start = match self.start {
            start @ EventPosition::After(_) => start,
            _ if version > 0 => EventPosition::After(FencingToken::at_end_of(version)),
            _ => EventPosition::Since(self.start_time),
        };
        Some((cell, start))
    }

    pub fn create_interest_change(&self, id: SubscriptionId) -> InterestChange {
        InterestChange::AddPattern {
            id,
            pattern: self.pattern.clone(),
            resume_time: self
                .deleted_since
                .or(self.resume_time)
                .or((self.start != EventPosition::Now).then_some(self.start_time)),
            stream: self.filter.stream,
            swarm_time: self.creation_time,
        }
    }
}

impl Subscriptions {
    pub(super) fn add_pattern(
        &mut self,
        context: &mut Context,
        id: SubscriptionId,
        pattern: &CellPattern,
        interest: &Interest,
    ) {
        let clock = context.environment.read_clock();
        let subscription = PatternSubscription {
            calendar_start: interest
                .calendar_start
                .or((interest.start == EventPosition::Now).then(|| CalendarStart::new(&clock))),
            deleted_since: interest.deleted_since,
            pattern: pattern.clone(),
            filter: Filter::new(interest),
            start: interest.start,
            creation_time: clock.swarm_time,
            start_time: match interest.start {
                EventPosition::Now => clock.swarm_time,
                EventPosition::After(_) => 0,
                EventPosition::Since(time) => time,
            },
            cursors: DenseMap::default(),
            unread_cells: DenseMap::default(),
            next_read_cell: CellId(0),
            unlisted_peers: self.registry.open_member_links(context),
            resume_time: None,
            is_unavailable: false,
            available_since: context.now,
        };
        self.registry.broadcast_change(|| subscription.create_interest_change(id));
        self.registry.patterns.insert(id, subscription);
    }

    /// Records `cell` for the patterns `ids`. Refuses the subscribers of the newest large patterns
    /// until each of `ids` has memory for one more position.
    pub(super) fn reserve_positions(
        &mut self,
        ids: &[SubscriptionId],
        cell: &CellName,
        host: Option<ReplicaId>,
    ) {
        if ids.is_empty() {
            return;
        }
        self.registry.pattern_hosts.insert(cell.id(), (cell.clone(), host));
        loop {
            let Registry { patterns, pattern_hosts, .. } = &self.registry;
            let byte_count = patterns.values().map(PatternSubscription::count_bytes).sum::<usize>()
                + pattern_hosts.len() * BYTES_PER_CELL;
            if byte_count + ids.len() * BYTES_PER_POSITION <= PATTERN_BYTES {
                return;
            }
            let newest = patterns.iter().max_by_key(|(_, pattern)| {
                (pattern.count_bytes() > SMALL_PATTERN_BYTES, pattern.creation_time)
            });
            let Some(subscriber) = newest.map(|(id, _)| id.subscriber()) else { return };
            self.end_subscriptions(subscriber);
            self.queues.refuse_subscriber(subscriber);
        }
    }

    /// Starts to follow the cell of `batch` for the pattern `id`, unless it already does. `host` has sent
    /// `batch` after `base_version`. If it `has_undated_command`, only the host can tell its age.
    /// Returns false if the pattern must not be offered `batch`.
    pub(super) fn discover_cell(
        &mut self,
        id: SubscriptionId,
        batch: &EventBatch,
        host: LinkIndex,
        base_version: Version,
        has_undated_command: bool,
    ) -> bool {
        let Some(subscription) = self.registry.patterns.get_mut(&id) else { return false };
        let (cell, is_starting) = (batch.cell.id(), subscription.is_starting());
        let is_unlisted = subscription.unlisted_peers.contains(&host);
        if batch.cursor.version == 0 {
            // A deposed host also announces version 0, so that must not replace the first read.
            return false;
        } else if is_starting && is_unlisted {
            subscription.raise_start_version(cell, batch.cursor.version);
            return false;
        }
        // A delayed push for another subscription can have events that later ones have replaced.
        let may_be_delayed = is_unlisted
            || batch
                .events
                .first()
                .is_some_and(|event| event.swarm_time < subscription.creation_time);
        let PatternSubscription { start, cursors, unread_cells, .. } = subscription;
        let is_known = cursors.get(&cell).or_else(|| unread_cells.get(&cell)).is_some()
            || self.catch_ups.contains((id, cell));
        if is_starting {
            self.defer_pattern_read((id, cell), EventPosition::Now);
        } else if is_known {
            return true;
        } else if has_undated_command
            || may_be_delayed
            || matches!(start, EventPosition::After(_))
            || base_version > 0
        {
            unread_cells.insert(cell, 0);
        } else {
            cursors.insert(cell, 0);
        }
        !is_starting
    }

    /// Removes the one-shot commands that precede their pattern from `update_batches[first_index..]`.
    /// A pattern starts at an old version of a cell whose current host was too late to list it.
    pub(super) fn remove_earlier_commands(&mut self, context: &Context, first_index: usize) {
        let clock = LazyCell::new(|| context.environment.read_clock());
        let update_batches = self.update_batches[first_index..].iter_mut();
        for update in update_batches.flat_map(|(_, updates)| updates).flatten() {
            if let Some(start) = self.registry.get_calendar_start(update.subscription)
                && let UpdateKind::Batch(batch) = &mut update.kind
            {
                batch.events.retain(|event| !start.follows_command(event.get_age(&clock), &clock));
            }
        }
    }

    /// Gives catch-ups to some unread cells of each pattern.
    pub(super) fn queue_unread_cells(&mut self) {
        for (&id, subscription) in &mut self.registry.patterns {
            if subscription.unread_cells.is_empty()
                || subscription.is_starting()
                || self.queues.count_updates(id) > MAX_UPDATES_FOR_READ
            {
                continue;
            }
            for (cell, start) in
                std::iter::from_fn(|| subscription.take_unread_cell()).take(READS_PER_TURN)
            {
                let (name, _) = &self.registry.pattern_hosts[&cell];
                self.catch_ups.request_read(id, name).start = start;
            }
        }
    }

    /// Reads `cell` for the pattern `id`, or for all that match. That starts a takeover, or reports it.
    pub(super) fn read_unhosted_cell(&mut self, cell: &CellName, id: Option<SubscriptionId>) {
        let ids = self.registry.list_matching_patterns(cell, None, id);
        self.reserve_positions(&ids, cell, None);
        for id in ids {
            self.defer_pattern_read((id, cell.id()), EventPosition::Now);
        }
    }

    /// Marks a cell of a pattern as unread, which takes a tenth of the memory of a catch-up. Returns
    /// false if the subscription is no pattern, or has a catch-up for the cell.
    pub(super) fn defer_pattern_read(
        &mut self,
        key @ (id, cell): CatchUpKey,
        start: EventPosition,
    ) -> bool {
        let subscription = self.registry.patterns.get_mut(&id);
        let Some(subscription) = subscription.filter(|_| !self.catch_ups.contains(key)) else {
            return false;
        };
        match start {
            EventPosition::After(token) => subscription.unread_cells.insert(cell, token.version),
            _ if subscription.unread_cells.get(&cell).is_some() => {}
            _ => subscription.unread_cells.insert(cell, 0),
        }
        true
    }

    /// Covers the known cells that have no replica left to report them as unhosted.
    pub(super) fn read_cells_of_failed_hosts(&mut self, context: &Context) {
        let hosts = &mut self.registry.pattern_hosts;
        if hosts.is_empty() || !may_have_lost_cell(context, 0) {
            return;
        }
        let take_failed = |(cell, host): &mut (CellName, Option<ReplicaId>)| {
            host.take_if(|host| !context.is_alive(*host)).map(|_| cell.clone())
        };
        for cell in Vec::from_iter(hosts.values_mut().filter_map(take_failed)) {
            self.read_unhosted_cell(&cell, None);
        }
    }

    /// Sends the first checkpoints that are due, and changes of availability. If `is_periodic`,
    /// also sends later checkpoints.
    pub(super) fn report_pattern_progress(&mut self, context: &Context, is_periodic: bool) {
        let links = &self.registry.links;
        let responsive_count = links.iter().filter(|(_, link)| !link.is_unresponsive()).count();
        let is_in_minority = 2 * responsive_count <= context.environment.count_members();
        // A zone that is cut off serves its own cells. Gossip takes long to report all other members.
        let is_zone_cut_off = is_in_minority
            && context.environment.has_zone_majority(&|peer| links.is_peer_responsive(peer));
        let is_partitioned = |link: &SubscriptionLink| {
            POLL_INTERVAL * link.partitioned_poll_count >= PARTITION_TIMEOUT
                && !(is_zone_cut_off && context.environment.is_in_other_zone(link.peer))
        };
        let is_unavailable = (is_in_minority && !is_zone_cut_off)
            || links.iter().any(|(_, link)| is_partitioned(link));
        for (&id, subscription) in &mut self.registry.patterns {
            let is_unresponsive = |index: &LinkIndex| links.get(*index).is_unresponsive();
            if subscription.is_starting() && subscription.unlisted_peers.iter().any(is_unresponsive)
            {
                // Only swarm time orders that peer's events. The middle of the wait for its listing
                // is the farthest from both the request and its confirmation.
                let swarm_time = context.environment.read_clock().swarm_time;
                subscription.start_time = subscription.creation_time.midpoint(swarm_time);
            }
            subscription.unlisted_peers.retain(|index| !is_unresponsive(index));
            let is_first = subscription.resume_time.is_none() && !subscription.is_unavailable;
            // A queued batch may yet be evicted, so nothing that vouches for it may follow it.
            if !subscription.unlisted_peers.is_empty()
                || (!is_first && self.queues.count_updates(id) > 0)
            {
                continue;
            }
            let was_unavailable =
                std::mem::replace(&mut subscription.is_unavailable, is_unavailable);
            // No node can name a cell whose holders are all down, or push its last events.
            let position = subscription.resume_time.unwrap_or(subscription.start_time);
            let may_miss_cell = may_have_lost_cell(context, position)
                && !is_mutation_active("checkpoint_passes_lost_replica_set");
            if was_unavailable || may_miss_cell || is_zone_cut_off {
                subscription.available_since = context.now;
            }
            if is_unavailable && !was_unavailable {
                self.queues.push_status(id, UpdateKind::Unavailable { cell: None });
            } else if !is_unavailable && (is_first || is_periodic || was_unavailable) {
                let resume_time = match subscription.resume_time {
                    None => subscription.start_time,
                    // Until then, links may still be catching up on a longer interruption.
                    Some(time) if context.now - subscription.available_since < CHECKPOINT_LAG => {
                        time
                    }
                    // Even a read that has just begun can return events of any age.
                    Some(time)
                        if self.catch_ups.contains_subscription(id)
                            || !subscription.unread_cells.is_empty() =>
                    {
                        time
                    }
                    Some(time) => time.max(
                        context
                            .environment
                            .read_clock()
                            .swarm_time
                            .saturating_sub(CHECKPOINT_LAG.as_millis() as u64),
                    ),
                };
                subscription.resume_time = Some(resume_time);
                self.queues.push_status(id, UpdateKind::Checkpoint { resume_time });
            }
        }
    }
}
