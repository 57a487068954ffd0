//! Decides when a value may pass commands of its cell that the connection could not queue.
//!
//! # Invariant
//!
//! A value waits only if such a command may exist. It passes only after [`PASSING_TIMEOUT`], and only
//! if the connection cannot send that command first.

use std::task::{Context, Poll, ready};

use cellswarm_types::{CellName, Event, EventBatch, EventPosition, FencingToken};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rmqtt_codec::types::QoS;
use tokio::time::timeout;

use super::filter::{TopicMatch, match_event};
use super::queue::{PASSING_TIMEOUT, is_record_stalled};
use super::topics::build_topic_key;
use super::{Outbound, read_values};
use crate::connection::Link;
use crate::retry::OPERATION_TIMEOUT;

const MAX_TOKEN: FencingToken = FencingToken { version: u64::MAX, index: u16::MAX };

/// The operations have timeouts, because the events of other cells wait for the value.
pub enum PassingState {
    /// Reads the stored events of the cell.
    Reading(BoxFuture<'static, Option<EventBatch>>),
    /// Raises the floor of the cell, once [`PASSING_TIMEOUT`] has elapsed.
    RaisingFloor { write: BoxFuture<'static, ()>, next_command: FencingToken },
}

impl Outbound {
    /// Returns `Ready` once the value `token` of `cell` may be queued.
    pub(super) fn poll_passing(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        (cell, token): (&CellName, FencingToken),
    ) -> Poll<()> {
        if link.record.is_loaded() && self.deliveries.waits_for_record(link) {
            // The feed restarts, and reads the skipped commands again.
            self.deliveries.is_record_bypassed = true;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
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
                    let time = *self.passing_time.get_or_insert(link.now + PASSING_TIMEOUT);
                    if link.now < time {
                        link.request_wake(time);
                        return Poll::Pending;
                    }
                    ready!(write.poll_unpin(context));
                    *next_command
                }
            };
            self.next_commands.insert(cell.id(), next_command);
            self.passing_state = None;
        }
        Poll::Ready(())
    }

    /// Ends the measures against a stall that is over, so that the next one has its own timeout.
    pub(super) fn reset_passing(&mut self, link: &Link) {
        self.deliveries.is_record_bypassed &= is_record_stalled(link);
        if self.skipped_cells.is_empty() && !self.are_commands_stalled(link, None) {
            (self.passing_time, self.passing_state) = (None, None);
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
