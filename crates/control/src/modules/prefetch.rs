//! Spreads a module before its deployment is committed, so that no call waits for the new code.
//!
//! Each node that has the module supplies one other node at a time. The number of copies doubles
//! with each transfer time, and no link carries more than one copy at once. This is an
//! optimization: a node that it misses fetches the module after the commit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_types::{CellError, Priority, ReplicaId};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};

use super::fetch::{PEER_CHUNK_TIMEOUT, Source};
use super::{CHUNK_BYTES, ModuleId};
use crate::{Deadline, ModuleStore, PeerService, ServiceId};

const MAX_PREFETCHED_MODULES: usize = 16;
/// A deployment that has not committed by then has failed.
const MAX_PREFETCH_AGE: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
pub(super) struct PrefetchModule {
    module: ModuleId,
    source: ReplicaId,
}

impl PeerService for PrefetchModule {
    const ID: ServiceId = ServiceId::PrefetchModule;
    type Reply = ();
}

impl ModuleStore {
    /// Returns when every live member has stored `module` or has failed to, or after `timeout`.
    pub(crate) async fn distribute_module(&self, module: Bytes, timeout: Duration) {
        let id = ModuleId::compute(&module);
        self.retain_prefetched_module(id);
        let distribution = async {
            if self.files.read_module(id).await.is_none() {
                self.files.write_module(id, module).await;
            }
            self.schedule_transfers(id).await;
        };
        _ = tokio::time::timeout(timeout, distribution).await;
    }

    async fn schedule_transfers(&self, module: ModuleId) {
        let transfer_timeout = PEER_CHUNK_TIMEOUT * module.byte_count.div_ceil(CHUNK_BYTES) as u32;
        let mut destinations = self.swarm.sample_live_peers(usize::MAX);
        let mut idle_sources = vec![self.swarm.node.get_replica_id()];
        let mut transfers = FuturesUnordered::new();
        loop {
            while let Some(source) = idle_sources.pop()
                && let Some(destination) = destinations.pop()
            {
                transfers.push(async move {
                    let request = PrefetchModule { module, source };
                    let deadline = Deadline::after(transfer_timeout);
                    let result = self
                        .swarm
                        .call_service(destination, &request, Priority::Live, deadline)
                        .await;
                    (source, result.is_ok().then_some(destination))
                });
            }
            let Some((source, new_source)) = transfers.next().await else { return };
            idle_sources.push(source);
            idle_sources.extend(new_source);
        }
    }

    pub(super) async fn handle_module_prefetch(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: PrefetchModule,
    ) -> Result<(), CellError> {
        self.retain_prefetched_module(request.module);
        let source = Source::Peer(request.source, Priority::Background);
        self.load_module_from(request.module, stream::iter([source]).boxed()).await.map(drop)
    }

    /// Returns the prefetched modules that may still be deployed, apart from the `committed` ones.
    pub(super) fn list_pending_modules(&self, committed: &[ModuleId]) -> Vec<ModuleId> {
        let mut prefetched = self.prefetched.lock();
        prefetched
            .retain(|(id, time)| !committed.contains(id) && time.elapsed() < MAX_PREFETCH_AGE);
        prefetched.iter().map(|&(id, _)| id).collect()
    }

    fn retain_prefetched_module(&self, id: ModuleId) {
        let mut prefetched = self.prefetched.lock();
        prefetched.push_front((id, Instant::now()));
        prefetched.truncate(MAX_PREFETCHED_MODULES);
    }
}
