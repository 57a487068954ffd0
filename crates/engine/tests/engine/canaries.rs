//! The deployment that the engine chooses for a cell while its type has a canary.

use cellswarm_engine::Rollout;
use cellswarm_engine::testing::EngineDriver;
use cellswarm_types::{CanarySelector, Engine, Invocation, RunStatus};

use crate::load_example;

/// Returns an engine whose catalog has deployment 1, and canary 2 for `test/selected`.
fn create_driver(installed_numbers: &[u32]) -> EngineDriver {
    let driver = EngineDriver::new(load_example("kv"));
    let selector = CanarySelector { cells: vec!["*/selected".parse().unwrap()], percent: 0 };
    let rollout = Rollout { stable: 1, canary: Some((2, selector)), ..Rollout::default() };
    driver.registry.set_catalog(1, [("bed".to_owned(), rollout)].into_iter());
    for &number in installed_numbers {
        driver.registry.install("bed", number, load_example("kv").into());
    }
    driver
}

/// Returns `None` if the run must wait.
fn run_method(driver: &mut EngineDriver, name: &str, min_deployment: u32) -> Option<u32> {
    let cell = format!("bed/{name}").parse().unwrap();
    let invocation = Invocation { cell, min_deployment, ..driver.create_invocation("get", "") };
    match driver.engine.run_handler(invocation) {
        RunStatus::Finished(outcome) => Some(outcome.deployment),
        RunStatus::Deferred => Some(driver.wait_for_outcome().1.deployment),
        RunStatus::NotReady => None,
    }
}

#[test]
fn a_cell_waits_for_its_own_deployment_instead_of_running_the_other() {
    let list_results = |installed_numbers| {
        let mut driver = create_driver(installed_numbers);
        ["other", "selected"].map(|name| run_method(&mut driver, name, 0))
    };
    assert_eq!(list_results(&[1]), [Some(1), None]);
    assert_eq!(list_results(&[2]), [None, Some(2)]);
    assert_eq!(list_results(&[2, 1, 3]), [Some(1), Some(2)]);
}

#[test]
fn an_outdated_catalog_does_not_take_a_cell_back() {
    let mut driver = create_driver(&[1, 2]);
    // The cell has run the canary under a later selector, and then a rollback.
    assert_eq!(run_method(&mut driver, "other", 2), Some(2));
    assert_eq!(run_method(&mut driver, "other", 3), None);
    assert_eq!(run_method(&mut driver, "selected", 3), None);
}

#[test]
fn a_promotion_changes_the_revision_that_sends_require_and_drops_the_previous_code() {
    let mut driver = create_driver(&[1, 2]);
    let rollout = Rollout { stable: 2, ..Rollout::default() };
    driver.registry.set_catalog(5, [("bed".to_owned(), rollout)].into_iter());
    assert_eq!(driver.engine.get_catalog_revision(), 5);
    assert!(!driver.registry.is_installed("bed", 1));
    assert_eq!(run_method(&mut driver, "other", 1), Some(2));
}
