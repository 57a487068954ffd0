//! Limits the memory that clients' requests and unread responses occupy, for every protocol.
//!
//! # Invariant
//!
//! A token without the `admin` scope holds no more of a budget than remains free. Otherwise the slow
//! senders or slow readers of a few tokens could deny service to every other token.

use std::sync::Arc;

use cellswarm_node::is_under_memory_pressure;
use cellswarm_types::memory::{CLIENT_BUFFER_BYTES, reduce_client_limit};
use cellswarm_types::{Charge, Quota, fits_share};

/// The budgets of the node, or of one token on it.
#[derive(Clone)]
pub struct ClientMemory {
    pub requests: MemoryBudget,
    pub responses: MemoryBudget,
}

impl Default for ClientMemory {
    fn default() -> Self {
        let [requests, responses] = [CLIENT_BUFFER_BYTES; 2].map(MemoryBudget::new);
        Self { requests, responses }
    }
}

impl ClientMemory {
    /// Returns budgets of half the node's size, whose reservations also count against `self`.
    pub fn create_share(&self) -> Self {
        let [requests, responses] = [&self.requests, &self.responses]
            .map(|parent| MemoryBudget::with_parent(CLIENT_BUFFER_BYTES / 2, Some(parent.clone())));
        Self { requests, responses }
    }
}

/// Clones share one budget.
#[derive(Clone)]
pub struct MemoryBudget(Arc<BudgetState>);

struct BudgetState {
    max_bytes: usize,
    quota: Quota,
    parent: Option<MemoryBudget>,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self::with_parent(max_bytes, None)
    }

    fn with_parent(max_bytes: usize, parent: Option<Self>) -> Self {
        Self(Arc::new(BudgetState { max_bytes, quota: Quota::default(), parent }))
    }

    /// Returns an empty reservation. Its first `exempt_bytes` need none of the budget, so the
    /// caller must bound the number of such reservations.
    pub fn create_reservation(&self, exempt_bytes: usize) -> Reservation {
        Reservation { budget: self.clone(), exempt_bytes, charges: Vec::new() }
    }

    /// Returns this budget and its ancestors.
    fn list_levels(&self) -> impl Iterator<Item = &BudgetState> {
        std::iter::successors(Some(&*self.0), |level| Some(&*level.parent.as_ref()?.0))
    }

    fn has_capacity_for(&self, byte_count: usize) -> bool {
        let mut share_bytes = 0;
        self.list_levels().all(|&BudgetState { max_bytes, ref quota, .. }| {
            let used_bytes = quota.get_usage();
            let held_bytes = std::mem::replace(&mut share_bytes, used_bytes);
            used_bytes < reduce_client_limit(max_bytes, is_under_memory_pressure())
                && fits_share(held_bytes, byte_count, max_bytes - used_bytes)
        })
    }
}

/// Dropping it returns its bytes to the budget.
pub struct Reservation {
    budget: MemoryBudget,
    exempt_bytes: usize,
    /// Empty, or one for each level of `budget`.
    charges: Vec<Charge>,
}

impl Reservation {
    /// Makes the reservation cover `byte_count`. Returns false, with nothing changed, if the
    /// budget is too low.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        let required_bytes = byte_count.saturating_sub(self.exempt_bytes);
        let charged_bytes = self.charges.first().map_or(0, Charge::get_amount);
        if required_bytes == charged_bytes {
            return true;
        }
        if required_bytes > charged_bytes
            && !self.budget.has_capacity_for(required_bytes - charged_bytes)
        {
            return false;
        }
        if self.charges.is_empty() {
            self.charges
                .extend(self.budget.list_levels().map(|level| level.quota.charge_amount(0)));
        }
        self.charges.iter_mut().all(|charge| charge.try_resize(required_bytes, usize::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARE_BYTES: usize = CLIENT_BUFFER_BYTES / 2;

    #[test]
    fn a_share_is_limited_by_its_size_and_by_its_parent() {
        let node = ClientMemory::default();
        let [mut first, mut second, mut third] =
            [(); 3].map(|()| node.create_share().requests.create_reservation(0));
        assert!(first.try_resize(SHARE_BYTES) && !first.try_resize(SHARE_BYTES + 1));
        assert!(second.try_resize(SHARE_BYTES) && !third.try_resize(1));
        drop(first);
        assert!(third.try_resize(SHARE_BYTES), "the refused byte is not charged to the share");
    }

    #[test]
    fn tokens_that_take_all_they_can_leave_room_for_another() {
        const REPLY_BYTES: usize = 256 << 10;
        let node = ClientMemory::default();
        let mut reservations =
            [(); 4].map(|()| node.create_share().responses.create_reservation(0));
        let reply_counts = reservations.each_mut().map(|reservation| {
            (1..).take_while(|count| reservation.try_resize(count * REPLY_BYTES)).count()
        });
        assert_eq!(reply_counts, [16, 8, 4, 2]);
    }

    #[test]
    fn exempt_bytes_need_no_budget() {
        let mut reservation = MemoryBudget::new(0).create_reservation(100);
        assert!(reservation.try_resize(100) && !reservation.try_resize(101));
    }
}
