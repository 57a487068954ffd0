//! A set of subscriptions to one cell that need a read. Each takes a tenth of the memory of a catch-up.

use std::collections::BTreeMap;
use std::ops::Bound;

use cellswarm_types::SubscriptionId;

use super::queues::Queues;

const READS_PER_TURN: usize = 64;

#[derive(Default)]
pub(super) struct DeferredReads {
    /// The value is [`super::catch_ups::CatchUp::is_reported_unavailable`].
    pub subscriptions: BTreeMap<SubscriptionId, bool>,
    last_id: Option<SubscriptionId>,
}

impl DeferredReads {
    /// Removes the next subscriptions in cyclic order of ID, except those whose queue has overflowed.
    pub fn take_turn(&mut self, queues: &Queues) -> Vec<(SubscriptionId, bool)> {
        if self.subscriptions.is_empty() {
            self.last_id = None;
            return Vec::new();
        }
        let start = self.last_id.map_or(Bound::Unbounded, Bound::Excluded);
        let entries =
            self.subscriptions.range((start, Bound::Unbounded)).chain(&self.subscriptions);
        let ids = Vec::from_iter(entries.map(|(&id, _)| id).take(READS_PER_TURN));
        self.last_id = ids.last().copied();
        ids.into_iter()
            .filter(|&id| queues.count_updates(id) < usize::MAX)
            .filter_map(|id| self.subscriptions.remove_entry(&id))
            .collect()
    }
}
