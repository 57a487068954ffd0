//! `/v1/status`: the health of the whole swarm.

use axum::Json;
use cellswarm_api::{CellCounts, FailureScenario, Scope, SwarmStatus, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(get_status)).routes(routes!(predict_failure))
}

/// Returns the nodes, the availability of cells, the traffic, and problems with their remedies.
#[utoipa::path(get, path = paths::STATUS, responses((status = OK, body = SwarmStatus)))]
async fn get_status(caller: Caller) -> ApiResult<Json<SwarmStatus>> {
    caller.authorize(Scope::Read, None)?;
    let control = &caller.state.control;
    let mut status =
        caller.deadline.run("collecting the status", control.status.get_swarm_status()).await?;
    hide_other_cells(&caller, &mut status.cells);
    status.hottest_cells.retain(|rate| caller.credential.covers_cell_text(&rate.cell));
    status.deadlocked_cells.retain(|cell| caller.credential.covers_cell_text(cell));
    // The finding names routes, which only an administrator may list.
    if caller.authorize(Scope::Admin, None).is_ok() {
        status.findings.splice(0..0, caller.state.mqtt.diagnose_routes());
    }
    Ok(Json(status))
}

/// Counts the cells that the loss of power domains, racks or zones would affect. Changes nothing.
#[utoipa::path(post, path = paths::FAILURE_PREDICTION, request_body = FailureScenario,
    responses((status = OK, body = CellCounts)))]
async fn predict_failure(
    caller: Caller,
    JsonBody(scenario): JsonBody<FailureScenario>,
) -> ApiResult<Json<CellCounts>> {
    caller.authorize(Scope::Read, None)?;
    let control = &caller.state.control;
    let mut cells =
        caller.deadline.run("counting cells", control.status.predict_failure(&scenario)).await??;
    hide_other_cells(&caller, &mut cells);
    Ok(Json(cells))
}

fn hide_other_cells(caller: &Caller, cells: &mut CellCounts) {
    for examples in [&mut cells.at_risk_examples, &mut cells.unavailable_examples] {
        examples.retain(|cell| caller.credential.covers_cell_text(cell));
    }
}
