//! Moves a sender's older replies out of its entry into immutable *blocks*, so that a message
//! changes only a small entry however many replies are stored. See journal/deduplication.md.
//!
//! # Invariant
//!
//! Every applied sequence above the low watermark is in the entry's replies, in one of its blocks, or in
//! its ranges.

use bytes::Bytes;
use cellswarm_types::codec::{DecodeError, decode_next, encode_into};
use cellswarm_types::patch::{apply_patch, create_patch_into};
use cellswarm_types::{Section, Version};
use serde::{Deserialize, Serialize};

use super::reply_list::{PayloadHash, ReplyList, StoredReply};
use super::sender_cache::Sender;
use super::sender_compaction::SenderKey;
use super::sender_entry::{
    DEFAULT_LIMITS, RECENT_LIMITS, RECENT_PERIOD_S, SenderEntry, WINDOWED_LIMITS,
};
use super::{Answer, MetadataKey, Transaction};

const REPLIES_PER_BLOCK: usize = 16;
/// Sorts the blocks after nearly all entries, so a replica that is behind fetches few of them.
const KEY_PREFIX: u8 = u8::MAX;
const MAX_SENDER_KEY_BYTES: usize = 9;

/// The blocks of one sender.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BlockList {
    /// The number of the oldest block. Numbers wrap around.
    first_number: u16,
    pub count: u16,
    /// The total length of the replies' bodies.
    body_bytes: u32,
    /// No block has a higher sequence.
    pub highest_sequence: u64,
}

impl BlockList {
    /// Returns the key of the block at `index`, which is 0 for the oldest.
    fn build_key(self, sender_key: &[u8], index: u16) -> SenderKey {
        let mut key = SenderKey::from_slice(&[KEY_PREFIX]);
        key.extend_from_slice(sender_key);
        key.extend_from_slice(&self.first_number.wrapping_add(index).to_be_bytes());
        key
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BlockHeader {
    highest_sequence: u64,
    /// The difference between the highest and the lowest sequence.
    sequence_span: u64,
    pub last_version: Version,
    /// The swarm time at which the block was written.
    time_s: u64,
    body_bytes: u32,
}

impl BlockHeader {
    pub fn is_recent(self, entry: &SenderEntry, now_s: u64) -> bool {
        // The time of a restored block is from the clock of another swarm.
        now_s.saturating_sub(self.time_s.min(entry.activity.time_s)) <= RECENT_PERIOD_S
    }
}

/// The replies are in reverse order of application. The sequence of each is its distance from the
/// highest, and its version and body are differences from the preceding reply.
struct Block<'a>(BlockHeader, [StoredReply<'a>; REPLIES_PER_BLOCK]);

impl<'a> Block<'a> {
    /// Returns the header and the encoding of a block of the oldest replies of `list`.
    fn encode_oldest_replies(list: &ReplyList, time_s: u64) -> (BlockHeader, Bytes) {
        let mut replies = [StoredReply::default(); REPLIES_PER_BLOCK];
        replies.iter_mut().rev().zip(list.iter()).for_each(|(slot, reply)| *slot = reply);
        let sequences = replies.iter().map(|reply| reply.sequence);
        let highest_sequence = sequences.clone().fold(0, u64::max);
        let header = BlockHeader {
            highest_sequence,
            sequence_span: highest_sequence - sequences.fold(u64::MAX, u64::min),
            last_version: replies[0].version,
            time_s,
            body_bytes: replies.iter().map(|reply| reply.body.len() as u32).sum(),
        };
        let (mut bytes, mut patch) = (Vec::with_capacity(16 * REPLIES_PER_BLOCK), Vec::new());
        encode_into(&header, &mut bytes);
        let mut previous = StoredReply { version: header.last_version, ..StoredReply::default() };
        for reply in replies {
            patch.clear();
            if previous.body != reply.body {
                create_patch_into(previous.body, reply.body, &mut patch);
            }
            let sequence = highest_sequence - reply.sequence;
            let version = previous.version.wrapping_sub(reply.version);
            StoredReply { sequence, version, body: &patch, ..reply }.encode_into(&mut bytes);
            previous = reply;
        }
        (header, bytes.into())
    }

    fn decode(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut block = Self(decode_next(&mut bytes)?, Default::default());
        for reply in &mut block.1 {
            *reply = StoredReply::decode_next(&mut bytes)?;
        }
        Ok(block)
    }

    fn decode_stored(bytes: &'a [u8]) -> Self {
        Self::decode(bytes).expect("stored blocks are written or validated by this module")
    }

    fn list_sequences(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.1.iter().map(|reply| self.0.highest_sequence.wrapping_sub(reply.sequence))
    }

    /// Returns `None` if a patch is malformed.
    fn unpack_reply(self, index: usize) -> Option<(PayloadHash, Answer)> {
        let Self(header, replies) = self;
        let (mut version, mut body) = (header.last_version, Vec::new());
        for reply in &replies[..=index] {
            version = version.wrapping_sub(reply.version);
            body = apply_patch(&body, reply.body).ok()?;
        }
        Some(StoredReply { version, body: &body, ..replies[index] }.to_answer())
    }
}

/// False for the key of a sender's entry. The keys of the log count as blocks.
pub(super) fn is_block_key(key: &[u8]) -> bool {
    key.len() > MAX_SENDER_KEY_BYTES
}

pub(super) fn is_valid_block(bytes: &[u8]) -> bool {
    Block::decode(bytes).is_ok_and(|block| block.unpack_reply(REPLIES_PER_BLOCK - 1).is_some())
}

impl Transaction<'_> {
    /// Iterates over the headers and encodings of a sender's blocks, from the oldest.
    pub(super) fn list_blocks(
        &self,
        sender_key: &[u8],
        blocks: BlockList,
    ) -> impl DoubleEndedIterator<Item = (BlockHeader, &[u8])> {
        (0..blocks.count).filter_map(move |index| {
            let bytes =
                self.cell.value[Section::Senders].get(&blocks.build_key(sender_key, index))?;
            Some((decode_next(&mut &*bytes).ok()?, bytes))
        })
    }

    /// Reads no block for a `sequence` above all of theirs, as that of nearly every new message is.
    pub(super) fn find_block_reply(
        &self,
        sender: Sender,
        blocks: BlockList,
        sequence: u64,
    ) -> Option<(PayloadHash, Answer)> {
        if sequence > blocks.highest_sequence {
            return None;
        }
        self.list_blocks(&sender.to_key(), blocks).rev().find_map(|(header, bytes)| {
            if header.highest_sequence.checked_sub(sequence)? > header.sequence_span {
                return None;
            }
            let block = Block::decode_stored(bytes);
            let index = block.list_sequences().position(|other| other == sequence)?;
            block.unpack_reply(index)
        })
    }

    /// Moves the oldest replies of `entry` into blocks once it has more than one block's worth, and
    /// then drops the blocks that are wholly beyond the sender's limits or its retry window.
    pub(super) fn archive_replies(
        &mut self,
        sender_key: &[u8],
        entry: &mut SenderEntry,
        has_retry_window: bool,
    ) {
        while entry.needs_block() {
            let (header, bytes) =
                Block::encode_oldest_replies(&entry.replies, entry.activity.time_s);
            entry.replies.retain_replies(|index, _| index >= REPLIES_PER_BLOCK);
            let blocks = &mut entry.blocks;
            self.store_block(&blocks.build_key(sender_key, blocks.count), Some(bytes));
            blocks.count = blocks.count.saturating_add(1);
            blocks.body_bytes = blocks.body_bytes.saturating_add(header.body_bytes);
            blocks.highest_sequence = blocks.highest_sequence.max(header.highest_sequence);
        }
        let now_s = self.get_time_s();
        self.drop_blocks(sender_key, entry, |header, entry| {
            let limits = match header.is_recent(entry, now_s) {
                _ if has_retry_window => WINDOWED_LIMITS,
                true => RECENT_LIMITS,
                false => DEFAULT_LIMITS,
            };
            let newer_count = usize::from(entry.blocks.count - 1) * REPLIES_PER_BLOCK;
            let newer_bytes = entry.blocks.body_bytes.saturating_sub(header.body_bytes);
            newer_count + entry.replies.len() >= limits.reply_count
                || newer_bytes as usize > limits.reply_bytes
                || (has_retry_window && Some(header.highest_sequence) <= entry.low_watermark)
        });
    }

    /// Turns the oldest block into ranges for as long as it `is_obsolete`.
    pub(super) fn drop_blocks(
        &mut self,
        sender_key: &[u8],
        entry: &mut SenderEntry,
        is_obsolete: impl Fn(BlockHeader, &SenderEntry) -> bool,
    ) {
        while entry.blocks.count > 0 {
            let key = entry.blocks.build_key(sender_key, 0);
            // Only an imported value can lack a block.
            if let Some(bytes) = self.cell.value[Section::Senders].get(&key) {
                let header: BlockHeader = decode_next(&mut &*bytes).unwrap_or_default();
                if !is_obsolete(header, entry) {
                    return;
                }
                if Some(header.highest_sequence) > entry.low_watermark {
                    entry.add_applied_sequences(Block::decode_stored(bytes).list_sequences().rev());
                }
                entry.blocks.body_bytes = entry.blocks.body_bytes.saturating_sub(header.body_bytes);
                self.store_block(&key, None);
            }
            entry.blocks.first_number = entry.blocks.first_number.wrapping_add(1);
            entry.blocks.count -= 1;
        }
        entry.blocks = BlockList::default();
    }

    pub(super) fn store_block(&mut self, key: &[u8], bytes: Option<Bytes>) {
        let was_stored = self.cell.value[Section::Senders].get(key).is_some();
        let difference = isize::from(bytes.is_some()) - isize::from(was_stored);
        self.adjust_count(MetadataKey::ReplyBlockCount, difference);
        self.cell.set(Section::Senders, key, bytes);
    }
}

impl SenderEntry {
    /// The latest reply always stays in the entry.
    pub fn needs_block(&self) -> bool {
        self.replies.len() > REPLIES_PER_BLOCK
    }
}
