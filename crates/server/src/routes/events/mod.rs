//! Streams the events and log lines of one cell, or of many, as server-sent events.
//!
//! # Invariant
//!
//! A stream starts only once its subscription works, and ends with an error when that no longer
//! does. A client can therefore treat silence as unavailability, and resume on any node.

mod checkpoint;
mod subscription;

use axum::http::HeaderMap;
use axum::response::Response;
use cellswarm_api::{CellEventQuery, EventQuery, Scope, paths};
use cellswarm_control::Resource;
use cellswarm_types::{
    CalendarStart, CellName, CellPattern, CellSelector, EventPosition, EventStream, Interest,
    validate_identifier,
};
use checkpoint::{Checkpoint, may_swarm_time_lag, precedes_restore};
use subscription::Subscription;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiError, ApiResult, Caller, CellPath, QueryString, parse_header};

const LAST_EVENT_ID: &str = "last-event-id";
/// A stream's waiting events need no budget up to this size.
const EXEMPT_BYTES: usize = 4 << 10;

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
