//! The conversion of a directory of format version 5.
//!
//! `fixtures/format-5.bin` holds the files that release 0.5.0's store wrote with the sizes of
//! `StoreOptions::new_small`, and the records that it was given. They fill three snapshots and both
//! log files, and include tombstones, seals and one malformed delta. Never regenerate it.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_storage::{
    DiskFault, FileSystem, MemoryFileSystem, OpenMode, Origin, Recovered, StorageError,
    StorageResult, Store, StoreOptions, UnconvertedDirectory,
};
use cellswarm_types::codec::decode;
use cellswarm_types::{LogRecord, ReplicaId, Section, StoredCell, ValueId};

use crate::corruption::{damage_file, verify_retired_records};
use crate::model::{Model, apply_record, create_header, lose_power, read_files};

const FIXTURE: &[u8] = include_bytes!("fixtures/format-5.bin");
const REPLICA: ReplicaId = ReplicaId(0x1c81_9628_bff0_abf2);
/// The cell whose delta at version 9 is malformed.
const DAMAGED_CELL_INDEX: u32 = 100;

fn load_fixture() -> (MemoryFileSystem, Model) {
    let (files, records): (Vec<(String, Vec<u8>)>, Vec<LogRecord>) = decode(FIXTURE).unwrap();
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(1));
    for (name, content) in files {
        let file = disk.create_file(&name).unwrap();
        file.write_all_at(&content, 0).and_then(|()| file.sync_data()).unwrap();
    }
    disk.sync_directory().unwrap();
    records.iter().for_each(|record| apply_record(&mut model.cells, record));
    (model.synced_position, model.records) = (records.len() as u64, records);
    (disk, model)
}

fn open_store(
    disk: &MemoryFileSystem,
    permits_conversion: bool,
) -> StorageResult<(Store, Recovered)> {
    let mode = OpenMode::DeclareCopyCurrent;
    let options = StoreOptions { mode, permits_conversion, ..StoreOptions::new_small(1) };
    Store::open(Arc::new(disk.clone()), options)
}

fn read_legacy_files(disk: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let mut files = read_files(disk);
    files.retain(|name, _| !name.contains(".v6.") && !name.contains("tmp"));
    files
}

#[test]
fn converts_every_record_and_keeps_the_replica_id_and_its_history() {
    let (disk, mut model) = load_fixture();
    for (permits_conversion, expected_boot_count) in [(true, 5), (false, 6)] {
        let (store, recovered) = open_store(&disk, permits_conversion).unwrap();
        assert_eq!((recovered.replica, &recovered.origin), (REPLICA, &Origin::Existing));
        assert_eq!(recovered.boots.get_boot_count(), expected_boot_count);
        model.verify_recovery(&store, &recovered);
        assert_eq!(Vec::from_iter(read_legacy_files(&disk).into_keys()), ["identity"]);

        let cell = create_header(DAMAGED_CELL_INDEX).name.id();
        let Some(StoredCell::Record(header)) = recovered.cells.find_cell(cell) else { panic!() };
        assert_eq!(header.accepted.version, 9);
        let last_valid = store.load_last_valid_value(cell).unwrap().unwrap_err();
        assert_eq!(last_valid.id, ValueId::default());
        assert_eq!(last_valid.value[Section::State].get(b"valid"), Some(&b"1"[..]));
    }
}

#[test]
fn refuses_without_permission_or_space_and_changes_nothing() {
    let (disk, _) = load_fixture();
    let (expected, used_bytes) = (read_files(&disk), disk.get_used_bytes());
    let error = open_store(&disk, false).err().unwrap();
    assert!(matches!(error, StorageError::ConversionNotPermitted { found: 5, .. }), "{error}");
    disk.set_capacity(used_bytes + 1000);
    let error = open_store(&disk, true).err().unwrap();
    let StorageError::NoSpaceForConversion { required_bytes, available_bytes: 1000, .. } = error
    else {
        panic!("unexpected {error}")
    };
    assert!(read_files(&disk) == expected, "a refused conversion changed the directory");

    // The old files are still present at the last step before the identity file changes.
    let peak_bytes = (0..)
        .map_while(|operation_count| {
            let (disk, _) = load_fixture();
            disk.schedule_fault(Some(DiskFault::ReadOnly), operation_count);
            open_store(&disk, true).is_err().then(|| disk.get_used_bytes())
        })
        .max();
    assert!(peak_bytes.unwrap() <= used_bytes + required_bytes);
    disk.set_capacity(used_bytes + required_bytes);
    assert_eq!(open_store(&disk, true).unwrap().1.origin, Origin::Existing);
}

pub fn run_interrupted_conversions(seed: u64) {
    let fault = [DiskFault::ReadOnly, DiskFault::Full, DiskFault::FailingSync][seed as usize % 3];
    for operation_count in 0.. {
        println!("seed {seed}, {fault:?} at operation {operation_count}");
        let (disk, mut model) = load_fixture();
        let expected = read_legacy_files(&disk);
        disk.schedule_fault(Some(fault), operation_count);
        let is_converted = open_store(&disk, true).is_ok();
        disk.set_fault(None);
        lose_power(&disk, seed << 32 | operation_count);
        if let Err(StorageError::ConversionNotPermitted { .. }) =
            open_store(&disk.clone_disk(), false)
        {
            assert!(!is_converted, "a power loss undid the conversion");
            assert!(read_legacy_files(&disk) == expected, "the previous release lost a file");
        }
        let (store, recovered) = open_store(&disk, true).unwrap();
        assert_eq!(recovered.replica, REPLICA, "a crash caused {:?}", recovered.origin);
        model.verify_recovery(&store, &recovered);
        if is_converted {
            assert!(operation_count > 40, "the conversion took {operation_count} operations");
            return;
        }
    }
}

#[test]
fn survives_each_fault_and_a_power_loss_at_every_step() {
    crate::model::list_seeds(9).for_each(run_interrupted_conversions);
}

fn inspect_directory(disk: &MemoryFileSystem) -> Option<UnconvertedDirectory> {
    UnconvertedDirectory::inspect(Arc::new(disk.clone())).unwrap()
}

#[test]
fn permit_and_free_space_last_through_a_power_loss_at_every_step() {
    let options = StoreOptions::new_small(1);
    let (disk, _) = load_fixture();
    inspect_directory(&disk).unwrap().write_permit().unwrap();
    let (expected, used_bytes) = (read_files(&disk), disk.get_used_bytes());
    disk.set_capacity(used_bytes);
    let error = inspect_directory(&disk).unwrap().check_free_space(&options).unwrap_err();
    let StorageError::NoSpaceForConversion { required_bytes, .. } = error else {
        panic!("unexpected {error}")
    };
    assert!(read_files(&disk) == expected, "the check changed the directory");
    for operation_count in 0.. {
        let disk = disk.clone_disk();
        disk.set_capacity(used_bytes + required_bytes);
        disk.schedule_fault(Some(DiskFault::ReadOnly), operation_count);
        if open_store(&disk, true).is_ok() {
            return assert!(operation_count > 40);
        }
        disk.set_fault(None);
        lose_power(&disk, operation_count);
        if let Some(directory) = inspect_directory(&disk) {
            assert!(
                directory.has_permit().unwrap(),
                "no permit after {operation_count} operations"
            );
            // The temporary identity file is the only other remainder.
            disk.set_capacity(used_bytes + required_bytes + options.page_bytes);
            directory.check_free_space(&options).unwrap();
        }
    }
}

#[test]
fn damage_to_an_old_directory_changes_nothing_or_retires_it_readably() {
    let (original, mut model) = load_fixture();
    assert!(verify_retired_records(&original, REPLICA, &model) >= 20);
    let (mut retirement_count, mut readable_count) = (0, 0);
    for name in original.list_files().unwrap() {
        for attempt in 0..40 {
            println!("file {name}, attempt {attempt}");
            let disk = original.clone_disk();
            damage_file(&disk, &name, &mut model.random);
            let (store, recovered) = open_store(&disk, true).unwrap();
            if recovered.replica == REPLICA {
                model.verify_recovery(&store, &recovered);
            } else {
                assert_eq!(recovered.retired_replicas, [REPLICA]);
                readable_count += verify_retired_records(&disk, REPLICA, &model);
                retirement_count += 1;
            }
        }
    }
    assert!(retirement_count >= 100 && readable_count >= 15 * retirement_count);
}

#[test]
fn repairs_one_damaged_log_page_before_the_conversion() {
    let (disk, mut model) = load_fixture();
    disk.corrupt_file(&format!("{REPLICA}.log-0"), |content| content[10] ^= 1).unwrap();
    let (store, recovered) = open_store(&disk, true).unwrap();
    assert_eq!(recovered.origin, Origin::Existing);
    model.verify_recovery(&store, &recovered);
}
