//! Process crashes, power losses and disk faults at every step of seeded workloads.

use std::sync::Arc;

use cellswarm_storage::{DiskFault, MemoryFileSystem, StorageResult, Store, StoreOptions};
use cellswarm_types::ReplicaId;
use rand::RngExt;

use crate::model::{Model, list_seeds, lose_power, open_store};

const FAULTS: [DiskFault; 3] = [DiskFault::ReadOnly, DiskFault::Full, DiskFault::FailingSync];

struct CrashTest {
    disk: MemoryFileSystem,
    model: Model,
    replica: Option<ReplicaId>,
    boot_count: u64,
    checkpoint_count: u64,
    fold_count: u64,
}

impl CrashTest {
    fn new(seed: u64) -> Self {
        let (disk, model) = (MemoryFileSystem::default(), Model::new(seed));
        Self { disk, model, replica: None, boot_count: 0, checkpoint_count: 0, fold_count: 0 }
    }

    /// Opens and verifies the store, and runs operations until the first error.
    fn run_boot(&mut self, operation_count: usize) -> StorageResult<()> {
        let (mut store, recovered) = open_store(&self.disk, self.model.random.random())?;
        let expected_replica = *self.replica.get_or_insert(recovered.replica);
        assert_eq!(recovered.replica, expected_replica, "a crash caused {:?}", recovered.origin);
        assert!(recovered.boots.get_boot_count() > self.boot_count, "the boot count repeated");
        self.boot_count = recovered.boots.get_boot_count();
        self.model.verify_recovery(&store, &recovered);
        (0..operation_count).try_for_each(|_| self.model.run_operation(&mut store))?;
        self.fold_count += store.get_statistics().fold_count;
        self.checkpoint_count += store.get_statistics().checkpoint_count;
        Ok(())
    }
}

pub fn run_power_losses(seed: u64) {
    for step_count in 0.. {
        println!("seed {seed}, step {step_count}");
        let mut test = CrashTest::new(seed);
        test.disk.schedule_fault(Some(DiskFault::ReadOnly), step_count);
        if test.run_boot(700).and_then(|()| test.run_boot(200)).is_ok() {
            assert!(test.checkpoint_count >= 4, "only {} checkpoints", test.checkpoint_count);
            assert!(test.fold_count >= 2, "only {} folds", test.fold_count);
            break;
        }
        test.disk.set_fault(None);
        for operation_count in [100, 0] {
            lose_power(&test.disk, test.model.random.random::<u64>() ^ step_count);
            test.run_boot(operation_count).unwrap();
        }
    }
}

#[test]
fn recovers_from_power_loss_at_every_step() {
    list_seeds(6).for_each(run_power_losses);
}

/// Varies the sizes, so that partitions stay open for long, split, and need several passes of a fold.
pub fn run_random_sizes(seed: u64) {
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(seed));
    for boot_count in 0..6 {
        let random = &mut model.random;
        let options = StoreOptions {
            log_bytes: 512 << random.random_range(0..4),
            partition_bytes: 256 << random.random_range(0..9),
            max_checkpoint_count: 2 << random.random_range(0..7),
            max_header_file_count: random.random_range(1..10),
            ..StoreOptions::new_small(boot_count)
        };
        println!("seed {seed}, {options:?}");
        let (mut store, recovered) = Store::open(Arc::new(disk.clone()), options).unwrap();
        model.verify_recovery(&store, &recovered);
        (0..2000).for_each(|_| model.run_operation(&mut store).unwrap());
        drop(store);
        lose_power(&disk, seed + boot_count);
    }
}

#[test]
fn keeps_every_record_with_any_sizes() {
    list_seeds(40).for_each(run_random_sizes);
}

/// A start finds an obsolete base of a cell whose tombstone is in a data file, and whose new value is
/// in the log. A fold must not take that base for a damaged value.
#[test]
fn start_discards_the_base_before_a_tombstone() {
    run_random_sizes(203);
}

#[test]
fn survives_each_fault_at_every_step_of_checkpoints_folds_and_header_merges() {
    let options = StoreOptions {
        log_bytes: 768,
        step_bytes: 256,
        max_checkpoint_count: 4,
        ..StoreOptions::new_small(1)
    };
    for (seed, fault) in (0..).zip(FAULTS) {
        for step_count in 0.. {
            println!("{fault:?} at step {step_count}");
            let (disk, mut model) = (MemoryFileSystem::default(), Model::new(seed));
            let open_store = || Store::open(Arc::new(disk.clone()), options.clone()).unwrap();
            let (mut store, _) = open_store();
            disk.schedule_fault(Some(fault), step_count);
            if (0..1200).try_for_each(|_| model.run_operation(&mut store)).is_ok() {
                let statistics = store.get_statistics();
                assert!(
                    statistics.checkpoint_count >= 6 && statistics.fold_count >= 6,
                    "{statistics:?}"
                );
                break;
            }
            disk.set_fault(None);
            if fault != DiskFault::ReadOnly {
                model.synced_position = store.resume().unwrap();
                (0..200).for_each(|_| model.run_operation(&mut store).unwrap());
            }
            drop(store);
            lose_power(&disk, step_count);
            let (store, recovered) = open_store();
            assert_eq!(recovered.retired_replicas, [], "a crash caused {:?}", recovered.origin);
            model.verify_recovery(&store, &recovered);
        }
    }
}

/// After each step, either manifest copy alone must lead to every synced record.
pub fn run_manifest_losses(seed: u64) {
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(seed));
    let (mut store, original) = open_store(&disk, seed).unwrap();
    for step_count in 0..1000 {
        model.run_operation(&mut store).unwrap();
        let image = disk.clone_disk();
        image.delete_file(&format!("{}.v6.manifest-{}", original.replica, step_count % 2));
        let (store, recovered) = open_store(&image, seed).unwrap();
        assert_eq!(
            recovered.replica, original.replica,
            "one lost copy caused {:?}",
            recovered.origin
        );
        model.clone().verify_recovery(&store, &recovered);
    }
}

#[test]
fn needs_only_one_manifest_copy_at_every_step() {
    list_seeds(2).for_each(run_manifest_losses);
}

/// Ends each boot with a disk fault, often during recovery, and half of them with a power loss.
pub fn run_repeated_crashes(seed: u64) {
    println!("seed {seed}");
    let mut test = CrashTest::new(seed);
    for _ in 0..60 {
        let random = &mut test.model.random;
        let fault = FAULTS[random.random_range(0..FAULTS.len())];
        test.disk.schedule_fault(Some(fault), random.random_range(0..50));
        let operation_count = [0, 10, 200][random.random_range(0..3)];
        if let Err(error) = test.run_boot(operation_count) {
            assert!(!error.is_corruption(), "a crash caused {error}");
        }
        if test.model.random.random() {
            lose_power(&test.disk, test.model.random.random());
        }
    }
    test.disk.set_fault(None);
    test.run_boot(0).unwrap();
}

#[test]
fn recovers_from_repeated_crashes_and_disk_faults() {
    list_seeds(150).for_each(run_repeated_crashes);
}

#[test]
fn resumes_after_disk_faults_without_losing_records() {
    for seed in list_seeds(150) {
        println!("seed {seed}");
        let (disk, mut model) = (MemoryFileSystem::default(), Model::new(seed));
        let (mut store, _) = open_store(&disk, seed).unwrap();
        for fault in FAULTS.iter().cycle().take(6 + seed as usize % 3) {
            disk.schedule_fault(Some(*fault), model.random.random_range(0..60));
            while model.run_operation(&mut store).is_ok() {}
            assert!(store.resume().is_err(), "the store resumed during {fault:?}");
            disk.set_fault(None);
            store.append_record(&model.generate_record());
            assert!(store.sync_log().is_err(), "a sync succeeded without resume");
            model.synced_position = store.resume().unwrap();
            assert_eq!(model.synced_position, model.records.len() as u64);
        }
        (0..seed % 20).for_each(|_| model.run_operation(&mut store).unwrap());
        drop(store);
        lose_power(&disk, seed);
        let (store, recovered) = open_store(&disk, seed + 1).unwrap();
        model.verify_recovery(&store, &recovered);
    }
}
