//! `/v1/routes` and `/v1/mqtt`: the routes between MQTT topics and cells, and dropped messages.

use axum::Json;
use cellswarm_api::{DropList, ForceQuery, Route, RouteList, Scope, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody, PathSegment, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_routes, replace_routes))
        .routes(routes!(put_route, remove_route))
        .routes(routes!(list_drops))
}

/// Lists the MQTT messages that the nodes have recently dropped, with the reasons.
#[utoipa::path(get, path = paths::MQTT_DROPS, responses((status = OK, body = DropList)))]
async fn list_drops(caller: Caller) -> ApiResult<Json<DropList>> {
    caller.authorize(Scope::Admin, None)?;
    Ok(Json(caller.state.mqtt.collect_drops().await))
}

/// Lists the MQTT routes.
#[utoipa::path(get, path = paths::ROUTES, responses((status = OK, body = RouteList)))]
async fn list_routes(caller: Caller) -> ApiResult<Json<RouteList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_mqtt::list_routes(control, caller.deadline).await?))
}

/// Replaces all MQTT routes in one step.
#[utoipa::path(put, path = paths::ROUTES, request_body = RouteList,
    responses((status = OK, body = RouteList)))]
async fn replace_routes(
    caller: Caller,
    JsonBody(list): JsonBody<RouteList>,
) -> ApiResult<Json<RouteList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    cellswarm_mqtt::replace_routes(control, &list, caller.deadline).await?;
    Ok(Json(list))
}

/// Adds or replaces an MQTT route. It applies to open connections too.
#[utoipa::path(put, path = paths::ROUTE, request_body = Route,
    responses((status = OK, body = Route)))]
async fn put_route(
    caller: Caller,
    PathSegment(name): PathSegment,
    JsonBody(route): JsonBody<Route>,
) -> ApiResult<Json<Route>> {
    let control = caller.authorize(Scope::Admin, None)?;
    cellswarm_mqtt::put_route(control, &name, &route, caller.deadline).await?;
    Ok(Json(route))
}

/// Removes an MQTT route, and returns it. A command that waits for it is a `conflict` without `force`.
#[utoipa::path(delete, path = paths::ROUTE, params(ForceQuery), responses((status = OK, body = Route)))]
async fn remove_route(
    caller: Caller,
    PathSegment(name): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
) -> ApiResult<Json<Route>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_mqtt::remove_route(control, &name, force, caller.deadline).await?))
}
