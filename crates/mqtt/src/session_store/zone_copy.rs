//! A zone's copy of the filters of its clients, for the time in which it reaches no record.
//!
//! One system cell per zone has an entry for each client that has had a persistent session there.
//!
//! # Invariant
//!
//! An entry is never replaced by that of an earlier connection. The record names each zone that has an
//! entry, and no UNSUBACK is sent while one of those still has the filter.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::{Control, Deadline};
use cellswarm_membership::ZONE_CELL_KIND;
use cellswarm_types::{
    CellError, CellName, ClockInstant, ClockReading, ErrorCode, KeyState, Operation, SwarmTime,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    ClientKey, EntryKey, SpareBlocks, TOKEN_HASH_BYTES, decode_value, encode_value, scan_cell,
};
use crate::MqttServer;
use crate::announcements::Announcement;
use crate::epoch::ConnectionEpoch;
use crate::outbound::{FilterSource, StoredFilter};
use crate::retry::{OPERATION_TIMEOUT, compute_retry_delay, retry_transient};

const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A full cell loses this fraction of the entries of its largest token.
const EVICTION_DIVISOR: usize = 4;

/// The zone's cell has not answered within [`READ_TIMEOUT`].
pub(crate) struct ZoneUnavailable;

/// This format is stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ZoneCopy {
    /// Of the connection that has written it.
    pub epoch: ConnectionEpoch,
    /// The epoch of the session's first connection, or a lower bound of it.
    pub session_epoch: ConnectionEpoch,
    /// Zero if the session has ended.
    pub expiry_seconds: u32,
    /// Stored only if the session can expire before its commands do.
    pub disconnect_time: Option<ClockInstant>,
    /// It has each filter of the record that has started earlier. Zero if it may lack any.
    pub complete_time: SwarmTime,
    pub filters: Vec<(Box<str>, StoredFilter, FilterSource)>,
    /// The entries of the record that qualify the filters.
    pub entries: Vec<(EntryKey, Bytes)>,
    /// The entry is their only holder, so a new copy takes them from the stored one.
    pub spare_blocks: SpareBlocks,
}

impl ZoneCopy {
    /// Returns the entry of a session that has no filters, and starts with the connection `epoch`.
    pub fn new(epoch: ConnectionEpoch, expiry_seconds: u32) -> Self {
        Self { epoch, session_epoch: epoch, expiry_seconds, ..Self::default() }
    }

    pub fn is_resumable(&self, clock: &ClockReading) -> bool {
        let expiry_ms = u64::from(self.expiry_seconds) * 1000;
        expiry_ms > 0
            && self.disconnect_time.is_none_or(|time| clock.get_remaining_ms(time, expiry_ms) > 0)
    }

    pub fn has_filter(&self, text: &str) -> bool {
        self.filters.iter().any(|(other, ..)| **other == *text)
    }

    /// Counts the filters of a SUBSCRIBE that the record may lack.
    pub fn count_unrecorded_filters(&self) -> usize {
        self.filters.iter().filter(|(.., source)| source.is_from_client()).count()
    }
}

fn get_zone_cell(zone: &str) -> CellName {
    CellName::new_system(ZONE_CELL_KIND, &format!("{zone}/0"))
}

async fn read_entry(
    control: &Control,
    zone: &str,
    client_key: ClientKey,
) -> Result<Option<Bytes>, CellError> {
    let entries = scan_cell(control, get_zone_cell(zone), encode_value(&client_key)).await?;
    Ok(entries.into_iter().next().map(|(_, value)| value))
}

async fn write_entries(
    control: &Control,
    zone: &str,
    conditions: Vec<KeyState>,
    writes: Vec<KeyState>,
) -> Result<(), CellError> {
    let (operation, deadline) =
        (Operation::Transact { conditions, writes }, Deadline::after(OPERATION_TIMEOUT));
    control.swarm.submit_operation(get_zone_cell(zone), operation, deadline).await.map(drop)
}

/// Deletes the oldest entries of the token that holds the most bytes.
async fn evict_entries(control: &Control, zone: &str) -> Result<(), CellError> {
    let mut entries = scan_cell(control, get_zone_cell(zone), Bytes::new()).await?;
    let mut byte_counts = HashMap::<_, usize>::new();
    for (key, value) in &entries {
        *byte_counts.entry(key.slice(..TOKEN_HASH_BYTES)).or_default() += key.len() + value.len();
    }
    let (token_hash, _) =
        byte_counts.into_iter().max_by_key(|&(_, count)| count).unwrap_or_default();
    entries.retain(|(key, _)| key.starts_with(&token_hash));
    entries
        .sort_by_cached_key(|(_, value)| decode_value(value).map(|copy: ZoneCopy| copy.epoch).ok());
    entries.truncate(entries.len().div_ceil(EVICTION_DIVISOR));
    let deletions = entries.into_iter().map(|(key, _)| (key, None)).collect();
    write_entries(control, zone, Vec::new(), deletions).await
}

pub(super) enum ZoneChange {
    None,
    Write(ZoneCopy),
    Delete,
}

/// Applies the change that `decide` returns for the client's stored entry in `zone`, atomically, and returns
/// its result. Waits while the zone's cell is unavailable. An attempt that has failed may have committed.
pub(super) async fn update_zone_copy<T>(
    control: &Control,
    (zone, client_key): (&str, ClientKey),
    decide: impl Fn(Option<ZoneCopy>) -> (ZoneChange, T),
) -> Result<T, CellError> {
    let key = encode_value(&client_key);
    let update_entry = || async {
        loop {
            let stored = read_entry(control, zone, client_key).await?;
            let (value, output) = match decide(stored.as_deref().map(decode_value).transpose()?) {
                (ZoneChange::None, output) => return Ok(output),
                (ZoneChange::Write(copy), output) => (Some(encode_value(&copy)), output),
                (ZoneChange::Delete, output) => (None, output),
            };
            let writes = vec![(key.clone(), value)];
            match write_entries(control, zone, vec![(key.clone(), stored)], writes).await {
                Err(error) if error.code == ErrorCode::Conflict => {}
                Err(error) if error.code == ErrorCode::StateTooLarge => {
                    evict_entries(control, zone).await?
                }
                result => return result.map(|()| output),
            }
        }
    };
    retry_transient(update_entry).await
}

/// Replaces the entry of the client in `zone` with `copy`, if `is_replaced` holds for the stored one.
/// It then returns the spare blocks of that entry, which `copy` keeps.
pub async fn replace_zone_copy(
    control: &Control,
    (zone, client_key): (&str, ClientKey),
    copy: Option<&ZoneCopy>,
    is_replaced: impl Fn(Option<&ZoneCopy>) -> bool,
) -> Result<Option<SpareBlocks>, CellError> {
    let replace_entry = |stored: Option<ZoneCopy>| {
        if !is_replaced(stored.as_ref()) {
            return (ZoneChange::None, None);
        }
        let blocks = stored.unwrap_or_default().spare_blocks;
        let change = copy.map_or(ZoneChange::Delete, |copy| {
            ZoneChange::Write(ZoneCopy { spare_blocks: blocks.clone(), ..copy.clone() })
        });
        (change, Some(blocks))
    };
    update_zone_copy(control, (zone, client_key), replace_entry).await
}

impl MqttServer {
    /// Returns the client's entry in this node's zone. This node then knows of each clean start in its zone.
    pub(crate) async fn read_zone_copy(
        &self,
        client_key: ClientKey,
    ) -> Result<Option<ZoneCopy>, ZoneUnavailable> {
        let Some(zone) = self.control.node().get_zone() else { return Ok(None) };
        let entry = timeout(READ_TIMEOUT, read_entry(&self.control, &zone, client_key)).await;
        let entry = entry.ok().and_then(Result::ok).ok_or(ZoneUnavailable)?;
        let Some(copy) = entry.and_then(|entry| decode_value::<ZoneCopy>(&entry).ok()) else {
            return Ok(None);
        };
        let announcement = Announcement {
            min_session_epoch: copy.session_epoch,
            persistent_epoch: if copy.expiry_seconds > 0 { copy.epoch } else { Default::default() },
            ..Announcement::default()
        };
        self.announcements.insert_announcement(client_key, announcement);
        Ok(Some(copy))
    }

    /// Repeats [`Self::read_zone_copy`] until the zone's cell answers.
    pub(crate) async fn wait_for_zone_copy(
        self: Arc<Self>,
        client_key: ClientKey,
    ) -> Option<ZoneCopy> {
        let mut retry_count = 0;
        loop {
            match self.read_zone_copy(client_key).await {
                Ok(copy) => return copy,
                Err(ZoneUnavailable) => sleep(compute_retry_delay(retry_count)).await,
            }
            retry_count += 1;
        }
    }

    /// Stores in `zone` that the client's earlier sessions have ended, if it has an entry of one.
    pub(crate) async fn end_zone_copy(&self, zone: &str, client_key: ClientKey, copy: ZoneCopy) {
        let is_replaced = |stored: Option<&ZoneCopy>| {
            stored.is_some_and(|stored| {
                stored.epoch < copy.epoch && (stored.expiry_seconds, copy.expiry_seconds) != (0, 0)
            })
        };
        let write = replace_zone_copy(&self.control, (zone, client_key), Some(&copy), is_replaced);
        _ = timeout(OPERATION_TIMEOUT, write).await;
    }
}
