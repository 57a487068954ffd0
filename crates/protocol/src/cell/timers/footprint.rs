//! Tells whether a late retry of a timer could undo a later timer.
//!
//! A pump's `stop` reverses a change of the run that set it. An unrelated later timer leaves that change
//! in place, so the retry is still needed. Any other retry after a later timer is refused.

use cellswarm_types::Effects;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The limit on the resources that a timer stores of the run that set it,
const MAX_SETTER_RESOURCES: usize = 16;
/// and of the later timers.
const MAX_LATER_RESOURCES: usize = 64;

/// The hashes of the resources that runs have changed: event names, destinations and state keys.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Footprint(Vec<u32>);

impl Footprint {
    pub fn from_effects(effects: &Effects) -> Self {
        let resources = (effects.events.iter().map(|event| (event.name.as_bytes(), 0)))
            .chain(effects.sends.iter().map(|send| (send.destination.as_str().as_bytes(), 1)))
            .chain(effects.writes.iter().map(|(key, _)| (&key[..], 2)))
            .chain(effects.range_writes.iter().map(|write| (&write.key[..], 2)));
        Self(resources.map(|(name, kind)| xxh3_64_with_seed(name, kind) as u32).collect())
    }

    fn is_part_of(&self, other: &Self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|hash| other.0.contains(hash))
    }
}

/// What decides whether a one-shot timer may run after a later one. The default permits no such run.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RetryCondition {
    /// What the run that set the timer has changed, and no later timer has changed again.
    setter: Footprint,
    /// What the later timers have changed since the timer's first attempt.
    later: Footprint,
}

impl RetryCondition {
    pub fn new(setter: &Footprint) -> Self {
        let setter = Footprint(setter.0.iter().copied().take(MAX_SETTER_RESOURCES).collect());
        Self { setter, later: Footprint::default() }
    }

    /// Records the success of a later timer. Returns false if no retry can be permitted any more.
    pub fn record_later_run(&mut self, footprint: &Footprint) -> bool {
        // A later `stop` may have changed nothing only because its `start` has not run.
        if self.setter.0.is_empty()
            || footprint.0.is_empty()
            || footprint.0.len() > MAX_LATER_RESOURCES
        {
            return false;
        }
        self.setter.0.retain(|hash| !footprint.0.contains(hash));
        self.later.0.extend(&footprint.0);
        self.later.0.sort_unstable();
        self.later.0.dedup();
        !self.setter.0.is_empty() && self.later.0.len() <= MAX_LATER_RESOURCES
    }

    pub fn permits_run(&self, footprint: &Footprint) -> bool {
        self.later.0.is_empty() || footprint.is_part_of(&self.setter)
    }

    /// Permits the next run, whatever the later timers have changed so far.
    pub fn clear_later_runs(&mut self) {
        self.later = Footprint::default();
    }
}
