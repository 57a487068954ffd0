//! Renders a run as one HTML page with inline SVG charts and no scripts.

use std::fmt::Write;

use anyhow::Result;
use html_escape::encode_text;
use plotters::prelude::*;

use crate::results::{INTERVAL_SECONDS, Interval, Results};
use crate::scenario::Scenario;
use crate::summary::{MEBIBYTE, Summary};

const CHART_SIZE: (u32, u32) = (600, 220);
const COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];
const MAX_PLOTTED_LATENCY_MS: f64 = 1000.0;
const MEGABITS_PER_BYTE: f64 = 8e-6;

/// A label, and points of scenario time and value.
type Series = (String, Vec<(f64, f64)>);

pub fn render_report(results: &Results, summary: &Summary) -> Result<String> {
    let scenario = &results.scenario;
    let (title, style) = (encode_text(&scenario.description), include_str!("report.css"));
    let mut page = format!(
        "<!doctype html><html lang=en><meta charset=utf-8><title>{title}</title>\
         <meta name=viewport content='width=device-width'><style>{style}</style><h1>{title}</h1>\
         <p>Boards: {}. Cells: {}. Machines: {}. Times are in seconds, and faults are shaded.<table>",
        scenario.board_count, results.verification.cell_count, results.machine_count
    );
    for verdict in &summary.verdicts {
        let (label, details) = (verdict.get_label(), encode_text(&verdict.details));
        write!(page, "<tr><td class={label}>{label}<td>{}<td>{details}", verdict.check)?;
    }
    page += "</table><div class=charts>";
    for (caption, series) in
        list_client_charts(results).into_iter().chain(list_node_charts(results))
    {
        write!(page, "<figure><figcaption>{caption}")?;
        for ((label, _), RGBColor(red, green, blue)) in series.iter().zip(COLORS.iter().cycle()) {
            write!(
                page,
                "<span style='color:rgb({red},{green},{blue})'>{}</span>",
                encode_text(label)
            )?;
        }
        write!(page, "</figcaption>{}</figure>", render_chart(scenario, series)?)?;
    }
    page += "</div>";
    for table in &summary.tables {
        write!(page, "<h2>{}</h2><table>", encode_text(&table.title))?;
        for row in &table.rows {
            page += "<tr>";
            row.iter().try_for_each(|text| write!(page, "<td>{}", encode_text(text)))?;
        }
        page += "</table>";
    }
    page += "<h2>Figures</h2><table>";
    for (name, value) in &summary.figures {
        write!(page, "<tr><td>{}<td>{value:.2}", encode_text(name))?;
    }
    write!(
        page,
        "</table><h2>Scenario</h2><pre>{}</pre>",
        encode_text(&toml::to_string(scenario)?)
    )?;
    Ok(page)
}

fn list_client_charts(results: &Results) -> [(&'static str, Vec<Series>); 4] {
    let build_points = |step: f64, get_value: &dyn Fn(std::ops::Range<f64>) -> f64| {
        let times = (0..(results.scenario.duration_seconds / step) as u32)
            .map(|index| f64::from(index) * step);
        times.map(|time| (time, get_value(time..time + step))).collect()
    };
    let build_total = |label: &str, get_value: fn(Interval) -> f64| {
        (label.to_owned(), build_points(1.0, &|period| get_value(results.sum_all_loads(&period))))
    };
    let build_per_load = |get_value: fn(Interval) -> f64| {
        let loads = results.scenario.loads.iter().enumerate();
        let series = loads.map(|(index, load)| {
            let get_point = |period| get_value(results.sum_intervals(index, &period));
            (load.name.clone(), build_points(INTERVAL_SECONDS, &get_point))
        });
        series.collect()
    };
    let throughput = vec![
        build_total("answered", |sum| sum.completed_count),
        build_total("late", |sum| sum.late_count as f64),
        build_total("errors", |sum| sum.error_count as f64),
    ];
    [
        ("Messages/s", throughput),
        ("Cells without an answer for 250 ms", build_per_load(|sum| sum.waiting_cell_count as f64)),
        (
            "p50 latency, ms, up to 1,000",
            build_per_load(|sum| sum.p50_ms.min(MAX_PLOTTED_LATENCY_MS)),
        ),
        (
            "p99 latency, ms, up to 1,000",
            build_per_load(|sum| sum.p99_ms.min(MAX_PLOTTED_LATENCY_MS)),
        ),
    ]
}

fn list_node_charts(results: &Results) -> [(&'static str, Vec<Series>); 4] {
    let build_series = |label: &str, points: Vec<(f64, f64)>, factor: f64| {
        let points = points
            .into_iter()
            .filter(|(time, _)| (0.0..=results.scenario.duration_seconds).contains(time));
        (label.to_owned(), points.map(|(time, value)| (time, value * factor)).collect())
    };
    let build_rate = |label, name, factor| build_series(label, results.list_rates(name), factor);
    let board_count = results.scenario.board_count as f64;
    let traffic = vec![
        build_rate("all", "link_sent_bytes_total", MEGABITS_PER_BYTE),
        build_rate("repair (whole values)", "snapshot_bytes_total", MEGABITS_PER_BYTE),
    ];
    let memory = vec![
        build_series("mean", results.list_values("resident_bytes"), 1.0 / MEBIBYTE / board_count),
        build_series("highest", results.list_values("max_resident_bytes"), 1.0 / MEBIBYTE),
    ];
    let changes = vec![
        build_rate("ballots", "ballots_total", 1.0),
        build_rate("hand-overs", "handovers_total", 1.0),
        build_rate("reconfigurations", "reconfigurations_total", 1.0),
    ];
    let cores = vec![
        build_rate("nodes", "cpu_seconds_total", 1.0),
        build_rate("testbed", "testbed_cpu_seconds_total", 1.0),
        build_rate("idle", "machine_idle_seconds_total", 1.0),
    ];
    [
        ("Traffic from all boards, Mbit/s", traffic),
        ("Resident memory per node, MiB", memory),
        ("Protocol events/s", changes),
        ("CPU cores", cores),
    ]
}

fn render_chart(scenario: &Scenario, series: Vec<Series>) -> Result<String> {
    let values = series.iter().flat_map(|(_, points)| points).map(|&(_, value)| value);
    let top = values.fold(5.0, f64::max) * 1.05;
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, CHART_SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(10)
            .x_label_area_size(20)
            .y_label_area_size(50)
            .build_cartesian_2d(0.0..scenario.duration_seconds, 0.0..top)?;
        let format_label = |value: &f64| format!("{value:.0}");
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_labels(6)
            .label_style(("sans-serif", 15))
            .x_label_formatter(&format_label)
            .y_label_formatter(&format_label)
            .draw()?;
        chart.draw_series(scenario.faults.iter().map(|fault| {
            let period = scenario.get_fault_period(fault);
            Rectangle::new([(period.start, 0.0), (period.end, top)], RED.mix(0.06).filled())
        }))?;
        for ((_, points), color) in series.into_iter().zip(COLORS.iter().cycle()) {
            chart.draw_series(LineSeries::new(points, color.stroke_width(2)))?;
        }
        area.present()?;
    }
    Ok(svg)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_the_text_of_the_scenario() {
        let mut results = Results::default();
        results.scenario.description = "<b>site</b>".to_owned();
        let page = render_report(&results, &Summary::new(&results)).unwrap();
        assert!(page.contains("&lt;b&gt;site") && !page.contains("<b>"));
    }
}
