//! Stores the [`Consumer`]s of a cell, and tells them which one-shot commands they have yet to read.
//!
//! # Invariant
//!
//! Each command of the last [`COMMAND_RETENTION_MS`] is stored, or is covered by a record of a dropped
//! command. An evicted consumer raises the watermark of new ones, so that its successor repeats nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::{
    COMMAND_RETENTION_MS, CellError, Consumer, ConsumerChange, ConsumerKey, ConsumerReply,
    ConsumerRequest, EndedValue, ErrorCode, Event, FencingToken, MAX_CONSUMER_STATE_BYTES, Section,
    SwarmTime, Value, get_generation_start,
};

use super::buffer::{EVENTS, build_fencing_token_key};
use super::decode_event;
use crate::cell::{EventStore, MetadataKey, decode_entry};

const MAX_CONSUMER_COUNT: usize = 4096;
/// An eviction decodes all consumers, so it makes room for many.
const EVICTION_COUNT: usize = 256;
/// Further names share the record without a name.
const MAX_DROPPED_NAME_COUNT: usize = 64;
const CONSUMER_PREFIX: [u8; 1] = [MetadataKey::Consumer as u8];
/// Also the key of the record without a name.
const DROPPED_PREFIX: [u8; 1] = [MetadataKey::DroppedCommand as u8];

fn build_consumer_key(key: &ConsumerKey) -> Vec<u8> {
    [&CONSUMER_PREFIX[..], key].concat()
}

fn remove_payload(command: Event) -> Event {
    Event { payload: Bytes::new(), expiry: None, ..command }
}

/// Returns the record of dropped events up to `token` whose names are unknown.
fn create_unnamed_record(token: FencingToken, time: SwarmTime) -> Event {
    Event { is_retained: false, ..Event::new(token, time, String::new(), Bytes::new()) }
}

/// Records in `value` that commands up to `token` and `time` may be lost.
pub(in crate::cell) fn record_lost_commands(
    value: &mut Value,
    token: FencingToken,
    time: SwarmTime,
) {
    let record = encode(&create_unnamed_record(token, time));
    value[Section::Metadata].set(&DROPPED_PREFIX, Some(record.into()));
}

pub(in crate::cell) fn is_consumer_key(section: Section, key: &[u8]) -> bool {
    section == Section::Metadata && key.starts_with(&CONSUMER_PREFIX)
}

impl EventStore<'_, '_> {
    pub(in crate::cell) fn access_consumer(
        &mut self,
        request: &ConsumerRequest,
    ) -> Result<ConsumerReply, CellError> {
        if request.commands_through.is_some() {
            self.update_current_values()?;
        }
        let mut reply = ConsumerReply::default();
        if let Some(key) = &request.key {
            let consumer = self.change_consumer(key, request)?;
            let watermark = consumer.as_ref().map(|consumer| consumer.watermark);
            // A recovery may have discarded later updates.
            reply.watermark = watermark
                .unwrap_or_else(|| self.cell.get_metadata(MetadataKey::ConsumerWatermark))
                .max(self.get_generation_fencing_token());
            let is_update = matches!(request.change, ConsumerChange::Update { .. });
            (reply.legacy_log, reply.consumer) =
                ((!is_update).then(|| self.read_delivery_log(key)), consumer);
        }
        let cursor = reply.consumer.as_ref().map(|consumer| consumer.cursor).unwrap_or_default();
        if let Some(through) = request.commands_through.filter(|&through| through > cursor) {
            let events =
                self.cell.value[EVENTS.section].iter().map(|(_, entry)| decode_event(entry));
            let commands = events.take_while(|event| event.token <= through).filter(|event| {
                !event.is_retained && event.token > cursor && self.is_command_deliverable(event)
            });
            (reply.expired_commands, reply.commands) =
                commands.partition(|command| self.has_event_expired(command));
            reply.expired_commands.iter_mut().for_each(|command| command.payload = Bytes::new());
            reply.dropped_commands = self.list_dropped_commands();
            reply.dropped_commands.retain(|command| command.token > cursor);
        }
        if let Some(after) = request.values_after {
            let current = self.list_current_values().into_iter();
            let values = current.map(|Event { name, token, .. }| EndedValue { name, token });
            let values = values.chain(self.list_ended_values());
            reply.last_values = values.filter(|value| value.token > after.max(cursor)).collect();
            reply.cancellation_watermark =
                self.cell.get_metadata(MetadataKey::CancellationWatermark);
        }
        Ok(reply)
    }

    /// Returns the consumer after the change.
    fn change_consumer(
        &mut self,
        key: &ConsumerKey,
        request: &ConsumerRequest,
    ) -> Result<Option<Consumer>, CellError> {
        if let ConsumerChange::Update { state, .. } = &request.change
            && state.len() > MAX_CONSUMER_STATE_BYTES
        {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the state of a consumer of cell {} is {} bytes, above the limit of \
                 {MAX_CONSUMER_STATE_BYTES}; nothing was changed",
                self.cell.name,
                state.len()
            )));
        }
        let entry_key = build_consumer_key(key);
        let stored: Option<Consumer> =
            self.cell.value[Section::Metadata].get(&entry_key).map(decode_entry);
        let initial = Consumer {
            owner: request.owner,
            watermark: self.cell.get_metadata(MetadataKey::ConsumerWatermark),
            update_time: self.cell.time,
            update_version: self.cell.new_version,
            ..Consumer::default()
        };
        let Some(changed) = request.change.apply(stored.as_ref(), initial) else {
            return Ok(stored);
        };
        if stored.is_none() {
            self.reserve_consumer_capacity();
        }
        self.truncate_delivery_log(key, changed.cursor);
        self.cell.put_encoded(Section::Metadata, &entry_key, &changed);
        Ok(Some(changed))
    }

    /// Evicts the consumers that have been idle longest, so that abandoned ones lock no other out.
    fn reserve_consumer_capacity(&mut self) {
        let scan_consumers = || self.cell.value[Section::Metadata].scan_prefix(&CONSUMER_PREFIX);
        if scan_consumers().count() < MAX_CONSUMER_COUNT {
            return;
        }
        let mut consumers =
            Vec::from_iter(scan_consumers().map(|(key, entry)| {
                (decode_entry::<Consumer>(entry).update_version, key.to_vec())
            }));
        consumers.sort_unstable();
        for (_, key) in &consumers[..EVICTION_COUNT] {
            self.cell.set(Section::Metadata, key, None);
        }
        let watermark = FencingToken::at_end_of(consumers[EVICTION_COUNT - 1].0);
        self.cell.set_metadata(MetadataKey::ConsumerWatermark, watermark);
    }

    /// False for a command that is too old, or that another swarm has emitted before a restore.
    fn is_command_deliverable(&self, command: &Event) -> bool {
        let import_generation = self.cell.get_metadata(MetadataKey::ImportGeneration);
        command.token.version > get_generation_start(import_generation)
            && self.cell.time.saturating_sub(command.swarm_time) < COMMAND_RETENTION_MS
    }

    /// Disk format 5 recorded only the last dropped event, which may have been a command.
    fn get_unnamed_record(&self) -> Event {
        self.cell.value[Section::Metadata].get(&DROPPED_PREFIX).map(decode_entry).unwrap_or_else(
            || {
                let token = self.cell.get_metadata(EVENTS.last_dropped_key);
                create_unnamed_record(token, self.cell.get_metadata(EVENTS.drop_time_key))
            },
        )
    }

    /// Must precede the update of the last dropped token of the events.
    pub(super) fn record_dropped_event(&mut self, event: &Event) {
        if self.cell.value[Section::Metadata].get(&DROPPED_PREFIX).is_none() {
            self.cell.put_encoded(Section::Metadata, &DROPPED_PREFIX, &self.get_unnamed_record());
        }
        if event.is_retained {
            return;
        }
        let metadata = &self.cell.value[Section::Metadata];
        let key = [&DROPPED_PREFIX, event.name.as_bytes()].concat();
        if metadata.get(&key).is_some()
            || metadata.scan_prefix(&DROPPED_PREFIX).count() <= MAX_DROPPED_NAME_COUNT
        {
            self.cell.put_encoded(Section::Metadata, &key, &remove_payload(event.clone()));
        } else if event.token > self.get_unnamed_record().token {
            let record = create_unnamed_record(event.token, event.swarm_time);
            self.cell.put_encoded(Section::Metadata, &DROPPED_PREFIX, &record);
        }
    }

    fn list_dropped_commands(&self) -> Vec<Event> {
        let entries = self.cell.value[Section::Metadata].scan_prefix(&DROPPED_PREFIX);
        let named = entries.filter(|(key, _)| **key != DROPPED_PREFIX);
        let records =
            named.map(|(_, entry)| decode_entry(entry)).chain([self.get_unnamed_record()]);
        records.filter(|command| self.is_command_deliverable(command)).collect()
    }

    /// See [`cellswarm_types::EventBatch::last_commands`]. `first` is the first event of the batch.
    pub(super) fn list_last_commands(&self, first: Option<FencingToken>) -> Vec<Event> {
        let token_key_length = build_fencing_token_key(FencingToken::default()).len();
        let dropped = self.list_dropped_commands().into_iter();
        let mut commands =
            BTreeMap::from_iter(dropped.map(|event| ((event.name.clone(), false), event)));
        for (key, entry) in self.cell.value[EVENTS.section].iter() {
            // Only the key of a command names a share, except in the earliest formats.
            if key.len() > token_key_length || Event::is_legacy_entry(entry) {
                let event = decode_event(entry);
                if !event.is_retained && self.is_command_deliverable(&event) {
                    let is_in_batch = first.is_some_and(|first| first <= event.token);
                    commands.insert((event.name.clone(), is_in_batch), remove_payload(event));
                }
            }
        }
        commands.into_values().collect()
    }
}
