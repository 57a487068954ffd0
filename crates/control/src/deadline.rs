//! The time by which a request must end, shared by all of its steps.

use std::time::Duration;

use cellswarm_types::{CellError, CellName, CellResult, ErrorCode, Operation, Request};
use tokio::time::Instant;

use crate::Control;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline(Instant);

impl Deadline {
    pub fn after(timeout: Duration) -> Self {
        Self(Instant::now() + timeout)
    }

    pub fn get_remaining_time(self) -> Duration {
        self.0.saturating_duration_since(Instant::now())
    }

    /// Awaits `future`. At the deadline, returns `unavailable` with a message that names `activity`.
    pub async fn run<T>(
        self,
        activity: &str,
        future: impl Future<Output = T>,
    ) -> Result<T, CellError> {
        tokio::time::timeout_at(self.0, future).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(format!("timed out while {activity}; retry"))
        })
    }
}

impl Control {
    /// Submits `operation` without authorization, under a message ID that the node assigns.
    pub async fn submit_operation(
        &self,
        cell: CellName,
        operation: Operation,
        deadline: Deadline,
    ) -> CellResult {
        let request = Request::new(cell, operation);
        self.node.submit(request, deadline.get_remaining_time()).await
    }
}
