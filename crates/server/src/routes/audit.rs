//! `/v1/audit`: the log of operators' actions.

use axum::Json;
use cellswarm_api::{AuditList, AuditQuery, Scope, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(list_audit_entries))
}

/// Returns one page of the audit log, the newest entry first.
#[utoipa::path(get, path = paths::AUDIT, params(AuditQuery), responses((status = OK, body = AuditList)))]
async fn list_audit_entries(
    caller: Caller,
    QueryString(query): QueryString<AuditQuery>,
) -> ApiResult<Json<AuditList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.audit.list_audit_entries(&query, caller.deadline).await?))
}
