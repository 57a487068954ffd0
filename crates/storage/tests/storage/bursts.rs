//! Skewed traffic must not make maintenance take its memory or its time all at once.

use std::sync::Arc;

use cellswarm_storage::{MemoryFileSystem, OsFileSystem, Store, StoreOptions};
use cellswarm_types::{
    CellId, DeltaBuilder, LogRecord, RecordUpdate, ReplicaId, Section, Value, ValueStatus,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::model::{create_header, finish_maintenance};

struct Cell {
    id: CellId,
    value: Value,
    version: u64,
}

impl Cell {
    fn create(store: &mut Store, index: u32, host: ReplicaId, value_bytes: usize) -> Self {
        let (mut header, mut value) = (Box::new(create_header(index)), Value::default());
        header.config.members = [host].into_iter().collect();
        value[Section::State].set(b"large", Some(vec![7; value_bytes].into()));
        let id = header.name.id();
        store.append_record(&LogRecord::Replace { header, value: value.encode() });
        Self { id, value, version: 0 }
    }

    /// Appends a delta of about 50 bytes.
    fn write_delta(&mut self, store: &mut Store) {
        self.version += 1;
        let (version, mut builder) = (self.version, DeltaBuilder::default());
        let entry = xxh3_64(&version.to_le_bytes()).to_le_bytes().repeat(4);
        builder.set(&mut self.value, Section::State, b"reading", Some(entry.into()));
        let delta = builder.take_delta(&self.value);
        let update =
            RecordUpdate::Accept { ballot: None, version, status: ValueStatus::Idle, delta };
        store.append_record(&LogRecord::Update { cell: self.id, update });
    }
}

/// The sizes are those of a node. The files are real, because the others would count as memory.
#[test]
fn deltas_of_a_hot_cell_are_not_collected_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let (mut store, _) = Store::open(file_system, StoreOptions::new(1)).unwrap();
    let create_cell = |index| Cell::create(&mut store, index, ReplicaId(1), 16 << 10);
    let mut cells = Vec::from_iter((0..200).map(create_cell));
    let (mut maintenance_bytes, mut load_bytes) = (0, 0);
    while store.get_statistics().fold_count < 3 {
        (0..10_000).for_each(|_| cells[0].write_delta(&mut store));
        store.sync_log().unwrap();
        let mut job_bytes = 0;
        while store.needs_maintenance() {
            let checkpoint_count = store.get_statistics().checkpoint_count;
            let usage = allocation_counter::measure(|| drop(store.run_maintenance_step().unwrap()));
            maintenance_bytes = maintenance_bytes.max(job_bytes + usage.bytes_max as i64);
            job_bytes += usage.bytes_current;
            if store.get_statistics().checkpoint_count > checkpoint_count {
                let usage = allocation_counter::measure(|| {
                    assert_eq!(store.load_value(cells[0].id).unwrap().unwrap(), cells[0].value);
                });
                // The cache of chunks has its own limit.
                load_bytes = load_bytes.max(usage.bytes_max as i64 - usage.bytes_current.max(0));
                job_bytes = 0;
            }
        }
    }
    println!("maintenance took {maintenance_bytes} bytes, and a load {load_bytes}");
    assert!(maintenance_bytes < 5 << 19 && load_bytes < 1 << 20);
}

/// As on a board that follows the cells of a few neighbors, and one system cell of each other board.
#[test]
fn small_partitions_are_not_folded_all_at_once() {
    const SMALL_PARTITION_COUNT: u32 = 40;
    let options = StoreOptions {
        page_bytes: 256,
        log_bytes: 256 << 10,
        step_bytes: 16 << 10,
        partition_bytes: 80 << 10,
        ..StoreOptions::new(1)
    };
    let (mut store, _) = Store::open(Arc::new(MemoryFileSystem::default()), options).unwrap();
    let mut cells = Vec::from_iter((0..SMALL_PARTITION_COUNT + 400).map(|index| {
        let host = ReplicaId(index.min(SMALL_PARTITION_COUNT).into());
        Cell::create(&mut store, index, host, if index < SMALL_PARTITION_COUNT { 9 } else { 2000 })
    }));
    let (small_cells, large_cells) = cells.split_at_mut(SMALL_PARTITION_COUNT as usize);
    let fold_counts = [(); 150].map(|()| {
        let initial = store.get_statistics();
        small_cells.iter_mut().for_each(|cell| cell.write_delta(&mut store));
        while store.get_statistics().checkpoint_count == initial.checkpoint_count {
            large_cells.iter_mut().for_each(|cell| cell.write_delta(&mut store));
            store.sync_log().unwrap();
            finish_maintenance(&mut store).unwrap();
        }
        store.get_statistics().fold_count - initial.fold_count
    });
    println!("folds after each checkpoint: {fold_counts:?}");
    assert!(fold_counts.iter().all(|&count| count <= u64::from(SMALL_PARTITION_COUNT) / 3));
}
