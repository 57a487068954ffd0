//! `/v1/clients`, and the senders of a cell: lists devices, and lets an operator replace one.

use axum::Json;
use axum::extract::Path;
use axum::http::HeaderMap;
use cellswarm_api::{ClientInfo, ClientList, ClientQuery, ForceQuery, Scope, SenderReset, paths};
use cellswarm_control::Resource;
use cellswarm_types::Operation;
use serde::Deserialize;
use utoipa_axum::routes;

use super::ApiRouter;
use super::cells::submit_administration;
use super::openapi::MessageIdHeaders;
use crate::http::{ApiError, ApiResult, Caller, CellPath, PathSegment, QueryString};

#[derive(Deserialize)]
struct SenderPath {
    sender: String,
}

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_clients))
        .routes(routes!(delete_client))
        .routes(routes!(reset_sender))
}

/// Returns one page of the MQTT clients, connected or not, with their last contact.
#[utoipa::path(get, path = paths::CLIENTS, params(ClientQuery),
    responses((status = OK, body = ClientList)))]
async fn list_clients(
    caller: Caller,
    QueryString(query): QueryString<ClientQuery>,
) -> ApiResult<Json<ClientList>> {
    caller.authorize_resource(Scope::Read, Resource::AllCells)?;
    Ok(Json(caller.state.mqtt.list_clients(&query, caller.deadline).await?))
}

/// Deletes the MQTT client with this ID or key, and its session. A connected one is a `conflict`
/// without `force`.
#[utoipa::path(delete, path = paths::CLIENT, params(ForceQuery),
    responses((status = OK, body = ClientInfo)))]
async fn delete_client(
    caller: Caller,
    PathSegment(id): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
) -> ApiResult<Json<ClientInfo>> {
    caller.authorize(Scope::Admin, None)?;
    Ok(Json(caller.state.mqtt.delete_client(&id, force, caller.deadline).await?))
}

/// Makes a cell discard the sequences of a sender, so that it runs them as new messages.
#[utoipa::path(delete, path = paths::CELL_SENDER, params(MessageIdHeaders),
    responses((status = OK, body = SenderReset)))]
async fn reset_sender(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    path: Result<Path<SenderPath>, axum::extract::rejection::PathRejection>,
    headers: HeaderMap,
) -> ApiResult<Json<SenderReset>> {
    let Path(SenderPath { sender }) =
        path.map_err(|rejection| ApiError::new_invalid(rejection.body_text()))?;
    let operation = Operation::ResetSenders { senders: caller.state.mqtt.list_sender_ids(&sender) };
    let response = submit_administration(caller, cell, &headers, operation).await?;
    Ok(Json(SenderReset { version: response.version, highest_sequence: response.decode_body()? }))
}
