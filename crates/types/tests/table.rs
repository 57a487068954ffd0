//! Compares a table with an ordered map, and its memory estimate with the allocator's count.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use cellswarm_types::Table;
use cellswarm_types::codec::{decode, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// The header and mean padding of glibc's allocator.
const ALLOCATION_OVERHEAD_BYTES: i64 = 16;

/// Some keys differ only after their first eight bytes.
fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    (prop_oneof![Just(0), Just(7)], vec(0..4u8, 0..4))
        .prop_map(|(prefix_length, suffix)| [vec![1; prefix_length], suffix].concat())
}

/// Some values share a leaf with many others, and some need their own.
fn generate_value() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![2 => 0..3usize, 6 => 0..600usize, 1 => 2000..2100usize];
    (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length])
}

fn to_slices<'a>((key, value): (&'a Vec<u8>, &'a Vec<u8>)) -> (&'a [u8], &'a [u8]) {
    (key, value)
}

fn create_table(entry_count: u32, value_bytes: usize) -> Table {
    let mut table = Table::default();
    for index in 0..entry_count {
        // The table must not keep the rest of the buffer.
        let value = Bytes::from(vec![7; 2 * value_bytes]).slice(..value_bytes);
        table.set(&index.to_le_bytes(), Some(value));
    }
    table
}

/// Returns the heap memory of the table, after comparing it with the estimate.
fn measure_table(create: impl FnOnce() -> Table) -> usize {
    let mut table = Table::default();
    let usage = allocation_counter::measure(|| table = create());
    let actual = (usage.bytes_current + ALLOCATION_OVERHEAD_BYTES * usage.count_current) as usize;
    let estimate = table.estimate_memory_bytes();
    assert!((actual..actual + 100).contains(&estimate), "estimate {estimate}, actual {actual}");
    actual
}

#[test]
fn memory_is_as_estimated_and_close_to_the_length_of_the_entries() {
    for (entry_count, value_bytes) in [(1, 8), (1, 65_536), (128, 128), (8_000, 60), (16_384, 1)] {
        let limit = 200 + entry_count as usize * (12 + value_bytes) * 5 / 4;
        let encoded_table = encode(&create_table(entry_count, value_bytes));
        assert!(measure_table(|| create_table(entry_count, value_bytes)) < limit);
        assert!(measure_table(|| decode(&encoded_table).unwrap()) < limit);
    }
}

#[test]
fn removing_entries_releases_their_leaves() {
    let remaining_bytes = measure_table(|| {
        let mut table = create_table(10_000, 20);
        for index in (0..10_000u32).filter(|index| index % 37 != 0) {
            table.set(&index.to_le_bytes(), None);
        }
        table
    });
    assert!(remaining_bytes < 40_000, "{remaining_bytes} bytes remain");
}

#[test]
fn decoded_table_takes_few_allocations_and_splits_only_around_a_resized_entry() {
    let encoded_table = encode(&create_table(512, 128));
    let mut table = Table::default();
    let usage = allocation_counter::measure(|| table = decode(&encoded_table).unwrap());
    assert!(usage.count_current <= 14, "{usage:?}");
    for (value_bytes, max_count) in [(128, 0), (129, 18)] {
        let write_value = || drop(table.set(&[0; 4], Some(vec![1; value_bytes].into())));
        let usage = allocation_counter::measure(write_value);
        assert!(usage.count_current <= max_count, "{usage:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn table_matches_an_ordered_map(
        writes in vec((generate_key(), proptest::option::weighted(0.6, generate_value())), 0..200),
        decoding_interval in 1..200usize,
    ) {
        let (mut table, mut expected) = (Table::default(), BTreeMap::new());
        for (index, (key, value)) in writes.into_iter().enumerate() {
            if index % decoding_interval == 0 {
                table = decode(&encode(&table)).unwrap();
            }
            let previous = expected.remove(&key);
            expected.extend(value.clone().map(|value| (key.clone(), value)));
            let earlier_clone = table.clone();
            prop_assert_eq!(&table.set(&key, value.map(Bytes::from)).map(Vec::from), &previous);
            prop_assert_eq!(earlier_clone.get(&key), previous.as_deref());
            for start in [Included(&key[..]), Excluded(&key[..])] {
                let entries = expected.range::<[u8], _>((start, Unbounded)).map(to_slices);
                prop_assert!(table.iter_from(start).rev().eq(entries.rev()));
            }
            let previous_key = expected.keys().rfind(|&other| *other < key);
            let mut prefixes = (0..=key.len()).map(|length| &key[..length]);
            let short_key = prefixes.find(|&prefix| previous_key.map(Vec::as_slice) < Some(prefix));
            prop_assert_eq!(table.get_with_short_key(&key), (short_key.unwrap(), expected.get(&key).map(Vec::as_slice)));
        }
        let byte_count = expected.iter().map(|(key, value)| key.len() + value.len()).sum();
        prop_assert_eq!((table.len(), table.byte_count()), (expected.len(), byte_count));
        let matches = expected.iter().filter(|(key, _)| key.starts_with(&[1]));
        prop_assert!(table.scan_prefix(&[1]).eq(matches.map(to_slices)));
        prop_assert_eq!(encode(&table), encode(&expected));
    }

    #[test]
    fn decoding_sorts_the_entries_and_keeps_the_last_of_a_key(
        entries in vec((generate_key(), generate_value()), 0..60),
    ) {
        let table: Table = decode(&encode(&entries)).unwrap();
        prop_assert!(table.iter().eq(BTreeMap::from_iter(entries).iter().map(to_slices)));
    }
}
