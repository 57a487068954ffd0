//! Limits the calls with large effects to what the links can replicate. An ingress sees only a call's
//! payload, so its window would admit many seconds of transfers. See journal/large-writes.md.
//!
//! The transfers to a cell's members may hold half of the effects that the node has admitted in the
//! last second. Each change leaves in about four copies, so that is under a second of any link.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::Timestamp;
use cellswarm_types::flow_control::MAX_CREDIT_WAIT;
use cellswarm_types::mutation::is_mutation_active;

/// A call that waits for room is checked this often.
pub(crate) const LARGE_WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const HISTORY_DURATION: Duration = Duration::from_secs(1);
/// The longest commit of this period bounds the next one. Such a commit can take as long itself.
const COMMIT_HISTORY_DURATION: Duration = Duration::from_secs(3);
/// The limit of a node without recent large writes.
const MIN_BACKLOG_BYTES: usize = 192 << 10;
/// The copies of a change that its host sends.
const COPY_COUNT: usize = 2;

#[derive(Default)]
struct Interval {
    start: Timestamp,
    admitted_bytes: usize,
    /// The effects of repeated runs, which may not have reached the transport yet.
    reserved_bytes: usize,
}

#[derive(Default)]
pub(crate) struct LargeWrites {
    history: VecDeque<Interval>,
    refused_at: Option<Timestamp>,
    /// The end and the duration of each recent commit that is longer than all later ones.
    longest_commits: VecDeque<(Timestamp, Duration)>,
}

impl LargeWrites {
    /// True if a further large change may join the transfers that have `backlogs` bytes per member.
    pub fn has_capacity(&mut self, now: Timestamp, backlogs: impl Iterator<Item = usize>) -> bool {
        let reserved_bytes = self.get_interval(now).reserved_bytes * COPY_COUNT;
        let admitted_bytes: usize = self.history.iter().map(|entry| entry.admitted_bytes).sum();
        let limit = MIN_BACKLOG_BYTES + admitted_bytes / 2;
        // No commit needs the one slowest member.
        reserved_bytes + backlogs.map(|bytes| bytes.min(limit.div_ceil(2))).sum::<usize>() < limit
    }

    pub fn record_admission(&mut self, now: Timestamp, effect_bytes: usize) {
        self.get_interval(now).admitted_bytes += effect_bytes;
    }

    pub fn record_repetition(&mut self, now: Timestamp, effect_bytes: usize) {
        self.get_interval(now).reserved_bytes += effect_bytes;
    }

    pub fn record_commit(&mut self, now: Timestamp, duration: Duration) {
        let commits = &mut self.longest_commits;
        while commits.pop_front_if(|(end, _)| now - *end >= COMMIT_HISTORY_DURATION).is_some() {}
        while commits.pop_back_if(|(_, other)| *other <= duration).is_some() {}
        commits.push_back((now, duration));
    }

    /// True if the links are overloaded, and a large change might not commit by `deadline`.
    pub fn would_miss_deadline(&self, now: Timestamp, deadline: Timestamp) -> bool {
        let is_recent = |time: Timestamp| now - time < COMMIT_HISTORY_DURATION;
        let longest_commit = self.longest_commits.iter().find(|&&(end, _)| is_recent(end));
        self.refused_at.is_some_and(is_recent)
            && longest_commit.is_some_and(|&(_, duration)| deadline - now < duration * 3 / 2)
            && !is_mutation_active("ignore_commit_duration")
    }

    /// True if a call that has waited since `received_at` must be refused. A burst may wait for half
    /// of its timeout, and a lasting overload only briefly.
    pub fn try_refuse_call(
        &mut self,
        now: Timestamp,
        received_at: Timestamp,
        deadline: Timestamp,
    ) -> bool {
        let is_overloaded = self.refused_at.is_some_and(|time| now - time < HISTORY_DURATION);
        let waited = now - received_at;
        let is_refused = waited >= deadline - now || (is_overloaded && waited >= MAX_CREDIT_WAIT);
        if is_refused {
            self.refused_at = Some(now);
        }
        is_refused
    }

    fn get_interval(&mut self, now: Timestamp) -> &mut Interval {
        while self.history.pop_front_if(|entry| now - entry.start >= HISTORY_DURATION).is_some() {}
        if self.history.back().is_none_or(|last| now - last.start >= LARGE_WRITE_RETRY_INTERVAL) {
            self.history.push_back(Interval { start: now, ..Interval::default() });
        }
        self.history.back_mut().expect("an interval was added above")
    }
}
