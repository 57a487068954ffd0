//! The identity of one connection, and its replicated record in a system cell.
//!
//! # Invariant
//!
//! The record names the one connection that owns a client ID. A cursor commits only on the condition
//! of that ownership, and an event is sent only after its cursor has committed. A connection
//! acquires ownership before its first read. So whatever an older connection may still send was
//! committed before that read, and is never newer than what the new connection sends first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::headers::DEFAULT_TIMEOUT_MS;
use cellswarm_control::{Credential, Deadline};
use cellswarm_types::{
    CellError, CellName, CellResult, ErrorCode, FencingToken, KeyState, Operation, StatePage, codec,
};
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_128;

use crate::MqttServer;

/// Includes the time for a failover.
pub const OPERATION_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TIMEOUT_MS);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);
/// All nodes of a swarm must use the same value.
const RECORD_CELL_COUNT: u128 = 64;
const MAX_RECORD_SCAN_BYTES: u32 = 32 << 10;

/// The hash of a token and a client ID, so that no token can fence the clients of another.
pub type ClientKey = u128;

pub struct Session {
    pub server: Arc<MqttServer>,
    pub credential: Arc<Credential>,
    pub client_key: ClientKey,
    /// Cancelled when the same client connects to this node again.
    pub takeover: CancellationToken,
    /// The start of the client ID, for logs.
    client_label: String,
    connection_id: u64,
    ownership: OnceCell<()>,
    warning_count: AtomicU64,
}

/// Repeats `attempt` while it fails with `overloaded`, which has no effect, and `deadline` allows.
pub async fn retry_overloaded<T, F: Future<Output = Result<T, CellError>>>(
    deadline: Deadline,
    attempt: impl Fn() -> F,
) -> Result<T, CellError> {
    loop {
        let result = attempt().await;
        let is_overloaded = result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded);
        if !is_overloaded || deadline.get_remaining_time() < 2 * OVERLOAD_RETRY_DELAY {
            return result;
        }
        tokio::time::sleep(OVERLOAD_RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

pub fn create_takeover_error() -> CellError {
    ErrorCode::Conflict
        .with_message("a newer connection has the same client ID; give each device its own")
}

impl Session {
    pub fn new(server: Arc<MqttServer>, credential: Arc<Credential>, client_id: &str) -> Self {
        Self {
            client_key: xxh3_128(&codec::encode(&(credential.catalog_key(), client_id))),
            server,
            credential,
            takeover: CancellationToken::new(),
            client_label: format!("{client_id:.80}"),
            connection_id: rand::random(),
            ownership: OnceCell::new(),
            warning_count: AtomicU64::new(0),
        }
    }

    /// Logs the 1st, 2nd, 4th, 8th... failure, so that a faulty device cannot fill the log.
    pub fn log_failed_publish(&self, topic: &str, error: &CellError) {
        let failure_count = self.warning_count.fetch_add(1, Ordering::Relaxed) + 1;
        if failure_count.is_power_of_two() {
            let (topic, error) = (format!("{topic:.200}"), error.to_string());
            tracing::warn!(
                client = self.client_label,
                topic,
                error,
                failure_count,
                "an MQTT publish failed"
            );
        }
    }

    pub fn log_disconnection(&self, reason: &str) {
        tracing::info!(client = self.client_label, reason, "closing an MQTT connection");
    }

    /// Fences every earlier connection of this client, on any node. Later calls do nothing.
    pub async fn acquire_ownership(&self) -> Result<(), CellError> {
        let write_owner = || async {
            let writes = vec![self.build_owner_entry()];
            self.submit_operation(Operation::Transact { conditions: Vec::new(), writes })
                .await
                .map(drop)
        };
        self.ownership.get_or_try_init(write_owner).await.copied()
    }

    /// Permits sending the events of `cell` up to `cursor`. Fails with `conflict` once fenced.
    pub async fn commit_cursor(
        &self,
        cell: &CellName,
        cursor: FencingToken,
    ) -> Result<(), CellError> {
        let key = [&self.build_record_prefix()[..], &cell.id().0.to_be_bytes()].concat();
        self.write_as_owner(vec![(key.into(), Some(codec::encode(&cursor).into()))]).await
    }

    /// Deletes the record, which keeps earlier connections fenced. Fails with `conflict` once fenced.
    pub async fn release_ownership(&self) -> Result<(), CellError> {
        if !self.ownership.initialized() {
            return Ok(());
        }
        let scan = Operation::Scan {
            prefix: self.build_record_prefix(),
            after: None,
            max_bytes: MAX_RECORD_SCAN_BYTES,
        };
        let page: StatePage = self.submit_operation(scan).await?.decode_body()?;
        self.write_as_owner(page.entries.into_iter().map(|(key, _)| (key, None)).collect()).await
    }

    fn build_record_prefix(&self) -> Bytes {
        Bytes::copy_from_slice(&self.client_key.to_be_bytes())
    }

    fn build_owner_entry(&self) -> KeyState {
        (
            self.build_record_prefix(),
            Some(Bytes::copy_from_slice(&self.connection_id.to_be_bytes())),
        )
    }

    async fn write_as_owner(&self, writes: Vec<KeyState>) -> Result<(), CellError> {
        let conditions = vec![self.build_owner_entry()];
        match self.submit_operation(Operation::Transact { conditions, writes }).await {
            Err(error) if error.code == ErrorCode::Conflict => Err(create_takeover_error()),
            result => result.map(drop),
        }
    }

    async fn submit_operation(&self, operation: Operation) -> CellResult {
        let cell = CellName::new_system("mqtt", &(self.client_key % RECORD_CELL_COUNT).to_string());
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        let control = &self.server.control;
        retry_overloaded(deadline, || {
            control.submit_operation(cell.clone(), operation.clone(), deadline)
        })
        .await
    }
}
