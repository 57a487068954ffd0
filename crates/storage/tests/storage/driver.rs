//! The threaded driver.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use cellswarm_storage::{
    Command, DiskFault, Driver, DriverOptions, FileSystem, MemoryFileSystem, OsFileSystem,
    StorageEvent, Store, StoreOptions, WearBudget,
};

use crate::model::{Model, create_header, create_populated_disk, lose_power, open_store};

const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the driver, and a function that waits for its next event.
fn start_driver(store: Store, options: DriverOptions) -> (Driver, impl Fn() -> StorageEvent) {
    let (sender, events) = mpsc::channel();
    let driver = Driver::start(store, options, move |event| drop(sender.send(event))).unwrap();
    (driver, move || events.recv_timeout(EVENT_TIMEOUT).unwrap())
}

#[test]
fn loads_see_exactly_the_earlier_appends_during_checkpoints_and_folds_on_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let (store, _) = Store::open(file_system.clone(), StoreOptions::new_small(1)).unwrap();
    let (driver, receive_event) = start_driver(store, DriverOptions::default());
    let (mut model, mut expected_values) = (Model::new(1), Vec::new());
    let (mut synced_position, mut loaded_count) = (0, 0);
    while driver.get_statistics().fold_count < 20 {
        for index in 0..20 {
            let (cell, load_id) = (create_header(index).name.id(), expected_values.len() as u64);
            let append = Command::Append(model.generate_record());
            expected_values.push(model.cells.get(&cell).and_then(|(_, value)| value.clone()));
            driver.submit_commands(&mut vec![append, Command::Load { cell, load_id }]).unwrap();
        }
        while loaded_count < expected_values.len() || synced_position < model.records.len() as u64 {
            match receive_event() {
                StorageEvent::Synced { position, .. } => synced_position = position,
                StorageEvent::Loaded { load_id, value, .. } => {
                    assert_eq!(value.ok(), expected_values[load_id as usize]);
                    loaded_count += 1;
                }
                StorageEvent::LoadProgressed => {}
                event => panic!("unexpected {event:?}"),
            }
        }
    }
    driver.submit_commands(&mut vec![Command::Append(model.generate_record())]).unwrap();
    drop(driver);
    model.synced_position = synced_position + 1;
    let (store, recovered) = Store::open(file_system, StoreOptions::new(2)).unwrap();
    model.verify_recovery(&store, &recovered);
}

#[test]
fn failed_disk_bounds_the_queue_and_resumes_by_itself() {
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(1));
    let wear_budget = WearBudget { burst_bytes: 0, ..WearBudget::default() };
    let options = DriverOptions { wear_budget, queue_bytes: 1 };
    let (driver, receive_event) = start_driver(open_store(&disk, 1).unwrap().0, options);
    let [mut first, mut second, mut third] =
        [(); 3].map(|()| vec![Command::Append(model.generate_record())]);
    disk.set_fault(Some(DiskFault::FailingSync));
    driver.submit_commands(&mut first).unwrap();
    assert!(matches!(receive_event(), StorageEvent::Failed(error) if !error.is_corruption()));
    driver.submit_commands(&mut second).unwrap();
    assert!(driver.submit_commands(&mut third).is_err() && third.len() == 1);
    disk.set_fault(None);
    assert!(matches!(receive_event(), StorageEvent::Resumed));
    assert!(matches!(receive_event(), StorageEvent::Synced { position: 1, .. }));
    assert!(matches!(receive_event(), StorageEvent::Synced { position: 2, .. }));
    drop(driver);
    lose_power(&disk, 1);
    model.synced_position = 2;
    let (store, recovered) = open_store(&disk, 2).unwrap();
    model.verify_recovery(&store, &recovered);
}

#[test]
fn load_from_a_truncated_file_reports_corruption() {
    let (disk, model, _) = create_populated_disk(1);
    let (store, _) = open_store(&disk, 2).unwrap();
    for name in disk.list_files().unwrap() {
        disk.corrupt_file(&name, Vec::clear).unwrap();
    }
    let (driver, receive_event) = start_driver(store, DriverOptions::default());
    let loads = model.cells.keys().map(|&cell| Command::Load { cell, load_id: 0 });
    driver.submit_commands(&mut loads.collect()).unwrap();
    let event = std::iter::repeat_with(receive_event)
        .find(|event| !matches!(event, StorageEvent::Loaded { .. }));
    assert!(matches!(event, Some(StorageEvent::Failed(error)) if error.is_corruption()));
}
