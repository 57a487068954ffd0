//! Bounds on disk use and write amplification, large values, and deltas that cannot be folded.

use std::sync::Arc;

use cellswarm_storage::{FileSystem, MemoryFileSystem, OpenMode, Store, StoreOptions};
use cellswarm_types::{
    CellId, DeltaBuilder, LogRecord, RecordUpdate, Section, StoredCell, Value, ValueStatus,
};

use crate::model::{Model, create_header, open_store};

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

#[test]
fn checkpoints_continue_during_a_long_merge_and_the_file_count_stays_bounded() {
    let disk = Arc::new(MemoryFileSystem::default());
    let options = StoreOptions { max_snapshot_count: 16, ..StoreOptions::new_small(1) };
    let (mut store, _) = Store::open(disk.clone(), options.clone()).unwrap();
    let mut value = Value::default();
    value[Section::State].set(b"key", Some(vec![7; 100].into()));
    let mut max_file_count = 0;
    for index in 0..3000 {
        let header = Box::new(create_header(index));
        store.append_record(&LogRecord::Replace { header, value: value.encode() });
        store.sync_log().unwrap();
        (0..3).for_each(|_| drop(store.run_maintenance_step().unwrap()));
        let names = disk.list_files().unwrap();
        max_file_count =
            names.iter().filter(|name| name.contains("snapshot")).count().max(max_file_count);
    }
    // Without checkpoints beside it, a merge would have at most 17 inputs and its output.
    assert!((19..=28).contains(&max_file_count), "{max_file_count} snapshot files");
    drop(store);
    let (store, recovered) = Store::open(disk, options).unwrap();
    assert_eq!(recovered.cells.len(), 3000);
    assert!(
        recovered
            .cells
            .keys()
            .all(|&cell| store.load_value(cell).unwrap().as_ref() == Some(&value))
    );
}

#[test]
fn checkpoints_do_not_rewrite_a_large_value_for_small_deltas() {
    let (mut store, _) = open_store(&MemoryFileSystem::default(), 1).unwrap();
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
            assert!(disk.list_files().unwrap().len() <= 8);
        }
    }
}

/// Rewrites 400 values ten times under each of `replica_count` successive replica IDs. Returns the
/// peak disk use as a fraction of the documented reserve, in which 16 log files are 128 MiB.
fn measure_reserve_use(replica_count: u64, removes_retired_files: bool) -> f64 {
    const CELL_COUNT: u32 = 400;
    let (disk, mut value) = (Arc::new(MemoryFileSystem::default()), Value::default());
    value[Section::State].set(b"key", Some(vec![7; 500].into()));
    let options = StoreOptions {
        max_snapshot_count: 16,
        mode: OpenMode::Retire,
        ..StoreOptions::new_small(0)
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
            let header = Box::new(create_header(index % CELL_COUNT));
            store.append_record(&LogRecord::Replace { header, value: value.encode() });
            store.sync_log().unwrap();
            for _ in 0..100 {
                store.run_maintenance_step().unwrap();
                peak_bytes = disk.get_used_bytes().max(peak_bytes);
            }
        }
    }
    let value_bytes = u64::from(CELL_COUNT) * value.encode().len() as u64;
    peak_bytes as f64 / (5 * value_bytes + 16 * options.log_bytes) as f64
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

        let other_header = Box::new(create_header(0));
        let (other_cell, value) = (other_header.name.id(), diverged_value.encode());
        let other_record = LogRecord::Replace { header: other_header, value };
        let mut damaged_cells = Vec::new();
        while store.get_statistics().checkpoint_count == 0 {
            store.append_record(&other_record);
            store.sync_log().unwrap();
            damaged_cells.extend(store.run_maintenance_step().unwrap());
        }
        assert_eq!(damaged_cells, [cell]);

        drop(store);
        let (mut store, recovered) = open_store(&disk, 2).unwrap();
        assert_eq!(recovered.replica, original.replica);
        assert_eq!(recovered.cells[&cell], StoredCell::Record(*header));
        assert_eq!(store.load_value(cell).unwrap(), None);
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
