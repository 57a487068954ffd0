//! The stored sends of a cell. An entry stays until its outcome is known.
//!
//! # Invariant
//!
//! The removal of a send commits together with the scheduling of its callback, so that runs once.

pub(super) mod callback_table;
mod quota;

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_types::codec::{decode_next, deserialize_appended_field, encode};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    Cause, CellError, CellId, CellName, CellSend, ErrorCode, ErrorSource, RunKind, Section,
    SendAdmission, SendContent, SourceProgress, SwarmTime, Value, Version, get_generation,
    get_generation_start,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128;

use super::deletion::has_deletion_marker;
use super::restoration::is_suspended;
use super::{CellEditor, MetadataKey, decode_entry};

const MAX_PENDING_ACTIVATIONS: usize = 1024;
/// The creator of a cell normally activates it within this time, and the directory only checks.
const ACTIVATION_DELAY_MS: u64 = 1000;
/// Starts the timer name of a callback. No name that a handler can use does.
pub(super) const CALLBACK_PREFIX: &str = "$send-";

/// Entries sort by `sequence`. The destination is part of the key so that scans decode nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OutboxKey {
    pub sequence: u64,
    pub destination: CellId,
}

impl OutboxKey {
    pub fn encode(self) -> [u8; 16] {
        (u128::from(self.sequence) << 64 | u128::from(self.destination.0)).to_be_bytes()
    }

    pub fn decode(key: &[u8]) -> Self {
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

/// The variants are stored, so new ones go last.
#[derive(Serialize, Deserialize)]
pub(crate) enum OutboxContent {
    /// A send of disk format 1 or 2.
    Format2Send {
        method: String,
        payload: Bytes,
    },
    /// A directory cell's check that a new cell has been installed and activated.
    Activation {
        due_time: SwarmTime,
    },
    Send(StoredSend),
    /// A send that counts toward the reserve of a kind of run.
    ReservedSend(RunKind, StoredSend),
    /// A send to a sink, with its idempotency key.
    SinkSend(u128, StoredSend),
}

/// Returns the reserve toward which a stored [`OutboxEntry`] counts, without decoding its send.
fn decode_reserve(mut entry: &[u8]) -> Option<RunKind> {
    /// Has the variants of [`OutboxContent`].
    #[derive(Deserialize)]
    enum ContentPrefix {
        Format2Send,
        Activation,
        Send,
        ReservedSend(RunKind),
        SinkSend,
    }
    let (_, _, prefix): (Version, &[u8], _) =
        decode_next(&mut entry).expect("outbox entries are written or validated by this module");
    match prefix {
        ContentPrefix::ReservedSend(kind) => Some(kind),
        ContentPrefix::SinkSend => Some(RunKind::Sink),
        _ => None,
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSend {
    pub content: SendContent,
    pub on_reply: Option<String>,
    pub on_error: Option<String>,
    /// It ends the entry, so its absence takes no byte.
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_appended_field"
    )]
    pub cause: Option<Arc<Cause>>,
}

impl OutboxContent {
    /// Returns `None` for an activation.
    pub fn into_send(self) -> Option<StoredSend> {
        match self {
            Self::Format2Send { method, payload } => {
                let content = SendContent {
                    method,
                    payload,
                    catalog_revision: 0,
                    expiry: None,
                    needs_reply: false,
                    has_client_id: true,
                };
                Some(StoredSend { content, on_reply: None, on_error: None, cause: None })
            }
            Self::Activation { .. } => None,
            Self::Send(send) | Self::ReservedSend(_, send) | Self::SinkSend(_, send) => Some(send),
        }
    }
}

impl StoredSend {
    fn select_callback(&self, result: &Result<Bytes, CellError>) -> Option<&String> {
        if result.is_ok() { self.on_reply.as_ref() } else { self.on_error.as_ref() }
    }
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

/// Returns the JSON text that represents a payload or reply in the argument of a callback.
fn convert_to_json(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok("") => "null".to_owned(),
        Ok(text) if serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok() => text.to_owned(),
        Ok(text) => json!(text).to_string(),
        Err(_) => json!(bytes).to_string(),
    }
}

/// The names sort by `sequence`.
fn format_callback_name(sequence: u64) -> String {
    format!("{CALLBACK_PREFIX}{sequence:016x}")
}

/// Returns the start of the argument of each callback of a send to `destination`.
fn format_callback_prefix(destination: &CellName) -> String {
    format!(r#"{{"destination":{},"#, json!(destination))
}

/// True if `argument` is that of the callback of a send that did not fit into the outbox.
pub(super) fn is_refusal_argument(argument: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Failure<'a> {
        error: &'a str,
    }
    serde_json::from_slice(argument)
        .is_ok_and(|Failure { error }| error == ErrorCode::OutboxFull.as_str())
}

/// The payload and the reply keep their text, so that no number in them is rounded.
fn format_callback_argument(
    destination: &CellName,
    content: &SendContent,
    result: &Result<Bytes, CellError>,
) -> String {
    let outcome = match result {
        Ok(reply) => format!(r#""reply":{}"#, convert_to_json(reply)),
        Err(error) => {
            format!(r#""error":{},"message":{}"#, json!(error.code), json!(error.message))
        }
    };
    let (prefix, method) = (format_callback_prefix(destination), json!(content.method));
    let payload = convert_to_json(&content.payload);
    format!(r#"{prefix}"method":{method},"payload":{payload},{outcome}}}"#)
}

/// The sends of a cell that have no outcome yet, and the limits of their callbacks.
pub(crate) struct Outbox<'t, 'a> {
    pub(super) cell: &'t mut CellEditor<'a>,
}

impl Outbox<'_, '_> {
    pub(super) fn enqueue_send(&mut self, send: CellSend, admission: SendAdmission) {
        let CellSend { destination, method, payload, on_reply, on_error, expires_in_ms } = send;
        let content = SendContent {
            method,
            payload,
            catalog_revision: self.cell.node.catalog_revision,
            expiry: expires_in_ms.map(|lifetime_ms| (self.cell.clock.get_instant(), lifetime_ms)),
            needs_reply: on_reply.is_some(),
            has_client_id: false,
        };
        if on_reply.is_some() || on_error.is_some() {
            self.start_callback_table(self.get_next_send_sequence());
        }
        let send = StoredSend { content, on_reply, on_error, cause: self.cell.cause.clone() };
        match admission {
            SendAdmission::Stored { .. } if destination.is_sink() => {
                // The instant has a random timeline, so equal cells of two sites get different keys.
                let identity =
                    (self.cell.name, self.get_next_send_sequence(), self.cell.clock.get_instant());
                let key = xxh3_128(&encode(&identity));
                self.enqueue_entry(destination, OutboxContent::SinkSend(key, send))
            }
            SendAdmission::Stored { reserve: None } => {
                self.enqueue_entry(destination, OutboxContent::Send(send))
            }
            SendAdmission::Stored { reserve: Some(kind) } => {
                self.enqueue_entry(destination, OutboxContent::ReservedSend(kind, send))
            }
            SendAdmission::Refused(error) => {
                let sequence = self.allocate_send_sequence();
                self.report_send_outcome(sequence, &destination, &send, &Err(error));
            }
        }
    }

    pub(super) fn enqueue_activation(&mut self, cell: &CellName) -> Result<(), CellError> {
        if self.cell.value[Section::Outbox].len() >= MAX_PENDING_ACTIVATIONS {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "cell {cell} was not created: {} is already creating {MAX_PENDING_ACTIVATIONS} cells; retry after a delay",
                self.cell.name
            )));
        }
        self.cell.set_metadata(MetadataKey::Time, self.cell.time);
        let due_time = self.cell.time + ACTIVATION_DELAY_MS;
        self.enqueue_entry(cell.clone(), OutboxContent::Activation { due_time });
        Ok(())
    }

    /// Removes the entry at `key`, whose outcome is `result`. Returns false, and changes nothing, if
    /// the cell has no capacity for its callback.
    pub fn finish_send(&mut self, key: OutboxKey, result: &Result<Bytes, CellError>) -> bool {
        let Some(entry) = get_outbox_entry(self.cell.value, key) else { return true };
        if let Some(send) = entry.content.into_send() {
            if send.select_callback(result).is_some()
                && !self.has_callback_capacity(key.sequence, &entry.destination)
            {
                return false;
            }
            self.report_send_outcome(key.sequence, &entry.destination, &send, result);
        }
        self.cell.set(Section::Outbox, &key.encode(), None);
        true
    }

    pub(super) fn get_source_progress(&self, destination: CellId) -> SourceProgress {
        let mut keys =
            self.cell.value[Section::Outbox].iter().map(|(key, _)| OutboxKey::decode(key));
        let first_pending_sequence = keys
            .find(|key| key.destination == destination)
            .map_or_else(|| self.get_next_send_sequence(), |key| key.sequence);
        SourceProgress { first_pending_sequence, backup: self.cell.get_backup_number() }
    }

    fn report_send_outcome(
        &mut self,
        sequence: u64,
        destination: &CellName,
        send: &StoredSend,
        result: &Result<Bytes, CellError>,
    ) {
        self.cell.cause.clone_from(&send.cause);
        if result.is_err() && is_mutation_active("omit_send_failure") {
            return;
        }
        // The send may have succeeded or failed, so either callback could be wrong.
        if let Err(error @ CellError { code: ErrorCode::AlreadyApplied, .. }) = result {
            let method = &send.content.method;
            return self.record_send_error(Some(destination), method, error);
        }
        if let Some(method) = send.select_callback(result) {
            let argument = format_callback_argument(destination, &send.content, result);
            self.reserve_callback_capacity(sequence, argument.as_bytes());
            self.cell.timers().schedule_callback(
                &format_callback_name(sequence),
                method.clone(),
                argument.into(),
            );
        }
        if let Err(error @ CellError { code, message, .. }) = result {
            let method = &send.content.method;
            self.record_send_error(Some(destination), method, error);
            self.cell.events().report_failure(
                "send_failed",
                &json!({"destination": destination, "method": method, "error": code, "message": message}),
            );
        }
    }

    fn record_send_error(
        &mut self,
        destination: Option<&CellName>,
        method: &str,
        error: &CellError,
    ) {
        // An error record would list a deleted cell again.
        if has_deletion_marker(self.cell.value) {
            self.cell.count_error(ErrorSource::Send);
        } else {
            self.cell.record_error(
                ErrorSource::Send,
                method,
                destination.map(CellName::as_str),
                error,
            );
        }
    }

    fn get_next_send_sequence(&self) -> u64 {
        // A new generation may have discarded sends that their destinations still remember.
        let generation_start = get_generation_start(get_generation(self.cell.new_version));
        generation_start.max(self.cell.get_metadata(MetadataKey::NextSendSequence))
    }

    fn allocate_send_sequence(&mut self) -> u64 {
        let sequence = self.get_next_send_sequence();
        self.cell.set_metadata(MetadataKey::NextSendSequence, sequence + 1);
        sequence
    }

    fn enqueue_entry(&mut self, destination: CellName, content: OutboxContent) {
        let key =
            OutboxKey { sequence: self.allocate_send_sequence(), destination: destination.id() };
        let entry = OutboxEntry { version: self.cell.new_version, destination, content };
        self.cell.put_encoded(Section::Outbox, &key.encode(), &entry);
    }
}
