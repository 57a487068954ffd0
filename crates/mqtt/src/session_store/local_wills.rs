//! Keeps on this node's disk what an unavailable record lacks about a connection, until it has that.
//!
//! # Invariant
//!
//! A will is in its record or in this file before its CONNACK is sent. A DISCONNECT that its record
//! does not take promptly is in this file too. After a restart, each entry goes into its record
//! unless that has a later connection, and a sweep then runs the will.
//!
//! A connection without a will has an entry too, because it discards the previous will, and its clean
//! start ends the previous session. If it ends before its claim, a sweep stores it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::sweep::RECONNECTION_GRACE_PERIOD;
use super::{ClientKey, KeyKind, Owner, SessionRecord, decode_value, encode_value};
use crate::MqttServer;
use crate::announcements::Announcement;
use crate::epoch::ConnectionEpoch;
use crate::retry::{OPERATION_TIMEOUT, retry_transient};

const FILE_NAME: &str = "mqtt-wills";
/// Holds about 6,000 connections without a will.
const MAX_BYTES_WITHOUT_WILL: usize = 512 << 10;
/// Leaves room for about 5,000 wills of 100 bytes.
const MAX_BYTES: usize = MAX_BYTES_WITHOUT_WILL + (1 << 20);
const IO_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A connection of one client to this node. This format is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalWill {
    pub client_key: ClientKey,
    pub connection_id: u64,
    pub epoch: ConnectionEpoch,
    pub is_clean_start: bool,
    pub expiry_seconds: u32,
    /// The delay in seconds, and the encoded will. `None` once it is discarded or has run.
    pub will: Option<(u32, Bytes)>,
    /// True if the connection has ended in this process without a claim.
    #[serde(skip)]
    pub is_abandoned: bool,
}

impl LocalWill {
    pub fn build_announcement(&self, has_ended: bool) -> Announcement {
        let (epoch, next_epoch) = (self.epoch, self.epoch.get_successor());
        let select_epoch = |applies: bool| if applies { epoch } else { ConnectionEpoch::default() };
        Announcement {
            min_will_epoch: if self.will.is_some() { epoch } else { next_epoch },
            min_session_epoch: match has_ended && self.expiry_seconds == 0 {
                true => next_epoch,
                false => select_epoch(self.is_clean_start),
            },
            node: None,
            persistent_epoch: select_epoch(self.expiry_seconds > 0),
        }
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.will.as_ref().map_or(0, |(_, will)| will.len())
    }
}

#[derive(Default)]
struct Entries {
    /// The latest connection of each client with a clean start, and the latest one without.
    by_client: HashMap<(ClientKey, bool), LocalWill>,
    byte_count: usize,
}

impl Entries {
    fn list_entries(&self, client_key: ClientKey) -> impl Iterator<Item = &LocalWill> {
        [false, true].into_iter().filter_map(move |kind| self.by_client.get(&(client_key, kind)))
    }

    fn find_entry(&self, client_key: ClientKey, connection_id: u64) -> Option<&LocalWill> {
        self.list_entries(client_key).find(|entry| entry.connection_id == connection_id)
    }

    /// An entry without a will does not replace that of a later connection.
    fn insert_entry(&mut self, entry: LocalWill) {
        let get_entry = |kind| self.by_client.get(&(entry.client_key, kind));
        let other = get_entry(entry.is_clean_start);
        if entry.will.is_some() || other.is_none_or(|other| other.epoch <= entry.epoch) {
            let earlier =
                get_entry(!entry.is_clean_start).filter(|other| other.epoch < entry.epoch);
            let earlier = earlier.map(|other| LocalWill { will: None, ..*other });
            for entry in earlier.into_iter().chain([entry]) {
                self.byte_count += entry.count_bytes();
                let replaced =
                    self.by_client.insert((entry.client_key, entry.is_clean_start), entry);
                self.byte_count -= replaced.map_or(0, |entry| entry.count_bytes());
            }
        }
    }
}

#[derive(Default)]
pub struct LocalWills {
    entries: Mutex<Entries>,
    /// Counts the changes of `entries`.
    revision: watch::Sender<u64>,
    /// The revision in the file, or `None` until the file has been read.
    durable_revision: watch::Sender<Option<u64>>,
}

impl LocalWills {
    /// Returns when `entry` is durable.
    pub async fn store_entry(
        &self,
        entry: LocalWill,
        has_declared_will: bool,
    ) -> Result<(), CellError> {
        let create_error = |cause| {
            ErrorCode::Unavailable.with_message(format!(
                "the session's record is unavailable, and this node cannot store the will: {cause}"
            ))
        };
        let (client_key, connection_id) = (entry.client_key, entry.connection_id);
        let has_will = entry.will.is_some();
        {
            let mut entries = self.entries.lock();
            let replaced = entries.by_client.get(&(client_key, entry.is_clean_start));
            let limit = if has_declared_will { MAX_BYTES } else { MAX_BYTES_WITHOUT_WILL };
            if entries.byte_count + entry.count_bytes()
                > limit.max(entries.byte_count) + replaced.map_or(0, LocalWill::count_bytes)
            {
                return Err(create_error("too many wills wait for their records"));
            }
            entries.insert_entry(entry);
        }
        self.revision.send_modify(|revision| *revision += 1);
        let (revision, mut durable) = (*self.revision.borrow(), self.durable_revision.subscribe());
        let write = durable.wait_for(|&durable| durable >= Some(revision));
        if timeout(OPERATION_TIMEOUT, write).await.is_err() {
            self.remove_entry_if(client_key, connection_id, |_| has_will);
            return Err(create_error("its disk does not complete the write"));
        }
        Ok(())
    }

    /// Removes the entry of the connection, if `is_obsolete` accepts it.
    pub fn remove_entry_if(
        &self,
        client_key: ClientKey,
        connection_id: u64,
        is_obsolete: impl FnOnce(&LocalWill) -> bool,
    ) {
        let entries = &mut *self.entries.lock();
        let Some(entry) = entries.find_entry(client_key, connection_id) else { return };
        if is_obsolete(entry) {
            let removed = entries.by_client.remove(&(client_key, entry.is_clean_start));
            entries.byte_count -= removed.map_or(0, |entry| entry.count_bytes());
            if entries.by_client.is_empty() {
                entries.by_client.shrink_to_fit();
            }
            self.revision.send_modify(|revision| *revision += 1);
        }
    }

    /// Leaves the entry of the connection to a sweep, without its will. Returns false if it has none.
    pub fn abandon_entry(&self, client_key: ClientKey, connection_id: u64) -> bool {
        let entries = &mut *self.entries.lock();
        let Some(entry) = entries.find_entry(client_key, connection_id) else { return false };
        if entry.will.is_some() {
            self.revision.send_modify(|revision| *revision += 1);
        }
        let entry = LocalWill { will: None, is_abandoned: true, ..*entry };
        entries.insert_entry(entry);
        true
    }

    /// Omits the entries above `max_epoch`, which were stored before the swarm clock went back.
    pub fn get_announcement(
        &self,
        client_key: ClientKey,
        max_epoch: ConnectionEpoch,
    ) -> Announcement {
        let entries = self.entries.lock();
        let entries = entries.list_entries(client_key).filter(|entry| entry.epoch <= max_epoch);
        let announcements = entries.map(|entry| entry.build_announcement(entry.is_abandoned));
        announcements.fold(Announcement::default(), Announcement::merge)
    }

    /// Includes the previous process's entries only after [`Self::wait_until_loaded`].
    pub fn contains_client(&self, client_key: ClientKey) -> bool {
        self.entries.lock().list_entries(client_key).next().is_some()
    }

    pub async fn wait_until_loaded(&self) {
        _ = self.durable_revision.subscribe().wait_for(Option::is_some).await;
    }
}

/// Recovers the entries of the previous process, and then writes each change to the file.
pub async fn persist_local_wills(server: Arc<MqttServer>) {
    let (node, wills) = (server.control.node(), &server.local_wills);
    let content = loop {
        match node.read_file(FILE_NAME).await {
            Ok(content) => break content,
            Err(error) => tracing::warn!(%error, "cannot read the file {FILE_NAME}"),
        }
        sleep(IO_RETRY_DELAY).await;
    };
    let entries = content.and_then(|content| decode_value::<Vec<LocalWill>>(&content).ok());
    for entry in entries.into_iter().flatten() {
        if !wills.entries.lock().by_client.contains_key(&(entry.client_key, entry.is_clean_start)) {
            wills.entries.lock().insert_entry(entry.clone());
        }
        tokio::spawn(recover_entry(server.clone(), entry));
    }
    let (mut revisions, mut durable_revision) = (wills.revision.subscribe(), 0);
    loop {
        wills.durable_revision.send_replace(Some(durable_revision));
        let change = revisions.wait_for(|&revision| revision > durable_revision);
        let revision = *change.await.expect("the server owns the sender");
        let content = codec::encode(&wills.entries.lock().by_client.values().collect::<Vec<_>>());
        match node.write_file(FILE_NAME, content.into()).await {
            Ok(()) => durable_revision = revision,
            Err(error) => {
                tracing::warn!(%error, "cannot write the file {FILE_NAME}");
                sleep(IO_RETRY_DELAY).await;
            }
        }
    }
}

async fn recover_entry(server: Arc<MqttServer>, entry: LocalWill) {
    let delay_seconds =
        entry.will.as_ref().map_or(0, |(delay, _)| entry.expiry_seconds.min(*delay));
    sleep(Duration::from_secs(delay_seconds.into())).await;
    server.control.time.wait_for_clocks().await;
    loop {
        match retry_transient(|| write_owner(&server, &entry)).await {
            Ok(()) => break,
            Err(error) if error.code == ErrorCode::Conflict => {}
            // The record's cell is full.
            Err(_) => sleep(OPERATION_TIMEOUT).await,
        }
    }
    server.local_wills.remove_entry_if(entry.client_key, entry.connection_id, |_| true);
    server.sweeper.schedule_client_sweep(entry.client_key, RECONNECTION_GRACE_PERIOD);
}

/// Moves the abandoned entries of a shard into their records, and returns their clients.
pub(super) async fn store_abandoned_entries(
    server: &Arc<MqttServer>,
    shard_index: usize,
) -> Result<Vec<ClientKey>, CellError> {
    let is_selected = |entry: &&LocalWill| {
        entry.is_abandoned && entry.client_key.get_shard_index() == shard_index
    };
    let wills = &server.local_wills;
    let entries: Vec<_> =
        wills.entries.lock().by_client.values().filter(is_selected).cloned().collect();
    for entry in &entries {
        while let Err(error) = write_owner(server, entry).await {
            match error.code {
                ErrorCode::Conflict => {}
                code if code.is_transient() => return Err(error),
                _ => break,
            }
        }
        wills.remove_entry_if(entry.client_key, entry.connection_id, |_| true);
    }
    Ok(entries.iter().map(|entry| entry.client_key).collect())
}

/// False if the connection of `owner` has certainly ended, although its record may lack that.
async fn may_be_connected(server: &MqttServer, client_key: ClientKey, owner: &Owner) -> bool {
    if owner.disconnect_time.is_some() || !owner.is_process_alive(server) {
        false
    } else if owner.node == server.control.node().get_replica_id() {
        server.registry.contains_client(client_key)
    } else {
        let connected = server.query_connected_clients(owner.node, vec![client_key]).await;
        !connected.is_ok_and(|clients| clients.is_empty())
    }
}

/// Stores the connection of `entry` as one whose node has restarted.
async fn write_owner(server: &Arc<MqttServer>, entry: &LocalWill) -> Result<(), CellError> {
    let record = SessionRecord { control: server.control.clone(), client_key: entry.client_key };
    let previous = record.read_owner().await?;
    let owner = match previous {
        None if entry.will.is_none() => return Ok(()),
        Some(own)
            if own.connection_id == entry.connection_id
                && entry.will.is_none()
                && !entry.is_abandoned =>
        {
            Owner { will_delay_seconds: None, ..own }
        }
        Some(other) if other.epoch >= entry.epoch => return Ok(()),
        // A restart of all nodes can set the swarm clock back, and with it the epochs.
        Some(other)
            if !entry.is_abandoned && may_be_connected(server, entry.client_key, &other).await =>
        {
            return Ok(());
        }
        _ => {
            let resumed = previous.filter(|other| {
                !entry.is_clean_start && server.is_session_resumable(entry.client_key, other)
            });
            Owner {
                connection_id: entry.connection_id,
                session_id: resumed.map_or(entry.connection_id, |other| other.session_id),
                epoch: entry.epoch,
                node: server.control.node().get_replica_id(),
                boot_count: 0,
                // The filters of a new session are lost, so the next CONNACK must report none.
                expiry_seconds: resumed.map_or(0, |_| entry.expiry_seconds),
                will_delay_seconds: entry.will.as_ref().map(|_| 0),
                disconnect_time: None,
            }
        }
    };
    let writes = vec![
        (record.build_key(KeyKind::Owner), Some(encode_value(&owner))),
        (record.build_key(KeyKind::Will), entry.will.as_ref().map(|(_, will)| will.clone())),
    ];
    record.write_values(previous.as_ref(), writes).await?;
    if let Some(other) = previous.filter(|other| other.disconnect_time.is_none()) {
        server.notify_previous_owner(other.node, entry.client_key);
    }
    Ok(())
}
