//! Decides which HTTP requests are operators' actions, and names them for the audit log.
//!
//! # Invariant
//!
//! Every `PUT`, `DELETE` and `POST` other than a call is an action unless [`EXEMPT_ROUTES`] lists it,
//! so a new route is audited before it has a name here.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method};
use cellswarm_api::{Scope, headers, paths};
use cellswarm_control::{Action, Control, Credential, Deadline};
use percent_encoding::percent_decode_str;

use super::extractors::{ACCESS_TOKEN_PREFIX, RequestOwner};
use super::{ApiError, ApiResult, parse_header};

/// These change nothing, or are the steps of a backup or a restore for one cell.
const EXEMPT_ROUTES: [&str; 7] = [
    paths::TYPE_DRY_RUN,
    paths::SINK_CHECK,
    paths::STOP_CHECK,
    paths::FAILURE_PREDICTION,
    paths::VALUE,
    paths::VALUE_SNAPSHOT,
    paths::VALUE_SUSPENSION,
];

/// A `PUT` to these changes nothing with `dry_run=true`. Every other request ignores that option.
const DRY_RUN_ROUTES: [&str; 2] = [paths::PLACEMENT_RULES, paths::PLACEMENT_RULE];

/// A path, the name of its `PUT` or `POST`, and the name of its `DELETE`.
const ACTION_NAMES: &[(&str, &str, &str)] = &[
    (paths::CELL, "", "cell delete"),
    (paths::CELL_TIMER, "", "timer cancel"),
    (paths::CELL_TIMER_RETRY, "timer retry", ""),
    (paths::CELL_SENDER, "", "client reset-sequence"),
    (paths::VALUE_STATE, "restore cell", ""),
    (paths::CLIENT, "", "client delete"),
    (paths::TYPE, "deploy", "deployment remove"),
    (paths::TYPE_STAGED, "deployment stage", ""),
    (paths::TYPES, "deploy", ""),
    (paths::TYPE_ROLLBACK, "deployment rollback", ""),
    (paths::TYPE_CANARY, "deploy canary", "deployment rollback"),
    (paths::TYPE_PROMOTION, "deployment promote", ""),
    (paths::TIME, "time set", ""),
    (paths::TIME_ZONE, "time zone", ""),
    (paths::TIME_SOURCES, "time sources", ""),
    (paths::MEMBER, "", "member remove"),
    (paths::REMOVED_MEMBERS, "member remove", ""),
    (paths::MEMBER_MODE, "member mode", ""),
    (paths::UPGRADE_START, "upgrade start", ""),
    (paths::UPGRADE_FINALIZATION, "upgrade finalize", ""),
    (paths::RECOVERY, "recover", ""),
    (paths::BACKUPS, "backup", ""),
    (paths::RESTORE, "restore start", "restore finish"),
    (paths::RESTORE_OUTCOME, "restore outcome", "restore outcome discard"),
    (paths::MODULE, "restore type", ""),
    (paths::SINK, "sink add", "sink remove"),
    (paths::TOKENS, "token create", ""),
    (paths::TOKEN_BATCH, "token create", ""),
    (paths::TOKEN_BACKUP, "token create", ""),
    (paths::TOKEN, "", "token revoke"),
    (paths::ADDRESS_RANGE, "address add", "address remove"),
    (paths::PLACEMENT_RULES, "placement replace", ""),
    (paths::PLACEMENT_RULE, "placement add", "placement remove"),
    (paths::ROUTES, "route replace", ""),
    (paths::ROUTE, "route add", "route remove"),
    (paths::KEY, "key rotate", ""),
];

fn matches_path(template: &str, path: &str) -> bool {
    let mut segments = path.split('/');
    let matches_next = |expected: &str| {
        segments.next().is_some_and(|segment| segment == expected || expected.starts_with('{'))
    };
    template.split('/').all(matches_next) && segments.next().is_none()
}

/// Returns the name of the action, and the percent-encoded parameters of its path.
fn find_action<'a>(method: &'a Method, path: &'a str) -> Option<(&'a str, Vec<&'a str>)> {
    if method.is_safe()
        || (method == Method::POST && matches_path(paths::CELL_METHOD, path))
        || EXEMPT_ROUTES.iter().any(|template| matches_path(template, path))
    {
        return None;
    }
    let Some(&(template, write_name, delete_name)) =
        ACTION_NAMES.iter().find(|(template, ..)| matches_path(template, path))
    else {
        return Some((method.as_str(), vec![path]));
    };
    let name = if method == Method::DELETE { delete_name } else { write_name };
    let segments = template.split('/').zip(path.split('/'));
    let parameters = segments.filter(|(name, _)| name.starts_with('{')).map(|(_, value)| value);
    Some((if name.is_empty() { method.as_str() } else { name }, parameters.collect()))
}

/// Stores the entry of an administrative request, and returns when its handler may run. Other tokens
/// than those of administrators and deployers can only be refused, and have no entries.
pub(super) async fn record_request(
    control: &Arc<Control>,
    credential: &Credential,
    parts: &Parts,
    deadline: Deadline,
) {
    if !credential.has_scope(Scope::Deploy) {
        return;
    }
    let Some((name, mut parameters)) = find_action(&parts.method, parts.uri.path()) else { return };
    let options = parts.uri.query().unwrap_or_default().split('&');
    if parts.method == Method::PUT
        && DRY_RUN_ROUTES.iter().any(|template| matches_path(template, parts.uri.path()))
        && options.clone().any(|pair| pair == "dry_run=true")
    {
        return;
    }
    let options = options.filter(|pair| {
        !(pair.is_empty() || pair.starts_with(ACCESS_TOKEN_PREFIX) || pair.ends_with("=false"))
    });
    let is_per_cell = parameters.len() >= 2;
    let details = Vec::from_iter(parameters.drain(parameters.len().min(2)..).chain(options));
    let decode_text = |text: String| percent_decode_str(&text).decode_utf8_lossy().into_owned();
    let (target, details) = (&decode_text(parameters.join("/")), &decode_text(details.join(" ")));
    let action = Action { interface: "http", name, target, details, is_per_cell, cause_id: None };
    let action = Box::pin(control.audit.record_action(credential, action, deadline)).await;
    *RequestOwner::from_extensions(&parts.extensions).lock_action() = Some(action.into());
}

/// True if the calls of a request with `headers` belong in the audit log.
pub fn is_call_audited(credential: &Credential, headers: &HeaderMap) -> ApiResult<bool> {
    Ok(parse_header(headers, headers::AUDIT)?.unwrap_or(false) || credential.is_audited())
}

/// Lets a handler add to its request's audit entry what the path lacks. Never pass it a secret.
pub struct AuditNote(RequestOwner);

impl AuditNote {
    pub fn describe_action(&self, target: &str, details: &str) {
        if let Some(action) = &mut *self.0.lock_action() {
            action.describe_action(target, details);
        }
    }
}

impl<S: Sync> FromRequestParts<S> for AuditNote {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        Ok(Self(RequestOwner::from_extensions(&parts.extensions).clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_actions_and_exempts_calls_and_reads() {
        let timer = find_action(&Method::POST, "/v1/cells/pump/a/timers/stop/retry");
        assert_eq!(timer, Some(("timer retry", vec!["pump", "a", "stop"])));
        assert_eq!(find_action(&Method::PUT, "/v1/new/x"), Some(("PUT", vec!["/v1/new/x"])));
        assert_eq!(find_action(&Method::POST, "/v1/cells/pump/a/dose"), None);
        assert_eq!(find_action(&Method::GET, "/v1/tokens"), None);
        assert_eq!(find_action(&Method::PUT, "/v1/values/pump/a"), None);
    }
}
