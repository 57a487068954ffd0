use std::cell::Cell;
use std::rc::Rc;

use cellswarm_protocol::Message;
use cellswarm_types::{ErrorCode, MessageId, Request, SenderId};

use crate::cluster::*;

const INGRESS: usize = 9;

/// Submits one write every 10 ms.
fn submit_writes(cluster: &mut ScriptedCluster, count: usize) -> Vec<RequestHandle> {
    let submit_write = |_| {
        cluster.run_for(10);
        cluster.submit_request(INGRESS, create_call(CELL, "append_quietly", "b"))
    };
    (0..count).map(submit_write).collect()
}

fn set_majority_running(cluster: &mut ScriptedCluster, is_running: bool) {
    cluster.nodes[2..5].iter_mut().for_each(|node| node.is_running = is_running);
}

#[test]
fn backlog_of_a_stalled_cell_stays_at_the_ingress() {
    let mut cluster = ScriptedCluster::with_active_host();
    set_majority_running(&mut cluster, false);
    let handles = submit_writes(&mut cluster, 300);
    let held_count = cluster.nodes[0].protocol.get_statistics().held_request_count;
    assert!(held_count <= 62, "the host holds {held_count} requests and directory lookups");

    set_majority_running(&mut cluster, true);
    for handle in handles {
        cluster.wait_for_result(handle).unwrap();
    }
    assert_eq!(cluster.call(INGRESS, "get", "").unwrap().len(), 301);
}

#[test]
fn new_request_passes_the_backlog_of_a_recovered_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    set_majority_running(&mut cluster, false);
    let handles = submit_writes(&mut cluster, 300);
    set_majority_running(&mut cluster, true);
    cluster.wait_for_result(handles[50]).unwrap();

    let new_handle = cluster.submit_request(INGRESS, create_call(CELL, "append_quietly", "c"));
    let new_version = cluster.wait_for_result(new_handle).unwrap().version;
    assert!(new_version < cluster.wait_for_result(handles[200]).unwrap().version);
}

#[test]
fn queued_requests_end_as_unavailable_and_later_ones_succeed() {
    let mut cluster = ScriptedCluster::with_active_host();
    set_majority_running(&mut cluster, false);
    let handles = submit_writes(&mut cluster, 800);
    set_majority_running(&mut cluster, true);
    for &handle in &handles[..290] {
        assert_eq!(get_text(cluster.wait_for_result(handle)), Err(ErrorCode::Unavailable));
    }
    for &handle in &handles[500..] {
        cluster.wait_for_result(handle).unwrap();
    }
}

#[test]
fn retries_do_not_grow_with_the_number_of_slow_requests() {
    let mut cluster = ScriptedCluster::with_active_host();
    let sent_count = Rc::new(Cell::new(0));
    let filter_count = sent_count.clone();
    cluster.set_filter(move |from, _, _| {
        filter_count.update(|count| count + usize::from(from == INGRESS));
        if from == INGRESS { Action::Drop } else { Action::Deliver }
    });
    for index in 0..1000 {
        cluster.submit_request(INGRESS, create_call(&format!("test/{index}"), "append", "b"));
    }
    cluster.run_for(3000);
    sent_count.set(0);
    cluster.run_for(1000);
    assert!((1..300).contains(&sent_count.get()), "{} messages per second", sent_count.get());
}

#[test]
fn one_undeliverable_request_does_not_block_the_next_until_its_deadline() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|_, _, message| {
        if cellswarm_types::codec::encode(message).len() > 10_000 {
            Action::Drop
        } else {
            Action::Deliver
        }
    });
    cluster.submit_request(7, create_call(CELL, "append", [b'x'; 10_000]));
    cluster.run_for(400);
    let (ingress, write) = cluster.submit_request(7, create_call(CELL, "append", "b"));
    cluster.run_for(2000);
    let result = cluster.nodes[ingress].environment.results.remove(&write).map(get_text);
    assert_eq!(result, Some(Ok("ab".to_owned())));
}

#[test]
fn large_request_is_admitted_while_small_ones_always_wait() {
    let mut cluster = ScriptedCluster::with_active_host();
    // Each call to these cells stays in the window until it is too old.
    cluster.set_filter(|_, _, message| match message {
        Message::Request(forwarded) if forwarded.request.cell.type_name() == "slow" => Action::Drop,
        _ => Action::Deliver,
    });
    let mut cell_numbers = 0..;
    let mut submit_small_requests = |cluster: &mut ScriptedCluster, count| {
        for number in cell_numbers.by_ref().take(count) {
            cluster.submit_request(INGRESS, create_call(&format!("slow/{number}"), "get", ""));
            cluster.nodes[INGRESS].environment.is_congested = true;
            cluster.run_for(2);
        }
    };
    submit_small_requests(&mut cluster, 500);
    let request = Request {
        message_id: Some(MessageId::new(SenderId(7), 1)),
        ..create_call(CELL, "append_quietly", [b'x'; 60_000])
    };
    let (_, request_id) = cluster.submit_request(INGRESS, request);
    submit_small_requests(&mut cluster, 500);
    let result = cluster.nodes[INGRESS].environment.results.remove(&request_id);
    assert_eq!(result.map(get_text), Some(Ok(String::new())));
}

#[test]
fn request_that_is_lost_with_its_ping_is_repeated_with_the_next_ping() {
    let mut cluster = ScriptedCluster::with_active_host();
    // Slow syncs raise the retransmission timeout above 100 ms.
    for _ in 0..60 {
        cluster.nodes.iter_mut().for_each(|node| node.is_syncing = false);
        let request = cluster.submit_request(INGRESS, create_call(CELL, "append", ""));
        cluster.run_for(120);
        cluster.nodes.iter_mut().for_each(|node| node.is_syncing = true);
        cluster.wait_for_result(request).unwrap();
    }
    cluster.run_for(2000);
    cluster.isolate_nodes(&[INGRESS]);
    let (_, request_id) = cluster.submit_request(INGRESS, create_call(CELL, "append", "b"));
    cluster.run_for(10);
    cluster.isolate_nodes(&[]);
    cluster.run_for(40);
    let result = cluster.nodes[INGRESS].environment.results.get(&request_id).cloned();
    assert_eq!(result.map(get_text), Some(Ok("ab".to_owned())));
}
