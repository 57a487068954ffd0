//! What a host keeps in memory of its value, which may be on disk.

use cellswarm_types::{ContentId, FailureSummary, Section, UnixTime, Value, ValueStatus};

use super::Host;
use crate::cell::deletion::is_deleted;
use crate::cell::error_log::get_last_error_time;
use crate::cell::restoration::is_suspended;
use crate::cell::timers::TimerQueue;

#[derive(Default)]
pub(super) struct PendingWork {
    pub timers: Option<Box<TimerQueue>>,
    /// The section from which `timers` was computed, unless it has been adjusted or packed since.
    pub timers_id: Option<ContentId>,
    pub has_sends: bool,
    last_error_time: Option<UnixTime>,
    is_deleted: bool,
    /// A pattern finds only hosted cells, so a deleted cell with a fallback keeps its host.
    may_become_dormant: bool,
}

impl PendingWork {
    /// Takes the timers from `previous` if they are unchanged, instead of decoding them all.
    pub fn from_value(value: &Value, previous: Option<Self>) -> Self {
        let timers_id = Some(value[Section::Timers].get_content_id());
        let unchanged_timers =
            previous.filter(|work| work.timers_id == timers_id).and_then(|work| work.timers);
        let is_deleted = is_deleted(value);
        Self {
            timers: unchanged_timers
                .filter(|_| !is_suspended(value))
                .or_else(|| TimerQueue::from_value(value)),
            timers_id,
            has_sends: !value[Section::Outbox].is_empty(),
            last_error_time: get_last_error_time(value),
            is_deleted,
            may_become_dormant: is_deleted && value[Section::LatestEvents].is_empty(),
        }
    }

    /// Returns `None` if only the value can tell.
    pub fn from_status(status: &ValueStatus) -> Option<Self> {
        let is_deleted = *status == ValueStatus::Dormant;
        (is_deleted || *status == ValueStatus::Idle).then(|| Self {
            is_deleted,
            may_become_dormant: is_deleted,
            ..Self::default()
        })
    }

    /// True if `stored` remains a valid status while the value is unchanged.
    pub fn matches_status(&self, stored: &ValueStatus) -> bool {
        match (stored, self.get_status()) {
            (ValueStatus::Dormant, ValueStatus::Deleted)
            | (ValueStatus::Unexamined, ValueStatus::Idle) => true,
            (stored, status) => *stored == status,
        }
    }

    /// Returns the timers, unless the cell also has sends or error records.
    pub fn get_only_timers(&self) -> Option<&TimerQueue> {
        self.timers.as_deref().filter(|_| !self.has_sends && self.last_error_time.is_none())
    }

    pub fn get_status(&self) -> ValueStatus {
        if self.has_sends || self.timers.as_ref().is_some_and(|queue| queue.has_urgent_timer) {
            ValueStatus::PendingWork
        } else if self.timers.is_some() {
            ValueStatus::DeferrableTimers
        } else if self.last_error_time.is_some() {
            ValueStatus::IdleWithErrors
        } else if self.is_deleted {
            ValueStatus::Deleted
        } else {
            ValueStatus::Idle
        }
    }
}

impl Host {
    pub fn may_become_dormant(&self) -> bool {
        self.pending_work.as_ref().is_some_and(|work| work.may_become_dormant)
    }

    /// Returns `None` until the adopted value has been examined.
    pub fn summarize_failures(&self) -> Option<FailureSummary> {
        let PendingWork { timers, last_error_time, .. } = self.pending_work.as_ref()?;
        Some(FailureSummary {
            last_error_time: *last_error_time,
            failing_timer_count: timers.as_ref().map_or(0, |timer_queue| timer_queue.failing_count),
            parked_timer_count: timers.as_ref().map_or(0, |timer_queue| timer_queue.parked_count),
        })
    }
}
