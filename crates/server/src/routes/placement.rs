//! `/v1/placement`: the rules that keep cells in a zone or on a node.

use axum::Json;
use cellswarm_api::{RuleChangeQuery, RuleDefinition, RuleList, Scope, paths};
use cellswarm_types::ErrorCode;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiResult, Caller, JsonBody, PathSegment, QueryString};

pub fn create_router() -> ApiRouter {
    ApiRouter::default()
        .routes(routes!(list_placement_rules, replace_placement_rules))
        .routes(routes!(put_placement_rule, remove_placement_rule))
}

/// Lists the placement rules.
#[utoipa::path(get, path = paths::PLACEMENT_RULES, responses((status = OK, body = RuleList)))]
async fn list_placement_rules(caller: Caller) -> ApiResult<Json<RuleList>> {
    let control = caller.authorize(Scope::Read, None)?;
    Ok(Json(control.placement.list_placement_rules(caller.deadline).await?))
}

/// Replaces all placement rules in one step.
#[utoipa::path(put, path = paths::PLACEMENT_RULES, params(RuleChangeQuery), request_body = RuleList,
    responses((status = OK, body = RuleList)))]
async fn replace_placement_rules(
    caller: Caller,
    QueryString(query): QueryString<RuleChangeQuery>,
    JsonBody(list): JsonBody<RuleList>,
) -> ApiResult<Json<RuleList>> {
    let control = caller.authorize(Scope::Admin, None)?;
    control
        .placement
        .edit_placement_rules(query, caller.deadline, |rules| {
            rules.clone_from(&list.rules);
            Ok(())
        })
        .await?;
    Ok(Json(list))
}

/// Adds or replaces a placement rule. Existing cells then move in the background. An overlap with
/// another rule is a `conflict`, and so is, without `force`, a zone that is unknown or cannot survive
/// the loss of a power domain.
#[utoipa::path(put, path = paths::PLACEMENT_RULE, params(RuleChangeQuery), request_body = RuleDefinition,
    responses((status = OK, body = RuleDefinition)))]
async fn put_placement_rule(
    caller: Caller,
    PathSegment(name): PathSegment,
    QueryString(query): QueryString<RuleChangeQuery>,
    JsonBody(rule): JsonBody<RuleDefinition>,
) -> ApiResult<Json<RuleDefinition>> {
    let control = caller.authorize(Scope::Admin, None)?;
    control
        .placement
        .edit_placement_rules(query, caller.deadline, |rules| {
            Ok(rules.insert(name.clone(), rule.clone()))
        })
        .await?;
    Ok(Json(rule))
}

/// Removes a placement rule, and returns it. Its cells then spread over the site.
#[utoipa::path(delete, path = paths::PLACEMENT_RULE, responses((status = OK, body = RuleDefinition)))]
async fn remove_placement_rule(
    caller: Caller,
    PathSegment(name): PathSegment,
) -> ApiResult<Json<RuleDefinition>> {
    let control = caller.authorize(Scope::Admin, None)?;
    let removal = control.placement.edit_placement_rules(
        RuleChangeQuery::default(),
        caller.deadline,
        |rules| {
            rules.remove(&name).ok_or_else(|| {
                ErrorCode::NotFound.with_message(format!(
                    "no placement rule is named \"{name:.80}\"; see `cellswarm placement list`"
                ))
            })
        },
    );
    Ok(Json(removal.await?))
}
