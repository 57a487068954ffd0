//! Moves [`SpareBlocks`] from the session's record to the connection's zone, and back from a previous zone.

use std::ops::Range;

use bytes::Bytes;
use cellswarm_delivery::SPARE_BLOCK_COUNT;

use crate::connection::ConnectionContext;
use crate::session_store::{EntryKey, Revision, SpareBlocks, decode_value};

/// A zone that has fewer than [`MIN_ZONE_BLOCK_COUNT`] gets this many.
const ADDED_BLOCK_COUNT: u16 = 128;
const MIN_ZONE_BLOCK_COUNT: usize = 64;

#[derive(Default)]
pub struct SpareSupply {
    /// The numbers that the loaded record has. `None` if it has never given any to a zone.
    recorded: Option<Range<u16>>,
    /// True if the zone needs more.
    is_low: bool,
    /// The numbers that the zone gets once the record has committed their removal.
    pending: Option<(Revision, Range<u16>)>,
}

impl SpareSupply {
    pub fn load_record(&mut self, entries: &[(EntryKey, Bytes)]) {
        let entry = entries.iter().find(|(key, _)| *key == EntryKey::SpareBlocks);
        self.recorded = entry.map(|(_, value)| decode_value(value).unwrap_or_default());
    }

    /// Takes the numbers that the zone's entry has, for a session with a filter at QoS 2.
    pub fn handle_zone_numbers(&mut self, numbers: Range<u16>) {
        self.is_low = numbers.len() < MIN_ZONE_BLOCK_COUNT && self.pending.is_none();
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Returns the unused `numbers` of a deleted entry to the record.
    pub fn restore_numbers(&mut self, connection: &mut ConnectionContext, numbers: Range<u16>) {
        if let Some(recorded) = &mut self.recorded
            && !numbers.is_empty()
            && numbers.end == recorded.start
        {
            recorded.start = numbers.start;
            connection.record.put_entry(EntryKey::SpareBlocks, recorded);
        }
    }

    /// Returns the blocks that the caller must add to the zone's entry now.
    pub fn poll_blocks(&mut self, connection: &mut ConnectionContext) -> Option<SpareBlocks> {
        if self.is_low && !connection.record.is_unavailable(connection.now) {
            self.is_low = false;
            let recorded = self.recorded.get_or_insert_with(|| {
                // A client can keep a packet from an earlier session.
                let start = rand::random_range(0..SPARE_BLOCK_COUNT);
                start..start + SPARE_BLOCK_COUNT
            });
            let numbers = recorded.start..recorded.end.min(recorded.start + ADDED_BLOCK_COUNT);
            if !numbers.is_empty() {
                recorded.start = numbers.end;
                self.pending =
                    Some((connection.record.put_entry(EntryKey::SpareBlocks, recorded), numbers));
            }
        }
        let (_, numbers) =
            self.pending.take_if(|(revision, _)| connection.record.is_committed(*revision))?;
        Some(SpareBlocks { epoch: connection.terms.epoch, numbers })
    }
}
