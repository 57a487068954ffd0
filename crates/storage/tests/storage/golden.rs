//! The bytes of every kind of file in a data directory.

use cellswarm_golden::GoldenFile;
use cellswarm_storage::MemoryFileSystem;

use crate::model::{Model, finish_maintenance, open_store, read_files};

#[test]
fn matches_the_golden_files() {
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(0));
    let (mut store, _) = open_store(&disk, 1).unwrap();
    for _ in 0..12 {
        store.append_record(&model.generate_record());
        store.sync_log().unwrap();
        finish_maintenance(&mut store).unwrap();
    }
    store.record_synced_position().unwrap();
    assert!(read_files(&disk).keys().any(|name| name.contains(".data-")));
    store.get_named_files().write_file("named", b"content").unwrap();
    let mut golden = GoldenFile::default();
    read_files(&disk).iter().for_each(|(name, content)| golden.add_bytes(name, content));
    golden.assert_unchanged("files");
}
