//! Runs this machine's share of a scenario's loads.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use cellswarm_board::{NetworkLayout, get_board_address};
use cellswarm_client::{CellName, ClientConfig, ClientError, Reply};
use cellswarm_load::{
    BlobMethods, CounterMethods, DeviceSettings, LoadGenerator, MethodCall, Peak, Phase,
    PublishTrace, SensorMethods, StateSize, SwarmTarget, Workload, format_instance_name,
    format_type_name, start_device_generator,
};

use crate::boards::MQTT_PORT;
use crate::faults::Timeline;
use crate::lateness::LatenessRecorder;
use crate::results::{INTERVAL_SECONDS, LoadResult};
use crate::scenario::{Load, Scenario};

/// The traffic before time 0, during which clients open their connections.
pub const WARM_UP: Duration = Duration::from_secs(5);
/// The concurrency with which all cells are read before and after the traffic.
pub const READ_REQUESTS_PER_BOARD: usize = 16;
/// Multiplies that concurrency while the disks are aged.
const AGING_CONCURRENCY_FACTOR: usize = 16;
/// A send also runs the router and wakes the node, so this rate takes about a quarter of a core.
const MAX_RATE_PER_THREAD: f64 = 2_500.0;
const CAPACITY_STEP_DURATION: Duration = Duration::from_secs(3);
/// The statistic of a load with `measures_capacity`, in messages/s.
pub const CAPACITY: &str = "capacity";

/// The example type `faulty`, with a handler that uses CPU time.
struct SlowMethods {
    iterations: u64,
}

impl CounterMethods for SlowMethods {
    const TYPE_NAME: &'static str = "faulty";
    const READ_METHOD: &'static str = BlobMethods::READ_METHOD;

    /// The type has no idempotent write, so the first `slow` call creates the cell.
    fn build_create_call(&self, _cell_number: u64) -> MethodCall {
        (Self::READ_METHOD, String::new())
    }

    fn build_write_call(&self, _cell_number: u64) -> MethodCall {
        ("slow", format!(r#"{{"iterations":{}}}"#, self.iterations))
    }

    fn parse_counter(reply: &Reply) -> Result<u64, ClientError> {
        BlobMethods::parse_counter(reply)
    }
}

impl Load {
    pub fn validate(&self) -> Result<()> {
        self.build_workload(0..self.cell_count).validate()?;
        ensure!(
            self.type_count == 1 || (self.devices_per_board > 0 && self.slow_iterations.is_none()),
            "type_count requires the device path"
        );
        self.build_cell_name(u64::MAX, &[usize::MAX])?;
        self.get_state_size()?;
        ensure!(
            !self.device_weights.is_empty()
                && self.device_weights.iter().all(|weight| (1..=100).contains(weight)),
            "device_weights must have values from 1 to 100"
        );
        ensure!(
            self.max_device_rate.is_none_or(|rate| rate >= 1.0),
            "max_device_rate must be at least 1"
        );
        Ok(())
    }

    /// `boards` are the ingress boards of the cell's machine.
    pub fn build_cell_name(&self, cell_number: u64, boards: &[usize]) -> Result<CellName> {
        let type_name = match self.slow_iterations {
            Some(_) => SlowMethods::TYPE_NAME,
            None if self.devices_per_board > 0 => SensorMethods::TYPE_NAME,
            None => BlobMethods::TYPE_NAME,
        };
        let type_name = format_type_name(type_name, cell_number, self.type_count);
        let boards = if self.has_board_cells { boards } else { &[] };
        Ok(CellName::new(&type_name, &format_instance_name(&self.name, cell_number, boards))?)
    }

    /// Returns the cell numbers to which this machine sends.
    pub fn get_local_cells(&self, layout: &NetworkLayout) -> Range<u64> {
        let get_bound =
            |index| (self.cell_count * index as u64).div_ceil(layout.count_machines() as u64);
        get_bound(layout.machine_index)..get_bound(layout.machine_index + 1)
    }

    /// Returns this machine's boards, each as often as its device weight. Devices take them in turn.
    pub fn list_ingress_boards(&self, layout: &NetworkLayout) -> Vec<usize> {
        let weights = self.device_weights.iter().cycle().skip(layout.machine_index);
        let boards = layout.list_boards(layout.machine_index).zip(weights);
        boards.flat_map(|(board, &weight)| std::iter::repeat_n(board, weight)).collect()
    }

    fn build_device_settings(
        &self,
        layout: &NetworkLayout,
        config: &ClientConfig,
    ) -> DeviceSettings {
        let boards = self.list_ingress_boards(layout).into_iter();
        let addresses = boards.map(|index| (get_board_address(index), MQTT_PORT).into()).collect();
        let devices = 0..self.devices_per_board * layout.list_boards(layout.machine_index).count();
        DeviceSettings {
            use_qos_0: self.use_qos_0,
            use_gateways: self.use_gateways,
            use_all_addresses: self.use_all_addresses,
            use_message_ids: self.use_message_ids,
            http_sender_count: self.http_sender_count,
            device_lifetime: self.device_lifetime_seconds.map(u64::from).map(Duration::from_secs),
            ..DeviceSettings::new(addresses, devices, config.token.clone())
        }
    }

    fn get_state_size(&self) -> Result<StateSize> {
        let Some(size_kib) = self.state_kib else { return Ok(StateSize::Mixed) };
        size_kib.to_string().parse().map_err(|error| anyhow!("state_kib is {size_kib}: {error}"))
    }

    fn build_workload(&self, cells: Range<u64>) -> Workload {
        Workload {
            zipf_exponent: self.zipf_exponent,
            hot_fraction: self.hot_fraction,
            hot_sender_count: self.hot_sender_count,
            type_count: self.type_count,
            read_fraction: self.read_fraction,
            duplicate_fraction: self.duplicate_fraction,
            burst_factor: self.burst_factor,
            ..Workload::new(cells)
        }
    }
}

pub struct LoadRunner {
    pub generator: LoadGenerator,
    pub load_index: usize,
    pub recorder: Arc<LatenessRecorder>,
    workload: Workload,
    pub rate: f64,
    period: Range<f64>,
    /// Its times are from the start of `period`.
    peak: Option<Peak>,
    capacity: Option<f64>,
}

impl LoadRunner {
    /// Returns a runner for each load that has cells on this machine.
    pub fn start_all(
        scenario: &Scenario,
        layout: &NetworkLayout,
        config: &ClientConfig,
        timeline: &Arc<Timeline>,
        traces: &mpsc::Sender<PublishTrace>,
    ) -> Result<Vec<Self>> {
        let mut runners = Vec::new();
        for (load_index, load) in scenario.loads.iter().enumerate() {
            let cells = load.get_local_cells(layout);
            if cells.is_empty() {
                continue;
            }
            let mut share = (cells.end - cells.start) as f64 / load.cell_count as f64;
            let mut workload = load.build_workload(cells);
            if load.has_board_cells {
                workload.node_numbers = load.list_ingress_boards(layout);
            }
            if load.ranks_across_machines {
                workload.rank_progression =
                    (layout.machine_index as u64, layout.count_machines() as u64);
                share =
                    workload.sum_weights() / load.build_workload(0..load.cell_count).sum_weights();
            }
            let rate = load.rate * scenario.rate_factor * share;
            let peak_rate = rate * scenario.peak.map_or(1.0, |peak| peak.rate_factor.max(1.0));
            let thread_count = (peak_rate / MAX_RATE_PER_THREAD).ceil().max(1.0) as usize;
            let compute_concurrency = |requests_per_board: usize| {
                (requests_per_board * layout.board_count)
                    .div_ceil(thread_count * layout.count_machines())
            };
            let workload = Workload {
                thread_count,
                setup_concurrency: compute_concurrency(scenario.setup_requests_per_board.into()),
                read_concurrency: compute_concurrency(READ_REQUESTS_PER_BOARD),
                seed: scenario.seed.wrapping_add(load_index as u64),
                senders_per_share: load
                    .max_device_rate
                    .map_or(0.0, |max_rate| peak_rate / max_rate),
                ..workload
            };
            let methods = BlobMethods { size: load.get_state_size()?, layout: load.layout };
            let generator = match load.slow_iterations {
                Some(iterations) => {
                    start_generator(load, &workload, config, || SlowMethods { iterations })
                }
                None if load.devices_per_board > 0 => {
                    let traces = scenario.traces_requests.then(|| traces.clone());
                    let settings =
                        DeviceSettings { traces, ..load.build_device_settings(layout, config) };
                    let methods = SensorMethods(methods);
                    start_device_generator(settings, config, &workload, &load.name, methods)
                }
                None => start_generator(load, &workload, config, || methods),
            }?;
            runners.push(Self {
                generator,
                load_index,
                recorder: LatenessRecorder::new(scenario, load, layout, timeline.clone())?.into(),
                workload,
                rate,
                period: scenario.get_load_period(load),
                peak: scenario.peak.map(|peak| Peak {
                    start_seconds: (peak.start_seconds - load.start_seconds).max(0.0),
                    end_seconds: (peak.end_seconds - load.start_seconds).max(0.0),
                    ..peak
                }),
                capacity: None,
            });
        }
        Ok(runners)
    }

    /// Sends the writes of `duration` of this load, as fast as the nodes answer, and counts them in
    /// `sent_count`. They go directly to each cell's host, which costs less than the device path.
    pub async fn age_cells(
        &self,
        scenario: &Scenario,
        config: &ClientConfig,
        duration: Duration,
        time_limit: Option<Duration>,
        sent_count: &Arc<AtomicU64>,
    ) -> Result<()> {
        let load = &scenario.loads[self.load_index];
        if self.rate == 0.0 || load.slow_iterations.is_some() {
            return Ok(());
        }
        let methods = BlobMethods { size: load.get_state_size()?, layout: load.layout };
        let read_concurrency = self.workload.read_concurrency * AGING_CONCURRENCY_FACTOR;
        let workload = &Workload { read_concurrency, ..self.workload.clone() };
        let generator = match load.devices_per_board {
            0 => start_generator(load, workload, config, || methods),
            _ => start_generator(load, workload, config, || SensorMethods(methods)),
        }?;
        generator.read_initial_counters().await?;
        generator.replay_writes(Phase::new(self.rate, duration), time_limit, sent_count).await?;
        generator.verify_counters().await?.ensure_passed()
    }

    /// Sets the rate of a load with `measures_capacity`.
    pub async fn measure_capacity(
        &mut self,
        scenario: &Scenario,
        layout: &NetworkLayout,
    ) -> Result<()> {
        let load = &scenario.loads[self.load_index];
        if load.measures_capacity {
            ensure!(
                layout.count_machines() == 1,
                "measures_capacity requires a run on one machine"
            );
            let capacity =
                self.generator.measure_capacity(load.rate, CAPACITY_STEP_DURATION).await?;
            (self.capacity, self.rate) = (Some(capacity), capacity * scenario.rate_factor);
        }
        Ok(())
    }

    /// Sends the traffic. `start_time` is the scenario's time 0.
    pub async fn send_traffic(&self, start_time: SystemTime) -> Result<LoadResult> {
        if self.rate == 0.0 {
            return Ok(LoadResult::default());
        }
        let Range { start, end } = self.period;
        let warm_up = if start == 0.0 { WARM_UP } else { Duration::ZERO };
        let phase = Phase {
            warm_up,
            interval: Duration::from_secs_f64(INTERVAL_SECONDS),
            start_time: Some(start_time + Duration::from_secs_f64(start) - warm_up),
            peak: self.peak,
            ..Phase::new(self.rate, Duration::from_secs_f64(end - start))
        };
        let mut result = LoadResult::from(
            self.generator.run_observed_phase(phase, Some(self.recorder.clone())).await?,
        );
        let exempt_counts = std::mem::take(&mut self.recorder.recording.lock().exempt_counts);
        for (index, counts) in exempt_counts {
            result.intervals[index].exempt = counts;
        }
        result.statistics.extend(self.capacity.map(|capacity| (CAPACITY.to_owned(), capacity)));
        Ok(result)
    }
}

fn start_generator<M: CounterMethods + Send>(
    load: &Load,
    workload: &Workload,
    config: &ClientConfig,
    create_methods: impl Fn() -> M,
) -> Result<LoadGenerator> {
    let config = ClientConfig { use_direct_routing: load.use_direct_routing, ..config.clone() };
    LoadGenerator::start(workload, || {
        SwarmTarget::new(config.clone(), workload, &load.name, create_methods())
    })
}
