//! Sends from [`CELL`], on nodes 0 to 4, to [`SINK`], on nodes 5 to 9.

use std::panic::catch_unwind;

use bytes::Bytes;
use cellswarm_protocol::{Message, Protocol, Settings};
use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::*;
use serde_json::json;

use crate::cluster::*;

pub const SINK: &str = "test/remote";

/// `send` commits the sends that its payload encodes, and `send_later` does so in a timer.
pub fn run_sending_method(Invocation { method, payload, .. }: &Invocation) -> Option<Effects> {
    match method.as_str() {
        "send" => Some(Effects { sends: codec::decode(payload).unwrap(), ..Effects::default() }),
        "send_later" => {
            let timer =
                TimerSetting::new("send", payload.clone(), TimerSchedule::Delay { delay_ms: 0 });
            Some(Effects { timers: vec![("send".into(), Some(timer))], ..Effects::default() })
        }
        _ => None,
    }
}

/// The inbox of [`SINK`] holds one source, and evicts it as soon as it may.
pub fn create_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        let sink = SINK.parse::<CellName>().unwrap().id();
        node.environment.cell_targets.insert(sink, (5..10).map(get_replica).collect());
        if index >= 5 {
            let settings = Settings::new(get_replica(index), 5, 1, 0, 0);
            node.protocol = Protocol::new(Settings { max_inbox_bytes: 30, ..settings }, []);
        }
    }
    for (host, cell) in [(0, CELL), (5, SINK)] {
        cluster.execute_request(host, create_call(cell, "append", "")).unwrap();
    }
    cluster.run_for(2000);
    cluster
}

pub fn create_send(method: &str, payload: &'static str) -> CellSend {
    CellSend::new(SINK.parse().unwrap(), method, payload.into())
}

/// Both callbacks append their argument to the text of the source.
fn create_send_with_callbacks(method: &str, payload: &'static str) -> CellSend {
    let callback = Some("append_quietly".to_owned());
    CellSend { on_reply: callback.clone(), on_error: callback, ..create_send(method, payload) }
}

pub fn commit_sends(cluster: &mut ScriptedCluster, sends: &[CellSend]) {
    cluster.call(0, "send", codec::encode(sends)).unwrap();
}

pub fn read_text(cluster: &mut ScriptedCluster, cell: &str) -> String {
    let ingress = if cell == SINK { 5 } else { 1 };
    get_text(cluster.execute_request(ingress, create_call(cell, "get", ""))).unwrap()
}

fn list_callback_arguments(cluster: &mut ScriptedCluster) -> Vec<serde_json::Value> {
    let text = read_text(cluster, CELL);
    serde_json::Deserializer::from_str(&text).into_iter().map(Result::unwrap).collect()
}

fn count_pending_sends(cluster: &ScriptedCluster) -> usize {
    cluster.get_record(1).unwrap().1[Section::Outbox].len()
}

pub fn drop_receipts(cluster: &mut ScriptedCluster) {
    cluster.set_filter(|from, to, message| match (from, to, message) {
        (5.., 0, Message::Reply(_) | Message::Batch(_)) => Action::Drop,
        _ => Action::Deliver,
    });
}

pub fn heal_network(cluster: &mut ScriptedCluster) {
    cluster.set_filter(|_, _, _| Action::Deliver);
    cluster.run_for(8000);
}

/// Asserts that `scenario` passes, and that it fails with `mutation`.
pub fn assert_only_mutation_fails(mutation: &'static str, scenario: fn()) {
    scenario();
    set_active_mutation(Some(mutation));
    assert!(catch_unwind(scenario).is_err(), "the scenario did not catch {mutation}");
}

#[test]
fn source_is_not_evicted_before_it_has_removed_its_send() {
    assert_only_mutation_fails("evict_pending_source", || {
        let cluster = &mut create_cluster();
        drop_receipts(cluster);
        commit_sends(cluster, &[create_send("append", "x")]);
        cluster.run_for(2000);
        heal_network(cluster);
        assert_eq!((read_text(cluster, SINK).as_str(), count_pending_sends(cluster)), ("x", 0));
    });
}

#[test]
fn delayed_copy_from_an_evicted_source_has_no_effect() {
    assert_only_mutation_fails("ignore_inbox_horizon", || {
        let cluster = &mut create_cluster();
        let mut first_copy = None;
        cluster.set_filter(move |from, _, message| match (from, message) {
            (0, Message::Request(copy)) if first_copy.get_or_insert(copy.clone()) == copy => {
                Action::Delay
            }
            _ => Action::Deliver,
        });
        commit_sends(cluster, &[create_send("append", "x")]);
        cluster.run_for(2000);
        heal_network(cluster);
        commit_sends(cluster, &[create_send("append", "y"), create_send("append", "z")]);
        cluster.run_for(8000);
        assert_eq!(read_text(cluster, SINK), "xyz");
    });
}

#[test]
fn stale_host_does_not_repeat_a_send_after_its_eviction() {
    assert_only_mutation_fails("renew_since_without_confirmation", || {
        let cluster = &mut create_cluster();
        cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
        commit_sends(cluster, &[create_send("append", "x")]);
        cluster.isolate_nodes(&[0]);
        read_text(cluster, CELL);
        cluster.run_for(2000);
        cluster.set_filter(|from, to, _| match (from.min(to), from.max(to)) {
            (0, 1..5) => Action::Drop,
            _ => Action::Deliver,
        });
        cluster.run_for(8000);
        assert_eq!(read_text(cluster, SINK), "x");
    });
}

#[test]
fn many_sources_share_a_full_inbox() {
    let cluster = &mut create_cluster();
    let payload = codec::encode(&vec![create_send("append", "x")]);
    for index in 0..30 {
        cluster.submit_request(0, create_call(&format!("test/source-{index}"), "send", &payload));
    }
    cluster.run_for(40_000);
    assert_eq!(read_text(cluster, SINK).len(), 30);
}

#[test]
fn one_callback_runs_once_and_in_order_through_a_failover() {
    let cluster = &mut create_cluster();
    drop_receipts(cluster);
    let sends = [("append", "1"), ("fail", "ON"), ("append", "2")];
    commit_sends(
        cluster,
        &sends.map(|(method, payload)| create_send_with_callbacks(method, payload)),
    );
    cluster.run_for(2000);
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster.run_for(20_000);
    let expected_arguments = [
        json!({"destination": SINK, "method": "append", "payload": 1, "reply": 1}),
        json!({"destination": SINK, "method": "fail", "payload": "ON", "error": "handler_error", "message": "failed"}),
        json!({"destination": SINK, "method": "append", "payload": 2, "reply": 12}),
    ];
    assert_eq!(list_callback_arguments(cluster), expected_arguments);
}

#[test]
fn reply_that_is_too_large_for_a_callback_undoes_the_run() {
    let cluster = &mut create_cluster();
    cluster.execute_request(5, create_call(SINK, "append", "x".repeat(8192))).unwrap();
    commit_sends(cluster, &[create_send_with_callbacks("append", "y")]);
    cluster.run_for(1000);
    assert_eq!(list_callback_arguments(cluster)[0]["error"], "too_large");
    assert_eq!(read_text(cluster, SINK).len(), 8192);
}

/// The first sends take effect, but their receipts are lost until all have expired.
fn check_that_only_sends_without_effect_expire() {
    let cluster = &mut create_cluster();
    drop_receipts(cluster);
    let send = create_send_with_callbacks("append", "x");
    commit_sends(
        cluster,
        &vec![CellSend { expires_in_ms: Some(1000), on_reply: None, ..send }; 100],
    );
    cluster.run_for(8000);
    assert_eq!(count_pending_sends(cluster), 64);
    heal_network(cluster);
    let arguments = list_callback_arguments(cluster);
    assert!(arguments.iter().all(|argument| argument["error"] == "expired"));
    assert_eq!((read_text(cluster, SINK).len(), arguments.len()), (64, 36));
    assert_eq!(count_pending_sends(cluster), 0);
}

#[test]
fn destination_deduplicates_before_it_checks_the_expiry() {
    assert_only_mutation_fails(
        "expire_before_deduplication",
        check_that_only_sends_without_effect_expire,
    );
}

#[test]
fn source_drops_only_expired_sends_that_were_never_transmitted() {
    assert_only_mutation_fails(
        "expire_transmitted_send",
        check_that_only_sends_without_effect_expire,
    );
}

#[test]
fn send_that_arrives_after_its_expiry_has_no_effect() {
    let cluster = &mut create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    let send = CellSend { expires_in_ms: Some(1000), ..create_send_with_callbacks("append", "on") };
    commit_sends(cluster, &[send, create_send("append", "off")]);
    cluster.run_for(1100);
    heal_network(cluster);
    assert_eq!(list_callback_arguments(cluster)[0]["error"], "expired");
    assert_eq!(read_text(cluster, SINK), "off");
}

#[test]
fn unavailable_destination_delays_no_timer_and_no_other_destination() {
    let cluster = &mut create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    let mut sends = vec![create_send("append_quietly", "x"); 128];
    (0..8).for_each(|_| commit_sends(cluster, &sends));
    assert_eq!(cluster.call(0, "send", codec::encode(&sends[..1])), Err(ErrorCode::OutboxFull));

    sends.push(CellSend::new(OTHER_CELL.parse().unwrap(), "append", Bytes::from("y")));
    for _ in 0..17 {
        cluster.call(0, "send_later", codec::encode(&sends)).unwrap();
        cluster.run_for(50);
    }
    commit_sends(cluster, &sends[128..]);
    cluster.run_for(50);
    assert_eq!((read_text(cluster, OTHER_CELL).len(), count_pending_sends(cluster)), (18, 3072));
    let events = &cluster.get_record(1).unwrap().1[Section::Events];
    let mut failures = events.iter().map(|(_, event)| String::from_utf8_lossy(event));
    assert!(events.len() == 128 && failures.all(|failure| failure.contains("outbox_full")));
    heal_network(cluster);
    assert_eq!((read_text(cluster, SINK).len(), count_pending_sends(cluster)), (3072, 0));
}
