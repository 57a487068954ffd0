//! Makes a new connection the owner of its client's record, and loads the session.
//!
//! # Invariant
//!
//! A connection's epoch follows from the arrival of its CONNECT, however long its claim takes.
//! Otherwise a slow claim could displace a later connection of the client, or its own next attempt.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::ClientState;
use cellswarm_types::{CellError, ErrorCode, SwarmTime};
use parking_lot::Mutex;

use super::{
    ABSENT_SESSION_ID, ClientKey, EntryKey, KeyKind, Owner, SessionRecord, create_takeover_error,
    encode_value, get_shard_cell,
};
use crate::MqttServer;
use crate::epoch::ConnectionEpoch;
use crate::retry::retry_transient;
use crate::session::Session;
use crate::will::Will;

/// Connections on two nodes are ordered correctly if their swarm clocks differ by less than this.
const MAX_CLOCK_SKEW_MS: u64 = 400;

pub struct ClaimRequest {
    pub session: Arc<Session>,
    pub record: SessionRecord,
    pub connection_id: u64,
    pub is_clean_start: bool,
    pub expiry_seconds: u32,
    pub will: Option<Arc<Will>>,
    /// When the CONNECT arrived.
    pub arrival_time: SwarmTime,
    /// How long it then waited for this node to read it.
    pub socket_delay: Duration,
    /// Set if the connection was accepted before its claim completed.
    pub provisional_epoch: Option<ConnectionEpoch>,
    /// The epoch of the last write, which may have succeeded without an answer.
    pub attempted_epoch: Mutex<Option<ConnectionEpoch>>,
    /// The owner that such a write may have replaced.
    pub previous_owner: Mutex<Option<Owner>>,
}

pub struct Claim {
    pub owner: Owner,
    pub entries: Vec<(EntryKey, Bytes)>,
}

impl Claim {
    pub fn is_resumed(&self) -> bool {
        self.owner.session_id != self.owner.connection_id
    }
}

impl MqttServer {
    /// False if the session of `owner` has expired, or a connection that its record lacks has ended it.
    pub(super) fn is_session_resumable(&self, client_key: ClientKey, owner: &Owner) -> bool {
        owner.is_resumable(&self.control.node().read_clock())
            && owner.epoch >= self.get_announcement(client_key).min_session_epoch
    }
}

impl Session {
    /// Returns the record's owner if it is a later connection than the one with `connection_id` and
    /// `epoch`, or a deletion. A connection also loses its record to a sweep, or to an epoch that was stored
    /// before a restart of all nodes set the swarm clock back.
    pub async fn confirm_takeover(
        &self,
        connection_id: u64,
        epoch: ConnectionEpoch,
    ) -> Result<Option<Owner>, CellError> {
        let owner: Option<Owner> = self.get_record().read_owner().await?;
        Ok(owner.filter(|owner| {
            owner.connection_id != connection_id
                && owner.epoch >= epoch
                && (owner.is_deletion() || owner.is_process_alive(&self.server))
        }))
    }
}

impl ClaimRequest {
    /// A connection becomes provisional only after this wait, so that every later connection has a
    /// higher epoch.
    pub const MIN_PROVISIONAL_DELAY: Duration = Duration::from_millis(2 * MAX_CLOCK_SKEW_MS);

    /// Returns an epoch above those of the earlier connections, without reading the record.
    fn get_max_arrival_epoch(&self) -> Result<ConnectionEpoch, CellError> {
        self.session.server.convert_to_epoch(self.arrival_time + MAX_CLOCK_SKEW_MS)
    }

    /// Fixes the connection's epoch before its claim completes. It keeps an epoch that may be
    /// stored, because a sweep would otherwise run the will under a second message ID.
    pub fn assign_provisional_epoch(&mut self) -> Result<ConnectionEpoch, CellError> {
        let max_epoch = self.get_max_arrival_epoch()?;
        let epoch = self.attempted_epoch.get_mut().map_or(max_epoch, |epoch| epoch.min(max_epoch));
        Ok(*self.provisional_epoch.insert(epoch))
    }

    /// Waits while the record is unavailable. Fails with `conflict` if the record has the epoch of
    /// a later connection, and with `state_too_large` if its shard is full.
    pub async fn claim_record(&self) -> Result<Claim, CellError> {
        let owner = loop {
            let write_owner = || self.session.write_with_eviction(|| self.write_owner());
            if let Some(owner) = retry_transient(write_owner).await? {
                break owner;
            }
        };
        let entries = match owner.expiry_seconds > 0 || owner.session_id != self.connection_id {
            true => retry_transient(|| self.load_entries(&owner)).await?,
            false => Vec::new(),
        };
        Ok(Claim { owner, entries })
    }

    /// Returns `None` if the owner changed between the read and the write.
    async fn write_owner(&self) -> Result<Option<Owner>, CellError> {
        let (server, record) = (&self.session.server, &self.record);
        let previous: Option<Owner> = record.read_owner().await?;
        // This node may have missed the announcement of a clean start.
        if let Some(other) =
            previous.filter(|other| !self.is_clean_start && other.expiry_seconds > 0)
            && (server.has_member_recently_returned() || server.may_have_stale_catalog())
        {
            let cell = get_shard_cell(record.client_key.get_shard_index());
            let mut nodes = server.control.node().select_replicas(&cell).await?;
            nodes.push(other.node);
            Box::pin(server.fetch_announcements(record.client_key, &nodes)).await;
        }
        let mut owner = self.build_owner(previous)?;
        // Only another CONNACK can tell the client that it must subscribe again. The write is still
        // needed, because an earlier attempt may have started a session.
        let lacks_session = owner.session_id == self.connection_id
            && self.session.relies_on_stored_session.load(Ordering::Relaxed);
        if lacks_session {
            owner.session_id = ABSENT_SESSION_ID;
            owner.expiry_seconds = owner.will_delay_seconds.unwrap_or(0).min(self.expiry_seconds);
        }
        let mut writes = vec![
            (record.build_key(KeyKind::Owner), Some(encode_value(&owner))),
            (record.build_key(KeyKind::Will), self.will.as_ref().map(encode_value)),
        ];
        if self.session.has_client_id || self.expiry_seconds > 0 {
            writes.push(record.build_identity_write(&self.session.get_identity()));
            let contact = self.session.build_last_contact(ClientState::Connected, &owner);
            writes.push(record.build_contact_write(&contact));
        }
        *self.attempted_epoch.lock() = Some(owner.epoch);
        if let Some(other) = previous.filter(|other| other.connection_id != self.connection_id) {
            *self.previous_owner.lock() = Some(other);
        }
        match record.write_values(previous.as_ref(), writes).await {
            Err(error) if error.code == ErrorCode::Conflict => return Ok(None),
            result => result?,
        }
        let is_open = |other: &Owner| other.disconnect_time.is_none() && other.node != owner.node;
        if let Some(other) = self.previous_owner.lock().filter(is_open) {
            server.notify_previous_owner(other.node, record.client_key);
        }
        if lacks_session {
            return Err(ErrorCode::InvalidRequest
                .with_message("the client has no session to resume; connect again"));
        }
        Ok(Some(owner))
    }

    fn build_owner(&self, previous: Option<Owner>) -> Result<Owner, CellError> {
        let (server, connection_id) = (&self.session.server, &self.connection_id);
        let clock = server.control.node().read_clock();
        let (min_epoch, session_id) = match previous {
            None => (None, *connection_id),
            // An earlier attempt with an unknown outcome has succeeded.
            Some(own) if own.connection_id == *connection_id => {
                let has_session = own.session_id != ABSENT_SESSION_ID;
                (Some(own.epoch), if has_session { own.session_id } else { *connection_id })
            }
            Some(other) => {
                let is_resumed = !self.is_clean_start
                    && server.is_session_resumable(self.record.client_key, &other);
                (
                    Some(other.epoch.get_successor()),
                    if is_resumed { other.session_id } else { *connection_id },
                )
            }
        };
        let arrival_epoch = server.convert_to_epoch(self.arrival_time)?;
        let min_epoch = min_epoch.map_or(arrival_epoch, |epoch| epoch.max(arrival_epoch));
        // The client may have given up on a CONNECT that waited, so that one yields in any doubt.
        let min_later_epoch = match self.socket_delay.as_millis() >= MAX_CLOCK_SKEW_MS.into() {
            true => server.convert_to_epoch(self.arrival_time.saturating_sub(MAX_CLOCK_SKEW_MS))?,
            false => self.get_max_arrival_epoch()?.get_successor(),
        };
        // An epoch above this one was stored before the swarm clock went back.
        let max_current_epoch = server.convert_to_epoch(clock.swarm_time + MAX_CLOCK_SKEW_MS)?;
        let has_later_connection = previous.is_some_and(|other| {
            other.connection_id != *connection_id
                && (min_later_epoch..=max_current_epoch).contains(&other.epoch)
        });
        if has_later_connection || self.provisional_epoch.is_some_and(|epoch| min_epoch > epoch) {
            return Err(create_takeover_error());
        }
        let epoch = self.provisional_epoch.unwrap_or(min_epoch);
        Ok(Owner {
            connection_id: *connection_id,
            session_id,
            epoch,
            node: server.control.node().get_replica_id(),
            boot_count: server.get_incarnation().map_or(0, |incarnation| incarnation.boot_count),
            expiry_seconds: self.expiry_seconds,
            will_delay_seconds: self.will.as_ref().map(|will| will.delay_seconds),
            disconnect_time: None,
        })
    }

    /// Returns the entries of the session of `owner`, and deletes those of ended sessions.
    async fn load_entries(&self, owner: &Owner) -> Result<Vec<(EntryKey, Bytes)>, CellError> {
        let (mut entries, mut deletions) = (Vec::new(), Vec::new());
        for ((session_id, key), value) in self.record.read_entries().await? {
            match session_id == owner.session_id {
                true => entries.push((key, value)),
                false => deletions.push((self.record.build_entry_key(session_id, &key), None)),
            }
        }
        if !deletions.is_empty() {
            self.record.write_values(Some(owner), deletions).await?;
        }
        Ok(entries)
    }
}
