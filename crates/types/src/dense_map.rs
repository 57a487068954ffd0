//! An ordered map that takes 4 bytes for each entry. A `BTreeMap` leaves a third of its slots empty.
//!
//! An insertion or removal moves up to 4 bytes for each entry, so it suits maps that rarely change.

use std::ops::RangeInclusive;

pub struct DenseMap<K, V> {
    entries: Vec<(K, V)>,
    /// The indexes of `entries`, in order of key.
    order: Vec<u32>,
}

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), order: Vec::new() }
    }
}

impl<K: Ord + Copy, V> DenseMap<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries[self.order[self.find_rank(key).ok()?] as usize].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let rank = self.find_rank(key).ok()?;
        Some(&mut self.entries[self.order[rank] as usize].1)
    }

    /// The order is not that of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries.iter().map(|(key, value)| (*key, value))
    }

    pub fn range(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = (K, &V)> + Clone {
        let (Ok(rank) | Err(rank)) = self.find_rank(keys.start());
        let entries = self.order[rank..].iter().map(|&index| &self.entries[index as usize]);
        entries.map(|(key, value)| (*key, value)).take_while(move |(key, _)| key <= keys.end())
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.find_rank(&key) {
            Ok(rank) => self.entries[self.order[rank] as usize].1 = value,
            Err(rank) => {
                self.order.insert(rank, self.entries.len() as u32);
                if self.entries.len() == self.entries.capacity() {
                    self.entries.reserve_exact(1 + self.entries.len() / 4);
                }
                self.entries.push((key, value));
            }
        }
    }

    pub fn remove(&mut self, key: &K) {
        let Ok(rank) = self.find_rank(key) else { return };
        let last_rank =
            self.find_rank(&self.entries[self.len() - 1].0).expect("every key has a rank");
        let index = self.order[rank];
        self.order[last_rank] = index;
        self.order.remove(rank);
        self.entries.swap_remove(index as usize);
        self.release_memory();
    }

    pub fn retain(&mut self, is_retained: impl Fn(&K) -> bool) {
        self.entries.retain(|(key, _)| is_retained(key));
        self.entries.sort_by_key(|(key, _)| *key);
        self.order = (0..self.len() as u32).collect();
        self.release_memory();
    }

    fn find_rank(&self, key: &K) -> Result<usize, usize> {
        self.order.binary_search_by(|&index| self.entries[index as usize].0.cmp(key))
    }

    fn release_memory(&mut self) {
        if 2 * self.len() < self.entries.capacity() {
            self.entries.shrink_to_fit();
            self.order.shrink_to_fit();
        }
    }
}
