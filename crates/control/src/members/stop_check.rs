//! Determines from the stored configs whether a set of members can stop together.
//!
//! # Invariant
//!
//! A cell permits the stop only if the host of its latest known epoch confirms that. A cell without
//! a host blocks it, because nobody knows which of its voters are up to date. The exception is a
//! dormant cell, all of whose voters are. A member that is down cannot say what it holds, so each
//! cell without a live majority blocks its stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellswarm_api::StopCheck;
use cellswarm_node::{DiskHealth, ReplicaSummary};
use cellswarm_types::{
    CellError, CellId, CellName, Config, Epoch, ReplicaId, ValueId, ValueStatus,
};
use serde::{Deserialize, Serialize};

use crate::{Deadline, MemberService, PeerService, ServiceId};

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryVoteAbility;

impl PeerService for QueryVoteAbility {
    const ID: ServiceId = ServiceId::QueryVoteAbility;
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckStop {
    stopping: BTreeSet<ReplicaId>,
    /// The members, stopping or not, that have just confirmed that they can vote.
    voting: BTreeSet<ReplicaId>,
}

impl PeerService for CheckStop {
    const ID: ServiceId = ServiceId::CheckStop;
    type Reply = Vec<(CellId, Verdict)>;
}

/// Of the verdicts on one cell, the greatest in the derived order counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Verdict {
    epoch: Epoch,
    is_from_host: bool,
    /// Of a follower. One that missed only the mark of dormancy must not override those that have it.
    accepted: Option<ValueId>,
    is_blocking: bool,
    is_lagging: bool,
    is_affected: bool,
}

impl CheckStop {
    fn evaluate_replica(&self, replica: &ReplicaSummary) -> Option<(CellId, Verdict)> {
        let ReplicaSummary { header, is_host, current_voters, .. } = replica;
        let current_voters =
            if header.is_dormant() && !is_host { &header.config.members } else { current_voters };
        let mut configs = vec![&header.config];
        if let ValueStatus::Sealed { next, .. } = &header.status {
            configs.push(next);
        }
        // The host of an idle cell lists a voter as current even while that voter is down.
        let is_current = |voter| self.voting.contains(voter) && current_voters.contains(voter);
        let keeps_majority = |config: &&Config| {
            let remaining = current_voters.iter().filter(|voter| !self.stopping.contains(voter));
            remaining.filter(|voter| is_current(voter) && config.contains(**voter)).count()
                >= config.quorum_size()
        };
        let voters = configs.iter().flat_map(|config| &config.members);
        let mut stopping_voters = voters.filter(|voter| self.stopping.contains(voter)).peekable();
        let is_affected = stopping_voters.peek().is_some();
        let verdict = Verdict {
            epoch: header.config.epoch,
            is_from_host: *is_host,
            accepted: (!is_host).then_some(header.accepted),
            is_blocking: is_affected && !configs.iter().all(keeps_majority),
            is_lagging: stopping_voters.any(|voter| !is_current(voter)),
            is_affected,
        };
        (is_affected || *is_host).then(|| (header.name.id(), verdict))
    }
}

impl MemberService {
    /// Fails unless every member that gossip reports alive answers.
    pub async fn check_stop(
        &self,
        names: &[String],
        deadline: Deadline,
    ) -> Result<StopCheck, CellError> {
        let stopping = names.iter().map(|name| Ok(self.swarm.find_member(name)?.profile.replica));
        let stopping = stopping.collect::<Result<BTreeSet<_>, CellError>>()?;
        let mut members = Vec::clone(&self.swarm.get_members());
        members.retain(|member| member.is_alive());
        let abilities = self.swarm.call_members(&members, &QueryVoteAbility, deadline).await?;
        let voting = abilities
            .into_iter()
            .filter_map(|(replica, can_vote)| can_vote.then_some(replica))
            .collect();
        let is_live = |replica| members.iter().any(|member| member.profile.replica == replica);
        let has_down_member = !stopping.iter().copied().all(is_live);
        let replies =
            self.swarm.call_members(&members, &CheckStop { stopping, voting }, deadline).await?;
        let mut verdicts = BTreeMap::<CellId, Verdict>::new();
        for (cell, verdict) in replies.into_iter().flat_map(|(_, verdicts)| verdicts) {
            let greatest = verdicts.entry(cell).or_default();
            *greatest = verdict.max(*greatest);
        }
        if has_down_member {
            let missing = self.directory.find_missing_cells(&members, deadline).await?;
            for cell in missing.names.iter().map(CellName::id).chain(missing.without_majority) {
                let verdict = verdicts.entry(cell).or_default();
                (verdict.is_affected, verdict.is_blocking, verdict.is_lagging) = (true, true, true);
            }
        }
        Ok(StopCheck {
            cell_count: verdicts.values().filter(|verdict| verdict.is_affected).count(),
            blocking_cell_count: verdicts.values().filter(|verdict| verdict.is_blocking).count(),
            lagging_cell_count: verdicts.values().filter(|verdict| verdict.is_lagging).count(),
        })
    }

    pub(crate) async fn handle_vote_ability_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        _request: QueryVoteAbility,
    ) -> Result<bool, CellError> {
        let disk_health = self.swarm.node.get_statistics().await?.runtime.disk_health;
        Ok(disk_health == DiskHealth::Healthy && self.swarm.node.is_disk_verified().await?)
    }

    pub(crate) async fn handle_stop_check(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: CheckStop,
    ) -> Result<Vec<(CellId, Verdict)>, CellError> {
        self.swarm.node.filter_replicas(move |replica| request.evaluate_replica(&replica)).await
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_types::{Ballot, RecordHeader, Version};

    use super::*;

    fn evaluate_follower(version: Version, status: ValueStatus) -> Verdict {
        let members = (1..=5).map(ReplicaId);
        let header = RecordHeader {
            name: CellName::new("kv", "a").unwrap(),
            config: Config::new(0, members.clone().collect()),
            promised: Ballot::ZERO,
            accepted: ValueId { ballot: Ballot::ZERO, version },
            status,
        };
        let replica = ReplicaSummary {
            header,
            is_host: false,
            is_on_target: true,
            current_voters: Default::default(),
            message_count: 0,
            failures: None,
        };
        let request = CheckStop { stopping: [ReplicaId(1)].into(), voting: members.collect() };
        request.evaluate_replica(&replica).unwrap().1
    }

    #[test]
    fn cell_without_a_host_blocks_a_stop_unless_its_latest_value_is_dormant() {
        let dormant = evaluate_follower(7, ValueStatus::Dormant);
        assert!(!dormant.max(evaluate_follower(6, ValueStatus::Deleted)).is_blocking);
        assert!(dormant.max(evaluate_follower(8, ValueStatus::Idle)).is_blocking);
    }
}
