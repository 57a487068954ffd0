//! The sequential specification of one `kv` key.
//!
//! A linearizability search is exponential in the number of writes that never returned. The model
//! therefore applies such a write itself, and only when a reply cannot be explained without it.
//! That is exact for registers and for counters whose amounts are all 1. For other counters it
//! accepts any sum up to the total of the indeterminate amounts.

use cellswarm_types::Timestamp;

use crate::key_history::{CompletedCall, IndeterminateWrite};
use crate::{Operation, Reply, Value};

/// The writes to one key that may have taken effect without a reply.
#[derive(Debug)]
pub struct IndeterminateWrites<'a> {
    writes: &'a [IndeterminateWrite],
    /// Prefix sums over `writes` of the growth of the counter or of the list's length.
    cumulative_increments: Vec<u64>,
}

impl<'a> IndeterminateWrites<'a> {
    pub fn new(writes: &'a [IndeterminateWrite]) -> Self {
        let cumulative_increments = writes.iter().scan(0, |total, write| {
            *total += match write.operation {
                Operation::Add(amount) => amount,
                Operation::Append(_) => 1,
                _ => 0,
            };
            Some(*total)
        });
        Self { writes, cumulative_increments: cumulative_increments.collect() }
    }

    fn has_increments(&self) -> bool {
        self.cumulative_increments.last().is_some_and(|&total| total > 0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyState {
    scalar: Option<u64>,
    /// `None` is the element of an indeterminate `Append` that no read has identified yet.
    elements: Vec<Option<u64>>,
    /// The part of the counter or of the list's length that indeterminate writes contributed.
    applied_increment: u64,
    /// The indexes of the indeterminate register writes that took effect.
    applied_indexes: Vec<usize>,
    /// The latest call time among the applied operations. No later one may return before it.
    min_time: Timestamp,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl KeyState {
    /// Returns `None`, leaving the state unspecified, if `call` cannot be the next operation.
    pub fn apply_call(
        &mut self,
        call: &CompletedCall,
        pending: &IndeterminateWrites,
    ) -> Option<()> {
        match (call.get_operation(), call.reply) {
            (Operation::Get, Reply::Value(Value::Scalar(value))) => {
                require(self.elements.is_empty())?;
                self.observe_scalar(*value, pending)?;
            }
            (Operation::Get, Reply::Value(Value::List(elements))) => {
                self.observe_list(elements, pending)?;
            }
            (Operation::Add(amount), Reply::Value(Value::Scalar(Some(sum)))) => {
                let increment = sum.checked_sub(amount)?.checked_sub(self.scalar.unwrap_or(0))?;
                self.apply_increment(increment, pending)?;
                self.scalar = Some(*sum);
            }
            (Operation::Append(element), Reply::Length(length)) => {
                self.observe_length(length.checked_sub(1)?, pending)?;
                self.elements.push(Some(element));
            }
            (Operation::Put(value), reply) => {
                require(reply.get_scalar() == Some(value))?;
                self.scalar = Some(value);
            }
            (
                Operation::CompareAndSwap { expected, value },
                Reply::Swap { is_swapped: true, .. },
            ) => {
                require(call.reply.get_scalar() == Some(value))?;
                self.observe_scalar(expected, pending)?;
                self.scalar = Some(value);
            }
            (Operation::CompareAndSwap { expected, .. }, Reply::Swap { value, .. }) => {
                require(*value != expected)?;
                self.observe_scalar(*value, pending)?;
            }
            (Operation::Delete, _) => self.scalar = None,
            _ => return None,
        }
        self.min_time = self.min_time.max(call.call_time);
        require(self.min_time <= call.return_time)
    }

    fn observe_scalar(&mut self, value: Option<u64>, pending: &IndeterminateWrites) -> Option<()> {
        if value == self.scalar {
            return Some(());
        }
        if pending.has_increments() {
            self.apply_increment(value?.checked_sub(self.scalar.unwrap_or(0))?, pending)?;
        } else {
            self.apply_register_write(value, pending)?;
        }
        self.scalar = value;
        Some(())
    }

    /// Applies the earliest unused indeterminate write whose result is `result`.
    fn apply_register_write(
        &mut self,
        result: Option<u64>,
        pending: &IndeterminateWrites,
    ) -> Option<()> {
        let (index, write) = pending.writes.iter().enumerate().find(|(index, write)| {
            write.operation.writes_to_register(result) && !self.applied_indexes.contains(index)
        })?;
        self.applied_indexes.push(index);
        self.min_time = self.min_time.max(write.call_time);
        match write.operation {
            Operation::CompareAndSwap { expected, .. } => self.observe_scalar(expected, pending),
            _ => Some(()),
        }
    }

    /// Applies the earliest unused indeterminate writes until they add up to `increment`.
    fn apply_increment(&mut self, increment: u64, pending: &IndeterminateWrites) -> Option<()> {
        if increment > 0 {
            self.applied_increment = self.applied_increment.checked_add(increment)?;
            let sums = &pending.cumulative_increments;
            let last_index = sums.partition_point(|&sum| sum < self.applied_increment);
            self.min_time = self.min_time.max(pending.writes.get(last_index)?.call_time);
        }
        Some(())
    }

    fn observe_length(&mut self, length: u64, pending: &IndeterminateWrites) -> Option<()> {
        self.apply_increment(length.checked_sub(self.elements.len() as u64)?, pending)?;
        self.elements.resize(length as usize, None);
        Some(())
    }

    fn observe_list(&mut self, elements: &[u64], pending: &IndeterminateWrites) -> Option<()> {
        self.observe_length(elements.len() as u64, pending)?;
        for (index, &element) in elements.iter().enumerate() {
            if self.elements[index].is_none() {
                let operation = Operation::Append(element);
                let write = pending.writes.iter().find(|write| write.operation == operation)?;
                require(!self.elements.contains(&Some(element)))?;
                self.min_time = self.min_time.max(write.call_time);
                self.elements[index] = Some(element);
            }
            require(self.elements[index] == Some(element))?;
        }
        Some(())
    }
}
