//! Keeps on this node's disk what an unavailable record lacks about a will, until the record has it.
//!
//! # Invariant
//!
//! A will is in its record or in this file before its CONNACK is sent. A DISCONNECT that its record
//! does not take promptly is in this file too. After a restart, each entry goes into its record
//! unless that has a later connection, and a sweep then runs the will.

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
use super::{ClientKey, KeyKind, Owner, Record, decode_value, encode_value};
use crate::MqttServer;
use crate::epoch::ConnectionEpoch;
use crate::retry::{OPERATION_TIMEOUT, retry_transient};

const FILE_NAME: &str = "mqtt-wills";
/// Holds about 5,000 wills of 100 bytes.
const MAX_BYTES: usize = 1 << 20;
const IO_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The latest connection of one client to this node. This format is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalWill {
    pub client_key: ClientKey,
    pub connection_id: u64,
    pub epoch: ConnectionEpoch,
    pub is_clean_start: bool,
    pub expiry_seconds: u32,
    /// The delay in seconds, and the encoded will. `None` once it is discarded or has run.
    pub will: Option<(u32, Bytes)>,
}

impl LocalWill {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.will.as_ref().map_or(0, |(_, will)| will.len())
    }
}

#[derive(Default)]
struct Entries {
    by_client: HashMap<ClientKey, LocalWill>,
    byte_count: usize,
}

impl Entries {
    /// An entry without a will does not replace that of a later connection.
    fn insert_entry(&mut self, entry: LocalWill) {
        let other = self.by_client.get(&entry.client_key);
        if entry.will.is_some() || other.is_none_or(|other| other.epoch <= entry.epoch) {
            self.byte_count += entry.count_bytes();
            let replaced = self.by_client.insert(entry.client_key, entry);
            self.byte_count -= replaced.map_or(0, |entry| entry.count_bytes());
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
    pub async fn store_entry(&self, entry: LocalWill) -> Result<(), CellError> {
        let create_error = |cause| {
            ErrorCode::Unavailable.with_message(format!(
                "the session's record is unavailable, and this node cannot store the will: {cause}"
            ))
        };
        let (client_key, connection_id) = (entry.client_key, entry.connection_id);
        let has_will = entry.will.is_some();
        {
            let mut entries = self.entries.lock();
            let replaced = entries.by_client.get(&client_key).map_or(0, LocalWill::count_bytes);
            if entries.byte_count + entry.count_bytes() > MAX_BYTES + replaced {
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
        let Some(entry) = entries.by_client.get(&client_key) else { return };
        if entry.connection_id == connection_id && is_obsolete(entry) {
            entries.byte_count -= entry.count_bytes();
            entries.by_client.remove(&client_key);
            self.revision.send_modify(|revision| *revision += 1);
        }
    }

    /// Includes the previous process's entries only after [`Self::wait_until_loaded`].
    pub fn contains_client(&self, client_key: ClientKey) -> bool {
        self.entries.lock().by_client.contains_key(&client_key)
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
        if !wills.contains_client(entry.client_key) {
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
    server.control.wait_for_clocks().await;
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

/// Stores the connection of `entry` as one whose node has restarted.
async fn write_owner(server: &MqttServer, entry: &LocalWill) -> Result<(), CellError> {
    let record = Record { control: server.control.clone(), client_key: entry.client_key };
    let previous = record.read_owner().await?;
    let owner = match previous {
        Some(own) if own.connection_id == entry.connection_id && entry.will.is_none() => {
            Owner { will_delay_seconds: None, ..own }
        }
        Some(other) if other.epoch >= entry.epoch => return Ok(()),
        // A restart of all nodes can set the swarm clock back, and with it the epochs.
        Some(other) if other.disconnect_time.is_none() && other.is_process_alive(server) => {
            return Ok(());
        }
        _ => {
            let clock = server.control.node().read_clock();
            let resumed =
                previous.filter(|other| !entry.is_clean_start && other.is_resumable(&clock));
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
    record.write_values(previous.as_ref(), writes).await
}
