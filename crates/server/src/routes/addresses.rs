//! `/v1/addresses`: adds, lists and removes floating addresses.

use axum::Json;
use cellswarm_api::{AddressList, AddressPool, AddressQuery, Scope, paths};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, PathSegment, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_addresses))
        .routes(routes!(add_addresses, remove_addresses))
}

/// Lists the floating addresses, with the node that holds each and its number of connections.
#[utoipa::path(get, path = paths::ADDRESSES, responses((status = OK, body = AddressList)))]
async fn list_addresses(caller: Caller) -> ApiResult<Json<AddressList>> {
    caller.authorize(Scope::Read, None)?;
    let control = &caller.state.control;
    let status =
        caller.deadline.run("collecting the status", control.status.get_swarm_status()).await?;
    Ok(Json(AddressList {
        addresses: control.addresses.describe_floating_addresses(&status.nodes),
    }))
}

/// Adds the unused IPv4 addresses `FIRST-LAST` to the pool of floating addresses.
#[utoipa::path(put, path = paths::ADDRESS_RANGE, params(AddressQuery),
    responses((status = OK, body = AddressPool)))]
async fn add_addresses(
    caller: Caller,
    PathSegment(range): PathSegment,
    QueryString(AddressQuery { zone }): QueryString<AddressQuery>,
) -> ApiResult<Json<AddressPool>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(
        control
            .addresses
            .add_floating_addresses(range.parse()?, zone.as_deref(), caller.deadline)
            .await?,
    ))
}

/// Removes the floating addresses `FIRST-LAST`, and resets their connections.
#[utoipa::path(delete, path = paths::ADDRESS_RANGE, responses((status = OK, body = AddressPool)))]
async fn remove_addresses(
    caller: Caller,
    PathSegment(range): PathSegment,
) -> ApiResult<Json<AddressPool>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.addresses.remove_floating_addresses(range.parse()?, caller.deadline).await?))
}
