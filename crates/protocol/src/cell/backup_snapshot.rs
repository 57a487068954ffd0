//! A cell's part of a backup: a Lai-Yang snapshot, stored as an undo log. See journal/backup.md.
//!
//! # Invariant
//!
//! Whatever one cell tells another about a send carries its backup number, and the receiver takes
//! its own snapshot before it acts on a higher one. So in the snapshots of one backup, each
//! committed send is in its source's outbox or has an outcome, and no other send has one.

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::{BackupNumber, CellError, ErrorCode, Section, Value};
use serde::{Deserialize, Serialize};

use super::calendar::is_calendar_bound_key;
use super::{CellEditor, MetadataKey, Transaction, decode_entry, get_metadata};

/// The snapshot of an interrupted backup is dropped this long after the backup's start.
const SNAPSHOT_LIFETIME_MS: u64 = 24 * 3600 * 1000;
/// A value must fit into one message, so a larger one drops its snapshot and fails the backup.
const MAX_VALUE_BYTES_WITH_SNAPSHOT: usize = 6 << 20;
/// A backup number further in the future would make every backup fail until then.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 10_000;
const STATE_KEY: [u8; 1] = [MetadataKey::SnapshotState as u8];
const UNDO_PREFIX: [u8; 1] = [MetadataKey::UndoEntry as u8];

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SnapshotState {
    #[default]
    Absent,
    /// The cell was empty, so it needs no undo log.
    Empty,
    /// The undo log has the earlier entry of each key that differs from the snapshot.
    Logging,
}

/// True for the entries that describe a snapshot and are no part of one.
pub(super) fn is_snapshot_key(section: Section, key: &[u8]) -> bool {
    use MetadataKey::{Backup, SnapshotState, UndoEntry};
    section == Section::Metadata
        && [Backup, SnapshotState, UndoEntry].iter().any(|&prefix| key.starts_with(&[prefix as u8]))
}

fn create_undo_key(section: Section, key: &[u8]) -> Vec<u8> {
    [&UNDO_PREFIX[..], &[section as u8], key].concat()
}

fn encode_undo_entry(entry: Option<&[u8]>) -> Bytes {
    encode(&entry.map(Bytes::copy_from_slice)).into()
}

/// Returns the latest backup for which the cell has taken its snapshot.
pub(crate) fn get_backup_number(value: &Value) -> BackupNumber {
    get_metadata(value, MetadataKey::Backup)
}

impl Transaction<'_> {
    /// True if the cell has never stored anything but a snapshot and a calendar bound.
    pub(super) fn is_cell_empty(&self) -> bool {
        self.cell.value[Section::State].is_empty()
            && Section::ALL.into_iter().all(|section| {
                self.cell.value[section].iter().all(|(key, _)| {
                    is_snapshot_key(section, key) || is_calendar_bound_key(section, key)
                })
            })
    }

    /// Makes the current value the snapshot of `backup`, unless the cell has reached that backup.
    pub fn take_snapshot(&mut self, backup: BackupNumber) {
        if backup <= self.cell.get_backup_number() {
            return;
        }
        self.store_sender_entries();
        self.cell.drop_snapshot();
        self.cell.set_metadata(MetadataKey::Backup, backup);
        let state =
            if self.is_cell_empty() { SnapshotState::Empty } else { SnapshotState::Logging };
        self.cell.set_metadata(MetadataKey::SnapshotState, state);
        self.cell.snapshot_state = state;
        self.log_stopped_delays();
    }

    /// Puts each delay into the undo log as it stands now, so that it does not elapse until the export.
    fn log_stopped_delays(&mut self) {
        let mut stopped = Value::default();
        stopped[Section::Timers].clone_from(&self.cell.value[Section::Timers]);
        self.cell.timers().detach_value(&mut stopped);
        for (name, entry) in stopped[Section::Timers].iter() {
            if self.cell.value[Section::Timers].get(name) != Some(entry) {
                let undo_key = create_undo_key(Section::Timers, name);
                let undo_entry = Some(encode_undo_entry(Some(entry)));
                self.cell.changes.set(self.cell.value, Section::Metadata, &undo_key, undo_entry);
            }
        }
    }

    /// Leaves a new cell out of the backup in progress, which therefore ends while cells are created.
    pub(super) fn exclude_new_cell_from_backup(&mut self) {
        let backup = self.cell.node.latest_backup;
        let metadata = &self.cell.value[Section::Metadata];
        if metadata.len() <= 1
            && metadata.iter().all(|(key, _)| is_calendar_bound_key(Section::Metadata, key))
            && !self.cell.has_backup_expired(backup)
            && self.is_cell_empty()
        {
            self.take_snapshot(backup);
        }
    }

    pub(super) fn export_snapshot(&mut self, backup: BackupNumber) -> Result<Bytes, CellError> {
        if backup.saturating_sub(self.cell.clock.swarm_time) > MAX_CLOCK_DIFFERENCE_MS {
            return Err(ErrorCode::InvalidRequest
                .with_message(format!("backup {backup} has not started; use `cellswarm backup`")));
        }
        self.take_snapshot(backup);
        if self.cell.get_backup_number() != backup
            || self.cell.snapshot_state == SnapshotState::Absent
        {
            return Err(ErrorCode::Conflict.with_message(format!(
                "cell {} has no snapshot for backup {backup}: another backup has started, this one \
                 has lasted 24 hours, or the cell and its snapshot exceed \
                 {MAX_VALUE_BYTES_WITH_SNAPSHOT} bytes; run the backup again",
                self.cell.name
            )));
        }
        let mut value = Value::default();
        if self.cell.snapshot_state == SnapshotState::Logging {
            value.clone_from(self.cell.value);
            for (key, entry) in self.cell.value[Section::Metadata].iter() {
                if is_snapshot_key(Section::Metadata, key) {
                    value[Section::Metadata].set(key, None);
                }
                if let Some([section, key @ ..]) = key.strip_prefix(&UNDO_PREFIX) {
                    value[Section::ALL[usize::from(*section)]].set(key, decode_entry(entry));
                }
            }
        }
        self.cell.timers().detach_value(&mut value);
        Ok(value.encode())
    }

    pub(super) fn release_snapshot(&mut self, backup: BackupNumber) {
        if self.cell.get_backup_number() == backup {
            self.cell.drop_snapshot();
        }
    }
}

impl CellEditor<'_> {
    pub fn get_backup_number(&self) -> BackupNumber {
        get_backup_number(self.value)
    }

    /// Updates the undo log before `key` gets `new_entry`.
    pub(super) fn log_change(&mut self, section: Section, key: &[u8], new_entry: Option<&[u8]>) {
        let value_bytes: usize =
            Section::ALL.into_iter().map(|section| self.value[section].byte_count()).sum();
        if value_bytes > MAX_VALUE_BYTES_WITH_SNAPSHOT
            || self.has_backup_expired(self.get_backup_number())
        {
            return self.drop_snapshot();
        }
        let undo_key = create_undo_key(section, key);
        let undo_entry = match self.value[Section::Metadata].get(&undo_key) {
            // Without this, keys that are added and removed again would grow the log without limit.
            Some(logged) if decode_entry::<Option<&[u8]>>(logged) == new_entry => None,
            None if self.value[section].get(key) != new_entry => {
                Some(encode_undo_entry(self.value[section].get(key)))
            }
            _ => return,
        };
        self.changes.set(self.value, Section::Metadata, &undo_key, undo_entry);
    }

    fn has_backup_expired(&self, backup: BackupNumber) -> bool {
        self.clock.swarm_time.saturating_sub(backup) >= SNAPSHOT_LIFETIME_MS
    }

    pub(super) fn drop_snapshot(&mut self) {
        if std::mem::take(&mut self.snapshot_state) != SnapshotState::Absent {
            self.set(Section::Metadata, &STATE_KEY, None);
            for (key, _) in self.value[Section::Metadata].clone().scan_prefix(&UNDO_PREFIX) {
                self.set(Section::Metadata, key, None);
            }
        }
    }
}
