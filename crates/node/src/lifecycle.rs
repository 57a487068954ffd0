//! Starts a node, and restarts it under a new replica ID after a rollback or corruption.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_runtime::{Settings, StoredState, open_store};
use cellswarm_storage::{
    OpenMode, Origin, OsFileSystem, StorageResult, Store, StoreOptions, read_hardware_id,
};
use cellswarm_types::ReplicaId;
use tokio::task::{JoinError, JoinHandle, JoinSet};

use crate::address::{JoinAddresses, choose_advertised_address, follow_address_changes};
use crate::cpu_monitor::monitor_cpu_time;
use crate::discovery::Discovery;
use crate::event_loop::EventLoop;
use crate::memory_monitor::monitor_memory;
use crate::shared::{Receivers, Shared};
use crate::socket::DatagramPort;
use crate::{NodeConfig, NodeError, NodeHandle, PendingConversion, wall_clock};

/// Bytes that are unreadable in this many opens of the store count as damage.
const MAX_OPEN_ATTEMPT_COUNT: u32 = 6;
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct Node {
    config: NodeConfig,
    local_address: SocketAddr,
    advertised_address: SocketAddr,
    join_addresses: JoinAddresses,
    file_system: Arc<OsFileSystem>,
    port: DatagramPort,
    discovery: Option<Discovery>,
    handle: NodeHandle,
    receivers: Receivers,
}

/// Opens the data directory and the UDP port, and spawns the node's task. That task ends after
/// [`NodeHandle::shut_down`] or with a fatal error. The directory stays locked until the task has
/// ended and every handle is dropped.
pub async fn start_node(
    config: NodeConfig,
) -> Result<(NodeHandle, JoinHandle<Result<(), NodeError>>), NodeError> {
    config.create_profile(ReplicaId::default(), config.listen_address).validate()?;
    let join_addresses = JoinAddresses::parse(&config.join_addresses)?;
    if PendingConversion::inspect(&config).await?.is_some() {
        return Err(NodeError::ConversionNotPermitted(config.data_directory));
    }
    let data_directory = config.data_directory.clone();
    let file_system = Arc::new(run_blocking(move || OsFileSystem::open(&data_directory)).await?);
    let convert_error = |cause| NodeError::Bind { address: config.listen_address, cause };
    let port = DatagramPort::bind(config.listen_address).map_err(convert_error)?;
    let local_address = port.get_local_address().map_err(convert_error)?;
    let advertised_address = choose_advertised_address(&config, local_address, &join_addresses)?;
    let discovery = Discovery::bind(&config)?;

    let (store, stored) = recover_store(file_system.clone(), config.open_mode).await?;
    let (shared, receivers) = Shared::new(
        &config,
        stored.recovered.replica,
        store.get_named_files(),
        file_system.clone(),
    );
    let handle = NodeHandle { shared };
    let node = Node {
        config,
        local_address,
        advertised_address,
        join_addresses,
        file_system,
        port,
        discovery,
        handle: handle.clone(),
        receivers,
    };
    let event_loop = node.create_event_loop(store, stored)?;
    // The event loop limits its own batches, and tokio's budget would only cut them short.
    Ok((handle, tokio::spawn(tokio::task::unconstrained(node.run_boots(event_loop)))))
}

impl Node {
    async fn run_boots(mut self, mut event_loop: EventLoop) -> Result<(), NodeError> {
        let mut discovery_task = JoinSet::new();
        if let Some(discovery) = self.discovery.take() {
            discovery_task.spawn(discovery.run_rounds(self.handle.clone()));
        }
        loop {
            let _input_tasks = self.spawn_input_tasks();
            let result = event_loop.run_until_stopped(&mut self.port, &mut self.receivers).await;
            event_loop.close_store().await;
            let Err(reason) = result else { return Ok(()) };
            let Some(mode) = reason.get_open_mode() else { return Err(NodeError::Stopped(reason)) };
            tracing::error!(%reason, "reopening the data directory");
            let (store, stored) = recover_store(self.file_system.clone(), mode).await?;
            if stored.recovered.origin != Origin::Existing {
                tracing::error!(%reason, "retiring the replica ID");
            }
            event_loop = self.create_event_loop(store, stored)?;
        }
    }

    /// Dropping the result ends the tasks.
    fn spawn_input_tasks(&self) -> JoinSet<()> {
        let (addresses, handle) = (self.join_addresses.clone(), self.handle.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(addresses.clone().resolve_periodically(handle.clone(), self.local_address));
        tasks.spawn(wall_clock::sample_periodically(handle.clone()));
        tasks.spawn(monitor_cpu_time(handle.clone()));
        let config = self.config.clone();
        tasks.spawn(monitor_memory(
            handle.clone(),
            config.memory_limit_bytes,
            config.value_cache_bytes,
        ));
        tasks.spawn(follow_address_changes(config, self.local_address, addresses, handle));
        tasks
    }

    fn create_event_loop(&self, store: Store, stored: StoredState) -> Result<EventLoop, NodeError> {
        let (replica, address) = (stored.recovered.replica, self.advertised_address);
        if let Origin::Retired { reason } = &stored.recovered.origin {
            tracing::warn!(%replica, reason, "new replica ID; peers will restore the replicas");
        }
        let replica_count = stored.recovered.cells.len();
        tracing::info!(name = self.config.name, %replica, %address, replica_count, "node started");
        let shared = self.handle.shared.clone();
        shared.lock_state().retired_replicas = stored.recovered.retired_replicas.clone();
        let settings = Settings {
            profile: self.config.create_profile(replica, address),
            key: shared.lock_state().key.clone(),
            join_addresses: self.join_addresses.literal_addresses.clone(),
            grace_period: self.config.grace_period,
            value_cache_bytes: self.config.value_cache_bytes,
            awake_replica_count: cellswarm_protocol::Settings::DEFAULT_AWAKE_REPLICA_COUNT,
            max_inbox_bytes: cellswarm_protocol::Settings::DEFAULT_MAX_INBOX_BYTES,
            hot_ingress_count: cellswarm_protocol::Settings::DEFAULT_HOT_INGRESS_COUNT,
            prefix_quota: self.config.prefix_quota,
        };
        EventLoop::new(shared, &self.config, settings, store, stored)
    }
}

impl Drop for Node {
    /// Services hold handles, which would otherwise keep the data directory locked.
    fn drop(&mut self) {
        self.handle.shared.lock_state().services.clear();
    }
}

async fn recover_store(
    file_system: Arc<OsFileSystem>,
    mode: OpenMode,
) -> StorageResult<(Store, StoredState)> {
    let open = |treats_unreadable_as_corrupt| {
        let (file_system, hardware_id) = (file_system.clone(), read_hardware_id());
        let defaults = StoreOptions::new(rand::random());
        let options = StoreOptions {
            mode,
            hardware_id,
            // `start_node` has checked the permit.
            permits_conversion: true,
            treats_unreadable_as_corrupt,
            ..defaults
        };
        run_blocking(|| open_store(file_system, options))
    };
    for _ in 1..MAX_OPEN_ATTEMPT_COUNT {
        match open(false).await {
            Err(error) if error.is_unreadable() => tracing::warn!(%error, "retrying the start"),
            result => return result,
        }
        tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
    }
    open(true).await
}

/// Runs `operation` on a thread that may block, and propagates its panic.
pub async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The tokio runtime is shutting down, and drops the calling task next.
        Err(Err(_)) => std::future::pending().await,
    }
}
