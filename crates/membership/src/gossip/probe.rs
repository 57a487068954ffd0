//! Failure detection. Each node probes its successors on the ring of live replica IDs, so every
//! member is probed in every interval, which bounds the detection time at any swarm size.
//!
//! # Invariants
//!
//! - A probe fails after a number of attempts, never after elapsed time alone, so a node that was
//!   paused does not suspect its peers when it resumes.
//! - A node declares a peer `Down` only if another peer answered during the probe. Otherwise one
//!   node with a faulty link would spread suspicions of the whole swarm.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};

use super::{Body, Destination, Membership};
use crate::{Liveness, Member};

const PROBE_INTERVAL: Duration = Duration::from_millis(700);
const MONITORED_SUCCESSOR_COUNT: usize = 2;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
/// A slower acknowledgement makes the health monitor measure the local link.
const LATE_ACK_DELAY: Duration = Duration::from_millis(50);
const MAX_ATTEMPTS: u32 = 5;
const MAX_CONCURRENT_PROBES: usize = 32;
/// The limit on probes for `report_unresponsive`, per maintenance interval.
const MAX_HINTS: u32 = 4;
/// A node without any acknowledgement for this long considers itself isolated. It is longer than
/// `PROBE_INTERVAL` and shorter than a failed probe.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(super) struct Probe {
    attempt_count: u32,
    pub deadline: Timestamp,
}

pub(super) enum ProbeStep {
    FirstAttempt,
    Retry,
    Failure,
}

impl Probe {
    pub fn poll_step(&mut self, now: Timestamp) -> Option<ProbeStep> {
        if now < self.deadline {
            return None;
        }
        self.deadline = now + ATTEMPT_TIMEOUT;
        self.attempt_count += 1;
        Some(match self.attempt_count {
            1 => ProbeStep::FirstAttempt,
            2..=MAX_ATTEMPTS => ProbeStep::Retry,
            _ => ProbeStep::Failure,
        })
    }
}

#[derive(Default)]
pub(super) struct ProbeState {
    pending: BTreeMap<ReplicaId, Probe>,
    next_round_time: Timestamp,
    last_ack_time: Option<Timestamp>,
    hint_count: u32,
    has_late_probe: bool,
    /// What a full link adds to the round trips.
    pub link_delay: Duration,
}

impl ProbeState {
    pub fn reset_hint_limit(&mut self) {
        self.hint_count = 0;
    }

    pub fn cancel_probe(&mut self, target: ReplicaId) {
        self.pending.remove(&target);
    }

    pub fn count_silent_peers(&self) -> usize {
        self.pending.values().filter(|probe| probe.attempt_count > 1).count()
    }

    pub fn is_isolated(&self, now: Timestamp) -> bool {
        self.last_ack_time.is_none_or(|time| now - time > ISOLATION_TIMEOUT)
    }
}

impl Membership {
    /// Probes `peer` ahead of schedule. Hints are rate-limited, so callers need not limit them.
    pub fn report_unresponsive(&mut self, peer: ReplicaId) {
        if self.probes.hint_count < MAX_HINTS && self.start_probe(peer) {
            self.probes.hint_count += 1;
        }
    }

    /// Slows probes and broadcasts while a full link adds `delay` to the round trips. Otherwise false
    /// suspicions and their refutations would keep it full.
    pub fn set_link_delay(&mut self, delay: Duration) {
        self.probes.link_delay = delay;
    }

    /// Returns true if a probe has had a late acknowledgement or none since the last call.
    pub fn take_late_probe(&mut self) -> bool {
        std::mem::take(&mut self.probes.has_late_probe)
    }

    /// Returns false if `target` is not a live peer, is already probed, or too many others are.
    pub(super) fn start_probe(&mut self, target: ReplicaId) -> bool {
        let can_start = self.probes.pending.len() < MAX_CONCURRENT_PROBES
            && !self.probes.pending.contains_key(&target)
            && target != self.get_local_replica()
            && self.table.is_alive(target);
        if can_start {
            self.probes.pending.insert(target, Probe { attempt_count: 0, deadline: self.now });
        }
        can_start
    }

    pub(super) fn advance_probes(&mut self) -> Timestamp {
        let has_timeout = self.run_probe_steps();
        if has_timeout || self.now >= self.probes.next_round_time {
            self.probes.next_round_time = self.now + PROBE_INTERVAL;
            for target in self.list_monitored_peers() {
                self.start_probe(target);
            }
            self.run_probe_steps();
        }
        let deadlines = self.probes.pending.values().map(|probe| probe.deadline);
        deadlines.fold(self.probes.next_round_time, Timestamp::min)
    }

    /// Each successor that missed an attempt adds two more, because the members that it monitors
    /// may have failed with it. A run of failed members is thus covered in logarithmic time.
    /// A degraded successor adds one, because it declares no peer `Down`.
    fn list_monitored_peers(&self) -> Vec<ReplicaId> {
        let mut peers = Vec::new();
        let mut peer_count = MONITORED_SUCCESSOR_COUNT;
        for peer in self.table.list_successors(self.get_local_replica()) {
            if peers.len() == peer_count {
                break;
            }
            if self.probes.pending.get(&peer).is_some_and(|probe| probe.attempt_count > 1) {
                peer_count += MONITORED_SUCCESSOR_COUNT;
            } else if self.table.get_member(peer).and_then(Member::get_degradation).is_some() {
                peer_count += 1;
            }
            peers.push(peer);
        }
        peers
    }

    /// Returns true if an attempt to reach the first successor timed out.
    fn run_probe_steps(&mut self) -> bool {
        let probes = self.probes.pending.iter_mut();
        let steps: Vec<_> = probes
            .filter_map(|(&target, probe)| Some((target, probe.poll_step(self.now)?)))
            .collect();
        let has_timeout = steps.iter().any(|(target, step)| {
            !matches!(step, ProbeStep::FirstAttempt) && self.get_successor() == Some(*target)
        });
        for (target, step) in steps {
            self.probes.has_late_probe |= matches!(step, ProbeStep::Retry);
            if let Some(probe) = self.probes.pending.get_mut(&target) {
                probe.deadline = probe.deadline + self.probes.link_delay;
            }
            match step {
                ProbeStep::FirstAttempt => self.send_pings(target, 0),
                ProbeStep::Retry => self.send_pings(target, 1),
                ProbeStep::Failure => self.handle_probe_failure(target),
            }
        }
        has_timeout
    }

    pub(super) fn get_successor(&self) -> Option<ReplicaId> {
        self.table.list_successors(self.get_local_replica()).next()
    }

    fn send_pings(&mut self, target: ReplicaId, relay_count: usize) {
        self.catalog_version_state.last_ping_time = self.now;
        self.send_to_peer(target, Body::Ping { requester: None });
        let peers = self.sample_peers(relay_count + 1);
        for relay in peers.into_iter().filter(|&peer| peer != target).take(relay_count) {
            self.send_to_peer(relay, Body::IndirectPing { target });
        }
    }

    fn handle_probe_failure(&mut self, target: ReplicaId) {
        self.probes.cancel_probe(target);
        if self.probes.is_isolated(self.now) || self.get_local_member().get_degradation().is_some()
        {
            self.set_liveness(target, Liveness::Unconfirmed, self.swarm_time);
        } else {
            self.set_liveness(target, Liveness::Down, self.swarm_time);
            self.broadcasts.add_subject(target);
            self.statistics.suspicion_count += 1;
        }
    }

    pub(super) fn handle_ping(&mut self, from: ReplicaId, requester: Option<ReplicaId>) {
        let table_digest = self.table.compute_digest();
        let uptime_ms = (self.now - self.start_time).as_millis() as u64;
        self.send_to_peer(from, Body::Ack { requester, table_digest, uptime_ms });
        if !self.table.is_alive(from) {
            self.send_join(Destination::Replica(from), Some(from));
        }
    }

    pub(super) fn handle_indirect_ping(&mut self, from: ReplicaId, target: ReplicaId) {
        self.handle_ping(from, None);
        if target != self.get_local_replica() && self.table.is_alive(target) {
            self.send_to_peer(target, Body::Ping { requester: Some(from) });
        }
    }

    pub(super) fn handle_ack(&mut self, target: ReplicaId, requester: Option<ReplicaId>) {
        self.probes.last_ack_time = Some(self.now);
        let is_late = |probe: &Probe| {
            self.now + ATTEMPT_TIMEOUT + self.probes.link_delay > probe.deadline + LATE_ACK_DELAY
        };
        self.probes.has_late_probe |= self.probes.pending.get(&target).is_some_and(is_late);
        self.catalog_version_state.confirmed_at = Some(self.catalog_version_state.last_ping_time);
        self.probes.cancel_probe(target);
        if let Some(requester) = requester {
            self.send_to_peer(requester, Body::IndirectAck { target });
        }
    }
}
