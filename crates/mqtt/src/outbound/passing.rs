//! Lets a value continue although its feed has skipped earlier commands of its cell.
//!
//! # Invariant
//!
//! Those commands are queued before the value, without the record, if the cell's delivery log shows their
//! state. The value waits only for any other command, and cancels it after a timeout. That gap is
//! reported before any later event of the cell is queued.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cellswarm_types::{
    CellName, CellSelector, ClockReading, CommandDelivery, DeliveryLog, DeliveryStage, Event,
    EventBatch, EventPosition, FencingToken,
};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rmqtt_codec::types::QoS;
use tokio::time::{Instant, timeout};

use super::backlog::Origin;
use super::feed::follows_position;
use super::filter::{Filter, Source, match_event, resolve_sources, was_routed};
use super::queue::{
    PASSING_TIMEOUT, STALL_TIMEOUT, create_cancellation_reason, create_expiry_reason,
    is_record_stalled,
};
use super::topics::{TopicKey, build_topic_key};
use super::{Outbound, read_values};
use crate::connection::Link;
use crate::drops::DropReason;
use crate::retry::OPERATION_TIMEOUT;
use crate::start_time::StartTime;

/// The waits of several cells that begin within this time end together.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TOKEN: FencingToken = FencingToken { version: u64::MAX, index: u16::MAX };

/// The operations have timeouts, because the events of other cells wait for the value.
pub enum PassingState {
    /// Reads the stored events and the delivery log of the cell.
    Reading(BoxFuture<'static, Option<(EventBatch, DeliveryLog)>>),
    /// Raises the floor of the cell if `write` is set, and then queues the commands of `plan`.
    Queuing { write: Option<BoxFuture<'static, ()>>, plan: Box<PassingPlan> },
}

/// What must happen to the skipped commands that precede one value.
pub struct PassingPlan {
    /// The last one that may be undelivered, but cannot be sent.
    floor: Option<FencingToken>,
    /// The commands up to `floor` that the session is known to have subscribed to, with their topics.
    cancelled_commands: Vec<(String, FencingToken)>,
    /// The commands above `floor`, in token order.
    commands: VecDeque<SkippedCommand>,
    /// The first command that follows the value.
    next_command: FencingToken,
}

/// One command on one topic.
struct SkippedCommand {
    event: Event,
    topic: String,
    logged: Option<CommandDelivery>,
    drop_reason: Option<DropReason>,
}

fn is_completed(delivery: CommandDelivery) -> bool {
    delivery.stage == DeliveryStage::Completed
}

impl Outbound {
    /// Returns `Ready` once `value` may be queued, or with the time until which it must wait.
    pub(super) fn poll_passing(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        cell: &CellName,
        value: &Event,
    ) -> Poll<Result<(), Instant>> {
        if link.record.is_loaded() && self.deliveries.waits_for_record(link) {
            // The feed restarts, and reads the skipped commands again.
            self.deliveries.is_record_bypassed = true;
            self.bypassing_value = Some((cell.id(), value.token));
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if let Some(&deadline) = self.passing_times.get(&cell.id()).filter(|&&time| link.now < time)
            && self.next_commands.get(&cell.id()).is_none_or(|&command| command < value.token)
        {
            return Poll::Ready(Err(deadline));
        }
        let token = value.token;
        while self.next_commands.get(&cell.id()).is_none_or(|&command| command < token) {
            let mut state =
                self.passing_state.take().unwrap_or_else(|| self.start_read(link, cell));
            let result = self.poll_passing_state(context, link, (cell, value), &mut state);
            self.passing_state = result.is_pending().then_some(state);
            self.next_commands.insert(cell.id(), ready!(result)?);
        }
        Poll::Ready(Ok(()))
    }

    fn start_read(&self, link: &Link, cell: &CellName) -> PassingState {
        let node = link.session.server.control.node().clone();
        let (floors, cell, token) = (self.floors.clone(), cell.clone(), FencingToken::default());
        let mut positions = self.list_stored_positions(link, &cell);
        // The feeds report what the cell drops after its first value on this connection.
        positions.retain(|_| self.get_passing_value(cell.id()).is_none());
        let read = timeout(OPERATION_TIMEOUT, async move {
            let read_batch = |start| read_values(node.clone(), cell.clone(), start);
            let mut batch = read_batch(EventPosition::After(token)).await.ok()?;
            if batch.gap.take().is_some() {
                for position in positions.into_iter().flatten() {
                    batch.gap = batch.gap.max(read_batch(position).await.ok()?.gap);
                }
            }
            Some((batch, floors.update_log(&cell, token, &[]).await.ok()?))
        });
        PassingState::Reading(async { read.await.ok()? }.boxed())
    }

    /// Returns the first command that follows `value`, or the time until which `value` must wait.
    fn poll_passing_state(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        (cell, value): (&CellName, &Event),
        state: &mut PassingState,
    ) -> Poll<Result<FencingToken, Instant>> {
        loop {
            let plan = match state {
                PassingState::Reading(read) => ready!(read.poll_unpin(context))
                    .map(|(batch, log)| self.plan_passing(link, &batch, &log, value.token)),
                PassingState::Queuing { write, plan } => {
                    if let Some(pending) = write {
                        ready!(pending.poll_unpin(context));
                        *write = None;
                        self.deliveries.report_cancellation(link, cell, &plan.cancelled_commands);
                    }
                    let command_count = plan.commands.len();
                    if self.queue_skipped_commands(link, cell, &mut plan.commands) {
                        return Poll::Ready(Ok(plan.next_command));
                    } else if self.can_queue_skipped_commands(link, cell) {
                        if plan.commands.len() < command_count {
                            context.waker().wake_by_ref();
                        }
                        return Poll::Pending;
                    }
                    None
                }
            };
            let plan = plan.unwrap_or_else(|| PassingPlan {
                floor: Some(value.token),
                cancelled_commands: Vec::new(),
                commands: VecDeque::new(),
                next_command: value.token,
            });
            let mut write = None;
            if let Some(floor) = plan.floor {
                let deadline = self.schedule_passing(link, cell, value);
                if link.now < deadline {
                    return Poll::Ready(Err(deadline));
                }
                // A range must not grow across a cancelled command, which its feed may have to report.
                self.resolved_commands.retain(|(other, _), _| *other != cell.id());
                let (floors, cell) = (self.floors.clone(), cell.clone());
                let update = async move { floors.update_log(&cell, floor, &[]).await };
                write = Some(timeout(OPERATION_TIMEOUT, update).map(drop).boxed());
            }
            *state = PassingState::Queuing { write, plan: plan.into() };
        }
    }

    fn can_queue_skipped_commands(&self, link: &Link, cell: &CellName) -> bool {
        !link.record.is_loaded()
            && !self.deliveries.is_exhausted
            && !self.deliveries.is_cell_stalled(cell.id(), link.now)
    }

    /// Returns false if the queue has no capacity for the rest of `commands`.
    fn queue_skipped_commands(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        commands: &mut VecDeque<SkippedCommand>,
    ) -> bool {
        let (routes, filters) =
            (self.subscriptions.routes.clone(), self.subscriptions.filters.decode());
        while let Some(SkippedCommand { event, topic, logged, drop_reason }) = commands.front() {
            let key = build_topic_key(cell, topic);
            let matches = match_event(&routes, &filters, cell, &event.name);
            match (matches.iter().find(|matched| matched.topic == *topic), drop_reason) {
                (None, _) => {}
                _ if logged.is_some_and(is_completed) => {}
                (Some(matched), Some(reason)) => {
                    let exchange = logged.filter(|_| matched.qos == QoS::ExactlyOnce);
                    self.deliveries.discard_logged_command(link, topic, exchange, reason)
                }
                _ if !self.deliveries.has_capacity(link, event) => {
                    self.deliveries.is_exhausted |= self.deliveries.is_stalled(link.now);
                    return false;
                }
                (Some(matched), None) => {
                    self.deliveries.topics.raise_token(key, event);
                    self.push_delivery(
                        link,
                        (cell, event, Origin::History),
                        matched,
                        Duration::MAX,
                    );
                }
            }
            let tokens = self.resolved_commands.entry(key).or_insert(event.token..=event.token);
            *tokens = *tokens.start()..=event.token;
            commands.pop_front();
        }
        true
    }

    /// Returns when `value` may pass commands. It shares a wait that had not ended at its emission.
    fn schedule_passing(&mut self, link: &Link, cell: &CellName, value: &Event) -> Instant {
        let age_ms = link.session.server.get_swarm_time().saturating_sub(value.swarm_time);
        if let Some(&deadline) = self.passing_times.get(&cell.id())
            && link.now - deadline <= Duration::from_millis(age_ms)
        {
            return deadline;
        }
        // CONNACK has already waited for a record that is not loaded.
        let deadline =
            link.now + if link.record.is_loaded() { PASSING_TIMEOUT } else { STALL_TIMEOUT };
        let latest = self.passing_times.values().max().copied();
        let deadline = latest
            .filter(|&time| time <= deadline && deadline - time < MIN_RESTART_INTERVAL)
            .unwrap_or(deadline);
        self.passing_times.insert(cell.id(), deadline);
        deadline
    }

    /// Ends the measures against a stall that is over, so that the next one has its own timeout.
    pub(super) fn reset_passing(&mut self, link: &Link) {
        if let Some(copy) = &mut self.subscriptions.session_copy {
            copy.was_isolated |= link.session.server.is_isolated();
        }
        self.bypassing_value.take_if(|_| !is_record_stalled(link));
        // Commands wait for the record again once no value waits for them.
        self.deliveries.is_record_bypassed &=
            is_record_stalled(link) && (self.has_backlog() || self.bypassing_value.is_some());
        if self.skipped_cells.is_empty() && !self.are_commands_stalled(link, None) {
            self.passing_state = None;
            self.passing_times.clear();
            self.next_commands.clear();
            if self.subscriptions.feeds.iter().all(|feed| !feed.is_catching_up && !feed.is_behind) {
                self.resolved_commands.clear();
                self.deliveries.reported_commands.clear();
            }
        }
    }

    /// True if the other side of a partition may have acknowledged an UNSUBSCRIBE that the replica's
    /// copy of the record lacks. Only a node that sees a majority of the members sends UNSUBACK.
    fn may_have_stale_filters(&self, link: &Link) -> bool {
        let node = link.session.server.control.node();
        let copy = self.subscriptions.session_copy.as_ref();
        copy.is_some_and(|copy| copy.was_isolated || node.may_be_isolated())
    }

    /// Returns the filters, each with the start from which it is known to get commands.
    fn list_stored_filters(&self, clock: &ClockReading, may_be_stale: bool) -> Vec<Filter> {
        let mut filters = self.subscriptions.filters.decode();
        for filter in &mut filters {
            if may_be_stale {
                if filter.is_provisional {
                    filter.start_time =
                        Some(StartTime::new(&clock.clone().add_duration(PASSING_TIMEOUT)));
                }
            } else if let Some(copy) = &self.subscriptions.session_copy
                && let Some(stored) = copy.filters.get(&*filter.text)
                && stored.options.qos.min(filter.options.qos) != QoS::AtMostOnce
            {
                filter.start_time = stored.start_time;
            }
        }
        filters
    }

    /// Returns the positions of the feeds of `cell` in the replica's copy of the record.
    fn list_stored_positions(&self, link: &Link, cell: &CellName) -> Vec<Option<EventPosition>> {
        let Some(copy) = &self.subscriptions.session_copy else { return Vec::new() };
        let sources = copy.filters.keys().flat_map(|text| {
            resolve_sources(&self.subscriptions.routes, &link.session.credential, text)
                .unwrap_or_default()
        });
        let sources = sources.filter(|Source { cells, .. }| match cells {
            CellSelector::Cell(name) => name == cell,
            CellSelector::Pattern(pattern) => pattern.matches_cell(cell),
        });
        sources.map(|source| copy.positions.get(&source.cells.compute_id()).copied()).collect()
    }

    /// `batch` has all stored events of the cell, and the gap after the positions of the record's copy.
    fn plan_passing(
        &mut self,
        link: &mut Link,
        batch: &EventBatch,
        log: &DeliveryLog,
        value: FencingToken,
    ) -> PassingPlan {
        let (last_values, cell) = (self.cancel_commands(link, batch), &batch.cell);
        let (routes, copy) = (&self.subscriptions.routes, self.subscriptions.session_copy.as_ref());
        let are_topics_known = !self.subscriptions.has_stale_routes()
            && (link.record.is_loaded()
                || copy.is_some_and(|copy| copy.route_revision <= routes.revision));
        let clock = link.session.server.control.node().read_clock();
        let may_be_stale = self.may_have_stale_filters(link);
        let (filters, positions) = (
            self.list_stored_filters(&clock, may_be_stale),
            self.list_stored_positions(link, cell),
        );
        let min_token = self.get_passing_value(cell.id()).unwrap_or_default().max(log.floor);
        let is_handled = |key: TopicKey, token| {
            token <= min_token
                || self.is_command_resolved(key, token)
                || self.deliveries.topics.get_token(key) >= Some(token)
        };
        let is_finished_in_copy = |key, event: &Event| {
            let has_passed = |position| !follows_position(event, position);
            let is_below_positions = !positions.is_empty()
                && positions.iter().all(|position| position.is_some_and(has_passed));
            copy.is_some_and(|copy| {
                (is_below_positions || copy.cursors.contains_command(key, &event.name, event.token))
                    && !copy.packet_ids.contains_key(&(key, event.token))
            })
        };
        let completed = log.deliveries.iter().filter(|&&delivery| is_completed(delivery));
        let last_completed = completed.map(|delivery| delivery.token).max();
        let stored = batch.events.iter().filter(|event| !event.is_retained);
        let mut events = Vec::from_iter(stored.map(|event| (event, false)));
        events.extend(batch.expired_commands.iter().map(|event| (event, true)));
        events.sort_by_key(|(event, _)| event.token);
        let earlier_count = events.partition_point(|(event, _)| event.token < value);
        let next_command = events.get(earlier_count).map_or(MAX_TOKEN, |(event, _)| event.token);
        // Only the record has the payload of a command that the cell has dropped.
        let dropped =
            copy.into_iter().flat_map(|copy| copy.packet_ids.keys()).filter(|&&(key, token)| {
                key.0 == cell.id()
                    && token < value
                    && !is_handled(key, token)
                    && last_values.get(&key) < Some(&token)
                    && !log.find_delivery(key.1, token).is_some_and(is_completed)
                    && events.iter().all(|(event, _)| event.token != token)
            });
        let (mut floor, mut commands) = (dropped.map(|&(_, token)| token).max(), VecDeque::new());
        let (copied_filters, mut cancelled_commands) =
            (self.list_stored_filters(&clock, false), Vec::new());
        for &(event, is_expired) in &events[..earlier_count] {
            let token = event.token;
            // An earlier connection has sent the commands of the cell in order.
            let may_be_waiting = !is_expired && last_completed < Some(token) && min_token < token;
            let matches = match_event(routes, &filters, cell, &event.name);
            if matches.is_empty() && !are_topics_known && may_be_waiting {
                floor = floor.max(Some(token));
            }
            for matched in matches {
                let key = build_topic_key(cell, &matched.topic);
                if is_handled(key, token) || is_finished_in_copy(key, event) {
                    continue;
                }
                let logged = log.find_delivery(key.1, token);
                let drop_reason = match is_expired {
                    true => Some(create_expiry_reason()),
                    false => {
                        (last_values.get(&key) > Some(&token)).then(create_cancellation_reason)
                    }
                };
                let is_subscribed = !matched.starts_after(event, &clock)
                    || was_routed(routes, &filters, (cell, event), &matched.topic, &clock);
                let needs_delivery = drop_reason.is_none() && !logged.is_some_and(is_completed);
                // The client had left its earlier connections when this one began.
                let is_new = event.swarm_time >= self.subscriptions.start_time.swarm_time;
                let is_covered = token > log.horizon
                    && copy.and_then(|copy| copy.cursors.uncertain_time) < Some(event.swarm_time);
                let is_state_known = logged.is_some_and(is_completed)
                    || (token > batch.cancellation_horizon
                        && (is_new || is_covered)
                        && !self.was_passed_while_unrouted((cell, event), &matched, &clock));
                if !is_subscribed {
                    let may_be_stored =
                        (may_be_stale || !are_topics_known) && matched.qos != QoS::AtMostOnce;
                    if may_be_stored && needs_delivery && may_be_waiting {
                        floor = floor.max(Some(token));
                        let is_copied = match_event(routes, &copied_filters, cell, &event.name)
                            .iter()
                            .any(|other| {
                                other.topic == matched.topic && !other.starts_after(event, &clock)
                            });
                        cancelled_commands.extend(is_copied.then_some((matched.topic, token)));
                    }
                } else if is_state_known && self.can_queue_skipped_commands(link, cell) {
                    let (event, topic) = (event.clone(), matched.topic);
                    commands.push_back(SkippedCommand { event, topic, logged, drop_reason });
                } else if needs_delivery {
                    floor = floor.max(Some(token));
                    cancelled_commands.push((matched.topic, token));
                }
            }
        }
        while let Some(command) = commands.pop_front_if(|first| Some(first.event.token) <= floor) {
            if command.drop_reason.is_none() && !command.logged.is_some_and(is_completed) {
                cancelled_commands.push((command.topic, command.event.token));
            }
        }
        cancelled_commands.sort_by_key(|&(_, token)| token);
        if let Some(gap) = batch.gap.filter(|&gap| last_completed < Some(gap)) {
            self.deliveries.report_dropped_events(link, cell, gap);
        }
        PassingPlan { floor, cancelled_commands, commands, next_command }
    }
}
