//! The effects that commit with a handler's state change.

use cellswarm_types::{EventBatch, EventPosition, FencingToken, PeerStatus, Section};

use crate::cluster::*;
use crate::subscriber::read_batch;

fn read_events(cluster: &mut ScriptedCluster, after: FencingToken) -> EventBatch {
    read_batch(cluster, EventPosition::After(after))
}

#[test]
fn timer_fires_once_after_its_host_dies() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "schedule", "").unwrap();
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster.run_for(5000);
    assert_eq!(cluster.get_record(2).unwrap().1[Section::State].get(b"text").unwrap(), b"a!");
}

#[test]
fn sends_take_effect_once_and_in_order_through_loss_and_failover() {
    let mut cluster = ScriptedCluster::new();
    let mut message_count = 0;
    cluster.set_filter(move |_, _, _| {
        message_count += 1;
        if message_count % 13 == 0 { Action::Drop } else { Action::Deliver }
    });
    for index in 0..200 {
        cluster.nodes[0].is_running = index < 100;
        cluster.submit_request(7, create_call(CELL, "forward", format!("{index},")));
        cluster.run_for(5);
    }
    cluster.run_for(10_000);
    let expected = cluster.call(7, "get", "").unwrap();
    assert_eq!(expected.matches(',').count(), 200);
    assert_eq!(
        get_text(cluster.execute_request(7, create_call("test/sink", "get", ""))),
        Ok(expected)
    );
}

#[test]
fn failed_send_becomes_an_event() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "forward_failure", "").unwrap();
    cluster.run_for(4000);
    let page = read_events(&mut cluster, FencingToken::default());
    assert_eq!(
        page.events.iter().map(|event| &event.name[..]).collect::<Vec<_>>(),
        ["send_failed"]
    );
}

#[test]
fn reader_of_dropped_events_is_told_of_the_gap() {
    let mut cluster = ScriptedCluster::with_active_host();
    for _ in 0..257 {
        cluster.call(0, "emit", "").unwrap();
    }
    let page = read_events(&mut cluster, FencingToken::default());
    assert_eq!((page.events.len(), page.gap.is_some()), (256, true));
    assert!(read_events(&mut cluster, page.events[0].token).gap.is_none());
}

#[test]
fn send_waits_while_the_outbox_of_its_destination_is_full() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "fan_out", "x").unwrap();
    cluster.run_for(10_000);
    let text = get_text(cluster.execute_request(7, create_call("test/sink", "get", "")));
    assert_eq!(text.unwrap().len(), 60 * 60);
}
