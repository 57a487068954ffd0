//! `/v1/types`: deploys, lists, promotes and rolls back cell types.

use axum::Json;
use axum::extract::{FromRequest, Request};
use cellswarm_api::{
    CanaryQuery, DeploymentInfo, DeploymentList, DryRunQuery, ForceQuery, MethodInfo,
    PromotionRequest, RemovedType, RollbackRequest, Scope, StagedDeploymentList, TypeList,
    TypeStatus, paths,
};
use cellswarm_control::estimate_deployment_bytes;
use cellswarm_engine::MAX_MODULE_BYTES;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, AuditNote, Caller, JsonBody, LimitedBody, PathSegment, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_types, deploy_staged_modules))
        .routes(routes!(stage_module))
        .routes(routes!(deploy_type, remove_type))
        .routes(routes!(check_deployment, check_type_removal))
        .routes(routes!(list_deployments))
        .routes(routes!(roll_back_type))
        .routes(routes!(deploy_canary, roll_back_canary))
        .routes(routes!(promote_canary))
        .routes(routes!(read_type_status))
}

/// Returns the current deployment and the canary of each type that the token covers.
#[utoipa::path(get, path = paths::TYPES, responses((status = OK, body = TypeList)))]
async fn list_types(caller: Caller) -> ApiResult<Json<TypeList>> {
    let catalog =
        caller.authorize(Scope::Read, None)?.catalog.refresh_catalog(caller.deadline).await?;
    let is_visible = |current: &&DeploymentInfo| caller.credential.covers_type(&current.type_name);
    let [types, canaries] = [&catalog.types, &catalog.canaries]
        .map(|deployments| deployments.values().filter(is_visible).cloned().collect());
    Ok(Json(TypeList { types, canaries }))
}

/// Deploys or upgrades a type. Deploying its current module again changes nothing.
/// It ends a canary. Removing a method or lowering `stateVersion` is a `conflict` without `force`.
#[utoipa::path(put, path = paths::TYPE, params(ForceQuery),
    request_body(content_type = "application/octet-stream", description = "The module."),
    responses((status = OK, body = DeploymentInfo)))]
async fn deploy_type(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    request: Request,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    let body = LimitedBody::<MAX_MODULE_BYTES>::from_request(request, &caller.state).await?;
    Ok(Json(
        control
            .deployments
            .deploy_module(&type_name, body.bytes, None, force, caller.deadline)
            .await?,
    ))
}

/// Stores a module for `PUT /v1/types`, for at least an hour. No cell runs it yet, and its number is 0.
#[utoipa::path(put, path = paths::TYPE_STAGED,
    request_body(content_type = "application/octet-stream", description = "The module."),
    responses((status = OK, body = DeploymentInfo)))]
async fn stage_module(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    request: Request,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    let body = LimitedBody::<MAX_MODULE_BYTES>::from_request(request, &caller.state).await?;
    Ok(Json(control.deployments.stage_module(&type_name, body.bytes, caller.deadline).await?))
}

/// Deploys staged modules in one step: all of them, or none. Other types stay as they are.
#[utoipa::path(put, path = paths::TYPES, params(ForceQuery), request_body = StagedDeploymentList,
    responses((status = OK, body = Vec<DeploymentInfo>)))]
async fn deploy_staged_modules(
    caller: Caller,
    audit_note: AuditNote,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    JsonBody(StagedDeploymentList { deployments }): JsonBody<StagedDeploymentList>,
) -> ApiResult<Json<Vec<DeploymentInfo>>> {
    let type_names = Vec::from_iter(deployments.iter().map(|request| request.type_name.as_str()));
    audit_note.describe_action(&type_names.join(" "), "");
    let control = caller.authorize(Scope::Deploy, None)?;
    for type_name in type_names {
        caller.authorize(Scope::Deploy, Some(type_name))?;
    }
    Ok(Json(control.deployments.deploy_staged_modules(&deployments, force, caller.deadline).await?))
}

/// Removes a type. It is a `conflict` while the type has cells or routes, and may be repeated.
#[utoipa::path(delete, path = paths::TYPE, responses((status = OK, body = RemovedType)))]
async fn remove_type(
    caller: Caller,
    PathSegment(type_name): PathSegment,
) -> ApiResult<Json<RemovedType>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    Ok(Json(control.deployments.remove_type(&type_name, caller.deadline).await?))
}

/// Fails as deploying the module would, or returns its methods. Changes nothing.
#[utoipa::path(put, path = paths::TYPE_DRY_RUN, params(DryRunQuery),
    request_body(content_type = "application/octet-stream", description = "The module."),
    responses((status = OK, body = Vec<MethodInfo>)))]
async fn check_deployment(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(DryRunQuery { force, reserved_bytes }): QueryString<DryRunQuery>,
    request: Request,
) -> ApiResult<Json<Vec<MethodInfo>>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    let body = LimitedBody::<MAX_MODULE_BYTES>::from_request(request, &caller.state).await?;
    let methods = control
        .deployments
        .check_deployment(&type_name, body.bytes, force, caller.deadline)
        .await?
        .methods;
    control.catalog.refresh_catalog(caller.deadline).await?.entries.require_changeable_types()?;
    let added_bytes = estimate_deployment_bytes(&methods) + reserved_bytes as usize;
    control.deployments.require_catalog_space(added_bytes, caller.deadline).await?;
    Ok(Json(methods))
}

/// Fails as removing the type would. Changes nothing.
#[utoipa::path(delete, path = paths::TYPE_DRY_RUN, responses((status = OK)))]
async fn check_type_removal(
    caller: Caller,
    PathSegment(type_name): PathSegment,
) -> ApiResult<Json<()>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    Ok(Json(control.deployments.check_type_removal(&type_name, caller.deadline).await?))
}

/// Returns the retained deployments of a type.
#[utoipa::path(get, path = paths::TYPE_DEPLOYMENTS,
    responses((status = OK, body = DeploymentList)))]
async fn list_deployments(
    caller: Caller,
    PathSegment(type_name): PathSegment,
) -> ApiResult<Json<DeploymentList>> {
    let control = caller.authorize(Scope::Read, Some(&type_name))?;
    Ok(Json(DeploymentList {
        deployments: control.deployments.list_deployments(&type_name, caller.deadline).await?,
    }))
}

/// Deploys the module of an earlier deployment under a new number.
#[utoipa::path(post, path = paths::TYPE_ROLLBACK, params(ForceQuery),
    request_body = RollbackRequest,
    responses((status = OK, body = DeploymentInfo)))]
async fn roll_back_type(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    JsonBody(request): JsonBody<RollbackRequest>,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    Ok(Json(
        control
            .deployments
            .roll_back_type(&type_name, request.deployment, force, caller.deadline)
            .await?,
    ))
}

/// Deploys a module to some cells of a type, and to those of its present canary.
#[utoipa::path(put, path = paths::TYPE_CANARY, params(CanaryQuery),
    request_body(content_type = "application/octet-stream", description = "The module."),
    responses((status = OK, body = DeploymentInfo)))]
async fn deploy_canary(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(pairs): QueryString<Vec<(String, String)>>,
    request: Request,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    let body = LimitedBody::<MAX_MODULE_BYTES>::from_request(request, &caller.state).await?;
    let query = CanaryQuery::from_pairs(pairs)?;
    let canary = Some(query.parse_selector()?);
    Ok(Json(
        control
            .deployments
            .deploy_module(&type_name, body.bytes, canary, query.force, caller.deadline)
            .await?,
    ))
}

/// Rolls back the canary of a type, if it has one, and returns the deployment of all its cells.
#[utoipa::path(delete, path = paths::TYPE_CANARY, params(ForceQuery),
    responses((status = OK, body = DeploymentInfo)))]
async fn roll_back_canary(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    Ok(Json(control.deployments.roll_back_canary(&type_name, force, caller.deadline).await?))
}

/// Makes the canary of a type the deployment of all its cells.
#[utoipa::path(post, path = paths::TYPE_PROMOTION, params(ForceQuery),
    request_body = PromotionRequest,
    responses((status = OK, body = DeploymentInfo)))]
async fn promote_canary(
    caller: Caller,
    PathSegment(type_name): PathSegment,
    QueryString(ForceQuery { force }): QueryString<ForceQuery>,
    JsonBody(request): JsonBody<PromotionRequest>,
) -> ApiResult<Json<DeploymentInfo>> {
    let control = caller.authorize(Scope::Deploy, Some(&type_name))?;
    Ok(Json(
        control
            .deployments
            .promote_canary(&type_name, request.deployment, force, caller.deadline)
            .await?,
    ))
}

/// Returns the current deployment of a type and its canary, with their runs and failures.
#[utoipa::path(get, path = paths::TYPE_STATUS, responses((status = OK, body = TypeStatus)))]
async fn read_type_status(
    caller: Caller,
    PathSegment(type_name): PathSegment,
) -> ApiResult<Json<TypeStatus>> {
    let control = caller.authorize(Scope::Read, Some(&type_name))?;
    Ok(Json(control.deployments.read_type_status(&type_name, caller.deadline).await?))
}
