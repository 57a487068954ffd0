//! Combines the members' wall clocks.
//!
//! # Invariant
//!
//! A majority supports each bound of a result. One of them is right unless a majority is wrong, so
//! the true value is within the bounds whatever a minority reports.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CALENDAR_TOLERANCE_MS, ClockBounds, ReplicaId, TimelineId, Timestamp, convert_to_us,
};
use serde::{Deserialize, Serialize};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(4);
/// Limits the polling node to 10 exchanges a second.
const REFRESH_INTERVAL_PER_VOTER: Duration = Duration::from_millis(100);
/// A vote expires after this many refresh intervals.
const MAX_MISSED_REFRESH_COUNT: u32 = 3;

/// What one trusted wall clock reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Vote {
    pub unix_time: ClockBounds,
    /// Its measurement of each timeline that has no upper bound.
    pub timelines: BTreeMap<TimelineId, ClockBounds>,
}

/// The nodes whose wall clocks count: the time sources, or else all members.
#[derive(Default)]
pub(crate) struct Voters {
    pub replicas: Vec<ReplicaId>,
    /// Includes the voters that the member table lacks.
    pub total_count: usize,
    /// Includes the members that are no voters. It is 0 while the member table is partial.
    pub member_count: usize,
    pub live_peers: Vec<ReplicaId>,
}

struct ReceivedVote {
    /// `None` if the clock is not trusted.
    vote: Option<Vote>,
    receive_time: Timestamp,
    round_trip_us: i64,
}

#[derive(Default)]
pub(super) struct VoteTable {
    votes: BTreeMap<ReplicaId, ReceivedVote>,
    voters: Voters,
}

impl VoteTable {
    pub fn record_vote(
        &mut self,
        now: Timestamp,
        voter: ReplicaId,
        vote: Option<Vote>,
        round_trip_us: i64,
    ) {
        self.votes.insert(voter, ReceivedVote { vote, receive_time: now, round_trip_us });
    }

    /// Also drops the expired votes.
    pub fn set_voters(&mut self, now: Timestamp, voters: Voters) {
        self.voters = voters;
        let max_age = self.get_refresh_interval() * MAX_MISSED_REFRESH_COUNT;
        self.votes.retain(|_, received| now - received.receive_time < max_age);
    }

    /// Returns the voters whose vote is missing or due for a refresh.
    pub fn list_stale_voters(&self, now: Timestamp) -> impl Iterator<Item = ReplicaId> {
        let is_stale =
            move |vote: &ReceivedVote| now - vote.receive_time > self.get_refresh_interval();
        self.voters
            .replicas
            .iter()
            .copied()
            .filter(move |voter| self.votes.get(voter).is_none_or(is_stale))
    }

    /// Returns `None` without a majority of votes, and no upper bound unless a majority agrees.
    pub fn combine_votes(
        &self,
        now: Timestamp,
        select_bounds: impl Fn(&Vote) -> Option<ClockBounds>,
    ) -> Option<ClockBounds> {
        let get_bounds = |voter| {
            let ReceivedVote { vote, receive_time, round_trip_us } = self.votes.get(voter)?;
            let age_us = (now - *receive_time).as_micros() as i64;
            Some(select_bounds(vote.as_ref()?)?.add_elapsed(age_us, Some(age_us + round_trip_us)))
        };
        let majority_index = if is_mutation_active("trust_single_wall_clock") {
            0
        } else {
            self.voters.total_count / 2
        };
        if self.votes.len() <= majority_index {
            return None;
        }
        let mut votes: Vec<_> = self.voters.replicas.iter().filter_map(get_bounds).collect();
        votes.sort_by_key(|bounds| std::cmp::Reverse(bounds.min_us));
        let min_us = votes.get(majority_index)?.min_us;
        votes.sort_by_key(|bounds| bounds.max_us);
        let combined = ClockBounds { min_us, max_us: votes[majority_index].max_us };
        let min_width_us = votes.iter().filter_map(|bounds| bounds.get_width_us()).min()?;
        let spread_us = combined.get_width_us()?.saturating_sub(min_width_us);
        let is_agreed = spread_us <= convert_to_us(CALENDAR_TOLERANCE_MS);
        Some(ClockBounds { min_us, max_us: combined.max_us.filter(|_| is_agreed) })
    }

    fn get_refresh_interval(&self) -> Duration {
        MIN_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_VOTER * self.voters.total_count as u32)
    }
}
