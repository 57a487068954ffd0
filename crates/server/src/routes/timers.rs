//! `/v1/cells/{type}/{name}/timers`: lets an operator retry or cancel a timer.

use axum::Json;
use axum::extract::Path;
use axum::http::HeaderMap;
use cellswarm_api::{CellVersion, TimerInfo, TimerStatus, paths};
use cellswarm_calendar::format_unix_time;
use cellswarm_types::{Operation, TimerDescription, TimerSchedule};
use serde::Deserialize;
use utoipa_axum::routes;

use super::ApiRouter;
use super::cells::administer_cell;
use super::openapi::MessageIdHeaders;
use crate::http::{ApiResult, Caller, CellPath};

/// [`CellPath`] has already refused a path that is not UTF-8.
#[derive(Deserialize)]
struct TimerPath {
    timer: String,
}

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(retry_timer)).routes(routes!(cancel_timer))
}

/// Makes the failed firing of a timer due now, even if it is parked.
#[utoipa::path(post, path = paths::CELL_TIMER_RETRY, params(MessageIdHeaders),
    responses((status = OK, body = CellVersion)))]
async fn retry_timer(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    Path(TimerPath { timer }): Path<TimerPath>,
    headers: HeaderMap,
) -> ApiResult<Json<CellVersion>> {
    administer_cell(caller, cell, &headers, Operation::RetryTimer { name: timer }).await
}

/// Removes a timer, with its failed firing and all later ones.
#[utoipa::path(delete, path = paths::CELL_TIMER, params(MessageIdHeaders),
    responses((status = OK, body = CellVersion)))]
async fn cancel_timer(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    Path(TimerPath { timer }): Path<TimerPath>,
    headers: HeaderMap,
) -> ApiResult<Json<CellVersion>> {
    administer_cell(caller, cell, &headers, Operation::CancelTimer { name: timer }).await
}

pub fn describe_timer(timer: TimerDescription) -> TimerInfo {
    let TimerDescription { name, method, schedule, due_in_ms, attempt_count, is_parked, error } =
        timer;
    let (period_ms, cron, at) = match schedule {
        TimerSchedule::Delay { .. } => (None, None, None),
        TimerSchedule::Period { period_ms, .. } => (Some(period_ms), None, None),
        TimerSchedule::Cron { expression } => (None, Some(expression), None),
        TimerSchedule::At { unix_ms } => (None, None, Some(format_unix_time(unix_ms))),
    };
    let status = match (is_parked, attempt_count) {
        (true, _) => TimerStatus::Parked,
        (false, 0) => TimerStatus::Pending,
        (false, _) => TimerStatus::Retrying,
    };
    TimerInfo { name, method, due_in_ms, period_ms, cron, at, status, attempt_count, error }
}
