//! The latest errors of a cell. They are stored apart from its events, which cannot displace them.

use std::cmp::Reverse;

use cellswarm_types::{CellError, ErrorRecord, ErrorSource, Section, UnixTime, Value};

use super::{CellEditor, MetadataKey, decode_entry};

const KEY_PREFIX: [u8; 1] = [MetadataKey::Errors as u8];
/// Each source has its own records, so that failing calls cannot displace a failed timer or send.
const MAX_RECORDS_PER_SOURCE: usize = 4;
const MAX_MESSAGE_BYTES: usize = 1024;

pub(super) fn is_error_key(key: &[u8]) -> bool {
    key.starts_with(&KEY_PREFIX)
}

/// Returns the most recent first.
pub(super) fn list_errors(value: &Value) -> Vec<ErrorRecord> {
    let entries = value[Section::Metadata].scan_prefix(&KEY_PREFIX);
    let mut records: Vec<ErrorRecord> = entries.map(|(_, entry)| decode_entry(entry)).collect();
    records.sort_by_key(|record| Reverse(record.last_time));
    records
}

pub(crate) fn get_last_error_time(value: &Value) -> Option<UnixTime> {
    // `last_time` is the first field of the encoding, so the rest need not be decoded.
    value[Section::Metadata].scan_prefix(&KEY_PREFIX).map(|(_, entry)| decode_entry(entry)).max()
}

impl CellEditor<'_> {
    /// Counts a failure in the host's statistics, and stores nothing.
    pub(super) fn count_error(&mut self, source: ErrorSource) {
        self.error_counts[source as usize] += 1;
    }

    /// Counts a failure and stores it. `target` is the name of the timer or the send's destination.
    pub(super) fn record_error(
        &mut self,
        source: ErrorSource,
        method: &str,
        target: Option<&str>,
        error: &CellError,
    ) {
        self.count_error(source);
        let now = self.clock.calendar.unix_ms;
        let mut record = ErrorRecord {
            last_time: now,
            count: 1,
            first_time: now,
            source,
            method: method.to_owned(),
            target: target.map(str::to_owned),
            code: error.code,
            message: error.message[..error.message.floor_char_boundary(MAX_MESSAGE_BYTES)].into(),
            deployment: self.get_metadata(MetadataKey::Deployment),
        };
        let prefix = [KEY_PREFIX[0], source as u8];
        let entries = self.value[Section::Metadata].scan_prefix(&prefix);
        let stored: Vec<(&[u8], ErrorRecord)> =
            entries.map(|(key, entry)| (key, decode_entry(entry))).collect();
        let repeated = stored.iter().find(|(_, other)| {
            (&other.method, &other.target, other.code, other.deployment)
                == (&record.method, &record.target, record.code, record.deployment)
        });
        let oldest = stored.iter().min_by_key(|(_, other)| other.last_time);
        let key = match (repeated, oldest) {
            (Some((key, previous)), _) => {
                record.count = previous.count.saturating_add(1);
                record.first_time = previous.first_time.min(now);
                key.to_vec()
            }
            (None, Some((key, _))) if stored.len() >= MAX_RECORDS_PER_SOURCE => key.to_vec(),
            (None, _) => [&prefix[..], &[stored.len() as u8]].concat(),
        };
        self.put_encoded(Section::Metadata, &key, &record);
    }

    pub(super) fn clear_errors(&mut self) {
        for (key, _) in self.value[Section::Metadata].clone().scan_prefix(&KEY_PREFIX) {
            self.set(Section::Metadata, key, None);
        }
    }
}
