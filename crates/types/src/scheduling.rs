//! The three rules by which a node shares a resource: classes for order, [`fits_share`] for
//! capacity, and [`RateBucket`] for rates. See docs/flow-control.md.

use std::time::Duration;

use crate::Timestamp;

/// A waiting class is served after at most this many items of higher classes.
const MAX_SKIPPED_TURNS: u8 = 7;

/// The priority of a unit of work, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkClass {
    /// Gives a cell a host: the election, the fetch and the first commit.
    Recovery,
    /// Was promised by an earlier commit, or keeps the swarm running: timers, sends, system cells.
    Committed,
    /// A client's request within its fair share.
    New,
    /// Uses spare capacity: a backlog, or the requests of a cell or sender above its fair share.
    Background,
}

impl WorkClass {
    pub const COUNT: usize = 4;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Recovery, Self::Committed, Self::New, Self::Background];
}

/// Chooses among the waiting classes by priority, with a minimum share for each.
#[derive(Clone, Debug, Default)]
pub struct ClassSelector {
    skipped_turns: [u8; WorkClass::COUNT],
}

impl ClassSelector {
    /// Returns the class whose turn it is, among those for which `is_waiting` holds.
    pub fn select_class(&mut self, is_waiting: impl Fn(WorkClass) -> bool) -> Option<WorkClass> {
        let mut selected = None;
        for (class, skipped_turns) in WorkClass::ALL.into_iter().zip(&mut self.skipped_turns) {
            if !is_waiting(class) {
                *skipped_turns = 0;
                continue;
            }
            if selected.is_none() || *skipped_turns >= MAX_SKIPPED_TURNS {
                selected = Some(class);
            }
            *skipped_turns += 1;
        }
        selected.inspect(|&class| self.skipped_turns[class as usize] = 0)
    }
}

/// True if a holder that has `held` units of a pool may take `requested` more, while `free` units
/// are unused. It may while it holds no more than would remain free. So one holder gets about half
/// of the pool, and however many large holders there are, they leave room for a small one.
pub fn fits_share(held: usize, requested: usize, free: usize) -> bool {
    held.saturating_add(requested) <= free
}

/// Limits a rate with the generic cell rate algorithm. The cost of an action is the time that it
/// takes at the permitted rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateBucket {
    /// The time at which the charged actions would have ended at the permitted rate.
    refill_time: Timestamp,
}

impl RateBucket {
    /// Returns how far the charged actions are ahead of the permitted rate.
    pub fn get_debt(&self, now: Timestamp) -> Duration {
        self.refill_time - now
    }

    pub fn charge_cost(&mut self, now: Timestamp, cost: Duration) {
        self.refill_time = self.refill_time.max(now) + cost;
    }

    pub fn refund_cost(&mut self, now: Timestamp, cost: Duration) {
        self.refill_time = now + self.get_debt(now).saturating_sub(cost);
    }

    /// Charges `cost` and returns true, unless the debt would exceed `max_debt`.
    pub fn try_charge_cost(&mut self, now: Timestamp, cost: Duration, max_debt: Duration) -> bool {
        let is_allowed = self.get_debt(now) + cost <= max_debt;
        if is_allowed {
            self.charge_cost(now, cost);
        }
        is_allowed
    }
}
