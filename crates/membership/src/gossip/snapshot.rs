//! The persisted member table, from which a restarted node has its placement and its peers'
//! addresses before any message arrives. Losing it costs only a new join.

use std::collections::VecDeque;
use std::net::SocketAddr;

use cellswarm_types::{ReplicaId, SwarmTime, codec};
use serde::{Deserialize, Serialize};

use super::domain_replicas::UNKNOWN_DOMAIN_REPLICAS;
use super::expiry::RETENTION_MS;
use super::{Membership, Source};
use crate::{Incarnation, Liveness, Member, Mode, Profile};

/// An unchanged table is rewritten daily, so that its records are far from expiry when loaded.
const REFRESH_INTERVAL_MS: u64 = RETENTION_MS / 7;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    swarm_time: SwarmTime,
    members: Vec<StoredMember>,
    removed_replicas: Vec<ReplicaId>,
    deleted_addresses: VecDeque<SocketAddr>,
    /// Parallel to `members`. A file of a disk format before 6 ends before this field.
    #[serde(deserialize_with = "codec::deserialize_appended_field")]
    zones: Vec<Option<String>>,
    /// Likewise.
    #[serde(deserialize_with = "codec::deserialize_appended_field")]
    max_domain_replicas: Vec<u8>,
}

/// The disk format of a [`Member`], which is independent of its wire format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredMember {
    name: String,
    replica: ReplicaId,
    node_address: SocketAddr,
    http_address: Option<SocketAddr>,
    mqtt_address: Option<SocketAddr>,
    power: Option<String>,
    rack: Option<String>,
    weight: u32,
    software_version: String,
    name_generation: u32,
    retired_replicas: Vec<ReplicaId>,
    incarnation: Incarnation,
    mode: Mode,
    liveness: Liveness,
    liveness_time: SwarmTime,
}

impl StoredMember {
    fn from_member(member: Member) -> Self {
        Self {
            name: member.profile.name,
            replica: member.profile.replica,
            node_address: member.profile.node_address,
            http_address: member.profile.http_address,
            mqtt_address: member.profile.mqtt_address,
            power: member.profile.power,
            rack: member.profile.rack,
            weight: member.profile.weight,
            software_version: member.profile.software_version,
            name_generation: member.name_generation,
            retired_replicas: member.retired_replicas,
            incarnation: member.incarnation,
            mode: member.mode,
            liveness: member.liveness,
            liveness_time: member.liveness_time,
        }
    }

    fn into_member(self, zone: Option<String>, max_domain_replicas: u8) -> Member {
        Member {
            profile: Profile {
                http_address: self.http_address,
                mqtt_address: self.mqtt_address,
                power: self.power,
                rack: self.rack,
                weight: self.weight,
                software_version: self.software_version,
                zone,
                ..Profile::new(self.name, self.replica, self.node_address)
            },
            name_generation: self.name_generation,
            retired_replicas: self.retired_replicas,
            incarnation: self.incarnation,
            mode: self.mode,
            liveness: self.liveness,
            liveness_time: self.liveness_time,
            max_domain_replicas,
        }
    }
}

impl Snapshot {
    pub fn into_members(self) -> Vec<Member> {
        let (mut zones, mut counts) =
            (self.zones.into_iter(), self.max_domain_replicas.into_iter());
        let convert_member = |member: StoredMember| {
            let count = counts.next().unwrap_or(UNKNOWN_DOMAIN_REPLICAS);
            member.into_member(zones.next().flatten(), count)
        };
        self.members.into_iter().map(convert_member).collect()
    }
}

impl Membership {
    /// Persist a new snapshot when this changes. Restarts and short outages do not change it.
    pub fn get_snapshot_version(&self) -> u64 {
        self.table.get_versions().snapshot + self.swarm_time / REFRESH_INTERVAL_MS
    }

    pub fn create_snapshot(&self) -> Snapshot {
        Snapshot {
            swarm_time: self.swarm_time,
            members: self.list_members().cloned().map(StoredMember::from_member).collect(),
            removed_replicas: self.table.list_removals().map(|(_, replica)| replica).collect(),
            deleted_addresses: self.expiry.deleted_addresses.clone(),
            zones: self.list_members().map(|member| member.profile.zone.clone()).collect(),
            max_domain_replicas: self
                .list_members()
                .map(|member| member.max_domain_replicas)
                .collect(),
        }
    }

    pub(super) fn restore_snapshot(&mut self, mut snapshot: Snapshot) {
        let swarm_time = snapshot.swarm_time;
        self.swarm_time = swarm_time;
        self.expiry.deleted_addresses = std::mem::take(&mut snapshot.deleted_addresses);
        let removed_replicas = std::mem::take(&mut snapshot.removed_replicas);
        for member in snapshot.into_members() {
            if member.profile.name == self.settings.profile.name {
                self.supersede_record(&member);
                self.restore_domain_replica_count(&member);
                if member.mode == Mode::Decommissioning {
                    self.set_mode(member.mode);
                }
            } else if member.is_alive() {
                let member = member.with_liveness(Liveness::Unconfirmed, swarm_time);
                self.merge_member(member, Source::Table);
            } else {
                self.merge_member(member, Source::Table);
            }
        }
        for replica in removed_replicas {
            self.merge_removal(replica, Source::Table);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_a_file_that_lacks_the_zones() {
        let address: SocketAddr = "127.0.0.1:7400".parse().unwrap();
        let (no_address, no_replicas) = (None::<SocketAddr>, Vec::<ReplicaId>::new());
        let addresses = (address, no_address, no_address);
        let profile = ("a", ReplicaId(7), addresses, Some("strip"), Some("rack"), 100_u32, "0.5.0");
        let state = (1_u32, &no_replicas, (2_u64, 3_u64), Mode::Active, Liveness::Down, 4_u64);
        let content = codec::encode(&(9_u64, vec![(profile, state)], &no_replicas, vec![address]));
        let snapshot: Snapshot = codec::decode(&content).unwrap();
        let member = snapshot.clone().into_members().remove(0);
        assert_eq!(member.max_domain_replicas, UNKNOWN_DOMAIN_REPLICAS);
        assert_eq!((member.profile.rack.as_deref(), member.liveness_time), (Some("rack"), 4));
        assert_eq!((snapshot.deleted_addresses, snapshot.zones), ([address].into(), vec![]));
    }
}
