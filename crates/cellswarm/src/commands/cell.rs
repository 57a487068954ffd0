//! `cellswarm cell`: lists, inspects and deletes cells.

use anyhow::{Result, ensure};
use cellswarm_api::{
    CellInfo, CellListQuery, CellVersion, CurrentValueInfo, ErrorInfo, History, HistoryQuery,
    StateEntry, StateQuery, TimerInfo, TimerStatus,
};
use cellswarm_calendar::format_unix_time;
use cellswarm_client::{CellName, Client, ClientError, ErrorCode};
use futures_util::{StreamExt, stream};
use serde_json::json;

use crate::cell_selection::{MAX_CONCURRENT_CELLS, list_matching_cells};
use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, escape_control_characters, format_table};
use crate::progress::create_progress_bar;

const PAGE_CELL_COUNT: u32 = 5000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the cells, in order of name
    List {
        /// List only cells of this type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: Option<String>,
    },
    /// Show a cell's version, host, replicas, size, timers and latest errors
    Inspect(CellArgument),
    /// Print a cell's keys and values
    State(CellArgument),
    /// Print a series that a cell has recorded, or without SERIES, the names of its series
    History {
        #[arg(value_name = "TYPE/NAME")]
        cell: CellName,
        series: Option<String>,
        /// A duration such as 1h or 7d, or an RFC 3339 time [default: the first sample]
        #[arg(long, value_name = "TIME", requires = "series")]
        since: Option<String>,
        /// In the same form [default: now]
        #[arg(long, value_name = "TIME", requires = "series")]
        until: Option<String>,
        /// Summarize intervals of at least this length [default: the finest that is stored]
        #[arg(long, value_name = "DURATION", requires = "series")]
        interval: Option<String>,
    },
    /// Delete a cell with its state, timers, events and series. This cannot be undone
    Delete {
        /// The cell, or with --all a pattern such as 'tray/2026-*'
        #[arg(value_name = "TYPE/NAME")]
        cell: String,
        /// Delete every cell that matches the pattern
        #[arg(long)]
        all: bool,
        /// Delete although one-shot timers or sends are pending. The timers never fire
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
struct CellArgument {
    #[arg(value_name = "TYPE/NAME")]
    cell: CellName,
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::List { type_name } => {
            let cells = list_all_cells(&client, type_name).await?;
            if cells.is_empty() && !output.json {
                return Ok(());
            }
            output.print_result(&json!({"cells": cells}), |_| cells.join("\n"))
        }
        Action::Inspect(CellArgument { cell }) => {
            output.print_result(&client.inspect_cell(&cell).await?, format_cell)
        }
        Action::State(CellArgument { cell }) => {
            let entries = read_all_entries(&client, &cell).await?;
            output.print_result(&json!({"entries": entries}), |_| format_entries(&entries))
        }
        Action::History { cell, series: None, .. } => output
            .print_result(&client.list_series(&cell).await?, |list| {
                format_table(["SERIES"], list.series.iter().map(|name| [name.clone()]))
            }),
        Action::History { cell, series: Some(series), since, until, interval } => {
            let query = HistoryQuery { since, until, interval };
            output.print_result(&client.read_history(&cell, &series, &query).await?, format_history)
        }
        Action::Delete { cell: pattern, all: true, force } => {
            let count = delete_matching_cells(&client, &pattern, force).await?;
            output.print_result(&json!({"deleted_count": count}), |_| {
                format!("Deleted {count} cells")
            })
        }
        Action::Delete { cell, all: false, force } => {
            let result = delete_cell(&client, &cell.parse()?, force).await;
            let is_unknown =
                result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::UnknownCell);
            ensure!(
                !(is_unknown && cell.contains('*')),
                "{cell} is a pattern; pass --all to delete every matching cell"
            );
            output.print_result(&result?, |result| {
                format!("Deleted {cell} at version {}", result.version)
            })
        }
    }
}

async fn delete_cell(
    client: &Client,
    cell: &CellName,
    is_forced: bool,
) -> Result<CellVersion, ClientError> {
    if is_forced { client.force_delete_cell(cell).await } else { client.delete_cell(cell).await }
}

/// Returns the number of deleted cells. A failure in one cell does not stop the others.
async fn delete_matching_cells(client: &Client, pattern: &str, is_forced: bool) -> Result<usize> {
    let cells = list_matching_cells(client, &pattern.parse()?).await?;
    let progress_bar = create_progress_bar("Deleting cells", cells.len() as u64);
    let deletions = stream::iter(&cells)
        .map(|cell| async move { (cell, delete_cell(client, cell, is_forced).await) });
    let mut results = deletions.buffer_unordered(MAX_CONCURRENT_CELLS);
    let mut failed_count = 0;
    while let Some((cell, result)) = results.next().await {
        if let Err(error) = result {
            failed_count += 1;
            let line = format!("{cell}: {error}");
            progress_bar.suspend(|| eprintln!("{}", escape_control_characters(&line)));
        }
        progress_bar.inc(1);
    }
    ensure!(
        failed_count == 0,
        "{failed_count} of {} deletions failed; repeat the command to retry only those",
        cells.len()
    );
    Ok(cells.len())
}

pub async fn list_all_cells(client: &Client, type_name: Option<String>) -> Result<Vec<String>> {
    collect_cell_pages(client, CellListQuery { type_name, ..Default::default() }).await
}

pub async fn collect_cell_pages(client: &Client, mut query: CellListQuery) -> Result<Vec<String>> {
    query.limit = Some(PAGE_CELL_COUNT);
    let mut cells = Vec::new();
    loop {
        let page = client.list_cells(&query).await?;
        cells.extend(page.cells);
        query.after = page.next;
        if query.after.is_none() {
            cells.sort_unstable();
            return Ok(cells);
        }
    }
}

async fn read_all_entries(client: &Client, cell: &CellName) -> Result<Vec<StateEntry>> {
    let query = StateQuery { all: Some(true), ..StateQuery::default() };
    Ok(client.read_state(cell, &query).await?.entries)
}

fn format_entries(entries: &[StateEntry]) -> String {
    let rows = entries.iter().map(|entry| {
        let prefix = if entry.is_base64 { "base64:" } else { "" };
        [&entry.key, &entry.value].map(|text| format!("{prefix}{text}"))
    });
    format_table(["KEY", "VALUE"], rows)
}

fn format_history(history: &History) -> String {
    let rows = history.samples.iter().map(|sample| {
        let suffix = if sample.is_time_verified { "" } else { " (unverified)" };
        let rounded_mean = format!("{:.9e}", sample.mean).parse().unwrap_or(sample.mean);
        let [minimum, mean, maximum] =
            [sample.minimum, rounded_mean, sample.maximum].map(|number| format!("{number:?}"));
        [
            format_unix_time(sample.time_ms) + suffix,
            minimum,
            mean,
            maximum,
            sample.count.to_string(),
        ]
    });
    format_table(["TIME", "MINIMUM", "MEAN", "MAXIMUM", "COUNT"], rows)
}

fn format_cell(info: &CellInfo) -> String {
    let CellInfo { cell, version, epoch, host, deployment, outbox_count, .. } = info;
    let CellInfo { key_count, state_bytes, sender_count, sender_bytes, .. } = info;
    let replicas = info.replicas.iter().cloned();
    let replicas =
        replicas.map(|replica| [replica.name, replica.power, replica.rack, replica.zone]);
    let suffix = if info.is_deleted { " (deleted)" } else { "" };
    let summary = format!(
        "Cell:        {cell}{suffix}\n\
         Version:     {version} (epoch {epoch}, deployment {deployment})\n\
         Host:        {host}\n\
         State keys:  {key_count} ({state_bytes} bytes)\n\
         Senders:     {sender_count} ({sender_bytes} bytes)\n\
         Outbox:      {outbox_count}\n\n{}",
        format_table(["REPLICA", "POWER", "RACK", "ZONE"], replicas)
    );
    let mut paragraphs = vec![summary];
    if !info.current_values.is_empty() {
        let rows = info.current_values.iter().cloned().map(format_current_value);
        paragraphs.push(format_table(["EVENT", "CURRENT VALUE", "EXPIRES IN", "FALLBACK"], rows));
    }
    if !info.timers.is_empty() {
        let rows = info.timers.iter().cloned().map(format_timer);
        paragraphs.push(format_table(["TIMER", "METHOD", "DUE IN", "SCHEDULE", "STATUS"], rows));
    }
    if !info.errors.is_empty() {
        paragraphs.push(format_error_table(info.errors.iter().map(|error| (cell, error))));
    }
    paragraphs.join("\n\n")
}

fn format_current_value(value: CurrentValueInfo) -> [String; 4] {
    let CurrentValueInfo { name, payload, expiry, .. } = value;
    let suffix = if expiry.is_fallback { " (fallback)" } else { "" };
    let expires_in = expiry.expires_in_ms.map(|lifetime_ms| format!("{lifetime_ms} ms"));
    let fallback = expiry.fallback.or(expiry.fallback_base64.map(|text| format!("base64:{text}")));
    let fallback = format!("{:.80}", fallback.unwrap_or_default());
    [name, format!("{payload:.80}{suffix}"), expires_in.unwrap_or_default(), fallback]
}

fn format_timer(timer: TimerInfo) -> [String; 5] {
    let due_in = timer.due_in_ms.map(|delay_ms| format!("{delay_ms} ms"));
    let period = timer.period_ms.map(|period_ms| format!("every {period_ms} ms"));
    let schedule = period.or(timer.cron).or(timer.at);
    let status = match timer.status {
        TimerStatus::Pending => "pending".to_owned(),
        TimerStatus::Retrying => format!("retrying after attempt {}", timer.attempt_count),
        TimerStatus::Parked => format!("parked after attempt {}", timer.attempt_count),
    };
    [timer.name, timer.method, due_in.unwrap_or_default(), schedule.unwrap_or_default(), status]
}

/// Each row is the name of a cell and one of its errors.
pub fn format_error_table<'a>(rows: impl Iterator<Item = (&'a String, &'a ErrorInfo)>) -> String {
    let rows = rows.map(|(cell, error)| {
        let target = error.target.as_ref().map(|target| format!(" {target}"));
        [
            cell.clone(),
            error.last_time.clone(),
            error.count.to_string(),
            error.deployment.map(|number| number.to_string()).unwrap_or_default(),
            format!("{}{}", error.source, target.unwrap_or_default()),
            error.method.clone(),
            format!(
                "{}: {:.200}",
                error.code,
                Vec::from_iter(error.message.split_whitespace()).join(" ")
            ),
        ]
    });
    format_table(["CELL", "LAST FAILURE", "COUNT", "DEPLOYMENT", "SOURCE", "METHOD", "ERROR"], rows)
}
