//! `/v1/cells/{type}/{name}/history`: the series that a cell has recorded.

use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use cellswarm_api::{History, HistoryQuery, Scope, SeriesList, paths};
use cellswarm_calendar::{parse_duration_ms, parse_past_time};
use cellswarm_types::history::{HistoryRange, HistorySamples};
use cellswarm_types::{CellName, Operation, Response, validate_identifier};
use serde::Deserialize;
use utoipa_axum::routes;

use super::ApiRouter;
use super::cells::require_existing_cell;
use crate::http::{ApiError, ApiResult, Caller, CellPath, QueryString};

#[derive(Deserialize)]
struct SeriesPath {
    series: String,
}

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(list_series)).routes(routes!(read_history))
}

async fn read_cell(caller: &Caller, cell: CellName, operation: Operation) -> ApiResult<Response> {
    let control = caller.authorize_cell(Scope::Read, &cell).await?;
    let response = control.swarm.submit_operation(cell.clone(), operation, caller.deadline).await?;
    require_existing_cell(&cell, response.version)?;
    Ok(response)
}

/// Returns the names of a cell's series.
#[utoipa::path(get, path = paths::CELL_HISTORY, responses((status = OK, body = SeriesList)))]
async fn list_series(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
) -> ApiResult<Json<SeriesList>> {
    let response = read_cell(&caller, cell, Operation::ListSeries).await?;
    Ok(Json(SeriesList { series: response.decode_body()? }))
}

/// Returns the minimum, mean and maximum of a series in each interval of a range of time.
#[utoipa::path(get, path = paths::CELL_SERIES, params(HistoryQuery),
    responses((status = OK, body = History)))]
async fn read_history(
    caller: Caller,
    CellPath { cell, .. }: CellPath,
    path: Result<Path<SeriesPath>, PathRejection>,
    QueryString(query): QueryString<HistoryQuery>,
) -> ApiResult<Json<History>> {
    let Path(SeriesPath { series }) =
        path.map_err(|rejection| ApiError::new_invalid(rejection.body_text()))?;
    validate_identifier("series name", &series)?;
    let now = caller.state.control.node().read_clock().calendar.unix_ms;
    let parse_time =
        |text: Option<String>| text.map(|text| parse_past_time(&text, now)).transpose();
    let (since, until) = (parse_time(query.since)?.unwrap_or(0), parse_time(query.until)?);
    if until.is_some_and(|until| until < since) {
        return Err(ApiError::new_invalid("until must not be earlier than since"));
    }
    let min_interval_ms = query.interval.as_deref().map_or(Ok(0), parse_duration_ms)?;
    let range = Box::new(HistoryRange { series, since, until, min_interval_ms });
    let response = read_cell(&caller, cell, Operation::ReadHistory(range)).await?;
    Ok(Json(response.decode_body::<HistorySamples>()?.into()))
}
