//! `/v1/routes`: adds, lists and removes the routes between MQTT topics and cells.

use axum::Json;
use cellswarm_api::{Route, RouteList, Scope, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody, PathSegment};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(list_routes)).routes(routes!(put_route, remove_route))
}

/// Lists the MQTT routes.
#[utoipa::path(get, path = paths::ROUTES, responses((status = OK, body = RouteList)))]
async fn list_routes(caller: Caller) -> ApiResult<Json<RouteList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_mqtt::list_routes(control, caller.deadline).await?))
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

/// Removes an MQTT route, and returns it.
#[utoipa::path(delete, path = paths::ROUTE, responses((status = OK, body = Route)))]
async fn remove_route(caller: Caller, PathSegment(name): PathSegment) -> ApiResult<Json<Route>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(cellswarm_mqtt::remove_route(control, &name, caller.deadline).await?))
}
