//! True time, and the boards' right and wrong wall clocks.

use std::cell::Cell;
use std::time::Duration;

use cellswarm_runtime::{WallClockOrigin, WallClockSample};
use cellswarm_types::{Timestamp, UnixTime};

use crate::random::Random;

/// The Unix time at which each simulation starts.
pub(crate) const START_TIME: UnixTime = 1_800_000_000_000;
const DAY_MS: i64 = 24 * 3600 * 1000;
const WRONG_OFFSETS_MS: [i64; 6] =
    [-400 * DAY_MS, -3_600_000, -20_000, 20_000, 3_600_000, 400 * DAY_MS];

#[derive(Default)]
pub(crate) struct TrueClock {
    pub now: Cell<Timestamp>,
    /// Time that has passed for every clock, without any event.
    pub skipped_duration: Cell<Duration>,
    /// Set once a monotonic clock has jumped or changed its rate, which voids the promises on time.
    pub has_faulty_monotonic_clock: Cell<bool>,
}

impl TrueClock {
    pub fn get_unix_ms(&self) -> UnixTime {
        START_TIME + (self.now.get() + self.skipped_duration.get()).0 / 1000
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum WallClockKind {
    #[default]
    Right,
    /// Starts in 1970.
    Absent,
    /// Starts at the time at which it stopped.
    Saved,
    /// Appears synchronized, and has another error after each start.
    Wrong,
}

#[derive(Default)]
pub(crate) struct WallClock {
    pub kind: WallClockKind,
    /// This clock minus true time.
    offset_ms: i64,
    last_reading: Option<UnixTime>,
}

impl WallClock {
    pub fn restart_clock(&mut self, true_time: UnixTime, random: &mut Random) {
        self.offset_ms = match self.kind {
            WallClockKind::Right => random.draw_index(200) as i64 - 100,
            WallClockKind::Absent => -(true_time as i64),
            WallClockKind::Saved => {
                self.last_reading.unwrap_or(true_time) as i64 - true_time as i64
            }
            WallClockKind::Wrong => random.draw_element(&WRONG_OFFSETS_MS),
        };
    }

    /// Every start of a process counts as a boot of its board.
    pub fn take_sample(&mut self, true_time: UnixTime) -> WallClockSample {
        let origin = match self.kind {
            WallClockKind::Right | WallClockKind::Wrong => WallClockOrigin::Synchronized,
            WallClockKind::Absent => WallClockOrigin::Unknown,
            WallClockKind::Saved => WallClockOrigin::Restored,
        };
        let unix_ms = *self.last_reading.insert(true_time.saturating_add_signed(self.offset_ms));
        WallClockSample { unix_ms, origin, boot: None }
    }
}
