//! Queries one state key of all cells that match a pattern. See docs/queries.md and journal/queries.md.
//!
//! # Invariant
//!
//! Each cell of a page that some member has reported is confirmed by its host, read through a quorum,
//! or counted as unavailable. A member also reports the replicas that it has removed since the start
//! of the query. So a cell that no member reports has a majority among the members that did not
//! reply, and the page is incomplete if they could be one.

mod cell_errors;
mod pacing;
mod page;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use cell_errors::describe_error;
use cellswarm_api::{CellStateQuery, QueryPage};
use cellswarm_membership::{Member, Mode};
use cellswarm_protocol::query::{ReadLimits, StateSelector};
use cellswarm_types::{
    CellError, CellId, CellName, CellPattern, ErrorCode, Operation, Priority, ReplicaId, StatePage,
};
use futures_util::{StreamExt, stream};
use page::{MAX_PAGE_BYTES, PageBuilder};
use survey::{CellSelection, Digests, FollowerSurvey, HostedCellQuery, StateSurvey};

use crate::directory::listing::{acquire_listing_slot, create_cursor_error, parse_limit};
use crate::peer_service::MAX_CONCURRENT_MEMBER_CALLS;
use crate::{Credential, Deadline, Swarm};

const DEFAULT_LIMIT: u32 = 1_000;
const MAX_LIMIT: u32 = 10_000;
/// A host may return its share of a page, two standard deviations, and this many further matches.
const SPARE_MATCH_COUNT: usize = 6;
const MAX_CONCURRENT_READS: usize = 64;

/// What the first round has shown of each member that replied.
struct Coverage {
    start_time: Instant,
    /// The members that may have removed a selected replica since `start_time`.
    changed_members: BTreeSet<ReplicaId>,
    /// By member, and then by the host that has reported the cells.
    hosted_digests: BTreeMap<ReplicaId, Digests>,
    /// By member, and then by the host that it presumes.
    followed_digests: BTreeMap<ReplicaId, Digests>,
}

impl Coverage {
    /// Returns the members that have a cell which its presumed host may not have reported.
    fn list_uncovered_members(&self) -> Vec<ReplicaId> {
        let is_uncovered = |(member, followed): &(&ReplicaId, &Digests)| {
            let get_hosted = |host| self.hosted_digests.get(member)?.get(host);
            self.changed_members.contains(member)
                || followed.iter().any(|(host, digest)| get_hosted(host) != Some(digest))
        };
        self.followed_digests.iter().filter(is_uncovered).map(|(&member, _)| member).collect()
    }
}

fn parse_first_cell(after: Option<&str>) -> Result<CellId, CellError> {
    let parse_successor = |text| u64::from_str_radix(text, 16).ok()?.checked_add(1);
    after.map_or(Some(0), parse_successor).map(CellId).ok_or_else(create_cursor_error)
}

/// Returns the most replicas of one cell that `members` can have together. A power domain has as
/// many as the placement permits (`domain_limit`), or as one of its members has last published.
fn count_possible_replicas<'a>(
    members: impl Iterator<Item = &'a Member>,
    domain_limit: usize,
) -> usize {
    let mut domains = BTreeMap::new();
    for member in members {
        let (count, limit) = domains.entry(member.get_power_domain()).or_insert((0, domain_limit));
        (*count, *limit) = (*count + 1, usize::from(member.max_domain_replicas).max(*limit));
    }
    let limit_count = |(domain, (count, limit)): (Option<String>, (usize, usize))| {
        domain.map_or(count, |_| count.min(limit))
    };
    domains.into_iter().map(limit_count).sum()
}

/// Asks all hosts for the states or the errors of their cells.
pub struct QueryService {
    swarm: Swarm,
    surveys: survey::SurveyState,
}

impl QueryService {
    pub(crate) fn new(swarm: &Swarm) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone(), surveys: survey::SurveyState::default() })
    }

    /// Returns one page of the cells that match `pattern` and `query`, and that `credential` covers.
    pub async fn query_cells(
        &self,
        pattern: CellPattern,
        query: &CellStateQuery,
        credential: &Credential,
        deadline: Deadline,
    ) -> Result<QueryPage, CellError> {
        let field = query.field.as_deref().unwrap_or_default();
        let selector = StateSelector::parse(&query.key, field, query.condition.as_deref())?;
        let limit = parse_limit(query.limit, DEFAULT_LIMIT, MAX_LIMIT)?;
        let first_cell = parse_first_cell(query.after.as_deref())?;
        let quorum_size = self.swarm.get_genesis()?.replica_count / 2 + 1;
        let _slot = acquire_listing_slot(deadline).await?;

        let members = self.swarm.list_live_replicas();
        let host_count = members.len().max(1);
        let share = limit / host_count;
        let survey = StateSurvey {
            query_id: rand::random(),
            selection: CellSelection { pattern, limits: credential.get_cell_limits(), first_cell },
            selector,
            limits: ReadLimits {
                match_count: limit.min(share + 2 * share.isqrt() + SPARE_MATCH_COUNT),
                match_bytes: MAX_PAGE_BYTES / host_count,
            },
            timeout: deadline.get_remaining_time() / 3,
        };
        let mut page = PageBuilder::new(limit);
        let coverage = self.survey_hosts(members, &survey, &mut page, deadline).await?;
        let replied_members = self.survey_followers(coverage, &survey, &mut page, deadline).await;
        self.read_unanswered_cells(&survey.selector, &mut page, deadline).await;

        let members = self.swarm.get_members();
        let missing_members = members.iter().filter(|member| {
            member.mode != Mode::Removed && !replied_members.contains(&member.profile.replica)
        });
        let domain_limit = self.swarm.node.get_max_replicas_per_power_domain().await?;
        Ok(page.finish_page(count_possible_replicas(missing_members, domain_limit) < quorum_size))
    }

    async fn survey_hosts(
        &self,
        members: Vec<ReplicaId>,
        survey: &StateSurvey,
        page: &mut PageBuilder,
        deadline: Deadline,
    ) -> Result<Coverage, CellError> {
        let timeout = deadline.get_remaining_time();
        let deadline = Deadline::after(timeout * 3 / 4);
        let create_deadline = move || deadline.min(Deadline::after(timeout * 2 / 5));
        let start_interval =
            pacing::REQUEST_INTERVAL.min(timeout / 8 / members.len().max(1) as u32);
        let (changed_members, hosted_digests, followed_digests) = Default::default();
        let mut coverage = Coverage {
            start_time: Instant::now(),
            changed_members,
            hosted_digests,
            followed_digests,
        };
        let mut replies =
            self.swarm.survey_members(members, survey, start_interval, create_deadline);
        while let Some((member, reply)) = replies.next().await {
            let report = match reply {
                Ok(report) => report,
                // Reading that member's cells one by one would add to the overload.
                Err(error) if error.code == ErrorCode::Overloaded => return Err(error),
                Err(_) => continue,
            };
            page.truncate_after(report.last_cell);
            for (name, version, value) in report.matches {
                page.add_match(name, version, value);
            }
            report.unconfirmed_cells.into_iter().for_each(|name| page.add_unanswered_cell(name));
            for (follower, digest) in report.hosted_digests {
                coverage.hosted_digests.entry(follower).or_default().insert(member, digest);
            }
            if report.removal_age <= coverage.start_time.elapsed() {
                coverage.changed_members.insert(member);
            }
            coverage.followed_digests.insert(member, report.followed_digests);
        }
        Ok(coverage)
    }

    /// Adds the cells that no host has reported to `page`. Returns the members whose cells it now has.
    async fn survey_followers(
        &self,
        coverage: Coverage,
        survey: &StateSurvey,
        page: &mut PageBuilder,
        deadline: Deadline,
    ) -> BTreeSet<ReplicaId> {
        let deadline = Deadline::after(deadline.get_remaining_time() / 2);
        let (coverage, last_cell) = (&coverage, page.last_cell);
        let max_removal_age = coverage.start_time.elapsed() + deadline.get_remaining_time();
        let calls = stream::iter(coverage.list_uncovered_members()).map(|member| async move {
            let hosted_digests = coverage.hosted_digests.get(&member).cloned().unwrap_or_default();
            let selection = survey.selection.clone();
            let request = FollowerSurvey { selection, last_cell, hosted_digests, max_removal_age };
            let reply =
                self.swarm.call_live_member(member, &request, Priority::Live, deadline).await;
            (member, reply, coverage.start_time.elapsed().min(max_removal_age))
        });
        let mut replied_members = BTreeSet::from_iter(coverage.followed_digests.keys().copied());
        let mut replies = calls.buffer_unordered(MAX_CONCURRENT_MEMBER_CALLS);
        let mut hosted_cells = BTreeMap::<ReplicaId, Vec<CellId>>::new();
        while let Some((member, reply, query_age)) = replies.next().await {
            let Ok(mut report) = reply else {
                replied_members.remove(&member);
                continue;
            };
            if report.removals.covered_age < query_age {
                replied_members.remove(&member);
            }
            for replica in report.removals.replicas {
                if replica.age <= query_age {
                    report.cells.entry(replica.proposer).or_default().push(replica.name);
                }
            }
            page.truncate_after(report.last_cell);
            let mut new_hosts = Vec::from_iter(report.cells.keys().copied());
            new_hosts.retain(|host| {
                coverage.followed_digests.contains_key(host) && !hosted_cells.contains_key(host)
            });
            let request = HostedCellQuery { query_id: survey.query_id };
            let mut lists =
                self.swarm.survey_members(new_hosts, &request, Duration::ZERO, move || deadline);
            while let Some((host, cells)) = lists.next().await {
                hosted_cells.insert(host, cells.unwrap_or_default());
            }
            for (host, names) in report.cells {
                let cells = hosted_cells.get(&host).map_or(&[][..], Vec::as_slice);
                let names =
                    names.into_iter().filter(|name| cells.binary_search(&name.id()).is_err());
                names.for_each(|name| page.add_unanswered_cell(name));
            }
        }
        replied_members
    }

    /// Reads each cell as a request would, which gives it a host if it has a majority.
    async fn read_unanswered_cells(
        &self,
        selector: &StateSelector,
        page: &mut PageBuilder,
        deadline: Deadline,
    ) {
        let deadline = Deadline::after(deadline.get_remaining_time() * 3 / 4);
        let read_cell = |name: CellName| async move {
            let scan = Operation::Scan { prefix: selector.key.clone(), after: None, max_bytes: 0 };
            if deadline.get_remaining_time().is_zero() {
                return None;
            }
            let response = match self.swarm.submit_operation(name.clone(), scan, deadline).await {
                Err(error) if error.code == ErrorCode::UnknownCell => return Some((name, None)),
                result => result.ok()?,
            };
            let StatePage { entries, .. } = response.decode_body().ok()?;
            let entry = entries.first().filter(|(key, _)| *key == selector.key);
            let value = entry.and_then(|(_, entry)| selector.select_value(entry));
            Some((name, value.map(|value| (response.version, value))))
        };
        let reads = stream::iter(page.list_unanswered_cells()).map(read_cell);
        let mut answers = reads.buffer_unordered(MAX_CONCURRENT_READS);
        while let Some(answer) = answers.next().await {
            match answer {
                Some((name, Some((version, value)))) => page.add_match(name, version, value),
                Some((name, None)) => page.remove_unanswered_cell(name.id()),
                None => {}
            }
        }
    }
}
