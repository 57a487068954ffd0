//! The commands of each cell that a connection with a cross-cell filter has already queued.
//!
//! Such a feed resumes from a time, not from a token, and can overlap other feeds. So it can read a
//! command again. A cursor is removed once every such feed has passed its time.

use std::collections::BTreeMap;

use cellswarm_types::{CellError, CellId, Event, FencingToken, SwarmTime};
use serde::{Deserialize, Serialize};

use super::feed::{Feed, hash_event_name};
use super::topics::TopicKey;
use crate::session_store::{EntryKey, RecordWriter, decode_value};

/// Bounds the size of a session's record.
const MAX_STORED_COUNT: usize = 8192;
/// Applies while the record's cell refuses writes because it is full.
const OVER_QUOTA_DIVISOR: usize = 32;

/// The commands of one cell that one feed has passed. This format is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cursor {
    last: FencingToken,
    time: SwarmTime,
    /// Limits the cursor to the event name, or to the topic, with this hash.
    scope: Option<CellId>,
    first: FencingToken,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Cursors {
    /// By cell and hash of the feed's source. The flag is true if the record has the cursor.
    entries: BTreeMap<(CellId, u64), (Cursor, bool)>,
    stored_count: usize,
    /// The latest time of a cursor that did not fit into the record.
    overflow_time: Option<SwarmTime>,
    /// The `overflow_time` of earlier connections: they may have delivered any command up to it.
    pub uncertain_time: Option<SwarmTime>,
}

impl Cursors {
    pub fn load_cursor(&mut self, key: (CellId, u64), value: &[u8]) -> Result<(), CellError> {
        // A cursor of disk format 3 covers all earlier commands of the topic in its key.
        let convert_format_3 = |(last, time, _): (_, _, Option<CellId>)| Cursor {
            last,
            time,
            scope: Some(CellId(key.1)),
            first: FencingToken::default(),
        };
        let cursor = decode_value(value).or_else(|_| decode_value(value).map(convert_format_3))?;
        self.entries.insert(key, (cursor, true));
        self.stored_count += 1;
        Ok(())
    }

    /// Replaces the cursors beyond `max_count` with their latest time.
    pub fn truncate_cursors(&mut self, max_count: usize) {
        while self.entries.len() > max_count
            && let Some((_, (cursor, _))) = self.entries.pop_last()
        {
            self.load_overflow_time(cursor.time);
        }
    }

    pub fn load_overflow_time(&mut self, time: SwarmTime) {
        let time = time.max(self.uncertain_time.unwrap_or_default());
        (self.overflow_time, self.uncertain_time) = (Some(time), Some(time));
    }

    fn list_cursors(&self, cell: CellId) -> impl Iterator<Item = &Cursor> {
        self.entries.range((cell, 0)..=(cell, u64::MAX)).map(|(_, (cursor, _))| cursor)
    }

    pub fn contains_command(
        &self,
        (cell, topic_hash): TopicKey,
        name: &str,
        token: FencingToken,
    ) -> bool {
        let scopes = [hash_event_name(name).get().into(), topic_hash];
        self.list_cursors(cell).any(|cursor| {
            cursor.scope.is_none_or(|scope| scopes.contains(&scope.0))
                && (cursor.first..=cursor.last).contains(&token)
        })
    }

    /// True if `feed`, or one of all event names of its cells, has passed a command of `cell` with
    /// `token` or a higher one.
    pub fn has_reached(&self, feed: &Feed, cell: CellId, token: FencingToken) -> bool {
        [feed.hash_source(), feed.subscription.selector_id().0].into_iter().any(|source_hash| {
            self.entries.get(&(cell, source_hash)).is_some_and(|(cursor, _)| cursor.last >= token)
        })
    }

    /// With a `record`, also stores the cursor.
    pub fn advance_cursor(
        &mut self,
        feed: &Feed,
        cell: CellId,
        command: &Event,
        record: Option<&mut RecordWriter>,
    ) {
        let (source_hash, token) = (feed.hash_source(), command.token);
        let scope = feed.event_name_hash.map(|hash| CellId(hash.get().into()));
        let initial = (Cursor { last: token, time: 0, scope, first: token }, false);
        let (cursor, is_stored) = self.entries.entry((cell, source_hash)).or_insert(initial);
        if token <= cursor.last && *is_stored {
            return;
        }
        (cursor.last, cursor.time) = (cursor.last.max(token), cursor.time.max(command.swarm_time));
        if let Some(record) = record {
            self.stored_count += usize::from(!std::mem::replace(is_stored, true));
            record.put_entry(EntryKey::Cursor(cell, source_hash), cursor);
        }
    }

    /// Replaces too many stored cursors with their latest time. In a full record they would block
    /// the commands whose delivery makes them obsolete.
    pub fn shrink_record(&mut self, record: &mut RecordWriter) {
        let divisor = if record.is_over_quota() { OVER_QUOTA_DIVISOR } else { 1 };
        if self.stored_count <= MAX_STORED_COUNT / divisor {
            return;
        }
        for (&(cell, source_hash), (cursor, is_stored)) in &mut self.entries {
            if std::mem::take(is_stored) {
                record.delete_entry(EntryKey::Cursor(cell, source_hash));
                self.overflow_time = self.overflow_time.max(Some(cursor.time));
            }
        }
        self.stored_count = 0;
        record.put_entry(EntryKey::CursorOverflow, &self.overflow_time.unwrap_or_default());
    }

    /// `min_time` is the earliest position of a cross-cell feed. Returns true if `record` changed.
    pub fn remove_cursors(
        &mut self,
        min_time: SwarmTime,
        is_obsolete: impl Fn(CellId, SwarmTime) -> bool,
        record: &mut RecordWriter,
    ) -> bool {
        let previous = (self.stored_count, self.overflow_time);
        let removed =
            self.entries.extract_if(.., |(cell, _), (cursor, _)| is_obsolete(*cell, cursor.time));
        for ((cell, source_hash), _) in removed.filter(|(_, (_, is_stored))| *is_stored) {
            record.delete_entry(EntryKey::Cursor(cell, source_hash));
            self.stored_count -= 1;
        }
        if self.overflow_time.take_if(|time| *time < min_time).is_some() {
            record.delete_entry(EntryKey::CursorOverflow);
        }
        previous != (self.stored_count, self.overflow_time)
    }

    pub fn count_bytes(&self) -> usize {
        self.entries.len() * size_of::<((CellId, u64), (Cursor, bool))>()
    }
}
