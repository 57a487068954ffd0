//! The stored sends of a cell. An entry stays until its destination has answered it.

use bytes::Bytes;
use cellswarm_types::{
    CellError, CellId, CellName, CellSend, ErrorCode, Section, SwarmTime, Value, Version,
    get_generation, get_generation_start,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::restoration::is_suspended;
use super::{MetadataKey, Transaction, decode_entry};
use crate::message::Origin;

const MAX_OUTBOX_ENTRIES: usize = 1024;
const MAX_OUTBOX_BYTES: usize = 256 << 10;
/// The creator of a cell normally activates it within this time, and the directory only checks.
const ACTIVATION_DELAY_MS: u64 = 1000;

/// Entries sort by `sequence`. The destination is part of the key so that scans decode nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OutboxKey {
    pub sequence: u64,
    pub destination: CellId,
}

impl OutboxKey {
    fn encode(self) -> [u8; 16] {
        (u128::from(self.sequence) << 64 | u128::from(self.destination.0)).to_be_bytes()
    }

    fn decode(key: &[u8]) -> Self {
        let number = u128::from_be_bytes(decode_entry(key));
        Self { sequence: (number >> 64) as u64, destination: CellId(number as u64) }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OutboxEntry {
    /// The entry may leave once this version is committed.
    pub version: Version,
    pub destination: CellName,
    pub content: OutboxContent,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum OutboxContent {
    Call {
        method: String,
        payload: Bytes,
    },
    /// A directory cell's check that a new cell has been installed and activated.
    Activation {
        due_time: SwarmTime,
    },
}

/// Returns no keys while the sends are suspended.
pub(crate) fn list_outbox_keys(value: &Value) -> impl Iterator<Item = OutboxKey> {
    let is_active = !is_suspended(value);
    value[Section::Outbox]
        .iter()
        .take_while(move |_| is_active)
        .map(|(key, _)| OutboxKey::decode(key))
}

pub(crate) fn get_outbox_entry(value: &Value, key: OutboxKey) -> Option<OutboxEntry> {
    value[Section::Outbox].get(&key.encode()).map(decode_entry)
}

impl Transaction<'_> {
    /// A run for another cell's send may fill twice the limit. Cells that send to each other
    /// therefore stop taking new work before they can block each other.
    pub(super) fn check_outbox_capacity(
        &self,
        sends: &[CellSend],
        origin: Origin,
    ) -> Result<(), CellError> {
        let outbox = &self.value[Section::Outbox];
        let new_bytes: usize = sends.iter().map(|send| send.payload.len()).sum();
        let (count, byte_count) = (outbox.len() + sends.len(), outbox.byte_count() + new_bytes);
        let factor = if origin == Origin::External { 1 } else { 2 };
        let (max_count, max_bytes) = (factor * MAX_OUTBOX_ENTRIES, factor * MAX_OUTBOX_BYTES);
        if sends.is_empty() || (count <= max_count && byte_count <= max_bytes) {
            return Ok(());
        }
        // Waiting cannot help sends that exceed an empty outbox.
        let code =
            if new_bytes > max_bytes { ErrorCode::StateTooLarge } else { ErrorCode::OutboxFull };
        Err(code.with_message(format!(
            "cell {} would have {count} undelivered sends of {byte_count} bytes, above the limit of \
             {max_count} sends or {max_bytes} bytes; nothing was changed",
            self.name
        )))
    }

    pub(super) fn enqueue_send(&mut self, CellSend { destination, method, payload, .. }: CellSend) {
        self.enqueue_entry(destination, OutboxContent::Call { method, payload });
    }

    pub(super) fn enqueue_activation(&mut self, cell: &CellName) -> Result<(), CellError> {
        if self.value[Section::Outbox].len() >= MAX_OUTBOX_ENTRIES {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "cell {cell} was not created: {} is already creating {MAX_OUTBOX_ENTRIES} cells; retry after a delay",
                self.name
            )));
        }
        self.set_metadata(MetadataKey::Time, self.time);
        let due_time = self.time + ACTIVATION_DELAY_MS;
        self.enqueue_entry(cell.clone(), OutboxContent::Activation { due_time });
        Ok(())
    }

    /// Removes the entry at `key`. `error` is the destination's final refusal, if any.
    pub fn finish_send(&mut self, key: OutboxKey, error: Option<CellError>) {
        let Some(entry) = get_outbox_entry(self.value, key) else { return };
        self.set(Section::Outbox, &key.encode(), None);
        if let (Some(CellError { code, message, .. }), OutboxContent::Call { method, .. }) =
            (error, entry.content)
        {
            self.report_failure(
                "send_failed",
                &json!({"destination": entry.destination, "method": method, "error": code, "message": message}),
            );
        }
    }

    fn enqueue_entry(&mut self, destination: CellName, content: OutboxContent) {
        // A new generation may have discarded sends that their destinations still remember.
        let generation_start = get_generation_start(get_generation(self.new_version));
        let sequence = generation_start.max(self.get_metadata(MetadataKey::NextSendSequence));
        self.set_metadata(MetadataKey::NextSendSequence, sequence + 1);
        let key = OutboxKey { sequence, destination: destination.id() };
        let entry = OutboxEntry { version: self.new_version, destination, content };
        self.put_encoded(Section::Outbox, &key.encode(), &entry);
    }
}
