//! Damage to any file changes nothing, is reported for the values that it concerns, or retires the
//! replica ID. It never yields an older header or a wrong value.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellswarm_storage::{
    FileSystem, MemoryFileSystem, OpenMode, Origin, RetiredStore, StorageResult, Store,
    StoreOptions,
};
use cellswarm_types::{CellId, LogRecord, ReplicaId, StoredCell};
use rand::{Rng, RngExt};

use crate::model::{
    CellStates, Model, apply_record, create_populated_disk, finish_maintenance, list_damaged_cells,
    list_seeds, open_store, read_files,
};

pub fn damage_file(disk: &MemoryFileSystem, name: &str, random: &mut impl Rng) {
    let kind = random.random_range(0..10);
    if kind == 0 {
        return disk.delete_file(name);
    }
    let damage_content = |content: &mut Vec<u8>| {
        let start = random.random_range(0..content.len().max(1));
        let end = content.len().min(start + random.random_range(1..200));
        match kind {
            1 | 2 => content.truncate(start),
            3 => content[start..end].fill(0),
            4 => random.fill_bytes(&mut content[start..end]),
            5 => content.copy_within(..end - start, start),
            _ => content.iter_mut().skip(start).take(1).for_each(|byte| *byte ^= 1 << (end % 8)),
        }
    };
    disk.corrupt_file(name, damage_content).unwrap();
}

/// Asserts that each readable record of `replica` is a state that it held. Returns their count.
pub fn verify_retired_records(disk: &MemoryFileSystem, replica: ReplicaId, model: &Model) -> usize {
    let retired = RetiredStore::open(Arc::new(disk.clone()), replica).unwrap();
    let records = retired.list_cells().filter_map(|cell| retired.load_record(cell).unwrap());
    let mut unmatched: CellStates = records
        .map(|(header, value)| (header.name.id(), (StoredCell::Record(header), Some(value))))
        .collect();
    let record_count = unmatched.len();
    let mut cells = CellStates::new();
    for record in &model.records {
        apply_record(&mut cells, record);
        unmatched.retain(|cell, state| cells.get(cell) != Some(state));
    }
    assert!(unmatched.is_empty(), "the replica never held {unmatched:?}");
    record_count
}

pub fn run_random_damage(seed: u64) {
    let (original, mut model, replica) = create_populated_disk(seed);
    let mut retirement_count = 0;
    for name in original.clone_disk().list_files().unwrap() {
        for attempt in 0..40 {
            println!("seed {seed}, file {name}, attempt {attempt}");
            let disk = original.clone_disk();
            damage_file(&disk, &name, &mut model.random);
            let (mut store, recovered) = open_store(&disk, attempt).unwrap();
            if recovered.replica == replica {
                let damaged_cells = model.verify_damaged_recovery(&store, &recovered);
                assert!(damaged_cells.is_empty() || name.contains("data"), "values were lost");
                // A fold must not turn damage into a value either.
                model.cells.keys().for_each(|&cell| store.request_fold(cell));
                finish_maintenance(&mut store).unwrap();
                model.verify_values(&store).unwrap();
                continue;
            }
            assert!(matches!(recovered.origin, Origin::Retired { .. }));
            assert_eq!((recovered.cells.len(), recovered.retired_replicas), (0, vec![replica]));
            verify_retired_records(&disk, replica, &model);
            retirement_count += 1;
        }
    }
    assert!(retirement_count >= 40, "only {retirement_count} retirements");
}

#[test]
fn damage_never_yields_an_older_state() {
    list_seeds(8).for_each(run_random_damage);
}

/// Runs a few cycles of the scrub, and the folds that it causes. Returns the reported cells.
fn scrub_store(store: &mut Store) -> StorageResult<BTreeSet<CellId>> {
    let mut damaged_cells = BTreeSet::new();
    for _ in 0..200 {
        store.run_scrub_step()?;
        damaged_cells.extend(list_damaged_cells(finish_maintenance(store)?));
    }
    Ok(damaged_cells)
}

/// Returns a closed disk on which no maintenance is due, so that only damage causes a fold.
fn create_settled_disk(seed: u64) -> (MemoryFileSystem, Model, ReplicaId) {
    let (disk, model, replica) = create_populated_disk(seed);
    finish_maintenance(&mut open_store(&disk, seed).unwrap().0).unwrap();
    (disk, model, replica)
}

/// Returns the name of each data file with offsets that cover all its entries.
fn list_data_offsets(disk: &MemoryFileSystem) -> Vec<(String, usize)> {
    let files = read_files(disk).into_iter().filter(|(name, _)| name.contains("data"));
    files
        .flat_map(|(name, content)| {
            (0..content.len()).step_by(23).map(move |offset| (name.clone(), offset))
        })
        .collect()
}

/// Flips one bit below the page cache, at each of many offsets of the data files.
pub fn run_scrubs_of_damaged_data(seed: u64) {
    let (original, model, replica) = create_settled_disk(seed);
    let (mut repair_count, mut retirement_count) = (0, 0);
    for (name, offset) in list_data_offsets(&original) {
        println!("seed {seed}, file {name}, offset {offset}");
        let (disk, mut model) = (original.clone_disk(), model.clone());
        let (mut store, _) = open_store(&disk, 2).unwrap();
        disk.corrupt_below_cache(&name, |content| content[offset] ^= 1).unwrap();
        let (damaged_store, damaged) = open_store(&disk.clone_disk(), 3).unwrap();
        let result = scrub_store(&mut store);
        if damaged.replica != replica {
            assert!(result.is_err_and(|error| error.is_corruption()), "the scrub missed damage");
            assert!(store.resume().unwrap_err().is_corruption());
            // The second flip restores the byte, as an intermittent fault would.
            disk.corrupt_file(&name, |content| content[offset] ^= 1).unwrap();
            assert_eq!(open_store(&disk, 4).unwrap().1.retired_replicas, [replica]);
            let record_count = model.cells.values().filter(|(_, value)| value.is_some()).count();
            assert_eq!(verify_retired_records(&disk, replica, &model), record_count);
            retirement_count += 1;
            continue;
        }
        let expected = BTreeSet::from_iter(model.verify_damaged_recovery(&damaged_store, &damaged));
        let reported = result.unwrap();
        assert!(reported.is_superset(&expected), "the scrub missed damage");
        assert!(reported.len() < model.cells.len() / 2, "{} values are damaged", reported.len());

        // The damage is reported again after a restart, and a copy of the value ends it.
        drop(store);
        let (mut store, recovered) = open_store(&disk, 5).unwrap();
        assert!(BTreeSet::from_iter(model.verify_damaged_recovery(&store, &recovered)) == expected);
        let is_remembered = expected.iter().all(|cell| recovered.damaged_cells.contains(cell));
        assert!(is_remembered, "the start forgot a damaged value");
        for cell in &expected {
            let (StoredCell::Record(header), Some(value)) = model.cells[cell].clone() else {
                panic!()
            };
            store.append_record(&LogRecord::Replace {
                header: header.into(),
                value: value.encode(),
            });
        }
        assert_eq!(model.verify_values(&store).unwrap(), []);
        repair_count += usize::from(!expected.is_empty());
    }
    assert!(repair_count > 50 && retirement_count > 10, "{repair_count}, {retirement_count}");
}

#[test]
fn scrub_reads_the_device_and_only_damage_to_a_header_retires_the_replica_id() {
    list_seeds(2).for_each(run_scrubs_of_damaged_data);
}

#[test]
fn retired_store_keeps_the_undamaged_cells() {
    let (original, model, replica) = create_populated_disk(1);
    let record_count = model.cells.values().filter(|(_, value)| value.is_some()).count();
    assert_eq!(verify_retired_records(&original, replica, &model), record_count);
    for (name, offset) in list_data_offsets(&original) {
        let disk = original.clone_disk();
        disk.corrupt_file(&name, |content| content[offset] ^= 1).unwrap();
        assert!(verify_retired_records(&disk, replica, &model) >= record_count - 1);
    }
}

/// Returns an open store whose log has 50 pages, with one commit in each.
fn create_store_with_log(disk: &MemoryFileSystem) -> (Store, Model) {
    let mut model = Model::new(1);
    let (mut store, _) = Store::open(Arc::new(disk.clone()), StoreOptions::new(1)).unwrap();
    for _ in 0..50 {
        store.append_record(&model.generate_record());
        model.synced_position = store.sync_log().unwrap();
    }
    store.record_synced_position().unwrap();
    (store, model)
}

#[test]
fn one_damaged_page_anywhere_in_a_log_file_is_repaired() {
    let page_bytes = StoreOptions::new_small(0).page_bytes as usize;
    for seed in list_seeds(10) {
        let (original, model, _) = create_populated_disk(seed);
        for name in [find_file(&original, "log-0"), find_file(&original, "log-1")] {
            let length = original.open_file(&name).unwrap().get_length().unwrap() as usize;
            for offset in (0..length).step_by(page_bytes) {
                let (disk, mut model) = (original.clone_disk(), model.clone());
                // The second round needs the parity that the repaired boot has written.
                for _ in 0..2 {
                    let overwrite_page = |content: &mut Vec<u8>| {
                        model.random.fill_bytes(&mut content[offset..][..page_bytes])
                    };
                    disk.corrupt_file(&name, overwrite_page).unwrap();
                    let (mut store, recovered) = open_store(&disk, seed).unwrap();
                    assert_eq!(recovered.origin, Origin::Existing, "{name}, offset {offset}");
                    model.verify_recovery(&store, &recovered);
                    model.run_operations(&mut store, 30).unwrap();
                }
            }
        }
    }
}

#[test]
fn damage_that_the_scrub_finds_retires_the_replica_id_unless_it_is_in_one_log_page() {
    for mode in [OpenMode::Normal, OpenMode::RepairOrRetire] {
        // Equal damage in three pages has the parity of damage in one.
        for page_count in 1..=3 {
            let disk = MemoryFileSystem::default();
            let (mut store, mut model) = create_store_with_log(&disk);
            let flip_bits = |content: &mut Vec<u8>| {
                (0..page_count).for_each(|index| content[4096 * index + 10] ^= 1)
            };
            disk.corrupt_file(&find_file(&disk, "log-0"), flip_bits).unwrap();
            assert!(store.run_scrub_step().unwrap_err().is_corruption());
            drop(store);
            let options = StoreOptions { mode, ..StoreOptions::new(2) };
            let origin = Store::open(Arc::new(disk.clone()), options).unwrap().1.origin;
            assert_eq!(origin == Origin::Existing, page_count == 1, "{mode:?}, {origin:?}");
            if page_count == 1 {
                disk.lose_power(1, 4096);
                let (store, recovered) = open_store(&disk, 3).unwrap();
                model.verify_recovery(&store, &recovered);
            }
        }
    }
}

#[test]
#[should_panic(expected = "known issue: one damaged header block retired every replica")]
fn known_issue_one_damaged_header_block_retires_every_replica() {
    let (original, _, expected) = create_populated_disk(1);
    for (name, offset) in list_data_offsets(&original) {
        let disk = original.clone_disk();
        disk.corrupt_file(&name, |content| content[offset] ^= 1).unwrap();
        let replica = open_store(&disk, 2).unwrap().1.replica;
        assert_eq!(
            replica, expected,
            "known issue: one damaged header block retired every replica"
        );
    }
}

fn find_file(disk: &MemoryFileSystem, pattern: &str) -> String {
    disk.list_files().unwrap().into_iter().find(|name| name.contains(pattern)).unwrap()
}

#[test]
fn unreadable_bytes_in_any_file_change_nothing_or_retire_the_replica_id() {
    let (original, model, replica) = create_populated_disk(1);
    for name in original.clone_disk().list_files().unwrap() {
        let (disk, mut model) = (original.clone_disk(), model.clone());
        disk.set_unreadable_range(&name, 0..1).unwrap();
        let first_result = open_store(&disk, 2).map(|(_, recovered)| recovered.replica);
        assert!(first_result.map_or_else(|error| error.is_unreadable(), |id| id == replica));

        let options =
            StoreOptions { treats_unreadable_as_corrupt: true, ..StoreOptions::new_small(3) };
        let (store, recovered) = Store::open(Arc::new(disk.clone()), options).unwrap();
        if recovered.replica == replica && name.contains("data") {
            // A start reads no value, so the first load finds the failure.
            assert!(
                model
                    .verify_values(&store)
                    .map_or_else(|error| error.is_unreadable(), |cells| cells.is_empty())
            );
        } else if recovered.replica == replica {
            model.verify_recovery(&store, &recovered);
        } else {
            assert!(!name.contains("manifest"), "one manifest copy retired the replica ID");
            verify_retired_records(&disk, replica, &model);
        }
    }
}

#[test]
fn bytes_that_stay_unreadable_become_corruption() {
    let (disk, _, replica) = create_populated_disk(1);
    let (mut store, _) = open_store(&disk, 2).unwrap();
    let name = find_file(&disk, "data");
    for is_permanent in [false, false, true] {
        disk.set_unreadable_range(&name, 0..1).unwrap();
        assert!((0..200).try_for_each(|_| store.run_scrub_step()).unwrap_err().is_unreadable());
        (0..59).for_each(|_| assert!(store.resume().unwrap_err().is_unreadable()));
        if !is_permanent {
            disk.set_unreadable_range(&name, 0..0).unwrap();
            store.resume().unwrap();
        }
    }
    assert!(store.resume().unwrap_err().is_corruption());
    drop(store);
    assert_eq!(open_store(&disk, 3).unwrap().1.retired_replicas, [replica]);
}

#[test]
fn unreadable_bytes_in_the_read_ahead_change_nothing() {
    let (disk, mut model, _) = create_populated_disk(1);
    for name in [find_file(&disk, "log-0"), find_file(&disk, "log-1")] {
        let disk = disk.clone_disk();
        disk.corrupt_file(&name, |content| content.resize(32 << 10, 0)).unwrap();
        disk.set_unreadable_range(&name, 16 << 10..20 << 10).unwrap();
        let (mut store, recovered) = open_store(&disk, 2).unwrap();
        model.verify_recovery(&store, &recovered);
        (0..200).try_for_each(|_| store.run_scrub_step()).unwrap();
    }
}

fn read_logs(disk: &MemoryFileSystem) -> Vec<Vec<u8>> {
    let files = read_files(disk).into_iter();
    files.filter(|(name, _)| name.contains("log")).map(|(_, content)| content).collect()
}

#[test]
fn scrub_detects_all_damage_that_recovery_would() {
    for seed in list_seeds(30) {
        let (original, model, _) = create_populated_disk(seed);
        for file_index in 0..16 {
            let (disk, mut model) = (original.clone_disk(), model.clone());
            let (mut store, _) = open_store(&disk, seed).unwrap();
            model.run_operations(&mut store, 60).unwrap();
            let names = disk.list_files().unwrap();
            let name = &names[names.len() - 1 - file_index % names.len()];
            damage_file(&disk, name, &mut model.random);
            let copy = disk.clone_disk();
            let damaged_logs = read_logs(&copy);
            let origin = open_store(&copy, seed).unwrap().1.origin;
            let is_intact = origin == Origin::Existing && read_logs(&copy) == damaged_logs;
            let result = (0..200).try_for_each(|_| store.run_scrub_step());
            assert_eq!(result.is_ok(), is_intact, "seed {seed}, file {name}");
        }
    }
}

#[test]
fn load_returns_the_right_value_or_reports_damage() {
    let (mut error_count, mut damaged_count) = (0, 0);
    for seed in list_seeds(40) {
        let (disk, mut model, _) = create_populated_disk(seed);
        let (store, _) = open_store(&disk, seed).unwrap();
        for name in disk.list_files().unwrap() {
            damage_file(&disk, &name, &mut model.random);
        }
        for (&cell, (_, expected)) in &model.cells {
            match store.load_last_valid_value(cell) {
                Err(error) if error.is_corruption() => error_count += 1,
                Ok(Err(_)) => damaged_count += usize::from(expected.is_some()),
                result => assert_eq!(&result.unwrap().ok(), expected, "seed {seed}"),
            }
        }
    }
    assert!(error_count > 0 && damaged_count > 0);
}
