//! Calls whose reply a later run gives.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::*;

use crate::cluster::*;

const LIFETIME_MS: u64 = 3000;

/// Each run emits one event, and `id` is both the sequence and the ID of the reply.
fn create_deferring_call(id: u64) -> Request {
    let effects = Effects {
        deferral: Some(Deferral { id: ReplyId(id), lifetime_ms: LIFETIME_MS }),
        events: vec![EmittedEvent::new("ran", "".into())],
        ..Effects::default()
    };
    let message_id = Some(MessageId::new(SenderId::from_name("operator"), id));
    Request { message_id, ..create_call(CELL, "apply_effects", codec::encode(&effects)) }
}

fn create_reply(ids: impl IntoIterator<Item = u64>, text: &str) -> Request {
    let replies = ids.into_iter().map(|id| (ReplyId(id), text.to_owned().into()));
    let effects = Effects { deferred_replies: replies.collect(), ..Effects::default() };
    create_call(CELL, "apply_effects", codec::encode(&effects))
}

fn count_runs(cluster: &ScriptedCluster, index: usize) -> usize {
    cluster.get_record(index).unwrap().1[Section::Events].len()
}

#[test]
fn call_and_its_retry_get_the_first_reply_without_a_poll() {
    let mut cluster = ScriptedCluster::with_active_host();
    let call = cluster.submit_request(1, create_deferring_call(1));
    cluster.run_for(50);
    let retry = cluster.submit_request(2, create_deferring_call(1));
    cluster.run_for(50);
    let other_payload =
        Request { operation: create_deferring_call(2).operation, ..create_deferring_call(1) };
    assert_eq!(get_text(cluster.execute_request(3, other_payload)), Err(ErrorCode::SequenceReused));
    cluster.set_filter(|from, _, message| match (from, message) {
        (1 | 2, Message::Request(_)) => Action::Drop,
        _ => Action::Deliver,
    });
    for text in ["first", "second"] {
        cluster.execute_request(3, create_reply([1], text)).unwrap();
    }
    let late_retry = cluster.submit_request(4, create_deferring_call(1));
    let responses =
        [call, retry, late_retry].map(|handle| cluster.wait_for_result(handle).unwrap());
    assert!(
        responses
            .iter()
            .all(|response| response.body == "first" && response.version == responses[0].version)
    );
    assert_eq!(responses.map(|response| response.is_duplicate), [false, true, true]);
    assert_eq!(count_runs(&cluster, 0), 1);
}

fn answer_after_a_failover() {
    let mut cluster = ScriptedCluster::with_active_host();
    let call = cluster.submit_request(3, create_deferring_call(1));
    cluster.run_for(50);
    cluster.isolate_nodes(&[0]);
    cluster.run_for(1500);
    cluster.execute_request(2, create_reply([1], "granted")).unwrap();
    let result = get_text(cluster.wait_for_result(call));
    assert!(
        result.as_deref() == Ok("granted") && count_runs(&cluster, 2) == 1,
        "{result:?} after a failover"
    );
}

#[test]
fn waiting_call_follows_a_failover() {
    answer_after_a_failover();
}

fn lose_an_uncommitted_reply() {
    let mut cluster = ScriptedCluster::with_active_host();
    let call = cluster.submit_request(0, create_deferring_call(1));
    cluster.run_for(50);
    cluster.isolate_nodes(&[0]);
    cluster.submit_request(0, create_reply([1], "lost"));
    cluster.execute_request(2, create_reply([1], "committed")).unwrap();
    cluster.isolate_nodes(&[]);
    let result = get_text(cluster.wait_for_result(call));
    assert!(result.as_deref() == Ok("committed"), "the caller got {result:?}");
}

#[test]
fn deposed_host_gives_no_reply() {
    lose_an_uncommitted_reply();
}

#[test]
fn mutations_are_caught() {
    assert_caught_mutation((answer_after_a_failover, "deferral_settles_no_id", "after a failover"));
    assert_caught_mutation((
        lose_an_uncommitted_reply,
        "deferred_reply_before_commit",
        "the caller got",
    ));
}

#[test]
fn expiry_and_deletion_are_final() {
    let mut cluster = ScriptedCluster::with_active_host();
    let result = cluster.execute_request(1, create_deferring_call(1));
    assert_eq!(get_text(result), Err(ErrorCode::ReplyExpired));
    let call = cluster.submit_request(1, create_deferring_call(2));
    cluster.run_for(50);
    assert_eq!(count_runs(&cluster, 0), 2);
    cluster
        .execute_request(2, create_request(CELL, Operation::Delete { is_forced: false }))
        .unwrap();
    assert_eq!(get_text(cluster.wait_for_result(call)), Err(ErrorCode::ReplyExpired));
    cluster.execute_request(2, create_reply([1, 2], "late")).unwrap();
    for id in [1, 2] {
        let result = cluster.execute_request(3, create_deferring_call(id));
        assert_eq!(get_text(result), Err(ErrorCode::ReplyExpired));
    }
}

/// The replies exceed what the cell stores for one sender.
#[test]
fn full_table_refuses_further_deferrals_and_delays_no_other_call() {
    let mut cluster = ScriptedCluster::with_active_host();
    let ids = 0..MAX_PENDING_REPLIES as u64;
    let calls = Vec::from_iter(ids.clone().map(|id| {
        cluster.run_for(2);
        cluster.submit_request(1, Request { message_id: None, ..create_deferring_call(id) })
    }));
    cluster.run_for(100);
    let result = cluster.execute_request(2, create_deferring_call(ids.end));
    assert_eq!(get_text(result), Err(ErrorCode::Overloaded));

    let text = "x".repeat(500);
    cluster.execute_request(1, create_reply(ids.clone(), &text)).unwrap();
    for call in calls {
        assert_eq!(get_text(cluster.wait_for_result(call)).as_ref(), Ok(&text));
    }
    let call = cluster.submit_request(2, create_deferring_call(ids.end));
    cluster.run_for(50);
    cluster.execute_request(1, create_reply([ids.end], "admitted")).unwrap();
    assert_eq!(get_text(cluster.wait_for_result(call)).unwrap(), "admitted");
}

/// The cell no longer stores the first replies, so it answers their polls with `already_applied`.
#[test]
fn poll_during_the_commit_of_a_reply_does_not_replace_it() {
    let mut cluster = ScriptedCluster::with_active_host();
    let ids = 0..MAX_PENDING_REPLIES as u64;
    let calls = Vec::from_iter(ids.clone().map(|id| {
        cluster.run_for(2);
        cluster.submit_request(1, Request { message_id: None, ..create_deferring_call(id) })
    }));
    cluster.run_for(200);
    cluster.set_filter(|_, _, message| match message {
        Message::Register { body: RegisterMessage::Accepted { .. }, .. } => Action::Delay,
        _ => Action::Deliver,
    });
    let text = "x".repeat(500);
    cluster.submit_request(0, create_reply(ids, &text));
    cluster.run_for(100);
    cluster.set_filter(|_, _, _| Action::Deliver);
    for call in calls {
        assert_eq!(get_text(cluster.wait_for_result(call)).map(|body| body == text), Ok(true));
    }
}

#[test]
fn publish_is_answered_at_its_first_commit() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut request = create_deferring_call(1);
    request.original_id = request.message_id.map(Box::new);
    request.message_id.as_mut().unwrap().kind =
        SenderKind::Connection { issued_at_s: 0, predecessor: None };
    for _ in 0..2 {
        assert_eq!(get_text(cluster.execute_request(1, request.clone())).unwrap(), "");
    }
    let result = cluster.execute_request(1, create_deferring_call(1));
    assert_eq!((get_text(result), count_runs(&cluster, 0)), (Err(ErrorCode::AlreadyApplied), 1));
}
