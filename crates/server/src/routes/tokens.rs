//! `/v1/tokens`: creates, lists, revokes, exports and imports tokens.

use std::collections::BTreeSet;

use axum::Json;
use cellswarm_api::{
    CreatedToken, CreatedTokenList, MAX_TOKEN_BATCH_BYTES, RevokedToken, Scope, StoredTokenPage,
    TokenBatch, TokenGrant, TokenList, TokenQuery, paths,
};
use cellswarm_control::Committed;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, AuditNote, Caller, JsonBody, PathSegment, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(revoke_token))
        .routes(routes!(create_tokens))
        .routes(routes!(export_tokens, import_tokens))
}

fn describe_grants<'a>(note: &AuditNote, grants: impl Iterator<Item = &'a TokenGrant>) {
    let (mut names, mut scopes) = (Vec::new(), BTreeSet::new());
    for grant in grants {
        names.push(grant.name.as_str());
        scopes.extend(grant.scopes.iter().map(Scope::to_string));
    }
    let details = format!("count={} scope={}", names.len(), Vec::from_iter(scopes).join(","));
    note.describe_action(&names.join(","), &details);
}

/// Creates a token. The response is the only copy of its secret.
#[utoipa::path(post, path = paths::TOKENS, request_body = TokenGrant,
    responses((status = OK, body = CreatedToken)))]
async fn create_token(
    caller: Caller,
    note: AuditNote,
    JsonBody(grant): JsonBody<TokenGrant>,
) -> ApiResult<Json<CreatedToken>> {
    describe_grants(&note, [&grant].into_iter());
    Ok(Json(
        caller.authorize(Scope::Admin, None)?.tokens.create_token(&grant, caller.deadline).await?,
    ))
}

/// Creates up to 4,000 tokens. The response is the only copy of their secrets.
#[utoipa::path(post, path = paths::TOKEN_BATCH, request_body = TokenBatch,
    responses((status = OK, body = CreatedTokenList)))]
async fn create_tokens(
    caller: Caller,
    note: AuditNote,
    JsonBody(batch): JsonBody<TokenBatch, MAX_TOKEN_BATCH_BYTES>,
) -> ApiResult<Json<CreatedTokenList>> {
    describe_grants(&note, batch.grants.iter());
    let control = caller.authorize(Scope::Admin, None)?;
    let tokens = control.tokens.create_tokens(&batch.grants, caller.deadline).await?;
    Ok(Json(CreatedTokenList { tokens }))
}

/// Returns one page of the tokens, without their secrets.
#[utoipa::path(get, path = paths::TOKENS, params(TokenQuery),
    responses((status = OK, body = TokenList)))]
async fn list_tokens(
    caller: Caller,
    QueryString(query): QueryString<TokenQuery>,
) -> ApiResult<Json<TokenList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.tokens.list_tokens(query.page.unwrap_or(0), caller.deadline).await?))
}

/// Returns one page of the tokens with their hashes, for a backup.
#[utoipa::path(get, path = paths::TOKEN_BACKUP, params(TokenQuery),
    responses((status = OK, body = StoredTokenPage)))]
async fn export_tokens(
    caller: Caller,
    QueryString(query): QueryString<TokenQuery>,
) -> ApiResult<Json<StoredTokenPage>> {
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.tokens.export_tokens(query.page.unwrap_or(0), caller.deadline).await?))
}

/// Adds one exported page of tokens to the existing ones.
#[utoipa::path(post, path = paths::TOKEN_BACKUP, request_body = StoredTokenPage,
    responses((status = OK)))]
async fn import_tokens(
    caller: Caller,
    note: AuditNote,
    JsonBody(page): JsonBody<StoredTokenPage, MAX_TOKEN_BATCH_BYTES>,
) -> ApiResult<Json<()>> {
    describe_grants(&note, page.tokens.iter().map(|token| &token.grant));
    let control = caller.authorize(Scope::Admin, None)?;
    Ok(Json(control.tokens.import_tokens(&page.tokens, caller.deadline).await?))
}

/// Revokes a token and ends its open streams.
#[utoipa::path(delete, path = paths::TOKEN, responses((status = OK, body = RevokedToken)))]
async fn revoke_token(
    caller: Caller,
    note: AuditNote,
    PathSegment(id): PathSegment,
) -> ApiResult<Json<RevokedToken>> {
    let control = caller.authorize(Scope::Admin, None)?;
    let Committed { value: token, unconfirmed_members } =
        control.tokens.revoke_token(&id, caller.deadline).await?;
    note.describe_action("", &token.grant.name);
    Ok(Json(RevokedToken { token, unconfirmed_members }))
}
