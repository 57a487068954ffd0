//! The calls between the MQTT servers of different nodes. No promise depends on their delivery.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::{DropList, DroppedMessages};
use cellswarm_control::ServiceId;
use cellswarm_types::{CellError, Priority, ReplicaId};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::MqttServer;
use crate::session::Signal;
use crate::session_store::{ClientKey, ReplicaCopy, decode_value, encode_value, read_local_copy};

/// Covers a pause that is too short for gossip to notice. After a longer one, the node itself
/// verifies all of its connections.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_QUERIES: usize = 16;
const MAX_LISTED_DROPS: usize = 1000;

#[derive(Serialize, Deserialize)]
enum PeerRequest {
    /// Makes the client's connection check that it still owns its record.
    VerifyOwnership(ClientKey),
    /// Returns those of the clients that are connected or connecting.
    SelectConnected(Vec<ClientKey>),
    ListDrops,
    /// Returns what this node's replica stores of the client's record.
    ReadReplicaCopy(ClientKey),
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
            PeerRequest::VerifyOwnership(client_key) => {
                self.registry.signal_client(client_key, Signal::VerifyOwnership);
                Bytes::new()
            }
            PeerRequest::SelectConnected(mut clients) => {
                clients.retain(|&client_key| self.registry.contains_client(client_key));
                encode_value(&clients)
            }
            PeerRequest::ReadReplicaCopy(client_key) => {
                encode_value(&read_local_copy(self, client_key).await)
            }
            PeerRequest::ListDrops => encode_value(&self.drops.lock().list_drops()),
        }
    }

    async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: ReplicaId,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<T, CellError> {
        let (service, request) = (ServiceId::Mqtt as u8, encode_value(&request));
        decode_value(
            &self
                .control
                .node()
                .call_peer(peer, service, Priority::Background, request, timeout)
                .await?,
        )
    }

    /// Tells `node` that its connection of the client may have lost the record.
    pub(crate) fn notify_previous_owner(self: &Arc<Self>, node: ReplicaId, client_key: ClientKey) {
        let members = self.control.get_members();
        if members.iter().any(|member| member.profile.replica == node && member.is_alive())
            && let Ok(permit) = self.notification_permits.clone().try_acquire_owned()
        {
            let (server, request) = (self.clone(), PeerRequest::VerifyOwnership(client_key));
            tokio::spawn(async move {
                _ = server.call_peer::<()>(node, request, NOTIFICATION_TIMEOUT).await;
                drop(permit);
            });
        }
    }

    pub(crate) async fn query_connected_clients(
        &self,
        node: ReplicaId,
        clients: Vec<ClientKey>,
    ) -> Result<Vec<ClientKey>, CellError> {
        self.call_peer(node, PeerRequest::SelectConnected(clients), QUERY_TIMEOUT).await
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
        let members = self.control.get_members();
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
