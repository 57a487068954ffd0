//! The entries of the catalog that record the progress of a restore.

use cellswarm_api::{Finding, RestoreState, Severity};
use cellswarm_types::{CellError, ErrorCode, SwarmTime};
use serde::{Deserialize, Serialize};

use super::{IMPORT_KEY, PENDING_CHECK_KEY, RESTORE_KEY};
use crate::{Catalog, CatalogEntries};

/// A repeated `restore` reports a finished one for this long. Later it counts as a new restore.
const OUTCOME_RETENTION_MS: u64 = 60 * 60 * 1000;

/// Exists from the end of the imports until the client has reported their outcome.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct ImportRecord {
    pub state: RestoreState,
    /// True once no cell is suspended.
    pub is_resumed: bool,
    /// When `is_resumed` became true.
    #[serde(default)]
    pub end_time: SwarmTime,
}

impl ImportRecord {
    pub(super) fn is_expired(&self, now: SwarmTime) -> bool {
        self.is_resumed && now.saturating_sub(self.end_time) > OUTCOME_RETENTION_MS
    }
}

pub(super) fn create_no_restore_error() -> CellError {
    ErrorCode::Conflict.with_message("no restore is in progress; use `cellswarm restore`")
}

impl CatalogEntries {
    /// A resumed restore would replace a changed type under a new deployment number, and the cells
    /// that it had already imported would run the migration hook again.
    pub fn require_changeable_types(&self) -> Result<(), CellError> {
        if self.contains(RESTORE_KEY) {
            return Err(ErrorCode::Conflict.with_message(
                "types cannot change while a restore is in progress; if it was interrupted, run \
                 `cellswarm restore` again",
            ));
        }
        Ok(())
    }

    /// Returns the state of the restore whose imports have not ended.
    pub(crate) fn require_open_imports(&self) -> Result<RestoreState, CellError> {
        let is_open = !self.contains(IMPORT_KEY) && !self.contains(PENDING_CHECK_KEY);
        self.get(RESTORE_KEY).filter(|_| is_open).ok_or_else(create_no_restore_error)
    }

    pub(super) fn find_imported_state(&self, checksum: &str) -> Option<RestoreState> {
        let ImportRecord { state, .. } = self.get(IMPORT_KEY)?;
        (state.checksum == checksum).then_some(state)
    }

    pub(super) fn get_suspended_import(&self) -> Option<ImportRecord> {
        self.get(IMPORT_KEY).filter(|record: &ImportRecord| !record.is_resumed)
    }

    pub(super) fn end_restore(&mut self, is_resumed: bool, end_time: SwarmTime) {
        for (key, _) in self.clone().scan_prefix::<serde::de::IgnoredAny>(RESTORE_KEY) {
            self.remove(key);
        }
        if let Some(record) = self.get_suspended_import() {
            self.insert(IMPORT_KEY, &ImportRecord { is_resumed, end_time, ..record });
        }
    }
}

impl Catalog {
    pub fn is_restoring(&self) -> bool {
        self.entries.contains(RESTORE_KEY)
    }

    pub(crate) fn diagnose_restore(&self) -> Option<Finding> {
        self.is_restoring().then(|| Finding {
            severity: Severity::Error,
            code: "unfinished_restore".into(),
            message: "A restore is in progress, so every call is refused".into(),
            remedy: "If it was interrupted, run `cellswarm restore` again with the same file."
                .into(),
        })
    }

    pub fn check_no_restore(&self) -> Result<(), CellError> {
        if self.is_restoring() {
            return Err(ErrorCode::Unavailable.with_message(
                "a restore is in progress; if it was interrupted, run `cellswarm restore` again",
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_outcome_of_a_finished_restore_expires() {
        let json = r#"{"state":{"checksum":"00","generation":1},"is_resumed":false}"#;
        let (mut entries, end_time) = (CatalogEntries::default(), 5 * OUTCOME_RETENTION_MS);
        let record: ImportRecord = serde_json::from_str(json).unwrap();
        assert!(!record.is_expired(end_time));
        entries.insert(IMPORT_KEY, &record);
        entries.end_restore(true, end_time);
        let record: ImportRecord = entries.get(IMPORT_KEY).unwrap();
        assert!(!record.is_expired(end_time + OUTCOME_RETENTION_MS));
        assert!(record.is_expired(end_time + OUTCOME_RETENTION_MS + 1));
    }
}
