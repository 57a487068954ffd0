//! Stores the [`DeliveryLog`] of each persistent MQTT client, so that a connection can continue the
//! cell's commands while its session's record has no majority.
//!
//! # Invariant
//!
//! A command above the horizon that a client's log lacks has never been sent to that client.

use cellswarm_types::codec::decode;
use cellswarm_types::{CommandDelivery, DeliveryLog, DeliveryStage, FencingToken, Section};

use super::event_buffer::build_token_key;
use super::{MetadataKey, Transaction, decode_entry};

/// For all clients together.
const MAX_DELIVERY_COUNT: usize = 8192;
/// An eviction decodes all deliveries, so it makes room for many.
const RETAINED_DELIVERY_COUNT: usize = MAX_DELIVERY_COUNT - 1024;
const KEY_PREFIX: [u8; 1] = [MetadataKey::CommandDelivery as u8];

fn build_key(client_prefix: &[u8], delivery: &CommandDelivery) -> Vec<u8> {
    [client_prefix, &delivery.topic_hash.to_be_bytes(), &build_token_key(delivery.token)].concat()
}

impl Transaction<'_> {
    /// Call it for each new command. Release 0.4.0 has sent the earlier ones without a log.
    pub(super) fn start_delivery_logs(&mut self, command: FencingToken) {
        if self.get_delivery_horizon().is_none() {
            let horizon = FencingToken::at_end_of(command.version.saturating_sub(1));
            self.put_encoded(Section::Metadata, &[MetadataKey::DeliveryHorizon as u8], &horizon);
        }
    }

    fn get_delivery_horizon(&self) -> Option<FencingToken> {
        self.value[Section::Metadata].get(&[MetadataKey::DeliveryHorizon as u8]).map(decode_entry)
    }

    pub(super) fn update_delivery_log(
        &mut self,
        client_key: &[u8; 16],
        connection_id: u64,
        floor: FencingToken,
        updates: &[CommandDelivery],
    ) -> DeliveryLog {
        let prefix = [&KEY_PREFIX[..], client_key].concat();
        let entries = self.value[Section::Metadata].scan_prefix(&prefix);
        let previous: Vec<CommandDelivery> =
            entries.map(|(_, entry)| decode_entry(entry)).collect();
        let horizon =
            self.get_delivery_horizon().unwrap_or(FencingToken::at_end_of(self.version()));
        // A recovery may have discarded later entries.
        let horizon = horizon.max(self.get_generation_token());
        let mut log = DeliveryLog { floor, horizon, deliveries: previous.clone() };
        log.merge_deliveries(updates);
        for removed in previous.iter().filter(|delivery| !log.deliveries.contains(delivery)) {
            self.set(Section::Metadata, &build_key(&prefix, removed), None);
        }
        for added in log.deliveries.iter().filter(|delivery| !previous.contains(delivery)) {
            self.put_encoded(
                Section::Metadata,
                &build_key(&prefix, added),
                &(added, connection_id),
            );
        }
        let count: usize = self.get_metadata(MetadataKey::DeliveryCount);
        let mut count = count.saturating_add(log.deliveries.len()).saturating_sub(previous.len());
        if count > MAX_DELIVERY_COUNT {
            self.evict_deliveries();
            count = RETAINED_DELIVERY_COUNT;
        }
        self.set_metadata(MetadataKey::DeliveryCount, count);
        log
    }

    /// Evicts the oldest deliveries, and last the open exchanges that no record has. The floor of its
    /// client replaces an unrecorded delivery, so that no other connection repeats it.
    fn evict_deliveries(&mut self) {
        let metadata = self.value[Section::Metadata].clone();
        let mut entries = Vec::from_iter(metadata.scan_prefix(&KEY_PREFIX).map(|(key, entry)| {
            let CommandDelivery { is_unrecorded, token, stage, .. } = decode_entry(entry);
            (is_unrecorded && stage != DeliveryStage::Completed, token, key, entry)
        }));
        entries.sort_unstable();
        for (_, token, key, entry) in entries.into_iter().rev().skip(RETAINED_DELIVERY_COUNT) {
            self.set(Section::Metadata, key, None);
            let horizon = token.max(self.get_metadata(MetadataKey::DeliveryHorizon));
            self.set_metadata(MetadataKey::DeliveryHorizon, horizon);
            if decode_entry::<CommandDelivery>(entry).is_unrecorded
                && let Some(client_key) = key[KEY_PREFIX.len()..].first_chunk()
            {
                let connection_id = decode::<(CommandDelivery, u64)>(entry).map_or(0, |(_, id)| id);
                self.raise_command_floor(client_key, connection_id, token);
            }
        }
    }
}
