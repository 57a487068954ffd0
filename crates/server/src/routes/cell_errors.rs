//! `/v1/errors`: the cells whose calls, timers or sends have failed.

use axum::Json;
use cellswarm_api::{FailingCellList, FailingCellQuery, Scope, paths};
use cellswarm_control::Resource;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(list_failing_cells))
}

/// Returns one page of the cells that have errors, among those that the token covers.
#[utoipa::path(get, path = paths::ERRORS, params(FailingCellQuery),
    responses((status = OK, body = FailingCellList)))]
async fn list_failing_cells(
    caller: Caller,
    QueryString(query): QueryString<FailingCellQuery>,
) -> ApiResult<Json<FailingCellList>> {
    let resource = query.type_name.as_deref().map_or(Resource::Swarm, Resource::AnyCellOf);
    let control = caller.authorize_resource(Scope::Read, resource)?;
    if let Some(type_name) = &query.type_name {
        control.catalog.require_type(type_name, caller.deadline).await?;
    }
    Ok(Json(control.queries.list_failing_cells(query, &caller.credential, caller.deadline).await?))
}
