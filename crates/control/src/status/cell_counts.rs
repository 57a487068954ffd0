//! Classifies cells by their number of live voters.
//!
//! Each cell is counted by the first live member of its config, so the counts of all nodes add up.
//! The sum is approximate for the moment in which gossip spreads a failure or a cell moves.
//! The collecting node adds the cells that have no live replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{CellCounts, FailureScenario};
use cellswarm_membership::{Member, Profile, normalize_label};
use cellswarm_types::{CellError, ErrorCode, RecordHeader, ReplicaId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::is_live_member;
use super::zones::{ZoneLossCounter, ZoneLosses};
use crate::{Deadline, PeerService, ServiceId, StatusService};

const MAX_EXAMPLES: usize = 10;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
/// A longer search continues in the background, and the counts are partial until it has ended.
const MAX_SEARCH_WAIT: Duration = Duration::from_millis(1500);
/// A search that has failed or found cells is repeated after this multiple of its duration.
const SEARCH_PAUSE_FACTOR: u32 = 4;

/// The latest search for cells without a live replica.
pub(super) struct MissingCellSearch {
    live: Vec<ReplicaId>,
    /// The counts, and the time from which they are outdated even if `live` is not.
    result: watch::Receiver<Option<(CellCounts, Option<Instant>)>>,
}

/// False if too few replica IDs are absent to form a config, or placement avoids that config. A
/// rule can keep all replicas in one power domain.
fn may_lack_replica_set(members: &[Member], replica_count: usize, has_rules: bool) -> bool {
    let get_domain = |member: &Member| member.profile.power.as_deref().map(normalize_label);
    let (live, absent): (Vec<_>, Vec<_>) =
        members.iter().partition(|member| is_live_member(member));
    let retired =
        members.iter().flat_map(|member| member.retired_replicas.iter().map(move |_| member));
    let domains: Vec<_> = absent.into_iter().chain(retired).map(get_domain).collect();
    domains.len() >= replica_count
        && (live.len() < replica_count
            || has_rules
            || domains.iter().any(|domain| domain.is_none() || *domain != domains[0]))
}

impl PeerService for FailureScenario {
    const ID: ServiceId = ServiceId::CountCells;
    type Reply = CellCounts;
}

impl StatusService {
    /// Counts the cells that have no live replica.
    pub(super) async fn count_missing_cells(self: &Arc<Self>) -> CellCounts {
        let mut members = Vec::clone(&self.swarm.get_members());
        let replica_count =
            self.swarm.get_genesis().map_or(usize::MAX, |genesis| genesis.replica_count);
        let has_rules = !self.catalog.get_catalog().placement_rules.is_empty();
        if !may_lack_replica_set(&members, replica_count, has_rules) {
            return CellCounts::default();
        }
        members.retain(is_live_member);
        let live: Vec<_> = members.iter().map(|member| member.profile.replica).collect();
        let mut latest_search = self.cache.missing_cells.lock().await;
        latest_search.take_if(|search| {
            search.result.borrow().as_ref().is_some_and(|(_, expiry)| {
                search.live != live || expiry.is_some_and(|expiry| expiry <= Instant::now())
            })
        });
        let search = latest_search.get_or_insert_with(|| MissingCellSearch {
            live: live.clone(),
            result: self.clone().start_missing_cell_search(members),
        });
        let (is_current, mut result) = (search.live == live, search.result.clone());
        drop(latest_search);
        _ = timeout(MAX_SEARCH_WAIT, result.wait_for(Option::is_some)).await;
        let counts = result.borrow().clone().filter(|_| is_current).map(|(counts, _)| counts);
        counts.unwrap_or(CellCounts { is_partial: true, ..CellCounts::default() })
    }

    fn start_missing_cell_search(
        self: Arc<Self>,
        live_members: Vec<Member>,
    ) -> watch::Receiver<Option<(CellCounts, Option<Instant>)>> {
        let (sender, receiver) = watch::channel(None);
        tokio::spawn(async move {
            let start_time = Instant::now();
            let result = self
                .directory
                .find_missing_cells(&live_members, Deadline::after(SEARCH_TIMEOUT))
                .await;
            let mut counts = CellCounts { is_partial: result.is_err(), ..CellCounts::default() };
            for name in result.into_iter().flat_map(|missing| missing.names) {
                let cell = CellCounts {
                    total: 1,
                    system: name.is_system().into(),
                    unavailable: 1,
                    unavailable_examples: vec![name.to_string()],
                    is_partial: name.is_directory(),
                    ..CellCounts::default()
                };
                counts = merge_counts(counts, cell);
            }
            let expiry = Instant::now() + start_time.elapsed() * SEARCH_PAUSE_FACTOR;
            let expiry = (counts != CellCounts::default()).then_some(expiry);
            sender.send_replace(Some((counts, expiry)));
        });
        receiver
    }

    pub(super) async fn handle_failure_scenario(
        self: Arc<Self>,
        _caller: ReplicaId,
        scenario: FailureScenario,
    ) -> Result<CellCounts, CellError> {
        Ok(self.count_cells(&scenario, &self.swarm.get_members()).await?.0)
    }

    pub(super) async fn count_cells(
        &self,
        scenario: &FailureScenario,
        members: &[Member],
    ) -> Result<(CellCounts, ZoneLosses), CellError> {
        let local_replica = self.swarm.node.get_replica_id();
        let profiles =
            members.iter().filter(|member| is_live_member(member)).map(|member| &member.profile);
        let live: BTreeSet<_> = profiles.clone().map(|profile| profile.replica).collect();
        let surviving: BTreeSet<_> = profiles
            .filter(|profile| !is_affected(profile, scenario))
            .map(|profile| profile.replica)
            .collect();

        let counted_cells = self.swarm.node.filter_replicas(move |replica| {
            let RecordHeader { name, config, status, .. } = replica.header;
            let first_live_member = config.members.iter().find(|member| live.contains(member));
            (first_live_member == Some(&local_replica) && !status.is_deleted())
                .then_some((name, config))
        });
        let mut counts = CellCounts::default();
        let rules = self.catalog.get_catalog().placement_rules.clone();
        let mut zone_counter = ZoneLossCounter::new(&rules, members);
        for (name, config) in counted_cells.await? {
            zone_counter.add_cell(&name, &config);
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
        Ok((counts, zone_counter.losses))
    }
}

/// A cell is counted by its first live replica, so the counts of two nodes add up only if this is equal.
pub(super) fn hash_live_members(members: &[Member]) -> u64 {
    let live_members = members.iter().filter(|member| is_live_member(member));
    // Replica IDs are random.
    live_members.fold(0, |hash, member| hash.wrapping_add(member.profile.replica.0))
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
        is_partial: left.is_partial || right.is_partial,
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
    check_labels("rack", &scenario.racks, |profile| profile.rack.as_ref())?;
    check_labels("zone", &scenario.zones, |profile| profile.zone.as_ref())
}

fn is_affected(profile: &Profile, scenario: &FailureScenario) -> bool {
    scenario.power_domains.iter().any(|label| is_same_domain(profile.power.as_ref(), label))
        || scenario.racks.iter().any(|label| is_same_domain(profile.rack.as_ref(), label))
        || scenario.zones.iter().any(|label| is_same_domain(profile.zone.as_ref(), label))
}

fn is_same_domain(member_label: Option<&String>, label: &str) -> bool {
    member_label.is_some_and(|member_label| normalize_label(member_label) == normalize_label(label))
}
