//! Paces the requests that one ingress has queued for a cell, after that cell has recovered.
//!
//! Their number in flight grows exponentially until the host is saturated. The backlog is then
//! throttled to a quarter of the answers, because even one request in flight from each of 300
//! ingresses saturates a host, and would make new requests late.

use std::time::Duration;

use cellswarm_types::Timestamp;

const ANSWERS_PER_RELEASE: i32 = 4;
/// An answer is slow if it takes longer than this, and than 1.5 times the fastest one.
const SLOW_LATENCY: Duration = Duration::from_millis(120);
/// Throttling lasts for this many answers, so the more ingresses share a cell, the longer.
const THROTTLED_ANSWER_COUNT: u32 = 256;
/// It also ends after this long without an answer to a new request, which it is meant to protect.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause before a queued request while throttled with nothing in flight.
const THROTTLED_DELAY: Duration = Duration::from_millis(400);

pub(super) struct Answer {
    pub latency: Duration,
    pub was_queued: bool,
    pub is_host_saturated: bool,
}

#[derive(Default)]
pub(super) struct BacklogPacer {
    /// The answers that have not yet been spent on a release.
    credit: i32,
    min_latency: Option<Duration>,
    was_last_answer_slow: bool,
    throttled_answer_count: u32,
    throttle_deadline: Timestamp,
}

impl BacklogPacer {
    /// Returns how many queued requests `answer` releases, and when. That is at least one if
    /// `is_idle`, which means that no other request is in flight.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        answer: &Answer,
        is_idle: bool,
    ) -> (usize, Timestamp) {
        let is_throttled = self.update_throttle(now, answer);
        self.credit += 1;
        let has_release = self.credit >= ANSWERS_PER_RELEASE || (is_throttled && is_idle);
        if has_release {
            self.credit = (self.credit - ANSWERS_PER_RELEASE).max(-ANSWERS_PER_RELEASE);
        }
        let is_replaced = !is_throttled && (answer.was_queued || is_idle);
        let delay = if is_throttled && is_idle { THROTTLED_DELAY } else { Duration::ZERO };
        (usize::from(has_release) + usize::from(is_replaced), now + delay)
    }

    /// A host cannot see the queue in front of its link, but two slow answers in a row show it. One
    /// may be a lost packet. Returns true while the backlog is throttled.
    fn update_throttle(&mut self, now: Timestamp, answer: &Answer) -> bool {
        let min_latency = answer.latency.min(self.min_latency.unwrap_or(Duration::MAX));
        let is_slow = answer.latency > SLOW_LATENCY.max(min_latency * 3 / 2);
        self.throttled_answer_count =
            if answer.is_host_saturated || (is_slow && self.was_last_answer_slow) {
                THROTTLED_ANSWER_COUNT
            } else {
                self.throttled_answer_count.saturating_sub(1)
            };
        if !answer.was_queued || self.min_latency.is_none() {
            self.throttle_deadline = now + THROTTLE_TIMEOUT;
        }
        (self.min_latency, self.was_last_answer_slow) = (Some(min_latency), is_slow);
        self.throttled_answer_count > 0
            && (now < self.throttle_deadline || answer.is_host_saturated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the releases of 100 answers, 10 ms apart, of which every second one was queued.
    fn count_releases(pacer: &mut BacklogPacer, latency_ms: u64, is_host_saturated: bool) -> usize {
        let counts = (0..100).map(|index| {
            let latency = Duration::from_millis(latency_ms);
            let answer = Answer { latency, was_queued: index % 2 == 1, is_host_saturated };
            pacer.handle_answer(Timestamp(index * 10_000), &answer, false).0
        });
        counts.sum()
    }

    #[test]
    fn saturation_or_slow_answers_throttle_the_backlog_for_a_while() {
        for (latency_ms, is_host_saturated) in [(60, true), (200, false)] {
            let mut pacer = BacklogPacer::default();
            assert_eq!(count_releases(&mut pacer, 60, false), 75);
            assert_eq!(count_releases(&mut pacer, latency_ms, is_host_saturated), 25);
            let later_counts = [(); 4].map(|()| count_releases(&mut pacer, 60, false));
            assert_eq!(later_counts, [25, 25, 48, 75]);
        }
    }
}
