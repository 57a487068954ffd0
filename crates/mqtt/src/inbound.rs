//! Runs the publishes of one connection as calls.
//!
//! # Invariants
//!
//! A publish completes only when the outcome of each of its calls is committed or is an error, and
//! publishes complete in order of arrival. A call starts only when the outcome of the previous call
//! to its cell is known, because concurrent requests can overtake each other.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::headers;
use cellswarm_control::{Call, Deadline, build_message_id};
use cellswarm_types::{CellError, CellId, ErrorCode, MessageId};
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesOrdered, StreamExt};
use rmqtt_codec::types::{Publish, QoS};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pattern::{Captures, is_valid_topic};
use crate::route::{CompiledRoute, SENDER_CAPTURE, SEQUENCE_CAPTURE, create_invalid_error};
use crate::route_table::{RESERVED_TOPIC_PREFIX, RouteTable};
use crate::session::{Session, retry_overloaded};

/// At either limit the connection stops reading, so TCP slows the client down.
pub const MAX_PENDING_PUBLISHES: NonZeroU16 = NonZeroU16::new(64).unwrap();
const MAX_PENDING_BYTES: usize = 128 << 10;
/// An estimate of the memory of a call without its payload.
const CALL_OVERHEAD_BYTES: usize = 1024;
/// Long, because only the node's own retries are safe for a publish without a message ID.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Completion {
    pub qos: QoS,
    pub packet_id: Option<NonZeroU16>,
    /// The number of committed calls, which is 0 if no route matched, or the error of a call.
    pub result: Result<usize, CellError>,
    byte_count: usize,
}

struct OrderedCall {
    call: Call,
    predecessor: Option<oneshot::Receiver<()>>,
    /// Dropped without a value if the call's successors must not run.
    successor: oneshot::Sender<()>,
}

pub struct PublishQueue {
    session: Arc<Session>,
    pending: FuturesOrdered<BoxFuture<'static, Completion>>,
    pending_bytes: usize,
    last_calls: BTreeMap<CellId, oneshot::Receiver<()>>,
}

impl PublishQueue {
    pub fn new(session: Arc<Session>) -> Self {
        Self {
            session,
            pending: FuturesOrdered::new(),
            pending_bytes: 0,
            last_calls: BTreeMap::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= usize::from(MAX_PENDING_PUBLISHES.get())
            || self.pending_bytes >= MAX_PENDING_BYTES
    }

    /// Fails with `overloaded` if the token's memory budget is exhausted.
    pub fn push_publish(&mut self, publish: &Publish) -> Result<(), CellError> {
        let session = self.session.clone();
        let calls = resolve_calls(&session.server.get_routes(), publish);
        let call_bytes =
            calls.iter().flatten().map(|call| call.payload.len() + CALL_OVERHEAD_BYTES);
        let byte_count = publish.topic.len() + call_bytes.sum::<usize>();
        let mut reservation = session.credential.memory.requests.create_reservation(0);
        if !reservation.try_resize(byte_count) {
            session.server.metrics.record_publish(ErrorCode::Overloaded.as_str());
            return Err(ErrorCode::Overloaded
                .with_message("this token's memory for requests is in use; retry later"));
        }
        self.last_calls.retain(|_, completion| completion.is_empty());
        let calls =
            calls.map(|calls| calls.into_iter().map(|call| self.order_call(call)).collect());
        let (topic, qos, packet_id) = (publish.topic.to_string(), publish.qos, publish.packet_id);
        self.pending_bytes += byte_count;
        self.pending.push_back(Box::pin(async move {
            let result = async { run_calls(&session, calls?).await }.await;
            drop(reservation);
            session.server.metrics.record_publish(match &result {
                Ok(0) => "unrouted",
                Ok(_) => "committed",
                Err(error) => {
                    session.log_failed_publish(&topic, error);
                    error.code.as_str()
                }
            });
            Completion { qos, packet_id, result, byte_count }
        }));
        Ok(())
    }

    /// Queues only the completion of a repeated QoS 2 publish, behind that of the original.
    pub fn push_duplicate(&mut self, &Publish { qos, packet_id, .. }: &Publish) {
        let completion = Completion { qos, packet_id, result: Ok(0), byte_count: 0 };
        self.pending.push_back(Box::pin(std::future::ready(completion)));
    }

    /// Returns `None` if the queue is empty. Cancellation loses no completion.
    pub async fn wait_for_completion(&mut self) -> Option<Completion> {
        let completion = self.pending.next().await?;
        self.pending_bytes -= completion.byte_count;
        Some(completion)
    }

    fn order_call(&mut self, call: Call) -> OrderedCall {
        let (successor, completion) = oneshot::channel();
        OrderedCall {
            predecessor: self.last_calls.insert(call.cell.id(), completion),
            call,
            successor,
        }
    }
}

/// A call that is refused for good does not keep the other routes' calls from running.
async fn run_calls(session: &Session, calls: Vec<OrderedCall>) -> Result<usize, CellError> {
    let mut result = Ok(calls.len());
    for OrderedCall { call, predecessor, successor } in calls {
        if let Some(predecessor) = predecessor {
            predecessor.await.map_err(|_| {
                ErrorCode::Unavailable.with_message(format!(
                    "an earlier publish to cell {} failed; send both again",
                    call.cell
                ))
            })?;
        }
        match run_call(session, &call).await {
            // The client sends this publish again, so it must not see later ones succeed.
            Err(error) if error.code.is_transient() => return Err(error),
            Err(error) if error.code != ErrorCode::AlreadyApplied => result = Err(error),
            _ => {}
        }
        _ = successor.send(());
    }
    result
}

async fn run_call(session: &Session, call: &Call) -> Result<(), CellError> {
    let (control, deadline) = (&session.server.control, Deadline::after(CALL_TIMEOUT));
    let submit_call = || async {
        let request = control.build_call(&session.credential, call.clone(), deadline).await?;
        control.node().submit(request, deadline.get_remaining_time()).await.map(drop)
    };
    retry_overloaded(deadline, submit_call).await
}

fn resolve_calls(routes: &RouteTable, publish: &Publish) -> Result<Vec<Call>, CellError> {
    if !is_valid_topic(&publish.topic) {
        return Err(create_invalid_error("a topic must not be empty or contain '+' or '#'"));
    }
    // A slice would keep the whole read buffer alive, which the memory budget does not count.
    let payload = publish.payload.to_vec().into();
    let mut calls = Vec::new();
    for (route, captures) in routes.match_routes(&publish.topic) {
        if !route.is_event_route()
            && let Some(payload) = route.convert_payload(&payload)
            && let Some(cell) = route.cell.render_text(&captures)
            && let Some(method) = route.target.render_text(&captures)
        {
            let message_id = parse_message_id(publish, route, &captures)?;
            calls.push(Call { cell: cell.parse()?, method, payload, message_id });
        }
    }
    if calls.is_empty() && publish.topic.starts_with(RESERVED_TOPIC_PREFIX) {
        return Err(create_invalid_error(
            "the topic must have the form cells/TYPE/NAME/METHOD[/SENDER/SEQUENCE]",
        ));
    }
    Ok(calls)
}

/// Reads the ID from the topic's captures, or from user properties named as the HTTP headers.
fn parse_message_id(
    publish: &Publish,
    route: &CompiledRoute,
    captures: &Captures,
) -> Result<Option<MessageId>, CellError> {
    let find_property = |name: &str| {
        let mut properties = publish.properties.as_ref()?.user_properties.iter();
        properties.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| &**value)
    };
    let find_value = |capture: &str, property| {
        captures.get(capture).map(String::as_str).or(find_property(property))
    };
    let mut message_id = build_message_id(
        find_value(SENDER_CAPTURE, headers::SENDER),
        parse_number(find_value(SEQUENCE_CAPTURE, headers::SEQUENCE))?,
        parse_number(find_property(headers::SINCE))?,
        parse_number(find_property(headers::RETRY_WINDOW))?,
    )?;
    // Two routes can turn one publish into two calls to one cell, which need distinct IDs.
    if let (Some(id), Some(name)) = (&mut message_id, &route.name) {
        id.sender.0 = xxh3_64_with_seed(name.as_bytes(), id.sender.0);
    }
    Ok(message_id)
}

fn parse_number(text: Option<&str>) -> Result<Option<u64>, CellError> {
    let Some(text) = text else { return Ok(None) };
    text.parse().map(Some).map_err(|_| {
        create_invalid_error(format!(
            "\"{text:.80}\" in the message ID must be an unsigned 64-bit integer"
        ))
    })
}
