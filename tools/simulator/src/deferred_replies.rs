//! Calls that defer their reply, and leave their operation to a timer. A call that ran twice would
//! set two timers, and the history shows a reply that is wrong or was not committed.

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    Deferral, Effects, Invocation, MAX_REPLY_LIFETIME_MS, ReplyId, TimerSchedule, TimerSetting,
};

use crate::random::Random;

/// This seed and all later ones defer replies.
pub const FIRST_DEFERRING_SEED: u64 = 1 << 40;
const TIMER_METHOD: &str = "settle";

pub(crate) fn defer_operation(random: &mut Random, invocation: &Invocation) -> Effects {
    let Invocation { cell, method, payload, random_seed, calendar, .. } = invocation;
    let id = ReplyId::from_run(cell.as_str(), *random_seed, calendar.unix_ms);
    let schedule = TimerSchedule::Delay { delay_ms: random.draw_element(&[0, 0, 20, 400]) };
    let payload = encode(&(id, method, payload.trim_ascii_end()));
    let setting = TimerSetting::new(TIMER_METHOD, payload.into(), schedule);
    Effects {
        timers: vec![(format!("{TIMER_METHOD}-{id}"), Some(setting))],
        deferral: Some(Deferral { id, lifetime_ms: MAX_REPLY_LIFETIME_MS }),
        ..Effects::default()
    }
}

/// If `invocation` is the timer of a deferred call, turns it into that call, and returns the ID of its reply.
pub(crate) fn restore_operation(invocation: &mut Invocation) -> Option<ReplyId> {
    (invocation.method == TIMER_METHOD).then(|| {
        let (id, method, payload): (_, _, Bytes) =
            decode(&invocation.payload).expect("payloads arrive intact");
        (invocation.method, invocation.payload) = (method, payload);
        id
    })
}
