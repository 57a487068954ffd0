//! Reads a session's filters from single replicas of a record that has no majority.
//!
//! # Invariant
//!
//! Such a copy may be stale or uncommitted. It selects a client's filters only until its record is
//! loaded, and never shows that a session is absent.

use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{Section, SwarmTime, ValueId};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{ClientKey, EntryKey, KeyKind, Owner, decode_value, encode_value, get_shard_cell};
use crate::MqttServer;

const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the time in which a copy crosses a slow link.
const MAX_COPY_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub struct RecordCopy {
    pub entries: Vec<(EntryKey, Bytes)>,
    /// False if it lacks filters, to stay within [`MAX_COPY_BYTES`].
    pub is_complete: bool,
    /// When the last connection that it knows began. [`ReplicaCopy::into_record`] sets it.
    #[serde(skip)]
    pub connection_time: SwarmTime,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaCopy {
    value_id: Option<ValueId>,
    pub owner: Owner,
    record: RecordCopy,
}

pub async fn read_local_copy(server: &MqttServer, client_key: ClientKey) -> Option<ReplicaCopy> {
    let cell = get_shard_cell(client_key.get_shard_index()).id();
    let value = timeout(READ_TIMEOUT, server.control.node().load_value(cell)).await.ok()?.ok()?;
    let state = &value[Section::State];
    let owner: Owner =
        decode_value(state.get(&encode_value(&(KeyKind::Owner, client_key)))?).ok()?;
    let prefix = encode_value(&(KeyKind::Entry, client_key, owner.session_id));
    let (mut record, mut byte_count) =
        (RecordCopy { entries: Vec::new(), is_complete: true, connection_time: 0 }, 0);
    // The filters come first, and the entries that qualify them must not be cut off.
    for (key, entry) in Vec::from_iter(state.scan_prefix(&prefix)).into_iter().rev() {
        let entry_key = decode_value(&key[prefix.len()..]).ok()?;
        if matches!(entry_key, EntryKey::Receipt(_) | EntryKey::PacketIdBlock(_)) {
            continue;
        }
        byte_count += key.len() - prefix.len() + entry.len();
        if byte_count > MAX_COPY_BYTES {
            record.is_complete = false;
            break;
        }
        record.entries.push((entry_key, Bytes::copy_from_slice(entry)));
    }
    Some(ReplicaCopy { value_id: server.control.node().get_value_id(cell).await, owner, record })
}

impl ReplicaCopy {
    /// Returns `None` if it has no session to resume.
    pub fn into_record(self, server: &MqttServer, client_key: ClientKey) -> Option<RecordCopy> {
        let creation_time = server.control.swarm.get_genesis().ok()?.creation_time;
        let connection_time = creation_time + self.owner.epoch.get_swarm_age();
        let record = RecordCopy { connection_time, ..self.record };
        server.is_session_resumable(client_key, &self.owner).then_some(record)
    }
}

impl MqttServer {
    pub(crate) async fn find_newest_copy(&self, client_key: ClientKey) -> Option<ReplicaCopy> {
        let (node, cell) = (self.control.node(), get_shard_cell(client_key.get_shard_index()));
        let replicas = node.select_replicas(&cell).await.ok()?;
        let reads = replicas
            .into_iter()
            .map(|replica| self.query_replica_copy(replica, client_key, READ_TIMEOUT));
        let copies = join_all(reads).await.into_iter().flatten();
        copies.max_by_key(|copy| (copy.owner.epoch, copy.value_id))
    }
}
