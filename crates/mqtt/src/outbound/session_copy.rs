//! The part of one replica's copy of a record that a connection uses until the record is loaded.
//!
//! # Invariant
//!
//! The copy may be stale, so it shows only that a command is finished, and never that it is unsent.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use cellswarm_types::{CellError, CellId, Event, EventPosition, FencingToken};
use serde::{Deserialize, Serialize};

use super::cursors::Cursors;
use super::delivery::StoredDelivery;
use super::filter::StoredFilter;
use super::topics::{TopicKey, build_topic_key};
use crate::session_store::{EntryKey, decode_value};

/// Bounds the size of a copy.
const MAX_CURSOR_COUNT: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub struct SessionCopy {
    pub(super) filters: BTreeMap<String, StoredFilter>,
    /// By hash of the feed's source.
    pub(super) positions: BTreeMap<CellId, EventPosition>,
    /// The commands that the client has not acknowledged.
    pub(super) packet_ids: BTreeMap<(TopicKey, FencingToken), NonZeroU16>,
    pub(super) abandoned_pages: Vec<(u16, u128)>,
    pub(super) resent_pages: Vec<(u16, u128)>,
    pub(super) route_revision: u64,
    pub(super) cursors: Cursors,
    /// True once the connection's node has seen no majority of the members.
    #[serde(skip)]
    pub(super) was_isolated: bool,
}

impl SessionCopy {
    pub fn add_entry(&mut self, key: EntryKey, entry: &[u8]) -> Result<(), CellError> {
        match key {
            EntryKey::Filter(text) => {
                self.filters.insert(text, StoredFilter::decode_entry(entry)?);
            }
            EntryKey::Position(id) => _ = self.positions.insert(CellId(id), decode_value(entry)?),
            EntryKey::Delivery(packet_id) => {
                let (_, _, (cell, topic, event, ..)): (u64, bool, StoredDelivery) =
                    decode_value(entry)?;
                let key = (build_topic_key(&cell, &topic), Event::from(event).token);
                self.packet_ids.insert(key, packet_id);
            }
            EntryKey::AbandonedIds(index) => {
                self.abandoned_pages.push((index, decode_value(entry)?))
            }
            EntryKey::ResentIds(index) => self.resent_pages.push((index, decode_value(entry)?)),
            EntryKey::RouteRevision => self.route_revision = decode_value(entry)?,
            EntryKey::Cursor(cell, hash) => {
                self.cursors.load_cursor((cell, hash), entry)?;
                self.cursors.truncate_cursors(MAX_CURSOR_COUNT);
            }
            EntryKey::CursorOverflow => self.cursors.load_overflow_time(decode_value(entry)?),
            _ => {}
        }
        Ok(())
    }
}
