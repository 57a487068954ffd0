//! The calls between the MQTT servers of different nodes.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::{DropList, DroppedMessages};
use cellswarm_control::ServiceId;
use cellswarm_types::{CellError, Priority, ReplicaId};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::MqttServer;
use crate::announcements::Announcement;
use crate::client_list::{ClientPosition, ConnectionReport};
use crate::epoch::ConnectionEpoch;
use crate::retry::compute_retry_delay;
use crate::session::Signal;
use crate::session_store::{ClientKey, ReplicaCopy, decode_value, encode_value, read_local_copy};
use crate::shedding::DeviceLoad;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_QUERIES: usize = 16;
const MAX_LISTED_DROPS: usize = 1000;
const MAX_CLIENTS_PER_REQUEST: usize = 1024;
/// For a call to one of all live peers, or a call that is repeated.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// For a call that delays a CONNACK.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_CONCURRENT_SUCCESSOR_QUERIES: usize = 64;
const MAX_WAITING_ANNOUNCEMENTS: usize = 8 * MAX_CLIENTS_PER_REQUEST;
/// Limits a node to 200 calls a second for successor queries.
const SUCCESSOR_QUERY_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);

/// The connections of one node that must check that they still own their records.
#[derive(Clone, Serialize, Deserialize)]
enum ClientSelection {
    Listed(Vec<ClientKey>),
    /// Replaces a list of more than [`MAX_CLIENTS_PER_REQUEST`].
    All,
}

/// The next notification of each node. A node has an entry while a task notifies it.
#[derive(Default)]
pub struct Notifications(Mutex<HashMap<ReplicaId, Option<ClientSelection>>>);

/// Whether a live node has a later connection of a client.
#[derive(Clone, Copy, PartialEq)]
pub enum Successor {
    Present,
    Absent,
    /// Some live node has not answered, and no other has one.
    Unknown,
}

type ConnectionKey = (ClientKey, ConnectionEpoch);
type AnnouncedConnections = Vec<(ConnectionKey, Announcement)>;

/// The queries of the next round. Each belongs to a waiting connection or sweep, or is an announcement.
#[derive(Default)]
pub struct SuccessorQueries {
    queries: Mutex<Vec<(ConnectionKey, oneshot::Sender<Successor>)>>,
    requests: Notify,
}

#[derive(Serialize, Deserialize)]
enum PeerRequest {
    VerifyOwnership(ClientSelection),
    /// Passes `VerifyOwnership` on to a node that the caller cannot reach. Returns true on success.
    RelayVerification(ReplicaId, ClientSelection),
    /// Returns those of the clients that are connected or connecting, or have a local will.
    SelectConnected(Vec<ClientKey>),
    /// Returns those of the connections whose client has a later one or whose will is discarded, and
    /// closes the earlier ones. Each side adds what it knows about the client.
    SelectSuperseded(AnnouncedConnections),
    ListDrops,
    /// Returns what this node's replica stores of the client's record.
    ReadReplicaCopy(ClientKey),
    ReadAnnouncement(ClientKey),
    ListConnections(RangeInclusive<ClientPosition>),
    GetDeviceLoad,
}

impl MqttServer {
    pub(crate) fn register_peer_service(self: &Arc<Self>) {
        let server = self.clone();
        self.control.node().register_service(ServiceId::Mqtt as u8, move |_, request: Bytes| {
            let server = server.clone();
            async move {
                let Ok(request) = decode_value(&request) else { return Bytes::new() };
                server.handle_peer_request(request).await
            }
        });
    }

    async fn handle_peer_request(&self, request: PeerRequest) -> Bytes {
        match request {
            PeerRequest::VerifyOwnership(ClientSelection::Listed(clients)) => {
                for client_key in clients {
                    self.registry.signal_client(client_key, Signal::VerifyOwnership);
                }
                Bytes::new()
            }
            PeerRequest::VerifyOwnership(ClientSelection::All) => {
                self.registry.signal_all_clients(Signal::VerifyOwnership);
                Bytes::new()
            }
            PeerRequest::RelayVerification(node, clients) => {
                let request = PeerRequest::VerifyOwnership(clients);
                encode_value(&self.call_peer::<()>(node, request, SHORT_TIMEOUT).await.is_ok())
            }
            PeerRequest::SelectConnected(mut clients) => {
                self.local_wills.wait_until_loaded().await;
                clients.retain(|&client_key| {
                    self.registry.contains_client(client_key)
                        || self.local_wills.contains_client(client_key)
                });
                encode_value(&clients)
            }
            PeerRequest::SelectSuperseded(mut connections) => {
                connections.retain_mut(|((client_key, epoch), announcement)| {
                    self.announcements.insert_announcement(*client_key, *announcement);
                    self.registry.signal_earlier_connections(*client_key, *epoch);
                    *announcement = self.get_announcement(*client_key);
                    announcement.min_will_epoch > *epoch
                        || self.registry.has_later_connection(*client_key, *epoch)
                });
                encode_value(&connections)
            }
            PeerRequest::ReadReplicaCopy(client_key) => {
                encode_value(&read_local_copy(self, client_key).await)
            }
            PeerRequest::ReadAnnouncement(client_key) => {
                encode_value(&self.get_announcement(client_key))
            }
            PeerRequest::ListConnections(range) => {
                encode_value(&self.registry.list_connections(&range))
            }
            PeerRequest::GetDeviceLoad => encode_value(&self.shedder.get_load()),
            PeerRequest::ListDrops => encode_value(&self.drops.lock().list_drops()),
        }
    }

    async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: ReplicaId,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<T, CellError> {
        // An operator waits for a listing, which took 5 s longer at the background's share of a link.
        let is_listing = matches!(request, PeerRequest::ListConnections(_));
        let priority = if is_listing { Priority::Live } else { Priority::Background };
        let (service, request) = (ServiceId::Mqtt as u8, encode_value(&request));
        decode_value(
            &self.control.node().call_peer(peer, service, priority, request, timeout).await?,
        )
    }

    /// Tells `node` that its connection of the client may have lost the record.
    pub(crate) fn notify_previous_owner(self: &Arc<Self>, node: ReplicaId, client_key: ClientKey) {
        let mut notifications = self.notifications.0.lock();
        let next = notifications.entry(node).or_insert_with(|| {
            tokio::spawn(self.clone().send_notifications(node));
            None
        });
        match next.get_or_insert(ClientSelection::Listed(Vec::new())) {
            ClientSelection::Listed(clients) if clients.len() < MAX_CLIENTS_PER_REQUEST => {
                clients.push(client_key)
            }
            selection => *selection = ClientSelection::All,
        }
    }

    /// Repeats each notification until `node` has it or counts as failed. A node that learns that it
    /// counted as failed verifies all of its connections.
    async fn send_notifications(self: Arc<Self>, node: ReplicaId) {
        while let Some(clients) = self.take_notification(node) {
            while self.list_live_nodes().contains(&node)
                && !self.send_notification(node, &clients).await
            {
                sleep(compute_retry_delay(0)).await;
            }
        }
    }

    fn take_notification(&self, node: ReplicaId) -> Option<ClientSelection> {
        let mut notifications = self.notifications.0.lock();
        let clients = notifications.remove(&node)??;
        notifications.insert(node, None);
        Some(clients)
    }

    /// Tries the direct link, and then one other node. Returns true on success.
    async fn send_notification(&self, node: ReplicaId, clients: &ClientSelection) -> bool {
        let request = PeerRequest::VerifyOwnership(clients.clone());
        if self.call_peer::<()>(node, request, SHORT_TIMEOUT).await.is_ok() {
            return true;
        }
        let endpoints = [node, self.control.node().get_replica_id()];
        let relays = self.list_live_nodes().into_iter().filter(|other| !endpoints.contains(other));
        let Some(relay) = relays.choose(&mut rand::rng()) else { return false };
        let request = PeerRequest::RelayVerification(node, clients.clone());
        self.call_peer(relay, request, QUERY_TIMEOUT).await.unwrap_or(false)
    }

    pub(crate) fn list_live_nodes(&self) -> Vec<ReplicaId> {
        let members = self.control.swarm.get_members();
        let live_members = members.iter().filter(|member| member.is_alive());
        live_members.map(|member| member.profile.replica).collect()
    }

    /// Asks all live nodes, because a record lacks a connection that was accepted during its outage.
    pub(crate) async fn find_successor(
        &self,
        client_key: ClientKey,
        epoch: ConnectionEpoch,
    ) -> Successor {
        let (sender, receiver) = oneshot::channel();
        self.successor_queries.queries.lock().push(((client_key, epoch), sender));
        self.successor_queries.requests.notify_one();
        receiver.await.unwrap_or(Successor::Unknown)
    }

    /// Learns what the live ones of `nodes` know about the client.
    pub(crate) async fn fetch_announcements(&self, client_key: ClientKey, nodes: &[ReplicaId]) {
        let live_nodes = self.list_live_nodes().into_iter().filter(|node| nodes.contains(node));
        let calls = live_nodes.map(|node| {
            self.call_peer(node, PeerRequest::ReadAnnouncement(client_key), HANDSHAKE_TIMEOUT)
        });
        for announcement in join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten() {
            self.announcements.insert_announcement(client_key, announcement);
        }
    }

    /// Makes the live nodes remember `announcement` and close the client's earlier connections, while
    /// its record cannot. The claim later notifies a node that misses this.
    pub(crate) fn announce_connection(
        &self,
        client_key: ClientKey,
        epoch: ConnectionEpoch,
        announcement: Announcement,
    ) {
        self.announcements.insert_announcement(client_key, announcement);
        let mut queries = self.successor_queries.queries.lock();
        if queries.len() < MAX_WAITING_ANNOUNCEMENTS {
            queries.push(((client_key, epoch), oneshot::channel().0));
            self.successor_queries.requests.notify_one();
        }
    }

    /// Answers the waiting calls of [`Self::find_successor`] with one call to each node.
    pub(crate) async fn serve_successor_queries(self: Arc<Self>) {
        loop {
            let queries: Vec<_> = {
                let mut waiting = self.successor_queries.queries.lock();
                let count = waiting.len().min(MAX_CLIENTS_PER_REQUEST);
                waiting.drain(..count).collect()
            };
            if queries.is_empty() {
                self.successor_queries.requests.notified().await;
                continue;
            }
            let connections: Vec<_> = queries
                .iter()
                .map(|&(connection, _)| (connection, self.get_announcement(connection.0)))
                .collect();
            let nodes = self.list_live_nodes();
            let interval = sleep(SUCCESSOR_QUERY_INTERVAL_PER_MEMBER * nodes.len() as u32);
            let query_node = |node| {
                let request = PeerRequest::SelectSuperseded(connections.clone());
                self.call_peer::<AnnouncedConnections>(node, request, SHORT_TIMEOUT)
            };
            let mut replies = stream::iter(nodes)
                .map(query_node)
                .buffer_unordered(MAX_CONCURRENT_SUCCESSOR_QUERIES);
            let (mut superseded, mut default) = (HashSet::new(), Successor::Absent);
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(connections) => {
                        for (connection, announcement) in connections {
                            self.announcements.insert_announcement(connection.0, announcement);
                            superseded.insert(connection);
                        }
                    }
                    Err(_) => default = Successor::Unknown,
                }
            }
            for (connection, sender) in queries {
                let is_present = superseded.contains(&connection);
                _ = sender.send(if is_present { Successor::Present } else { default });
            }
            interval.await;
        }
    }

    pub(crate) async fn query_connected_clients(
        &self,
        node: ReplicaId,
        clients: Vec<ClientKey>,
    ) -> Result<Vec<ClientKey>, CellError> {
        self.call_peer(node, PeerRequest::SelectConnected(clients), QUERY_TIMEOUT).await
    }

    pub(crate) async fn query_connections(
        &self,
        node: ReplicaId,
        range: RangeInclusive<ClientPosition>,
        timeout: Duration,
    ) -> Result<Vec<ConnectionReport>, CellError> {
        self.call_peer(node, PeerRequest::ListConnections(range), timeout).await
    }

    pub(crate) async fn query_device_load(&self, node: ReplicaId) -> Result<DeviceLoad, CellError> {
        self.call_peer(node, PeerRequest::GetDeviceLoad, SHORT_TIMEOUT).await
    }

    pub(crate) async fn query_replica_copy(
        &self,
        node: ReplicaId,
        client_key: ClientKey,
        timeout: Duration,
    ) -> Option<ReplicaCopy> {
        self.call_peer(node, PeerRequest::ReadReplicaCopy(client_key), timeout).await.ok()?
    }

    /// Collects the recent drops of all nodes.
    pub async fn collect_drops(&self) -> DropList {
        let members = self.control.swarm.get_members();
        let query_member = |index: usize| {
            let member = &members[index];
            async move {
                let query = self.call_peer::<Vec<DroppedMessages>>(
                    member.profile.replica,
                    PeerRequest::ListDrops,
                    QUERY_TIMEOUT,
                );
                let drops = if member.is_alive() { query.await.ok() } else { None };
                (member.profile.name.clone(), drops)
            }
        };
        let indices = (0..members.len())
            .filter(|&index| members[index].is_alive() || members[index].is_in_placement());
        let indices: Vec<_> = indices.collect();
        let mut replies =
            stream::iter(indices).map(query_member).buffer_unordered(MAX_CONCURRENT_QUERIES);
        let mut list = DropList::default();
        while let Some((node, drops)) = replies.next().await {
            match drops {
                None => list.unreachable_nodes.push(node),
                Some(drops) => list.drops.extend(
                    drops.into_iter().map(|drops| DroppedMessages { node: node.clone(), ..drops }),
                ),
            }
            list.drops.sort_by_key(|drops| drops.age_ms);
            list.drops.truncate(MAX_LISTED_DROPS);
        }
        list
    }
}
