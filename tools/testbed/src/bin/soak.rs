//! Runs seeded random faults under load on real processes, and prints a verdict for each promise.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use cellswarm_testbed::{Testbed, TestbedOptions, run_random_faults};
use clap::{Parser, value_parser};

/// Runs seeded random faults under load on a local cluster, and exits 0 if every promise held.
#[derive(Parser)]
struct Arguments {
    /// How long to inject faults
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=60))]
    minutes: u64,
    /// The number of node processes
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u8).range(6..))]
    nodes: u8,
    /// Messages per second
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// Seeds the schedule of faults and the workload [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// The cellswarm binary [default: the one in the directory of this program]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = TestbedOptions {
        binary: arguments.binary.unwrap_or(std::env::current_exe()?.with_file_name("cellswarm")),
        node_count: arguments.nodes.into(),
        cell_count: 100,
        messages_per_second: arguments.rate,
        grace_period: Some(Duration::from_secs(4)),
        seed: arguments.seed.unwrap_or_else(rand::random),
    };
    println!("seed: {}", options.seed);
    let report = Testbed::run_scenario(options, async |testbed| {
        tokio::select! {
            result = run_random_faults(testbed, Duration::from_mins(arguments.minutes)) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
        }
    });
    print!("{}", report.await?);
    Ok(())
}
