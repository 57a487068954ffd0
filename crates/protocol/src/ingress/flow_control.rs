//! Limits the requests that an ingress sends to a cell that is stalled or overloaded.
//!
//! Hundreds of ingresses that each retransmit a backlog saturate the links of the cell's replicas.
//! Votes are then lost, and the cell never recovers. So further requests wait here. Once the cell
//! answers again, new requests pass the backlog, which is late anyway and gets only the spare
//! capacity. See journal/congestion.md.
//!
//! # Invariant
//!
//! A flow exists only while one of its requests is in flight, so a completion always follows that
//! releases its queue. A queued request has never been sent, so `overloaded` is true for it.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{CellResult, ErrorCode, Request, Timestamp, Version};

use super::backlog_pacer::{Answer, BacklogPacer};
use super::{Caller, Ingress, PendingRequest, Stage};
use crate::context::Context;
use crate::delivery::{create_overload_error, is_subscription};
use crate::replica_table::ReplicaTable;

/// A cell is stalled if it has answered none of its requests for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// Older requests stay queued during overload: their retries would pass the backlog as new ones.
const MAX_REFUSAL_AGE: Duration = Duration::from_secs(1);
/// After this long, a request leaves the queue of a flow with at most `MAX_SMALL_FLOW_REQUESTS`.
/// One slow request could otherwise keep the others from a new host until their deadlines.
const MAX_SMALL_FLOW_WAIT: Duration = Duration::from_millis(1500);
const MAX_SMALL_FLOW_REQUESTS: usize = 6;
/// The pause after a request was refused as overloaded. Each refusal costs the host a packet.
pub(super) const OVERLOAD_DELAY: Duration = Duration::from_millis(300);

/// The client requests of this ingress to one cell that is hosted elsewhere.
#[derive(Default)]
pub(super) struct Flow {
    in_flight_count: usize,
    /// Since when an answer has been due.
    progress_at: Timestamp,
    /// True while new requests are queued.
    is_limited: bool,
    /// The version in the first answer after a stall, or 0.
    recovery_version: Version,
    pacer: BacklogPacer,
    /// Request counters, ascending. Some may have expired.
    queue: VecDeque<u64>,
}

impl Flow {
    /// True if `request` was first sent before its sender saw the cell recover, as a retry was.
    fn is_part_of_backlog(&self, request: &Request) -> bool {
        let since = request.message_id.and_then(|id| id.since);
        !self.queue.is_empty() && since.is_some_and(|version| version < self.recovery_version)
    }

    /// Returns how many queued requests the answer to `completed` releases, and when.
    fn handle_answer(
        &mut self,
        now: Timestamp,
        completed: &PendingRequest,
        result: &CellResult,
    ) -> (usize, Timestamp) {
        if let (true, 0, Ok(response)) = (self.is_limited, self.recovery_version, result) {
            self.recovery_version = response.version;
        }
        let answer = Answer {
            latency: completed.get_age(now),
            was_queued: completed.was_queued(),
            is_host_saturated: completed.is_host_saturated,
        };
        // A queued request is retransmitted late, so the loss of one packet is no sign of a stall.
        let is_stalled = answer.latency >= STALL_TIMEOUT && (self.is_limited || !answer.was_queued);
        self.is_limited = is_stalled && !self.queue.is_empty();
        let (count, time) = self.pacer.handle_answer(now, &answer, self.in_flight_count == 0);
        let has_release = count > 0 && !self.queue.is_empty();
        self.progress_at =
            self.progress_at.max(if has_release { time + OVERLOAD_DELAY } else { now });
        (count, time)
    }
}

impl Ingress {
    /// Routes the new request `counter`, or queues it.
    pub(super) fn start_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let (now, submission) = (context.now, &pending.submission);
        if matches!(submission.caller, Caller::Client(_))
            && !is_subscription(&submission.request)
            && replicas.get(pending.cell).is_none_or(|replica| replica.get_host().is_none())
        {
            let flow = self
                .flows
                .entry(pending.cell)
                .or_insert_with(|| Flow { progress_at: now, ..Flow::default() });
            flow.is_limited |= now - flow.progress_at >= STALL_TIMEOUT;
            if flow.is_limited || flow.is_part_of_backlog(&submission.request) {
                pending.stage = Stage::Queued;
                while flow.queue.pop_front_if(|other| !self.pending.contains_key(other)).is_some() {
                }
                flow.queue.push_back(counter);
                return self.schedule_wake(counter, now + MAX_SMALL_FLOW_WAIT);
            }
            flow.in_flight_count += 1;
            pending.released_at = Some(now);
        }
        self.route_request(context, replicas, counter);
    }

    /// Releases the queued request `counter` unless it is part of a backlog.
    pub(super) fn handle_queue_timeout(&mut self, now: Timestamp, counter: u64) {
        let Some(pending) = self.pending.get(&counter) else { return };
        let (cell, deadline) = (pending.cell, pending.submission.deadline);
        self.schedule_wake(counter, deadline);
        let Some(mut flow) = self.flows.remove(&cell) else { return };
        if flow.in_flight_count + flow.queue.len() <= MAX_SMALL_FLOW_REQUESTS {
            flow.queue.retain(|&other| other != counter);
            flow.in_flight_count += usize::from(self.release_request(counter, now));
        }
        self.flows.insert(cell, flow);
    }

    /// Releases or refuses queued requests after `completed` has ended with `result`.
    pub(super) fn advance_flow(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        completed: &PendingRequest,
        result: &CellResult,
    ) {
        if completed.released_at.is_none() {
            return;
        }
        let Some(mut flow) = self.flows.remove(&completed.cell) else { return };
        let (now, code) = (context.now, result.as_ref().err().map(|error| error.code));
        let is_overloaded = code == Some(ErrorCode::Overloaded);
        flow.in_flight_count -= 1;
        if !is_overloaded && code != Some(ErrorCode::Unavailable) {
            let (release_count, release_at) = flow.handle_answer(now, completed, result);
            let window = flow.in_flight_count + release_count;
            while let Some(counter) = flow.queue.pop_front_if(|_| flow.in_flight_count < window) {
                flow.in_flight_count += usize::from(self.release_request(counter, release_at));
            }
        }
        // After a failure, the newest request has the most time to find a host.
        let release_at = if is_overloaded { now + OVERLOAD_DELAY } else { now };
        while let Some(counter) = flow.queue.pop_back_if(|_| flow.in_flight_count == 0) {
            flow.in_flight_count += usize::from(self.release_request(counter, release_at));
        }
        flow.is_limited |= is_overloaded;
        while let Some(counter) = flow.queue.pop_back_if(|counter| {
            is_overloaded
                && self
                    .pending
                    .get(counter)
                    .is_none_or(|pending| now - pending.started_at < MAX_REFUSAL_AGE)
        }) {
            self.complete_request(context, replicas, counter, Err(create_overload_error()));
        }
        if flow.in_flight_count > 0 {
            self.flows.insert(completed.cell, flow);
        }
    }

    /// Schedules the first attempt at `time`. Returns false if the request has expired or is left
    /// to expire: a backlog would otherwise send only requests with no time for their answer.
    fn release_request(&mut self, counter: u64, time: Timestamp) -> bool {
        let Some(pending) = self.pending.get_mut(&counter) else { return false };
        let has_time = pending.submission.deadline - time > (time - pending.started_at) / 16;
        if has_time {
            (pending.stage, pending.released_at) = (Stage::Routing, Some(time));
            self.schedule_wake(counter, time);
        }
        has_time
    }
}
