//! One pre-vote for all cells of a silent host: its successor asks the other members whether the host
//! has failed, once per member and not once per cell. See journal/takeover-cost.md.
//!
//! # Invariant
//!
//! A campaign skips its own pre-vote only while a majority of its members finds the host failed. Otherwise
//! a node that alone cannot reach a host would depose it in every cell. This node must also have won the
//! pre-vote of another cell of that host, and lost none. Otherwise a node that has missed the failover would
//! depose the new hosts. Safety depends on no pre-vote.

use std::time::Duration;

use cellswarm_types::flow_control::PROBE_INTERVAL;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, Config, ReplicaId, Timestamp};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::message::Message;

/// A report counts for this long, and an inquiry that no campaign uses ends after it.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);
const REPORT_REFRESH_INTERVAL: Duration = Duration::from_millis(150);
/// If the members already know of a failure, their reports and grants arrive within this time.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(150);
/// This many cells have their own pre-votes at the usual interval, until one has won.
const MAX_SAMPLE_CELLS: usize = 3;

#[derive(Default)]
struct Witness {
    queried_at: Option<Timestamp>,
    reported_at: Option<Timestamp>,
}

#[derive(Default)]
struct Inquiry {
    started_at: Timestamp,
    used_at: Timestamp,
    witnesses: FxHashMap<ReplicaId, Witness>,
    sample_cells: Vec<CellId>,
    has_won_pre_vote: bool,
    /// True if a cell of the host has turned out to have another one.
    has_other_successor: bool,
}

/// By host.
#[derive(Default)]
pub(crate) struct FailureReports(FxHashMap<ReplicaId, Inquiry>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FailureVerdict {
    Confirmed,
    /// This node knows of the failure, and has only just asked the others.
    Expected,
    Unconfirmed,
}

impl FailureReports {
    pub fn record_report(&mut self, now: Timestamp, host: ReplicaId, member: ReplicaId) {
        let inquiry = self.0.get_mut(&host);
        if let Some(witness) = inquiry.and_then(|inquiry| inquiry.witnesses.get_mut(&member)) {
            witness.reported_at = Some(now);
        }
    }

    pub fn record_won_pre_vote(&mut self, host: ReplicaId) {
        self.0.entry(host).and_modify(|inquiry| inquiry.has_won_pre_vote = true);
    }

    pub fn record_other_successor(&mut self, host: ReplicaId) {
        self.0.entry(host).and_modify(|inquiry| inquiry.has_other_successor = true);
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, inquiry| now - inquiry.used_at < REPORT_LIFETIME);
    }

    fn get_inquiry(&mut self, now: Timestamp, host: ReplicaId) -> &mut Inquiry {
        let create_inquiry = || Inquiry { started_at: now, used_at: now, ..Inquiry::default() };
        let inquiry = self.0.entry(host).or_insert_with(create_inquiry);
        inquiry.used_at = now;
        inquiry
    }
}

impl Context<'_> {
    /// A node that verifies its disk after a start answers pings, and hosts nothing.
    fn is_absent(&self, host: ReplicaId) -> bool {
        self.has_failed(host) || self.environment.is_verifying_disk(host)
    }

    /// True if no member of `config` that ranks before this node can take over from `host`. A member
    /// that is only suspected can: every successor answers late while it takes cells over.
    pub fn is_first_successor(&self, host: ReplicaId, config: &Config) -> bool {
        let can_host = |&&member: &&ReplicaId| {
            member != host
                && self.accepts_cells(member)
                && !self.is_down(member)
                && !self.environment.is_verifying_disk(member)
        };
        config.members.iter().find(can_host) == Some(&self.local_replica())
    }

    /// Returns whether a majority of `config` finds `host` failed, and asks the members whose turn it is.
    /// Returns `None` if `cell` is a sample, which needs its own pre-vote.
    pub fn confirm_failure(
        &mut self,
        host: ReplicaId,
        cell: CellId,
        config: &Config,
    ) -> Option<FailureVerdict> {
        self.probe_peer(host);
        let (now, local_replica, has_failed) =
            (self.now, self.local_replica(), self.is_absent(host));
        let is_within =
            |time: Option<Timestamp>, duration| time.is_some_and(|time| now - time < duration);
        let mut report_count = 1;
        for &member in
            config.members.iter().filter(|member| ![host, local_replica].contains(member))
        {
            let query_interval = self.scale_peer_timeout(member, PROBE_INTERVAL);
            let is_reachable = !self.is_unreachable(member);
            let inquiry = self.node.failure_reports.get_inquiry(now, host);
            let witness = inquiry.witnesses.entry(member).or_default();
            report_count += usize::from(is_within(witness.reported_at, REPORT_LIFETIME));
            if is_reachable
                && !is_within(witness.reported_at, REPORT_REFRESH_INTERVAL)
                && !is_within(witness.queried_at, query_interval)
            {
                witness.queried_at = Some(now);
                self.send(member, Message::QueryFailure { host });
            }
        }
        let has_majority = report_count >= config.quorum_size()
            || is_mutation_active("confirm_failure_without_majority");
        let inquiry = self.node.failure_reports.get_inquiry(now, host);
        let is_current = (inquiry.has_won_pre_vote && !inquiry.has_other_successor)
            || is_mutation_active("confirm_failure_without_sample");
        if has_failed && has_majority && is_current {
            return Some(FailureVerdict::Confirmed);
        }
        if inquiry.sample_cells.len() < MAX_SAMPLE_CELLS && !inquiry.sample_cells.contains(&cell) {
            inquiry.sample_cells.push(cell);
        }
        let is_expected = has_failed && now - inquiry.started_at < FIRST_REPORT_TIMEOUT;
        let verdict =
            if is_expected { FailureVerdict::Expected } else { FailureVerdict::Unconfirmed };
        (!inquiry.sample_cells.contains(&cell)).then_some(verdict)
    }

    /// Pings `host`, and tells `successor` once that has failed. The successor repeats its query until then.
    pub fn answer_failure_query(&mut self, successor: ReplicaId, host: ReplicaId) {
        self.probe_peer(host);
        if self.is_absent(host) && self.environment.is_disk_healthy() {
            self.send(successor, Message::FailureReport { host });
        }
    }
}
