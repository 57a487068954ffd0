//! The time by which a request must end, shared by all of its steps.

use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode};
use tokio::time::Instant;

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
