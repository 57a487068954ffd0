//! What a subscription to a pattern adds: where it starts in each cell, and its checkpoints.
//!
//! Tokens order only the events of one cell, so a subscriber to many cells resumes from a time.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CalendarStart, CellName, CellPattern, EventPosition, FencingToken, Interest, ReplicaId,
    SubscriptionId, UpdateKind, Version,
};
use rustc_hash::FxHashMap;

use super::Subscriptions;
use super::message::InterestChange;
use super::registry::{Filter, PatternSubscription};
use crate::context::Context;

/// A checkpoint stays this far behind the clock, which covers the takeover of a cell whose host
/// failed before it pushed an event.
const CHECKPOINT_LAG: Duration = Duration::from_secs(20);
/// Checkpoints stop advancing while a catch-up is older than this.
const MAX_CATCH_UP_AGE: Duration = Duration::from_secs(5);
/// Patterns are unavailable after this node has not reached a live member for this long.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(10);

impl PatternSubscription {
    pub fn create_interest_change(&self, id: SubscriptionId) -> InterestChange {
        InterestChange::AddPattern {
            id,
            pattern: self.pattern.clone(),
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
            pattern: pattern.clone(),
            filter: Filter::new(interest),
            start: interest.start,
            creation_time: clock.swarm_time,
            start_time: match interest.start {
                EventPosition::Now => clock.swarm_time,
                EventPosition::After(_) => 0,
                EventPosition::Since(time) => time,
            },
            start_tokens: interest.cursors.iter().copied().collect(),
            cursors: FxHashMap::default(),
            unlisted_peers: self.registry.open_member_links(context),
            resume_time: None,
            is_unavailable: false,
            available_since: context.now,
        };
        self.registry.links.broadcast_change(&subscription.create_interest_change(id));
        self.registry.patterns.insert(id, subscription);
    }

    /// Starts to follow `cell` for the pattern `id`, unless it already does. `announcement` is the
    /// sender and base version of the segment that named the cell.
    pub(super) fn discover_cell(
        &mut self,
        context: &Context,
        id: SubscriptionId,
        cell: &CellName,
        announcement: Option<(ReplicaId, Version)>,
    ) {
        let Some(subscription) = self.registry.patterns.get_mut(&id) else { return };
        let key = (id, cell.id());
        if subscription.cursors.contains_key(&key.1) {
            return;
        }
        let start_token = subscription.start_tokens.get(&key.1).copied();
        let start =
            match (start_token.map_or(subscription.start, EventPosition::After), announcement) {
                (start @ EventPosition::After(_), _) => start,
                // The cell has no earlier events, so it has nothing to read.
                (_, Some((_, 0))) => return self.registry.set_cursor(id, key.1, Some(0)),
                _ if self.catch_ups.contains(key) => return,
                (EventPosition::Now, Some((host, version)))
                    if subscription.unlisted_peers.contains(&host) =>
                {
                    if !subscription.filter.includes_current_values {
                        return self.registry.set_cursor(id, key.1, Some(version));
                    }
                    EventPosition::After(FencingToken::at_end_of(version))
                }
                _ => EventPosition::Since(subscription.start_time),
            };
        if !self.catch_ups.contains(key) {
            self.catch_ups.request_read(context.now, id, cell).start = start;
        }
    }

    /// Reads `cell` for each pattern that matches it. That starts a takeover, or reports the cell.
    pub(super) fn read_unhosted_cell(&mut self, context: &Context, cell: &CellName) {
        for id in self.registry.list_matching_patterns(cell, None) {
            self.discover_cell(context, id, cell, None);
            if !self.catch_ups.contains((id, cell.id())) {
                self.catch_ups.request_read(context.now, id, cell);
            }
        }
    }

    /// Covers the known cells that have no replica left to report them as unhosted.
    pub(super) fn read_cells_of_failed_hosts(&mut self, context: &Context) {
        let hosts = &mut self.registry.pattern_hosts;
        if hosts.is_empty()
            || !context.environment.may_have_lost_replica_set(0, context.settings.replica_count)
        {
            return;
        }
        let failed: Vec<_> = hosts.extract_if(|_, host| !context.is_alive(*host)).collect();
        for (cell, _) in failed {
            self.read_unhosted_cell(context, &cell);
        }
    }

    /// Sends the first checkpoints that are due, and changes of availability. If `is_periodic`,
    /// also sends later checkpoints.
    pub(super) fn report_pattern_progress(&mut self, context: &Context, is_periodic: bool) {
        let links = &self.registry.links;
        let responsive_count = links.iter().filter(|(_, link)| !link.is_unresponsive()).count();
        let is_unavailable = 2 * responsive_count <= context.environment.count_members()
            || links.iter().any(|(_, link)| link.is_partitioned(context, PARTITION_TIMEOUT));
        for (&id, subscription) in &mut self.registry.patterns {
            subscription.unlisted_peers.retain(|&peer| {
                links.find_index(peer).is_some_and(|index| !links.get(index).is_unresponsive())
            });
            let is_first = subscription.resume_time.is_none() && !subscription.is_unavailable;
            // A queued batch may yet be evicted, so nothing that vouches for it may follow it.
            if !subscription.unlisted_peers.is_empty()
                || (!is_first && self.queues.count_updates(id) > 0)
            {
                continue;
            }
            let was_unavailable =
                std::mem::replace(&mut subscription.is_unavailable, is_unavailable);
            // No node can name a cell whose replicas are all down, or push its last events.
            let may_miss_cell = context.environment.may_have_lost_replica_set(
                subscription.resume_time.unwrap_or(subscription.start_time),
                context.settings.replica_count,
            ) && !is_mutation_active("checkpoint_passes_lost_replica_set");
            if was_unavailable || may_miss_cell {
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
                    Some(time)
                        if self.catch_ups.get_max_age(context.now, id) > MAX_CATCH_UP_AGE =>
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
