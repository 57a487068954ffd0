//! Compares the stored series with the samples that were recorded.

use bytes::Bytes;
use cellswarm_types::history::*;
use cellswarm_types::{CalendarTime, DeltaBuilder, ErrorCode, Section, Table, Value};
use proptest::prelude::*;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const DAY_MS: u64 = 24 * HOUR_MS;
const START_MS: u64 = 1_800_000_001_234;

fn record_sample(store: &mut dyn HistoryStore, unix_ms: u64, sample: f64) {
    let time = CalendarTime { unix_ms, is_verified: true, ..CalendarTime::default() };
    apply_series_changes(store, &[SeriesChange::new("ph", Some(sample))], &time);
}

fn read_range(table: &Table, since: u64, until: u64, min_interval_ms: u64) -> HistorySamples {
    let range = HistoryRange { series: "ph".into(), since, until: Some(until), min_interval_ms };
    read_samples(table, &range, 0)
}

fn count_samples(table: &Table, since: u64, until: u64) -> u64 {
    read_range(table, since, until, 0).buckets.iter().map(|(_, bucket)| bucket.count).sum()
}

fn compute_ph(index: u64) -> f64 {
    (550 + index * 7919 % 150) as f64 / 100.0
}

/// Records a sample every `period_ms`, and returns the time of the last one.
fn fill_series(table: &mut Table, start_ms: u64, period_ms: u64, duration_ms: u64) -> u64 {
    let count = duration_ms / period_ms;
    (0..=count)
        .for_each(|step| record_sample(table, start_ms + step * period_ms, compute_ph(step)));
    start_ms + count * period_ms
}

#[test]
fn keeps_each_resolution_for_its_duration() {
    let mut table = Table::default();
    let mut now = fill_series(&mut table, START_MS, 10 * MINUTE_MS, 40 * DAY_MS);
    now = fill_series(&mut table, now + MINUTE_MS, MINUTE_MS, 2 * DAY_MS);
    now = fill_series(&mut table, now + 10_000, 10_000, 2 * HOUR_MS);
    for step in 0..400 {
        now += 10_000;
        record_sample(&mut table, now, compute_ph(step));
        for (age_ms, interval_ms) in
            [(HOUR_MS, 10_000), (DAY_MS, 5 * MINUTE_MS), (30 * DAY_MS, HOUR_MS)]
        {
            let samples = read_range(&table, now - age_ms, now, 0);
            let expected = (interval_ms, age_ms / interval_ms + 1);
            assert_eq!((samples.interval_ms, samples.buckets.len() as u64), expected);
        }
    }
    assert_eq!(count_samples(&table, 0, now - 35 * DAY_MS), 0);
    println!("{} bytes", table.byte_count());
    assert!(table.byte_count() < 20_000, "{} bytes", table.byte_count());
}

#[derive(Default)]
struct RecordedValue(Value, DeltaBuilder);

impl HistoryStore for RecordedValue {
    fn get_table(&self) -> &Table {
        &self.0[Section::Metadata]
    }

    fn set_entry(&mut self, key: &[u8], entry: Option<Bytes>) {
        self.1.set(&mut self.0, Section::Metadata, key, entry);
    }
}

#[test]
fn adds_tens_of_bytes_to_a_delta() {
    const CHECKSUM_BYTES: usize = 5;
    for (period_ms, is_decimal) in
        [(1000, true), (5000, true), (5000, false), (MINUTE_MS, true), (HOUR_MS, true)]
    {
        let (mut store, mut lengths) = (RecordedValue::default(), Vec::new());
        for step in 0..20_000 {
            let sample = compute_ph(step) / if is_decimal { 1.0 } else { 3.0_f64.sqrt() };
            record_sample(&mut store, START_MS + step * period_ms, sample);
            lengths.push(store.1.take_delta(&store.0).len().saturating_sub(CHECKSUM_BYTES));
        }
        let mean = lengths.iter().sum::<usize>() / lengths.len();
        let maximum = *lengths.iter().max().unwrap();
        println!("every {period_ms} ms, decimal {is_decimal}: mean {mean}, maximum {maximum}");
        assert!(mean <= 70 && maximum <= 128, "{mean} bytes, and at most {maximum}");
    }
}

#[test]
fn wrong_date_displaces_no_more_than_it_records() {
    for wrong_ms in [1000, START_MS + 30_000 * DAY_MS] {
        let mut table = Table::default();
        let mut now = fill_series(&mut table, START_MS, 5 * MINUTE_MS, 31 * DAY_MS);
        let expected_count = count_samples(&table, now - 30 * DAY_MS, now);
        fill_series(&mut table, wrong_ms, 10_000, 3 * HOUR_MS);
        assert_eq!(count_samples(&table, now - 30 * DAY_MS, now), expected_count);

        now = fill_series(&mut table, now + 3 * HOUR_MS, 10_000, HOUR_MS);
        assert_eq!(read_range(&table, now - HOUR_MS, now, 0).buckets.len(), 361);
    }
}

#[test]
fn marks_the_intervals_of_unverified_time() {
    let mut table = Table::default();
    fill_series(&mut table, START_MS, 10_000, 20_000);
    let time = CalendarTime { unix_ms: START_MS + 10_000, ..CalendarTime::default() };
    apply_series_changes(&mut table, &[SeriesChange::new("ph", Some(1.0))], &time);
    let buckets = read_range(&table, 0, u64::MAX, 0).buckets;
    let flags = Vec::from_iter(buckets.iter().map(|(_, bucket)| bucket.is_time_verified));
    assert_eq!(flags, [true, false, true]);
}

#[test]
fn limits_the_number_of_series() {
    let create_sample = |index: usize| SeriesChange::new(format!("s{index}"), Some(index as f64));
    let mut changes = Vec::from_iter((0..=MAX_SERIES_COUNT).map(create_sample));
    let (mut table, time) = (Table::default(), CalendarTime::default());
    assert_eq!(check_series_changes(&table, &changes).unwrap_err().code, ErrorCode::StateTooLarge);
    changes.insert(MAX_SERIES_COUNT, SeriesChange::new("s3", None));
    check_series_changes(&table, &changes).unwrap();
    apply_series_changes(&mut table, &changes, &time);
    let range = HistoryRange { series: "s16".into(), since: 0, until: None, min_interval_ms: 0 };
    assert_eq!(read_samples(&table, &range, 0).buckets, [(0, Bucket::from_sample(16.0, false))]);
    delete_all_series(&mut table);
    assert!(table.is_empty());
}

#[test]
fn restores_each_earlier_sample_once() {
    let (mut backup, mut table) = (Table::default(), Table::default());
    let backup_ms = fill_series(&mut backup, START_MS, MINUTE_MS, 3 * DAY_MS);
    let mut continued = backup.clone();
    for table in [&mut table, &mut continued] {
        let now = fill_series(table, backup_ms + 2 * HOUR_MS, MINUTE_MS, 10 * MINUTE_MS);
        for _ in 0..2 {
            restore_earlier_samples(table, &backup, now);
            assert_eq!(count_samples(table, 0, now), 3 * 24 * 60 + 1 + 11);
        }
    }
}

#[test]
fn refuses_malformed_entries() {
    let block_key = [BLOCK_KEY_PREFIX, 0, 0, 0, 0, 0, 1];
    assert!(is_valid_history_entry(&block_key, &[29, 4, 16]));
    let nan = [&[0, 4, 7][..], &f64::NAN.to_le_bytes()].concat();
    for entry in [&[][..], &[30, 4, 16], &[0, 0, 16], &[0, 5, 16], &[1, 4, 0, 1, 4, 0], &nan] {
        assert!(!is_valid_history_entry(&block_key, entry), "{entry:?}");
    }
    assert!(!is_valid_history_entry(&[BLOCK_KEY_PREFIX, 0, 3, 0, 0, 0, 1], &[0, 4, 16]));
    assert!(!is_valid_history_entry(&[SERIES_KEY_PREFIX, b'a'], &[16]));
}

fn generate_sample() -> impl Strategy<Value = f64> {
    let decimal = (-100_000..100_000).prop_map(|digits| f64::from(digits) / 1000.0);
    prop_oneof![8 => decimal, 1 => prop::num::f64::NORMAL, 1 => Just(f64::MAX), 1 => Just(f64::MIN)]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default()
    })]

    /// The steps of time stay within the days that the last tier keeps.
    #[test]
    fn summarizes_exactly_the_samples_of_each_interval(
        steps in prop::collection::vec(
            (prop_oneof![0..20_000_i64, -1_000_000..4_000_000_i64], generate_sample()), 1..400),
        (since_ms, length_ms) in (0..3 * DAY_MS, 0..3 * DAY_MS),
        min_interval_ms in prop_oneof![Just(0), 0..2 * HOUR_MS],
    ) {
        let (mut table, mut samples, mut now) = (Table::default(), Vec::new(), START_MS);
        for (step_ms, sample) in steps {
            now = now.strict_add_signed(step_ms);
            record_sample(&mut table, now, sample);
            samples.push((now, sample));
        }
        prop_assert!(table.iter().all(|(key, entry)| is_valid_history_entry(key, entry)));
        let (since, until) = (now - since_ms, now - since_ms + length_ms);
        let HistorySamples { interval_ms, buckets } = read_range(&table, since, until, min_interval_ms);
        let indexes = since / interval_ms..=until / interval_ms;
        samples.retain(|(time, _)| indexes.contains(&(time / interval_ms)));
        prop_assert_eq!(buckets.iter().map(|(_, bucket)| bucket.count).sum::<u64>(), samples.len() as u64);
        for (start, bucket) in buckets {
            let inside = samples.iter().filter(|(time, _)| time / interval_ms == start / interval_ms);
            let values = Vec::from_iter(inside.map(|&(_, sample)| sample));
            prop_assert_eq!(bucket.count, values.len() as u64);
            prop_assert_eq!(bucket.minimum, values.iter().copied().fold(f64::MAX, f64::min));
            prop_assert_eq!(bucket.maximum, values.iter().copied().fold(f64::MIN, f64::max));
            let half_mean: f64 = values.iter().map(|value| value / (2 * values.len()) as f64).sum();
            let tolerance = bucket.minimum.abs().max(bucket.maximum.abs()) * 1e-12;
            prop_assert!((bucket.mean / 2.0 - half_mean).abs() <= tolerance, "{bucket:?}");
        }
    }
}
