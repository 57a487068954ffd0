//! Finds out when a value that a subscription did not get as a current value has become one.
//!
//! The cell is read again when its host pushes an empty segment, which follows the end of an overdue
//! timer, and when this node learns the length of an outage. The host may learn that length later,
//! so the reads then continue at growing intervals.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellName, ClockReading, EventBatch, FencingToken, SubscriptionId, Timestamp,
};

use super::catch_ups::{CatchUpKey, get_key_range};
use super::registry::Filter;

/// The interval between reads is a quarter of the time since the first, within these limits.
const MIN_READ_INTERVAL: Duration = Duration::from_secs(1);
const MAX_READ_INTERVAL: Duration = Duration::from_secs(60);

struct Entry {
    name: CellName,
    tokens: Vec<FencingToken>,
    /// True if the next read must give the subscription the current values.
    is_refresh_due: bool,
    first_read_at: Timestamp,
    next_read_at: Timestamp,
}

impl Entry {
    fn new(now: Timestamp, name: &CellName) -> Self {
        Self {
            name: name.clone(),
            tokens: Vec::new(),
            is_refresh_due: false,
            first_read_at: now,
            next_read_at: now,
        }
    }

    fn restart_reads(&mut self, now: Timestamp) {
        if !is_mutation_active("poll_withheld_value_slowly") {
            (self.first_read_at, self.next_read_at) = (now, now);
        }
    }
}

/// The properties of the clock that decide whether a value is withheld.
#[derive(Clone, Copy, Default, PartialEq)]
struct ClockState {
    unknown_outage_count: usize,
    timeline_count: usize,
    is_calendar_verified: bool,
    calendar_epoch: u64,
}

#[derive(Default)]
pub(super) struct WithheldValues {
    entries: BTreeMap<CatchUpKey, Entry>,
    clock_state: ClockState,
}

impl WithheldValues {
    pub fn contains(&self, key: CatchUpKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn is_refresh_due(&self, key: CatchUpKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.is_refresh_due)
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.entries.extract_if(get_key_range(id), |_, _| true).for_each(drop);
    }

    pub fn request_refresh(&mut self, now: Timestamp, id: SubscriptionId, name: &CellName) {
        self.entries
            .insert((id, name.id()), Entry { is_refresh_due: true, ..Entry::new(now, name) });
    }

    pub fn handle_empty_segment(&mut self, now: Timestamp, key: CatchUpKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.restart_reads(now);
        }
    }

    pub fn handle_clock_reading(&mut self, now: Timestamp, clock: &ClockReading) {
        let timelines = &clock.timelines.bounds;
        let state = ClockState {
            unknown_outage_count: timelines
                .iter()
                .filter(|(_, bounds)| bounds.max_us.is_none())
                .count(),
            timeline_count: timelines.len(),
            is_calendar_verified: clock.calendar.is_verified,
            calendar_epoch: clock.calendar_epoch,
        };
        if std::mem::replace(&mut self.clock_state, state) != state {
            self.entries.values_mut().for_each(|entry| entry.restart_reads(now));
        }
    }

    pub fn list_due_reads(&self, now: Timestamp) -> impl Iterator<Item = (CatchUpKey, &CellName)> {
        let entries = self.entries.iter().filter(move |(_, entry)| entry.next_read_at <= now);
        entries.map(|(&key, entry)| (key, &entry.name))
    }

    /// Records the values that `batch` withholds. Returns true if the subscription must be given its
    /// current values. `is_outdated` means that it has already received later events.
    pub fn record_read(
        &mut self,
        now: Timestamp,
        key: CatchUpKey,
        filter: Filter,
        batch: &EventBatch,
        is_outdated: bool,
    ) -> bool {
        let Some(current_values) = &batch.current_values else { return false };
        let mut entry = self.entries.remove(&key).unwrap_or_else(|| Entry::new(now, &batch.cell));
        let is_refresh_due = std::mem::take(&mut entry.is_refresh_due)
            || current_values.iter().any(|value| entry.tokens.contains(&value.token));
        if is_refresh_due && is_outdated {
            self.request_refresh(now, key.0, &batch.cell);
            return false;
        }
        let values = batch.withheld_values.iter().filter(|value| filter.matches_name(&value.name));
        entry.tokens = values.map(|value| value.token).collect();
        if !entry.tokens.is_empty() && !is_mutation_active("forget_withheld_value") {
            let interval = (now - entry.first_read_at) / 4;
            entry.next_read_at = now + interval.clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL);
            self.entries.insert(key, entry);
        }
        is_refresh_due
    }
}
