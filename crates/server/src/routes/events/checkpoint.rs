//! The `id` at which a stream of many cells resumes, and whether it is from another swarm.

use std::fmt;
use std::str::FromStr;

use cellswarm_control::Control;
use cellswarm_membership::Mode;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{CalendarStart, CellError, SwarmTime};

use crate::http::Caller;

/// No node that has synchronized its clock lags this far behind a checkpoint of its own swarm.
const MAX_CHECKPOINT_LEAD_MS: u64 = 10_000;
/// The low bits of a checkpoint's number hold its time, which suffices until the year 2527.
const CHECKPOINT_TIME_BITS: u32 = 44;
/// Keeps a checkpoint's number within a signed 64-bit integer, as databases store it.
const MAX_SWARM_TAG: u64 = i64::MAX as u64 >> CHECKPOINT_TIME_BITS;

/// The `id` of a pattern stream: a number, followed by a dot and `calendar_start` if it has one.
/// `swarm_tag` and `resume_time` share the number, because Rust programs store a cursor as a `u64`.
pub(super) struct Checkpoint {
    /// Identifies the swarm whose time `resume_time` is. It is 0 in a checkpoint of release 0.4.0.
    pub swarm_tag: u64,
    pub resume_time: SwarmTime,
    /// Set if `resume_time` alone cannot exclude the events from before the stream began.
    pub calendar_start: Option<CalendarStart>,
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", (self.swarm_tag << CHECKPOINT_TIME_BITS) | self.resume_time)?;
        self.calendar_start
            .map_or(Ok(()), |start| write!(formatter, ".{}", hex::encode(encode(&start))))
    }
}

impl FromStr for Checkpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const ERROR: &str = "expected 0, or an `id` of a stream of many cells";
        let (time, suffix) =
            text.split_once('.').map_or((text, None), |(time, suffix)| (time, Some(suffix)));
        let parse_start = |suffix| decode(&hex::decode(suffix).ok()?).ok();
        let number: u64 = time.parse().or(Err(ERROR))?;
        Ok(Self {
            swarm_tag: number >> CHECKPOINT_TIME_BITS,
            resume_time: number % (1 << CHECKPOINT_TIME_BITS),
            calendar_start: suffix.map(|suffix| parse_start(suffix).ok_or(ERROR)).transpose()?,
        })
    }
}

/// Returns a value from 1 to [`MAX_SWARM_TAG`].
pub(super) fn compute_swarm_tag(control: &Control) -> Result<u64, CellError> {
    Ok(control.swarm.get_genesis()?.swarm_id % MAX_SWARM_TAG + 1)
}

/// True if `checkpoint` can only be from another swarm, such as the source of a restored backup.
pub(super) async fn precedes_restore(
    caller: &Caller,
    checkpoint: &Checkpoint,
) -> Result<bool, CellError> {
    let (control, &Checkpoint { swarm_tag, resume_time, .. }) = (&caller.state.control, checkpoint);
    if ![0, compute_swarm_tag(control)?].contains(&swarm_tag) {
        return Ok(true);
    }
    let is_in_future =
        || resume_time > control.node().read_clock().swarm_time + MAX_CHECKPOINT_LEAD_MS;
    if !is_in_future() || control.backups.read_directory_generation(caller.deadline).await? == 0 {
        return Ok(false);
    }
    control.time.wait_for_clocks().await;
    Ok(is_in_future() && !may_swarm_time_lag(control))
}

/// True if the members that are down can be a majority of a cell's replicas. They may have run last, and
/// have committed events with a later swarm time than any running node has.
pub(super) fn may_swarm_time_lag(control: &Control) -> bool {
    let members = control.swarm.get_members();
    let missing =
        members.iter().filter(|member| !member.is_alive() && member.mode != Mode::Removed);
    control.swarm.get_genesis().is_ok_and(|genesis| missing.count() > genesis.replica_count / 2)
}
