//! The local steps of `recover`, and the removal of replica IDs. Each change is durable on return.
//!
//! These operations are rare, so they poll the event loop instead of adding state to it.

use std::time::Duration;

use cellswarm_protocol::{Environment, Protocol};
use cellswarm_storage::{RetiredStore, StorageResult};
use cellswarm_types::{CellError, CellId, ErrorCode, RecordHeader, ReplicaId, StoredCell, Value};
use tokio::time::{Instant, sleep};

use crate::NodeHandle;
use crate::event_loop::EventLoop;

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);
const DISK_TIMEOUT: Duration = Duration::from_secs(15);

impl NodeHandle {
    /// Refuses `replicas` permanently. Gossip makes every other node do the same.
    pub async fn remove_replicas(&self, replicas: Vec<ReplicaId>) -> Result<(), CellError> {
        self.poll_event_loop(move |EventLoop { runtime, .. }| {
            replicas
                .iter()
                .for_each(|&replica| runtime.get_membership_mut().remove_member(replica));
            runtime.flush_member_table().then_some(())
        })
        .await
    }

    /// False from a start until the rollback check has ended. The node does not vote meanwhile.
    pub async fn is_disk_verified(&self) -> Result<bool, CellError> {
        self.run_job(|event_loop| event_loop.runtime.is_disk_verified()).await
    }

    /// Returns the records and tombstones of the cells for which `is_selected` holds.
    pub async fn list_stored_cells(
        &self,
        is_selected: impl Fn(CellId) -> bool + Send + 'static,
    ) -> Result<Vec<(CellId, StoredCell)>, CellError> {
        self.access_protocol(|protocol, _| protocol.list_stored_cells(is_selected)).await
    }

    /// Waits until every record appended so far is durable.
    pub async fn wait_for_sync(&self) -> Result<(), CellError> {
        self.access_protocol(|_, _| ()).await
    }

    /// Makes the records of `cells` stop voting permanently.
    pub async fn freeze_records(&self, cells: Vec<CellId>) -> Result<(), CellError> {
        self.access_protocol(|protocol, environment| {
            cells.into_iter().for_each(|cell| protocol.freeze_record(environment, cell));
        })
        .await
    }

    /// Does nothing if the disk is unhealthy or the node has entered the epoch of `header` before.
    pub async fn install_record(
        &self,
        header: RecordHeader,
        value: Value,
    ) -> Result<(), CellError> {
        self.access_protocol(move |protocol, environment| {
            protocol.install_record(environment, header, &value);
        })
        .await
    }

    /// Returns the members on which the placement puts `cell`.
    pub async fn select_replicas(
        &self,
        cell: &cellswarm_types::CellName,
    ) -> Result<Vec<ReplicaId>, CellError> {
        let cell = cell.clone();
        self.run_job(move |event_loop| {
            event_loop.runtime.get_membership_mut().select_target(&cell).to_vec()
        })
        .await
    }

    /// Returns the value of this node's record of `cell`.
    pub async fn load_value(&self, cell: CellId) -> Result<Value, CellError> {
        self.poll_event_loop(move |EventLoop { runtime, .. }| {
            runtime
                .access_protocol(|protocol, environment| protocol.load_value(environment, cell))
                .ok()?
                .0
        })
        .await
    }

    /// Returns the ID of the value of `cell` that this node has accepted.
    pub async fn get_value_id(&self, cell: CellId) -> Option<cellswarm_types::ValueId> {
        let job = self.run_job(move |EventLoop { runtime, .. }| {
            runtime.access_protocol(|protocol, _| protocol.get_value_id(cell)).ok()?.0
        });
        job.await.ok()?
    }

    /// Opens the files of the retired `replica`. Blocks on the disk.
    pub fn open_retired_store(&self, replica: ReplicaId) -> StorageResult<RetiredStore> {
        RetiredStore::open(self.shared.file_system.clone(), replica)
    }

    /// Runs `operation`, and waits until every record that it saw or appended is durable.
    async fn access_protocol<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Protocol, &mut dyn Environment) -> T + Send + 'static,
    ) -> Result<T, CellError> {
        let replica = self.get_replica_id();
        let (result, position) =
            self.run_job(|event_loop| event_loop.runtime.access_protocol(operation)).await??;
        self.poll_event_loop(move |EventLoop { runtime, .. }| {
            let is_same_log =
                runtime.get_membership().get_local_member().profile.replica == replica;
            (is_same_log && runtime.get_synced_position() >= position).then_some(())
        })
        .await?;
        Ok(result)
    }

    async fn poll_event_loop<T: Send + 'static>(
        &self,
        job: impl Fn(&mut EventLoop) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, CellError> {
        let start_time = Instant::now();
        while start_time.elapsed() < DISK_TIMEOUT {
            if let Some(result) = self.run_job(job.clone()).await? {
                return Ok(result);
            }
            sleep(MAX_POLL_INTERVAL.min(start_time.elapsed() / 4)).await;
        }
        Err(ErrorCode::Unavailable.with_message(format!(
            "a disk operation of replica {} did not complete within {DISK_TIMEOUT:?}",
            self.get_replica_id()
        )))
    }
}
