//! Tells a node whether it may have missed a deployment.
//!
//! A deployment waits 1.5 s for a member that does not answer, or 250 ms for one that has been silent
//! for a whole probe. Every acknowledgement carries its sender's catalog version. So a node that was
//! paused, stopped or cut off for that long learns the version before it runs another handler.

use std::time::Duration;

use cellswarm_types::Timestamp;

use super::Membership;

/// Longer than the probe interval plus two attempts, and shorter than either wait of a deployment.
const CONFIRMATION_LIFETIME: Duration = Duration::from_millis(1200);
/// No node may have the catalog of a gossiped version any more. Timers must then run without it.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct CatalogVersionState {
    pub last_ping_time: Timestamp,
    /// The `last_ping_time` at the last acknowledgement, which may have waited during a pause.
    pub confirmed_at: Option<Timestamp>,
    pub raised_at: Timestamp,
}

/// What gossip has told a node about the catalog.
#[derive(Clone, Copy, Default)]
pub struct CatalogKnowledge {
    state: CatalogVersionState,
    version: u64,
    /// The members that count as alive, but have missed a ping.
    pub silent_peer_count: usize,
}

impl CatalogKnowledge {
    /// Returns the version that the node's catalog must have, or `None` if it may have missed one.
    pub fn get_required_version(&self, now: Timestamp) -> Option<u64> {
        let CatalogVersionState { confirmed_at, raised_at, .. } = self.state;
        confirmed_at.filter(|&time| now - time < CONFIRMATION_LIFETIME)?;
        Some(if now - raised_at < FETCH_TIMEOUT { self.version } else { 0 })
    }
}

impl Membership {
    /// Returns the catalog version that a handler's code must have, or `None` if no handler may run.
    pub fn get_required_catalog_version(&self, now: Timestamp) -> Option<u64> {
        self.get_catalog_knowledge().get_required_version(now)
    }

    pub fn get_catalog_knowledge(&self) -> CatalogKnowledge {
        CatalogKnowledge {
            state: self.catalog_version_state,
            version: self.catalog_version,
            silent_peer_count: self.probes.count_silent_peers(),
        }
    }
}
