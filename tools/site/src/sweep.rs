//! Requests to each of this machine's cells, so that measurements include idle cells.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellswarm_board::NetworkLayout;
use cellswarm_client::api::{DEFAULT_REPLICA_COUNT, SwarmStatus, paths};
use cellswarm_client::{CellName, Client, ClientConfig};
use cellswarm_load::{BlobMethods, CounterMethods};
use futures_util::{StreamExt, stream};

use crate::faults::{Connectivity, build_placement, list_replica_boards};
use crate::results::{Recovery, StripTolerance};
use crate::scenario::{LoadRole, Scenario, parse_board_name};

/// A cell without an answer by this time counts as unavailable.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Above the 14 affected cells per board of a strip loss, so those requests all start at once.
const RECOVERY_REQUESTS_PER_BOARD: usize = 16;
const INSPECTION_REQUESTS_PER_BOARD: usize = 2;
const MAX_LOST_REPLICAS: usize = DEFAULT_REPLICA_COUNT / 2;

struct PlacedCell {
    name: CellName,
    host_board: usize,
    replica_boards: Vec<usize>,
    /// True if the cell is offered more than its fair share, so that its requests may be refused.
    is_flooded: bool,
}

impl PlacedCell {
    /// Assumes that each lost strip holds as many replicas as the fullest, which is exact for five.
    fn count_tolerated_strips(&self, scenario: &Scenario) -> usize {
        let strips = self.replica_boards.iter().map(|&board| scenario.get_strip(board));
        let count_replicas = |strip| strips.clone().filter(|&other| other == strip).count();
        MAX_LOST_REPLICAS / strips.clone().map(count_replicas).fold(1, usize::max)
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
        let loads = scenario.loads.iter().filter(|load| load.slow_iterations.is_none());
        let (mut names, mut flooded_cells) = (Vec::new(), HashSet::new());
        for load in loads {
            for number in load.get_local_cells(layout) {
                let name = load.build_cell_name(number)?;
                flooded_cells.extend((load.role == LoadRole::Overload).then(|| name.clone()));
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
            sweeper.visit_cells(names, INSPECTION_REQUESTS_PER_BOARD, |client, name| async move {
                let mut message =
                    client.prepare_message_for_new_cell(&name, BlobMethods::READ_METHOD, "");
                let reply = client.with_timeout(SWEEP_TIMEOUT).send_message(&mut message).await;
                (name, reply.map(|reply| reply.host))
            });
        let placement = build_placement(scenario);
        for (name, host) in hosts.await {
            let host = host.with_context(|| format!("cannot read {name}"))?;
            let board = host.and_then(|host| boards_by_replica.get(&host.to_string()));
            let host_board =
                *board.with_context(|| format!("the host of {name} is not a member"))?;
            let replica_boards = list_replica_boards(&placement, &name);
            let is_flooded = flooded_cells.contains(&name);
            sweeper.cells.push(PlacedCell { name, host_board, replica_boards, is_flooded });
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
            lost_boards.contains(&cell.host_board)
                || includes_followers
                    && cell.replica_boards.iter().any(|board| lost_boards.contains(board))
        });
        let cells = cells.filter(|cell| !cell.is_flooded);
        let names = cells.filter(has_majority).map(|cell| cell.name.clone()).collect();
        let recovery = self.time_answers(start_time, names, &[&self.client]).await;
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
        let names = self.cells.iter().map(|cell| cell.name.clone()).collect();
        self.time_answers(start_time, names, &[&self.client]).await
    }

    /// Times the first answer of each cell that had no majority `before`, and has one in all
    /// `later_states` up to the failover limit. Each request goes through a board that runs in all.
    pub async fn measure_regained_majorities(
        self: Arc<Self>,
        start_time: Instant,
        before: Arc<Connectivity>,
        later_states: Vec<Connectivity>,
    ) -> Recovery {
        let cells = self.cells.iter().filter(|PlacedCell { replica_boards: boards, .. }| {
            !before.has_majority(boards)
                && later_states.iter().all(|state| state.has_majority(boards))
        });
        let is_running =
            |board: &usize| later_states.iter().all(|state| !state.down_boards.contains(board));
        let boards = (0..self.board_clients.len()).filter(is_running);
        let clients: Vec<_> = boards.map(|board| &self.board_clients[board]).collect();
        let names = cells.map(|cell| cell.name.clone()).collect();
        self.time_answers(start_time, names, &clients).await
    }

    /// Counts the cells whose committed config lacks a full set of voters outside `lost_boards`.
    pub async fn count_degraded_cells(&self, lost_boards: &[usize]) -> usize {
        let names = self.cells.iter().map(|cell| cell.name.clone()).collect();
        let configs =
            self.visit_cells(names, INSPECTION_REQUESTS_PER_BOARD, |client, name| async move {
                let info = client.inspect_cell(&name).await;
                let replicas = info.iter().flat_map(|info| &info.replicas);
                replicas.filter_map(|replica| parse_board_name(&replica.name)).collect::<Vec<_>>()
            });
        let is_degraded = |voters: &&Vec<usize>| {
            voters.iter().filter(|board| !lost_boards.contains(board)).count()
                < DEFAULT_REPLICA_COUNT
        };
        configs.await.iter().filter(is_degraded).count()
    }

    /// A read is sufficient: a new host answers it only after it has committed under its ballot.
    async fn time_answers(
        &self,
        start_time: Instant,
        names: Vec<CellName>,
        clients: &[&Client],
    ) -> Recovery {
        let cell_count = names.len();
        let times = self.visit_cells(names, RECOVERY_REQUESTS_PER_BOARD, |_, name| {
            let client = clients[rand::random_range(0..clients.len())].clone();
            async move {
                while start_time.elapsed() < SWEEP_TIMEOUT {
                    match client.get_version(&name).await {
                        Ok(1..) => return Some(start_time.elapsed().as_millis() as u32),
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
        let answer_times_ms = times.await.into_iter().flatten().collect();
        Recovery { cell_count, answer_times_ms, minority_cell_count: 0 }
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
