//! Fast failure detection, per peer and on demand.
//!
//! Only an answer counts as a sign of life, so a peer that can send but not receive is suspected.
//! The monitor has no timers: callers probe a peer each time they retry something.
//!
//! Timeouts grow with the round trip to most peers. Otherwise congestion would look like failure, and
//! the resulting campaigns and retransmissions would sustain it. See journal/overload.md.

use std::cmp::Reverse;
use std::time::Duration;

use cellswarm_types::flow_control::{
    FAILED_PROBE_INTERVAL, FAILURE_TIMEOUT, HEALTH_CHECK_INTERVAL, LONG_QUEUE_DELAY, LOSS_DELAY,
    LOSS_LIFETIME, MAX_BACKOFF_STEPS, MAX_FAILURE_TIMEOUT, MAX_PATH_DELAY, MAX_PING_ROUND_TRIP,
    MAX_PROBE_PAUSE, MAX_RECOVERY_TIME, MAX_RECOVERY_TIME_PER_PEER, MAX_UNREACHABLE_PROBE_INTERVAL,
    MEASURED_PATHS_PER_DELAYED_PATH, MIN_DELAYED_PATHS, PAUSE_PER_ANSWER_DELAY,
    PEER_OBSERVATION_LIFETIME, PROBE_INTERVAL, RECOVERY_PROBE_DURATION, RECOVERY_TIME_OF_ALL_PEERS,
    ROUND_TRIP_PER_BACKOFF_STEP, ROUND_TRIPS_PER_FAILURE, SUSPICION_TIMEOUT,
    UNREACHABLE_PROBE_INTERVAL_PER_PEER,
};
use cellswarm_types::{PathDelay, RateBucket, ReplicaId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

#[derive(Default)]
struct PeerState {
    answered_at: Option<Timestamp>,
    /// No new series of pings starts before this time.
    paused_until: Timestamp,
    health_checked_at: Option<Timestamp>,
    /// The time of the last pong, and whether it reported a working disk.
    last_pong: Option<(Timestamp, bool)>,
    /// Of the last pong.
    round_trip: Duration,
    is_full: bool,
    /// The times of the first and last of the pings since the last answer.
    unanswered: Option<(Timestamp, Timestamp)>,
}

#[derive(Default)]
pub(crate) struct PeerMonitor {
    peers: FxHashMap<ReplicaId, PeerState>,
    loss_times: FxHashMap<ReplicaId, Timestamp>,
    /// The peers whose paths have no spare capacity.
    path_delays: FxHashMap<ReplicaId, PathDelay>,
    /// What several of those paths add to a round trip.
    shared_delay: Duration,
    /// True if messages wait long for several of them.
    has_shared_backlog: bool,
    median_round_trip: Duration,
    backoff_steps: u32,
    /// When a peer last answered after it had been lost.
    recovered_at: Option<Timestamp>,
    recovery_time: RateBucket,
}

fn is_within(time: Option<Timestamp>, now: Timestamp, duration: Duration) -> bool {
    time.is_some_and(|time| now - time < duration)
}

fn count_backoff_steps(round_trip: Duration) -> u32 {
    MAX_BACKOFF_STEPS.min(round_trip.div_duration_f32(ROUND_TRIP_PER_BACKOFF_STEP) as u32)
}

impl PeerState {
    fn get_recent_round_trip(&self, now: Timestamp) -> Option<Duration> {
        let pong_time = self.last_pong.map(|(time, _)| time);
        is_within(pong_time, now, PEER_OBSERVATION_LIFETIME).then_some(self.round_trip)
    }

    fn get_unanswered(&self, now: Timestamp) -> Option<(Timestamp, Timestamp)> {
        self.unanswered.filter(|&(_, last)| now - last < PEER_OBSERVATION_LIFETIME)
    }
}

impl PeerMonitor {
    /// Lengthens `timeout` in proportion to the round trips to most peers, and by the shared delay.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (1 + self.backoff_steps) + self.shared_delay * 2
    }

    /// Lengthens `timeout` for an answer from `peer`, whose path alone may be full.
    pub fn scale_peer_timeout(
        &self,
        peer: ReplicaId,
        timeout: Duration,
        now: Timestamp,
    ) -> Duration {
        self.scale_probe_timeout(peer, timeout, now) + self.get_path_delay(peer) * 2
    }

    /// Like `scale_peer_timeout`, for a request that `peer` answers after a round with its followers.
    pub fn scale_request_timeout(
        &self,
        peer: ReplicaId,
        timeout: Duration,
        now: Timestamp,
    ) -> Duration {
        self.scale_peer_timeout(peer, timeout, now) + self.shared_delay * 2
    }

    /// Lengthens `timeout` for the answers of the quickest majority of `members`.
    pub fn scale_quorum_timeout(&self, members: &[ReplicaId], timeout: Duration) -> Duration {
        let timeout = timeout * (1 + self.backoff_steps);
        if self.path_delays.is_empty() || members.is_empty() {
            return timeout;
        }
        let mut delays: SmallVec<[Duration; 7]> =
            members.iter().map(|&member| self.get_path_delay(member)).collect();
        timeout + *delays.select_nth_unstable(members.len() / 2).1 * 3
    }

    /// A ping bypasses the backlog of its path.
    fn scale_probe_timeout(&self, peer: ReplicaId, timeout: Duration, now: Timestamp) -> Duration {
        timeout * (1 + count_backoff_steps(self.estimate_round_trip(peer, now)))
    }

    fn get_path_delay(&self, peer: ReplicaId) -> Duration {
        let delay = self.path_delays.get(&peer);
        delay.map_or(Duration::ZERO, |delay| MAX_PATH_DELAY.min(delay.network + delay.backlog))
    }

    /// Returns the delay of a link that several paths share, or zero if it has spare capacity.
    pub fn get_shared_delay(&self) -> Duration {
        self.shared_delay
    }

    /// True if neither the path to `peer` nor a shared link has a queue.
    pub fn has_spare_capacity(&self, peer: ReplicaId) -> bool {
        self.shared_delay.is_zero() && !self.path_delays.contains_key(&peer)
    }

    /// Returns the shared delay if the link is overloaded. A switch that stalls causes only a delay.
    pub fn get_overload_delay(&self) -> Duration {
        if self.has_shared_backlog { self.shared_delay } else { Duration::ZERO }
    }

    /// Replaces the delayed ones among `measured_count` paths. That of a peer that `is_degraded` says
    /// nothing about shared links.
    pub fn set_path_delays(
        &mut self,
        delays: Vec<(ReplicaId, PathDelay)>,
        measured_count: usize,
        is_degraded: impl Fn(ReplicaId) -> bool,
    ) {
        self.path_delays.clear();
        self.path_delays.extend(delays);
        let peers = self.path_delays.keys().filter(|&&peer| !is_degraded(peer));
        let min_count = MIN_DELAYED_PATHS.max(measured_count / MEASURED_PATHS_PER_DELAYED_PATH);
        let has_backlog = |peer: &&ReplicaId| self.path_delays[*peer].backlog >= LONG_QUEUE_DELAY;
        self.has_shared_backlog = peers.clone().filter(has_backlog).count() >= min_count;
        let mut delays = Vec::from_iter(peers.map(|&peer| Reverse(self.get_path_delay(peer))));
        delays.sort_unstable();
        self.shared_delay = delays.get(min_count - 1).map_or(Duration::ZERO, |delay| delay.0);
    }

    fn get_failure_timeout(&self, peer: ReplicaId, now: Timestamp) -> Duration {
        let round_trip = self.estimate_round_trip(peer, now);
        MAX_FAILURE_TIMEOUT.min(FAILURE_TIMEOUT + round_trip * ROUND_TRIPS_PER_FAILURE)
    }

    pub fn estimate_round_trip(&self, peer: ReplicaId, now: Timestamp) -> Duration {
        let round_trip = self.peers.get(&peer).and_then(|state| state.get_recent_round_trip(now));
        let round_trip = round_trip.filter(|&round_trip| round_trip <= MAX_PING_ROUND_TRIP);
        let network_delay = self.path_delays.get(&peer).map(|delay| delay.network);
        self.median_round_trip.max(round_trip.max(network_delay).unwrap_or_default())
    }

    /// True if the network makes the round trips to most peers long, as when this node's inbound link is
    /// full. Pings alone would also count the waits for both CPUs.
    pub fn is_congested(&self) -> bool {
        self.backoff_steps > 0 && !self.shared_delay.is_zero()
    }

    /// True for a short time after many peers have returned. Work that no answer needs should wait.
    pub fn is_recovering(&self, now: Timestamp) -> bool {
        self.recovery_time.get_debt(now) > MAX_RECOVERY_TIME_PER_PEER
    }

    /// Returns true if the caller must now send a ping to `peer`.
    pub fn start_probe(&mut self, peer: ReplicaId, is_unreachable: bool, now: Timestamp) -> bool {
        let mut failed_probe_interval = FAILED_PROBE_INTERVAL;
        if is_unreachable && !is_within(self.recovered_at, now, RECOVERY_PROBE_DURATION) {
            let interval = UNREACHABLE_PROBE_INTERVAL_PER_PEER * self.peers.len() as u32;
            // Unequal intervals spread the pings, so that one of them soon follows a heal.
            let percent = 100 - (peer.0 % 32) as u32;
            failed_probe_interval = failed_probe_interval
                .max(interval.min(MAX_UNREACHABLE_PROBE_INTERVAL) * percent / 100);
        }
        let failure_timeout = self.get_failure_timeout(peer, now);
        // In a large swarm each request has another destination, so a fixed interval would add
        // several pings to every request as soon as the round trips grow.
        let interval = PROBE_INTERVAL + (failure_timeout - FAILURE_TIMEOUT) * 3 / 10;
        let state = self.peers.entry(peer).or_default();
        state.unanswered = Some(match state.get_unanswered(now) {
            None if now < state.paused_until => return false,
            None => (now, now),
            Some((first, last)) if last - first >= failure_timeout => {
                if now - last < failed_probe_interval.max(interval) {
                    return false;
                }
                (first, now)
            }
            Some((_, last)) if now - last < interval => return false,
            // A gap between two pings counts for only a part of the timeout, so that one lost ping
            // or a pause of this node is not taken for a failure of the peer.
            Some((first, last)) => {
                (first + (now - last).saturating_sub(failure_timeout * 3 / 10), now)
            }
        });
        true
    }

    /// Like `start_probe`, but other answers do not replace the ping, and its loss raises no suspicion.
    pub fn start_health_check(&mut self, peer: ReplicaId, now: Timestamp) -> bool {
        let interval = HEALTH_CHECK_INTERVAL + MAX_PROBE_PAUSE.min(self.get_path_delay(peer) * 4);
        let state = self.peers.entry(peer).or_default();
        let is_due = !is_within(state.health_checked_at, now, interval);
        if is_due {
            state.health_checked_at = Some(now);
        }
        is_due
    }

    pub fn record_answer(&mut self, peer: ReplicaId, now: Timestamp) {
        let usual_delay = SUSPICION_TIMEOUT * (1 + self.backoff_steps);
        let peer_count = self.peers.len().max(1) as u32;
        let path_delay = self.get_path_delay(peer);
        let was_lost = self.loss_times.remove(&peer).is_some();
        let state = self.peers.entry(peer).or_default();
        let delay = state.get_unanswered(now).map_or(Duration::ZERO, |(first, _)| now - first);
        let has_recovered = was_lost || delay > MAX_PING_ROUND_TRIP;
        if has_recovered {
            self.recovered_at = Some(now);
            let cost = MAX_RECOVERY_TIME_PER_PEER.min(RECOVERY_TIME_OF_ALL_PEERS / peer_count);
            self.recovery_time.try_charge_cost(now, cost, MAX_RECOVERY_TIME);
        }
        let pause = if delay < usual_delay || has_recovered {
            PROBE_INTERVAL + path_delay * 2
        } else {
            delay * PAUSE_PER_ANSWER_DELAY
        };
        state.paused_until = state.paused_until.max(now + pause.min(MAX_PROBE_PAUSE));
        (state.answered_at, state.unanswered) = (Some(now), None);
    }

    pub fn record_pong(
        &mut self,
        peer: ReplicaId,
        can_vote: bool,
        ping_sent_at: Timestamp,
        now: Timestamp,
    ) {
        let state = self.peers.entry(peer).or_default();
        (state.last_pong, state.round_trip) = (Some((now, can_vote)), now - ping_sent_at);
        self.update_backoff(now);
    }

    /// Uses the lower median of the recent round trips and this node's own, which is zero. So one
    /// slow or paused peer changes nothing.
    fn update_backoff(&mut self, now: Timestamp) {
        let mut round_trips: Vec<_> =
            self.peers.values().filter_map(|state| state.get_recent_round_trip(now)).collect();
        let median_index = round_trips.len() / 2;
        round_trips.push(Duration::ZERO);
        let median = *round_trips.select_nth_unstable(median_index).1;
        self.median_round_trip = median;
        self.backoff_steps = count_backoff_steps(median);
    }

    pub fn has_answered_recently(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.has_answered_within(peer, now, PEER_OBSERVATION_LIFETIME)
    }

    /// True if `peer` has answered so recently that no other node can have found it to be down.
    pub fn has_just_answered(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.has_answered_within(peer, now, self.scale_probe_timeout(peer, SUSPICION_TIMEOUT, now))
    }

    pub fn has_answered_within(&self, peer: ReplicaId, now: Timestamp, duration: Duration) -> bool {
        is_within(self.peers.get(&peer).and_then(|state| state.answered_at), now, duration)
    }

    pub fn is_awaiting_answer(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.get_unanswered(now).is_some())
    }

    /// Returns the end of the pause that follows a slow answer from `peer`, while it lasts.
    pub fn get_congestion_end(&self, peer: ReplicaId, now: Timestamp) -> Option<Timestamp> {
        Some(self.peers.get(&peer)?.paused_until)
            .filter(|&time| time > now + PROBE_INTERVAL && !self.path_delays.contains_key(&peer))
    }

    pub fn is_suspected(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_silence(peer, now) >= self.scale_probe_timeout(peer, SUSPICION_TIMEOUT, now)
    }

    pub fn has_failed(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_silence(peer, now) >= self.get_failure_timeout(peer, now)
    }

    pub fn is_lost(&self, peer: ReplicaId) -> bool {
        self.loss_times.contains_key(&peer)
    }

    /// Returns the peers that have an unanswered ping and are not lost yet.
    pub fn list_silent_peers(&self, now: Timestamp) -> Vec<ReplicaId> {
        let peers = self.peers.keys().copied();
        peers.filter(|&peer| self.is_awaiting_answer(peer, now) && !self.is_lost(peer)).collect()
    }

    /// Returns true, and marks `peer` as lost, if it has been silent for long enough.
    pub fn detect_loss(&mut self, peer: ReplicaId, now: Timestamp) -> bool {
        let timeout = self.get_failure_timeout(peer, now) + LOSS_DELAY;
        self.get_silence(peer, now) >= timeout && self.loss_times.insert(peer, now).is_none()
    }

    /// True if `peer` recently answered a ping and reported a working disk.
    pub fn record_capacity(&mut self, peer: ReplicaId, is_full: bool) {
        self.peers.entry(peer).or_default().is_full = is_full;
    }

    pub fn is_full(&self, peer: ReplicaId) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.is_full)
    }

    pub fn can_vote(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.get_last_pong(peer)
            .is_some_and(|(time, can_vote)| can_vote && now - time < PEER_OBSERVATION_LIFETIME)
    }

    pub fn has_disk_failure(&self, peer: ReplicaId) -> bool {
        self.get_last_pong(peer).is_some_and(|(_, can_vote)| !can_vote)
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.loss_times.retain(|_, time| now - *time < LOSS_LIFETIME);
        self.update_backoff(now);
        self.peers.retain(|_, state| {
            state.get_unanswered(now).is_some()
                || is_within(state.answered_at, now, PEER_OBSERVATION_LIFETIME)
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

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(10_000_000);

    fn create_monitor(round_trips_ms: &[u64]) -> PeerMonitor {
        let mut monitor = PeerMonitor::default();
        for (peer, round_trip_ms) in (1..).map(ReplicaId).zip(round_trips_ms) {
            monitor.record_pong(peer, true, Timestamp(NOW.0 - round_trip_ms * 1000), NOW);
        }
        monitor
    }

    #[test]
    fn timeouts_follow_the_round_trip_to_most_peers() {
        for (round_trips_ms, expected_factor) in
            [(&[5000][..], 1), (&[1, 1, 900, 900], 1), (&[1, 90, 90, 90], 3), (&[5000, 5000], 6)]
        {
            let timeout = create_monitor(round_trips_ms).scale_timeout(FAILURE_TIMEOUT);
            assert_eq!(timeout, expected_factor * FAILURE_TIMEOUT, "{round_trips_ms:?}");
        }
    }

    #[test]
    fn timeouts_for_one_congested_peer_follow_its_own_round_trip() {
        let monitor = create_monitor(&[1, 1, 1, 130, 3000]);
        let get_timeout = |peer| monitor.scale_peer_timeout(ReplicaId(peer), FAILURE_TIMEOUT, NOW);
        assert_eq!([1, 4, 5].map(get_timeout), [1, 4, 1].map(|factor| factor * FAILURE_TIMEOUT));
    }

    #[test]
    fn longer_round_trips_add_no_pings_and_keep_the_failure_timeout() {
        for (round_trip_ms, expected_timeout_ms) in [(0, 210), (100, 450), (300, 840)] {
            let (mut monitor, peer) = (create_monitor(&[round_trip_ms; 3]), ReplicaId(9));
            let mut ping_count = 0;
            let timeout_ms = (0..2000).find(|&elapsed_ms| {
                let now = NOW + Duration::from_millis(elapsed_ms);
                ping_count += u32::from(monitor.start_probe(peer, false, now));
                monitor.has_failed(peer, now)
            });
            assert_eq!(timeout_ms, Some(expected_timeout_ms));
            assert!((5..=8).contains(&ping_count), "{ping_count} pings");
        }
    }

    #[test]
    fn only_the_return_of_several_peers_defers_work_and_only_briefly() {
        for (returning_count, expected) in [(1, false), (200, true)] {
            let (mut monitor, now) = (PeerMonitor::default(), NOW + MAX_UNREACHABLE_PROBE_INTERVAL);
            for peer in (0..returning_count).map(ReplicaId) {
                monitor.start_probe(peer, true, NOW);
                monitor.record_answer(peer, now);
            }
            assert_eq!(monitor.is_recovering(now), expected);
            assert!(!monitor.is_recovering(now + MAX_RECOVERY_TIME));
        }
    }

    #[test]
    fn a_few_delayed_paths_among_hundreds_are_no_shared_link() {
        let delay = PathDelay { network: LONG_QUEUE_DELAY, backlog: Duration::ZERO };
        for (delayed_count, measured_count, expected) in
            [(2, 2, false), (3, 12, true), (30, 299, false), (150, 299, true)]
        {
            let mut monitor = create_monitor(&[90; 3]);
            let delays = (0..delayed_count).map(|peer| (ReplicaId(peer), delay)).collect();
            monitor.set_path_delays(delays, measured_count, |_| false);
            assert_eq!(monitor.get_shared_delay() == LONG_QUEUE_DELAY, expected);
            assert_eq!(monitor.is_congested(), expected);
        }
    }

    #[test]
    fn backoff_expires_with_its_observations() {
        let mut monitor = create_monitor(&[500, 500]);
        monitor.remove_expired(NOW + PEER_OBSERVATION_LIFETIME);
        assert_eq!(monitor.scale_timeout(FAILURE_TIMEOUT), FAILURE_TIMEOUT);
    }
}
