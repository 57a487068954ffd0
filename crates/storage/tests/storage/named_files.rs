//! Small named files: atomic replacement, damage and name validation.

use cellswarm_storage::{DiskFault, MemoryFileSystem, NamedFiles, StorageError};

use crate::model::{lose_power, open_store};

fn open_files(disk: &MemoryFileSystem) -> NamedFiles {
    open_store(disk, 1).unwrap().0.get_named_files()
}

#[test]
fn power_loss_leaves_the_old_or_the_new_content() {
    for seed in 0..200 {
        let disk = MemoryFileSystem::default();
        let files = open_files(&disk);
        files.write_file("genesis", &[1; 500]).unwrap();
        disk.schedule_fault(Some(DiskFault::ReadOnly), seed % 7);
        let is_written = files.write_file("genesis", &[2; 700]).is_ok();
        disk.set_fault(None);
        lose_power(&disk, seed);
        let content = open_files(&disk).read_file("genesis").unwrap().unwrap();
        assert!(content == [2; 700] || (!is_written && content == [1; 500]), "seed {seed}");
    }
}

#[test]
fn every_bit_flip_and_truncation_is_detected() {
    let disk = MemoryFileSystem::default();
    let files = open_files(&disk);
    for (offset, bit) in (0..15).flat_map(|offset| (0..=8).map(move |bit| (offset, bit))) {
        files.write_file("members", b"content").unwrap();
        let damage_content = |content: &mut Vec<u8>| match 1u8.checked_shl(bit) {
            Some(mask) => content[offset] ^= mask,
            None => content.truncate(offset),
        };
        disk.corrupt_file("members.dat", damage_content).unwrap();
        assert!(files.read_file("members").unwrap_err().is_corruption());
        assert_eq!(files.read_recomputable_file("members").unwrap(), None);
    }
}

#[test]
fn lists_removes_and_validates_names() {
    let disk = MemoryFileSystem::default();
    for name in ["identity", "0123456789abcdef", "catalog"] {
        open_files(&disk).write_file(name, b"").unwrap();
    }
    let files = open_files(&disk);
    files.remove_file("catalog").unwrap();
    assert_eq!(files.list_files().unwrap(), ["0123456789abcdef", "identity"]);
    for name in ["", "nested/name", &"a".repeat(129)] {
        assert!(matches!(files.write_file(name, b""), Err(StorageError::InvalidName { .. })));
    }
}

#[test]
fn overwrite_needs_no_free_space_and_follows_the_content_length() {
    let disk = MemoryFileSystem::default();
    let files = open_files(&disk);
    for (length, fault) in [(5000, None), (10, None), (4000, Some(DiskFault::Full))] {
        disk.set_fault(fault);
        files.overwrite_file("evidence", &vec![7; length]).unwrap();
        let content = open_files(&disk.clone_disk()).read_file("evidence").unwrap().unwrap();
        assert_eq!(content.iter().position(|&byte| byte != 7), Some(length));
    }
}
