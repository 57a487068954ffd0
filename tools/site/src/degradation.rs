//! Degraded boards: the kinds, and the schedule that a scenario gives. The schedule depends only on
//! the scenario, so every machine computes the same one.

pub mod injection;

use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::faults::{list_down_boards, resolve_board_set, resolve_faults};
use crate::scenario::{BoardSet, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DegradationKind {
    /// Multiplies the CPU quota.
    CpuFactor(f64),
    /// Every sync takes at least this long.
    SyncMs(u32),
    /// The card executes no command for part of each period.
    Stall(DutyCycle),
    /// The board's processes are stopped for part of each period.
    Pause(DutyCycle),
    LinkKbit(u32),
    /// The least and the highest delay of a packet, in each direction.
    DelayMs([u32; 2]),
    /// In each direction, beside the usual loss.
    LossPercent(u32),
    /// Longer IP packets vanish.
    MaxPacketBytes(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DutyCycle {
    pub duration_ms: u32,
    pub period_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Degradation {
    pub start_seconds: f64,
    /// `None` lasts until the end of the run.
    pub end_seconds: Option<f64>,
    pub boards: BoardSet,
    pub kind: DegradationKind,
}

/// Keeps a share of the boards degraded, each in one way for `period_seconds`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DegradationRotation {
    /// At least one board is degraded.
    pub board_fraction: f64,
    pub period_seconds: f64,
    /// They are used in turn.
    pub kinds: Vec<DegradationKind>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct DegradedBoard {
    pub board: usize,
    pub period: Range<f64>,
    pub kind: DegradationKind,
}

impl DegradationKind {
    fn validate(&self, scenario: &Scenario) -> Result<()> {
        let is_valid_cycle = |cycle: DutyCycle| (1..cycle.period_ms).contains(&cycle.duration_ms);
        let (is_valid, requirement) = match *self {
            Self::CpuFactor(factor) => ((0.01..=1.0).contains(&factor), "a value from 0.01 to 1"),
            Self::SyncMs(value) | Self::LinkKbit(value) => (value > 0, "a value above 0"),
            Self::Stall(cycle) => (
                is_valid_cycle(cycle) && scenario.use_cards,
                "use_cards, and a duration within its period",
            ),
            Self::Pause(cycle) => (is_valid_cycle(cycle), "a duration within its period"),
            Self::DelayMs([minimum, maximum]) => (minimum <= maximum, "the lower value first"),
            Self::LossPercent(percent) => ((1..=100).contains(&percent), "a value from 1 to 100"),
            Self::MaxPacketBytes(length) => {
                ((100..1500).contains(&length), "a value from 100 to 1499")
            }
        };
        ensure!(is_valid, "the degradation `{self}` requires {requirement}");
        Ok(())
    }
}

impl fmt::Display for DegradationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CpuFactor(factor) => write!(formatter, "{factor} of the CPU"),
            Self::SyncMs(duration_ms) => write!(formatter, "syncs of {duration_ms} ms"),
            Self::Stall(cycle) => {
                write!(formatter, "stalls of {} ms in {}", cycle.duration_ms, cycle.period_ms)
            }
            Self::Pause(cycle) => {
                write!(formatter, "pauses of {} ms in {}", cycle.duration_ms, cycle.period_ms)
            }
            Self::LinkKbit(rate) => write!(formatter, "link of {rate} kbit/s"),
            Self::DelayMs([minimum, maximum]) => {
                write!(formatter, "delay of {minimum} to {maximum} ms")
            }
            Self::LossPercent(percent) => write!(formatter, "loss of {percent}%"),
            Self::MaxPacketBytes(length) => write!(formatter, "black hole above {length} bytes"),
        }
    }
}

pub fn resolve_degradations(scenario: &Scenario) -> Result<Vec<DegradedBoard>> {
    let mut schedule = Vec::new();
    for Degradation { start_seconds, end_seconds, boards, kind } in &scenario.degradations {
        let period = *start_seconds..end_seconds.unwrap_or(scenario.duration_seconds);
        scenario.validate_period(&period)?;
        for board in resolve_board_set(scenario, boards)? {
            schedule.push(DegradedBoard { board, period: period.clone(), kind: *kind });
        }
    }
    if let Some(rotation) = &scenario.degradation_rotation {
        add_rotation(scenario, rotation, &mut schedule).context("invalid degradation_rotation")?;
    }
    schedule.iter().try_for_each(|degraded| degraded.kind.validate(scenario))?;
    Ok(schedule)
}

/// The onsets are spread evenly over time. A board is chosen only if it runs, and is otherwise
/// healthy, throughout its period.
fn add_rotation(
    scenario: &Scenario,
    rotation: &DegradationRotation,
    schedule: &mut Vec<DegradedBoard>,
) -> Result<()> {
    let DegradationRotation { board_fraction, period_seconds, kinds } = rotation;
    ensure!(
        *period_seconds >= 10.0 && !kinds.is_empty(),
        "it requires a kind, and period_seconds of at least 10"
    );
    let slot_count = (scenario.board_count as f64 * board_fraction).round().max(1.0);
    let (faults, mut rng) = (resolve_faults(scenario)?, StdRng::seed_from_u64(scenario.seed));
    // The first periods have begun before time 0, so that the share is full from the start.
    let start_times = (1..).map(|index| (f64::from(index) / slot_count - 1.0) * period_seconds);
    let start_times = start_times.take_while(|&start| start < scenario.duration_seconds);
    for (start, &kind) in start_times.zip(kinds.iter().cycle()) {
        let period = start.max(0.0)..scenario.duration_seconds.min(start + period_seconds);
        let fault_times = scenario.faults.iter().map(|fault| fault.start_seconds);
        let times = fault_times.filter(|time| period.contains(time)).chain([period.start]);
        let overlaps = |other: &&DegradedBoard| {
            other.period.start <= period.end && period.start <= other.period.end
        };
        let mut excluded_boards: Vec<_> =
            times.flat_map(|time| list_down_boards(&faults, time)).collect();
        excluded_boards.extend(schedule.iter().filter(overlaps).map(|other| other.board));
        let boards = (0..scenario.board_count).filter(|board| !excluded_boards.contains(board));
        let board =
            boards.choose(&mut rng).with_context(|| format!("no board is healthy at {start} s"))?;
        schedule.push(DegradedBoard { board, period, kind });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn target_c_always_has_nine_running_boards_that_are_degraded() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        let paths = ["site", "target-c"].map(|name| format!("{directory}/{name}.toml"));
        let scenario = Scenario::load(&paths, &[]).unwrap();
        let (faults, schedule) =
            (resolve_faults(&scenario).unwrap(), resolve_degradations(&scenario).unwrap());
        for seconds in (0..3600).map(|index| f64::from(index) + 0.1) {
            let active = schedule.iter().filter(|degraded| degraded.period.contains(&seconds));
            let boards = BTreeSet::from_iter(active.map(|degraded| degraded.board));
            assert_eq!(boards.len(), 9, "at {seconds} s");
            assert!(list_down_boards(&faults, seconds).iter().all(|board| !boards.contains(board)));
        }
        assert_eq!(list_down_boards(&faults, 3599.0).len(), 1);
    }
}
