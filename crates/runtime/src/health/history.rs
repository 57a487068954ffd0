//! The recent samples of one kind of delay.

use std::time::Duration;

pub(super) const SLOT_DURATION: Duration = Duration::from_millis(250);
const SLOTS_PER_PERIOD: usize = 4;
const PERIOD_COUNT: usize = 3;
/// Halves the peak in 10 s.
const PEAK_DECAY_PER_SLOT: f32 = 0.983;

#[derive(Clone, Copy, Default)]
struct Slot {
    weighted_seconds: f32,
    weight: f32,
}

/// A pause of the process fills at most one period, however long it is. So no single event lasts
/// for all periods unless the node has run through them.
#[derive(Default)]
pub(super) struct DelayHistory {
    /// A period with a lower weight of samples is weaker evidence of a delay.
    min_period_weight: f32,
    open_slot: Slot,
    /// The latest is first.
    slots: [Slot; SLOTS_PER_PERIOD * PERIOD_COUNT],
    peak: Duration,
}

/// Samples of zero make up for any weight below `min_weight`.
fn compute_mean(slots: &[Slot], min_weight: f32) -> Duration {
    let weight = min_weight.max(slots.iter().map(|slot| slot.weight).sum());
    let weighted_seconds: f32 = slots.iter().map(|slot| slot.weighted_seconds).sum();
    Duration::from_secs_f32(weighted_seconds / weight.max(f32::MIN_POSITIVE))
}

impl DelayHistory {
    pub fn new(min_period_weight: f32) -> Self {
        Self { min_period_weight, ..Self::default() }
    }

    pub fn record_sample(&mut self, delay: Duration, weight: f32) {
        self.open_slot.weighted_seconds += delay.as_secs_f32() * weight;
        self.open_slot.weight += weight;
    }

    /// Ends the open slot, which has lasted as long as `slot_count` slots.
    pub fn close_slot(&mut self, slot_count: usize) {
        let slot_count = slot_count.min(SLOTS_PER_PERIOD);
        let Slot { weighted_seconds, weight } = std::mem::take(&mut self.open_slot);
        let share = 1.0 / slot_count as f32;
        self.slots.rotate_right(slot_count);
        self.slots[..slot_count]
            .fill(Slot { weighted_seconds: weighted_seconds * share, weight: weight * share });
        self.peak = self.peak.mul_f32(PEAK_DECAY_PER_SLOT).max(self.compute_sustained_delay());
    }

    /// Returns the lowest mean of the latest `period_count` periods.
    pub fn compute_lowest_mean(&self, period_count: usize) -> Duration {
        let periods = self.slots.chunks(SLOTS_PER_PERIOD).take(period_count);
        periods.map(|slots| compute_mean(slots, self.min_period_weight)).min().unwrap_or_default()
    }

    /// Returns the delay that has lasted through all periods.
    pub fn compute_sustained_delay(&self) -> Duration {
        self.compute_lowest_mean(PERIOD_COUNT)
    }

    /// Returns the delay that will be sustained if it lasts for one more period, or half of that of the
    /// latest slot. Under such a delay, the reports that a verdict needs take long to arrive.
    pub fn compute_emerging_delay(&self) -> Duration {
        let latest =
            compute_mean(&self.slots[..1], self.min_period_weight / SLOTS_PER_PERIOD as f32);
        self.compute_lowest_mean(PERIOD_COUNT - 1).max(latest / 2)
    }

    pub fn compute_mean(&self) -> Duration {
        compute_mean(&self.slots, 0.0)
    }

    /// Returns the delay with which peers compare theirs. It includes the recent past, so that a
    /// board is not degraded by a delay that all boards have in turn.
    pub fn compute_reported_delay(&self) -> Duration {
        self.compute_mean().max(self.compute_lowest_mean(1)).max(self.peak)
    }
}
