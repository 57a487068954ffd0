//! `/v1/sinks`: the HTTP endpoints of cells and of event streams.

use axum::Json;
use cellswarm_api::{Scope, Sink, SinkCheck, SinkInfo, SinkList, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody, PathSegment};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_sinks))
        .routes(routes!(put_sink, remove_sink))
        .routes(routes!(check_sink))
}

/// Lists the sinks without their secrets, and with the progress of their streams.
#[utoipa::path(get, path = paths::SINKS, responses((status = OK, body = SinkList)))]
async fn list_sinks(caller: Caller) -> ApiResult<Json<SinkList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_sinks::list_sinks(control, caller.deadline).await?))
}

/// Adds or replaces a sink. Pending sends and events go to its new URL.
#[utoipa::path(put, path = paths::SINK, request_body = Sink, responses((status = OK, body = SinkInfo)))]
async fn put_sink(
    caller: Caller,
    PathSegment(name): PathSegment,
    JsonBody(sink): JsonBody<Sink>,
) -> ApiResult<Json<SinkInfo>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_sinks::put_sink(control, &name, &sink, caller.deadline).await?))
}

/// Validates a sink, and compares it with the stored one. It changes nothing, and sends no request.
#[utoipa::path(put, path = paths::SINK_CHECK, request_body = Sink, responses((status = OK, body = SinkCheck)))]
async fn check_sink(
    caller: Caller,
    PathSegment(name): PathSegment,
    JsonBody(sink): JsonBody<Sink>,
) -> ApiResult<Json<SinkCheck>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_sinks::check_sink(control, &name, &sink, caller.deadline).await?))
}

/// Removes a sink. Its pending sends fail.
#[utoipa::path(delete, path = paths::SINK, responses((status = OK, body = SinkInfo)))]
async fn remove_sink(caller: Caller, PathSegment(name): PathSegment) -> ApiResult<Json<SinkInfo>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_sinks::remove_sink(control, &name, caller.deadline).await?))
}
