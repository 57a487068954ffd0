//! Byte-level patches: a target string as literals and copies of ranges of a source string.
//!
//! A patch is a sequence of steps `(literal, copy_length, copy_offset)`.

use std::ops::Range;

use crate::codec::{DecodeError, decode_next, encode_into};

/// The shortest match that is searched for, and the stride of the source index.
const BLOCK_BYTES: usize = 8;
/// A copy step costs about this many bytes, so shorter matches are sent as literals.
const MIN_COPY_BYTES: usize = 4;
/// The source is indexed only after this many bytes without a match at the previous alignment.
const INDEX_THRESHOLD_BYTES: usize = 64;
/// Bounds the memory that a malformed patch can allocate.
const MAX_TARGET_BYTES: usize = 16 << 20;

/// Encodes a patch from the matches that a caller finds, in target order.
pub struct PatchWriter<'a> {
    target: &'a [u8],
    output: Vec<u8>,
    /// The target offset up to which `output` is complete.
    written_offset: usize,
    /// The target offset and source range of the last match, which the next one may extend.
    last_match: Option<(usize, Range<usize>)>,
}

impl<'a> PatchWriter<'a> {
    pub fn new(target: &'a [u8]) -> Self {
        Self { target, output: Vec::with_capacity(48), written_offset: 0, last_match: None }
    }

    /// Declares that the target bytes at `target_offset` equal the source bytes in `source_range`.
    pub fn add_match(&mut self, target_offset: usize, source_range: Range<usize>) {
        if let Some((offset, range)) = &mut self.last_match
            && *offset + range.len() == target_offset
            && range.end == source_range.start
        {
            range.end = source_range.end;
        } else if source_range.len() >= MIN_COPY_BYTES {
            self.write_last_match();
            self.last_match = Some((target_offset, source_range));
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.write_last_match();
        if self.written_offset < self.target.len() {
            self.last_match = Some((self.target.len(), 0..0));
            self.write_last_match();
        }
        self.output
    }

    fn write_last_match(&mut self) {
        let Some((offset, range)) = self.last_match.take() else { return };
        let literal = &self.target[self.written_offset..offset];
        encode_into(&literal.len(), &mut self.output);
        self.output.extend_from_slice(literal);
        encode_into(&(range.len(), range.start), &mut self.output);
        self.written_offset = offset + range.len();
    }
}

/// Returns a patch that turns `source` into `target`, in time linear in their lengths.
pub fn create_patch(source: &[u8], target: &[u8]) -> Vec<u8> {
    let prefix_length = count_common_prefix(source, target);
    let suffix_length = count_common_suffix(&source[prefix_length..], &target[prefix_length..]);
    let (source_end, target_end) = (source.len() - suffix_length, target.len() - suffix_length);
    let mut writer = PatchWriter::new(target);
    writer.add_match(0, 0..prefix_length);
    add_inner_matches(&source[..source_end], &target[..target_end], prefix_length, &mut writer);
    writer.add_match(target_end, source_end..source.len());
    let patch = writer.finish();
    debug_assert_eq!(apply_patch(source, &patch).as_deref(), Ok(target));
    patch
}

pub fn apply_patch(source: &[u8], mut patch: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut parts = Vec::new();
    let mut target_length = 0;
    while !patch.is_empty() {
        let (literal, length, offset): (&[u8], usize, usize) = decode_next(&mut patch)?;
        let copied = source.get(offset..).and_then(|tail| tail.get(..length));
        parts.extend([literal, copied.ok_or(DecodeError("patch"))?]);
        target_length += literal.len() + length;
        if target_length > MAX_TARGET_BYTES {
            return Err(DecodeError("patch"));
        }
    }
    Ok(parts.concat())
}

/// Finds matches greedily between `source[start..]` and `target[start..]`.
fn add_inner_matches(source: &[u8], target: &[u8], start: usize, writer: &mut PatchWriter<'_>) {
    let mut index = None;
    let (mut source_end, mut target_end, mut offset) = (start, start, start);
    while let Some(block) = read_block(target, offset) {
        let literal_length = offset - target_end;
        let mut candidate = source_end + literal_length;
        if read_block(source, candidate) != Some(block) {
            if index.is_none() && literal_length >= INDEX_THRESHOLD_BYTES {
                index = Some(BlockIndex::new(source, source_end));
                offset = target_end;
                continue;
            }
            candidate = index.as_ref().map_or(candidate, |index| index.get_offset(block));
        }
        if read_block(source, candidate) != Some(block) {
            // The odd stride crosses unrelated data quickly and still meets every block alignment.
            offset += (literal_length / 128) | 1;
            continue;
        }
        let backward_length =
            count_common_suffix(&source[..candidate], &target[target_end..offset]);
        let forward_length = count_common_prefix(&source[candidate..], &target[offset..]);
        (source_end, target_end) = (candidate + forward_length, offset + forward_length);
        writer.add_match(offset - backward_length, candidate - backward_length..source_end);
        offset = target_end;
    }
}

/// A lossy hash table from block contents to source offset.
struct BlockIndex {
    offsets: Vec<u32>,
}

impl BlockIndex {
    fn new(source: &[u8], start: usize) -> Self {
        let slot_count = (2 * (source.len() - start) / BLOCK_BYTES).next_power_of_two();
        let mut index = Self { offsets: vec![0; slot_count] };
        for offset in (start..source.len()).step_by(BLOCK_BYTES) {
            if let Some(block) = read_block(source, offset) {
                let slot = index.get_slot(block);
                index.offsets[slot] = offset as u32;
            }
        }
        index
    }

    fn get_slot(&self, block: u64) -> usize {
        (block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize & (self.offsets.len() - 1)
    }

    fn get_offset(&self, block: u64) -> usize {
        self.offsets[self.get_slot(block)] as usize
    }
}

fn read_block(bytes: &[u8], offset: usize) -> Option<u64> {
    bytes.get(offset..)?.first_chunk().copied().map(u64::from_le_bytes)
}

/// Comparing whole chunks first lets the compiler use vector instructions.
const COMPARISON_CHUNK_BYTES: usize = 64;

fn count_equal<T: PartialEq>(
    left: impl Iterator<Item = T>,
    right: impl Iterator<Item = T>,
) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let [left_chunks, right_chunks] =
        [left, right].map(|bytes| bytes.as_chunks::<COMPARISON_CHUNK_BYTES>().0.iter());
    let length = COMPARISON_CHUNK_BYTES * count_equal(left_chunks, right_chunks);
    length + count_equal(left[length..].iter(), right[length..].iter())
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    let [left_chunks, right_chunks] =
        [left, right].map(|bytes| bytes.as_rchunks::<COMPARISON_CHUNK_BYTES>().1.iter().rev());
    let length = COMPARISON_CHUNK_BYTES * count_equal(left_chunks, right_chunks);
    length + count_equal(left.iter().rev().skip(length), right.iter().rev().skip(length))
}
