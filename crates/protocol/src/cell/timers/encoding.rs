//! The entries of [`Section::Timers`]: a [`Timer`], the call that it makes, and optionally its
//! [`RetryCondition`] and its cause.

use bytes::Bytes;
use cellswarm_types::codec::{
    DecodeError, decode, decode_next, encode, encode_into, serialize_bytes,
};
use cellswarm_types::{ClockInstant, Section, SwarmTime, Value};
use serde::{Deserialize, Serialize};

use super::footprint::{RetryCondition, RetryDetails};
use super::timer::{Delay, Timer, TimerKind};

/// No entry of disk format 1 or 2 starts so: after its due time comes the tag of an `Option`.
const FORMAT_3_PREFIX: [u8; 2] = [0, 3];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimerCall<'a> {
    pub method: &'a str,
    #[serde(serialize_with = "serialize_bytes")]
    pub payload: &'a [u8],
}

pub(super) fn encode_timer(timer: &Timer, call: TimerCall) -> Bytes {
    let mut entry = encode(&(FORMAT_3_PREFIX, timer, call));
    let has_cause = timer.cause.is_some();
    if has_cause || timer.retry_condition != RetryCondition::default() {
        encode_into(&timer.retry_condition, &mut entry);
    }
    if has_cause || timer.retry_condition.details != RetryDetails::default() {
        encode_into(&timer.retry_condition.details, &mut entry);
    }
    timer.cause.iter().for_each(|cause| encode_into(cause, &mut entry));
    entry.into()
}

pub(crate) fn decode_timer(entry: &[u8]) -> Result<(Timer, TimerCall<'_>), DecodeError> {
    if let Some(mut entry) = entry.strip_prefix(&FORMAT_3_PREFIX) {
        let (mut timer, call): (Timer, _) = decode_next(&mut entry)?;
        if !entry.is_empty() {
            timer.retry_condition = decode_next(&mut entry)?;
        }
        if !entry.is_empty() {
            timer.retry_condition.details = decode_next(&mut entry)?;
        }
        if !entry.is_empty() {
            timer.cause = Some(decode(entry)?);
        }
        return Ok((timer, call));
    }
    let (due_time, period_ms, call): (SwarmTime, Option<u64>, _) = decode(entry)?;
    let delay = Delay::from_start(ClockInstant::from_swarm_time(0), due_time);
    let kind = period_ms
        .map_or(TimerKind::Delay(delay), |period_ms| TimerKind::Period { delay, period_ms });
    Ok((Timer::new(kind, 0, false), call))
}

pub(crate) fn decode_stored_timer(entry: &[u8]) -> (Timer, TimerCall<'_>) {
    decode_timer(entry).expect("timers are written or validated by this module")
}

/// Returns each timer with its name, in order of name.
pub(crate) fn list_timers(value: &Value) -> impl Iterator<Item = (&str, Timer)> {
    value[Section::Timers].iter().map(|(name, entry)| {
        (str::from_utf8(name).expect("timer names are strings"), decode_stored_timer(entry).0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_without_the_optional_suffixes_keep_their_encoding() {
        let call = TimerCall { method: "stop", payload: b"1" };
        let entry = encode(&(FORMAT_3_PREFIX, Timer::new(TimerKind::At(5), 7, false), call));
        for suffix in [Vec::new(), encode(&(vec![1u32, 2], vec![3u32]))] {
            let entry = [&entry[..], &suffix].concat();
            let (timer, call) = decode_timer(&entry).unwrap();
            assert_eq!(timer.retry_condition.has_later_runs(), !suffix.is_empty());
            assert_eq!(encode_timer(&timer, call), entry);
        }
    }
}
