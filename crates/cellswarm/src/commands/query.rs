//! `cellswarm query`: lists one state key of the cells that match a pattern and a condition.

use anyhow::{Result, ensure};
use cellswarm_api::{CellPattern, CellStateQuery, QueriedCell, QueryPage};

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

const PAGE_CELL_COUNT: usize = 10_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// A pattern in which '*' matches any text, such as 'bed/*'
    #[arg(value_name = "TYPE/NAME")]
    cells: CellPattern,
    /// The state key to read
    #[arg(long)]
    key: String,
    /// A JSON Pointer into the key's value, such as /ph
    #[arg(long, value_name = "POINTER")]
    field: Option<String>,
    /// One of = != < <= > >= and a JSON value, such as '> 6.5' or '= "open"'
    #[arg(long = "where", value_name = "CONDITION")]
    condition: Option<String>,
    /// Maximum number of cells [default: all]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(
    Arguments { cells, key, field, condition, limit, connection, output }: Arguments,
) -> Result<()> {
    let client = connection.create_client()?;
    let mut query = CellStateQuery { field, condition, ..CellStateQuery::new(&cells, &key) };
    let limit = limit.map_or(usize::MAX, |limit| limit as usize);
    let mut result = QueryPage { is_complete: true, ..QueryPage::default() };
    loop {
        query.limit = Some(PAGE_CELL_COUNT.min(limit - result.cells.len()) as u32);
        let page = client.query_cells(&query).await?;
        result.cells.extend(page.cells);
        result.unavailable_count += page.unavailable_count;
        result.is_complete &= page.is_complete;
        (query.after, result.next) = (page.next.clone(), page.next);
        if result.next.is_none() || result.cells.len() >= limit {
            break;
        }
    }
    result.cells.sort_by(|left, right| left.cell.cmp(&right.cell));
    output.print_result(&result, format_result)?;
    ensure!(
        result.is_complete,
        "the result is incomplete: {} cells are known not to have answered, and others may be \
         missing; see `cellswarm status`",
        result.unavailable_count
    );
    Ok(())
}

fn format_result(result: &QueryPage) -> String {
    let format_row = |QueriedCell { cell, value, version, is_omitted }: &QueriedCell| {
        let value = if *is_omitted { "(over 4 KiB, or binary)".into() } else { value.to_string() };
        [cell.clone(), version.to_string(), value]
    };
    let mut text = match result.cells.len() {
        0 => "No cells were found".to_owned(),
        _ => format_table(["CELL", "VERSION", "VALUE"], result.cells.iter().map(format_row)),
    };
    text.extend(result.next.as_ref().map(|_| "\n\nMore cells may match. Raise --limit."));
    text
}
