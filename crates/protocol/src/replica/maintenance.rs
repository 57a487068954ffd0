//! What maintenance does for one replica, so that every cell, idle or not, has a host, is hosted
//! by its preferred member, has current followers, and is stored on its target.

use std::num::NonZeroU64;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    Ballot, Config, PeerStatus, RecordHeader, ReplicaId, ReplicaSet, Timestamp, ValueStatus,
};

use super::reconfiguration::plan_next_config;
use super::{CampaignReason, Replica, Role};
use crate::context::Context;
use crate::host_balancer::{MAX_HANDOVER_RATE, MessageRate};
use crate::message::RegisterMessage;
use crate::move_pacer::PACED_MOVE_PRIORITY;
use crate::packing::{DORMANCY_DELAY, MOVE_TIMEOUT, is_move_possible};
use crate::takeover::RANK_DELAY;

const ACTION_INTERVAL: Duration = Duration::from_secs(1);
/// How often a follower checks a live host, if the cell has pending work or is off its target.
pub(crate) const HOST_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// After a declined campaign, the host has this long to catch the replica up.
const DECLINED_CHECK_DELAY: Duration = Duration::from_secs(20);
/// An optional move that has not started after this long is abandoned,
const OPTIONAL_MOVE_TIMEOUT: Duration = Duration::from_secs(5);
/// and the cell leaves the budget to others for this long.
const OPTIONAL_MOVE_BACKOFF: Duration = Duration::from_secs(20);

/// A hand-over stops the cell for three commits, so it waits while all commits are slower than this.
const MAX_HANDOVER_COMMIT_DURATION: Duration = Duration::from_millis(400);
const MAX_HANDOVER_QUEUE_LENGTH: usize = 4;
/// About 30 s, so that the followers of a busy cell still have its value after a short partition.
const STANDBY_VISIT_COUNT: u8 = 60;

pub(crate) struct MaintenanceBudget {
    /// The number of campaigns, invitations and queries that may still start in this tick.
    pub action_count: usize,
    /// One in this many replicas without a majority asks whether its cell has moved.
    pub search_interval: u64,
    /// True if one cell whose config is valid may take a step toward its target.
    pub allows_optional_move: bool,
}

#[derive(Default)]
pub(super) struct MaintenanceState {
    pub is_on_target: bool,
    /// True if the config has a misplaced member, or does not start with the preferred host.
    needs_move: bool,
    optional_move_deadline: Timestamp,
    /// The placement version for which `is_on_target` and `needs_move` hold.
    placement_version: Option<NonZeroU64>,
    /// When a host was last known to exist.
    host_seen_at: Option<Timestamp>,
    /// Since when a check of the host has been necessary.
    check_needed_since: Option<Timestamp>,
    next_action_at: Timestamp,
    /// The host's message count at the last visit.
    message_count: u64,
    /// The messages that the host has handled between the last two visits.
    recent_message_count: u16,
    /// The last visit that found a new message or placement.
    last_used_at: Timestamp,
    /// The versions that a follower has accepted since the last visit.
    accepted_version_count: u16,
    /// The visits for which a follower still keeps the value in memory.
    standby_visit_count: u8,
}

/// Returns the placement version plus one, whose `Option` takes no further bytes of each replica.
fn encode_placement_version(context: &Context) -> Option<NonZeroU64> {
    NonZeroU64::new(context.environment.get_placement_version() + 1)
}

fn may_lose_member(context: &Context, members: &[ReplicaId]) -> bool {
    members.iter().any(|&member| {
        !matches!(context.get_status(member), PeerStatus::Stable | PeerStatus::Starting)
    })
}

impl MaintenanceState {
    pub fn record_live_host(&mut self, now: Timestamp) {
        (self.host_seen_at, self.check_needed_since) = (Some(now), None);
    }

    pub fn record_campaign(&mut self) {
        self.check_needed_since = None;
    }

    /// A replica that lags behind a live host would otherwise campaign again at its next visit.
    pub fn record_declined_campaign(&mut self, now: Timestamp) {
        (self.host_seen_at, self.check_needed_since) =
            (Some(now), Some(now + DECLINED_CHECK_DELAY));
    }

    pub fn record_accepted_versions(&mut self, version_count: u64) {
        let version_count = u16::try_from(version_count).unwrap_or(u16::MAX);
        self.accepted_version_count = self.accepted_version_count.saturating_add(version_count);
    }

    pub fn get_host_seen_time(&self) -> Option<Timestamp> {
        self.host_seen_at
    }

    pub fn get_idle_duration(&self, now: Timestamp) -> Duration {
        now - self.last_used_at
    }

    pub fn is_known_on_target(&self, context: &Context) -> bool {
        self.is_on_target && self.placement_version == encode_placement_version(context)
    }

    pub fn is_standby(&self) -> bool {
        self.standby_visit_count > 0
    }

    /// Makes the next visit load the value again, if the cell is busy.
    pub fn reset_standby(&mut self) {
        self.standby_visit_count = 0;
    }

    pub fn record_missing_host(&mut self, now: Timestamp) {
        self.host_seen_at = None;
        self.check_needed_since.take_if(|time| *time > now);
    }

    fn is_moving(&self, now: Timestamp) -> bool {
        !self.is_on_target && (self.needs_move || now < self.optional_move_deadline)
    }

    /// Returns true, and charges `budget`, if an action may start now.
    fn start_action(
        &mut self,
        context: &mut Context,
        budget: &mut MaintenanceBudget,
        is_urgent: bool,
    ) -> bool {
        let now = context.now;
        let may_start = budget.action_count > 0
            && self.next_action_at <= now
            && (is_urgent || context.start_background_work());
        if may_start {
            budget.action_count -= 1;
            self.next_action_at = now + ACTION_INTERVAL;
        }
        may_start
    }
}

impl Replica {
    pub fn run_maintenance(&mut self, context: &mut Context, budget: &mut MaintenanceBudget) {
        let placement_version = encode_placement_version(context);
        if self.maintenance.placement_version != placement_version {
            self.maintenance.placement_version = placement_version;
            self.maintenance.last_used_at = context.now;
            self.compare_with_target(context);
        }
        self.start_optional_move(context, budget);
        if self.record.is_rewrite_due() && self.can_propose(context) {
            self.rewrite_value(context);
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        match &mut self.role {
            Role::Candidate(_) => {}
            Role::Host(host) => {
                host.release_memory();
                let previous_count =
                    std::mem::replace(&mut self.maintenance.message_count, host.message_count);
                let message_count = host.message_count.saturating_sub(previous_count);
                self.maintenance.recent_message_count =
                    message_count.try_into().unwrap_or(u16::MAX);
                if message_count > 0 {
                    self.maintenance.last_used_at = context.now;
                }
                let balancer = &context.node.balancer;
                let rate = balancer.compute_rate(message_count);
                host.congested_message_count =
                    balancer.count_congested_messages(host.congested_message_count, message_count);
                if self.maintenance.is_moving(context.now) {
                    // The answers arrive before `start_repair` needs them.
                    let RecordHeader { name, config, .. } = self.record.header();
                    let target = context.environment.select_move_target(name, &config.members);
                    target
                        .iter()
                        .chain(&self.record.config().members)
                        .for_each(|&peer| context.refresh_vote_ability(peer));
                }
                let is_movable = rate <= MAX_HANDOVER_RATE
                    && !host.fan_in.is_hot(context.now)
                    && self.queue.len() <= MAX_HANDOVER_QUEUE_LENGTH;
                // The hand-over of an unused cell would only add to the node's work.
                let (cell, congested_count) = (self.record.cell, host.congested_message_count);
                if is_movable && message_count > 0 {
                    context.node.balancer.record_movable_cell(cell, rate, congested_count);
                } else if !is_movable {
                    context.node.balancer.record_busy_cell(self.record.cell, rate);
                }
                if (is_movable || context.is_draining())
                    && let Some(successor) = self.find_successor(context, context.is_draining())
                    && (context.is_draining()
                        || context.node.balancer.try_start_return(context.now, congested_count))
                    && self.maintenance.start_action(context, budget, context.is_draining())
                {
                    let message_rate = (!context.is_draining()).then_some(rate);
                    self.record.send(context, successor, RegisterMessage::Invite { message_rate });
                }
            }
            Role::Follower if self.successor.is_some() => {
                if self.maintenance.start_action(context, budget, false) {
                    self.query_successor(context);
                }
            }
            Role::Follower if self.record.is_damaged() => {
                if self.maintenance.start_action(context, budget, true) {
                    self.request_repair(context);
                }
            }
            Role::Follower => {
                self.update_standby(context);
                // Timers and sends wait for a host, unless one has just been seen.
                let is_urgent = !self.record.header().status.is_idle()
                    && self
                        .maintenance
                        .host_seen_at
                        .is_none_or(|time| context.now - time >= HOST_CHECK_INTERVAL);
                if self.is_host_check_due(context)
                    && self.maintenance.start_action(context, budget, is_urgent)
                {
                    self.check_host(context, budget);
                }
            }
        }
    }

    fn select_target(&self, context: &Context) -> ReplicaSet {
        let RecordHeader { name, config, .. } = self.record.header();
        context.environment.select_move_target(name, &config.members)
    }

    fn compare_with_target(&mut self, context: &Context) {
        let target = self.select_target(context);
        let members = &self.record.config().members;
        self.maintenance.is_on_target = target == *members;
        self.maintenance.needs_move = target != *members
            && (target.first() != members.first()
                || members.iter().all(|member| target.contains(member))
                || self.needs_exact_target(context)
                || context.environment.count_misplaced_members(
                    &self.record.header().name,
                    members,
                    &target,
                ) > 0);
    }

    /// Nodes look for a system cell at its target, and a deleted cell becomes dormant only there.
    /// A new rule changes the host of most cells, so hardly any follower would be a neighbor.
    fn needs_exact_target(&self, context: &Context) -> bool {
        context.environment.has_new_rules()
            || self.record.header().name.is_system()
            || self.record.header().status.is_deleted()
    }

    fn start_optional_move(&mut self, context: &Context, budget: &mut MaintenanceBudget) {
        let is_incoming = |&member: &ReplicaId| {
            !self.record.config().contains(member) && context.is_alive(member)
        };
        if budget.allows_optional_move
            && !self.maintenance.is_on_target
            && self.get_host().is_some()
            && context.now - self.maintenance.optional_move_deadline >= OPTIONAL_MOVE_BACKOFF
            && self.select_target(context).iter().any(is_incoming)
        {
            budget.allows_optional_move = false;
            self.maintenance.optional_move_deadline = context.now + OPTIONAL_MOVE_TIMEOUT;
        }
    }

    /// A follower loads the value when the cell becomes busy, and otherwise evicts it.
    fn update_standby(&mut self, context: &mut Context) {
        let state = &mut self.maintenance;
        let version_count = std::mem::take(&mut state.accepted_version_count);
        if context.node.balancer.compute_rate(version_count.into())
            > context.settings.get_hot_rate()
        {
            if std::mem::replace(&mut state.standby_visit_count, STANDBY_VISIT_COUNT) == 0 {
                self.record.load_value(context);
            }
        } else if let Some(visit_count) = state.standby_visit_count.checked_sub(1) {
            state.standby_visit_count = visit_count;
        } else {
            self.record.evict_value();
        }
    }

    pub fn awaits_host_check(&self) -> bool {
        matches!(self.role, Role::Follower) && self.maintenance.check_needed_since.is_some()
    }

    /// True if this follower has found its host since it woke, and its next visit may check it again.
    pub fn awaits_repeated_host_check(&self) -> bool {
        let MaintenanceState { host_seen_at, last_used_at, .. } = self.maintenance;
        self.awaits_host_check() && host_seen_at > Some(last_used_at)
    }

    pub fn is_on_target(&self) -> bool {
        self.maintenance.is_on_target
    }

    /// Takes an unused deleted cell a step toward dormancy. Returns true if only the header of this
    /// replica needs to stay in memory.
    pub fn advance_dormancy(&mut self, context: &mut Context) -> bool {
        let header = self.record.header();
        let idle_time = context.now - self.maintenance.last_used_at;
        if !header.status.is_deleted()
            || idle_time < DORMANCY_DELAY
            || !self.queue.is_empty()
            || !self.can_propose(context)
            || !self.record.is_persisted(context)
            || (!self.is_on_target()
                && idle_time < MOVE_TIMEOUT
                && is_move_possible(context, &header.name, &header.config))
        {
            return false;
        }
        match &mut self.role {
            Role::Follower => header.is_dormant(),
            Role::Host(host) if host.is_idle() && !host.is_using_value() => {
                if header.status == ValueStatus::Deleted
                    && host.may_become_dormant()
                    && host.replication.is_acknowledged_by_all()
                {
                    host.propose_status(context, &mut self.record, ValueStatus::Dormant);
                    return false;
                }
                let mut members = header.config.members.iter();
                header.is_dormant()
                    && members.all(|&member| {
                        !context.is_alive(member) || host.replication.is_acknowledged_by(member)
                    })
            }
            _ => false,
        }
    }

    /// True if this node hosted the cell until its restart, and knows no host for its urgent timers or sends.
    pub fn needs_resumption(&self, context: &Context) -> bool {
        let header = self.record.header();
        self.is_restored
            && header.promised.proposer == context.local_replica()
            && header.status == ValueStatus::PendingWork
            && self.maintenance.host_seen_at.is_none()
    }

    /// True if this replica's host is down, degraded or restarted, and a campaign can succeed.
    pub fn needs_takeover(&self, context: &Context) -> bool {
        let (promised, config) = (self.record.header().promised, self.record.config());
        let live_members = config.members.iter().filter(|&&member| !context.is_down(member));
        matches!(self.role, Role::Follower)
            && promised != Ballot::ZERO
            && !self.record.header().is_dormant()
            && (context.is_down(promised.proposer)
                || self.needs_resumption(context)
                || context.can_offload_unused_cell(promised.proposer, &self.record.header().status))
            && self.can_propose(context)
            && live_members.count() >= config.quorum_size()
    }

    pub fn start_takeover(&mut self, context: &mut Context) {
        if self.needs_takeover(context) && self.maintenance.next_action_at <= context.now {
            self.maintenance.next_action_at = context.now + ACTION_INTERVAL;
            self.start_campaign(context, CampaignReason::HostCheck);
        }
    }

    /// Counts the members that should host the cell rather than this one.
    pub fn count_preferred_members(&self, context: &Context) -> u32 {
        let members = self.record.config().members.iter().copied();
        members
            .take_while(|&member| {
                member != context.local_replica() || !context.accepts_cells(member)
            })
            .filter(|&member| context.accepts_cells(member) && !context.is_down(member))
            .count() as u32
    }

    fn is_host_check_due(&mut self, context: &Context) -> bool {
        let (header, local_replica) = (self.record.header(), context.local_replica());
        let host = header.promised.proposer;
        let needs_periodic_check = header.status.has_timers_or_sends()
            || header.status == ValueStatus::Deleted
            || !self.maintenance.is_on_target;
        let is_host_trusted =
            self.maintenance.host_seen_at.is_some_and(|time| {
                !needs_periodic_check || context.now - time < HOST_CHECK_INTERVAL
            }) && header.promised == header.accepted.ballot
                && self.record.get_next_config().is_none()
                && host != local_replica
                && context.is_alive(host);
        // The first state of a new cell can take minutes to reach a follower whose link is full.
        let awaits_first_state = header.promised == Ballot::ZERO
            && header.config.is_initial()
            && self.maintenance.host_seen_at.is_some()
            && !needs_periodic_check;
        let needs_no_host = header.is_dormant()
            && (self.maintenance.is_on_target
                || !is_move_possible(context, &header.name, &header.config));
        if is_host_trusted || awaits_first_state || needs_no_host {
            self.maintenance.check_needed_since = None;
            return false;
        }
        if self.maintenance.check_needed_since.is_some_and(|time| context.now < time) {
            return false;
        }
        // The others may have missed this replica's resignation, and would then wait for ever.
        if host == local_replica && !self.is_restored && context.accepts_cells(host) {
            return true;
        }
        // An activation may be under way, so even the preferred member waits.
        let delay = RANK_DELAY * (self.count_preferred_members(context) + 1);
        context.now - *self.maintenance.check_needed_since.get_or_insert(context.now) >= delay
    }

    fn check_host(&mut self, context: &mut Context, budget: &mut MaintenanceBudget) {
        let config = self.record.config();
        let live_count = config.members.iter().filter(|&&member| context.is_alive(member)).count();
        self.maintenance.check_needed_since = None;
        if live_count >= config.quorum_size() && !self.is_frozen() {
            return self.start_campaign(context, CampaignReason::HostCheck);
        }
        if !context.draw_random().is_multiple_of(budget.search_interval) && !self.is_frozen() {
            budget.action_count += 1;
            return;
        }
        // No campaign can succeed, but the cell may have moved on while this replica was away.
        let mut peers = self.select_target(context);
        peers.extend_from_slice(&config.members);
        peers.retain(|&mut peer| peer != context.local_replica() && context.is_alive(peer));
        if let Some(index) = (context.draw_random() as usize).checked_rem(peers.len()) {
            self.record.send(context, peers[index], RegisterMessage::QueryInstalled);
        }
    }

    /// Invites another member to host the cell, whose message rate is `rate`.
    pub fn hand_over_cell(&mut self, context: &mut Context, rate: MessageRate) {
        if let Some(successor) = self.find_successor(context, true) {
            self.record.send(
                context,
                successor,
                RegisterMessage::Invite { message_rate: Some(rate) },
            );
        }
    }

    pub(super) fn handle_invitation(
        &mut self,
        context: &mut Context,
        host_rank: usize,
        rate: Option<MessageRate>,
    ) {
        let members = &self.record.config().members;
        let is_preferred = members[0] == context.local_replica();
        if context.node.engine_health.may_accept_invitation(&self.record.header().name, context.now)
            && !(rate.is_some() && context.is_degraded(context.local_replica()))
            && rate.is_none_or(|rate| context.node.balancer.reserve_capacity(rate, is_preferred))
        {
            self.start_campaign(context, CampaignReason::Invitation { host_rank });
            // Otherwise the cell would stay stopped during the load.
            if rate.is_some_and(|rate| rate > 0) {
                self.record.start_takeover_load(context);
            }
        } else {
            self.record.send(context, members[host_rank], RegisterMessage::InviteDeclined);
        }
    }

    /// Returns the member of best rank that can host the cell instead of this one.
    fn find_successor(&self, context: &Context, may_rank_worse: bool) -> Option<ReplicaId> {
        let host = self.get_host().filter(|_| self.record.get_next_config().is_none())?;
        let is_draining = context.is_draining();
        // The other members relieve a degraded host by themselves, which needs no answer from it.
        if context.is_degraded(context.local_replica())
            || (!is_draining && context.get_commit_duration() > MAX_HANDOVER_COMMIT_DURATION)
        {
            return None;
        }
        let members = self.record.config().members.iter().copied();
        // After an outage the members become ready in any order, and the cell would visit several.
        let preferred = members
            .clone()
            .find(|&member| context.accepts_cells(member) && !context.is_suspected(member));
        members.filter(|&member| may_rank_worse || Some(member) == preferred).find(|&member| {
            let accepts_cell = if is_draining {
                context.accepts_cells(member)
            } else {
                context.get_status(member) == PeerStatus::Stable
                    && member != context.local_replica()
                    && self.record.cell.0 % 100
                        < context.environment.get_return_percent(member).into()
                    && !context.node.balancer.has_declined(member)
            };
            accepts_cell
                && host.replication.is_current(member)
                && !context.is_suspected(member)
                && !self.is_awaiting_transfer(context, member)
        })
    }

    /// True if `member` would have to fetch a large change after it has deposed this host.
    fn is_awaiting_transfer(&self, context: &Context, member: ReplicaId) -> bool {
        !context.is_draining() && context.is_transferring(member, self.record.cell, true)
    }

    pub fn count_recent_messages(&self) -> u16 {
        self.maintenance.recent_message_count
    }

    /// If this host has a repair to make, returns the number of live members that are up to date, or
    /// [`PACED_MOVE_PRIORITY`].
    pub fn get_repair_priority(&self, context: &Context) -> Option<usize> {
        let replication = &self.get_host()?.replication;
        let live_members =
            self.record.config().members.iter().filter(|&&member| context.is_alive(member));
        let current_count =
            live_members.clone().filter(|&&member| replication.is_current(member)).count();
        let is_moving = self.maintenance.is_moving(context.now);
        let members = &self.record.config().members;
        if is_moving
            && context.environment.get_rule_revision() > 0
            && current_count == members.len()
            && !may_lose_member(context, members)
        {
            return Some(PACED_MOVE_PRIORITY);
        }
        (is_moving || current_count < live_members.count()).then_some(current_count)
    }

    /// If this replica is the host, returns a live member that it must catch up.
    pub fn find_lagging_member(&self, context: &Context) -> Option<ReplicaId> {
        let replication = &self.get_host()?.replication;
        let mut members = self.record.config().members.iter().copied();
        members.find(|&member| context.is_alive(member) && !replication.is_current(member))
    }

    /// True while this replica has a seal in progress or a live follower to catch up.
    pub fn is_repairing(&self, context: &Context) -> bool {
        let header = self.record.header();
        self.successor.is_none()
            && (self.record.get_next_config().is_some()
                || header.accepted.ballot == Ballot::ZERO
                || self.find_lagging_member(context).is_some())
    }

    /// Catches up lagging followers and, if `may_move`, takes one step toward the target.
    pub fn start_repair(&mut self, context: &mut Context, may_move: bool) {
        let is_minimal = self.maintenance.optional_move_deadline <= context.now
            && !self.needs_exact_target(context);
        let Role::Host(host) = &mut self.role else { return };
        let config = self.record.config();
        for (rank, &member) in config.members.iter().enumerate() {
            if context.is_alive(member) && !host.replication.is_current(member) {
                host.replication.resume_catch_up(context, &self.record, rank);
            }
        }
        if !self.maintenance.is_moving(context.now)
            || !may_move
            || self.record.get_next_config().is_some()
        {
            return;
        }
        // Hosts with different rules would move the cell back and forth.
        if !context.environment.has_rules_of_revision(config.rule_revision)
            && !is_mutation_active("move_by_older_rules")
        {
            return;
        }
        let name = &self.record.header().name;
        let target = context.environment.select_move_target(name, &config.members);
        if target.len() < context.settings.replica_count {
            return;
        }
        let is_current = |member| context.can_vote(member) && host.replication.is_current(member);
        let count_misplaced = |members: &[ReplicaId]| {
            context.environment.count_misplaced_members(name, members, &target)
        };
        // A rule can select a zone that is too small for its cells, which would then lack replicas.
        let can_join = |member| {
            context.can_vote(member)
                && (!context.node.peers.is_full(member)
                    || may_lose_member(context, &config.members))
        };
        if let Some(next) =
            plan_next_config(config, &target, is_minimal, count_misplaced, can_join, is_current)
        {
            let rule_revision = next.rule_revision.max(context.environment.get_rule_revision());
            host.propose_seal(context, &mut self.record, Config { rule_revision, ..next });
            context.node.statistics.reconfigurations_total += 1;
        }
    }
}
