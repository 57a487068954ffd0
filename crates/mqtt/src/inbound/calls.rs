//! Runs one connection's calls concurrently, and repeats those that fail with a transient error.
//!
//! # Invariant
//!
//! Calls to one cell take effect once each, in the order of their sequences: each names the previous
//! unanswered call to its cell as its predecessor, and keeps its message ID on every attempt.
//!
//! A submitted call cannot be withdrawn. So while the node may have missed a change of the routes, a
//! call is first submitted after a *probe*: a read of its cell, whose answer reveals such a change.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cellswarm_control::Deadline;
use cellswarm_node::TaggedResult;
use cellswarm_types::prefetch::prefetch_memory;
use cellswarm_types::{
    CellError, CellId, CellName, CellResult, ErrorCode, MessageId, SenderKind, SwarmTime,
};
use rmqtt_codec::v5::{DisconnectReasonCode, PublishAckReason};
use smallvec::SmallVec;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use super::MAX_BLOCKING_TIME;
use super::resolution::{CallPosition, ResolvedCall, RouteHash};
use super::window::CallWindow;
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::retry::{compute_retry_delay, is_temporary_failure};
use crate::session::Session;
use crate::session_store::{RecordWriter, Revision};
use crate::wire::CloseReason;

/// Twice the time of a failover. A QoS 0 publish is dropped if its cell is unavailable for as long.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_UNAVAILABLE_CELLS: usize = 256;

/// The sequences of calls that have ended, and their outcomes.
pub type Outcomes = SmallVec<[(u64, Result<(), DropReason>); 1]>;

#[derive(Clone, Copy, PartialEq)]
pub enum CallState {
    /// A QoS 2 publish whose message ID depends on a record that is not loaded yet.
    AwaitingReceipt,
    /// It may start when the revision is committed.
    Ready(Revision),
    /// Its next result is that of a probe.
    Probing,
    InFlight,
    Delayed(Instant),
}

/// The progress of the probes of a call's cell that began after the call was queued.
#[derive(Clone, Copy, PartialEq)]
enum ProbeState {
    Absent,
    Started,
    Answered,
}

struct PendingCall {
    sequence: u64,
    call: ResolvedCall,
    /// `None` for a read-only call, which has no effect to order.
    ordered_cell: Option<CellId>,
    issue_time: SwarmTime,
    start_time: Instant,
    is_qos_0: bool,
    state: CallState,
    retry_count: u32,
    was_submitted: bool,
    /// When the last attempt started.
    submit_time: Instant,
    probe_state: ProbeState,
}

#[derive(Default)]
pub struct CallQueue {
    /// In order of sequence. The caller bounds its length, and thereby that of `results`.
    calls: VecDeque<PendingCall>,
    /// Every call with a lower sequence is in flight.
    first_waiting_sequence: u64,
    results: Option<(UnboundedSender<TaggedResult>, UnboundedReceiver<TaggedResult>)>,
    /// The cells whose last call timed out.
    unavailable_cells: Vec<CellId>,
    window: CallWindow,
}

impl CallQueue {
    pub fn prefetch_calls(&self) {
        self.calls.iter().take(4).for_each(prefetch_memory);
    }

    pub fn has_unavailable_cell(&self) -> bool {
        let mut cells = self.calls.iter().filter_map(|pending| pending.ordered_cell);
        cells.any(|cell| self.unavailable_cells.contains(&cell))
    }

    /// Returns the start time of the oldest unanswered call to `cell`.
    pub fn get_oldest_start_time(&self, cell: CellId) -> Option<Instant> {
        self.calls
            .iter()
            .find(|pending| pending.ordered_cell == Some(cell))
            .map(|pending| pending.start_time)
    }

    /// Ends those calls in `sequences` whose cell is unavailable and that were never submitted.
    pub fn cancel_unavailable_calls(&mut self, sequences: std::ops::Range<u64>) -> Outcomes {
        let cancel_call = |sequence| {
            let index =
                self.calls.binary_search_by_key(&sequence, |pending| pending.sequence).ok()?;
            let pending = &self.calls[index];
            if pending.was_submitted || !self.unavailable_cells.contains(&pending.ordered_cell?) {
                return None;
            }
            let cell = self.calls.remove(index)?.call.request.cell;
            let message = format!("cell {cell} is unavailable, and too many publishes wait for it");
            Some((sequence, Err(ErrorCode::Unavailable.with_message(message).into())))
        };
        sequences.filter_map(cancel_call).collect()
    }

    /// Ends the call `sequence` if `is_remote` holds for its cell. A submitted call must have timed out,
    /// and be the oldest of its cell, because only that ends up below the cell's low watermark.
    pub fn abandon_call(
        &mut self,
        sequence: u64,
        has_timed_out: bool,
        is_remote: impl Fn(&CellName) -> bool,
    ) -> Option<DropReason> {
        let index = self.calls.binary_search_by_key(&sequence, |pending| pending.sequence).ok()?;
        let PendingCall { was_submitted, ordered_cell, ref call, .. } = self.calls[index];
        let is_oldest = || {
            ordered_cell.is_none()
                || self.calls.range(..index).all(|other| other.ordered_cell != ordered_cell)
        };
        if (was_submitted && !(has_timed_out && is_oldest())) || !is_remote(&call.request.cell) {
            return None;
        }
        let cell = self.calls.remove(index)?.call.request.cell;
        let effect = if was_submitted { "may still take effect" } else { "has no effect" };
        let message = format!(
            "cell {cell} is unavailable while this node's zone is cut off; the publish {effect}"
        );
        Some(ErrorCode::Unavailable.with_message(message).into())
    }

    /// Returns the number of calls in `sequences` that were never submitted.
    pub fn count_unsubmitted_calls(&self, sequences: &std::ops::Range<u64>) -> usize {
        let start_index = self.calls.partition_point(|pending| pending.sequence < sequences.start);
        let calls = self.calls.range(start_index..);
        let calls = calls.take_while(|pending| pending.sequence < sequences.end);
        calls.filter(|pending| !pending.was_submitted).count()
    }

    /// Removes the calls in `sequences`, which must never have been submitted.
    pub fn remove_calls(&mut self, sequences: &std::ops::Range<u64>) {
        self.calls.retain(|pending| !sequences.contains(&pending.sequence));
    }

    pub fn push_call(
        &mut self,
        sequence: u64,
        call: ResolvedCall,
        issue_time: SwarmTime,
        start_time: Instant,
        is_qos_0: bool,
        state: CallState,
    ) -> Result<(), DropReason> {
        let (name, cell) = (&call.request.cell, call.request.cell.id());
        // One call detects the cell's return. More would fill the queue and block the other cells.
        if is_qos_0
            && self.unavailable_cells.contains(&cell)
            && self.calls.iter().any(|other| other.ordered_cell == Some(cell))
        {
            return Err(ErrorCode::Unavailable
                .with_message(format!("cell {name} is unavailable"))
                .into());
        }
        let ordered_cell = call.request.operation.needs_message_id().then_some(cell);
        // Most devices have one publish in flight.
        self.calls.reserve_exact(usize::from(self.calls.is_empty()));
        self.calls.push_back(PendingCall {
            sequence,
            call,
            ordered_cell,
            issue_time,
            start_time,
            is_qos_0,
            state,
            retry_count: 0,
            was_submitted: false,
            submit_time: start_time,
            probe_state: ProbeState::Absent,
        });
        Ok(())
    }

    /// Lets the calls in `sequences` start at `revision`. `build_id` maps a route hash to a message ID.
    /// Returns the sequence, the cell and the ID of each call that is not read-only.
    pub fn release_calls(
        &mut self,
        sequences: &std::ops::Range<u64>,
        revision: Revision,
        build_id: impl Fn(RouteHash) -> MessageId,
    ) -> Vec<(u64, CellName, MessageId)> {
        let release_call = |pending: &mut PendingCall| {
            pending.state = CallState::Ready(revision);
            let ResolvedCall { request, route_hash } = &mut pending.call;
            let id = **request.original_id.get_or_insert_with(|| build_id(*route_hash).into());
            pending.ordered_cell.map(|_| (pending.sequence, request.cell.clone(), id))
        };
        let calls = self.calls.iter_mut().filter(|pending| sequences.contains(&pending.sequence));
        calls.filter_map(release_call).collect()
    }

    /// Submits the calls that may start, and returns the time of the next retry.
    pub fn submit_calls(
        &mut self,
        session: &Session,
        record: &RecordWriter,
        now: Instant,
    ) -> Option<Instant> {
        let mut next_retry_time: Option<Instant> = None;
        let start_index =
            self.calls.partition_point(|pending| pending.sequence < self.first_waiting_sequence);
        for index in start_index..self.calls.len() {
            match self.calls[index].state {
                CallState::Ready(revision) if record.is_committed(revision) => {
                    self.submit_call(session, index, now)
                }
                CallState::Delayed(time) if time <= now => self.submit_call(session, index, now),
                CallState::Delayed(time) => {
                    next_retry_time = Some(next_retry_time.map_or(time, |next| next.min(time)))
                }
                _ => {}
            }
        }
        let submitted = self.calls.range(start_index..);
        if let Some(last) =
            submitted.take_while(|pending| pending.state == CallState::InFlight).last()
        {
            self.first_waiting_sequence = last.sequence + 1;
        }
        next_retry_time
    }

    /// Does nothing while the predecessor is waiting or being retried, so that an overloaded cell
    /// gets one call at a time from this connection.
    fn submit_call(&mut self, session: &Session, index: usize, now: Instant) {
        let PendingCall { sequence, ordered_cell, issue_time, ref call, .. } = self.calls[index];
        let mut earlier_calls = self
            .calls
            .range(..index)
            .filter(|other| ordered_cell.is_some() && other.ordered_cell == ordered_cell);
        let is_stalled = earlier_calls
            .clone()
            .next()
            .is_some_and(|oldest| oldest.start_time + MAX_BLOCKING_TIME <= now);
        let predecessor = earlier_calls.next_back();
        if predecessor
            .is_some_and(|other| other.state != CallState::InFlight || other.retry_count > 0)
            || (is_stalled && earlier_calls.clone().count() + 1 >= self.window.get_size())
        {
            return;
        }
        let position = CallPosition {
            sequence,
            oldest_sequence: earlier_calls
                .next()
                .or(predecessor)
                .map_or(sequence, |other| other.sequence),
            predecessor: predecessor.map(|other| other.sequence),
            issue_time,
        };
        let PendingCall { was_submitted, probe_state, .. } = self.calls[index];
        if !was_submitted
            && probe_state != ProbeState::Answered
            && session.server.may_have_stale_catalog()
        {
            return self.start_probe(session, index);
        }
        let request = call.build_request(session.client_key, position);
        let (results, _) = self.results.get_or_insert_with(unbounded_channel);
        session.server.control.node().submit_tagged_waiting(
            request,
            CALL_TIMEOUT,
            sequence,
            results,
        );
        self.calls[index].state = CallState::InFlight;
        self.calls[index].was_submitted = true;
        self.calls[index].submit_time = now;
    }

    fn start_probe(&mut self, session: &Session, index: usize) {
        self.replace_probe_states(index, ProbeState::Absent, ProbeState::Started);
        let pending = &mut self.calls[index];
        pending.state = CallState::Probing;
        let (sequence, cell) = (pending.sequence, pending.call.request.cell.clone());
        let (server, client_key) = (session.server.clone(), session.client_key);
        let results = self.results.get_or_insert_with(unbounded_channel).0.clone();
        tokio::spawn(async move {
            let probe =
                server.confirm_catalog_at_cell(cell, client_key, Deadline::after(CALL_TIMEOUT));
            tokio::select! {
                () = results.closed() => {}
                result = probe => drop(results.send((sequence, result))),
            }
        });
    }

    /// Replaces `previous` with `next` in the call at `index` and in its successors.
    fn replace_probe_states(&mut self, index: usize, previous: ProbeState, next: ProbeState) {
        let ordered_cell = self.calls[index].ordered_cell;
        let end_index = if ordered_cell.is_some() { self.calls.len() } else { index + 1 };
        for pending in self.calls.range_mut(index..end_index) {
            if (pending.ordered_cell, pending.probe_state) == (ordered_cell, previous) {
                pending.probe_state = next;
            }
        }
    }

    /// Processes one result. After an error, the failed call stays in the queue and blocks its
    /// successors.
    pub fn poll_outcomes(
        &mut self,
        context: &mut Context,
        session: &Session,
        now: Instant,
    ) -> Poll<Result<Outcomes, CloseReason>> {
        let Some((_, results)) = self.results.as_mut().filter(|_| !self.calls.is_empty()) else {
            return Poll::Pending;
        };
        let (sequence, result) = ready!(results.poll_recv(context)).expect("self owns a sender");
        let Ok(index) = self.calls.binary_search_by_key(&sequence, |pending| pending.sequence)
        else {
            return Ok(Outcomes::new()).into();
        };
        match result {
            Err(error) if error.code == ErrorCode::Unavailable && session.server.is_isolated() => {
                Err(CloseReason::new_isolation())
            }
            Err(error) if is_temporary_failure(&error) => {
                self.window.record_failure();
                Ok(self.handle_transient_error(index, error, now))
            }
            _ if self.calls[index].state == CallState::Probing => {
                self.replace_probe_states(index, ProbeState::Started, ProbeState::Answered);
                let pending = &mut self.calls[index];
                (pending.state, pending.retry_count) = (CallState::Ready(Revision::default()), 0);
                Ok(Outcomes::new())
            }
            Err(CellError {
                code: ErrorCode::SequenceExpired | ErrorCode::SequenceReused,
                sequence: Some(details),
                message,
                ..
            }) => {
                let [highest, own] =
                    [details.highest_sequence, sequence].map(ConnectionEpoch::from_sequence);
                Err(match highest > own {
                    true => CloseReason::new_takeover(),
                    false => CloseReason::new(DisconnectReasonCode::ServerBusy, message),
                })
            }
            result => Ok([(sequence, self.complete_call(index, result, now))].into()),
        }
        .into()
    }

    fn handle_transient_error(&mut self, index: usize, error: CellError, now: Instant) -> Outcomes {
        let pending = &mut self.calls[index];
        pending.state = CallState::Delayed(
            now + compute_retry_delay(pending.retry_count).max(error.get_retry_delay()),
        );
        pending.retry_count += 1;
        self.first_waiting_sequence = self.first_waiting_sequence.min(pending.sequence);
        let has_timed_out =
            error.code != ErrorCode::Overloaded && now - pending.start_time >= CALL_TIMEOUT;
        let (ordered_cell, mut outcomes) = (pending.ordered_cell, Outcomes::new());
        let find_oldest = |calls: &VecDeque<PendingCall>| {
            calls.iter().position(|other| other.ordered_cell == ordered_cell)
        };
        if !has_timed_out || find_oldest(&self.calls) != Some(index) {
            return outcomes;
        }
        if self.unavailable_cells.len() < MAX_UNAVAILABLE_CELLS {
            self.unavailable_cells
                .extend(ordered_cell.filter(|cell| !self.unavailable_cells.contains(cell)));
        }
        // Only the oldest calls can be abandoned, because only they end up below the cell's low watermark.
        while let Some(oldest) =
            find_oldest(&self.calls).filter(|&oldest| self.calls[oldest].is_qos_0)
        {
            outcomes.extend(
                self.calls
                    .remove(oldest)
                    .map(|pending| (pending.sequence, Err(error.clone().into()))),
            );
        }
        outcomes
    }

    fn complete_call(
        &mut self,
        index: usize,
        result: CellResult,
        now: Instant,
    ) -> Result<(), DropReason> {
        let pending = self.calls.remove(index).expect("the caller found the index");
        if now - pending.start_time >= MAX_BLOCKING_TIME {
            self.window.record_answer(now - pending.submit_time);
        }
        self.unavailable_cells.retain(|&cell| Some(cell) != pending.ordered_cell);
        if pending.retry_count > 0 {
            let successors =
                self.calls.iter_mut().filter(|other| other.ordered_cell == pending.ordered_cell);
            for successor in successors.filter(|other| matches!(other.state, CallState::Delayed(_)))
            {
                (successor.state, successor.retry_count) =
                    (CallState::Ready(Revision::default()), 0);
            }
        }
        if self.calls.is_empty() {
            self.calls.shrink_to(4);
        }
        let has_device_id =
            pending.call.request.original_id.is_some_and(|id| id.kind == SenderKind::Client);
        match result {
            Ok(response) if response.is_duplicate && has_device_id => {
                let message = "the same message ID and payload took effect earlier; a sender must not restart its sequence";
                Err(DropReason {
                    code: PublishAckReason::Success,
                    ..DropReason::new("duplicate", message)
                })
            }
            Ok(_) => Ok(()),
            // A receipt's ID belongs to one publish, so only the catalog can have changed the operation.
            Err(error) if error.code == ErrorCode::SequenceReused && !has_device_id => {
                let message = "the original of this resend was handled before its route changed";
                Err(ErrorCode::AlreadyApplied.with_message(message).into())
            }
            Err(error) => Err(error.into()),
        }
    }
}
