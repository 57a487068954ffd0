//! Merges the answers of members and cells into one page, in bounded memory.

use std::collections::BTreeMap;

use cellswarm_api::{QueriedCell, QueryPage};
use cellswarm_protocol::query::SelectedValue;
use cellswarm_types::{CellId, CellName, Version};

/// The limit of the names and values in one page.
pub(super) const MAX_PAGE_BYTES: usize = 1 << 20;
/// The limit of the cells that one page reads one by one, or counts as unavailable.
const MAX_UNANSWERED_CELLS: usize = 8192;

struct Match {
    name: CellName,
    version: Version,
    value: SelectedValue,
}

impl Match {
    fn count_bytes(&self) -> usize {
        self.name.as_str().len() + self.value.count_bytes()
    }
}

/// Covers the cells up to `last_cell`, which only decreases.
pub(super) struct PageBuilder {
    limit: usize,
    pub last_cell: CellId,
    matches: BTreeMap<CellId, Match>,
    match_bytes: usize,
    /// With the number of their reports.
    unanswered_cells: BTreeMap<CellId, (CellName, usize)>,
}

impl PageBuilder {
    pub fn new(limit: usize) -> Self {
        let (matches, unanswered_cells) = Default::default();
        Self { limit, last_cell: CellId(u64::MAX), matches, match_bytes: 0, unanswered_cells }
    }

    /// Leaves the cells after `last_cell` to the next page.
    pub fn truncate_after(&mut self, last_cell: Option<CellId>) {
        let Some(last_cell) = last_cell.filter(|&cell| cell < self.last_cell) else { return };
        self.last_cell = last_cell;
        let next_cell = CellId(last_cell.0 + 1);
        let removed = self.matches.split_off(&next_cell);
        self.match_bytes -= removed.values().map(Match::count_bytes).sum::<usize>();
        self.unanswered_cells.split_off(&next_cell);
    }

    /// During a handover, two hosts can confirm a cell. Either answer is valid.
    pub fn add_match(&mut self, name: CellName, version: Version, value: SelectedValue) {
        let (cell, new_match) = (name.id(), Match { name, version, value });
        self.unanswered_cells.remove(&cell);
        if cell > self.last_cell || self.matches.contains_key(&cell) {
            return;
        }
        self.match_bytes += new_match.count_bytes();
        self.matches.insert(cell, new_match);
        while self.matches.len() > self.limit || self.match_bytes > MAX_PAGE_BYTES {
            self.truncate_after(self.matches.keys().nth_back(1).copied());
        }
    }

    pub fn add_unanswered_cell(&mut self, name: CellName) {
        let cell = name.id();
        if cell <= self.last_cell && !self.matches.contains_key(&cell) {
            self.unanswered_cells.entry(cell).or_insert((name, 0)).1 += 1;
        }
        if self.unanswered_cells.len() > MAX_UNANSWERED_CELLS {
            self.truncate_after(self.unanswered_cells.keys().nth_back(1).copied());
        }
    }

    /// Records that `cell` does not match, or that a host has accounted for it.
    pub fn remove_unanswered_cell(&mut self, cell: CellId) {
        self.unanswered_cells.remove(&cell);
    }

    /// Returns first the cells that most members have reported, which probably have a majority.
    pub fn list_unanswered_cells(&self) -> Vec<CellName> {
        let mut cells = Vec::from_iter(self.unanswered_cells.values());
        cells.sort_by_key(|(_, report_count)| std::cmp::Reverse(*report_count));
        cells.into_iter().map(|(name, _)| name.clone()).collect()
    }

    /// `is_covered` is false if a cell may exist that no member has reported.
    pub fn finish_page(self, is_covered: bool) -> QueryPage {
        let cells = self.matches.into_values().map(|Match { name, version, value }| QueriedCell {
            cell: name.to_string(),
            is_omitted: value == SelectedValue::Omitted,
            value: match value {
                SelectedValue::Json(text) => serde_json::from_str(&text).unwrap_or_default(),
                SelectedValue::Omitted => serde_json::Value::Null,
            },
            version,
        });
        QueryPage {
            cells: cells.collect(),
            unavailable_count: self.unanswered_cells.len() as u64,
            is_complete: is_covered && self.unanswered_cells.is_empty(),
            next: (self.last_cell.0 < u64::MAX).then(|| self.last_cell.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_cover_each_cell_once_within_their_limits() {
        let names = (0..900).map(|index| format!("bed/{index}").parse::<CellName>().unwrap());
        let names = Vec::from_iter(names);
        for (limit, value_bytes) in [(7, 1), (1000, 4000)] {
            let (mut first_cell, mut match_count, mut unavailable_count) = (CellId(0), 0, 0);
            loop {
                let mut builder = PageBuilder::new(limit);
                for (index, name) in names.iter().enumerate() {
                    let value = SelectedValue::Json(format!("\"{}\"", "x".repeat(value_bytes)));
                    match index % 3 {
                        _ if name.id() < first_cell => {}
                        0 => builder.add_unanswered_cell(name.clone()),
                        _ => builder.add_match(name.clone(), 1, value),
                    }
                }
                let (last_cell, page) = (builder.last_cell, builder.finish_page(true));
                assert!(page.cells.len() <= limit.min(MAX_PAGE_BYTES / value_bytes));
                assert_eq!(page.is_complete, page.unavailable_count == 0);
                match_count += page.cells.len();
                unavailable_count += page.unavailable_count;
                if page.next.is_none() {
                    break;
                }
                first_cell = CellId(last_cell.0 + 1);
            }
            assert_eq!((match_count, unavailable_count), (600, 300));
        }
    }
}
