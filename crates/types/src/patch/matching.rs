//! Finds the parts of a patch's target that its source already has.
//!
//! Long matches are searched for anywhere in the source, which finds data that has moved. The gaps
//! between them are compared only in line with an adjacent match, which finds the unchanged bytes
//! of a record whose fields changed. Short matches must not come first: in a list of similar
//! records that has shifted by one, every record resembles the one that it replaced.

use smallvec::{SmallVec, smallvec};

use super::PatchWriter;

/// The length of a hashed block, and the stride of the source index.
const BLOCK_BYTES: usize = 8;
const MIN_LONG_MATCH_BYTES: usize = 24;
/// A jump costs up to this many bytes in all but large sources.
const JUMP_BYTES: usize = 3;
/// The unit in which a gap chooses its alignment, and skips unrelated data.
const GAP_CHUNK_BYTES: usize = 32;
/// Comparing whole chunks first lets the compiler use vector instructions.
const COMPARISON_CHUNK_BYTES: usize = 64;

/// Passes the matches between the source and the target of `writer` to it.
pub(super) fn find_matches(writer: &mut PatchWriter<'_>) {
    let (source, target) = (writer.source, writer.target);
    let prefix_length = count_common_prefix(source, target);
    let suffix_length = count_common_suffix(&source[prefix_length..], &target[prefix_length..]);
    let (source_end, target_end) = (source.len() - suffix_length, target.len() - suffix_length);
    writer.add_match(0, 0..prefix_length);
    if source_end.min(target_end) - prefix_length >= MIN_LONG_MATCH_BYTES {
        add_long_matches(writer, source_end, target_end);
    }
    add_short_matches(writer, source_end, target_end);
    writer.add_match(target_end, source_end..source.len());
}

/// Finds matches greedily, from the end of the last one. Data from `source_end` on is not indexed.
fn add_long_matches(writer: &mut PatchWriter<'_>, source_end: usize, target_end: usize) {
    let (source, target) = (writer.source, &writer.target[..target_end]);
    let index = BlockIndex::new(&source[..source_end], writer.cursor);
    let mut offset = writer.target_offset;
    while let Some(block) = read_block(target, offset) {
        let gap = &target[writer.target_offset..offset];
        // The odd stride crosses unrelated data quickly and still meets every block alignment.
        let stride = (gap.len() / 128) | 1;
        let candidates = [index.get_offset(block), writer.cursor + gap.len()]
            .map(|candidate| (read_block(source, candidate) == Some(block)).then_some(candidate));
        if candidates == [None; 2] {
            offset += stride;
            continue;
        }
        let longest_match = candidates
            .into_iter()
            .flatten()
            .map(|candidate| {
                let backward_length = count_common_suffix(&source[..candidate], gap);
                let forward_length = count_common_prefix(&source[candidate..], &target[offset..]);
                (offset - backward_length, candidate - backward_length..candidate + forward_length)
            })
            .max_by_key(|(_, range)| range.len());
        match longest_match.filter(|(_, range)| range.len() >= MIN_LONG_MATCH_BYTES) {
            Some((target_start, range)) => {
                add_short_matches(writer, range.start, target_start);
                writer.add_match(target_start, range);
                offset = writer.target_offset;
            }
            None => offset += stride,
        }
    }
}

/// Searches the gap between the last match and the next, which starts at the two given offsets.
/// The gap is compared in line with the last match until the next one fits better.
fn add_short_matches(writer: &mut PatchWriter<'_>, source_end: usize, target_end: usize) {
    let (source, target) = (writer.source, &writer.target[..target_end]);
    let mut source_offset = writer.cursor;
    for offset in (writer.target_offset..target_end).step_by(GAP_CHUNK_BYTES) {
        let chunk = &target[offset..target_end.min(offset + GAP_CHUNK_BYTES)];
        let mut equal_bits = find_equal_runs(source, source_offset, chunk);
        if let Some(other_offset) = source_end.checked_sub(target_end - offset)
            && other_offset != source_offset
            && let other_bits = find_equal_runs(source, other_offset, chunk)
            && other_bits.count_ones() as usize >= equal_bits.count_ones() as usize + JUMP_BYTES
        {
            (source_offset, equal_bits) = (other_offset, other_bits);
        }
        while equal_bits != 0 {
            let start = equal_bits.trailing_zeros() as usize;
            let end = start + (equal_bits >> start).trailing_ones() as usize;
            writer.add_match(offset + start, source_offset + start..source_offset + end);
            equal_bits &= u64::MAX << end;
        }
        source_offset += GAP_CHUNK_BYTES;
    }
}

/// Bit `n` is set if byte `n` of `chunk` is in a short match with the source at `source_offset`.
/// Such a match costs one byte, so it has at least two.
fn find_equal_runs(source: &[u8], source_offset: usize, chunk: &[u8]) -> u64 {
    let source = source.get(source_offset..).unwrap_or_default();
    let length = chunk.len().min(source.len());
    let mut bits = 0;
    for offset in (0..length).step_by(BLOCK_BYTES) {
        // The last block overlaps the previous one.
        let offset = offset.min(length.saturating_sub(BLOCK_BYTES));
        bits |= match read_block(source, offset).zip(read_block(chunk, offset)) {
            Some((left, right)) => find_zero_bytes(left ^ right) << offset,
            None => {
                (0..length).map(|index| u64::from(source[index] == chunk[index]) << index).sum()
            }
        };
    }
    bits & (bits << 1 | bits >> 1)
}

/// Bit `n` of the result is set if byte `n` of `word` is zero.
fn find_zero_bytes(word: u64) -> u64 {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
    let high_bits = !(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
    // The product has the high bit of each byte in its last byte.
    (high_bits >> 7).wrapping_mul(0x0102_0408_1020_4080) >> 56
}

/// A lossy hash table from block contents to source offset.
struct BlockIndex {
    offsets: SmallVec<[u32; 64]>,
}

impl BlockIndex {
    fn new(source: &[u8], start: usize) -> Self {
        let slot_count = (2 * (source.len() - start) / BLOCK_BYTES).next_power_of_two();
        let mut index = Self { offsets: smallvec![0; slot_count] };
        for offset in (start..source.len()).step_by(BLOCK_BYTES) {
            if let Some(block) = read_block(source, offset) {
                let slot = index.get_slot(block);
                index.offsets[slot] = offset as u32;
            }
        }
        index
    }

    fn get_slot(&self, block: u64) -> usize {
        let hash = block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((hash * self.offsets.len() as u64) >> 32) as usize
    }

    fn get_offset(&self, block: u64) -> usize {
        self.offsets[self.get_slot(block)] as usize
    }
}

fn read_block(bytes: &[u8], offset: usize) -> Option<u64> {
    bytes.get(offset..)?.first_chunk().copied().map(u64::from_le_bytes)
}

fn count_equal<T: PartialEq>(
    left: impl Iterator<Item = T>,
    right: impl Iterator<Item = T>,
) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let [left_chunks, right_chunks] =
        [left, right].map(|bytes| bytes.as_chunks::<COMPARISON_CHUNK_BYTES>().0.iter());
    let mut length = COMPARISON_CHUNK_BYTES * count_equal(left_chunks, right_chunks);
    while read_block(left, length).is_some_and(|block| read_block(right, length) == Some(block)) {
        length += BLOCK_BYTES;
    }
    length + count_equal(left[length..].iter(), right[length..].iter())
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    let [left_chunks, right_chunks] =
        [left, right].map(|bytes| bytes.as_rchunks::<COMPARISON_CHUNK_BYTES>().1.iter().rev());
    let length = COMPARISON_CHUNK_BYTES * count_equal(left_chunks, right_chunks);
    length + count_equal(left.iter().rev().skip(length), right.iter().rev().skip(length))
}
