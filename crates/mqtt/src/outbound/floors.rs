//! Stores in a cell which of its commands a connection has sent, or has cancelled without its record.
//!
//! # Invariant
//!
//! Each change commits before the packet that needs it is sent, and every connection reads the result
//! before it sends a command. That needs only the cell's majority, as the command itself does.

use std::sync::Arc;

use cellswarm_control::Deadline;
use cellswarm_types::{
    CellError, CellName, CommandDelivery, DeliveryLog, ErrorCode, FencingToken, Operation,
};

use crate::connection::Link;
use crate::retry::{OPERATION_TIMEOUT, retry_transient};
use crate::session::Session;

#[derive(Clone)]
pub struct CommandFloors {
    /// `None` unless the session is persistent.
    session: Option<Arc<Session>>,
    /// Random.
    connection_id: u64,
}

impl CommandFloors {
    pub fn new(link: &Link) -> Self {
        let session = link.record.is_persistent().then(|| link.session.clone());
        Self { session, connection_id: rand::random() }
    }

    /// Raises the floor to `token`, and returns the client's log after a merge of `deliveries`.
    pub async fn update_log(
        &self,
        cell: &CellName,
        token: FencingToken,
        deliveries: &[CommandDelivery],
    ) -> Result<DeliveryLog, CellError> {
        let Some(session) = &self.session else { return Ok(DeliveryLog::default()) };
        let (client_key, connection_id) = (session.client_key.0, self.connection_id);
        let submit_operation = || {
            let operation = Operation::RaiseCommandFloor {
                client_key,
                connection_id,
                token,
                deliveries: deliveries.into(),
            };
            let deadline = Deadline::after(OPERATION_TIMEOUT);
            session.server.control.submit_operation(cell.clone(), operation, deadline)
        };
        match retry_transient(submit_operation).await {
            Err(error) if error.code == ErrorCode::UnknownCell => Ok(DeliveryLog::default()),
            result => result?.decode_body(),
        }
    }
}
