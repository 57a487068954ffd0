//! Checks the answers of one cell against the writes that were sent to it.
//!
//! For a linearizable counter on which each write takes effect once:
//!
//! - an answer is not below any answer that was received before its request was sent;
//! - an answer is not above the number of writes that may have taken effect;
//! - no two writes return the same value;
//! - the final value includes every acknowledged write.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const MAX_REPORTED_PROBLEMS: usize = 10;

#[derive(Default)]
pub(crate) struct Ledger {
    initial_value: u64,
    /// The writes that were sent and have not definitely failed.
    possible_count: u64,
    acknowledged_count: u64,
    highest_value: u64,
    /// Bit `i` is set if a write returned `initial_value + i`.
    returned_values: SmallVec<[u64; 2]>,
}

/// A description of a wrong answer.
pub(crate) type Violation = String;

impl Ledger {
    pub fn new(initial_value: u64) -> Self {
        Self { initial_value, ..Self::default() }
    }

    /// Returns the lowest value that a request sent now may observe.
    pub fn get_lower_bound(&self) -> u64 {
        self.highest_value.max(self.initial_value + self.acknowledged_count)
    }

    /// Returns the lowest value that the new write may return.
    pub fn start_write(&mut self) -> u64 {
        self.possible_count += 1;
        self.get_lower_bound() + 1
    }

    /// Records that a write has definitely not taken effect.
    pub fn cancel_write(&mut self) {
        self.possible_count -= 1;
    }

    pub fn acknowledge_write(
        &mut self,
        value: Option<u64>,
        lower_bound: u64,
    ) -> Result<(), Violation> {
        self.acknowledged_count += 1;
        let Some(value) = value else { return Ok(()) };
        self.check_value("a write", value, lower_bound)?;
        let bit_index = (value - self.initial_value) as usize;
        let (word_index, mask) = (bit_index / 64, 1 << (bit_index % 64));
        if word_index >= self.returned_values.len() {
            self.returned_values.resize(word_index + 1, 0);
        }
        if self.returned_values[word_index] & mask != 0 {
            return Err(format!("two writes returned {value}"));
        }
        self.returned_values[word_index] |= mask;
        Ok(())
    }

    pub fn check_value(
        &mut self,
        request: &str,
        value: u64,
        lower_bound: u64,
    ) -> Result<(), Violation> {
        let upper_bound = self.initial_value + self.possible_count;
        if !(lower_bound..=upper_bound).contains(&value) {
            return Err(format!(
                "{request} returned {value}, expected {lower_bound} to {upper_bound}"
            ));
        }
        self.highest_value = self.highest_value.max(value);
        Ok(())
    }
}

/// The result of all checks since the cells were created.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    pub cell_count: u64,
    pub acknowledged_write_count: u64,
    /// Writes whose outcome stayed unknown. Each may or may not be included in its cell's counter.
    pub unresolved_write_count: u64,
    /// The unresolved writes that are absent from the final counters.
    pub unapplied_write_count: u64,
    /// Cells whose final counter could not be read.
    pub unreadable_cell_count: u64,
    pub violation_count: u64,
    /// Descriptions of the first few violations and unreadable cells.
    pub problems: Vec<String>,
}

impl Verification {
    /// Fails if an answer was wrong or a final counter could not be read.
    pub fn ensure_passed(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.violation_count == 0 && self.unreadable_cell_count == 0,
            "verification failed with {} wrong answers and {} unreadable cells:\n{}",
            self.violation_count,
            self.unreadable_cell_count,
            self.problems.join("\n")
        );
        Ok(())
    }

    pub(crate) fn add_ledger(&mut self, ledger: &Ledger) {
        self.cell_count += 1;
        self.acknowledged_write_count += ledger.acknowledged_count;
        self.unresolved_write_count += ledger.possible_count - ledger.acknowledged_count;
        self.unapplied_write_count +=
            (ledger.initial_value + ledger.possible_count).saturating_sub(ledger.get_lower_bound());
    }

    pub(crate) fn add_problem(&mut self, description: String) {
        if self.problems.len() < MAX_REPORTED_PROBLEMS {
            self.problems.push(description);
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.cell_count += other.cell_count;
        self.acknowledged_write_count += other.acknowledged_write_count;
        self.unresolved_write_count += other.unresolved_write_count;
        self.unapplied_write_count += other.unapplied_write_count;
        self.unreadable_cell_count += other.unreadable_cell_count;
        self.violation_count += other.violation_count;
        other.problems.into_iter().for_each(|description| self.add_problem(description));
        self
    }
}
