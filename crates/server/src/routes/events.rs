//! Streams a cell's events and log lines as server-sent events.
//!
//! # Invariant
//!
//! Each chunk, heartbeats included, follows a quorum read, and event IDs are fencing tokens. A
//! client can therefore treat silence as unavailability, and resume on any node.

use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use cellswarm_api::{
    BASE64_EVENT_SUFFIX, ERROR_EVENT, EVENT_HEARTBEAT_MS, ErrorBody, GAP_EVENT, Scope,
    headers::DEFAULT_TIMEOUT_MS, paths,
};
use cellswarm_control::Deadline;
use cellswarm_types::{CellError, CellName, Event, EventPage, EventStream, FencingToken};
use futures_util::stream::{self, StreamExt};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, CellPath, parse_header, reserve_bytes};

/// Includes the time for a failover, so that a stream survives one.
const POLL_TIMEOUT: Duration =
    Duration::from_millis(EVENT_HEARTBEAT_MS as u64 + DEFAULT_TIMEOUT_MS);

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(stream_events)).routes(routes!(stream_logs))
}

/// Streams a cell's events. The cell need not exist yet.
#[utoipa::path(get, path = paths::CELL_EVENTS,
    params(("Last-Event-ID" = Option<String>, Header, description = "Resumes after this event.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_events(caller: Caller, path: CellPath, headers: HeaderMap) -> ApiResult<Response> {
    open_stream(caller, path.cell, EventStream::Events, &headers).await
}

/// Streams a cell's log lines, as events named `log`.
#[utoipa::path(get, path = paths::CELL_LOGS,
    params(("Last-Event-ID" = Option<String>, Header, description = "Resumes after this line.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_logs(caller: Caller, path: CellPath, headers: HeaderMap) -> ApiResult<Response> {
    open_stream(caller, path.cell, EventStream::Logs, &headers).await
}

async fn open_stream(
    caller: Caller,
    cell: CellName,
    stream: EventStream,
    headers: &HeaderMap,
) -> ApiResult<Response> {
    caller.authorize_cell(Scope::Read, &cell).await?;
    let (budget, deadline) = (caller.credential.memory.responses.clone(), caller.deadline);
    let cursor = parse_header(headers, "last-event-id")?;
    let mut subscription = Subscription { caller, cell, stream, cursor };
    let page = subscription.read_page(0, deadline).await?;
    // An ID without data sets the client's resume position and dispatches no event.
    let first_chunk =
        if cursor.is_some() { format_page(&page) } else { format!("id: {}\n\n", page.cursor) };
    let later_chunks =
        stream::unfold(Some(subscription), |next| async { next?.read_chunk().await });
    // An error closes the connection, and the client resumes after the last event that it received.
    let chunks = stream::iter([first_chunk])
        .chain(later_chunks)
        .map(move |chunk| reserve_bytes(&budget, chunk.into()));
    let response_headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    Ok((response_headers, Body::from_stream(chunks)).into_response())
}

struct Subscription {
    caller: Caller,
    cell: CellName,
    stream: EventStream,
    cursor: Option<FencingToken>,
}

impl Subscription {
    /// Returns the next chunk, with the subscription unless that chunk is an error.
    async fn read_chunk(mut self) -> Option<(String, Option<Self>)> {
        let (state, credential) = (self.caller.state.clone(), self.caller.credential.clone());
        let result = tokio::select! {
            biased;
            () = state.shutdown.cancelled() => return None,
            error = state.control.wait_for_revocation(&credential) => Err(error),
            result = self.read_page(EVENT_HEARTBEAT_MS, Deadline::after(POLL_TIMEOUT)) => result,
        };
        Some(match result {
            Ok(page) => (format_page(&page), Some(self)),
            Err(error) => (
                format_message(ERROR_EVENT, &serde_json::json!(ErrorBody::from(error)).to_string()),
                None,
            ),
        })
    }

    async fn read_page(
        &mut self,
        wait_ms: u32,
        deadline: Deadline,
    ) -> Result<EventPage, CellError> {
        let control = &self.caller.state.control;
        let page =
            control.read_events(&self.cell, self.stream, self.cursor, wait_ms, deadline).await?;
        self.cursor = self.cursor.max(Some(page.cursor));
        Ok(page)
    }
}

fn format_page(page: &EventPage) -> String {
    let gap = page.has_gap.then(|| format_message(GAP_EVENT, "{}"));
    let chunk: String = gap.into_iter().chain(page.events.iter().map(format_event)).collect();
    if chunk.is_empty() { ":\n\n".into() } else { chunk }
}

fn format_event(Event { token, name, payload, .. }: &Event) -> String {
    let message = match str::from_utf8(payload) {
        Ok(text) if !text.contains('\r') => format_message(name, text),
        _ => format_message(
            &format!("{name}{BASE64_EVENT_SUFFIX}"),
            &BASE64_STANDARD.encode(payload),
        ),
    };
    format!("id: {token}\n{message}")
}

/// Empty `data` still yields a `data` field, without which browsers dispatch no event.
fn format_message(event_name: &str, data: &str) -> String {
    format!("event: {event_name}\ndata: {}\n\n", data.replace('\n', "\ndata: "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_any_payload_inside_its_data_field() {
        let cases: [(&[u8], &str); 4] = [
            (b"", "event: pump\ndata: \n\n"),
            (b"a\n\nid: 9-9-9", "event: pump\ndata: a\ndata: \ndata: id: 9-9-9\n\n"),
            (b"a\rb", "event: pump;base64\ndata: YQ1i\n\n"),
            (b"\xff", "event: pump;base64\ndata: /w==\n\n"),
        ];
        for (payload, expected) in cases {
            let token = FencingToken { version: 5, index: 1 };
            let event = Event::new(token, 0, "pump".into(), payload.into());
            assert_eq!(format_event(&event), format!("id: 0-5-1\n{expected}"));
        }
    }
}
