//! What a client's record may lack, because it was unavailable when the client connected or left.
//!
//! The client's node announces that to all live nodes, and keeps it on its own disk until the record
//! has it. Each node remembers the latest announcements, for the time in between.
//!
//! # Invariant
//!
//! Every epoch is a lower bound, and stays true. So announcements merge in any order, and
//! an old one has no effect on a later connection.

use std::collections::HashMap;
use std::time::Duration;

use cellswarm_types::ReplicaId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::MqttServer;
use crate::epoch::ConnectionEpoch;
use crate::session_store::ClientKey;

/// The capacity of a hash table with 4,096 buckets.
const MAX_GENERATION_LENGTH: usize = 3584;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// The wills of all lower epochs are discarded.
    pub min_will_epoch: ConnectionEpoch,
    /// A session has ended if its last connection has a lower epoch.
    pub min_session_epoch: ConnectionEpoch,
    /// The node that has announced `min_session_epoch`.
    pub node: Option<ReplicaId>,
    /// The epoch of the latest connection with a persistent session.
    pub persistent_epoch: ConnectionEpoch,
}

impl Announcement {
    pub fn has_session_ended(&self) -> bool {
        self.min_session_epoch > self.persistent_epoch
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            min_will_epoch: self.min_will_epoch.max(other.min_will_epoch),
            min_session_epoch: self.min_session_epoch.max(other.min_session_epoch),
            node: (self.min_session_epoch, self.node).max((other.min_session_epoch, other.node)).1,
            persistent_epoch: self.persistent_epoch.max(other.persistent_epoch),
        }
    }
}

/// The current generation, then the previous one.
#[derive(Default)]
pub struct AnnouncementCache(Mutex<[HashMap<ClientKey, Announcement>; 2]>);

impl AnnouncementCache {
    pub fn insert_announcement(&self, client_key: ClientKey, announcement: Announcement) {
        if announcement == Announcement::default() {
            return;
        }
        let merged = announcement.merge(self.get_announcement(client_key));
        let [current, previous] = &mut *self.0.lock();
        if current.len() == MAX_GENERATION_LENGTH {
            *previous = std::mem::take(current);
        }
        current.insert(client_key, merged);
    }

    fn get_announcement(&self, client_key: ClientKey) -> Announcement {
        let generations = self.0.lock();
        let mut entries = generations.iter().filter_map(|generation| generation.get(&client_key));
        entries.next().copied().unwrap_or_default()
    }
}

impl MqttServer {
    /// Returns all that this node knows about the client without its record.
    pub(crate) fn get_announcement(&self, client_key: ClientKey) -> Announcement {
        let max_epoch = self.convert_to_epoch(self.get_swarm_time()).unwrap_or_default();
        let stored = self.local_wills.get_announcement(client_key, max_epoch);
        let min_will_epoch = self.registry.get_latest_epoch(client_key).unwrap_or_default();
        let connected = Announcement { min_will_epoch, ..Announcement::default() };
        stored.merge(connected).merge(self.announcements.get_announcement(client_key))
    }

    /// True if the client's session has ended, and the node that saw that still waits for the record.
    /// Once the record has the end, a new session can start without an announcement.
    pub(crate) async fn has_unrecorded_session_end(&self, client_key: ClientKey) -> bool {
        let known = self.get_announcement(client_key);
        let Some(node) = known.node.filter(|&node| node != self.control.node().get_replica_id())
        else {
            return known.has_session_ended() && self.local_wills.contains_client(client_key);
        };
        let query = timeout(QUERY_TIMEOUT, self.query_connected_clients(node, vec![client_key]));
        known.has_session_ended() && matches!(query.await, Ok(Ok(clients)) if !clients.is_empty())
    }
}
