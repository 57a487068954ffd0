//! Bounds on disk use, reads, memory and write amplification; partitions, large values, and deltas that cannot be folded.

use std::sync::Arc;

use cellswarm_storage::{
    FileSystem, MemoryFileSystem, OpenMode, StorageEvent, Store, StoreOptions,
};
use cellswarm_types::{
    Ballot, CellId, Config, DeltaBuilder, LogRecord, NextEpochStatus, RecordUpdate, ReplicaId,
    Section, StoredCell, Value, ValueStatus,
};

use crate::model::{Model, create_header, finish_maintenance, list_damaged_cells, open_store};

/// Stores a value of `value_bytes`, then commits `delta_count` small deltas one by one.
fn write_value_and_deltas(
    store: &mut Store,
    value_bytes: usize,
    delta_count: u64,
) -> (CellId, Value) {
    let (header, mut value) = (Box::new(create_header(0)), Value::default());
    let cell = header.name.id();
    value[Section::State].set(b"large", Some(vec![7; value_bytes].into()));
    store.append_record(&LogRecord::Replace { header, value: value.encode() });
    for version in 0..delta_count {
        let mut builder = DeltaBuilder::default();
        builder.set(&mut value, Section::State, b"count", Some(version.to_string().into()));
        let delta = builder.take_delta(&value);
        let update =
            RecordUpdate::Accept { ballot: None, version, status: ValueStatus::Idle, delta };
        store.append_record(&LogRecord::Update { cell, update });
        store.sync_log().unwrap();
        while store.needs_maintenance() {
            store.run_maintenance_step().unwrap();
        }
    }
    (cell, value)
}

/// Cells of 2 KB with uniform traffic, as on a board of a large swarm at a sixteenth of the sizes.
struct Board {
    disk: Arc<MemoryFileSystem>,
    store: Store,
    replica: ReplicaId,
    cells: Vec<(CellId, Value, DeltaBuilder)>,
    write_count: u64,
}

impl Board {
    const HOST_COUNT: usize = 5;
    const CELL_COUNT: usize = 1000;
    const VALUE_BYTES: usize = 2000;

    fn create_options(seed: u64) -> StoreOptions {
        StoreOptions {
            page_bytes: 256,
            log_bytes: 256 << 10,
            step_bytes: 16 << 10,
            partition_bytes: 80 << 10,
            ..StoreOptions::new(seed)
        }
    }

    /// The host of the cell at `index` is `ReplicaId(1 + index % HOST_COUNT)`.
    fn new(seed: u64) -> Self {
        let disk = Arc::new(MemoryFileSystem::default());
        let (store, recovered) = Store::open(disk.clone(), Self::create_options(seed)).unwrap();
        let mut board =
            Self { disk, store, replica: recovered.replica, cells: Vec::new(), write_count: 0 };
        for index in 0..Self::CELL_COUNT {
            let (mut header, mut value) = (Box::new(create_header(index as u32)), Value::default());
            header.config = board.create_config(index % Self::HOST_COUNT);
            value[Section::State].set(b"large", Some(vec![7; Self::VALUE_BYTES].into()));
            board.cells.push((header.name.id(), value.clone(), DeltaBuilder::default()));
            board.store.append_record(&LogRecord::Replace { header, value: value.encode() });
            board.commit_records();
        }
        board
    }

    fn create_config(&self, host_index: usize) -> Config {
        Config {
            rule_revision: 0,
            epoch: 0,
            members: [ReplicaId(1 + host_index as u64), self.replica].into_iter().collect(),
        }
    }

    fn commit_records(&mut self) {
        self.store.sync_log().unwrap();
        assert!(finish_maintenance(&mut self.store).unwrap().is_empty());
    }

    /// Writes one delta of about 50 bytes to each cell.
    fn write_round(&mut self) {
        self.write_count += 1;
        for (cell, value, builder) in &mut self.cells {
            let entry = xxhash_rust::xxh3::xxh3_64(&self.write_count.to_le_bytes()).to_le_bytes();
            builder.set(
                value,
                Section::State,
                &[self.write_count as u8 % 2],
                Some(entry.repeat(4).into()),
            );
            let (version, delta) = (self.write_count, builder.take_delta(value));
            let update =
                RecordUpdate::Accept { ballot: None, version, status: ValueStatus::Idle, delta };
            self.store.append_record(&LogRecord::Update { cell: *cell, update });
        }
        self.commit_records();
    }

    fn restart_store(&mut self) {
        self.store = Store::open(self.disk.clone(), Self::create_options(9)).unwrap().0;
    }

    /// Restarts, loads the cells whose index `is_selected`, and returns the bytes that this reads.
    fn measure_takeover(&mut self, is_selected: impl Fn(usize) -> bool) -> u64 {
        self.restart_store();
        let initial_bytes = self.store.get_statistics().read_bytes;
        for (_, (cell, value, _)) in
            self.cells.iter().enumerate().filter(|(index, _)| is_selected(*index))
        {
            assert_eq!(self.store.load_value(*cell).unwrap().as_ref(), Some(value));
        }
        // The page cache answers the read of a base that was read ahead, so its bytes count once.
        let statistics = self.store.get_statistics();
        statistics.read_bytes - initial_bytes - statistics.readahead_hit_bytes
    }
}

#[test]
fn maintenance_and_disk_use_are_steady_and_do_not_grow_with_age() {
    let mut board = Board::new(1);
    (0..100).for_each(|_| board.write_round());
    let mut measure_period = || {
        let before = board.store.get_statistics();
        (0..15).for_each(|_| board.write_round());
        let after = board.store.get_statistics();
        [
            after.written_bytes - before.written_bytes,
            after.read_count - before.read_count,
            board.disk.get_used_bytes(),
        ]
    };
    let periods = [(); 30].map(|()| measure_period());
    for index in 0..3 {
        let figures = periods.map(|period| period[index]);
        let mean = figures.iter().sum::<u64>() / figures.len() as u64;
        assert!(figures.iter().all(|&figure| figure < mean * 7 / 4), "{figures:?}");
        let [early, late] = [&figures[..15], &figures[15..]].map(|half| half.iter().sum::<u64>());
        assert!(late < early * 11 / 10, "{figures:?}");
    }
}

/// Each start closes the open partitions, so cells that are created one per boot lie apart.
#[test]
fn small_partitions_merge_while_large_ones_are_folded() {
    let mut board = Board::new(1);
    (0..50).for_each(|_| board.write_round());
    let initial_count = board.store.get_statistics().partition_count;
    for index in 0..40 {
        let (mut header, value) = (Box::new(create_header(5000 + index)), Value::default());
        header.config = board.create_config(0);
        board.cells.push((header.name.id(), value.clone(), DeltaBuilder::default()));
        board.store.append_record(&LogRecord::Replace { header, value: value.encode() });
        (0..3).for_each(|_| board.write_round());
        board.restart_store();
    }
    let fragmented_count = board.store.get_statistics().partition_count;
    (0..400).for_each(|_| board.write_round());
    let final_count = board.store.get_statistics().partition_count;
    assert!(fragmented_count >= initial_count + 20, "{initial_count}, {fragmented_count}");
    assert!(final_count <= initial_count + 5, "{initial_count}, {fragmented_count}, {final_count}");
}

#[test]
fn replicas_with_equal_records_fold_at_different_times() {
    let [first, second] = [1, 2].map(|seed| {
        let mut board = Board::new(seed);
        [(); 100].map(|()| {
            board.write_round();
            board.store.get_statistics().fold_count
        })
    });
    assert!(first != second && first[99] > 25, "{first:?}");
}

#[test]
fn start_reads_no_values_and_takeover_reads_only_the_cells_of_one_host() {
    const TOTAL_BYTES: u64 = (Board::CELL_COUNT * Board::VALUE_BYTES) as u64;
    let mut board = Board::new(1);
    (0..100).for_each(|_| board.write_round());
    board.restart_store();
    // The log is read twice: for its records, and for its parity.
    let read_bytes = board.store.get_statistics().read_bytes;
    assert!(read_bytes < TOTAL_BYTES / 8 + 4 * Board::create_options(0).log_bytes, "{read_bytes}");
    let max_bytes = 2 * TOTAL_BYTES / Board::HOST_COUNT as u64;
    let is_first_group = |index| index % Board::HOST_COUNT == 0;
    assert!(board.measure_takeover(is_first_group) < max_bytes);

    // After a reconfiguration, the cells of a new host lie in all partitions, until those are folded.
    let is_moved = |index| index < Board::CELL_COUNT / Board::HOST_COUNT;
    let next = Box::new(board.create_config(Board::HOST_COUNT));
    let status = ValueStatus::Sealed { next, next_status: NextEpochStatus::Idle };
    let seal =
        RecordUpdate::Accept { ballot: None, version: 100, status, delta: Default::default() };
    for &(cell, ..) in &board.cells[..Board::CELL_COUNT / Board::HOST_COUNT] {
        for update in [seal.clone(), RecordUpdate::EnterNextEpoch] {
            board.store.append_record(&LogRecord::Update { cell, update });
        }
    }
    board.commit_records();
    assert!(board.measure_takeover(is_moved) > max_bytes);
    (0..150).for_each(|_| board.write_round());
    assert!(board.measure_takeover(is_moved) < max_bytes);
}

#[test]
fn patch_base_takes_about_one_read() {
    let mut board = Board::new(1);
    (0..30).for_each(|_| board.write_round());
    let initial_count = board.store.get_statistics().read_count;
    for (cell, value, _) in &board.cells {
        let base = board.store.load_patch_base(*cell).unwrap().ok().unwrap();
        assert_eq!(base[Section::State].get(b"large"), value[Section::State].get(b"large"));
    }
    let read_count = board.store.get_statistics().read_count - initial_count;
    assert!(read_count < Board::CELL_COUNT as u64 * 11 / 10, "{read_count} reads");
}

#[test]
fn requested_fold_reports_the_new_base_of_a_hosted_cell() {
    let options = StoreOptions { max_checkpoint_count: 160, ..StoreOptions::new_small(1) };
    let (mut store, recovered) =
        Store::open(Arc::new(MemoryFileSystem::default()), options).unwrap();
    let (cell, value) = write_value_and_deltas(&mut store, 16 << 10, 100);
    let ballot = Some(Ballot { round: 1, proposer: recovered.replica });
    let update = RecordUpdate::Accept {
        ballot,
        version: 100,
        status: ValueStatus::Idle,
        delta: Default::default(),
    };
    store.append_record(&LogRecord::Update { cell, update });
    store.append_record(&LogRecord::Replace {
        header: create_header(1).into(),
        value: value.encode(),
    });
    store.sync_log().unwrap();
    store.request_fold(cell);
    let events = finish_maintenance(&mut store).unwrap();
    let [StorageEvent::Folded(bases)] = &events[..] else { panic!("unexpected {events:?}") };
    assert!(matches!(&bases[..], [(folded, base)] if (*folded, base.version()) == (cell, 100)));
    // Without new deltas, a further request would only cause wear.
    store.request_fold(cell);
    assert!(!store.needs_maintenance());
}

#[test]
fn checkpoints_do_not_rewrite_a_large_value_for_small_deltas() {
    let options = StoreOptions { max_checkpoint_count: 160, ..StoreOptions::new_small(1) };
    let (mut store, _) = Store::open(Arc::new(MemoryFileSystem::default()), options).unwrap();
    let (cell, value) = write_value_and_deltas(&mut store, 64 << 10, 500);
    let statistics = store.get_statistics();
    assert!(statistics.checkpoint_count >= 30, "{statistics:?}");
    let other_bytes = statistics.written_bytes - statistics.log_bytes;
    assert!(other_bytes < 2 * (64 << 10), "{statistics:?}");
    assert_eq!(store.load_value(cell).unwrap(), Some(value));
}

#[test]
fn stores_a_value_of_eight_mebibytes() {
    let disk = Arc::new(MemoryFileSystem::default());
    let (mut store, _) = Store::open(disk.clone(), StoreOptions::new(1)).unwrap();
    let (cell, value) = write_value_and_deltas(&mut store, 8 << 20, 3);
    assert_eq!(store.get_statistics().checkpoint_count, 1);
    drop(store);
    let (store, _) = Store::open(disk, StoreOptions::new(2)).unwrap();
    assert!(store.load_value(cell).unwrap() == Some(value));
}

#[test]
fn disk_use_stays_bounded_in_a_long_run_and_in_a_restart_loop() {
    for (boot_count, operation_count) in [(20, 5000), (1000, 4)] {
        let (disk, mut model) = (MemoryFileSystem::default(), Model::new(1));
        for seed in 0..boot_count {
            let (mut store, _) = open_store(&disk, seed).unwrap();
            model.run_operations(&mut store, operation_count).unwrap();
            while store.needs_maintenance() {
                store.run_maintenance_step().unwrap();
            }
            assert!(disk.get_used_bytes() < 64 << 10, "{} bytes in use", disk.get_used_bytes());
            // The identity, two logs and two manifests; the checkpoints and header files; and the folds
            // of each partition.
            let options = StoreOptions::new_small(seed);
            let max_count = 5 + options.max_checkpoint_count + options.max_header_file_count;
            let partition_count = store.get_statistics().partition_count as usize;
            let max_count = max_count + options.max_fold_file_count * partition_count;
            let names = disk.list_files().unwrap();
            assert!(names.len() <= max_count.min(32), "more than {max_count} files: {names:?}");
        }
    }
}

/// Rewrites 400 values ten times under each of `replica_count` successive replica IDs. Returns the
/// peak disk use as a fraction of the documented reserve, with an eighth of its fixed part of 32 log
/// files. So the values decide the result.
fn measure_reserve_use(replica_count: u64, removes_retired_files: bool) -> f64 {
    const CELL_COUNT: u32 = 400;
    let (disk, mut value) = (Arc::new(MemoryFileSystem::default()), Value::default());
    value[Section::State].set(b"key", Some(vec![7; 500].into()));
    let options = StoreOptions {
        max_checkpoint_count: 160,
        partition_bytes: 4096,
        log_bytes: 8192,
        mode: OpenMode::Retire,
        ..StoreOptions::new_small(0)
    };
    // In random order, most files keep some current value for a long time.
    let select_cell = |index: u32| match index {
        0..CELL_COUNT => index,
        _ => xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) as u32 % CELL_COUNT,
    };
    let mut peak_bytes = 0;
    for seed in 0..replica_count {
        let (mut store, recovered) =
            Store::open(disk.clone(), StoreOptions { seed, ..options.clone() }).unwrap();
        // A node does this once its disk is full, if each cell of those files has a majority.
        if removes_retired_files {
            for replica in recovered.retired_replicas {
                cellswarm_storage::RetiredStore::remove_files(disk.clone(), replica).unwrap();
            }
        }
        for index in 0..10 * CELL_COUNT {
            let header = Box::new(create_header(select_cell(index)));
            store.append_record(&LogRecord::Replace { header, value: value.encode() });
            store.sync_log().unwrap();
            while store.needs_maintenance() {
                store.run_maintenance_step().unwrap();
                peak_bytes = disk.get_used_bytes().max(peak_bytes);
            }
        }
    }
    let value_bytes = u64::from(CELL_COUNT) * value.encode().len() as u64;
    peak_bytes as f64 / (5 * value_bytes + 4 * options.log_bytes) as f64
}

#[test]
fn one_replica_id_fits_into_the_documented_reserve() {
    let fraction = measure_reserve_use(1, false);
    assert!((0.5..=1.0).contains(&fraction), "the peak was {fraction} of the reserve");
}

#[test]
fn successive_replica_ids_fit_into_the_documented_reserve() {
    let fraction = measure_reserve_use(3, true);
    assert!(fraction <= 1.0, "the peak was {fraction} of the reserve");
}

/// A node keeps the retired files while one of their cells has no majority.
#[test]
#[should_panic(expected = "known issue: retired files exceed the reserve")]
fn known_issue_retired_files_exceed_the_documented_reserve() {
    let fraction = measure_reserve_use(3, false);
    assert!(fraction <= 1.0, "known issue: retired files exceed the reserve {fraction} times");
}

/// Creates cells of 16 KiB, and soon empties each one with `status`. Returns the peak disk use as a
/// fraction of the documented reserve.
fn measure_reserve_use_of_emptied_cells(status: ValueStatus) -> f64 {
    const LIVE_CELL_COUNT: u32 = 40;
    let (disk, options) = (Arc::new(MemoryFileSystem::default()), Board::create_options(1));
    let (mut store, _) = Store::open(disk.clone(), options.clone()).unwrap();
    let (mut value, mut builder) = (Value::default(), DeltaBuilder::default());
    value[Section::State].set(b"large", Some(vec![7; 16 << 10].into()));
    let encoded = value.encode();
    builder.set(&mut value, Section::State, b"large", None);
    let delta = builder.take_delta(&value);
    let deletion = RecordUpdate::Accept { ballot: None, version: 1, status, delta };
    let mut peak_bytes = 0;
    for index in 0..2000 {
        let header = Box::new(create_header(index));
        store.append_record(&LogRecord::Replace { header, value: encoded.clone() });
        if let Some(oldest_index) = index.checked_sub(LIVE_CELL_COUNT) {
            let cell = create_header(oldest_index).name.id();
            store.append_record(&LogRecord::Update { cell, update: deletion.clone() });
        }
        store.sync_log().unwrap();
        finish_maintenance(&mut store).unwrap();
        peak_bytes = disk.get_used_bytes().max(peak_bytes);
    }
    let value_bytes = u64::from(LIVE_CELL_COUNT) * encoded.len() as u64;
    peak_bytes as f64 / (5 * value_bytes + 32 * options.log_bytes) as f64
}

#[test]
fn deleted_cells_fit_into_the_documented_reserve() {
    let fraction = measure_reserve_use_of_emptied_cells(ValueStatus::Deleted);
    assert!(fraction <= 0.5, "the peak was {fraction} of the reserve");
}

#[test]
fn cells_whose_keys_were_removed_fit_into_the_documented_reserve() {
    let fraction = measure_reserve_use_of_emptied_cells(ValueStatus::Idle);
    assert!(fraction <= 1.0, "the peak was {fraction} of the reserve");
}

#[test]
fn bad_delta_affects_only_its_own_cell() {
    let (mut diverged_value, mut builder) = (Value::default(), DeltaBuilder::default());
    diverged_value[Section::State].set(b"missing", Some("1".into()));
    builder.set(&mut diverged_value, Section::State, b"count", Some(vec![1; 200].into()));
    for delta in [builder.take_delta(&diverged_value), vec![0xff; 200].into()] {
        let disk = MemoryFileSystem::default();
        let (mut store, original) = open_store(&disk, 1).unwrap();
        let mut header = Box::new(create_header(1));
        let (cell, value) = (header.name.id(), Value::default().encode());
        let replacement = LogRecord::Replace { header: header.clone(), value };
        store.append_record(&replacement);
        let update =
            RecordUpdate::Accept { ballot: None, version: 9, status: ValueStatus::Idle, delta };
        header.apply_update(&update);
        store.append_record(&LogRecord::Update { cell, update });
        assert_eq!(store.load_value(cell).unwrap(), None);
        assert_eq!(store.get_statistics().divergence_count, 1);

        let other_header = Box::new(create_header(0));
        let (other_cell, value) = (other_header.name.id(), diverged_value.encode());
        let other_record = LogRecord::Replace { header: other_header, value };
        let mut damaged_cells = Vec::new();
        while store.get_statistics().checkpoint_count == 0 {
            store.append_record(&other_record);
            store.sync_log().unwrap();
            damaged_cells.extend(list_damaged_cells(finish_maintenance(&mut store).unwrap()));
        }
        store.request_fold(cell);
        damaged_cells.extend(list_damaged_cells(finish_maintenance(&mut store).unwrap()));
        assert_eq!(damaged_cells, [cell]);

        drop(store);
        let (mut store, recovered) = open_store(&disk, 2).unwrap();
        assert_eq!(recovered.replica, original.replica);
        assert_eq!(recovered.cells.find_cell(cell), Some(StoredCell::Record(*header)));
        assert_eq!(store.load_value(cell).unwrap(), None);
        assert_eq!(store.get_statistics().divergence_count, 0, "the base records the damage");
        assert_eq!(store.load_value(other_cell).unwrap().as_ref(), Some(&diverged_value));
        store.append_record(&replacement);
        assert_eq!(store.load_value(cell).unwrap(), Some(Value::default()));
    }
}

#[test]
fn index_takes_at_most_35_bytes_for_each_deleted_cell() {
    const CELL_COUNT: u32 = 20_000;
    let measure_store = |cell_count| {
        let disk = Arc::new(MemoryFileSystem::default());
        let (mut store, _) = Store::open(disk.clone(), StoreOptions::new(1)).unwrap();
        for header in (1..=cell_count).map(create_header) {
            store.append_record(&LogRecord::Replace {
                header: header.into(),
                value: Value::default().encode(),
            });
        }
        // The large value fills the log, and so causes a checkpoint.
        write_value_and_deltas(&mut store, 8 << 20, 1);
        for (version, status) in [(1, ValueStatus::Deleted), (2, ValueStatus::Dormant)] {
            let update =
                RecordUpdate::Accept { ballot: None, version, status, delta: Default::default() };
            for cell in (1..=cell_count).map(|index| create_header(index).name.id()) {
                store.append_record(&LogRecord::Update { cell, update: update.clone() });
            }
        }
        write_value_and_deltas(&mut store, 8 << 20, 1);
        assert_eq!(store.get_statistics().checkpoint_count, 2);
        drop(store);
        let (store, _) = Store::open(disk.clone(), StoreOptions::new(2)).unwrap();
        -allocation_counter::measure(|| drop(store)).bytes_current
    };
    let cell_bytes = (measure_store(CELL_COUNT) - measure_store(0)) / i64::from(CELL_COUNT);
    println!("the index takes {cell_bytes} bytes for each cell");
    assert!((1..=35).contains(&cell_bytes));
}
