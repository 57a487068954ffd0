//! The routes of the HTTP API. Each module serves one resource and exports `create_router`.
//!
//! A handler's `utoipa::path` attribute both registers its route and describes it in
//! `/openapi.json`, so the two cannot differ.

mod addresses;
mod audit;
mod backup;
mod cell_errors;
mod cells;
mod clients;
mod dashboard;
mod deployments;
mod event_format;
mod events;
mod history;
mod maintenance;
mod mqtt_routes;
mod mqtt_websocket;
mod openapi;
mod pipeline;
mod placement;
mod probes;
mod query;
mod sinks;
mod status;
mod swarm;
mod time;
mod timers;
mod tokens;
mod upgrade;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Uri};
use axum::routing::get;
use cellswarm_api::paths;
use cellswarm_types::ErrorCode;
use utoipa_axum::router::OpenApiRouter;

use crate::http::{ApiError, create_cors_layer, mark_unknown_outcome};
use crate::state::ServerState;

pub type ApiRouter = OpenApiRouter<Arc<ServerState>>;

fn merge_routers() -> ApiRouter {
    ApiRouter::default()
        .merge(addresses::create_router())
        .merge(audit::create_router())
        .merge(backup::create_router())
        .merge(cell_errors::create_router())
        .merge(cells::create_router())
        .merge(clients::create_router())
        .merge(deployments::create_router())
        .merge(events::create_router())
        .merge(history::create_router())
        .merge(mqtt_routes::create_router())
        .merge(mqtt_websocket::create_router())
        .merge(sinks::create_router())
        .merge(maintenance::create_router())
        .merge(pipeline::create_router())
        .merge(placement::create_router())
        .merge(probes::create_router())
        .merge(query::create_router())
        .merge(upgrade::create_router())
        .merge(status::create_router())
        .merge(swarm::create_router())
        .merge(timers::create_router())
        .merge(time::create_router())
        .merge(tokens::create_router())
}

pub fn create_router(state: Arc<ServerState>, allowed_origins: Vec<String>) -> Router {
    Router::from(merge_routers())
        .merge(dashboard::create_router())
        .route(
            paths::OPENAPI,
            get(async || openapi::complete_description(merge_routers().into_openapi())),
        )
        .fallback(async |method, uri| refuse_route(ErrorCode::NotFound, method, uri))
        .method_not_allowed_fallback(async |method, uri| {
            refuse_route(ErrorCode::MethodNotAllowed, method, uri)
        })
        .layer(axum::middleware::from_fn(mark_unknown_outcome))
        .layer(create_cors_layer(state.control.clone(), allowed_origins))
        .with_state(state)
}

fn refuse_route(code: ErrorCode, method: Method, uri: Uri) -> ApiError {
    let message = format!(
        "the API has no route {:.20} {:.200}; see {}",
        method.as_str(),
        uri.path(),
        paths::OPENAPI
    );
    ApiError::new(code, message)
}
