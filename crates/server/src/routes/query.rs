//! `/v1/state`: one state key of many cells.

use axum::Json;
use cellswarm_api::{CellStateQuery, QueryPage, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use super::events::authorize_pattern;
use crate::http::{ApiResult, Caller, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(query_cells))
}

/// Returns one page of the cells whose state matches, among those that the token covers.
#[utoipa::path(get, path = paths::STATE, params(CellStateQuery),
    responses((status = OK, body = QueryPage)))]
async fn query_cells(
    caller: Caller,
    QueryString(query): QueryString<CellStateQuery>,
) -> ApiResult<Json<QueryPage>> {
    let pattern = query.parse_pattern()?;
    authorize_pattern(&caller, &pattern).await?;
    let Caller { state, credential, deadline, .. } = &caller;
    Ok(Json(state.control.queries.query_cells(pattern, &query, credential, *deadline).await?))
}
