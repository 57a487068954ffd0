//! The replicated record of a client ID, which lets any node resume its session or run its will.
//!
//! Records are spread over [`SHARD_COUNT`] system cells. A record consists of an [`Owner`], a will,
//! and the entries of a persistent session. These formats are stored, so variants are only appended.
//!
//! # Invariant
//!
//! Every write is conditional on the owner. So after a connection has claimed the record, no older
//! connection and no sweep that saw the older owner can change it.

mod claim;
mod contacts;
mod eviction;
#[cfg(test)]
mod golden;
mod local_wills;
mod quota;
mod replica_copy;
mod spare_blocks;
mod sweep;
mod writer;
mod zone_copy;

use std::collections::HashSet;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::{Control, Deadline};
use cellswarm_types::{
    CellError, CellId, CellName, ClockInstant, ClockReading, ErrorCode, KeyState, Operation,
    ReplicaId, SenderId, StatePage, codec,
};
pub use claim::{Claim, ClaimRequest};
pub use contacts::{ClientIdentity, Contact, LastContact, read_contact_page};
pub use local_wills::{LocalWill, LocalWills, persist_local_wills};
pub use quota::SESSION_QUOTA;
pub use replica_copy::{RecordCopy, ReplicaCopy, read_local_copy};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use spare_blocks::{SpareBlocks, add_spare_blocks, take_spare_blocks};
pub use sweep::{Sweeper, start_sweeps};
pub use writer::{RecordEvent, RecordWriter, Revision};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
pub use zone_copy::{ZoneCopy, replace_zone_copy};

use crate::epoch::ConnectionEpoch;
use crate::outbound::StoredFilter;
use crate::retry::OPERATION_TIMEOUT;

/// All nodes of a swarm must use the same value.
pub const SHARD_COUNT: usize = 64;
/// The length of the token's hash in a [`ClientKey`].
const TOKEN_HASH_BYTES: usize = 8;
const MAX_PAGE_BYTES: u32 = 32 << 10;
/// A record outlives its connection by this much, so that the next connection's epoch, which then
/// comes from a clock, is higher even if that clock is behind.
const MIN_RETENTION_SECONDS: u32 = 60;
/// The session ID of a connection that was told of a session which proved not to exist.
const ABSENT_SESSION_ID: u64 = 0;

/// The hash of a token, then that of a client ID. No token can take over the clients of another,
/// and a shard limits the bytes under each token's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientKey(pub [u8; 16]);

impl ClientKey {
    /// Restored cells keep their senders, but epochs start again, so the key depends on `swarm_id`.
    pub fn new(swarm_id: u64, token_key: &str, client_id: &str) -> Self {
        let token_hash = xxh3_64_with_seed(token_key.as_bytes(), swarm_id);
        let client_hash = xxh3_64_with_seed(client_id.as_bytes(), token_hash);
        Self((u128::from(token_hash) << 64 | u128::from(client_hash)).to_be_bytes())
    }

    /// Returns the sender of the client's publishes that have no message ID.
    pub fn get_sender_id(self) -> SenderId {
        SenderId(xxh3_64(&self.0))
    }

    pub fn has_client_id(self, client_id: &str) -> bool {
        let key = u128::from_be_bytes(self.0);
        xxh3_64_with_seed(client_id.as_bytes(), (key >> 64) as u64) == key as u64
    }

    pub fn get_shard_index(self) -> usize {
        usize::from(self.0[15]) % SHARD_COUNT
    }
}

/// The first byte of a key.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum KeyKind {
    Owner,
    Will,
    Entry,
    Contact,
}

impl KeyKind {
    const ALL: [Self; 4] = [Self::Owner, Self::Will, Self::Entry, Self::Contact];
}

/// Names one entry of a persistent session. Only disk format 5 and earlier ones write the entries for
/// which `is_obsolete` or `is_legacy_progress` holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EntryKey {
    Filter(String),
    /// A QoS 2 publish from the client that it has not released.
    Receipt(NonZeroU16),
    Delivery(NonZeroU16),
    Position(u64),
    Cursor(CellId, u64),
    PendingValue(CellId, u64),
    CalendarStart(CellId),
    /// One page of the packet IDs of QoS 2 exchanges that were never released.
    AbandonedIds(u16),
    CursorOverflow,
    Gap,
    RouteRevision,
    /// One page of the packet IDs with which a QoS 2 PUBLISH was sent twice.
    ResentIds(u16),
    DeliveredEvents,
    /// The epoch of the session's first connection. It is stored with the first filter.
    SessionEpoch,
    /// The cell whose consumer may use one block of packet IDs.
    PacketIdBlock(u16),
    /// When a session of disk format 5 or earlier first resumed in a later one.
    MigrationTime,
    /// The last filters that the session has removed, of those that could queue commands.
    RemovedFilters,
    /// A zone that may have a [`ZoneCopy`] of the session.
    Zone(String),
    /// The numbers of the [`SpareBlocks`] that no zone has got.
    SpareBlocks,
}

impl EntryKey {
    /// True for an entry that is deleted when its session resumes.
    pub fn is_obsolete(&self) -> bool {
        use EntryKey::*;
        matches!(self, PendingValue(..) | CalendarStart(_) | Gap | RouteRevision | DeliveredEvents)
    }
}

/// The latest connection of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Random.
    pub connection_id: u64,
    /// The `connection_id` of the connection that started the session.
    pub session_id: u64,
    pub epoch: ConnectionEpoch,
    pub node: ReplicaId,
    pub boot_count: u64,
    pub expiry_seconds: u32,
    /// `None` if no will remains to be run.
    pub will_delay_seconds: Option<u32>,
    pub disconnect_time: Option<ClockInstant>,
}

impl Owner {
    /// Returns the time until `seconds` after the disconnection, or `None` while connected.
    fn get_remaining_time(&self, clock: &ClockReading, seconds: u32) -> Option<Duration> {
        Some(Duration::from_millis(
            clock.get_remaining_ms(self.disconnect_time?, u64::from(seconds) * 1000),
        ))
    }

    /// A will is due after its delay, or when the session ends (MQTT-3.1.2-8).
    fn get_remaining_will_delay(&self, clock: &ClockReading) -> Option<Duration> {
        self.get_remaining_time(clock, self.will_delay_seconds?.min(self.expiry_seconds))
    }

    fn is_resumable(&self, clock: &ClockReading) -> bool {
        self.expiry_seconds > 0
            && self.session_id != ABSENT_SESSION_ID
            && self.get_remaining_time(clock, self.expiry_seconds) != Some(Duration::ZERO)
    }

    fn is_deletable(&self, clock: &ClockReading) -> bool {
        let seconds = self.expiry_seconds.max(MIN_RETENTION_SECONDS);
        self.get_remaining_time(clock, seconds) == Some(Duration::ZERO)
    }
}

pub fn encode_value(value: &impl Serialize) -> Bytes {
    codec::encode(value).into()
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CellError> {
    codec::decode(bytes).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format!("cannot decode MQTT session data: {error}"))
    })
}

fn get_shard_cell(shard_index: usize) -> CellName {
    CellName::new_system("session", &shard_index.to_string())
}

/// Returns the keys that start with `prefix`, without it, and their values.
async fn scan_cell(
    control: &Control,
    cell: CellName,
    prefix: Bytes,
) -> Result<Vec<(Bytes, Bytes)>, CellError> {
    let (mut entries, mut after) = (Vec::new(), None);
    loop {
        let scan = Operation::Scan { prefix: prefix.clone(), after, max_bytes: MAX_PAGE_BYTES };
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        let page: StatePage =
            match control.swarm.submit_operation(cell.clone(), scan, deadline).await {
                Err(error) if error.code == ErrorCode::UnknownCell => StatePage::default(),
                result => result?.decode_body()?,
            };
        after = page.entries.last().map(|(key, _)| key.clone());
        entries.extend(
            page.entries.into_iter().map(|(key, value)| (key.slice(prefix.len()..), value)),
        );
        if !page.has_more {
            return Ok(entries);
        }
    }
}

async fn list_owners(
    control: &Control,
    shard_index: usize,
    key_prefix: &[u8],
) -> Result<Vec<(ClientKey, Owner)>, CellError> {
    let prefix = [&encode_value(&KeyKind::Owner)[..], key_prefix].concat();
    let entries = scan_cell(control, get_shard_cell(shard_index), prefix.into()).await?;
    entries
        .iter()
        .map(|(key, value)| Ok((decode_value(&[key_prefix, key].concat())?, decode_value(value)?)))
        .collect()
}

/// Returns the filters of the sessions of one shard that can resume.
pub async fn list_stored_filters(
    control: &Control,
    shard_index: usize,
) -> Result<Vec<(ClientKey, String, StoredFilter)>, CellError> {
    let (owners, clock) =
        (list_owners(control, shard_index, &[]).await?, control.node().read_clock());
    let owners = owners.into_iter().filter(|(_, owner)| owner.is_resumable(&clock));
    let sessions =
        HashSet::<_>::from_iter(owners.map(|(client_key, owner)| (client_key, owner.session_id)));
    let mut filters = Vec::new();
    for (key, value) in
        scan_cell(control, get_shard_cell(shard_index), encode_value(&KeyKind::Entry)).await?
    {
        if let (client_key, session_id, EntryKey::Filter(text)) = decode_value(&key)?
            && sessions.contains(&(client_key, session_id))
        {
            filters.push((client_key, text, StoredFilter::decode_entry(&value)?));
        }
    }
    Ok(filters)
}

/// Reads and writes the record of one client.
#[derive(Clone)]
pub struct SessionRecord {
    pub control: Arc<Control>,
    pub client_key: ClientKey,
}

impl SessionRecord {
    pub async fn read_owner(&self) -> Result<Option<Owner>, CellError> {
        self.read_value(KeyKind::Owner).await
    }

    fn build_key(&self, kind: KeyKind) -> Bytes {
        encode_value(&(kind, self.client_key))
    }

    fn build_entry_key(&self, session_id: u64, key: &EntryKey) -> Bytes {
        encode_value(&(KeyKind::Entry, self.client_key, session_id, key))
    }

    async fn scan_keys(&self, kind: KeyKind) -> Result<Vec<(Bytes, Bytes)>, CellError> {
        scan_cell(
            &self.control,
            get_shard_cell(self.client_key.get_shard_index()),
            self.build_key(kind),
        )
        .await
    }

    async fn read_value<T: DeserializeOwned>(&self, kind: KeyKind) -> Result<Option<T>, CellError> {
        self.scan_keys(kind).await?.first().map(|(_, value)| decode_value(value)).transpose()
    }

    /// Returns the entries of all sessions of the client, each with its session ID.
    async fn read_entries(&self) -> Result<Vec<((u64, EntryKey), Bytes)>, CellError> {
        let entries = self.scan_keys(KeyKind::Entry).await?;
        entries.into_iter().map(|(key, value)| Ok((decode_value(&key)?, value))).collect()
    }

    /// Fails with `conflict` unless a quorum read finds the connection of `owner` in the record.
    pub async fn verify_owner(&self, owner: &Owner) -> Result<(), CellError> {
        match self.read_value::<Owner>(KeyKind::Owner).await? {
            Some(current) if current == *owner => Ok(()),
            _ => Err(create_takeover_error()),
        }
    }

    /// Applies `writes`. Fails with `conflict` unless the owner is `expected`.
    async fn write_values(
        &self,
        expected: Option<&Owner>,
        writes: Vec<KeyState>,
    ) -> Result<(), CellError> {
        let conditions = vec![(self.build_key(KeyKind::Owner), expected.map(encode_value))];
        let cell = get_shard_cell(self.client_key.get_shard_index());
        let operation = Operation::Transact { conditions, writes };
        self.control
            .swarm
            .submit_operation(cell, operation, Deadline::after(OPERATION_TIMEOUT))
            .await
            .map(drop)
    }

    /// Replaces the owner `expected` with `owner`. Fails with `conflict` if an earlier attempt has done so.
    pub async fn write_owner(
        &self,
        expected: &Owner,
        owner: &Owner,
        contact: Option<LastContact>,
    ) -> Result<(), CellError> {
        let mut writes = vec![(self.build_key(KeyKind::Owner), Some(encode_value(owner)))];
        writes.extend(contact.map(|contact| self.build_contact_write(&contact)));
        if owner.will_delay_seconds.is_none() {
            writes.push((self.build_key(KeyKind::Will), None));
        }
        self.write_values(Some(expected), writes).await
    }

    /// Like [`Self::write_owner`], but it can be repeated after an unknown outcome.
    pub async fn replace_owner(
        &self,
        expected: &Owner,
        owner: &Owner,
        contact: Option<LastContact>,
    ) -> Result<(), CellError> {
        match self.write_owner(expected, owner, contact).await {
            Err(error) if error.code == ErrorCode::Conflict => self.verify_owner(owner).await,
            result => result,
        }
    }

    async fn delete_record(&self, expected: &Owner, keeps_contact: bool) -> Result<(), CellError> {
        let entries = self.read_entries().await?;
        let keys =
            entries.iter().map(|((session_id, key), _)| self.build_entry_key(*session_id, key));
        let keys = keys.chain([self.build_key(KeyKind::Owner)]);
        let contact = contacts::build_contact_deletions(self.client_key);
        let writes =
            keys.map(|key| (key, None)).chain(contact.into_iter().filter(|_| !keeps_contact));
        self.write_values(Some(expected), writes.collect()).await
    }
}

fn create_takeover_error() -> CellError {
    ErrorCode::Conflict.with_message("the connection no longer owns its client ID")
}
