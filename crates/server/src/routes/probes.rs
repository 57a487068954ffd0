//! `/healthz`, `/readyz` and `/metrics`, which need no token and contact no other node.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cellswarm_api::{headers, paths};
use cellswarm_types::ErrorCode;
use serde_json::{Value, json};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiError, ApiResult};
use crate::metrics::encode_metrics;
use crate::state::ServerState;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .routes(routes!(get_metrics))
}

/// Succeeds while the node's event loop runs.
#[utoipa::path(get, path = paths::HEALTH, responses((status = OK)))]
async fn check_health(State(state): State<Arc<ServerState>>) -> impl IntoResponse {
    ([(headers::NODE_TIME_MS, state.read_node_time_ms())], Json(json!({"status": "ok"})))
}

/// Succeeds while the node can serve requests. Otherwise the error names the cause.
#[utoipa::path(get, path = paths::READINESS,
    responses((status = OK), (status = SERVICE_UNAVAILABLE, body = cellswarm_api::ErrorBody)))]
async fn check_readiness(State(state): State<Arc<ServerState>>) -> ApiResult<Json<Value>> {
    let control = &state.control;
    let replica_count = control.swarm.get_genesis()?.replica_count;
    let live_count = control.swarm.get_members().iter().filter(|member| member.is_alive()).count();
    let gossiped_revision = *control.node().watch_catalog_version().borrow();
    let cause = if live_count <= replica_count / 2 {
        format!(
            "this node sees {live_count} live members, which is no majority of {replica_count} replicas"
        )
    } else if control.catalog.get_catalog().revision < gossiped_revision.max(1) {
        "this node has not fetched the current tokens and types yet".to_owned()
    } else if !control.node().is_disk_verified().await? {
        "this node does not vote until its peers have confirmed that its disk is current".to_owned()
    } else {
        return Ok(Json(json!({"status": "ready"})));
    };
    Err(ApiError::new(ErrorCode::Unavailable, cause))
}

/// Returns this node's metrics for Prometheus.
#[utoipa::path(get, path = paths::METRICS,
    responses((status = OK, content_type = "application/openmetrics-text", body = String)))]
async fn get_metrics(State(state): State<Arc<ServerState>>) -> ApiResult<impl IntoResponse> {
    let statistics = state.control.node().get_statistics().await?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics(&state, &statistics)))
}
