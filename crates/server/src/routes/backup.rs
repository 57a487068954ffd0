//! `/v1/backups`, `/v1/restore`, `/v1/modules` and `/v1/values`: the steps of backup and restore.

use axum::Json;
use axum::extract::{FromRequest, Request};
use axum::http::HeaderMap;
use bytes::Bytes;
use cellswarm_api::{
    BackupId, CellVersion, ModuleQuery, RestoreQuery, RestoreState, RestoredType, Scope,
    StartedBackup, StateRestorationQuery, paths,
};
use cellswarm_engine::MAX_MODULE_BYTES;
use cellswarm_types::{ErrorCode, Operation, codec};
use utoipa_axum::routes;

use super::ApiRouter;
use super::cells::administer_cell;
use super::openapi::MessageIdHeaders;
use crate::http::{ApiResult, Caller, CellPath, JsonBody, LimitedBody, PathSegment, QueryString};

/// Above the sum of the limits of a value's sections, and below the size limit of a message.
const MAX_VALUE_BYTES: usize = 7 << 20;

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(start_backup))
        .routes(routes!(release_snapshot))
        .routes(routes!(start_restore, finish_restore))
        .routes(routes!(finish_imports, discard_restore_outcome))
        .routes(routes!(export_module, import_type))
        .routes(routes!(export_cell, import_cell))
        .routes(routes!(resume_cell))
        .routes(routes!(restore_state))
}

/// Returns the number of a new backup, and the site's settings.
#[utoipa::path(post, path = paths::BACKUPS, responses((status = OK, body = StartedBackup)))]
async fn start_backup(caller: Caller) -> ApiResult<Json<StartedBackup>> {
    Ok(Json(caller.authorize(Scope::Admin, None)?.backups.start_backup(caller.deadline).await?))
}

/// Starts or resumes a restore. Calls are refused until it is finished.
#[utoipa::path(put, path = paths::RESTORE, request_body = RestoreState,
    responses((status = OK, body = RestoreState)))]
async fn start_restore(
    caller: Caller,
    JsonBody(request): JsonBody<RestoreState>,
) -> ApiResult<Json<RestoreState>> {
    Ok(Json(
        caller
            .authorize(Scope::Admin, None)?
            .backups
            .start_restore(&request, caller.deadline)
            .await?,
    ))
}

/// Ends the imports. The nodes then resume the restored timers and sends, and admit calls.
#[utoipa::path(put, path = paths::RESTORE_OUTCOME, request_body = RestoreState,
    responses((status = OK)))]
async fn finish_imports(
    caller: Caller,
    JsonBody(state): JsonBody<RestoreState>,
) -> ApiResult<Json<()>> {
    Ok(Json(
        caller
            .authorize(Scope::Admin, None)?
            .backups
            .finish_imports(&state, caller.deadline)
            .await?,
    ))
}

/// Discards the outcome of a finished restore, so that its file is treated as any other again.
#[utoipa::path(delete, path = paths::RESTORE_OUTCOME, responses((status = OK)))]
async fn discard_restore_outcome(caller: Caller) -> ApiResult<Json<()>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.backups.discard_restore_outcome(caller.deadline).await?))
}

/// Finishes the restore.
#[utoipa::path(delete, path = paths::RESTORE, responses((status = OK)))]
async fn finish_restore(caller: Caller) -> ApiResult<Json<()>> {
    Ok(Json(caller.authorize(Scope::Admin, None)?.backups.finish_restore(caller.deadline).await?))
}

/// Returns the current module of a type, or that of its canary.
#[utoipa::path(get, path = paths::MODULE, params(ModuleQuery),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn export_module(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(query): QueryString<ModuleQuery>,
) -> ApiResult<Bytes> {
    Ok(caller
        .authorize(Scope::Admin, Some(&type_name))?
        .backups
        .export_module(&type_name, query.deployment, caller.deadline)
        .await?)
}

/// Deploys a module of the backup that is being restored.
#[utoipa::path(put, path = paths::MODULE, params(RestoreQuery),
    request_body(content_type = "application/octet-stream", description = "The module."),
    responses((status = OK, body = RestoredType)))]
async fn import_type(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(query): QueryString<RestoreQuery>,
    request: Request,
) -> ApiResult<Json<RestoredType>> {
    let control = caller.authorize(Scope::Admin, Some(&type_name))?;
    let body = LimitedBody::<MAX_MODULE_BYTES>::from_request(request, &caller.state).await?;
    let rollout = query.rollout.as_deref().map(serde_json::from_str).transpose();
    let rollout = rollout
        .map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("invalid rollout: {error}"))
        })?
        .unwrap_or_default();
    Ok(Json(
        control
            .backups
            .import_type(&type_name, body.bytes, query.source_deployment, rollout, caller.deadline)
            .await?,
    ))
}

/// Returns the version of a cell and its snapshot for a backup, in postcard encoding.
#[utoipa::path(get, path = paths::VALUE, params(BackupId),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn export_cell(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(BackupId { backup }): QueryString<BackupId>,
) -> ApiResult<Vec<u8>> {
    let control = caller.authorize(Scope::Admin, Some(cell.type_name()))?;
    let response =
        control.swarm.submit_operation(cell, Operation::Export { backup }, caller.deadline).await?;
    Ok(codec::encode(&(response.version, response.body)))
}

/// Frees the snapshot that a cell keeps for a backup.
#[utoipa::path(delete, path = paths::VALUE_SNAPSHOT, params(BackupId), responses((status = OK)))]
async fn release_snapshot(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(BackupId { backup }): QueryString<BackupId>,
) -> ApiResult<Json<()>> {
    let control = caller.authorize(Scope::Admin, Some(cell.type_name()))?;
    control
        .swarm
        .submit_operation(cell, Operation::ReleaseSnapshot { backup }, caller.deadline)
        .await?;
    Ok(Json(()))
}

/// Imports a cell of the backup that is being restored, with its timers and sends suspended.
#[utoipa::path(put, path = paths::VALUE, params(RestoreQuery),
    request_body(content_type = "application/octet-stream", description = "The value."),
    responses((status = OK)))]
async fn import_cell(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(query): QueryString<RestoreQuery>,
    request: Request,
) -> ApiResult<Json<()>> {
    let control = caller.authorize(Scope::Admin, Some(cell.type_name()))?;
    let body = LimitedBody::<MAX_VALUE_BYTES>::from_request(request, &caller.state).await?;
    control.backups.import_cell(cell, body.bytes, query, caller.deadline).await?;
    Ok(Json(()))
}

/// Resumes the timers and sends of an imported cell.
#[utoipa::path(delete, path = paths::VALUE_SUSPENSION, responses((status = OK)))]
async fn resume_cell(caller: Caller, CellPath { cell, .. }: CellPath) -> ApiResult<Json<()>> {
    let control = caller.authorize(Scope::Admin, Some(cell.type_name()))?;
    control.swarm.submit_operation(cell, Operation::Resume, caller.deadline).await?;
    Ok(Json(()))
}

/// Replaces the state of a cell with that of a backup. Its timers, sends, events and deduplication
/// records carry on. A pending one-shot timer or send is a `conflict` without `force`.
#[utoipa::path(put, path = paths::VALUE_STATE, params(MessageIdHeaders, StateRestorationQuery),
    request_body(content_type = "application/octet-stream", description = "The cell's value."),
    responses((status = OK, body = CellVersion)))]
async fn restore_state(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    QueryString(query): QueryString<StateRestorationQuery>,
    headers: HeaderMap,
    request: Request,
) -> ApiResult<Json<CellVersion>> {
    let control = caller.authorize_resource(Scope::Admin, &cell)?;
    let body = LimitedBody::<MAX_VALUE_BYTES>::from_request(request, &caller.state).await?;
    let operation = control
        .backups
        .build_state_restoration(&cell, body.bytes.clone(), &query, caller.deadline)
        .await?;
    administer_cell(caller, cell, &headers, operation).await
}
