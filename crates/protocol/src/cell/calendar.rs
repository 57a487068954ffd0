//! Keeps a cell's calendar time at or above every time that its handlers have read, even on a host
//! whose clock is behind the previous host's. See journal/swarm-clock.md.
//!
//! # Invariant
//!
//! A run's result leaves the host only after a lower bound or a lease that covers the time it has read is
//! committed. No node's clock has to be stored or current for that.
//!
//! A directory cell keeps one lower bound for all of its names that are absent, and a new cell starts with it.

use std::time::Duration;

use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ClockInstant, ClockReading, Section, UnixTime, Value, Version};
use serde::{Deserialize, Serialize};

use super::{CellEditor, MetadataKey};

const BOUND_KEY: [u8; 1] = [MetadataKey::CalendarBound as u8];
/// Read-only methods that read a steady clock cause one write in this time.
const LEASE_DURATION_MS: u64 = 10_000;
/// Allows for small corrections of the clock, and for the uncertainty of the elapsed time.
const LEASE_MARGIN_MS: u64 = 250;
/// An epoch that a new host has not learned after this long was lost before any node stored it.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CalendarBound {
    /// The lower bound ends when an operator sets the time.
    calendar_epoch: u64,
    unix_ms: UnixTime,
    lease: Option<ReadLease>,
}

pub(super) fn is_calendar_bound_key(section: Section, key: &[u8]) -> bool {
    section == Section::Metadata && key == BOUND_KEY
}

/// A bound on the times that read-only calls of a cell have read before its creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialCalendarBound {
    calendar_epoch: u64,
    unix_ms: UnixTime,
}

impl InitialCalendarBound {
    /// Returns the value with which the cell starts.
    pub(crate) fn create_value(self) -> Value {
        let Self { calendar_epoch, unix_ms } = self;
        let entry = encode(&CalendarBound { calendar_epoch, unix_ms, lease: None });
        let mut value = Value::default();
        value[Section::Metadata].set(&BOUND_KEY, Some(entry.into()));
        value
    }
}

/// Lets the host that created `version` show later times than the lower bound, without a write.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ReadLease {
    version: Version,
    start: ClockInstant,
    /// The host's calendar time at `start`.
    unix_ms: UnixTime,
}

impl ReadLease {
    /// Returns the highest time that the host may show `elapsed_ms` after `start`.
    fn get_limit_ms(self, elapsed_ms: u64) -> UnixTime {
        let duration_ms = elapsed_ms.saturating_add(LEASE_MARGIN_MS).min(LEASE_DURATION_MS);
        self.unix_ms.saturating_add(duration_ms)
    }

    fn covers_reading(self, clock: &ClockReading) -> bool {
        clock.calendar.unix_ms <= self.get_limit_ms(clock.get_min_elapsed_ms(self.start))
    }
}

impl CellEditor<'_> {
    pub(super) fn apply_calendar_bound(&mut self) {
        let bound: CalendarBound = self.get_metadata(MetadataKey::CalendarBound);
        let min_ms = bound.unix_ms.max(self.get_inherited_limit_ms(bound));
        let ClockReading { calendar, calendar_epoch, .. } = &mut self.clock;
        if bound.calendar_epoch > *calendar_epoch && self.node.hosting_duration < EPOCH_TIMEOUT {
            (calendar.unix_ms, calendar.is_verified, self.host_unix_ms) = (min_ms, false, None);
        } else if bound.calendar_epoch == *calendar_epoch && min_ms > calendar.unix_ms {
            calendar.replace_time(min_ms);
        }
    }

    /// Precedes a run. The limit of an earlier host's lease can decrease during the run, as the
    /// bounds on the elapsed time narrow, so a time that derives from it is stored first.
    pub(super) fn store_inherited_limit(&mut self) {
        if self.is_clock_ready() && self.host_unix_ms < Some(self.clock.calendar.unix_ms) {
            self.store_calendar_bound(false);
        }
    }

    /// Stores a lower bound unless the cell has one of the host's epoch, so that a later host can tell
    /// that it has missed a `time set`.
    pub(super) fn store_calendar_epoch(&mut self) {
        let bound: CalendarBound = self.get_metadata(MetadataKey::CalendarBound);
        if bound.calendar_epoch < self.clock.calendar_epoch {
            self.store_calendar_bound(false);
        }
    }

    /// Follows a run that has read the time.
    pub(super) fn store_calendar_bound(&mut self, is_read_only: bool) {
        let Some(host_unix_ms) = self.host_unix_ms else { return };
        let (calendar_epoch, unix_ms) = (self.clock.calendar_epoch, self.clock.calendar.unix_ms);
        let bound: CalendarBound = self.get_metadata(MetadataKey::CalendarBound);
        let is_same_epoch = bound.calendar_epoch == calendar_epoch;
        let mut lease = bound.lease.filter(|&lease| {
            is_same_epoch && !self.is_inherited(lease) && lease.covers_reading(&self.clock)
        });
        if is_read_only {
            let is_covered = lease.is_some() || is_same_epoch && unix_ms <= bound.unix_ms;
            if is_covered || is_mutation_active("read_time_without_lease") {
                return;
            }
            let (version, start) = (self.new_version, self.clock.get_instant());
            lease = Some(ReadLease { version, start, unix_ms: host_unix_ms });
        }
        let bound = CalendarBound { calendar_epoch, unix_ms, lease };
        self.set_metadata(MetadataKey::CalendarBound, bound);
    }

    /// False while the node is starting, and may be about to learn the length of its outage.
    pub(super) fn is_clock_ready(&self) -> bool {
        self.clock.timelines.is_complete || self.clock.calendar.is_verified
    }

    /// Returns a bound on the times that this directory cell has shown since the time was last set.
    pub(super) fn get_initial_calendar_bound(&self) -> Option<InitialCalendarBound> {
        let bound: CalendarBound = self.get_metadata(MetadataKey::CalendarBound);
        let limit_ms = bound.lease.map_or(0, |lease| lease.get_limit_ms(u64::MAX));
        let unix_ms = bound.unix_ms.max(limit_ms.min(self.clock.calendar.unix_ms));
        let is_current =
            bound.calendar_epoch == self.clock.calendar_epoch || self.host_unix_ms.is_none();
        (is_current && unix_ms > 0)
            .then_some(InitialCalendarBound { calendar_epoch: bound.calendar_epoch, unix_ms })
    }

    fn is_inherited(&self, lease: ReadLease) -> bool {
        lease.version <= self.node.adopted_version
    }

    /// Returns the highest time that an earlier host can have shown under the lease of `bound`.
    fn get_inherited_limit_ms(&self, bound: CalendarBound) -> UnixTime {
        bound.lease.filter(|&lease| self.is_inherited(lease)).map_or(0, |lease| {
            lease.get_limit_ms(self.clock.get_max_elapsed_ms(lease.start).unwrap_or(u64::MAX))
        })
    }
}
