//! A sliding window that detects duplicate sequence numbers.

/// Numbers more than 127 below the highest one count as present, so none is accepted twice.
#[derive(Default)]
pub struct SequenceWindow {
    /// One above the highest number inserted.
    pub next: u64,
    /// Bit `n` is set if `next - 1 - n` has not been inserted.
    pub missing_bits: u128,
}

impl SequenceWindow {
    pub const CAPACITY: u64 = u128::BITS as u64;

    pub fn contains(&self, number: u64) -> bool {
        number < self.next && {
            let distance = self.next - 1 - number;
            distance >= Self::CAPACITY || self.missing_bits >> distance & 1 == 0
        }
    }

    /// Returns false if `number` was already present.
    pub fn insert(&mut self, number: u64) -> bool {
        if self.contains(number) || number == u64::MAX {
            return false;
        }
        if number >= self.next {
            let shift = (number + 1 - self.next).min(Self::CAPACITY) as u32;
            self.missing_bits = !(!self.missing_bits).unbounded_shl(shift);
            self.next = number + 1;
        }
        self.missing_bits &= !(1 << (self.next - 1 - number));
        true
    }
}
