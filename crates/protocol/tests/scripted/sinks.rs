//! Sends from [`CELL`] to HTTP endpoints, whose outcomes each test supplies.

use cellswarm_protocol::Message;
use cellswarm_types::*;

use crate::cluster::*;
use crate::sends::{SINK, commit_sends, create_cluster, create_send, inspect_cell, read_text};

fn create_post(sink: &str, payload: &'static str) -> CellSend {
    let callback = Some("append_quietly".to_owned());
    let send = CellSend::new(CellName::new_sink(sink).unwrap(), SINK_METHOD, payload.into());
    CellSend { on_reply: callback.clone(), on_error: callback, ..send }
}

/// Returns the only attempt that node `index` has started after a pause.
#[track_caller]
fn take_attempt(cluster: &mut ScriptedCluster, index: usize) -> SinkAttempt {
    cluster.run_for(1000);
    let attempts = &mut cluster.nodes[index].environment.sink_attempts;
    assert_eq!(attempts.len(), 1, "{attempts:?}");
    attempts.remove(0)
}

fn finish_attempt(
    cluster: &mut ScriptedCluster,
    index: usize,
    outcome: SinkOutcome,
) -> SinkAttempt {
    let (attempt, node) = (take_attempt(cluster, index), &mut cluster.nodes[index]);
    node.protocol.handle_sink_outcome(&mut node.environment, attempt.id, outcome);
    attempt
}

fn list_error_codes(cluster: &mut ScriptedCluster) -> Vec<String> {
    cluster.run_for(1000);
    let text = read_text(cluster, CELL);
    let arguments = serde_json::Deserializer::from_str(&text).into_iter::<serde_json::Value>();
    arguments.map(|argument| argument.unwrap()["error"].as_str().unwrap_or("").to_owned()).collect()
}

fn create_expiry_outcome() -> SinkOutcome {
    SinkOutcome::Finished(Err(create_send_expiry_error()))
}

#[test]
fn posts_start_after_their_commit_and_one_at_a_time() {
    let cluster = &mut create_cluster();
    cluster.set_filter(|_, to, _: &Message| if to == 0 { Action::Drop } else { Action::Deliver });
    let sends = codec::encode(&vec![create_post("pager", "1"), create_post("pager", "2")]);
    cluster.submit_request(0, create_call(CELL, "send", sends));
    cluster.run_for(200);
    assert!(cluster.nodes[0].environment.sink_attempts.is_empty());
    cluster.set_filter(|_, _, _| Action::Deliver);

    let outcomes =
        [SinkOutcome::Failed { may_have_arrived: true }, SinkOutcome::Finished(Ok("{}".into()))];
    let [first, retry] = outcomes.map(|outcome| finish_attempt(cluster, 0, outcome));
    let second = take_attempt(cluster, 0);
    assert_eq!([first.payload, retry.payload, second.payload], ["1", "1", "2"]);
    assert_eq!([first.is_retry, retry.is_retry, second.is_retry], [false, true, false]);
    assert!(first.idempotency_key == retry.idempotency_key);
    assert!(first.idempotency_key != second.idempotency_key);
    assert_eq!(list_error_codes(cluster), [""]);
}

#[test]
fn expiry_means_no_effect_only_if_no_attempt_can_have_arrived() {
    let cluster = &mut create_cluster();
    for may_have_arrived in [false, true] {
        commit_sends(cluster, &[create_post("pager", "1")]);
        finish_attempt(cluster, 0, SinkOutcome::Failed { may_have_arrived });
        finish_attempt(cluster, 0, SinkOutcome::Failed { may_have_arrived: false });
        finish_attempt(cluster, 0, create_expiry_outcome());
        cluster.run_for(500);
    }
    let expiring_post = CellSend { expires_in_ms: Some(100), ..create_post("pager", "2") };
    commit_sends(cluster, &[create_post("pager", "1"), expiring_post]);
    finish_attempt(cluster, 0, SinkOutcome::Deferred);
    cluster.run_for(2000);
    assert_eq!(list_error_codes(cluster), ["expired", "outcome_unknown", "expired"]);
}

#[test]
fn next_host_repeats_a_post_with_its_key() {
    let cluster = &mut create_cluster();
    commit_sends(cluster, &[create_post("pager", "1")]);
    let first = take_attempt(cluster, 0);
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    read_text(cluster, CELL);
    let index = (1..5).find(|&index| {
        cluster.run_for(200);
        !cluster.nodes[index].environment.sink_attempts.is_empty()
    });
    let retry = finish_attempt(cluster, index.unwrap(), create_expiry_outcome());
    assert_eq!(retry.idempotency_key, first.idempotency_key);
    assert!(list_error_codes(cluster) == ["outcome_unknown"], "a transmitted post had no effect");
}

#[test]
#[cfg(debug_assertions)]
fn mutation_of_inherited_posts_is_caught() {
    let scenario = next_host_repeats_a_post_with_its_key;
    assert_caught_mutation((scenario, "ignore_earlier_sink_attempts", "had no effect"));
}

#[test]
fn dead_sinks_fail_no_run_and_leave_room_for_other_sends() {
    let cluster = &mut create_cluster();
    for sink in ["first", "second"] {
        let post = CellSend { on_reply: None, on_error: None, ..create_post(sink, "1") };
        (0..6).for_each(|_| commit_sends(cluster, &vec![post.clone(); 256]));
    }
    assert_eq!(cluster.get_record(0).unwrap().1[Section::Outbox].len(), 1024 + 512);
    cluster.nodes[0].environment.sink_attempts.clear();
    let sends = [create_post("first", "2"), create_post("pager", "3"), create_send("append", "x")];
    commit_sends(cluster, &sends);
    assert_eq!(take_attempt(cluster, 0).payload, "3");
    assert_eq!(
        (list_error_codes(cluster), read_text(cluster, SINK)),
        (vec!["outbox_full".into()], "x".into())
    );
}

#[test]
fn calls_that_overflow_a_dead_sink_delay_no_timer_and_drop_no_callback() {
    let cluster = &mut create_cluster();
    let post = CellSend { on_error: Some("get".into()), ..create_post("pager", "1") };
    let posts = vec![post; 256];
    (0..4).for_each(|_| commit_sends(cluster, &posts));
    let setting = TimerSetting::new("append", "stop".into(), TimerSchedule::Delay { delay_ms: 0 });
    let mut requests = vec![create_call(CELL, "send", codec::encode(&posts)); 12];
    requests.insert(4, create_call(CELL, "set_timer", codec::encode(&("stop", Some(setting)))));
    requests.push(create_call(CELL, "append", "!"));
    let handles = Vec::from_iter(requests.into_iter().map(|call| cluster.submit_request(0, call)));
    handles.into_iter().for_each(|handle| _ = cluster.wait_for_result(handle).unwrap());
    cluster.run_for(1000);
    assert_eq!(read_text(cluster, CELL), "stop!", "the timer was starved");
    let errors = inspect_cell(cluster, CELL).errors;
    assert!(errors.iter().all(|error| !error.message.contains("was dropped")));
}

#[test]
#[cfg(debug_assertions)]
fn mutation_of_the_callback_backlog_is_caught() {
    let scenario = calls_that_overflow_a_dead_sink_delay_no_timer_and_drop_no_callback;
    assert_caught_mutation((scenario, "requests_interrupt_backlog", "starved"));
}
