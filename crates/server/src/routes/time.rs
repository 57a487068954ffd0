//! `/v1/time`: shows and sets calendar time, the time zone and the time sources.

use axum::Json;
use cellswarm_api::{
    ForceQuery, Scope, TimeSetting, TimeSourceSetting, TimeStatus, TimeZoneSetting, paths,
};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, AuditNote, Caller, JsonBody, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(get_time, set_time))
        .routes(routes!(set_time_zone))
        .routes(routes!(set_time_sources))
}

/// Returns calendar time and its source.
#[utoipa::path(get, path = paths::TIME, responses((status = OK, body = TimeStatus)))]
async fn get_time(caller: Caller) -> ApiResult<Json<TimeStatus>> {
    Ok(Json(caller.authorize(Scope::Read, None)?.time.get_time_status().await?))
}

/// Sets calendar time, forward or back. Delays are not affected.
/// Moving verified time by more than 3 hours is a `conflict` without `force`.
#[utoipa::path(put, path = paths::TIME, params(ForceQuery), request_body = TimeSetting,
    responses((status = OK, body = TimeStatus)))]
async fn set_time(
    caller: Caller,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    note: AuditNote,
    JsonBody(setting): JsonBody<TimeSetting>,
) -> ApiResult<Json<TimeStatus>> {
    note.describe_action(&setting.time, "");
    let control = caller.authorize(Scope::Admin, None)?;
    control.time.set_time(&setting.time, force, caller.deadline).await?;
    Ok(Json(control.time.get_time_status().await?))
}

/// Sets the site's time zone.
#[utoipa::path(put, path = paths::TIME_ZONE, request_body = TimeZoneSetting,
    responses((status = OK, body = TimeStatus)))]
async fn set_time_zone(
    caller: Caller,
    note: AuditNote,
    JsonBody(setting): JsonBody<TimeZoneSetting>,
) -> ApiResult<Json<TimeStatus>> {
    note.describe_action(&setting.zone, "");
    let control = caller.authorize(Scope::Admin, None)?;
    control.time.set_time_zone(&setting.zone, caller.deadline).await?;
    Ok(Json(control.time.get_time_status().await?))
}

/// Chooses the nodes whose wall clocks count.
#[utoipa::path(put, path = paths::TIME_SOURCES, request_body = TimeSourceSetting,
    responses((status = OK, body = TimeStatus)))]
async fn set_time_sources(
    caller: Caller,
    note: AuditNote,
    JsonBody(setting): JsonBody<TimeSourceSetting>,
) -> ApiResult<Json<TimeStatus>> {
    note.describe_action(&setting.nodes.join(","), "");
    let control = caller.authorize(Scope::Admin, None)?;
    control.time.set_time_sources(setting.nodes, caller.deadline).await?;
    Ok(Json(control.time.get_time_status().await?))
}
