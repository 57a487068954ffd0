//! Streams the events and log lines of one cell, or of many, as server-sent events.
//!
//! # Invariant
//!
//! A stream starts only once its subscription works, and ends with an error when that no longer
//! does. A client can therefore treat silence as unavailability, and resume on any node.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use cellswarm_api::headers::NODE_TIME_MS;
use cellswarm_api::{CellEventQuery, EVENT_HEARTBEAT_MS, EventQuery, Scope, paths};
use cellswarm_control::{Control, Reservation, Resource};
use cellswarm_membership::Mode;
use cellswarm_node::Subscriber;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    CalendarStart, CellError, CellName, CellPattern, CellSelector, ErrorCode, Event, EventBatch,
    EventPosition, EventStream, FencingToken, Interest, SwarmTime, UpdateKind, validate_identifier,
};
use futures_util::stream::{self, StreamExt};
use utoipa_axum::routes;

use super::ApiRouter;
use super::event_format::{
    HEARTBEAT, StreamFormat, format_error, format_position, format_stream_time,
    format_unavailable_cell,
};
use crate::http::{
    ApiError, ApiResult, Caller, CellPath, QueryString, parse_header, reserve_bytes,
};

const LAST_EVENT_ID: &str = "last-event-id";
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(EVENT_HEARTBEAT_MS as u64);
/// A chunk takes messages until it has this length.
const CHUNK_BYTES: usize = 4 << 10;
/// A stream's waiting events need no budget up to this size.
const EXEMPT_BYTES: usize = 4 << 10;
/// No node that has synchronized its clock lags this far behind a checkpoint of its own swarm.
const MAX_CHECKPOINT_LEAD_MS: u64 = 10_000;
/// The low bits of a checkpoint's number hold its time, which suffices until the year 2527.
const CHECKPOINT_TIME_BITS: u32 = 44;
/// Keeps a checkpoint's number within a signed 64-bit integer, as databases store it.
const MAX_SWARM_TAG: u64 = i64::MAX as u64 >> CHECKPOINT_TIME_BITS;

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(stream_events))
        .routes(routes!(stream_logs))
        .routes(routes!(stream_pattern_events))
        .routes(routes!(stream_pattern_logs))
}

/// Streams a cell's events. The cell need not exist yet.
#[utoipa::path(get, path = paths::CELL_EVENTS,
    params(CellEventQuery,
        ("Last-Event-ID" = Option<String>, Header, description = "Resumes after this event.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_events(
    caller: Caller,
    path: CellPath,
    QueryString(query): QueryString<CellEventQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    open_cell_stream(caller, path.cell, EventStream::Events, query.current == Some(true), &headers)
        .await
}

/// Streams a cell's log lines, as events named `log`.
#[utoipa::path(get, path = paths::CELL_LOGS,
    params(("Last-Event-ID" = Option<String>, Header, description = "Resumes after this line.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_logs(caller: Caller, path: CellPath, headers: HeaderMap) -> ApiResult<Response> {
    open_cell_stream(caller, path.cell, EventStream::Logs, false, &headers).await
}

/// Streams the events of all matching cells, including cells that are created later.
#[utoipa::path(get, path = paths::EVENTS,
    params(EventQuery,
        ("Last-Event-ID" = Option<String>, Header, description = "Resumes at this checkpoint.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_pattern_events(
    caller: Caller,
    QueryString(query): QueryString<EventQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    open_pattern_stream(caller, query, EventStream::Events, &headers).await
}

/// Streams the log lines of all matching cells, as events named `log`.
#[utoipa::path(get, path = paths::LOGS,
    params(EventQuery,
        ("Last-Event-ID" = Option<String>, Header, description = "Resumes at this checkpoint.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_pattern_logs(
    caller: Caller,
    QueryString(query): QueryString<EventQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    open_pattern_stream(caller, query, EventStream::Logs, &headers).await
}

async fn open_cell_stream(
    caller: Caller,
    cell: CellName,
    stream: EventStream,
    includes_current_values: bool,
    headers: &HeaderMap,
) -> ApiResult<Response> {
    caller.authorize_cell(Scope::Read, &cell).await?;
    let start =
        parse_header(headers, LAST_EVENT_ID)?.map_or(EventPosition::Now, EventPosition::After);
    let interest = Interest {
        stream,
        start,
        includes_current_values,
        ..Interest::new(CellSelector::Cell(cell))
    };
    Subscription::start_response(caller, interest).await
}

async fn open_pattern_stream(
    caller: Caller,
    query: EventQuery,
    stream: EventStream,
    headers: &HeaderMap,
) -> ApiResult<Response> {
    let pattern = query.parse_pattern()?;
    let event_name = query.event.filter(|name| !name.is_empty());
    event_name.as_deref().map_or(Ok(()), |name| validate_identifier("event name", name))?;
    let includes_current_values = query.current == Some(true);
    if includes_current_values && stream == EventStream::Logs {
        return Err(ApiError::new_invalid("current applies only to events, not to log lines"));
    }
    authorize_pattern(&caller, &pattern).await?;
    let (start, calendar_start) = match parse_header(headers, LAST_EVENT_ID)? {
        Some(checkpoint) if precedes_restore(&caller, &checkpoint).await? => {
            (EventPosition::Since(0), None)
        }
        Some(Checkpoint { resume_time, calendar_start, .. }) => {
            (EventPosition::Since(resume_time), calendar_start)
        }
        None => {
            let control = &caller.state.control;
            control.time.wait_for_clocks().await;
            // No node's clock may place a command from before this request after the start.
            tokio::time::sleep(control.node().read_clock().get_ordering_margin()).await;
            let clock = may_swarm_time_lag(control).then(|| control.node().read_clock());
            (EventPosition::Now, clock.as_ref().map(CalendarStart::new))
        }
    };
    let cells = CellSelector::Pattern(pattern);
    let interest = Interest {
        stream,
        event_name,
        start,
        calendar_start,
        includes_current_values,
        ..Interest::new(cells)
    };
    Subscription::start_response(caller, interest).await
}

/// The caller must still skip the cells that the token does not cover.
pub(super) async fn authorize_pattern(caller: &Caller, pattern: &CellPattern) -> ApiResult<()> {
    match pattern.split_parts().0 {
        type_pattern if type_pattern.contains('*') => {
            caller.authorize_resource(Scope::Read, Resource::Swarm)?;
        }
        type_name => {
            let control = caller.authorize_resource(Scope::Read, Resource::AnyCellOf(type_name))?;
            control.catalog.require_type(type_name, caller.deadline).await?;
        }
    }
    Ok(())
}

/// Returns a value from 1 to [`MAX_SWARM_TAG`].
fn compute_swarm_tag(control: &Control) -> Result<u64, CellError> {
    Ok(control.swarm.get_genesis()?.swarm_id % MAX_SWARM_TAG + 1)
}

/// True if `checkpoint` can only be from another swarm, such as the source of a restored backup.
async fn precedes_restore(caller: &Caller, checkpoint: &Checkpoint) -> Result<bool, CellError> {
    let (control, &Checkpoint { swarm_tag, resume_time, .. }) = (&caller.state.control, checkpoint);
    if ![0, compute_swarm_tag(control)?].contains(&swarm_tag) {
        return Ok(true);
    }
    let is_in_future =
        || resume_time > control.node().read_clock().swarm_time + MAX_CHECKPOINT_LEAD_MS;
    if !is_in_future() || control.backups.read_directory_generation(caller.deadline).await? == 0 {
        return Ok(false);
    }
    control.time.wait_for_clocks().await;
    Ok(is_in_future() && !may_swarm_time_lag(control))
}

/// True if the members that are down can be a majority of a cell's replicas. They may have run last, and
/// have committed events with a later swarm time than any running node has.
fn may_swarm_time_lag(control: &Control) -> bool {
    let members = control.swarm.get_members();
    let missing =
        members.iter().filter(|member| !member.is_alive() && member.mode != Mode::Removed);
    control.swarm.get_genesis().is_ok_and(|genesis| missing.count() > genesis.replica_count / 2)
}

/// The `id` of a pattern stream: a number, followed by a dot and `calendar_start` if it has one.
/// `swarm_tag` and `resume_time` share the number, because Rust programs store a cursor as a `u64`.
struct Checkpoint {
    /// Identifies the swarm whose time `resume_time` is. It is 0 in a checkpoint of release 0.4.0.
    swarm_tag: u64,
    resume_time: SwarmTime,
    /// Set if `resume_time` alone cannot exclude the events from before the stream began.
    calendar_start: Option<CalendarStart>,
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", (self.swarm_tag << CHECKPOINT_TIME_BITS) | self.resume_time)?;
        self.calendar_start
            .map_or(Ok(()), |start| write!(formatter, ".{}", hex::encode(encode(&start))))
    }
}

impl FromStr for Checkpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const ERROR: &str = "expected 0, or an `id` of a stream of many cells";
        let (time, suffix) =
            text.split_once('.').map_or((text, None), |(time, suffix)| (time, Some(suffix)));
        let parse_start = |suffix| decode(&hex::decode(suffix).ok()?).ok();
        let number: u64 = time.parse().or(Err(ERROR))?;
        Ok(Self {
            swarm_tag: number >> CHECKPOINT_TIME_BITS,
            resume_time: number % (1 << CHECKPOINT_TIME_BITS),
            calendar_start: suffix.map(|suffix| parse_start(suffix).ok_or(ERROR)).transpose()?,
        })
    }
}

enum Message {
    Text(String),
    /// Formatted only when the connection takes it. If it has expired by then, its fallback is sent.
    Event {
        cell: CellName,
        event: Event,
        expires_at: Option<Instant>,
        format: StreamFormat,
    },
}

impl Message {
    fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) => text.len(),
                Self::Event { event, .. } => event.estimate_memory_bytes() - size_of::<Event>(),
            }
    }
}

struct Subscription {
    caller: Caller,
    subscriber: Subscriber,
    format: StreamFormat,
    swarm_tag: u64,
    calendar_start: Option<CalendarStart>,
    /// In a stream of one cell, the position after `messages`. It is `None` before the start.
    cursor: Option<FencingToken>,
    messages: VecDeque<Message>,
    /// The memory of `messages`.
    message_bytes: usize,
    reservation: Reservation,
}

fn create_unavailable_error(cell: Option<CellName>) -> CellError {
    ErrorCode::Unavailable.with_message(match cell {
        Some(cell) => format!("this node reaches no majority of the replicas of cell {cell}; subscribe again, through any node"),
        None => "this node reaches too few nodes to serve the subscription; subscribe again, through another node".to_owned(),
    })
}

/// Returns the token of the last value that has expired before its delivery, without a fallback.
/// With current values, a batch has such an event only among its ended values.
fn find_missed_value(batch: &EventBatch, cursor: Option<FencingToken>) -> Option<FencingToken> {
    let is_missed = |&token: &FencingToken| {
        token.version > batch.base_version
            && Some(token) > cursor
            && batch.events.iter().all(|event| event.token != token)
    };
    batch.ended_values.iter().map(|value| value.token).filter(is_missed).max()
}

impl Subscription {
    async fn start_response(caller: Caller, interest: Interest) -> ApiResult<Response> {
        let format = match interest.cells {
            CellSelector::Cell(_) => StreamFormat::OneCell,
            CellSelector::Pattern(_) => StreamFormat::ManyCells,
        };
        let mut subscriber = caller.state.control.node().create_subscriber();
        let (start, timeout) = (interest.start, caller.deadline.get_remaining_time());
        let calendar_start = interest.calendar_start;
        let margin = caller.state.control.node().read_clock().get_ordering_margin();
        subscriber.subscribe(interest);
        let budget = caller.credential.memory.responses.clone();
        let reservation = budget.create_reservation(EXEMPT_BYTES);
        let mut subscription = Self {
            swarm_tag: compute_swarm_tag(&caller.state.control)?,
            caller,
            subscriber,
            format,
            calendar_start,
            cursor: if let EventPosition::After(token) = start { Some(token) } else { None },
            messages: VecDeque::new(),
            message_bytes: 0,
            reservation,
        };
        let node_time = [(NODE_TIME_MS, subscription.caller.state.read_node_time_ms())];
        let start_time = Instant::now();
        let result = tokio::time::timeout(timeout, subscription.wait_until_started(start)).await;
        result.map_err(|_| create_unavailable_error(None))??;
        if format == StreamFormat::ManyCells && start == EventPosition::Now {
            // No node's clock may place a command from after this response before the start.
            tokio::time::sleep(margin).await;
        }
        // An error closes the connection, and the client resumes after the last ID that it received.
        let chunks = stream::unfold(Some(subscription), |next| async { next?.read_chunk().await })
            .map(move |chunk| format_stream_time(start_time.elapsed()) + &chunk)
            .map(move |chunk| reserve_bytes(&budget, chunk.into()));
        let response_headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
        Ok((response_headers, node_time, Body::from_stream(chunks)).into_response())
    }

    fn format_checkpoint(&self, resume_time: SwarmTime) -> String {
        let &Self { swarm_tag, calendar_start, .. } = self;
        format_position(Checkpoint { swarm_tag, resume_time, calendar_start })
    }

    /// Returns once no later event can be missed.
    async fn wait_until_started(&mut self, start: EventPosition) -> Result<(), CellError> {
        loop {
            let update = self.subscriber.receive_update().await?.kind;
            if let UpdateKind::Checkpoint { resume_time } = update {
                self.queue_messages([Message::Text(self.format_checkpoint(resume_time))]);
                // The position precedes the events that have arrived meanwhile.
                self.messages.rotate_right(1);
                return Ok(());
            }
            self.queue_update(update)?;
            self.reserve_memory()?;
            if self.format == StreamFormat::OneCell || start != EventPosition::Now {
                return Ok(());
            }
        }
    }

    /// Returns the next chunk, with the subscription unless that chunk is an error.
    async fn read_chunk(mut self) -> Option<(String, Option<Self>)> {
        let (state, credential) = (self.caller.state.clone(), self.caller.credential.clone());
        let result = tokio::select! {
            biased;
            () = state.shutdown.cancelled() => return None,
            error = state.control.authorizer.wait_for_revocation(&credential) => Err(error),
            result = self.wait_for_chunk() => result,
            () = tokio::time::sleep(HEARTBEAT_INTERVAL) => Ok(HEARTBEAT.to_owned()),
        };
        Some(match result {
            Ok(chunk) => (chunk, Some(self)),
            Err(error) => (format_error(error), None),
        })
    }

    /// Cancellation loses no message.
    async fn wait_for_chunk(&mut self) -> Result<String, CellError> {
        loop {
            let chunk = self.take_chunk();
            self.reserve_memory()?;
            if !chunk.is_empty() {
                return Ok(chunk);
            }
            self.messages.shrink_to_fit();
            let update = self.subscriber.receive_update().await?;
            self.queue_update(update.kind)?;
        }
    }

    fn reserve_memory(&mut self) -> Result<(), CellError> {
        if self.reservation.try_resize(self.message_bytes + self.subscriber.count_received_bytes())
        {
            return Ok(());
        }
        Err(ErrorCode::Overloaded.with_message("this token's memory for unread responses and events is in use; resume the stream with Last-Event-ID"))
    }

    fn take_chunk(&mut self) -> String {
        let mut chunk = String::new();
        while let Some(message) = self.messages.pop_front_if(|_| chunk.len() < CHUNK_BYTES) {
            self.message_bytes -= message.estimate_memory_bytes();
            match message {
                Message::Text(text) => chunk += &text,
                Message::Event { cell, event, expires_at, format } => {
                    let lifetime =
                        expires_at.map(|time| time.saturating_duration_since(Instant::now()));
                    if lifetime != Some(Duration::ZERO) {
                        chunk += &format.format_event(&cell, &event, lifetime);
                    } else if let Some(fallback) = event.create_fallback() {
                        chunk += &format.format_event(&cell, &fallback, None);
                    } else {
                        chunk += &format.format_expired_event(&cell, &event);
                    }
                }
            }
        }
        chunk
    }

    fn queue_messages(&mut self, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            self.message_bytes += message.estimate_memory_bytes();
            self.messages.push_back(message);
        }
    }

    fn queue_update(&mut self, update: UpdateKind) -> Result<(), CellError> {
        let text = match update {
            UpdateKind::Batch(EventBatch { cell, .. })
            | UpdateKind::Unavailable { cell: Some(cell) }
                if !self.caller.credential.covers_cell(&cell) =>
            {
                return Ok(());
            }
            UpdateKind::Batch(batch) => {
                self.queue_batch(batch);
                return Ok(());
            }
            UpdateKind::Unavailable { cell: Some(cell) }
                if self.format == StreamFormat::ManyCells =>
            {
                format_unavailable_cell(&cell)
            }
            UpdateKind::Unavailable { cell } => return Err(create_unavailable_error(cell)),
            UpdateKind::Checkpoint { resume_time } => self.format_checkpoint(resume_time),
        };
        self.queue_messages([Message::Text(text)]);
        Ok(())
    }

    fn queue_batch(&mut self, batch: EventBatch) {
        let mut gap = batch.gap.max(find_missed_value(&batch, self.cursor));
        let EventBatch { cell, mut events, current_values, expired_commands, cursor, .. } = batch;
        let is_one_cell = self.format == StreamFormat::OneCell;
        let position = (events.is_empty() && is_one_cell).then_some(cursor);
        let is_start = is_one_cell && self.cursor.is_none() && events.is_empty();
        let format = if is_start { StreamFormat::InitialValue } else { self.format };
        let mut values = current_values.unwrap_or_default();
        values.retain(|value| {
            Some(value.token) > self.cursor && events.iter().all(|event| event.token != value.token)
        });
        events.extend(values);
        self.cursor = is_one_cell.then_some(cursor);
        let format_gap = |token| Message::Text(format.format_gap(&cell, token));
        let get_expiry_time = |event: Event| (self.subscriber.get_expiry_time(&event), event);
        let mut events: Vec<_> = events.into_iter().map(get_expiry_time).collect();
        events.extend(expired_commands.into_iter().map(|event| (Some(Instant::now()), event)));
        events.sort_by_key(|(_, event)| event.token);
        for (expires_at, event) in events {
            // A client drops the events that follow a gap with a higher token.
            self.queue_messages(gap.take_if(|token| *token < event.token).map(format_gap));
            self.queue_messages([Message::Event { cell: cell.clone(), event, expires_at, format }]);
        }
        self.queue_messages(gap.map(format_gap));
        self.queue_messages(position.map(|cursor| Message::Text(format_position(cursor))));
    }
}
