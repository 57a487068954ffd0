//! A hash map by cell that also finds the cells with a given prefix, because it hashes only that.

use std::hash::BuildHasher;

use cellswarm_types::CellId;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::batching::{CellPrefix, get_cell_prefix};

pub(super) struct CellMap<V>(HashTable<(CellId, V)>);

impl<V> Default for CellMap<V> {
    fn default() -> Self {
        Self(HashTable::new())
    }
}

fn hash_cell(cell: CellId) -> u64 {
    FxBuildHasher.hash_one(get_cell_prefix(cell))
}

impl<V> CellMap<V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, cell: &CellId) -> Option<&V> {
        self.0.find(hash_cell(*cell), |(key, _)| key == cell).map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, cell: &CellId) -> Option<&mut V> {
        self.0.find_mut(hash_cell(*cell), |(key, _)| key == cell).map(|(_, value)| value)
    }

    pub fn contains_key(&self, cell: &CellId) -> bool {
        self.get(cell).is_some()
    }

    pub fn scan_prefix(&self, prefix: CellPrefix) -> impl Iterator<Item = (CellId, &V)> {
        let candidates = self.0.iter_hash(FxBuildHasher.hash_one(prefix));
        let entries = candidates.map(|(cell, value)| (*cell, value));
        entries.filter(move |&(cell, _)| get_cell_prefix(cell) == prefix)
    }

    pub fn insert(&mut self, cell: CellId, value: V) {
        let entry =
            self.0.entry(hash_cell(cell), |(key, _)| *key == cell, |(key, _)| hash_cell(*key));
        entry.insert((cell, value));
    }

    pub fn remove(&mut self, cell: &CellId) -> Option<V> {
        let entry = self.0.find_entry(hash_cell(*cell), |(key, _)| key == cell).ok()?;
        Some(entry.remove().0.1)
    }

    pub fn keys(&self) -> impl Iterator<Item = &CellId> {
        self.0.iter().map(|(cell, _)| cell)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn shrink_to(&mut self, capacity: usize) {
        self.0.shrink_to(capacity, |(cell, _)| hash_cell(*cell));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguishes_cells_with_one_prefix_and_finds_them_all() {
        let create_cell = |prefix: u64, suffix| CellId(prefix << CellPrefix::BITS | suffix);
        let mut map = CellMap::default();
        (0..3000).for_each(|index| map.insert(create_cell(index / 3, index % 3), index));
        map.insert(create_cell(7, 0), 5000);
        assert_eq!(map.remove(&create_cell(7, 1)), Some(22));
        assert_eq!((map.len(), map.get(&create_cell(7, 1))), (2999, None));
        let mut values = Vec::from_iter(map.scan_prefix(7).map(|(_, &value)| value));
        values.sort();
        assert_eq!(values, [23, 5000]);
        assert_eq!(map.scan_prefix(1000).count(), 0);
    }
}
