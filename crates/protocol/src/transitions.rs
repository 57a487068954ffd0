//! Logs and counts why this node starts and stops hosting a cell.

use std::time::Duration;

use cellswarm_types::{CellName, ReplicaId, Timestamp};

use crate::context::Context;

/// Beyond a burst of 200, at most 10 transitions per second are logged at level `info`.
const LOG_LINE_COST: Duration = Duration::from_millis(100);
const MAX_LOG_DEBT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TakeoverReason {
    /// The cell is new, or has just moved to other replicas.
    NewEpoch,
    Invited,
    HostFailed,
    HostDegraded,
    /// The last host answers, but has resigned or restarted.
    Unclaimed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ResignationReason {
    DiskUnhealthy,
    ValueDamaged,
    EngineUnusable,
    NoMajority,
    CampaignTimedOut,
    HigherBallot,
}

/// A campaign, from its start until its first commit.
#[derive(Clone, Copy)]
pub(crate) struct Activation {
    pub started_at: Timestamp,
    /// `None` if the epoch has had no host.
    pub previous_host: Option<ReplicaId>,
    pub is_invited: bool,
}

impl Context<'_> {
    pub fn record_takeover(&mut self, cell: &CellName, activation: Activation) {
        let reason = match activation.previous_host {
            None => TakeoverReason::NewEpoch,
            Some(_) if activation.is_invited => TakeoverReason::Invited,
            Some(host) if self.is_down(host) || self.has_failed(host) => TakeoverReason::HostFailed,
            Some(host) if self.is_degraded(host) => TakeoverReason::HostDegraded,
            Some(_) => TakeoverReason::Unclaimed,
        };
        let duration = self.now - activation.started_at;
        if !matches!(reason, TakeoverReason::NewEpoch | TakeoverReason::Invited) {
            let statistics = &mut self.node.statistics;
            statistics.takeovers_total += 1;
            statistics.takeover_duration_total += duration;
            statistics.max_takeover_duration = statistics.max_takeover_duration.max(duration);
        }
        let duration_ms = duration.as_millis() as u64;
        if reason != TakeoverReason::NewEpoch && self.try_charge_log_line() {
            tracing::info!(%cell, ?reason, duration_ms, "started to host a cell");
        } else {
            tracing::debug!(%cell, ?reason, duration_ms, "started to host a cell");
        }
    }

    pub fn record_resignation(&mut self, cell: &CellName, reason: ResignationReason) {
        self.node.statistics.resignations_total +=
            u64::from(reason != ResignationReason::HigherBallot);
        if self.try_charge_log_line() {
            tracing::info!(%cell, ?reason, "gave up a cell");
        } else {
            tracing::debug!(%cell, ?reason, "gave up a cell");
        }
    }

    fn try_charge_log_line(&mut self) -> bool {
        self.node.transition_log.try_charge_cost(self.now, LOG_LINE_COST, MAX_LOG_DEBT)
    }
}
