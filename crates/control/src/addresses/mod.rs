//! Floating addresses: their pool in the catalog, this node's part in their election, and its report.

mod driver;
mod pool;
mod report;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use cellswarm_floating::{ConnectionRegistry, Election, HostNetwork};
use parking_lot::Mutex;

use crate::{CatalogStore, Swarm};

struct AddressService {
    election: Mutex<Election>,
    /// The error says why this node can hold no address.
    network: Result<Arc<HostNetwork>, String>,
}

impl AddressService {
    /// Runs `operation` on a thread that may block.
    async fn access_network<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&HostNetwork) -> T + Send + 'static,
    ) -> Result<T, String> {
        let network = self.network.clone()?;
        tokio::task::spawn_blocking(move || operation(&network))
            .await
            .map_err(|error| error.to_string())
    }
}

fn open_network(has_wildcard_listeners: bool, has_mqtt: bool) -> Result<Arc<HostNetwork>, String> {
    // The program that has the port would receive the publishes of the address's devices.
    if !has_mqtt {
        return Err("the node serves no MQTT; free port 1883 or set --mqtt".into());
    }
    if !has_wildcard_listeners {
        return Err("--http and --mqtt must listen on 0.0.0.0".into());
    }
    HostNetwork::open().map(Arc::new).map_err(|error| {
        format!("the process needs CAP_NET_ADMIN, CAP_NET_RAW and packet sockets ({error})")
    })
}

/// Manages the pool of floating addresses, and holds this node's share.
pub struct FloatingAddressService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
    connections: ConnectionRegistry,
    service: OnceLock<AddressService>,
}

impl FloatingAddressService {
    pub(crate) fn new(swarm: &Swarm, catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            catalog: catalog.clone(),
            connections: ConnectionRegistry::default(),
            service: OnceLock::new(),
        })
    }

    /// The listeners add each connection here, so that its client notices a move of its address.
    pub fn client_connections(&self) -> &ConnectionRegistry {
        &self.connections
    }

    /// Holds this node's share of the floating addresses until `stop_signal` completes, and then
    /// hands them over. Call it once, when the listeners accept connections.
    ///
    /// A node that reaches no majority awaits `notify_cut_off` before it resets their connections.
    pub async fn serve_floating_addresses<F: Future<Output = ()>>(
        self: Arc<Self>,
        node_name: String,
        has_wildcard_listeners: bool,
        has_mqtt: bool,
        stop_signal: impl Future<Output = ()>,
        notify_cut_off: impl Fn() -> F,
    ) {
        let service = self.service.get_or_init(|| {
            let connections = self.connections.clone();
            AddressService {
                election: Election::new(Instant::now(), node_name, connections, rand::random())
                    .into(),
                network: open_network(has_wildcard_listeners, has_mqtt),
            }
        });
        self.run_election(service, stop_signal, notify_cut_off).await;
    }

    pub(crate) fn start_address_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_address_probe);
        self.swarm.register_service(self, Self::handle_address_check);
    }
}
