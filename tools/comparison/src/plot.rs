//! Draws p99 latency against the offered rate, from the JSON lines of a comparison.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::Deserialize;

const CHART_SIZE: (u32, u32) = (440, 320);
const LATENCY_RANGE_MS: Range<f64> = 2.0..1000.0;
const COLORS: [RGBColor; 3] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115)];
const FONT: (&str, u32) = ("sans-serif", 15);

#[derive(clap::Args)]
pub struct Arguments {
    /// The --output of a comparison
    input: PathBuf,
    /// The SVG file to write
    output: PathBuf,
    /// One chart for each, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "loopback/uniform,boards-5/uniform")]
    scenarios: Vec<String>,
}

#[derive(Deserialize)]
struct Record {
    scenario: String,
    system: String,
    run: Run,
}

#[derive(Deserialize)]
struct Run {
    result: f64,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    offered_rate: f64,
    /// `None` if over 1% of the messages failed.
    p99_ms: Option<f64>,
}

pub fn draw_plot(Arguments { input, output, scenarios }: Arguments) -> Result<()> {
    let text = std::fs::read_to_string(&input);
    let text = text.with_context(|| format!("cannot read {}", input.display()))?;
    let mut records: Vec<Record> =
        text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    records.sort_by(|left, right| left.run.result.total_cmp(&right.run.result));
    let size = (CHART_SIZE.0 * scenarios.len() as u32, CHART_SIZE.1);
    let image = SVGBackend::new(&output, size).into_drawing_area();
    image.fill(&WHITE)?;
    for (scenario, area) in scenarios.iter().zip(image.split_evenly((1, scenarios.len()))) {
        let mut runs = BTreeMap::<&str, Vec<_>>::new();
        for record in records.iter().filter(|record| record.scenario == *scenario) {
            runs.entry(&record.system).or_default().push(&record.run);
        }
        let median_runs: Vec<_> =
            runs.into_iter().map(|(system, runs)| (system, runs[runs.len() / 2])).collect();
        draw_chart(&area, scenario, &median_runs)?;
    }
    Ok(image.present()?)
}

fn draw_chart(
    area: &DrawingArea<SVGBackend, Shift>,
    scenario: &str,
    runs: &[(&str, &Run)],
) -> Result<()> {
    let rates = runs.iter().flat_map(|(_, run)| &run.steps).map(|step| step.offered_rate);
    let rate_range = rates.clone().fold(f64::MAX, f64::min)..rates.fold(0.0, f64::max);
    ensure!(!rate_range.is_empty(), "the input has fewer than two rates for {scenario}");
    let mut chart = ChartBuilder::on(area)
        .caption(scenario, FONT)
        .margin(18)
        .x_label_area_size(38)
        .y_label_area_size(55)
        .build_cartesian_2d(rate_range.log_scale(), LATENCY_RANGE_MS.log_scale())?;
    chart
        .configure_mesh()
        .bold_line_style(BLACK.mix(0.08))
        .light_line_style(TRANSPARENT)
        .x_labels(30)
        .y_labels(30)
        .label_style(FONT)
        .x_desc("offered messages per second")
        .y_desc("p99 latency, ms")
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .draw()?;
    for (&(system, run), color) in runs.iter().zip(COLORS.iter().cycle()) {
        let style = color.stroke_width(2);
        chart
            .draw_series(LineSeries::new(list_points(run), style))?
            .label(system)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::LowerRight).label_font(FONT).draw()?)
}

/// Labels two grid lines per decade, because more would overlap.
fn format_label(value: &f64) -> String {
    Some(format!("{value:.0}")).filter(|label| label.starts_with(['1', '3'])).unwrap_or_default()
}

/// Returns the last attempt at each rate, in order of rate. Errors are drawn at the upper edge.
fn list_points(run: &Run) -> impl Iterator<Item = (f64, f64)> {
    let Range { start: min_ms, end: max_ms } = LATENCY_RANGE_MS;
    let points = run.steps.iter().map(|step| {
        (step.offered_rate as u64, step.p99_ms.unwrap_or(max_ms).clamp(min_ms, max_ms))
    });
    BTreeMap::from_iter(points).into_iter().map(|(rate, p99_ms)| (rate as f64, p99_ms))
}
