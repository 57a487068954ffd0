//! Fast failure detection, per peer and on demand.
//!
//! Only an answer counts as a sign of life, so a peer that can send but not receive is suspected.
//! The monitor has no timers: callers probe a peer each time they retry something.

use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};
use rustc_hash::FxHashMap;

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(30);
/// After this long without an answer, requests go to another replica.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(60);
/// After this long without an answer, a host's cells are taken over.
pub(crate) const FAILURE_TIMEOUT: Duration = Duration::from_millis(200);
const FAILED_PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// Limits the pings to failed peers to 300 per second when a partition hides many.
const FAILED_PROBE_INTERVAL_PER_PEER: Duration = Duration::from_millis(3);
/// After a slow answer, the next probe waits for this multiple of its delay. Otherwise the pings of
/// 300 nodes alone keep the link of a congested peer saturated.
const PAUSE_PER_ANSWER_DELAY: u32 = 8;
const MAX_PROBE_PAUSE: Duration = Duration::from_millis(800);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(300);
/// Older observations say nothing about the present.
const OBSERVATION_LIFETIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct PeerState {
    answered_at: Option<Timestamp>,
    /// No new series of pings starts before this time.
    paused_until: Timestamp,
    health_checked_at: Option<Timestamp>,
    /// The time of the last pong, and whether it reported a working disk.
    last_pong: Option<(Timestamp, bool)>,
    /// The times of the first and last of the pings since the last answer.
    unanswered: Option<(Timestamp, Timestamp)>,
}

#[derive(Default)]
pub(crate) struct PeerMonitor {
    peers: FxHashMap<ReplicaId, PeerState>,
}

fn is_within(time: Option<Timestamp>, now: Timestamp, duration: Duration) -> bool {
    time.is_some_and(|time| now - time < duration)
}

impl PeerState {
    fn get_unanswered(&self, now: Timestamp) -> Option<(Timestamp, Timestamp)> {
        self.unanswered.filter(|&(_, last)| now - last < OBSERVATION_LIFETIME)
    }
}

impl PeerMonitor {
    /// Returns true if the caller must now send a ping to `peer`.
    pub fn start_probe(&mut self, peer: ReplicaId, now: Timestamp) -> bool {
        let failed_probe_interval = (FAILED_PROBE_INTERVAL_PER_PEER * self.peers.len() as u32)
            .clamp(FAILED_PROBE_INTERVAL, MAX_PROBE_PAUSE);
        let state = self.peers.entry(peer).or_default();
        state.unanswered = Some(match state.get_unanswered(now) {
            None if now < state.paused_until => return false,
            None => (now, now),
            Some((first, last)) if last - first >= FAILURE_TIMEOUT => {
                if now - last < failed_probe_interval {
                    return false;
                }
                (first, now)
            }
            Some((_, last)) if now - last < PROBE_INTERVAL => return false,
            // A gap between two pings counts for at most two intervals, so that one lost ping or a
            // pause of this node is not taken for a failure of the peer.
            Some((first, last)) => (first + (now - last).saturating_sub(2 * PROBE_INTERVAL), now),
        });
        true
    }

    /// Like `start_probe`, but other answers do not replace the ping, and its loss raises no suspicion.
    pub fn start_health_check(&mut self, peer: ReplicaId, now: Timestamp) -> bool {
        let state = self.peers.entry(peer).or_default();
        let is_due = !is_within(state.health_checked_at, now, HEALTH_CHECK_INTERVAL);
        if is_due {
            state.health_checked_at = Some(now);
        }
        is_due
    }

    pub fn record_answer(&mut self, peer: ReplicaId, now: Timestamp) {
        let state = self.peers.entry(peer).or_default();
        let delay = state.get_unanswered(now).map_or(Duration::ZERO, |(first, _)| now - first);
        let pause =
            if delay < SUSPICION_TIMEOUT { PROBE_INTERVAL } else { delay * PAUSE_PER_ANSWER_DELAY };
        state.paused_until = state.paused_until.max(now + pause.min(MAX_PROBE_PAUSE));
        (state.answered_at, state.unanswered) = (Some(now), None);
    }

    pub fn record_pong(&mut self, peer: ReplicaId, can_vote: bool, now: Timestamp) {
        self.peers.entry(peer).or_default().last_pong = Some((now, can_vote));
    }

    pub fn is_awaiting_answer(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.get_unanswered(now).is_some())
    }

    pub fn is_suspected(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_silence(peer, now) >= SUSPICION_TIMEOUT
    }

    pub fn has_failed(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_silence(peer, now) >= FAILURE_TIMEOUT
    }

    /// True if `peer` recently answered a ping and reported a working disk.
    pub fn can_vote(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_last_pong(peer)
            .is_some_and(|(time, can_vote)| can_vote && now - time < OBSERVATION_LIFETIME)
    }

    pub fn has_disk_failure(&self, peer: ReplicaId) -> bool {
        self.get_last_pong(peer).is_some_and(|(_, can_vote)| !can_vote)
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.peers.retain(|_, state| {
            state.get_unanswered(now).is_some()
                || is_within(state.answered_at, now, OBSERVATION_LIFETIME)
        });
    }

    fn get_last_pong(&self, peer: ReplicaId) -> Option<(Timestamp, bool)> {
        self.peers.get(&peer)?.last_pong
    }

    fn get_silence(&self, peer: ReplicaId, now: Timestamp) -> Duration {
        let unanswered = self.peers.get(&peer).and_then(|state| state.get_unanswered(now));
        unanswered.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}
