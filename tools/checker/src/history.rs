//! What clients sent and received, and which faults were injected meanwhile.
//!
//! All timestamps of one history must come from one clock.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use cellswarm_types::{CellName, CellResult, ErrorCode, SenderId, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::{Command, EventHistory, Reply};

/// Identifies a node within one history.
pub type NodeIndex = usize;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub messages: Vec<Message>,
    pub node_outages: Vec<NodeOutage>,
    pub quorum_losses: Vec<QuorumLoss>,
    pub host_failures: Vec<HostFailure>,
    pub events: Vec<EventHistory>,
}

/// One command and every attempt to deliver it. Attempts may overlap in time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub command: Command,
    /// The sender and sequence, if the driver chose them.
    pub id: Option<(SenderId, u64)>,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The node that received the request, or `None` if a client library chose it.
    pub ingress: Option<NodeIndex>,
    pub start_time: Timestamp,
    pub deadline: Timestamp,
    pub end_time: Timestamp,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Success(Success),
    Error(ErrorCode),
    /// A response that the API does not define. The text is its content.
    Malformed(String),
    /// The connection failed, or the client stopped waiting.
    NoResponse,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Success {
    pub reply: Reply,
    pub version: Version,
    pub is_duplicate: bool,
}

/// An interval in which a node was not running, so requests to it may get no response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeOutage {
    pub node: NodeIndex,
    pub interval: Range<Timestamp>,
}

/// An interval in which `ingresses` had no path to a majority of the replicas of `cell`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuorumLoss {
    pub cell: CellName,
    pub ingresses: Vec<NodeIndex>,
    pub interval: Range<Timestamp>,
}

/// The host of `cell` failed while a majority lived. The driver must call the cell from `time` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostFailure {
    pub cell: CellName,
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub max_failover_time: Duration,
    /// How long after its deadline a response may reach the client, for transit and scheduling.
    pub deadline_tolerance: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_failover_time: Duration::from_secs(5),
            deadline_tolerance: Duration::from_secs(1),
        }
    }
}

impl Outcome {
    /// Decodes the `result` of an attempt to deliver `command`.
    pub fn from_result(command: &Command, result: &CellResult) -> Self {
        let response = match result {
            Ok(response) => response,
            // The operation of a deferred call may still follow.
            Err(error) if error.code == ErrorCode::ReplyExpired => {
                return Self::Error(ErrorCode::SequenceExpired);
            }
            Err(error) => return Self::Error(error.code),
        };
        let Some(reply) = command.decode_reply(&response.body) else {
            return Self::Malformed(String::from_utf8_lossy(&response.body).into_owned());
        };
        Self::Success(Success {
            reply,
            version: response.version,
            is_duplicate: response.is_duplicate,
        })
    }

    pub fn as_success(&self) -> Option<&Success> {
        match self {
            Self::Success(success) => Some(success),
            _ => None,
        }
    }

    /// True if the message is known to have taken effect.
    pub fn is_acknowledged(&self) -> bool {
        matches!(self, Self::Success(_) | Self::Error(ErrorCode::AlreadyApplied))
    }

    /// True if a client should send the message again with the same ID.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NoResponse | Self::Error(ErrorCode::Unavailable | ErrorCode::Overloaded)
        )
    }

    /// True if the API guarantees that this attempt had no effect. An ingress retries on its own,
    /// so `sequence_expired` gives no such guarantee.
    fn is_rejected(&self) -> bool {
        use ErrorCode::{AlreadyApplied, SequenceExpired, Unavailable};
        matches!(self, Self::Error(code) if ![AlreadyApplied, SequenceExpired, Unavailable].contains(code))
    }
}

impl Message {
    /// Returns the earliest time at which the message can have taken effect, or `None` if every
    /// attempt was rejected.
    pub(crate) fn get_call_time(&self) -> Option<Timestamp> {
        let attempts = self.attempts.iter().filter(|attempt| !attempt.outcome.is_rejected());
        attempts.map(|attempt| attempt.start_time).min()
    }

    /// Returns when the client first learned that the message took effect.
    pub fn get_acknowledgement_time(&self) -> Option<Timestamp> {
        let attempts = self.attempts.iter().filter(|attempt| attempt.outcome.is_acknowledged());
        attempts.map(|attempt| attempt.end_time).min()
    }
}

impl fmt::Display for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.command)?;
        self.id.map_or(Ok(()), |(sender, sequence)| write!(formatter, " (ID {sender}:{sequence})"))
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {}..{} µs", self.outcome, self.start_time.0, self.end_time.0)?;
        self.ingress.map_or(Ok(()), |ingress| write!(formatter, " through node index {ingress}"))
    }
}
