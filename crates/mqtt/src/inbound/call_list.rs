//! The calls that any connection may have submitted for one routed QoS 2 publish.
//!
//! # Invariant
//!
//! If a route changes before a resend, the resend's *substitute* call runs only once each call that it
//! replaces has been *fenced*: its cell has confirmed that it has not run, and will refuse it. A call
//! that has a substitute is never submitted again. If its route returns, it gets another message ID.

use std::collections::BTreeSet;

use cellswarm_node::NodeHandle;
use cellswarm_types::{CellName, CellResult, ErrorCode, MessageId, Operation, Request};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::CALL_TIMEOUT;
use crate::route_table::MAX_ROUTE_COUNT;

/// Every route of a publish can be replaced once.
const MAX_CALL_COUNT: usize = 2 * MAX_ROUTE_COUNT;

/// The criteria that pair a replaced call with a substitute, from the strongest. The sender of a
/// receipt's message ID stands for the method and the field.
const PAIRING_CRITERIA: [fn(&CallIdentity, &CallIdentity) -> bool; 4] = [
    |first, second| first.route_name_hash == second.route_name_hash,
    |first, second| first.cell == second.cell,
    |first, second| first.message_id.sender == second.message_id.sender,
    |_, _| true,
];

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
    kind: CallKind,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum CallKind {
    Original,
    /// Only decoded. It replaces each earlier call that the next resend lacks.
    UnpairedSubstitute,
    /// The indexes of the calls that it replaces, directly or through another substitute.
    Substitute(BTreeSet<usize>),
}

impl ListedCall {
    fn list_replaced_indexes(&self) -> impl Iterator<Item = usize> {
        let indexes = match &self.kind {
            CallKind::Substitute(indexes) => Some(indexes),
            _ => None,
        };
        indexes.into_iter().flatten().copied()
    }
}

/// The call fences `replaced_calls`, and then runs under `message_id`.
pub struct CallPlan {
    pub message_id: MessageId,
    pub replaced_calls: Vec<CallIdentity>,
}

/// This format is stored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CallList(Vec<ListedCall>);

impl CallList {
    /// Adds the members of `calls` that are not listed yet, and returns a plan for each member.
    /// `is_complete` is false if the publish has further calls on this connection.
    pub fn plan_calls(&mut self, calls: &[CallIdentity], is_complete: bool) -> Vec<CallPlan> {
        self.convert_unpaired_substitutes(calls);
        let (identities, mut replaced_sets): (Vec<_>, Vec<_>) =
            calls.iter().map(|call| self.find_usable_identity(call.clone())).unzip();
        if is_complete {
            let missing_indexes = (0..self.0.len()).filter(|&index| {
                !self.has_substitute(index) && !identities.contains(&self.0[index].identity)
            });
            let missing_calls = missing_indexes.map(|index| (index, &self.0[index].identity));
            let is_new = |&(index, _): &(usize, _)| self.find_index(&identities[index]).is_none();
            let new_calls = calls.iter().enumerate().filter(is_new);
            for (replaced, substitute) in pair_calls(missing_calls.collect(), new_calls.collect()) {
                replaced_sets[substitute]
                    .extend(self.0[replaced].list_replaced_indexes().chain([replaced]));
            }
        }
        let add_call = |(identity, indexes): (CallIdentity, BTreeSet<usize>)| {
            let replaced_calls = indexes.iter().map(|&index| self.0[index].identity.clone());
            let plan = CallPlan {
                message_id: identity.message_id,
                replaced_calls: replaced_calls.collect(),
            };
            if self.0.len() < MAX_CALL_COUNT && self.find_index(&identity).is_none() {
                let kind = if indexes.is_empty() {
                    CallKind::Original
                } else {
                    CallKind::Substitute(indexes)
                };
                self.0.reserve_exact(1);
                self.0.push(ListedCall { identity, kind });
            }
            plan
        };
        identities.into_iter().zip(replaced_sets).map(add_call).collect()
    }

    fn convert_unpaired_substitutes(&mut self, calls: &[CallIdentity]) {
        for index in 0..self.0.len() {
            if self.0[index].kind == CallKind::UnpairedSubstitute {
                let replaced = (0..index).filter(|&other| !calls.contains(&self.0[other].identity));
                self.0[index].kind = CallKind::Substitute(replaced.collect());
            }
        }
    }

    /// Returns `identity` with a message ID that no connection can have fenced, and the indexes of the
    /// calls that it is known to replace.
    fn find_usable_identity(&self, mut identity: CallIdentity) -> (CallIdentity, BTreeSet<usize>) {
        let mut replaced_indexes = BTreeSet::new();
        while let Some(index) = self.find_index(&identity) {
            replaced_indexes.extend(self.0[index].list_replaced_indexes());
            if !self.has_substitute(index) {
                break;
            }
            replaced_indexes.insert(index);
            let sender = &mut identity.message_id.sender;
            sender.0 = xxh3_64(&sender.0.to_le_bytes());
        }
        (identity, replaced_indexes)
    }

    fn has_substitute(&self, index: usize) -> bool {
        self.0.iter().any(
            |call| matches!(&call.kind, CallKind::Substitute(indexes) if indexes.contains(&index)),
        )
    }

    fn find_index(&self, identity: &CallIdentity) -> Option<usize> {
        self.0.iter().position(|call| call.identity == *identity)
    }
}

/// Returns the indexes of each replaced call and its substitute. If a criterion matches more calls on
/// one side, any of those may belong to another call, so they also take part in the weaker criteria.
fn pair_calls<'a>(
    mut missing_calls: Vec<(usize, &'a CallIdentity)>,
    mut new_calls: Vec<(usize, &'a CallIdentity)>,
) -> Vec<(usize, usize)> {
    let mut pairs = Vec::new();
    for is_match in PAIRING_CRITERIA {
        for &(replaced, call) in &missing_calls {
            let substitutes = new_calls.iter().filter(|(_, other)| is_match(call, other));
            pairs.extend(substitutes.map(|&(substitute, _)| (replaced, substitute)));
        }
        let sides = [(&missing_calls, &new_calls), (&new_calls, &missing_calls)];
        [missing_calls, new_calls] = sides.map(|(own_side, other_side)| {
            let has_surplus = |&(_, call): &(usize, &CallIdentity)| {
                let [own_count, other_count] = [own_side, other_side]
                    .map(|side| side.iter().filter(|(_, other)| is_match(call, other)).count());
                own_count > other_count
            };
            own_side.iter().copied().filter(has_surplus).collect()
        });
    }
    pairs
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
    use cellswarm_types::{SenderId, codec};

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

    /// Returns each replaced call of the last of `attempts`, followed by its substitute.
    fn list_pairs(mut list: CallList, attempts: &[&str]) -> Vec<CallIdentity> {
        let mut pairs = Vec::new();
        for calls in attempts.iter().map(|text| parse_calls(text)) {
            pairs.clear();
            for (plan, call) in list.plan_calls(&calls, true).into_iter().zip(calls) {
                pairs.extend(plan.replaced_calls.into_iter().flat_map(|old| [old, call.clone()]));
            }
        }
        pairs
    }

    #[test]
    fn pairs_each_replaced_call_with_its_own_substitutes() {
        let cases: [(&[&str], &str); 15] = [
            (&["ax1 by1", "ax2 by2"], "ax1 ax2 by1 by2"),
            (&["ax1 by1", "cx2 dy2"], "ax1 cx2 by1 dy2"),
            (&["ax1 by1", "by2"], "by1 by2"),
            (&["ax1", "az1 bx2"], "ax1 az1"),
            (&["ax1", "by2"], "ax1 by2"),
            (&["ax1", "bx1 cy1"], ""),
            (&["ax1", "bx2", "bx3"], "ax1 bx3 bx2 bx3"),
            (&["ax1 by1", "cy2"], "by1 cy2"),
            (&["ax1 by2", "cz2 dw1"], "by2 cz2 ax1 dw1"),
            (&["ax1 by1", "cx2 dx3"], "ax1 cx2 by1 cx2 ax1 dx3 by1 dx3"),
            (&["ax1 bx2", "cx3 dy4"], "ax1 cx3 bx2 cx3 ax1 dy4 bx2 dy4"),
            (&["ax1 by1", "ay1 bz1"], "ax1 bz1"),
            (&["ax1", "by2", "by3"], "ax1 by3 by2 by3"),
            (&["ax1", "by2", "az3 by2"], "ax1 by2"),
            (&["ax1", "ay1", "ax1"], "ax1 ax1 ay1 ax1"),
        ];
        for (attempts, expected) in cases {
            let pairs = list_pairs(CallList::default(), attempts);
            assert!(pairs == parse_calls(expected), "{attempts:?}");
        }
    }

    #[test]
    fn decodes_a_list_that_only_flags_its_substitutes() {
        let calls =
            Vec::from_iter(parse_calls("ax1 cz1 by2").into_iter().zip([false, false, true]));
        let list = codec::decode(&codec::encode(&calls)).unwrap();
        assert!(list_pairs(list, &["by2 cz1"]) == parse_calls("ax1 by2"));
    }

    /// Each of five connections has one of four routes. All but the last end after 0 to 3 requests.
    #[test]
    fn publish_runs_once_in_every_history_of_one_route() {
        let routes = parse_calls("ax1 ay1 bx2 cz3");
        for history in 0..1usize << 18 {
            let (mut list, mut fenced, mut applied) = (CallList::default(), Vec::new(), Vec::new());
            for attempt in 0..5 {
                let choice = history >> (4 * attempt);
                let calls = &routes[choice % 4..][..1];
                let request_count = if attempt == 4 { usize::MAX } else { choice / 4 % 4 };
                let CallPlan { message_id, replaced_calls } =
                    list.plan_calls(calls, true).remove(0);
                let fences = replaced_calls.into_iter().rev().map(|call| (call, true));
                let call = CallIdentity { message_id, ..calls[0].clone() };
                for (call, is_fence) in fences.chain([(call, false)]).take(request_count) {
                    if applied.contains(&call) {
                        break;
                    } else if !fenced.contains(&call) {
                        if is_fence { &mut fenced } else { &mut applied }.push(call);
                    }
                }
            }
            assert_eq!(applied.len(), 1, "history {history:#x}");
        }
    }
}
