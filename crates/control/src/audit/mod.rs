//! The audit log: records operators' actions in a few system cells, and reads them back.
//!
//! # Invariant
//!
//! An action starts only once its entry is committed, or is on disk here and at a peer until it is. If both
//! take too long the action starts anyway, because an operator must be able to act during an outage.
//! No entry has a request's body.

mod reader;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::AuditEntry;
use cellswarm_types::audit::{AUDIT_CELL_KIND, AuditKey};
use cellswarm_types::{CauseId, CellName, CellResult, ErrorCode, Operation, Request};

use crate::tokens::TOKEN_SECRET_PREFIX;
use crate::{Authorizer, Credential, Deadline, Swarm};

const MAX_TEXT_BYTES: usize = 256;
/// An action waits for its entry at most this long, and at most a third of its own timeout.
const MAX_WAIT: Duration = Duration::from_millis(1500);
const CALL_ACTION: &str = "call";
const OK_OUTCOME: &str = "ok";
const DUPLICATE_OUTCOME: &str = "duplicate";

/// What an operator is about to do.
pub struct Action<'a> {
    pub interface: &'static str,
    pub name: &'a str,
    pub target: &'a str,
    pub details: &'a str,
    /// True for an action on one cell, of which a script can make thousands.
    pub is_per_cell: bool,
    pub cause_id: Option<String>,
}

/// The entry of a running action. If it is dropped, the outcome stays unknown.
pub struct RunningAction {
    log: Arc<AuditLog>,
    key: AuditKey,
    entry: AuditEntry,
}

fn get_audit_cell(index: usize) -> CellName {
    CellName::new_system(AUDIT_CELL_KIND, &index.to_string())
}

fn parse_cause_id(entry: &AuditEntry) -> Option<CauseId> {
    entry.cause_id.as_ref()?.parse().ok()
}

/// True if the action of `entry` can be the cause `id`. Only a reply tells its sender's resets.
fn may_have_cause(entry: &AuditEntry, id: CauseId) -> bool {
    let has_reply = matches!(entry.outcome.as_deref(), Some(OK_OUTCOME | DUPLICATE_OUTCOME));
    parse_cause_id(entry).is_some_and(|own| if has_reply { own == id } else { own.may_become(id) })
}

/// Truncates `text`, and removes a token that an operator has entered in place of a name or an ID.
fn sanitize_text(text: &str) -> String {
    let mut parts = text.split(TOKEN_SECRET_PREFIX);
    let mut result = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let remainder = part.trim_start_matches(|character: char| character.is_ascii_hexdigit());
        let is_secret = part.len() - remainder.len() >= 16;
        result.extend(if is_secret { ["[token]", remainder] } else { [TOKEN_SECRET_PREFIX, part] });
    }
    result.truncate(result.floor_char_boundary(MAX_TEXT_BYTES));
    result
}

impl RunningAction {
    /// Names what only the request's body or the result has. Each empty text changes nothing.
    pub fn describe_action(&mut self, target: &str, details: &str) {
        if !target.is_empty() {
            self.entry.target = sanitize_text(target);
        }
        self.entry.details = sanitize_text(format!("{details} {}", self.entry.details).trim());
    }

    pub fn record_call_result(mut self, result: &CellResult) {
        if let Some((id, response)) = parse_cause_id(&self.entry).zip(result.as_ref().ok()) {
            self.entry.cause_id = Some(id.add_resets(response.reset_count).to_string());
        }
        let is_duplicate = result.as_ref().map(|response| response.is_duplicate);
        self.record_outcome(is_duplicate.map_err(|error| error.code));
    }

    /// Takes the error, or whether the result was that of an earlier attempt. Does not wait for the log.
    pub fn record_outcome(mut self, is_duplicate: Result<bool, ErrorCode>) {
        let outcome = match is_duplicate {
            Ok(false) => OK_OUTCOME,
            Ok(true) => DUPLICATE_OUTCOME,
            Err(code) => code.as_str(),
        };
        self.entry.outcome = Some(outcome.into());
        self.log.queue.update_entry(self.key, &self.entry);
    }
}

/// Writes and reads the audit log.
pub struct AuditLog {
    swarm: Swarm,
    authorizer: Arc<Authorizer>,
    queue: writer::AuditQueue,
}

impl AuditLog {
    pub(crate) fn new(swarm: &Swarm, authorizer: &Arc<Authorizer>) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            authorizer: authorizer.clone(),
            queue: writer::AuditQueue::default(),
        })
    }

    /// Stores the entry of `action`, and returns when the action may start.
    pub async fn record_action(
        self: &Arc<Self>,
        credential: &Credential,
        action: Action<'_>,
        deadline: Deadline,
    ) -> RunningAction {
        let token_id = credential.get_token_id();
        let entry = AuditEntry {
            caller: credential.name().into(),
            token_id: token_id.into(),
            action: action.name.into(),
            target: sanitize_text(action.target),
            details: sanitize_text(action.details),
            cause_id: action.cause_id,
            interface: action.interface.into(),
            ..self.create_audit_entry()
        };
        let token_hash = u64::from_str_radix(token_id, 16).unwrap_or_default() as u32;
        let group = token_hash << 1 | u32::from(action.is_per_cell);
        let key = AuditKey::new(self.swarm.node.read_clock().swarm_time, group, rand::random());
        let timeout = MAX_WAIT.min(deadline.get_remaining_time() / 3);
        _ = tokio::time::timeout(timeout, self.store_audit_entry(key, &entry)).await;
        RunningAction { log: self.clone(), key, entry }
    }

    /// Like [`Self::record_action`], for a result of [`Authorizer::build_call`]. It gives the call a cause ID. A
    /// read has no entry.
    pub async fn record_call(
        self: &Arc<Self>,
        credential: &Credential,
        interface: &'static str,
        request: &mut Request,
        deadline: Deadline,
    ) -> Option<RunningAction> {
        let Operation::Call { method, is_read_only: false, .. } = &request.operation else {
            return None;
        };
        let (method, cause_id) = (method.clone(), self.authorizer.track_cause(request, credential));
        let action = Action {
            interface,
            name: CALL_ACTION,
            target: request.cell.as_str(),
            details: &method,
            is_per_cell: true,
            cause_id: Some(cause_id.to_string()),
        };
        Some(self.record_action(credential, action, deadline).await)
    }

    /// Records a result of [`Authorizer::build_call`], submits it, and records its outcome.
    pub async fn submit_audited_call(
        self: &Arc<Self>,
        credential: &Credential,
        interface: &'static str,
        mut request: Request,
        deadline: Deadline,
    ) -> CellResult {
        let action = self.record_call(credential, interface, &mut request, deadline).await;
        let result = self.swarm.node.submit(request, deadline.get_remaining_time()).await;
        if let Some(action) = action {
            action.record_call_result(&result);
        }
        result
    }

    /// Records that a holder of the swarm key has got an admin token.
    pub fn record_initialization(&self) {
        let entry = AuditEntry {
            caller: "swarm key".into(),
            action: "init".into(),
            outcome: Some(OK_OUTCOME.into()),
            interface: "http".into(),
            ..self.create_audit_entry()
        };
        let key = AuditKey::new(self.swarm.node.read_clock().swarm_time, 0, rand::random());
        self.queue.update_entry(key, &entry);
    }

    fn create_audit_entry(&self) -> AuditEntry {
        let (members, replica) = (self.swarm.get_members(), self.swarm.node.get_replica_id());
        let member = members.iter().find(|member| member.profile.replica == replica);
        AuditEntry {
            time_ms: self.swarm.node.read_clock().calendar.unix_ms,
            node: member.map(|member| member.profile.name.clone()).unwrap_or_default(),
            ..AuditEntry::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_tokens_from_text() {
        let secret = format!("csw_{}", "ab".repeat(24));
        assert_eq!(sanitize_text(&format!("a {secret}/b={secret}")), "a [token]/b=[token]");
        assert_eq!(sanitize_text("bed/csw_a1"), "bed/csw_a1");
        assert_eq!(sanitize_text(&"é".repeat(200)).len(), MAX_TEXT_BYTES);
    }
}
