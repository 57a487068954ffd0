//! The channels and state that connect handles to the event loop. They outlive a retirement.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_engine::TypeRegistry;
use cellswarm_membership::{CatalogKnowledge, Genesis, Member};
use cellswarm_protocol::OverloadPolicy;
use cellswarm_storage::{FileSystem, NamedFiles};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{
    CellError, CellResult, ClockReading, ErrorCode, ReplicaId, Request, SinkAttempt, SinkOutcome,
    Timestamp,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::event_loop::EventLoop;
use crate::{NodeConfig, TaggedResult};

pub const MAX_QUEUED_REQUESTS: usize = 8192;

/// Runs on the event loop, between two inputs.
pub type Job = Box<dyn FnOnce(&mut EventLoop) + Send>;
pub type Service =
    Arc<dyn Fn(ReplicaId, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;

pub type SinkHandler =
    Arc<dyn Fn(SinkAttempt) -> Pin<Box<dyn Future<Output = SinkOutcome> + Send>> + Send + Sync>;

pub struct Shared {
    pub submissions: mpsc::Sender<Submission>,
    pub jobs: mpsc::UnboundedSender<Job>,
    pub members: watch::Sender<Arc<Vec<Member>>>,
    pub genesis: watch::Sender<Option<Arc<Genesis>>>,
    pub catalog_version: watch::Sender<u64>,
    pub type_registry: TypeRegistry,
    pub files: NamedFiles,
    pub file_system: Arc<dyn FileSystem>,
    state: Mutex<MutableState>,
}

pub struct MutableState {
    pub replica: ReplicaId,
    pub retired_replicas: Vec<ReplicaId>,
    pub key: SwarmKey,
    pub other_keys: Vec<SwarmKey>,
    pub services: BTreeMap<u8, Service>,
    pub sink_handler: Option<SinkHandler>,
    /// The clocks at the start of the latest batch.
    pub clock: (Instant, ClockReading),
    /// As of the same batch, with its time.
    pub catalog_knowledge: (Timestamp, CatalogKnowledge),
    /// The number of further members without which this node would see no majority.
    pub majority_margin: usize,
    pub utilization: f32,
    /// This node's zone, and whether it sees a majority of that.
    pub zone: Option<String>,
    pub has_zone_majority: bool,
}

pub struct Receivers {
    pub submissions: mpsc::Receiver<Submission>,
    pub jobs: mpsc::UnboundedReceiver<Job>,
}

impl Shared {
    pub fn new(
        config: &NodeConfig,
        replica: ReplicaId,
        files: NamedFiles,
        file_system: Arc<dyn FileSystem>,
    ) -> (Arc<Self>, Receivers) {
        let (submission_sender, submissions) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (job_sender, jobs) = mpsc::unbounded_channel();
        let (key, other_keys) = (config.key.clone(), config.other_keys.clone());
        let shared = Self {
            submissions: submission_sender,
            jobs: job_sender,
            members: watch::Sender::default(),
            genesis: watch::Sender::default(),
            catalog_version: watch::Sender::default(),
            type_registry: TypeRegistry::default(),
            files,
            file_system,
            state: Mutex::new(MutableState {
                replica,
                retired_replicas: Vec::new(),
                key,
                other_keys,
                services: BTreeMap::new(),
                sink_handler: None,
                clock: (Instant::now(), ClockReading::from_timestamp(Timestamp(0))),
                catalog_knowledge: Default::default(),
                majority_margin: 0,
                utilization: 0.0,
                zone: None,
                has_zone_majority: false,
            }),
        };
        (Arc::new(shared), Receivers { submissions, jobs })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, MutableState> {
        self.state.lock().expect("no holder of the lock can panic")
    }

    /// Returns true if `version` is higher than the previous one.
    pub fn raise_catalog_version(&self, version: u64) -> bool {
        self.catalog_version
            .send_if_modified(|current| std::mem::replace(current, version.max(*current)) < version)
    }
}

pub struct Submission {
    pub request: Request,
    pub submit_time: Instant,
    pub timeout: Duration,
    pub policy: OverloadPolicy,
    pub responder: Responder,
}

pub enum ResultChannel {
    Single(oneshot::Sender<CellResult>),
    Tagged(u64, mpsc::UnboundedSender<TaggedResult>),
}

/// Delivers exactly one result: `unavailable`, if it is dropped before [`Self::send_result`].
pub struct Responder(Option<ResultChannel>);

impl Responder {
    pub fn new(channel: ResultChannel) -> Self {
        Self(Some(channel))
    }

    /// Discards `result` if the caller no longer waits.
    pub fn send_result(&mut self, result: CellResult) {
        match self.0.take() {
            Some(ResultChannel::Single(sender)) => drop(sender.send(result)),
            Some(ResultChannel::Tagged(tag, sender)) => drop(sender.send((tag, result))),
            None => {}
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.send_result(Err(create_stopped_error()));
        }
    }
}

pub fn create_stopped_error() -> CellError {
    ErrorCode::Unavailable.with_message(
        "the node is stopping or restarting; the outcome is unknown, retry through another node",
    )
}
