//! The order of runs while many cells are busy.

use std::time::Duration;

use cellswarm_engine::script::{clear_inherited_pin, release_expired_pin};
use cellswarm_engine::testing::EngineDriver;
use cellswarm_types::{Engine, Invocation, RunStatus};

use crate::create_driver;

const BUSY_CELL_COUNT: u64 = 200;

/// Starts a run for the cell `index`, with that number as its run ID.
fn start_run(driver: &mut EngineDriver, index: u64, is_committed_work: bool) {
    let cell = format!("test/{index}").parse().unwrap();
    let invocation = Invocation {
        run_id: index,
        cell,
        is_committed_work,
        ..driver.create_invocation("work", "")
    };
    assert!(matches!(driver.engine.run_handler(invocation), RunStatus::Deferred));
}

/// Returns the number of runs that finish before a run of the new cell `index`.
fn count_earlier_runs(driver: &mut EngineDriver, index: u64, is_committed_work: bool) -> usize {
    start_run(driver, index, is_committed_work);
    let restart_busy_cell = || {
        let run_id = driver.wait_for_outcome().0;
        (run_id != index).then(|| start_run(driver, run_id, false))
    };
    std::iter::from_fn(restart_busy_cell).count()
}

#[test]
fn timers_and_quiet_cells_precede_busy_cells() {
    let mut driver = create_driver("export default { work() { for (let i = 0; i < 6e5; i++); } };");
    (0..BUSY_CELL_COUNT).for_each(|index| start_run(&mut driver, index, false));
    let run_count = count_earlier_runs(&mut driver, 1000, true);
    assert!(run_count < 50, "{run_count} runs preceded the timer");

    // After this call, each busy cell has run once.
    count_earlier_runs(&mut driver, 1001, false);
    let run_count = count_earlier_runs(&mut driver, 1002, false);
    assert!(run_count < 50, "{run_count} runs preceded the call of a quiet cell");
}

#[test]
fn cpu_pin_of_an_event_loop_expires_and_is_not_inherited() {
    let get_cpus = || rustix::thread::sched_getaffinity(None).unwrap();
    let (mut driver, allowed_cpus) = (create_driver("export default { run() {} };"), get_cpus());
    let mut is_pinned_after_run =
        || driver.call_method("run", "").is_ok() && get_cpus() != allowed_cpus;
    assert!(!(0..10).any(|_| is_pinned_after_run()));

    release_expired_pin();
    assert!(allowed_cpus.count() == 1 || (0..10_000).any(|_| is_pinned_after_run()));
    let thread = std::thread::spawn(move || {
        clear_inherited_pin();
        get_cpus()
    });
    assert_eq!(thread.join().unwrap(), allowed_cpus);
    std::thread::sleep(Duration::from_millis(200));
    release_expired_pin();
    assert_eq!(get_cpus(), allowed_cpus);
}
