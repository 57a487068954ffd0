//! Decides when a value may pass commands of its cell that the connection could not queue.
//!
//! # Invariant
//!
//! A value waits only if such a command may exist. It passes only after [`PASSING_TIMEOUT`], and only
//! if the connection cannot send that command first.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use cellswarm_types::{CellName, Event, EventBatch, EventPosition, FencingToken};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rmqtt_codec::types::QoS;
use tokio::time::{Instant, timeout};

use super::filter::{TopicMatch, match_event};
use super::queue::{PASSING_TIMEOUT, is_record_stalled};
use super::topics::build_topic_key;
use super::{Outbound, read_values};
use crate::connection::Link;
use crate::retry::OPERATION_TIMEOUT;

/// The waits of several cells that begin within this time end together.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TOKEN: FencingToken = FencingToken { version: u64::MAX, index: u16::MAX };

/// The operations have timeouts, because the events of other cells wait for the value.
pub enum PassingState {
    /// Reads the stored events of the cell.
    Reading(BoxFuture<'static, Option<EventBatch>>),
    /// Raises the floor of the cell, once [`PASSING_TIMEOUT`] has elapsed.
    RaisingFloor { write: BoxFuture<'static, ()>, next_command: FencingToken },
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
            let state = self.passing_state.get_or_insert_with(|| {
                let node = link.session.server.control.node().clone();
                let start = EventPosition::After(FencingToken::default());
                let read = timeout(OPERATION_TIMEOUT, read_values(node, cell.clone(), start));
                PassingState::Reading(async { read.await.ok()?.ok() }.boxed())
            });
            let next_command = match state {
                PassingState::Reading(read) => {
                    let commands = match ready!(read.poll_unpin(context)) {
                        Some(batch) => self.list_pending_commands(link, &batch),
                        None => vec![FencingToken::default(), token],
                    };
                    let earlier_count = commands.partition_point(|&command| command < token);
                    let next_command = commands.get(earlier_count).copied().unwrap_or(MAX_TOKEN);
                    if earlier_count > 0 {
                        let deadline = self.schedule_passing(link, cell, value);
                        if link.now < deadline {
                            return Poll::Ready(Err(deadline));
                        }
                        let (floors, cell) = (self.floors.clone(), cell.clone());
                        let write = Box::pin(async move {
                            _ = timeout(OPERATION_TIMEOUT, floors.raise_floor(&cell, token)).await;
                        });
                        self.passing_state =
                            Some(PassingState::RaisingFloor { write, next_command });
                        continue;
                    }
                    next_command
                }
                PassingState::RaisingFloor { write, next_command } => {
                    ready!(write.poll_unpin(context));
                    *next_command
                }
            };
            self.next_commands.insert(cell.id(), next_command);
            self.passing_state = None;
        }
        Poll::Ready(Ok(()))
    }

    /// Returns when `value` may pass commands. It shares a wait that had not ended at its emission.
    fn schedule_passing(&mut self, link: &Link, cell: &CellName, value: &Event) -> Instant {
        let age_ms = link.session.server.get_swarm_time().saturating_sub(value.swarm_time);
        if let Some(&deadline) = self.passing_times.get(&cell.id())
            && link.now - deadline <= Duration::from_millis(age_ms)
        {
            return deadline;
        }
        let deadline = link.now + PASSING_TIMEOUT;
        let latest = self.passing_times.values().max().copied();
        let deadline =
            latest.filter(|&time| deadline - time < MIN_RESTART_INTERVAL).unwrap_or(deadline);
        self.passing_times.insert(cell.id(), deadline);
        deadline
    }

    /// Ends the measures against a stall that is over, so that the next one has its own timeout.
    pub(super) fn reset_passing(&mut self, link: &Link) {
        self.bypassing_value.take_if(|_| !is_record_stalled(link));
        // A command that bypasses the record cannot be resent, so an idle connection ends the bypass.
        self.deliveries.is_record_bypassed &=
            is_record_stalled(link) && (self.has_backlog() || self.bypassing_value.is_some());
        if self.skipped_cells.is_empty() && !self.are_commands_stalled(link, None) {
            self.passing_state = None;
            self.passing_times.clear();
            self.next_commands.clear();
        }
    }

    /// Returns the tokens of the commands of `batch` that may be waiting for the session, in order.
    fn list_pending_commands(&mut self, link: &mut Link, batch: &EventBatch) -> Vec<FencingToken> {
        let last_values = self.cancel_commands(link, batch);
        let subscriptions = &self.subscriptions;
        let are_topics_known = !subscriptions.has_stale_routes()
            && (link.record.is_loaded() || subscriptions.has_replica_filters);
        let filters = subscriptions.filters.decode();
        let is_pending = |command: &&Event| {
            let matches = match_event(&subscriptions.routes, &filters, &batch.cell, &command.name);
            let is_waiting = |matched: &TopicMatch| {
                let key = build_topic_key(&batch.cell, &matched.topic);
                last_values.get(&key) < Some(&command.token)
                    && (matched.qos != QoS::AtMostOnce
                        || command.swarm_time >= subscriptions.start_time.swarm_time)
            };
            matches.iter().any(is_waiting) || (matches.is_empty() && !are_topics_known)
        };
        let commands = batch.events.iter().filter(|event| !event.is_retained);
        commands.filter(is_pending).map(|command| command.token).collect()
    }
}
