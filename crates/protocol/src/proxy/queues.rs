//! The requests that wait at a proxy, and the refusal of those that would wait for too long.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{Timestamp, WorkClass};

use crate::context::Context;
use crate::delivery::Delivery;
use crate::host::CreditDelay;
use crate::message::ReplyStatus;

/// The kinds take turns, so that a backlog of one does not block the others.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    /// Committed work, or a request that has waited here before and was lost.
    Urgent,
    /// Part of a stream. It is never refused, because the host could not run its successors.
    Ordered,
    Unordered,
}

const KIND_COUNT: usize = 3;
/// From this delay on, the proxy slows the ingresses down with credits.
const MAX_ORDERED_DELAY: Duration = Duration::from_secs(1);
/// From this delay on, it also refuses further unordered requests.
const MAX_UNORDERED_DELAY: Duration = Duration::from_millis(150);
/// A shorter queue holds the requests of an election, and not a flood.
const MIN_EXCESS_LENGTH: usize = 64;

#[derive(Default)]
pub(super) struct RequestQueues {
    queues: [VecDeque<Delivery>; KIND_COUNT],
    last_index: usize,
    credit_delay: CreditDelay,
}

impl RequestQueues {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Queues `delivery`, or refuses it.
    pub fn admit_request(&mut self, context: &mut Context, delivery: Delivery, is_repeat: bool) {
        let kind = match delivery.forwarded.request.get_stream_position() {
            _ if is_repeat || delivery.get_class() == WorkClass::Committed => RequestKind::Urgent,
            Some(_) => RequestKind::Ordered,
            None => RequestKind::Unordered,
        };
        if kind == RequestKind::Unordered && self.has_excess(context.now, kind, MAX_UNORDERED_DELAY)
        {
            let feedback = self.credit_delay.create_refusal_feedback(context.now);
            return delivery.refuse(context, feedback);
        }
        self.queues[kind as usize].push_back(delivery);
    }

    /// Returns the next request whose deadline has not passed.
    pub fn pop_request(&mut self, context: &mut Context) -> Option<Delivery> {
        while !self.is_empty() {
            self.last_index = (self.last_index + 1) % KIND_COUNT;
            match self.queues[self.last_index].pop_front() {
                Some(expired) if expired.get_deadline() < context.now => {
                    expired.reply(context, ReplyStatus::Pending)
                }
                Some(delivery) => return Some(delivery),
                None => {}
            }
        }
        None
    }

    /// Returns the credit delay for a reply, in milliseconds.
    pub fn update_credit_delay(&mut self, now: Timestamp) -> u16 {
        let has_excess = self.has_excess(now, RequestKind::Ordered, MAX_ORDERED_DELAY)
            || self.has_excess(now, RequestKind::Unordered, MAX_UNORDERED_DELAY);
        self.credit_delay.update_delay(now, has_excess)
    }

    fn has_excess(&self, now: Timestamp, kind: RequestKind, max_delay: Duration) -> bool {
        let queue = &self.queues[kind as usize];
        queue.len() >= MIN_EXCESS_LENGTH && now - queue[0].received_at > max_delay
    }
}
