//! The persisted member table, from which a restarted node has its placement and its peers'
//! addresses before any message arrives. Losing it costs only a new join.

use std::collections::VecDeque;
use std::net::SocketAddr;

use cellswarm_types::{ReplicaId, SwarmTime};
use serde::{Deserialize, Serialize};

use super::expiry::RETENTION_MS;
use super::{Membership, Source};
use crate::{Liveness, Member, Mode};

/// An unchanged table is rewritten daily, so that its records are far from expiry when loaded.
const REFRESH_INTERVAL_MS: u64 = RETENTION_MS / 7;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    swarm_time: SwarmTime,
    members: Vec<Member>,
    removed_replicas: Vec<ReplicaId>,
    deleted_addresses: VecDeque<SocketAddr>,
}

impl Membership {
    /// Persist a new snapshot when this changes. Restarts and short outages do not change it.
    pub fn get_snapshot_version(&self) -> u64 {
        self.table.get_versions().snapshot + self.swarm_time / REFRESH_INTERVAL_MS
    }

    pub fn create_snapshot(&self) -> Snapshot {
        Snapshot {
            swarm_time: self.swarm_time,
            members: self.list_members().cloned().collect(),
            removed_replicas: self.table.list_removals().map(|(_, replica)| replica).collect(),
            deleted_addresses: self.expiry.deleted_addresses.clone(),
        }
    }

    pub(super) fn restore_snapshot(&mut self, snapshot: Snapshot) {
        self.swarm_time = snapshot.swarm_time;
        self.expiry.deleted_addresses = snapshot.deleted_addresses;
        for member in snapshot.members {
            if member.profile.name == self.settings.profile.name {
                self.supersede_record(&member);
                if member.mode == Mode::Decommissioning {
                    self.set_mode(member.mode);
                }
            } else if member.is_alive() {
                let member = member.with_liveness(Liveness::Unconfirmed, snapshot.swarm_time);
                self.merge_member(member, Source::Table);
            } else {
                self.merge_member(member, Source::Table);
            }
        }
        for replica in snapshot.removed_replicas {
            self.merge_removal(replica, Source::Table);
        }
    }
}
