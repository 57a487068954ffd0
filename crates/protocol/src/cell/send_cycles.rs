//! Finds the sends that wait for themselves in a cycle of full outboxes, and ends that deadlock.
//!
//! A deferral carries the [`WaitProbe`] of the sends for which its destination waits, and its source
//! keeps the greater of that and its own. So the greatest probe of a cycle travels all around it.
//!
//! # Invariant
//!
//! A source's sends exceed the limit of [`RunKind::Send`], or fail for lack of capacity, only after a
//! probe has returned to the send that it names. That cannot happen outside a cycle.

use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, CellSend, DeferralCause, RunKind, SendAttempt, WaitProbe};

use super::Transaction;

/// Any further source must prove its cycle again for each send.
const MAX_CYCLE_SOURCES: usize = 256;

/// How a cell handles the sends of a source whose runs need a full destination in the same cycle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CycleResolution {
    /// They have the limit of [`RunKind::CycleSend`], and wait beyond it.
    HigherLimit,
    /// They fail beyond that limit, because every cell of the cycle had reached it.
    Failure,
}

/// The consecutive deferrals of one send for one cause.
#[derive(Clone, Copy)]
struct Wait {
    blocker: CellId,
    deferral_count: u64,
    own_probe: WaitProbe,
    greatest_probe: WaitProbe,
}

/// What a host knows of the cause for which one destination defers its sends.
#[derive(Default)]
pub(crate) struct WaitState {
    /// `None` if a send has completed since the last deferral.
    wait: Option<Wait>,
    resolutions: BTreeMap<CellId, CycleResolution>,
    /// The most sends that the destination has had since the first resolution.
    peak_send_count: usize,
}

impl WaitState {
    /// Records that the destination has deferred the send `sequence` of `source`.
    pub fn handle_deferral(&mut self, source: CellId, sequence: u64, cause: DeferralCause) {
        let DeferralCause { blocker, has_headroom, probe } = cause;
        let probe = probe.filter(|_| !is_mutation_active("drop_wait_probe"));
        let rank = probe.max(self.get_probe()).map_or(0, |probe| probe.rank + 1);
        let new_probe = WaitProbe { rank, source, sequence, has_headroom };
        let previous = self.wait.filter(|Wait { own_probe, blocker: previous_blocker, .. }| {
            (own_probe.sequence, own_probe.has_headroom, *previous_blocker)
                == (sequence, has_headroom, blocker)
        });
        let deferral_count = previous.map_or(1, |wait| wait.deferral_count + 1);
        // A probe without headroom must return only if no send of its cycle has any.
        let must_displace_probe = has_headroom
            && probe.is_some_and(|probe| !probe.has_headroom)
            && !is_mutation_active("ignore_cycle_headroom");
        // A new rank displaces the probe of a send that has completed. The doubling intervals between
        // new ranks exceed the length of any cycle.
        let own_probe = match previous.map(|wait| wait.own_probe) {
            Some(own_probe) if must_displace_probe && probe > Some(own_probe) => new_probe,
            Some(own_probe) if !deferral_count.is_power_of_two() => own_probe,
            _ => new_probe,
        };
        let greatest_probe = probe.map_or(own_probe, |probe| probe.max(own_probe));
        self.wait = Some(Wait { blocker, deferral_count, own_probe, greatest_probe });
    }

    /// Records that no full outbox delays the destination.
    pub fn end_wait(&mut self) {
        self.wait = None;
    }

    fn get_probe(&self) -> Option<WaitProbe> {
        self.wait.map(|wait| wait.greatest_probe)
    }

    pub fn has_resolutions(&self) -> bool {
        !self.resolutions.is_empty()
    }

    pub fn get_resolution(&self, source: CellId) -> Option<CycleResolution> {
        self.resolutions.get(&source).copied()
    }

    pub fn is_failing_sends(&self) -> bool {
        self.resolutions.values().any(|&resolution| resolution == CycleResolution::Failure)
    }

    pub fn start_resolution(&mut self, source: CellId, resolution: CycleResolution) {
        if self.resolutions.len() < MAX_CYCLE_SOURCES || self.resolutions.contains_key(&source) {
            self.resolutions.insert(source, resolution);
        }
    }

    /// Ends the resolutions once the destination's undelivered sends have halved.
    pub fn update_send_count(&mut self, send_count: usize) {
        self.peak_send_count = self.peak_send_count.max(send_count);
        if 2 * send_count <= self.peak_send_count {
            *self = Self { wait: self.wait, ..Self::default() };
        }
    }
}

/// A resolution that a transaction has found necessary for the sends of `source`.
pub(crate) struct DetectedCycle {
    pub source: CellId,
    pub destination: CellId,
    pub resolution: CycleResolution,
}

impl Transaction<'_> {
    /// Returns the kind of the run that makes `sends` for `send`, or the cause for which to defer it.
    /// A run that exceeds the limit of the returned kind must fail.
    pub(super) fn classify_incoming_send(
        &mut self,
        send: &SendAttempt,
        sends: &[CellSend],
    ) -> Result<RunKind, DeferralCause> {
        let Some(usage) = self.cell.outbox().measure_outbox(sends) else {
            return Ok(RunKind::Send);
        };
        let blockers = usage.list_blockers(sends, RunKind::Send);
        if blockers.is_empty() {
            return Ok(RunKind::Send);
        }
        let (resolution, blockers) = match usage.list_blockers(sends, RunKind::CycleSend) {
            cycle_blockers if cycle_blockers.is_empty() => (CycleResolution::HigherLimit, blockers),
            cycle_blockers => (CycleResolution::Failure, cycle_blockers),
        };
        let (source, has_headroom) = (send.source.id(), resolution == CycleResolution::HigherLimit);
        let proves_cycle = |probe: WaitProbe| {
            ((probe.source, probe.sequence) == (source, send.sequence)
                || is_mutation_active("accept_any_probe"))
                && (has_headroom || !probe.has_headroom)
                && (has_headroom || !is_mutation_active("never_fail_cycle_sends"))
        };
        // No resolution helps while a destination outside the cycle blocks the run too.
        for destination in blockers {
            let state = (self.cell.node.get_wait_state)(destination);
            let probe = state.and_then(WaitState::get_probe);
            // A hub would otherwise need a proof for each pair of a source and a destination.
            let current_resolution = match probe {
                Some(_) => (self.cell.node.find_resolution)(source),
                None => state.and_then(|state| state.get_resolution(source)),
            };
            if current_resolution >= Some(resolution) {
                continue;
            }
            if !probe.is_some_and(proves_cycle) {
                return Err(DeferralCause { blocker: destination, has_headroom, probe });
            }
            self.detected_cycles.push(DetectedCycle { source, destination, resolution });
        }
        Ok(RunKind::CycleSend)
    }
}
