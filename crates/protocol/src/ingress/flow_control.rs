//! Limits the requests that an ingress sends to a cell that is stalled or overloaded.
//!
//! Hundreds of ingresses that each retransmit a backlog saturate the links of the cell's replicas.
//! Votes are then lost, and the cell never recovers. So further requests wait here. Once the cell
//! answers again, new requests pass the backlog, which is late anyway and gets only the spare
//! capacity: its share grows while answers are prompt. See journal/congestion.md.
//!
//! # Invariant
//!
//! A flow exists only while one of its requests is in flight, so a completion always follows that
//! releases its queue. A queued request has never been sent, so `overloaded` is true for it.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{CellResult, ErrorCode, Timestamp};

use super::{Caller, Ingress, PendingRequest, Stage};
use crate::context::Context;
use crate::delivery::{create_overload_error, is_subscription};
use crate::replica_table::ReplicaTable;

/// A cell is stalled if it has answered none of its requests for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// An answer is prompt within this time, or within 1.5 times the lowest latency of its flow.
const PROMPT_LATENCY: Duration = Duration::from_millis(120);
/// This many answers add a request of the backlog to those in flight. Only a prompt answer to such
/// a request replaces it with the next.
const ANSWERS_PER_INCREASE: usize = 4;
/// Older requests stay queued during overload: their retries would pass the backlog as new ones.
const MAX_REFUSAL_AGE: Duration = Duration::from_secs(1);
/// The pause after a request was refused as overloaded. Each refusal costs the host a packet.
pub(super) const OVERLOAD_DELAY: Duration = Duration::from_millis(300);

/// The client requests of this ingress to one cell that is hosted elsewhere.
pub(super) struct Flow {
    in_flight_count: usize,
    /// The time of the last answer, or of the first request.
    progress_at: Timestamp,
    /// True while new requests are queued.
    is_limited: bool,
    min_latency: Duration,
    answer_count: usize,
    /// Request counters, ascending. Some may have expired.
    queue: VecDeque<u64>,
}

impl Flow {
    /// Returns the number in flight up to which an answer after `latency` releases queued requests.
    fn record_answer(&mut self, now: Timestamp, latency: Duration, was_queued: bool) -> usize {
        self.progress_at = now;
        self.is_limited = latency >= STALL_TIMEOUT && !self.queue.is_empty();
        self.min_latency = self.min_latency.min(latency);
        self.answer_count += 1;
        let is_prompt = latency < (self.min_latency * 3 / 2).clamp(PROMPT_LATENCY, STALL_TIMEOUT);
        let increase = usize::from(self.answer_count.is_multiple_of(ANSWERS_PER_INCREASE));
        (self.in_flight_count + usize::from(was_queued && is_prompt) + increase).max(1)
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
            let flow = self.flows.entry(pending.cell).or_insert_with(|| Flow {
                in_flight_count: 0,
                progress_at: now,
                is_limited: false,
                min_latency: STALL_TIMEOUT,
                answer_count: 0,
                queue: VecDeque::new(),
            });
            flow.is_limited |= now - flow.progress_at >= STALL_TIMEOUT;
            if flow.is_limited {
                let deadline = submission.deadline;
                pending.stage = Stage::Queued;
                while flow.queue.pop_front_if(|other| !self.pending.contains_key(other)).is_some() {
                }
                flow.queue.push_back(counter);
                return self.schedule_wake(counter, deadline);
            }
            flow.in_flight_count += 1;
            pending.released_at = Some(now);
        }
        self.route_request(context, replicas, counter);
    }

    /// Releases or refuses queued requests after `completed` has ended with `result`.
    pub(super) fn advance_flow(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        completed: &PendingRequest,
        result: &CellResult,
    ) {
        let Some(released_at) = completed.released_at else { return };
        let Some(mut flow) = self.flows.remove(&completed.cell) else { return };
        let (now, code) = (context.now, result.as_ref().err().map(|error| error.code));
        let is_overloaded = code == Some(ErrorCode::Overloaded);
        flow.in_flight_count -= 1;
        if !is_overloaded && code != Some(ErrorCode::Unavailable) {
            let was_queued = released_at > completed.started_at;
            let window = flow.record_answer(now, now - released_at, was_queued);
            while let Some(counter) = flow.queue.pop_front_if(|_| flow.in_flight_count < window) {
                flow.in_flight_count += usize::from(self.release_request(counter, now));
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
