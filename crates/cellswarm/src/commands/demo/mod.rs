//! `cellswarm demo`: runs a farm's control loop on a temporary local cluster while its nodes fail.

mod device;
mod failover;
mod farm;
mod relay_check;
mod verification;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cellswarm_examples::EXAMPLE_TYPES;
use cellswarm_launcher::{ClusterOptions, wait_for_termination};
use failover::{Fault, FaultCluster};
use farm::{BED_COUNT, DOSE_MS, Farm};
use serde::Serialize;
use tokio::time::sleep;
use verification::{Verification, verify_beds};

use crate::output::{OutputArguments, print_line};

/// Six power domains of two nodes.
const NODE_COUNT: usize = 12;
/// The time for which a fault lasts after its failover, so that the faulty nodes become stale.
const FAULT_DURATION: Duration = Duration::from_secs(2);
const FAILOVER_LIMIT_MS: u128 = 5000;
/// Far above the failover limit, so that a slow machine gets its measurements and its verification.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct DurationSummary {
    count: usize,
    median_ms: u128,
    max_ms: u128,
}

impl From<Vec<Duration>> for DurationSummary {
    fn from(mut durations: Vec<Duration>) -> Self {
        durations.sort_unstable();
        let count = durations.len();
        let [median_ms, max_ms] = [durations.get(count / 2), durations.last()]
            .map(|duration| duration.map_or(0, Duration::as_millis));
        Self { count, median_ms, max_ms }
    }
}

#[derive(Serialize)]
struct Stage {
    fault: Fault,
    nodes: Vec<String>,
    failovers: DurationSummary,
    readings: DurationSummary,
    doses: DurationSummary,
    reconnection_count: u64,
}

#[derive(Serialize)]
struct DemoReport {
    stages: Vec<Stage>,
    verification: Verification,
}

pub async fn run(Arguments { output }: Arguments) -> Result<()> {
    let report = tokio::select! {
        biased;
        _ = wait_for_termination() => bail!("the demo was interrupted"),
        report = run_farm(output) => report?,
    };
    output.print_result(&report, |report| format_verification(&report.verification))?;
    check_report(&report)?;
    print_progress(
        output,
        "PASSED: every acknowledged reading took effect exactly once. No dose ran twice, and no\n\
         relay received a command that was uncommitted or out of order.",
    )
}

fn print_progress(output: OutputArguments, text: impl std::fmt::Display) -> Result<()> {
    if output.json { Ok(()) } else { print_line(text) }
}

async fn run_farm(output: OutputArguments) -> Result<DemoReport> {
    let directory = tempfile::TempDir::with_prefix("cellswarm-demo-")?;
    let mut options = ClusterOptions::new(std::env::current_exe()?, directory.path(), NODE_COUNT);
    options.types = EXAMPLE_TYPES.to_vec();
    let introduction = format!(
        "Starting {NODE_COUNT} node processes, with {} replicas per cell. Each of {BED_COUNT} beds \
         runs this loop:\n\n  \
         pH sensor -MQTT-> grow-bed -> dosing-controller -> pump ({DOSE_MS} ms timer) -MQTT-> relay\n",
        options.replica_count
    );
    print_progress(output, introduction)?;
    let mut cluster = FaultCluster::start(options).await?;
    let client = cluster.create_client(|_| true)?;
    let farm = Farm::create(&cluster.cluster, &client).await?;
    let scenario = async {
        let sensors = async {
            farm.run_sensors().await;
            Ok(())
        };
        let (stages, ()) = tokio::try_join!(run_stages(&mut cluster, &farm, output), sensors)?;
        Ok(DemoReport { stages, verification: verify_beds(&client, &farm.beds).await? })
    };
    tokio::select! {
        report = scenario => report,
        never = farm.run_relays() => match never {},
        () = sleep(SCENARIO_TIMEOUT) => bail!("the demo did not finish within {SCENARIO_TIMEOUT:?}"),
    }
}

async fn run_stages(
    cluster: &mut FaultCluster,
    farm: &Farm,
    output: OutputArguments,
) -> Result<Vec<Stage>> {
    let mut stages = Vec::new();
    farm.wait_for_readings().await;
    for (number, fault) in (1..).zip(Fault::ALL) {
        print_progress(output, format!("{number}. {}", fault.get_description()))?;
        let failover = cluster.inject_fault(fault, &farm.beds).await?;
        sleep(FAULT_DURATION).await;
        cluster.restore_nodes(fault, &failover.node_indices).await?;
        farm.wait_for_readings().await;
        let stage = Stage {
            fault,
            nodes: failover.node_names,
            failovers: failover.durations.into(),
            readings: farm.reading_latencies.take().into(),
            doses: farm.dose_durations.take().into(),
            reconnection_count: farm.reconnection_count.take(),
        };
        print_progress(output, format_stage(&stage))?;
        stages.push(stage);
    }
    farm.is_stopping.set(true);
    Ok(stages)
}

fn format_stage(
    Stage { nodes, failovers, readings, doses, reconnection_count, .. }: &Stage,
) -> String {
    let summaries = [(failovers, "cells"), (readings, "acknowledged"), (doses, "doses")];
    let [failovers, readings, doses] = summaries.map(|(summary, unit)| {
        let DurationSummary { count, median_ms, max_ms } = summary;
        format!("{count} {unit}: median {median_ms} ms, worst {max_ms} ms")
    });
    let nodes = nodes.join(" and ");
    let lines = [
        format!("   Nodes     {nodes}; devices reconnected {reconnection_count} times\n"),
        format!("   Failover  {failovers}\n"),
        format!("   Readings  {readings}\n"),
        format!("   Relays    {doses}\n"),
    ];
    lines.concat()
}

fn format_verification(verification: &Verification) -> String {
    format!(
        "Checked {} readings and {} relay commands: {} violations. The relays ran {} of {} doses;\n\
         a relay skips a dose that ends while it is disconnected.",
        verification.acknowledged_write_count,
        verification.received_command_count,
        verification.violations.len(),
        verification.executed_dose_count,
        verification.committed_dose_count
    )
}

fn check_report(DemoReport { stages, verification }: &DemoReport) -> Result<()> {
    ensure!(verification.violations.is_empty(), "{}", verification.violations.join("\n"));
    for (number, Stage { failovers, readings, .. }) in (1..).zip(stages) {
        let worst_ms = failovers.max_ms.max(readings.max_ms);
        ensure!(
            worst_ms <= FAILOVER_LIMIT_MS,
            "no reading or command was lost or repeated, but a cell did not answer for {worst_ms} ms in \
             stage {number}; the limit is {FAILOVER_LIMIT_MS} ms. Check that this machine has enough idle \
             CPU for {NODE_COUNT} nodes"
        );
    }
    Ok(())
}
