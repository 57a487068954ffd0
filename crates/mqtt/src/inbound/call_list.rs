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
    pub route_name_hash: u64,
}

impl PartialEq for CallIdentity {
    /// Ignores `retry_window` and `route_name_hash`, which can differ between attempts.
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

pub struct Replacement {
    pub replaced: CallIdentity,
    pub substitute: CallIdentity,
}

/// This format is stored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CallList(Vec<ListedCall>);

impl CallList {
    /// Adds the members of `calls` that are not listed yet.
    pub fn add_calls(&mut self, calls: &[CallIdentity], replacements: &[Replacement]) {
        for identity in calls {
            if self.0.len() < MAX_CALL_COUNT && self.find_call(identity).is_none() {
                let is_substitute = replacements.iter().any(|pair| pair.substitute == *identity);
                self.0.reserve_exact(1);
                self.0.push(ListedCall { identity: identity.clone(), is_substitute });
            }
        }
    }

    /// Pairs each listed call that `current_calls` lacks with its substitutes: the new call of its route,
    /// or else those of new routes to its cell, or else those of all new routes.
    pub fn list_replacements(&self, current_calls: &[CallIdentity]) -> Vec<Replacement> {
        let originals = self.0.iter().filter(|call| !call.is_substitute).map(|call| &call.identity);
        let new_calls =
            current_calls.iter().filter(|&call| originals.clone().all(|other| other != call));
        let new_calls = Vec::from_iter(new_calls.map(|call| {
            (call, originals.clone().all(|other| other.route_name_hash != call.route_name_hash))
        }));
        let mut replacements = Vec::new();
        let listed = self.0.iter().map(|call| &call.identity);
        for replaced in listed.filter(|call| !current_calls.contains(call)) {
            let compute_rank = |&(call, has_new_route): &(&CallIdentity, bool)| {
                let has_same_route = call.route_name_hash == replaced.route_name_hash;
                (has_same_route || has_new_route)
                    .then(|| (has_same_route, call.cell == replaced.cell))
            };
            let Some(max_rank) = new_calls.iter().filter_map(compute_rank).max() else { continue };
            let substitutes =
                new_calls.iter().filter(|entry| compute_rank(entry) == Some(max_rank));
            replacements.extend(substitutes.map(|&(call, _)| Replacement {
                replaced: replaced.clone(),
                substitute: call.clone(),
            }));
        }
        replacements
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

#[cfg(test)]
mod tests {
    use cellswarm_types::SenderId;

    use super::*;

    /// Each word of `text` has three characters: the route's name, the cell and the sender.
    fn parse_calls(text: &str) -> Vec<CallIdentity> {
        let parse_call = |word: &str| CallIdentity {
            route_name_hash: word.as_bytes()[0].into(),
            cell: format!("pump/{}", &word[1..2]).parse().unwrap(),
            message_id: MessageId::new(SenderId(word.as_bytes()[2].into()), 1),
        };
        text.split_whitespace().map(parse_call).collect()
    }

    #[test]
    fn pairs_each_replaced_call_with_its_own_substitutes() {
        let cases: [(&[&str], &str); 7] = [
            (&["ax1 by1", "ax2 by2"], "ax1 ax2 by1 by2"),
            (&["ax1 by1", "cx2 dy2"], "ax1 cx2 by1 dy2"),
            (&["ax1 by1", "by2"], "by1 by2"),
            (&["ax1", "az1 bx2"], "ax1 az1"),
            (&["ax1", "by2"], "ax1 by2"),
            (&["ax1", "bx1 cy1"], ""),
            (&["ax1", "bx2", "bx3"], "ax1 bx3 bx2 bx3"),
        ];
        for (attempts, expected) in cases {
            let (mut list, mut replacements) = (CallList::default(), Vec::new());
            for calls in attempts.iter().map(|text| parse_calls(text)) {
                replacements = list.list_replacements(&calls);
                list.add_calls(&calls, &replacements);
            }
            let pairs = replacements.into_iter().flat_map(|pair| [pair.replaced, pair.substitute]);
            assert!(pairs.eq(parse_calls(expected)), "{attempts:?}");
        }
    }
}
