//! `/v1/upgrade`: the members' releases and the cluster version.

use axum::Json;
use cellswarm_api::{Scope, UpgradeStatus, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(get_upgrade_status))
        .routes(routes!(start_upgrade))
        .routes(routes!(finalize_upgrade))
}

/// Returns the cluster version and each member's release.
#[utoipa::path(get, path = paths::UPGRADE, responses((status = OK, body = UpgradeStatus)))]
async fn get_upgrade_status(caller: Caller) -> ApiResult<Json<UpgradeStatus>> {
    Ok(Json(caller.authorize(Scope::Read, None)?.upgrade.get_upgrade_status().await?))
}

/// Permits a waiting node to convert its disk of 0.5.0 or earlier. Any other node does nothing.
#[utoipa::path(put, path = paths::UPGRADE_START, responses((status = OK)))]
async fn start_upgrade(caller: Caller) -> ApiResult<Json<()>> {
    caller.authorize(Scope::Admin, None)?;
    Ok(Json(()))
}

/// Raises the cluster version to that of the members' release. It can be repeated.
#[utoipa::path(put, path = paths::UPGRADE_FINALIZATION,
    responses((status = OK, body = UpgradeStatus)))]
async fn finalize_upgrade(caller: Caller) -> ApiResult<Json<UpgradeStatus>> {
    Ok(Json(caller.authorize(Scope::Admin, None)?.upgrade.finalize_upgrade(caller.deadline).await?))
}
