//! The state that all connections of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::http::HeaderValue;
use cellswarm_control::Control;
use cellswarm_membership::Profile;
use cellswarm_mqtt::MqttServer;
use cellswarm_sinks::SinkService;
use cellswarm_types::ReplicaId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::NodeSettings;
use crate::call_slots::CallSlots;
use crate::initial_limit::InitialLimit;
use crate::listener::ConnectionLimit;
use crate::metrics::HttpMetrics;
use crate::stall_monitor::StallMonitor;
use crate::tls::{HandshakeThrottle, TlsServer};

pub struct ServerState {
    pub control: Arc<Control>,
    pub metrics: HttpMetrics,
    pub mqtt: Arc<MqttServer>,
    pub initial_limit: Arc<InitialLimit>,
    pub sinks: Arc<SinkService>,
    pub tls: TlsServer,
    pub handshake_throttle: HandshakeThrottle,
    pub connection_limit: ConnectionLimit,
    pub call_slots: CallSlots,
    pub stall_monitor: Arc<StallMonitor>,
    pub connection_tasks: TaskTracker,
    /// Cancelled when the node starts to stop. Connections then finish their requests and close.
    pub shutdown: CancellationToken,
    host_names: Mutex<BTreeMap<ReplicaId, HeaderValue>>,
    start_time: Instant,
    /// Random, so that the time of another process at the same address is far from this one's.
    start_node_time_ms: u64,
}

impl ServerState {
    pub fn new(control: Arc<Control>, settings: &NodeSettings) -> Self {
        let connection_limit = ConnectionLimit::new(settings.max_connections);
        let shutdown = CancellationToken::new();
        Self {
            mqtt: MqttServer::start(control.clone(), shutdown.clone()),
            initial_limit: InitialLimit::new().into(),
            sinks: SinkService::start(control.clone()),
            control,
            metrics: HttpMetrics::default(),
            tls: TlsServer::new(settings.tls_name.clone()),
            handshake_throttle: HandshakeThrottle::default(),
            call_slots: CallSlots::new(connection_limit.max_connections),
            connection_limit,
            stall_monitor: Arc::new(StallMonitor::new(Instant::now())),
            connection_tasks: TaskTracker::new(),
            shutdown,
            host_names: Mutex::default(),
            start_time: Instant::now(),
            // JavaScript's integers are exact below 2^53.
            start_node_time_ms: rand::random_range(0..1 << 52),
        }
    }

    pub fn read_node_time_ms(&self) -> u64 {
        self.start_node_time_ms + self.start_time.elapsed().as_millis() as u64
    }

    pub fn find_profile(&self, replica: ReplicaId) -> Option<Profile> {
        let members = self.control.swarm.get_members();
        members
            .iter()
            .map(|member| &member.profile)
            .find(|profile| profile.replica == replica)
            .cloned()
    }

    /// Returns the node name of `replica`, without a scan of the member table for each response.
    pub fn get_host_name(&self, replica: ReplicaId) -> Option<HeaderValue> {
        let mut names = self.host_names.lock();
        if let Some(name) = names.get(&replica) {
            return Some(name.clone());
        }
        let name = HeaderValue::try_from(self.find_profile(replica)?.name).ok()?;
        names.insert(replica, name.clone());
        Some(name)
    }

    pub async fn invalidate_host_names(self: Arc<Self>) {
        let mut members = self.control.node().watch_members();
        while members.changed().await.is_ok() {
            self.host_names.lock().clear();
        }
    }
}
