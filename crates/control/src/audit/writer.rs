//! Moves this node's entries into the log's cells, through its own disk while a cell does not answer.
//!
//! A write sets keys without a condition, so repeating it has no effect.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::AuditEntry;
use cellswarm_types::audit::{AUDIT_CELL_COUNT, AuditKey};
use cellswarm_types::{Operation, codec};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::get_audit_cell;
use crate::{AuditLog, Deadline};

const FILE_NAME: &str = "audit-entries";
/// Holds about 4,000 entries.
const MAX_QUEUED_BYTES: usize = 512 << 10;
/// Counts for each entry, besides its encoding.
const ENTRY_OVERHEAD_BYTES: usize = 16;
const MAX_BATCH_LENGTH: usize = 64;
/// An entry that is not committed after this long goes to the disk.
const COMMIT_WAIT: Duration = Duration::from_millis(300);
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);

struct QueuedEntry {
    bytes: Bytes,
    is_on_disk: bool,
}

#[derive(Default)]
struct QueueState {
    entries: BTreeMap<AuditKey, QueuedEntry>,
    byte_count: usize,
    /// The entries that the full queue has refused since it was last reported.
    lost_count: u64,
    /// True while the file may have entries, so that it must follow each change.
    uses_file: bool,
}

/// The entries of this node that are not committed yet.
#[derive(Default)]
pub(crate) struct AuditQueue {
    state: Mutex<QueueState>,
    cell_writers: [Notify; AUDIT_CELL_COUNT],
    file_writer: Notify,
    /// Changes when entries are committed, or are written to the file.
    progress: watch::Sender<()>,
}

impl AuditQueue {
    /// Queues `entry`, or counts it as lost if the queue is full.
    pub(super) fn update_entry(&self, key: AuditKey, entry: &AuditEntry) {
        self.insert_entry(key, codec::encode(entry).into(), entry.outcome.is_none());
    }

    /// A refused outcome is not counted, because its action has an entry or was counted.
    fn insert_entry(&self, key: AuditKey, bytes: Bytes, counts_as_lost: bool) {
        let state = &mut *self.state.lock();
        if state.byte_count >= MAX_QUEUED_BYTES && !state.entries.contains_key(&key) {
            state.lost_count += u64::from(counts_as_lost);
        } else {
            state.byte_count += bytes.len() + ENTRY_OVERHEAD_BYTES;
            let previous = state.entries.insert(key, QueuedEntry { bytes, is_on_disk: false });
            state.byte_count -= previous.map_or(0, |it| it.bytes.len() + ENTRY_OVERHEAD_BYTES);
            self.cell_writers[key.get_cell_index()].notify_one();
        }
        if state.uses_file {
            self.file_writer.notify_one();
        }
    }

    fn request_file_write(&self) {
        self.state.lock().uses_file = true;
        self.file_writer.notify_one();
    }

    /// Returns up to `max_count` entries with a key above `after`, and whether more follow.
    pub(super) fn list_entries(
        &self,
        after: Option<AuditKey>,
        max_count: usize,
    ) -> (Vec<(AuditKey, Bytes)>, bool) {
        let state = self.state.lock();
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let mut entries =
            state.entries.range(range).map(|(key, entry)| (*key, entry.bytes.clone()));
        (entries.by_ref().take(max_count).collect(), entries.next().is_some())
    }

    async fn wait_until_durable(&self, key: AuditKey) {
        let is_durable =
            |_: &()| self.state.lock().entries.get(&key).is_none_or(|entry| entry.is_on_disk);
        _ = self.progress.subscribe().wait_for(is_durable).await;
    }

    /// Removes the entries of `batch` that have not changed since. Returns a count to report.
    fn remove_committed(&self, batch: &[(AuditKey, Bytes)]) -> u64 {
        let mut state = self.state.lock();
        for (key, bytes) in batch {
            if state.entries.get(key).is_some_and(|entry| entry.bytes == *bytes) {
                state.entries.remove(key);
                state.byte_count -= bytes.len() + ENTRY_OVERHEAD_BYTES;
            }
        }
        if state.uses_file {
            self.file_writer.notify_one();
        }
        let has_capacity = state.byte_count < MAX_QUEUED_BYTES / 2;
        let lost_count = if has_capacity { std::mem::take(&mut state.lost_count) } else { 0 };
        drop(state);
        self.progress.send_replace(());
        lost_count
    }
}

impl AuditLog {
    /// Loads the entries that this node's last run has not committed.
    pub(crate) async fn start_audit_services(self: &Arc<Self>) {
        let content = self.swarm.node.read_file(FILE_NAME).await.ok().flatten();
        let (entries, lost_count): (Vec<(AuditKey, Bytes)>, u64) =
            content.and_then(|content| codec::decode(&content).ok()).unwrap_or_default();
        let uses_file = !entries.is_empty();
        for (key, bytes) in entries.into_iter().rev() {
            self.queue.insert_entry(key, bytes, true);
        }
        let state = &mut *self.queue.state.lock();
        (state.lost_count, state.uses_file) = (state.lost_count + lost_count, uses_file);
        self.swarm.register_service(self, Self::handle_queued_entry_query);
        tokio::spawn(self.clone().write_audit_file());
        for index in 0..AUDIT_CELL_COUNT {
            tokio::spawn(self.clone().write_audit_cell(index));
        }
    }

    /// Returns the number of this node's entries that are not committed yet, or that were refused.
    pub fn count_queued_audit_entries(&self) -> u64 {
        let state = self.queue.state.lock();
        state.entries.len() as u64 + state.lost_count
    }

    /// Returns once the entry is committed, or on this node's disk.
    pub(super) async fn store_audit_entry(&self, key: AuditKey, entry: &AuditEntry) {
        let queue = &self.queue;
        queue.update_entry(key, entry);
        let commit_wait =
            if self.swarm.node.is_in_minority() { Duration::ZERO } else { COMMIT_WAIT };
        if timeout(commit_wait, queue.wait_until_durable(key)).await.is_err() {
            queue.request_file_write();
            queue.wait_until_durable(key).await;
        }
    }

    async fn write_audit_cell(self: Arc<Self>, index: usize) {
        let queue = &self.queue;
        loop {
            let batch: Vec<_> = {
                let state = queue.state.lock();
                let oldest_first = state.entries.iter().rev();
                let entries = oldest_first.filter(|(key, _)| key.get_cell_index() == index);
                let entries = entries.map(|(key, entry)| (*key, entry.bytes.clone()));
                entries.take(MAX_BATCH_LENGTH).collect()
            };
            if batch.is_empty() {
                queue.cell_writers[index].notified().await;
                continue;
            }
            let build_write = |(key, bytes): &(AuditKey, Bytes)| {
                (Bytes::copy_from_slice(&key.0), Some(bytes.clone()))
            };
            let writes = batch.iter().map(build_write).collect();
            let operation = Operation::Transact { conditions: Vec::new(), writes };
            let (cell, deadline) = (get_audit_cell(index), Deadline::after(WRITE_TIMEOUT));
            if let Err(error) =
                Box::pin(self.swarm.submit_operation(cell, operation, deadline)).await
            {
                tracing::debug!(%error, "cannot write to the audit log");
                if !queue.state.lock().uses_file {
                    queue.request_file_write();
                }
                sleep(RETRY_DELAY).await;
            } else if let lost_count @ 1.. = queue.remove_committed(&batch) {
                self.report_lost_entries(lost_count);
            }
        }
    }

    fn report_lost_entries(&self, lost_count: u64) {
        tracing::warn!(
            lost_count,
            "actions ran without an audit entry, because the queue was full"
        );
        let entry = AuditEntry {
            action: "audit overflow".into(),
            details: format!("{lost_count} earlier actions through this node have no entry"),
            ..self.create_audit_entry()
        };
        let key = AuditKey::new(self.swarm.node.read_clock().swarm_time, 0, rand::random());
        self.queue.update_entry(key, &entry);
    }

    async fn write_audit_file(self: Arc<Self>) {
        let queue = &self.queue;
        loop {
            queue.file_writer.notified().await;
            let (entries, _) = queue.list_entries(None, usize::MAX);
            let content = codec::encode(&(&entries, queue.state.lock().lost_count));
            if let Err(error) = self.swarm.node.write_file(FILE_NAME, content.into()).await {
                tracing::warn!(%error, "cannot write the file {FILE_NAME}");
                sleep(RETRY_DELAY).await;
                queue.file_writer.notify_one();
                continue;
            }
            let mut state = queue.state.lock();
            for (key, _) in &entries {
                state.entries.get_mut(key).into_iter().for_each(|entry| entry.is_on_disk = true);
            }
            state.uses_file = !entries.is_empty();
            drop(state);
            queue.progress.send_replace(());
        }
    }
}
