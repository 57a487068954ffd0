//! Classifies cells by their number of live voters.
//!
//! Each cell is counted by the first live member of its config, so the counts of all nodes add up.
//! The sum is approximate for the moment in which gossip spreads a failure or a cell moves.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellswarm_api::{CellCounts, FailureScenario};
use cellswarm_membership::{Member, Profile, normalize_label};
use cellswarm_types::{CellError, ErrorCode, RecordHeader, ReplicaId};

use super::is_live_member;
use crate::{Control, PeerService, ServiceId};

const MAX_EXAMPLES: usize = 10;

impl PeerService for FailureScenario {
    const ID: ServiceId = ServiceId::CountCells;
    type Reply = CellCounts;
}

impl Control {
    pub(super) async fn handle_failure_scenario(
        self: Arc<Self>,
        _caller: ReplicaId,
        scenario: FailureScenario,
    ) -> Result<CellCounts, CellError> {
        self.count_cells(&scenario).await
    }

    pub(super) async fn count_cells(
        &self,
        scenario: &FailureScenario,
    ) -> Result<CellCounts, CellError> {
        let (members, local_replica) = (self.get_members(), self.node.get_replica_id());
        let profiles =
            members.iter().filter(|member| is_live_member(member)).map(|member| &member.profile);
        let live: BTreeSet<_> = profiles.clone().map(|profile| profile.replica).collect();
        let surviving: BTreeSet<_> = profiles
            .filter(|profile| !is_affected(profile, scenario))
            .map(|profile| profile.replica)
            .collect();

        let counted_cells = self.node.filter_replicas(move |replica| {
            let RecordHeader { name, config, status, .. } = replica.header;
            let first_live_member = config.members.iter().find(|member| live.contains(member));
            (first_live_member == Some(&local_replica) && !status.is_deleted())
                .then_some((name, config))
        });
        let mut counts = CellCounts::default();
        for (name, config) in counted_cells.await? {
            let mut cell =
                CellCounts { total: 1, system: name.is_system().into(), ..CellCounts::default() };
            match config.members.iter().filter(|member| surviving.contains(member)).count() {
                count if count < config.quorum_size() => {
                    (cell.unavailable, cell.unavailable_examples) = (1, vec![name.to_string()])
                }
                count if count == config.quorum_size() => {
                    (cell.at_risk, cell.at_risk_examples) = (1, vec![name.to_string()])
                }
                count => cell.degraded = (count < config.members.len()).into(),
            }
            counts = merge_counts(counts, cell);
        }
        Ok(counts)
    }
}

pub(super) fn merge_counts(left: CellCounts, right: CellCounts) -> CellCounts {
    let merge_examples =
        |left: Vec<String>, right| left.into_iter().chain(right).take(MAX_EXAMPLES).collect();
    CellCounts {
        total: left.total + right.total,
        system: left.system + right.system,
        degraded: left.degraded + right.degraded,
        at_risk: left.at_risk + right.at_risk,
        unavailable: left.unavailable + right.unavailable,
        at_risk_examples: merge_examples(left.at_risk_examples, right.at_risk_examples),
        unavailable_examples: merge_examples(left.unavailable_examples, right.unavailable_examples),
    }
}

/// A mistyped label would otherwise predict that nothing fails.
pub(super) fn validate_scenario(
    scenario: &FailureScenario,
    members: &[Member],
) -> Result<(), CellError> {
    let check_labels =
        |kind: &str, labels: &[String], get_label: fn(&Profile) -> Option<&String>| match labels
            .iter()
            .find(|&label| {
                members.iter().all(|member| !is_same_domain(get_label(&member.profile), label))
            }) {
            Some(label) => Err(ErrorCode::NotFound.with_message(format!(
                "no member has the {kind} label \"{label:.80}\"; see `cellswarm members`"
            ))),
            None => Ok(()),
        };
    check_labels("power", &scenario.power_domains, |profile| profile.power.as_ref())?;
    check_labels("rack", &scenario.racks, |profile| profile.rack.as_ref())
}

fn is_affected(profile: &Profile, scenario: &FailureScenario) -> bool {
    scenario.power_domains.iter().any(|label| is_same_domain(profile.power.as_ref(), label))
        || scenario.racks.iter().any(|label| is_same_domain(profile.rack.as_ref(), label))
}

fn is_same_domain(member_label: Option<&String>, label: &str) -> bool {
    member_label.is_some_and(|member_label| normalize_label(member_label) == normalize_label(label))
}
