//! A key of a cell's state in a sorted map. A search in such a map rarely follows a pointer, which
//! would be a cache miss.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Deref;

const MAX_INLINE_BYTES: usize = 15;

/// Ordered as its bytes are.
#[derive(Clone, PartialEq, Eq)]
pub struct StateKey {
    /// The first bytes, padded with zeros. The last byte is the length, or 16 for any longer key.
    head: [u8; MAX_INLINE_BYTES + 1],
    /// All bytes, if `head` lacks some.
    long_bytes: Option<Box<[u8]>>,
}

impl StateKey {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let (mut head, length) = ([0; MAX_INLINE_BYTES + 1], bytes.len().min(MAX_INLINE_BYTES + 1));
        head[..length].copy_from_slice(&bytes[..length]);
        head[MAX_INLINE_BYTES] = length as u8;
        Self { head, long_bytes: (length > MAX_INLINE_BYTES).then(|| bytes.into()) }
    }
}

impl Deref for StateKey {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.long_bytes
            .as_deref()
            .unwrap_or_else(|| &self.head[..self.head[MAX_INLINE_BYTES].into()])
    }
}

impl Ord for StateKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let order = u128::from_be_bytes(self.head).cmp(&u128::from_be_bytes(other.head));
        order.then_with(|| self.long_bytes.cmp(&other.long_bytes))
    }
}

impl PartialOrd for StateKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Returns the entries of `map` whose keys start with `prefix`, in order.
pub fn scan_prefix<'a, T>(
    map: &'a BTreeMap<StateKey, T>,
    prefix: &'a [u8],
) -> impl Iterator<Item = (&'a [u8], &'a T)> {
    let entries = map.range(StateKey::new(prefix)..).map(|(key, value)| (&key[..], value));
    entries.take_while(move |(key, _)| key.starts_with(prefix))
}
