//! The ordered requests of one connection to one cell, under packet loss and failover.

use std::time::Duration;

use cellswarm_protocol::{Message, OverloadPolicy};
use cellswarm_types::{Effects, MessageId, Request, RunOutcome, SenderId, SenderKind, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;

const INGRESS: usize = 7;
/// Above the IDs that the cluster assigns.
const FIRST_REQUEST_ID: u64 = 1 << 32;

/// Loses one request or reply in 100, and delays each other message by 20 ms on average.
fn create_lossy_cluster() -> ScriptedCluster {
    let (mut cluster, mut draw_count) = (ScriptedCluster::with_active_host(), 0u64);
    cluster.set_filter(move |_, _, message| {
        draw_count += 1;
        let random = xxh3_64(&draw_count.to_le_bytes());
        match message {
            Message::Register { .. } | Message::Batch(_) | Message::Votes { .. } => {
                if random.is_multiple_of(20) { Action::Deliver } else { Action::Delay }
            }
            _ if random.is_multiple_of(100) => Action::Drop,
            _ => Action::Deliver,
        }
    });
    cluster
}

/// Submits request `sequence`. Those below `oldest_sequence` have been answered.
fn submit_sequence(cluster: &mut ScriptedCluster, sequence: u64, oldest_sequence: u64) {
    let predecessor = (sequence > oldest_sequence).then(|| sequence - 1);
    let message_id = Some(MessageId {
        kind: SenderKind::Connection { issued_at_s: 2, predecessor },
        retry_window: Some(sequence - oldest_sequence),
        ..MessageId::new(SenderId(1000), sequence)
    });
    let call = create_call(CELL, "apply_effects", codec::encode(&Effects::default()));
    let (request, timeout) = (Request { message_id, ..call }, Duration::from_secs(100));
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[INGRESS];
    let request_id = FIRST_REQUEST_ID + sequence;
    protocol.submit_request(environment, request_id, request, timeout, OverloadPolicy::Wait);
}

/// Sends `request_count` requests at `rate` per second, and calls `inject_fault` each millisecond.
/// Checks that each took effect once and in order, and returns the sorted latencies in milliseconds.
fn run_stream(
    cluster: &mut ScriptedCluster,
    rate: u64,
    request_count: u64,
    mut inject_fault: impl FnMut(&mut ScriptedCluster, u64),
) -> Vec<u64> {
    let (mut sent_count, mut latencies, mut versions) = (0, Vec::new(), Vec::new());
    for time_ms in 0.. {
        let answered_count = latencies.len() as u64;
        if answered_count == request_count {
            break;
        }
        inject_fault(cluster, time_ms);
        while sent_count < (time_ms * rate / 1000).min(request_count).min(answered_count + 500) {
            submit_sequence(cluster, sent_count, answered_count);
            sent_count += 1;
        }
        for sequence in answered_count.. {
            let Some(result) =
                cluster.nodes[INGRESS].environment.results.get(&(FIRST_REQUEST_ID + sequence))
            else {
                break;
            };
            versions.push(result.as_ref().unwrap().version);
            latencies.push(time_ms - sequence * 1000 / rate);
        }
        cluster.run_for(1);
    }
    assert!(versions.is_sorted_by(|&left, &right| left + 1 == right));
    latencies.sort_unstable();
    latencies
}

#[test]
fn stream_holds_its_rate_with_one_percent_loss() {
    let percentiles = [100, 500, 2000].map(|rate| {
        let latencies = run_stream(&mut create_lossy_cluster(), rate, 2000, |_, _| {});
        println!("{rate}/s: p50 {} ms, p99 {} ms", latencies[1000], latencies[1980]);
        latencies[1980]
    });
    assert!(percentiles.iter().all(|&latency_ms| latency_ms <= 250), "{percentiles:?}");
}

#[test]
fn repeated_requests_pass_the_successors_that_hold_the_flow() {
    let mut cluster = ScriptedCluster::with_active_host();
    // Requests 0 and 1 were refused, and their caller repeats them after a delay.
    for sequences in [2..300, 0..2] {
        sequences.for_each(|sequence| submit_sequence(&mut cluster, sequence, 0));
        cluster.run_for(700);
    }
    let results = &cluster.nodes[INGRESS].environment.results;
    assert_eq!(results.values().filter(|result| result.is_ok()).count(), 300);
}

#[test]
fn stream_keeps_its_order_through_a_failover() {
    let latencies = run_stream(&mut create_lossy_cluster(), 1000, 4000, |cluster, time_ms| {
        cluster.nodes[0].is_running = time_ms < 1000;
    });
    assert!(latencies[3999] < 2000, "{} ms", latencies[3999]);
}

#[test]
fn call_does_not_starve_behind_the_publishes_to_its_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|_, _, message| match message {
        Message::Request(forwarded) if forwarded.request.get_stream_position().is_some() => {
            Action::Drop
        }
        _ => Action::Deliver,
    });
    (1..100).for_each(|sequence| submit_sequence(&mut cluster, sequence, 1));
    cluster.run_for(400);
    let start_count = cluster.sum_statistic(|statistics| statistics.writes_total);
    cluster.submit_request(INGRESS, create_call(CELL, "append", "b"));
    cluster.run_for(800);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.writes_total), start_count + 1);
}

/// Submits the first `publish_count` publishes of `sender`, whose handler is deferred.
fn submit_deferred_publishes(
    cluster: &mut ScriptedCluster,
    ingress: usize,
    sender: u64,
    publish_count: u64,
) -> RequestHandle {
    let get_request_id = |sequence| FIRST_REQUEST_ID * sender + sequence;
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[ingress];
    for sequence in 1..=publish_count {
        let predecessor = (sequence > 1).then(|| sequence - 1);
        let message_id = Some(MessageId {
            kind: SenderKind::Connection { issued_at_s: 2, predecessor },
            retry_window: Some(sequence - 1),
            ..MessageId::new(SenderId(sender), sequence)
        });
        let (request, timeout) =
            (Request { message_id, ..create_call(CELL, "defer", "") }, Duration::from_secs(10));
        protocol.submit_request(
            environment,
            get_request_id(sequence),
            request,
            timeout,
            OverloadPolicy::Wait,
        );
    }
    (ingress, get_request_id(1))
}

/// Completes one deferred run every 2 ms.
fn run_slow_handler(cluster: &mut ScriptedCluster, duration_ms: u64) {
    for _ in 0..duration_ms / 2 {
        for TestNode { protocol, environment, .. } in &mut cluster.nodes {
            for run_id in std::mem::take(&mut environment.deferred_run_ids) {
                protocol.handle_run_outcome(
                    environment,
                    run_id,
                    RunOutcome::new(1, Ok(Effects::default())),
                );
            }
        }
        cluster.run_for(2);
    }
}

#[track_caller]
fn assert_success(cluster: &ScriptedCluster, (ingress, request_id): RequestHandle) {
    let result = cluster.nodes[ingress].environment.results.get(&request_id);
    assert!(matches!(result, Some(Ok(_))), "sender {}: {result:?}", request_id / FIRST_REQUEST_ID);
}

/// The backlog exceeds the cell's share of the ingress's memory, and would take 13 s.
#[test]
fn connections_to_a_saturated_cell_take_turns() {
    for ingress in [0, INGRESS] {
        let mut cluster = ScriptedCluster::with_active_host();
        let handles = Vec::from_iter(
            (1000..1100).map(|sender| submit_deferred_publishes(&mut cluster, ingress, sender, 64)),
        );
        run_slow_handler(&mut cluster, 2000);
        handles.into_iter().for_each(|handle| assert_success(&cluster, handle));
        let quiet_handle = submit_deferred_publishes(&mut cluster, ingress, 2000, 1);
        run_slow_handler(&mut cluster, 2000);
        assert_success(&cluster, quiet_handle);
    }
}

/// The proxies limit each flow, and hold the publishes that have its credits for seconds.
#[test]
fn first_publishes_need_no_credit_at_an_ingress_with_a_backlog() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut ingresses = (1..NODE_COUNT).cycle();
    for (sender, ingress) in (1000..1800).zip(&mut ingresses) {
        submit_deferred_publishes(&mut cluster, ingress, sender, 1);
        run_slow_handler(&mut cluster, 2);
    }
    for (sender, ingress) in (2000..2100).zip(ingresses) {
        submit_deferred_publishes(&mut cluster, ingress, sender, 64);
    }
    run_slow_handler(&mut cluster, 3000);
    let handles = Vec::from_iter(
        (3000..3030).map(|sender| submit_deferred_publishes(&mut cluster, INGRESS, sender, 1)),
    );
    run_slow_handler(&mut cluster, 1500);
    handles.into_iter().for_each(|handle| assert_success(&cluster, handle));
}

/// Each device has one publish open, and repeats a refused one as a connection does. In turns, each
/// would wait for 4 s.
#[test]
#[should_panic(expected = "known issue: a refused device loses its turn")]
fn known_issue_devices_lose_their_turns_if_a_round_exceeds_the_host_queue() {
    const DEVICE_COUNT: usize = 400;
    const RUN_DURATION_MS: u64 = 10;
    const RETRY_DELAY_MS: u64 = 800;
    let mut cluster = ScriptedCluster::with_active_host();
    let (mut handles, mut senders) = ([None; DEVICE_COUNT], 1000..);
    let (mut answer_times_ms, mut retry_times_ms) = ([0; DEVICE_COUNT], [0; DEVICE_COUNT]);
    let (mut answer_count, mut max_wait_ms) = (0, 0);
    for time_ms in (0..30_000).step_by(RUN_DURATION_MS as usize) {
        for (index, handle) in handles.iter_mut().enumerate() {
            max_wait_ms = max_wait_ms.max(time_ms - answer_times_ms[index]);
            if time_ms < retry_times_ms[index] {
                continue;
            }
            let (ingress, request_id) = *handle.get_or_insert_with(|| {
                submit_deferred_publishes(
                    &mut cluster,
                    index % NODE_COUNT,
                    senders.next().unwrap(),
                    1,
                )
            });
            match cluster.nodes[ingress].environment.results.remove(&request_id) {
                None => continue,
                Some(Ok(_)) => (answer_times_ms[index], answer_count) = (time_ms, answer_count + 1),
                Some(Err(_)) => retry_times_ms[index] = time_ms + RETRY_DELAY_MS,
            }
            *handle = None;
        }
        run_slow_handler(&mut cluster, 2);
        cluster.run_for(RUN_DURATION_MS - 2);
    }
    assert!(answer_count > 2700, "only {answer_count} publishes were answered");
    assert!(
        max_wait_ms < 8000,
        "known issue: a refused device loses its turn, for {max_wait_ms} ms"
    );
}

#[test]
fn publish_of_a_quiet_connection_passes_the_backlog_of_a_hot_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut ingresses = (1..NODE_COUNT).cycle();
    // These make the cell hot, so that the backlog waits at its proxies.
    for (sender, ingress) in (1000..1800).zip(&mut ingresses) {
        submit_deferred_publishes(&mut cluster, ingress, sender, 1);
        run_slow_handler(&mut cluster, 2);
    }
    for (sender, ingress) in (2000..2100).zip(ingresses.filter(|&ingress| ingress != INGRESS)) {
        submit_deferred_publishes(&mut cluster, ingress, sender, 64);
    }
    run_slow_handler(&mut cluster, 3000);
    let quiet_handle = submit_deferred_publishes(&mut cluster, INGRESS, 3000, 1);
    run_slow_handler(&mut cluster, 1200);
    assert_success(&cluster, quiet_handle);
}
