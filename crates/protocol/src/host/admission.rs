//! The host's side of flow control: the delay of the credit in each reply, and the refusal of
//! requests that were sent without one. The ingress reports such a refusal, and then uses credits.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::flow_control::{
    CONTROL_INTERVAL, FLOOD_QUEUE_LENGTH, MAX_CREDIT_DELAY_MS, MAX_FLOOD_QUEUE_DELAY,
    MAX_HOST_QUEUE_DELAY, MAX_SERVICE_TIME_SAMPLE, MIN_CREDIT_DELAY_MS, TARGET_DELAY,
};
use cellswarm_types::{Timestamp, WorkClass};

use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::message::Feedback;

/// Grows by a quarter in each control interval with too many requests, and shrinks by a sixteenth
/// in each other one.
#[derive(Default)]
pub(crate) struct CreditDelay {
    delay_ms: u16,
    updated_at: Timestamp,
    has_excess: bool,
}

impl CreditDelay {
    pub fn create_refusal_feedback(&mut self, now: Timestamp) -> Feedback {
        Feedback { is_congested: true, credit_delay_ms: self.update_delay(now, true), proxy: None }
    }

    pub fn update_delay(&mut self, now: Timestamp, has_excess: bool) -> u16 {
        if now - self.updated_at >= CONTROL_INTERVAL {
            let mut interval_count =
                (now - self.updated_at).div_duration_f32(CONTROL_INTERVAL) as u32;
            if std::mem::take(&mut self.has_excess) {
                self.delay_ms = MAX_CREDIT_DELAY_MS.min(self.delay_ms + self.delay_ms / 4);
                interval_count = interval_count.saturating_sub(1);
            }
            while interval_count > 0 && self.delay_ms > 0 {
                self.delay_ms -= self.delay_ms.div_ceil(16);
                interval_count -= 1;
            }
            self.updated_at = now;
        }
        if has_excess {
            (self.has_excess, self.delay_ms) = (true, self.delay_ms.max(MIN_CREDIT_DELAY_MS));
        }
        self.delay_ms
    }
}

/// True if a queue of `length` requests that delays them by `delay` must take no further call.
pub(crate) fn is_flooded(length: usize, delay: Duration) -> bool {
    length >= FLOOD_QUEUE_LENGTH && delay > MAX_FLOOD_QUEUE_DELAY
}

#[derive(Default)]
pub(crate) struct HostAdmission {
    credit_delay: CreditDelay,
    /// A moving average of the time that a request spends at the head of the queue.
    mean_service_time: Duration,
    last_answer_at: Option<Timestamp>,
}

impl HostAdmission {
    /// True if `inbound` must not join `queue`, the waiting requests of its cell.
    pub fn must_refuse_request(
        &self,
        context: &Context,
        queue: &VecDeque<InboundRequest>,
        inbound: &InboundRequest,
    ) -> bool {
        if inbound.get_class() == WorkClass::Committed {
            return false;
        }
        let scheduler = &context.node.scheduler;

        let mut max_delay = MAX_HOST_QUEUE_DELAY.min(inbound.get_deadline() - context.now);
        // A connection has one publish without a predecessor per cell, and repeats it until it succeeds.
        let position = inbound.forwarded.request.get_stream_position();
        let is_exempt =
            inbound.is_admitted || position.is_some_and(|position| position.predecessor.is_none());
        if !is_exempt && must_limit_request(context, inbound) {
            if scheduler.load.is_overloaded() {
                return true;
            }
            // The cells that wait for the engine share the limit.
            max_delay /= context.node.deferred_runs.len().max(1) as u32;
        }
        let expected_delay = self.mean_service_time * queue.len() as u32;
        let oldest_delay =
            queue.front().map_or(Duration::ZERO, |oldest| context.now - oldest.received_at);
        (!is_exempt && is_flooded(queue.len(), expected_delay.min(oldest_delay)))
            || expected_delay > max_delay
            || oldest_delay > MAX_HOST_QUEUE_DELAY
    }

    pub fn create_refusal_feedback(&mut self, now: Timestamp) -> Feedback {
        self.credit_delay.create_refusal_feedback(now)
    }

    /// Returns the feedback for `inbound`, which has just run.
    pub fn record_answer(&mut self, context: &Context, inbound: &InboundRequest) -> Feedback {
        let (now, scheduler) = (context.now, &context.node.scheduler);
        let head_since = self.last_answer_at.replace(now).unwrap_or(now).max(inbound.received_at);
        let service_time = MAX_SERVICE_TIME_SAMPLE.min(now - head_since);
        self.mean_service_time = (self.mean_service_time * 15 + service_time) / 16;
        let has_excess = !inbound.is_admitted
            && scheduler.load.is_congested()
            && must_limit_request(context, inbound);
        Feedback {
            is_congested: scheduler.load.is_congested()
                || now - inbound.received_at > 2 * TARGET_DELAY,
            credit_delay_ms: self.credit_delay.update_delay(now, has_excess),
            ..inbound.feedback
        }
    }
}

fn must_limit_request(context: &Context, inbound: &InboundRequest) -> bool {
    let is_ingress_local = inbound.get_ingress() == context.local_replica();
    context.node.scheduler.must_limit_request(&inbound.forwarded.request, is_ingress_local)
}
