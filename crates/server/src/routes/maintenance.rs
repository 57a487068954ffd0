//! `/v1/members/{name}`, `/v1/stop-check` and `/v1/recovery`: taking members out of service.

use axum::Json;
use cellswarm_api::{
    MemberActivity, MemberSelection, RecoveryPage, RecoveryRequest, Scope, StopCheck,
    StopCheckRequest, paths,
};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, ArrivalTime, AuditNote, Caller, JsonBody, PathSegment};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(get_member_activity, remove_member))
        .routes(routes!(remove_members))
        .routes(routes!(check_stop))
        .routes(routes!(recover_cells))
}

/// Returns what a live member stores and hosts.
#[utoipa::path(get, path = paths::MEMBER, responses((status = OK, body = MemberActivity)))]
async fn get_member_activity(
    caller: Caller,
    PathSegment(name): PathSegment,
) -> ApiResult<Json<MemberActivity>> {
    Ok(Json(
        caller
            .authorize(Scope::Read, None)?
            .members
            .get_member_activity(&name, caller.deadline)
            .await?,
    ))
}

/// Permanently removes a member that is down or has no replicas, unless a cell depends on it.
#[utoipa::path(delete, path = paths::MEMBER, responses((status = OK)))]
async fn remove_member(
    caller: Caller,
    note: AuditNote,
    PathSegment(name): PathSegment,
) -> ApiResult<Json<()>> {
    let selection = MemberSelection { nodes: vec![name], power_domain: None };
    remove_members(caller, note, JsonBody(selection)).await.map(|_| Json(()))
}

/// Permanently removes several members together, and returns their names. It can be repeated.
#[utoipa::path(put, path = paths::REMOVED_MEMBERS, request_body = MemberSelection,
    responses((status = OK, body = Vec<String>)))]
async fn remove_members(
    caller: Caller,
    note: AuditNote,
    JsonBody(selection): JsonBody<MemberSelection>,
) -> ApiResult<Json<Vec<String>>> {
    let power_domain = selection.power_domain.as_ref().map(|name| format!("power={name}"));
    note.describe_action(&selection.nodes.join(","), &power_domain.unwrap_or_default());
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.members.remove_members(&selection, caller.deadline).await?))
}

/// Counts the cells that would lose their majority if the nodes stopped now. Changes nothing.
#[utoipa::path(post, path = paths::STOP_CHECK, request_body = StopCheckRequest,
    responses((status = OK, body = StopCheck)))]
async fn check_stop(
    caller: Caller,
    JsonBody(request): JsonBody<StopCheckRequest>,
) -> ApiResult<Json<StopCheck>> {
    Ok(Json(
        caller
            .authorize(Scope::Admin, None)?
            .members
            .check_stop(&request.nodes, caller.deadline)
            .await?,
    ))
}

/// Lists or recovers one page of the cells that have permanently lost a majority.
#[utoipa::path(post, path = paths::RECOVERY, request_body = RecoveryRequest,
    responses((status = OK, body = RecoveryPage)))]
async fn recover_cells(
    ArrivalTime(arrival_time): ArrivalTime,
    caller: Caller,
    JsonBody(request): JsonBody<RecoveryRequest>,
) -> ApiResult<Json<RecoveryPage>> {
    Ok(Json(
        caller
            .authorize(Scope::Admin, None)?
            .recovery
            .recover_cells(&request, arrival_time, caller.deadline)
            .await?,
    ))
}
