//! The state that all MQTT connections of a node share.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_control::{Control, Deadline, MemoryBudget};
use cellswarm_membership::Incarnation;
use cellswarm_types::memory::STALLED_PUBLISH_BYTES;
use cellswarm_types::{
    CellError, CellName, CellResult, ErrorCode, MessageId, Operation, ReplicaId, Request, SenderId,
    SwarmTime,
};
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::announcements::AnnouncementCache;
use crate::client_list::MAX_CONCURRENT_PAGES;
use crate::drops::{DropReason, DropTable};
use crate::epoch::ConnectionEpoch;
use crate::handshake::{Refusal, accept_client};
use crate::metrics::MqttMetrics;
use crate::peers::{Notifications, SuccessorQueries};
use crate::retry::{
    OPERATION_TIMEOUT, RECOVERY_DURATION, compute_retry_delay, draw_recovery_delay,
    is_temporary_failure,
};
use crate::route_table::RouteTable;
use crate::session::{Registry, Signal};
use crate::session_store::{ClientKey, LocalWills, Sweeper, persist_local_wills, start_sweeps};
use crate::shedding::Shedder;
use crate::will::FinishedWillCalls;
use crate::wire::{ByteStream, PacketStream};

/// The connections that may still be finishing publishes or wills after their sockets have closed.
const MAX_CLOSED_CONNECTIONS: usize = 512;
/// After an outage, the nodes bring the records up to date within this time.
const RECORD_UPDATE_DURATION: Duration = Duration::from_secs(15);

pub struct MqttServer {
    pub metrics: MqttMetrics,
    pub(crate) control: Arc<Control>,
    pub(crate) shutdown: CancellationToken,
    pub(crate) registry: Registry,
    pub(crate) sweeper: Sweeper,
    pub(crate) shedder: Shedder,
    pub(crate) drops: Mutex<DropTable>,
    pub(crate) local_wills: LocalWills,
    pub(crate) announcements: AnnouncementCache,
    pub(crate) finished_will_calls: FinishedWillCalls,
    pub(crate) notifications: Notifications,
    pub(crate) successor_queries: SuccessorQueries,
    pub(crate) termination_permits: Semaphore,
    pub(crate) listing_permits: Semaphore,
    pub(crate) stalled_publish_budget: MemoryBudget,
    routes: Mutex<Arc<RouteTable>>,
    /// When this node or another member last became alive.
    last_return_time: Mutex<Instant>,
    /// When this node last regained a majority of the members.
    majority_return_time: Mutex<Option<Instant>>,
}

impl MqttServer {
    /// Starts the background tasks. They also serve the clients of failed nodes, so a node runs them
    /// even if it has no MQTT listener.
    pub fn start(control: Arc<Control>, shutdown: CancellationToken) -> Arc<Self> {
        let server = Arc::new(Self {
            metrics: MqttMetrics::default(),
            routes: Mutex::new(Arc::new(RouteTable::new(&control.catalog.get_catalog()))),
            control,
            shutdown,
            registry: Registry::default(),
            sweeper: Sweeper::default(),
            shedder: Shedder::default(),
            drops: Mutex::default(),
            stalled_publish_budget: MemoryBudget::new(STALLED_PUBLISH_BYTES),
            termination_permits: Semaphore::new(MAX_CLOSED_CONNECTIONS),
            listing_permits: Semaphore::new(MAX_CONCURRENT_PAGES),
            local_wills: LocalWills::default(),
            announcements: AnnouncementCache::default(),
            last_return_time: Mutex::new(Instant::now()),
            majority_return_time: Mutex::default(),
            finished_will_calls: FinishedWillCalls::default(),
            notifications: Notifications::default(),
            successor_queries: SuccessorQueries::default(),
        });
        server.register_peer_service();
        start_sweeps(&server);
        tokio::spawn(persist_local_wills(server.clone()));
        tokio::spawn(server.clone().serve_successor_queries());
        tokio::spawn(server.clone().distribute_signals());
        tokio::spawn(server.clone().run_shedding_rounds());
        server
    }

    /// Serves one client until its connection ends. With a `refusal`, only reports that.
    pub fn serve_connection<S: ByteStream>(
        self: Arc<Self>,
        stream: S,
        refusal: Option<Refusal>,
    ) -> impl Future<Output = ()> + use<S> {
        // Boxing keeps the state of the first and last phase out of every open connection's task.
        let handshake = Box::pin(accept_client(self, PacketStream::new(stream), refusal));
        async move {
            let Some(mut connection) = handshake.await else { return };
            let result = std::future::poll_fn(|context| connection.poll_exchange(context)).await;
            Box::pin(connection.close_connection(result)).await;
        }
    }

    /// Watches the node's state once, on behalf of all connections.
    async fn distribute_signals(self: Arc<Self>) {
        let mut catalog = self.control.catalog.watch_catalog();
        let mut members = self.control.node().watch_members();
        let mut incarnation = self.get_incarnation();
        let count_live_members =
            || self.control.swarm.get_members().iter().filter(|member| member.is_alive()).count();
        let mut live_count = count_live_members();
        let mut is_in_minority = self.control.node().is_in_minority();
        let mut verification_time = None;
        while !self.shutdown.is_cancelled() {
            tokio::select! {
                () = self.shutdown.cancelled() => {}
                Some(()) = OptionFuture::from(verification_time.map(sleep_until)) => {
                    verification_time = None;
                    self.registry.signal_all_clients(Signal::VerifyStatelessOwnership);
                }
                Ok(()) = catalog.changed() => self.registry.signal_all_clients(Signal::CatalogChanged),
                // A node raises its incarnation when it learns that others considered it failed.
                Ok(()) = members.changed() => {
                    if std::mem::replace(&mut incarnation, self.get_incarnation()) != incarnation {
                        self.registry.signal_all_clients(Signal::VerifyStatefulOwnership);
                        verification_time.get_or_insert(Instant::now() + draw_recovery_delay());
                        live_count = 0;
                    }
                    let was_in_minority = is_in_minority;
                    is_in_minority = self.control.node().is_in_minority();
                    if was_in_minority && !is_in_minority {
                        *self.majority_return_time.lock() = Some(Instant::now());
                    }
                    if std::mem::replace(&mut live_count, count_live_members()) < live_count {
                        *self.last_return_time.lock() = Instant::now();
                    }
                    if self.is_isolated() {
                        self.registry.signal_all_clients(Signal::Isolated);
                    }
                }
            }
        }
        self.registry.signal_all_clients(Signal::Shutdown);
    }

    /// True if a record may just have regained its majority, and still lack connections.
    pub(crate) fn has_member_recently_returned(&self) -> bool {
        self.last_return_time.lock().elapsed() < RECORD_UPDATE_DURATION
    }

    /// True while this node sees no majority of the members, and for a short time afterwards.
    pub(crate) fn is_recovering(&self) -> bool {
        self.control.node().is_in_minority()
            || self
                .majority_return_time
                .lock()
                .is_some_and(|time| time.elapsed() < RECOVERY_DURATION)
    }

    /// Returns the routes of this node's current catalog.
    pub(crate) fn get_routes(&self) -> Arc<RouteTable> {
        let catalog = self.control.catalog.get_catalog();
        let mut routes = self.routes.lock();
        if routes.revision < catalog.revision {
            *routes = Arc::new(RouteTable::new(&catalog));
        }
        routes.clone()
    }

    /// Returns the IDs under which a cell stores the sender `name`: its own, and one for each route.
    pub fn list_sender_ids(&self, name: &str) -> Vec<SenderId> {
        let (sender, routes) = (SenderId::from_name(name), self.get_routes());
        let routed = routes.list_method_routes().map(|route| route.qualify_sender(sender));
        let mut senders = Vec::from_iter(routed);
        senders.dedup();
        senders
    }

    /// Returns routes that have every change from before this call. Waits while the catalog has no
    /// majority, and during a restore, which has not stored all routes yet.
    pub(crate) async fn confirm_routes(&self) -> Arc<RouteTable> {
        let read_catalog =
            || self.control.catalog.refresh_catalog(Deadline::after(OPERATION_TIMEOUT));
        while read_catalog().await.and_then(|catalog| catalog.check_no_restore()).is_err() {
            tokio::time::sleep(compute_retry_delay(2)).await;
        }
        self.get_routes()
    }

    fn has_required_catalog(&self) -> bool {
        let version = self.control.node().get_required_catalog_version();
        version.is_some_and(|version| version <= self.control.catalog.get_catalog().revision)
    }

    /// True if a change of the catalog may have been confirmed to its operator without this node.
    pub(crate) fn may_have_stale_catalog(&self) -> bool {
        !self.has_required_catalog() || self.control.node().may_be_isolated()
    }

    /// Returns a read of `cell`, once this node has each change of the catalog that the answering
    /// nodes knew. It needs no majority of the catalog, so a cell stays available in a partition.
    pub(crate) async fn confirm_catalog_at_cell(
        &self,
        cell: CellName,
        client_key: ClientKey,
        deadline: Deadline,
    ) -> CellResult {
        // The read counts toward the client's share of the node. Anonymous calls would otherwise wait
        // behind the reads of all devices after an outage.
        let message_id = Some(MessageId::new(client_key.get_sender_id(), 0));
        let request = Request { message_id, ..Request::new(cell, Operation::GetVersion) };
        let result = self.control.node().submit(request, deadline.get_remaining_time()).await;
        while !result.as_ref().is_err_and(is_temporary_failure) && !self.has_required_catalog() {
            if deadline.get_remaining_time().is_zero() {
                return Err(ErrorCode::Unavailable.with_message("this node's catalog is outdated"));
            }
            tokio::time::sleep(compute_retry_delay(0)).await;
        }
        result
    }

    pub(crate) fn get_swarm_time(&self) -> SwarmTime {
        self.control.node().read_clock().swarm_time
    }

    pub(crate) fn convert_to_epoch(&self, time: SwarmTime) -> Result<ConnectionEpoch, CellError> {
        let creation_time = self.control.swarm.get_genesis()?.creation_time;
        Ok(ConnectionEpoch::from_swarm_age(time.saturating_sub(creation_time)))
    }

    pub(crate) fn get_incarnation(&self) -> Option<Incarnation> {
        let (members, replica) =
            (self.control.swarm.get_members(), self.control.node().get_replica_id());
        members
            .iter()
            .find(|member| member.profile.replica == replica)
            .map(|member| member.incarnation)
    }

    pub(crate) fn find_zone(&self, node: ReplicaId) -> Option<String> {
        let members = self.control.swarm.get_members();
        members.iter().find(|member| member.profile.replica == node)?.profile.zone.clone()
    }

    /// True if this node sees no majority of the members or of its zone, so its clients may do better elsewhere.
    pub(crate) fn is_isolated(&self) -> bool {
        self.control.node().is_isolated()
    }

    pub(crate) fn record_dropped_publish(
        &self,
        client_label: &str,
        topic: &str,
        reason: &DropReason,
    ) {
        self.metrics.record_dropped_publish(reason.name);
        self.drops.lock().record_drop(client_label, topic, reason);
    }
}
