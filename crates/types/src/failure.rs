//! What a cell reports about its timers, and about its failed calls, timers and sends.

use serde::{Deserialize, Serialize};

use crate::{DeploymentNumber, ErrorCode, TimerSchedule, UnixTime};

/// The variants are stored, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ErrorSource {
    Call,
    Timer,
    Send,
}

impl ErrorSource {
    pub const ALL: [Self; 3] = [Self::Call, Self::Timer, Self::Send];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Call => "call",
            Self::Timer => "timer",
            Self::Send => "send",
        }
    }
}

/// The failures of one cell that have the same source, method, target, code and deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorRecord {
    pub last_time: UnixTime,
    pub count: u64,
    pub first_time: UnixTime,
    pub source: ErrorSource,
    pub method: String,
    /// The name of the timer, or the destination of the send.
    pub target: Option<String>,
    pub code: ErrorCode,
    /// The message of the last failure.
    pub message: String,
    /// The latest deployment that the cell had run, or 0 for a record of disk format 5 or earlier.
    #[serde(deserialize_with = "crate::codec::deserialize_appended_field")]
    pub deployment: DeploymentNumber,
}

/// What a host knows of a cell's failures without loading its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureSummary {
    pub last_error_time: Option<UnixTime>,
    /// Timers whose last run failed, and that will be retried.
    pub failing_timer_count: u32,
    /// Timers whose last run failed, and that wait for an operator.
    pub parked_timer_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerDescription {
    pub name: String,
    pub method: String,
    pub schedule: TimerSchedule,
    /// The time until the next firing or retry. `None` for a parked one-shot timer.
    pub due_in_ms: Option<u64>,
    /// The number of consecutive failed runs.
    pub attempt_count: u32,
    pub is_parked: bool,
    pub error: Option<String>,
}
