//! The tables of a run: its timeline, and its lateness by host, ingress and degradation.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::degradation::resolve_degradations;
use crate::lateness::{Counts, DegradedCounts, WINDOW_SECONDS};
use crate::results::{Interval, Results};
use crate::scenario::LoadRole;
use crate::summary::{MEBIBYTE, SECONDS_PER_DAY};
use crate::verdicts::sum_checked_intervals;

const LISTED_BOARD_COUNT: usize = 3;

#[derive(Serialize)]
pub struct Table {
    pub title: String,
    /// The first row holds the column names.
    pub rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new(title: impl Into<String>, column_names: &[&str]) -> Self {
        let header = column_names.iter().map(|&name| name.to_owned()).collect();
        Self { title: title.into(), rows: vec![header] }
    }
}

/// Formats it as Markdown.
impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_width = |index: usize| self.rows.iter().map(|row| row[index].chars().count()).max();
        let widths: Vec<_> = (0..self.rows[0].len()).filter_map(get_width).collect();
        let separator: Vec<_> = widths.iter().map(|&width| "-".repeat(width)).collect();
        writeln!(formatter, "{}:\n", self.title)?;
        for row in [&self.rows[0], &separator].into_iter().chain(&self.rows[1..]) {
            for (text, width) in row.iter().zip(&widths) {
                write!(formatter, "| {text:width$} ")?;
            }
            writeln!(formatter, "|")?;
        }
        writeln!(formatter)
    }
}

/// A missing measurement is a dash.
pub fn format_number(value: f64, precision: usize) -> String {
    if value.is_finite() { format!("{value:.precision$}") } else { "-".to_owned() }
}

pub fn build_timeline(results: &Results) -> Table {
    let mut table = Table::new(
        "Timeline, with means per board",
        &[
            "From s",
            "Answers/s",
            "Late %",
            "Errors",
            "p50 ms",
            "CPU % of quota",
            "Card busy %",
            "Reads/message",
            "Read MB/s",
            "GB/day, 4 KiB",
            "16 KiB",
            "Top MiB",
            "Takeovers",
        ],
    );
    let duration = results.scenario.duration_seconds;
    let start_times = (0..).map(|index| f64::from(index) * WINDOW_SECONDS);
    let windows = start_times.take_while(|&start| start < duration);
    table.rows.extend(
        windows.map(|start| build_window_row(results, start..duration.min(start + WINDOW_SECONDS))),
    );
    table
}

fn build_window_row(results: &Results, window: Range<f64>) -> Vec<String> {
    let (scenario, seconds) = (&results.scenario, window.end - window.start);
    let held_loads =
        scenario.loads.iter().enumerate().filter(|(_, load)| load.role == LoadRole::Held);
    let checked = held_loads.fold(Interval::default(), |sum, (index, _)| {
        sum + sum_checked_intervals(results, index, window.clone()).0
    });
    let total = results.sum_all_loads(&window);
    let answer_rate = total.completed_count / seconds;
    let get_rate = |name| results.get_rate(name, window.start..=window.end);
    let board_count = results.get_mean("running_boards", &window);
    let get_board_rate = |name| get_rate(name) / board_count;
    let get_daily_gb = |name| get_board_rate(name) * SECONDS_PER_DAY / 1e9;
    let first_load = (0..results.loads.len()).take(1);
    let intervals = first_load.flat_map(|index| results.list_intervals(index, &window));
    let mut medians: Vec<_> = intervals.map(|interval| interval.p50_ms).collect();
    medians.sort_by(f64::total_cmp);
    let memory = results.list_values("max_resident_bytes").into_iter();
    let memory = memory.filter(|(time, _)| window.contains(time)).map(|(_, bytes)| bytes);
    let values = [
        (window.start, 0),
        (answer_rate, 0),
        (checked.get_late_percent(), 2),
        (total.error_count as f64, 0),
        (medians.get(medians.len() / 2).copied().unwrap_or(f64::NAN), 0),
        (100.0 * get_board_rate("cpu_seconds_total") / scenario.cores_per_board, 0),
        (100.0 * get_board_rate("card_busy_seconds_total"), 0),
        (get_rate("card_reads_total") / answer_rate, 2),
        (get_board_rate("card_read_bytes_total") / 1e6, 2),
        (get_daily_gb("card_written_4_kib_page_bytes_total"), 1),
        (get_daily_gb("card_written_16_kib_page_bytes_total"), 1),
        (memory.fold(f64::NAN, f64::max) / MEBIBYTE, 1),
        (get_rate("takeovers_total") * seconds, 0),
    ];
    values.map(|(value, precision)| format_number(value, precision)).into()
}

/// Sums the counts of each machine's boards.
pub fn group_by_machine(
    results: &Results,
    boards: &BTreeMap<usize, Counts>,
) -> BTreeMap<usize, Counts> {
    let mut machines = BTreeMap::<_, Counts>::new();
    for (board, &counts) in boards {
        *machines.entry(board % results.machine_count.max(1)).or_default() += counts;
    }
    machines
}

pub fn build_lateness_table(results: &Results) -> Table {
    let mut table = Table::new(
        "Late messages, %, outside the exempt periods",
        &["By", "Half", "90%", "The last ones (index: late %, share of all late messages)"],
    );
    let (by_host, by_ingress) = (&results.lateness.by_host, &results.lateness.by_ingress);
    for (label, groups) in [("host", by_host), ("ingress", by_ingress)] {
        if groups.len() < 2 {
            continue;
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by(|left, right| {
            left.1.get_late_percent().total_cmp(&right.1.get_late_percent())
        });
        let late_count: u64 = groups.iter().map(|(_, counts)| counts.late_count).sum();
        let last_groups = groups.iter().rev().take(LISTED_BOARD_COUNT).map(|(index, counts)| {
            let share = 100 * counts.late_count / late_count.max(1);
            format!("{index}: {:.2}, {share}%", counts.get_late_percent())
        });
        let [half, most] = [50, 90].map(|percent| {
            format_number(select_percentile(&groups, percent).1.get_late_percent(), 2)
        });
        table.rows.push(vec![label.to_owned(), half, most, Vec::from_iter(last_groups).join("; ")]);
    }
    table
}

pub fn build_degradation_table(results: &Results) -> Table {
    let mut table = Table::new(
        "Degraded boards",
        &[
            "Kind",
            "Boards",
            "Its cells, late % in the first 5 s",
            "Afterwards",
            "Its devices",
            "First measurement",
        ],
    );
    let mut kinds = BTreeMap::<_, (usize, DegradedCounts, _)>::new();
    for (index, degraded) in
        resolve_degradations(&results.scenario).unwrap_or_default().iter().enumerate()
    {
        let (board_count, counts, measurement) =
            kinds.entry(degraded.kind.to_string()).or_insert((0, Default::default(), None));
        *board_count += 1;
        *counts += results.lateness.by_degradation.get(&index).copied().unwrap_or_default();
        *measurement = measurement.or(results.degradations.get(&index));
    }
    for (kind, (board_count, counts, measurement)) in kinds {
        let percents = [counts.onset, counts.hosted, counts.devices]
            .map(|counts| format_number(counts.get_late_percent(), 1));
        let description =
            measurement.map(|measurement| measurement.description.clone()).unwrap_or_default();
        table.rows.push(
            [kind, board_count.to_string()]
                .into_iter()
                .chain(percents)
                .chain([description])
                .collect(),
        );
    }
    table
}

/// `sorted_items` must not be empty.
pub fn select_percentile<T>(sorted_items: &[T], percent: usize) -> &T {
    &sorted_items[(sorted_items.len() * percent).div_ceil(100).saturating_sub(1)]
}
