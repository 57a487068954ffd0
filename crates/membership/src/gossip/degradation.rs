//! Publishes the local node's degradation, and takes it out of placement after the grace period.

use std::time::Duration;

use cellswarm_types::{DegradationCause, ReplicaId};

use super::Membership;
use crate::{Liveness, Member, Mode};

/// The replicas of at most one in this many members are replaced because of a degradation.
const MEMBERS_PER_REPLACEMENT: usize = 20;

impl Membership {
    /// Sets the verdict on the local node, which has been late for `duration`. An operator's mode
    /// has precedence.
    pub fn set_degradation(&mut self, cause: Option<DegradationCause>, duration: Duration) {
        let was_replaced = match self.get_local_member().mode {
            Mode::Active => false,
            Mode::Degraded { is_replaced, .. } => is_replaced,
            _ => return,
        };
        self.set_mode(cause.map_or(Mode::Active, |cause| {
            let is_replaced =
                was_replaced || (duration > self.settings.grace_period && self.may_be_replaced());
            Mode::Degraded { cause, is_replaced }
        }));
    }

    /// Counts the live members that are degraded.
    pub fn count_degraded(&self) -> usize {
        self.list_members().filter_map(Member::get_degradation).count()
    }

    /// True if fewer than half of the live members would be degraded with the local node. The peers
    /// that only this node has lost count as live, because its degradation may be the cause.
    pub fn has_capacity_for_degradation(&self) -> bool {
        let is_live =
            |member: &&Member| member.is_alive() || member.liveness == Liveness::Unconfirmed;
        2 * (self.count_degraded() + 1) < self.list_members().filter(is_live).count()
    }

    /// Returns the percentage of its cells that `replica` may have back since its last degradation.
    pub fn get_return_percent(&self, replica: ReplicaId) -> u8 {
        self.table.get_return_percent(self.now, replica)
    }

    /// Degraded members with a lower name count as replaced, so that two never take the same turn.
    fn may_be_replaced(&self) -> bool {
        let has_precedence = |member: &&Member| {
            matches!(member.mode, Mode::Degraded { is_replaced, .. }
                if member.is_alive() && (is_replaced || member.profile.name < self.settings.profile.name))
        };
        let max_count = self.table.get_live_replicas().len() / MEMBERS_PER_REPLACEMENT;
        self.list_members().filter(has_precedence).count() < max_count
    }
}
