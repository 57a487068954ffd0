//! Each deliberate fault in the production code is caught, and none is in a release build.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use cellswarm_simulator::run_seed;
use cellswarm_types::mutation::set_active_mutation;

use crate::{clocks, disks, health, partitions, rules};

/// Any change of the production code changes what a seed does, so the tests search the first seeds.
const MAX_SEED_COUNT: u64 = 1000;

/// Each mutation with a part of the description of the violation that it must cause.
const CAUGHT_BY_SEEDS: [(&str, &str); 30] = [
    ("accept_ignores_base", "divergence"),
    ("adopt_first_promise", "history"),
    ("answer_before_commit", "history"),
    ("commit_with_minority", "history"),
    ("create_without_directory", "history"),
    ("drop_failed_timer", "doses"),
    ("evict_pending_source", "sends"),
    ("evicted_key_is_absent", "paging"),
    ("expire_by_lower_bound", "relay"),
    ("ignore_catalog_revision", "sends"),
    ("keep_upper_bound_across_restart", "calendar:"),
    ("measure_delays_in_swarm_time", "early timer"),
    ("overwrite_directory_entry", "history"),
    ("packed_accept_ignores_base", "divergence"),
    ("park_despite_retry_always", "liveness"),
    ("prepare_with_minority", "history"),
    ("receipt_omits_backup_number", "backup"),
    ("reuse_cached_state", "history"),
    ("send_before_commit", "sends"),
    ("send_omits_backup_number", "backup"),
    ("send_out_of_order", "sends"),
    ("shorten_key_across_evicted_page", "divergence"),
    ("skip_deduplication", "Once"),
    ("skip_directory_sync", "storage"),
    ("skip_fallback", "relay"),
    ("skip_fsync", "storage"),
    ("skip_parking", "doses"),
    ("skip_write_back", "liveness"),
    ("trust_restored_wall_clock", "calendar:"),
    ("trust_single_wall_clock", "calendar:"),
];

/// Each mutation with a scenario, and a part of the message with which it must fail.
const CAUGHT_BY_SCENARIOS: [(&str, fn(), &str); 9] = [
    ("ignore_move_cost", health::briefly_slower_board_keeps_its_rarely_used_cells, "have moved"),
    ("expiry_leaves_zone", rules::cell_of_an_expired_node_stays_in_its_zone, "has left its zone"),
    ("eviction_leaves_zone", rules::eviction_keeps_cells_in_their_zone, "has left its zone"),
    ("move_by_older_rules", rules::nodes_with_older_rules_move_no_cell_back, "keeps moving"),
    (
        "ignore_calendar_lease",
        clocks::node_time_is_monotonic_across_an_outage_of_unknown_length,
        "time went back",
    ),
    (
        "read_time_without_lease",
        clocks::calendar_time_is_monotonic_after_failover_to_a_lagging_host,
        "time went back",
    ),
    (
        "read_without_quorum",
        partitions::isolated_host_answers_nothing_from_local_state,
        "the isolated host answered",
    ),
    (
        "skip_rollback_check",
        disks::replica_with_a_rolled_back_disk_does_not_vote,
        "the replica that lost its write voted",
    ),
    (
        "wipe_keeps_replica_id",
        disks::replica_with_a_corrupt_disk_does_not_vote,
        "observed synced records that this data directory no longer holds",
    ),
];

/// The tests of other crates that run mutations.
const OTHER_TEST_PATHS: [&str; 3] =
    ["../../crates/delivery/tests", "../../crates/protocol/tests", "../../crates/storage/tests"];

/// Returns the concatenation of the Rust files under `path`.
fn read_sources(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}

fn assert_caught_by_a_seed(mutation: &'static str, expected: &str) {
    let mut failures = (0..MAX_SEED_COUNT).filter_map(|seed| run_seed(seed, Some(mutation)).err());
    let failure = failures.find(|failure| failure.description.contains(expected));
    let failure = failure.unwrap_or_else(|| panic!("no seed caught {mutation} with {expected:?}"));
    let replay_arguments = format!("--seed {} --mutation {mutation}", failure.seed);
    assert!(failure.to_string().contains(&replay_arguments));
    println!("caught: {replay_arguments}");
}

#[test]
fn random_schedules_catch_mutations() {
    std::thread::scope(|scope| {
        for (mutation, expected) in CAUGHT_BY_SEEDS {
            scope.spawn(|| assert_caught_by_a_seed(mutation, expected));
        }
    });
}

#[test]
fn scenarios_catch_mutations() {
    for (mutation, scenario, expected) in CAUGHT_BY_SCENARIOS {
        set_active_mutation(Some(mutation));
        let Err(panic) = std::panic::catch_unwind(scenario) else {
            panic!("the scenario did not catch {mutation}");
        };
        let message = panic.downcast_ref::<String>().map_or("", String::as_str);
        assert!(message.contains(expected), "{mutation} failed with {message:?}, not {expected:?}");
    }
}

#[test]
fn every_mutation_in_the_source_has_a_test() {
    let sources = ["../../crates", ".."].map(|path| read_sources(Path::new(path))).concat();
    let guards = sources.split("is_mutation_active(\"").skip(1);
    let mut untested: BTreeSet<_> = guards.filter_map(|text| text.split('"').next()).collect();
    let listed =
        CAUGHT_BY_SEEDS.iter().map(|entry| entry.0).chain(CAUGHT_BY_SCENARIOS.map(|entry| entry.0));
    // "name" is the example in the documentation of the guard.
    for mutation in listed.chain(["name"]) {
        assert!(untested.remove(mutation), "mutation {mutation} has no guard");
    }
    let other_tests = OTHER_TEST_PATHS.map(|path| read_sources(Path::new(path))).concat();
    untested.retain(|mutation| !other_tests.contains(&format!("\"{mutation}\"")));
    assert!(untested.is_empty(), "mutations without a test: {untested:?}");
}

/// The probe compiles only if the guard is the compile-time constant `false`.
#[test]
fn release_build_contains_no_mutation() {
    let manifest: toml::Table = fs::read_to_string("../../Cargo.toml").unwrap().parse().unwrap();
    assert!(!manifest["profile"]["release"].to_string().contains("debug-assertions"));

    let output_directory = tempfile::tempdir().unwrap();
    let guard_source = read_sources(Path::new("../../crates/types/src/mutation.rs"));
    let probe_path = output_directory.path().join("probe.rs");
    fs::write(
        &probe_path,
        guard_source + "const _: () = assert!(!is_mutation_active(\"skip_fsync\"));",
    )
    .unwrap();
    for (flag, is_guard_constant) in
        [("-Cdebug-assertions=off", true), ("-Cdebug-assertions=on", false)]
    {
        let mut compiler = Command::new("rustc");
        compiler
            .args(["--edition=2024", "--crate-type=lib", flag, "--out-dir"])
            .args([output_directory.path(), &probe_path]);
        let output = compiler.output().unwrap();
        assert_eq!(output.status.success(), is_guard_constant, "{output:?}");
    }
}
