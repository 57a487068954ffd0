//! The calls that any connection may have submitted for one routed QoS 2 publish.
//!
//! # Invariant
//!
//! If a route changes before a resend, the resend's *substitute* call runs only once each call that it
//! replaces has been *fenced*: its cell has confirmed that it has not run, and will refuse it.

use cellswarm_node::NodeHandle;
use cellswarm_types::{CellName, CellResult, ErrorCode, MessageId, Operation, Request};
use serde::{Deserialize, Serialize};

use super::CALL_TIMEOUT;
use crate::route_table::MAX_ROUTE_COUNT;

/// Every route of a publish can be replaced once.
const MAX_CALL_COUNT: usize = 2 * MAX_ROUTE_COUNT;

/// This format is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct CallIdentity {
    pub cell: CellName,
    pub message_id: MessageId,
}

impl PartialEq for CallIdentity {
    /// Ignores `retry_window`, which differs between attempts.
    fn eq(&self, other: &Self) -> bool {
        let get_key = |id: MessageId| (id.sender, id.sequence);
        self.cell == other.cell && get_key(self.message_id) == get_key(other.message_id)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ListedCall {
    identity: CallIdentity,
    is_substitute: bool,
}

/// This format is stored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CallList(Vec<ListedCall>);

impl CallList {
    /// Returns the listed calls that `current_calls` lacks.
    pub fn list_replaced_calls(&self, current_calls: &[CallIdentity]) -> Vec<CallIdentity> {
        let identities = self.0.iter().map(|call| &call.identity);
        identities.filter(|identity| !current_calls.contains(identity)).cloned().collect()
    }

    /// Adds the members of `calls` that are not listed yet.
    pub fn add_calls(&mut self, calls: Vec<CallIdentity>, is_substitute: bool) {
        for identity in calls {
            if self.0.len() < MAX_CALL_COUNT && self.find_call(&identity).is_none() {
                self.0.reserve_exact(1);
                self.0.push(ListedCall { identity, is_substitute });
            }
        }
    }

    pub fn is_substitute(&self, identity: &CallIdentity) -> bool {
        self.find_call(identity).is_none_or(|call| call.is_substitute)
    }

    fn find_call(&self, identity: &CallIdentity) -> Option<&ListedCall> {
        self.0.iter().find(|call| call.identity == *identity)
    }
}

/// Uses the message ID of `call` for an operation without an effect: no timer has an empty name.
pub async fn fence_call(node: &NodeHandle, call: CallIdentity) -> CellResult {
    let request = Request::new(call.cell, Operation::CancelTimer { name: String::new() });
    node.submit(Request { message_id: Some(call.message_id), ..request }, CALL_TIMEOUT).await
}

/// True if `result` of [`fence_call`] proves that the call never runs.
pub fn is_fenced(result: &CellResult) -> bool {
    result
        .as_ref()
        .is_err_and(|error| matches!(error.code, ErrorCode::NotFound | ErrorCode::UnknownCell))
}
