//! Lists the user cells, by reading the directory cells in order.
//!
//! # Invariant
//!
//! A returned cursor has no ID of a cell that the caller cannot see. An ID is an unkeyed hash, so it
//! would confirm a guessed name.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use cellswarm_api::{CellList, CellListQuery};
use cellswarm_types::{CellError, CellId, CellName, ErrorCode, Operation};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{CellDirectory, Deadline};

const DEFAULT_LIMIT: u32 = 1_000;
const MAX_LIMIT: u32 = 10_000;
/// The number of names in one read of a directory cell.
const DIRECTORY_PAGE_LENGTH: u32 = 1_000;
const MAX_CONCURRENT_READS: u32 = 16;
const SKIP_TIMEOUT: Duration = Duration::from_secs(1);

/// A listing of cells or errors holds results that no budget covers.
static LISTING_SLOTS: Semaphore = Semaphore::const_new(3);

pub(crate) async fn acquire_listing_slot(
    deadline: Deadline,
) -> Result<SemaphorePermit<'static>, CellError> {
    let slot = deadline.run("waiting for other listings", LISTING_SLOTS.acquire()).await?;
    Ok(slot.expect("the semaphore is never closed"))
}

/// A position in the listing. Its text form is `DIRECTORY_INDEX` or `DIRECTORY_INDEX-CELL_ID`.
#[derive(Clone, Copy, Default)]
struct Cursor {
    directory_index: u32,
    after: Option<CellId>,
}

impl Cursor {
    fn skip_directory(self) -> Self {
        Self { directory_index: self.directory_index + 1, after: None }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.directory_index)?;
        self.after.map_or(Ok(()), |cell| write!(formatter, "-{cell}"))
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (index, after) = match text.split_once('-') {
            Some((index, cell)) => (index, Some(CellId(u64::from_str_radix(cell, 16)?))),
            None => (text, None),
        };
        Ok(Self { directory_index: index.parse()?, after })
    }
}

/// Selects user cells by their names.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NameFilter {
    type_name: Option<String>,
    lowercase_search: Option<String>,
}

impl NameFilter {
    pub fn matches_name(&self, name: &CellName) -> bool {
        let Self { type_name, lowercase_search } = self;
        !name.is_system()
            && type_name.as_ref().is_none_or(|selected| selected == name.type_name())
            && lowercase_search
                .as_ref()
                .is_none_or(|text| name.as_str().to_lowercase().contains(text))
    }
}

/// Returns the length of a page.
pub(crate) fn parse_limit(
    limit: Option<u32>,
    default_limit: u32,
    max_limit: u32,
) -> Result<usize, CellError> {
    let limit = limit.unwrap_or(default_limit);
    if !(1..=max_limit).contains(&limit) {
        let message = format!("limit is {limit}, but must be 1 to {max_limit}");
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    Ok(limit as usize)
}

pub(crate) fn create_cursor_error() -> CellError {
    ErrorCode::InvalidRequest.with_message("after must be the \"next\" of the previous page")
}

fn parse_query(query: &CellListQuery) -> Result<(Cursor, usize), CellError> {
    let limit = parse_limit(query.limit, DEFAULT_LIMIT, MAX_LIMIT)?;
    let cursor =
        query.after.as_deref().map(str::parse).transpose().map_err(|_| create_cursor_error())?;
    Ok((cursor.unwrap_or_default(), limit))
}

impl CellDirectory {
    /// Returns one page of the cells that match `query` and pass `is_visible`.
    /// A page may end at half of its limit. When half of the time has passed, it can be empty.
    pub async fn list_cells(
        &self,
        query: &CellListQuery,
        is_visible: impl Fn(&CellName) -> bool,
        deadline: Deadline,
    ) -> Result<CellList, CellError> {
        let (mut cursor, limit) = parse_query(query)?;
        let _slot = acquire_listing_slot(deadline).await?;
        let filter = NameFilter {
            type_name: query.type_name.clone(),
            lowercase_search: query.search.as_deref().map(str::to_lowercase),
        };
        let genesis = self.swarm.get_genesis()?;
        let (swarm_id, directory_count) =
            (format!("{:016x}", genesis.swarm_id), genesis.directory_count);
        let reserved_time = deadline.get_remaining_time() / 2;
        let skips_unavailable = query.skip_unavailable == Some(true);
        let (mut cells, mut name_count) = (Vec::new(), limit);
        loop {
            let mut names = self
                .read_names(
                    &mut cursor,
                    name_count,
                    &filter,
                    &is_visible,
                    skips_unavailable,
                    deadline,
                )
                .await?;
            if query.include_deleted != Some(true) {
                let deleted_cells = self.find_deleted_cells(&names, &filter, deadline).await?;
                names.retain(|name| !deleted_cells.contains(&name.id()));
            }
            cells.extend(names);
            if 2 * cells.len() >= limit
                || cursor.directory_index >= directory_count
                || deadline.get_remaining_time() <= reserved_time
            {
                break;
            }
            name_count = (8 * name_count).min(MAX_LIMIT as usize);
        }
        if cells.len() > limit {
            cells.truncate(limit);
            let last_cell = cells[limit - 1].id();
            cursor = Cursor {
                directory_index: last_cell.get_directory_index(directory_count),
                after: Some(last_cell),
            };
        }
        Ok(CellList {
            swarm_id,
            cells: cells.iter().map(CellName::to_string).collect(),
            next: (cursor.directory_index < directory_count).then(|| cursor.to_string()),
        })
    }

    /// Returns up to `limit` names, deleted cells included, and advances `cursor` past them.
    /// Uses about half of the remaining time at most.
    async fn read_names(
        &self,
        cursor: &mut Cursor,
        limit: usize,
        filter: &NameFilter,
        is_visible: &impl Fn(&CellName) -> bool,
        skips_unavailable: bool,
        deadline: Deadline,
    ) -> Result<Vec<CellName>, CellError> {
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let reserved_time = deadline.get_remaining_time() / 2;
        let mut names = Vec::new();
        let mut read_count = if skips_unavailable { MAX_CONCURRENT_READS } else { 1 };
        let mut is_cursor_visible = true;
        while cursor.directory_index < directory_count {
            read_count = read_count.min(directory_count - cursor.directory_index);
            let pages =
                self.read_directory_pages(*cursor, read_count, skips_unavailable, deadline).await?;
            // Read further ahead only while each directory cell fits one page.
            read_count = (2 * read_count).min(MAX_CONCURRENT_READS);
            for page in pages {
                for name in &page {
                    cursor.after = Some(name.id());
                    is_cursor_visible = is_visible(name);
                    if is_cursor_visible && filter.matches_name(name) {
                        names.push(name.clone());
                    }
                    if names.len() == limit {
                        return Ok(names);
                    }
                }
                if page.len() == DIRECTORY_PAGE_LENGTH as usize {
                    read_count = 1;
                    break;
                }
                *cursor = cursor.skip_directory();
            }
            if (is_cursor_visible || cursor.after.is_none())
                && deadline.get_remaining_time() < reserved_time
            {
                break;
            }
        }
        Ok(names)
    }

    /// Returns the name of one cell that matches `query`, if there is any.
    pub(crate) async fn find_first_cell(
        &self,
        mut query: CellListQuery,
        deadline: Deadline,
    ) -> Result<Option<String>, CellError> {
        query.limit = Some(1);
        loop {
            let mut page = self.list_cells(&query, |_| true, deadline).await?;
            if !page.cells.is_empty() || page.next.is_none() {
                return Ok(page.cells.pop());
            }
            query.after = page.next;
        }
    }

    /// Reads the page at `start`, and the first page of the `count - 1` following directory cells.
    async fn read_directory_pages(
        &self,
        start: Cursor,
        count: u32,
        skips_unavailable: bool,
        deadline: Deadline,
    ) -> Result<Vec<Vec<CellName>>, CellError> {
        let cursors = std::iter::successors(Some(start), |cursor| Some(cursor.skip_directory()));
        let deadline =
            if skips_unavailable { deadline.min(Deadline::after(SKIP_TIMEOUT)) } else { deadline };
        try_join_all(cursors.take(count as usize).map(|cursor| async move {
            let directory = CellName::new_directory(cursor.directory_index);
            let operation =
                Operation::ListCells { after: cursor.after, limit: DIRECTORY_PAGE_LENGTH };
            match self.swarm.submit_operation(directory, operation, deadline).await {
                Err(error) if skips_unavailable && error.code.is_transient() => Ok(Vec::new()),
                result => result?.decode_body(),
            }
        }))
        .await
    }
}
