//! `cellswarm bench`: offers open-loop load on the direct or the device path, and verifies every answer.

mod arguments;
mod formatting;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use arguments::Arguments;
use cellswarm_client::Client;
use cellswarm_load::{
    BlobMethods, CounterMethods, LoadGenerator, Phase, PhaseReport, RateSearch, SENSOR_SOURCE,
    SensorMethods, StateLayout, StateSize, SwarmTarget, Verification, Workload,
    start_device_generator,
};
use indicatif::ProgressBar;
use serde::Serialize;

use self::formatting::{format_latency, format_throughput, format_verification};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize)]
struct BenchReport {
    prefix: String,
    state_kb: StateSize,
    layout: StateLayout,
    workload: Workload,
    p99_limit_ms: u32,
    creation_seconds: f64,
    /// After a search: the highest rate that was held, else the lowest that was tried.
    #[serde(flatten)]
    result: PhaseReport,
    /// Every phase of a search, in order.
    search_phases: Vec<PhaseReport>,
    is_verified: bool,
    verification: Verification,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let (workload, phase) = (arguments.build_workload(), arguments.build_phase());
    workload.validate().and(phase.validate())?;
    let config = arguments.resolve_client_config()?;
    let device_settings = arguments.build_device_settings(&config)?;
    let prefix =
        arguments.cells.prefix.unwrap_or_else(|| format!("bench-{:08x}", rand::random::<u32>()));
    let (size, layout) = (arguments.cells.state_size, arguments.cells.layout);
    let methods = BlobMethods { size, layout };
    let (generator, type_name, module) = match device_settings {
        Some(settings) => (
            start_device_generator(settings, &config, &workload, &prefix, SensorMethods(methods))?,
            SensorMethods::TYPE_NAME,
            SENSOR_SOURCE,
        ),
        None => {
            let create_target = || SwarmTarget::new(config.clone(), &workload, &prefix, methods);
            let generator = LoadGenerator::start(&workload, create_target)?;
            (generator, BlobMethods::TYPE_NAME, cellswarm_examples::BLOB)
        }
    };
    Client::new(config)?
        .deploy_missing_types(&[(type_name, module)])
        .await
        .with_context(|| format!("cannot find or deploy the type {type_name}"))?;

    let creation_time = create_cells(&generator, arguments.cells.cell_count).await?;
    let (result, search_phases) = if arguments.measurement.search {
        search_highest_rate(&generator, phase).await?
    } else {
        eprintln!("Offering {} messages/s for {:?}", phase.rate, phase.warm_up + phase.duration);
        (generator.run_phase(phase).await?, Vec::new())
    };
    let verification = generator.verify_counters().await?;
    let verdict = verification.ensure_passed();
    let report = BenchReport {
        prefix,
        state_kb: size,
        layout,
        workload,
        p99_limit_ms: arguments.measurement.p99_limit_ms,
        creation_seconds: creation_time.as_secs_f64(),
        result,
        search_phases,
        is_verified: verdict.is_ok(),
        verification,
    };
    verdict.and(arguments.output.print_result(&report, format_report))
}

async fn create_cells(generator: &LoadGenerator, cell_count: u64) -> Result<Duration> {
    let (start_time, progress) = (Instant::now(), ProgressBar::new(cell_count));
    let mut creation = std::pin::pin!(generator.create_cells());
    let result = loop {
        match tokio::time::timeout(PROGRESS_INTERVAL, &mut creation).await {
            Ok(result) => break result,
            Err(_) => progress.set_position(generator.get_created_count()),
        }
    };
    progress.finish_and_clear();
    result?;
    let elapsed = start_time.elapsed();
    eprintln!("Created {cell_count} cells in {elapsed:.1?}");
    Ok(elapsed)
}

/// Returns the best phase and all phases.
async fn search_highest_rate(
    generator: &LoadGenerator,
    phase: Phase,
) -> Result<(PhaseReport, Vec<PhaseReport>)> {
    let mut search = RateSearch::new(phase.rate);
    let mut reports = Vec::new();
    while let Some(rate) = search.get_next_rate() {
        let report = generator.run_phase(Phase { rate, ..phase }).await?;
        eprintln!(
            "Offered {rate:.0}/s: {}, {}",
            format_throughput(&report.summary),
            format_verdict(&report)
        );
        search.record_result(rate, report.is_held);
        reports.push(report);
    }
    let best =
        reports.iter().find(|report| Some(report.offered_rate) == search.highest_held_rate());
    Ok((best.or(reports.last()).expect("a search has at least one phase").clone(), reports))
}

fn format_report(BenchReport { result, p99_limit_ms, verification, .. }: &BenchReport) -> String {
    let PhaseReport { summary, offered_rate, max_send_lag_ms, .. } = result;
    let [p50, p90, p99, p999, max] =
        [summary.p50_ms, summary.p90_ms, summary.p99_ms, summary.p999_ms, summary.max_ms]
            .map(format_latency);
    let [errors, statistics] = [&result.error_counts, &result.target_statistics].map(|counts| {
        counts.iter().map(|(name, count)| format!(", {count} {name}")).collect::<String>()
    });
    let outages = result
        .summarize_outages()
        .map(|(median_ms, max_ms)| format!(", median {median_ms:.0} ms, longest {max_ms:.0} ms"));
    let lines = [
        format!(
            "Throughput  {:.0} messages/s of {offered_rate:.0} offered: {}",
            summary.throughput,
            format_verdict(result)
        ),
        format!("Latency     p50 {p50}, p90 {p90}, p99 {p99}, p99.9 {p999}, max {max}"),
        format!(
            "Messages    {} measured, {} failed or above {p99_limit_ms} ms{errors}",
            summary.message_count, summary.late_count
        ),
        format!(
            "Outages     {} cells above {p99_limit_ms} ms{}",
            result.outages.len(),
            outages.unwrap_or_default()
        ),
        format!("Client      at most {max_send_lag_ms:.1} ms behind schedule{statistics}"),
        format_verification(verification),
    ];
    lines.join("\n")
}

fn format_verdict(report: &PhaseReport) -> &'static str {
    if report.is_held { "held" } else { "not held" }
}
