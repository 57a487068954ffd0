//! Request-response calls between nodes, for the services above the runtime.
//!
//! A caller sends its request once and then polls with small messages. The callee asks for the
//! request again only if it is neither running it nor sending its response. A slow handler is thus
//! started once, but one whose response is lost runs again, so services must be idempotent.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Event;
use crate::context::Context;
use crate::message::RuntimeMessage;

/// The size limit of a request and of a response.
pub const MAX_CALL_BYTES: usize = 3 << 20;
/// These two limits apply to the calls of each direction.
const MAX_PENDING_COUNT: usize = 2048;
const MAX_PENDING_BYTES: usize = 4 << 20;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Also the transfer key of the call's request and response.
pub type CallId = u64;

#[derive(Clone, Debug)]
pub struct PeerCall {
    /// The local replica is allowed.
    pub peer: ReplicaId,
    pub service: u8,
    /// Applies to the response too.
    pub priority: Priority,
    pub request: Bytes,
    pub timeout: Duration,
}

/// A received call that awaits its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IncomingCall {
    pub caller: ReplicaId,
    call_id: CallId,
    priority: Priority,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CallMessage {
    call_id: CallId,
    priority: Priority,
    body: CallBody,
}

#[derive(Debug, Serialize, Deserialize)]
enum CallBody {
    Request { service: u8, request: Bytes },
    Response(Result<Bytes, CellError>),
    Poll,
    RequestMissing,
}

struct OutgoingCall {
    call: PeerCall,
    start_time: Timestamp,
    poll_time: Timestamp,
}

pub(crate) struct PeerCalls {
    next_call_id: CallId,
    outgoing: BTreeMap<CallId, OutgoingCall>,
    /// The request length of each running call.
    incoming: BTreeMap<IncomingCall, usize>,
    /// No later than every `poll_time`.
    next_poll_time: Option<Timestamp>,
}

fn check_length(payload: &Bytes) -> Result<(), CellError> {
    if payload.len() <= MAX_CALL_BYTES {
        return Ok(());
    }
    Err(ErrorCode::TooLarge.with_message(format!(
        "payload of a peer call is {} bytes, above the limit of {MAX_CALL_BYTES}",
        payload.len()
    )))
}

fn check_capacity(pending_lengths: impl ExactSizeIterator<Item = usize>) -> Result<(), CellError> {
    let (call_count, byte_count) = (pending_lengths.len(), pending_lengths.sum::<usize>());
    if call_count < MAX_PENDING_COUNT && byte_count < MAX_PENDING_BYTES {
        return Ok(());
    }
    Err(ErrorCode::Overloaded.with_message(format!(
        "the node has {call_count} pending peer calls of {byte_count} bytes; retry later"
    )))
}

impl PeerCalls {
    /// `first_call_id` is random, so a response to an earlier boot matches no call.
    pub fn new(first_call_id: CallId) -> Self {
        let (outgoing, incoming) = Default::default();
        Self { next_call_id: first_call_id, outgoing, incoming, next_poll_time: None }
    }

    pub fn start_call<E>(
        &mut self,
        context: &mut Context<E>,
        call: PeerCall,
    ) -> Result<CallId, CellError> {
        check_length(&call.request)?;
        check_capacity(self.outgoing.values().map(|outgoing| outgoing.call.request.len()))?;
        let call_id = self.next_call_id;
        self.next_call_id = call_id.wrapping_add(1);
        let start_time = context.local.now;
        let poll_time = start_time + MIN_POLL_INTERVAL.min(call.timeout);
        self.next_poll_time = self.next_poll_time.into_iter().chain([poll_time]).min();
        self.outgoing.insert(call_id, OutgoingCall { call, start_time, poll_time });
        self.send_request(context, call_id);
        Ok(call_id)
    }

    pub fn answer_call<E>(
        &mut self,
        context: &mut Context<E>,
        call: IncomingCall,
        result: Result<Bytes, CellError>,
    ) {
        self.incoming.remove(&call);
        let result = result.and_then(|response| check_length(&response).map(|()| response));
        self.send_reply(context, call, CallBody::Response(result));
    }

    pub fn handle_message<E>(
        &mut self,
        context: &mut Context<E>,
        from: ReplicaId,
        CallMessage { call_id, priority, body }: CallMessage,
    ) {
        let call = IncomingCall { caller: from, call_id, priority };
        let is_sending = context.transport.is_transfer_pending(from, call_id);
        let is_in_progress = is_sending || self.incoming.contains_key(&call);
        let is_callee = self.outgoing.get(&call_id).is_some_and(|entry| entry.call.peer == from);
        match body {
            CallBody::Request { service, request } if !is_in_progress => {
                if let Err(error) = check_capacity(self.incoming.values().copied()) {
                    return self.answer_call(context, call, Err(error));
                }
                self.incoming.insert(call, request.len());
                context.events.push_back(Event::CallReceived { call, service, request });
            }
            CallBody::Poll if !is_in_progress => {
                self.send_reply(context, call, CallBody::RequestMissing);
            }
            CallBody::Response(result) if is_callee => {
                self.outgoing.remove(&call_id);
                context.events.push_back(Event::CallCompleted { call_id, result });
            }
            CallBody::RequestMissing if is_callee && !is_sending => {
                self.send_request(context, call_id);
            }
            _ => {}
        }
    }

    /// Polls or fails the calls that are due, and returns the time of the next one.
    pub fn advance<E>(&mut self, context: &mut Context<E>) -> Option<Timestamp> {
        let now = context.local.now;
        if self.next_poll_time? <= now {
            self.outgoing.retain(|&call_id, outgoing| {
                outgoing.poll_time > now || outgoing.poll_callee(context, call_id)
            });
            self.next_poll_time = self.outgoing.values().map(|outgoing| outgoing.poll_time).min();
        }
        self.next_poll_time
    }

    fn send_request<E>(&mut self, context: &mut Context<E>, call_id: CallId) {
        let PeerCall { peer, service, priority, request, .. } =
            self.outgoing[&call_id].call.clone();
        let body = CallBody::Request { service, request };
        self.send_message(context, peer, CallMessage { call_id, priority, body });
    }

    fn send_reply<E>(&mut self, context: &mut Context<E>, call: IncomingCall, body: CallBody) {
        let IncomingCall { caller, call_id, priority } = call;
        self.send_message(context, caller, CallMessage { call_id, priority, body });
    }

    fn send_message<E>(&mut self, context: &mut Context<E>, peer: ReplicaId, message: CallMessage) {
        if peer == context.replica {
            return self.handle_message(context, peer, message);
        }
        let CallMessage { call_id, priority, .. } = message;
        context.send_to_peer(peer, priority, call_id, &RuntimeMessage::Call(message).encode());
    }
}

impl OutgoingCall {
    /// Returns false if the call has failed at its deadline instead.
    fn poll_callee<E>(&mut self, context: &mut Context<E>, call_id: CallId) -> bool {
        let PeerCall { peer, priority, timeout, .. } = self.call;
        let (now, deadline) = (context.local.now, self.start_time + timeout);
        if now >= deadline {
            let name =
                context.membership.get_member(peer).map(|member| member.profile.name.clone());
            let error = ErrorCode::Unavailable.with_message(format!(
                "node {} did not answer within {} ms",
                name.unwrap_or_else(|| peer.to_string()),
                timeout.as_millis()
            ));
            context.events.push_back(Event::CallCompleted { call_id, result: Err(error) });
            return false;
        }
        let interval = ((now - self.start_time) / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.poll_time = deadline.min(now + interval);
        if peer != context.replica && !context.transport.is_transfer_pending(peer, call_id) {
            let poll =
                RuntimeMessage::Call(CallMessage { call_id, priority, body: CallBody::Poll });
            context.send_to_peer(peer, priority, call_id, &poll.encode());
        }
        true
    }
}
