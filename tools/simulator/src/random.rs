//! The seeded random number generator and the distributions that the simulator draws from.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub(crate) struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_seed(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns an independent generator.
    pub fn split_generator(&mut self) -> Self {
        Self::new(self.draw_seed())
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    pub fn draw_element<T: Clone>(&mut self, elements: &[T]) -> T {
        elements[self.draw_index(elements.len())].clone()
    }

    pub fn draw_milliseconds(&mut self, choices: &[u64]) -> Duration {
        Duration::from_millis(self.draw_element(choices))
    }

    /// Draws uniformly from zero to `maximum`.
    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=maximum.as_micros() as u64))
    }

    /// Returns up to `count` of `elements`, in random order.
    pub fn draw_subset<T>(&mut self, mut elements: Vec<T>, count: usize) -> Vec<T> {
        elements.shuffle(&mut self.0);
        elements.truncate(count);
        elements
    }

    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }
}
