//! Checks every run of a handler against true time: no timer fires early, and calendar time is right
//! or unverified. Also implements the cell type `clock`.
//!
//! Each timer carries the true time at which it was set, in a prefix of its payload.

use std::rc::Rc;

use cellswarm_types::codec::{decode, decode_next, encode};
use cellswarm_types::{
    CALENDAR_TOLERANCE_MS, CalendarTime, CellName, Effects, Invocation, TimerSchedule,
    TimerSetting, UnixTime,
};
use serde::{Deserialize, Serialize};

use crate::node::MAX_DRIFT_PPM;
use crate::true_clock::TrueClock;

const STAMP_PREFIX: &[u8] = b"\xfftimer";
pub(crate) const CLOCK_TYPE: &str = "clock";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimerStamp {
    set_time: UnixTime,
    delay_ms: u64,
    /// Zero for a one-shot timer.
    period_ms: u64,
    /// With `set_time`, distinguishes the timers of a cell.
    nonce: u64,
}

impl TimerStamp {
    fn get_counter_key(self) -> String {
        format!("firings-{}-{}", self.set_time, self.nonce)
    }

    fn count_firings(self, invocation: &Invocation) -> u64 {
        let entry = invocation.state.get(self.get_counter_key().as_bytes());
        entry.map_or(0, |entry| decode(entry).expect("state entries stay intact"))
    }
}

pub(crate) struct TimeCheck(pub Rc<TrueClock>);

impl TimeCheck {
    /// Removes and returns the stamp, if `invocation` is the firing of a timer.
    pub fn check_invocation(&self, invocation: &mut Invocation) -> Option<TimerStamp> {
        let (now, is_void) = (self.0.get_unix_ms(), self.0.has_faulty_monotonic_clock.get());
        let CalendarTime { unix_ms, is_verified, .. } = invocation.calendar;
        assert!(
            is_void || !is_verified || unix_ms.abs_diff(now) <= CALENDAR_TOLERANCE_MS,
            "calendar: {} read the verified time {unix_ms} at the true time {now}",
            invocation.cell
        );
        let mut payload = invocation.payload.strip_prefix(STAMP_PREFIX)?;
        let stamp: TimerStamp = decode_next(&mut payload).expect("payloads arrive intact");
        invocation.payload = invocation.payload.slice_ref(payload);
        let delay_ms = stamp.delay_ms + stamp.count_firings(invocation) * stamp.period_ms;
        let elapsed_ms = now - stamp.set_time;
        assert!(
            is_void || elapsed_ms + (delay_ms * MAX_DRIFT_PPM).div_ceil(1_000_000) >= delay_ms,
            "early timer: {} ran after {elapsed_ms} of {delay_ms} ms",
            invocation.cell
        );
        Some(stamp)
    }

    /// Stamps the timers that a run sets, and counts the firing of a periodic timer.
    pub fn stamp_effects(
        &self,
        invocation: &Invocation,
        fired: Option<TimerStamp>,
        mut effects: Effects,
    ) -> Effects {
        if let Some(stamp) = fired.filter(|stamp| stamp.period_ms > 0) {
            let count = encode(&(stamp.count_firings(invocation) + 1));
            effects.writes.push((stamp.get_counter_key().into(), Some(count.into())));
        }
        for (setting, index) in
            effects.timers.iter_mut().filter_map(|(_, setting)| setting.as_mut()).zip(0..)
        {
            let (delay_ms, period_ms) = match setting.schedule {
                TimerSchedule::Delay { delay_ms } => (delay_ms, 0),
                TimerSchedule::Period { delay_ms, period_ms } => (delay_ms, period_ms),
                _ => continue,
            };
            let nonce = invocation.random_seed ^ index;
            let stamp = TimerStamp { set_time: self.0.get_unix_ms(), delay_ms, period_ms, nonce };
            setting.payload = [STAMP_PREFIX, &encode(&stamp), &setting.payload].concat().into();
        }
        effects
    }
}

pub(crate) fn create_clock_cell_name(index: usize) -> CellName {
    CellName::new(CLOCK_TYPE, &index.to_string()).expect("the name is valid")
}

/// Returns `None` for a cell of another type. Each method replies with calendar time, and `set` also
/// sets or cancels the timers in its payload.
pub(crate) fn run_clock_method(invocation: &Invocation) -> Option<Effects> {
    if invocation.cell.type_name() != CLOCK_TYPE {
        return None;
    }
    let mut effects = Effects { reply: encode(&invocation.calendar).into(), ..Effects::default() };
    if invocation.method == "set" {
        let timers: Vec<(String, Option<TimerSchedule>)> =
            decode(&invocation.payload).expect("payloads arrive intact");
        let create_setting = |schedule| TimerSetting::new("fire", Default::default(), schedule);
        effects.timers.extend(
            timers.into_iter().map(|(name, schedule)| (name, schedule.map(create_setting))),
        );
    }
    Some(effects)
}
