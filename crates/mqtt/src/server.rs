//! The state that all MQTT connections of a node share.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use cellswarm_control::Control;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;
use crate::handshake::{Refusal, accept_client};
use crate::metrics::MqttMetrics;
use crate::route_table::RouteTable;
use crate::session::{ClientKey, Session};
use crate::wire::{ByteStream, PacketStream};

pub struct MqttServer {
    pub metrics: MqttMetrics,
    pub(crate) control: Arc<Control>,
    pub(crate) shutdown: CancellationToken,
    routes: Mutex<Arc<RouteTable>>,
    sessions: Mutex<HashMap<ClientKey, Weak<Session>>>,
}

impl MqttServer {
    pub fn new(control: Arc<Control>, shutdown: CancellationToken) -> Self {
        let routes = Mutex::new(Arc::new(RouteTable::new(&control.get_catalog())));
        Self {
            metrics: MqttMetrics::default(),
            control,
            shutdown,
            routes,
            sessions: Mutex::default(),
        }
    }

    /// Serves one client until its connection ends. With a `refusal`, only reports that.
    pub async fn serve_connection(
        self: Arc<Self>,
        stream: impl ByteStream,
        refusal: Option<Refusal>,
    ) {
        let mut packets = PacketStream::new(stream);
        let Some((session, connect)) = accept_client(&self, &mut packets, refusal).await else {
            return;
        };
        let previous = self.sessions.lock().insert(session.client_key, Arc::downgrade(&session));
        if let Some(previous) = previous.and_then(|previous| previous.upgrade()) {
            previous.takeover.cancel();
        }
        self.metrics.connections.inc();
        Connection::new(packets, session.clone(), *connect).serve_client().await;
        self.metrics.connections.dec();
        let mut sessions = self.sessions.lock();
        if sessions
            .get(&session.client_key)
            .is_some_and(|current| current.as_ptr() == Arc::as_ptr(&session))
        {
            sessions.remove(&session.client_key);
        }
    }

    /// Returns the routes of this node's current catalog.
    pub(crate) fn get_routes(&self) -> Arc<RouteTable> {
        let catalog = self.control.get_catalog();
        let mut routes = self.routes.lock();
        if routes.revision < catalog.revision {
            *routes = Arc::new(RouteTable::new(&catalog));
        }
        routes.clone()
    }
}
