//! `cellswarm recover`: restarts the cells that have permanently lost a majority of their replicas.

use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_api::{LostCell, RecoveryPage, RecoveryRequest, RecoverySource, paths};
use cellswarm_client::{Client, Method};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};
use crate::progress::create_progress_bar;

/// The node ends a page after half of this time.
const PAGE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// Nodes that are down and will never return. With --apply they are removed permanently
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    destroyed: Vec<String>,
    /// Accept the possible loss and recover the cells. The default is a dry run
    #[arg(long)]
    apply: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Report {
    is_applied: bool,
    cells: Vec<LostCell>,
    /// The nodes of `--destroyed`, once all of them are removed.
    removed: Vec<String>,
}

pub async fn run(Arguments { destroyed, apply, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?.with_timeout(PAGE_TIMEOUT);
    let mut report = Report { is_applied: apply, cells: Vec::new(), removed: Vec::new() };
    let request = RecoveryRequest { destroyed: destroyed.clone(), apply, start: 0 };
    let result = request_pages(&client, request, &mut report.cells).await;
    if apply && result.is_ok() {
        report.removed = destroyed;
    }
    // A later run does not list the cells that this one has recovered.
    if result.is_ok() || (apply && !report.cells.is_empty()) {
        report.cells.sort_by(|left, right| left.cell.cmp(&right.cell));
        output.print_result(&report, format_report)?;
    }
    result.context("the recovery is incomplete")
}

async fn request_pages(
    client: &Client,
    mut request: RecoveryRequest,
    cells: &mut Vec<LostCell>,
) -> Result<()> {
    let progress = create_progress_bar("Examining cells", 1);
    loop {
        let page: RecoveryPage = client.send_json(Method::POST, paths::RECOVERY, &request).await?;
        cells.extend(page.cells);
        if page.next == page.directory_count {
            return Ok(());
        }
        progress.set_length(page.directory_count.into());
        progress.set_position(page.next.into());
        request.start = page.next;
    }
}

fn format_report(report: &Report) -> String {
    match report.removed.as_slice() {
        [] => format_cells(report),
        names => format!("{}\nRemoved {}", format_cells(report), names.join(", ")),
    }
}

fn format_cells(Report { is_applied, cells, .. }: &Report) -> String {
    if cells.is_empty() {
        return "No cell has lost its majority".to_owned();
    }
    let rows = cells.iter().cloned().map(|LostCell { cell, source }| match source {
        Some(RecoverySource { node, version, is_retired }) => {
            let source = if is_retired { format!("{node} (retired disk)") } else { node };
            [cell, source, format!("writes after version {version}")]
        }
        None => [cell, "none".to_owned(), "all state".to_owned()],
    });
    let conclusion = if *is_applied {
        "were recovered"
    } else {
        "have lost their majority. Nothing was changed; add --apply to recover them"
    };
    format!(
        "{}\n\n{} cells {conclusion}",
        format_table(["CELL", "LATEST COPY", "MAY BE LOST"], rows),
        cells.len()
    )
}
