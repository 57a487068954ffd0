//! `/v1/cells`: calls, inspects, lists and deletes cells.

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequest, Request as HttpRequest};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response as HttpResponse;
use axum::routing::post;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use cellswarm_api::{
    CellInfo, CellList, CellListQuery, CellTarget, CellVersion, ForceQuery, ReplicaInfo, Scope,
    StateEntry, StateList, StateQuery, headers, paths,
};
use cellswarm_control::{Call, Resource, describe_error};
use cellswarm_types::{
    CauseId, CellDescription, CellName, ErrorCode, MAX_PAYLOAD_BYTES, Operation, ReplicaId,
    Request, Response, StatePage,
};
use utoipa_axum::routes;

use super::ApiRouter;
use super::event_format::describe_event;
use super::openapi::MessageIdHeaders;
use super::timers::describe_timer;
use crate::http::{
    ApiError, ApiResult, Caller, CellPath, LimitedBody, QueryString, is_call_audited,
    parse_message_id,
};
use crate::state::ServerState;

const STATE_PAGE_BYTES: u32 = 64 << 10;

pub fn create_router() -> ApiRouter {
    let router = ApiRouter::default()
        .routes(routes!(call_cell))
        .routes(routes!(inspect_cell, delete_cell))
        .routes(routes!(get_version))
        .routes(routes!(get_target))
        .routes(routes!(read_state))
        .routes(routes!(list_cells));
    // A literal segment takes precedence over `{method}`, but a method may have the same name.
    let shadowing_paths = [
        paths::CELL_VERSION,
        paths::CELL_STATE,
        paths::CELL_EVENTS,
        paths::CELL_LOGS,
        paths::CELL_HISTORY,
    ];
    shadowing_paths.into_iter().fold(router, |router, path| router.route(path, post(call_cell)))
}

/// Sends a message to a cell and returns its handler's reply.
#[utoipa::path(post, path = paths::CELL_METHOD, params(MessageIdHeaders,
        ("Cell-Audit" = Option<bool>, Header, description = "True puts the call in the audit log.")),
    request_body(content = serde_json::Value, description = "The payload, passed on unparsed."),
    responses((status = OK, description = "The reply.", body = serde_json::Value, headers(
        ("Cell-Version" = u64, description = "The version that the call created or saw."),
        ("Cell-Host" = String, description = "The node that ran the handler."),
        ("Cell-Duplicate" = bool, description = "Present on the stored reply of an earlier attempt."),
        ("Cell-Cause-Id" = String, description = "Present if the call is tracked: the cause ID that its effects inherit."),
    )))
)]
async fn call_cell(
    caller: Caller,
    CellPath { cell, method }: CellPath,
    request: HttpRequest,
) -> ApiResult<HttpResponse> {
    let Caller { state, credential, deadline } = caller;
    let message_id = parse_message_id(request.headers())?;
    let is_audited = is_call_audited(&credential, request.headers())?;
    let LimitedBody::<MAX_PAYLOAD_BYTES> { bytes: payload, reservation: _reservation } =
        LimitedBody::from_request(request, &state).await?;
    let call = Call { cell, method, payload, message_id };
    let mut request = state.control.authorizer.build_call(&credential, call, deadline).await?;
    let action = if is_audited {
        let entry = state.control.audit.record_call(&credential, "http", &mut request, deadline);
        Box::pin(entry).await.map(Box::new)
    } else {
        None
    };
    let cause_id = request.get_cause_id();
    let result = state.call_slots.submit_call(state.control.node(), request, deadline).await;
    if let Some(action) = action {
        action.record_call_result(&result);
    }
    Ok(convert_reply(&state, result?, cause_id))
}

fn convert_reply(state: &ServerState, reply: Response, cause_id: Option<CauseId>) -> HttpResponse {
    let mut response = HttpResponse::new(Body::from(reply.body));
    let response_headers = response.headers_mut();
    response_headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response_headers.insert(headers::VERSION, reply.version.into());
    if let Some(host_name) = state.get_host_name(reply.host) {
        response_headers.insert(headers::HOST, host_name);
    }
    let cause_id = cause_id.map(|id| id.add_resets(reply.reset_count));
    if let Some(id) = cause_id.and_then(|id| id.to_string().try_into().ok()) {
        response_headers.insert(headers::CAUSE_ID, id);
    }
    if reply.is_duplicate {
        response_headers.insert(headers::DUPLICATE, HeaderValue::from_static("true"));
    }
    response
}

/// A name can have replicas and yet the version 0, if they only store `unknown_cell` outcomes.
pub fn require_existing_cell(cell: &CellName, version: u64) -> ApiResult<()> {
    if version == 0 {
        return Err(ErrorCode::UnknownCell
            .with_message(format!("cell {cell} does not exist"))
            .into());
    }
    Ok(())
}

/// Describes a cell: its version, host, replicas, timers and latest errors.
#[utoipa::path(get, path = paths::CELL, responses((status = OK, body = CellInfo)))]
async fn inspect_cell(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
) -> ApiResult<Json<CellInfo>> {
    let control = caller.authorize_cell(Scope::Read, &cell).await?;
    let response =
        control.swarm.submit_operation(cell.clone(), Operation::Inspect, caller.deadline).await?;
    require_existing_cell(&cell, response.version)?;
    let description: CellDescription = response.decode_body()?;
    let replicas = description.config.members.iter();
    Ok(Json(CellInfo {
        cell: cell.to_string(),
        version: response.version,
        epoch: description.config.epoch,
        host: describe_replica(&caller.state, response.host).name,
        replicas: replicas.map(|&replica| describe_replica(&caller.state, replica)).collect(),
        ballot_round: description.ballot_round,
        deployment: description.deployment,
        key_count: description.key_count,
        state_bytes: description.state_bytes,
        sender_count: description.sender_count,
        sender_bytes: description.sender_bytes,
        outbox_count: description.outbox_count,
        is_deleted: description.is_deleted,
        current_values: description
            .current_values
            .iter()
            .map(|(lifetime, event)| describe_event(event, *lifetime))
            .collect(),
        timers: description.timers.into_iter().map(describe_timer).collect(),
        errors: description.errors.into_iter().map(describe_error).collect(),
    }))
}

/// Returns the members on which a cell belongs. It needs no quorum, and the cell need not exist.
#[utoipa::path(get, path = paths::CELL_TARGET, responses((status = OK, body = CellTarget)))]
async fn get_target(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
) -> ApiResult<Json<CellTarget>> {
    let control = caller.authorize_resource(Scope::Read, &cell)?;
    let replicas = control.node().select_replicas(&cell).await?.into_iter();
    let replicas = replicas.map(|replica| describe_replica(&caller.state, replica)).collect();
    Ok(Json(CellTarget { replicas }))
}

fn describe_replica(state: &ServerState, replica: ReplicaId) -> ReplicaInfo {
    let (name, power, rack, zone) = match state.find_profile(replica) {
        Some(profile) => (profile.name, profile.power, profile.rack, profile.zone),
        None => (replica.to_string(), None, None, None),
    };
    ReplicaInfo {
        name,
        power: power.unwrap_or_default(),
        rack: rack.unwrap_or_default(),
        zone: zone.unwrap_or_default(),
        replica_id: replica.to_string(),
    }
}

/// Clears a cell's state, timers and events. Its versions and deduplication records carry on.
/// A pending one-shot timer or send is a `conflict` without `force`.
#[utoipa::path(delete, path = paths::CELL, params(MessageIdHeaders, ForceQuery),
    responses((status = OK, body = CellVersion)))]
async fn delete_cell(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    headers: HeaderMap,
) -> ApiResult<Json<CellVersion>> {
    administer_cell(caller, cell, &headers, Operation::Delete { is_forced: force }).await
}

/// Like [`submit_administration`], but returns only the version.
pub async fn administer_cell(
    caller: Caller,
    cell: CellName,
    headers: &HeaderMap,
    operation: Operation,
) -> ApiResult<Json<CellVersion>> {
    let version = submit_administration(caller, cell, headers, operation).await?.version;
    Ok(Json(CellVersion { version }))
}

/// Submits a write that needs the scope `admin`, with the message ID in `headers`.
pub async fn submit_administration(
    caller: Caller,
    cell: CellName,
    headers: &HeaderMap,
    operation: Operation,
) -> ApiResult<Response> {
    // A cell can exist although its type is not deployed, and must still be deletable.
    let control = caller.authorize_resource(Scope::Admin, &cell)?;
    let request =
        Request { message_id: parse_message_id(headers)?, ..Request::new(cell.clone(), operation) };
    let result = control.node().submit(request, caller.deadline.get_remaining_time()).await;
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::UnknownCell) {
        control.catalog.require_type(cell.type_name(), caller.deadline).await?;
    }
    Ok(result?)
}

/// Returns a committed version of a cell, for use as `Cell-Since`.
#[utoipa::path(get, path = paths::CELL_VERSION, responses((status = OK, body = CellVersion)))]
async fn get_version(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
) -> ApiResult<Json<CellVersion>> {
    let control = caller.authorize_cell(Scope::Read, &cell).await?;
    let version =
        match control.swarm.submit_operation(cell, Operation::GetVersion, caller.deadline).await {
            Err(error) if error.code == ErrorCode::UnknownCell => 0,
            result => result?.version,
        };
    Ok(Json(CellVersion { version }))
}

/// Returns one page of a cell's state.
#[utoipa::path(get, path = paths::CELL_STATE, params(StateQuery),
    responses((status = OK, body = StateList)))]
async fn read_state(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(query): QueryString<StateQuery>,
) -> ApiResult<Json<StateList>> {
    let control = caller.authorize_cell(Scope::Read, &cell).await?;
    let after = query.after.map(|text| BASE64_URL_SAFE_NO_PAD.decode(text).map(Bytes::from));
    let after = after
        .transpose()
        .map_err(|_| ApiError::new_invalid("after must be the \"next\" of the previous page"))?;
    let prefix = query.prefix.unwrap_or_default().into();
    let max_bytes = if query.all == Some(true) { u32::MAX } else { STATE_PAGE_BYTES };
    let scan = Operation::Scan { prefix, after, max_bytes };
    let response = control.swarm.submit_operation(cell.clone(), scan, caller.deadline).await?;
    require_existing_cell(&cell, response.version)?;
    let page: StatePage = response.decode_body()?;
    let last_entry = page.entries.last().filter(|_| page.has_more);
    Ok(Json(StateList {
        version: response.version,
        entries: page.entries.iter().map(|(key, value)| convert_state_entry(key, value)).collect(),
        next: last_entry.map(|(key, _)| BASE64_URL_SAFE_NO_PAD.encode(key)),
    }))
}

fn convert_state_entry(key: &[u8], value: &[u8]) -> StateEntry {
    match (str::from_utf8(key), str::from_utf8(value)) {
        (Ok(key), Ok(value)) => {
            StateEntry { key: key.into(), value: value.into(), is_base64: false }
        }
        _ => StateEntry {
            key: BASE64_STANDARD.encode(key),
            value: BASE64_STANDARD.encode(value),
            is_base64: true,
        },
    }
}

/// Returns one page of the names of the cells that the token covers.
#[utoipa::path(get, path = paths::CELLS, params(CellListQuery),
    responses((status = OK, body = CellList)))]
async fn list_cells(
    caller: Caller,
    QueryString(query): QueryString<CellListQuery>,
) -> ApiResult<Json<CellList>> {
    let resource = query.type_name.as_deref().map_or(Resource::Swarm, Resource::AnyCellOf);
    let control = caller.authorize_resource(Scope::Read, resource)?;
    if let Some(type_name) = &query.type_name {
        control.catalog.require_type(type_name, caller.deadline).await?;
    }
    let is_visible = |cell: &_| caller.credential.covers_cell(cell);
    Ok(Json(control.directory.list_cells(&query, is_visible, caller.deadline).await?))
}
