//! Turns the updates of one subscriber into the chunks of a response.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use cellswarm_api::EVENT_HEARTBEAT_MS;
use cellswarm_api::headers::NODE_TIME_MS;
use cellswarm_control::Reservation;
use cellswarm_node::Subscriber;
use cellswarm_types::{
    CalendarStart, CellError, CellName, CellSelector, ErrorCode, Event, EventBatch, EventPosition,
    FencingToken, Interest, SwarmTime, UpdateKind,
};
use futures_util::stream::{self, StreamExt};

use super::EXEMPT_BYTES;
use super::checkpoint::{Checkpoint, compute_swarm_tag};
use crate::http::{ApiResult, Caller, reserve_bytes};
use crate::routes::event_format::{
    HEARTBEAT, StreamFormat, format_error, format_position, format_stream_time,
    format_unavailable_cell,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(EVENT_HEARTBEAT_MS as u64);
/// A chunk takes messages until it has this length.
const CHUNK_BYTES: usize = 4 << 10;

pub(super) enum Message {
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

pub(super) struct Subscription {
    pub caller: Caller,
    pub subscriber: Subscriber,
    pub format: StreamFormat,
    pub swarm_tag: u64,
    pub calendar_start: Option<CalendarStart>,
    /// In a stream of one cell, the position after `messages`. It is `None` before the start.
    pub cursor: Option<FencingToken>,
    pub messages: VecDeque<Message>,
    /// The memory of `messages`.
    pub message_bytes: usize,
    pub reservation: Reservation,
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
    pub(super) async fn start_response(caller: Caller, interest: Interest) -> ApiResult<Response> {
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
