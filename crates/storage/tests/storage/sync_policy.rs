//! The wear budget.

use std::num::NonZeroU64;
use std::time::Duration;

use cellswarm_storage::{SyncPolicy, WearBudget};
use cellswarm_types::Timestamp;

/// The padding of a 96-byte commit, 4,000 bytes, takes 50 ms to refill at this rate.
const PADDING_BYTES_PER_DAY: u64 = 80_000 * 86_400;

/// Returns the start times in milliseconds of back-to-back commits of 96 bytes.
fn list_commit_times(policy: &mut SyncPolicy, mut now: Timestamp) -> [u64; 5] {
    [(); 5].map(|()| {
        now = now + policy.get_sync_delay(now, 96);
        policy.handle_sync(now, 96);
        now.0 / 1000
    })
}

fn create_policy(padding_bytes_per_day: u64, burst_bytes: u64) -> SyncPolicy {
    let padding_bytes_per_day = NonZeroU64::new(padding_bytes_per_day);
    SyncPolicy::new(WearBudget { padding_bytes_per_day, burst_bytes })
}

#[test]
fn allows_a_burst_then_paces_and_refills_only_to_the_capacity() {
    let mut policy = create_policy(PADDING_BYTES_PER_DAY, 8000);
    assert_eq!(list_commit_times(&mut policy, Timestamp(0)), [0, 0, 0, 50, 100]);
    assert_eq!(
        list_commit_times(&mut policy, Timestamp(9_000_000)),
        [9000, 9000, 9000, 9050, 9100]
    );
}

#[test]
fn mostly_full_page_never_waits_and_a_tiny_budget_has_a_bounded_delay() {
    let mut policy = create_policy(1, 0);
    assert_eq!(list_commit_times(&mut policy, Timestamp(0)), [0, 100, 200, 300, 400]);
    assert_eq!(policy.get_sync_delay(Timestamp(400_000), 2559), WearBudget::MAX_DELAY);
    assert_eq!(policy.get_sync_delay(Timestamp(400_000), 2560), Duration::ZERO);
    (0..10).for_each(|_| policy.handle_sync(Timestamp(400_000), 2560));
    assert_eq!(policy.get_sync_delay(Timestamp(400_000), 96), WearBudget::MAX_DELAY);
}

#[test]
fn unlimited_budget_never_waits() {
    let mut policy = SyncPolicy::new(WearBudget::UNLIMITED);
    assert_eq!(list_commit_times(&mut policy, Timestamp(0)), [0; 5]);
}

#[test]
fn commits_with_events_start_early_and_stay_within_the_budget() {
    for (rate, expected_ms) in [(PADDING_BYTES_PER_DAY, [0, 1, 51, 101]), (1, [0, 100, 200, 300])] {
        let (mut policy, mut now) = (create_policy(rate, 0), Timestamp(0));
        let times_ms = [(); 4].map(|()| {
            now = now + policy.get_event_sync_delay(now, 96);
            policy.handle_sync(now, 96);
            assert!(policy.get_sync_delay(now, 96) <= WearBudget::MAX_DELAY);
            now.0 / 1000
        });
        assert_eq!(times_ms, expected_ms);
    }
}
