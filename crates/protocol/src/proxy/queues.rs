//! The requests that wait at a proxy, and the refusal of those that would wait for too long.

use cellswarm_types::flow_control::EXTRA_ORDERED_DELAY;
use cellswarm_types::{StreamPosition, Timestamp, WorkClass};

use super::stream_queue::StreamQueue;
use crate::context::Context;
use crate::host::{CreditDelay, is_flooded};
use crate::inbound_request::InboundRequest;
use crate::message::ReplyStatus;

/// The kinds take turns, so that a backlog of one does not block the others.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    /// Committed work, or a request that has waited here before and was lost.
    Urgent,
    /// Part of a stream. It is never refused, because the host could not run its successors.
    Ordered,
    Unordered,
    /// The first request of a stream, while other streams have a backlog.
    StreamHead,
}

const KIND_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RequestQueues {
    queues: [StreamQueue; KIND_COUNT],
    last_index: usize,
    credit_delay: CreditDelay,
}

impl RequestQueues {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.len() == 0)
    }

    /// Queues `inbound`, or refuses it.
    pub fn admit_request(
        &mut self,
        context: &mut Context,
        inbound: InboundRequest,
        is_repeat: bool,
    ) {
        let kind = match inbound.forwarded.request.get_stream_position() {
            _ if is_repeat || inbound.get_class() == WorkClass::Committed => RequestKind::Urgent,
            Some(position) if self.may_pass_backlog(context.now, position) => {
                RequestKind::StreamHead
            }
            Some(_) => RequestKind::Ordered,
            None => RequestKind::Unordered,
        };
        if kind == RequestKind::Unordered && self.has_excess(context.now, kind) {
            let feedback = self.credit_delay.create_refusal_feedback(context.now);
            return inbound.refuse(context, feedback);
        }
        self.queues[kind as usize].push_request(inbound);
    }

    /// Returns the next request whose deadline has not passed.
    pub fn pop_request(&mut self, context: &mut Context) -> Option<InboundRequest> {
        while !self.is_empty() {
            self.last_index = (self.last_index + 1) % KIND_COUNT;
            match self.queues[self.last_index].pop_request() {
                Some(expired) if expired.get_deadline() < context.now => {
                    expired.reply(context, ReplyStatus::Pending)
                }
                Some(inbound) => return Some(inbound),
                None => {}
            }
        }
        None
    }

    /// Returns the credit delay for a reply, in milliseconds.
    pub fn update_credit_delay(&mut self, now: Timestamp) -> u16 {
        let has_excess = self.has_excess(now, RequestKind::Ordered)
            || self.has_excess(now, RequestKind::Unordered);
        self.credit_delay.update_delay(now, has_excess)
    }

    /// The successors of the request join the longer queue, so they do not overtake it.
    fn may_pass_backlog(&self, now: Timestamp, position: StreamPosition) -> bool {
        let backlog = &self.queues[RequestKind::Ordered as usize];
        position.predecessor.is_none()
            && backlog
                .front()
                .is_some_and(|first| is_flooded(backlog.len(), now - first.received_at))
            && backlog.len() > self.queues[RequestKind::StreamHead as usize].len()
            && !backlog.contains_stream(position.stream)
    }

    fn has_excess(&self, now: Timestamp, kind: RequestKind) -> bool {
        let queue = &self.queues[kind as usize];
        let extra_delay = EXTRA_ORDERED_DELAY * u32::from(kind == RequestKind::Ordered);
        queue
            .front()
            .is_some_and(|first| is_flooded(queue.len(), now - (first.received_at + extra_delay)))
    }
}
