//! Keeps the series of [`cellswarm_types::history`] in a cell's value.

use bytes::Bytes;
use cellswarm_types::history::{self, HistoryRange, HistorySamples, HistoryStore, SeriesChange};
use cellswarm_types::{CellError, ErrorCode, Section, Table};

use super::CellEditor;

impl HistoryStore for CellEditor<'_> {
    fn get_table(&self) -> &Table {
        &self.value[Section::Metadata]
    }

    fn set_entry(&mut self, key: &[u8], entry: Option<Bytes>) {
        self.set(Section::Metadata, key, entry);
    }
}

impl CellEditor<'_> {
    pub(super) fn read_history(&self, range: &HistoryRange) -> Result<HistorySamples, CellError> {
        let names = history::list_series(self.get_table());
        if !names.contains(&range.series) {
            return Err(ErrorCode::NotFound.with_message(format!(
                "cell {} has no series {}; its series are: {}",
                self.name,
                range.series,
                if names.is_empty() { "none".to_owned() } else { names.join(", ") }
            )));
        }
        Ok(history::read_samples(self.get_table(), range, self.clock.calendar.unix_ms))
    }

    /// The time is not shown to a handler, so it needs no calendar bound.
    pub(super) fn apply_series_changes(&mut self, changes: &[SeriesChange]) {
        if !changes.is_empty() {
            let time = self.clock.calendar.clone();
            history::apply_series_changes(self, changes, &time);
        }
    }
}
