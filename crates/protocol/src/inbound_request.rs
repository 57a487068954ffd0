//! A request while a replica holds it: admission, relaying and answering.
//!
//! # Invariant
//!
//! Each copy of a request is in one place at a time, and remembers whether a host has proposed it.
//! The ingress relies on that to tell "did not take effect" from "outcome unknown".

use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode, Operation, ReplicaId, Request, Timestamp, WorkClass};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::message::{
    Feedback, ForwardedReply, ForwardedRequest, Message, Origin, ReplyStatus, RequestNumber,
};
use crate::scheduler::RequestMemory;

/// The memory of a request without its variable-size parts.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// A payload of this size costs about as much as a further small request.
const BYTES_PER_COST_UNIT: usize = 1024;
/// About the time in which a commit releases memory.
const MEMORY_CREDIT_DELAY_MS: u16 = 100;
/// Few values, so that most refusals on a connection repeat the previous one.
const RETRY_DELAYS_MS: [u32; 3] = [50, 200, 800];
const MAX_RELAY_COUNT: usize = 3;

pub(crate) fn classify_request(request: &Request, origin: Origin) -> WorkClass {
    let is_event_read =
        matches!(request.operation, Operation::ReadEvents { .. } | Operation::AccessConsumer(_));
    if origin != Origin::External || request.cell.is_system() || is_event_read {
        WorkClass::Committed
    } else {
        WorkClass::New
    }
}

/// Returns the weight of `request` in windows and fair shares. A small request has 1.
pub(crate) fn get_request_cost(request: &Request) -> u32 {
    (1 + count_payload_bytes(request) / BYTES_PER_COST_UNIT) as u32
}

pub(crate) fn get_request_bytes(request: &Request) -> usize {
    REQUEST_OVERHEAD_BYTES + count_payload_bytes(request)
}

fn count_payload_bytes(request: &Request) -> usize {
    match &request.operation {
        Operation::Call { payload, .. } => payload.len(),
        Operation::Send(send) => send.content.payload.len(),
        Operation::Import { value, .. } => value.len(),
        Operation::RestoreState(restoration) => restoration.state.len(),
        Operation::Transact { conditions, writes } => conditions
            .iter()
            .chain(writes)
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, |value| value.len()))
            .sum(),
        _ => 0,
    }
}

/// The text names no cell, so that the binary protocol sends a repeat of it in three bytes. With a
/// text for each cell, refusals fill the link whose congestion causes them.
pub fn create_overload_error(retry_delay: Duration) -> CellError {
    let error = ErrorCode::Overloaded.with_message(
        "the cell or its node has more requests than it can serve; this attempt had no effect, \
         retry after a delay",
    );
    let delay_ms = RETRY_DELAYS_MS
        .into_iter()
        .rfind(|&delay_ms| u128::from(delay_ms) <= retry_delay.as_millis());
    CellError { retry_after_ms: delay_ms.or(Some(RETRY_DELAYS_MS[0])), ..error }
}

/// Returns how long the run of a call may wait for a worker. The other half of `remaining_time` is
/// for the run and its commit.
pub(crate) fn compute_max_run_delay(remaining_time: Duration) -> Duration {
    remaining_time / 2
}

/// The ingress of a request, and its number there.
pub(crate) type InboundKey = (ReplicaId, RequestNumber);

/// The deliveries that this node's replicas and proxies hold.
#[derive(Default)]
pub(crate) struct InboundRegistry {
    keys: FxHashSet<InboundKey>,
    memory: RequestMemory,
}

impl InboundRegistry {
    pub fn count_requests(&self) -> usize {
        self.keys.len()
    }
}

/// Must end through `reply` or `relay`, which release its registry entry.
pub(crate) struct InboundRequest {
    pub forwarded: Box<ForwardedRequest>,
    pub received_at: Timestamp,
    pub feedback: Feedback,
    /// True if a proxy has admitted the request, so that the host need not limit its queue.
    pub is_admitted: bool,
    pub sender: ReplicaId,
    is_registered: bool,
}

impl InboundRequest {
    pub fn new(sender: ReplicaId, forwarded: Box<ForwardedRequest>, now: Timestamp) -> Self {
        crate::request_trace::trace_request("received", &forwarded.request);
        Self {
            forwarded,
            received_at: now,
            feedback: Feedback::default(),
            is_admitted: false,
            sender,
            is_registered: false,
        }
    }

    /// Registers the delivery, or answers it if it is a retransmission or there is no memory.
    pub fn register(mut self, context: &mut Context) -> Option<Self> {
        let reply_key = self.forwarded.number.get_reply_transfer_key();
        let is_remote = self.sender != context.local_replica();
        let registry = &mut context.node.inbound_requests;
        let request = &self.forwarded.request;
        if registry.keys.contains(&self.get_key())
            || (is_remote && context.environment.is_transfer_pending(self.sender, reply_key))
        {
            self.reply(context, ReplyStatus::Pending);
            return None;
        }
        let pool = registry.memory.get_pool(self.get_class());
        let is_reduced =
            context.node.memory.is_under_pressure && self.get_class() == WorkClass::New;
        if !pool.try_take_amount(request.cell.id(), get_request_bytes(request), is_reduced) {
            self.refuse(
                context,
                Feedback {
                    is_congested: true,
                    credit_delay_ms: MEMORY_CREDIT_DELAY_MS,
                    proxy: None,
                },
            );
            return None;
        }
        registry.keys.insert(self.get_key());

        self.is_registered = true;
        Some(self)
    }

    pub fn get_class(&self) -> WorkClass {
        classify_request(&self.forwarded.request, self.forwarded.origin)
    }

    /// Answers with `overloaded`. The ingress adds the text, which would double the bytes.
    pub fn refuse(mut self, context: &mut Context, feedback: Feedback) {
        self.feedback = Feedback { proxy: self.feedback.proxy, ..feedback };
        self.reply(context, ReplyStatus::Completed(Err(ErrorCode::Overloaded.with_message(""))));
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.received_at + Duration::from_millis(self.forwarded.timeout_ms.into())
    }

    /// True if `replica` has already passed this request on, as a relay or as the ingress.
    pub fn has_visited(&self, replica: ReplicaId) -> bool {
        self.sender == replica || self.forwarded.return_path.contains(&replica)
    }

    pub fn reply(mut self, context: &mut Context, status: ReplyStatus) {
        self.unregister(context);
        let ForwardedRequest { number, return_path, was_proposed, .. } = *self.forwarded;
        let feedback = self.feedback;
        let reply = ForwardedReply { number, return_path, was_proposed, feedback, status };
        context.send(self.sender, Message::Reply(reply));
    }

    /// Sends a `status` that is not final.
    pub fn report_status(&self, context: &mut Context, status: ReplyStatus) {
        let reply = ForwardedReply {
            number: self.forwarded.number,
            return_path: self.forwarded.return_path.clone(),
            was_proposed: self.forwarded.was_proposed,
            feedback: self.feedback,
            status,
        };
        context.send(self.sender, Message::Reply(reply));
    }

    pub fn relay(self, context: &mut Context, destination: ReplicaId) {
        if self.forwarded.return_path.len() >= MAX_RELAY_COUNT {
            return self.reply(context, ReplyStatus::Refused);
        }
        let transfer_key = self.forwarded.number.get_request_transfer_key();
        if context.environment.is_transfer_pending(destination, transfer_key) {
            return self.reply(context, ReplyStatus::Pending);
        }
        let forwarded = self.into_relayed_request(context);
        context.send(destination, Message::Request(forwarded));
    }

    /// Returns the request as the next hop must receive it.
    pub fn into_relayed_request(mut self, context: &mut Context) -> Box<ForwardedRequest> {
        self.unregister(context);
        self.forwarded.timeout_ms = (self.get_deadline() - context.now).as_millis() as u32;
        self.forwarded.return_path.push(self.sender);
        self.forwarded
    }

    pub fn get_ingress(&self) -> ReplicaId {
        self.forwarded.return_path.first().copied().unwrap_or(self.sender)
    }

    pub fn get_key(&self) -> InboundKey {
        (self.get_ingress(), self.forwarded.number)
    }

    pub fn unregister(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_registered) {
            context.node.inbound_requests.keys.remove(&self.get_key());
            let request = &self.forwarded.request;
            let pool = context.node.inbound_requests.memory.get_pool(self.get_class());
            pool.release_amount(request.cell.id(), get_request_bytes(request));
        }
    }
}
