//! Moves this node's entries into the log's cells, through its own disk while a cell does not answer.
//!
//! A write sets keys without a condition, so repeating it has no effect. Peers hold copies of the
//! entries that wait, and write each only if its key is absent, because a copy lacks the outcome.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::AuditEntry;
use cellswarm_types::audit::{AUDIT_CELL_COUNT, AuditKey};
use cellswarm_types::{CellError, ErrorCode, Operation, ReplicaId, codec};
use futures_util::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::get_audit_cell;
use crate::{AuditLog, Deadline, PeerService, ServiceId};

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
/// This many peers are asked to hold a copy, and an action waits this long for the first of them.
const COPY_COUNT: usize = 2;
const COPY_WAIT: Duration = Duration::from_millis(300);

struct QueuedEntry {
    bytes: Bytes,
    is_on_disk: bool,
    /// True for an entry of another node.
    is_copy: bool,
}

/// An entry in the file, and whether it is a copy.
type StoredEntry = (AuditKey, Bytes, bool);

/// Asks a peer to hold an entry on its disk until that is committed.
#[derive(Serialize, Deserialize)]
struct EntryCopy(AuditKey, Bytes);

impl PeerService for EntryCopy {
    const ID: ServiceId = ServiceId::StoreAuditCopy;
    type Reply = ();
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

impl QueueState {
    fn insert_entry(&mut self, key: AuditKey, bytes: Bytes, is_copy: bool) {
        self.byte_count += bytes.len() + ENTRY_OVERHEAD_BYTES;
        let previous = self.entries.insert(key, QueuedEntry { bytes, is_on_disk: false, is_copy });
        self.byte_count -= previous.map_or(0, |it| it.bytes.len() + ENTRY_OVERHEAD_BYTES);
    }
}

/// The entries that this node holds until they are committed.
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
        // A refused outcome is not counted, because its action has an entry or was counted.
        if !self.try_insert_entry(key, codec::encode(entry).into(), false) {
            self.state.lock().lost_count += u64::from(entry.outcome.is_none());
        }
    }

    /// Returns false if the queue is full. Copies leave half of it to the node's own entries.
    fn try_insert_entry(&self, key: AuditKey, bytes: Bytes, is_copy: bool) -> bool {
        let state = &mut *self.state.lock();
        let max_bytes = if is_copy { MAX_QUEUED_BYTES / 2 } else { MAX_QUEUED_BYTES };
        let has_capacity = state.byte_count < max_bytes || state.entries.contains_key(&key);
        if has_capacity {
            state.insert_entry(key, bytes, is_copy);
            self.cell_writers[key.get_cell_index()].notify_one();
        }
        if state.uses_file {
            self.file_writer.notify_one();
        }
        has_capacity
    }

    /// Returns the oldest entries for the cell `index`, and whether they are a single copy.
    fn select_batch(&self, index: usize) -> (Vec<(AuditKey, Bytes)>, bool) {
        let state = self.state.lock();
        let list_entries = |is_copy, max_count| {
            let oldest_first = state.entries.iter().rev();
            let entries = oldest_first
                .filter(|(key, entry)| key.get_cell_index() == index && entry.is_copy == is_copy);
            Vec::from_iter(entries.map(|(key, entry)| (*key, entry.bytes.clone())).take(max_count))
        };
        match list_entries(false, MAX_BATCH_LENGTH) {
            batch if batch.is_empty() => (list_entries(true, 1), true),
            batch => (batch, false),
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

    fn list_stored_entries(&self) -> Vec<StoredEntry> {
        let state = self.state.lock();
        state
            .entries
            .iter()
            .map(|(key, entry)| (*key, entry.bytes.clone(), entry.is_copy))
            .collect()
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
        let (entries, lost_count): (Vec<StoredEntry>, u64) =
            content.and_then(|content| codec::decode(&content).ok()).unwrap_or_default();
        let state = &mut *self.queue.state.lock();
        (state.lost_count, state.uses_file) = (state.lost_count + lost_count, !entries.is_empty());
        for (key, bytes, is_copy) in entries {
            state.insert_entry(key, bytes, is_copy);
        }
        self.swarm.register_service(self, Self::handle_entry_copy);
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

    /// Returns once the entry is committed, or on the disks of this node and of a reachable peer.
    pub(super) async fn store_audit_entry(&self, key: AuditKey, entry: &AuditEntry) {
        let queue = &self.queue;
        queue.update_entry(key, entry);
        let commit_wait =
            if self.swarm.node.is_in_minority() { Duration::ZERO } else { COMMIT_WAIT };
        if timeout(commit_wait, queue.wait_until_durable(key)).await.is_err() {
            queue.request_file_write();
            let copy = EntryCopy(key, codec::encode(entry).into());
            tokio::join!(queue.wait_until_durable(key), self.send_entry_copy(&copy));
        }
    }

    /// Prefers the peers of this node's zone, which an outage is least likely to separate from it.
    async fn send_entry_copy(&self, copy: &EntryCopy) {
        let (members, replica) = (self.swarm.get_members(), self.swarm.node.get_replica_id());
        let Some(local) = members.iter().find(|member| member.profile.replica == replica) else {
            return;
        };
        let mut peers = Vec::from_iter(members.iter().filter(|it| it.is_alive() && *it != local));
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| {
            (peer.profile.zone != local.profile.zone, peer.profile.power == local.profile.power)
        });
        let peers = peers.iter().take(COPY_COUNT).map(|peer| peer.profile.replica).collect();
        let deadline = Deadline::after(COPY_WAIT);
        let mut replies = self.swarm.survey_members(peers, copy, Duration::ZERO, || deadline);
        while let Some((_, Err(_))) = replies.next().await {}
    }

    async fn handle_entry_copy(
        self: Arc<Self>,
        _caller: ReplicaId,
        EntryCopy(key, bytes): EntryCopy,
    ) -> Result<(), CellError> {
        let queue = &self.queue;
        if queue.try_insert_entry(key, bytes, true) {
            queue.request_file_write();
            if timeout(COPY_WAIT, queue.wait_until_durable(key)).await.is_ok() {
                return Ok(());
            }
        }
        Err(ErrorCode::Overloaded.with_message("the audit queue is full, or its disk is slow"))
    }

    async fn write_audit_cell(self: Arc<Self>, index: usize) {
        let queue = &self.queue;
        loop {
            let (batch, is_copy) = queue.select_batch(index);
            if batch.is_empty() {
                queue.cell_writers[index].notified().await;
                continue;
            }
            let build_write = |(key, bytes): &(AuditKey, Bytes)| {
                (Bytes::copy_from_slice(&key.0), Some(bytes.clone()))
            };
            let writes = batch.iter().map(build_write).collect();
            let absent_keys = batch.iter().filter(|_| is_copy);
            let conditions =
                absent_keys.map(|(key, _)| (Bytes::copy_from_slice(&key.0), None)).collect();
            let operation = Operation::Transact { conditions, writes };
            let (cell, deadline) = (get_audit_cell(index), Deadline::after(WRITE_TIMEOUT));
            if let Err(error) =
                Box::pin(self.swarm.submit_operation(cell, operation, deadline)).await
                && !(is_copy && error.code == ErrorCode::Conflict)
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
            let entries = queue.list_stored_entries();
            let content = codec::encode(&(&entries, queue.state.lock().lost_count));
            if let Err(error) = self.swarm.node.write_file(FILE_NAME, content.into()).await {
                tracing::warn!(%error, "cannot write the file {FILE_NAME}");
                sleep(RETRY_DELAY).await;
                queue.file_writer.notify_one();
                continue;
            }
            let mut state = queue.state.lock();
            for (key, ..) in &entries {
                state.entries.get_mut(key).into_iter().for_each(|entry| entry.is_on_disk = true);
            }
            state.uses_file = !entries.is_empty();
            drop(state);
            queue.progress.send_replace(());
        }
    }
}
