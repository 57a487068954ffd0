//! The requests that a proxy has passed to one host: their batches, their window and their replies.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cellswarm_types::flow_control::{
    LATENCY_PER_BATCH_DELAY, MAX_PROXY_BATCH_DELAY, MIN_PROXY_WINDOW_SIZE, PROXY_HISTORY_DURATION,
    PROXY_PROBE_DELAY, PROXY_REPLY_TIMEOUT, PROXY_WINDOW_DURATION,
};
use cellswarm_types::{CellId, ErrorCode, ReplicaId, Response, Timestamp, WorkClass};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::batching::{Bundle, RequestBundler};
use crate::context::Context;
use crate::inbound_request::{InboundKey, InboundRequest};
use crate::message::{ForwardedReply, Message, ReplyStatus};

const MAX_HISTORY_LENGTH: usize = 2048;
const MAX_CACHED_REPLY_BYTES: usize = 128;

/// The requests of several ingresses to one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestBatch {
    pub(crate) cell: CellId,
    /// A proxy numbers the requests that it sends to a host, so that the host can report a gap.
    pub(crate) indexes: Range<u64>,
    pub requests: Bundle,
}

enum RequestState {
    InFlight,
    Answered(Response),
    /// The next copy must go to the host.
    Closed,
}

struct SentRequest {
    key: InboundKey,
    sent_at: Timestamp,
    state: RequestState,
    /// True for a write without a predecessor, which the host answers before all later writes.
    is_answered_in_order: bool,
    /// True for committed work, and for a copy, which may get the reply to an earlier copy.
    may_overtake: bool,
}

pub(super) struct Upstream {
    pub host: ReplicaId,
    cell: CellId,
    /// The recent requests. The last has the index `batch_indexes.end - 1`.
    history: VecDeque<SentRequest>,
    indexes_by_key: FxHashMap<InboundKey, u64>,
    batch: RequestBundler,
    batch_indexes: Range<u64>,
    batch_due_at: Timestamp,
    /// The host runs requests in order, so none below this index is still in its queue.
    first_queued_index: u64,
    /// It commits writes in order too, so one below this index has lost its reply.
    first_uncommitted_index: u64,
    /// Since when an answer has been due.
    progress_at: Timestamp,
    /// The times of the answers within [`PROXY_WINDOW_DURATION`].
    answer_times: VecDeque<Timestamp>,
    mean_latency: Duration,
}

impl Upstream {
    pub fn new(cell: CellId, host: ReplicaId) -> Self {
        Self {
            host,
            cell,
            history: VecDeque::new(),
            indexes_by_key: FxHashMap::default(),
            batch: RequestBundler::default(),
            batch_indexes: 0..0,
            batch_due_at: Timestamp::default(),
            first_queued_index: 0,
            first_uncommitted_index: 0,
            progress_at: Timestamp::default(),
            answer_times: VecDeque::new(),
            mean_latency: Duration::ZERO,
        }
    }

    /// Returns the reply to a further copy of a request, or `None` if the host must get that copy.
    pub fn find_status(&self, now: Timestamp, key: InboundKey) -> Option<ReplyStatus> {
        let index = *self.indexes_by_key.get(&key)?;
        let request = &self.history[(index - self.get_first_index()) as usize];
        match &request.state {
            RequestState::InFlight => (index >= self.first_uncommitted_index
                && now - request.sent_at.max(self.progress_at) < PROXY_REPLY_TIMEOUT)
                .then_some(ReplyStatus::Pending),
            RequestState::Answered(response) => Some(ReplyStatus::Completed(Ok(response.clone()))),
            RequestState::Closed => None,
        }
    }

    pub fn has_sent(&self, key: InboundKey) -> bool {
        self.indexes_by_key.contains_key(&key)
    }

    pub fn has_capacity(&self) -> bool {
        self.count_queued_requests()
            < self.answer_times.len().clamp(MIN_PROXY_WINDOW_SIZE, MAX_HISTORY_LENGTH)
    }

    pub fn add_request(&mut self, context: &mut Context, inbound: InboundRequest) {
        let (now, key) = (context.now, inbound.get_key());
        let (is_host_idle, was_empty) = (self.count_queued_requests() == 0, self.batch.is_empty());
        let is_repeat = self.indexes_by_key.insert(key, self.batch_indexes.end).is_some();
        let request = &inbound.forwarded.request;
        let is_answered_in_order = request.operation.needs_message_id()
            && request.get_stream_position().is_none_or(|position| position.predecessor.is_none());
        self.history.push_back(SentRequest {
            key,
            sent_at: now,
            state: RequestState::InFlight,
            is_answered_in_order,
            may_overtake: is_repeat || inbound.get_class() == WorkClass::Committed,
        });
        let full_batch = self.batch.add_request(*inbound.into_relayed_request(context));
        if is_host_idle {
            (self.progress_at, self.batch_due_at) = (now, now);
        } else if was_empty || full_batch.is_some() {
            self.batch_due_at =
                now + MAX_PROXY_BATCH_DELAY.min(self.mean_latency / LATENCY_PER_BATCH_DELAY);
        }
        if let Some(batch) = full_batch {
            self.send_batch(context, batch);
        }
        self.batch_indexes.end += 1;
    }

    /// Returns the time at which the open batch is due, if it is not due yet.
    pub fn send_when_due(&mut self, context: &mut Context) -> Option<Timestamp> {
        if self.batch_due_at <= context.now
            && let Some(batch) = self.batch.take_bundle()
        {
            self.send_batch(context, batch);
        }
        (!self.batch.is_empty()).then_some(self.batch_due_at)
    }

    /// Returns false if `reply` ends no request of this upstream.
    pub fn record_reply(&mut self, context: &mut Context, reply: &ForwardedReply) -> bool {
        let now = context.now;
        let ingress = reply.return_path.first().filter(|_| reply.status.is_final());
        let index = ingress.and_then(|&ingress| self.indexes_by_key.get(&(ingress, reply.number)));
        let Some(&index) = index else { return false };
        let offset = (index - self.get_first_index()) as usize;
        let request = &mut self.history[offset];
        let SentRequest { sent_at, may_overtake, .. } = *request;
        request.state = match &reply.status {
            ReplyStatus::Completed(Ok(response))
                if response.body.len() <= MAX_CACHED_REPLY_BYTES =>
            {
                RequestState::Answered(response.clone())
            }
            _ => RequestState::Closed,
        };
        if let ReplyStatus::Completed(result) = &reply.status
            && !result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
        {
            if !(may_overtake && reply.was_proposed) {
                self.first_queued_index = self.first_queued_index.max(index + 1);
            }
            if reply.was_proposed && !may_overtake {
                let skipped_indexes = self.first_uncommitted_index..index;
                self.close_requests(context, skipped_indexes, |skipped| {
                    skipped.is_answered_in_order
                });
                self.first_uncommitted_index = self.first_uncommitted_index.max(index + 1);
            }
            self.progress_at = now;
            self.mean_latency = (self.mean_latency * 15 + (now - sent_at)) / 16;
            self.answer_times.push_back(now);
        }
        true
    }

    /// Asks the ingresses to repeat the unanswered requests with `indexes`.
    pub fn report_loss(&mut self, context: &mut Context, indexes: Range<u64>) {
        self.close_requests(context, indexes, |_| true);
    }

    fn close_requests(
        &mut self,
        context: &mut Context,
        indexes: Range<u64>,
        is_lost: impl Fn(&SentRequest) -> bool,
    ) {
        let first_index = self.get_first_index();
        for index in indexes.start.max(first_index)..indexes.end.min(self.batch_indexes.end) {
            let request = &mut self.history[(index - first_index) as usize];
            if matches!(request.state, RequestState::InFlight) && is_lost(request) {
                request.state = RequestState::Closed;
                let (ingress, number) = request.key;
                let reply = ForwardedReply {
                    number,
                    return_path: Default::default(),
                    was_proposed: false,
                    feedback: Default::default(),
                    status: ReplyStatus::Lost,
                };
                context.send(ingress, Message::Reply(reply));
            }
        }
    }

    pub fn expire_requests(&mut self, now: Timestamp) {
        while self.answer_times.pop_front_if(|time| now - *time > PROXY_WINDOW_DURATION).is_some() {
        }
        if now - self.progress_at >= PROXY_REPLY_TIMEOUT {
            self.first_queued_index = self.batch_indexes.end;
        }
        while let Some(oldest) = self.history.front()
            && let index = self.get_first_index()
            && index < self.first_queued_index
            && (now - oldest.sent_at > PROXY_HISTORY_DURATION
                || self.history.len() > MAX_HISTORY_LENGTH)
        {
            if self.indexes_by_key.get(&oldest.key) == Some(&index) {
                self.indexes_by_key.remove(&oldest.key);
            }
            self.history.pop_front();
        }
    }

    fn get_first_index(&self) -> u64 {
        self.batch_indexes.end - self.history.len() as u64
    }

    fn count_queued_requests(&self) -> usize {
        (self.batch_indexes.end - self.first_queued_index) as usize
    }

    fn send_batch(&mut self, context: &mut Context, requests: Bundle) {
        let end = self.batch_indexes.end;
        let indexes = std::mem::replace(&mut self.batch_indexes, end..end);
        let batch = RequestBatch { cell: self.cell, indexes, requests };
        context.send(self.host, Message::Requests(batch));
        if context.now - self.progress_at >= PROXY_PROBE_DELAY {
            context.probe_peer(self.host);
        }
    }
}
