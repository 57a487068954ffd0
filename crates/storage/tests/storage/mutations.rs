//! Each deliberate fault in the store fails the check that exists for it.

use cellswarm_types::mutation::set_active_mutation;

use crate::conversion::run_interrupted_conversions;
use crate::corruption::{run_random_damage, run_scrubs_of_damaged_data};
use crate::crash::{run_manifest_losses, run_power_losses, run_random_sizes, run_repeated_crashes};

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

#[test]
fn catches_skipped_sync_of_a_data_file() {
    assert_mutation_is_caught("skip_data_file_sync", run_repeated_crashes, "a crash caused");
}

#[test]
fn catches_removal_of_files_that_a_manifest_lists() {
    assert_mutation_is_caught("remove_files_before_manifest", run_power_losses, "a crash caused");
}

#[test]
fn catches_release_of_files_after_one_manifest_copy() {
    assert_mutation_is_caught(
        "publish_one_manifest_copy",
        run_manifest_losses,
        "one lost copy caused",
    );
}

#[test]
fn catches_chunks_that_precede_the_base() {
    assert_mutation_is_caught("apply_chunks_before_base", run_random_sizes, "value");
}

#[test]
fn catches_ignored_loss_of_a_chunk() {
    assert_mutation_is_caught("ignore_lost_chunk", run_random_damage, "wrong value");
}

#[test]
fn catches_ignored_damage_to_headers() {
    assert_mutation_is_caught(
        "ignore_damaged_headers",
        run_random_damage,
        "recovered headers differ",
    );
}

#[test]
fn catches_scrub_of_the_page_cache() {
    assert_mutation_is_caught(
        "scrub_page_cache",
        run_scrubs_of_damaged_data,
        "the scrub missed damage",
    );
}

#[test]
fn catches_format_that_is_marked_before_the_conversion() {
    assert_mutation_is_caught(
        "mark_format_before_conversion",
        run_interrupted_conversions,
        "a crash caused",
    );
}

#[test]
fn catches_start_that_forgets_damaged_values() {
    assert_mutation_is_caught(
        "forget_damaged_values",
        run_scrubs_of_damaged_data,
        "forgot a damaged value",
    );
}
