//! Retries, and the limits of the deduplication table.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cellswarm_protocol::{Message, Protocol, Settings};
use cellswarm_types::{
    CellResult, Effects, ErrorCode, MessageId, Operation, Request, Section, SenderId, SenderKind,
    codec,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;

fn create_id(sender: u64, sequence: u64, since: Option<u64>) -> MessageId {
    MessageId { since, ..MessageId::new(SenderId(1000 + sender), sequence) }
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

fn count_sender_bytes(cluster: &ScriptedCluster) -> usize {
    cluster.get_record(0).unwrap().1[Section::Senders].byte_count()
}

/// Sends a message with each of `ids`, 200 at a time, and returns the results.
fn send_messages(
    cluster: &mut ScriptedCluster,
    ids: &[MessageId],
    method: &str,
) -> Vec<CellResult> {
    let mut results = Vec::new();
    for batch in ids.chunks(200) {
        let requests = batch
            .iter()
            .map(|&id| Request { message_id: Some(id), ..create_call(CELL, method, "") });
        let handles: Vec<_> = requests.map(|request| cluster.submit_request(0, request)).collect();
        results.extend(handles.into_iter().map(|handle| cluster.wait_for_result(handle)));
    }
    results
}

fn create_connection_id(sender: u64, sequence: u64, issued_at_s: u64) -> MessageId {
    let kind = SenderKind::Connection { issued_at_s, predecessor: None };
    MessageId { kind, ..create_id(sender, sequence, None) }
}

#[test]
fn retries_of_300_senders_get_their_replies_after_20_000_messages() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append", "x".repeat(13)).unwrap();
    let ids: Vec<_> = (0..20_000).map(|index| create_id(index % 300, index / 300, None)).collect();
    assert!(send_messages(&mut cluster, &ids, "append").iter().all(Result::is_ok));
    cluster.advance_swarm_time(Duration::from_secs(9));
    cluster.call(0, "append", "").unwrap();
    for result in send_messages(&mut cluster, &ids[..600], "append") {
        assert!(result.unwrap().is_duplicate);
    }
}

#[test]
fn hot_cell_keeps_a_small_table_and_fails_over_with_a_small_transfer() {
    let mut cluster = ScriptedCluster::with_active_host();
    // Each millisecond has two messages.
    let mut sequences = [0; 300];
    let mut send_load = |cluster: &mut ScriptedCluster, indexes: std::ops::Range<u64>| {
        for index in indexes {
            let reply = format!(r#"{{"value":{}}}"#, 1_000_000 + index).into();
            let effects = codec::encode(&Effects { reply, ..Effects::default() });
            let sender = xxh3_64(&index.to_le_bytes()) % 300;
            sequences[sender as usize] += 1;
            let message_id = Some(create_id(sender, sequences[sender as usize], None));
            let request = Request { message_id, ..create_call(CELL, "apply_effects", effects) };
            cluster.submit_request(0, request);
            cluster.run_for(index % 2);
        }
    };
    send_load(&mut cluster, 0..36_000);
    let start_bytes = cluster.delivered_bytes;
    send_load(&mut cluster, 36_000..48_000);
    let bytes_per_message = (cluster.delivered_bytes - start_bytes) / 4 / 12_000;
    println!("a follower receives {bytes_per_message} bytes per message");

    cluster.isolate_nodes(&[1]);
    send_load(&mut cluster, 48_000..48_400);
    let (table_bytes, received_bytes) =
        (count_sender_bytes(&cluster), Rc::<[Cell<usize>; 5]>::default());
    cluster.nodes[0].is_running = false;
    let recorded_bytes = received_bytes.clone();
    cluster.set_filter(move |_, destination, message| {
        recorded_bytes[destination].update(|byte_count| byte_count + codec::encode(message).len());
        Action::Deliver
    });
    cluster.call(1, "append", "").unwrap();
    cluster.run_for(1000);
    // Node 3 is behind too, because node 1 relays its values.
    let fetched_bytes = received_bytes[1].get().max(received_bytes[3].get());
    assert!(received_bytes[2].get() + received_bytes[4].get() < 10_000);
    println!("the table has {table_bytes} bytes; a replica fetches {fetched_bytes}");
    assert!(bytes_per_message < 30 && table_bytes < 300_000);
    assert!((4000..20_000).contains(&fetched_bytes));
}

/// 400 senders send 2,000 messages/s, and each is replaced after 10 s.
#[test]
fn departed_senders_cause_no_large_delta_and_keep_their_latest_replies() {
    let mut cluster = ScriptedCluster::with_active_host();
    let create_request = |index: u64| {
        let slot = index % 400;
        let position = index / 400 + slot / 8;
        let id =
            create_id(xxh3_64(&(position / 50 * 400 + slot).to_le_bytes()) >> 1, position, None);
        let reply = format!(r#"{{"value":{}}}"#, 1_000_000 + index).into();
        let effects = codec::encode(&Effects { reply, ..Effects::default() });
        Request { message_id: Some(id), ..create_call(CELL, "apply_effects", effects) }
    };
    let mut large_delta_count = 0;
    for batch_index in 0..2000 {
        let start_bytes = cluster.delivered_bytes;
        for index in batch_index * 50..(batch_index + 1) * 50 {
            cluster.submit_request(0, create_request(index));
        }
        cluster.run_for(25);
        // The first senders start together, so they also write their blocks together.
        let delta_bytes = (cluster.delivered_bytes - start_bytes) / 4;
        large_delta_count += u32::from(batch_index >= 400 && delta_bytes > 8 << 10);
    }
    let table_bytes = count_sender_bytes(&cluster);
    assert!(large_delta_count == 0 && table_bytes < 600_000, "{large_delta_count}, {table_bytes}");
    // The first sender's last message, and the oldest messages of the last 10 s.
    for index in std::iter::once(49 * 400).chain(80_400..80_800) {
        assert!(cluster.execute_request(7, create_request(index)).unwrap().is_duplicate);
    }
    let error = cluster.execute_request(7, create_request(0)).unwrap_err();
    assert_eq!(error.code, ErrorCode::AlreadyApplied);
}

#[test]
fn retries_get_the_outcomes_in_blocks_after_a_failover() {
    let mut cluster = ScriptedCluster::with_active_host();
    // The sequences have gaps, and arrive out of order.
    let send_all = |cluster: &mut ScriptedCluster, payload| {
        Vec::from_iter((0..100).map(|index| {
            let method = if index % 7 == 0 { "fail" } else { "append" };
            send_message(cluster, create_id(1, index * 37 % 101 * 3, None), method, payload)
                .map(|response| (response.version, response.body))
                .map_err(|error| (error.code, error.message))
        }))
    };
    let outcomes = send_all(&mut cluster, "x");
    cluster.nodes[0].is_running = false;
    assert_eq!(send_all(&mut cluster, "x"), outcomes);
    for outcome in send_all(&mut cluster, "y") {
        assert_eq!(outcome.unwrap_err().0, ErrorCode::SequenceReused);
    }
}

#[test]
fn blocks_end_at_the_limit_the_retry_window_and_the_eviction() {
    let mut cluster = ScriptedCluster::with_active_host();
    let count_keys =
        |cluster: &ScriptedCluster| cluster.get_record(0).unwrap().1[Section::Senders].len();
    let ids: Vec<_> = (0..1000).map(|sequence| create_id(1, sequence, None)).collect();
    send_messages(&mut cluster, &ids, "append");
    assert!(count_keys(&cluster) <= 2 + 8);
    for result in send_messages(&mut cluster, &ids[..850], "append") {
        assert_eq!(get_text(result), Err(ErrorCode::AlreadyApplied));
    }
    let last_id = MessageId { retry_window: Some(0), ..create_id(1, 1000, None) };
    send_message(&mut cluster, last_id, "append", "").unwrap();
    assert_eq!(count_keys(&cluster), 2);

    let ids: Vec<_> = (0..1600).map(|index| create_connection_id(index % 40, index, 2)).collect();
    send_messages(&mut cluster, &ids, "append");
    assert_eq!(count_keys(&cluster), 2 + 40 * 3);
    cluster.advance_swarm_time(Duration::from_secs(700));
    send_message(&mut cluster, create_id(1, 1001, None), "append", "").unwrap();
    assert_eq!(count_keys(&cluster), 1);
}

#[test]
fn limit_of_plain_senders_spares_other_kinds_and_ends_after_30_idle_days() {
    let mut cluster = ScriptedCluster::with_active_host();
    let ids: Vec<_> = (0..16_384).map(|sender| create_id(sender, 0, None)).collect();
    assert!(send_messages(&mut cluster, &ids, "append_quietly").iter().all(Result::is_ok));
    cluster.call(3, "append", "").unwrap();
    send_message(&mut cluster, create_connection_id(20_000, 0, 0), "append", "").unwrap();

    cluster.advance_swarm_time(Duration::from_hours(29 * 24));
    send_message(&mut cluster, create_id(0, 1, None), "append", "").unwrap();
    let new_id = create_id(20_000, 0, None);
    let refusal = send_message(&mut cluster, new_id, "append", "b");
    assert_eq!(get_text(refusal), Err(ErrorCode::TooManySenders));
    cluster.advance_swarm_time(Duration::from_hours(24));
    assert_eq!(get_text(send_message(&mut cluster, new_id, "append", "b")).unwrap(), "ab");
    assert!(send_message(&mut cluster, create_id(0, 1, None), "append", "").unwrap().is_duplicate);
}

#[test]
fn idle_connections_are_evicted_and_their_messages_are_not_applied_twice() {
    let mut cluster = ScriptedCluster::with_active_host();
    let ids: Vec<_> = (0..100).map(|sender| create_connection_id(sender, 0, 2)).collect();
    send_messages(&mut cluster, &ids, "append");
    cluster.advance_swarm_time(Duration::from_secs(700));
    send_message(&mut cluster, create_connection_id(100, 0, 702), "append", "").unwrap();
    assert_eq!(cluster.get_record(0).unwrap().1[Section::Senders].len(), 1);
    send_message(&mut cluster, create_connection_id(0, 1, 702), "append", "").unwrap();
    for result in send_messages(&mut cluster, &ids, "append") {
        assert_eq!(get_text(result), Err(ErrorCode::SequenceExpired));
    }
}

#[test]
#[should_panic(expected = "SequenceExpired")]
fn eviction_without_a_watermark_is_caught() {
    cellswarm_types::mutation::set_active_mutation(Some("evict_without_watermark"));
    idle_connections_are_evicted_and_their_messages_are_not_applied_twice();
}

#[test]
fn messages_of_a_connection_apply_in_order() {
    let mut cluster = ScriptedCluster::with_active_host();
    let kind = SenderKind::Connection { issued_at_s: 2, predecessor: Some(3) };
    let message_id = Some(MessageId { kind, ..create_id(1, 8, None) });
    let early =
        cluster.submit_request(7, Request { message_id, ..create_call(CELL, "append", "c") });
    cluster.run_for(100);
    send_message(&mut cluster, create_connection_id(1, 3, 2), "append", "b").unwrap();
    assert_eq!(get_text(cluster.wait_for_result(early)).unwrap(), "abc");
}

#[test]
fn original_id_deduplicates_across_connections() {
    let mut cluster = ScriptedCluster::with_active_host();
    for connection in [1, 2] {
        let request = Request {
            message_id: Some(create_connection_id(connection, 5, 2)),
            original_id: Some(Box::new(create_id(1, 5, None))),
            ..create_call(CELL, "append", "b")
        };
        let response = cluster.execute_request(7, request).unwrap();
        assert_eq!((&response.body[..], response.is_duplicate), (&b"ab"[..], connection == 2));
    }
}

#[test]
fn client_with_the_sender_id_of_a_node_does_not_affect_that_node() {
    let mut cluster = ScriptedCluster::with_active_host();
    let id = MessageId::new(SenderId(get_replica(3).0), u64::MAX);
    send_message(&mut cluster, MessageId { retry_window: Some(0), ..id }, "append", "b").unwrap();
    assert_eq!(cluster.call(3, "append", "c").as_deref(), Ok("abc"));
}

#[test]
fn retry_and_export_see_a_write_of_the_same_batch() {
    let mut cluster = ScriptedCluster::with_active_host();
    send_message(&mut cluster, create_id(1, 1, None), "append", "b").unwrap();
    let write =
        Request { message_id: Some(create_id(1, 2, None)), ..create_call(CELL, "append", "c") };
    let handles = [write.clone(), write, create_request(CELL, Operation::Export { backup: 1 })]
        .map(|request| cluster.submit_request(0, request));
    let [first, retry, export] = handles.map(|handle| cluster.wait_for_result(handle).unwrap());
    assert_eq!((retry.body, retry.version, retry.is_duplicate), (first.body, first.version, true));
    let (header, value) = cluster.get_record(1).unwrap();
    assert_eq!((header.accepted.version, export.version), (first.version + 1, first.version + 1));
    let exported = cellswarm_types::Value::decode(&export.body).unwrap();
    for section in [Section::State, Section::Senders] {
        assert_eq!(exported[section], value[section]);
    }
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
    assert!(count_sender_bytes(&cluster) < 700 << 10);
    cluster.advance_swarm_time(Duration::from_secs(60));
    cluster.call(0, "append_quietly", "").unwrap();
    assert!(count_sender_bytes(&cluster) < 340 << 10);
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

#[test]
fn client_with_the_sender_id_of_a_node_does_not_change_its_sequences() {
    let mut cluster = ScriptedCluster::with_active_host();
    let message_id = Some(MessageId::new(SenderId(get_replica(7).0), u64::MAX));
    for (payload, expected) in
        [("x", Ok(false)), ("x", Ok(true)), ("y", Err(ErrorCode::SequenceReused))]
    {
        let request = Request { message_id, ..create_call(OTHER_CELL, "append", payload) };
        let result = cluster.execute_request(7, request);
        assert_eq!(
            result.map(|response| response.is_duplicate).map_err(|error| error.code),
            expected
        );
    }
    assert_eq!(cluster.call(7, "append", "b").as_deref(), Ok("ab"));
    cluster.restart_node(7);
    assert_eq!(cluster.call(7, "append", "c").as_deref(), Ok("abc"));
}

/// Release 0.4.0 could store such a sequence.
#[test]
fn node_recovers_from_a_cell_that_knows_its_highest_possible_sequence() {
    let mut cluster = ScriptedCluster::with_active_host();
    let id = MessageId::new(SenderId(get_replica(7).0), u64::MAX);
    let id = MessageId { kind: SenderKind::Node { issued_at_s: 2 }, retry_window: Some(0), ..id };
    cluster
        .execute_request(8, Request { message_id: Some(id), ..create_call(CELL, "append", "b") })
        .unwrap();
    assert_eq!(cluster.call(7, "append", "c"), Err(ErrorCode::Unavailable));
    assert_eq!(cluster.call(7, "append", "d").as_deref(), Ok("abd"));
}

#[test]
fn lost_reply_is_repeated_without_a_majority_but_only_to_its_own_request() {
    let mut cluster = ScriptedCluster::with_active_host();
    let has_lost_reply = Rc::new(Cell::new(false));
    let has_lost = has_lost_reply.clone();
    cluster.set_filter(move |_, to, message| match message {
        Message::Reply(_) if !has_lost.replace(true) => Action::Drop,
        _ if has_lost.get() && (1..5).contains(&to) => Action::Drop,
        _ => Action::Deliver,
    });
    let id = create_id(1, 1, None);
    assert!(send_message(&mut cluster, id, "append", "a").is_ok());
    assert!(has_lost_reply.get());
    assert_eq!(
        get_text(send_message(&mut cluster, id, "append", "a")),
        Err(ErrorCode::Unavailable)
    );
}
