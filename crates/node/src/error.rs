//! The errors that prevent a node from starting or end it.

use std::io;
use std::net::SocketAddr;

use cellswarm_membership::{MembershipError, ProfileError};
use cellswarm_runtime::StopReason;
use cellswarm_storage::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot listen on UDP address {address}: {cause}; choose another --listen address")]
    Bind { address: SocketAddr, cause: io::Error },
    #[error("cannot listen on UDP port {port}: {cause}; choose another --discovery-port, or 0")]
    BindDiscovery { port: u16, cause: io::Error },
    #[error("join address \"{0:.80}\" must have the form HOST:PORT, with the port of --listen")]
    InvalidJoinAddress(String),
    #[error("advertised address {0} must be an IP address and port at which peers reach this node")]
    InvalidAdvertisedAddress(SocketAddr),
    #[error(transparent)]
    InvalidProfile(#[from] ProfileError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("data directory {0} is of an earlier release, and the upgrade has not started")]
    ConversionNotPermitted(std::path::PathBuf),
    #[error("cannot start a storage thread: {0}")]
    SpawnThread(io::Error),
    #[error(transparent)]
    Stopped(StopReason),
}

impl NodeError {
    /// True if the node was removed from the swarm, so that no restart can succeed.
    pub fn is_removal(&self) -> bool {
        matches!(self, Self::Stopped(StopReason::Membership(MembershipError::Removed { .. })))
    }
}
