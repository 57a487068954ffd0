//! Bounds on disk use and write amplification, and large values.

use std::sync::Arc;

use cellswarm_storage::{FileSystem, MemoryFileSystem, Store, StoreOptions};
use cellswarm_types::{CellId, DeltaBuilder, LogRecord, RecordUpdate, Section, Value, ValueStatus};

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
