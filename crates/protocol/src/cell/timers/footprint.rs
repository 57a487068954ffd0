//! Tells whether a late retry of a timer completes the run that set it, as `stop` completes a dose.
//!
//! Any other retry after a later timer is refused. [`super::order_check`] has the second condition.

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::{Effects, TimerSchedule};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The limit on the resources that a timer stores of the run that set it,
const MAX_SETTER_RESOURCES: usize = 64;
/// and of the later timers.
const MAX_LATER_RESOURCES: usize = 64;
const MAX_LATER_CALLS: usize = 8;
const MAX_LATER_CALL_BYTES: usize = 1024;

/// The discriminants seed the stored hashes.
#[derive(Clone, Copy)]
enum ResourceKind {
    EventName = 0,
    Destination = 1,
    StateKey = 2,
    TimerName = 3,
}

fn hash_resource(kind: ResourceKind, name: impl AsRef<[u8]>) -> u32 {
    xxh3_64_with_seed(name.as_ref(), kind as u64) as u32
}

fn hash_outputs(effects: &Effects) -> impl Iterator<Item = u32> {
    let (events, sends) = (effects.events.iter(), effects.sends.iter());
    (events.map(|event| hash_resource(ResourceKind::EventName, &event.name))).chain(
        sends.map(|send| hash_resource(ResourceKind::Destination, send.destination.as_str())),
    )
}

fn hash_outputs_and_keys(effects: &Effects) -> impl Iterator<Item = u32> {
    hash_outputs(effects)
        .chain(list_written_keys(effects).map(|key| hash_resource(ResourceKind::StateKey, key)))
}

/// True if `effects` have an event, a send or a repeating timer, any of which may have stopped a pump.
pub(super) fn can_reach_device(effects: &Effects) -> bool {
    let mut settings = effects.timers.iter().filter_map(|(_, setting)| setting.as_ref());
    hash_outputs(effects).next().is_some()
        || settings.any(|setting| {
            matches!(setting.schedule, TimerSchedule::Period { .. } | TimerSchedule::Cron { .. })
        })
}

fn list_written_keys(effects: &Effects) -> impl Iterator<Item = &[u8]> {
    (effects.writes.iter().map(|(key, _)| &key[..]))
        .chain(effects.range_writes.iter().map(|write| &write.key[..]))
}

/// The hashes of the resources that runs have changed: event names, destinations, keys and timers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Footprint(Vec<u32>);

impl Footprint {
    pub fn from_effects(effects: &Effects) -> Self {
        let timers =
            effects.timers.iter().map(|(name, _)| hash_resource(ResourceKind::TimerName, name));
        Self(hash_outputs_and_keys(effects).chain(timers).collect())
    }

    pub fn is_subset_of(&self, other: &Self) -> bool {
        self.0.iter().all(|hash| other.0.contains(hash))
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.0.contains(&hash_resource(ResourceKind::StateKey, key))
    }

    pub fn add_resources(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort_unstable();
        self.0.dedup();
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct LaterCall {
    pub method: String,
    pub payload: Bytes,
}

/// A successful run of a timer that was due after a failed one.
pub(super) struct LaterRun {
    pub call: LaterCall,
    pub footprint: Footprint,
    /// The result of [`can_reach_device`].
    pub has_output: bool,
}

/// What decides whether a one-shot timer may run after a later one. The default permits no such run.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RetryCondition {
    /// The outputs and keys that the run that set the timer has changed, and no later timer has.
    setter: Footprint,
    /// What the later timers have changed since the timer's first attempt.
    pub(super) later: Footprint,
    /// Stored after the other fields, and only if it is not the default.
    #[serde(skip)]
    pub(super) details: RetryDetails,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RetryDetails {
    /// Unused. Stored entries have this field.
    setter_contents: Vec<u32>,
    /// The distinct calls of the later timers.
    pub later_calls: Vec<LaterCall>,
    /// True if a later timer may have reached a device, which permits no retry.
    has_later_output: bool,
}

impl RetryCondition {
    /// `effects` are those of the run that sets the timer.
    pub fn from_setter(effects: &Effects) -> Self {
        let setter = Footprint(hash_outputs_and_keys(effects).take(MAX_SETTER_RESOURCES).collect());
        Self { setter, ..Self::default() }
    }

    /// Returns false if no retry can be permitted any more.
    pub(super) fn record_later_run(&mut self, run: &LaterRun) -> bool {
        self.setter.0.retain(|hash| !run.footprint.0.contains(hash));
        self.later.add_resources(&run.footprint);
        self.details.has_later_output |= run.has_output;
        let calls = &mut self.details.later_calls;
        calls.retain(|call| (&call.method, &call.payload) != (&run.call.method, &run.call.payload));
        calls.push(run.call.clone());
        let may_run = !self.setter.0.is_empty()
            && !self.details.has_later_output
            && self.later.0.len() <= MAX_LATER_RESOURCES
            && calls.len() <= MAX_LATER_CALLS
            && encode(calls).len() <= MAX_LATER_CALL_BYTES;
        if !may_run {
            *self = Self::default();
        }
        may_run
    }

    pub(super) fn has_later_runs(&self) -> bool {
        !self.later.0.is_empty() || !self.details.later_calls.is_empty()
    }

    /// True if `retry`, of the timer `timer_name`, completes the run that set that timer.
    pub(super) fn completes_setter(&self, timer_name: &str, retry: &Effects) -> bool {
        let is_setter_resource = |hash| self.setter.0.contains(&hash);
        let has_output = hash_outputs(retry).next().is_some();
        // A `start` without an output may leave that to the timer that it sets.
        let may_set_timer = |name: &str| {
            (has_output || name == timer_name)
                && !self.later.0.contains(&hash_resource(ResourceKind::TimerName, name))
        };
        hash_outputs_and_keys(retry).any(is_setter_resource)
            && hash_outputs(retry).all(is_setter_resource)
            && !self.details.has_later_output
            && retry.timers.iter().all(|(name, setting)| setting.is_none() || may_set_timer(name))
    }

    /// Returns the keys that only `retry` writes, unless it has an output. Without one, any of them may
    /// be what starts a pump.
    pub(super) fn list_unexplained_keys(&self, retry: &Effects) -> Vec<Vec<u8>> {
        if hash_outputs(retry).next().is_some() {
            return Vec::new();
        }
        let is_new = |key: &&[u8]| !self.setter.contains_key(key) && !self.later.contains_key(key);
        list_written_keys(retry).filter(is_new).map(<[u8]>::to_vec).collect()
    }

    /// Permits the next run, whatever the later timers have changed so far.
    pub fn clear_later_runs(&mut self) {
        self.later = Footprint::default();
        self.details.later_calls.clear();
        self.details.has_later_output = false;
    }
}
