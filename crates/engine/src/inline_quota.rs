//! Limits the share of the event loop that expensive handlers use together.
//!
//! The inline budget bounds one run, but a batch of a thousand runs just below it would still
//! stall the loop for a second. A token bucket sends the excess to the workers.

use cellswarm_types::SwarmTime;

use crate::run::Budget;

/// A run that needs at most this much fuel always executes inline, and is not charged.
const UNMETERED_FUEL: u64 = 200_000;
/// About a quarter of one core.
const FUEL_PER_MS: u64 = Budget::INLINE.fuel / 4;
const MAX_BURST_FUEL: u64 = 5 * Budget::INLINE.fuel;

#[derive(Default)]
pub(crate) struct InlineQuota {
    charged_fuel: u64,
    refill_time: SwarmTime,
}

impl InlineQuota {
    pub fn grant_budget(&mut self, time: SwarmTime) -> Budget {
        let elapsed_ms = time.saturating_sub(std::mem::replace(&mut self.refill_time, time));
        self.charged_fuel =
            self.charged_fuel.saturating_sub(elapsed_ms.saturating_mul(FUEL_PER_MS));
        if self.charged_fuel < MAX_BURST_FUEL {
            Budget::INLINE
        } else {
            Budget { fuel: UNMETERED_FUEL, ..Budget::INLINE }
        }
    }

    /// `fuel` is the total of `run_count` runs.
    pub fn charge_fuel(&mut self, fuel: u64, run_count: usize) {
        if fuel > UNMETERED_FUEL * run_count as u64 {
            self.charged_fuel += fuel;
        }
    }
}
