//! Reads the delivery logs and command low watermarks of disk format 5, until consumers replace them.

use cellswarm_types::{CommandDelivery, ConsumerKey, DeliveryLog, FencingToken, Section};

use crate::cell::{EventStore, MetadataKey, decode_entry};

const WATERMARK_KEY: [u8; 1] = [MetadataKey::DeliveryWatermark as u8];

fn build_key(kind: MetadataKey, key: &ConsumerKey) -> Vec<u8> {
    [&[kind as u8], &key[..]].concat()
}

impl EventStore<'_, '_> {
    /// Call it for each new command. Disk format 4 has sent the earlier ones without a trace in the cell.
    pub(super) fn start_delivery_logs(&mut self, command: FencingToken) {
        if self.cell.value[Section::Metadata].get(&WATERMARK_KEY).is_none() {
            let watermark = FencingToken::at_end_of(command.version.saturating_sub(1));
            self.cell.put_encoded(Section::Metadata, &WATERMARK_KEY, &watermark);
        }
    }

    pub(super) fn read_delivery_log(&self, key: &ConsumerKey) -> DeliveryLog {
        let metadata = &self.cell.value[Section::Metadata];
        let prefix = build_key(MetadataKey::CommandDelivery, key);
        let low_watermark = metadata.get(&build_key(MetadataKey::CommandLowWatermark, key));
        let watermark = metadata.get(&WATERMARK_KEY);
        DeliveryLog {
            low_watermark: low_watermark.map(decode_entry).unwrap_or_default(),
            watermark: watermark
                .map_or(FencingToken::at_end_of(self.cell.base_version), decode_entry),
            deliveries: metadata
                .scan_prefix(&prefix)
                .map(|(_, entry)| decode_entry(entry))
                .collect(),
        }
    }

    /// Removes the deliveries that `cursor` has passed.
    pub(super) fn truncate_delivery_log(&mut self, key: &ConsumerKey, cursor: FencingToken) {
        let prefix = build_key(MetadataKey::CommandDelivery, key);
        let entries = self.cell.value[Section::Metadata].scan_prefix(&prefix);
        let passed =
            entries.filter(|(_, entry)| decode_entry::<CommandDelivery>(entry).token <= cursor);
        for key in Vec::from_iter(passed.map(|(key, _)| key.to_vec())) {
            self.cell.set(Section::Metadata, &key, None);
        }
    }
}
