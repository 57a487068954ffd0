//! Holds the requests that reach a host before their predecessors, and reports each gap to the
//! ingress, which then repeats only what is missing. See journal/streams.md.
//!
//! # Invariant
//!
//! The buffer affects only timing: the cell checks the predecessor of a released request again.
//! A held request stays registered, so it counts toward the node's memory for requests.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellswarm_types::{StreamId, StreamPosition, Timestamp};

use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::message::ReplyStatus;

/// A stream whose gap stays open for this long gives its requests back to the ingress, because
/// they may occupy the memory that their predecessor needs.
const HOLD_TIMEOUT: Duration = Duration::from_millis(500);
/// Each further request repeats the report after this long, in case it or the copy was lost.
const GAP_REPORT_INTERVAL: Duration = Duration::from_millis(30);

struct HeldStream {
    /// Each request with its predecessor, by sequence. It is not empty.
    requests: BTreeMap<u64, (u64, InboundRequest)>,
    expires_at: Timestamp,
    next_report_at: Timestamp,
}

#[derive(Default)]
pub(super) struct ReorderBuffer(BTreeMap<StreamId, HeldStream>);

impl ReorderBuffer {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `last_sequence` is the highest sequence of the request's stream that the cell has handled.
    pub fn hold_request(
        &mut self,
        context: &mut Context,
        inbound: InboundRequest,
        last_sequence: u64,
    ) {
        let position = inbound.forwarded.request.get_stream_position();
        let Some(StreamPosition { stream, sequence, predecessor: Some(predecessor) }) = position
        else {
            unreachable!("only a request with a predecessor waits for one");
        };
        let now = context.now;
        let held = self.0.entry(stream).or_insert_with(|| HeldStream {
            requests: BTreeMap::new(),
            expires_at: now + HOLD_TIMEOUT,
            next_report_at: now + GAP_REPORT_INTERVAL,
        });
        let previous = held.requests.range(..sequence).next_back();
        let previous_sequence = previous.map_or(last_sequence, |(&sequence, _)| sequence);
        if previous.is_none() || previous_sequence < predecessor {
            inbound.report_status(context, ReplyStatus::Gap { last_sequence: previous_sequence });
        }
        if let Some((_, replaced)) = held.requests.insert(sequence, (predecessor, inbound)) {
            replaced.reply(context, ReplyStatus::Pending);
        }
        if let Some((_, first)) =
            held.requests.values().next().filter(|_| held.next_report_at <= now)
        {
            held.next_report_at = now + GAP_REPORT_INTERVAL;
            first.report_status(context, ReplyStatus::Gap { last_sequence });
        }
    }

    /// Returns the first request that `position` would release.
    pub fn find_successor(&self, position: StreamPosition) -> Option<&InboundRequest> {
        let requests = &self.0.get(&position.stream)?.requests;
        let (_, (predecessor, inbound)) =
            requests.range(position.sequence.checked_add(1)?..).next()?;
        (*predecessor <= position.sequence).then_some(inbound)
    }

    /// Moves the requests that follow `position` without a gap to the front of `queue`.
    pub fn release_successors(
        &mut self,
        now: Timestamp,
        position: StreamPosition,
        queue: &mut VecDeque<InboundRequest>,
    ) {
        let Some(held) = self.0.get_mut(&position.stream) else { return };
        let (mut last_sequence, mut released) = (position.sequence, Vec::new());
        while let Some(first) =
            held.requests.first_entry().filter(|first| first.get().0 <= last_sequence)
        {
            last_sequence = last_sequence.max(*first.key());
            released.push(first.remove().1);
            (held.expires_at, held.next_report_at) =
                (now + HOLD_TIMEOUT, now + GAP_REPORT_INTERVAL);
        }
        if held.requests.is_empty() {
            self.0.remove(&position.stream);
        }
        for mut inbound in released.into_iter().rev() {
            // The wait for a predecessor is no sign of congestion.
            inbound.forwarded.timeout_ms = (inbound.get_deadline() - now).as_millis() as u32;
            inbound.received_at = now;
            queue.push_front(inbound);
        }
    }

    /// Returns the time of the next expiry.
    pub fn expire_streams(&mut self, context: &mut Context) -> Option<Timestamp> {
        let now = context.now;
        for (_, held) in self.0.extract_if(.., |_, held| held.expires_at <= now) {
            for (_, inbound) in held.requests.into_values() {
                inbound.reply(context, ReplyStatus::Pending);
            }
        }
        if self.0.is_empty() {
            // An emptied map keeps its root node allocated.
            self.0.clear();
        }
        self.0.values().map(|held| held.expires_at).min()
    }

    pub fn into_requests(self) -> impl Iterator<Item = InboundRequest> {
        let requests = self.0.into_values().flat_map(|held| held.requests.into_values());
        requests.map(|(_, inbound)| inbound)
    }
}
