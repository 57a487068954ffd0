//! Open-loop clients that retry and hedge through random nodes. Everything that they send and
//! receive goes into the checker's history.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_checker::{Attempt, Command, History, Message, NodeIndex, Outcome, Workload};
use cellswarm_types::{CellResult, MessageId, Operation, Request, SenderId, Timestamp};

use crate::backup::BackupClient;
use crate::engine::{create_cell_name, pad_json};
use crate::node::{Input, Node};
use crate::random::Random;
use crate::{LoadParameters, Parameters};

const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
const RETRY_WINDOW: u64 = 16;
/// The fraction of generated messages whose ID the ingress assigns. They are never retried.
const ANONYMOUS_PROBABILITY: f64 = 0.2;

#[derive(Clone, Copy)]
enum Task {
    GenerateMessage,
    SendMessage(usize),
    AdvanceBackup,
}

struct PendingAttempt {
    /// `None` for a request outside the history.
    task: Option<Task>,
    start_time: Timestamp,
    timeout: Duration,
}

pub(crate) struct Clients {
    pub parameters: LoadParameters,
    pub history: History,
    /// The result of the last request outside the history.
    pub unrecorded_result: Option<CellResult>,
    padding_bytes: usize,
    random: Random,
    workload: Workload,
    backup: BackupClient,
    is_load_running: bool,
    /// The request of each message of the history.
    requests: Vec<Request>,
    last_sequences: BTreeMap<SenderId, u64>,
    tasks: BTreeMap<(Timestamp, u64), Task>,
    /// By ingress, then by request ID.
    pending: BTreeMap<NodeIndex, BTreeMap<u64, PendingAttempt>>,
    last_id: u64,
}

impl Clients {
    pub fn new(parameters: &Parameters, mut random: Random) -> Self {
        Self {
            parameters: parameters.load,
            history: History::default(),
            unrecorded_result: None,
            padding_bytes: parameters.engine.padding_bytes,
            workload: Workload::new(random.draw_seed()),
            random,
            backup: BackupClient::new(parameters.directory_count),
            is_load_running: false,
            requests: Vec::new(),
            last_sequences: BTreeMap::new(),
            tasks: BTreeMap::new(),
            pending: BTreeMap::new(),
            last_id: 0,
        }
    }

    pub fn start_load(&mut self, now: Timestamp) {
        self.is_load_running = true;
        self.schedule_task(now, Duration::ZERO, Task::GenerateMessage);
        if self.parameters.has_backups {
            self.schedule_task(now, MAX_RETRY_DELAY, Task::AdvanceBackup);
        }
    }

    pub fn stop_load(&mut self) {
        self.is_load_running = false;
        self.tasks.clear();
    }

    pub fn has_pending_attempts(&self) -> bool {
        self.pending.values().any(|attempts| !attempts.is_empty())
    }

    pub fn count_pending_attempts(&self) -> usize {
        self.pending.values().map(BTreeMap::len).sum()
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.tasks.first_key_value().map(|(&(time, _), _)| time)
    }

    pub fn run_next_task(&mut self, now: Timestamp, nodes: &mut [Node]) {
        let Some((_, task)) = self.tasks.pop_first() else { return };
        let ingress = self.random.draw_index(nodes.len());
        let has_capacity = nodes[ingress].process.is_some()
            && self.pending.entry(ingress).or_default().len()
                < self.parameters.max_pending_per_node;
        match task {
            Task::GenerateMessage => {
                self.schedule_task(now, 2 * self.parameters.mean_message_interval, task);
                if has_capacity {
                    let task = Task::SendMessage(self.generate_message(now));
                    self.start_attempt(now, nodes, ingress, task, self.parameters.timeout);
                }
            }
            _ if nodes[ingress].process.is_some() => {
                self.start_attempt(now, nodes, ingress, task, self.parameters.timeout)
            }
            _ => self.schedule_task(now, MAX_RETRY_DELAY, task),
        }
    }

    /// Adds `command` to the history as a message with an ID if `has_id`, and returns its index.
    pub fn add_message(&mut self, command: Command, has_id: bool) -> usize {
        let message_id = has_id.then(|| self.allocate_message_id());
        let operation = Operation::Call {
            method: command.get_method().into(),
            payload: pad_json(&mut self.random, command.encode_payload(), self.padding_bytes),
            is_read_only: command.is_read_only(),
            min_deployment: 0,
        };
        self.requests.push(Request {
            cell: command.cell.clone(),
            message_id,
            original_id: None,
            extension: None,
            operation,
        });
        let id = message_id.map(|id| (id.sender, id.sequence));
        self.history.messages.push(Message { command, id, attempts: Vec::new() });
        self.requests.len() - 1
    }

    pub fn send_message(
        &mut self,
        now: Timestamp,
        nodes: &mut [Node],
        ingress: NodeIndex,
        message_index: usize,
        timeout: Duration,
    ) {
        self.start_attempt(now, nodes, ingress, Task::SendMessage(message_index), timeout);
    }

    pub fn send_unrecorded_request(
        &mut self,
        now: Timestamp,
        nodes: &mut [Node],
        ingress: NodeIndex,
        request: Request,
        timeout: Duration,
    ) {
        self.submit_request(
            nodes,
            ingress,
            request,
            PendingAttempt { task: None, start_time: now, timeout },
        );
    }

    /// Ends the attempt `request_id`. `result` is `None` if the ingress has crashed.
    pub fn finish_attempt(
        &mut self,
        now: Timestamp,
        ingress: NodeIndex,
        request_id: u64,
        result: Option<CellResult>,
    ) {
        tracing::debug!(time = now.0, ingress, request_id, ?result, "response");
        let attempt = self.pending.entry(ingress).or_default().remove(&request_id);
        let PendingAttempt { task, start_time, timeout } =
            attempt.expect("a request completes only once");
        match task {
            None | Some(Task::GenerateMessage) => {
                self.unrecorded_result = result;
            }
            Some(Task::AdvanceBackup) => {
                result.into_iter().for_each(|result| self.backup.handle_result(result))
            }
            Some(Task::SendMessage(index)) => {
                let Message { command, id, attempts } = &mut self.history.messages[index];
                let outcome = result
                    .map_or(Outcome::NoResponse, |result| Outcome::from_result(command, &result));
                let is_retryable = outcome.is_retryable() && id.is_some();
                attempts.push(Attempt {
                    ingress: Some(ingress),
                    start_time,
                    deadline: start_time + timeout,
                    end_time: now,
                    outcome,
                });
                if !is_retryable || attempts.len() >= self.parameters.max_attempt_count {
                    return;
                }
            }
        }
        if let Some(task) = task {
            self.schedule_task(now, MAX_RETRY_DELAY, task);
        }
    }

    pub fn handle_crash(&mut self, now: Timestamp, ingress: NodeIndex) {
        while let Some(&request_id) = self.pending.entry(ingress).or_default().keys().next() {
            self.finish_attempt(now, ingress, request_id, None);
        }
    }

    fn generate_message(&mut self, now: Timestamp) -> usize {
        // The minimum of two draws makes some cells busy and leaves others to be created late.
        let [first, second] = [(); 2].map(|()| self.random.draw_index(self.parameters.cell_count));
        let mut command = self.workload.generate_command(&create_cell_name(first.min(second)));
        if self.random.draw_bool(self.parameters.read_probability) {
            command.operation = cellswarm_checker::Operation::Get;
        }
        let has_id = !self.random.draw_bool(ANONYMOUS_PROBABILITY);
        let index = self.add_message(command, has_id);
        if has_id && self.random.draw_bool(self.parameters.hedge_probability) {
            self.schedule_task(now, MAX_RETRY_DELAY, Task::SendMessage(index));
        }
        index
    }

    /// Senders are plain, short-lived or windowed, and each shares one counter among all cells.
    fn allocate_message_id(&mut self) -> MessageId {
        let sender = SenderId(self.random.draw_index(self.parameters.sender_count) as u64);
        let sequence = self.last_sequences.entry(sender).or_default();
        *sequence += 1;
        MessageId {
            since: (sender.0 % 3 == 1).then_some(0),
            retry_window: (sender.0 % 3 == 2).then_some(RETRY_WINDOW),
            ..MessageId::new(sender, *sequence)
        }
    }

    fn schedule_task(&mut self, now: Timestamp, max_delay: Duration, task: Task) {
        if self.is_load_running {
            self.last_id += 1;
            self.tasks.insert((now + self.random.draw_duration(max_delay), self.last_id), task);
        }
    }

    fn start_attempt(
        &mut self,
        now: Timestamp,
        nodes: &mut [Node],
        ingress: NodeIndex,
        task: Task,
        timeout: Duration,
    ) {
        let request = match task {
            Task::GenerateMessage => unreachable!("generating a message is not an attempt"),
            Task::SendMessage(index) => self.requests[index].clone(),
            Task::AdvanceBackup => {
                let process = nodes[ingress].process.as_ref().expect("the ingress is running");
                self.backup.create_request(process.runtime.read_clock().swarm_time)
            }
        };
        let attempt = PendingAttempt { task: Some(task), start_time: now, timeout };
        self.submit_request(nodes, ingress, request, attempt);
    }

    fn submit_request(
        &mut self,
        nodes: &mut [Node],
        ingress: NodeIndex,
        request: Request,
        attempt: PendingAttempt,
    ) {
        let (now, timeout, request) = (attempt.start_time, attempt.timeout, Box::new(request));
        self.last_id += 1;
        let request_id = self.last_id;
        tracing::debug!(time = now.0, ingress, request_id, ?request, "request");
        self.pending.entry(ingress).or_default().insert(request_id, attempt);
        let process = nodes[ingress].process.as_mut().expect("the ingress is running");
        process.schedule_input(
            now + Duration::from_micros(1),
            Input::Request { request_id, request, timeout },
        );
    }
}
