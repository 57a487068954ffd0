//! Measures the node's own link, with probes that run only after work has been late.
//!
//! The probes stay with a peer for as long as it answers quickly, and otherwise try others. They
//! thus measure the node's best path, which a dead peer or a full uplink does not affect.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_membership::{Member, Membership};
use cellswarm_types::{ReplicaId, Timestamp};
use rand::Rng;
use rand::seq::IteratorRandom;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Applies while the peers' links are as slow, so that the probes add little to a full network.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The consecutive quick answers that end a series, before and after a late one.
const INITIAL_ANSWER_COUNT: u8 = 6;
const REPEATED_ANSWER_COUNT: u8 = 12;
/// After a series has ended, late work starts no other for this long.
const SERIES_PAUSE: Duration = Duration::from_millis(750);
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// The probes of one slot.
const MAX_LOST_COUNT: i8 = 5;

#[derive(Default)]
pub(super) struct LinkProber {
    missing_answer_count: u8,
    next_probe_time: Timestamp,
    was_last_large: bool,
    /// The times of the probes that have neither been answered nor timed out, oldest first.
    pending_times: VecDeque<Timestamp>,
    /// The last peer that answered quickly.
    best_peer: Option<ReplicaId>,
    /// The peers whose paths have a queue. Others are tried first.
    pub delayed_peers: Vec<ReplicaId>,
    /// The probes since that answer.
    unanswered_count: u32,
    /// The probes that have timed out since the last `take_lost_count`, less the withdrawn ones.
    lost_count: i8,
    /// The time of the last answer, or of the start of the series.
    answered_at: Timestamp,
}

pub(super) struct Probe {
    pub peer: ReplicaId,
    /// A link may drop or delay only large packets, so every other probe on a quick path fills one.
    pub is_large: bool,
}

impl LinkProber {
    pub fn start_series(&mut self, now: Timestamp) {
        if self.missing_answer_count == 0 {
            self.missing_answer_count = INITIAL_ANSWER_COUNT;
            self.answered_at = now.max(self.next_probe_time);
        }
    }

    /// Like `start_series`, but without the pause after the last series.
    pub fn continue_series(&mut self, now: Timestamp) {
        self.next_probe_time = self.next_probe_time.min(now + SLOW_PROBE_INTERVAL);
        self.start_series(now);
        self.missing_answer_count = REPEATED_ANSWER_COUNT;
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        (self.missing_answer_count > 0).then_some(self.next_probe_time)
    }

    pub fn is_in_outage(&self, now: Timestamp) -> bool {
        self.missing_answer_count > 0 && now - self.answered_at >= MAX_SILENCE
    }

    /// Returns the probe to send now, if one is due.
    pub fn poll_probe(
        &mut self,
        now: Timestamp,
        is_network_slow: bool,
        membership: &Membership,
        rng: &mut impl Rng,
    ) -> Option<Probe> {
        while self.pending_times.pop_front_if(|&mut time| now - time >= PROBE_TIMEOUT).is_some() {
            self.lost_count = MAX_LOST_COUNT.min(self.lost_count + 1);
            self.continue_series(now);
        }
        self.get_next_time().filter(|&time| time <= now)?;
        let is_slowed = is_network_slow || self.is_in_outage(now);
        self.next_probe_time = now + if is_slowed { SLOW_PROBE_INTERVAL } else { PROBE_INTERVAL };
        let Some(peer) = self.select_peer(membership, rng) else {
            self.missing_answer_count = 0;
            return None;
        };
        self.was_last_large = self.unanswered_count == 0 && !self.was_last_large;
        self.unanswered_count = self.unanswered_count.wrapping_add(1);
        Some(Probe { peer, is_large: self.was_last_large })
    }

    /// Starts the timeout of a probe that leaves at `now`.
    pub fn record_probe(&mut self, now: Timestamp) {
        self.pending_times.push_back(now);
    }

    /// Returns true if the probe that left at `sent_at` does not count as lost. One that `is_quick`
    /// has timed out only because a node was busy, so its loss is withdrawn.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        peer: ReplicaId,
        sent_at: Timestamp,
        is_quick: bool,
    ) -> bool {
        self.answered_at = now;
        if is_quick {
            (self.best_peer, self.unanswered_count) = (Some(peer), 0);
            self.missing_answer_count = self.missing_answer_count.saturating_sub(1);
            if self.missing_answer_count == 0 {
                self.next_probe_time = now + SERIES_PAUSE;
            }
        } else {
            self.continue_series(now);
        }
        let index = self.pending_times.iter().position(|&time| time == sent_at);
        let was_pending = index.and_then(|index| self.pending_times.remove(index)).is_some();
        if is_quick && !was_pending {
            self.lost_count = (self.lost_count - 1).max(-MAX_LOST_COUNT);
        }
        was_pending || is_quick
    }

    /// Returns the probes that were lost in the last slot. Without answers they slow down or lack a
    /// live peer, so those that were not sent count as lost if the link `has_heavy_loss`.
    pub fn take_lost_count(&mut self, has_heavy_loss: bool) -> u8 {
        let lost_count = self.lost_count.max(0);
        self.lost_count -= lost_count;
        let is_unanswered = self.unanswered_count > 2 * MAX_LOST_COUNT as u32;
        if has_heavy_loss && is_unanswered { MAX_LOST_COUNT } else { lost_count }.cast_unsigned()
    }

    /// Tries in turn the best peer, one without a queue, and one in the same rack, which needs no uplink.
    fn select_peer(&self, membership: &Membership, rng: &mut impl Rng) -> Option<ReplicaId> {
        let local = &membership.get_local_member().profile;
        let list_peers = || {
            let is_peer = |member: &&Member| {
                member.is_alive()
                    && member.get_degradation().is_none()
                    && member.profile.replica != local.replica
            };
            membership.list_members().filter(is_peer).map(|member| &member.profile)
        };
        let preferred = match self.unanswered_count % 3 {
            0 => self.best_peer.filter(|&peer| membership.get_peer_status(peer).is_alive()),
            1 => {
                let replicas = list_peers().map(|profile| profile.replica);
                replicas.filter(|peer| !self.delayed_peers.contains(peer)).choose(rng)
            }
            _ => {
                let neighbors = list_peers().filter(|profile| profile.rack == local.rack);
                neighbors.choose(rng).map(|profile| profile.replica)
            }
        };
        preferred.or_else(|| Some(list_peers().choose(rng)?.replica))
    }
}
