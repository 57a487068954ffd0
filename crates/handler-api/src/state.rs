//! A cell's state during one run: uncommitted writes over an immutable table.
//!
//! # Invariant
//!
//! `writes` holds a deletion only for a key that exists before the run, so its size is bounded by the state
//! limits however many operations a run performs.
//!
//! Each operation first checks that its keys are in memory. The first failure is kept, so the run
//! ends as a miss whatever the handler does with the error.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cellswarm_types::{CellError, Effects, ErrorCode, KeyRange, RangeWrite, StateMiss, Table};

use crate::limits::{MAX_KEY_BYTES, MAX_KEY_COUNT, check_limit};
use crate::state_key::{StateKey, scan_prefix};

/// A shorter value is written whole, and so is one with more edited ranges.
const MIN_RANGE_WRITE_VALUE_BYTES: usize = 1024;
const MAX_EDITED_RANGE_COUNT: usize = 16;

/// Keys in byte order, and the number of entries that were visited to find them.
pub type KeyList<'a> = (Vec<&'a [u8]>, usize);

struct Write {
    value: Option<Vec<u8>>,
    /// The only parts in which `value` differs from the value before the run, if they are known.
    edited_ranges: Option<Vec<Range<usize>>>,
}

pub struct StateOverlay {
    committed: Table,
    /// The writes of the earlier runs of a batch, which `committed` does not have yet.
    earlier_writes: BTreeMap<StateKey, Option<Vec<u8>>>,
    writes: BTreeMap<StateKey, Write>,
    byte_count: usize,
    key_count: usize,
    max_state_bytes: usize,
    missed_keys: OnceCell<KeyRange>,
}

impl StateOverlay {
    pub(crate) fn new(committed: Table, max_state_bytes: usize) -> Self {
        let (byte_count, key_count) = (committed.byte_count(), committed.len());
        let (earlier_writes, writes, missed_keys) = Default::default();
        Self {
            committed,
            earlier_writes,
            writes,
            byte_count,
            key_count,
            max_state_bytes,
            missed_keys,
        }
    }

    /// Returns the first keys that the run has needed, and that are not in memory.
    pub(crate) fn get_missed_keys(&self) -> Option<&KeyRange> {
        self.missed_keys.get()
    }

    fn record_miss(&self, keys: KeyRange) -> CellError {
        self.missed_keys.get_or_init(|| keys);
        StateMiss::create_error()
    }

    fn require_key(&self, key: &[u8]) -> Result<StateKey, CellError> {
        match self.committed.check_key(key) {
            Ok(()) => Ok(StateKey::new(key)),
            Err(_) => Err(self.record_miss(KeyRange::Key(Bytes::copy_from_slice(key)))),
        }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<&[u8]>, CellError> {
        Ok(self.get_current(&self.require_key(key)?))
    }

    fn get_current(&self, key: &StateKey) -> Option<&[u8]> {
        self.writes.get(key).map_or_else(|| self.get_original(key), |write| write.value.as_deref())
    }

    pub(crate) fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), CellError> {
        let key = self.require_key(key)?;
        self.reserve_entry(&key, value.len())?;
        self.writes.insert(key, Write { value: Some(value.to_vec()), edited_ranges: None });
        Ok(())
    }

    pub(crate) fn write_range(
        &mut self,
        key: &[u8],
        offset: usize,
        data: &[u8],
    ) -> Result<(), CellError> {
        let key = &self.require_key(key)?;
        let length = self.get_current(key).map_or(0, <[u8]>::len);
        check_limit("the offset of a ranged write", offset, length)?;
        let end = offset + data.len();
        self.reserve_entry(key, length.max(end))?;
        let write = self.writes.entry(key.clone()).or_insert_with(|| Write {
            // From now on, only the presence of the earlier value is read, so it moves.
            value: match self.earlier_writes.get_mut(key) {
                Some(value) => value.as_mut().map(std::mem::take),
                None => self.committed.get(key).map(<[u8]>::to_vec),
            },
            edited_ranges: (length >= MIN_RANGE_WRITE_VALUE_BYTES).then(Vec::new),
        });
        write.edited_ranges.take_if(|ranges| {
            ranges.push(offset..end);
            end > length
                || ranges.len() > MAX_EDITED_RANGE_COUNT
                || ranges.iter().map(|range| key.len() + range.len()).sum::<usize>() > length / 2
        });
        let value = write.value.get_or_insert_default();
        value.resize(length.max(end), 0);
        value[offset..end].copy_from_slice(data);
        Ok(())
    }

    pub(crate) fn delete(&mut self, key: &[u8]) -> Result<(), CellError> {
        let key = &self.require_key(key)?;
        let Some(value) = self.get_current(key) else { return Ok(()) };
        self.byte_count -= key.len() + value.len();
        self.key_count -= 1;
        if self.get_original(key).is_some() {
            self.writes.insert(key.clone(), Write { value: None, edited_ranges: None });
        } else {
            self.writes.remove(key);
        }
        Ok(())
    }

    pub(crate) fn list_keys<'a>(&'a self, prefix: &'a [u8]) -> Result<KeyList<'a>, CellError> {
        if self.committed.check_prefix(prefix).is_err() {
            return Err(self.record_miss(KeyRange::Prefix(Bytes::copy_from_slice(prefix))));
        }
        let mut keys: Vec<&[u8]> = self.committed.scan_prefix(prefix).map(|(key, _)| key).collect();
        keys.extend(scan_prefix(&self.earlier_writes, prefix).map(|(key, _)| key));
        keys.extend(scan_prefix(&self.writes, prefix).map(|(key, _)| key));
        let visited_count = keys.len();
        // The stable sort merges the ascending runs in linear time.
        keys.sort();
        keys.dedup();
        keys.retain(|key| {
            let key = &StateKey::new(key);
            let written = self.writes.get(key).map(|write| &write.value);
            written.or_else(|| self.earlier_writes.get(key)).is_none_or(Option::is_some)
        });
        Ok((keys, visited_count))
    }

    pub(crate) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Moves the run's writes to `effects`. With `keeps_writes`, a further run sees them.
    pub(crate) fn take_writes(&mut self, effects: &mut Effects, keeps_writes: bool) {
        effects.writes.reserve_exact(self.writes.len());
        while let Some((key, Write { value, edited_ranges })) = self.writes.pop_first() {
            if let Some((ranges, bytes)) = edited_ranges.zip(value.as_ref()) {
                effects.range_writes.extend(ranges.into_iter().map(|range| RangeWrite {
                    key: key.to_vec(),
                    offset: range.start,
                    data: bytes[range].to_vec(),
                }));
                self.earlier_writes.extend(keeps_writes.then_some((key, value)));
                continue;
            }
            let key_bytes = Bytes::copy_from_slice(&key);
            if keeps_writes {
                self.earlier_writes.entry(key).or_default().clone_from(&value);
            }
            effects.writes.push((key_bytes, value.map(Bytes::from)));
        }
    }

    /// Returns the value at `key` before the run.
    fn get_original(&self, key: &StateKey) -> Option<&[u8]> {
        self.earlier_writes.get(key).map_or_else(|| self.committed.get(key), Option::as_deref)
    }

    /// Accounts for `key` holding `value_length` bytes. A state that is already above the limit,
    /// because the limit was lowered, may still shrink.
    fn reserve_entry(&mut self, key: &StateKey, value_length: usize) -> Result<(), CellError> {
        check_limit("the key length in bytes", key.len(), MAX_KEY_BYTES)?;
        let previous_bytes = self.get_current(key).map(|value| key.len() + value.len());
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
