//! Remembers the cell types whose handlers this node cannot run.
//!
//! # Invariant
//!
//! A node claims a cell only while it can run it. Otherwise a missing module or a script process
//! that cannot start would keep a cell unavailable although a majority of its replicas is healthy.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{CellName, Timestamp};

/// A type is unusable once one cell's runs have failed for this long, and none has succeeded.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long the node campaigns again, because no other replica may be able to host either.
const CAMPAIGN_PAUSE: Duration = Duration::from_secs(3);
/// After this long the node takes its cells back from their working hosts.
const INVITATION_PAUSE: Duration = Duration::from_secs(30);
/// A cell repeats a failed run many times a second. After a longer gap, the count starts again.
const MAX_FAILURE_GAP: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
enum TypeState {
    Failing { first_time: Timestamp, last_time: Timestamp },
    Unusable { last_time: Timestamp },
}

/// Has an entry only for a deployed type whose last run failed.
#[derive(Default)]
pub(crate) struct EngineHealth(BTreeMap<String, TypeState>);

impl EngineHealth {
    pub fn record_success(&mut self, cell: &CellName) {
        if !self.0.is_empty() {
            self.0.remove(cell.type_name());
        }
    }

    /// Records that the engine did not run a handler of `cell`. Returns true if its host must resign.
    pub fn record_failure(&mut self, cell: &CellName, now: Timestamp) -> bool {
        let state = match self.0.get(cell.type_name()) {
            Some(&TypeState::Failing { first_time, last_time })
                if now - last_time < MAX_FAILURE_GAP =>
            {
                if now - first_time < FAILURE_TIMEOUT {
                    TypeState::Failing { first_time, last_time: now }
                } else {
                    TypeState::Unusable { last_time: now }
                }
            }
            Some(TypeState::Unusable { .. }) => TypeState::Unusable { last_time: now },
            _ => TypeState::Failing { first_time: now, last_time: now },
        };
        self.0.insert(cell.type_name().to_owned(), state);
        matches!(state, TypeState::Unusable { .. })
    }

    pub fn may_campaign(&self, cell: &CellName, now: Timestamp) -> bool {
        !self.was_unusable_within(cell, now, CAMPAIGN_PAUSE)
    }

    pub fn may_accept_invitation(&self, cell: &CellName, now: Timestamp) -> bool {
        !self.was_unusable_within(cell, now, INVITATION_PAUSE)
    }

    fn was_unusable_within(&self, cell: &CellName, now: Timestamp, duration: Duration) -> bool {
        matches!(self.0.get(cell.type_name()), Some(&TypeState::Unusable { last_time }) if now - last_time < duration)
    }
}
