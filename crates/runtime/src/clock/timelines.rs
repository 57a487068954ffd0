//! This node's bounds on the recent timelines, and its choice of the one for new instants.
//!
//! # Invariant
//!
//! The true reading of each timeline is within its bounds. Bounds widen with local time and with
//! each round trip, and lose their upper end at a restart, so bounds from any two nodes may be
//! intersected. The choice of timeline affects only precision and the size of the table.

use std::cmp::Reverse;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ClockBounds, MAX_TIMELINE_COUNT, SwarmTime, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

/// A timeline is no candidate once its owner has not been heard of for this long.
const MAX_HEARTBEAT_AGE_US: i64 = 30_000_000;
const MAX_USABLE_WIDTH_US: i64 = 2_000_000;
/// Lets every node learn of a timeline before instants refer to it.
const SWITCH_DELAY: Duration = Duration::from_secs(3);
/// A larger change of a bound is more than drift and network delay.
const SIGNIFICANT_CHANGE_US: i64 = 1_000_000;
/// A timeline is kept as if its last use were later by this multiple of its period of use, so that
/// the short-lived timelines of a site's start do not displace those from before the outage.
const RETENTION_FACTOR: u64 = 10;
const MAX_RETENTION_BONUS_MS: u64 = 120_000;
/// This many stopped timelines stay in a full table. Each isolated node uses its own timeline, so the
/// end of a network outage can add more recent ones than the table holds.
const RESERVED_TIMELINE_COUNT: usize = 12;
/// Exceeds the time in which ordinary rounds bring the last use of a timeline to every node.
const RECENT_USE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Timeline {
    pub id: TimelineId,
    pub bounds: ClockBounds,
    /// Nodes prefer the running timeline that started first.
    start_time: SwarmTime,
    /// The latest reading that the owner is known to have reached.
    heartbeat_us: Option<i64>,
    /// `None` if no instant refers to this timeline.
    last_use_time: Option<SwarmTime>,
}

impl Timeline {
    fn is_usable(&self) -> bool {
        self.bounds.get_width_us().is_some_and(|width_us| width_us <= MAX_USABLE_WIDTH_US)
    }

    fn is_running(&self) -> bool {
        self.heartbeat_us.is_some_and(|time_us| {
            self.bounds.min_us.saturating_sub(time_us) < MAX_HEARTBEAT_AGE_US
        })
    }

    fn get_retention_rank(&self) -> Option<SwarmTime> {
        let last_use_time = self.last_use_time?;
        let bonus_ms =
            last_use_time.saturating_sub(self.start_time).saturating_mul(RETENTION_FACTOR);
        Some(last_use_time.saturating_add(bonus_ms.min(MAX_RETENTION_BONUS_MS)))
    }
}

fn hash_timelines(timelines: impl Iterator<Item = Timeline>) -> u32 {
    timelines.fold(0, |digest, timeline| {
        digest ^ timeline.id.0.rotate_left(timeline.bounds.max_us.is_some().into())
    })
}

pub(super) struct TimelineTable {
    /// Contains `own`, `candidate` and `current`.
    timelines: Vec<Timeline>,
    /// The local time at which the bounds hold.
    now: Timestamp,
    /// Reads the local monotonic clock.
    own: TimelineId,
    candidate: TimelineId,
    candidate_change_time: Timestamp,
    current: TimelineId,
    /// Set when peers have contradicted the local monotonic clock, as after a suspension.
    is_own_contradicted: bool,
}

impl TimelineTable {
    pub fn new(now: Timestamp, own: TimelineId, mut stored: Vec<Timeline>) -> Self {
        for timeline in &mut stored {
            timeline.heartbeat_us = None;
            if !is_mutation_active("keep_upper_bound_across_restart") {
                timeline.bounds.max_us = None;
            }
        }
        let mut table = Self {
            timelines: stored,
            now,
            own,
            candidate: own,
            candidate_change_time: now,
            current: own,
            is_own_contradicted: false,
        };
        table.start_own_timeline(own, 0);
        table
    }

    pub fn start_own_timeline(&mut self, id: TimelineId, start_time: SwarmTime) {
        let time_us = self.now.0 as i64;
        let (bounds, heartbeat_us) = (ClockBounds::from_exact(time_us), Some(time_us));
        self.timelines.retain(|timeline| timeline.id != id);
        self.timelines.push(Timeline { id, bounds, start_time, heartbeat_us, last_use_time: None });
        (self.own, self.is_own_contradicted) = (id, false);
    }

    pub fn is_own_contradicted(&self) -> bool {
        self.is_own_contradicted
    }

    /// True if this node owns the preferred timeline.
    pub fn is_reference(&self) -> bool {
        self.candidate == self.own && self.current == self.own
    }

    pub fn is_current_used(&self) -> bool {
        self.find_timeline(self.current).is_some_and(|current| current.last_use_time.is_some())
    }

    pub fn get_candidate(&self) -> TimelineId {
        self.candidate
    }

    /// Returns the timeline of new instants, and the midpoint of its bounds.
    pub fn get_current(&self) -> (TimelineId, i64) {
        (self.current, self.get_midpoint_us(self.current).expect("the current timeline is usable"))
    }

    pub fn get_bounds(&self, id: TimelineId) -> Option<ClockBounds> {
        self.find_timeline(id).map(|timeline| timeline.bounds)
    }

    pub fn get_midpoint_us(&self, id: TimelineId) -> Option<i64> {
        self.get_bounds(id)?.get_midpoint_us()
    }

    /// Heartbeats do not survive a restart, so this is false for an `id` from before a site-wide outage.
    pub fn has_heartbeat(&self, id: TimelineId) -> bool {
        self.find_timeline(id).is_some_and(|timeline| timeline.heartbeat_us.is_some())
    }

    pub fn advance_bounds(&mut self, now: Timestamp) {
        let elapsed_us = (now - self.now).as_micros() as i64;
        self.now = now;
        for timeline in &mut self.timelines {
            if timeline.id == self.own {
                timeline.bounds = ClockBounds::from_exact(now.0 as i64);
                timeline.heartbeat_us = Some(now.0 as i64);
            } else {
                timeline.bounds = timeline.bounds.add_elapsed(elapsed_us, Some(elapsed_us));
            }
        }
    }

    /// Returns true if a lower bound has changed significantly.
    pub fn merge_timeline(&mut self, received: Timeline) -> bool {
        let Some(timeline) = self.timelines.iter_mut().find(|entry| entry.id == received.id) else {
            self.timelines.push(received);
            return false;
        };
        timeline.heartbeat_us = timeline.heartbeat_us.max(received.heartbeat_us);
        timeline.last_use_time = timeline.last_use_time.max(received.last_use_time);
        self.merge_bounds(received.id, received.bounds)
    }

    /// Returns true if the lower bound has changed significantly.
    pub fn merge_bounds(&mut self, id: TimelineId, received: ClockBounds) -> bool {
        let Some(timeline) = self.timelines.iter_mut().find(|entry| entry.id == id) else {
            return false;
        };
        let known = timeline.bounds;
        let max_values = known.max_us.into_iter().chain(received.max_us);
        let mut merged = ClockBounds {
            min_us: known.min_us.max(received.min_us),
            max_us: max_values.clone().min(),
        };
        if let Some(width_us @ ..0) = merged.get_width_us() {
            // One of two monotonic clocks is faulty, and later exchanges show which.
            let max_us = max_values.chain([merged.min_us]).max();
            merged = ClockBounds { min_us: known.min_us.min(received.min_us), max_us };
            self.is_own_contradicted |= id == self.own && width_us < -SIGNIFICANT_CHANGE_US;
        }
        if id != self.own || self.is_own_contradicted {
            timeline.bounds = merged;
        }
        timeline.bounds.min_us.abs_diff(known.min_us) > SIGNIFICANT_CHANGE_US as u64
    }

    /// Records that an instant may refer to the current timeline.
    pub fn record_use(&mut self, time: SwarmTime) {
        for timeline in self.timelines.iter_mut().filter(|timeline| timeline.id == self.current) {
            timeline.last_use_time = timeline.last_use_time.max(Some(time));
        }
    }

    /// Chooses the current timeline, and drops the excess timelines other than `retained`.
    pub fn select_timeline(&mut self, retained: Option<TimelineId>) {
        let running = self.timelines.iter().filter(|entry| entry.is_running() && entry.is_usable());
        let first = running.min_by_key(|timeline| (timeline.start_time, timeline.id));
        let candidate = first.map_or(self.own, |timeline| timeline.id);
        if candidate != self.candidate {
            (self.candidate, self.candidate_change_time) = (candidate, self.now);
        }
        let can_wait = self
            .find_timeline(self.current)
            .is_some_and(|current| current.is_usable() && current.last_use_time.is_some());
        if !can_wait || self.now - self.candidate_change_time >= SWITCH_DELAY {
            self.current = candidate;
        }
        let active = [Some(self.current), Some(candidate), Some(self.own), retained];
        self.timelines.sort_by_key(|timeline| {
            let is_active = active.contains(&Some(timeline.id));
            Reverse((
                timeline.id == self.current,
                is_active,
                timeline.get_retention_rank(),
                timeline.id,
            ))
        });
        if self.timelines.len() > MAX_TIMELINE_COUNT {
            self.drop_excess_timelines();
        }
    }

    /// Keeps the first stopped timelines, preferring former references, and as many of the first others as fit.
    fn drop_excess_timelines(&mut self) {
        let mut stopped: Vec<_> =
            self.list_used_timelines().filter(|entry| !entry.is_running()).collect();
        stopped.sort_by_cached_key(|timeline| !self.was_reference(timeline));
        let reserved_ids: Vec<_> =
            stopped.iter().map(|timeline| timeline.id).take(RESERVED_TIMELINE_COUNT).collect();
        let mut free_slots = reserved_ids.len()..MAX_TIMELINE_COUNT;
        self.timelines
            .retain(|timeline| reserved_ids.contains(&timeline.id) || free_slots.next().is_some());
    }

    /// True if `timeline` was in use after all that started before it. Connected nodes
    /// share the one that started first, so this excludes those that only a partition brought into use.
    fn was_reference(&self, timeline: &Timeline) -> bool {
        self.timelines.iter().all(|other| {
            (other.start_time, other.id) >= (timeline.start_time, timeline.id)
                || other.last_use_time < timeline.last_use_time
        })
    }

    /// The current timeline is first after [`Self::select_timeline`].
    pub fn list_bounds(&self) -> Vec<(TimelineId, ClockBounds)> {
        self.timelines.iter().map(|timeline| (timeline.id, timeline.bounds)).collect()
    }

    pub fn list_used_timelines(&self) -> impl Iterator<Item = Timeline> {
        self.timelines.iter().copied().filter(|timeline| timeline.last_use_time.is_some())
    }

    /// Returns the current timeline, the candidate and `retained`; with `is_full`, also all used ones.
    pub fn list_shared_timelines(
        &self,
        is_full: bool,
        retained: Option<TimelineId>,
    ) -> Vec<Timeline> {
        let active = [Some(self.current), Some(self.candidate), retained];
        let is_shared = |timeline: &Timeline| {
            active.contains(&Some(timeline.id)) || is_full && timeline.last_use_time.is_some()
        };
        self.timelines.iter().copied().filter(is_shared).collect()
    }

    /// Equal on nodes that know the same used timelines, and upper bounds for the same ones.
    pub fn compute_digest(&self) -> u32 {
        hash_timelines(self.list_used_timelines())
    }

    /// Like [`Self::compute_digest`], without the bounded timelines that are no longer in use. In a
    /// full table those displace each other without end, as their heartbeats age and return.
    pub fn compute_recent_digest(&self, time: SwarmTime) -> u32 {
        let min_use_time = Some(time.saturating_sub(RECENT_USE_MS));
        hash_timelines(self.list_used_timelines().filter(|timeline| {
            timeline.last_use_time >= min_use_time || timeline.bounds.max_us.is_none()
        }))
    }

    fn find_timeline(&self, id: TimelineId) -> Option<&Timeline> {
        self.timelines.iter().find(|timeline| timeline.id == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Timelines start in the order of their `id`.
    fn create_timeline(id: u32, last_use_time: SwarmTime, is_running: bool) -> Timeline {
        Timeline {
            id: TimelineId(id),
            bounds: ClockBounds::from_exact(0),
            start_time: id.into(),
            heartbeat_us: is_running.then_some(0),
            last_use_time: Some(last_use_time),
        }
    }

    #[test]
    fn timelines_of_isolated_nodes_do_not_displace_the_latest_references() {
        let list_references = |table: &TimelineTable| {
            assert_eq!(table.list_bounds().len(), MAX_TIMELINE_COUNT);
            Vec::from_iter((10..30).filter(|&id| table.get_bounds(TimelineId(id)).is_some()))
        };
        let mut table = TimelineTable::new(Timestamp(0), TimelineId(1000), Vec::new());
        for id in 10..30 {
            table.merge_timeline(create_timeline(id, u64::from(id) * 1000, false));
        }
        for id in 100..400 {
            table.merge_timeline(create_timeline(id, 1_000_000 + u64::from(id), true));
            table.select_timeline(None);
        }
        assert_eq!(list_references(&table), Vec::from_iter(18..30));

        // Timeline 100 becomes the reference, and takes a reserved entry once this node has restarted.
        table.merge_timeline(create_timeline(100, 2_000_000, true));
        table.select_timeline(None);
        let stored = table.list_used_timelines().collect();
        table = TimelineTable::new(Timestamp(0), TimelineId(1001), stored);
        table.merge_timeline(create_timeline(500, 3_000_000, true));
        table.select_timeline(None);
        assert_eq!(list_references(&table), Vec::from_iter(19..30));
    }
}
