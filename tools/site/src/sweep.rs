//! Requests to each of this machine's cells, so that measurements include idle cells.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use cellswarm_board::NetworkLayout;
use cellswarm_client::api::{DEFAULT_REPLICA_COUNT, ReplicaInfo, SwarmStatus, paths};
use cellswarm_client::{CellName, Client, ClientConfig};
use cellswarm_load::{BlobMethods, CounterMethods};
use futures_util::{StreamExt, stream};

use crate::faults::{Connectivity, Timeline, sleep_until};
use crate::loads::READ_REQUESTS_PER_BOARD;
use crate::placement::BoardPlacement;
use crate::results::{Recovery, StripTolerance};
use crate::scenario::{LoadRole, Scenario, parse_board_name};
use crate::verdicts::FAILOVER_LIMIT_SECONDS;

/// A cell without an answer by this time counts as unavailable.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Above the 14 affected cells per board of a strip loss, so those requests all start at once.
const RECOVERY_REQUESTS_PER_BOARD: usize = 16;
const INSPECTION_REQUESTS_PER_BOARD: usize = 2;
const INSPECTION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LOST_REPLICAS: usize = DEFAULT_REPLICA_COUNT / 2;

/// The part of a cell's description that the repair check reads.
#[derive(serde::Deserialize)]
struct CellVoters {
    replicas: Vec<ReplicaInfo>,
}

struct PlacedCell {
    name: CellName,
    host_board: usize,
    replica_boards: Vec<usize>,
    /// The index of the cell's load, if that is an overload with the same rate for each of its cells.
    flood_index: Option<usize>,
}

impl PlacedCell {
    /// Assumes that each lost strip holds as many replicas as the fullest, which is exact for five.
    fn count_tolerated_strips(&self, scenario: &Scenario) -> usize {
        let strips = self.replica_boards.iter().map(|&board| scenario.get_strip(board));
        let count_replicas = |strip| strips.clone().filter(|&other| other == strip).count();
        MAX_LOST_REPLICAS / strips.clone().map(count_replicas).fold(1, usize::max)
    }
}

/// A cell, and the milliseconds until its first answer.
type Answer<'a> = (&'a PlacedCell, Option<u32>);

fn collect_answers(answers: Vec<Answer>) -> Recovery {
    let flooded_answers =
        answers.iter().filter_map(|&(cell, time_ms)| cell.flood_index.zip(time_ms));
    Recovery {
        cell_count: answers.len(),
        answer_times_ms: answers.iter().filter_map(|&(_, time_ms)| time_ms).collect(),
        flooded_answers: flooded_answers.collect(),
        ..Recovery::default()
    }
}

pub struct CellSweeper {
    client: Client,
    /// By board index. Each connects only to its board.
    board_clients: Vec<Client>,
    local_board_count: usize,
    cells: Vec<PlacedCell>,
}

impl CellSweeper {
    /// Reads every cell to learn its host.
    pub async fn locate_cells(
        scenario: &Scenario,
        layout: &NetworkLayout,
        config: &ClientConfig,
    ) -> Result<Self> {
        let loads =
            scenario.loads.iter().enumerate().filter(|(_, load)| load.slow_iterations.is_none());
        let (mut names, mut flood_indexes) = (Vec::new(), HashMap::new());
        for (index, load) in loads {
            let is_uniform_flood = load.role == LoadRole::Overload
                && load.zipf_exponent == 0.0
                && load.hot_fraction == 0.0;
            let boards = load.list_ingress_boards(layout);
            for number in load.get_local_cells(layout) {
                let name = load.build_cell_name(number, &boards)?;
                flood_indexes.extend(is_uniform_flood.then(|| (name.clone(), index)));
                names.push(name);
            }
        }
        let client =
            Client::new(ClientConfig { cell_cache_capacity: names.len(), ..config.clone() })?;
        let members = client.with_timeout(SWEEP_TIMEOUT).list_members().await?.members;
        let boards_by_replica: HashMap<_, _> = members
            .into_iter()
            .filter_map(|member| Some((member.replica_id, parse_board_name(&member.name)?)))
            .collect();
        let local_board_count = layout.board_count.div_ceil(layout.count_machines());
        let board_clients = config.urls.iter().map(|url| {
            Client::new(ClientConfig {
                urls: vec![url.clone()],
                use_direct_routing: false,
                ..config.clone()
            })
        });
        let board_clients = board_clients.collect::<Result<_, _>>()?;
        let mut sweeper = Self { client, board_clients, local_board_count, cells: Vec::new() };
        let hosts =
            sweeper.visit_cells(names, READ_REQUESTS_PER_BOARD, |client, name| async move {
                let mut message =
                    client.prepare_message_for_new_cell(&name, BlobMethods::READ_METHOD, "");
                let reply = client.with_timeout(SWEEP_TIMEOUT).send_message(&mut message).await;
                (name, reply.map(|reply| reply.host))
            });
        let placement = BoardPlacement::new(scenario)?;
        for (name, host) in hosts.await {
            let host = host.with_context(|| format!("cannot read {name}"))?;
            let board = host.and_then(|host| boards_by_replica.get(&host.to_string()));
            let host_board =
                *board.with_context(|| format!("the host of {name} is not a member"))?;
            let replica_boards = placement.list_replica_boards(&name);
            let flood_index = flood_indexes.get(&name).copied();
            sweeper.cells.push(PlacedCell { name, host_board, replica_boards, flood_index });
        }
        Ok(sweeper)
    }

    /// Times the first answer of each cell that was hosted on one of `lost_boards` and has a
    /// majority. With `includes_followers`, any replica on those boards counts as the host.
    pub async fn measure_failover(
        self: Arc<Self>,
        start_time: Instant,
        lost_boards: Vec<usize>,
        includes_followers: bool,
        connectivity: Arc<Connectivity>,
    ) -> Recovery {
        let has_majority = |cell: &&PlacedCell| connectivity.has_majority(&cell.replica_boards);
        let cells = self.cells.iter().filter(|cell| {
            // The preferred host may have taken the cell back since it was located.
            [cell.host_board, cell.replica_boards[0]]
                .iter()
                .any(|board| lost_boards.contains(board))
                || includes_followers
                    && cell.replica_boards.iter().any(|board| lost_boards.contains(board))
        });
        let cells = cells.filter(has_majority).collect();
        let recovery = collect_answers(self.time_answers(start_time, cells, &[&self.client]).await);
        let minority_cell_count = self.cells.len() - self.cells.iter().filter(has_majority).count();
        Recovery { minority_cell_count, ..recovery }
    }

    pub async fn measure_strip_tolerance(&self, scenario: &Scenario) -> Result<StripTolerance> {
        let status: SwarmStatus =
            self.client.with_timeout(SWEEP_TIMEOUT).get_json(paths::STATUS).await?;
        let counts = self.cells.iter().map(|cell| cell.count_tolerated_strips(scenario));
        Ok(StripTolerance {
            reported_count: status.tolerated_failures.power_domains,
            actual_count: counts.min().unwrap_or(MAX_LOST_REPLICAS),
        })
    }

    /// Times the first answer of every cell.
    pub async fn measure_restart(self: Arc<Self>, start_time: Instant) -> Recovery {
        let cells = self.cells.iter().collect();
        collect_answers(self.time_answers(start_time, cells, &[&self.client]).await)
    }

    /// Times the first answer of each cell that had no majority `before`, and has one at the scenario
    /// time `seconds`. If it loses that before it answers, the time until its return is subtracted.
    /// Each request goes through a board that runs until the failover limit.
    pub async fn measure_regained_majorities(
        self: Arc<Self>,
        start_time: Instant,
        seconds: f64,
        [before, after]: [Arc<Connectivity>; 2],
        timeline: Arc<Timeline>,
    ) -> Recovery {
        let sum_outage = |cell: &PlacedCell, duration_seconds| {
            timeline.sum_outage_seconds(&cell.replica_boards, seconds..seconds + duration_seconds)
        };
        let mut cells = Vec::from_iter(self.cells.iter().filter(|cell| {
            !before.has_majority(&cell.replica_boards) && after.has_majority(&cell.replica_boards)
        }));
        // The requests that may wait through an outage must not keep the others from starting.
        cells.sort_by_cached_key(|cell| sum_outage(cell, FAILOVER_LIMIT_SECONDS) > 0.0);
        let boards = (0..self.board_clients.len()).filter(|&board| {
            timeline.is_running_throughout(board, seconds..seconds + FAILOVER_LIMIT_SECONDS)
        });
        let clients: Vec<_> = boards.map(|board| &self.board_clients[board]).collect();
        let mut answers = self.time_answers(start_time, cells, &clients).await;
        let (mut minority_cell_count, mut interrupted_cell_count) = (0, 0);
        answers.retain_mut(|(cell, time_ms)| {
            let elapsed_seconds =
                time_ms.map_or(SWEEP_TIMEOUT.as_secs_f64(), |time_ms| f64::from(time_ms) / 1e3);
            let outage_seconds = sum_outage(cell, elapsed_seconds);
            let Some(time_ms) = time_ms else {
                let is_overdue = elapsed_seconds - outage_seconds > FAILOVER_LIMIT_SECONDS;
                minority_cell_count += usize::from(!is_overdue);
                return is_overdue;
            };
            interrupted_cell_count += usize::from(outage_seconds > 0.0);
            *time_ms -= (outage_seconds * 1e3) as u32;
            true
        });
        Recovery { minority_cell_count, interrupted_cell_count, ..collect_answers(answers) }
    }

    /// Returns the seconds from `start_time` until each cell with a replica on `lost_boards` was
    /// seen with a full set of other voters, or `None` if that takes over `timeout`.
    pub async fn measure_repair(
        &self,
        start_time: SystemTime,
        timeout: Duration,
        lost_boards: &[usize],
    ) -> Option<f64> {
        sleep_until(start_time).await;
        let cells = self
            .cells
            .iter()
            .filter(|cell| cell.replica_boards.iter().any(|board| lost_boards.contains(board)));
        let degraded_count = self.wait_for_voters(cells, lost_boards, timeout).await;
        (degraded_count == 0).then(|| start_time.elapsed().unwrap_or_default().as_secs_f64())
    }

    /// Counts the cells whose committed config lacks a full set of voters outside `lost_boards`.
    pub async fn count_degraded_cells(&self, lost_boards: &[usize]) -> usize {
        self.wait_for_voters(self.cells.iter(), lost_boards, Duration::ZERO).await
    }

    /// Inspects each of `cells` until it has a full set of voters outside `lost_boards`. Returns
    /// the number that lack it after `timeout`.
    async fn wait_for_voters(
        &self,
        cells: impl Iterator<Item = &PlacedCell>,
        lost_boards: &[usize],
        timeout: Duration,
    ) -> usize {
        let (deadline, lost_boards) = (Instant::now() + timeout, Arc::<[_]>::from(lost_boards));
        let names = cells.map(|cell| cell.name.clone()).collect();
        let results = self.visit_cells(names, INSPECTION_REQUESTS_PER_BOARD, |client, name| {
            let lost_boards = lost_boards.clone();
            async move {
                loop {
                    let path =
                        paths::format_path(paths::CELL, &[name.type_name(), name.instance_name()]);
                    let info = client.get_json::<CellVoters>(&path).await;
                    let replicas = info.iter().flat_map(|info| &info.replicas);
                    let voters = replicas.filter_map(|replica| parse_board_name(&replica.name));
                    let live_count = voters.filter(|board| !lost_boards.contains(board)).count();
                    if live_count >= DEFAULT_REPLICA_COUNT || Instant::now() >= deadline {
                        return usize::from(live_count < DEFAULT_REPLICA_COUNT);
                    }
                    tokio::time::sleep(INSPECTION_INTERVAL).await;
                }
            }
        });
        results.await.into_iter().sum()
    }

    /// A read is sufficient: a new host answers it only after it has committed under its ballot.
    async fn time_answers<'a>(
        &self,
        start_time: Instant,
        cells: Vec<&'a PlacedCell>,
        clients: &[&Client],
    ) -> Vec<Answer<'a>> {
        let names = cells.iter().map(|cell| cell.name.clone()).collect();
        let times = self.visit_cells(names, RECOVERY_REQUESTS_PER_BOARD, |_, name| {
            let client = clients[rand::random_range(0..clients.len())].clone();
            async move {
                while start_time.elapsed() < SWEEP_TIMEOUT {
                    match client.get_version(&name).await {
                        Ok(1..) => return Some((name, start_time.elapsed().as_millis() as u32)),
                        Err(error) if error.is_transient() => tokio::time::sleep(RETRY_DELAY).await,
                        result => {
                            eprintln!("the existing cell {name} answered {result:?}");
                            break;
                        }
                    }
                }
                None
            }
        });
        let times_ms: HashMap<_, _> = times.await.into_iter().flatten().collect();
        cells.into_iter().map(|cell| (cell, times_ms.get(&cell.name).copied())).collect()
    }

    /// Runs `visit_cell` in one task per cell, and returns the results in any order.
    async fn visit_cells<F: Future<Output: Send> + Send + 'static>(
        &self,
        names: Vec<CellName>,
        requests_per_board: usize,
        visit_cell: impl Fn(Client, CellName) -> F,
    ) -> Vec<F::Output> {
        stream::iter(names)
            .map(|name| tokio::spawn(visit_cell(self.client.clone(), name)))
            .buffer_unordered(requests_per_board * self.local_board_count)
            .map(|result| result.expect("a sweep task does not panic"))
            .collect()
            .await
    }
}
