//! One run: starts a system on empty disks, loads it, and verifies every counter.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use cellswarm_launcher::Signal;
use cellswarm_load::{Phase, RateSearch, Summary};
use rustix::process::{Pid, kill_process};
use serde::Serialize;

use crate::Options;
use crate::machines::Machines;
use crate::report::compute_median;
use crate::scenario::Scenario;
use crate::system::{RunningSystem, System};
use crate::usage::{Cost, Counters, read_resident_mib};

const WARM_UP: Duration = Duration::from_secs(1);
const FAULT_DELAY: Duration = Duration::from_secs(1);
/// The phase also waits for the answers that are outstanding at its end.
const FAILOVER_PHASE_DURATION: Duration = Duration::from_secs(3);
/// A cell that is without an answer for this long after the fault has failed over.
const MIN_OUTAGE: Duration = Duration::from_millis(150);

#[derive(Serialize)]
pub struct Run {
    /// The highest held rate, or the median failover time of the affected cells in milliseconds.
    pub result: f64,
    pub worst_failover_ms: Option<f64>,
    pub steps: Vec<Step>,
}

/// One constant rate of a search.
#[derive(Serialize)]
pub struct Step {
    pub offered_rate: f64,
    pub is_held: bool,
    #[serde(flatten)]
    pub summary: Summary,
    pub cost_per_message: Cost,
    pub resident_mib: f64,
    pub max_send_lag_ms: f64,
}

/// After `deadline`, the search for the highest held rate ends as soon as it has both bounds.
pub async fn measure_run(
    system: &System,
    scenario: &Scenario,
    options: &Options,
    deadline: Option<Instant>,
) -> Result<Run> {
    let machines = Machines::create(scenario, options)?;
    let system = system.start_servers(scenario, &machines, options).await?;
    system.generator.create_cells().await?;
    system.generator.run_phase(Phase::new(scenario.get_reference_rate(), WARM_UP)).await?;
    machines.limit_links(scenario)?;
    let run = match scenario.fault_signal {
        Some(signal) => measure_failover(&system, scenario, signal).await?,
        None => search_rate(&system, scenario, options, deadline).await?,
    };
    system.generator.verify_counters().await?.ensure_passed()?;
    Ok(run)
}

async fn search_rate(
    system: &RunningSystem,
    scenario: &Scenario,
    options: &Options,
    deadline: Option<Instant>,
) -> Result<Run> {
    let mut search = RateSearch::new(scenario.get_reference_rate());
    let mut steps: Vec<Step> = Vec::new();
    for &rate in &options.rates {
        steps.push(measure_step(system, scenario, rate, options).await?);
    }
    while let Some(rate) = search.get_next_rate().filter(|_| options.rates.is_empty()) {
        let step = measure_step(system, scenario, rate, options).await?;
        // One stall of the disk or of a TCP connection is not saturation, so it gets a second try.
        if step.is_held || steps.last().is_some_and(|previous| previous.offered_rate == rate) {
            search.record_result(rate, step.is_held);
        }
        steps.push(step);
        if search.has_both_bounds() && deadline.is_some_and(|deadline| Instant::now() > deadline) {
            break;
        }
    }
    let held_rates = steps.iter().filter(|step| step.is_held).map(|step| step.offered_rate);
    Ok(Run { result: held_rates.fold(0.0, f64::max), worst_failover_ms: None, steps })
}

async fn measure_step(
    system: &RunningSystem,
    scenario: &Scenario,
    rate: f64,
    options: &Options,
) -> Result<Step> {
    let duration = Duration::try_from_secs_f64(options.step_seconds)?;
    let phase = Phase { latency_limit: scenario.get_latency_limit(), ..Phase::new(rate, duration) };
    let read_usage = || Counters::read(&system.server_pids, scenario.has_board_links);
    let initial_usage = read_usage()?;
    let report = system.generator.run_phase(phase).await?;
    let success_count = report.summary.message_count - report.summary.error_count;
    let step = Step {
        offered_rate: rate,
        is_held: report.is_held,
        cost_per_message: read_usage()?.compute_cost(&initial_usage, success_count),
        resident_mib: read_resident_mib(&system.server_pids)?,
        summary: report.summary,
        max_send_lag_ms: report.max_send_lag_ms,
    };
    eprintln!("  {step}");
    Ok(step)
}

/// Measures the time from the signal to the next answer, for each cell that it interrupts.
async fn measure_failover(
    system: &RunningSystem,
    scenario: &Scenario,
    signal: Signal,
) -> Result<Run> {
    let phase = Phase::new(scenario.get_reference_rate(), FAILOVER_PHASE_DURATION);
    let inject_fault = async {
        tokio::time::sleep(FAULT_DELAY).await;
        for &pid in &system.server_pids[0] {
            kill_process(Pid::from_raw(pid as i32).context("the PID is 0")?, signal)?;
        }
        Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() * 1e3)
    };
    let load = system.generator.run_phase(Phase { latency_limit: MIN_OUTAGE, ..phase });
    let (report, fault_unix_ms) = tokio::try_join!(load, inject_fault)?;
    let failover_times = report.outages.iter().filter_map(|outage| {
        let start_ms = outage.start_unix_ms as f64 - fault_unix_ms;
        (start_ms.abs() < MIN_OUTAGE.as_millis() as f64).then_some(start_ms + outage.duration_ms)
    });
    Ok(Run {
        result: compute_median(failover_times.clone()).context("the fault interrupted no cell")?,
        worst_failover_ms: failover_times.reduce(f64::max),
        steps: Vec::new(),
    })
}
