//! The last filters that a persistent session has removed, which consumers or copies of its record may
//! still have.

use bytes::Bytes;
use cellswarm_delivery::{FilterStart, MAX_STORED_FILTER_COUNT};
use cellswarm_types::{COMMAND_RETENTION_MS, CellError, SwarmTime};
use serde::{Deserialize, Serialize};

use crate::session_store::{decode_value, encode_value};

/// This format is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Item {
    removal: FilterStart,
    /// If false, the filter's cells store the removal before its UNSUBACK, so it is evicted first.
    has_pattern: bool,
    /// True until the record has lost the filter.
    #[serde(skip)]
    is_pending: bool,
}

/// Oldest first.
#[derive(Default)]
pub struct RemovedFilters(Box<[Item]>);

impl RemovedFilters {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_committed(&self) -> Vec<FilterStart> {
        self.0.iter().filter(|item| !item.is_pending).map(|item| item.removal).collect()
    }

    pub fn add_pending(&mut self, removal: FilterStart, has_pattern: bool) {
        self.insert_item(Item { removal, has_pattern, is_pending: true });
    }

    fn insert_item(&mut self, item: Item) {
        let mut items = std::mem::take(&mut self.0).into_vec();
        items.retain(|other| other.removal.hash != item.removal.hash);
        items.push(item);
        if items.len() > MAX_STORED_FILTER_COUNT {
            items.remove(items.iter().position(|other| !other.has_pattern).unwrap_or(0));
        }
        self.0 = items.into();
    }

    /// Returns the removal of the filter `hash`, unless that has been evicted.
    pub fn commit_removal(&mut self, hash: u64) -> Option<FilterStart> {
        let item = self.0.iter_mut().find(|item| item.removal.hash == hash)?;
        std::mem::take(&mut item.is_pending).then_some(item.removal)
    }

    pub fn cancel_removal(&mut self, hash: u64) {
        let is_kept = |item: &&Item| !item.is_pending || item.removal.hash != hash;
        self.0 = self.0.iter().filter(is_kept).copied().collect();
    }

    /// Replaces the committed removals with those of `entry` for which cells may store commands at `now`.
    pub fn load_entry(&mut self, entry: Option<&Bytes>, now: SwarmTime) -> Result<(), CellError> {
        let mut items: Vec<Item> =
            entry.map(|entry| decode_value(entry)).transpose()?.unwrap_or_default();
        items.retain(|item| {
            now.saturating_sub(item.removal.start.swarm_time) < COMMAND_RETENTION_MS
        });
        let previous = std::mem::replace(&mut self.0, items.into());
        previous.into_iter().filter(|item| item.is_pending).for_each(|item| self.insert_item(item));
        Ok(())
    }

    /// Returns the value of the record's entry, which commits together with the pending removals.
    pub fn get_entry(&self) -> &impl Serialize {
        &self.0
    }

    /// Returns that value without the pending removals.
    pub fn encode_committed(&self) -> Bytes {
        encode_value(&Vec::from_iter(self.0.iter().filter(|item| !item.is_pending)))
    }
}
