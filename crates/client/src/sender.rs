//! The short-lived sender: assigns message IDs without a stored counter.
//!
//! # Invariants
//!
//! - A sequence is assigned at most once per cell, also after the cell's entry was evicted.
//!   Otherwise the cell would drop a new message as a duplicate.
//! - `retry_window` covers every sequence that still has a [`SequenceLease`]. Otherwise the cell
//!   would refuse a message that is still being retried.
//! - `since` is a version that the cell committed before the ID was assigned.

use std::sync::Arc;

use cellswarm_types::{CellId, MessageId, SenderId, Version};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub(crate) struct Sender {
    name: String,
    id: SenderId,
    pub capacity: usize,
    counters: Mutex<Counters>,
}

struct Counters {
    cells: FxHashMap<CellId, CellCounter>,
    /// The first sequence of a new entry: above every sequence of every evicted entry.
    initial_sequence: u64,
    /// The entry count that starts an eviction.
    eviction_threshold: usize,
}

struct CellCounter {
    next_sequence: u64,
    /// The highest version seen.
    version: Version,
    /// In ascending order.
    leased_sequences: SmallVec<[u64; 2]>,
}

/// An assigned message ID. Dropping it declares that the message will not be sent again.
pub(crate) struct SequenceLease {
    sender: Arc<Sender>,
    cell: CellId,
    pub message_id: MessageId,
    /// The version in the response, which later messages to the cell use as `since`.
    pub observed_version: Version,
}

impl Sender {
    pub fn new(capacity: usize) -> Arc<Self> {
        let name = format!("client-{:016x}", rand::random::<u64>());
        let cells = FxHashMap::default();
        let counters = Counters { cells, initial_sequence: 1, eviction_threshold: capacity };
        Arc::new(Self { id: SenderId::from_name(&name), name, capacity, counters: counters.into() })
    }

    /// Assigns the next ID for `cell`. Returns `None` if no version of `cell` is cached.
    pub fn try_lease_sequence(self: &Arc<Self>, cell: CellId) -> Option<SequenceLease> {
        Some(self.create_lease(cell, self.counters.lock().cells.get_mut(&cell)?))
    }

    /// Assigns the next ID for `cell`, of which `version` is a committed version.
    pub fn lease_sequence(self: &Arc<Self>, cell: CellId, version: Version) -> SequenceLease {
        let mut counters = self.counters.lock();
        if counters.cells.len() >= counters.eviction_threshold
            && !counters.cells.contains_key(&cell)
        {
            counters.evict_entries(self.capacity);
        }
        let next_sequence = counters.initial_sequence;
        let counter = CellCounter { next_sequence, version, leased_sequences: SmallVec::new() };
        let counter = counters.cells.entry(cell).or_insert(counter);
        counter.version = counter.version.max(version);
        self.create_lease(cell, counter)
    }

    fn create_lease(self: &Arc<Self>, cell: CellId, counter: &mut CellCounter) -> SequenceLease {
        let sequence = counter.next_sequence;
        counter.next_sequence += 1;
        counter.leased_sequences.push(sequence);
        let message_id = MessageId {
            since: Some(counter.version),
            retry_window: Some(sequence - counter.leased_sequences[0]),
            ..MessageId::new(self.id, sequence)
        };
        SequenceLease { sender: self.clone(), cell, message_id, observed_version: 0 }
    }
}

impl Counters {
    /// Evicts a random half of the entries that have no lease.
    fn evict_entries(&mut self, capacity: usize) {
        self.cells.retain(|_, counter| {
            let is_evicted = counter.leased_sequences.is_empty() && rand::random();
            if is_evicted {
                self.initial_sequence = self.initial_sequence.max(counter.next_sequence);
            }
            !is_evicted
        });
        // If most entries have leases, a higher threshold keeps the amortized cost constant.
        self.eviction_threshold = capacity.max(self.cells.len() * 3 / 2);
    }
}

impl SequenceLease {
    pub fn sender_name(&self) -> &str {
        &self.sender.name
    }

    /// Returns a new ID of the same sender and cell, with `since` at `version` or above. After a
    /// restore, `version` can be below the cached one, which it then replaces.
    pub fn renumber_message(&self, version: Version) -> Self {
        if let Some(counter) = self.sender.counters.lock().cells.get_mut(&self.cell) {
            counter.version = version;
        }
        self.sender.lease_sequence(self.cell, version)
    }
}

impl Drop for SequenceLease {
    fn drop(&mut self) {
        let mut counters = self.sender.counters.lock();
        let counter = counters.cells.get_mut(&self.cell).expect("a leased entry is not evicted");
        counter.version = counter.version.max(self.observed_version);
        let index = counter.leased_sequences.binary_search(&self.message_id.sequence);
        counter.leased_sequences.remove(index.expect("a lease is listed in its entry"));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const CELL: CellId = CellId(1);

    #[test]
    fn retry_window_reaches_back_to_the_oldest_lease() {
        let sender = Sender::new(10);
        let oldest = sender.lease_sequence(CELL, 0);
        drop(sender.lease_sequence(CELL, 0));
        assert_eq!(sender.lease_sequence(CELL, 0).message_id.retry_window, Some(2));
        drop(oldest);
        assert_eq!(sender.lease_sequence(CELL, 0).message_id.retry_window, Some(0));
    }

    #[test]
    fn since_is_the_highest_observed_version() {
        let sender = Sender::new(10);
        assert!(sender.try_lease_sequence(CELL).is_none());
        for version in [9, 7] {
            sender.lease_sequence(CELL, 5).observed_version = version;
        }
        assert_eq!(sender.try_lease_sequence(CELL).unwrap().message_id.since, Some(9));
    }

    #[test]
    fn renumbering_replaces_a_version_above_that_of_the_cell() {
        let sender = Sender::new(10);
        assert_eq!(sender.lease_sequence(CELL, 9).renumber_message(4).message_id.since, Some(4));
        assert_eq!(sender.try_lease_sequence(CELL).unwrap().message_id.since, Some(4));
    }

    #[test]
    fn eviction_bounds_the_cache_and_never_repeats_a_sequence() {
        let sender = Sender::new(200);
        let _long_lease = sender.lease_sequence(CELL, 0);
        let mut assigned = BTreeSet::new();
        for cell in (0..20_000).map(|index| CellId(index % 1000)) {
            assert!(assigned.insert((cell, sender.lease_sequence(cell, 0).message_id.sequence)));
            assert!(sender.counters.lock().cells.len() <= 300);
        }
    }
}
