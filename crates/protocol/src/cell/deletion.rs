//! Deletes a cell's contents, unless that would drop an obligation such as a pump's `stop`.

use cellswarm_types::{CellError, ErrorCode, Section, Value};

use super::error_log::get_last_error_time;
use super::outbox::OutboxEntry;
use super::timers::list_timers;
use super::{MetadataKey, Transaction, decode_entry};

const MAX_NAMED_OBLIGATIONS: usize = 8;
const MARKER_KEY: [u8; 1] = [MetadataKey::StateDeployment as u8];
const ABSENCE_KEY: [u8; 1] = [MetadataKey::Absence as u8];

/// True if the cell was deleted, has delivered its sends, and has run no writing handler since.
pub(crate) fn is_deleted(value: &Value) -> bool {
    has_deletion_marker(value) && !value.has_pending_work() && get_last_error_time(value).is_none()
}

/// True if the cell was deleted, and has run no writing handler since.
pub(super) fn has_deletion_marker(value: &Value) -> bool {
    value[Section::State].is_empty()
        && value[Section::Metadata].get(&MARKER_KEY).map(decode_entry) == Some(0u32)
}

impl Transaction<'_> {
    pub(super) fn delete_cell(&mut self, is_forced: bool) -> Result<(), CellError> {
        if !is_forced {
            self.require_no_obligations("deleted", "which drops the timers")?;
        }
        self.cell.clear_section(Section::State);
        self.cell.set_metadata(MetadataKey::StateVersion, 0u32);
        self.cell.timers().clear_timers();
        self.cell.events().clear_events();
        self.expire_pending_replies();
        self.cell.clear_errors();
        cellswarm_types::history::delete_all_series(&mut self.cell);
        self.cell.put_encoded(Section::Metadata, &MARKER_KEY, &0u32);
        Ok(())
    }

    /// Makes a cell in which no handler has succeeded count as deleted, unless it records an error.
    pub(super) fn mark_unused_cell_deleted(&mut self) {
        if self.cell.value[Section::Metadata].get(&MARKER_KEY).is_none() {
            self.cell.put_encoded(Section::Metadata, &MARKER_KEY, &0u32);
        }
    }

    /// True if the value only stores the outcomes of requests that found no cell.
    pub(super) fn is_cell_absent(&self) -> bool {
        self.cell.value[Section::Metadata].get(&ABSENCE_KEY).is_some()
    }

    /// An absent cell also counts as deleted, so it is not listed, and becomes dormant.
    pub(super) fn mark_cell_absent(&mut self) {
        self.mark_unused_cell_deleted();
        self.cell.set_metadata(MetadataKey::Absence, 1u64);
    }

    /// Turns an absent cell into a new one that keeps the stored outcomes.
    pub(super) fn clear_absence(&mut self) {
        for key in [ABSENCE_KEY, MARKER_KEY] {
            self.cell.set(Section::Metadata, &key, None);
        }
    }

    /// The error says that the cell was not `action`, and ends with `effect_of_force`.
    pub(super) fn require_no_obligations(
        &self,
        action: &str,
        effect_of_force: &str,
    ) -> Result<(), CellError> {
        let timers = list_timers(self.cell.value).filter(|(_, timer)| timer.is_one_shot());
        let sends = self.cell.value[Section::Outbox].iter().map(|(_, entry)| {
            format!("send to {}", decode_entry::<OutboxEntry>(entry).destination)
        });
        let mut names: Vec<_> =
            timers.map(|(name, _)| format!("timer \"{name}\"")).chain(sends).collect();
        let count = names.len();
        if count == 0 {
            return Ok(());
        }
        names.dedup();
        names.truncate(MAX_NAMED_OBLIGATIONS);
        Err(ErrorCode::Conflict.with_message(format!(
            "cell {} was not {action}, because {count} of its one-shot timers and sends are pending: {}; \
             wait for them, or use --force (?force=true), {effect_of_force}",
            self.cell.name,
            names.join(", ")
        )))
    }
}
