//! Queues commands for the store, and derives the disk's health from its progress.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::time::Duration;

use cellswarm_storage::{Command, StorageError};
use cellswarm_types::memory::UNSYNCED_LOG_BYTES;
use cellswarm_types::{CellId, LogPosition, LogRecord, Timestamp};
use serde::{Deserialize, Serialize};

use crate::StateFile;

const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A node votes and hosts only while its disk is `Healthy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskHealth {
    Healthy,
    /// A sync or load has made no progress for a second, or the write queue is at capacity.
    Stalled,
    Full,
    Failed,
}

pub(crate) struct DiskQueue {
    pub commands: Vec<Command>,
    appended_position: LogPosition,
    /// The memory of each unsynced record, oldest first.
    unsynced_sizes: VecDeque<usize>,
    unsynced_bytes: usize,
    sync_progress_time: Timestamp,
    pending_load_count: usize,
    load_progress_time: Timestamp,
    failure: Option<DiskHealth>,
    /// The failure of each state file's last write.
    file_failures: [Option<DiskHealth>; StateFile::ALL.len()],
}

fn classify_failure(error: &StorageError) -> DiskHealth {
    let is_full = matches!(error, StorageError::Io { cause, .. }
        if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
    if is_full { DiskHealth::Full } else { DiskHealth::Failed }
}

impl DiskQueue {
    pub fn new(position: LogPosition) -> Self {
        Self {
            commands: Vec::new(),
            appended_position: position,
            unsynced_sizes: VecDeque::new(),
            unsynced_bytes: 0,
            sync_progress_time: Timestamp::default(),
            pending_load_count: 0,
            load_progress_time: Timestamp::default(),
            failure: None,
            file_failures: Default::default(),
        }
    }

    pub fn append_record(&mut self, now: Timestamp, record: LogRecord) -> LogPosition {
        if self.unsynced_sizes.is_empty() {
            self.sync_progress_time = now;
        }
        let command = Command::Append(record);
        let size = size_of::<Command>() + command.get_payload_bytes();
        self.unsynced_sizes.push_back(size);
        self.unsynced_bytes += size;
        self.commands.push(command);
        self.appended_position += 1;
        self.appended_position
    }

    pub fn request_value(&mut self, now: Timestamp, cell: CellId, load_id: u64) {
        if self.pending_load_count == 0 {
            self.load_progress_time = now;
        }
        self.pending_load_count += 1;
        self.commands.push(Command::Load { cell, load_id });
    }

    pub fn handle_sync(&mut self, now: Timestamp, position: LogPosition) {
        let remaining_count = (self.appended_position - position) as usize;
        let synced_count = self.unsynced_sizes.len() - remaining_count;
        self.unsynced_bytes -= self.unsynced_sizes.drain(..synced_count).sum::<usize>();
        self.sync_progress_time = now;
    }

    pub fn handle_load(&mut self, now: Timestamp) {
        self.pending_load_count -= 1;
        self.load_progress_time = now;
    }

    pub fn handle_load_progress(&mut self, now: Timestamp) {
        self.load_progress_time = now;
    }

    pub fn handle_failure(&mut self, error: &StorageError) {
        self.failure = Some(classify_failure(error));
    }

    /// Records the outcome of a write of `file`. Returns true if its previous write had failed.
    pub fn handle_file_write(&mut self, file: StateFile, error: Option<&StorageError>) -> bool {
        let failure = error.map(classify_failure);
        std::mem::replace(&mut self.file_failures[file as usize], failure).is_some()
    }

    pub fn handle_resumption(&mut self) {
        self.failure = None;
    }

    pub fn get_appended_position(&self) -> LogPosition {
        self.appended_position
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn get_health(&self, now: Timestamp) -> DiskHealth {
        let is_stalled = self.unsynced_bytes > UNSYNCED_LOG_BYTES
            || (self.unsynced_bytes > 0 && now - self.sync_progress_time > STALL_TIMEOUT)
            || (self.pending_load_count > 0 && now - self.load_progress_time > STALL_TIMEOUT);
        let failure = self.file_failures.into_iter().fold(self.failure, Option::or);
        failure.unwrap_or(if is_stalled { DiskHealth::Stalled } else { DiskHealth::Healthy })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cellswarm_types::Config;

    use super::*;

    fn create_record() -> LogRecord {
        LogRecord::Tombstone { cell: CellId(1), config: Config::default() }
    }

    #[test]
    fn reports_a_stall_only_while_work_makes_no_progress() {
        let mut disk = DiskQueue::new(7);
        let start = Timestamp(60_000_000);
        assert_eq!(disk.append_record(start, create_record()), 8);
        assert_eq!(disk.get_health(start + STALL_TIMEOUT), DiskHealth::Healthy);

        let late = start + 2 * STALL_TIMEOUT;
        disk.append_record(late, create_record());
        assert_eq!(disk.get_health(late), DiskHealth::Stalled);
        disk.handle_sync(late, 9);
        assert_eq!(disk.get_health(late + 2 * STALL_TIMEOUT), DiskHealth::Healthy);

        disk.request_value(late, CellId(1), 1);
        assert_eq!(disk.get_health(late + 2 * STALL_TIMEOUT), DiskHealth::Stalled);
    }

    #[test]
    fn reports_a_full_disk_until_the_store_resumes() {
        let mut disk = DiskQueue::new(0);
        let cause = Arc::new(ErrorKind::StorageFull.into());
        disk.handle_failure(&StorageError::Io { operation: "write", path: "log".into(), cause });
        assert_eq!(disk.get_health(Timestamp(0)), DiskHealth::Full);
        disk.handle_resumption();
        assert_eq!(disk.get_health(Timestamp(0)), DiskHealth::Healthy);
    }
}
