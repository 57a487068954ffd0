//! Lets an operator remove a sender's entry, so that a replaced device can use its sequences again.

use cellswarm_types::{
    CellError, ErrorCode, MessageId, Operation, Request, Section, SenderId, SenderKind, Value,
};

use super::sender_compaction::{EvictionClass, get_sender_key};
use super::sender_entry::SenderEntry;
use super::{MetadataKey, Transaction, decode_entry};

/// Bounds a cell's counts. Senders whose IDs are congruent modulo this share one.
const MAX_RESET_COUNTERS: u64 = 4096;

fn build_reset_key(sender: SenderId) -> [u8; 3] {
    let [low, high, ..] = (sender.0 % MAX_RESET_COUNTERS).to_le_bytes();
    [MetadataKey::SenderResets as u8, low, high]
}

fn read_reset_count(value: &Value, sender: SenderId) -> u16 {
    value[Section::Metadata].get(&build_reset_key(sender)).map_or(0, decode_entry::<u64>) as u16
}

/// Counts the resets of the client that has made the call `request`. Returns 0 for another operation.
pub(crate) fn count_sender_resets(value: &Value, request: &Request) -> u16 {
    let mut ids = request.message_id.iter().chain(request.original_id.as_deref());
    ids.find(|id| id.kind == SenderKind::Client)
        .filter(|_| matches!(request.operation, Operation::Call { .. }))
        .map_or(0, |id| read_reset_count(value, id.sender))
}

impl Transaction<'_> {
    /// Removes the plain senders among `senders`, and returns their highest sequence.
    pub(super) fn reset_senders(&mut self, senders: &[SenderId]) -> Result<u64, CellError> {
        self.require_no_pending_call(senders)?;
        self.release_sender_entries();
        let mut highest_sequence = None;
        for &sender in senders {
            let key = get_sender_key(&MessageId::new(sender, 0));
            let entry = self.cell.value[Section::Senders].get(&key).map(SenderEntry::decode_stored);
            if let Some(mut entry) = entry
                && EvictionClass::from_entry(&key, &entry).is_none()
            {
                highest_sequence = highest_sequence.max(Some(entry.get_highest_sequence()));
                self.remove_sender(&key, &mut entry);
                let count = u64::from(read_reset_count(self.cell.value, sender)) + 1;
                self.cell.put_encoded(Section::Metadata, &build_reset_key(sender), &count);
            }
        }
        highest_sequence.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "cell {} stores no sequence of this sender; `cellswarm route drops` shows the \
                 topics of refused publishes",
                self.cell.name
            ))
        })
    }
}
