//! Replica IDs, boots, rollback, copies, the directory lock and the format version.

use std::sync::Arc;

use cellswarm_storage::{
    BootHistory, DiskFault, FileSystem, MemoryFileSystem, OpenMode, Origin, OsFileSystem,
    Recovered, StorageError, StorageResult, Store, StoreOptions,
};

use crate::model::{create_populated_disk, lose_power, open_store};

fn open_on_board(disk: &MemoryFileSystem, mode: OpenMode, board: &str) -> StorageResult<Recovered> {
    let options =
        StoreOptions { mode, hardware_id: Some(board.into()), ..StoreOptions::new_small(9) };
    Store::open(Arc::new(disk.clone()), options).map(|(_, recovered)| recovered)
}

#[test]
fn empty_directories_get_distinct_replica_ids() {
    let [first, second] = [1, 2].map(|seed| open_store(&Default::default(), seed).unwrap().1);
    assert_ne!(first.replica, second.replica);
    assert_eq!(
        (first.origin, first.position, first.boots.get_boot_count()),
        (Origin::Created, 0, 1)
    );
}

#[test]
fn witnessed_positions_reveal_a_rollback() {
    let (disk, mut model, _) = create_populated_disk(1);
    let image_before_boot = disk.clone_disk();
    let (mut store, witnessed) = open_store(&disk, 2).unwrap();
    let image_during_boot = disk.clone_disk();
    model.run_operations(&mut store, 20).unwrap();
    drop(store);
    let is_rolled_back = |disk, position| {
        let (_, recovered) = open_store(disk, 3).unwrap();
        recovered.boots.is_rolled_back(witnessed.boots.get_boot_id(), position, recovered.position)
    };
    assert!(!is_rolled_back(&disk, model.synced_position));
    assert!(is_rolled_back(&image_before_boot, witnessed.position));
    assert!(is_rolled_back(&image_during_boot, witnessed.position + 1));
    assert!(!is_rolled_back(&image_during_boot, witnessed.position));
}

#[test]
fn witness_older_than_the_boot_history_is_judged_by_its_position() {
    let mut boots = BootHistory::default();
    boots.start_boot(0, 7);
    let first_boot = boots.get_boot_id();
    assert!(!boots.is_rolled_back(first_boot, 50, 50) && boots.is_rolled_back(first_boot, 51, 50));
    (0..1000).for_each(|nonce| boots.start_boot(50, nonce));
    assert!(!boots.is_rolled_back(first_boot, 50, 90) && boots.is_rolled_back(first_boot, 51, 90));
}

#[test]
fn copied_directory_needs_a_decision() {
    let (original, model, replica) = create_populated_disk(1);
    open_on_board(&original, OpenMode::Normal, "first").unwrap();
    for (copy, board) in [(original.copy_files(), "first"), (original.clone_disk(), "second")] {
        let message = open_on_board(&copy, OpenMode::Normal, board).unwrap_err().to_string();
        assert!(
            message.contains("--copied-data current") && message.contains("--copied-data retire")
        );
        let retired = open_on_board(&copy.clone_disk(), OpenMode::RetireCopy, board).unwrap();
        assert_eq!(retired.retired_replicas, [replica]);
        for mode in [OpenMode::DeclareCopyCurrent, OpenMode::Normal, OpenMode::RetireCopy] {
            let current = open_on_board(&copy, mode, board).unwrap();
            assert_eq!((current.replica, current.position), (replica, model.synced_position));
        }
    }
}

#[test]
fn repeated_retirement_is_bounded_and_keeps_the_replica_with_data() {
    let (disk, _, replica) = create_populated_disk(1);
    let file_count = disk.list_files().unwrap().len();
    let mut replicas = vec![replica];
    for boot_count in 4..14 {
        let recovered = open_on_board(&disk, OpenMode::Retire, "first").unwrap();
        assert!(!replicas.contains(&recovered.replica));
        assert!(recovered.retired_replicas.contains(&replica));
        assert_eq!(recovered.boots.get_boot_count(), boot_count);
        assert!(disk.list_files().unwrap().len() <= file_count + 8);
        replicas.push(recovered.replica);
    }
}

#[test]
fn power_loss_during_retirement_leaves_the_old_or_the_new_replica() {
    let (original, mut model, replica) = create_populated_disk(1);
    for seed in 0..200 {
        let disk = original.clone_disk();
        disk.schedule_fault(Some(DiskFault::ReadOnly), seed % 25);
        let is_retired = open_on_board(&disk, OpenMode::Retire, "first").is_ok();
        disk.set_fault(None);
        lose_power(&disk, seed);
        let (store, recovered) = open_store(&disk, seed).unwrap();
        if recovered.replica == replica && !is_retired {
            model.verify_recovery(&store, &recovered);
        } else {
            assert_eq!((recovered.position, recovered.retired_replicas), (0, vec![replica]));
        }
    }
}

fn replace_format_version(disk: &MemoryFileSystem, version: u32) {
    let replace_trailer = |content: &mut Vec<u8>| {
        content.truncate(content.len() - 8);
        content.extend(version.to_le_bytes());
        content.extend(crc32fast::hash(content).to_le_bytes());
    };
    disk.corrupt_file("identity", replace_trailer).unwrap();
}

#[test]
fn another_format_version_is_refused_without_changes() {
    let (disk, ..) = create_populated_disk(1);
    replace_format_version(&disk, 99);
    disk.set_fault(Some(DiskFault::ReadOnly));
    assert!(matches!(open_store(&disk, 2), Err(StorageError::UnsupportedFormat { found: 99, .. })));
}

#[test]
fn directory_in_use_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nested/data");
    let first = OsFileSystem::open(&path).unwrap();
    assert!(matches!(OsFileSystem::open(&path), Err(StorageError::Locked { .. })));
    drop(first);
    OsFileSystem::open(&path).unwrap();
}

#[test]
fn open_waits_for_a_process_that_is_about_to_release_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let file = std::fs::File::open(directory.path()).unwrap();
    file.lock().unwrap();
    let mut child = std::process::Command::new("sleep").arg("0.1").stdin(file).spawn().unwrap();
    OsFileSystem::open(directory.path()).unwrap();
    child.wait().unwrap();
}
