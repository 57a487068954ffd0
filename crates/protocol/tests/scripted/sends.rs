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
/// `send_repeatedly` also appends one byte for each send, and runs again after 10 ms.
pub fn run_sending_method(invocation: &Invocation) -> Option<Effects> {
    let Invocation { method, payload, state, .. } = invocation;
    match method.as_str() {
        "send_repeatedly" => {
            let sends: Vec<CellSend> = codec::decode(payload).unwrap();
            let text = vec![b'x'; state.get(b"text").map_or(0, <[u8]>::len) + sends.len()];
            let timer =
                TimerSetting::new(method, payload.clone(), TimerSchedule::Delay { delay_ms: 10 });
            let timer = TimerSetting { retries_always: true, ..timer };
            let (writes, timers) =
                (vec![("text".into(), Some(text.into()))], vec![("repeat".into(), Some(timer))]);
            Some(Effects { sends, writes, timers, ..Effects::default() })
        }
        "resend" => {
            let send =
                CellSend { on_error: Some(method.clone()), ..create_send("append_quietly", "r") };
            let text = vec![b'r'; state.get(b"resends").map_or(0, <[u8]>::len) + 1];
            let writes = vec![("resends".into(), Some(text.into()))];
            Some(Effects { sends: vec![send], writes, ..Effects::default() })
        }
        "resend_report" => Some(Effects { sends: vec![create_report()], ..Effects::default() }),
        "get_curve" => Some(Effects { reply: vec![b'1'; 7000].into(), ..Effects::default() }),
        "send" => Some(Effects { sends: codec::decode(payload).unwrap(), ..Effects::default() }),
        "send_later" => {
            let timer =
                TimerSetting::new("send", payload.clone(), TimerSchedule::Delay { delay_ms: 0 });
            Some(Effects { timers: vec![("send".into(), Some(timer))], ..Effects::default() })
        }
        _ => crate::send_graphs::run_graph_method(invocation),
    }
}

/// The inbox of [`SINK`] holds one source, and evicts it as soon as it may.
pub fn create_cluster() -> ScriptedCluster {
    create_cluster_with_inbox(30)
}

fn create_cluster_with_inbox(max_inbox_bytes: usize) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        let sink = SINK.parse::<CellName>().unwrap().id();
        node.environment.cell_targets.insert(sink, (5..10).map(get_replica).collect());
        if index >= 5 {
            let settings = Settings::new(get_replica(index), 5, 1, 0, 0);
            node.protocol = Protocol::new(Settings { max_inbox_bytes, ..settings }, []);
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
    assert_only_mutation_fails("ignore_inbox_watermark", || {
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
    assert_eq!((read_text(cluster, OTHER_CELL).len(), count_pending_sends(cluster)), (18, 3200));
    assert!(cluster.get_record(1).unwrap().1[Section::Events].is_empty());
    heal_network(cluster);
    assert_eq!((read_text(cluster, SINK).len(), count_pending_sends(cluster)), (3200, 0));
}

pub fn inspect_cell(cluster: &mut ScriptedCluster, cell: &str) -> CellDescription {
    cluster
        .execute_request(1, create_request(cell, Operation::Inspect))
        .unwrap()
        .decode_body()
        .unwrap()
}

#[test]
fn timer_commits_only_with_its_sends_and_leaves_a_reserve_for_a_final_timer() {
    let cluster = &mut create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    let sends = vec![create_send("append_quietly", "x"); 128];
    cluster.call(0, "send_repeatedly", codec::encode(&sends)).unwrap();
    cluster.run_for(500);
    assert_eq!((read_text(cluster, CELL).len(), count_pending_sends(cluster)), (2560, 2560));
    assert!(inspect_cell(cluster, CELL).timers[0].error.as_ref().unwrap().contains("outbox_full"));

    cluster.call(0, "send_later", codec::encode(&sends[..1])).unwrap();
    cluster.run_for(50);
    assert_eq!(count_pending_sends(cluster), 2561);

    cluster.set_filter(|_, _, _| Action::Deliver);
    let is_retried = (0..160).any(|_| {
        cluster.run_for(100);
        read_text(cluster, CELL).len() > 2560
    });
    assert!(is_retried, "the timer was not retried");
    let cancellation = create_request(CELL, Operation::CancelTimer { name: "repeat".into() });
    cluster.execute_request(0, cancellation).unwrap();
    cluster.run_for(3000);
    let sent_count = read_text(cluster, CELL).len();
    assert_eq!(read_text(cluster, SINK).len(), sent_count + 1);
}

#[test]
fn stalled_destination_holds_back_no_timer_and_each_excess_send_is_reported() {
    let cluster = &mut create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    let mut sends = vec![create_send("append_quietly", "x"); 256];
    // These fill the limit and the reserve of timers that send in bulk.
    for _ in 0..14 {
        cluster.call(0, "send_later", codec::encode(&sends)).unwrap();
        cluster.run_for(400);
    }
    // These fill the reserve of other one-shot timers.
    for _ in 0..64 {
        cluster.call(0, "send_later", codec::encode(&sends[..8])).unwrap();
        cluster.run_for(5);
    }
    sends = vec![create_send_with_callbacks("append", "y"); 2];
    sends.push(CellSend::new(OTHER_CELL.parse().unwrap(), "append", Bytes::from("off")));
    cluster.call(0, "send_later", codec::encode(&sends)).unwrap();
    cluster.run_for(100);
    assert_eq!(read_text(cluster, OTHER_CELL), "off");
    let arguments = list_callback_arguments(cluster);
    assert!(arguments.iter().all(|argument| argument["error"] == "outbox_full"));
    let event_count = cluster.get_record(1).unwrap().1[Section::Events].len();
    assert_eq!((arguments.len(), event_count), (2, 2));
    heal_network(cluster);
    assert_eq!(read_text(cluster, SINK), "x".repeat(16 * 256));
}

#[test]
fn pause_of_the_source_does_not_count_as_a_stall_of_its_destination() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let sends = vec![create_send("defer", ""); 128];
    cluster.call(0, "send_repeatedly", codec::encode(&sends)).unwrap();
    cluster.run_for(500);
    for (is_running, duration_ms) in [(false, 6000), (true, 500)] {
        cluster.nodes.iter_mut().for_each(|node| node.is_running = is_running);
        cluster.run_for(duration_ms);
    }
    assert_eq!((read_text(cluster, CELL).len(), count_pending_sends(cluster)), (2560, 2560));
}

/// Returns a cluster in which [`SINK`] is stalled, with a callback's limit and half its reserve used.
fn create_cluster_with_stalled_sink() -> ScriptedCluster {
    let mut cluster = create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    let sends = vec![create_send("append_quietly", "x"); 256];
    for _ in 0..13 {
        cluster.call(0, "send_later", codec::encode(&sends)).unwrap();
        cluster.run_for(500);
    }
    cluster
}

#[test]
#[should_panic(expected = "known issue: the timer has committed without its send")]
fn known_issue_timer_commits_without_its_send_to_a_stalled_destination() {
    let cluster = &mut create_cluster_with_stalled_sink();
    let sends = codec::encode(&vec![create_send("append_quietly", "y"); 128]);
    let setting =
        TimerSetting::new("send_repeatedly", sends.into(), TimerSchedule::Delay { delay_ms: 0 });
    cluster.call(0, "set_timer", codec::encode(&("repeat", Some(setting)))).unwrap();
    cluster.run_for(100);
    let cancellation = create_request(CELL, Operation::CancelTimer { name: "repeat".into() });
    cluster.execute_request(0, cancellation).unwrap();
    heal_network(cluster);
    assert!(read_text(cluster, SINK).matches('y').count() <= read_text(cluster, CELL).len());
    assert_eq!(
        read_text(cluster, SINK).matches('y').count(),
        read_text(cluster, CELL).len(),
        "known issue: the timer has committed without its send"
    );
}

/// Makes `count` callbacks run the method `resend`.
fn start_resends(cluster: &mut ScriptedCluster, count: usize) {
    let send = CellSend::new(OTHER_CELL.parse().unwrap(), "append_quietly", Bytes::new());
    commit_sends(cluster, &vec![CellSend { on_reply: Some("resend".into()), ..send }; count]);
    cluster.run_for(500);
}

#[test]
fn callbacks_leave_a_reserve_for_a_final_timer() {
    let cluster = &mut create_cluster_with_stalled_sink();
    (0..2).for_each(|_| start_resends(cluster, 256));
    let pending_count = count_pending_sends(cluster);
    cluster.call(0, "send_later", codec::encode(&vec![create_send("append", "off")])).unwrap();
    cluster.run_for(100);
    assert_eq!(count_pending_sends(cluster), pending_count + 1);
}

#[test]
fn callback_that_repeats_a_refused_send_is_retried_after_a_delay() {
    let cluster = &mut create_cluster_with_stalled_sink();
    start_resends(cluster, 256);
    start_resends(cluster, 1);
    let firing_count = cluster.sum_statistic(|statistics| statistics.timer_firings_total);
    assert!(firing_count < 600, "{firing_count} firings");
    heal_network(cluster);
    assert_eq!(read_text(cluster, SINK).matches('r').count(), 257);
}

#[test]
fn callback_that_repeats_a_refused_send_commits_with_a_growing_delay() {
    let cluster = &mut create_cluster_with_stalled_sink();
    let count_runs = |cluster: &ScriptedCluster| {
        cluster.get_record(1).unwrap().1[Section::State].get(b"resends").unwrap().len()
    };
    start_resends(cluster, 360);
    let refused_count =
        inspect_cell(cluster, CELL).timers.iter().filter(|timer| timer.method == "resend").count();
    assert!(refused_count > 0);
    assert_eq!(count_runs(cluster), 360 + refused_count);
    // The further runs are due after 1, 3 and 7 s.
    cluster.run_for(5000);
    assert_eq!(count_runs(cluster), 360 + 3 * refused_count);
}

/// Commits `send_count` sends like the publish `sequence` of an MQTT connection at swarm time 0.
fn publish_sends(
    cluster: &mut ScriptedCluster,
    sequence: u64,
    send_count: usize,
) -> Result<(), ErrorCode> {
    let kind = SenderKind::Connection { issued_at_s: 0, predecessor: None };
    let message_id = Some(MessageId { kind, ..MessageId::new(SenderId(1), sequence) });
    let payload = codec::encode(&vec![create_send("defer", ""); send_count]);
    let request = Request { message_id, ..create_call(CELL, "send", payload) };
    get_text(cluster.execute_request(0, request)).map(drop)
}

/// Lets [`SINK`] complete one send in each second.
fn drain_outbox_slowly(cluster: &mut ScriptedCluster, duration_s: usize) {
    for _ in 0..duration_s {
        finish_deferred_run(cluster);
        cluster.run_for(1000);
    }
}

#[test]
fn publish_waits_for_a_draining_outbox_and_fails_for_a_stalled_one() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    (0..10).for_each(|sequence| publish_sends(cluster, sequence, 256).unwrap());
    drain_outbox_slowly(cluster, 10);
    assert_eq!(publish_sends(cluster, 10, 11), Err(ErrorCode::Overloaded));
    drain_outbox_slowly(cluster, 1);
    assert_eq!(publish_sends(cluster, 10, 11), Ok(()));
    cluster.run_for(5000);
    assert_eq!(publish_sends(cluster, 11, 1), Err(ErrorCode::OutboxFull));
    drain_outbox_slowly(cluster, 1);
    assert_eq!(publish_sends(cluster, 11, 1), Err(ErrorCode::OutboxFull));
}

#[test]
fn timer_that_outruns_its_destination_loses_no_send_and_blocks_no_publish() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let sends = vec![create_send("defer", ""); 128];
    cluster.call(0, "send_repeatedly", codec::encode(&sends)).unwrap();
    cluster.run_for(500);
    assert_eq!(publish_sends(cluster, 0, 1), Ok(()));
    drain_outbox_slowly(cluster, 10);
    assert_eq!((read_text(cluster, CELL).len(), count_pending_sends(cluster)), (2560, 2551));
    assert_eq!(publish_sends(cluster, 1, 1), Ok(()));
}

#[test]
fn failed_callbacks_hold_back_no_timer() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let sends = vec![create_send_with_failing_callback(); 128];
    commit_sends(cluster, &sends);
    cluster.run_for(2500);
    let setting = TimerSetting::new(
        "send_repeatedly",
        codec::encode(&sends[..1]).into(),
        TimerSchedule::Delay { delay_ms: 0 },
    );
    cluster.call(0, "set_timer", codec::encode(&("repeat", Some(setting)))).unwrap();
    cluster.run_for(100);
    assert!(read_text(cluster, CELL).len() > 5);
}

fn create_expiring_send(method: &str) -> CellSend {
    CellSend { expires_in_ms: Some(1000), ..create_send_with_callbacks(method, "on") }
}

/// Supplies the outcome of the deferred run of [`SINK`], which sets its text.
fn finish_deferred_run(cluster: &mut ScriptedCluster) {
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[5];
    let run_id = environment.deferred_run_ids.pop().unwrap();
    let effects =
        Effects { writes: vec![("text".into(), Some("on".into()))], ..Effects::default() };
    protocol.handle_run_outcome(environment, run_id, RunOutcome::new(1, Ok(effects)));
}

fn assert_send_expired(cluster: &mut ScriptedCluster) {
    heal_network(cluster);
    assert_eq!(read_text(cluster, SINK), "");
    assert_eq!(list_callback_arguments(cluster)[0]["error"], "expired");
}

/// Leaves [`SINK`] its host and one follower.
fn isolate_sink_followers(cluster: &mut ScriptedCluster) {
    cluster.isolate_nodes(&[7, 8, 9]);
}

#[test]
fn send_that_expires_during_its_run_has_no_effect() {
    for run_duration_ms in [900, 1100] {
        let cluster = &mut create_cluster();
        commit_sends(cluster, &[create_expiring_send("defer")]);
        cluster.run_for(run_duration_ms);
        finish_deferred_run(cluster);
        if run_duration_ms > 1000 {
            assert_send_expired(cluster);
        } else {
            assert_eq!(read_text(cluster, SINK), "on");
        }
    }
}

#[test]
fn send_with_an_expiry_is_not_proposed_without_a_majority() {
    for is_deferred in [false, true] {
        let cluster = &mut create_cluster();
        // The check of this send must not cover the next one.
        commit_sends(
            cluster,
            &[CellSend { expires_in_ms: Some(1000), ..create_send("append", "") }],
        );
        cluster.run_for(30);
        if is_deferred {
            commit_sends(cluster, &[create_expiring_send("defer")]);
            cluster.run_for(30);
            isolate_sink_followers(cluster);
            finish_deferred_run(cluster);
        } else {
            isolate_sink_followers(cluster);
            commit_sends(cluster, &[create_expiring_send("append")]);
        }
        cluster.run_for(4000);
        assert_send_expired(cluster);
    }
}

#[test]
fn send_with_an_expiry_is_not_proposed_while_the_disks_of_a_majority_stall() {
    let cluster = &mut create_cluster();
    (7..10).for_each(|index| cluster.nodes[index].is_syncing = false);
    commit_sends(cluster, &[create_expiring_send("append")]);
    cluster.run_for(4000);
    (7..10).for_each(|index| cluster.nodes[index].is_syncing = true);
    assert_send_expired(cluster);
}

#[test]
#[should_panic(expected = "known issue: the send took effect after its expiry")]
fn known_issue_send_commits_late_if_the_majority_is_lost_during_its_commit() {
    let cluster = &mut create_cluster();
    let send = codec::encode(&vec![create_expiring_send("append")]);
    cluster.submit_request(0, create_call(CELL, "send", send));
    let sink = SINK.parse::<CellName>().unwrap().id();
    let is_proposed = (0..1000).any(|_| {
        cluster.run_for(1);
        let (_, value) = &cluster.nodes[5].environment.replay_cells(|cell| cell == sink)[&sink];
        value.as_ref().unwrap()[Section::State].get(b"text") == Some(b"on")
    });
    assert!(is_proposed, "the host has not proposed the send");
    (7..10).for_each(|index| cluster.nodes[index].is_syncing = false);
    cluster.run_for(4000);
    assert!(list_callback_arguments(cluster).is_empty());
    (7..10).for_each(|index| cluster.nodes[index].is_syncing = true);
    cluster.run_for(3000);
    assert!(matches!(&*read_text(cluster, SINK), "" | "on"));
    assert_eq!(read_text(cluster, SINK), "", "known issue: the send took effect after its expiry");
}

#[test]
fn sends_with_an_expiry_share_confirmation_rounds() {
    let cluster = &mut create_cluster();
    let send = CellSend { expires_in_ms: Some(1000), ..create_send("append", "x") };
    commit_sends(cluster, &vec![send; 60]);
    cluster.run_for(50);
    assert_eq!(count_pending_sends(cluster), 0);
    assert_eq!(read_text(cluster, SINK).len(), 60);
}

#[test]
fn sources_that_release_no_outcomes_block_no_other_source() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let commit_sends_of = |cluster: &mut ScriptedCluster, source: &str, sends: &[CellSend]| {
        cluster.execute_request(0, create_call(source, "send", codec::encode(sends))).unwrap();
    };
    // Only the source with this target gets its receipts.
    let other_cell = OTHER_CELL.parse::<CellName>().unwrap().id();
    for node in &mut cluster.nodes {
        node.environment.cell_targets.insert(other_cell, [1, 2, 3, 4, 5].map(get_replica).into());
    }
    drop_receipts(cluster);
    for index in 0..10 {
        let sends = vec![create_send_with_callbacks("get_curve", ""); 64];
        commit_sends_of(cluster, &format!("test/bed-{index}"), &sends);
    }
    cluster.run_for(3000);
    let callback = Some("append_quietly".to_owned());
    let mut sends = vec![create_send("append", "x"); 20];
    sends.extend(vec![CellSend { on_reply: callback, ..create_send("append", "y") }; 20]);
    cluster.execute_request(1, create_call(OTHER_CELL, "send", codec::encode(&sends))).unwrap();
    cluster.run_for(1000);
    assert_eq!(read_text(cluster, SINK).len(), 40);
    assert_eq!(inspect_cell(cluster, OTHER_CELL).outbox_count, 0);
}

fn create_send_with_failing_callback() -> CellSend {
    CellSend { on_reply: Some("fail".into()), ..create_send("get_curve", "") }
}

#[test]
fn failed_callbacks_block_no_other_send() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    commit_sends(cluster, &vec![create_send_with_failing_callback(); 80]);
    commit_sends(cluster, &vec![create_send_with_callbacks("append", "x"); 80]);
    cluster.run_for(2000);
    assert_eq!((read_text(cluster, SINK).len(), list_callback_arguments(cluster).len()), (80, 80));

    let failing_send = create_send_with_failing_callback();
    commit_sends(cluster, std::slice::from_ref(&failing_send));
    let other_send = CellSend { destination: OTHER_CELL.parse().unwrap(), ..failing_send };
    commit_sends(cluster, &[other_send, create_send_with_callbacks("append", "y")]);
    cluster.run_for(500);
    assert_eq!((list_callback_arguments(cluster).len(), count_pending_sends(cluster)), (81, 0));
}

#[test]
fn failed_callbacks_are_bounded_and_leave_capacity_for_other_destinations() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    commit_sends(cluster, &vec![create_send_with_failing_callback(); 256]);
    cluster.run_for(2500);
    let timer_bytes = cluster.get_record(1).unwrap().1[Section::Timers].byte_count();
    assert!((1000 << 10..1050 << 10).contains(&timer_bytes), "{timer_bytes} bytes");
    let send = CellSend {
        destination: OTHER_CELL.parse().unwrap(),
        ..create_send_with_callbacks("append", "x")
    };
    commit_sends(cluster, &vec![send; 80]);
    cluster.run_for(1000);
    assert_eq!(list_callback_arguments(cluster).len(), 80);
}

#[test]
fn burst_of_failed_callbacks_blocks_no_send_and_drops_the_oldest_with_a_report() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let mut sends = vec![create_send_with_failing_callback(); 255];
    sends.push(create_send("append", "off"));
    commit_sends(cluster, &sends);
    cluster.run_for(4000);
    assert_eq!(read_text(cluster, SINK), "off");
    let CellDescription { timers, errors, .. } = inspect_cell(cluster, CELL);
    let drops = errors.iter().find(|error| error.code == ErrorCode::StateTooLarge).unwrap();
    let drop_count = drops.count as usize;
    assert_eq!(drop_count + timers.len(), 255);
    assert_eq!(timers[0].name, format!("$send-{drop_count:016x}"));
    let (_, value) = cluster.get_record(1).unwrap();
    let mut events = value[Section::Events].iter().map(|(_, entry)| Event::decode_entry(entry));
    assert!(events.any(|event| event.unwrap().name == "callback_dropped"));
}

#[test]
fn refused_sends_displace_no_callback_that_has_not_failed() {
    let cluster = &mut create_cluster_with_stalled_sink();
    let send = CellSend { on_error: Some("get".into()), ..create_send("get", "") };
    let (sends, schedule) =
        (codec::encode(&vec![send; 256]), TimerSchedule::Delay { delay_ms: 500 });
    let setting = TimerSetting::new("send", sends.into(), schedule);
    let setting = Some(TimerSetting { retries_always: true, ..setting });
    for index in 0..10 {
        cluster.call(0, "set_timer", codec::encode(&(format!("poll{index}"), &setting))).unwrap();
    }
    // The pause makes all timers due at once.
    for (is_running, duration_ms) in [(false, 600), (true, 1000)] {
        cluster.nodes.iter_mut().for_each(|node| node.is_running = is_running);
        cluster.run_for(duration_ms);
    }
    let errors = inspect_cell(cluster, CELL).errors;
    assert!(
        errors.iter().all(|error| !error.message.contains("was dropped")),
        "an onError was dropped before its first run"
    );
}

#[test]
fn callback_table_above_its_limit_keeps_its_size() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    set_active_mutation(Some("omit_callback_limit"));
    commit_sends(cluster, &vec![create_send_with_failing_callback(); 200]);
    cluster.run_for(3000);
    set_active_mutation(None);
    (0..5).for_each(|index| cluster.restart_node(index));
    cluster.run_for(8000);
    assert_eq!(inspect_cell(cluster, CELL).timers.len(), 200);
    commit_sends(cluster, &[create_send_with_failing_callback()]);
    cluster.run_for(1000);
    assert_eq!(inspect_cell(cluster, CELL).timers.len(), 200);
}

/// Requests 200 large replies from `cell_count` cells. Each callback sends to [`SINK`], which is slow.
fn assert_no_waiting_callback_is_dropped(cell_count: usize) {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let slow_sends = codec::encode(&vec![create_send("defer", ""); 256]);
    for _ in 0..14 {
        cluster.call(0, "send_later", &slow_sends).unwrap();
        cluster.run_for(20);
    }
    let requests = Vec::from_iter((0..200).map(|index| {
        let cell = format!("test/bed{}", index % cell_count).parse().unwrap();
        CellSend { on_reply: Some("resend".into()), ..CellSend::new(cell, "get_curve", "".into()) }
    }));
    commit_sends(cluster, &requests);
    drain_outbox_slowly(cluster, 10);
    let CellDescription { timers, errors, .. } = inspect_cell(cluster, CELL);
    assert!(!timers.is_empty(), "no callback waits");
    assert!(errors.iter().all(|error| error.source != ErrorSource::Send), "{errors:?}");
}

#[test]
fn callbacks_that_wait_for_a_slow_destination_are_not_dropped() {
    assert_only_mutation_fails("ignore_waiting_callbacks", || {
        assert_no_waiting_callback_is_dropped(1)
    });
}

#[test]
fn waiting_callbacks_of_many_destinations_are_not_dropped() {
    assert_only_mutation_fails("ignore_waiting_callbacks", || {
        assert_no_waiting_callback_is_dropped(200)
    });
}

#[test]
fn send_waits_for_a_destination_whose_node_is_full() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let protocol = &mut cluster.nodes[0].protocol;
    let max_replica_count = Some(protocol.count_stored_cells());
    protocol.set_memory_state(cellswarm_types::memory::MemoryState {
        max_replica_count,
        is_under_pressure: false,
    });
    commit_sends(cluster, &[create_send("append", "x")]);
    cluster.run_for(1000);
    cluster.nodes[0].protocol.set_memory_state(Default::default());
    cluster.run_for(2000);
    assert_eq!(read_text(cluster, SINK), "x");
}

#[test]
fn failed_or_read_only_run_does_not_create_a_deleted_cell() {
    let cluster = &mut create_cluster();
    let deletion = create_request(SINK, Operation::Delete { is_forced: false });
    cluster.execute_request(5, deletion).unwrap();
    let read = create_send_with_callbacks("get", "");
    let read_of_new_cell = CellSend { destination: OTHER_CELL.parse().unwrap(), ..read.clone() };
    commit_sends(cluster, &[read, read_of_new_cell, create_send_with_callbacks("fail", "")]);
    cluster.run_for(500);
    assert_eq!(list_callback_arguments(cluster).len(), 3);
    assert!(inspect_cell(cluster, SINK).is_deleted && inspect_cell(cluster, OTHER_CELL).is_deleted);

    let result = cluster.execute_request(5, create_call(SINK, "fail", ""));
    assert_eq!(get_text(result), Err(ErrorCode::HandlerError));
    assert!(inspect_cell(cluster, SINK).is_deleted);
    cluster.execute_request(5, create_call(SINK, "append", "x")).unwrap();
    assert!(!inspect_cell(cluster, SINK).is_deleted);
}

#[test]
fn forced_deletion_keeps_a_callback_that_has_not_run() {
    let cluster = &mut create_cluster();
    commit_sends(cluster, &[create_send_with_callbacks("append", "x")]);
    cluster.nodes[0].environment.is_engine_busy = true;
    cluster.run_for(100);
    assert_eq!(inspect_cell(cluster, CELL).timers.len(), 1);
    cluster
        .execute_request(0, create_request(CELL, Operation::Delete { is_forced: true }))
        .unwrap();
    cluster.nodes[0].environment.is_engine_busy = false;
    cluster.run_for(100);
    assert_eq!(list_callback_arguments(cluster).len(), 1);
}

#[test]
fn source_that_was_set_back_gets_no_invented_reply() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    drop_receipts(cluster);
    commit_sends(cluster, &[create_send_with_callbacks("fail", "")]);
    cluster.run_for(100);
    let log_lengths = [0, 1, 2, 3, 4].map(|index| cluster.nodes[index].environment.synced_count);
    heal_network(cluster);
    commit_sends(cluster, &[create_send("append", "x")]);
    cluster.run_for(100);
    for (index, log_length) in log_lengths.into_iter().enumerate() {
        cluster.nodes[index].environment.synced_count = log_length;
        cluster.restart_node(index);
    }
    cluster.run_for(8000);
    assert_eq!((read_text(cluster, CELL).as_str(), count_pending_sends(cluster)), ("", 0));
    assert_eq!(inspect_cell(cluster, CELL).errors[0].code, ErrorCode::AlreadyApplied);
}

#[test]
fn failed_send_does_not_list_its_deleted_source_again() {
    let cluster = &mut create_cluster();
    drop_receipts(cluster);
    commit_sends(cluster, &[create_send("fail", "")]);
    cluster
        .execute_request(0, create_request(CELL, Operation::Delete { is_forced: true }))
        .unwrap();
    heal_network(cluster);
    assert!(inspect_cell(cluster, CELL).is_deleted);
}

fn partition_source_from_sink(cluster: &mut ScriptedCluster) {
    cluster.set_filter(
        |from, to, _| if (from < 5) == (to < 5) { Action::Deliver } else { Action::Drop },
    );
}

/// Timers of both cells send `run_count` times 256 requests in a partition. Returns the counts of responses.
fn count_responses_after_partition(run_count: usize) -> [usize; 2] {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    partition_source_from_sink(cluster);
    for (host, cell, peer) in [(0, CELL, SINK), (5, SINK, CELL)] {
        let response = CellSend::new(cell.parse().unwrap(), "append_quietly", "x".into());
        let request =
            CellSend::new(peer.parse().unwrap(), "send", codec::encode(&vec![response]).into());
        let requests = codec::encode(&vec![request; 256]);
        for _ in 0..run_count {
            cluster
                .execute_request(host, create_call(cell, "send_later", requests.clone()))
                .unwrap();
            cluster.run_for(20);
        }
    }
    assert_eq!(count_pending_sends(cluster), run_count * 256);
    heal_network(cluster);
    cluster.run_for(20_000);
    assert!(list_deadlocked_cells(cluster).is_empty());
    [CELL, SINK].map(|cell| read_text(cluster, cell).len())
}

fn list_deadlocked_cells(cluster: &ScriptedCluster) -> Vec<String> {
    cluster.nodes.iter().flat_map(|node| node.protocol.get_statistics().deadlocked_cells).collect()
}

/// Each of `cells` gets 2,304 requests for the next one, which travel around the cycle back to it. The
/// last hop also makes `further_sends`. Asserts that all arrive.
fn assert_cycle_drains(cells: &[&str], further_sends: &[CellSend]) {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    for cell in cells {
        cluster.execute_request(0, create_call(cell, "append", "")).unwrap();
    }
    partition_source_from_sink(cluster);
    for (index, &cell) in cells.iter().enumerate() {
        let mut sends = further_sends.to_vec();
        sends.push(CellSend::new(cell.parse().unwrap(), "append_quietly", "x".into()));
        for offset in (1..cells.len()).rev() {
            let destination = cells[(index + offset) % cells.len()].parse().unwrap();
            sends = vec![CellSend::new(destination, "send", codec::encode(&sends).into())];
        }
        let request = create_call(cell, "send_later", codec::encode(&vec![sends.remove(0); 256]));
        for _ in 0..9 {
            cluster.execute_request(if cell == SINK { 5 } else { 0 }, request.clone()).unwrap();
            cluster.run_for(20);
        }
    }
    heal_network(cluster);
    cluster.run_for(20_000);
    for cell in cells {
        assert_eq!(read_text(cluster, cell).len(), 9 * 256, "{cell}");
    }
    assert!(list_deadlocked_cells(cluster).is_empty());
}

#[test]
fn cycle_of_three_cells_drains_after_a_partition() {
    assert_cycle_drains(&[CELL, SINK, OTHER_CELL], &[]);
}

#[test]
fn cells_that_answer_each_other_and_a_further_cell_drain_after_a_partition() {
    let record = CellSend::new(OTHER_CELL.parse().unwrap(), "append_quietly", "".into());
    assert_cycle_drains(&[CELL, SINK], &[record]);
}

#[test]
fn cells_that_answer_each_other_drain_the_outboxes_that_their_timers_have_filled() {
    assert_eq!(count_responses_after_partition(12), [12 * 256; 2]);
}

#[test]
fn cells_that_answer_each_other_drain_after_their_timers_have_used_the_reserve() {
    assert_eq!(count_responses_after_partition(13), [13 * 256; 2]);
}

#[test]
fn forwarded_sends_leave_the_reserve_of_timers_at_a_deferring_destination() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let create_forward = |cell: &str, sends: Vec<CellSend>| {
        CellSend::new(cell.parse().unwrap(), "send", codec::encode(&sends).into())
    };
    let record = CellSend::new("test/archive".parse().unwrap(), "defer", "".into());
    let records = codec::encode(&vec![record.clone(); 256]);
    for _ in 0..12 {
        cluster.execute_request(5, create_call(SINK, "send_later", records.clone())).unwrap();
        cluster.run_for(20);
    }
    let reading = create_forward(CELL, vec![create_forward(SINK, vec![record]); 64]);
    let readings = create_call(OTHER_CELL, "send", codec::encode(&vec![reading; 50]));
    cluster.execute_request(0, readings).unwrap();
    cluster.run_for(5000);
    assert_eq!(count_pending_sends(cluster), 3072);
}

#[test]
fn stalled_destinations_that_fill_the_outbox_block_no_other_destination() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let sends: Vec<_> = (0..256)
        .map(|index| {
            CellSend::new(format!("test/log{}", index % 8).parse().unwrap(), "defer", "".into())
        })
        .collect();
    for _ in 0..35 {
        cluster.call(0, "send_later", codec::encode(&sends)).unwrap();
        cluster.run_for(20);
    }
    cluster.run_for(6000);
    assert_eq!(count_pending_sends(cluster), 35 * 256);
    assert_eq!(cluster.call(0, "send", codec::encode(&sends[..1])), Err(ErrorCode::OutboxFull));
    for method in ["send", "send_later"] {
        cluster.call(0, method, codec::encode(&vec![create_send("append", "x")])).unwrap();
    }
    cluster.run_for(500);
    assert_eq!(read_text(cluster, SINK), "xx");
}

#[test]
fn stalled_destinations_leave_a_part_of_the_reserve_to_other_destinations() {
    assert_only_mutation_fails("stalled_sends_fill_reserve", || {
        let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
        let sends = Vec::from_iter((0..16).map(|index| {
            CellSend::new(format!("test/log{index}").parse().unwrap(), "defer", "".into())
        }));
        commit_sends(cluster, &sends);
        // An outbox is scanned for stalled destinations once it is large.
        (0..2).for_each(|_| commit_sends(cluster, &vec![sends[0].clone(); 256]));
        cluster.run_for(6000);
        for send in sends {
            for send_count in (0..=8).rev().map(|exponent| 1 << exponent) {
                let payload = codec::encode(&vec![send.clone(); send_count]);
                while cluster.call(0, "send", payload.clone()).is_ok() {}
            }
        }
        assert!(count_pending_sends(cluster) >= 4096);
        commit_sends(cluster, &vec![create_send("append", "x"); 64]);
        cluster.run_for(1000);
        assert_eq!(read_text(cluster, SINK).len(), 64);
    });
}

#[test]
fn responses_to_a_cell_that_waits_for_a_third_leave_the_reserve_of_timers() {
    let cluster = &mut create_cluster_with_inbox(Settings::DEFAULT_MAX_INBOX_BYTES);
    let create_forward = |cell: &str, sends: Vec<CellSend>| {
        CellSend::new(cell.parse().unwrap(), "send", codec::encode(&sends).into())
    };
    let record = CellSend::new("test/archive".parse().unwrap(), "defer", "".into());
    let records = codec::encode(&vec![record.clone(); 256]);
    for _ in 0..12 {
        cluster.execute_request(5, create_call(SINK, "send_later", records.clone())).unwrap();
        cluster.run_for(20);
    }
    let poll = create_forward(CELL, vec![create_forward(SINK, vec![record]); 64]);
    cluster.execute_request(5, create_call(SINK, "send", codec::encode(&vec![poll; 50]))).unwrap();
    cluster.run_for(8000);
    let response_count = count_pending_sends(cluster);
    assert_eq!(response_count, 3072);

    let sends = codec::encode(&vec![create_send("append_quietly", "y")]);
    let setting =
        TimerSetting::new("send_repeatedly", sends.into(), TimerSchedule::Delay { delay_ms: 0 });
    cluster.call(0, "set_timer", codec::encode(&("repeat", Some(setting)))).unwrap();
    cluster.run_for(100);
    assert!(!read_text(cluster, CELL).is_empty(), "the timer has not committed");
    assert!(
        count_pending_sends(cluster) > response_count,
        "responses have taken the reserve of timers"
    );
}

/// Returns a send of 4,000 bytes whose `on_error` repeats it.
fn create_report() -> CellSend {
    CellSend {
        payload: vec![b'x'; 4000].into(),
        on_error: Some("resend_report".into()),
        ..create_send("append_quietly", "")
    }
}

#[test]
fn resending_callbacks_stop_no_periodic_timer() {
    let cluster = &mut create_cluster_with_stalled_sink();
    let schedule = TimerSchedule::Period { delay_ms: 0, period_ms: 100 };
    let setting =
        TimerSetting::new("send", codec::encode(&vec![create_report(); 10]).into(), schedule);
    cluster.call(0, "set_timer", codec::encode(&("report", Some(setting)))).unwrap();
    let get_timer_error = |cluster: &mut ScriptedCluster| {
        let timers = inspect_cell(cluster, CELL).timers;
        timers.into_iter().find(|timer| timer.method == "send").unwrap().error
    };
    for _ in 0..12 {
        cluster.run_for(500);
        assert_eq!(get_timer_error(cluster), None);
    }
    assert!(cluster.get_record(1).unwrap().1[Section::Timers].byte_count() < 1100 << 10);
    let errors = inspect_cell(cluster, CELL).errors;
    assert!(errors.iter().any(|error| error.message.contains("was dropped")), "{errors:?}");
}
