//! A cell with many busy senders, whose latest messages are in one log.

use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::*;

const SENDER_COUNT: u64 = 100;
const LOG_KEY_BYTES: usize = 10;
const RETRY_WINDOW: u64 = 3;

/// Selects the kind of ID by the sender's number.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    Plain,
    ShortLived,
    Windowed,
    /// Has the ID of its connection, and its own.
    Publish,
}

struct SentMessage {
    request: Request,
    sender: u64,
    time_s: u64,
    outcome: Result<(Version, Bytes), ErrorCode>,
}

/// Sends messages, and checks every retry against the first outcome.
struct Model {
    cluster: ScriptedCluster,
    messages: Vec<SentMessage>,
    /// The latest sequence of each sender.
    sequences: Vec<u64>,
    version: Version,
    time_s: u64,
    seed: u64,
    draw_count: u64,
    /// Every retry of a publish comes through a new connection.
    connection_count: u64,
}

fn get_style(sender: u64) -> Style {
    [Style::Plain, Style::ShortLived, Style::Windowed, Style::Publish][sender as usize % 4]
}

impl Model {
    fn new(seed: u64) -> Self {
        Self {
            cluster: ScriptedCluster::with_active_host(),
            messages: Vec::new(),
            sequences: Vec::new(),
            version: 0,
            time_s: 0,
            seed,
            draw_count: 0,
            connection_count: 1 << 32,
        }
    }

    fn draw_number(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % limit
    }

    fn advance_time(&mut self, duration_s: u64) {
        self.cluster.advance_swarm_time(Duration::from_secs(duration_s));
        self.time_s += duration_s;
    }

    fn create_connection_id(&self, connection: u64, sequence: u64) -> MessageId {
        let kind = SenderKind::Connection { issued_at_s: self.time_s, predecessor: None };
        MessageId { kind, retry_window: Some(0), ..MessageId::new(SenderId(connection), sequence) }
    }

    fn create_request(&mut self, sender: u64, is_plain_success: bool) -> Request {
        let step = 1 + u64::from(self.draw_number(20) == 0);
        self.sequences.resize(self.sequences.len().max(sender as usize + 1), 0);
        self.sequences[sender as usize] += step;
        let (sequence, style) = (self.sequences[sender as usize], get_style(sender));
        let id = MessageId {
            since: (style == Style::ShortLived).then_some(self.version),
            retry_window: (style == Style::Windowed).then_some(RETRY_WINDOW),
            ..MessageId::new(SenderId(xxh3_64_with_seed(&sender.to_le_bytes(), 0)), sequence)
        };
        let variant = if is_plain_success { u64::MAX } else { self.draw_number(200) };
        let padding = " ".repeat(if variant == 0 { 1100 } else { 0 });
        let reply = format!(r#"{{"value":{}{padding}}}"#, 1_000_000 + self.draw_count).into();
        let method = if variant == 1 { "fail" } else { "apply_effects" };
        let call =
            create_call(CELL, method, codec::encode(&Effects { reply, ..Effects::default() }));
        if style != Style::Publish {
            return Request { message_id: Some(id), ..call };
        }
        let connection_id = self.create_connection_id(!id.sender.0, sequence);
        Request { message_id: Some(connection_id), original_id: Some(id.into()), ..call }
    }

    fn execute_requests(&mut self, requests: &[Request]) -> Vec<CellResult> {
        let mut results = Vec::new();
        for batch in requests.chunks(100) {
            let submit = |request: &Request| self.cluster.submit_request(0, request.clone());
            let handles = Vec::from_iter(batch.iter().map(submit));
            results.extend(handles.into_iter().map(|handle| self.cluster.wait_for_result(handle)));
        }
        results
    }

    fn send_messages(&mut self, senders: impl IntoIterator<Item = u64>, is_plain_success: bool) {
        let senders = Vec::from_iter(senders);
        let requests = Vec::from_iter(
            senders.iter().map(|&sender| self.create_request(sender, is_plain_success)),
        );
        let results = self.execute_requests(&requests);
        for ((sender, request), result) in senders.into_iter().zip(requests).zip(results) {
            let outcome = match result {
                Ok(response) => {
                    assert!(!response.is_duplicate, "a new message of {sender} did not run");
                    self.version = self.version.max(response.version);
                    Ok((response.version, response.body))
                }
                Err(error) => Err(error.code),
            };
            // An eviction during the batch can refuse the short-lived senders that follow it.
            if outcome == Err(ErrorCode::SequenceExpired) && get_style(sender) == Style::ShortLived
            {
                continue;
            }
            assert!(matches!(outcome, Ok(_) | Err(ErrorCode::HandlerError)), "{outcome:?}");
            self.messages.push(SentMessage { request, sender, time_s: self.time_s, outcome });
        }
    }

    /// Retries the messages with `indexes`. Those of the last `recent_s` must have their replies.
    fn check_retries(&mut self, indexes: impl IntoIterator<Item = usize>, recent_s: u64) {
        for index in indexes {
            let mut request = self.messages[index].request.clone();
            let id = request.original_id.as_deref().copied().or(request.message_id).unwrap();
            if request.original_id.is_some() {
                self.connection_count += 1;
                request.message_id = Some(self.create_connection_id(self.connection_count, 0));
            }
            let result = self.cluster.execute_request(0, request);
            let SentMessage { sender, time_s, ref outcome, .. } = self.messages[index];
            let distance = self.sequences[sender as usize] - id.sequence;
            let needs_reply = match get_style(sender) {
                Style::ShortLived => false,
                Style::Windowed => distance <= RETRY_WINDOW,
                _ => distance == 0 || (self.time_s - time_s < recent_s && distance < 100),
            };
            match (result, outcome) {
                (Ok(response), _) if !response.is_duplicate => panic!("message {index} ran twice"),
                (Ok(response), Ok((version, body))) => {
                    assert_eq!(response.body, body);
                    assert!(get_style(sender) == Style::Publish || response.version == *version);
                }
                (Err(error), Err(code)) if error.code == *code => {
                    assert!(error.is_duplicate, "message {index} ran twice");
                }
                (Err(error), _) if !needs_reply => {
                    assert!(matches!(
                        error.code,
                        ErrorCode::AlreadyApplied | ErrorCode::SequenceExpired
                    ));
                }
                (result, _) => {
                    panic!("message {index} of {sender} got {result:?}, not {outcome:?}")
                }
            }
        }
    }

    fn check_random_retries(&mut self, recent_s: u64) {
        let count = self.messages.len() as u64;
        let indexes = Vec::from_iter(
            [100, 1000, count]
                .repeat(15)
                .into_iter()
                .map(|distance| (count - 1 - self.draw_number(distance.min(count))) as usize),
        );
        self.check_retries(indexes, recent_s);
    }

    /// The new host has only the stored value.
    fn restart_replicas(&mut self) {
        self.cluster.run_for(100);
        (0..5).for_each(|index| self.cluster.restart_node(index));
        self.cluster.call(0, "get", "").unwrap();
    }

    fn count_log_keys(&self) -> usize {
        let senders = &self.cluster.get_record(0).unwrap().1[Section::Senders];
        senders.iter().filter(|(key, _)| key.len() == LOG_KEY_BYTES).count()
    }
}

fn run_random_schedule(seed: u64) {
    let (mut model, mut first_sender, mut has_had_log) = (Model::new(seed), 0, false);
    for round in 0..40 {
        // Two senders are replaced in each round.
        first_sender += 2;
        let senders =
            Vec::from_iter((0..400).map(|_| first_sender + model.draw_number(SENDER_COUNT)));
        model.send_messages(senders, false);
        match model.draw_number(12) {
            0 | 1 => model.restart_replicas(),
            2 => model.advance_time(8),
            3 if round % 4 == 0 => model.advance_time(700),
            4 if round % 2 == 0 => {
                let first = 1001 + round * 8000;
                model.send_messages((0..1100).map(|index| first + index * 4), true);
            }
            _ => model.advance_time(1),
        }
        model.check_random_retries(5);
        has_had_log = has_had_log || model.count_log_keys() > 0;
    }
    assert!(has_had_log);
}

#[test]
fn retries_get_their_first_outcomes_through_restarts_expiries_and_evictions() {
    (0..4).for_each(run_random_schedule);
}

#[test]
#[cfg(debug_assertions)]
fn faults_of_the_log_are_caught() {
    for name in ["skip_sender_log_replay", "expire_unstored_records", "evict_outdated_sender"] {
        let scenario = retries_get_their_first_outcomes_through_restarts_expiries_and_evictions;
        assert_caught_mutation((scenario, name, "message "));
    }
}

/// Returns a model whose log has the last `round_count` messages of each sender.
fn create_busy_model(round_count: u64) -> Model {
    let mut model = Model::new(0);
    model.send_messages(
        (0..(round_count + 1) * SENDER_COUNT).map(|index| index % SENDER_COUNT),
        true,
    );
    model
}

#[test]
fn reset_sender_reuses_its_sequences_although_the_log_has_them() {
    for restart_step in 0..4 {
        let mut model = create_busy_model(5);
        let senders = vec![SenderId(xxh3_64_with_seed(&0_u64.to_le_bytes(), 0))];
        let reset = create_request(CELL, Operation::ResetSenders { senders });
        for step in 0..3 {
            if step == restart_step {
                model.restart_replicas();
            }
            if step == 0 {
                let response = model.cluster.execute_request(0, reset.clone()).unwrap();
                assert_eq!(response.decode_body(), Ok(std::mem::take(&mut model.sequences[0])));
                model.messages.retain(|message| message.sender != 0);
            } else {
                model.send_messages((0..2 * SENDER_COUNT).map(|index| index % SENDER_COUNT), true);
            }
        }
        model.check_retries(0..model.messages.len(), 5);
    }
}

#[test]
fn delayed_message_runs_after_a_compaction_of_its_logged_successors() {
    let list_senders = || (0..SENDER_COUNT).map(|index| index * 4);
    let (mut model, mut delayed) = (Model::new(0), Vec::new());
    model.send_messages(list_senders(), true);
    for _ in 0..4 {
        delayed.extend(list_senders().map(|sender| model.create_request(sender, true)));
        model.send_messages(list_senders(), true);
    }
    assert!(model.count_log_keys() > 0);
    // The long replies of other senders cause a compaction, and fill its budgets.
    let effects = codec::encode(&Effects { reply: vec![b'1'; 2000].into(), ..Effects::default() });
    let requests = Vec::from_iter((0..200).map(|sender| Request {
        message_id: Some(MessageId::new(SenderId(sender), 1)),
        ..create_call(CELL, "apply_effects", effects.clone())
    }));
    model.execute_requests(&requests);
    for result in model.execute_requests(&delayed) {
        assert!(result.is_ok(), "a delayed message got {result:?}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn compaction_of_logged_ranges_is_caught() {
    let scenario = delayed_message_runs_after_a_compaction_of_its_logged_successors;
    assert_caught_mutation((scenario, "drop_logged_ranges", "SequenceExpired"));
}

#[test]
fn matches_the_golden_sender_log() {
    let mut model = Model::new(0);
    model.cluster.nodes.iter_mut().for_each(|node| node.environment.fixed_swarm_time = Some(3000));
    model.send_messages(0..SENDER_COUNT, true);
    model.send_messages([0, 1, 2, 3, 2, 3], true);
    let mut golden = cellswarm_golden::GoldenFile::default();
    for (key, entry) in model.cluster.get_record(0).unwrap().1[Section::Senders].iter() {
        if key.len() == LOG_KEY_BYTES {
            golden.add_bytes(format!("{key:02x?}"), entry);
        }
    }
    golden.assert_unchanged("sender-log");
}

#[test]
fn publish_with_two_ids_adds_few_bytes_to_the_delta() {
    let mut model = create_busy_model(0);
    let list_publishers = |count| (0..count).map(|index| index % 400 * 4 + 3);
    model.send_messages(list_publishers(1200), true);
    let start_bytes = model.cluster.delivered_bytes;
    model.send_messages(list_publishers(4000), true);
    let bytes_per_message = (model.cluster.delivered_bytes - start_bytes) / 4 / 4000;
    assert!(bytes_per_message <= 20, "{bytes_per_message}");
}

#[test]
fn log_is_bounded_and_keeps_the_replies_that_a_sender_may_still_retry() {
    let mut model = create_busy_model(5);
    let old_count = model.messages.len();
    model.send_messages((0..50_000).map(|index| 1000 + index % SENDER_COUNT * 4), true);
    let senders = &model.cluster.get_record(0).unwrap().1[Section::Senders];
    assert!((500_000..580_000).contains(&senders.byte_count()), "{}", senders.byte_count());
    model.restart_replicas();
    model.check_retries(0..old_count, 0);
}

#[test]
fn replies_outlast_an_outage_and_the_log_ends_when_the_cell_is_quiet() {
    let mut model = create_busy_model(5);
    model.advance_time(60);
    model.send_messages([0; 20], true);
    model.check_retries(0..model.messages.len(), 61);
    model.advance_time(600);
    (0..10).for_each(|_| model.send_messages([0], true));
    assert_eq!(model.count_log_keys(), 0);
    model.check_retries(0..model.messages.len(), 0);
}

/// Each second, 40 of 400 publishers are replaced, until more than the limit of 8,192 have connected.
#[test]
fn departed_connections_are_evicted_without_a_large_delta_and_do_not_run_twice() {
    let mut model = Model::new(0);
    for second in 0..220 {
        for batch_index in 0..16 {
            let start_bytes = model.cluster.delivered_bytes;
            let first = second * 40 + batch_index % 8 * 50;
            model.send_messages((first..first + 50).map(|number| number * 4 + 3), true);
            let delta_bytes = (model.cluster.delivered_bytes - start_bytes) / 4;
            assert!(delta_bytes < 10 << 10, "{delta_bytes} bytes in second {second}");
        }
        model.advance_time(1);
    }
    // Without their second IDs, only the connections' entries or the watermark recognize these.
    let requests = model.messages[..400].iter().map(|message| message.request.clone());
    let requests = Vec::from_iter(requests.map(|request| Request { original_id: None, ..request }));
    for result in model.execute_requests(&requests) {
        assert_eq!(get_text(result), Err(ErrorCode::SequenceExpired), "a message ran twice");
    }
}

#[test]
#[cfg(debug_assertions)]
fn gradual_eviction_without_a_watermark_is_caught() {
    let scenario = departed_connections_are_evicted_without_a_large_delta_and_do_not_run_twice;
    assert_caught_mutation((scenario, "sweep_without_watermark", "ran twice"));
}

#[test]
fn restored_cell_knows_the_logged_messages_and_refuses_a_damaged_log() {
    let mut model = create_busy_model(5);
    let export = create_request(CELL, Operation::Export { backup: 1 });
    let exported = model.cluster.execute_request(0, export).unwrap().body;
    let import_value = |cluster: &mut ScriptedCluster, value| {
        let settings = Box::new(ImportSettings { generation: 1, ..ImportSettings::default() });
        let request = create_request(CELL, Operation::Import { value, settings });
        get_text(cluster.execute_request(0, request))
    };
    let value = Value::decode(&exported).unwrap();
    let log = value[Section::Senders].iter().filter(|(key, _)| key.len() == LOG_KEY_BYTES);
    let log = Vec::from_iter(log);
    let [slot, segment] = [log[0], log[log.len() - 2]];
    let truncate = |entry: &[u8]| Some(Bytes::copy_from_slice(&entry[..entry.len() - 1]));
    for (key, entry) in
        [(slot.0, truncate(slot.1)), (segment.0, truncate(segment.1)), (segment.0, None)]
    {
        let mut damaged = value.clone();
        damaged[Section::Senders].set(key, entry);
        let result = import_value(&mut ScriptedCluster::new(), damaged.encode());
        assert_eq!(result, Err(ErrorCode::InvalidRequest));
    }

    model.cluster = ScriptedCluster::new();
    import_value(&mut model.cluster, exported).unwrap();
    assert_eq!(model.count_log_keys(), 0);
    model.check_retries(0..model.messages.len(), 0);
}
