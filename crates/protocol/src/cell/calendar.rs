//! Keeps a cell's calendar time at or above every time that its state may contain, even on a host
//! whose clock is slightly behind the previous host's.

use cellswarm_types::{CALENDAR_TOLERANCE_MS, UnixTime};
use serde::{Deserialize, Serialize};

use super::{MetadataKey, Transaction};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CalendarFloor {
    /// The floor ends when an operator sets the time.
    calendar_epoch: u64,
    unix_ms: UnixTime,
}

impl Transaction<'_> {
    pub(super) fn apply_calendar_floor(&mut self) {
        let floor: CalendarFloor = self.get_metadata(MetadataKey::CalendarFloor);
        let calendar = &mut self.clock.calendar;
        if floor.calendar_epoch == self.clock.calendar_epoch && floor.unix_ms > calendar.unix_ms {
            calendar.is_verified &= floor.unix_ms - calendar.unix_ms <= CALENDAR_TOLERANCE_MS;
            calendar.unix_ms = floor.unix_ms;
        }
    }

    pub(super) fn store_calendar_floor(&mut self) {
        let (calendar_epoch, unix_ms) = (self.clock.calendar_epoch, self.clock.calendar.unix_ms);
        self.set_metadata(MetadataKey::CalendarFloor, CalendarFloor { calendar_epoch, unix_ms });
    }
}
