//! The command line of the simulator.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use cellswarm_checker::Promise;
use cellswarm_simulator::{Summary, run_seeds};
use clap::Parser;

const PROGRESS_INTERVAL: u64 = 10_000;

/// Runs seeded simulations of a swarm under random faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: one per core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failed seeds
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Print faults (info), also client requests (debug), or also messages and log records (trace)
    #[arg(long, value_name = "LEVEL", conflicts_with = "count")]
    trace: Option<tracing::Level>,
    /// Activate the deliberate fault with this name in the production code
    #[arg(long, value_name = "NAME")]
    mutation: Option<String>,
}

#[derive(Debug, Default)]
struct Totals {
    passed_count: u64,
    failed_count: u64,
    simulated_time: Duration,
    datagram_count: u64,
    acknowledged_write_count: usize,
    reconfiguration_count: u64,
}

impl Totals {
    fn add_summary(&mut self, summary: &Summary) {
        self.passed_count += 1;
        self.simulated_time += summary.simulated_time;
        self.datagram_count += summary.datagram_count;
        self.acknowledged_write_count += summary.report[Promise::Durable].checked_count;
        self.reconfiguration_count += summary.reconfiguration_count;
    }

    fn print_line(&self, elapsed: Duration) {
        println!(
            "{} seeds passed and {} failed in {elapsed:.1?}: {:.0?} simulated, {} datagrams, {} acknowledged writes, {} reconfigurations",
            self.passed_count,
            self.failed_count,
            self.simulated_time,
            self.datagram_count,
            self.acknowledged_write_count,
            self.reconfiguration_count
        );
    }
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, max_failures, trace, mutation } = Arguments::parse();
    if !cfg!(debug_assertions) {
        eprintln!(
            "a release build has no assertions and cannot report a failed seed; use --profile simulation"
        );
        return ExitCode::FAILURE;
    }
    if let Some(level) = trace {
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).init();
    }
    let first_seed = seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
    let seeds = first_seed..first_seed.saturating_add(count);
    let thread_count =
        threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    println!("running seeds {seeds:?} on {thread_count} threads");
    let (start_time, mut totals) = (Instant::now(), Totals::default());
    run_seeds(seeds, mutation.map(|name| &*name.leak()), thread_count, |result| {
        match result {
            Ok(summary) => totals.add_summary(&summary),
            Err(failure) => {
                totals.failed_count += 1;
                println!("{failure}");
            }
        }
        let finished_count = totals.passed_count + totals.failed_count;
        if finished_count.is_multiple_of(PROGRESS_INTERVAL) && finished_count < count {
            totals.print_line(start_time.elapsed());
        }
        totals.failed_count < max_failures
    });
    totals.print_line(start_time.elapsed());
    ExitCode::from(u8::from(totals.failed_count > 0))
}
