//! Refuses requests locally while their node refuses most of them.
//!
//! Far above its capacity, requests and refusals alone fill a node's link. So a client sends a node
//! about twice as many requests as that node accepts. See journal/overload.md.

use std::time::Duration;

use cellswarm_types::CellId;
use tokio::time::Instant;

/// The time constant with which the counts decay.
const DECAY_TIME: Duration = Duration::from_millis(500);
/// Exempts brief overload, and clients that send little.
const TOLERATED_REFUSAL_COUNT: f64 = 4.0;

#[derive(Default)]
pub(crate) struct Throttle {
    accepted_count: f64,
    /// Includes the local refusals.
    refused_count: f64,
    update_time: Option<Instant>,
    /// The node's last refusal.
    last_refusal: Option<(Instant, CellId)>,
}

impl Throttle {
    /// Repeated refusals for one cell do not count, or that cell would throttle all others.
    pub fn record_answer(&mut self, now: Instant, cell: CellId, is_refusal: bool) {
        self.decay_counts(now);
        if !is_refusal {
            self.accepted_count += 1.0;
        } else if self.last_refusal.is_none_or(|(_, last_cell)| last_cell != cell) {
            self.last_refusal = Some((now, cell));
            self.refused_count += 1.0;
        }
    }

    /// Returns false if the caller must refuse the request. `random_fraction` is uniform in 0 to 1.
    pub fn admit_request(&mut self, now: Instant, random_fraction: f64) -> bool {
        if self.last_refusal.is_none_or(|(time, _)| now - time > DECAY_TIME) {
            return true;
        }
        self.decay_counts(now);
        let excess_count = self.refused_count - self.accepted_count - TOLERATED_REFUSAL_COUNT;
        let is_refused =
            random_fraction * (self.refused_count + self.accepted_count) < excess_count;
        self.refused_count += f64::from(is_refused);
        !is_refused
    }

    fn decay_counts(&mut self, now: Instant) {
        let elapsed = now - self.update_time.replace(now).unwrap_or(now);
        let factor = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        self.accepted_count *= factor;
        self.refused_count *= factor;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 10,000 requests in 10 s to a node that accepts 1,000, and returns how many are sent.
    fn count_sent_requests(cell_count: u64) -> usize {
        let (mut throttle, start_time, mut accepted_count) =
            (Throttle::default(), Instant::now(), 0);
        let sent = (0..10_000).filter(|&index| {
            let now = start_time + Duration::from_millis(index);
            let is_sent = throttle.admit_request(now, (index * 37 % 100) as f64 / 100.0);
            if is_sent {
                let is_refusal = accepted_count > index / 10;
                accepted_count += u64::from(!is_refusal);
                throttle.record_answer(now, CellId(index % cell_count), is_refusal);
            }
            is_sent
        });
        sent.count()
    }

    #[test]
    fn sends_about_twice_what_the_node_accepts() {
        let sent_count = count_sent_requests(1000);
        assert!((1800..2400).contains(&sent_count), "{sent_count} requests were sent");
    }

    #[test]
    fn ignores_one_overloaded_cell() {
        assert_eq!(count_sent_requests(1), 10_000);
    }
}
