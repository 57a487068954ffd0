//! Advances the cursors of subscriptions, from pushed segments and from quorum reads.
//!
//! # Invariant
//!
//! A cursor passes an event only by queueing it or by reporting a gap. A segment that does not
//! continue at the cursor therefore causes a read, whatever became of the segments before it.

use std::cell::LazyCell;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellResult, CurrentValues, ErrorCode, EventBatch, EventPosition, FencingToken, LocatedBatch,
    Operation, Request, SubscriptionId, Timestamp, UpdateKind, Version, get_generation,
};

use super::Subscriptions;
use super::catch_ups::{CatchUp, CatchUpKey, State};
use super::queues::{PreviousPosition, QueuedBatch, SharedBatch};
use crate::context::Context;
use crate::ingress::{Caller, Submission};
use crate::message::Origin;

/// A cell is reported unavailable after its reads have failed for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// A read can overtake the pushes of a burst that the cell no longer stores. So a gap is reported
/// only after the cursor has not moved for this long.
const GAP_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes exchange their timelines at least every 2 s.
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SEGMENTS_PER_READ: usize = 256;

/// A recovery can discard committed events, so only a read crosses into a new generation.
fn is_continuation(cursor: Version, base_version: Version, end_version: Version) -> bool {
    let has_same_generation = cursor == 0 || get_generation(cursor) == get_generation(end_version);
    (base_version <= cursor && has_same_generation) || is_mutation_active("push_without_base_check")
}

/// True if this node would treat an event of `batch` as expired only because it has no upper bound of
/// its age. The host had one, so this node lacks a timeline.
fn has_undated_expiry(context: &Context, batch: &EventBatch) -> bool {
    let clock = LazyCell::new(|| context.environment.read_clock());
    let events = batch.events.iter().chain(batch.current_values.iter().flatten());
    let mut expiries = events.filter_map(|event| event.expiry.as_deref());
    expiries.any(|expiry| clock.has_unknown_outage_since(expiry.start))
}

impl Subscriptions {
    /// Gives the subscription `id` the events of `batch`, which follow `base_version`.
    pub(super) fn offer_segment(
        &mut self,
        context: &Context,
        id: SubscriptionId,
        base_version: Version,
        batch: &SharedBatch,
    ) {
        let now = context.now;
        let Some(filter) = self.registry.get_filter(id) else { return };
        let EventBatch { cell, events, ended_values, cursor: end, .. } = &batch.value;
        match self.registry.get_cursor(id, cell.id()) {
            Some(cursor) if end.version <= cursor => {}
            Some(cursor)
                if is_continuation(cursor, base_version, end.version)
                    && !has_undated_expiry(context, &batch.value) =>
            {
                self.registry.set_cursor(id, cell.id(), Some(end.version));
                if events.iter().any(|event| filter.matches_name(&event.name))
                    || ended_values.iter().any(|value| filter.matches_ended_value(value))
                {
                    self.queues.push_batch(QueuedBatch {
                        subscription: id,
                        filter,
                        previous: PreviousPosition::Cursor(cursor),
                        batch: batch.clone(),
                        queued_at: now,
                    });
                }
            }
            _ if self.defer_read((id, cell.id()), EventPosition::Now) => {}
            _ => {
                let catch_up = self.catch_ups.request_read(id, cell);
                catch_up.committed_version = catch_up.committed_version.max(end.version);
                if catch_up.is_running() && catch_up.segments.len() < MAX_SEGMENTS_PER_READ {
                    catch_up.segments.push((base_version, batch.clone()));
                }
            }
        }
    }

    /// Records that `key` needs a read, without a catch-up. Returns false if it must have one.
    fn defer_read(&mut self, key: CatchUpKey, start: EventPosition) -> bool {
        match self.registry.cells.get(&key.0) {
            Some(subscription) => self.catch_ups.defer_cell_read(key.0, subscription),
            None => self.defer_pattern_read(key, start),
        }
    }

    fn poll_read(&mut self, now: Timestamp) -> Option<CatchUpKey> {
        if !self.catch_ups.has_queued_reads() {
            self.catch_ups.queue_deferred_reads(&self.registry, &self.queues);
            if self.catch_ups.has_capacity_for_pattern_reads(now) {
                self.queue_unread_cells();
            }
        }
        self.catch_ups.poll_read(now)
    }

    pub(super) fn start_reads(&mut self, context: &mut Context) {
        while let Some(key @ (id, cell)) = self.poll_read(context.now) {
            let Some(filter) = self.registry.get_filter(id) else { continue };
            let (read_id, catch_up) = self.catch_ups.start_read(context.now, key);
            let (start, mut current_values) = match self.registry.get_cursor(id, cell) {
                Some(cursor) => {
                    (EventPosition::After(FencingToken::at_end_of(cursor)), CurrentValues::AfterGap)
                }
                None => (catch_up.start, CurrentValues::Always),
            };
            if !filter.includes_current_values {
                current_values = CurrentValues::Never;
            }
            let operation = Operation::ReadEvents { stream: filter.stream, start, current_values };
            context.node.submissions.push_back(Submission {
                caller: Caller::Subscription(read_id),
                request: Request::new(catch_up.name.clone(), operation),
                origin: Origin::External,
                deadline: context.now + READ_TIMEOUT,
            });
        }
    }

    pub(super) fn handle_read_result(
        &mut self,
        context: &mut Context,
        read_id: u64,
        result: CellResult,
    ) {
        let Some((key @ (id, cell), mut catch_up, started_at)) =
            self.catch_ups.finish_read(read_id)
        else {
            return;
        };
        let host = result.as_ref().ok().map(|response| response.host);
        result.iter().for_each(|response| self.catch_ups.record_reply(response.body.len()));
        let mut page = match result.and_then(|response| response.decode_body()) {
            Ok(page) => page,
            Err(error) if error.code == ErrorCode::UnknownCell => LocatedBatch {
                batch: EventBatch::new(catch_up.name.clone(), catch_up.start.get_cursor_at(0)),
                replicas: context.environment.select_replicas(&catch_up.name),
                event_ages: Vec::new(),
            },
            Err(_) => {
                if context.now - *catch_up.failing_since.get_or_insert(started_at) >= READ_TIMEOUT
                    && !std::mem::replace(&mut catch_up.is_reported_unavailable, true)
                {
                    let cell = Some(catch_up.name.clone());
                    self.queues.push_status(id, UpdateKind::Unavailable { cell });
                }
                let is_full = self.catch_ups.is_full();
                if is_full && self.registry.cells.get(&id).is_some_and(|entry| entry.has_cursor()) {
                    self.catch_ups.defer_cell_retry(id, &catch_up);
                } else if !is_full || !self.defer_pattern_read(key, catch_up.start) {
                    self.catch_ups.schedule_retry(context.now, key, catch_up);
                }
                return;
            }
        };
        self.registry.register_cell(context, id, &page.replicas, host);
        if let Some(host) = host.filter(|_| self.registry.patterns.contains_key(&id)) {
            self.registry.pattern_hosts.insert(cell, (catch_up.name.clone(), Some(host)));
        }
        catch_up.failing_since = None;
        if has_undated_expiry(context, &page.batch)
            && context.now
                < *catch_up.timeline_deadline.get_or_insert(context.now + TIMELINE_TIMEOUT)
        {
            return self.catch_ups.schedule_retry(context.now, key, catch_up);
        }
        let cell_start = catch_up.calendar_start.as_deref().copied();
        if let Some(start) = self.registry.get_calendar_start(id).or(cell_start) {
            let clock = &context.environment.read_clock();
            if let EventPosition::Since(read_time) = catch_up.start
                && self.registry.get_cursor(id, cell).is_none()
                && !is_mutation_active("start_pattern_by_swarm_time")
            {
                start.remove_earlier_events(&mut page, read_time, clock);
            } else {
                let mut host_ages = page.event_ages.into_iter();
                page.batch
                    .events
                    .retain(|_| !start.follows_command(host_ages.next().flatten(), clock));
            }
        }
        self.apply_page(context, key, catch_up, page.batch);
    }

    /// Evicts queued batches until the rest fit the budget, and moves their cursors back.
    pub(super) fn enforce_budget(&mut self, now: Timestamp) {
        if self.queues.is_over_budget() {
            self.catch_ups.discard_segments();
        }
        while self.queues.is_over_budget()
            && let Some(batches) = self.queues.evict_batches()
        {
            for QueuedBatch { subscription: id, previous, batch, .. } in batches.into_iter().rev() {
                if self.registry.get_filter(id).is_none() {
                    continue;
                }
                let cell = &batch.value.cell;
                let (start, cursor) = match previous {
                    PreviousPosition::Start(start) => (start, None),
                    PreviousPosition::Cursor(version) => (EventPosition::Now, Some(version)),
                };
                if !is_mutation_active("evict_without_rewind") {
                    self.registry.set_cursor(id, cell.id(), cursor);
                }
                self.catch_ups.remove_entry((id, cell.id()));
                if !self.defer_read((id, cell.id()), start) {
                    let catch_up = self.catch_ups.request_read(id, cell);
                    (catch_up.start, catch_up.state) = (start, State::Paused);
                    catch_up.gap_deadline = cursor.map(|version| (version, now));
                }
            }
        }
    }

    fn apply_page(
        &mut self,
        context: &Context,
        key @ (id, cell): CatchUpKey,
        mut catch_up: CatchUp,
        mut batch: EventBatch,
    ) {
        let now = context.now;
        let Some(filter) = self.registry.get_filter(id) else { return };
        // Segments may have advanced the cursor during the read.
        let cursor = self.registry.get_cursor(id, cell);
        if let Some(cursor) = cursor {
            batch.cursor = batch.cursor.max(FencingToken::at_end_of(cursor));
            batch.events.retain(|event| event.token.version > cursor);
            batch.expired_commands.retain(|command| command.token.version > cursor);
            batch.gap.take_if(|gap| gap.version <= cursor);
            if batch.gap.is_some() {
                catch_up.gap_deadline.take_if(|(version, _)| *version != cursor);
                if now < catch_up.gap_deadline.get_or_insert((cursor, now + GAP_TIMEOUT)).1 {
                    return self.catch_ups.schedule_retry(now, key, catch_up);
                }
            }
        }
        if cursor.is_some() && batch.gap.is_none() {
            (batch.current_values, batch.last_commands) = (None, Vec::new());
        }
        self.registry.set_cursor(id, cell, Some(batch.cursor.version));
        batch.events.retain(|event| filter.matches_name(&event.name));
        batch.ended_values.retain(|value| filter.matches_ended_value(value));
        batch.expired_commands.retain(|command| filter.matches_name(&command.name));
        if !batch.deleted_events.is_empty() {
            batch.deleted_events.retain(|event| filter.matches_name(&event.name));
            batch.gap.take_if(|_| batch.deleted_events.is_empty());
        }
        let is_empty = batch.events.is_empty()
            && batch.ended_values.is_empty()
            && batch.expired_commands.is_empty()
            && batch.gap.is_none();
        if !is_empty || cursor.is_none() || catch_up.is_reported_unavailable {
            batch.events.shrink_to_fit();
            self.queues.push_batch(QueuedBatch {
                subscription: id,
                filter,
                previous: cursor
                    .map_or(PreviousPosition::Start(catch_up.start), PreviousPosition::Cursor),
                batch: self.queues.share_batch(batch),
                queued_at: now,
            });
        }
        for (base_version, batch) in &catch_up.segments {
            self.offer_segment(context, id, *base_version, batch);
        }
        let cursor = self.registry.get_cursor(id, cell);
        if cursor.is_some_and(|cursor| cursor < catch_up.committed_version) {
            self.catch_ups.request_read(id, &catch_up.name);
        }
    }
}
