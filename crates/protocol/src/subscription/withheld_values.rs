//! Finds out when a value that a subscription did not get as a current value has become one.
//!
//! The nodes may learn the length of an outage only after a relay has subscribed, and an overdue
//! timer may succeed without replacing its event. Neither causes a push, so the cell is read again.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Event, FencingToken, SubscriptionId, Timestamp};

/// The interval between reads is a quarter of the time since the first, within these limits.
const MIN_READ_INTERVAL: Duration = Duration::from_secs(1);
const MAX_READ_INTERVAL: Duration = Duration::from_secs(60);

struct Entry {
    tokens: Vec<FencingToken>,
    created_at: Timestamp,
    next_read_at: Timestamp,
}

#[derive(Default)]
pub(super) struct WithheldValues(BTreeMap<SubscriptionId, Entry>);

impl WithheldValues {
    pub fn contains(&self, id: SubscriptionId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.0.remove(&id);
    }

    pub fn list_due_reads(&self, now: Timestamp) -> impl Iterator<Item = SubscriptionId> {
        self.0.iter().filter(move |(_, entry)| entry.next_read_at <= now).map(|(&id, _)| id)
    }

    /// Records that a read withheld `tokens`. Returns true if the last read withheld one of
    /// `current_values`.
    pub fn record_read<'a>(
        &mut self,
        now: Timestamp,
        id: SubscriptionId,
        mut current_values: impl Iterator<Item = &'a Event>,
        tokens: Vec<FencingToken>,
    ) -> bool {
        let previous = self.0.remove(&id);
        if !tokens.is_empty() && !is_mutation_active("forget_withheld_value") {
            let created_at = previous.as_ref().map_or(now, |entry| entry.created_at);
            let interval = ((now - created_at) / 4).clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL);
            self.0.insert(id, Entry { tokens, created_at, next_read_at: now + interval });
        }
        previous
            .is_some_and(|entry| current_values.any(|value| entry.tokens.contains(&value.token)))
    }
}
