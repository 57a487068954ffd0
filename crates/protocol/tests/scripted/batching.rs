//! Batches and bundles: their size, and the fallback when a follower cannot resolve a batch.

use std::sync::mpsc;

use cellswarm_protocol::Message;
use cellswarm_types::codec::encode;

use crate::cluster::*;

const CELL_COUNT: usize = 20;

/// Calls `CELL` and the other cells at once, and returns the replies.
fn call_all_cells(
    cluster: &mut ScriptedCluster,
    ingress: usize,
    method: &str,
    payload: &str,
) -> Vec<String> {
    let names = (1..CELL_COUNT).map(|index| format!("test/bed-{index}")).chain([CELL.to_owned()]);
    let calls =
        names.map(|name| cluster.submit_request(ingress, create_call(&name, method, payload)));
    let calls = Vec::from_iter(calls);
    calls.into_iter().map(|call| get_text(cluster.wait_for_result(call)).unwrap()).collect()
}

/// Node 0 hosts every cell, with the text "a".
fn create_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    assert_eq!(call_all_cells(&mut cluster, 7, "append", "a"), ["a"; CELL_COUNT]);
    cluster.run_for(2000);
    cluster.keeps_bundles = true;
    cluster
}

/// Delivers every message, and records those between nodes 0 and `peer`.
fn record_messages(cluster: &mut ScriptedCluster, peer: usize) -> mpsc::Receiver<Message> {
    let (sender, messages) = mpsc::channel();
    cluster.set_filter(move |from, to, message| {
        if [from.min(to), from.max(to)] == [0, peer] {
            _ = sender.send(message.clone());
        }
        Action::Deliver
    });
    messages
}

fn count_bytes_per_cell(
    messages: &mpsc::Receiver<Message>,
    is_selected: fn(&Message) -> bool,
) -> usize {
    let lengths = messages.try_iter().filter(is_selected).map(|message| encode(&message).len());
    lengths.sum::<usize>() / CELL_COUNT
}

#[test]
fn batched_requests_are_short() {
    let mut cluster = create_cluster();
    call_all_cells(&mut cluster, 0, "append", "b");
    let messages = record_messages(&mut cluster, 1);
    for (method, payload, expected_bytes) in [("append", "c", 10..=32), ("get", "", 4..=5)] {
        assert_eq!(call_all_cells(&mut cluster, 0, method, payload), ["abc"; CELL_COUNT]);
        let byte_count =
            count_bytes_per_cell(&messages, |message| matches!(message, Message::Batch(_)));
        assert!(expected_bytes.contains(&byte_count), "{method} takes {byte_count} bytes");
    }
    assert_eq!(cluster.get_record(1), cluster.get_record(0));
}

#[test]
fn bundles_are_short_and_fit_into_packets() {
    for payload_bytes in [1, 300] {
        let (mut cluster, payload) = (create_cluster(), "b".repeat(payload_bytes));
        let messages = record_messages(&mut cluster, 7);
        let replies = call_all_cells(&mut cluster, 7, "append", &payload);
        assert_eq!(replies, vec![format!("a{payload}"); CELL_COUNT]);
        let byte_count = count_bytes_per_cell(&messages, |message| {
            assert!(encode(message).len() <= 1420, "{message:?} exceeds a packet");
            matches!(message, Message::Bundle(_))
        });
        let header_bytes = byte_count - 2 * payload_bytes;
        assert!(header_bytes <= 48, "a call and its reply have {header_bytes} bytes of headers");
    }
}

#[test]
fn follower_that_has_missed_an_election_gets_full_batches_and_votes_again() {
    let mut cluster = create_cluster();
    cluster.isolate_nodes(&[1]);
    cluster.restart_node(0);
    assert_eq!(call_all_cells(&mut cluster, 0, "append", "b"), ["ab"; CELL_COUNT]);
    cluster.run_for(3000);
    let messages = record_messages(&mut cluster, 1);
    for index in [3, 4] {
        cluster.nodes[index].is_running = false;
    }
    for (payload, expected) in [("c", "abc"), ("d", "abcd")] {
        assert_eq!(call_all_cells(&mut cluster, 0, "append", payload), [expected; CELL_COUNT]);
    }
    assert_eq!(
        messages.try_iter().filter(|message| *message == Message::BatchUnresolved).count(),
        1
    );
    assert_eq!(cluster.get_record(1), cluster.get_record(0));
}

#[test]
fn quiet_cell_proposes_two_changes_at_once_and_merges_further_ones() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.run_for(100);
    let initial_record_count = cluster.nodes[0].environment.log.len();
    let record_counts = [(); 4].map(|()| {
        cluster.submit_request(0, create_call(CELL, "append_quietly", "c"));
        let node = &mut cluster.nodes[0];
        node.protocol.advance(&mut node.environment);
        node.environment.log.len() - initial_record_count
    });
    assert_eq!(record_counts, [1, 2, 2, 2]);
}

#[test]
fn saturated_link_merges_more_changes_and_does_not_delay_a_sequential_client() {
    let [free, saturated] = [false, true].map(|is_saturated| {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.nodes[0].protocol.set_link_saturation(is_saturated);
        let start_time = cluster.nodes[0].environment.now;
        for _ in 0..10 {
            cluster.call(0, "append", "b").unwrap();
        }
        let sequential_duration = cluster.nodes[0].environment.now - start_time;
        let initial_record_count = cluster.nodes[1].environment.log.len();
        for _ in 0..400 {
            cluster.submit_request(0, create_call(CELL, "append_quietly", "c"));
            cluster.run_for(1);
        }
        assert_eq!(cluster.call(0, "get", "").unwrap().len(), 411);
        (sequential_duration, cluster.nodes[1].environment.log.len() - initial_record_count)
    });
    assert!(free.0 == saturated.0 && free.1 > 100 && saturated.1 < 15, "{free:?}, {saturated:?}");
}
