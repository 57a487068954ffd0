//! The commit thread: appends queued records, syncs them by the policy and reports failures.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::thread::Thread;
use std::time::{Duration, Instant};

use cellswarm_types::{LogPosition, Timestamp};

use super::load::Load;
use super::{Command, Context, RETRY_INTERVAL, StorageEvent};
use crate::log_writer::LogWriter;
use crate::reader::read_pages;
use crate::sync_policy::IMMEDIATE_COMMIT_BYTES;
use crate::{StorageError, SyncPolicy, WearBudget, lock_mutex};

/// The log's backlog is checked between commits, and each record is copied into the commit and the
/// memtable. So a longer queue is written in several commits.
const MAX_COMMIT_BYTES: u64 = 512 << 10;
/// The usual interval between the batches of a node that pauses. A commit that is due within it starts at
/// once, because no further record would join it. The budget is charged the same. See journal/final-rate-runs.md.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MIN_YIELD_DURATION: Duration = Duration::from_micros(500);
const MAX_YIELD_DURATION: Duration = Duration::from_millis(100);
/// The capacity that a batch keeps after a burst.
const RETAINED_COMMAND_COUNT: usize = 2048;

pub(super) struct CommitLoop {
    context: Arc<Context>,
    writer: LogWriter,
    policy: SyncPolicy,
    load_sender: SyncSender<Load>,
    maintenance_thread: Thread,
    start_time: Instant,
    batch: Vec<Command>,
    /// The commands that have left the queue and are not executed yet.
    taken_commands: VecDeque<Command>,
    has_unsynced_event: bool,
    last_commit_duration: Duration,
}

impl CommitLoop {
    pub fn new(
        context: Arc<Context>,
        writer: LogWriter,
        wear_budget: WearBudget,
        load_sender: SyncSender<Load>,
        maintenance_thread: Thread,
    ) -> Self {
        let (policy, start_time, batch) =
            (SyncPolicy::new(wear_budget), Instant::now(), Vec::new());
        Self {
            context,
            writer,
            policy,
            load_sender,
            maintenance_thread,
            start_time,
            batch,
            taken_commands: VecDeque::new(),
            has_unsynced_event: false,
            last_commit_duration: Duration::ZERO,
        }
    }

    pub fn run(mut self) {
        while !self.context.queue.is_closed() {
            if let Some(failure) = self.context.shared.get_failure() {
                self.handle_failure(failure);
            } else if self.writer.is_backlogged() && self.writer.get_unsynced_bytes() == 0 {
                self.context.queue.wait_while_open(BACKLOG_POLL_INTERVAL);
            } else {
                self.execute_commands(MAX_COMMIT_BYTES);
                self.commit_or_wait();
            }
        }
        self.execute_commands(u64::MAX);
        if self.writer.get_unsynced_bytes() > 0 {
            self.commit_records();
        }
    }

    /// Executes the queued commands until `max_unsynced_bytes` await a commit.
    fn execute_commands(&mut self, max_unsynced_bytes: u64) {
        if self.taken_commands.is_empty() || max_unsynced_bytes == u64::MAX {
            self.has_unsynced_event |= self.context.queue.take_commands(&mut self.batch);
            self.taken_commands.extend(self.batch.drain(..));
        }
        while self.writer.get_unsynced_bytes() < max_unsynced_bytes
            && let Some(command) = self.taken_commands.pop_front()
        {
            match command {
                Command::Append(record) => drop(self.writer.append_record(&record)),
                Command::Load { cell, load_id } => {
                    self.start_load(Load { cell, load_id, chain: self.writer.find_chain(cell) })
                }
                Command::LoadPatchBase { cell, load_id } => {
                    let chain =
                        self.writer.find_chain(cell).into_patch_base(&self.context.shared.options);
                    self.start_load(Load { cell, load_id, chain })
                }
                // The page thread's queue was full.
                Command::ReadPages { read_id, read } => {
                    let bytes = read_pages(&self.context.shared, read);
                    self.context.emit_event(StorageEvent::PagesRead { read_id, bytes });
                }
                Command::RequestFold { cell } => {
                    self.context.shared.request_fold(cell);
                    self.maintenance_thread.unpark();
                }
            }
        }
        self.batch.shrink_to(RETAINED_COMMAND_COUNT);
        self.taken_commands.shrink_to(RETAINED_COMMAND_COUNT);
    }

    fn start_load(&self, load: Load) {
        *lock_mutex(&self.context.pending_load_count) += 1;
        self.load_sender.send(load).expect("the load thread outlives its sender");
    }

    fn commit_or_wait(&mut self) {
        let unsynced_bytes = self.writer.get_unsynced_bytes();
        if unsynced_bytes == 0 {
            return self.context.queue.wait_for_commands(1, None, Duration::MAX);
        }
        let now = Timestamp::default() + self.start_time.elapsed();
        let delay = if self.has_unsynced_event {
            self.policy.get_event_sync_delay(now, unsynced_bytes)
        } else {
            self.policy.get_sync_delay(now, unsynced_bytes)
        };
        if delay <= BATCH_INTERVAL {
            self.has_unsynced_event = false;
            self.policy.handle_sync(now, unsynced_bytes);
            self.yield_to_loads();
            self.commit_records();
        } else {
            let free_bytes = (IMMEDIATE_COMMIT_BYTES - unsynced_bytes) as usize;
            let batch_wake_time = Instant::now() + (delay - BATCH_INTERVAL);
            self.context.queue.wait_for_commands(free_bytes, Some(batch_wake_time), delay);
        }
    }

    /// A card serves one request at a time, so back-to-back syncs would let through one read each.
    fn yield_to_loads(&self) {
        let timeout = MAX_YIELD_DURATION.min(self.last_commit_duration / 2);
        if timeout >= MIN_YIELD_DURATION {
            let count = lock_mutex(&self.context.pending_load_count);
            drop(
                self.context.loads_finished.wait_timeout_while(count, timeout, |count| *count > 0),
            );
        }
    }

    /// The store keeps an error as its failure, which the next iteration of `run` reports.
    fn commit_records(&mut self) {
        let start_time = Instant::now();
        if let Ok(position) = self.writer.sync_log() {
            self.last_commit_duration = start_time.elapsed();
            self.report_commit(position, self.last_commit_duration);
        }
    }

    fn report_commit(&self, position: LogPosition, duration: Duration) {
        self.context.emit_event(StorageEvent::Synced { position, duration });
        self.report_log_fill();
        let mut statistics = self.context.shared.directory.lock_statistics();
        statistics.total_commit_duration += duration;
        statistics.max_commit_duration = statistics.max_commit_duration.max(duration);
    }

    fn report_log_fill(&self) {
        let is_checkpoint_due = self.context.shared.lock_state().closed_memtable.is_some();
        let fill_ppm = if is_checkpoint_due { self.writer.get_fill_ppm() } else { 0 };
        self.context.log_fill_ppm.store(fill_ppm as usize, Ordering::Relaxed);
        if is_checkpoint_due {
            self.maintenance_thread.unpark();
        }
    }

    /// Returns when the store has resumed or the queue is closed.
    fn handle_failure(&mut self, failure: StorageError) {
        tracing::error!(%failure, "storage failed");
        let mut is_corrupt = failure.is_corruption();
        self.context.emit_event(StorageEvent::Failed(failure));
        while self.context.queue.wait_while_open(RETRY_INTERVAL) {
            let start_time = Instant::now();
            match self.writer.resume() {
                Ok(position) => {
                    tracing::info!(position, "storage resumed");
                    self.context.emit_event(StorageEvent::Resumed);
                    return self.report_commit(position, start_time.elapsed());
                }
                Err(error) if error.is_corruption() && !is_corrupt => {
                    is_corrupt = true;
                    self.context.emit_event(StorageEvent::Failed(error));
                }
                Err(error) => tracing::debug!(%error, "storage cannot resume"),
            }
        }
    }
}

impl Drop for CommitLoop {
    fn drop(&mut self) {
        self.context.is_log_closed.store(true, Ordering::Release);
        self.maintenance_thread.unpark();
    }
}
