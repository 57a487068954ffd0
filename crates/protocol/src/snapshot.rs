//! Transfers a value to a node that holds an older one, sending only the chunks that differ.
//!
//! The receiver sends a signature: a short hash of each content-defined chunk of its encoded value.
//! The sender answers with a patch against the receiver's chunks. Neither side keeps any history.

use std::ops::Range;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const MIN_CHUNK_BYTES: usize = 128;
const AVERAGE_CHUNK_BYTES: usize = 512;
const MAX_CHUNK_BYTES: usize = 2048;
/// Bounds the memory that a malformed patch can allocate.
const MAX_VALUE_BYTES: usize = 16 << 20;

type ChunkHash = [u8; 4];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Part {
    /// A range of the receiver's chunk indexes.
    Chunks(Range<usize>),
    Literal(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPatch {
    parts: Vec<Part>,
    /// Detects a collision of chunk hashes, and a receiver whose value changed meanwhile.
    checksum: [u8; 16],
}

fn split_chunks(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    FastCDC::new(value, MIN_CHUNK_BYTES, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES)
        .map(|chunk| &value[chunk.offset..][..chunk.length])
}

fn hash_chunk(chunk: &[u8]) -> ChunkHash {
    (xxh3_64(chunk) as u32).to_le_bytes()
}

pub(crate) fn create_signature(value: &[u8]) -> Bytes {
    split_chunks(value).flat_map(hash_chunk).collect()
}

impl SnapshotPatch {
    pub(crate) fn new(signature: &[u8], value: &Bytes) -> Self {
        let indexes: FxHashMap<&ChunkHash, usize> =
            signature.as_chunks().0.iter().zip(0..).collect();
        let mut parts = Vec::new();
        for chunk in split_chunks(value) {
            match (indexes.get(&hash_chunk(chunk)), parts.last_mut()) {
                (Some(&index), Some(Part::Chunks(range))) if range.end == index => range.end += 1,
                (Some(&index), _) => parts.push(Part::Chunks(index..index + 1)),
                (None, _) => parts.push(Part::Literal(value.slice_ref(chunk))),
            }
        }
        Self { parts, checksum: xxh3_128(value).to_le_bytes() }
    }

    pub(crate) fn count_literal_bytes(&self) -> usize {
        self.parts
            .iter()
            .map(|part| if let Part::Literal(literal) = part { literal.len() } else { 0 })
            .sum()
    }

    /// Returns the sender's value, or `None` if the patch does not fit `base`.
    pub(crate) fn apply(&self, base: &[u8]) -> Option<Bytes> {
        let chunks: Vec<&[u8]> = split_chunks(base).collect();
        let mut value = Vec::new();
        for part in &self.parts {
            match part {
                Part::Chunks(range) => {
                    chunks
                        .get(range.clone())?
                        .iter()
                        .for_each(|chunk| value.extend_from_slice(chunk));
                }
                Part::Literal(literal) => value.extend_from_slice(literal),
            }
            if value.len() > MAX_VALUE_BYTES {
                return None;
            }
        }
        (xxh3_128(&value).to_le_bytes() == self.checksum).then(|| value.into())
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_types::codec::encode;

    use super::*;

    fn create_random_bytes(seed: u64) -> Vec<u8> {
        (0..8192u64)
            .flat_map(|index| xxh3_64(&(seed << 32 | index).to_le_bytes()).to_le_bytes())
            .collect()
    }

    #[test]
    fn insertion_into_64_kib_transfers_under_4_kib() {
        let base = create_random_bytes(1);
        let mut value = base.clone();
        value.splice(30_000..30_000, *b"inserted");
        let signature = create_signature(&base);
        let patch = SnapshotPatch::new(&signature, &value.clone().into());
        assert!(signature.len() + encode(&patch).len() < 4096);
        assert_eq!(patch.apply(&base).unwrap(), value);
    }

    #[test]
    fn patch_for_another_base_is_refused() {
        let base = create_random_bytes(1);
        let patch = SnapshotPatch::new(&create_signature(&base), &base.clone().into());
        let mut changed_base = base;
        changed_base[100] ^= 1;
        assert_eq!(patch.apply(&changed_base), None);
    }

    #[test]
    fn patch_for_empty_signature_fits_any_base() {
        let value = Bytes::from(create_random_bytes(1));
        assert_eq!(SnapshotPatch::new(&[], &value).apply(&create_random_bytes(2)), Some(value));
    }
}
