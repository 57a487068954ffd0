//! The series of a cell: summaries of its samples, in bounded space. See journal/history.md.
//!
//! A series has three *tiers* of buckets. The buckets of one *block* share an entry, and a block is as
//! long as a bucket of the next tier. A tier keeps a fixed number of blocks, and folds the one that is
//! farthest from the present into that bucket. The keys are in [`crate::Section::Metadata`]:
//!
//! ```text
//! 70 | name                                       the series' index
//! 71 | index | tier | block number (big-endian)   the block's buckets, in order
//! ```
//!
//! # Invariant
//!
//! Each sample counts in exactly one bucket, until the last tier drops it. So a sample changes one
//! entry, and no step of calendar time removes more than one block for each block that it adds.

mod bucket;

use std::collections::BTreeMap;

pub use bucket::Bucket;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::DecodeError;
use crate::{CalendarTime, CellError, ErrorCode, Table, UnixTime, validate_identifier};

pub const MAX_SERIES_COUNT: usize = 16;
pub const SERIES_KEY_PREFIX: u8 = 70;
pub const BLOCK_KEY_PREFIX: u8 = 71;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;

struct Tier {
    bucket_ms: u64,
    block_ms: u64,
    /// The retention, the current block, and one for a reader whose clock is behind.
    max_block_count: usize,
}

const TIERS: [Tier; 3] = [
    Tier { bucket_ms: 10_000, block_ms: 5 * MINUTE_MS, max_block_count: 12 + 2 },
    Tier { bucket_ms: 5 * MINUTE_MS, block_ms: HOUR_MS, max_block_count: 24 + 2 },
    Tier { bucket_ms: HOUR_MS, block_ms: 24 * HOUR_MS, max_block_count: 30 + 2 },
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesChange {
    pub name: String,
    /// The bits of a finite sample. `None` deletes the series.
    sample_bits: Option<u64>,
}

impl SeriesChange {
    /// `sample` must be finite. `None` deletes the series.
    pub fn new(name: impl Into<String>, sample: Option<f64>) -> Self {
        Self { name: name.into(), sample_bits: sample.map(f64::to_bits) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRange {
    pub series: String,
    pub since: UnixTime,
    /// The default is the present.
    pub until: Option<UnixTime>,
    /// Rounded up to a multiple of the finest interval that is stored for the whole range.
    pub min_interval_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistorySamples {
    pub interval_ms: u64,
    /// The start and the summary of each interval that has a sample, in order.
    pub buckets: Vec<(UnixTime, Bucket)>,
}

/// A table whose changes its owner may have to record.
pub trait HistoryStore {
    fn get_table(&self) -> &Table;
    fn set_entry(&mut self, key: &[u8], entry: Option<Bytes>);
}

impl HistoryStore for Table {
    fn get_table(&self) -> &Table {
        self
    }

    fn set_entry(&mut self, key: &[u8], entry: Option<Bytes>) {
        self.set(key, entry);
    }
}

#[derive(Clone, Copy)]
struct BlockKey {
    series_index: u8,
    tier_index: u8,
    number: u32,
}

impl BlockKey {
    fn encode(self) -> [u8; 7] {
        let [first, second, third, fourth] = self.number.to_be_bytes();
        [BLOCK_KEY_PREFIX, self.series_index, self.tier_index, first, second, third, fourth]
    }

    fn decode(key: &[u8]) -> Option<Self> {
        let [BLOCK_KEY_PREFIX, series_index, tier_index, ref number @ ..] = *key else {
            return None;
        };
        let number = u32::from_be_bytes(number.try_into().ok()?);
        (usize::from(tier_index) < TIERS.len()).then_some(Self { series_index, tier_index, number })
    }

    fn get_tier(self) -> &'static Tier {
        &TIERS[usize::from(self.tier_index)]
    }

    fn get_start(self) -> UnixTime {
        u64::from(self.number) * self.get_tier().block_ms
    }
}

struct StoredBucket {
    tier_index: u8,
    start: UnixTime,
    bucket: Bucket,
}

impl StoredBucket {
    fn get_length_ms(&self) -> u64 {
        TIERS[usize::from(self.tier_index)].bucket_ms
    }
}

fn decode_block(mut entry: &[u8]) -> Result<Vec<(u8, Bucket)>, DecodeError> {
    let mut buckets = Vec::with_capacity(32);
    while let Some(&offset) = entry.split_off_first() {
        buckets.push((offset, Bucket::decode_next(&mut entry)?));
    }
    Ok(buckets)
}

fn read_block(table: &Table, key: BlockKey) -> Vec<(u8, Bucket)> {
    decode_block(table.get(&key.encode()).unwrap_or_default())
        .expect("blocks are written or validated by this module")
}

fn list_block_keys(table: &Table, prefix: &[u8]) -> Vec<BlockKey> {
    table.scan_prefix(prefix).filter_map(|(key, _)| BlockKey::decode(key)).collect()
}

fn list_buckets(table: &Table, name: &str) -> Vec<StoredBucket> {
    let Some(index) = find_series_index(table, name) else { return Vec::new() };
    let list_block_buckets = |key: BlockKey| {
        read_block(table, key).into_iter().map(move |(offset, bucket)| StoredBucket {
            tier_index: key.tier_index,
            start: key.get_start() + u64::from(offset) * key.get_tier().bucket_ms,
            bucket,
        })
    };
    let keys = list_block_keys(table, &[BLOCK_KEY_PREFIX, index]);
    keys.into_iter().flat_map(list_block_buckets).collect()
}

fn create_series_key(name: &str) -> Vec<u8> {
    [&[SERIES_KEY_PREFIX], name.as_bytes()].concat()
}

fn find_series_index(table: &Table, name: &str) -> Option<u8> {
    table.get(&create_series_key(name))?.first().copied()
}

/// Returns `None` if the series is new, and the limit is reached.
fn find_or_create_series(store: &mut dyn HistoryStore, name: &str) -> Option<u8> {
    let table = store.get_table();
    if let Some(index) = find_series_index(table, name) {
        return Some(index);
    }
    let is_used = |index| table.scan_prefix(&[SERIES_KEY_PREFIX]).any(|(_, used)| used == [index]);
    let index = (0..MAX_SERIES_COUNT as u8).find(|&index| !is_used(index))?;
    store.set_entry(&create_series_key(name), Some(vec![index].into()));
    Some(index)
}

fn add_bucket(store: &mut dyn HistoryStore, series_index: u8, new: StoredBucket, now: UnixTime) {
    let StoredBucket { tier_index, start, bucket } = new;
    let tier = &TIERS[usize::from(tier_index)];
    let number = u32::try_from(start / tier.block_ms).unwrap_or(u32::MAX);
    let key = BlockKey { series_index, tier_index, number };
    let offset = (start % tier.block_ms / tier.bucket_ms) as u8;
    let mut buckets = read_block(store.get_table(), key);
    let is_new_block = buckets.is_empty();
    match buckets.binary_search_by_key(&offset, |&(offset, _)| offset) {
        Ok(index) => buckets[index].1.merge(bucket),
        Err(index) => buckets.insert(index, (offset, bucket)),
    }
    let mut entry = Vec::with_capacity(16 * buckets.len());
    for (offset, bucket) in buckets {
        entry.push(offset);
        bucket.encode_into(&mut entry);
    }
    store.set_entry(&key.encode(), Some(entry.into()));
    if is_new_block {
        let keys = list_block_keys(store.get_table(), &key.encode()[..3]);
        let farthest = keys.iter().max_by_key(|key| key.get_start().abs_diff(now));
        if let Some(&key) = farthest.filter(|_| keys.len() > tier.max_block_count) {
            fold_block(store, key, now);
        }
    }
}

fn fold_block(store: &mut dyn HistoryStore, key: BlockKey, now: UnixTime) {
    let mut buckets = read_block(store.get_table(), key).into_iter().map(|(_, bucket)| bucket);
    store.set_entry(&key.encode(), None);
    let tier_index = key.tier_index + 1;
    if let Some(mut bucket) = buckets.next().filter(|_| usize::from(tier_index) < TIERS.len()) {
        buckets.for_each(|other| bucket.merge(other));
        let folded = StoredBucket { tier_index, start: key.get_start(), bucket };
        add_bucket(store, key.series_index, folded, now);
    }
}

fn delete_series(store: &mut dyn HistoryStore, name: &str) {
    let Some(index) = find_series_index(store.get_table(), name) else { return };
    store.set_entry(&create_series_key(name), None);
    for key in list_block_keys(store.get_table(), &[BLOCK_KEY_PREFIX, index]) {
        store.set_entry(&key.encode(), None);
    }
}

/// Returns the names in byte order.
pub fn list_series(table: &Table) -> Vec<String> {
    let entries = table.scan_prefix(&[SERIES_KEY_PREFIX]);
    entries.map(|(key, _)| String::from_utf8_lossy(&key[1..]).into_owned()).collect()
}

/// Must precede [`apply_series_changes`].
pub fn check_series_changes(table: &Table, changes: &[SeriesChange]) -> Result<(), CellError> {
    if changes.iter().all(|change| {
        change.sample_bits.is_some() && find_series_index(table, &change.name).is_some()
    }) {
        return Ok(());
    }
    let mut names = list_series(table);
    for SeriesChange { name, sample_bits } in changes {
        names.retain(|other| other != name);
        if sample_bits.is_some() && names.len() >= MAX_SERIES_COUNT {
            return Err(ErrorCode::StateTooLarge.with_message(format!(
                "series {name} would exceed the limit of {MAX_SERIES_COUNT} series in a cell; delete \
                 one of: {}",
                names.join(", ")
            )));
        }
        names.extend(sample_bits.map(|_| name.clone()));
    }
    Ok(())
}

pub fn apply_series_changes(
    store: &mut dyn HistoryStore,
    changes: &[SeriesChange],
    time: &CalendarTime,
) {
    for SeriesChange { name, sample_bits } in changes {
        let Some(bits) = *sample_bits else {
            delete_series(store, name);
            continue;
        };
        let index = find_or_create_series(store, name).expect("the changes have been checked");
        let bucket = Bucket::from_sample(f64::from_bits(bits), time.is_verified);
        let sample = StoredBucket { tier_index: 0, start: time.unix_ms, bucket };
        add_bucket(store, index, sample, time.unix_ms);
    }
}

pub fn delete_all_series(store: &mut dyn HistoryStore) {
    list_series(store.get_table()).iter().for_each(|name| delete_series(store, name));
}

/// Adds the buckets of `backup` that precede the first bucket of their series. Series beyond
/// [`MAX_SERIES_COUNT`] are left out.
pub fn restore_earlier_samples(store: &mut dyn HistoryStore, backup: &Table, now: UnixTime) {
    for name in list_series(backup) {
        let first_start = list_buckets(store.get_table(), &name).iter().map(|old| old.start).min();
        let Some(index) = find_or_create_series(store, &name) else { continue };
        for stored in list_buckets(backup, &name) {
            if first_start.is_none_or(|start| stored.start + stored.get_length_ms() <= start) {
                add_bucket(store, index, stored, now);
            }
        }
    }
}

/// Returns each interval that overlaps `range`, with all of its samples.
pub fn read_samples(table: &Table, range: &HistoryRange, now: UnixTime) -> HistorySamples {
    // An earlier host's clock may have been slightly ahead.
    let until = range.until.unwrap_or(now.saturating_add(crate::CALENDAR_TOLERANCE_MS));
    let stored = list_buckets(table, &range.series);
    let select_buckets = |interval_ms: u64| {
        let start = range.since - range.since % interval_ms;
        let end = (until - until % interval_ms).saturating_add(interval_ms);
        stored.iter().filter(move |stored| {
            stored.start < end && stored.start + stored.get_length_ms() > start
        })
    };
    let mut interval_ms = 0;
    for tier in &TIERS {
        interval_ms = range.min_interval_ms.clamp(1, u64::MAX / 2).next_multiple_of(tier.bucket_ms);
        if select_buckets(interval_ms).all(|stored| stored.get_length_ms() <= tier.bucket_ms) {
            break;
        }
    }
    let mut buckets = BTreeMap::<UnixTime, Bucket>::new();
    for &StoredBucket { start, bucket, .. } in select_buckets(interval_ms) {
        let total = buckets.entry(start - start % interval_ms);
        total.and_modify(|total| total.merge(bucket)).or_insert(bucket);
    }
    HistorySamples { interval_ms, buckets: buckets.into_iter().collect() }
}

pub fn is_history_key(key: &[u8]) -> bool {
    matches!(key, [SERIES_KEY_PREFIX | BLOCK_KEY_PREFIX, ..])
}

/// Checks an entry from outside the swarm, for whose key [`is_history_key`] holds.
pub fn is_valid_history_entry(key: &[u8], entry: &[u8]) -> bool {
    if let [SERIES_KEY_PREFIX, name @ ..] = key {
        return str::from_utf8(name).is_ok_and(|name| validate_identifier("", name).is_ok())
            && matches!(*entry, [index] if usize::from(index) < MAX_SERIES_COUNT);
    }
    BlockKey::decode(key).zip(decode_block(entry).ok()).is_some_and(|(key, buckets)| {
        let Tier { bucket_ms, block_ms, .. } = key.get_tier();
        buckets.is_sorted_by(|first, second| first.0 < second.0)
            && buckets.last().is_some_and(|&(offset, _)| u64::from(offset) < block_ms / bucket_ms)
    })
}
