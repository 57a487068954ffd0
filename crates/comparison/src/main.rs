//! Runs the same open-loop load against cellswarm, etcd and NATS JetStream, alternately, and
//! verifies every answer. `scripts/compare-peers` installs the peers and runs this program.

mod machines;
mod measurement;
mod owner;
mod peers;
mod report;
mod scenario;
mod system;
mod usage;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use serde_json::json;

use measurement::{Run, measure_run};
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
}

#[derive(Args)]
struct Options {
    /// {loopback,boards-5,boards-15}/{uniform,zipf,hot,reads,large,kill,stop}, separated by commas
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
    /// Rates to measure instead of searching for the highest held one, separated by commas
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    /// The cores that all servers share, as a list for taskset
    #[arg(long, default_value = "0-3")]
    server_cores: String,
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
    if let Some(Command::Owner(arguments)) = command {
        return owner::run_owner(arguments).await;
    }
    let output = File::create(&options.output);
    let output = output.with_context(|| format!("cannot create {}", options.output.display()))?;
    let mut ratios = BTreeMap::new();
    for scenario in &options.scenarios {
        let runs = run_scenario(scenario.clone(), &options, &output).await?;
        let is_time = scenario.fault_signal.is_some();
        ratios.insert(&scenario.name, report::compare_systems(&options.systems, &runs, is_time));
    }
    println!("{}", json!({"ratios": ratios}));
    Ok(())
}

/// Returns the runs of each system. In one round, all systems get the same arrivals.
async fn run_scenario(
    mut scenario: Scenario,
    options: &Options,
    mut output: &File,
) -> Result<Vec<Vec<Run>>> {
    let mut runs: Vec<_> = options.systems.iter().map(|_| Vec::new()).collect();
    scenario.workload.thread_count = options.threads;
    for _ in 0..options.rounds {
        scenario.workload.seed = rand::random();
        for (system, runs) in options.systems.iter().zip(&mut runs) {
            let mut run = measure_run(system, &scenario, options).await;
            if let (Err(error), true) = (&run, system.is_peer()) {
                println!("{} failed {}, and runs again: {error:#}", system.name, scenario.name);
                run = measure_run(system, &scenario, options).await;
            }
            let run = run.with_context(|| format!("{} failed {}", system.name, scenario.name))?;
            println!("{:18} {:10} {run}", scenario.name, system.name);
            let line = json!({"scenario": scenario.name, "system": system.name, "run": run});
            writeln!(output, "{line}")?;
            runs.push(run);
        }
    }
    Ok(runs)
}
