//! Checks the sender log against the other operations of a cell: deferred replies, deletions, restores
//! of the state, backups and failovers. Replies vary in length, and sequences arrive out of order.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::*;

const SENDER_COUNT: u64 = 90;
const LOG_KEY_BYTES: usize = 10;
const INGRESS: usize = 4;

#[derive(Clone)]
struct CompletedCall {
    request: Request,
    reply: Bytes,
    version: Version,
}

struct History {
    cluster: ScriptedCluster,
    calls: Vec<CompletedCall>,
    round_count: u64,
    seed: u64,
    draw_count: u64,
}

fn create_effects_call(effects: &Effects) -> Request {
    create_call(CELL, "apply_effects", codec::encode(effects))
}

impl History {
    fn draw_number(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % limit
    }

    /// Each sender sends one message. Each pair of rounds has its two sequences in reverse order.
    fn send_round(&mut self, isolated_nodes: &'static [usize]) {
        let sequence = self.round_count ^ 1;
        self.round_count += 1;
        let (mut submissions, mut deferred_replies) = (Vec::new(), Vec::new());
        for sender in 0..SENDER_COUNT {
            let length = [0, 0, 1, 7, 8, 20, 40][self.draw_number(7) as usize];
            let reply = Bytes::from_iter((0..length).map(|_| b'a' + self.draw_number(3) as u8));
            let mut effects = Effects { reply: reply.clone(), ..Effects::default() };
            if self.draw_number(30) == 0 {
                let id = ReplyId(self.round_count * SENDER_COUNT + sender);
                effects.deferral = Some(Deferral { id, lifetime_ms: 9000 });
                deferred_replies.push((id, reply.clone()));
            }
            let id = MessageId {
                retry_window: (sender % 3 == 0).then_some(4),
                ..MessageId::new(SenderId::from_name(&format!("sender-{sender}")), sequence)
            };
            let request = Request { message_id: Some(id), ..create_effects_call(&effects) };
            let handle = self.cluster.submit_request(INGRESS, request.clone());
            submissions.push((handle, request, reply));
        }
        if !isolated_nodes.is_empty() {
            let delay_ms = self.draw_number(30);
            self.cluster.run_for(delay_ms);
            self.cluster.isolate_nodes(isolated_nodes);
        }
        self.cluster.run_for(if isolated_nodes.is_empty() { 60 } else { 2500 });
        let request = create_effects_call(&Effects { deferred_replies, ..Effects::default() });
        self.cluster.execute_request(INGRESS, request).unwrap();
        for (handle, request, reply) in submissions {
            let response = self.cluster.wait_for_result(handle).unwrap();
            assert_eq!(response.body, reply, "message {:?}", request.message_id);
            self.calls.push(CompletedCall { request, reply, version: response.version });
        }
        self.cluster.isolate_nodes(&[]);
    }

    fn execute_operation(&mut self, operation: Operation) -> Bytes {
        self.cluster.execute_request(INGRESS, create_request(CELL, operation)).unwrap().body
    }
}

/// Retries every `step`th call. Those of the last round must still have their replies.
fn check_retries(cluster: &mut ScriptedCluster, calls: &[CompletedCall], step: usize) {
    let retries = Vec::from_iter(calls.iter().rev().enumerate().step_by(step));
    for batch in retries.chunks(100) {
        let handles = Vec::from_iter(
            batch.iter().map(|(_, call)| cluster.submit_request(INGRESS, call.request.clone())),
        );
        for (&(age, call), handle) in batch.iter().zip(handles) {
            let id = call.request.message_id;
            match cluster.wait_for_result(handle) {
                Ok(response) => assert_eq!(
                    (response.is_duplicate, &response.body, response.version),
                    (true, &call.reply, call.version),
                    "message {id:?}"
                ),
                Err(error) => assert!(
                    age >= SENDER_COUNT as usize
                        && [ErrorCode::AlreadyApplied, ErrorCode::SequenceExpired]
                            .contains(&error.code),
                    "message {id:?} got {error}"
                ),
            }
        }
    }
}

fn run_random_schedule(seed: u64) {
    let cluster = ScriptedCluster::with_active_host();
    let mut history = History { cluster, calls: Vec::new(), round_count: 0, seed, draw_count: 0 };
    // The number of calls that precede the snapshot of each backup.
    let (mut call_counts, mut has_had_log) = (BTreeMap::new(), false);
    for step in 1..=24 {
        (0..4).for_each(|_| history.send_round(&[]));
        let senders = &history.cluster.get_record(INGRESS).unwrap().1[Section::Senders];
        has_had_log |= senders.iter().any(|(key, _)| key.len() == LOG_KEY_BYTES);
        match history.draw_number(7) {
            0 => _ = history.execute_operation(Operation::Delete { is_forced: true }),
            1 => {
                let restoration = StateRestoration {
                    state: Value::default().encode(),
                    state_deployment: 1,
                    state_version: 0,
                    deployment: 1,
                    is_forced: true,
                };
                history.execute_operation(Operation::RestoreState(restoration.into()));
            }
            2 => {
                history.execute_operation(Operation::Export { backup: step });
                call_counts.insert(step, history.calls.len());
            }
            3 => history.cluster.advance_swarm_time(Duration::from_secs(12)),
            4 => history.cluster.advance_swarm_time(Duration::from_secs(700)),
            _ => {
                let index = history.draw_number(2) as usize;
                history.send_round([&[0], &[1]][index]);
            }
        }
        check_retries(&mut history.cluster, &history.calls, 7 + step as usize);
    }
    assert!(has_had_log);
    // The log has changed since the snapshot, so the export undoes those changes.
    if let Some((&backup, &call_count)) = call_counts.last_key_value() {
        let value = history.execute_operation(Operation::Export { backup });
        let settings = Box::new(ImportSettings { generation: 1, ..ImportSettings::default() });
        let mut cluster = ScriptedCluster::new();
        let import = create_request(CELL, Operation::Import { value, settings });
        cluster.execute_request(INGRESS, import).unwrap();
        check_retries(&mut cluster, &history.calls[..call_count], 3);
    }
}

#[test]
fn retries_get_their_first_replies_beside_the_other_operations_of_a_cell() {
    let seed_count = std::env::var("CELLSWARM_TEST_ROUNDS").map_or(2, |text| text.parse().unwrap());
    (0..seed_count).for_each(run_random_schedule);
}

#[test]
#[cfg(debug_assertions)]
fn faults_of_the_log_are_caught() {
    for name in ["skip_sender_log_replay", "expire_unstored_records"] {
        let scenario = retries_get_their_first_replies_beside_the_other_operations_of_a_cell;
        assert_caught_mutation((scenario, name, "message "));
    }
}
