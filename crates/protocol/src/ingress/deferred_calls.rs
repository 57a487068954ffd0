//! Waits for the reply of a call that has taken effect, and whose handler has deferred that reply.
//!
//! The host sends the reply when it is committed. The call is also repeated at intervals, which finds
//! a lost reply, a new host and the expiry.
//!
//! # Invariant
//!
//! A waiting call holds only its memory. In a window, it could block the call that will answer it.

use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode, Response};

use super::routing::get_progress_timeout;
use super::{Ingress, PendingRequest, Stage};
use crate::context::Context;
use crate::inbound_request::get_request_cost;
use crate::replica_table::ReplicaTable;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each such cost of a payload adds one interval, because polls bypass admission.
const COST_PER_INTERVAL: u32 = 32;

/// Describes a call after the first answer that its reply is pending.
#[derive(Clone, Copy)]
pub(super) struct DeferredCall {
    /// True if an earlier attempt of the client has run.
    pub is_duplicate: bool,
}

impl PendingRequest {
    pub(super) fn create_pending_reply_error(&self) -> CellError {
        ErrorCode::Unavailable.with_message(format!(
            "the call took effect, but cell {} has not given its deferred reply within {} ms; retry \
             with the same message ID to wait longer",
            self.submission.request.cell,
            (self.submission.deadline - self.started_at).as_millis()
        ))
    }
}

impl Ingress {
    /// Handles `answer`, for which [`CellError::is_pending_reply`] holds.
    pub(super) fn await_deferred_reply(
        &mut self,
        context: &mut Context,
        counter: u64,
        answer: &CellError,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        if pending.deferral.is_none() {
            let (host, body) = (context.local_replica(), Default::default());
            let response = Response { version: 0, host, is_duplicate: false, reset_count: 0, body };
            self.admission.finish_request(context.now, counter, pending, &Ok(response));
            pending.permit = None;
            pending.deferral = Some(DeferredCall { is_duplicate: answer.sequence.is_some() });
            // No later refusal may claim that the call had no effect.
            pending.open_copy_count += 1;
        }
        pending.stage = Stage::AwaitingReply;
        self.suspended.remove_request(counter);
        let interval = (pending.get_age(context.now) / 2)
            .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
            * (1 + get_request_cost(&pending.submission.request) / COST_PER_INTERVAL);
        self.schedule_wake(counter, context.now + interval.min(answer.get_retry_delay()));
    }

    pub(super) fn poll_deferred_reply(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        pending.stage = Stage::Routing;
        pending.progress_deadline =
            context.now + get_progress_timeout(context, pending.destination);
        self.resend_request(context, replicas, counter);
    }
}
