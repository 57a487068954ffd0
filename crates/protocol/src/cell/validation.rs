//! Checks a value from outside the swarm, so that no later operation fails to decode its entries.

use cellswarm_types::codec::{DecodeError, decode};
use cellswarm_types::history::{is_history_key, is_valid_history_entry};
use cellswarm_types::{ErrorRecord, Event, FencingToken, Section, Value, Version};

use super::MetadataKey;
use super::error_log::is_error_key;
use super::outbox::OutboxEntry;
use super::reply_blocks::{is_block_key, is_valid_block};
use super::sender_entry::SenderEntry;
use super::sender_log::{is_log_key, is_valid_log};
use super::timers::decode_timer;

/// `version` is the version that the value will have.
pub(super) fn decode_untrusted_value(
    encoded_value: &[u8],
    version: Version,
) -> Result<Value, DecodeError> {
    let value = Value::decode(encoded_value)?;
    let is_valid = Section::ALL.into_iter().all(|section| {
        value[section].iter().all(|(key, entry)| is_valid_entry(section, key, entry, version))
    });
    if is_valid && is_valid_log(&value[Section::Senders]) {
        Ok(value)
    } else {
        Err(DecodeError("value"))
    }
}

fn is_valid_entry(section: Section, key: &[u8], entry: &[u8], version: Version) -> bool {
    use MetadataKey::*;
    let entry = cellswarm_types::version::next::decode_entry(entry);
    let is_any_of = |keys: &[MetadataKey]| keys.iter().any(|&candidate| key == [candidate as u8]);
    match section {
        Section::State => true,
        Section::Metadata
            if is_any_of(&[
                Deployment,
                StateDeployment,
                StateVersion,
                EvictableSenderCount,
                TransientSenderCount,
                SessionSenderCount,
                ReplyBlockCount,
                CompactedBytes,
                InboxBytes,
            ]) =>
        {
            decode::<u32>(entry).is_ok()
        }
        Section::Metadata
            if is_any_of(&[
                LastDroppedEvent,
                LastDroppedLog,
                CancellationWatermark,
                ConsumerWatermark,
                DeliveryWatermark,
            ]) || key.starts_with(&[EndedValue as u8]) =>
        {
            decode::<FencingToken>(entry).is_ok()
        }
        Section::Metadata if is_any_of(&[Format3CalendarBound]) => {
            decode::<(u64, u64)>(entry).is_ok()
        }
        Section::Metadata if is_any_of(&[CalendarBound]) => {
            decode::<super::calendar::CalendarBound>(entry).is_ok()
        }
        Section::Metadata if key.starts_with(&[InboxEntry as u8]) => {
            super::inbox::InboxEntry::decode_untrusted(entry).is_ok()
        }
        Section::Metadata if key.starts_with(&[CommandLowWatermark as u8]) => {
            decode::<FencingToken>(entry).is_ok()
        }
        Section::Metadata if key.starts_with(&[Consumer as u8]) => {
            decode::<cellswarm_types::Consumer>(entry).is_ok()
        }
        Section::Metadata if key.starts_with(&[DroppedCommand as u8]) => {
            decode::<Event>(entry).is_ok()
        }
        Section::Metadata if key.starts_with(&[CommandDelivery as u8]) => {
            key.len() > 16 && decode::<cellswarm_types::CommandDelivery>(entry).is_ok()
        }
        Section::Metadata if is_any_of(&[DeletedEvents]) => {
            decode::<super::events::buffer::DeletedEvents>(entry).is_ok()
        }
        Section::Metadata if is_history_key(key) => is_valid_history_entry(key, entry),
        Section::Metadata if key.starts_with(&[PendingReply as u8]) => {
            super::deferred_replies::is_valid_pending_reply(key, entry)
        }
        Section::Metadata if is_error_key(key) => decode::<ErrorRecord>(entry).is_ok(),
        Section::Metadata => decode::<u64>(entry).is_ok(),
        Section::Senders if is_log_key(key) => true,
        Section::Senders if is_block_key(key) => is_valid_block(entry),
        Section::Senders => SenderEntry::decode(entry).is_ok(),
        Section::Timers => str::from_utf8(key).is_ok() && decode_timer(entry).is_ok(),
        Section::Outbox => {
            key.len() == 16
                && decode::<OutboxEntry>(entry).is_ok_and(|send| send.version <= version)
        }
        Section::Events | Section::LatestEvents | Section::Logs => Event::decode_entry(entry)
            .is_ok_and(|event| {
                event.token.version <= version
                    && if section == Section::LatestEvents {
                        key == event.name.as_bytes()
                    } else {
                        key.starts_with(&super::events::buffer::build_fencing_token_key(
                            event.token,
                        ))
                    }
            }),
    }
}
