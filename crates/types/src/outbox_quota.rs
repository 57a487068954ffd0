//! Limits a cell's undelivered sends, for each destination and in total. Nodes and cell tests share
//! this implementation. docs/cells.md has the rules, and journal/outbox-limits.md their reasons.
//!
//! # Invariants
//!
//! No run that adds sends to a cycle has as high a limit as the runs that forward them within it.
//!
//! Each kind of run has its own reserve, and a destination holds no more of it than remains free. So
//! neither another kind nor another destination can take all of a run's capacity. Nor can many stalled
//! destinations together, except in the reserves of one-shot timers and of sends.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::mutation::is_mutation_active;
use crate::{CellError, CellId, CellName, CellSend, ErrorCode};

/// A destination is stalled if no send to it completes in this time, which covers a failover.
pub const SEND_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Every limit is a multiple of this, and each reserve has this size.
const QUOTA: Usage = Usage { count: 1024, byte_count: 256 << 10 };
/// Sends to stalled destinations fill a reserve up to this, and leave the rest to the others.
const STALLED_RESERVE_LIMIT: Usage = Usage { count: 896, byte_count: 224 << 10 };
/// A sink holds no more of this than remains free.
const SINK_LIMIT: Usage = Usage { count: 2 * QUOTA.count, byte_count: 2 * QUOTA.byte_count };
/// A one-shot timer with more sends to one destination has the limits of a callback.
const MAX_ONE_SHOT_SEND_COUNT: usize = 8;
/// So does one with more payload for all destinations.
const MAX_ONE_SHOT_PAYLOAD_BYTES: usize = 16 << 10;

/// What started a run. The variants are stored, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunKind {
    Call,
    /// A call from an MQTT connection. The device cannot repeat it, so it waits.
    Publish,
    /// A periodic or cron timer, or one that sets itself again.
    RepeatingTimer,
    /// Any other timer, such as a pump's `stop`. It never waits, unless it sends in bulk.
    OneShotTimer,
    Callback,
    /// Another cell's send, which waits in the outbox of its source.
    Send,
    /// A send in a cycle of full outboxes.
    CycleSend,
    /// Starts no run. It names the reserve of the sends to sinks, which share no limit with others.
    Sink,
}

impl RunKind {
    /// Returns the limits for one destination and for all.
    fn get_limits(self) -> [Usage; 2] {
        let level = match self {
            Self::Call | Self::Sink => 1,
            Self::Publish | Self::RepeatingTimer => 2,
            Self::OneShotTimer | Self::Callback
                if is_mutation_active("timer_takes_cycle_limit") =>
            {
                4
            }
            Self::OneShotTimer | Self::Callback | Self::Send => 3,
            Self::CycleSend => 4,
        };
        [level, 2 * level + 2].map(|factor| Usage {
            count: factor * QUOTA.count,
            byte_count: factor * QUOTA.byte_count,
        })
    }

    /// True if the run's sender keeps its message while the run is refused.
    fn has_backpressure(self) -> bool {
        matches!(self, Self::Call | Self::Send | Self::CycleSend)
    }
}

/// What becomes of one send of a run that commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SendAdmission {
    /// The send is stored, and counts toward the reserve of this kind of run, if any.
    Stored { reserve: Option<RunKind> },
    /// The send fails at once with this error.
    Refused(CellError),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Usage {
    byte_count: usize,
    count: usize,
}

impl Usage {
    fn add_usage(self, other: Self) -> Self {
        Self { count: self.count + other.count, byte_count: self.byte_count + other.byte_count }
    }

    fn add_send(self, byte_count: usize) -> Self {
        self.add_usage(Self { count: 1, byte_count })
    }

    fn exceeds(self, limit: Self) -> bool {
        self.count > limit.count || self.byte_count > limit.byte_count
    }
}

/// True if no limit can refuse `sends` beside `count` stored sends of `byte_count` bytes.
pub fn is_below_outbox_limits(count: usize, byte_count: usize, sends: &[CellSend]) -> bool {
    let stored = Usage { count, byte_count };
    sends.is_empty()
        || !sends
            .iter()
            .fold(stored, |usage, send| usage.add_send(send.payload.len()))
            .exceeds(QUOTA)
}

fn is_bulk(sends: &[CellSend]) -> bool {
    let sends = sends.iter().filter(|send| !send.destination.is_sink());
    let mut destinations: Vec<_> = sends.clone().map(|send| send.destination.id()).collect();
    destinations.sort_unstable();
    destinations.chunk_by(CellId::eq).any(|sends| sends.len() > MAX_ONE_SHOT_SEND_COUNT)
        || sends.map(|send| send.payload.len()).sum::<usize>() > MAX_ONE_SHOT_PAYLOAD_BYTES
}

/// A send that does not fit.
struct Excess {
    /// The destination that must complete sends before this one fits.
    blocker: CellId,
    is_total: bool,
    usage: Usage,
    limit: Usage,
}

/// Omits the sends to sinks, which fail without failing or delaying their run.
fn list_blocking_excesses<'a>(
    sends: &'a [CellSend],
    results: &'a [Result<Option<RunKind>, Excess>],
) -> impl Iterator<Item = (&'a CellSend, &'a Excess)> + Clone {
    let results = std::iter::zip(sends, results).filter(|(send, _)| !send.destination.is_sink());
    results.filter_map(|(send, result)| Some((send, result.as_ref().err()?)))
}

#[derive(Clone, Default)]
struct Account {
    total: Usage,
    by_destination: BTreeMap<CellId, Usage>,
}

impl Account {
    fn get_usage(&self, destination: CellId) -> Usage {
        self.by_destination.get(&destination).copied().unwrap_or_default()
    }
}

/// The sends that a cell stores.
#[derive(Clone, Default)]
pub struct OutboxUsage {
    shared: Account,
    reserves: BTreeMap<RunKind, Account>,
}

impl OutboxUsage {
    /// Counts a stored send. `reserve` is from its [`SendAdmission`].
    pub fn add_send(&mut self, destination: CellId, byte_count: usize, reserve: Option<RunKind>) {
        let account =
            reserve.map_or(&mut self.shared, |kind| self.reserves.entry(kind).or_default());
        for usage in [account.by_destination.entry(destination).or_default(), &mut account.total] {
            *usage = usage.add_send(byte_count);
        }
    }

    /// Returns what becomes of each of `sends`, or an error if the whole run of `source` must fail.
    /// That error is `overloaded` for a publish that must be repeated, and otherwise `outbox_full`.
    /// `is_stalled` is true for a destination that has completed no send for [`SEND_STALL_TIMEOUT`].
    pub fn admit_sends(
        &self,
        source: &CellName,
        sends: &[CellSend],
        kind: RunKind,
        is_stalled: impl Fn(CellId) -> bool,
    ) -> Result<Vec<SendAdmission>, CellError> {
        let kind = match kind {
            RunKind::OneShotTimer
                if is_bulk(sends) || is_mutation_active("stop_shares_reserve") =>
            {
                RunKind::Callback
            }
            kind => kind,
        };
        // A `stop` must be stored for a stalled destination too, and another cell's send only waits.
        let must_leave_reserve = |destination| {
            !matches!(kind, RunKind::OneShotTimer | RunKind::Send | RunKind::CycleSend)
                && is_stalled(destination)
                && !is_mutation_active("stalled_sends_fill_reserve")
        };
        let results = self.allocate_sends(sends, kind, must_leave_reserve);
        let create_error = |code: ErrorCode, send: &CellSend, excess: &Excess, effect: &str| {
            let Excess { usage, limit, .. } = excess;
            let scope = if excess.is_total { "all cells" } else { send.destination.as_str() };
            code.with_message(format!(
                "cell {source} would have {} undelivered sends of {} bytes to {scope}, above the \
                 limit of {} sends or {} bytes; {effect}",
                usage.count, usage.byte_count, limit.count, limit.byte_count
            ))
        };
        let excesses = list_blocking_excesses(sends, &results);
        if let Some((send, excess)) = excesses.clone().next() {
            let is_draining = excesses.clone().any(|(_, excess)| !is_stalled(excess.blocker));
            let code = match kind {
                RunKind::OneShotTimer => None,
                RunKind::RepeatingTimer | RunKind::Callback if !is_draining => None,
                RunKind::Publish if is_draining => Some(ErrorCode::Overloaded),
                _ => Some(ErrorCode::OutboxFull),
            };
            if let Some(code) = code {
                return Err(create_error(code, send, excess, "nothing was changed"));
            }
        }
        let admissions = std::iter::zip(sends, &results).map(|(send, result)| match result {
            &Ok(reserve) => SendAdmission::Stored { reserve },
            Err(excess) => SendAdmission::Refused(create_error(
                ErrorCode::OutboxFull,
                send,
                excess,
                "this send had no effect",
            )),
        });
        Ok(admissions.collect())
    }

    /// Returns the destinations that must complete sends before `sends` fit, in a fixed order.
    pub fn list_blockers(&self, sends: &[CellSend], kind: RunKind) -> Vec<CellId> {
        let results = self.allocate_sends(sends, kind, |_| false);
        let excesses = list_blocking_excesses(sends, &results);
        let mut blockers: Vec<_> = excesses.map(|(_, excess)| excess.blocker).collect();
        blockers.sort_unstable();
        blockers.dedup();
        blockers
    }

    /// Returns, for each of `sends` that fits after the earlier ones, the reserve that it needs.
    fn allocate_sends(
        &self,
        sends: &[CellSend],
        kind: RunKind,
        must_leave_reserve: impl Fn(CellId) -> bool,
    ) -> Vec<Result<Option<RunKind>, Excess>> {
        let [destination_limit, total_limit] = kind.get_limits();
        let reserve_kind = if kind == RunKind::CycleSend { RunKind::Send } else { kind };
        let mut outbox = self.clone();
        let allocate_send = |send: &CellSend| {
            let (destination, byte_count) = (send.destination.id(), send.payload.len());
            if send.destination.is_sink() {
                return outbox.allocate_sink_send(destination, byte_count);
            }
            let usage = outbox.shared.get_usage(destination).add_send(byte_count);
            let total = outbox.shared.total.add_send(byte_count);
            let is_total = !usage.exceeds(destination_limit);
            let mut reserve = None;
            if !is_total || total.exceeds(total_limit) {
                let account = outbox.reserves.entry(reserve_kind).or_default();
                let held = account.get_usage(destination).add_send(byte_count);
                if held.add_usage(account.total).exceeds(QUOTA)
                    || (account.total.add_send(byte_count).exceeds(STALLED_RESERVE_LIMIT)
                        && must_leave_reserve(destination))
                    || (kind.has_backpressure() && !is_total)
                    || is_mutation_active("omit_outbox_reserves")
                {
                    let (usage, limit) =
                        if is_total { (total, total_limit) } else { (usage, destination_limit) };
                    return Err(Excess {
                        blocker: self.find_blocker(destination),
                        is_total,
                        usage,
                        limit,
                    });
                }
                reserve = Some(reserve_kind);
            }
            outbox.add_send(destination, byte_count, reserve);
            Ok(reserve)
        };
        sends.iter().map(allocate_send).collect()
    }

    fn allocate_sink_send(
        &mut self,
        sink: CellId,
        byte_count: usize,
    ) -> Result<Option<RunKind>, Excess> {
        let account = self.reserves.entry(RunKind::Sink).or_default();
        let (held, total) = (account.get_usage(sink), account.total);
        let usage = held.add_send(byte_count);
        if usage.add_usage(total).exceeds(SINK_LIMIT) {
            let limit = Usage {
                count: (SINK_LIMIT.count + held.count).saturating_sub(total.count) / 2,
                byte_count: (SINK_LIMIT.byte_count + held.byte_count)
                    .saturating_sub(total.byte_count)
                    / 2,
            };
            return Err(Excess { blocker: sink, is_total: false, usage, limit });
        }
        self.add_send(sink, byte_count, Some(RunKind::Sink));
        Ok(Some(RunKind::Sink))
    }

    /// Returns `destination` if it has stored sends, and otherwise the one with the most bytes.
    fn find_blocker(&self, destination: CellId) -> CellId {
        let mut accounts = std::iter::once(&self.shared).chain(self.reserves.values());
        if accounts.any(|account| account.by_destination.contains_key(&destination)) {
            return destination;
        }
        let largest = self.shared.by_destination.iter().max_by_key(|&(&id, &usage)| (usage, id));
        largest.map_or(destination, |(&id, _)| id)
    }
}
