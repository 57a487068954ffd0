//! Decides when to sync the log, trading latency against flash wear. Sans-IO.
//!
//! Each commit is padded to whole pages. A token bucket limits the sustained rate of that padding:
//! while it has tokens, or once most of a page is full, a commit starts at once. `journal/flash-wear.md`
//! compares the alternatives.

use std::num::NonZeroU64;
use std::time::Duration;

use cellswarm_types::Timestamp;

const FLASH_PAGE_BYTES: u64 = 4096;
/// A commit of this length never waits. Records arrive in batches, so one that waited for a full page
/// would always spill into a second.
pub(crate) const IMMEDIATE_COMMIT_BYTES: u64 = FLASH_PAGE_BYTES / 8 * 5;
const MICROSECONDS_PER_DAY: u128 = 86_400_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WearBudget {
    /// The sustained rate of padding in commits of less than a page. `None` always syncs at once.
    pub padding_bytes_per_day: Option<NonZeroU64>,
    /// The capacity of the bucket, which is full at the start. 0 gives the steady state at once.
    pub burst_bytes: u64,
}

impl WearBudget {
    pub const UNLIMITED: Self = Self { padding_bytes_per_day: None, burst_bytes: 0 };
    /// No budget, however small, puts more than this between two commits.
    pub const MAX_DELAY: Duration = Duration::from_millis(100);
}

impl Default for WearBudget {
    fn default() -> Self {
        Self { padding_bytes_per_day: NonZeroU64::new(7_000_000_000), burst_bytes: 400_000_000 }
    }
}

#[derive(Clone, Debug)]
pub struct SyncPolicy {
    budget: WearBudget,
    /// The time at which the bucket is full again.
    refill_time: Timestamp,
}

impl SyncPolicy {
    pub fn new(budget: WearBudget) -> Self {
        Self { budget, refill_time: Timestamp::default() }
    }

    /// Returns how long a commit of `unsynced_bytes` must wait. Ask again after each append.
    pub fn get_sync_delay(&self, now: Timestamp, unsynced_bytes: u64) -> Duration {
        if unsynced_bytes >= IMMEDIATE_COMMIT_BYTES {
            return Duration::ZERO;
        }
        (self.refill_time - now).saturating_sub(self.get_refill_duration(self.budget.burst_bytes))
    }

    /// Like [`Self::get_sync_delay`], for a commit with an event. It may use the tokens of the next
    /// commit, which then waits longer, but not beyond [`WearBudget::MAX_DELAY`].
    pub fn get_event_sync_delay(&self, now: Timestamp, unsynced_bytes: u64) -> Duration {
        let page_duration = self.get_refill_duration(FLASH_PAGE_BYTES);
        let advance = page_duration.min(WearBudget::MAX_DELAY.saturating_sub(page_duration));
        self.get_sync_delay(now, unsynced_bytes).saturating_sub(advance)
    }

    /// Charges the padding of a commit of `unsynced_bytes` that starts at `now`.
    pub fn handle_sync(&mut self, now: Timestamp, unsynced_bytes: u64) {
        let cost = self.get_refill_duration(FLASH_PAGE_BYTES.saturating_sub(unsynced_bytes));
        // Commits that never wait must not run up a debt for later ones.
        let max_time = now
            + self
                .get_refill_duration(self.budget.burst_bytes)
                .saturating_add(WearBudget::MAX_DELAY);
        self.refill_time =
            max_time.min(self.refill_time.max(now) + cost.min(WearBudget::MAX_DELAY));
    }

    fn get_refill_duration(&self, byte_count: u64) -> Duration {
        let Some(rate) = self.budget.padding_bytes_per_day else { return Duration::ZERO };
        let microseconds = u128::from(byte_count) * MICROSECONDS_PER_DAY / u128::from(rate.get());
        Duration::from_micros(microseconds.try_into().unwrap_or(u64::MAX))
    }
}
