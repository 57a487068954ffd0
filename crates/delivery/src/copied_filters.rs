//! Limits what a filter selects while the session's record has not confirmed it.
//!
//! # Invariant
//!
//! The cell's consumer outranks every copy of the record. It stores the removal of a filter before any
//! event passes a command that this filter could select. So an outdated copy brings back no such command.
//! The cursor cannot serve for that: a replaced connection would move it past the commands of a new filter.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, ClockReading, Event};

use crate::consumer::add_filter;
use crate::queue::{Queue, Stage};
use crate::{Delivery, Environment, FilterMatch, FilterStart, StartTime};

/// From where a connection knows the start of a filter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StartSource {
    /// The loaded record, or a SUBSCRIBE of this connection.
    Connection,
    /// A copy of the record, which may lack the filter's removal.
    Copy,
    /// The same, and the client has subscribed to the filter again.
    RepeatedCopy,
}

impl Delivery {
    /// Returns the stage in which `filter` selects `command`, or `None` if the consumer, which has the
    /// filters `stored`, shows that it was removed.
    pub(crate) fn select_stage(
        &self,
        filter: &FilterMatch,
        command: &Event,
        stored: &[FilterStart],
        clock: &ClockReading,
    ) -> Option<Stage> {
        let stored = stored.iter().find(|other| other.hash == filter.hash);
        let later = stored.filter(|other| {
            filter.start_source != StartSource::Connection
                && filter.start.is_none_or(|start| start.swarm_time < other.start.swarm_time)
        });
        let is_confirmed = filter.has_single_cell && stored.is_some_and(|other| !other.is_removed);
        match later {
            Some(other) if other.is_removed => (filter.start_source == StartSource::RepeatedCopy
                && !self.settings.start.follows_event(command, clock))
            .then_some(Stage::Queued),
            Some(other) if other.start.follows_event(command, clock) => Some(Stage::Withheld),
            _ if filter.may_be_removed && !is_confirmed => Some(Stage::Withheld),
            _ => Some(Stage::Queued),
        }
    }

    /// Makes the consumer of `queue` store the session's removed filters before any further event leaves.
    /// Call it for a command that no filter selects.
    pub(crate) fn store_removals(&self, environment: &impl Environment, queue: &mut Queue) {
        let removals = environment.list_removed_filters();
        if !removals.iter().all(|removal| queue.knows_removal(removal))
            && !is_mutation_active("ignore_removed_filters")
        {
            let registration = queue.registration.get_or_insert_default();
            for removal in removals {
                if !has_later_change(&registration.filters, &removal) {
                    add_filter(&mut registration.filters, removal);
                }
            }
        }
    }

    /// Like [`Self::store_removals`], for the session's own queue of `cell`.
    pub(crate) fn handle_unselected_command(
        &mut self,
        environment: &impl Environment,
        cell: &CellName,
    ) {
        if !environment.list_removed_filters().is_empty() {
            let mut queue = self.open_queue(cell, None);
            self.store_removals(environment, &mut queue);
            self.queues.insert(queue.key, queue);
        }
    }

    /// Records that `filter` has selected a command. Only a filter that the consumer lacks causes a change.
    pub(crate) fn record_filter(&self, queue: &mut Queue, mut filter: FilterStart) {
        match queue.state.filters.iter().find(|other| other.hash == filter.hash) {
            Some(other) if !other.is_removed => return,
            Some(removal) if filter.start.swarm_time < removal.start.swarm_time => {
                let get_time = |start: &StartTime| start.swarm_time;
                filter.start = std::cmp::max_by_key(removal.start, self.settings.start, get_time);
            }
            _ => {}
        }
        add_filter(&mut queue.state.filters, filter);
    }

    /// True until each cell of [`Self::unregister_filter`] has stored the removal.
    pub fn is_unregistering(&self) -> bool {
        self.queues.values().any(|queue| queue.has_unstored_removal())
    }
}

/// True if `filters` has that of `removal` with a later start or removal.
pub(crate) fn has_later_change(filters: &[FilterStart], removal: &FilterStart) -> bool {
    let mut filters = filters.iter().filter(|other| other.hash == removal.hash);
    filters.any(|other| other.start.swarm_time > removal.start.swarm_time)
}

impl Queue {
    fn knows_removal(&self, removal: &FilterStart) -> bool {
        self.state.filters.contains(removal) || has_later_change(&self.state.filters, removal)
    }

    pub(crate) fn has_unstored_removal(&self) -> bool {
        let is_unstored =
            |filter: &FilterStart| filter.is_removed && !self.stored.filters.contains(filter);
        let mut changes = self.registration.iter().flat_map(|changes| &changes.filters);
        changes.any(|filter| filter.is_removed) || self.state.filters.iter().any(is_unstored)
    }
}
