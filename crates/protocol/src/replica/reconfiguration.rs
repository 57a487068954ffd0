//! Moves a cell to another set of replicas: the host seals one epoch, and the next starts from
//! the sealed value.
//!
//! Each step keeps a majority of the members. They enter the next epoch without any transfer, so
//! the cell serves requests while the new members are installed in the background.
//!
//! # Invariant
//!
//! An outgoing member keeps its record until a majority of a later epoch holds that epoch on disk.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Config, Epoch, RecordUpdate, ReplicaId, ReplicaSet, ValueId};

use super::{CampaignReason, Replica};
use crate::context::Context;
use crate::message::{Message, RegisterMessage, ReplyStatus};
use crate::record::VoteSet;

pub(super) struct Successor {
    pub config: Config,
    installed: VoteSet,
}

/// Returns the next step from `current` toward `target`, or `None` if no step is safe now.
///
/// `can_join` says whether a new member can store a record, and `is_current` whether a present
/// member is responsive and up to date. With `is_minimal`, the step only replaces the members that
/// `count_misplaced` counts, and adds the preferred host, at which every ingress looks for the cell.
pub(super) fn plan_next_config(
    current: &Config,
    target: &[ReplicaId],
    is_minimal: bool,
    count_misplaced: impl Fn(&[ReplicaId]) -> usize,
    can_join: impl Fn(ReplicaId) -> bool,
    is_current: impl Fn(ReplicaId) -> bool,
) -> Option<Config> {
    let has_quorum = |members: &ReplicaSet| {
        members.iter().filter(|&&member| current.contains(member) && is_current(member)).count()
            >= current.quorum_size()
    };
    let mut members = current.members.clone();
    loop {
        let needs_only_host = is_minimal && count_misplaced(&members) == 0;
        let incoming =
            (target.iter().copied().take(if needs_only_host { 1 } else { target.len() }))
                .filter(|&member| !members.contains(&member) && can_join(member));
        let outgoing_ranks =
            (0..members.len()).rev().filter(|&rank| !target.contains(&members[rank]));
        let best_replacement = incoming
            .flat_map(|member| outgoing_ranks.clone().map(move |rank| (rank, member)))
            .map(|(rank, member)| {
                let mut next = members.clone();
                next[rank] = member;
                (next, members[rank])
            })
            .filter(|(next, _)| has_quorum(next))
            .min_by_key(|(next, outgoing)| (count_misplaced(next), is_current(*outgoing)));
        let Some((next, _)) = best_replacement else { break };
        // A cap is exceeded, until the next step, only if no progress is possible otherwise.
        if members != current.members && count_misplaced(&next) > count_misplaced(&members) {
            break;
        }
        members = next;
    }
    members.sort_by_key(|member| {
        target.iter().position(|other| other == member).unwrap_or(usize::MAX)
    });
    (members != current.members && has_quorum(&members)).then(|| Config {
        epoch: current.epoch + 1,
        members,
        rule_revision: current.rule_revision,
    })
}

impl Replica {
    /// Ends hosting after the seal has committed, and tells every member to enter the next epoch.
    pub(super) fn announce_committed_seal(&mut self, context: &mut Context) {
        let (Some(next), Some(host)) = (self.record.get_next_config(), self.get_host()) else {
            return;
        };
        let next_host = next.members.iter().copied().min_by_key(|&member| {
            (
                !self.record.config().contains(member),
                !host.replication.is_current(member),
                !context.accepts_cells(member),
            )
        });
        let announcement = RegisterMessage::SealCommitted {
            sealed: self.record.header().accepted,
            next: Box::new(next.clone()),
            host: next_host.unwrap_or_default(),
        };
        let mut excluded = VoteSet::default();
        if is_mutation_active("serve_after_seal") {
            excluded.insert(self.record.config().get_rank(context.local_replica()).unwrap_or(0));
        } else {
            self.step_down();
        }
        self.record.broadcast(context, excluded, &announcement);
    }

    pub(super) fn handle_committed_seal(
        &mut self,
        context: &mut Context,
        sealed: ValueId,
        next: Config,
        next_host: ReplicaId,
    ) {
        if !next.contains(context.local_replica()) {
            return self.start_leaving(context, next);
        }
        if self.record.header().accepted == sealed {
            self.reset_for_new_epoch();
            self.record.append_update(context, RecordUpdate::EnterNextEpoch);
            self.election.record_next_hop(next_host, context.now);
        }
        if next_host == context.local_replica() {
            self.start_campaign(context, CampaignReason::Request);
        }
    }

    /// Handles the news from `from` that `config` exists.
    pub(super) fn handle_later_config(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        config: Config,
    ) {
        if config.epoch <= self.record.config().epoch {
            return;
        }
        if !config.contains(context.local_replica()) {
            return self.start_leaving(context, config);
        }
        let random_member = config.members[context.draw_random() as usize % config.members.len()];
        let holder = if config.contains(from) { from } else { random_member };
        if holder != context.local_replica() {
            self.handle_offer(
                context,
                holder,
                config.epoch,
                ValueId::default(),
                !self.queue.is_empty(),
            );
        }
    }

    pub(super) fn handle_successor_installed(&mut self, from: ReplicaId, epoch: Epoch) {
        if let Some(successor) =
            self.successor.as_mut().filter(|successor| successor.config.epoch == epoch)
            && let Some(rank) = successor.config.get_rank(from)
        {
            successor.installed.insert(rank);
        }
    }

    /// Returns the config for this replica's tombstone, once its record is no longer needed.
    pub fn get_tombstone(&self) -> Option<&Config> {
        let Successor { config, installed } = self.successor.as_deref()?;
        (installed.len() >= config.quorum_size() || is_mutation_active("early_tombstone"))
            .then_some(config)
    }

    /// Asks the members of the successor config whether they hold it.
    pub(super) fn query_successor(&self, context: &mut Context) {
        let Some(Successor { config, installed }) = self.successor.as_deref() else { return };
        for (_, &member) in
            config.members.iter().enumerate().filter(|&(rank, _)| !installed.contains(rank))
        {
            let body = RegisterMessage::QueryInstalled;
            context.send(
                member,
                Message::Register { cell: self.record.cell, epoch: config.epoch, body },
            );
        }
    }

    fn start_leaving(&mut self, context: &mut Context, config: Config) {
        if self.successor.as_ref().is_none_or(|successor| successor.config.epoch < config.epoch) {
            self.step_down();
            self.answer_queue(context, &ReplyStatus::NotReplica(Some(config.clone())));
            self.successor = Some(Box::new(Successor { config, installed: VoteSet::default() }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_members(target: [u64; 5], unavailable: &[u64]) -> Option<Vec<u64>> {
        plan_step(target, unavailable, false, |_| 0)
    }

    fn plan_step(
        target: [u64; 5],
        unavailable: &[u64],
        is_minimal: bool,
        count_misplaced: fn(&[ReplicaId]) -> usize,
    ) -> Option<Vec<u64>> {
        let current = Config::new(0, (1..=5).map(ReplicaId).collect());
        let is_available = |member: ReplicaId| !unavailable.contains(&member.0);
        let next = plan_next_config(
            &current,
            &target.map(ReplicaId),
            is_minimal,
            count_misplaced,
            is_available,
            is_available,
        )?;
        Some(next.members.iter().map(|member| member.0).collect())
    }

    #[test]
    fn one_step_keeps_a_majority_of_the_members() {
        assert_eq!(plan_members([6, 7, 8, 9, 10], &[]), Some(vec![6, 7, 1, 2, 3]));
    }

    #[test]
    fn failed_members_are_replaced_first() {
        assert_eq!(plan_members([6, 7, 8, 9, 10], &[1, 2]), Some(vec![6, 7, 3, 4, 5]));
    }

    #[test]
    fn minimal_step_replaces_only_the_misplaced_member() {
        let count_evicted = |members: &[ReplicaId]| usize::from(members.contains(&ReplicaId(3)));
        assert_eq!(
            plan_step([1, 7, 8, 9, 10], &[3], true, count_evicted),
            Some(vec![1, 7, 2, 4, 5])
        );
        assert_eq!(plan_step([1, 7, 8, 9, 10], &[], true, |_| 0), None);
    }

    #[test]
    fn preferred_host_replaces_the_member_of_its_own_domain() {
        let count_conflicts = |members: &[ReplicaId]| {
            usize::from([2, 6].iter().all(|&id| members.contains(&ReplicaId(id))))
        };
        assert_eq!(
            plan_step([6, 7, 8, 9, 10], &[], true, count_conflicts),
            Some(vec![6, 1, 3, 4, 5])
        );
    }

    #[test]
    fn live_member_stays_while_the_majority_needs_it() {
        assert_eq!(plan_members([1, 2, 3, 4, 6], &[1, 2]), None);
    }

    #[test]
    fn unavailable_node_does_not_join() {
        assert_eq!(plan_members([1, 2, 3, 4, 6], &[6]), None);
    }
}
