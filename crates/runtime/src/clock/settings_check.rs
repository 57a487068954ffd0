//! Decides whether a node may follow its copy of the time sources.
//!
//! A node that was stopped, paused or cut off may have missed their replacement. Calendar time never
//! goes back, so one step after a former source's wrong clock would be permanent.

use std::collections::BTreeSet;

use cellswarm_types::ReplicaId;

use super::Voters;

#[derive(Default)]
pub(super) struct SettingsCheck {
    is_current: bool,
    /// The peers whose settings have been merged since the check began.
    peers: BTreeSet<ReplicaId>,
}

impl SettingsCheck {
    /// True after a reply from a majority of the members, or from a peer whose settings are current.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn has_reply(&self, peer: ReplicaId) -> bool {
        self.peers.contains(&peer)
    }

    pub fn record_reply(&mut self, peer: ReplicaId, is_peer_current: bool) {
        self.is_current |= is_peer_current;
        if !self.is_current {
            self.peers.insert(peer);
        }
    }

    pub fn update_members(&mut self, voters: &Voters, was_paused: bool) {
        let min_peer_count = voters.member_count / 2;
        if was_paused || voters.member_count == 0 || voters.live_peers.len() < min_peer_count {
            *self = Self::default();
        } else {
            self.is_current |= self.peers.len() >= min_peer_count;
        }
    }
}
