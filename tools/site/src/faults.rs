//! Resolves a scenario's faults to board indices, and injects them at their times.
//!
//! Resolution depends only on the scenario, so every machine computes the same schedule.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use cellswarm_board::{BlockedPath, Network};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;

use crate::boards::Boards;
use crate::placement::BoardPlacement;
use crate::results::Recovery;
use crate::scenario::{BoardSet, Fault, FaultAction, Scenario};
use crate::sweep::CellSweeper;

#[derive(Debug)]
pub struct ResolvedFault {
    fault: Fault,
    /// In the order in which they start again.
    stopped_boards: Vec<usize>,
    boot_interval_seconds: f64,
    blocked_paths: Vec<BlockedPath>,
}

impl ResolvedFault {
    /// Returns each stopped board with the time at which it starts again, which may be infinite.
    fn list_boots(&self) -> impl Iterator<Item = (usize, f64)> {
        let end_seconds = self.fault.end_seconds.unwrap_or(f64::INFINITY);
        let times =
            (0..).map(move |rank| end_seconds + f64::from(rank) * self.boot_interval_seconds);
        let permanent_times = std::iter::repeat_n(f64::INFINITY, self.fault.permanent_board_count);
        self.stopped_boards.iter().copied().zip(permanent_times.chain(times))
    }
}

/// The boards and paths that the faults disable at one time.
pub struct Connectivity {
    pub down_boards: Vec<usize>,
    blocked_paths: Vec<BlockedPath>,
}

impl Connectivity {
    fn new(faults: &[ResolvedFault], seconds: f64) -> Self {
        let active_faults = faults.iter().filter(|resolved| resolved.fault.is_active(seconds));
        Self {
            down_boards: list_down_boards(faults, seconds),
            blocked_paths: active_faults
                .flat_map(|resolved| resolved.blocked_paths.clone())
                .collect(),
        }
    }

    /// Returns whether one of `boards` can exchange packets with a majority of them.
    pub fn has_majority(&self, boards: &[usize]) -> bool {
        let is_blocked = |source, destination| {
            let mut paths = self.blocked_paths.iter();
            paths.any(|path| {
                path.sources.contains(source) && path.destinations.contains(destination)
            })
        };
        let live_boards = boards.iter().filter(|board| !self.down_boards.contains(board));
        live_boards.clone().any(|host| {
            let is_connected =
                |&peer: &_| peer == host || !(is_blocked(host, peer) || is_blocked(peer, host));
            live_boards.clone().filter(is_connected).count() > boards.len() / 2
        })
    }
}

/// The connectivity from each event of the faults on, in order of scenario time.
pub struct Timeline(Vec<(f64, Arc<Connectivity>)>);

impl Timeline {
    pub fn new(faults: &[ResolvedFault]) -> Self {
        let times = list_event_times(faults).into_iter();
        Self(times.map(|seconds| (seconds, Connectivity::new(faults, seconds).into())).collect())
    }

    pub fn get_down_boards(&self, seconds: f64) -> &[usize] {
        let past_states = &self.0[..self.0.partition_point(|(start, _)| *start <= seconds)];
        past_states.last().map_or(&[], |(_, state)| &state.down_boards)
    }

    /// Returns the states that overlap `period`, each with the seconds of the overlap.
    fn list_states(&self, period: Range<f64>) -> impl Iterator<Item = (f64, &Connectivity)> {
        let end_times = self.0.iter().skip(1).map(|(seconds, _)| *seconds).chain([f64::INFINITY]);
        let states = self.0.iter().zip(end_times).map(move |((start, state), end)| {
            (end.min(period.end) - start.max(period.start), &**state)
        });
        states.filter(|&(seconds, _)| seconds > 0.0)
    }

    /// Returns for how long during `period` the replicas on `boards` have no majority.
    pub fn sum_outage_seconds(&self, boards: &[usize], period: Range<f64>) -> f64 {
        let outages = self.list_states(period).filter(|(_, state)| !state.has_majority(boards));
        outages.map(|(seconds, _)| seconds).sum()
    }

    pub fn is_running_throughout(&self, board: usize, period: Range<f64>) -> bool {
        self.list_states(period).all(|(_, state)| !state.down_boards.contains(&board))
    }
}

impl Fault {
    pub fn is_site_outage(&self) -> bool {
        matches!(
            self.action,
            FaultAction::PowerLoss(BoardSet::All) | FaultAction::Shutdown(BoardSet::All)
        )
    }

    pub fn stops_nodes(&self) -> bool {
        matches!(self.action, FaultAction::PowerLoss(_) | FaultAction::Shutdown(_))
    }

    pub fn blocks_paths(&self) -> bool {
        matches!(self.action, FaultAction::Partition(_) | FaultAction::Block { .. })
    }

    fn is_power_loss(&self) -> bool {
        matches!(self.action, FaultAction::PowerLoss(_))
    }

    fn is_active(&self, seconds: f64) -> bool {
        self.start_seconds <= seconds && self.end_seconds.is_none_or(|end| seconds < end)
    }
}

pub fn resolve_faults(scenario: &Scenario) -> Result<Vec<ResolvedFault>> {
    let mut resolver = Resolver::new(scenario)?;
    scenario.faults.iter().map(|fault| resolver.resolve_fault(fault)).collect()
}

pub fn resolve_board_set(scenario: &Scenario, set: &BoardSet) -> Result<Vec<usize>> {
    Resolver::new(scenario)?.list_boards(set)
}

struct Resolver<'a> {
    scenario: &'a Scenario,
    replica_boards: Vec<usize>,
    rng: StdRng,
}

impl<'a> Resolver<'a> {
    fn new(scenario: &'a Scenario) -> Result<Self> {
        let hot_cell = scenario.loads[0].build_cell_name(0, &[0])?;
        let replica_boards = BoardPlacement::new(scenario)?.list_replica_boards(&hot_cell);
        Ok(Self { scenario, replica_boards, rng: StdRng::seed_from_u64(scenario.seed) })
    }

    fn resolve_fault(&mut self, fault: &Fault) -> Result<ResolvedFault> {
        let (mut stopped_boards, blocked_paths) = match &fault.action {
            FaultAction::PowerLoss(set) | FaultAction::Shutdown(set) => {
                (self.list_boards(set)?, Vec::new())
            }
            FaultAction::Join(_) => Default::default(),
            FaultAction::Partition(sets) => (Vec::new(), self.resolve_partition(sets)?),
            FaultAction::Block { from, to } => {
                let (sources, destinations) = (self.list_boards(from)?, self.list_boards(to)?);
                (Vec::new(), vec![BlockedPath { sources, destinations }])
            }
        };
        let mut boot_interval_seconds = 0.0;
        if fault.is_site_outage() {
            stopped_boards.shuffle(&mut self.rng);
            boot_interval_seconds =
                self.scenario.boot_period_seconds / (stopped_boards.len() - 1) as f64;
        }
        Ok(ResolvedFault {
            fault: fault.clone(),
            stopped_boards,
            boot_interval_seconds,
            blocked_paths,
        })
    }

    fn resolve_partition(&mut self, sets: &[BoardSet]) -> Result<Vec<BlockedPath>> {
        let mut paths = Vec::new();
        for set in sets {
            let inside = self.list_boards(set)?;
            let outside: Vec<_> =
                (0..self.scenario.board_count).filter(|index| !inside.contains(index)).collect();
            paths.push(BlockedPath { sources: inside.clone(), destinations: outside.clone() });
            paths.push(BlockedPath { sources: outside, destinations: inside });
        }
        Ok(paths)
    }

    fn list_boards(&mut self, set: &BoardSet) -> Result<Vec<usize>> {
        let (scenario, board_count) = (self.scenario, self.scenario.board_count);
        let boards: Vec<_> = match set {
            BoardSet::All => (0..board_count).collect(),
            BoardSet::Indices(indices) => {
                (0..board_count).filter(|index| indices.contains(index)).collect()
            }
            BoardSet::Zones(zones) => (0..board_count)
                .filter(|&index| zones.contains(&scenario.get_zone(index)))
                .collect(),
            BoardSet::Strips(strips) => (0..board_count)
                .filter(|&index| strips.contains(&scenario.get_strip(index)))
                .collect(),
            BoardSet::RandomFraction(fraction) => {
                ensure!(*fraction <= 1.0, "random_fraction is {fraction}, but must be at most 1");
                let count = (board_count as f64 * fraction).round() as usize;
                rand::seq::index::sample(&mut self.rng, board_count, count).into_vec()
            }
            BoardSet::Replicas(ranks) => {
                let get_board = |&rank: &usize| {
                    self.replica_boards
                        .get(rank)
                        .copied()
                        .with_context(|| format!("no replica has rank {rank}"))
                };
                ranks.iter().map(get_board).collect::<Result<_>>()?
            }
            BoardSet::ReplicaStrips(ranks) => {
                let boards = self.list_boards(&BoardSet::Replicas(ranks.clone()))?;
                self.list_boards(&BoardSet::Strips(
                    boards.iter().map(|&index| scenario.get_strip(index)).collect(),
                ))?
            }
        };
        ensure!(!boards.is_empty(), "the set {set:?} contains no board");
        Ok(boards)
    }
}

/// Returns the boards that are down at the scenario time `seconds`.
pub fn list_down_boards<'a>(
    faults: impl IntoIterator<Item = &'a ResolvedFault>,
    seconds: f64,
) -> Vec<usize> {
    let started_faults =
        faults.into_iter().filter(|resolved| resolved.fault.start_seconds <= seconds);
    let boots = started_faults.flat_map(ResolvedFault::list_boots);
    boots.filter(|&(_, boot_seconds)| seconds < boot_seconds).map(|(board, _)| board).collect()
}

pub async fn sleep_until(time: SystemTime) {
    tokio::time::sleep(time.duration_since(SystemTime::now()).unwrap_or_default()).await;
}

/// Injects every fault, and returns the recovery from each one, in order.
pub async fn inject_faults(
    scenario: &Scenario,
    faults: &[ResolvedFault],
    start_time: SystemTime,
    network: &Network,
    boards: &mut Boards,
    sweeper: &Arc<CellSweeper>,
) -> Result<Vec<Recovery>> {
    let mut sweeps = Vec::new();
    let mut current = Arc::new(Connectivity::new(&[], 0.0));
    let timeline = Arc::new(Timeline::new(faults));
    for (seconds, connectivity) in timeline.0.iter().cloned() {
        sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
        let event_time = Instant::now();
        apply_network_faults(faults, seconds, network)?;
        let previous = std::mem::replace(&mut current, connectivity);
        for &board in
            previous.down_boards.iter().filter(|board| !current.down_boards.contains(board))
        {
            boards.start_node(board)?;
        }
        if scenario.list_joins().any(|(join_seconds, _)| join_seconds == seconds) {
            (scenario.board_count..scenario.count_final_boards())
                .try_for_each(|board| boards.start_node(board))?;
        }
        for (index, resolved) in faults.iter().enumerate() {
            let (ResolvedFault { fault, stopped_boards, .. }, sweeper) =
                (resolved, sweeper.clone());
            let is_ending = fault.end_seconds == Some(seconds)
                || resolved.list_boots().any(|(_, boot_seconds)| boot_seconds == seconds);
            let sweep = if fault.start_seconds == seconds && fault.stops_nodes() {
                let signal = if fault.is_power_loss() { Signal::KILL } else { Signal::TERM };
                stopped_boards.iter().try_for_each(|&board| boards.stop_node(board, signal))?;
                if fault.is_site_outage() {
                    continue;
                }
                // During another fault, any replica may be the host.
                let includes_followers = !previous.down_boards.is_empty();
                tokio::spawn(sweeper.measure_failover(
                    event_time,
                    stopped_boards.clone(),
                    includes_followers,
                    current.clone(),
                ))
            } else if is_ending && scenario.checks_regained_majorities {
                tokio::spawn(sweeper.measure_regained_majorities(
                    event_time,
                    seconds,
                    [previous.clone(), current.clone()],
                    timeline.clone(),
                ))
            } else if fault.end_seconds == Some(seconds) && fault.is_site_outage() {
                tokio::spawn(sweeper.measure_restart(Instant::now()))
            } else {
                continue;
            };
            sweeps.push((index, sweep));
        }
    }
    let mut recoveries = vec![Recovery::default(); faults.len()];
    for (index, sweep) in sweeps {
        recoveries[index].add_cells(sweep.await?);
    }
    Ok(recoveries)
}

fn list_event_times(faults: &[ResolvedFault]) -> Vec<f64> {
    let times = faults
        .iter()
        .flat_map(|resolved| [Some(resolved.fault.start_seconds), resolved.fault.end_seconds]);
    let boot_times = faults.iter().flat_map(ResolvedFault::list_boots).map(|(_, seconds)| seconds);
    let mut times: Vec<_> =
        times.flatten().chain(boot_times.filter(|seconds| seconds.is_finite())).collect();
    times.sort_by(f64::total_cmp);
    times.dedup();
    times
}

fn apply_network_faults(faults: &[ResolvedFault], seconds: f64, network: &Network) -> Result<()> {
    let power_losses = faults.iter().filter(|resolved| resolved.fault.is_power_loss());
    let paths = Connectivity::new(faults, seconds).blocked_paths;
    network.set_faults(&list_down_boards(power_losses, seconds), &paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_counts_only_the_time_without_a_majority() {
        let states = [(10.0, vec![0, 1]), (12.0, vec![0, 1, 2]), (20.0, vec![2])];
        let timeline = Timeline(Vec::from(states.map(|(seconds, down_boards)| {
            (seconds, Arc::new(Connectivity { down_boards, blocked_paths: Vec::new() }))
        })));
        let sum_outage = |end| timeline.sum_outage_seconds(&[0, 1, 2, 3, 4], 10.0..end);
        assert_eq!([11.0, 15.0, 24.0, f64::INFINITY].map(sum_outage), [0.0, 3.0, 8.0, 8.0]);
    }
}
