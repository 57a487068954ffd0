//! The readable records of this node's retired replica IDs.
//!
//! # Invariant
//!
//! The files of an ID are deleted only if the disk is full, and a majority of each of their cells has
//! just answered. Otherwise they may hold the only copy from which `recover` can continue.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cellswarm_node::{DiskHealth, NodeHandle, run_blocking};
use cellswarm_storage::{RetiredStore, StorageError, StorageResult, tolerate_corruption};
use cellswarm_types::{CellError, CellId, ErrorCode, Operation, RecordHeader, ReplicaId, Value};
use futures_util::stream::{self, TryStreamExt};
use tokio::sync::Mutex;

use crate::{Deadline, RecoveryService};

/// Building the index reads every retired file, so the steps of a run share it for this long.
const CACHE_LIFETIME: Duration = Duration::from_secs(120);
const DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A failed attempt to delete the files doubles the next interval, up to this limit.
const MAX_RECLAIM_INTERVAL: Duration = Duration::from_secs(300);
const CELL_READ_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CELL_READS: usize = 4;

pub(super) struct RetiredRecords {
    /// The node's replica ID when the files were read.
    successor: ReplicaId,
    /// By the index among the retired IDs, which the deletion of another store does not change.
    stores: BTreeMap<usize, RetiredStore>,
    /// Each header with the index of its store.
    pub headers: Vec<(usize, RecordHeader)>,
}

impl RetiredRecords {
    fn read_headers(node: &NodeHandle, replicas: &[ReplicaId]) -> StorageResult<Self> {
        let successor = node.get_replica_id();
        let (mut stores, mut headers) = (BTreeMap::new(), Vec::new());
        for (index, &replica) in replicas.iter().enumerate() {
            let Some(store) = tolerate_corruption(node.open_retired_store(replica))? else {
                continue;
            };
            for cell in store.list_cells() {
                let record = tolerate_corruption(store.load_record(cell))?.flatten();
                headers.extend(record.map(|(header, _)| (index, header)));
            }
            stores.insert(index, store);
        }
        Ok(Self { successor, stores, headers })
    }

    pub async fn load_value(
        self: Arc<Self>,
        store_index: usize,
        cell: CellId,
    ) -> Result<Value, CellError> {
        let load_record =
            move || self.stores.get(&store_index).map_or(Ok(None), |store| store.load_record(cell));
        let record = run_blocking(load_record).await.map_err(convert_storage_error)?;
        record.map(|(_, value)| value).ok_or_else(|| {
            ErrorCode::Unavailable
                .with_message(format!("the retired copy of cell {cell} no longer exists"))
        })
    }
}

#[derive(Default)]
pub(super) struct RetiredCache(Mutex<Weak<RetiredRecords>>);

impl RetiredCache {
    pub async fn load_records(&self, node: &NodeHandle) -> Result<Arc<RetiredRecords>, CellError> {
        let mut cached = self.0.lock().await;
        if let Some(records) =
            cached.upgrade().filter(|records| records.successor == node.get_replica_id())
        {
            return Ok(records);
        }
        let node = node.clone();
        let records = run_blocking(move || {
            RetiredRecords::read_headers(&node, &node.list_retired_replicas())
        })
        .await;
        let records = Arc::new(records.map_err(convert_storage_error)?);
        *cached = Arc::downgrade(&records);
        let retained = records.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CACHE_LIFETIME).await;
            drop(retained);
        });
        Ok(records)
    }
}

impl RecoveryService {
    pub(super) async fn reclaim_retired_space(self: Arc<Self>) {
        let (mut interval, mut deleted_replicas) = (DISK_POLL_INTERVAL, Vec::new());
        loop {
            tokio::time::sleep(interval).await;
            interval = match self.remove_retired_store_if_full(&mut deleted_replicas).await {
                Ok(()) => DISK_POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "keeping the files of retired replica IDs on a full disk");
                    MAX_RECLAIM_INTERVAL.min(2 * interval)
                }
            };
        }
    }

    /// Deletes the oldest store that no cell needs, and adds its ID to `deleted_replicas`.
    async fn remove_retired_store_if_full(
        &self,
        deleted_replicas: &mut Vec<ReplicaId>,
    ) -> Result<(), CellError> {
        let mut replicas = self.swarm.node.list_retired_replicas();
        deleted_replicas.retain(|replica| replicas.contains(replica));
        replicas.retain(|replica| !deleted_replicas.contains(replica));
        if replicas.is_empty() {
            return Ok(());
        }
        let statistics = self.swarm.node.get_statistics().await;
        if !statistics.is_ok_and(|statistics| statistics.runtime.disk_health == DiskHealth::Full) {
            return Ok(());
        }
        let mut result = Ok(());
        for replica in replicas.into_iter().rev() {
            result = self.remove_retired_store_if_unneeded(replica).await;
            if result.is_ok() {
                deleted_replicas.push(replica);
                break;
            }
        }
        result
    }

    async fn remove_retired_store_if_unneeded(&self, replica: ReplicaId) -> Result<(), CellError> {
        // The open files of `RetiredCache` would keep their space in use.
        let node = self.swarm.node.clone();
        let read_headers =
            move || RetiredRecords::read_headers(&node, &[replica]).map(|records| records.headers);
        let headers = run_blocking(read_headers).await.map_err(convert_storage_error)?;
        let read_cell = |(_, header): (usize, RecordHeader)| async move {
            let deadline = Deadline::after(CELL_READ_TIMEOUT);
            self.swarm
                .submit_operation(header.name, Operation::GetVersion, deadline)
                .await
                .map(drop)
        };
        let headers = stream::iter(headers.into_iter().map(Ok));
        headers.try_for_each_concurrent(MAX_CONCURRENT_CELL_READS, read_cell).await?;
        let node = self.swarm.node.clone();
        let result = run_blocking(move || node.remove_retired_store(replica)).await;
        result.map_err(convert_storage_error)?;
        tracing::warn!(%replica, "deleted the files of a retired replica ID, because the disk is full");
        Ok(())
    }
}

fn convert_storage_error(error: StorageError) -> CellError {
    ErrorCode::Unavailable.with_message(format!("cannot access the retired records: {error}"))
}
