//! Publishes how many replicas of one cell can fail with the local node's power domain.
//!
//! # Invariant
//!
//! No cell of the local node has more replicas in its power domain than the node's
//! `max_domain_replicas`. So the number rises with the placement, before any cell moves, and falls
//! only after a count. Otherwise a query could omit the cells of a failed domain unnoticed.

use cellswarm_types::ReplicaId;

use super::Membership;
use crate::{Member, normalize_label};

/// Stands for a number that no count has established.
pub(super) const UNKNOWN_DOMAIN_REPLICAS: u8 = u8::MAX;

impl Member {
    pub fn get_power_domain(&self) -> Option<String> {
        self.profile.power.as_deref().map(normalize_label)
    }
}

impl Membership {
    /// Returns the sorted members of the local power domain, or none if the node has no label.
    pub fn list_power_domain_members(&self) -> Vec<ReplicaId> {
        let domain = self.get_local_member().get_power_domain();
        let is_in_domain =
            |member: &&Member| domain.is_some() && member.get_power_domain() == domain;
        let members = self.list_members().filter(is_in_domain);
        let mut replicas = Vec::from_iter(members.map(|member| member.profile.replica));
        replicas.sort_unstable();
        replicas
    }

    /// True if the published number exceeds the placement's, so that a count could lower it.
    pub fn has_excess_domain_replicas(&self) -> bool {
        usize::from(self.get_local_member().max_domain_replicas) > self.get_domain_replica_limit()
    }

    /// Publishes `count`, which covers every stored cell, unless the placement permits more.
    pub fn set_domain_replica_count(&mut self, count: usize) {
        let count = count.max(self.get_domain_replica_limit());
        let count = u8::try_from(count).unwrap_or(UNKNOWN_DOMAIN_REPLICAS);
        if self.is_running() && count != self.get_local_member().max_domain_replicas {
            self.update_local_member(|local| local.max_domain_replicas = count);
        }
    }

    pub(super) fn raise_domain_replica_count(&mut self) {
        self.set_domain_replica_count(self.get_local_member().max_domain_replicas.into());
    }

    /// Continues from `record`, which the local node had in an earlier boot.
    pub(super) fn restore_domain_replica_count(&mut self, record: &Member) {
        self.set_domain_replica_count(usize::from(
            match record.get_power_domain() == self.get_local_member().get_power_domain() {
                true => record.max_domain_replicas,
                false => UNKNOWN_DOMAIN_REPLICAS,
            },
        ));
    }

    fn get_domain_replica_limit(&self) -> usize {
        match self.settings.profile.power.is_some() && self.table.has_genesis() {
            true => self.get_max_replicas_per_power_domain().max(1),
            false => 1,
        }
    }
}
