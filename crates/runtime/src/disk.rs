//! Queues commands for the store, and derives the disk's health from its progress.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::time::Duration;

use cellswarm_storage::{Command, StorageError};
use cellswarm_types::memory::UNSYNCED_LOG_BYTES;
use cellswarm_types::{CellId, LogPosition, LogRecord, PageRead, Timestamp};
use serde::{Deserialize, Serialize};

use crate::StateFile;

/// A host commits without its own vote, and one commit may need several syncs. So a disk that is
/// merely slow is left to the health monitor.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A host cannot run a cell without its value, so a stopped load ends its claims sooner,
const LOAD_STALL_TIMEOUT: Duration = Duration::from_millis(2500);
/// but only after this many of the disk's usual syncs, behind which the load may wait.
const SYNCS_PER_LOAD_STALL: u32 = 5;
/// The write of a state file syncs the file and its directory.
const SYNCS_PER_FILE_WRITE: u32 = 2;
/// After this long without a sync of the log, the writes of state files show the disk's speed.
const SYNC_SAMPLE_LIFETIME: Duration = Duration::from_millis(400);

/// A node votes and hosts only while its disk is `Healthy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskHealth {
    Healthy,
    /// A sync or load has stopped making progress, or the write queue is at capacity.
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
    /// Of the last sync.
    sync_duration: Duration,
    /// The shorter of the last two, which a single stall does not raise.
    usual_sync_duration: Duration,
    file_write_start_time: Option<Timestamp>,
    file_write_end_time: Timestamp,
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
            sync_duration: Duration::ZERO,
            usual_sync_duration: Duration::ZERO,
            file_write_start_time: None,
            file_write_end_time: Timestamp::default(),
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
        self.start_load(now, Command::Load { cell, load_id });
    }

    pub fn request_patch_base(&mut self, now: Timestamp, cell: CellId, load_id: u64) {
        self.start_load(now, Command::LoadPatchBase { cell, load_id });
    }

    pub fn request_pages(&mut self, now: Timestamp, read_id: u64, read: PageRead) {
        self.start_load(now, Command::ReadPages { read_id, read });
    }

    fn start_load(&mut self, now: Timestamp, command: Command) {
        if self.pending_load_count == 0 {
            self.load_progress_time = now;
        }
        self.pending_load_count += 1;
        self.commands.push(command);
    }

    pub fn handle_sync(&mut self, now: Timestamp, position: LogPosition) {
        let remaining_count = (self.appended_position - position) as usize;
        let synced_count = self.unsynced_sizes.len() - remaining_count;
        self.unsynced_bytes -= self.unsynced_sizes.drain(..synced_count).sum::<usize>();
        if synced_count > 0 {
            self.record_sync_duration(now - self.sync_progress_time);
        }
        self.sync_progress_time = now;
    }

    /// Times the writes of state files that start while the log is idle.
    pub fn record_file_activity(&mut self, now: Timestamp, is_writing: bool) {
        if let Some(start_time) = self.file_write_start_time.take_if(|_| !is_writing) {
            self.file_write_end_time = now;
            if self.sync_progress_time < start_time {
                self.record_sync_duration((now - start_time) / SYNCS_PER_FILE_WRITE);
            }
        } else if is_writing && now - self.sync_progress_time >= SYNC_SAMPLE_LIFETIME {
            self.file_write_start_time.get_or_insert(now);
        }
    }

    fn record_sync_duration(&mut self, duration: Duration) {
        self.usual_sync_duration =
            duration.min(std::mem::replace(&mut self.sync_duration, duration));
    }

    pub fn get_sync_duration(&self) -> Duration {
        self.sync_duration
    }

    /// Returns the duration of the last sync, or of the operation in progress if that is longer.
    pub fn get_operation_delay(&self, now: Timestamp) -> Duration {
        let file_start_time =
            self.file_write_start_time.filter(|&time| self.sync_progress_time < time);
        let file_delay = (now - file_start_time.unwrap_or(now)) / SYNCS_PER_FILE_WRITE;
        self.sync_duration.max(file_delay).max(self.get_stall_duration(now))
    }

    pub fn get_idle_duration(&self, now: Timestamp) -> Duration {
        if self.unsynced_bytes > 0 || self.file_write_start_time.is_some() {
            return Duration::ZERO;
        }
        now - self.sync_progress_time.max(self.file_write_end_time)
    }

    /// Returns how long a pending sync or load has made no progress.
    fn get_stall_duration(&self, now: Timestamp) -> Duration {
        let sync_time = if self.unsynced_bytes > 0 { self.sync_progress_time } else { now };
        let load_time = if self.pending_load_count > 0 { self.load_progress_time } else { now };
        now - sync_time.min(load_time)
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
        let load_timeout = LOAD_STALL_TIMEOUT.max(self.usual_sync_duration * SYNCS_PER_LOAD_STALL);
        let is_stalled = self.unsynced_bytes > UNSYNCED_LOG_BYTES
            || self.get_stall_duration(now) > STALL_TIMEOUT
            || (self.pending_load_count > 0 && now - self.load_progress_time > load_timeout);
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
    fn load_timeout_follows_repeated_slow_syncs_but_not_a_single_one() {
        let (mut disk, mut now) = (DiskQueue::new(0), Timestamp(0));
        let healths = [(); 3].map(|()| {
            let position = disk.append_record(now, create_record());
            assert_eq!(disk.get_health(now + 2 * LOAD_STALL_TIMEOUT), DiskHealth::Healthy);
            disk.request_value(now, CellId(1), 1);
            now = now + 2 * LOAD_STALL_TIMEOUT;
            let health = disk.get_health(now);
            disk.handle_sync(now, position);
            disk.handle_load(now);
            health
        });
        assert_eq!(healths, [DiskHealth::Stalled, DiskHealth::Stalled, DiskHealth::Healthy]);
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
