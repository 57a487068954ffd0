//! What the script process knows of cells' states, so that most reads need no query.
//!
//! # Invariant
//!
//! Between runs, a cache agrees with the node's table that has its [`ContentId`]. The node assigns an
//! ID to a table only with exactly the writes of the run that produced it.

use std::collections::{BTreeMap, VecDeque};

use cellswarm_engine::script::protocol::{Command, StateExcerpt};
use cellswarm_handler_api::{StateKey, scan_prefix};
use cellswarm_types::ContentId;

const MAX_RETAINED_BYTES: usize = 1 << 20;
const MAX_RETAINED_COUNT: usize = 64;
/// The map's share and two allocations.
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub struct StateCache {
    pub id: ContentId,
    /// `None` means that the key is absent. Only an excerpt adds such entries.
    entries: BTreeMap<StateKey, Option<Vec<u8>>>,
    byte_count: usize,
    /// True if every key that is not in `entries` is absent.
    is_complete: bool,
    /// The reads that have needed a query, in all runs that have used this cache.
    miss_count: usize,
    max_query_count: usize,
}

fn count_entry_bytes(key: &[u8], value: &Option<Vec<u8>>) -> usize {
    ENTRY_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::capacity)
}

impl StateCache {
    /// Returns `None` if it is unknown whether `key` has a value.
    pub fn get_entry(&self, key: &str) -> Option<Option<&[u8]>> {
        self.entries
            .get(&StateKey::new(key.as_bytes()))
            .map(Option::as_deref)
            .or(self.is_complete.then_some(None))
    }

    pub fn list_keys<'a>(&'a self, prefix: &'a str) -> Option<impl Iterator<Item = &'a [u8]>> {
        let matches = scan_prefix(&self.entries, self.is_complete.then_some(prefix.as_bytes())?);
        Some(matches.filter(|(_, value)| value.is_some()).map(|(key, _)| key))
    }

    pub fn insert_entry(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.byte_count += count_entry_bytes(key, &value);
        if let Some(previous) = self.entries.insert(StateKey::new(key), value) {
            self.byte_count -= count_entry_bytes(key, &previous);
        }
    }

    /// Declares that every entry of the state has been inserted.
    pub fn mark_complete(&mut self) {
        self.is_complete = true;
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns true if fetching the whole state is cheaper than further queries.
    pub fn record_miss(&mut self) -> bool {
        self.miss_count += 1;
        self.miss_count > self.max_query_count
    }

    pub fn apply_command(&mut self, command: &Command) {
        match *command {
            Command::PutValue { key, value } => {
                self.insert_entry(key.as_bytes(), Some(value.0.to_vec()))
            }
            Command::DeleteValue { key } => _ = self.remove_entry(key.as_bytes()),
            Command::WriteRange { key, offset, data } if self.get_entry(key).is_some() => {
                let mut value = self.remove_entry(key.as_bytes()).unwrap_or_default();
                // With a higher offset, the node fails the run.
                let offset = offset.min(value.len());
                value.resize(value.len().max(offset + data.0.len()), 0);
                value[offset..][..data.0.len()].copy_from_slice(data.0);
                self.insert_entry(key.as_bytes(), Some(value));
            }
            _ => {}
        }
    }

    fn remove_entry(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        let value = self.entries.remove(&StateKey::new(key))?;
        self.byte_count -= count_entry_bytes(key, &value);
        value
    }
}

/// The caches of recent cells whose reads the node did not predict, the most recently used first.
#[derive(Default)]
pub struct RetainedCaches(VecDeque<StateCache>);

impl RetainedCaches {
    pub fn take_cache(&mut self, excerpt: &StateExcerpt) -> StateCache {
        let index = self.0.iter().position(|cache| cache.id == excerpt.id);
        let mut cache = index.and_then(|index| self.0.remove(index)).unwrap_or_default();
        if !cache.is_complete {
            for (key, value) in &excerpt.entries {
                cache.insert_entry(key.0, value.map(|value| value.0.to_vec()));
            }
            cache.is_complete = excerpt.is_complete;
        }
        StateCache { id: excerpt.id, max_query_count: excerpt.max_query_count, ..cache }
    }

    pub fn offer_cache(&mut self, cache: StateCache) {
        if cache.miss_count == 0 || cache.byte_count > MAX_RETAINED_BYTES {
            return;
        }
        self.0.push_front(cache);
        self.0.truncate(MAX_RETAINED_COUNT);
        let mut byte_count = 0;
        self.0.retain(|cache| {
            byte_count += cache.byte_count;
            byte_count <= MAX_RETAINED_BYTES
        });
    }
}
