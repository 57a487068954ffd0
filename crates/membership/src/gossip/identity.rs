//! The local node's own record: its mode, its refutations and its claim to its name.
//!
//! # Invariant
//!
//! A node takes its name from another replica ID only if that replica had the same address, does
//! not answer a probe, or started later. A misconfigured duplicate thus never displaces a
//! reachable member.
//!
//! A node that starts after it was replaced also needs its successor to be evicted. Otherwise each
//! reboot of the successor could cost the swarm the replicas that have moved there. The exception
//! is a swarm without a majority, which evicts nobody, and may need the votes of that node.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};

use super::probe::{Probe, ProbeStep};
use super::{Body, Destination, Membership};
use crate::member::MAX_RETIRED_REPLICAS;
use crate::{Liveness, Member, Mode, Profile};

/// Uptimes that differ by less than this count as equal, because messages take time to arrive.
const UPTIME_TOLERANCE: Duration = Duration::from_millis(100);

/// The time after a start within which gossip shows whether most members are alive.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);

/// A reason for which the local node cannot be a member.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "node name {name:?} is already in use by the running node at {address}; choose another \
         name, or stop that node first"
    )]
    DuplicateName { name: String, address: SocketAddr },
    #[error(
        "node {name:?} was replaced by the node at {address}, which is down but not yet evicted; \
         to use this data directory before the grace period ends, start it under another name"
    )]
    Replaced { name: String, address: SocketAddr },
    #[error(
        "node {name:?} (replica ID {replica}) was removed from the swarm; to add it again, start \
         it with an empty data directory"
    )]
    Removed { name: String, replica: ReplicaId },
}

/// Another replica ID has the local name, and is being probed.
pub(super) struct NameConflict {
    holder: Member,
    probe: Probe,
}

impl Membership {
    /// Changes the mode of the local node.
    pub fn set_mode(&mut self, mode: Mode) {
        if mode == Mode::Removed {
            self.remove_member(self.get_local_replica());
        } else if self.is_running() && mode != self.get_local_member().mode {
            self.update_local_member(|local| local.mode = mode);
        }
    }

    /// Gives the local node the addresses in `profile`, and announces them.
    pub fn set_addresses(&mut self, profile: &Profile) {
        let Profile { node_address, http_address, mqtt_address, .. } = *profile;
        let profile =
            Profile { node_address, http_address, mqtt_address, ..self.settings.profile.clone() };
        if self.is_running() {
            self.settings.profile = profile.clone();
            self.update_local_member(|local| local.profile = profile);
        }
    }

    /// Announces that the process is about to exit, and ends gossip. Send the queued messages
    /// before exiting. The node is `Down` at once, and stays in placement for the grace period.
    pub fn announce_leave(&mut self) {
        if self.is_running() {
            self.update_local_member(|local| local.liveness = Liveness::Down);
            self.send_broadcast_round();
        }
    }

    pub(super) fn handle_local_removal(&mut self) {
        self.send_broadcast_round();
        let name = self.settings.profile.name.clone();
        self.fatal_error =
            Some(MembershipError::Removed { name, replica: self.get_local_replica() });
    }

    /// Overrides `record`, which has the local replica ID, if it would win over the local record.
    pub(super) fn refute_record(&mut self, record: &Member) {
        if record.is_newer_than(self.get_local_member()) {
            self.statistics.refutation_count += 1;
            self.supersede_record(record);
        }
    }

    /// Makes the local record the successor of `record`, which has the local name or replica ID.
    pub(super) fn supersede_record(&mut self, record: &Member) {
        self.update_local_member(|local| {
            let is_same_replica = record.profile.replica == local.profile.replica;
            if is_same_replica {
                local.incarnation = local.incarnation.max(record.incarnation);
            }
            let generation = record.name_generation.saturating_add(u32::from(!is_same_replica));
            local.name_generation = local.name_generation.max(generation);
            let known_replicas = std::mem::take(&mut local.retired_replicas);
            for replica in
                [&[record.profile.replica][..], &record.retired_replicas, &known_replicas].concat()
            {
                if replica != local.profile.replica && !local.retired_replicas.contains(&replica) {
                    local.retired_replicas.push(replica);
                }
            }
            local.retired_replicas.truncate(MAX_RETIRED_REPLICAS);
        });
    }

    /// Handles a record that has the local name and another replica ID.
    pub(super) fn handle_name_conflict(&mut self, holder: Member) {
        if holder.name_generation < self.get_local_member().name_generation {
            return;
        }
        if holder.mode == Mode::Removed
            || holder.profile.node_address == self.settings.profile.node_address
        {
            self.supersede_record(&holder);
        } else {
            self.name_conflict.get_or_insert(NameConflict { holder, probe: Probe::default() });
        }
    }

    pub(super) fn advance_name_conflict(&mut self) -> Option<Timestamp> {
        let conflict = self.name_conflict.as_mut()?;
        let step = conflict.probe.poll_step(self.now);
        let (address, deadline) = (conflict.holder.profile.node_address, conflict.probe.deadline);
        match step {
            None => {}
            Some(ProbeStep::FirstAttempt | ProbeStep::Retry) => {
                self.send_message(Destination::Address(address), Body::Ping { requester: None });
            }
            Some(ProbeStep::Failure) => {
                let holder = self.name_conflict.take()?.holder;
                let is_reserved =
                    self.is_replaced_by(&holder) && holder.liveness != Liveness::Evicted;
                // The peers count `holder`, which is down, instead of the local node.
                if is_reserved && self.count_down_members() + 1 < self.list_live_peers().len() {
                    let name = holder.profile.name;
                    self.fatal_error = Some(MembershipError::Replaced { name, address });
                } else if is_reserved && self.now - self.start_time < MAJORITY_TIMEOUT {
                    self.handle_name_conflict(holder);
                } else {
                    self.supersede_record(&holder);
                }
            }
        }
        Some(deadline)
    }

    /// If `peer` is the probed holder of the local name, the node that started later fails.
    pub(super) fn resolve_name_conflict(&mut self, peer: ReplicaId, peer_uptime: Duration) {
        let conflict =
            self.name_conflict.take_if(|conflict| conflict.holder.profile.replica == peer);
        let Some(NameConflict { holder, .. }) = conflict else { return };
        let uptime = self.now - self.start_time;
        let is_tie = uptime.abs_diff(peer_uptime) < UPTIME_TOLERANCE;
        let is_original =
            if is_tie { self.get_local_replica() > peer } else { uptime > peer_uptime };
        if is_original && !self.is_replaced_by(&holder) {
            self.supersede_record(&holder);
        } else {
            let (name, address) = (holder.profile.name, holder.profile.node_address);
            self.fatal_error = Some(MembershipError::DuplicateName { name, address });
        }
    }

    /// True if `holder` took the local name before the swarm confirmed it in this boot.
    fn is_replaced_by(&self, holder: &Member) -> bool {
        !self.sync.is_name_confirmed
            && holder.name_generation > self.get_local_member().name_generation
            && holder.retired_replicas.contains(&self.get_local_replica())
    }

    /// Applies `change` in a new incarnation, and broadcasts the result.
    pub(super) fn update_local_member(&mut self, change: impl FnOnce(&mut Member)) {
        let mut local = self.get_local_member().clone();
        change(&mut local);
        local.incarnation.revision = local.incarnation.revision.saturating_add(1);
        self.broadcast_member(local);
    }
}
