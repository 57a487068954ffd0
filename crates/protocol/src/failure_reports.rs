//! One pre-vote for all cells of a silent host: its successor asks the other members whether the host
//! has failed, once per member and not once per cell. See journal/takeover-cost.md.
//!
//! # Invariant
//!
//! A campaign skips its own pre-vote only while a majority of its members finds the host failed. Otherwise
//! a node that alone cannot reach a host would depose it in every cell. Safety depends on no pre-vote.

use std::time::Duration;

use cellswarm_types::flow_control::PROBE_INTERVAL;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Config, ReplicaId, Timestamp};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::message::Message;

/// A report counts for this long, and an inquiry that no campaign uses ends after it.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);
const REPORT_REFRESH_INTERVAL: Duration = Duration::from_millis(150);
/// The members that already know of a failure report it within this time.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Witness {
    queried_at: Option<Timestamp>,
    reported_at: Option<Timestamp>,
}

struct Inquiry {
    started_at: Timestamp,
    used_at: Timestamp,
    witnesses: FxHashMap<ReplicaId, Witness>,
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

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, inquiry| now - inquiry.used_at < REPORT_LIFETIME);
    }

    fn get_inquiry(&mut self, now: Timestamp, host: ReplicaId) -> &mut Inquiry {
        let create_inquiry =
            || Inquiry { started_at: now, used_at: now, witnesses: FxHashMap::default() };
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
                && self.is_willing_to_host(member)
                && !self.is_down(member)
                && !self.environment.is_verifying_disk(member)
        };
        config.members.iter().find(can_host) == Some(&self.local_replica())
    }

    /// Returns whether a majority of `config` finds `host` failed, and asks the members whose turn it is.
    pub fn confirm_failure(&mut self, host: ReplicaId, config: &Config) -> FailureVerdict {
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
        let age = now - self.node.failure_reports.get_inquiry(now, host).started_at;
        match has_failed {
            true if has_majority => FailureVerdict::Confirmed,
            true if age < FIRST_REPORT_TIMEOUT => FailureVerdict::Expected,
            _ => FailureVerdict::Unconfirmed,
        }
    }

    /// Pings `host`, and tells `successor` once that has failed. The successor repeats its query until then.
    pub fn answer_failure_query(&mut self, successor: ReplicaId, host: ReplicaId) {
        self.probe_peer(host);
        if self.is_absent(host) && self.environment.is_disk_healthy() {
            self.send(successor, Message::FailureReport { host });
        }
    }
}
