//! Doses whose timers fail at random: `start` may be parked, and `stop` retries always.
//!
//! Each timer that succeeds is appended to a list in the state, which the final check reads.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    CellError, CellName, Effects, ErrorCode, Invocation, Table, TimerSchedule, TimerSetting,
};
use serde::{Deserialize, Serialize};

use crate::random::Random;

pub(crate) const DOSE_METHOD: &str = "run_dose_step";
const STEPS_KEY: &str = "dose-steps";
/// One of this many effect IDs starts a dose.
const IDS_PER_DOSE: u64 = 8;
const FAILURE_PROBABILITY: f64 = 0.3;
/// Exceeds the first retry delays, so that a `start` that is not parked would run.
const CANCELLATION_DELAY_MS: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Step {
    Start,
    Stop,
    /// Cancels a parked `Start`, so that the cell becomes idle.
    Cancel,
}

#[derive(Default)]
pub(crate) struct FailingTimers {
    /// A step fails at most once in each process, which bounds its back-off.
    failed_steps: BTreeSet<(u64, Step)>,
}

impl FailingTimers {
    pub fn run_step(
        &mut self,
        random: &mut Random,
        invocation: &Invocation,
    ) -> Result<Effects, CellError> {
        let (id, step) = decode(&invocation.payload).expect("payloads arrive intact");
        if random.draw_bool(FAILURE_PROBABILITY) && self.failed_steps.insert((id, step)) {
            return Err(ErrorCode::HandlerError.with_message("injected timer failure"));
        }
        let steps = [list_steps(&invocation.state), vec![(id, step)]].concat();
        let mut effects = Effects::default();
        effects.writes.push((STEPS_KEY.into(), Some(encode(&steps).into())));
        match step {
            Step::Start => {}
            Step::Stop => set_step_timer(&mut effects, id, Step::Cancel, CANCELLATION_DELAY_MS),
            Step::Cancel => effects.timers.push((format_timer_name(id, Step::Start), None)),
        }
        Ok(effects)
    }
}

/// Starts a dose for some effect IDs. Its length is below or above the first retry delay.
pub(crate) fn add_dose(effects: &mut Effects, id: u64) {
    if id.is_multiple_of(IDS_PER_DOSE) {
        set_step_timer(effects, id, Step::Start, 0);
        set_step_timer(effects, id, Step::Stop, 200 + id / IDS_PER_DOSE % 2 * 1000);
    }
}

fn set_step_timer(effects: &mut Effects, id: u64, step: Step, delay_ms: u64) {
    let payload = Bytes::from(encode(&(id, step)));
    let setting = TimerSetting::new(DOSE_METHOD, payload, TimerSchedule::Delay { delay_ms });
    let setting = TimerSetting { retries_always: step != Step::Start, ..setting };
    effects.timers.push((format_timer_name(id, step), Some(setting)));
}

fn format_timer_name(id: u64, step: Step) -> String {
    format!("{step:?}-{id}")
}

fn list_steps(state: &Table) -> Vec<(u64, Step)> {
    let entry = state.get(STEPS_KEY.as_bytes());
    entry.map_or(Vec::new(), |entry| decode(entry).expect("state entries stay intact"))
}

/// Asserts that each dose stopped once, and did not start after that.
pub(crate) fn check_doses(cell: &CellName, state: &Table, effect_ids: &[u64]) {
    use Step::*;
    let all_steps = list_steps(state);
    for &id in effect_ids.iter().filter(|id| id.is_multiple_of(IDS_PER_DOSE)) {
        let steps: Vec<_> =
            all_steps.iter().filter(|entry| entry.0 == id).map(|entry| entry.1).collect();
        let is_valid = matches!(steps[..], [Start, Stop, Cancel] | [Stop, Cancel]);
        assert!(is_valid, "doses: dose {id} of {cell} ran the timers {steps:?}");
    }
}
