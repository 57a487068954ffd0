//! The path templates of the API.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// `GET` with [`crate::CellListQuery`] returns [`crate::CellList`].
pub const CELLS: &str = "/v1/cells";
/// `GET` returns [`crate::CellInfo`]. `DELETE` with [`crate::ForceQuery`] clears the cell and
/// returns [`crate::CellVersion`].
pub const CELL: &str = "/v1/cells/{type}/{name}";
/// `GET` returns [`crate::CellTarget`].
pub const CELL_TARGET: &str = "/v1/targets/{type}/{name}";
/// `POST` sends a message.
pub const CELL_METHOD: &str = "/v1/cells/{type}/{name}/{method}";
/// `GET` returns [`crate::CellVersion`].
pub const CELL_VERSION: &str = "/v1/cells/{type}/{name}/version";
/// `GET` with [`crate::StateQuery`] returns [`crate::StateList`].
pub const CELL_STATE: &str = "/v1/cells/{type}/{name}/state";
/// `GET` returns [`crate::SeriesList`].
pub const CELL_HISTORY: &str = "/v1/cells/{type}/{name}/history";
/// `GET` with [`crate::HistoryQuery`] returns [`crate::History`].
pub const CELL_SERIES: &str = "/v1/cells/{type}/{name}/history/{series}";
/// `GET` returns the cell's events as server-sent events.
pub const CELL_EVENTS: &str = "/v1/cells/{type}/{name}/events";
/// `GET` returns the cell's log lines as server-sent events.
pub const CELL_LOGS: &str = "/v1/cells/{type}/{name}/logs";
/// `GET` with [`crate::EventQuery`] returns the events of many cells as server-sent events.
pub const EVENTS: &str = "/v1/events";
/// `GET` with [`crate::EventQuery`] returns the log lines of many cells as server-sent events.
pub const LOGS: &str = "/v1/logs";
/// `DELETE` cancels the timer and returns [`crate::CellVersion`].
pub const CELL_TIMER: &str = "/v1/cells/{type}/{name}/timers/{timer}";
/// `POST` makes a failed timer due and returns [`crate::CellVersion`].
pub const CELL_TIMER_RETRY: &str = "/v1/cells/{type}/{name}/timers/{timer}/retry";
/// `DELETE` discards the sender's sequences and returns [`crate::SenderReset`].
pub const CELL_SENDER: &str = "/v1/cells/{type}/{name}/senders/{sender}";
/// `GET` with [`crate::FailingCellQuery`] returns [`crate::FailingCellList`].
pub const ERRORS: &str = "/v1/errors";
/// `GET` with [`crate::CellStateQuery`] returns [`crate::QueryPage`].
pub const STATE: &str = "/v1/state";
/// `GET` returns [`crate::TypeList`].
/// `PUT` with [`crate::StagedDeploymentList`] returns a list of [`crate::DeploymentInfo`].
pub const TYPES: &str = "/v1/types";
/// `PUT` deploys the body and returns [`crate::DeploymentInfo`].
/// `DELETE` removes the type and returns [`crate::RemovedType`].
pub const TYPE: &str = "/v1/types/{type}";
/// `GET` returns [`crate::DeploymentList`].
pub const TYPE_DEPLOYMENTS: &str = "/v1/types/{type}/deployments";
/// `PUT` and `DELETE` make only the checks of [`TYPE`]. `PUT` returns a list of [`crate::MethodInfo`].
pub const TYPE_DRY_RUN: &str = "/v1/types/{type}/dry-run";
/// `PUT` stores a module for a `PUT` to [`TYPES`], and returns [`crate::DeploymentInfo`].
pub const TYPE_STAGED: &str = "/v1/types/{type}/staged";
/// `POST` with [`crate::RollbackRequest`] returns [`crate::DeploymentInfo`].
pub const TYPE_ROLLBACK: &str = "/v1/types/{type}/rollback";
/// `PUT` deploys a module to the cells of a [`crate::CanaryQuery`], and `DELETE` rolls it back.
pub const TYPE_CANARY: &str = "/v1/types/{type}/canary";
/// `POST` takes a [`crate::PromotionRequest`].
pub const TYPE_PROMOTION: &str = "/v1/types/{type}/promote";
/// `GET` returns a [`crate::TypeStatus`].
pub const TYPE_STATUS: &str = "/v1/types/{type}/status";
/// `GET` returns [`crate::SwarmStatus`].
pub const STATUS: &str = "/v1/status";
/// `POST` with [`crate::FailureScenario`] returns [`crate::CellCounts`].
pub const FAILURE_PREDICTION: &str = "/v1/status/prediction";
/// `GET` returns [`crate::TimeStatus`], as does `PUT` with [`crate::TimeSetting`].
pub const TIME: &str = "/v1/time";
/// `PUT` with [`crate::TimeZoneSetting`] returns [`crate::TimeStatus`].
pub const TIME_ZONE: &str = "/v1/time/zone";
/// `PUT` with [`crate::TimeSourceSetting`] returns [`crate::TimeStatus`].
pub const TIME_SOURCES: &str = "/v1/time/sources";
/// `GET` returns [`crate::MemberList`].
pub const MEMBERS: &str = "/v1/members";
/// `GET` returns [`crate::MemberActivity`]. `DELETE` removes the member.
pub const MEMBER: &str = "/v1/members/{name}";
/// `PUT` with [`crate::MemberSelection`] removes those members and returns their names.
pub const REMOVED_MEMBERS: &str = "/v1/removed-members";
/// `GET` returns [`crate::UpgradeStatus`].
pub const UPGRADE: &str = "/v1/upgrade";
/// `PUT` permits a waiting node to convert its disk.
pub const UPGRADE_START: &str = "/v1/upgrade/start";
/// `PUT` raises the cluster version and returns [`crate::UpgradeStatus`].
pub const UPGRADE_FINALIZATION: &str = "/v1/upgrade/finalize";
/// `POST` with [`crate::StopCheckRequest`] returns [`crate::StopCheck`].
pub const STOP_CHECK: &str = "/v1/stop-check";
/// `POST` with [`crate::RecoveryRequest`] returns [`crate::RecoveryPage`].
pub const RECOVERY: &str = "/v1/recovery";
/// `POST` returns [`crate::StartedBackup`].
pub const BACKUPS: &str = "/v1/backups";
/// `PUT` with [`crate::RestoreState`] starts a restore and returns the same. `DELETE` finishes it.
pub const RESTORE: &str = "/v1/restore";
/// `PUT` with [`crate::RestoreState`] ends the imports. `DELETE` discards their reported outcome.
pub const RESTORE_OUTCOME: &str = "/v1/restore/outcome";
/// `GET` returns a type's module. `PUT` with [`crate::RestoreQuery`] restores it.
pub const MODULE: &str = "/v1/modules/{type}";
/// `GET` returns a cell's version and value. `PUT` with [`crate::RestoreQuery`] restores the value.
pub const VALUE: &str = "/v1/values/{type}/{name}";
/// `DELETE` resumes the timers and sends of a restored cell.
pub const VALUE_SNAPSHOT: &str = "/v1/values/{type}/{name}/snapshot";
pub const SINKS: &str = "/v1/sinks";
pub const SINK: &str = "/v1/sinks/{name}";
pub const SINK_CHECK: &str = "/v1/sinks/{name}/check";
pub const VALUE_STATE: &str = "/v1/values/{type}/{name}/state";
pub const VALUE_SUSPENSION: &str = "/v1/values/{type}/{name}/suspension";
/// `PUT` with [`crate::ModeSetting`] returns the same.
pub const MEMBER_MODE: &str = "/v1/members/{name}/mode";
/// `POST` with [`crate::InitRequest`] returns [`crate::InitResponse`]. Its bearer token is derived
/// from the swarm key.
pub const INIT: &str = "/v1/init";
/// `GET` with [`crate::TokenQuery`] returns [`crate::TokenList`]. `POST` with
/// [`crate::TokenGrant`] returns [`crate::CreatedToken`].
pub const TOKENS: &str = "/v1/tokens";
/// `DELETE` revokes the token and returns [`crate::RevokedToken`].
pub const TOKEN: &str = "/v1/tokens/{id}";
/// `POST` with [`crate::TokenBatch`] returns [`crate::CreatedTokenList`].
pub const TOKEN_BATCH: &str = "/v1/token-batch";
/// `GET` with [`crate::TokenQuery`] returns [`crate::StoredTokenPage`]. `POST` imports such a page.
pub const TOKEN_BACKUP: &str = "/v1/token-backup";
/// `GET` returns [`crate::AddressList`].
pub const ADDRESSES: &str = "/v1/addresses";
/// `PUT` adds and `DELETE` removes the floating addresses `FIRST-LAST`. Both return
/// [`crate::AddressPool`].
pub const ADDRESS_RANGE: &str = "/v1/addresses/{range}";
/// `GET` returns [`crate::RuleList`]. `PUT` with the same replaces all placement rules.
pub const PLACEMENT_RULES: &str = "/v1/placement";
/// `PUT` with [`crate::RuleDefinition`] returns the same. `DELETE` returns the removed rule.
pub const PLACEMENT_RULE: &str = "/v1/placement/{name}";
/// `GET` returns [`crate::RouteList`]. `PUT` with the same replaces all routes.
pub const ROUTES: &str = "/v1/routes";
/// `PUT` with [`crate::Route`] returns the same. `DELETE` returns the removed route.
pub const ROUTE: &str = "/v1/routes/{name}";
/// `GET` with [`crate::AuditQuery`] returns [`crate::AuditList`].
pub const AUDIT: &str = "/v1/audit";
/// `GET` with [`crate::ClientQuery`] returns [`crate::ClientList`].
pub const CLIENTS: &str = "/v1/clients";
/// `DELETE` with [`crate::ForceQuery`] returns the deleted [`crate::ClientInfo`].
pub const CLIENT: &str = "/v1/clients/{id}";
/// `GET` returns [`crate::DropList`].
pub const MQTT_DROPS: &str = "/v1/mqtt/drops";
/// `PUT` with [`crate::KeyRotationRequest`] returns [`crate::KeyRotationStatus`].
pub const KEY: &str = "/v1/key";
/// `GET` with `Upgrade:` [`crate::frame::UPGRADE_PROTOCOL`] switches to the binary protocol.
pub const PIPELINE: &str = "/v1/pipeline";
/// `GET` with a WebSocket handshake switches to MQTT.
pub const MQTT_WEBSOCKET: &str = "/mqtt";
pub const HEALTH: &str = "/healthz";
pub const READINESS: &str = "/readyz";
pub const METRICS: &str = "/metrics";
pub const OPENAPI: &str = "/openapi.json";

/// Everything except the unreserved characters of RFC 3986.
const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Replaces the placeholders of `template`, in order, with the percent-encoded `arguments`.
///
/// # Panics
///
/// If `template` has more placeholders than there are `arguments`.
pub fn format_path(template: &str, arguments: &[&str]) -> String {
    let mut arguments = arguments.iter();
    let mut path = String::with_capacity(2 * template.len());
    for segment in template.split('/').skip(1) {
        path.push('/');
        if segment.starts_with('{') {
            let argument = arguments.next().expect("each placeholder has an argument");
            path.extend(utf8_percent_encode(argument, ESCAPED_CHARACTERS));
        } else {
            path.push_str(segment);
        }
    }
    path
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_reserved_characters_in_arguments() {
        let path = format_path(CELL_METHOD, &["kv", "bed 1?#%é", "add"]);
        assert_eq!(path, "/v1/cells/kv/bed%201%3F%23%25%C3%A9/add");
    }
}
