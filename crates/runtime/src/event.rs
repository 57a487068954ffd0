//! What the runtime reports to its driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_membership::{Genesis, MembershipError};
use cellswarm_storage::{OpenMode, StorageError};
use cellswarm_types::{CellError, CellResult, DegradationCause, ReplicaId, SinkAttempt, SwarmTime};

use crate::{CallId, DiskHealth, IncomingCall, StateFile};

#[derive(Debug)]
pub enum Event {
    RequestCompleted {
        request_id: u64,
        result: CellResult,
    },
    CallCompleted {
        call_id: CallId,
        result: Result<Bytes, CellError>,
    },
    /// Answer exactly once with [`crate::Runtime::answer_call`].
    CallReceived {
        call: IncomingCall,
        service: u8,
        request: Bytes,
    },
    /// Answer exactly once with [`crate::Runtime::handle_sink_outcome`].
    SinkAttempt(Box<SinkAttempt>),
    /// Write the named file, then call [`crate::Runtime::handle_file_written`].
    WriteFile {
        file: StateFile,
        content: Vec<u8>,
    },
    /// The genesis record is durable, and requests are served. Occurs at most once per start.
    Initialized(Arc<Genesis>),
    /// Changes in quick succession share one event.
    MembersChanged,
    CatalogVersionRaised(u64),
}

/// Why a runtime has stopped. It then sends nothing, and must be dropped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StopReason {
    #[error("replica {witness} observed synced records that this data directory no longer holds")]
    RolledBack { witness: ReplicaId },
    #[error(transparent)]
    Corrupt(StorageError),
    #[error(transparent)]
    Membership(MembershipError),
}

impl StopReason {
    /// Returns the mode in which the driver opens the store again for a new runtime. After `None`,
    /// the node exits with this error.
    pub fn get_open_mode(&self) -> Option<OpenMode> {
        match self {
            Self::RolledBack { .. } => Some(OpenMode::Retire),
            Self::Corrupt(_) => Some(OpenMode::RepairOrRetire),
            Self::Membership(_) => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Statistics {
    pub protocol: cellswarm_protocol::Statistics,
    pub membership: cellswarm_membership::Statistics,
    pub transport: cellswarm_transport::Statistics,
    /// What the health monitor has recently measured, in the order of [`DegradationCause::ALL`].
    pub delays: [Duration; DegradationCause::ALL.len()],
    pub degradation: Option<DegradationCause>,
    pub disk_health: DiskHealth,
    pub unsynced_bytes: usize,
    pub send_queue_delay: Duration,

    pub swarm_time: SwarmTime,
}
