//! Searches for the highest rate that a target holds: doubles the rate, then bisects.

/// The search ends when the two bounds are within this ratio.
const PRECISION: f64 = 1.05;
/// The search gives up if the initial rate divided by this is not held either.
const MAX_REDUCTION: f64 = 64.0;

pub struct RateSearch {
    initial_rate: f64,
    highest_held_rate: Option<f64>,
    lowest_failed_rate: Option<f64>,
}

impl RateSearch {
    pub fn new(initial_rate: f64) -> Self {
        Self { initial_rate, highest_held_rate: None, lowest_failed_rate: None }
    }

    /// Returns the rate to try next, or `None` when the search has ended.
    pub fn get_next_rate(&self) -> Option<f64> {
        let min_rate = (self.initial_rate / MAX_REDUCTION).max(1.0);
        match (self.highest_held_rate, self.lowest_failed_rate) {
            (None, None) => Some(self.initial_rate),
            (Some(held), None) => Some(held * 2.0),
            (None, Some(failed)) => Some(failed / 2.0).filter(|rate| *rate >= min_rate),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION).then(|| (held * failed).sqrt())
            }
        }
    }

    pub fn record_result(&mut self, rate: f64, is_held: bool) {
        *(if is_held { &mut self.highest_held_rate } else { &mut self.lowest_failed_rate }) =
            Some(rate);
    }

    pub fn has_both_bounds(&self) -> bool {
        self.highest_held_rate.is_some() && self.lowest_failed_rate.is_some()
    }

    pub fn highest_held_rate(&self) -> Option<f64> {
        self.highest_held_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_rate(capacity: f64) -> Option<f64> {
        let mut search = RateSearch::new(1000.0);
        while let Some(rate) = search.get_next_rate() {
            search.record_result(rate, rate <= capacity);
        }
        search.highest_held_rate()
    }

    #[test]
    fn finds_capacities_above_and_below_the_initial_rate() {
        for capacity in [70.0, 1000.0, 23_456.0] {
            assert!((capacity / PRECISION..=capacity).contains(&find_rate(capacity).unwrap()));
        }
    }

    #[test]
    fn ends_if_no_rate_is_held() {
        assert_eq!(find_rate(0.0), None);
    }
}
