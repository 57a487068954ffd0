//! The node's cluster version, and which peers it may have sessions with.
//!
//! # Invariant
//!
//! A version takes effect only when it is durable, so a node knows it after a restart without any
//! peer. A new session needs two releases that support what either node requires, and the higher
//! requirement on both disks. Otherwise an earlier release could host a value that it cannot read.

use std::collections::BTreeSet;

use cellswarm_types::ReplicaId;
use cellswarm_types::version::{ClusterVersion, Versions, get_max_cluster_version};
use serde::{Deserialize, Serialize};

/// Starts the handshake payload of every version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VersionOffer {
    pub max: ClusterVersion,
    pub stored: Versions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the remote node belongs to another swarm; check --join and --data-dir")]
    OtherSwarm,
    #[error(
        "the remote node's release supports cluster version {max}, but the swarm requires \
         {required}; install the swarm's release on it"
    )]
    RemoteOutdated { max: ClusterVersion, required: ClusterVersion },
    #[error(
        "this release supports cluster version {max}, but the swarm requires {required}; install \
         the swarm's release on this node"
    )]
    LocalOutdated { max: ClusterVersion, required: ClusterVersion },
    #[error("this node is storing the swarm's cluster version")]
    VersionNotDurable,
}

pub(crate) struct VersionState {
    max: ClusterVersion,
    pub durable: Versions,
    /// What the write in progress holds.
    pub written: Versions,
    pub requested: Versions,
    /// The peers whose latest handshake has offered less than `max`.
    outdated_peers: BTreeSet<ReplicaId>,
}

impl VersionState {
    pub fn new(stored: Versions) -> Self {
        Self {
            max: get_max_cluster_version(),
            durable: stored,
            written: stored,
            requested: stored,
            outdated_peers: BTreeSet::new(),
        }
    }

    pub fn create_offer(&self) -> VersionOffer {
        VersionOffer { max: self.max, stored: self.durable }
    }

    /// Returns false, with nothing changed, if this release lacks `versions`.
    pub fn request_versions(&mut self, versions: Versions) -> bool {
        let is_supported = versions.required.max(versions.cluster) <= self.max;
        if is_supported {
            self.requested = self.requested.merge(versions);
        }
        is_supported
    }

    /// Adopts the versions of `peer`, which belongs to no other swarm.
    pub fn verify_offer(&mut self, peer: ReplicaId, offer: VersionOffer) -> Result<(), Refusal> {
        let (required, remote_required) = (self.requested.required, offer.stored.required);
        if offer.max < required {
            return Err(Refusal::RemoteOutdated { max: offer.max, required });
        }
        if !self.request_versions(offer.stored) {
            return Err(Refusal::LocalOutdated { max: self.max, required: remote_required });
        }
        if self.durable.required < remote_required {
            return Err(Refusal::VersionNotDurable);
        }
        if offer.max < self.max {
            self.outdated_peers.insert(peer);
        } else {
            self.outdated_peers.remove(&peer);
        }
        Ok(())
    }

    /// Returns the peers whose sessions must close, because their release no longer suffices.
    pub fn take_excluded_peers(&mut self) -> BTreeSet<ReplicaId> {
        let is_max_required = self.requested.required == self.max;
        if is_max_required { std::mem::take(&mut self.outdated_peers) } else { BTreeSet::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ReplicaId = ReplicaId(1);
    const PREPARED: Versions = Versions { cluster: 6, required: 7 };

    fn create_state(max: ClusterVersion, stored: Versions) -> VersionState {
        VersionState { max, ..VersionState::new(stored) }
    }

    #[test]
    fn closes_the_session_of_an_earlier_release_at_the_first_phase() {
        let (mut old, mut new) =
            (create_state(6, Versions::INITIAL), create_state(7, Versions::INITIAL));
        assert_eq!(new.verify_offer(PEER, old.create_offer()), Ok(()));
        assert_eq!(old.verify_offer(PEER, new.create_offer()), Ok(()));
        assert!(new.take_excluded_peers().is_empty());

        assert!(new.request_versions(PREPARED) && !old.request_versions(PREPARED));
        assert_eq!(new.take_excluded_peers(), [PEER].into());
        let expected = Refusal::RemoteOutdated { max: 6, required: 7 };
        assert_eq!(new.verify_offer(PEER, old.create_offer()), Err(expected));
        new.durable = PREPARED;
        let expected = Refusal::LocalOutdated { max: 6, required: 7 };
        assert_eq!(old.verify_offer(PEER, new.create_offer()), Err(expected));
        assert_eq!(old.requested, Versions::INITIAL);
    }

    #[test]
    fn a_blank_node_stores_the_version_before_its_first_session() {
        let offer = create_state(7, Versions::new_finalized(7)).create_offer();
        let mut blank = create_state(7, Versions::INITIAL);
        assert_eq!(blank.verify_offer(PEER, offer), Err(Refusal::VersionNotDurable));
        assert_eq!(blank.requested, offer.stored);
        blank.durable = blank.requested;
        assert_eq!(blank.verify_offer(PEER, offer), Ok(()));
    }
}
