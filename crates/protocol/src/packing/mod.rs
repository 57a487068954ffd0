//! Packed replicas: idle ones, reduced to tens of bytes. See journal/packed-replicas.md.
//!
//! The replica of a deleted cell is always packed, and is then called *dormant*. Other followers and
//! hosts are packed only while the node has many replicas.
//!
//! # Invariant
//!
//! A replica is packed only when its record is synced and it owes no answer. A packed follower
//! continues the ballot that it has accepted, and any other input wakes it first. Waking forgets no
//! promise or vote, and a woken host repeats no read round.

mod follower;
mod slot;
mod sweep;
mod table;
mod timers;

use std::time::Duration;

use cellswarm_types::{
    Ballot, CellId, CellName, Config, PeerStatus, RecordHeader, ReplicaId, Timestamp, ValueId,
    ValueStatus,
};
pub(crate) use sweep::PackedSweep;
pub(crate) use table::{PackedEntry, PackedTable};
pub(crate) use timers::PackedTimers;

use crate::context::Context;
use crate::record::VoteSet;
use crate::replica::HOST_CHECK_INTERVAL;

/// A deleted cell's replica stays awake for this long after its last use.
pub(crate) const DORMANCY_DELAY: Duration = Duration::from_secs(3);
/// A dormant replica that cannot reach its target in this time waits as long before its next attempt.
pub(crate) const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// Any other replica that needs maintenance stays awake for this long, and then gives others their turn.
pub(crate) const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) enum PackedRole {
    /// `since` is `None` for a time before the start of the node.
    Dormant {
        since: Option<Timestamp>,
    },
    Follower {
        host_seen_at: Option<Timestamp>,
        is_restored: bool,
    },
    /// All other members have acknowledged the accepted value.
    Host {
        lagging_ranks: VoteSet,
    },
}

/// All that remains of an idle replica, except its name. Creating it allocates nothing.
pub(crate) struct PackedReplica {
    pub cell: CellId,
    pub config: Config,
    pub promised: Ballot,
    pub accepted: ValueId,
    /// Never a seal.
    pub status: ValueStatus,
    pub role: PackedRole,
    pub is_on_target: bool,
}

impl PackedReplica {
    /// Returns `None` for a sealed record.
    pub fn new(
        cell: CellId,
        header: &RecordHeader,
        role: PackedRole,
        is_on_target: bool,
    ) -> Option<Self> {
        let RecordHeader { name: _, config, promised, accepted, status } = header;
        (!matches!(status, ValueStatus::Sealed { .. })).then(|| Self {
            cell,
            config: config.clone(),
            promised: *promised,
            accepted: *accepted,
            status: status.clone(),
            role,
            is_on_target,
        })
    }

    pub fn create_header(&self, name: CellName) -> RecordHeader {
        let Self { config, promised, accepted, status, .. } = self;
        let (config, status) = (config.clone(), status.clone());
        RecordHeader { name, config, promised: *promised, accepted: *accepted, status }
    }

    pub fn is_host(&self) -> bool {
        matches!(self.role, PackedRole::Host { .. })
    }

    pub fn is_dormant(&self) -> bool {
        matches!(self.role, PackedRole::Dormant { .. })
    }

    /// False only if a visit of maintenance would find nothing to do.
    pub fn needs_maintenance(
        &self,
        context: &Context,
        get_name: impl FnOnce() -> CellName,
    ) -> bool {
        match self.role {
            PackedRole::Dormant { .. } => {
                !self.is_on_target && is_move_possible(context, &get_name(), &self.config)
            }
            PackedRole::Follower { host_seen_at, .. } => {
                !self.trusts_host(context, self.promised.proposer, host_seen_at)
            }
            PackedRole::Host { lagging_ranks } => {
                let mut members = self.config.members.iter().copied();
                let is_lagging =
                    |(rank, member)| lagging_ranks.contains(rank) && context.is_alive(member);
                !self.is_on_target
                    || members.clone().enumerate().any(is_lagging)
                    || members.find(|&member| context.accepts_cells(member))
                        != Some(context.local_replica())
            }
        }
    }

    fn trusts_host(&self, context: &Context, host: ReplicaId, seen_at: Option<Timestamp>) -> bool {
        let needs_periodic_check = !self.is_on_target
            || self.status.has_timers_or_sends()
            || self.status == ValueStatus::Deleted;
        seen_at
            .is_some_and(|time| !needs_periodic_check || context.now - time < HOST_CHECK_INTERVAL)
            && self.promised == self.accepted.ballot
            && host != context.local_replica()
            && !context.is_down(host)
            && (context.accepts_cells(host) || context.get_status(host) == PeerStatus::Draining)
    }
}

/// True if the cell is off its target, and that target has the members for a step toward it.
pub(crate) fn is_move_possible(context: &Context, cell: &CellName, config: &Config) -> bool {
    let target = context.environment.select_move_target(cell, &config.members);
    let mut incoming = target.iter().filter(|&&member| !config.contains(member)).peekable();
    target != config.members
        && target.len() >= context.settings.replica_count
        && (incoming.peek().is_none() || incoming.any(|&member| context.is_alive(member)))
}
