use std::time::Duration;

use cellswarm_types::WorkClass::*;
use cellswarm_types::{ClassSelector, RateBucket, Timestamp, fits_share};

#[test]
fn highest_class_goes_first_and_every_class_keeps_its_minimum_share() {
    let mut selector = ClassSelector::default();
    assert_eq!(selector.select_class(|_| false), None);
    assert_eq!(selector.select_class(|class| class != Recovery), Some(Committed));
    let mut served_counts = [0; 4];
    (0..800).for_each(|_| served_counts[selector.select_class(|_| true).unwrap() as usize] += 1);
    assert!(served_counts[0] >= 500, "{served_counts:?}");
    assert!(served_counts.iter().all(|&count| count >= 99), "{served_counts:?}");
}

#[test]
fn large_holders_leave_room_for_a_small_one() {
    let (mut free, mut holdings) = (1000, [0; 9]);
    for _ in 0..1000 {
        for held in &mut holdings {
            let granted = usize::from(fits_share(*held, 1, free));
            (*held, free) = (*held + granted, free - granted);
        }
    }
    assert_eq!((holdings, free), ([100; 9], 100));
}

#[test]
fn bucket_admits_one_burst_and_then_the_rate() {
    let mut bucket = RateBucket::default();
    let (cost, max_debt) = (Duration::from_millis(100), Duration::from_secs(1));
    let count_admitted = |elapsed_ms: u64| {
        let now = Timestamp(elapsed_ms * 1000);
        (0..100).filter(|_| bucket.try_charge_cost(now, cost, max_debt)).count()
    };
    assert_eq!([0, 50, 300, 60_000].map(count_admitted), [10, 0, 3, 10]);
}
