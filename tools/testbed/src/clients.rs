//! Clients that record every attempt in one history, over HTTP and the binary protocol.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use cellswarm_checker::{Attempt, Command, History, NodeIndex, Outcome};
use cellswarm_client::{Client, ClientConfig, ClientError, ExplicitId, Message, Protocol, Reply};
use cellswarm_types::{ReplicaId, Response, SenderId, Timestamp};
use parking_lot::{Mutex, MutexGuard};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

/// The timeout of one attempt, unless a scenario chooses another.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after its deadline an attempt is recorded as unanswered.
const RESPONSE_MARGIN: Duration = Duration::from_millis(1500);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
const SENDER_COUNT: usize = 32;

/// The index of a message in the history. It also determines the message ID.
#[derive(Clone, Copy, Debug)]
pub struct MessageIndex(usize);

impl MessageIndex {
    fn get_id(self) -> ExplicitId {
        let sender = format!("testbed-{}", self.0 % SENDER_COUNT);
        ExplicitId { sender, sequence: (self.0 / SENDER_COUNT) as u64, since: None }
    }
}

/// Clients that connect to one node only.
struct NodeClients {
    http: Client,
    binary: Client,
}

#[derive(Clone)]
pub struct Clients {
    start_time: Instant,
    history: Arc<Mutex<History>>,
    nodes: Arc<Mutex<BTreeMap<NodeIndex, NodeClients>>>,
}

impl Clients {
    pub(crate) fn new() -> Self {
        Self { start_time: Instant::now(), history: Arc::default(), nodes: Arc::default() }
    }

    pub(crate) fn add_node(&self, node: NodeIndex, url: &str, token: &str) -> Result<()> {
        let [http, binary] = [Protocol::Http, Protocol::Binary].map(|protocol| {
            Client::new(ClientConfig {
                protocol,
                use_direct_routing: false,
                ..ClientConfig::new([url], token)
            })
        });
        self.nodes.lock().insert(node, NodeClients { http: http?, binary: binary? });
        Ok(())
    }

    /// Returns a client that connects only to `node`. Its requests are not recorded.
    pub fn get_client(&self, node: NodeIndex, protocol: Protocol) -> Client {
        let NodeClients { http, binary } = &self.nodes.lock()[&node];
        if protocol == Protocol::Http { http } else { binary }.clone()
    }

    pub(crate) fn get_node_count(&self) -> usize {
        self.nodes.lock().len()
    }

    pub fn get_time(&self) -> Timestamp {
        Timestamp::default() + self.start_time.elapsed()
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Adds a message to the history without sending it.
    pub fn create_message(&self, command: Command) -> MessageIndex {
        let messages = &mut self.lock_history().messages;
        let index = MessageIndex(messages.len());
        let ExplicitId { sender, sequence, .. } = index.get_id();
        let id = Some((SenderId::from_name(&sender), sequence));
        messages.push(cellswarm_checker::Message { command, id, attempts: Vec::new() });
        index
    }

    /// Sends and records one attempt, over a random protocol.
    pub async fn send_attempt(
        &self,
        index: MessageIndex,
        ingress: NodeIndex,
        timeout: Duration,
    ) -> Outcome {
        let protocol = if rand::random() { Protocol::Http } else { Protocol::Binary };
        self.send_attempt_over(protocol, index, ingress, timeout).await
    }

    pub(crate) async fn send_attempt_over(
        &self,
        protocol: Protocol,
        index: MessageIndex,
        ingress: NodeIndex,
        timeout: Duration,
    ) -> Outcome {
        let command = self.lock_history().messages[index.0].command.clone();
        let mut message = Message::with_id(
            &command.cell,
            command.get_method(),
            command.encode_payload(),
            index.get_id(),
        );
        // In this order, an attempt that starts after an outage never has a client from before it.
        let start_time = self.get_time();
        let client = self.get_client(ingress, protocol).with_timeout(timeout);
        let response = client.send_single_attempt(&mut message);
        let outcome = match tokio::time::timeout(timeout + RESPONSE_MARGIN, response).await {
            Ok(Err(ClientError::Unreachable { .. } | ClientError::Interrupted { .. })) | Err(_) => {
                Outcome::NoResponse
            }
            Ok(result) => decode_outcome(&command, result),
        };
        let attempt = self.finish_attempt(Some(ingress), start_time, timeout, outcome.clone());
        self.lock_history().messages[index.0].attempts.push(attempt);
        outcome
    }

    /// Like [`Self::deliver_message`], for a new message.
    pub async fn deliver_command(
        &self,
        command: Command,
        ingresses: &[NodeIndex],
    ) -> Result<Outcome> {
        self.deliver_message(self.create_message(command), ingresses).await
    }

    /// Sends a message through random `ingresses` until it has a final outcome.
    pub async fn deliver_message(
        &self,
        index: MessageIndex,
        ingresses: &[NodeIndex],
    ) -> Result<Outcome> {
        let start_time = Instant::now();
        loop {
            let ingress = *ingresses.choose(&mut rand::rng()).expect("ingresses is not empty");
            let outcome = self.send_attempt(index, ingress, ATTEMPT_TIMEOUT).await;
            if !outcome.is_retryable() {
                return Ok(outcome);
            }
            if start_time.elapsed() > DELIVERY_TIMEOUT {
                let message = &self.lock_history().messages[index.0];
                bail!("{message} still gets {outcome:?} after {DELIVERY_TIMEOUT:?}");
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Lets `client` assign the ID, route, hedge and retry, and records all that as one attempt.
    pub(crate) async fn send_through_library(&self, client: &Client, command: Command) {
        let start_time = self.get_time();
        let client = client.with_timeout(ATTEMPT_TIMEOUT);
        let result =
            client.call(&command.cell, command.get_method(), command.encode_payload()).await;
        let outcome = decode_outcome(&command, result);
        let attempts = vec![self.finish_attempt(None, start_time, ATTEMPT_TIMEOUT, outcome)];
        self.lock_history().messages.push(cellswarm_checker::Message {
            command,
            id: None,
            attempts,
        });
    }

    fn finish_attempt(
        &self,
        ingress: Option<NodeIndex>,
        start_time: Timestamp,
        timeout: Duration,
        outcome: Outcome,
    ) -> Attempt {
        Attempt {
            ingress,
            start_time,
            deadline: start_time + timeout,
            end_time: self.get_time(),
            outcome,
        }
    }
}

fn decode_outcome(command: &Command, result: Result<Reply, ClientError>) -> Outcome {
    match result {
        Ok(Reply { body, version, is_duplicate, .. }) => {
            let response = Response {
                version,
                host: ReplicaId::default(),
                is_duplicate,
                reset_count: 0,
                body,
            };
            Outcome::from_result(command, &Ok(response))
        }
        Err(error) => Outcome::Error(error.get_code()),
    }
}
