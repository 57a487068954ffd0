//! Histories that keep and that break the availability promises.

use cellswarm_checker::Operation::Get;
use cellswarm_checker::Promise::{Failover, NoDivergence};
use cellswarm_checker::{HostFailure, NodeOutage, Outcome, QuorumLoss};
use cellswarm_types::ErrorCode;

use crate::builder::*;

#[test]
fn requires_response_by_deadline_unless_ingress_is_down() {
    for (interval, outcome) in [(0..7000, UNAVAILABLE), (0..10, Outcome::NoResponse)] {
        for (node, expected) in [(0, &[][..]), (1, &[NoDivergence])] {
            let mut history = create_history([(Get, interval.clone(), outcome.clone())]);
            history
                .node_outages
                .push(NodeOutage { node, interval: to_timestamp(5)..to_timestamp(20) });
            assert_violations(&history, expected);
        }
    }
}

#[test]
fn rejects_unexpected_response() {
    for outcome in [Outcome::Error(ErrorCode::UnknownType), Outcome::Malformed("<html>".into())] {
        assert_violations(&create_history([(Get, 0..1, outcome)]), &[NoDivergence]);
    }
}

#[test]
fn rejects_reply_without_majority() {
    for (outcome, expected) in [(UNAVAILABLE, &[][..]), (create_scalar(0, None), &[NoDivergence])] {
        let mut history = create_history([(Get, 1..2, outcome)]);
        let interval = to_timestamp(0)..to_timestamp(3);
        history.quorum_losses.push(QuorumLoss { cell: get_cell(), ingresses: vec![0], interval });
        assert_violations(&history, expected);
    }
}

#[test]
fn requires_reply_within_five_seconds_of_host_failure() {
    for (interval, expected) in
        [(4000..5100, &[][..]), (4000..5101, &[Failover]), (99..101, &[Failover])]
    {
        let mut history = create_history([(Get, interval, create_scalar(0, None))]);
        history.host_failures.push(HostFailure { cell: get_cell(), time: to_timestamp(100) });
        assert_violations(&history, expected);
    }
}
