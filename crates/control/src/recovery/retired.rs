//! The readable records of this node's retired replica IDs.

use std::sync::{Arc, Weak};
use std::time::Duration;

use cellswarm_node::{NodeHandle, run_blocking};
use cellswarm_storage::{RetiredStore, StorageError, StorageResult, tolerate_corruption};
use cellswarm_types::{CellError, CellId, ErrorCode, RecordHeader, ReplicaId, Value};
use tokio::sync::Mutex;

/// Building the index reads every retired file, so the steps of a run share it for this long.
const CACHE_LIFETIME: Duration = Duration::from_secs(120);

pub(super) struct RetiredRecords {
    /// The node's replica ID when the files were read.
    successor: ReplicaId,
    stores: Vec<RetiredStore>,
    /// Each header with the index of its store.
    pub headers: Vec<(usize, RecordHeader)>,
}

impl RetiredRecords {
    fn read_headers(node: &NodeHandle) -> StorageResult<Self> {
        let successor = node.get_replica_id();
        let (mut stores, mut headers) = (Vec::new(), Vec::new());
        for store in node.open_retired_stores() {
            let Some(store) = tolerate_corruption(store)? else { continue };
            for cell in store.list_cells() {
                let record = tolerate_corruption(store.load_record(cell))?.flatten();
                headers.extend(record.map(|(header, _)| (stores.len(), header)));
            }
            stores.push(store);
        }
        Ok(Self { successor, stores, headers })
    }

    pub async fn load_value(
        self: Arc<Self>,
        store_index: usize,
        cell: CellId,
    ) -> Result<Value, CellError> {
        let load_record =
            move || self.stores.get(store_index).map_or(Ok(None), |store| store.load_record(cell));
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
        let records = run_blocking(move || RetiredRecords::read_headers(&node)).await;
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

fn convert_storage_error(error: StorageError) -> CellError {
    ErrorCode::Unavailable.with_message(format!("cannot read the retired records: {error}"))
}
