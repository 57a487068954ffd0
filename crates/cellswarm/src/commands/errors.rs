//! `cellswarm errors`: lists the cells whose calls, timers or sends have failed.

use anyhow::Result;
use cellswarm_api::{FailingCellList, FailingCellQuery};

use super::cell::format_error_table;
use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

const PAGE_CELL_COUNT: u32 = 200;

#[derive(clap::Args)]
pub struct Arguments {
    /// List only errors of this recent period, such as 12h or 2d, or from this RFC 3339 time on
    #[arg(long, value_name = "DURATION|TIME")]
    since: Option<String>,
    /// List only cells of this type
    #[arg(long = "type", value_name = "TYPE")]
    type_name: Option<String>,
    /// List only errors of this deployment of the type, such as its canary
    #[arg(long, value_name = "NUMBER", requires = "type_name")]
    deployment: Option<u32>,
    /// Maximum number of cells
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(
    Arguments { since, type_name, deployment, limit, connection, output }: Arguments,
) -> Result<()> {
    let client = connection.create_client()?;
    let mut query = FailingCellQuery {
        since,
        type_name,
        limit: Some(limit.min(PAGE_CELL_COUNT)),
        ..FailingCellQuery::default()
    };
    let read_page = async |query: &FailingCellQuery| {
        let mut page = client.list_failing_cells(query).await?;
        let cell_count = page.cells.len();
        page.cells.retain_mut(|cell| {
            cell.errors.retain(|error| deployment.is_none() || error.deployment == deployment);
            deployment.is_none() || !cell.errors.is_empty()
        });
        page.cell_count -= (cell_count - page.cells.len()) as u64;
        anyhow::Ok(page)
    };
    let mut list = read_page(&query).await?;
    while let (Some(_), remaining_count @ 1..) = (&list.next, limit - list.cells.len() as u32) {
        (query.after, query.limit) = (list.next, Some(remaining_count.min(PAGE_CELL_COUNT)));
        let page = read_page(&query).await?;
        list.cell_count = list.cells.len() as u64 + page.cell_count;
        list.cells.extend(page.cells);
        list.is_complete &= page.is_complete;
        list.next = page.next;
    }
    output.print_result(&list, format_errors)
}

fn format_errors(list: &FailingCellList) -> String {
    let rows =
        list.cells.iter().flat_map(|cell| cell.errors.iter().map(|error| (&cell.cell, error)));
    let mut paragraphs = vec![match list.cell_count {
        0 => "No errors were found".to_owned(),
        _ => format_error_table(rows),
    }];
    let parked_cells = list.cells.iter().filter(|cell| cell.parked_timer_count > 0);
    if let Some(first) = parked_cells.clone().next() {
        paragraphs.push(format!(
            "Cells with parked timers: {}, the first is {}. Retry or cancel each timer with `cellswarm timer`.",
            parked_cells.count(),
            first.cell
        ));
    }
    if list.next.is_some() {
        paragraphs.push(format!(
            "Showing {} of {} cells. Use --since, --type or --limit.",
            list.cells.len(),
            list.cell_count
        ));
    }
    if !list.is_complete {
        paragraphs
            .push("Cells that are unavailable may be missing. See `cellswarm status`.".into());
    }
    paragraphs.join("\n\n")
}
