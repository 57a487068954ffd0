//! Large deltas, which followers 1 and 2 pass on to followers 3 and 4.

use std::sync::mpsc;

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::ErrorCode;
use cellswarm_types::codec::encode;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::*;

const PAYLOAD_BYTES: usize = 1000;

fn create_payload(seed: u64) -> Vec<u8> {
    let create_letter =
        |index: usize| b'a' + (xxh3_64_with_seed(&index.to_le_bytes(), seed) % 26) as u8;
    (0..PAYLOAD_BYTES).map(create_letter).collect()
}

fn assert_values_equal(cluster: &ScriptedCluster, followers: &[usize]) {
    for &follower in followers {
        assert!(cluster.get_record(follower) == cluster.get_record(0), "node {follower} differs");
    }
}

/// Returns the sender and receiver of each copy of one large write.
fn list_copies(mut cluster: ScriptedCluster) -> Vec<(usize, usize)> {
    let (sender, links) = mpsc::channel();
    cluster.set_filter(move |from, to, message| {
        if encode(message).len() >= PAYLOAD_BYTES {
            sender.send((from, to)).unwrap();
        }
        Action::Deliver
    });
    cluster.call(0, "append_quietly", create_payload(0)).unwrap();
    cluster.run_for(2000);
    assert_values_equal(&cluster, &[1, 2, 3, 4]);
    links.try_iter().collect()
}

#[test]
fn host_sends_two_copies_and_all_followers_store_one() {
    assert_eq!(list_copies(ScriptedCluster::with_active_host()), [(0, 1), (0, 2), (1, 3), (2, 4)]);
}

#[test]
fn relay_with_a_backlog_leaves_its_target_to_the_host() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[1].environment.transfer_bytes = 1 << 20;
    assert_eq!(list_copies(cluster), [(0, 1), (0, 2), (2, 4), (0, 3)]);
}

#[test]
fn host_commits_without_both_relays() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append_quietly", create_payload(0)).unwrap();
    cluster.isolate_nodes(&[1, 2]);
    let (ingress, write) =
        cluster.submit_request(0, create_call(CELL, "append_quietly", create_payload(1)));
    cluster.run_for(150);
    assert!(cluster.nodes[ingress].environment.results[&write].is_ok());
    assert_values_equal(&cluster, &[3, 4]);
}

#[test]
fn pipelined_writes_of_mixed_sizes_survive_the_loss_of_every_third_relayed_accept() {
    use RegisterMessage::{AcceptAndRelay, RelayedAccept};
    let mut cluster = ScriptedCluster::with_active_host();
    let mut relayed_count = 0;
    cluster.set_filter(move |_, _, message| {
        let is_relayed = matches!(
            message,
            Message::Register { body: AcceptAndRelay { .. } | RelayedAccept { .. }, .. }
        );
        relayed_count += usize::from(is_relayed);
        if is_relayed && relayed_count % 3 == 0 { Action::Drop } else { Action::Deliver }
    });
    let mut expected = b"a".to_vec();
    for seed in 0..100 {
        let payload = &create_payload(seed)[..if seed % 7 < 3 { PAYLOAD_BYTES } else { 1 }];
        expected.extend(payload);
        cluster.submit_request(0, create_call(CELL, "append_quietly", payload));
        cluster.run_for(seed % 5);
    }
    cluster.run_for(2000);
    assert!(cluster.call(7, "get", "").unwrap().as_bytes() == expected);
    assert_values_equal(&cluster, &[1, 2, 3, 4]);
}

/// Node 1 has not heard of the new host, and relays the old host's `Accept` to node 3, which has.
#[test]
fn relayed_accept_of_a_stale_host_is_refused() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(&[0, 1]);
    cluster.call(2, "append", "b").unwrap();
    cluster.set_filter(|from, to, _| {
        if [(0, 1), (1, 0), (1, 3), (3, 0)].contains(&(from, to)) {
            Action::Deliver
        } else {
            Action::Drop
        }
    });
    assert_eq!(cluster.call(0, "append_quietly", create_payload(0)), Err(ErrorCode::Unavailable));
    cluster.isolate_nodes(&[]);
    assert_eq!(cluster.call(7, "get", "").as_deref(), Ok("ab"));
}

#[test]
fn backlog_of_transfers_slows_only_the_first_writes_of_new_cells() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[0].environment.transfer_bytes = 1 << 20;
    for index in 0..20 {
        cluster.submit_request(9, create_call(&format!("test/{index}"), "append", "a"));
    }
    cluster.run_for(2000);
    assert!((3..8).contains(&cluster.nodes[9].environment.results.len()));
    (0..20).for_each(|_| drop(cluster.call(0, "append", "b").unwrap()));
    assert!(cluster.nodes[9].environment.results.len() < 10);
    cluster.nodes[0].environment.transfer_bytes = 0;
    cluster.run_for(200);
    assert_eq!(cluster.nodes[9].environment.results.values().flatten().count(), 20);
}
