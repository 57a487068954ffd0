//! Retries, and the limits of the deduplication table.

use std::collections::BTreeSet;

use cellswarm_protocol::{Protocol, Settings};
use cellswarm_types::{CellResult, ErrorCode, MessageId, Operation, Request, Section, SenderId};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::cluster::*;

fn create_id(sender: u64, sequence: u64, since: Option<u64>) -> MessageId {
    MessageId { sender: SenderId(1000 + sender), sequence, since, retry_window: None }
}

fn send_message(
    cluster: &mut ScriptedCluster,
    id: MessageId,
    method: &str,
    payload: &str,
) -> CellResult {
    cluster
        .execute_request(7, Request { message_id: Some(id), ..create_call(CELL, method, payload) })
}

#[test]
fn retry_and_export_see_a_write_of_the_same_batch() {
    let mut cluster = ScriptedCluster::with_active_host();
    send_message(&mut cluster, create_id(1, 1, None), "append", "b").unwrap();
    let write =
        Request { message_id: Some(create_id(1, 2, None)), ..create_call(CELL, "append", "c") };
    let handles = [write.clone(), write, create_request(CELL, Operation::Export)]
        .map(|request| cluster.submit_request(0, request));
    let [first, retry, export] = handles.map(|handle| cluster.wait_for_result(handle).unwrap());
    assert_eq!((retry.body, retry.version, retry.is_duplicate), (first.body, first.version, true));
    let (header, value) = cluster.get_record(1).unwrap();
    assert_eq!((header.accepted.version, value.encode()), (first.version, export.body));
}

#[test]
fn retry_after_failover_gets_the_stored_outcome() {
    let mut cluster = ScriptedCluster::with_active_host();
    let first = send_message(&mut cluster, create_id(1, u64::MAX, None), "append", "b").unwrap();
    send_message(&mut cluster, create_id(1, 0, None), "fail", "").unwrap_err();
    cluster.nodes[0].is_running = false;
    let retry = send_message(&mut cluster, create_id(1, u64::MAX, None), "append", "b").unwrap();
    assert_eq!((retry.body, retry.version, retry.is_duplicate), (first.body, first.version, true));
    assert!(
        send_message(&mut cluster, create_id(1, 0, None), "fail", "").unwrap_err().is_duplicate
    );
    let error = send_message(&mut cluster, create_id(1, 0, None), "append", "c").unwrap_err();
    assert_eq!(
        (error.code, error.sequence.unwrap().highest_sequence),
        (ErrorCode::SequenceReused, u64::MAX)
    );
}

#[test]
fn evicted_sender_is_not_applied_twice() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut version = 0;
    for sender in 0..1100 {
        version =
            send_message(&mut cluster, create_id(sender, 0, Some(version)), "append_quietly", "")
                .unwrap()
                .version;
    }
    let retry = |cluster: &mut ScriptedCluster| {
        get_text(send_message(cluster, create_id(0, 0, Some(0)), "append_quietly", ""))
    };
    assert_eq!(retry(&mut cluster), Err(ErrorCode::SequenceExpired));
    // A later message recreates the entry, which must still refuse the old one.
    send_message(&mut cluster, create_id(0, 1, Some(version)), "append_quietly", "").unwrap();
    assert_eq!(retry(&mut cluster), Err(ErrorCode::SequenceExpired));
    assert!(cluster.get_record(0).unwrap().1[Section::Senders].len() <= 1024);
}

#[test]
fn large_replies_stay_bounded_and_recent_senders_keep_theirs() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append", "x".repeat(1900)).unwrap();
    for sender in 0..600 {
        send_message(&mut cluster, create_id(sender, 5, None), "append", "").unwrap();
    }
    assert!(cluster.get_record(0).unwrap().1[Section::Senders].byte_count() < 340 << 10);
    for sender in 600 - 64..600 {
        assert!(
            send_message(&mut cluster, create_id(sender, 5, None), "append", "")
                .unwrap()
                .is_duplicate
        );
    }
    assert_eq!(
        get_text(send_message(&mut cluster, create_id(0, 5, None), "append", "")),
        Err(ErrorCode::AlreadyApplied)
    );
}

#[test]
fn ingress_that_repeats_a_boot_count_drops_no_message() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut expected_length = 1;
    for seed in 0..8 {
        cluster.nodes[7].protocol = Protocol::new(Settings::new(get_replica(7), 5, 1, 1, seed), []);
        // This cell knows only the lowest sequences of each boot.
        for _ in 0..2 {
            let _ = cluster.execute_request(7, create_call("test/other", "append", "x"));
        }
        let first_result = cluster.call(7, "append", "x");
        assert!(matches!(first_result, Ok(_) | Err(ErrorCode::Unavailable)));
        expected_length += 1 + usize::from(first_result.is_ok());
        assert_eq!(cluster.call(7, "append", "x").unwrap().len(), expected_length);
    }
}

#[test]
fn latest_reply_is_stored_whatever_its_size() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append_quietly", "x".repeat(500_000)).unwrap();
    for sender in 0..3 {
        let first = send_message(&mut cluster, create_id(sender, 5, None), "append", "").unwrap();
        let retry = send_message(&mut cluster, create_id(sender, 5, None), "append", "").unwrap();
        assert!(retry.is_duplicate && retry.body == first.body);
    }
    assert!(cluster.get_record(0).unwrap().1[Section::Senders].byte_count() < 510_000);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn message_is_applied_exactly_when_it_is_first_acknowledged(
        messages in prop::collection::vec((0..2u64, 0..200u64, prop::option::weighted(0.002, 0..300u64)), 1..1500),
    ) {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut applied = BTreeSet::new();
        for (index, (sender, offset, retry_window)) in messages.into_iter().enumerate() {
            let sequence = index as u64 * 2 + offset;
            let id = MessageId { retry_window, ..create_id(sender, sequence, None) };
            match send_message(&mut cluster, id, "append_quietly", "x") {
                Ok(response) => prop_assert_eq!(response.is_duplicate, !applied.insert((sender, sequence))),
                Err(error) if error.code == ErrorCode::AlreadyApplied => prop_assert!(applied.contains(&(sender, sequence))),
                Err(error) => prop_assert_eq!(error.code, ErrorCode::SequenceExpired),
            }
        }
        prop_assert_eq!(cluster.call(0, "get", "").unwrap().len(), 1 + applied.len());
    }
}
