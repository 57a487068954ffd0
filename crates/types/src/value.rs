//! The replicated value of a cell: one ordered key-value table per [`Section`].
//!
//! Acceptors and storage treat every section alike, so one delta format, one snapshot format and
//! one transfer mechanism serve user state, deduplication, timers, sends and events.

use std::ops::{Index, IndexMut};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode_next, encode_into};
use crate::prefetch::Prefetch;
use crate::{StoredBase, Table, Version};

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

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Value {
    tables: [Table; Section::ALL.len()],
}

impl Value {
    /// Returns the snapshot encoding. Equal values have equal encodings.
    pub fn encode(&self) -> Bytes {
        let capacity = self.tables.iter().map(|table| table.byte_count() + 4 * table.len() + 3);
        let mut output = Vec::with_capacity(capacity.sum());
        encode_into(&self.tables, &mut output);
        output.into()
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        let tables = decode_next(&mut input).ok().filter(|_| input.is_empty());
        Ok(Self { tables: tables.ok_or(DecodeError("value"))? })
    }

    /// Lets this value, which is that of `version`, evict pages of its state and read them from `base`.
    /// `base_value` is the decoded base.
    pub fn attach_base(&mut self, base: &StoredBase, base_value: &Self, version: Version) {
        self[Section::State].attach_base(base, &base_value[Section::State], version);
    }

    /// True if no page is evicted.
    pub fn is_complete(&self) -> bool {
        self[Section::State].is_complete()
    }

    /// True if the value has timers or undelivered sends.
    pub fn has_pending_work(&self) -> bool {
        !self[Section::Timers].is_empty() || !self[Section::Outbox].is_empty()
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.tables.iter().map(Table::estimate_memory_bytes).sum::<usize>()
    }
}

impl Prefetch for Value {
    /// Covers the sections that every call reads.
    fn prefetch_level(&self, depth: usize) {
        for section in [Section::State, Section::Metadata, Section::Senders] {
            self[section].prefetch_level(depth);
        }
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
