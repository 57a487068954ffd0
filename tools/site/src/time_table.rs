//! Where the time goes: the limits that the measured costs imply, what the boards spent their time
//! on, and how the machines differed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellswarm_board::{FRAME_OVERHEAD_BYTES, LINK_BITS_PER_SECOND};

use crate::lateness::Counts;
use crate::results::{Metrics, Results};
use crate::tables::{Table, format_number, group_by_machine, select_percentile};

/// The length of the first and the last period that the table of the boards compares.
const PERIOD_SECONDS: f64 = 60.0;
pub const THREAD_PREFIX: &str = "thread_";
/// A thread is listed if it uses this share of the quota on some board.
const MIN_THREAD_PERCENT: f64 = 1.0;

/// Returns a counter's mean increase per second.
type GetRate<'a> = &'a dyn Fn(&str) -> f64;

fn compute_link_percent(get_rate: GetRate, direction: &str) -> f64 {
    let framing_bytes =
        FRAME_OVERHEAD_BYTES as f64 * get_rate(&format!("link_{direction}_packets_total"));
    800.0 * (get_rate(&format!("link_{direction}_bytes_total")) + framing_bytes)
        / LINK_BITS_PER_SECOND as f64
}

/// Returns the name of each resource, and the percentage of it that is used.
fn list_resources(results: &Results, get_rate: GetRate) -> [(&'static str, f64); 4] {
    [
        (
            "Computing, % of the quota",
            100.0 * get_rate("cpu_seconds_total") / results.scenario.cores_per_board,
        ),
        ("Sending, % of the link", compute_link_percent(get_rate, "sent")),
        ("Receiving, % of the link", compute_link_percent(get_rate, "received")),
        ("Card busy, % of the time", 100.0 * get_rate("card_busy_seconds_total")),
    ]
}

pub fn build_limit_table(results: &Results) -> Table {
    let period = 0.0..results.scenario.duration_seconds;
    let answer_count = results.sum_all_loads(&period).completed_count;
    let mut table = Table::new(
        format!(
            "Limits at the measured cost per message, for {answer_count:.0} answers in {} s",
            period.end
        ),
        &["Resource", "Mean use", "Least time, s", "Full at messages/s"],
    );
    let board_count = results.get_mean("running_boards", &period);
    for (name, percent) in
        list_resources(results, &|name| results.get_mean_rate(name) / board_count)
    {
        let seconds = period.end * percent / 100.0;
        if seconds > 0.0 {
            let numbers =
                [percent, seconds, answer_count / seconds].map(|value| format_number(value, 0));
            table.rows.push([name.to_owned()].into_iter().chain(numbers).collect());
        }
    }
    table
}

/// Returns each row's label and its value on one board, or `None` unless it ran throughout `period`.
fn measure_board(
    results: &Results,
    samples: &BTreeMap<i64, Metrics>,
    period: &Range<f64>,
) -> Option<Vec<(String, f64)>> {
    let samples: Vec<_> = samples.range(period.start as i64..=period.end as i64).collect();
    let [(&first_time, first), .., (&last_time, last)] = samples[..] else { return None };
    if samples.iter().any(|(_, metrics)| metrics.is_empty()) {
        return None;
    }
    let get_rate = |name: &str| {
        (last.get(name).unwrap_or(&0.0) - first.get(name).unwrap_or(&0.0))
            / (last_time - first_time) as f64
    };
    let [computing, others @ ..] =
        list_resources(results, &get_rate).map(|(name, value)| (name.to_owned(), value));
    let threads = last.keys().filter_map(|name| {
        let thread_name = name.strip_prefix(THREAD_PREFIX)?.strip_suffix("_seconds_total")?;
        Some((
            format!("Of that, {thread_name}"),
            100.0 * get_rate(name) / results.scenario.cores_per_board,
        ))
    });
    let waits = [
        ("Periods of 10 ms that exhausted the quota, %", "throttled_period_seconds_total"),
        ("Waiting for reads, % of the time", "card_read_wait_seconds_total"),
        ("Syncing, % of the time, summed over threads", "card_sync_seconds_total"),
    ];
    let waits = waits.map(|(label, name)| (label.to_owned(), 100.0 * get_rate(name)));
    Some([computing].into_iter().chain(threads).chain(others).chain(waits).collect())
}

pub fn build_board_table(results: &Results) -> Table {
    let duration = results.scenario.duration_seconds;
    let mut periods = vec![0.0..duration.min(PERIOD_SECONDS)];
    periods
        .extend((duration >= 2.0 * PERIOD_SECONDS).then_some(duration - PERIOD_SECONDS..duration));
    let names: Vec<_> =
        periods.iter().map(|period| format!("{} to {} s", period.start, period.end)).collect();
    let mut table = Table::new(
        format!("Per board, {}", names.join("; ")),
        &["", "Half of the boards", "90%", "The last", "Which is board (machine)"],
    );
    let mut labels = Vec::new();
    // By label and period: each board's value and index.
    let mut values = BTreeMap::<_, Vec<_>>::new();
    for (period_index, period) in periods.iter().enumerate() {
        for (&board, samples) in &results.board_samples {
            for (label, value) in measure_board(results, samples, period).unwrap_or_default() {
                labels.push(label.clone());
                values.entry((label, period_index)).or_default().push((value, board));
            }
        }
    }
    values.values_mut().for_each(|values| values.sort_by(|left, right| left.0.total_cmp(&right.0)));
    let mut listed_labels = BTreeSet::new();
    for label in labels.into_iter().filter(|label| listed_labels.insert(label.clone())) {
        let boards = || (0..periods.len()).filter_map(|index| values.get(&(label.clone(), index)));
        let format_column = |percent, format_entry: &dyn Fn(&(f64, usize)) -> String| {
            Vec::from_iter(boards().map(|boards| format_entry(select_percentile(boards, percent))))
                .join("; ")
        };
        if boards().any(|boards| select_percentile(boards, 100).0 >= MIN_THREAD_PERCENT) {
            let columns = [50, 90, 100]
                .map(|percent| format_column(percent, &|entry| format_number(entry.0, 0)));
            let last_boards = format_column(100, &|(_, board)| {
                format!("{board} ({})", board % results.machine_count)
            });
            table
                .rows
                .push([label.clone()].into_iter().chain(columns).chain([last_boards]).collect());
        }
    }
    table
}

pub fn build_machine_table(results: &Results) -> Table {
    let mut table = Table::new(
        "Machines",
        &[
            "Index",
            "Fixed task, µs",
            "Busy %",
            "Steal %",
            "Median board, % of quota",
            "Tunnel p50, ms",
            "p99",
            "Dropped",
            "Late % as host",
            "As ingress",
        ],
    );
    let period = 0.0..results.scenario.duration_seconds;
    let [as_host, as_ingress] = [&results.lateness.by_host, &results.lateness.by_ingress]
        .map(|boards| group_by_machine(results, boards));
    for (index, machine) in results.machines.iter().enumerate() {
        let boards = results
            .board_samples
            .iter()
            .filter(|(board, _)| *board % results.machine_count == index);
        let mut percents: Vec<_> = boards
            .filter_map(|(_, samples)| Some(measure_board(results, samples, &period)?[0].1))
            .collect();
        percents.sort_by(f64::total_cmp);
        let get_late_percent = |machines: &BTreeMap<usize, Counts>| {
            machines.get(&index).map_or(f64::NAN, Counts::get_late_percent)
        };
        let values = [
            (index as f64, 0),
            (machine.task_us, 0),
            (machine.busy_percent, 0),
            (machine.steal_percent, 1),
            (percents.get(percents.len() / 2).copied().unwrap_or(f64::NAN), 0),
            (machine.tunnel.get_delay_ms(50), 1),
            (machine.tunnel.get_delay_ms(99), 1),
            (machine.tunnel.dropped_count as f64, 0),
            (get_late_percent(&as_host), 2),
            (get_late_percent(&as_ingress), 2),
        ];
        table.rows.push(values.map(|(value, precision)| format_number(value, precision)).into());
    }
    table
}
