//! `cellswarm restore --cell`: puts the state of chosen cells back in a running swarm.

use anyhow::{Result, ensure};
use cellswarm_api::StateRestorationQuery;
use cellswarm_types::CellPattern;
use futures_util::stream::{self, TryStreamExt};
use serde::Serialize;

use crate::backup_cells::{BackupCell, CellReader, PendingWork};
use crate::output::escape_control_characters;
use crate::progress::create_progress_bar;
use crate::transfer::TransferArguments;

/// Each cell takes a read and a commit. With this many, small cells reach the default rate limit.
const MAX_CONCURRENT_CELLS: usize = 128;

#[derive(Default, Serialize)]
struct Report {
    cell_count: u64,
    /// The timers and sends that the restored cells have in the backup. They never run.
    omitted: Vec<PendingWork>,
    failures: Vec<Failure>,
}

#[derive(Serialize)]
struct Failure {
    cell: String,
    error: &'static str,
    message: String,
}

pub async fn restore_cells(
    transfer: &TransferArguments,
    patterns: &[CellPattern],
    force: bool,
) -> Result<()> {
    let (client, pacer) = (&transfer.create_client()?, &transfer.create_pacer());
    let mut reader = CellReader::open(&transfer.file, patterns)?;
    let progress = create_progress_bar("Restoring cells", reader.count_cells()?);
    let read_cell = || {
        let cell = reader.read_cell().transpose()?;
        Some(cell.map(|cell| (reader.find_module_hash(&cell), cell)))
    };
    let restore_cell = |(module_hash, cell): (_, BackupCell)| async move {
        let (state_deployment, state_version) =
            (cell.contents.state_deployment, cell.contents.state_version);
        let query = StateRestorationQuery { state_deployment, state_version, module_hash, force };
        let state = cell.contents.encode_state();
        pacer.charge_value(state.len()).await;
        anyhow::Ok((
            cell.describe_pending_work(),
            client.restore_state(&cell.name, state, &query).await,
        ))
    };
    let cells = stream::iter(std::iter::from_fn(read_cell).fuse());
    let mut results = cells.map_ok(restore_cell).try_buffer_unordered(MAX_CONCURRENT_CELLS);
    let mut report = Report::default();
    while let Some((work, result)) = results.try_next().await? {
        progress.inc(1);
        if let Err(error) = result {
            let (error, message) = (error.get_code().as_str(), error.to_string());
            report.failures.push(Failure { cell: work.cell, error, message });
            continue;
        }
        report.cell_count += 1;
        if !work.timers.is_empty() || !work.sends.is_empty() {
            report.omitted.push(work);
        }
    }
    progress.finish_and_clear();
    report.omitted.sort_by(|left, right| left.cell.cmp(&right.cell));
    report.failures.sort_by(|left, right| left.cell.cmp(&right.cell));
    transfer.output.print_result(&report, format_report)?;
    let failures = report.failures.iter();
    let lines = failures.map(|Failure { cell, message, .. }| format!("{cell}: {message}"));
    ensure!(
        report.failures.is_empty(),
        "{}\n{} cells failed. Retry only those, with one --cell each: a repetition of this command \
         would also discard the changes of the others since now",
        Vec::from_iter(lines.map(|line| escape_control_characters(&line))).join("\n"),
        report.failures.len()
    );
    Ok(())
}

fn format_report(report: &Report) -> String {
    let lines = report.omitted.iter().map(|PendingWork { cell, timers, sends }| {
        let timers = timers.iter().map(|timer| format!("timer \"{}\"", timer.name));
        let sends =
            sends.iter().map(|send| format!("send of {} to {}", send.method, send.destination));
        let items = Vec::from_iter(timers.chain(sends)).join(", ");
        escape_control_characters(&format!("{cell}: not taken from the backup: {items}"))
    });
    let summary = format!("Restored the state of {} cells", report.cell_count);
    Vec::from_iter(lines.chain([summary])).join("\n")
}
