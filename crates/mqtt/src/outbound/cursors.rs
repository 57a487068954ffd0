//! The last delivered event of each cell and topic, for connections that have a cross-cell filter.
//!
//! Such a feed resumes from a time, not from a token, and can overlap other feeds. So an event can
//! arrive twice, or after a newer one of its topic; the cursors recognize both. The same holds for
//! any feed that restarts because the record was unavailable.

use std::collections::BTreeMap;

use cellswarm_types::{CellId, CellName, Event, FencingToken, SwarmTime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::session_store::{EntryKey, RecordWriter};

/// This format is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cursor {
    token: FencingToken,
    time: SwarmTime,
    /// The source of a feed that has skipped no event of the cell up to `token`.
    complete_source: Option<CellId>,
}

/// The flag of each cursor is true if the record has an entry for it.
#[derive(Default)]
pub struct Cursors(BTreeMap<(CellId, u64), (Cursor, bool)>);

pub fn build_key(cell: &CellName, topic: &str) -> (CellId, u64) {
    (cell.id(), xxh3_64(topic.as_bytes()))
}

impl Cursors {
    pub fn get_token(&self, cell: &CellName, topic: &str) -> Option<FencingToken> {
        self.0.get(&build_key(cell, topic)).map(|(cursor, _)| cursor.token)
    }

    /// True if the feed of `source` has delivered the events of `cell` up to `token`.
    pub fn has_delivered(&self, source: CellId, cell: CellId, token: FencingToken) -> bool {
        let mut cursors = self.0.range((cell, 0)..=(cell, u64::MAX));
        cursors
            .any(|(_, (cursor, _))| cursor.complete_source == Some(source) && cursor.token >= token)
    }

    pub fn load_cursor(&mut self, cell: CellId, topic_hash: u64, cursor: Cursor) {
        self.raise_cursor((cell, topic_hash), cursor, true);
    }

    /// With a `record`, also stores the cursor.
    pub fn advance_cursor(
        &mut self,
        cell: &CellName,
        topic: &str,
        event: &Event,
        complete_source: Option<CellId>,
        record: Option<&mut RecordWriter>,
    ) {
        let (key, cursor) = (
            build_key(cell, topic),
            Cursor { token: event.token, time: event.swarm_time, complete_source },
        );
        self.raise_cursor(key, cursor, record.is_some());
        if let Some(record) = record {
            record.put_entry(EntryKey::Cursor(key.0, key.1), &cursor);
        }
    }

    fn raise_cursor(&mut self, key: (CellId, u64), cursor: Cursor, is_stored: bool) {
        let entry = self.0.entry(key).or_insert((cursor, is_stored));
        *entry =
            (if cursor.token > entry.0.token { cursor } else { entry.0 }, is_stored || entry.1);
    }

    /// Removes the cursors before `time`, which no feed delivers again, except those of `kept_cells`.
    pub fn remove_before(
        &mut self,
        time: SwarmTime,
        kept_cells: &[CellId],
        record: &mut RecordWriter,
    ) {
        let removed = self.0.extract_if(.., |(cell, _), (cursor, _)| {
            cursor.time < time && !kept_cells.contains(cell)
        });
        for ((cell, topic_hash), _) in removed.filter(|(_, (_, is_stored))| *is_stored) {
            record.delete_entry(EntryKey::Cursor(cell, topic_hash));
        }
    }

    pub fn has_stored_cursors(&self) -> bool {
        self.0.values().any(|(_, is_stored)| *is_stored)
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len() * size_of::<((CellId, u64), (Cursor, bool))>()
    }
}
