//! The steps of a recovery that a member performs for the coordinator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_membership::{Member, Mode};
use cellswarm_protocol::{insert_directory_entry, record_recovery_gap};
use cellswarm_types::{
    Ballot, CellError, CellId, CellName, Config, ErrorCode, Operation, Priority, RecordHeader,
    ReplicaId, StoredCell, Value, ValueId, ValueStatus, codec, get_generation,
};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::RwLockReadGuard;

use super::survey::CopyLocation;
use crate::digest::{Digest, compute_digest};
use crate::peer_service::convert_decode_error;
use crate::{Deadline, PeerService, RecoveryService, ServiceId};

const GENERATION_FILE_NAME: &str = "generation";
/// A value can exceed the size limit of a peer call.
const COPY_CHUNK_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_LOADS: usize = 8;
const INSTALLATION_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    pub generation: u64,
    /// Distinguishes concurrent runs that chose the same generation.
    pub nonce: u64,
}

impl PeerService for Run {
    const ID: ServiceId = ServiceId::PromiseGeneration;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(super) struct SurveyShard {
    pub directory_index: u32,
    pub destroyed: Vec<ReplicaId>,
    pub survivor_digest: u64,
}

impl PeerService for SurveyShard {
    const ID: ServiceId = ServiceId::SurveyShard;
    type Reply = Vec<(CopyLocation, StoredCell)>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct QueryGeneration;

impl PeerService for QueryGeneration {
    const ID: ServiceId = ServiceId::QueryGeneration;
    /// The highest generation that the member has promised or stores.
    type Reply = u64;
}

#[derive(Serialize, Deserialize)]
pub(super) struct FreezeCells {
    pub run: Run,
    pub cells: Vec<CellId>,
    pub lost_replicas: Vec<ReplicaId>,
}

impl PeerService for FreezeCells {
    const ID: ServiceId = ServiceId::FreezeCells;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchCopy {
    location: CopyLocation,
    offset: usize,
}

/// A part of an encoded value.
#[derive(Serialize, Deserialize)]
pub(super) struct CopyChunk {
    bytes: Bytes,
    is_last: bool,
    /// Of the whole value, which can change between two chunks unless its record is frozen.
    digest: Digest,
}

impl PeerService for FetchCopy {
    const ID: ServiceId = ServiceId::FetchCopy;
    type Reply = CopyChunk;
}

#[derive(Serialize, Deserialize)]
pub(super) struct InstallCell {
    pub run: Run,
    pub name: CellName,
    pub config: Config,
    pub source: Option<CopyLocation>,
    /// For a directory cell: the cells that it must list, and that `source` lacks.
    pub directory_entries: Vec<(CellName, Config)>,
}

impl PeerService for InstallCell {
    const ID: ServiceId = ServiceId::InstallCell;
    type Reply = ();
}

/// Replica IDs are random, so their XOR identifies the set.
pub(super) fn compute_member_digest(members: &[Member]) -> u64 {
    members.iter().fold(0, |digest, member| digest ^ member.profile.replica.0)
}

pub(super) fn create_superseded_error() -> CellError {
    ErrorCode::Conflict.with_message(
        "another recovery has started, or this node has restarted; when no other recovery is \
         running, run `cellswarm recover` again",
    )
}

fn convert_file_error(error: std::io::Error) -> CellError {
    ErrorCode::Unavailable.with_message(format!("cannot access the promised generation: {error}"))
}

impl RecoveryService {
    pub(super) fn list_survivors(&self, destroyed: &[ReplicaId]) -> Vec<Member> {
        let mut members = Vec::clone(&self.swarm.get_members());
        members.retain(|member| {
            member.mode != Mode::Removed && !destroyed.contains(&member.profile.replica)
        });
        members
    }

    pub(super) async fn fetch_copy(
        &self,
        location: CopyLocation,
        deadline: Deadline,
    ) -> Result<Value, CellError> {
        let (mut encoded_value, mut first_digest) = (Vec::new(), None);
        loop {
            let request = FetchCopy { location, offset: encoded_value.len() };
            let chunk = self
                .swarm
                .call_service(location.holder, &request, Priority::Live, deadline)
                .await?;
            if *first_digest.get_or_insert(chunk.digest) != chunk.digest {
                let message = format!("cell {} changed while it was read; retry", location.cell);
                return Err(ErrorCode::Unavailable.with_message(message));
            }
            encoded_value.extend_from_slice(&chunk.bytes);
            if chunk.is_last {
                return Value::decode(&encoded_value).map_err(convert_decode_error);
            }
        }
    }

    /// Refuses a coordinator with another member table, which could treat a live voter as lost.
    pub(super) async fn handle_shard_survey(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: SurveyShard,
    ) -> Result<Vec<(CopyLocation, StoredCell)>, CellError> {
        if compute_member_digest(&self.list_survivors(&request.destroyed))
            != request.survivor_digest
        {
            return Err(ErrorCode::Unavailable
                .with_message("the member tables have not converged yet; retry"));
        }
        if !self.swarm.node.is_disk_verified().await? {
            return Err(ErrorCode::Unavailable
                .with_message("the node has not finished its rollback check yet; retry"));
        }
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let directory = CellName::new_directory(request.directory_index).id();
        let directory_index = request.directory_index;
        let is_selected = move |cell: CellId| {
            cell == directory || cell.get_directory_index(directory_count) == directory_index
        };
        let mut copies = self.list_copies(is_selected).await?;
        copies.retain(|(location, stored)| {
            location.cell == directory
                || !matches!(stored, StoredCell::Record(header) if header.name.is_directory())
        });
        Ok(copies)
    }

    pub(super) async fn handle_generation_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        _request: QueryGeneration,
    ) -> Result<u64, CellError> {
        let promised_generation = self.read_promised_generation().await?;
        let generations =
            self.list_copies(|_| true).await?.into_iter().map(|(_, stored)| match stored {
                StoredCell::Record(header) => {
                    get_generation(header.config.epoch.max(header.accepted.version))
                }
                StoredCell::Tombstone(config) => get_generation(config.epoch),
            });
        Ok(generations.fold(promised_generation, u64::max))
    }

    pub(super) async fn handle_generation_promise(
        self: Arc<Self>,
        _caller: ReplicaId,
        run: Run,
    ) -> Result<(), CellError> {
        let mut promised_run = self.promised_run.write().await;
        if *promised_run != Some(run) {
            if run.generation <= self.read_promised_generation().await? {
                return Err(create_superseded_error());
            }
            let contents = codec::encode(&run.generation).into();
            self.swarm
                .node
                .write_file(GENERATION_FILE_NAME, contents)
                .await
                .map_err(convert_file_error)?;
            *promised_run = Some(run);
        }
        *self.last_promise_time.lock() = Some(Instant::now());
        Ok(())
    }

    pub(super) async fn handle_cell_freeze(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: FreezeCells,
    ) -> Result<(), CellError> {
        let _guard = self.lock_promise(request.run).await?;
        self.swarm.node.remove_replicas(request.lost_replicas).await?;
        self.swarm.node.freeze_records(request.cells.clone()).await?;
        self.verify_values(BTreeSet::from_iter(request.cells)).await
    }

    /// Only a load finds damage. Until then, a survey would rank a damaged copy by its header, above an
    /// intact one.
    async fn verify_values(&self, cells: BTreeSet<CellId>) -> Result<(), CellError> {
        let mut stored =
            self.swarm.node.list_stored_cells(move |cell| cells.contains(&cell)).await?;
        stored.retain(|(_, stored)| matches!(stored, StoredCell::Record(_)));
        stream::iter(stored)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_LOADS, |(cell, _)| async move {
                self.swarm.node.load_value(cell).await.map(drop)
            })
            .await
    }

    pub(super) async fn handle_copy_fetch(
        self: Arc<Self>,
        _caller: ReplicaId,
        FetchCopy { location, offset }: FetchCopy,
    ) -> Result<CopyChunk, CellError> {
        let value = match location.retired_store_index {
            Some(store_index) => {
                let records = self.retired_records.load_records(&self.swarm.node).await?;
                records.load_value(store_index, location.cell).await?
            }
            None => self.swarm.node.load_value(location.cell).await?,
        };
        let encoded = value.encode();
        let end = encoded.len().min(offset.saturating_add(COPY_CHUNK_BYTES));
        let (is_last, digest) = (end == encoded.len(), compute_digest(&encoded));
        Ok(CopyChunk { bytes: encoded.slice(offset.min(end)..end), is_last, digest })
    }

    /// Returns once the cell has a host. Its activation copies the record to the other voters.
    pub(super) async fn handle_cell_installation(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: InstallCell,
    ) -> Result<(), CellError> {
        let InstallCell { run, name, config, source, directory_entries } = request;
        let deadline = Deadline::after(INSTALLATION_TIMEOUT);
        let mut value = match source {
            Some(location) => self.fetch_copy(location, deadline).await?,
            None => Value::default(),
        };
        for (name, config) in &directory_entries {
            insert_directory_entry(&mut value, name, config);
        }
        if !name.is_system() {
            record_recovery_gap(
                &mut value,
                run.generation,
                self.swarm.node.read_clock().swarm_time,
            );
        }
        let header = RecordHeader {
            name: name.clone(),
            promised: Ballot::ZERO,
            accepted: ValueId { ballot: Ballot::ZERO, version: config.epoch },
            status: if value.has_pending_work() {
                ValueStatus::PendingWork
            } else {
                ValueStatus::Unexamined
            },
            config,
        };
        let guard = self.lock_promise(run).await?;
        self.swarm.node.install_record(header, value).await?;
        drop(guard);
        self.swarm.submit_operation(name.clone(), Operation::GetVersion, deadline).await?;
        tracing::warn!(cell = %name, generation = run.generation, ?source, "recovered a cell");
        Ok(())
    }

    async fn lock_promise(&self, run: Run) -> Result<RwLockReadGuard<'_, Option<Run>>, CellError> {
        let promised_run = self.promised_run.read().await;
        if *promised_run == Some(run) { Ok(promised_run) } else { Err(create_superseded_error()) }
    }

    async fn read_promised_generation(&self) -> Result<u64, CellError> {
        let contents =
            self.swarm.node.read_file(GENERATION_FILE_NAME).await.map_err(convert_file_error)?;
        contents.map_or(Ok(0), |contents| codec::decode(&contents).map_err(convert_decode_error))
    }

    async fn list_copies(
        &self,
        is_selected: impl Fn(CellId) -> bool + Copy + Send + 'static,
    ) -> Result<Vec<(CopyLocation, StoredCell)>, CellError> {
        let holder = self.swarm.node.get_replica_id();
        let retired = self.retired_records.load_records(&self.swarm.node).await?;
        let current = self.swarm.node.list_stored_cells(is_selected).await?;
        let current = current.into_iter().map(|(cell, stored)| {
            (CopyLocation { cell, holder, retired_store_index: None }, stored)
        });
        let headers = retired.headers.iter().filter(|(_, header)| is_selected(header.name.id()));
        let retired_copies = headers.map(|(index, header)| {
            let location =
                CopyLocation { cell: header.name.id(), holder, retired_store_index: Some(*index) };
            (location, StoredCell::Record(header.clone()))
        });
        Ok(current.chain(retired_copies).collect())
    }
}
