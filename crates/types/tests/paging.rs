//! Compares a state whose pages leave and return with one that is always whole.

use bytes::Bytes;
use cellswarm_types::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// A host's value with its stored bases, and a follower that applies its deltas.
#[derive(Default)]
struct PagedCell {
    value: Value,
    builder: DeltaBuilder,
    /// The follower's value at each version.
    history: Vec<Value>,
    files: Vec<Bytes>,
    read_byte_count: usize,
}

/// Some keys are prefixes of others, and neighbors share most of their bytes.
fn create_key(number: u8) -> Bytes {
    format!("key-{number}").into()
}

impl PagedCell {
    fn new(entries: impl Iterator<Item = (Bytes, Vec<u8>)>) -> Self {
        let mut cell = Self { history: vec![Value::default()], ..Self::default() };
        entries.for_each(|(key, entry)| cell.write_entry(&key, Some(entry)));
        cell.commit_changes();
        cell.fold_version(1);
        cell
    }

    fn get_state(&mut self) -> &mut Table {
        &mut self.value[Section::State]
    }

    fn get_version(&self) -> Version {
        self.history.len() as u64 - 1
    }

    fn store_base(&mut self, version: Version) -> Option<StoredBase> {
        let location = BaseLocation { file: self.files.len() as u64, offset: 3 };
        let encoded = self.history[version as usize].encode();
        self.files.push([&b"abc"[..], &encoded].concat().into());
        StoredBase::new(location, version, &encoded)
    }

    fn fold_version(&mut self, version: Version) {
        if let Some(base) = self.store_base(version) {
            self.value[Section::State].change_base(&base, self.history.len() as u64 - 1);
        }
    }

    fn read_file(&mut self, PageRead { location, length }: PageRead) -> Bytes {
        self.read_byte_count += length;
        self.files[location.file as usize].slice(location.offset as usize..).slice(..length)
    }

    fn load_keys(&mut self, keys: &KeyRange) {
        if let Some(read) = self.get_state().plan_read(keys) {
            let bytes = self.read_file(read);
            self.get_state().restore_pages(read, Some(&bytes)).unwrap();
        }
        assert_eq!(self.get_state().plan_read(keys), None);
    }

    fn write_entry(&mut self, key: &Bytes, entry: Option<Vec<u8>>) {
        self.load_keys(&KeyRange::Key(key.clone()));
        self.builder.set(&mut self.value, Section::State, key, entry.map(Bytes::from));
    }

    fn commit_changes(&mut self) {
        let delta = self.builder.take_paged_delta(&mut self.value, self.history.len() as u64);
        let mut next = self.history.last().unwrap().clone();
        next.apply_delta(&delta).expect("the delta gives the host's checksum");
        self.history.push(next);
    }

    fn evict_pages(&mut self, pass_count: usize) {
        (0..pass_count).for_each(|_| self.get_state().evict_unused_pages(true));
    }
}

fn create_uniform_cell() -> PagedCell {
    PagedCell::new((0..=255).map(|number| (create_key(number), vec![number; 128])))
}

#[derive(Clone, Debug)]
enum Step {
    Write(Vec<(u8, Option<(u8, usize)>)>),
    Edit(u8, u8),
    Evict(usize),
    LoadPrefix(u8),
    /// With the number of versions that stay unfolded.
    Fold(u64),
    Reload(u64),
    ChangeHost,
}

fn generate_length() -> impl Strategy<Value = usize> {
    prop_oneof![2 => 0..3usize, 12 => 50..300usize, 1 => 1000..3000usize]
}

fn generate_step() -> impl Strategy<Value = Step> {
    let entry = proptest::option::weighted(0.6, (any::<u8>(), generate_length()));
    prop_oneof![
        6 => vec((any::<u8>(), entry), 1..4).prop_map(Step::Write),
        6 => any::<(u8, u8)>().prop_map(|(number, byte)| Step::Edit(number, byte)),
        5 => (1..4usize).prop_map(Step::Evict),
        1 => (0..26u8).prop_map(Step::LoadPrefix),
        2 => (0..6u64).prop_map(Step::Fold),
        1 => (0..6u64).prop_map(Step::Reload),
        1 => Just(Step::ChangeHost),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        cases: 128,
        ..ProptestConfig::default()
    })]

    #[test]
    fn paged_state_matches_a_whole_one(
        initial in vec((any::<u8>(), generate_length()), 20..120),
        steps in vec(generate_step(), 0..60),
    ) {
        let entries = initial.iter().map(|&(number, length)| (create_key(number), vec![number; length]));
        let (mut cell, mut min_fold_version) = (PagedCell::new(entries), 1);
        for step in steps {
            match step {
                Step::Write(writes) => {
                    for (number, entry) in writes {
                        cell.write_entry(&create_key(number), entry.map(|(byte, length)| vec![byte; length]));
                    }
                    cell.commit_changes();
                }
                Step::Edit(number, byte) => {
                    let key = create_key(number);
                    cell.load_keys(&KeyRange::Key(key.clone()));
                    if let Some(length @ 1..) = cell.get_state().get(&key).map(<[u8]>::len) {
                        let write = RangeWrite { key: key.into(), offset: length / 2, data: vec![byte] };
                        cell.builder.write_range(&mut cell.value, &write);
                    }
                    cell.commit_changes();
                }
                Step::Evict(pass_count) => cell.evict_pages(pass_count),
                Step::LoadPrefix(number) => {
                    let prefix = create_key(number);
                    cell.load_keys(&KeyRange::Prefix(prefix.clone()));
                    let expected = cell.history.last().unwrap()[Section::State].scan_prefix(&prefix);
                    prop_assert!(cell.value[Section::State].scan_prefix(&prefix).eq(expected));
                }
                Step::Fold(lag) => {
                    min_fold_version = cell.get_version().saturating_sub(lag).max(min_fold_version);
                    cell.fold_version(min_fold_version);
                }
                Step::Reload(lag) => {
                    let (version, base_version) = (cell.get_version(), cell.get_version().saturating_sub(lag));
                    cell.value = cell.history[version as usize].clone();
                    if let Some(base) = cell.store_base(base_version) {
                        cell.value.attach_base(&base, &cell.history[base_version as usize], version);
                    }
                    min_fold_version = version;
                }
                Step::ChangeHost => cell.builder = DeltaBuilder::default(),
            }
            let (state, expected) = (cell.get_state().clone(), &cell.history.last().unwrap()[Section::State]);
            prop_assert_eq!((state.len(), state.byte_count()), (expected.len(), expected.byte_count()));
            // A lookup counts as a use, so it gets a copy of the page map.
            let mut state = state;
            state.evict_unused_pages(false);
            for key in (0..=255).map(create_key) {
                prop_assert!(state.try_get(&key).ok().is_none_or(|entry| entry == expected.get(&key)));
            }
        }
        cell.load_keys(&KeyRange::ALL);
        prop_assert_eq!(&cell.value, cell.history.last().unwrap());
    }
}

#[test]
fn one_key_takes_one_short_read_and_the_rest_little_memory() {
    let mut cell = create_uniform_cell();
    cell.evict_pages(1);
    assert!(cell.value.estimate_memory_bytes() < 2200, "{}", cell.value.estimate_memory_bytes());
    assert_eq!(cell.get_state().try_get(b"key-7"), Err(EvictedPage));
    assert_eq!(cell.get_state().try_get(b"key-7-absent"), Err(EvictedPage));
    cell.load_keys(&KeyRange::Key(create_key(7)));
    assert_eq!(cell.get_state().try_get(b"key-7"), Ok(Some(&[7; 128][..])));
    assert_eq!(cell.get_state().try_get(b"key-7-absent"), Ok(None));
    assert!((1024..1200).contains(&cell.read_byte_count));
}

#[test]
fn memory_estimate_follows_the_allocator_through_evictions_and_changes() {
    let mut cell = create_uniform_cell();
    let base = cell.store_base(1).unwrap();
    let (encoded, file, mut state) = (cell.value.encode(), cell.files[1].clone(), Table::default());
    let usage = allocation_counter::measure(|| {
        let (mut value, mut builder) = (Value::decode(&encoded).unwrap(), DeltaBuilder::default());
        value[Section::State].change_base(&base, 1);
        for (version, key) in std::iter::zip(2.., (0..200).step_by(7).map(create_key)) {
            value[Section::State].evict_unused_pages(false);
            if let Some(read) = value[Section::State].plan_read(&KeyRange::Key(key.clone())) {
                let bytes = &file[read.location.offset as usize..][..read.length];
                value[Section::State].restore_pages(read, Some(bytes)).unwrap();
            }
            builder.set(&mut value, Section::State, &key, Some(vec![1; 20].into()));
            builder.take_paged_delta(&mut value, version);
        }
        state = std::mem::take(&mut value[Section::State]);
    });
    let actual = (usage.bytes_current + 16 * usage.count_current) as usize;
    let estimate = state.estimate_memory_bytes();
    assert!((actual..actual + 100).contains(&estimate), "estimate {estimate}, actual {actual}");
}

#[test]
fn busy_page_stays_in_memory_without_a_log_until_its_fold() {
    let mut cell = create_uniform_cell();
    for byte in 0..200 {
        cell.write_entry(&create_key(7), Some(vec![byte; 128]));
        cell.commit_changes();
    }
    cell.evict_pages(8);
    assert_eq!(cell.get_state().count_unfolded_bytes(), 0);
    cell.fold_version(cell.get_version() - 1);
    cell.evict_pages(8);
    assert_eq!(cell.get_state().plan_read(&KeyRange::Key(create_key(7))), None);
    cell.fold_version(cell.get_version());
    cell.evict_pages(8);
    assert_eq!(cell.get_state().try_get(b"key-7"), Err(EvictedPage));
    cell.load_keys(&KeyRange::ALL);
    assert_eq!(cell.get_state().get(b"key-7"), Some(&[199; 128][..]));
}

#[test]
fn no_damage_to_a_read_restores_a_page() {
    let mut cell = create_uniform_cell();
    cell.evict_pages(1);
    let read = cell.get_state().plan_read(&KeyRange::Key(create_key(7))).unwrap();
    let bytes = cell.read_file(read);
    assert!(cell.get_state().restore_pages(read, None).is_err());
    for offset in 0..bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[offset] ^= 1 << (offset % 8);
        assert!(cell.get_state().restore_pages(read, Some(&damaged)).is_err());
        assert!(cell.get_state().restore_pages(read, Some(&bytes[..offset])).is_err());
    }
    assert_eq!(cell.get_state().try_get(b"key-7"), Err(EvictedPage));
}

#[test]
fn whole_table_operations_refuse_a_partial_one() {
    let operations: [fn(Value); 6] = [
        |value| drop(value.encode()),
        |value| _ = value[Section::State].get(b"key-7"),
        |value| _ = value[Section::State].iter().count(),
        |value| _ = value[Section::State].scan_prefix(b"key-7").count(),
        |mut value| drop(value[Section::State].set(b"key-7", None)),
        |mut value| _ = value.apply_delta(&[0x20, 0, 0, 0, 0]),
    ];
    for operation in operations {
        let mut cell = create_uniform_cell();
        operation(cell.value.clone());
        cell.evict_pages(2);
        assert!(std::panic::catch_unwind(move || operation(cell.value)).is_err());
    }
}
