//! Finds the cells that a command with a pattern acts on.

use anyhow::Result;
use cellswarm_client::{CellName, Client};
use cellswarm_types::CellPattern;

use crate::commands::list_all_cells;

/// At 100 ms per commit, this reaches 5,000 cells per second: half of a site's usual load.
pub const MAX_CONCURRENT_CELLS: usize = 512;

/// Returns the existing cells that match `pattern`, in order of name.
pub async fn list_matching_cells(client: &Client, pattern: &CellPattern) -> Result<Vec<CellName>> {
    let type_name = Some(pattern.split_parts().0).filter(|name| !name.contains('*'));
    let names = list_all_cells(client, type_name.map(str::to_owned)).await?;
    let mut cells = names.iter().map(|name| name.parse()).collect::<Result<Vec<CellName>, _>>()?;
    cells.retain(|cell| pattern.matches_cell(cell));
    Ok(cells)
}
