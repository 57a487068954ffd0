//! Histories that keep and that break the promises about events.

use cellswarm_checker::{Delivery, EventHistory, History, Limits, Promise, check_history};
use cellswarm_types::FencingToken;

use crate::builder::get_cell;

fn create_event(version: u64, id: u64) -> Delivery {
    Delivery::Event { token: FencingToken { version, index: 0 }, id }
}

fn list_violations(deliveries: &[Delivery]) -> Vec<String> {
    let subscriptions = vec![deliveries.to_vec()];
    let events =
        vec![EventHistory { cell: get_cell(), committed_ids: vec![10, 20, 30, 40], subscriptions }];
    let report = check_history(&History { events, ..History::default() }, &Limits::default());
    report[Promise::Events].examples.clone()
}

#[test]
fn accepts_ordered_events_with_reported_gap() {
    let deliveries = [create_event(1, 10), create_event(2, 20), Delivery::Gap, create_event(4, 40)];
    assert_eq!(list_violations(&deliveries), [""; 0]);
}

#[test]
fn rejects_each_kind_of_invalid_delivery() {
    for (second_event, expected_cause) in [
        (create_event(3, 99), "never committed"),
        (create_event(2, 20), "delivered twice"),
        (create_event(3, 20), "another token"),
        (create_event(1, 30), "token order"),
        (create_event(3, 10), "commit order"),
        (create_event(4, 40), "unreported gap"),
    ] {
        let violations = list_violations(&[create_event(2, 20), second_event]);
        assert!(violations.concat().contains(expected_cause), "{expected_cause}: {violations:?}");
    }
}
