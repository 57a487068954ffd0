//! A cell's state during one run: uncommitted writes over an immutable table.
//!
//! # Invariant
//!
//! `writes` holds a deletion only for a key of `committed`, so its size is bounded by the state
//! limits however many operations a run performs.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode, KeyState, Table};

use crate::limits::{MAX_KEY_BYTES, MAX_KEY_COUNT, check_limit};

pub(crate) struct StateOverlay {
    committed: Table,
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    byte_count: usize,
    key_count: usize,
    max_state_bytes: usize,
}

impl StateOverlay {
    pub fn new(committed: Table, max_state_bytes: usize) -> Self {
        let (byte_count, key_count) = (committed.byte_count(), committed.len());
        Self { committed, writes: BTreeMap::new(), byte_count, key_count, max_state_bytes }
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        match self.writes.get(key) {
            Some(value) => value.as_deref(),
            None => self.committed.get(key),
        }
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), CellError> {
        self.reserve_entry(key, value.len())?;
        self.writes.insert(key.to_vec(), Some(value.to_vec()));
        Ok(())
    }

    pub fn write_range(&mut self, key: &[u8], offset: usize, data: &[u8]) -> Result<(), CellError> {
        let length = self.get(key).map_or(0, <[u8]>::len);
        check_limit("the offset of a ranged write", offset, length)?;
        let end = offset + data.len();
        self.reserve_entry(key, length.max(end))?;
        let copy_committed = || self.committed.get(key).map(|value| value.to_vec());
        let value = self.writes.entry(key.to_vec()).or_insert_with(copy_committed);
        let value = value.get_or_insert_default();
        value.resize(length.max(end), 0);
        value[offset..end].copy_from_slice(data);
        Ok(())
    }

    pub fn delete(&mut self, key: &[u8]) {
        let Some(value) = self.get(key) else { return };
        self.byte_count -= key.len() + value.len();
        self.key_count -= 1;
        if self.committed.get(key).is_some() {
            self.writes.insert(key.to_vec(), None);
        } else {
            self.writes.remove(key);
        }
    }

    /// Returns the keys with `prefix` in order, and the number of entries that were visited.
    pub fn list_keys<'a>(&'a self, prefix: &'a [u8]) -> (Vec<&'a [u8]>, usize) {
        let mut keys: Vec<&[u8]> = self.committed.scan_prefix(prefix).map(|(key, _)| key).collect();
        let mut visited_count = keys.len();
        keys.retain(|key| !self.writes.contains_key(*key));
        let writes = self.writes.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        for (key, value) in writes.take_while(|(key, _)| key.starts_with(prefix)) {
            visited_count += 1;
            keys.extend(value.is_some().then_some(&key[..]));
        }
        // The stable sort merges the two ascending runs in linear time.
        keys.sort();
        (keys, visited_count)
    }

    pub fn into_writes(self) -> Vec<KeyState> {
        self.writes.into_iter().map(|(key, value)| (key.into(), value.map(Bytes::from))).collect()
    }

    /// Accounts for `key` holding `value_length` bytes. A state that is already above the limit,
    /// because the limit was lowered, may still shrink.
    fn reserve_entry(&mut self, key: &[u8], value_length: usize) -> Result<(), CellError> {
        check_limit("the key length in bytes", key.len(), MAX_KEY_BYTES)?;
        let previous_bytes = self.get(key).map(|value| key.len() + value.len());
        let byte_count = self.byte_count - previous_bytes.unwrap_or(0) + key.len() + value_length;
        let key_count = self.key_count + usize::from(previous_bytes.is_none());
        for (unit, count, previous_count, limit) in [
            ("bytes", byte_count, self.byte_count, self.max_state_bytes),
            ("keys", key_count, self.key_count, MAX_KEY_COUNT),
        ] {
            if count > limit.max(previous_count) {
                return Err(ErrorCode::StateTooLarge.with_message(format!(
                    "the cell's state would have {count} {unit}, above the limit of {limit}; \
                     nothing was written, reduce the state size"
                )));
            }
        }
        (self.byte_count, self.key_count) = (byte_count, key_count);
        Ok(())
    }
}
