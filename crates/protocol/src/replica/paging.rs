//! Replaces a partial value whose stored pages cannot be trusted.

use super::{Replica, Role};
use crate::context::Context;

impl Replica {
    /// Evicts the value if it lacks pages. The next load then verifies all that is stored.
    pub fn discard_partial_value(&mut self, context: &mut Context) {
        if self.record.get_partial_value().is_some_and(|value| !value.is_complete()) {
            if let Role::Host(host) = &mut self.role {
                host.propose_changes(context, &mut self.record);
            }
            self.record.evict_value();
        }
    }
}
