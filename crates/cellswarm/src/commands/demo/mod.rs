//! `cellswarm demo`: runs a farm on a temporary local cluster while its nodes are killed.

mod failover;
mod sensors;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cellswarm_client::{Client, ClientConfig};
use cellswarm_examples::EXAMPLE_TYPES;
use cellswarm_launcher::{ClusterOptions, LocalCluster, wait_for_termination};
use cellswarm_load::{Phase, Summary, Verification};
use failover::{Failover, Fault, inject_fault};
use sensors::{BED_COUNT, create_beds};
use serde::Serialize;

use crate::load_output::{format_throughput, format_verification};
use crate::output::{OutputArguments, print_line};

/// Six power domains of two nodes.
const NODE_COUNT: usize = 12;
const MESSAGE_RATE: f64 = 300.0;
const STAGE_DURATION: Duration = Duration::from_secs(4);
/// From the start of a stage's traffic to its fault.
const FAULT_DELAY: Duration = Duration::from_millis(1500);
const FAILOVER_LIMIT_MS: u128 = 5000;
/// Above the failover limit, so that a slow failover is measured instead of timing out.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Stage {
    #[serde(flatten)]
    failover: Failover,
    traffic: Summary,
    longest_outage_ms: Option<f64>,
}

#[derive(Serialize)]
struct DemoReport {
    stages: Vec<Stage>,
    verification: Verification,
}

pub async fn run(Arguments { output }: Arguments) -> Result<()> {
    let print_progress = |text: String| if output.json { Ok(()) } else { print_line(text) };
    let report = tokio::select! {
        biased;
        _ = wait_for_termination() => bail!("the demo was interrupted"),
        report = run_farm(print_progress) => report?,
    };
    output.print_result(&report, |report| format_verification(&report.verification))?;
    check_report(&report)?;
    print_progress("PASSED: every acknowledged reading took effect exactly once.".into())
}

async fn run_farm(print_progress: impl Fn(String) -> Result<()>) -> Result<DemoReport> {
    let directory = tempfile::TempDir::with_prefix("cellswarm-demo-")?;
    let mut options = ClusterOptions::new(std::env::current_exe()?, directory.path(), NODE_COUNT);
    options.types = EXAMPLE_TYPES.to_vec();
    print_progress(format!(
        "Starting {NODE_COUNT} node processes, with {} replicas per cell.",
        options.replica_count
    ))?;
    let mut cluster = LocalCluster::start(options).await?;
    let config = ClientConfig { timeout: REQUEST_TIMEOUT, ..cluster.build_client_config() };
    let generator = create_beds(&config).await?;
    let client = Client::new(config)?;
    print_progress(format!(
        "Sending {MESSAGE_RATE} messages/s to {BED_COUNT} grow beds, which drive dosing controllers and pumps.\n"
    ))?;
    let mut stages = Vec::new();
    for fault in [Fault::Host, Fault::PowerDomain] {
        let traffic = generator.run_phase(Phase::new(MESSAGE_RATE, STAGE_DURATION));
        let failover = async {
            tokio::time::sleep(FAULT_DELAY).await;
            print_progress(format!("Killing a {} under traffic.", fault.as_str()))?;
            inject_fault(&mut cluster, &client, fault).await
        };
        let (traffic, failover) = tokio::try_join!(traffic, failover)?;
        let longest_outage_ms = traffic.outages.first().map(|outage| outage.duration_ms);
        let stage = Stage { failover, traffic: traffic.summary, longest_outage_ms };
        print_progress(format_stage(&stage))?;
        stages.push(stage);
    }
    Ok(DemoReport { stages, verification: generator.verify_counters().await? })
}

fn format_stage(Stage { failover, traffic, .. }: &Stage) -> String {
    let Failover { killed_nodes, cell_count, median_failover_ms, max_failover_ms, .. } = failover;
    let lines = [
        format!("  Killed    {}, hosting {cell_count} of the beds\n", killed_nodes.join(" and ")),
        format!("  Failover  median {median_failover_ms} ms, worst {max_failover_ms} ms\n"),
        format!("  Traffic   {}\n", format_throughput(traffic)),
    ];
    lines.concat()
}

fn check_report(DemoReport { stages, verification }: &DemoReport) -> Result<()> {
    verification.ensure_passed()?;
    let unresolved_count = verification.unresolved_write_count;
    ensure!(unresolved_count == 0, "the outcome of {unresolved_count} readings is unknown");
    for Stage { failover, traffic, longest_outage_ms } in stages {
        let fault = failover.fault.as_str();
        let worst_ms = failover.max_failover_ms.max(longest_outage_ms.unwrap_or_default() as u128);
        ensure!(
            worst_ms <= FAILOVER_LIMIT_MS,
            "a bed did not answer for {worst_ms} ms after the loss of a {fault}; the limit is {FAILOVER_LIMIT_MS} ms"
        );
        ensure!(
            traffic.error_count == 0,
            "{} messages failed during the loss of a {fault}",
            traffic.error_count
        );
    }
    Ok(())
}
