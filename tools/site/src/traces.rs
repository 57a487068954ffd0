//! Splits the latency of sampled publishes into phases. The devices and the nodes' logs give the
//! times, and a hash of each publish joins them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Result;
use cellswarm_types::TRACE_SAMPLING_INTERVAL;
use serde::{Deserialize, Serialize};

use crate::results::Results;
use crate::scenario::{Scenario, format_board_name};
use crate::tables::{Table, format_number};

/// The events of a request in order, each with the phase that it ends.
const EVENTS: [(&str, &str); 8] = [
    ("published", ""),
    ("submitted", "Device to the ingress's event loop"),
    ("sent", "Waiting at the ingress"),
    ("received", "Ingress to host"),
    ("executed", "Host's queue, load and handler"),
    ("committed", "Replication and syncs"),
    ("completed", "Host to ingress"),
    ("acknowledged", "PUBACK to the device"),
];
const RECEIVED_INDEX: usize = 3;
const EXECUTED_INDEX: usize = 4;
/// Bounds the size of the results. The slowest 1% are then 300 requests.
const MAX_TRACE_COUNT: f64 = 30_000.0;

/// A trace ID, an index in [`EVENTS`], the board that logged it, and the Unix time in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceEvent(pub u64, usize, Option<usize>, pub u64);

/// Returns the number of which the kept trace IDs are multiples.
pub fn compute_thinning_factor(scenario: &Scenario) -> u64 {
    let rate = scenario.loads.iter().map(|load| load.rate * scenario.rate_factor).sum::<f64>();
    let trace_count = rate * scenario.duration_seconds / TRACE_SAMPLING_INTERVAL as f64;
    (trace_count / MAX_TRACE_COUNT).ceil().max(1.0) as u64
}

pub fn build_device_events(
    trace_id: u64,
    published_us: u64,
    acknowledged_us: u64,
) -> [TraceEvent; 2] {
    [(0, published_us), (EVENTS.len() - 1, acknowledged_us)]
        .map(|(index, time_us)| TraceEvent(trace_id, index, None, time_us))
}

/// Returns the events whose trace IDs are multiples of `thinning_factor`.
pub fn read_node_events(
    log_directory: &Path,
    board: usize,
    thinning_factor: u64,
) -> Result<Vec<TraceEvent>> {
    let file = File::open(log_directory.join(format!("{}.log", format_board_name(board))))?;
    let lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
    let events = lines.filter_map(|line| parse_line(str::from_utf8(&line).ok()?, board));
    Ok(events.filter(|event| event.0.is_multiple_of(thinning_factor)).collect())
}

fn parse_line(line: &str, board: usize) -> Option<TraceEvent> {
    let (time, fields) = line.split_once(" DEBUG request phase=\"")?;
    let (name, trace_id) = fields.split_once("\" trace_id=")?;
    let index = EVENTS.iter().position(|(event_name, _)| *event_name == name)?;
    let time_us = time.trim().parse::<jiff::Timestamp>().ok()?.as_microsecond() as u64;
    Some(TraceEvent(trace_id.parse().ok()?, index, Some(board), time_us))
}

/// Returns the milliseconds of each phase, or `None` if an event is missing. A repeated event counts
/// when it first happens, so a retransmission is part of the hop that lost the packet.
fn compute_phases(events: &[TraceEvent]) -> Option<Vec<f64>> {
    let find_first = |index, board: Option<usize>| {
        let matches = events
            .iter()
            .filter(move |event| event.1 == index && board.is_none_or(|_| event.2 == board));
        matches.min_by_key(|event| event.3)
    };
    let host = find_first(EXECUTED_INDEX, None)?.2;
    let find_time =
        |index| Some(find_first(index, host.filter(|_| index == RECEIVED_INDEX))?.3 as f64 / 1e3);
    let times: Vec<_> = (0..EVENTS.len()).map(find_time).collect::<Option<_>>()?;
    Some(times.windows(2).map(|pair| pair[1] - pair[0]).collect())
}

pub fn build_phase_table(results: &Results) -> Table {
    let mut traces = HashMap::<_, Vec<_>>::new();
    results.trace_events.iter().for_each(|&event| traces.entry(event.0).or_default().push(event));
    traces.retain(|_, events| events.iter().filter(|event| event.1 == 0).count() == 1);
    let mut rows: Vec<_> = traces.values().filter_map(|events| compute_phases(events)).collect();
    rows.sort_by(|left, right| left.iter().sum::<f64>().total_cmp(&right.iter().sum()));
    let count = rows.len();
    let mut table = Table::new(
        format!("Phases of {count} complete traces, of {} acknowledged ones, in ms", traces.len()),
        &["Phase", "Typical (p40 to p60)", "Slowest 1%", "Longest phase in the slowest 1%"],
    );
    if count == 0 {
        return table;
    }
    let (typical, slowest) =
        (&rows[count * 2 / 5..=count * 3 / 5], &rows[count - count.div_ceil(100)..]);
    let format_mean = |rows: &[Vec<f64>], get_value: &dyn Fn(&[f64]) -> f64, precision| {
        format_number(
            rows.iter().map(|row| get_value(row)).sum::<f64>() / rows.len() as f64,
            precision,
        )
    };
    for (index, (_, phase)) in EVENTS[1..].iter().enumerate() {
        let [typical_ms, slowest_ms] =
            [typical, slowest].map(|rows| format_mean(rows, &|row| row[index], 1));
        let get_share =
            |row: &[f64]| if row.iter().all(|&other| other <= row[index]) { 100.0 } else { 0.0 };
        table.rows.push(vec![
            (*phase).to_owned(),
            typical_ms,
            slowest_ms,
            format_mean(slowest, &get_share, 0) + "%",
        ]);
    }
    let [typical_ms, slowest_ms] =
        [typical, slowest].map(|rows| format_mean(rows, &|row| row.iter().sum(), 1));
    table.rows.push(vec!["Sum".to_owned(), typical_ms, slowest_ms, String::new()]);
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_a_relay_and_a_retransmission_to_the_hop_to_the_host() {
        let lines = [
            (0, 1, "submitted"),
            (0, 3, "sent"),
            (1, 5, "received"),
            (0, 40, "sent"),
            (2, 43, "received"),
            (2, 47, "executed"),
            (2, 52, "committed"),
            (0, 58, "completed"),
        ];
        let mut events = Vec::from(lines.map(|(board, time_ms, name)| {
            let line = format!(
                "1970-01-01T00:00:00.{time_ms:03}000Z DEBUG request phase=\"{name}\" trace_id=9"
            );
            parse_line(&line, board).unwrap()
        }));
        assert_eq!(compute_phases(&events), None);
        events.extend(build_device_events(9, 0, 65_000));
        assert_eq!(compute_phases(&events).unwrap(), [1.0, 2.0, 40.0, 4.0, 5.0, 6.0, 7.0]);
    }
}
