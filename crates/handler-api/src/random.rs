//! The random numbers of a run, which its seed determines.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub struct RandomSequence {
    seed: u64,
    count: u64,
}

impl RandomSequence {
    pub fn new(seed: u64) -> Self {
        Self { seed, count: 0 }
    }

    pub fn generate_number(&mut self) -> u64 {
        self.count += 1;
        xxh3_64_with_seed(&u128::from(self.count).to_le_bytes(), self.seed)
    }
}
