//! The interface of a running node.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_engine::TypeRegistry;
use cellswarm_membership::{Genesis, Member, Mode, PlacementRules};
use cellswarm_protocol::{OfferedCall, OverloadPolicy, Precheck, ReplicaSummary};
use cellswarm_runtime::PeerCall;
use cellswarm_storage::{NamedFiles, RetiredStore, StorageResult, StorageStatistics};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{
    CellError, CellId, CellResult, ClockReading, ErrorCode, Priority, ReplicaId, Request,
};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot, watch};

use crate::event_loop::EventLoop;
use crate::lifecycle::run_blocking;
use crate::shared::{
    MAX_QUEUED_REQUESTS, Responder, ResultChannel, Service, Shared, Submission,
    create_stopped_error,
};

pub type TaggedResult = (u64, CellResult);

#[derive(Clone, Debug)]
pub struct NodeStatistics {
    pub runtime: cellswarm_runtime::Statistics,
    pub storage: StorageStatistics,
}

/// After the node has stopped, every fallible method that needs it returns `unavailable`.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) shared: Arc<Shared>,
}

impl NodeHandle {
    /// Returns within `timeout`.
    pub async fn submit(&self, request: Request, timeout: Duration) -> CellResult {
        let (sender, receiver) = oneshot::channel();
        self.queue_request(request, timeout, OverloadPolicy::Refuse, ResultChannel::Single(sender));
        receiver.await.map_err(|_| create_stopped_error())?
    }

    /// Sends exactly one `(tag, result)` to `results`, without a task per request. The caller
    /// limits its outstanding requests.
    pub fn submit_tagged(
        &self,
        request: Request,
        timeout: Duration,
        tag: u64,
        results: &mpsc::UnboundedSender<TaggedResult>,
    ) {
        self.queue_request(
            request,
            timeout,
            OverloadPolicy::Refuse,
            ResultChannel::Tagged(tag, results.clone()),
        );
    }

    /// Like [`Self::submit_tagged`], but with [`OverloadPolicy::Wait`].
    pub fn submit_tagged_waiting(
        &self,
        request: Request,
        timeout: Duration,
        tag: u64,
        results: &mpsc::UnboundedSender<TaggedResult>,
    ) {
        let channel = ResultChannel::Tagged(tag, results.clone());
        self.queue_request(request, timeout, OverloadPolicy::Wait, channel);
    }

    /// Like [`Self::submit_tagged`], for a call that [`Self::precheck_calls`] has just accepted.
    pub fn submit_tagged_prechecked(
        &self,
        request: Request,
        timeout: Duration,
        tag: u64,
        results: &mpsc::UnboundedSender<TaggedResult>,
    ) {
        let channel = ResultChannel::Tagged(tag, results.clone());
        self.queue_request(request, timeout, OverloadPolicy::Prechecked, channel);
    }

    /// Asks admission which of `calls` it has room for. Returns `None` if the node serves no cells.
    pub async fn precheck_calls(&self, calls: Vec<OfferedCall>) -> Option<Precheck> {
        self.run_job(move |event_loop| event_loop.runtime.precheck_calls(&calls)).await.ok()?
    }

    /// True if this node has found that it reaches no majority of the replicas of `cell`.
    pub async fn lacks_majority(&self, cell: CellId) -> Result<bool, CellError> {
        self.run_job(move |event_loop| event_loop.runtime.lacks_majority(cell)).await
    }

    /// Calls `service` on `peer`, which may be this node. The handler may run more than once.
    pub async fn call_peer(
        &self,
        peer: ReplicaId,
        service: u8,
        priority: Priority,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, CellError> {
        let call = PeerCall { peer, service, priority, request, timeout };
        let receiver = self.run_job(|event_loop| event_loop.start_call(call)).await??;
        receiver.await.map_err(|_| create_stopped_error())?
    }

    /// Runs `handler` in a new task for each call of `service`, with the caller and its request.
    pub fn register_service<F, R>(&self, service: u8, handler: F)
    where
        F: Fn(ReplicaId, Bytes) -> R + Send + Sync + 'static,
        R: Future<Output = Bytes> + Send + 'static,
    {
        let handler: Service = Arc::new(move |caller, request| Box::pin(handler(caller, request)));
        self.shared.lock_state().services.insert(service, handler);
    }

    /// Runs `handler` in a new task for each attempt of a hosted cell's send to a sink.
    pub fn set_sink_handler<F, R>(&self, handler: F)
    where
        F: Fn(cellswarm_types::SinkAttempt) -> R + Send + Sync + 'static,
        R: Future<Output = cellswarm_types::SinkOutcome> + Send + 'static,
    {
        self.shared.lock_state().sink_handler =
            Some(Arc::new(move |attempt| Box::pin(handler(attempt))));
    }

    /// Returns once `genesis` is durable on this node, which is never while its disk has failed.
    /// Peers then fetch it. Returns `conflict` if the node belongs to another swarm.
    pub async fn accept_genesis(&self, genesis: Genesis) -> Result<(), CellError> {
        self.run_job(|event_loop| event_loop.runtime.accept_genesis(genesis.into())).await??;
        let mut receiver = self.watch_genesis();
        receiver.wait_for(Option::is_some).await.map(drop).map_err(|_| create_stopped_error())
    }

    /// The result changes when the node retires its replica ID.
    pub fn get_replica_id(&self) -> ReplicaId {
        self.shared.lock_state().replica
    }

    /// Does not wait for the event loop.
    pub fn read_clock(&self) -> ClockReading {
        let (batch_time, reading) = self.shared.lock_state().clock.clone();
        reading.add_duration(batch_time.elapsed())
    }

    /// The members, including this node, in order of name.
    pub fn watch_members(&self) -> watch::Receiver<Arc<Vec<Member>>> {
        self.shared.members.subscribe()
    }

    pub fn watch_genesis(&self) -> watch::Receiver<Option<Arc<Genesis>>> {
        self.shared.genesis.subscribe()
    }

    /// The highest version that any node has raised since the swarm's last complete restart.
    pub fn watch_catalog_version(&self) -> watch::Receiver<u64> {
        self.shared.catalog_version.subscribe()
    }

    /// Returns the version that this node's catalog must have, or `None` if no peer has recently
    /// confirmed that.
    pub fn get_required_catalog_version(&self) -> Option<u64> {
        let state = self.shared.lock_state();
        let (batch_time, knowledge) = state.catalog_knowledge;
        knowledge.get_required_version(batch_time + state.clock.0.elapsed())
    }

    /// Returns the recent share of the time in which the event loop has run or waited for a CPU.
    pub fn get_utilization(&self) -> f32 {
        self.shared.lock_state().utilization
    }

    pub fn get_zone(&self) -> Option<String> {
        self.shared.lock_state().zone.clone()
    }

    /// True if this node sees no majority of the members, and none of its zone.
    pub fn is_isolated(&self) -> bool {
        let state = self.shared.lock_state();
        state.majority_margin == 0 && !state.has_zone_majority
    }

    /// True if this node sees a majority of its zone, but none of the members.
    pub fn is_zone_cut_off(&self) -> bool {
        let state = self.shared.lock_state();
        state.majority_margin == 0 && state.has_zone_majority
    }

    /// True if this node sees no majority of the members.
    pub fn is_in_minority(&self) -> bool {
        self.shared.lock_state().majority_margin == 0
    }

    /// Like [`Self::is_in_minority`], but a member counts as missing from its first missed ping.
    pub fn may_be_isolated(&self) -> bool {
        let state = self.shared.lock_state();
        state.majority_margin <= state.catalog_knowledge.1.silent_peer_count
    }

    /// Returns the newest first. An ID stays listed after the deletion of its files.
    pub fn list_retired_replicas(&self) -> Vec<ReplicaId> {
        self.shared.lock_state().retired_replicas.clone()
    }

    /// Deletes the files of the retired `replica`. Blocks on the disk.
    pub fn remove_retired_store(&self, replica: ReplicaId) -> StorageResult<()> {
        RetiredStore::remove_files(self.shared.file_system.clone(), replica)
    }

    pub fn raise_catalog_version(&self, version: u64) {
        if self.shared.raise_catalog_version(version) {
            self.queue_job(move |event_loop| {
                event_loop.runtime.get_membership_mut().raise_catalog_version(version);
            });
        }
    }

    /// Applies the placement rules of the catalog's `catalog_revision`.
    pub fn set_placement_rules(&self, rules: Arc<PlacementRules>, catalog_revision: u64) {
        self.queue_job(move |event_loop| {
            event_loop.runtime.get_membership_mut().set_placement_rules(rules, catalog_revision);
        });
    }

    /// Replaces the accepted swarm keys, and closes the sessions of all others.
    pub fn set_keys(&self, primary_key: SwarmKey, other_keys: Vec<SwarmKey>) {
        let mut state = self.shared.lock_state();
        (state.key, state.other_keys) = (primary_key.clone(), other_keys.clone());
        self.queue_job(move |event_loop| event_loop.runtime.set_keys(primary_key, &other_keys));
    }

    /// A draining node hands its cells to other hosts and keeps voting. Either value of
    /// `is_draining` cancels a decommissioning.
    pub async fn set_draining(&self, is_draining: bool) -> Result<(), CellError> {
        self.set_mode(if is_draining { Mode::Draining } else { Mode::Active }).await
    }

    /// Takes this node out of placement, so that its replicas move to other nodes.
    pub async fn decommission(&self) -> Result<(), CellError> {
        self.set_mode(Mode::Decommissioning).await
    }

    pub async fn get_statistics(&self) -> Result<NodeStatistics, CellError> {
        self.run_job(|event_loop| event_loop.get_statistics()).await
    }

    /// Returns the results of `select` for all replicas. Their summaries together can take megabytes.
    pub async fn filter_replicas<T: Send + 'static>(
        &self,
        select: impl FnMut(ReplicaSummary) -> Option<T> + Send + 'static,
    ) -> Result<Vec<T>, CellError> {
        self.run_job(|event_loop| event_loop.runtime.list_replicas().filter_map(select).collect())
            .await
    }

    pub fn get_type_registry(&self) -> &TypeRegistry {
        &self.shared.type_registry
    }

    /// Reads a small file in the data directory. Returns `None` if it is absent or damaged.
    pub async fn read_file(&self, name: &str) -> io::Result<Option<Bytes>> {
        let name = name.to_owned();
        let content = self.access_files(move |files| files.read_recomputable_file(&name)).await?;
        Ok(content.map(Bytes::from))
    }

    /// Replaces a small file in the data directory, atomically and durably.
    pub async fn write_file(&self, name: &str, content: Bytes) -> io::Result<()> {
        let name = name.to_owned();
        self.access_files(move |files| files.write_file(&name, &content)).await
    }

    /// Runs `operation` on a thread that may block.
    pub async fn access_files<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&NamedFiles) -> StorageResult<T> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.shared.files.clone();
        run_blocking(move || operation(&files)).await.map_err(io::Error::other)
    }

    /// Hands the hosted cells over, announces the exit and ends the event loop. Takes at most a few
    /// seconds. The task from [`crate::start_node`] then closes the store.
    pub async fn shut_down(&self) {
        self.queue_job(EventLoop::start_shutdown);
        self.shared.jobs.closed().await;
    }

    pub(crate) fn queue_job(&self, job: impl FnOnce(&mut EventLoop) + Send + 'static) {
        let _ = self.shared.jobs.send(Box::new(job));
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut EventLoop) -> T + Send + 'static,
    ) -> Result<T, CellError> {
        let (sender, receiver) = oneshot::channel();
        self.queue_job(|event_loop| drop(sender.send(job(event_loop))));
        receiver.await.map_err(|_| create_stopped_error())
    }

    async fn set_mode(&self, mode: Mode) -> Result<(), CellError> {
        self.run_job(move |event_loop| event_loop.runtime.get_membership_mut().set_mode(mode)).await
    }

    fn queue_request(
        &self,
        request: Request,
        timeout: Duration,
        policy: OverloadPolicy,
        channel: ResultChannel,
    ) {
        let responder = Responder::new(channel);
        let submission =
            Submission { request, submit_time: Instant::now(), timeout, policy, responder };
        if let Err(TrySendError::Full(mut submission)) =
            self.shared.submissions.try_send(submission)
        {
            submission.responder.send_result(Err(ErrorCode::Overloaded.with_message(format!(
                "the node has {MAX_QUEUED_REQUESTS} queued requests; retry later"
            ))));
        }
    }
}
