//! Runs this machine's part of a scenario: setup, the timed part, and the final checks.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use cellswarm_board::{Network, NetworkLayout, UplinkCounters, verify_links, verify_uplink};
use cellswarm_client::ClientConfig;
use cellswarm_launcher::{SwarmSetup, wait_for_termination};
use cellswarm_load::{PublishTrace, Verification};
use futures_util::future::try_join_all;
use tokio_util::sync::CancellationToken;

use crate::boards::{
    Boards, Hardware, NodePaths, ProcessIds, copy_executable, set_limits_lifted, verify_card,
};
use crate::commands::time_commands;
use crate::degradation::injection::Injector;
use crate::degradation::{DegradedBoard, resolve_degradations};
use crate::disks::{clean_directory, evict_directory, read_disk_age, write_disk_age};
use crate::faults::{
    ResolvedFault, Timeline, inject_faults, list_down_boards, resolve_faults, sleep_until,
};
use crate::lateness::Counts;
use crate::loads::{LoadRunner, WARM_UP};
use crate::monitor::{Monitor, to_unix_seconds};
use crate::results::{LoadResult, Recovery, Results, UNAPPLIED_WRITES};
use crate::scenario::{LoadRole, Scenario};
use crate::swarm::initialize_swarm;
use crate::sweep::CellSweeper;
use crate::traces::{TraceEvent, build_device_events, compute_thinning_factor, read_node_events};
use crate::verdicts::{get_repair_start_seconds, list_verdicts};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const RETURN_TIMEOUT: Duration = Duration::from_secs(180);
const CRASH_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct RunOptions {
    /// Scenario files. A top-level key of a later file replaces that of an earlier one
    #[arg(required = true, value_name = "FILE")]
    scenario_files: Vec<PathBuf>,
    /// Replace a top-level key of the scenario, in TOML syntax
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The `cellswarm` binary that the boards run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
    /// Where to create the temporary directory that holds the boards' disks
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    disk_dir: PathBuf,
    /// Keep the disks directly in --disk-dir, and start from those that an earlier run left there
    #[arg(long)]
    reuse_disks: bool,
    /// End the aging of the disks after this time. The report states the age that they have reached
    #[arg(long, value_name = "SECONDS")]
    max_aging_seconds: Option<u64>,
    /// The TCP tunnel endpoint of every machine, in the same order on each
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = resolve_address)]
    #[arg(requires_all = ["machine_index", "key_file"])]
    machines: Vec<SocketAddr>,
    /// This machine's index in --machines
    #[arg(long, value_name = "INDEX", requires = "machines")]
    machine_index: Option<usize>,
    /// Swarm key from `cellswarm keygen` [default: a new key]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the host has no address")
}

/// Call it on the main thread, which stays in the client namespace.
pub fn run_scenario(options: &RunOptions, output_directory: &Path) -> Result<Results> {
    let scenario = Scenario::load(&options.scenario_files, &options.overrides)?;
    let layout = NetworkLayout {
        board_count: scenario.count_final_boards(),
        machine_index: options.machine_index.unwrap_or_default(),
        machine_addresses: options.machines.clone(),
    };
    layout.validate()?;
    let faults = resolve_faults(&scenario)?;
    let degradations = resolve_degradations(&scenario)?;
    rlimit::increase_nofile_limit(u64::MAX)?;
    let launch_time = Instant::now();
    let network = Network::create(layout)?;
    let link = verify_links(&network).context("the link limits are not in force")?;
    let uplinks =
        create_uplinks(&scenario, &network).context("the uplinks' limits are not in force")?;
    let (uplinks, uplink_mbit) = uplinks.unzip();
    std::fs::create_dir_all(&options.disk_dir).context("cannot create --disk-dir")?;
    let card = scenario.use_cards.then(|| verify_card(&options.disk_dir)).transpose();
    let card = card.context("the card limits are not in force")?;
    let binary = match &options.node_binary {
        Some(path) => std::path::absolute(path)?,
        None => std::env::current_exe()?.with_file_name("cellswarm"),
    };
    network.client.move_current_thread()?;
    let site = Site {
        options,
        binary,
        scenario,
        faults,
        degradations,
        network,
        uplinks,
        launch_time,
        interruption: CancellationToken::new(),
    };
    site.print_progress(&format!("created {} boards", site.network.boards.len()));
    tokio::runtime::Runtime::new()?.block_on(async {
        let interruption = site.interruption.clone();
        tokio::spawn(async move {
            _ = wait_for_termination().await;
            interruption.cancel();
        });
        let probes = Results { link, card, uplink_mbit, ..Results::default() };
        site.run_nodes(probes, output_directory).await
    })
}

/// Returns the uplinks' counters and their measured rate, if the scenario has uplinks.
fn create_uplinks(
    scenario: &Scenario,
    network: &Network,
) -> Result<Option<(Arc<UplinkCounters>, f64)>> {
    let Some(bits_per_second) = scenario.uplink_mbit.map(|rate| (rate * 1e6) as u64) else {
        return Ok(None);
    };
    let counters = network.create_uplinks(&scenario.list_zones())?;
    network.set_uplink_rate(scenario.count_zones(), bits_per_second)?;
    let indices = Vec::from_iter(network.boards.keys().copied());
    let boards = [indices[0], indices[indices.len() - 1]];
    ensure!(
        scenario.get_zone(boards[0]) != scenario.get_zone(boards[1]),
        "each machine needs boards of two zones"
    );
    Ok(Some((counters.into(), verify_uplink(network, boards, bits_per_second)?)))
}

struct Site<'a> {
    options: &'a RunOptions,
    binary: PathBuf,
    scenario: Scenario,
    faults: Vec<ResolvedFault>,
    degradations: Vec<DegradedBoard>,
    network: Network,
    uplinks: Option<Arc<UplinkCounters>>,
    launch_time: Instant,
    /// Cancelled by SIGINT or SIGTERM.
    interruption: CancellationToken,
}

/// The clients of a swarm whose cells exist.
struct Clients {
    config: ClientConfig,
    monitor: Monitor,
    runners: Vec<LoadRunner>,
    sweeper: Arc<CellSweeper>,
    traces: mpsc::Receiver<PublishTrace>,
    creation_seconds: f64,
    disk_age_seconds: f64,
}

impl Site<'_> {
    fn print_progress(&self, message: &str) {
        eprintln!("[{:5.1} s] {message}", self.launch_time.elapsed().as_secs_f64());
    }

    async fn run_until_interrupted<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        self.interruption.run_until_cancelled(future).await.context("the run was interrupted")?
    }

    /// Returns the default if the run is interrupted first.
    async fn run_timed_task<T: Default>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        self.interruption.run_until_cancelled(task).await.unwrap_or_else(|| Ok(T::default()))
    }

    /// `probes` has the measurements of the links and the card.
    async fn run_nodes(&self, probes: Results, output_directory: &Path) -> Result<Results> {
        let RunOptions { disk_dir, reuse_disks, .. } = self.options;
        let temporary_directory = tempfile::TempDir::with_prefix_in("cellswarm-site-", disk_dir)
            .context("--disk-dir must be a writable directory")?;
        let data_directory = if *reuse_disks { disk_dir } else { temporary_directory.path() };
        let new_key_file = data_directory.join("swarm.key");
        evict_directory(data_directory)?;
        let binary = match self.scenario.use_cards {
            true => copy_executable(&self.binary, temporary_directory.path())?,
            false => self.binary.clone(),
        };
        let paths = NodePaths {
            binary: &binary,
            key_file: self.options.key_file.as_ref().unwrap_or(&new_key_file),
            data_directory,
            log_directory: &output_directory.join("logs"),
        };
        if self.options.key_file.is_none() && !new_key_file.exists() {
            SwarmSetup { binary: paths.binary, key_file: paths.key_file }.create_key_file().await?;
        }
        let mut boards = Boards::start(&self.scenario, &self.network, &paths)?;
        let preparation =
            self.prepare_clients(&paths, boards.process_ids.clone(), boards.list_hardware());
        let clients = tokio::select! {
            clients = self.run_until_interrupted(preparation) => clients?,
            crashes = wait_for_crashes(&mut boards) => {
                bail!("{}; see {}", crashes?.join(", "), paths.log_directory.display())
            }
        };
        boards.verify_limits()?;
        if self.scenario.use_cards {
            clients.monitor.start_charging_executable();
        }
        let mut results = tokio::select! {
            results = self.measure_scenario(&clients, &mut boards, probes) => results?,
            never = self.print_traffic(&clients.runners) => match never {},
        };
        let tunnel = self
            .network
            .tunnel
            .as_ref()
            .map(|tunnel| tunnel.take_measurement())
            .unwrap_or_default();
        if self.scenario.traces_requests {
            results.trace_events =
                self.collect_traces(&clients, paths.log_directory, results.start_unix_seconds)?;
            results
                .trace_events
                .iter_mut()
                .for_each(|event| event.3 = tunnel.convert_time(event.3));
        }
        results.machines = vec![results.describe_machine(tunnel)];
        let run_seconds = results.interruption_seconds.unwrap_or(self.scenario.duration_seconds);
        write_disk_age(data_directory, results.disk_age_seconds + run_seconds)?;
        self.report_unverified_results(&results, output_directory)?;
        self.run_until_interrupted(self.verify_cells(&clients, &mut boards, results)).await
    }

    async fn prepare_clients(
        &self,
        paths: &NodePaths<'_>,
        process_ids: ProcessIds,
        hardware: BTreeMap<usize, Arc<Hardware>>,
    ) -> Result<Clients> {
        let scenario = &self.scenario;
        let lifts_limits =
            scenario.use_cards || scenario.disk_age_seconds > 0.0 || scenario.uplink_mbit.is_some();
        if lifts_limits {
            set_limits_lifted(scenario, &self.network, &hardware, true)?;
        }
        let layout =
            &NetworkLayout { board_count: scenario.board_count, ..self.network.layout.clone() };
        let type_count = scenario.loads.iter().map(|load| load.type_count).fold(1, u64::max);
        let config = initialize_swarm(paths, layout, type_count, &scenario.placement).await?;
        self.print_progress("initialized the swarm");
        let monitor = Monitor::start(
            &hardware,
            process_ids,
            &config,
            Duration::from_secs(scenario.sample_interval_seconds),
            self.uplinks.clone(),
        )?;
        let (trace_sender, traces) = mpsc::channel();
        let mut runners = LoadRunner::start_all(
            scenario,
            layout,
            &config,
            &Timeline::new(&self.faults).into(),
            &trace_sender,
        )?;
        let creation_start_time = Instant::now();
        let is_restart = read_disk_age(paths.data_directory).is_some();
        let disk_age_seconds = self.prepare_cells(&runners, &config, paths.data_directory).await?;
        if is_restart {
            self.print_progress("waiting for the cells to return to their hosts");
            _ = tokio::time::timeout(RETURN_TIMEOUT, monitor.wait_for_stable_hosts()).await;
        }
        self.print_progress("locating every cell");
        let creation_seconds = creation_start_time.elapsed().as_secs_f64();
        let sweeper = Arc::new(CellSweeper::locate_cells(scenario, layout, &config).await?);
        self.exchange_maximum(0).await?;
        if lifts_limits {
            // The kernel can lower a memory limit only by reclaiming clean pages.
            tokio::task::block_in_place(|| clean_directory(paths.data_directory))?;
            set_limits_lifted(scenario, &self.network, &hardware, false)?;
            self.network.verify_rate_limits()?;
        }
        for runner in &mut runners {
            runner.measure_capacity(scenario, layout).await?;
        }
        self.print_progress("created and located all cells");
        Ok(Clients {
            config,
            monitor,
            runners,
            sweeper,
            traces,
            creation_seconds,
            disk_age_seconds,
        })
    }

    /// Creates and ages the cells as far as the disks need it, and returns the disks' age.
    async fn prepare_cells(
        &self,
        runners: &[LoadRunner],
        config: &ClientConfig,
        data_directory: &Path,
    ) -> Result<f64> {
        let stored_age = read_disk_age(data_directory);
        if stored_age.is_none() {
            for LoadRunner { generator, load_index, .. } in runners {
                let name = &self.scenario.loads[*load_index].name;
                let describe =
                    || format!("created {} cells of {name}", generator.get_created_count());
                self.run_with_progress(generator.create_cells(), describe).await?;
            }
            write_disk_age(data_directory, 0.0)?;
        }
        let mut age_seconds = stored_age.unwrap_or_default();
        let missing_seconds = (self.scenario.disk_age_seconds - age_seconds).max(0.0);
        if missing_seconds > 0.0 {
            let (duration, sent_count) =
                (Duration::from_secs_f64(missing_seconds), Arc::<AtomicU64>::default());
            let time_limit = self.options.max_aging_seconds.map(Duration::from_secs);
            let aging = runners.iter().map(|runner| {
                runner.age_cells(&self.scenario, config, duration, time_limit, &sent_count)
            });
            let start_time = Instant::now();
            let total_count =
                missing_seconds * runners.iter().map(|runner| runner.rate).sum::<f64>();
            let describe = || {
                format!(
                    "aged the disks with {} of {total_count:.0} messages",
                    sent_count.load(Ordering::Relaxed)
                )
            };
            self.run_with_progress(try_join_all(aging), describe).await?;
            let sent_fraction = match time_limit {
                Some(limit) if start_time.elapsed() >= limit => {
                    sent_count.load(Ordering::Relaxed) as f64 / total_count
                }
                _ => 1.0,
            };
            age_seconds += missing_seconds * sent_fraction.min(1.0);
            write_disk_age(data_directory, age_seconds)?;
        }
        if stored_age.is_some() || missing_seconds > 0.0 {
            for runner in runners {
                runner.generator.read_initial_counters().await?;
            }
        }
        Ok(age_seconds)
    }

    async fn run_with_progress<F: Future>(
        &self,
        future: F,
        describe: impl Fn() -> String,
    ) -> F::Output {
        let mut future = std::pin::pin!(future);
        loop {
            match tokio::time::timeout(PROGRESS_INTERVAL, &mut future).await {
                Ok(output) => return output,
                Err(_) => self.print_progress(&describe()),
            }
        }
    }

    async fn print_traffic(&self, runners: &[LoadRunner]) -> std::convert::Infallible {
        let describe = || {
            let mut counts = Counts::default();
            for runner in runners {
                counts += std::mem::take(&mut runner.recorder.recording.lock().recent_counts);
            }
            let rate = counts.message_count / PROGRESS_INTERVAL.as_secs();
            format!("{rate} answers and errors/s, {:.2}% late", counts.get_late_percent())
        };
        self.run_with_progress(std::future::pending(), describe).await
    }

    /// Waits for the other machines, and returns the highest `value` of all.
    async fn exchange_maximum(&self, value: u64) -> Result<u64> {
        let Some(tunnel) = self.network.tunnel.clone() else { return Ok(value) };
        // The runtime's shutdown would wait for one of its own blocking threads.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || sender.send(tunnel.exchange_maximum(value)));
        receiver.await?
    }

    /// Returns this machine's events since time 0, by its own clock.
    fn collect_traces(
        &self,
        clients: &Clients,
        log_directory: &Path,
        start_unix_seconds: u64,
    ) -> Result<Vec<TraceEvent>> {
        let factor = compute_thinning_factor(&self.scenario);
        let to_unix_us = |time: SystemTime| {
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
        };
        let traces =
            clients.traces.try_iter().filter(|trace| trace.trace_id.is_multiple_of(factor));
        let mut events = Vec::from_iter(traces.flat_map(|trace| {
            build_device_events(
                trace.trace_id,
                to_unix_us(trace.published_at),
                to_unix_us(trace.acknowledged_at),
            )
        }));
        for &board in self.network.boards.keys() {
            events.extend(read_node_events(log_directory, board, factor)?);
        }
        events.retain(|event| event.3 / 1_000_000 >= start_unix_seconds);
        Ok(events)
    }

    async fn measure_scenario(
        &self,
        clients: &Clients,
        boards: &mut Boards,
        probes: Results,
    ) -> Result<Results> {
        let Self { scenario, faults, network, .. } = self;
        let earliest_seconds =
            to_unix_seconds(SystemTime::now() + WARM_UP) + 1 + u64::from(network.tunnel.is_some());
        let start_time = SystemTime::UNIX_EPOCH
            + Duration::from_secs(
                self.run_until_interrupted(self.exchange_maximum(earliest_seconds)).await?,
            );
        // The setup's delays are not the scenario's.
        network.tunnel.iter().for_each(|tunnel| drop(tunnel.take_measurement()));
        let injector = Injector {
            network,
            hardware: boards.list_hardware(),
            process_ids: boards.process_ids.clone(),
            cores_per_board: scenario.cores_per_board,
            start_time,
            impairments: Default::default(),
        };
        let commands = if network.layout.machine_index == 0 { &scenario.commands[..] } else { &[] };
        let injection =
            inject_faults(scenario, faults, start_time, network, boards, &clients.sweeper);
        let repair = async { Ok(self.measure_repair(&clients.sweeper, start_time).await) };
        let (
            load_results,
            degradations,
            mut recoveries,
            mut command_seconds,
            repair_seconds,
            interruption_seconds,
        ) = tokio::try_join!(
            try_join_all(clients.runners.iter().map(|runner| runner.send_traffic(start_time))),
            self.run_timed_task(injector.inject_degradations(&self.degradations)),
            self.run_timed_task(injection),
            self.run_timed_task(time_commands(&self.binary, commands, &clients.config, start_time)),
            self.run_timed_task(repair),
            async { Ok(self.wait_for_end(&clients.runners, start_time).await) },
        )?;
        recoveries.resize(faults.len(), Recovery::default());
        command_seconds.resize(commands.len(), None);
        let mut results = Results {
            scenario: scenario.clone(),
            machine_index: network.layout.machine_index,
            machine_count: network.layout.count_machines(),
            start_unix_seconds: to_unix_seconds(start_time),
            creation_seconds: clients.creation_seconds,
            disk_age_seconds: clients.disk_age_seconds,
            loads: vec![LoadResult::default(); scenario.loads.len()],
            recoveries,
            command_seconds,
            repair_seconds,
            samples: clients.monitor.list_samples(to_unix_seconds(start_time)),
            board_samples: clients.monitor.list_board_samples(to_unix_seconds(start_time)),
            degradations,
            crashes: boards.list_crashes()?,
            interruption_seconds,
            ..probes
        };
        for (runner, result) in clients.runners.iter().zip(load_results) {
            results.loads[runner.load_index] = result;
            if scenario.loads[runner.load_index].role == LoadRole::Held {
                results
                    .lateness
                    .add_counts(std::mem::take(&mut runner.recorder.recording.lock().lateness));
            }
        }
        Ok(results)
    }

    /// If the run is interrupted before the scenario ends, stops the loads and returns the scenario time.
    async fn wait_for_end(&self, runners: &[LoadRunner], start_time: SystemTime) -> Option<f64> {
        let end = sleep_until(start_time + Duration::from_secs_f64(self.scenario.duration_seconds));
        self.interruption.run_until_cancelled(end).await.is_none().then(|| {
            runners
                .iter()
                .for_each(|runner| runner.recorder.is_stopped.store(true, Ordering::Relaxed));
            start_time.elapsed().unwrap_or_default().as_secs().max(1) as f64
        })
    }

    async fn measure_repair(&self, sweeper: &CellSweeper, start_time: SystemTime) -> Option<f64> {
        let end_seconds = self.scenario.duration_seconds;
        let delay = Duration::from_secs_f64(get_repair_start_seconds(&self.scenario)?);
        let timeout = Duration::from_secs_f64(end_seconds) - delay;
        let lost_boards = list_down_boards(&self.faults, end_seconds);
        sweeper.measure_repair(start_time + delay, timeout, &lost_boards).await
    }

    /// Keeps the figures of a run that ends during its verification. The check of the answers fails.
    fn report_unverified_results(&self, results: &Results, output_directory: &Path) -> Result<()> {
        let cells =
            self.scenario.loads.iter().map(|load| load.get_local_cells(&self.network.layout));
        let verification = Verification {
            unreadable_cell_count: cells.map(|cells| cells.end - cells.start).sum(),
            problems: vec!["the run ended before its verification".to_owned()],
            ..Verification::default()
        };
        Results { verification, ..results.clone() }.write_file(output_directory)?;
        for verdict in list_verdicts(results) {
            if ["failover", "load held", "every window held"].contains(&verdict.check) {
                self.print_progress(&format!("on this machine: {}", verdict.details));
            }
        }
        Ok(())
    }

    async fn verify_cells(
        &self,
        clients: &Clients,
        boards: &mut Boards,
        mut results: Results,
    ) -> Result<Results> {
        let Self { scenario, faults, .. } = self;
        self.print_progress("verifying every cell");
        match clients.sweeper.measure_strip_tolerance(scenario).await {
            Ok(tolerance) => results.strip_tolerance = tolerance,
            Err(error) => results.crashes.push(format!("`status` failed: {error:#}")),
        }
        for runner in &clients.runners {
            let verification = runner.generator.verify_counters().await?;
            let statistics = &mut results.loads[runner.load_index].statistics;
            statistics
                .insert(UNAPPLIED_WRITES.to_owned(), verification.unapplied_write_count as f64);
            results.verification = results.verification.merge(verification);
        }
        if get_repair_start_seconds(scenario).is_some() {
            let lost_boards = list_down_boards(faults, scenario.duration_seconds);
            results.degraded_cell_count = clients.sweeper.count_degraded_cells(&lost_boards).await;
        }
        // The last sample includes the peak memory of the final reads.
        tokio::time::sleep(Duration::from_secs(2 * scenario.sample_interval_seconds)).await;
        results.samples = clients.monitor.list_samples(results.start_unix_seconds);
        results.crashes = boards.list_crashes()?;
        // The other machines' clients may still use these boards. One that has exited needs none.
        let _ = self.exchange_maximum(0).await;
        Ok(results)
    }
}

async fn wait_for_crashes(boards: &mut Boards) -> Result<Vec<String>> {
    loop {
        tokio::time::sleep(CRASH_POLL_INTERVAL).await;
        let crashes = boards.list_crashes()?;
        if !crashes.is_empty() {
            return Ok(crashes);
        }
    }
}
