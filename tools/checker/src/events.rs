//! Subscribers receive only committed events, in token order, none twice, and none skipped
//! without a reported gap.

use std::collections::BTreeMap;

use cellswarm_types::{CellName, FencingToken};
use serde::{Deserialize, Serialize};

use crate::Verdict;

/// The events of one cell. Each event carries an ID that is unique within the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventHistory {
    pub cell: CellName,
    /// In commit order, according to the cell's final state.
    pub committed_ids: Vec<u64>,
    /// What each subscriber accepted, in order and across its reconnections.
    pub subscriptions: Vec<Vec<Delivery>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    Event {
        token: FencingToken,
        id: u64,
    },
    /// The subscriber was told that it missed events.
    Gap,
}

pub fn check_events(history: &EventHistory, verdict: &mut Verdict) {
    let commit_indexes: BTreeMap<u64, usize> =
        history.committed_ids.iter().copied().zip(0..).collect();
    let mut tokens_by_id = BTreeMap::new();
    for (subscriber_index, deliveries) in history.subscriptions.iter().enumerate() {
        let (mut previous, mut has_gap) = (None, false);
        for &delivery in deliveries {
            let Delivery::Event { token, id } = delivery else {
                has_gap = true;
                continue;
            };
            verdict.checked_count += 1;
            let current = commit_indexes.get(&id).map(|&index| (token, index));
            let cause = match (previous, current) {
                (_, None) => Some("was never committed"),
                _ if *tokens_by_id.entry(id).or_insert(token) != token => {
                    Some("was also delivered with another token")
                }
                (Some(previous), Some(current)) => find_order_violation(previous, current, has_gap),
                (None, Some(_)) => None,
            };
            if let Some(cause) = cause {
                verdict.add_violation(format!(
                    "event {id} of {} with token {token} at subscriber {subscriber_index} {cause}",
                    history.cell
                ));
            }
            (previous, has_gap) = (current.or(previous), false);
        }
    }
}

/// Compares the token and commit index of two consecutive events of one subscription.
fn find_order_violation(
    (previous_token, previous_index): (FencingToken, usize),
    (token, index): (FencingToken, usize),
    has_gap: bool,
) -> Option<&'static str> {
    if index == previous_index {
        Some("was delivered twice")
    } else if token <= previous_token {
        Some("is out of token order")
    } else if index < previous_index {
        Some("is out of commit order")
    } else if index > previous_index + 1 && !has_gap {
        Some("follows an unreported gap")
    } else {
        None
    }
}
