//! Repeats the lost requests of a stream: the publishes of a connection, or the sends of a cell.
//!
//! A host holds a request until its predecessor has arrived, and answers them in order. So both its
//! report of a gap and an answer out of order show a loss at once. Only the first pending request
//! of a stream is repeated on a timer, and its answer sends the others to a new host.

use std::collections::BTreeMap;

use cellswarm_types::flow_control::MIN_RETRANSMISSION_TIMEOUT;
use cellswarm_types::{CellId, Request, StreamId, WorkClass};

use super::{Ingress, PendingRequest, Stage};
use crate::context::Context;
use crate::replica_table::ReplicaTable;

/// A cell, one of its streams, and a sequence.
type StreamKey = (CellId, StreamId, u64);

/// The counters of the pending requests that belong to a stream.
pub(super) type StreamIndex = BTreeMap<StreamKey, u64>;

impl PendingRequest {
    pub(super) fn get_stream_key(&self) -> Option<StreamKey> {
        let position = self.submission.request.get_stream_position()?;
        Some((self.cell, position.stream, position.sequence))
    }

    fn get_predecessor_key(&self) -> Option<StreamKey> {
        let position = self.submission.request.get_stream_position()?;
        Some((self.cell, position.stream, position.predecessor?))
    }
}

impl Ingress {
    /// True if request `counter` cannot take effect before an earlier one that is still pending.
    pub(super) fn awaits_predecessor(&self, counter: u64) -> bool {
        let key = self.pending.get(&counter).and_then(|pending| pending.get_predecessor_key());
        key.is_some_and(|key| self.streams.contains_key(&key))
    }

    /// True if `pending` is a publish, and no earlier one of its stream is pending. That includes those
    /// of the client's earlier connections, which the cell would refuse after it.
    pub(super) fn is_stream_head(&self, pending: &PendingRequest) -> bool {
        pending.class == WorkClass::New
            && pending.get_stream_key().is_some_and(|key @ (cell, stream, _)| {
                self.streams.range((cell, stream, 0)..key).next().is_none()
            })
    }

    /// True if a later request of the stream of `request` is pending.
    pub(super) fn has_pending_successor(&self, cell: CellId, request: &Request) -> bool {
        request.get_stream_position().is_some_and(|position| {
            let keys =
                (cell, position.stream, position.sequence)..=(cell, position.stream, u64::MAX);
            self.streams.range(keys).any(|(&(.., sequence), _)| sequence > position.sequence)
        })
    }

    /// Repeats the requests between `last_sequence` and request `counter`, which its host holds.
    pub(super) fn handle_gap_report(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        last_sequence: u64,
    ) {
        let key = self.pending.get(&counter).and_then(|pending| pending.get_predecessor_key());
        let Some(last_key @ (cell, stream, predecessor)) = key else { return };
        let first_key = (cell, stream, predecessor.min(last_sequence.saturating_add(1)));
        for counter in self.list_counters(first_key, last_key, |_| true) {
            self.resend_request(context, replicas, counter);
        }
    }

    /// Call it when request `counter`, which was `ended`, has left `pending`.
    pub(super) fn advance_stream(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        ended: &PendingRequest,
        has_outcome: bool,
    ) {
        let Some(key @ (cell, stream, _)) = ended.get_stream_key() else { return };
        // A new host of a send's source can submit it while the old host's request is pending.
        if let Some(other) = self.streams.remove(&key).filter(|&other| other != counter) {
            self.streams.insert(key, other);
        }
        if !has_outcome {
            return;
        }
        let (first_key, last_key) = ((cell, stream, 0), (cell, stream, u64::MAX));
        let mut counters = match ended.get_predecessor_key() {
            // Their answers have left the host. A later copy may still get one.
            Some(predecessor_key) => self.list_counters(first_key, predecessor_key, |other| {
                other.sent_at <= ended.sent_at && other.sent_at < context.now
            }),
            None => Vec::new(),
        };
        let lacks_copy = |other: &PendingRequest| {
            other.stage != Stage::Queued
                && (other.open_copy_count == 0 || other.destination != ended.destination)
        };
        if let Some((_, &next_counter)) = self.streams.range(key..=last_key).next() {
            let next = &self.pending[&next_counter];
            let timeout_at = next.resend_at.max(context.now + MIN_RETRANSMISSION_TIMEOUT);
            if lacks_copy(next) {
                counters.extend(self.list_counters(key, last_key, lacks_copy));
            } else if next.stage == Stage::Routing && timeout_at < next.wake_at {
                self.schedule_wake(next_counter, timeout_at);
            } else if next.stage == Stage::Queued && self.is_stream_head(next) {
                self.admission.push_stream_head(cell, next_counter);
            }
        }
        for counter in counters {
            self.pending.entry(counter).and_modify(|other| other.destination = None);
            self.resend_request(context, replicas, counter);
        }
    }

    fn list_counters(
        &self,
        first_key: StreamKey,
        last_key: StreamKey,
        is_selected: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<u64> {
        let counters = self.streams.range(first_key..=last_key).map(|(_, &counter)| counter);
        counters.filter(|counter| is_selected(&self.pending[counter])).collect()
    }

    pub(super) fn resend_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        self.pending.entry(counter).and_modify(|pending| pending.resend_at = context.now);
        self.route_request(context, replicas, counter);
    }
}
