//! Runs the same open-loop load against cellswarm, etcd and NATS JetStream, alternately, and
//! verifies every answer. `scripts/compare-peers` installs the peers and runs this program.

mod comparison;
mod machines;
mod measurement;
mod owner;
mod peers;
mod plot;
mod report;
mod scenario;
mod system;
mod usage;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use serde_json::json;

use comparison::Comparison;
use scenario::Scenario;
use system::System;

/// Compares cellswarm with etcd and NATS JetStream. The last line has the ratio to the better peer
#[derive(Parser)]
#[command(
    name = "compare-peers",
    args_conflicts_with_subcommands = true,
    args_override_self = true
)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    #[command(hide = true)]
    Owner(owner::Arguments),
    /// Draw latency against rate, for the median run of each system
    Plot(plot::Arguments),
}

#[derive(Args)]
struct Options {
    /// {loopback,boards-5,boards-15}/{uniform,zipf,hot,reads,large,devices,slow-link,kill,stop}, separated by commas
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set)]
    scenarios: Vec<Scenario>,
    /// cellswarm[:BINARY], etcd[:GROUPS] or nats[:GROUPS], separated by commas
    #[arg(long, value_delimiter = ',', default_value = "cellswarm,etcd,nats")]
    systems: Vec<System>,
    /// Runs of each system per scenario
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Duration of each rate
    #[arg(long, default_value_t = 5.0)]
    step_seconds: f64,
    /// Reduce the precision of the searches as far as needed to end after about this time
    #[arg(long)]
    time_limit_seconds: Option<u32>,
    /// Rates to measure instead of searching for the highest held one, separated by commas
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    /// The cores that all servers share on loopback, as a list for taskset
    #[arg(long, default_value = "0-3")]
    server_cores: String,
    /// The same with board links. Real boards share no core, so these should be many
    #[arg(long, default_value = "0-7")]
    board_cores: String,
    /// Threads of the load generator
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// The directory with the programs etcd and nats-server
    #[arg(long, default_value = "target/peers/bin")]
    peer_directory: PathBuf,
    /// Where the servers store their data; a tmpfs would make fsync free
    #[arg(long, default_value = "target")]
    data_directory: PathBuf,
    /// Receives one line of JSON per run, with the latencies and costs of each rate
    #[arg(long, default_value = "target/comparison.jsonl")]
    output: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { command, options } = Arguments::parse();
    match command {
        Some(Command::Owner(arguments)) => owner::run_owner(arguments).await,
        Some(Command::Plot(arguments)) => plot::draw_plot(arguments),
        None => run_comparison(options).await,
    }
}

async fn run_comparison(options: Options) -> Result<()> {
    let mut comparison = Comparison::new(&options)?;
    let mut ratios = BTreeMap::new();
    for scenario in &options.scenarios {
        let runs = comparison.run_scenario(scenario.clone()).await?;
        let is_time = scenario.fault_signal.is_some();
        ratios.insert(&scenario.name, report::compare_systems(&options.systems, &runs, is_time));
    }
    let mut result = json!({"ratios": ratios});
    if !comparison.failed_runs.is_empty() {
        result["failed_runs"] = comparison.failed_runs.into();
    }
    println!("{result}");
    Ok(())
}
