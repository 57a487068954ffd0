//! Writes modules to their system cells, and fetches them from peers or from those cells.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::DeploymentInfo;
use cellswarm_types::{
    CellError, CellName, ErrorCode, MODULE_TYPE, Operation, Priority, ReplicaId, StatePage,
};
use futures_util::stream::{self, BoxStream, FuturesUnordered, Stream, StreamExt};
use serde::{Deserialize, Serialize};

use super::collection::STAMP_KEY;
use super::{CHUNK_BYTES, ModuleId};
use crate::{Deadline, ModuleStore, PeerService, ServiceId};

pub(super) const PEER_CHUNK_TIMEOUT: Duration = Duration::from_millis(1500);
const CELL_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
const QUERIED_PEER_COUNT: usize = 5;
const PEER_QUERY_TIMEOUT: Duration = Duration::from_millis(500);
pub(super) const CHUNK_KEY: &str = "chunk";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ChunkId {
    module: ModuleId,
    index: u64,
}

impl PeerService for ChunkId {
    const ID: ServiceId = ServiceId::FetchModuleChunk;
    type Reply = Bytes;
}

impl ChunkId {
    fn get_cell(self) -> CellName {
        CellName::new_system(
            &MODULE_TYPE[1..],
            &format!("{}-{}", self.module.format_hash(), self.index),
        )
    }
}

/// Asks whether the peer has the module.
#[derive(Serialize, Deserialize)]
pub(super) struct QueryModule(ModuleId);

impl PeerService for QueryModule {
    const ID: ServiceId = ServiceId::QueryModule;
    type Reply = bool;
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Source {
    Peer(ReplicaId, Priority),
    SystemCells,
}

impl ModuleStore {
    /// Returns when `module` is durable in its system cells.
    pub(crate) async fn store_module(
        &self,
        module: Bytes,
        deadline: Deadline,
    ) -> Result<ModuleId, CellError> {
        let id = ModuleId::compute(&module);
        for (index, chunk) in (0..).zip(module.chunks(CHUNK_BYTES as usize)) {
            let writes = vec![
                (CHUNK_KEY.into(), Some(Bytes::copy_from_slice(chunk))),
                (STAMP_KEY.into(), Some(self.create_stamp())),
            ];
            let transaction = Operation::Transact { conditions: Vec::new(), writes };
            self.swarm
                .submit_operation(ChunkId { module: id, index }.get_cell(), transaction, deadline)
                .await?;
        }
        Ok(id)
    }

    /// Returns the verified module of `deployment`: from disk, else a peer, else its system cells.
    pub async fn load_module(&self, deployment: &DeploymentInfo) -> Result<Bytes, CellError> {
        let id = ModuleId::from_deployment(deployment);
        let holders = stream::once(async { self.find_module_holders(id) }).flatten();
        self.load_module_from(id, holders.chain(stream::iter([Source::SystemCells])).boxed()).await
    }

    /// Yields some peers that have the module, in order of their answers. A silent peer thus delays
    /// no fetch, which a takeover may be waiting for.
    fn find_module_holders(&self, id: ModuleId) -> impl Stream<Item = Source> {
        let query_peer = move |peer| async move {
            let deadline = Deadline::after(PEER_QUERY_TIMEOUT);
            let reply =
                self.swarm.call_service(peer, &QueryModule(id), Priority::Live, deadline).await;
            reply.unwrap_or(false).then_some(Source::Peer(peer, Priority::Live))
        };
        let queries = self.swarm.sample_live_peers(QUERIED_PEER_COUNT).into_iter().map(query_peer);
        FuturesUnordered::from_iter(queries).filter_map(std::future::ready)
    }

    /// `sources` is first polled when the earlier fetches have ended.
    pub(super) async fn load_module_from(
        &self,
        id: ModuleId,
        mut sources: BoxStream<'_, Source>,
    ) -> Result<Bytes, CellError> {
        let files = &self.files;
        if let Some(module) = files.read_module(id).await {
            return Ok(module);
        }
        let _guard = self.fetch_lock.lock().await;
        if let Some(module) = files.read_module(id).await {
            return Ok(module);
        }
        while let Some(source) = sources.next().await {
            match self.fetch_module(id, source).await {
                Ok(module) if ModuleId::compute(&module) == id => {
                    files.write_module(id, module.clone()).await;
                    return Ok(module);
                }
                Ok(_) => {
                    tracing::warn!(module = id.format_hash(), ?source, "discarded a corrupt module")
                }
                Err(error) => tracing::debug!(?source, %error, "cannot fetch a module"),
            }
        }
        let message = format!("no reachable node supplied module {}; retry", id.format_hash());
        Err(ErrorCode::Unavailable.with_message(message))
    }

    async fn fetch_module(&self, id: ModuleId, source: Source) -> Result<Bytes, CellError> {
        let mut chunks = Vec::new();
        for index in 0..id.byte_count.div_ceil(CHUNK_BYTES) {
            chunks.push(self.fetch_chunk(ChunkId { module: id, index }, source).await?);
        }
        Ok(chunks.concat().into())
    }

    async fn fetch_chunk(&self, chunk: ChunkId, source: Source) -> Result<Bytes, CellError> {
        if let Source::Peer(peer, priority) = source {
            return self
                .swarm
                .call_service(peer, &chunk, priority, Deadline::after(PEER_CHUNK_TIMEOUT))
                .await;
        }
        let scan = Operation::Scan {
            prefix: CHUNK_KEY.into(),
            after: None,
            max_bytes: CHUNK_BYTES as u32,
        };
        let deadline = Deadline::after(CELL_CHUNK_TIMEOUT);
        let mut page: StatePage =
            self.swarm.submit_operation(chunk.get_cell(), scan, deadline).await?.decode_body()?;
        Ok(page.entries.pop().unwrap_or_default().1)
    }

    pub(super) async fn handle_module_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        QueryModule(id): QueryModule,
    ) -> Result<bool, CellError> {
        Ok(self.files.read_module(id).await.is_some())
    }

    pub(super) async fn handle_chunk_fetch(
        self: Arc<Self>,
        _caller: ReplicaId,
        chunk: ChunkId,
    ) -> Result<Bytes, CellError> {
        let module = self.files.read_module(chunk.module).await.unwrap_or_default();
        let contents = module.chunks(CHUNK_BYTES as usize).nth(chunk.index as usize);
        contents
            .map(Bytes::copy_from_slice)
            .ok_or_else(|| ErrorCode::NotFound.with_message("the peer does not have the module"))
    }
}
