//! The latest messages of a cell with many busy senders, in one log. A message then appends about
//! 15 bytes, and changes no stored entry. See journal/sender-log.md.
//!
//! The log consists of numbered [segments](super::sender_segment), and of *slots* that give each
//! sender a short number. Its replies expire with their segment.
//!
//! # Invariant
//!
//! What a cell knows of a sender is its stored entry, followed by the records of its slot above that
//! entry's `last_version`. So a segment leaves only after the entries that lack its records are stored.

use std::ops::Range;

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{MessageId, Section, Table, Version, get_generation};
use rustc_hash::FxHashMap;

use super::reply_list::{PayloadHash, StoredReply};
use super::sender_cache::{Sender, SenderCache};
use super::sender_entry::{RECENT_PERIOD_S, WINDOWED_LIMITS};
use super::sender_segment::{Segment, SegmentWriter, SenderLogRecord};
use super::{Answer, Transaction};

const MAX_LOG_BYTES: usize = 512 << 10;
/// Bounds the decoded entries in the host's memory. Further senders change their stored entries.
const MAX_SLOT_COUNT: usize = 1792;
/// A sender with longer pauses would gain nothing from a slot.
const MAX_PAUSE_S: u64 = 2;
/// Between two messages of a sender, the others must cause this part of the rate of a hot cell.
const HOT_RATE_DIVISOR: u64 = 6;
/// A batch expires no further segment for its age after either count, so that its delta stays short.
const MAX_EXPIRED_SEGMENT_COUNT: usize = 8;
const MAX_CHANGED_ENTRY_COUNT: usize = 32;
/// After an outage of up to this length, the latest messages of a hot cell still have their replies.
const MAX_OUTAGE_S: u64 = 600;

/// A key is a prefix and a number. No entry or block has a key of this length.
type LogKey = [u8; 10];
type KeyPrefix = [u8; 4];
const SLOT_PREFIX: KeyPrefix = [0xff, 0xff, 0xff, 0xfe];
const SEGMENT_PREFIX: KeyPrefix = [0xff; 4];

fn build_log_key(prefix: KeyPrefix, number: u64) -> LogKey {
    let mut key = LogKey::default();
    key[2..].copy_from_slice(&number.to_be_bytes());
    key[..prefix.len()].copy_from_slice(&prefix);
    key
}

/// Iterates over the numbers and entries of the slots or of the segments.
fn list_log_entries<'a>(
    senders: &'a Table,
    prefix: &'a KeyPrefix,
) -> impl Iterator<Item = (u64, &'a [u8])> {
    let entries = senders.scan_prefix(prefix).filter(|(key, _)| is_log_key(key));
    entries.map(|(key, entry)| {
        (key[prefix.len()..].iter().fold(0, |number, &byte| number << 8 | u64::from(byte)), entry)
    })
}

pub(super) fn is_log_key(key: &[u8]) -> bool {
    key.len() == size_of::<LogKey>()
}

/// Checks the slots and segments of a section from outside the swarm.
pub(super) fn is_valid_log(senders: &Table) -> bool {
    let numbers = || list_log_entries(senders, &SEGMENT_PREFIX).map(|(number, _)| number);
    std::iter::zip(numbers(), numbers().skip(1)).all(|(number, next)| number + 1 == next)
        && list_log_entries(senders, &SEGMENT_PREFIX)
            .all(|(_, bytes)| Segment::new(bytes).is_valid())
        && list_log_entries(senders, &SLOT_PREFIX)
            .all(|(number, bytes)| number < MAX_SLOT_COUNT as u64 && Slot::decode(bytes).is_some())
}

#[derive(Clone, Copy)]
struct Slot {
    /// `None` once the sender has been removed. The slot is in use until its records have expired.
    sender: Option<Sender>,
    base_sequence: u64,
    /// The version of its last record. It is not stored.
    last_version: Version,
}

impl Slot {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (key, base_sequence): (&[u8], u64) = decode(bytes).ok()?;
        Some(Self { sender: Sender::from_key(key), base_sequence, last_version: 0 })
    }

    fn encode(self) -> Bytes {
        let key = self.sender.map(Sender::to_key).unwrap_or_default();
        encode(&(&key[..], self.base_sequence)).into()
    }
}

/// The host's index of the log.
#[derive(Default)]
pub(super) struct SenderLog {
    slots: Vec<Option<Slot>>,
    slot_count: usize,
    slot_numbers: FxHashMap<Sender, u16>,
    segment_numbers: Range<u64>,
    /// The length of the stored segments.
    pub byte_count: usize,
    /// Has the last segment, unless another host has written that one.
    writer: SegmentWriter,
    /// The length of that segment in the value.
    stored_length: usize,
    /// The swarm time, in seconds, until which messages are logged.
    busy_until_s: u64,
}

impl SenderLog {
    pub fn has_unstored_records(&self) -> bool {
        self.stored_length < self.writer.bytes.len()
    }

    pub fn find_slot(&self, sender: Sender) -> Option<u16> {
        self.slot_numbers.get(&sender).copied()
    }

    pub fn list_senders(&self) -> impl Iterator<Item = Sender> {
        self.slots.iter().filter_map(|slot| slot.as_ref()?.sender)
    }

    fn get_slot(&mut self, number: u16) -> Option<&mut Slot> {
        self.slots.get_mut(usize::from(number))?.as_mut()
    }

    fn replace_slot(&mut self, number: u16, slot: Option<Slot>) -> Option<Slot> {
        let index = usize::from(number);
        self.slots.resize(self.slots.len().max(index + 1), None);
        let previous = std::mem::replace(&mut self.slots[index], slot);
        self.slot_count =
            self.slot_count + usize::from(slot.is_some()) - usize::from(previous.is_some());
        previous.and_then(|previous| self.slot_numbers.remove(&previous.sender?));
        slot.and_then(|slot| self.slot_numbers.insert(slot.sender?, number));
        previous
    }
}

impl Transaction<'_> {
    fn get_sender_log(&mut self) -> &mut SenderLog {
        self.senders.log.get_or_insert_default()
    }

    /// Brings the cache up to date with the log, unless it is already.
    #[inline]
    pub(super) fn read_sender_log(&mut self) {
        if !std::mem::replace(&mut self.senders.has_read_log, true) {
            self.replay_sender_log();
        }
    }

    fn replay_sender_log(&mut self) {
        let senders = self.cell.value[Section::Senders].clone();
        for (number, bytes) in list_log_entries(&senders, &SLOT_PREFIX) {
            self.get_sender_log().replace_slot(number as u16, Slot::decode(bytes));
        }
        for (number, bytes) in list_log_entries(&senders, &SEGMENT_PREFIX) {
            let log = self.get_sender_log();
            let numbers = &log.segment_numbers;
            log.segment_numbers =
                if numbers.is_empty() { number } else { numbers.start }..number + 1;
            log.byte_count += bytes.len();
            let segment = Segment::new(bytes);
            segment.clone().for_each(|record| self.replay_record(record, segment.time_s));
        }
    }

    fn replay_record(&mut self, record: SenderLogRecord, time_s: u64) {
        let Some(slot) = self.get_sender_log().get_slot(record.slot) else { return };
        slot.last_version = record.version;
        let sequence = slot.base_sequence.wrapping_add(record.sequence_offset);
        if let Some(cached) = slot.sender.and_then(|sender| self.load_sender_entry(sender))
            && cached.entry.last_version < record.version
            && !is_mutation_active("skip_sender_log_replay")
        {
            cached.entry.add_sequence(sequence, record.retry_window, record.version, time_s);
            cached.first_unstored_version.get_or_insert(record.version);
        }
    }

    /// Records the new and successful message `id` in the log. Returns false if the cell is not busy
    /// enough, or a record cannot express the change of the entry.
    pub(super) fn try_log_message(
        &mut self,
        id: &MessageId,
        payload_hash: PayloadHash,
        body: &[u8],
    ) -> bool {
        let (sender, now_s, version) =
            (Sender::from_message_id(id), self.get_time_s(), self.cell.new_version);
        let min_rate = u64::from(self.cell.node.hot_rate) / HOT_RATE_DIVISOR;
        let Some(cached) = self.load_sender_entry(sender) else { return false };
        let (entry, slot_number) = (&cached.entry, cached.slot);
        if entry.last_version >= version
            || get_generation(entry.last_version) < get_generation(version)
            || id.kind.issued_at_s() > Some(now_s)
            || (entry.is_short_lived && id.since.is_none())
        {
            return false;
        }
        let pause_s = now_s.saturating_sub(entry.activity.time_s);
        if pause_s <= MAX_PAUSE_S && version - entry.last_version >= min_rate * (pause_s + 1) {
            self.get_sender_log().busy_until_s = now_s + MAX_PAUSE_S;
        } else if slot_number.is_none() || self.get_sender_log().busy_until_s < now_s {
            return false;
        }
        let Some(slot_number) = slot_number.or_else(|| self.allocate_slot(sender, id.sequence))
        else {
            return false;
        };
        if !self.get_sender_log().writer.has_capacity(now_s) {
            self.store_open_segment();
            let log = self.get_sender_log();
            log.writer.start_segment(now_s);
            (log.segment_numbers.end, log.stored_length) = (log.segment_numbers.end + 1, 0);
        }
        let log = self.get_sender_log();
        let slot = log.get_slot(slot_number).expect("the slot of a cached entry is in use");
        slot.last_version = version;
        let record = SenderLogRecord {
            slot: slot_number,
            sequence_offset: id.sequence.wrapping_sub(slot.base_sequence),
            retry_window: id.retry_window,
            version,
            payload_hash,
        };
        log.writer.append_record(record, sender.needs_reply_body().then_some(body));
        let cached = self.senders.entries.get_mut(&sender).expect("it was loaded above");
        cached.entry.add_sequence(id.sequence, id.retry_window, version, now_s);
        cached.first_unstored_version.get_or_insert(version);
        (cached.slot, self.cell.is_changed) = (Some(slot_number), true);
        true
    }

    fn allocate_slot(&mut self, sender: Sender, base_sequence: u64) -> Option<u16> {
        let SenderLog { slots, slot_count: ..MAX_SLOT_COUNT, .. } = self.get_sender_log() else {
            return None;
        };
        let number = slots.iter().position(Option::is_none).unwrap_or(slots.len()) as u16;
        self.store_slot(
            number,
            Some(Slot { sender: Some(sender), base_sequence, last_version: 0 }),
        );
        Some(number)
    }

    fn store_slot(&mut self, number: u16, slot: Option<Slot>) {
        self.get_sender_log().replace_slot(number, slot);
        self.store_block(&build_log_key(SLOT_PREFIX, number.into()), slot.map(Slot::encode));
    }

    pub(super) fn has_slot(&self, key: &[u8]) -> bool {
        self.find_slot_of_key(key).is_some()
    }

    pub(super) fn find_slot_of_key(&self, key: &[u8]) -> Option<u16> {
        self.senders.log.as_ref()?.find_slot(Sender::from_key(key)?)
    }

    /// Returns the number of stored records of each slot.
    pub(super) fn count_slot_records(&self) -> Vec<usize> {
        let mut counts = vec![0; self.senders.log.as_ref().map_or(0, |log| log.slots.len())];
        let segments = list_log_entries(&self.cell.value[Section::Senders], &SEGMENT_PREFIX);
        for record in segments.flat_map(|(_, bytes)| Segment::new(bytes)) {
            counts.get_mut(usize::from(record.slot)).into_iter().for_each(|count| *count += 1);
        }
        counts
    }

    /// Keeps the records of a removed sender from applying to a later one with the same `key`.
    pub(super) fn detach_slot(&mut self, key: &[u8]) {
        if let Some(number) = self.find_slot_of_key(key)
            && let Some(&mut slot) = self.get_sender_log().get_slot(number)
        {
            self.store_slot(number, Some(Slot { sender: None, ..slot }));
        }
    }

    pub(super) fn store_open_segment(&mut self) {
        let Some(log) = self.senders.log.as_mut().filter(|log| log.has_unstored_records()) else {
            return;
        };
        let bytes = Bytes::copy_from_slice(&log.writer.bytes);
        log.byte_count += bytes.len() - std::mem::replace(&mut log.stored_length, bytes.len());
        let key = build_log_key(SEGMENT_PREFIX, log.segment_numbers.end - 1);
        self.store_block(&key, Some(bytes));
    }

    /// Searches from the latest segment, because nearly every retry is that of a recent message.
    pub(super) fn find_logged_reply(
        &self,
        sender: Sender,
        sequence: u64,
    ) -> Option<(PayloadHash, Answer)> {
        let log = self.senders.log.as_ref()?;
        let slot_number = log.find_slot(sender)?;
        let offset = sequence.wrapping_sub(log.slots[usize::from(slot_number)]?.base_sequence);
        log.segment_numbers.clone().rev().find_map(|number| {
            let is_open = number + 1 == log.segment_numbers.end && log.has_unstored_records();
            let segment = Segment::new(match is_open {
                true => &log.writer.bytes,
                false => {
                    self.cell.value[Section::Senders].get(&build_log_key(SEGMENT_PREFIX, number))?
                }
            });
            let (index, record) = segment.clone().enumerate().find(|(_, record)| {
                (record.slot, record.sequence_offset) == (slot_number, offset)
            })?;
            let body = restore_body(sender, segment, index);
            Some(create_reply(record, sequence, &body).to_answer())
        })
    }

    pub(super) fn expire_old_segments(&mut self) {
        let min_version_count = RECENT_PERIOD_S * u64::from(self.cell.node.hot_rate);
        for expired_count in 0.. {
            let Some(log) = &self.senders.log else { return };
            let key = build_log_key(SEGMENT_PREFIX, log.segment_numbers.start);
            let mut oldest =
                Segment::new(self.cell.value[Section::Senders].get(&key).unwrap_or_default());
            let age_s = self.get_time_s().saturating_sub(oldest.time_s);
            let version = oldest.next().map_or(0, |record| record.version);
            let is_old = age_s > RECENT_PERIOD_S
                && (self.cell.version().saturating_sub(version) >= min_version_count
                    || age_s > MAX_OUTAGE_S);
            let has_capacity = expired_count < MAX_EXPIRED_SEGMENT_COUNT
                && self.senders.batch_senders.len() < MAX_CHANGED_ENTRY_COUNT;
            if log.byte_count <= MAX_LOG_BYTES && !(is_old && has_capacity) {
                return;
            }
            self.expire_oldest_segment();
        }
    }

    /// Removes the log of a value that has replaced the one which the cache describes.
    pub(super) fn remove_imported_log(&mut self) {
        *self.senders = SenderCache::default();
        self.read_sender_log();
        while self.senders.log.is_some() {
            self.expire_oldest_segment();
        }
        self.release_sender_entries();
    }

    /// The open segment must be stored. The last segment takes the log with it.
    fn expire_oldest_segment(&mut self) {
        if let Some(number) = self.get_sender_log().segment_numbers.next() {
            let key = build_log_key(SEGMENT_PREFIX, number);
            let bytes = self.cell.value[Section::Senders].get(&key).unwrap_or_default().to_vec();
            self.store_block(&key, None);
            self.get_sender_log().byte_count -= bytes.len();
            let segment = Segment::new(&bytes);
            for (index, record) in segment.clone().enumerate() {
                self.expire_record(record, |sender| restore_body(sender, segment.clone(), index));
            }
        }
        if self.get_sender_log().segment_numbers.is_empty() {
            // Only an imported log can have slots without records.
            for number in 0..self.get_sender_log().slots.len() {
                self.release_slot(number as u16);
            }
            self.senders.log = None;
        }
    }

    /// Moves into the entry what it must keep of `record`: the sequence, and the reply if that is
    /// the sender's latest or within its retry window.
    fn expire_record(&mut self, record: SenderLogRecord, restore_body: impl Fn(Sender) -> Vec<u8>) {
        let Some(&mut slot) = self.get_sender_log().get_slot(record.slot) else { return };
        let sequence = slot.base_sequence.wrapping_add(record.sequence_offset);
        let has_window = record.retry_window.is_some();
        if let Some(sender) = slot.sender
            && let Some(cached) = self.load_sender_entry(sender)
            && let keeps_reply = (record.version == cached.entry.last_version
                || (has_window && Some(sequence) > cached.entry.low_watermark))
            && (keeps_reply
                || cached.first_unstored_version.is_some_and(|first| first <= record.version))
            && !is_mutation_active("expire_unstored_records")
        {
            let mut entry = std::mem::take(&mut self.senders.change_entry(sender).entry);
            let key = sender.to_key();
            if !has_window {
                self.drop_blocks(&key, &mut entry, |header, _| {
                    header.last_version < record.version
                });
                entry.drop_replies_before(record.version);
            }
            if keeps_reply {
                entry.replies.insert_reply(create_reply(record, sequence, &restore_body(sender)));
            }
            if has_window {
                entry.shrink(&WINDOWED_LIMITS, 0);
                self.archive_replies(&key, &mut entry, true);
            }
            self.senders.change_entry(sender).entry = entry;
        }
        if record.version == slot.last_version {
            self.release_slot(record.slot);
        }
    }

    fn release_slot(&mut self, number: u16) {
        let Some(&mut slot) = self.get_sender_log().get_slot(number) else { return };
        self.store_slot(number, None);
        if let Some(sender) = slot.sender
            && let Some(cached) = self.senders.entries.get_mut(&sender)
        {
            cached.slot = None;
            self.senders.batch_senders.push(sender);
        }
    }
}

fn restore_body(sender: Sender, segment: Segment, index: usize) -> Vec<u8> {
    sender.needs_reply_body().then(|| segment.restore_body(index)).flatten().unwrap_or_default()
}

fn create_reply(record: SenderLogRecord, sequence: u64, body: &[u8]) -> StoredReply<'_> {
    let SenderLogRecord { version, payload_hash, .. } = record;
    StoredReply { sequence, version, payload_hash, error_code: None, body }
}
