//! Calendar time: an *estimate* that handlers read, and an *anchor* that verifies it.
//!
//! The anchor ties UTC to a timeline, so it is valid exactly while that timeline has an upper bound.
//!
//! # Invariant
//!
//! The estimate decreases only with a new epoch, which only an operator starts. After an outage of
//! unknown length it resumes above every value that a handler can have read.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CALENDAR_TOLERANCE_MS, ClockBounds, TimelineId, Timestamp, UnixTime, convert_to_us,
};
use serde::{Deserialize, Serialize};

use super::timelines::TimelineTable;

const TOLERANCE_US: i64 = CALENDAR_TOLERANCE_MS as i64 * 1000;
/// An estimate that is further ahead of the anchor is unverified. It exceeds the margin of an
/// outage's measurement, which is the lead after a short outage.
const MAX_VERIFIED_LEAD_US: i64 = TOLERANCE_US * 3 / 8;
/// An estimate that is ahead by at most this runs at half speed until it is right. It exceeds the
/// longest lease.
const MAX_SLEWED_LEAD_US: i64 = 90_000_000;
/// Exceeds the interval between two checks of the lease.
const MIN_REMAINING_LEASE_US: i64 = 3_000_000;
/// The anchor follows the wall clocks once it is this far outside their bounds.
const MIN_CORRECTION_US: i64 = 100_000;

/// What has verified calendar time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CalendarSource {
    WallClocks,
    Operator,
}

/// The derived order makes all nodes choose the same one of two concurrent revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Anchor {
    revision: u64,
    pub timeline: TimelineId,
    /// Unix time minus the reading of `timeline`.
    offset_us: i64,
    source: CalendarSource,
    /// The wall clocks agree on another time than the operator's, so they cannot verify it.
    overrules_wall_clocks: bool,
}

/// A node's durable statement that its estimate stays below `unix_us + duration_us` until it has
/// stored a later lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Lease {
    unix_us: i64,
    duration_us: i64,
    /// A timeline, and its reading when the estimate was `unix_us`.
    start: (TimelineId, i64),
}

/// The part of the calendar that is stored and sent to peers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CalendarState {
    pub(super) epoch: u64,
    estimate_us: i64,
    anchor: Option<Anchor>,
    /// A lease from before a restart, which the estimate does not reflect yet.
    lease: Option<Lease>,
}

impl Lease {
    fn get_limit_us(&self) -> i64 {
        self.unix_us.saturating_add(self.duration_us)
    }
}

impl CalendarState {
    pub(super) fn from_estimate(time: UnixTime) -> Self {
        Self { estimate_us: convert_to_us(time), ..Self::default() }
    }

    /// Returns the upper bound of the time for which a node ran after it had stored this state.
    pub(super) fn get_max_unstored_ms(&self, table: &TimelineTable) -> u64 {
        self.lease.map_or(0, |Lease { duration_us, start: (timeline, start_us), .. }| {
            let max_us = table.get_bounds(timeline).and_then(|bounds| bounds.max_us);
            let elapsed_us = max_us.map_or(i64::MAX, |max_us| max_us.saturating_sub(start_us));
            (elapsed_us.min(duration_us).max(0) as u64).div_ceil(1000)
        })
    }
}

pub(super) struct Calendar {
    state: CalendarState,
    /// The local time of `state.estimate_us` and `anchor_time_us`.
    timestamp: Timestamp,
    /// Unix time according to the anchor, if that is valid.
    anchor_time_us: Option<i64>,
}

impl Calendar {
    pub fn new(now: Timestamp, state: CalendarState) -> Self {
        Self { state, timestamp: now, anchor_time_us: None }
    }

    pub fn get_epoch(&self) -> u64 {
        self.state.epoch
    }

    pub fn get_anchor(&self) -> Option<Anchor> {
        self.state.anchor
    }

    /// Returns the estimate, and its source if it is verified.
    pub fn read_time(&self, now: Timestamp) -> (i64, Option<CalendarSource>) {
        let elapsed_us = (now - self.timestamp).as_micros() as i64;
        let estimate_us = self.state.estimate_us;
        match self.anchor_time_us {
            Some(anchor_us) if estimate_us.saturating_sub(anchor_us) <= MAX_SLEWED_LEAD_US => {
                let anchor_us = anchor_us.saturating_add(elapsed_us);
                let time_us = anchor_us.max(estimate_us.saturating_add(elapsed_us / 2));
                let anchor =
                    self.state.anchor.filter(|_| time_us - anchor_us <= MAX_VERIFIED_LEAD_US);
                (time_us, anchor.map(|anchor| anchor.source))
            }
            _ => (estimate_us.saturating_add(elapsed_us), None),
        }
    }

    pub fn get_state(&self, now: Timestamp) -> CalendarState {
        CalendarState { estimate_us: self.read_time(now).0, ..self.state }
    }

    /// Returns the state to store, given that the next write completes within `lease_duration`.
    pub fn create_stored_state(
        &self,
        now: Timestamp,
        table: &TimelineTable,
        lease_duration: Duration,
    ) -> CalendarState {
        let state = self.get_state(now);
        let duration_us = lease_duration.as_micros() as i64;
        // Just after a restart, too few nodes have stored the current timeline to measure an outage on it.
        let start = state
            .anchor
            .and_then(|anchor| Some((anchor.timeline, table.get_midpoint_us(anchor.timeline)?)))
            .unwrap_or_else(|| table.get_current());
        let lease = Lease { unix_us: state.estimate_us, duration_us, start };
        let extended_lease = state.lease.map(|pending| Lease {
            duration_us: self
                .get_max_resumed_us(now)
                .saturating_sub(pending.unix_us)
                .saturating_add(duration_us),
            ..pending
        });
        CalendarState { lease: extended_lease.or(Some(lease)), ..state }
    }

    /// Returns the most that the estimate can be once the pending lease is applied.
    fn get_max_resumed_us(&self, now: Timestamp) -> i64 {
        self.state.lease.iter().map(Lease::get_limit_us).fold(self.read_time(now).0, i64::max)
    }

    /// True if the estimate has stepped to, or close to, the end of the lease in `stored`.
    pub fn needs_new_lease(&self, stored: &CalendarState) -> bool {
        let time_us = self.get_max_resumed_us(self.timestamp);
        stored.lease.is_none_or(|lease| {
            lease.get_limit_us().saturating_sub(time_us) < MIN_REMAINING_LEASE_US
        })
    }

    /// Call this after each change of `table` or of the anchor.
    pub fn refresh_estimate(&mut self, now: Timestamp, table: &TimelineTable) {
        (self.state, self.timestamp) = (self.get_state(now), now);
        self.anchor_time_us = self.state.anchor.and_then(|anchor| {
            Some(table.get_midpoint_us(anchor.timeline)?.saturating_add(anchor.offset_us))
        });
    }

    /// Returns true if the estimate has stepped forward by more than the tolerance.
    pub fn merge_state(
        &mut self,
        now: Timestamp,
        table: &TimelineTable,
        received: CalendarState,
    ) -> bool {
        self.refresh_estimate(now, table);
        let (previous_us, source) = self.read_time(now);
        let state = &mut self.state;
        if received.epoch > state.epoch {
            *self = Self::new(now, received);
        } else if received.epoch == state.epoch {
            // A peer that is far ahead of verified time has a faulty monotonic clock.
            if source.is_none()
                || received.estimate_us.saturating_sub(previous_us) <= MAX_SLEWED_LEAD_US
            {
                state.estimate_us = state.estimate_us.max(received.estimate_us);
            }
            let anchors = state.anchor.into_iter().chain(received.anchor);
            state.anchor = anchors
                .max_by_key(|&anchor| (table.get_midpoint_us(anchor.timeline).is_some(), anchor));
            let leases = state.lease.into_iter().chain(received.lease);
            state.lease = leases.max_by_key(Lease::get_limit_us);
        }
        self.refresh_estimate(now, table);
        self.state.estimate_us.saturating_sub(previous_us) > TOLERANCE_US
    }

    /// True if the length of this node's outage is known, or does not matter.
    pub fn can_resume_exactly(&self, table: &TimelineTable) -> bool {
        self.anchor_time_us.is_some()
            || self.state.lease.is_some_and(|lease| table.get_midpoint_us(lease.start.0).is_some())
    }

    /// Raises the estimate above every value that was read under the pending lease. Returns true
    /// if it used the upper bound of a site-wide outage, which a second measurement may not reach.
    pub fn apply_lease(&mut self, table: &TimelineTable) -> bool {
        let Some(Lease { unix_us, duration_us, start: (timeline, start_us) }) =
            self.state.lease.take()
        else {
            return false;
        };
        let elapsed_us = match table.get_bounds(timeline).zip(table.get_midpoint_us(timeline)) {
            Some((bounds, midpoint_us)) => (midpoint_us.saturating_sub(start_us).min(duration_us))
                .max(bounds.min_us.saturating_sub(start_us)),
            None if self.anchor_time_us.is_some()
                || is_mutation_active("ignore_calendar_lease") =>
            {
                0
            }
            None => duration_us,
        };
        let resumed_us = unix_us.saturating_add(elapsed_us);
        // Verified time may have been slewed since the lease, and must not get its lead back.
        if self.read_time(self.timestamp).1.is_none() {
            self.state.estimate_us = self.state.estimate_us.max(resumed_us);
        }
        // If no running node has carried the estimate across the outage, earlier readings can exceed
        // verified time by their lead and by the error of the measurement.
        if !table.has_heartbeat(timeline)
            && let Some(max_us) = table.get_bounds(timeline).and_then(|bounds| bounds.max_us)
        {
            let max_read_us =
                unix_us.saturating_add(max_us.saturating_sub(start_us).min(duration_us));
            self.state.estimate_us = self.state.estimate_us.max(max_read_us);
            return max_us.saturating_sub(start_us) < duration_us;
        }
        false
    }

    /// Does nothing unless `epoch` is new.
    pub fn set_time(&mut self, now: Timestamp, table: &TimelineTable, epoch: u64, time: UnixTime) {
        if epoch > self.state.epoch {
            *self = Self::new(now, CalendarState { epoch, ..CalendarState::from_estimate(time) });
            self.replace_anchor(table, convert_to_us(time), CalendarSource::Operator, false);
        }
    }

    /// Follows the bounds on which the wall clocks agree, and moves the anchor to the current
    /// timeline. `sources_revision` orders the choice of time sources among the epochs.
    pub fn update_anchor(
        &mut self,
        table: &TimelineTable,
        wall_time: Option<ClockBounds>,
        sources_revision: u64,
    ) {
        let wall_us = wall_time.and_then(ClockBounds::get_midpoint_us);
        let has_operator_priority = self.state.epoch > sources_revision;
        let Some((anchor, mut time_us)) = self.state.anchor.zip(self.anchor_time_us) else {
            let is_overruled = self.state.anchor.is_some_and(|anchor| anchor.overrules_wall_clocks);
            if let Some(wall_us) = wall_us.filter(|_| !(is_overruled && has_operator_priority)) {
                self.replace_anchor(table, wall_us, CalendarSource::WallClocks, false);
            }
            return;
        };
        if !table.is_reference() {
            return;
        }
        let Anchor { mut source, mut overrules_wall_clocks, .. } = anchor;
        if let Some((wall_us, width_us)) =
            wall_us.zip(wall_time.and_then(ClockBounds::get_width_us))
        {
            let error_us = wall_us.saturating_sub(time_us).saturating_abs() - width_us / 2;
            let is_conflict = error_us > TOLERANCE_US;
            if !has_operator_priority {
                source = CalendarSource::WallClocks;
            }
            overrules_wall_clocks = is_conflict && source == CalendarSource::Operator;
            if error_us > MIN_CORRECTION_US && !overrules_wall_clocks {
                time_us = wall_us;
            }
        }
        let updated =
            Anchor { timeline: table.get_current().0, source, overrules_wall_clocks, ..anchor };
        if updated != anchor || Some(time_us) != self.anchor_time_us {
            self.replace_anchor(table, time_us, source, overrules_wall_clocks);
        }
    }

    fn replace_anchor(
        &mut self,
        table: &TimelineTable,
        unix_us: i64,
        source: CalendarSource,
        overrules_wall_clocks: bool,
    ) {
        let (timeline, time_us) = table.get_current();
        let revision = self.state.anchor.map_or(0, |anchor| anchor.revision.saturating_add(1));
        let offset_us = unix_us.saturating_sub(time_us);
        self.state.anchor =
            Some(Anchor { revision, timeline, offset_us, source, overrules_wall_clocks });
        self.anchor_time_us = Some(unix_us);
    }
}
