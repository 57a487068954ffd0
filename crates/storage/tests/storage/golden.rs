//! The bytes of every kind of file in a data directory. The records and options force each job, so
//! the files do not depend on the schedule of maintenance.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_golden::GoldenFile;
use cellswarm_storage::{MemoryFileSystem, Store, StoreOptions};
use cellswarm_types::{
    Ballot, CellId, Config, DeltaBuilder, LogRecord, RecordUpdate, ReplicaId, Section, Value,
    ValueStatus,
};

use crate::model::{create_header, finish_maintenance, read_files};

const LOG_BYTES: u64 = 1024;

fn create_accept(version: u64, entry: Vec<u8>, value: &mut Value) -> LogRecord {
    let mut builder = DeltaBuilder::default();
    builder.set(value, Section::State, &[version as u8], Some(entry.into()));
    let (status, delta) = (ValueStatus::PendingWork, builder.take_delta(value));
    let update = RecordUpdate::Accept { ballot: None, version, status, delta };
    LogRecord::Update { cell: create_header(0).name.id(), update }
}

/// Returns one record of each kind. The last writes `entry`.
fn list_records(version: u64, entry: Vec<u8>, value: &mut Value) -> [LogRecord; 4] {
    let (cell, ballot) = (create_header(0).name.id(), Ballot { round: 2, proposer: ReplicaId(3) });
    let config = Config { rule_revision: 300, ..Config::new(4, (5..7).map(ReplicaId).collect()) };
    [
        LogRecord::Tombstone { cell: CellId(1), config },
        LogRecord::Replace { header: create_header(0).into(), value: value.encode() },
        LogRecord::Update { cell, update: RecordUpdate::Promise(ballot) },
        create_accept(version, entry, value),
    ]
}

#[test]
fn matches_the_golden_files() {
    let options = StoreOptions {
        page_bytes: 128,
        log_bytes: LOG_BYTES,
        step_bytes: 512,
        partition_bytes: 1 << 20,
        max_checkpoint_count: 1000,
        max_header_file_count: 1,
        ..StoreOptions::new(1)
    };
    let (disk, mut value) = (MemoryFileSystem::default(), Value::default());
    let (mut store, _) = Store::open(Arc::new(disk.clone()), options).unwrap();
    // It has the last content of each file, also of those that a later job removes.
    let mut files = BTreeMap::new();
    let mut commit_records = |store: &mut Store, records: &[LogRecord]| {
        records.iter().for_each(|record| _ = store.append_record(record));
        store.sync_log().unwrap();
        while store.needs_maintenance() {
            store.run_maintenance_step().unwrap();
            files.extend(read_files(&disk));
        }
    };
    let long_entry = vec![0; LOG_BYTES as usize];
    commit_records(&mut store, &list_records(1, long_entry.clone(), &mut value));
    commit_records(&mut store, &[create_accept(2, long_entry, &mut value)]);
    store.request_fold(create_header(0).name.id());
    finish_maintenance(&mut store).unwrap();
    commit_records(&mut store, &list_records(3, b"entry".into(), &mut Value::default()));
    store.record_synced_position().unwrap();
    let statistics = store.get_statistics();
    assert_eq!((statistics.checkpoint_count, statistics.fold_count), (2, 1));
    store.get_named_files().write_file("named", b"content").unwrap();
    files.extend(read_files(&disk));
    let mut golden = GoldenFile::default();
    files.iter().for_each(|(name, content)| golden.add_bytes(name, content));
    golden.assert_unchanged("files");
}
