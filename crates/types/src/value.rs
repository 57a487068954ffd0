//! The replicated value of a cell: one ordered key-value table per [`Section`].
//!
//! Acceptors and storage treat every section alike, so one delta format, one snapshot format and
//! one transfer mechanism serve user state, deduplication, timers, sends and events.

use std::collections::BTreeMap;
use std::ops::{Bound, Index, IndexMut};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode_next, encode_into};

/// An ordered map of byte strings. A clone shares the entries until either copy changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// `None` when empty, because most sections of most cells are.
    entries: Option<Arc<BTreeMap<Bytes, Bytes>>>,
    /// Kept here because reading it through `entries` is a cache miss in every memory estimate.
    entry_count: usize,
    byte_count: usize,
}

impl Table {
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.entries.as_ref()?.get(key)
    }

    /// Stores `value` at `key`, or removes `key` if `value` is `None`. Returns the previous value.
    pub fn set(&mut self, key: &[u8], value: Option<Bytes>) -> Option<Bytes> {
        let get_size = |value: &Option<Bytes>| value.as_ref().map_or(0, |v| key.len() + v.len());
        self.byte_count += get_size(&value);
        let entries = Arc::make_mut(self.entries.get_or_insert_default());
        let previous = match (value, entries.get_mut(key)) {
            (Some(value), Some(slot)) => Some(std::mem::replace(slot, value)),
            (Some(value), None) => entries.insert(Bytes::copy_from_slice(key), value),
            (None, _) => entries.remove(key),
        };
        self.entry_count = entries.len();
        if entries.is_empty() {
            self.entries = None;
        }
        self.byte_count -= get_size(&previous);
        previous
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&Bytes, &Bytes)> {
        self.iter_from(Bound::Unbounded)
    }

    /// Iterates in key order over the entries from `start`.
    pub fn iter_from<'a>(
        &'a self,
        start: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a Bytes, &'a Bytes)> + use<'a> {
        let bounds = (start, Bound::Unbounded);
        self.entries.as_ref().map(|entries| entries.range::<[u8], _>(bounds)).into_iter().flatten()
    }

    /// Returns the highest key below `key`.
    pub fn get_previous_key(&self, key: &[u8]) -> Option<&[u8]> {
        let bounds = (Bound::Unbounded, Bound::Excluded(key));
        Some(self.entries.as_ref()?.range::<[u8], _>(bounds).next_back()?.0)
    }

    pub fn scan_prefix<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
        self.iter_from(Bound::Included(prefix)).take_while(move |(key, _)| key.starts_with(prefix))
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_none()
    }

    /// The total length of all keys and values.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Serialize for Table {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.entries.as_deref().unwrap_or(&BTreeMap::new()))
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(Bytes, Bytes)>::deserialize(deserializer).map(Self::from_iter)
    }
}

impl FromIterator<(Bytes, Bytes)> for Table {
    fn from_iter<I: IntoIterator<Item = (Bytes, Bytes)>>(entries: I) -> Self {
        let entries: BTreeMap<Bytes, Bytes> = entries.into_iter().collect();
        let byte_count = entries.iter().map(|(key, value)| key.len() + value.len()).sum();
        Self {
            entry_count: entries.len(),
            entries: (!entries.is_empty()).then(|| Arc::new(entries)),
            byte_count,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    State,
    Metadata,
    Senders,
    Timers,
    Outbox,
    Events,
    LatestEvents,
    Logs,
}

impl Section {
    pub const ALL: [Self; 8] = [
        Self::State,
        Self::Metadata,
        Self::Senders,
        Self::Timers,
        Self::Outbox,
        Self::Events,
        Self::LatestEvents,
        Self::Logs,
    ];
}

/// The B-tree slot and the two allocation headers of one entry.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// The first B-tree node of a table.
const TABLE_OVERHEAD_BYTES: usize = 640;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Value {
    tables: [Table; Section::ALL.len()],
}

impl Value {
    /// Returns the snapshot encoding. Equal values have equal encodings.
    pub fn encode(&self) -> Bytes {
        let capacity = self.tables.iter().map(|table| table.byte_count + 4 * table.len() + 3).sum();
        let mut output = Vec::with_capacity(capacity);
        for table in &self.tables {
            encode_into(&table.len(), &mut output);
            table.iter().for_each(|entry| encode_into(&entry, &mut output));
        }
        output.into()
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        let mut value = Self::default();
        for table in &mut value.tables {
            let entry_count: usize = decode_next(&mut input)?;
            *table = (0..entry_count)
                .map(|_| decode_next::<(Bytes, Bytes)>(&mut input))
                .collect::<Result<_, _>>()?;
        }
        if input.is_empty() { Ok(value) } else { Err(DecodeError("value")) }
    }

    /// True if the value has timers or undelivered sends.
    pub fn has_pending_work(&self) -> bool {
        !self[Section::Timers].is_empty() || !self[Section::Outbox].is_empty()
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let tables = self.tables.iter().filter(|table| !table.is_empty());
        tables
            .map(|table| {
                TABLE_OVERHEAD_BYTES + table.byte_count + ENTRY_OVERHEAD_BYTES * table.len()
            })
            .sum::<usize>()
            + size_of::<Self>()
    }
}

impl Index<Section> for Value {
    type Output = Table;

    fn index(&self, section: Section) -> &Table {
        &self.tables[section as usize]
    }
}

impl IndexMut<Section> for Value {
    fn index_mut(&mut self, section: Section) -> &mut Table {
        &mut self.tables[section as usize]
    }
}
