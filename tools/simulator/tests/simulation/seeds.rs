//! The fixed set of random schedules.

use std::thread::available_parallelism;

use cellswarm_checker::Promise;
use cellswarm_simulator::{run_seed, run_seeds};

#[test]
fn fixed_seeds_show_no_violation() {
    let (mut write_count, mut event_count, mut reconfiguration_count) = (0, 0, 0);
    let (mut page_read_count, mut failed_page_read_count) = (0, 0);
    run_seeds(0..600, None, available_parallelism().unwrap(), |result| {
        let summary = result.unwrap_or_else(|failure| panic!("{failure}"));
        write_count += summary.report[Promise::Durable].checked_count;
        event_count += summary.report[Promise::Events].checked_count;
        reconfiguration_count += summary.reconfiguration_count;
        page_read_count += summary.page_read_count;
        failed_page_read_count += summary.failed_page_read_count;
        true
    });
    assert!(write_count > 10_000 && event_count > 1000 && reconfiguration_count > 1000);
    println!("{failed_page_read_count} of {page_read_count} reads of pages have failed");
    assert!(page_read_count > 1000 && failed_page_read_count * 10 < page_read_count);
}

#[test]
fn seed_replays_every_datagram_identically() {
    let compute_digests = || [1, 2, 3, 4, 5].map(|seed| run_seed(seed, None).unwrap().digest);
    let digests = compute_digests();
    assert_eq!(std::thread::spawn(compute_digests).join().unwrap(), digests);
    assert_ne!(digests[0], digests[1]);
}
