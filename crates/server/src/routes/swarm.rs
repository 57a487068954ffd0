//! `/v1/members`, `/v1/init` and `/v1/key`: the swarm as a whole.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use cellswarm_api::{
    InitRequest, InitResponse, KeyRotationRequest, KeyRotationStatus, MemberList, ModeSetting,
    Scope, paths,
};
use cellswarm_control::describe_member;
use cellswarm_membership::Mode;
use cellswarm_transport::SwarmKey;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{
    ApiError, ApiResult, AuditNote, Caller, JsonBody, PathSegment, parse_bearer_token,
    parse_deadline,
};
use crate::state::ServerState;

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_members))
        .routes(routes!(set_member_mode))
        .routes(routes!(initialize_swarm))
        .routes(routes!(rotate_key))
}

/// Returns this node's view of the members.
#[utoipa::path(get, path = paths::MEMBERS, responses((status = OK, body = MemberList)))]
async fn list_members(caller: Caller) -> ApiResult<Json<MemberList>> {
    let members = caller.authorize(Scope::Read, None)?.swarm.get_members();
    let members = members.iter().filter(|member| member.mode != Mode::Removed);
    Ok(Json(MemberList { members: members.map(describe_member).collect() }))
}

/// Drains or decommissions a live member, or returns it to service.
#[utoipa::path(put, path = paths::MEMBER_MODE, request_body = ModeSetting,
    responses((status = OK, body = ModeSetting)))]
async fn set_member_mode(
    caller: Caller,
    PathSegment(name): PathSegment,
    note: AuditNote,
    JsonBody(setting): JsonBody<ModeSetting>,
) -> ApiResult<Json<ModeSetting>> {
    note.describe_action("", &format!("{:?}", setting.mode).to_lowercase());
    let control = caller.authorize(Scope::Admin, None)?;
    control.members.set_member_mode(&name, setting.mode, caller.deadline).await?;
    Ok(Json(setting))
}

/// Forms the swarm, or resumes doing so. The bearer token derives from the swarm key.
#[utoipa::path(post, path = paths::INIT, request_body = InitRequest,
    responses((status = OK, body = InitResponse)))]
async fn initialize_swarm(
    State(state): State<Arc<ServerState>>,
    request: Request,
) -> ApiResult<Json<InitResponse>> {
    state.control.keys.authenticate_key_holder(parse_bearer_token(request.headers())?)?;
    let deadline = parse_deadline(request.headers(), request.extensions())?;
    let JsonBody(request) = JsonBody::<InitRequest>::from_request(request, &state).await?;
    let response = state.control.initializer.initialize_swarm(&request, deadline).await?;
    state.control.audit.record_initialization();
    Ok(Json(response))
}

/// Starts or resumes the rotation to a new swarm key.
#[utoipa::path(put, path = paths::KEY, request_body = KeyRotationRequest,
    responses((status = OK, body = KeyRotationStatus)))]
async fn rotate_key(
    caller: Caller,
    JsonBody(request): JsonBody<KeyRotationRequest>,
) -> ApiResult<Json<KeyRotationStatus>> {
    let control = caller.authorize(Scope::Admin, None)?;
    let key = request
        .key
        .parse::<SwarmKey>()
        .map_err(|error| ApiError::new_invalid(error.to_string()))?;
    Ok(Json(control.keys.rotate_key(&key, request.force, caller.deadline).await?))
}
