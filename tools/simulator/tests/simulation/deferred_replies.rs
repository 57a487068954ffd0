//! Random schedules in which half of the writes defer their reply.

use std::num::NonZeroUsize;
use std::thread::available_parallelism;

use cellswarm_checker::Promise;
use cellswarm_simulator::{FIRST_DEFERRING_SEED, run_seed, run_seeds};

#[test]
fn fixed_seeds_show_no_violation() {
    let (seeds, mut write_count) = (FIRST_DEFERRING_SEED..FIRST_DEFERRING_SEED + 100, 0);
    run_seeds(seeds, None, available_parallelism().unwrap_or(NonZeroUsize::MIN), |result| {
        let summary = result.unwrap_or_else(|failure| panic!("{failure}"));
        write_count += summary.report[Promise::Durable].checked_count;
        true
    });
    assert!(write_count > 1500, "{write_count} writes");
}

#[test]
fn random_schedules_catch_mutations() {
    for mutation in ["deferral_settles_no_id", "deferred_reply_before_commit"] {
        let mut failures = (FIRST_DEFERRING_SEED..)
            .take(1000)
            .filter_map(|seed| run_seed(seed, Some(mutation)).err());
        assert!(failures.any(|failure| failure.description.contains("history")), "{mutation}");
    }
}
