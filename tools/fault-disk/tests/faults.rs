//! Shows that each fault of the file system is really injected.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use cellswarm_fault_disk::{DiskFault, FaultDisk};

/// Runs `test` with an open file whose content `synced` and name are durable.
fn run_with_file<T>(seed: u64, test: impl FnOnce(&FaultDisk, File, PathBuf) -> T) -> T {
    let directory = tempfile::tempdir().unwrap();
    let disk = FaultDisk::mount(directory.path(), seed).unwrap();
    let path = disk.mount_point().join("log");
    let mut file = File::create(&path).unwrap();
    file.write_all(b"synced").unwrap();
    file.sync_data().unwrap();
    File::open(disk.mount_point()).unwrap().sync_all().unwrap();
    test(&disk, file, path)
}

fn read_after_power_loss(disk: &FaultDisk, path: PathBuf) -> String {
    disk.lose_power().unwrap();
    assert!(fs::read(&path).is_err());
    disk.set_fault(None);
    fs::read_to_string(path).unwrap()
}

#[test]
fn power_loss_discards_unsynced_writes_and_tears_the_last() {
    let results = (0..16).map(|seed| {
        run_with_file(seed, |disk, mut file, path| {
            file.write_all(b"a").unwrap();
            file.write_all(b"bcd").unwrap();
            drop(file);
            read_after_power_loss(disk, path)
        })
    });
    let expected = ["synced", "synced\0b", "synced\0bc"].map(String::from);
    assert_eq!(BTreeSet::from_iter(results), expected.into());
}

#[test]
fn power_loss_may_revert_unsynced_rename() {
    let results = (0..16).map(|seed| {
        run_with_file(seed, |disk, file, path| {
            drop(file);
            let temporary_path = path.with_extension("tmp");
            fs::write(&temporary_path, "replaced").unwrap();
            File::open(&temporary_path).unwrap().sync_all().unwrap();
            fs::rename(temporary_path, &path).unwrap();
            read_after_power_loss(disk, path)
        })
    });
    assert_eq!(BTreeSet::from_iter(results), ["replaced", "synced"].map(String::from).into());
}

#[test]
fn full_and_read_only_disks_reject_writes() {
    run_with_file(0, |disk, mut file, path| {
        for (fault, expected) in [
            (DiskFault::Full, ErrorKind::StorageFull),
            (DiskFault::ReadOnly, ErrorKind::ReadOnlyFilesystem),
        ] {
            disk.set_fault(Some(fault));
            assert_eq!(file.write_all(b"x").unwrap_err().kind(), expected);
            assert_eq!(fs::read(&path).unwrap(), b"synced");
        }
    });
}

#[test]
fn failed_sync_discards_writes() {
    run_with_file(0, |disk, mut file, path| {
        file.write_all(b"lost").unwrap();
        disk.set_fault(Some(DiskFault::FailingSync));
        assert!(file.sync_data().is_err());
        disk.set_fault(None);
        file.sync_data().unwrap();
        assert_eq!(fs::read(path).unwrap(), b"synced");
    });
}

#[test]
fn corrupting_faults_change_data() {
    run_with_file(0, |disk, mut file, path| {
        disk.set_fault(Some(DiskFault::CorruptingReads));
        assert_ne!(fs::read(&path).unwrap(), b"synced");
        disk.set_fault(Some(DiskFault::CorruptingWrites));
        file.write_all(&[0]).unwrap();
        assert_eq!(fs::read(&path).unwrap().last().unwrap().count_ones(), 1);
    });
}

#[test]
fn sync_waits_for_delay_and_for_end_of_stall() {
    const DELAY: Duration = Duration::from_millis(40);
    run_with_file(0, |disk, file, _| {
        disk.set_sync_delay(Box::new(|_| DELAY));
        let start_time = Instant::now();
        file.sync_data().unwrap();
        assert!(start_time.elapsed() >= DELAY);

        disk.set_fault(Some(DiskFault::Stalled));
        let sync_thread = std::thread::spawn(move || file.sync_data());
        std::thread::sleep(5 * DELAY);
        assert!(!sync_thread.is_finished());
        disk.set_fault(None);
        sync_thread.join().unwrap().unwrap();
    });
}
