//! The flags of `cellswarm bench`.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use cellswarm_client::{ClientConfig, Protocol};
use cellswarm_load::{
    DEFAULT_DEVICES_PER_NODE, DeviceSettings, Phase, StateLayout, StateSize, Workload,
};

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;
use crate::parsers::parse_seconds;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) cells: CellArguments,
    #[command(flatten)]
    traffic: TrafficArguments,
    #[command(flatten)]
    pub(super) measurement: MeasurementArguments,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    pub(super) output: OutputArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cells")]
pub(super) struct CellArguments {
    /// Number of cells
    #[arg(long = "cells", value_name = "COUNT", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=20_000_000))]
    pub cell_count: u64,
    /// Number of the first cell, to give several processes disjoint ranges under one prefix
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    first_cell: u32,
    /// Cells are named TYPE/PREFIX-NUMBER. Repeat a prefix to reuse its cells [default: random]
    #[arg(long)]
    pub prefix: Option<String>,
    /// State per cell in KiB: 1 to 64, or "mixed" for that range with a mean of 16
    #[arg(long = "state-kb", value_name = "SIZE", default_value = "1")]
    pub state_size: StateSize,
    #[arg(long, default_value = "keys")]
    pub layout: StateLayout,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Distribution {
    Uniform,
    /// Zipf with exponent 0.99
    Zipf,
    /// Uniform with --hot-fraction 1
    Hot,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Traffic")]
struct TrafficArguments {
    /// Mean offered messages per second; with --search, the first rate to try
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    /// Distribution of the messages over the cells
    #[arg(long = "traffic", default_value = "uniform")]
    distribution: Distribution,
    /// Fraction of the messages that goes to one hot cell
    #[arg(
        long,
        value_name = "FRACTION",
        default_value_t = 0.0,
        default_value_if("distribution", "hot", "1")
    )]
    hot_fraction: f64,
    /// Number of senders to the hot cell
    #[arg(long = "hot-senders", value_name = "COUNT", default_value_t = 200)]
    hot_sender_count: usize,
    /// Fraction of the messages that are reads
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    read_fraction: f64,
    /// Fraction of the writes that are sent a second time with the same ID
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    duplicate_fraction: f64,
    /// Rate in the first tenth of each burst period, relative to the mean: 1 to 10
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    burst_factor: f64,
    /// Time from the start of one burst to the next
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_seconds)]
    burst_period: Duration,
    /// Seed of the send times and the choice of cells [default: random]
    #[arg(long)]
    seed: Option<u32>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Measurement")]
pub(super) struct MeasurementArguments {
    /// Measured time per rate
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    duration: Duration,
    /// Unmeasured traffic before each measurement
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    warm_up: Duration,
    /// Resolution of the time series in the JSON output
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_seconds)]
    interval: Duration,
    /// A rate is held if p99 is within this limit. Errors count as late
    #[arg(long, value_name = "MS", default_value_t = 250)]
    pub p99_limit_ms: u32,
    /// Search for the highest rate that is held, to within 5%
    #[arg(long)]
    pub search: bool,
    /// Start the warm-up at this Unix time, to align several processes
    #[arg(long, value_name = "SECONDS", conflicts_with = "search")]
    start_at: Option<u32>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Client")]
struct ClientArguments {
    /// Number of generator threads, each with its own connections
    #[arg(long = "threads", value_name = "COUNT", default_value_t = 1)]
    thread_count: usize,
    /// Concurrent requests per thread while cells are created and verified
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    setup_concurrency: usize,
    /// Send calls over HTTP instead of the binary protocol
    #[arg(long)]
    http: bool,
    /// Send each call to a random URL instead of its cell's host
    #[arg(long)]
    no_direct_routing: bool,
    /// Do not resend an unanswered call through a second node
    #[arg(long)]
    no_hedging: bool,
    /// Measure the device path: publish readings to TypeScript cells through these MQTT addresses
    #[arg(long = "mqtt", value_name = "IP:PORT", value_delimiter = ',')]
    #[arg(conflicts_with = "duplicate_fraction")]
    mqtt_addresses: Vec<SocketAddr>,
    /// Number of MQTT connections per address
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_DEVICES_PER_NODE)]
    #[arg(requires = "mqtt_addresses")]
    devices_per_node: usize,
}

impl Arguments {
    pub(super) fn build_workload(&self) -> Workload {
        let Self { cells, traffic, client, .. } = self;
        let first_cell = u64::from(cells.first_cell);
        Workload {
            node_numbers: Vec::new(),
            cells: first_cell..first_cell + cells.cell_count,
            zipf_exponent: if traffic.distribution == Distribution::Zipf { 0.99 } else { 0.0 },
            hot_fraction: traffic.hot_fraction,
            hot_sender_count: if traffic.hot_fraction > 0.0 { traffic.hot_sender_count } else { 1 },
            type_count: 1,
            rank_progression: (0, 1),
            senders_per_share: 0.0,
            read_fraction: traffic.read_fraction,
            duplicate_fraction: traffic.duplicate_fraction,
            burst_factor: traffic.burst_factor,
            burst_period: traffic.burst_period,
            thread_count: client.thread_count,
            setup_concurrency: client.setup_concurrency,
            read_concurrency: client.setup_concurrency,
            seed: traffic.seed.unwrap_or_else(rand::random).into(),
        }
    }

    pub(super) fn build_phase(&self) -> Phase {
        let MeasurementArguments { duration, warm_up, interval, p99_limit_ms, start_at, .. } =
            self.measurement;
        Phase {
            rate: self.traffic.rate,
            warm_up,
            duration,
            interval,
            latency_limit: Duration::from_millis(p99_limit_ms.into()),
            peak: None,
            start_time: start_at
                .map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into())),
        }
    }

    /// Returns `None` for the direct path.
    pub(super) fn build_device_settings(
        &self,
        config: &ClientConfig,
    ) -> Result<Option<DeviceSettings>> {
        let addresses = self.client.mqtt_addresses.clone();
        ensure!(
            config.tls.allow_plain_http
                || addresses.iter().all(|address| address.ip().is_loopback()),
            "--mqtt would send the token in clear text; pass --allow-plain-http to permit that"
        );
        let devices = 0..addresses.len() * self.client.devices_per_node;
        let token = config.token.clone();
        Ok((!addresses.is_empty()).then_some(DeviceSettings::new(addresses, devices, token)))
    }

    pub(super) fn resolve_client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig {
            protocol: if self.client.http { Protocol::Http } else { Protocol::Binary },
            use_direct_routing: !self.client.no_direct_routing,
            use_hedging: !self.client.no_hedging,
            ..self.connection.resolve_config()?
        })
    }
}
