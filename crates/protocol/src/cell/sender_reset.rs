//! Lets an operator remove a sender's entry, so that a replaced device can use its sequences again.

use cellswarm_types::{CellError, ErrorCode, MessageId, Section, SenderId};

use super::Transaction;
use super::sender_compaction::{EvictionClass, get_sender_key};
use super::sender_entry::SenderEntry;

impl Transaction<'_> {
    /// Removes the plain senders among `senders`, and returns their highest sequence.
    pub(super) fn reset_senders(&mut self, senders: &[SenderId]) -> Result<u64, CellError> {
        self.require_no_pending_call(senders)?;
        self.release_sender_entries();
        let mut highest_sequence = None;
        for &sender in senders {
            let key = get_sender_key(&MessageId::new(sender, 0));
            let entry = self.value[Section::Senders].get(&key).map(SenderEntry::decode_stored);
            if let Some(mut entry) = entry
                && EvictionClass::from_entry(&key, &entry).is_none()
            {
                highest_sequence = highest_sequence.max(Some(entry.get_highest_sequence()));
                self.remove_sender(&key, &mut entry);
            }
        }
        highest_sequence.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "cell {} stores no sequence of this sender; `cellswarm route drops` shows the \
                 topics of refused publishes",
                self.name
            ))
        })
    }
}
