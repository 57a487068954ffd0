//! The blocks of packet IDs that a zone assigns to the cells of a session while its record is unavailable.
//!
//! # Invariant
//!
//! A number is in the record, in one [`ZoneCopy`], or used. It leaves one place before it enters the next,
//! so a failure can lose it, but cannot give it to two cells.

use std::ops::Range;

use cellswarm_control::Control;
use cellswarm_types::CellError;
use serde::{Deserialize, Serialize};

use super::zone_copy::{ZoneChange, update_zone_copy};
use super::{ClientKey, ZoneCopy};
use crate::epoch::ConnectionEpoch;

/// This format is stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SpareBlocks {
    /// Of the connection that has taken them from the record.
    pub epoch: ConnectionEpoch,
    pub numbers: Range<u16>,
}

impl SpareBlocks {
    /// Returns no numbers if they belong to a session before that of `session_epoch`.
    pub fn get_numbers(&self, session_epoch: ConnectionEpoch) -> Range<u16> {
        if self.epoch >= session_epoch { self.numbers.clone() } else { Range::default() }
    }
}

/// Adds `added` to the client's entry in `zone`, if the same connection has written that.
pub async fn add_spare_blocks(
    control: &Control,
    (zone, client_key): (&str, ClientKey),
    session_epoch: ConnectionEpoch,
    added: SpareBlocks,
) -> Result<(), CellError> {
    let add_blocks = |stored: Option<ZoneCopy>| {
        let copy = stored.filter(|copy| copy.epoch == added.epoch).and_then(|mut copy| {
            let Range { start, end } = copy.spare_blocks.get_numbers(session_epoch);
            copy.spare_blocks = added.clone();
            if end == added.numbers.start {
                copy.spare_blocks.numbers.start = start;
            }
            // An earlier attempt may have committed.
            (end != added.numbers.end).then_some(copy)
        });
        (copy.map_or(ZoneChange::None, ZoneChange::Write), ())
    };
    update_zone_copy(control, (zone, client_key), add_blocks).await
}

/// Removes up to `count` numbers from the client's entry in `zone`, and returns them.
pub async fn take_spare_blocks(
    control: &Control,
    (zone, client_key): (&str, ClientKey),
    session_epoch: ConnectionEpoch,
    count: u16,
) -> Result<Range<u16>, CellError> {
    let take_blocks = |stored: Option<ZoneCopy>| {
        let mut copy = stored.unwrap_or_default();
        let Range { start, end } = copy.spare_blocks.get_numbers(session_epoch);
        let taken = start..end.min(start.saturating_add(count));
        copy.spare_blocks.numbers.start = taken.end;
        (if taken.is_empty() { ZoneChange::None } else { ZoneChange::Write(copy) }, taken)
    };
    update_zone_copy(control, (zone, client_key), take_blocks).await
}
