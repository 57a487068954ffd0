//! Each deliberate fault in the store fails the check that exists for it.

use cellswarm_types::mutation::set_active_mutation;

use crate::corruption::run_random_damage;
use crate::crash::run_repeated_crashes;

fn assert_mutation_is_caught(name: &'static str, run_check: fn(u64), expected_message: &str) {
    set_active_mutation(Some(name));
    let is_caught = (0..20).any(|seed| {
        std::panic::catch_unwind(|| run_check(seed)).is_err_and(|panic| {
            let formatted = panic.downcast_ref::<String>().map(String::as_str);
            let message = formatted.or(panic.downcast_ref::<&str>().copied());
            message.unwrap().contains(expected_message)
        })
    });
    set_active_mutation(None);
    assert!(is_caught, "mutation {name} never failed with \"{expected_message}\"");
}

#[test]
fn catches_skipped_fsync() {
    assert_mutation_is_caught("skip_fsync", run_repeated_crashes, "synced records were lost");
}

#[test]
fn catches_skipped_directory_sync() {
    assert_mutation_is_caught("skip_directory_sync", run_repeated_crashes, "a crash caused");
}

#[test]
fn catches_skipped_recovery_sync() {
    assert_mutation_is_caught("skip_recovery_sync", run_repeated_crashes, "a crash caused");
}

#[test]
fn catches_ignored_corruption() {
    assert_mutation_is_caught("ignore_corruption", run_random_damage, "synced records were lost");
}

#[test]
fn catches_wipe_that_keeps_the_replica_id() {
    assert_mutation_is_caught(
        "wipe_keeps_replica_id",
        run_random_damage,
        "synced records were lost",
    );
}
