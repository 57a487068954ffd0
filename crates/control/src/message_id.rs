//! Validates the message ID that a client supplies, for every client protocol.

use cellswarm_types::{CellError, ErrorCode, MessageId, SenderId, Version};

const MAX_SENDER_BYTES: usize = 256;

/// Returns `None` if the client supplied no part of an ID.
pub fn build_message_id(
    sender: Option<&str>,
    sequence: Option<u64>,
    since: Option<Version>,
    retry_window: Option<u64>,
) -> Result<Option<MessageId>, CellError> {
    match (sender, sequence) {
        (Some(sender), Some(sequence)) if (1..=MAX_SENDER_BYTES).contains(&sender.len()) => {
            Ok(Some(MessageId {
                since,
                retry_window,
                ..MessageId::new(SenderId::from_name(sender), sequence)
            }))
        }
        (None, None) if since.or(retry_window).is_none() => Ok(None),
        _ => Err(ErrorCode::InvalidRequest.with_message(format!(
            "a message ID needs both Cell-Sender, of 1 to {MAX_SENDER_BYTES} bytes, and \
             Cell-Sequence; Cell-Since and Cell-Retry-Window are valid only with them"
        ))),
    }
}
