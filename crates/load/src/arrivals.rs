//! Decides when one thread sends each message, and to which cell.
//!
//! Thread `t` of `n` owns the cells of rank `t`, `t + n`, and so on, and sends at the total rate of
//! those cells. The overall distribution is therefore independent of the thread count.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::workload::BURST_DUTY_CYCLE;
use crate::{Phase, Workload};

pub(crate) struct Arrival {
    /// From the start of the phase.
    pub offset: Duration,
    /// The index among this thread's cells.
    pub cell_index: usize,
    pub action: Action,
}

#[derive(Clone, Copy)]
pub(crate) enum Action {
    Read,
    Write { sender_index: usize, is_duplicated: bool },
}

pub(crate) struct ArrivalSampler {
    workload: Workload,
    owns_hot_cell: bool,
    /// `None` if this thread's cells receive no traffic.
    cell_distribution: Option<WeightedIndex<f64>>,
    rng: SmallRng,
}

impl ArrivalSampler {
    pub fn new(workload: &Workload, thread_index: usize) -> Self {
        let total_weight = workload.sum_weights();
        let probabilities = list_thread_cells(workload, thread_index).map(|cell| {
            let hot_probability =
                if cell == workload.cells.start { workload.hot_fraction } else { 0.0 };
            hot_probability
                + (1.0 - workload.hot_fraction) * workload.get_weight(cell) / total_weight
        });
        let first_cell = workload.cells.start + thread_index as u64;
        Self {
            workload: workload.clone(),
            owns_hot_cell: thread_index == 0,
            cell_distribution: WeightedIndex::new(probabilities).ok(),
            rng: SmallRng::seed_from_u64(workload.seed ^ first_cell.rotate_left(32)),
        }
    }

    /// Returns this thread's part of a Poisson process with the rate of `phase`.
    pub fn generate_arrivals(&mut self, phase: Phase) -> impl Iterator<Item = Arrival> {
        let (rate, duration, warm_up_seconds) =
            (phase.rate, phase.warm_up + phase.duration, phase.warm_up.as_secs_f64());
        let mut even_seconds = 0.0;
        std::iter::from_fn(move || {
            let distribution = self.cell_distribution.as_ref()?;
            even_seconds -=
                (1.0 - self.rng.random::<f64>()).ln() / (rate * distribution.total_weight());
            let cell_index = self.rng.sample(distribution);
            let seconds = phase.peak.map_or(even_seconds, |peak| {
                warm_up_seconds + peak.convert_time(even_seconds - warm_up_seconds)
            });
            let share = distribution.weight(cell_index).unwrap_or_default();
            let offset = Duration::try_from_secs_f64(self.apply_bursts(seconds.max(0.0))).ok()?;
            (offset < duration).then(|| Arrival {
                offset,
                cell_index,
                action: self.sample_action(cell_index, share),
            })
        })
    }

    /// Compresses the start of each period and stretches the rest, which keeps the mean rate.
    fn apply_bursts(&self, even_seconds: f64) -> f64 {
        let period_seconds = self.workload.burst_period.as_secs_f64();
        let position = even_seconds / period_seconds;
        let burst_share = self.workload.burst_factor * BURST_DUTY_CYCLE;
        let fraction = if position.fract() < burst_share {
            position.fract() / self.workload.burst_factor
        } else {
            1.0 - (1.0 - position.fract()) * (1.0 - BURST_DUTY_CYCLE) / (1.0 - burst_share)
        };
        (position.floor() + fraction) * period_seconds
    }

    fn sample_action(&mut self, cell_index: usize, share: f64) -> Action {
        if self.rng.random_bool(self.workload.read_fraction) {
            return Action::Read;
        }
        let is_hot = self.owns_hot_cell && cell_index == 0;
        let min_count = if is_hot { self.workload.hot_sender_count } else { 1 };
        let sender_count = min_count.max((share * self.workload.senders_per_share).ceil() as usize);
        Action::Write {
            sender_index: if is_hot || sender_count > 1 {
                self.rng.random_range(0..sender_count)
            } else {
                0
            },
            is_duplicated: self.rng.random_bool(self.workload.duplicate_fraction),
        }
    }
}

pub(crate) fn list_thread_cells(
    workload: &Workload,
    thread_index: usize,
) -> impl Iterator<Item = u64> {
    workload.cells.clone().skip(thread_index).step_by(workload.thread_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts that `expected_fraction` of 100,000 arrivals from 3 threads satisfy `predicate`.
    fn assert_fraction(
        workload: Workload,
        expected_fraction: f64,
        predicate: fn(u64, Duration) -> bool,
    ) {
        let workload = Workload { thread_count: 3, ..workload };
        let count_matches = |thread_index| {
            let cells: Vec<_> = list_thread_cells(&workload, thread_index).collect();
            let mut sampler = ArrivalSampler::new(&workload, thread_index);
            let arrivals = sampler.generate_arrivals(Phase::new(10_000.0, Duration::from_secs(10)));
            arrivals.filter(|arrival| predicate(cells[arrival.cell_index], arrival.offset)).count()
        };
        let fraction = (0..3).map(count_matches).sum::<usize>() as f64 / 100_000.0;
        assert!((fraction - expected_fraction).abs() < 0.01, "{fraction}");
    }

    #[test]
    fn threads_together_offer_the_requested_rate() {
        assert_fraction(Workload::new(50..150), 1.0, |cell, _| (50..150).contains(&cell));
    }

    #[test]
    fn first_zipf_cell_receives_the_inverse_of_the_harmonic_number() {
        let workload = Workload { zipf_exponent: 1.0, ..Workload::new(50..150) };
        assert_fraction(workload, 1.0 / 5.187, |cell, _| cell == 50);
    }

    #[test]
    fn hot_cell_can_receive_all_traffic() {
        let workload = Workload { hot_fraction: 1.0, ..Workload::new(50..150) };
        assert_fraction(workload, 1.0, |cell, _| cell == 50);
    }

    #[test]
    fn a_peak_multiplies_the_rate_and_no_sender_exceeds_its_share() {
        let workload =
            Workload { zipf_exponent: 1.0, senders_per_share: 50.0, ..Workload::new(0..100) };
        let peak = crate::Peak { start_seconds: 1.0, end_seconds: 2.0, rate_factor: 2.0 };
        let second = Duration::from_secs(1);
        let phase = Phase { warm_up: second, peak: Some(peak), ..Phase::new(20_000.0, 3 * second) };
        let (mut counts, mut sender_counts) = ([0_u32; 4], std::collections::HashMap::new());
        for arrival in ArrivalSampler::new(&workload, 0).generate_arrivals(phase) {
            counts[arrival.offset.as_secs() as usize] += 1;
            let Action::Write { sender_index, .. } = arrival.action else { unreachable!() };
            *sender_counts.entry((arrival.cell_index, sender_index)).or_insert(0) += 1;
        }
        assert_eq!(counts.map(|count| (count + 1000) / 2000), [10, 10, 20, 10]);
        assert!(sender_counts.values().all(|&count| count < 100_000 / 45));
    }

    #[test]
    fn interleaved_workloads_share_one_ranking() {
        let whole = Workload { zipf_exponent: 0.9, ..Workload::new(0..90) };
        let sum_part = |index| {
            Workload {
                cells: index * 30..index * 30 + 30,
                rank_progression: (index, 3),
                ..whole.clone()
            }
            .sum_weights()
        };
        assert!(((0..3).map(sum_part).sum::<f64>() - whole.sum_weights()).abs() < 1e-9);
    }

    #[test]
    fn bursts_raise_the_rate_in_the_first_tenth_of_each_period() {
        let workload = Workload { burst_factor: 4.0, ..Workload::new(0..100) };
        assert_fraction(workload, 0.4, |_, offset| offset.subsec_millis() < 100);
    }
}
