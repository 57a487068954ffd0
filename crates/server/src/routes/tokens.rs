//! `/v1/tokens`: creates, lists and revokes tokens.

use axum::Json;
use cellswarm_api::{CreatedToken, RevokedToken, Scope, TokenGrant, TokenList, paths};
use cellswarm_control::Committed;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody, PathSegment};

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(create_token, list_tokens)).routes(routes!(revoke_token))
}

/// Creates a token. The response is the only copy of its secret.
#[utoipa::path(post, path = paths::TOKENS, request_body = TokenGrant,
    responses((status = OK, body = CreatedToken)))]
async fn create_token(
    caller: Caller,
    JsonBody(grant): JsonBody<TokenGrant>,
) -> ApiResult<Json<CreatedToken>> {
    Ok(Json(caller.authorize(Scope::Admin, None)?.create_token(&grant, caller.deadline).await?))
}

/// Lists the tokens, without their secrets.
#[utoipa::path(get, path = paths::TOKENS, responses((status = OK, body = TokenList)))]
async fn list_tokens(caller: Caller) -> ApiResult<Json<TokenList>> {
    let tokens = caller.authorize(Scope::Admin, None)?.list_tokens(caller.deadline).await?;
    Ok(Json(TokenList { tokens }))
}

/// Revokes a token and ends its open streams.
#[utoipa::path(delete, path = paths::TOKEN, responses((status = OK, body = RevokedToken)))]
async fn revoke_token(
    caller: Caller,
    PathSegment(id): PathSegment,
) -> ApiResult<Json<RevokedToken>> {
    let control = caller.authorize(Scope::Admin, None)?;
    let Committed { value: token, unconfirmed_members } =
        control.revoke_token(&id, caller.deadline).await?;
    Ok(Json(RevokedToken { token, unconfirmed_members }))
}
