//! The stored positions of all streams, in one system cell.
//!
//! # Invariant
//!
//! The endpoint has acknowledged every event that a stream from `resume_time` would not repeat. That
//! holds for the cursor of any node, so a write needs no condition: an older one only repeats events.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_api::StreamStatus;
use cellswarm_control::{Control, Deadline};
use cellswarm_types::{CellError, CellName, ErrorCode, KeyState, Operation, StatePage, SwarmTime};
use serde::{Deserialize, Serialize};

use crate::definitions::scan_sinks;

/// This format is stored, as JSON.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub resume_time: SwarmTime,
    pub status: StreamStatus,
}

impl Cursor {
    pub fn into_status(self, now: SwarmTime) -> StreamStatus {
        StreamStatus { cursor_age_ms: now.saturating_sub(self.resume_time), ..self.status }
    }
}

fn get_cursor_cell() -> CellName {
    CellName::new_system("stream", "cursors")
}

/// Returns the cursors by stream ID.
pub(crate) async fn read_cursors(
    control: &Control,
    deadline: Deadline,
) -> Result<BTreeMap<u64, Cursor>, CellError> {
    let scan = Operation::Scan { prefix: Bytes::new(), after: None, max_bytes: u32::MAX };
    let page: StatePage =
        match control.swarm.submit_operation(get_cursor_cell(), scan, deadline).await {
            Err(error) if error.code == ErrorCode::UnknownCell => StatePage::default(),
            result => result?.decode_body()?,
        };
    let decode_entry = |(key, entry): &(Bytes, Bytes)| {
        Some((u64::from_be_bytes(key[..].try_into().ok()?), serde_json::from_slice(entry).ok()?))
    };
    Ok(page.entries.iter().filter_map(decode_entry).collect())
}

fn create_write(stream_id: u64, cursor: Option<&Cursor>) -> KeyState {
    let entry = cursor.map(|cursor| serde_json::json!(cursor).to_string().into());
    (Bytes::copy_from_slice(&stream_id.to_be_bytes()), entry)
}

async fn submit_writes(
    control: &Control,
    writes: Vec<KeyState>,
    deadline: Deadline,
) -> Result<(), CellError> {
    let operation = Operation::Transact { conditions: Vec::new(), writes };
    control.swarm.submit_operation(get_cursor_cell(), operation, deadline).await.map(drop)
}

pub(crate) async fn write_cursor(
    control: &Control,
    stream_id: u64,
    cursor: &Cursor,
    deadline: Deadline,
) -> Result<(), CellError> {
    submit_writes(control, vec![create_write(stream_id, Some(cursor))], deadline).await
}

/// Removes the cursors of streams that no longer exist.
pub(crate) async fn remove_other_cursors(
    control: &Control,
    deadline: Deadline,
) -> Result<(), CellError> {
    let deadline = Deadline::after(deadline.get_remaining_time() / 2);
    let mut cursors = read_cursors(control, deadline).await?;
    // The catalog is read last, so that it has the stream of each cursor.
    for (_, stored) in scan_sinks(&control.catalog.refresh_catalog(deadline).await?.entries) {
        cursors.remove(&stored.stream_id);
    }
    if cursors.is_empty() {
        return Ok(());
    }
    submit_writes(control, cursors.into_keys().map(|id| create_write(id, None)).collect(), deadline)
        .await
}
