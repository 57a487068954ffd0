//! The client handle, and its calls of cell methods.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellError, CellName, ErrorCode, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::attempts::{AttemptHistory, Dispatcher, RetryPolicy};
use crate::message::{CellRequest, Identity, encode_json};
use crate::sender::Sender;
use crate::{ClientConfig, ClientError, Message, Reply};

/// A handle to a swarm. Clones share connections, routes and the sender.
#[derive(Clone)]
pub struct Client {
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) timeout: Duration,
    pub(crate) use_direct_routing: bool,
    pub(crate) sender: Arc<Sender>,
}

/// The attempts that a client and its clones have sent in addition to the first of each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientStatistics {
    pub hedge_count: u64,
    pub retry_count: u64,
}

impl Client {
    /// Validates `config`. Connections are opened on first use, in the caller's Tokio runtime.
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        Ok(Self {
            dispatcher: Arc::new(Dispatcher::new(&config)?),
            timeout: config.timeout,
            use_direct_routing: config.use_direct_routing,
            sender: Sender::new(config.cell_cache_capacity),
        })
    }

    /// Returns a clone with another time limit per request.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a clone that is a separate short-lived sender.
    pub fn with_new_sender(&self) -> Self {
        Self { sender: Sender::new(self.sender.capacity), ..self.clone() }
    }

    /// Closes each binary connection after its last request. Later requests open new ones.
    pub fn close_connections(&self) {
        self.dispatcher.router.close_connections();
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        ClientStatistics {
            hedge_count: self.dispatcher.hedge_count.load(Ordering::Relaxed),
            retry_count: self.dispatcher.retry_count.load(Ordering::Relaxed),
        }
    }

    /// Calls `method` with a new message ID. To be able to continue after
    /// [`ClientError::OutcomeUnknown`], use [`Self::prepare_message`] and [`Self::send_message`].
    pub async fn call(
        &self,
        cell: &CellName,
        method: &str,
        payload: impl Into<Bytes>,
    ) -> Result<Reply, ClientError> {
        let start_time = Instant::now();
        let mut message = self.prepare_message(cell, method, payload).await?;
        // Whole milliseconds keep the timeout equal between calls, so frames omit it.
        let elapsed = Duration::from_millis(start_time.elapsed().as_millis() as u64);
        self.send_message_within(&mut message, self.timeout.saturating_sub(elapsed)).await
    }

    /// Like [`Self::call`], with a JSON payload and reply.
    pub async fn call_json<T: DeserializeOwned>(
        &self,
        cell: &CellName,
        method: &str,
        payload: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call(cell, method, encode_json(payload)?).await?.parse_json()
    }

    /// Assigns a message ID without sending the message. The first message to a cell requires a
    /// read of its version. Drop the message when it will not be sent again: until then, the cell
    /// keeps a record of each later message of this sender.
    pub async fn prepare_message(
        &self,
        cell: &CellName,
        method: &str,
        payload: impl Into<Bytes>,
    ) -> Result<Message, ClientError> {
        Ok(Message::new(cell, method, payload.into(), self.assign_identity(cell).await?))
    }

    /// Like [`Self::prepare_message`], but omits the read of the version. This is safe for any
    /// cell, but one that already exists is more likely to answer `sequence_expired`.
    pub fn prepare_message_for_new_cell(
        &self,
        cell: &CellName,
        method: &str,
        payload: impl Into<Bytes>,
    ) -> Message {
        let identity = Identity::Assigned(self.sender.lease_sequence(cell.id(), 0));
        Message::new(cell, method, payload.into(), identity)
    }

    /// Sends `message` through as many nodes as necessary. Sending it again is always safe.
    pub async fn send_message(&self, message: &mut Message) -> Result<Reply, ClientError> {
        self.send_message_within(message, self.timeout).await
    }

    /// Sends `message` once, to one node, and returns that attempt's result. Only the node enforces
    /// the timeout, so a test can observe whether it does. Applications use [`Self::send_message`].
    pub async fn send_single_attempt(&self, message: &mut Message) -> Result<Reply, ClientError> {
        let node = self.dispatcher.router.select_node(None, |_| true);
        let node = node.expect("a client has at least one node");
        node.send_cell_request(message.build_request()?.0, self.timeout).await
    }

    /// Returns the committed version of `cell`, or 0 if it does not exist.
    pub async fn get_version(&self, cell: &CellName) -> Result<Version, ClientError> {
        let request = CellRequest { cell, call: None };
        let mut history = AttemptHistory::default();
        match self.send_cell_request(request, self.timeout, &mut history).await {
            Err(error) if error.get_code() == ErrorCode::UnknownCell => Ok(0),
            result => Ok(result?.version),
        }
    }

    pub(crate) async fn assign_identity(&self, cell: &CellName) -> Result<Identity, ClientError> {
        Ok(Identity::Assigned(match self.sender.try_lease_sequence(cell.id()) {
            Some(lease) => lease,
            None => self.sender.lease_sequence(cell.id(), self.get_version(cell).await?),
        }))
    }

    async fn send_message_within(
        &self,
        message: &mut Message,
        mut timeout: Duration,
    ) -> Result<Reply, ClientError> {
        let deadline = Instant::now() + timeout;
        loop {
            let (request, history) = message.build_request()?;
            let result = self.send_cell_request(request, timeout, history).await;
            if !update_identity(message, &result) {
                return message.classify_result(result);
            }
            timeout = deadline - Instant::now();
        }
    }

    async fn send_cell_request(
        &self,
        request: CellRequest<'_>,
        timeout: Duration,
        history: &mut AttemptHistory,
    ) -> Result<Reply, ClientError> {
        let cell = request.cell.id();
        let reply = self
            .dispatcher
            .run_attempts(RetryPolicy::Cell(cell), timeout, history, |node, timeout| async move {
                node.send_cell_request(request, timeout).await
            })
            .await?;
        if let Some(host) = reply.host.as_ref().filter(|_| self.use_direct_routing)
            && self.dispatcher.router.record_host(cell, host)
        {
            let client = self.clone();
            tokio::spawn(async move { client.list_members().await });
        }
        Ok(reply)
    }
}

/// Records the version in `result`. Returns true if `message` got a new ID and must be sent again,
/// which requires proof that its old ID was delivered once and refused.
fn update_identity(message: &mut Message, result: &Result<Reply, ClientError>) -> bool {
    let Identity::Assigned(lease) = &mut message.identity else { return false };
    match result {
        Ok(reply) => lease.observed_version = reply.version,
        Err(ClientError::Rejected(CellError { code, sequence: Some(details), .. })) => {
            lease.observed_version = details.version;
            let is_only_attempt = message.history.sent_count == 1;
            if *code == ErrorCode::SequenceExpired && is_only_attempt {
                *lease = lease.renumber_message(details.version);
                message.history = AttemptHistory::default();
                return true;
            }
        }
        Err(_) => {}
    }
    false
}
