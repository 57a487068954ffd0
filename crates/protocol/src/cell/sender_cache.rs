//! The decoded entries of the senders of one batch of requests, and of those in the
//! [log](super::sender_log), so that each is decoded and encoded once for many messages.
//!
//! # Invariant
//!
//! After [`Transaction::store_sender_entries`], the value alone determines every cached entry.

use std::collections::hash_map::Entry;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{MessageId, Section, SenderKind, Version};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::sender_compaction::{CONNECTION_SUFFIX, NODE_SUFFIX, SESSION_SUFFIX, SenderKey};
use super::sender_entry::SenderEntry;
use super::sender_log::SenderLog;

/// A [`SenderKey`] in a form that is cheap to hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Sender {
    id: u64,
    suffix: Option<u8>,
}

impl Sender {
    pub fn from_message_id(id: &MessageId) -> Self {
        let suffix = match id.kind {
            SenderKind::Client => None,
            SenderKind::Node { .. } => Some(NODE_SUFFIX),
            SenderKind::Connection { .. } => Some(CONNECTION_SUFFIX),
            SenderKind::Session { .. } => Some(SESSION_SUFFIX),
        };
        Self { id: id.sender.0, suffix }
    }

    pub fn from_key(key: &[u8]) -> Option<Self> {
        let (&id, suffix) = key.split_first_chunk()?;
        Some(Self { id: u64::from_le_bytes(id), suffix: suffix.first().copied() })
    }

    pub fn to_key(self) -> SenderKey {
        let mut key = SenderKey::from_slice(&self.id.to_le_bytes());
        key.extend(self.suffix);
        key
    }

    /// False for MQTT, which passes no reply on to its client.
    pub fn needs_reply_body(self) -> bool {
        !matches!(self.suffix, Some(CONNECTION_SUFFIX | SESSION_SUFFIX))
    }
}

pub(super) struct CachedEntry {
    pub entry: SenderEntry,
    /// True if the entry must be stored at the end of the batch.
    pub is_changed: bool,
    /// The sender's slot in the log. An entry without one leaves the cache at the end of the batch.
    pub slot: Option<u16>,
    /// The version of the first logged message that the stored entry lacks.
    pub first_unstored_version: Option<Version>,
}

#[derive(Default)]
pub(crate) struct SenderCache {
    pub(super) entries: FxHashMap<Sender, CachedEntry>,
    /// The entries that may have to be stored or to leave the cache. A sender may occur twice.
    pub(super) batch_senders: Vec<Sender>,
    pub(super) log: Option<Box<SenderLog>>,
    /// Until this is true, `log` says nothing about the value.
    pub(super) has_read_log: bool,
    was_used: bool,
}

impl SenderCache {
    /// True if [`Transaction::store_sender_entries`] has nothing to do.
    pub fn is_empty(&self) -> bool {
        self.batch_senders.is_empty()
            && self.log.as_ref().is_none_or(|log| !log.has_unstored_records())
    }

    /// Forgets a log that no batch has used since the previous call. The next request reads it again.
    pub fn release_memory(&mut self) {
        if !std::mem::take(&mut self.was_used) && self.is_empty() {
            *self =
                Self { has_read_log: self.has_read_log && self.log.is_none(), ..Self::default() };
        }
    }

    /// Returns the cached entry of `sender`, which is then stored at the end of the batch.
    pub(super) fn change_entry(&mut self, sender: Sender) -> &mut CachedEntry {
        let cached = self.entries.get_mut(&sender).expect("the caller has loaded the entry");
        if !std::mem::replace(&mut cached.is_changed, true) && cached.slot.is_some() {
            self.batch_senders.push(sender);
        }
        cached
    }
}

impl Transaction<'_> {
    /// Returns `None` if `sender` has no entry.
    pub(super) fn load_sender_entry(&mut self, sender: Sender) -> Option<&mut CachedEntry> {
        self.read_sender_log();
        let SenderCache { entries, batch_senders, log, .. } = &mut *self.senders;
        match entries.entry(sender) {
            Entry::Occupied(cached) => Some(cached.into_mut()),
            Entry::Vacant(vacancy) => {
                let bytes = self.cell.value[Section::Senders].get(&sender.to_key())?;
                batch_senders.push(sender);
                Some(vacancy.insert(CachedEntry {
                    entry: SenderEntry::decode_stored(bytes),
                    is_changed: false,
                    slot: log.as_ref().and_then(|log| log.find_slot(sender)),
                    first_unstored_version: None,
                }))
            }
        }
    }

    pub(super) fn insert_sender_entry(&mut self, sender: Sender, entry: SenderEntry) {
        let cached =
            CachedEntry { entry, is_changed: true, slot: None, first_unstored_version: None };
        self.senders.entries.insert(sender, cached);
        self.senders.batch_senders.push(sender);
    }

    /// Moves the changes of the batch into the value. Their messages have created versions that are
    /// not proposed yet, so this creates no further one.
    pub fn store_sender_entries(&mut self) {
        let was_changed = std::mem::take(&mut self.cell.is_changed);
        self.senders.was_used = true;
        self.store_open_segment();
        self.store_changed_entries();
        if self.cell.is_changed {
            self.expire_old_segments();
            self.store_changed_entries();
            self.sweep_senders();
            if self.needs_compaction() {
                self.compact_senders();
            }
        }
        self.cell.is_changed = was_changed;
    }

    /// Stores every cached entry, and empties the cache. This must precede any other access to the
    /// stored entries, because those of logged senders are out of date.
    pub(super) fn release_sender_entries(&mut self) {
        self.read_sender_log();
        self.store_open_segment();
        for sender in Vec::from_iter(self.senders.log.iter().flat_map(|log| log.list_senders())) {
            if let Some(cached) = self.senders.entries.get_mut(&sender) {
                cached.is_changed |= cached.first_unstored_version.is_some()
                    && !is_mutation_active("evict_outdated_sender");
                cached.slot = None;
                self.senders.batch_senders.push(sender);
            }
        }
        self.store_changed_entries();
    }

    fn store_changed_entries(&mut self) {
        for sender in std::mem::take(&mut self.senders.batch_senders) {
            let Entry::Occupied(mut occupied) = self.senders.entries.entry(sender) else {
                continue;
            };
            let cached = occupied.get_mut();
            let bytes = std::mem::take(&mut cached.is_changed).then(|| cached.entry.encode());
            cached.first_unstored_version.take_if(|_| bytes.is_some());
            if cached.slot.is_none() {
                occupied.remove();
            }
            if bytes.is_some() {
                self.cell.set(Section::Senders, &sender.to_key(), bytes);
            }
        }
        if self.senders.entries.is_empty() {
            self.senders.entries = FxHashMap::default();
        }
    }
}
