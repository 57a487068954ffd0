//! The retained events that a client must still get if they become current values again.
//!
//! Its feed has passed them, because they were withheld or expired in the queue: a one-shot timer of
//! their run was overdue, or an outage was not yet measured.

use std::collections::BTreeMap;

use cellswarm_types::{CellId, CellName, Event, EventBatch, FencingToken};
use rmqtt_codec::types::QoS;
use serde::{Deserialize, Serialize};

use super::cursors::build_key;
use super::feed::{EventNameHash, hash_event_name};
use crate::session_store::{EntryKey, RecordWriter};

/// Bounds the size of a session's record. Further values are pending only on this connection.
const MAX_STORED_VALUES: usize = 4096;

/// This format is stored.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PendingValue {
    token: FencingToken,
    name_hash: EventNameHash,
    /// False if the client may have the event already, so that it must not be sent at QoS 2.
    pub is_new: bool,
    is_stored: bool,
}

/// By cell and hash of the topic.
#[derive(Default)]
pub struct PendingValues(BTreeMap<(CellId, u64), PendingValue>);

impl PendingValues {
    pub fn get_value(
        &self,
        cell: &CellName,
        topic: &str,
        token: FencingToken,
    ) -> Option<PendingValue> {
        self.0.get(&build_key(cell, topic)).filter(|value| value.token == token).copied()
    }

    pub fn load_value(&mut self, cell: CellId, topic_hash: u64, value: PendingValue) {
        self.0.entry((cell, topic_hash)).or_insert(value);
    }

    /// Only QoS 2 needs the record: at a lower QoS, a resumed session gets all current values.
    pub fn insert_value(
        &mut self,
        record: &mut RecordWriter,
        cell: &CellName,
        topic: &str,
        event: &Event,
        qos: QoS,
        is_new: bool,
    ) {
        self.remove_value(record, cell, topic, event.token);
        let key = build_key(cell, topic);
        let is_stored = qos == QoS::ExactlyOnce && self.0.len() < MAX_STORED_VALUES;
        let value = PendingValue {
            token: event.token,
            name_hash: hash_event_name(&event.name),
            is_new,
            is_stored,
        };
        if *self.0.entry(key).or_insert(value) == value && is_stored {
            record.put_entry(EntryKey::PendingValue(key.0, key.1), &value);
        }
    }

    /// Removes the value of `topic` unless it is newer than `token`.
    pub fn remove_value(
        &mut self,
        record: &mut RecordWriter,
        cell: &CellName,
        topic: &str,
        token: FencingToken,
    ) {
        if !self.0.is_empty() {
            let (cell, topic_hash) = build_key(cell, topic);
            self.remove_if(record, cell, |hash, value| hash == topic_hash && value.token <= token);
        }
    }

    /// Removes the values that `batch`, which is limited to any `name_hash`, shows to have ended.
    pub fn remove_obsolete(
        &mut self,
        record: &mut RecordWriter,
        batch: &EventBatch,
        name_hash: Option<EventNameHash>,
    ) {
        let Some(current_values) = &batch.current_values else { return };
        self.remove_if(record, batch.cell.id(), |_, value| {
            value.token <= batch.cursor
                && name_hash.is_none_or(|hash| hash == value.name_hash)
                && current_values.iter().all(|event| event.token != value.token)
        });
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len() * size_of::<((CellId, u64), PendingValue)>()
    }

    fn remove_if(
        &mut self,
        record: &mut RecordWriter,
        cell: CellId,
        is_removed: impl Fn(u64, &PendingValue) -> bool,
    ) {
        let removed =
            self.0.extract_if((cell, 0)..=(cell, u64::MAX), |key, value| is_removed(key.1, value));
        for ((_, topic_hash), _) in removed.filter(|(_, value)| value.is_stored) {
            record.delete_entry(EntryKey::PendingValue(cell, topic_hash));
        }
    }
}
