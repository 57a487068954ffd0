//! One node as the client sees it: its endpoint, its binary connection and its health.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::paths;
use hyper::Method;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::health::Health;
use crate::hedging::NodeDelays;
use crate::http::{CONNECT_TIMEOUT, Endpoint};
use crate::message::CellRequest;
use crate::pipeline::Pipeline;
use crate::{ClientError, ErrorCode, Protocol, Reply};

pub(crate) struct Node {
    pub endpoint: Endpoint,
    pub health: Arc<Health>,
    pub delays: Mutex<NodeDelays>,
    protocol: Protocol,
    pipeline: Mutex<Option<Arc<Pipeline>>>,
    pipeline_open_time: Mutex<Option<Instant>>,
}

impl Node {
    pub fn new(endpoint: Endpoint, protocol: Protocol) -> Arc<Self> {
        let health = Arc::new(Health::new_unverified());
        Arc::new(Self {
            endpoint,
            health,
            delays: Mutex::default(),
            protocol,
            pipeline: Mutex::default(),
            pipeline_open_time: Mutex::default(),
        })
    }

    /// Returns true if the node is responsive. Otherwise starts a probe, if one is due.
    pub fn check_health(self: &Arc<Self>) -> bool {
        let is_responsive = self.health.get_silence_start_time().is_some();
        if !is_responsive && self.health.try_start_probe() {
            match self.protocol {
                // The old connection may be in a long TCP backoff. It closes with its last request.
                Protocol::Binary => *self.pipeline.lock() = Some(self.open_pipeline()),
                Protocol::Http => drop(tokio::spawn(self.clone().probe_readiness(CONNECT_TIMEOUT))),
            }
        }
        is_responsive
    }

    pub async fn send_cell_request(
        &self,
        request: CellRequest<'_>,
        timeout: Duration,
    ) -> Result<Reply, ClientError> {
        match self.protocol {
            Protocol::Binary => self.get_pipeline().send_cell_request(request, timeout).await,
            // Boxed, because this future is several times the size of the binary one.
            Protocol::Http => Box::pin(self.endpoint.send_cell_request(request, timeout))
                .await
                .inspect_err(|error| {
                    if error.get_code() == ErrorCode::Overloaded {
                        self.health.mark_responsive();
                    }
                }),
        }
    }

    pub fn close_connection(&self) {
        self.pipeline.lock().take();
    }

    pub fn is_connecting(&self) -> bool {
        self.pipeline.lock().as_ref().is_some_and(|pipeline| !pipeline.is_connected())
    }

    pub fn has_reconnected_since(&self, time: Instant) -> bool {
        *self.pipeline_open_time.lock() > Some(time)
    }

    fn get_pipeline(&self) -> Arc<Pipeline> {
        let mut pipeline = self.pipeline.lock();
        pipeline.take_if(|pipeline| pipeline.is_closed());
        pipeline.get_or_insert_with(|| self.open_pipeline()).clone()
    }

    fn open_pipeline(&self) -> Arc<Pipeline> {
        *self.pipeline_open_time.lock() = Some(Instant::now());
        Arc::new(Pipeline::open(self.endpoint.clone(), self.health.clone()))
    }

    /// Marks the node as responsive if it is ready.
    async fn probe_readiness(self: Arc<Self>, timeout: Duration) {
        let request = self.endpoint.build_request(Method::GET, paths::READINESS, timeout);
        let response = self.endpoint.fetch_response(request, Bytes::new());
        if tokio::time::timeout(timeout, response).await.is_ok_and(|result| result.is_ok()) {
            self.health.mark_responsive();
        }
    }
}
