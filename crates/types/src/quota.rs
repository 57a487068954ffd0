//! Counts the use of a resource that several owners share, such as the bytes of a kind of buffer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The sum of its live [`Charge`]s. Clones share one sum.
#[derive(Clone, Debug, Default)]
pub struct Quota(Arc<AtomicUsize>);

impl Quota {
    pub fn get_usage(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn charge_amount(&self, amount: usize) -> Charge {
        self.0.fetch_add(amount, Relaxed);
        Charge { quota: self.clone(), amount }
    }

    /// Returns `None` if the usage would exceed `limit`.
    pub fn try_charge_amount(&self, amount: usize, limit: usize) -> Option<Charge> {
        let mut charge = Charge { quota: self.clone(), amount: 0 };
        charge.try_resize(amount, limit).then_some(charge)
    }
}

/// Dropping it returns its amount to its [`Quota`].
#[derive(Debug)]
pub struct Charge {
    quota: Quota,
    amount: usize,
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Returns false, with nothing changed, if a larger `amount` would take the usage above `limit`.
    pub fn try_resize(&mut self, amount: usize, limit: usize) -> bool {
        let result = self.quota.0.fetch_update(Relaxed, Relaxed, |usage| {
            let usage = (usage - self.amount).checked_add(amount)?;
            (amount <= self.amount || usage <= limit).then_some(usage)
        });
        result.inspect(|_| self.amount = amount).is_ok()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.quota.0.fetch_sub(self.amount, Relaxed);
    }
}
