//! Converts an idle replica to its packed form, and back.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, RecordHeader};

use super::{Replica, Role};
use crate::context::Context;
use crate::host::Host;
use crate::packing::{MAINTENANCE_TIMEOUT, PackedReplica, PackedRole, PackedTable};
use crate::record::ReplicaRecord;

/// Outlasts an election, so that its voters stay awake between its messages.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns the packed form of a record that the node has found on its disk.
    pub fn pack_restored_header(header: &RecordHeader) -> Option<PackedReplica> {
        let role = match header.is_dormant() {
            true => PackedRole::Dormant { since: None },
            false => PackedRole::Follower { host_seen_at: None, is_restored: true },
        };
        PackedReplica::new(header.name.id(), header, role, false)
    }

    pub fn from_packed(name: CellName, packed: &PackedReplica, table: &PackedTable) -> Self {
        let mut record = ReplicaRecord::new(packed.create_header(name));
        if !is_mutation_active("wake_forgets_unsynced_accept") {
            record.await_position(table.last_position);
        }
        let mut replica = Self::new(record, packed.is_dormant());
        match packed.role {
            PackedRole::Dormant { .. } => {}
            PackedRole::Follower { host_seen_at, is_restored } => {
                replica.is_restored = is_restored;
                host_seen_at.inspect(|&time| replica.maintenance.record_live_host(time));
            }
            PackedRole::Host { lagging_ranks } => {
                let host = Host::resume(&replica.record, lagging_ranks, table.max_read_round);
                replica.role = Role::Host(host.into());
            }
        }
        replica
    }

    /// [`Self::advance_dormancy`] must have just returned true.
    pub fn pack_dormant_state(&self, context: &Context) -> Option<PackedReplica> {
        self.pack_with_role(context, PackedRole::Dormant { since: Some(context.now) })
    }

    /// Returns the packed form, if the replica is idle and has had its turn of maintenance.
    pub fn pack_idle_state(&self, context: &Context) -> Option<PackedReplica> {
        let idle_duration = self.maintenance.get_idle_duration(context.now);
        if idle_duration < MIN_IDLE_DURATION
            || self.maintenance.is_standby()
            || self.record.header().is_dormant()
            || !self.record.is_persisted(context)
            // A proxy needs to know the host.
            || self.get_responsive_host(context).is_some()
        {
            return None;
        }
        let packed = self.pack_state(context)?;
        (idle_duration >= MAINTENANCE_TIMEOUT
            || !packed.needs_maintenance(context, || self.record.header().name.clone()))
        .then_some(packed)
    }

    /// False if the replica, once packed, would not be woken again.
    pub fn needs_maintenance(&self, context: &Context) -> bool {
        if self.record.header().status.is_deleted() && self.is_on_target() {
            return false;
        }
        self.pack_state(context).is_none_or(|packed| {
            packed.needs_maintenance(context, || self.record.header().name.clone())
        })
    }

    fn pack_state(&self, context: &Context) -> Option<PackedReplica> {
        if !self.queue.is_empty() || self.successor.is_some() || self.record.is_damaged() {
            return None;
        }
        self.pack_with_role(
            context,
            match &self.role {
                Role::Follower => PackedRole::Follower {
                    host_seen_at: self.maintenance.get_host_seen_time(),
                    is_restored: self.is_restored,
                },
                Role::Candidate(_) => return None,
                Role::Host(host) => {
                    PackedRole::Host { lagging_ranks: host.describe_idle_state(context)? }
                }
            },
        )
    }

    fn pack_with_role(&self, context: &Context, role: PackedRole) -> Option<PackedReplica> {
        let is_on_target = self.maintenance.is_known_on_target(context);
        PackedReplica::new(self.record.cell, self.record.header(), role, is_on_target)
    }
}
