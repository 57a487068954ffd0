//! The bounded queue of commands for the commit thread. It wakes that thread only when it can act.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use super::{Command, QueueFull};
use crate::lock_mutex;

/// The typical length of a logged record without its value or delta.
const ENTRY_OVERHEAD_BYTES: usize = 12;

#[derive(Default)]
struct QueueState {
    commands: Vec<Command>,
    payload_bytes: usize,
    /// While the consumer waits: the length of log entries at which it must wake.
    wake_threshold_bytes: Option<usize>,
    /// While the consumer waits: the time from which any batch wakes it.
    batch_wake_time: Option<Instant>,
    has_event: bool,
    is_wake_requested: bool,
    is_closed: bool,
}

impl QueueState {
    fn is_ready(&self, threshold_bytes: usize) -> bool {
        let entry_bytes = self.payload_bytes + ENTRY_OVERHEAD_BYTES * self.commands.len();
        self.has_event || self.is_wake_requested || self.is_closed || entry_bytes >= threshold_bytes
    }
}

pub(super) struct CommandQueue {
    state: Mutex<QueueState>,
    condition: Condvar,
    close_condition: Condvar,
    capacity_bytes: usize,
}

impl CommandQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            state: Mutex::default(),
            condition: Condvar::new(),
            close_condition: Condvar::new(),
            capacity_bytes,
        }
    }

    pub fn push_commands(&self, commands: &mut Vec<Command>) -> Result<(), QueueFull> {
        if commands.is_empty() {
            return Ok(());
        }
        let payload_bytes: usize = commands.iter().map(Command::get_payload_bytes).sum();
        let has_read = commands.iter().any(|command| !matches!(command, Command::Append(_)));
        let has_event = commands.iter().any(Command::has_event);
        self.update_state(|state| {
            let queued_bytes = state.payload_bytes + size_of_val(&state.commands[..]);
            if queued_bytes >= self.capacity_bytes {
                return Err(QueueFull { queued_bytes });
            }
            state.commands.append(commands);
            state.payload_bytes += payload_bytes;
            state.is_wake_requested |=
                has_read || state.batch_wake_time.is_some_and(|time| time <= Instant::now());
            state.has_event |= has_event;
            Ok(())
        })
    }

    pub fn wake_consumer(&self) {
        self.update_state(|state| state.is_wake_requested = true);
    }

    pub fn close(&self) {
        self.update_state(|state| state.is_closed = true);
        self.close_condition.notify_all();
    }

    /// Blocks for `duration` and returns true, or returns false as soon as the queue is closed.
    pub fn wait_while_open(&self, duration: Duration) -> bool {
        let state = lock_mutex(&self.state);
        let result =
            self.close_condition.wait_timeout_while(state, duration, |state| !state.is_closed);
        result.is_ok_and(|(state, _)| !state.is_closed)
    }

    pub fn is_closed(&self) -> bool {
        lock_mutex(&self.state).is_closed
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut QueueState) -> T) -> T {
        let mut state = lock_mutex(&self.state);
        let result = update(&mut state);
        if state.wake_threshold_bytes.is_some_and(|threshold| state.is_ready(threshold)) {
            state.wake_threshold_bytes = None;
            drop(state);
            self.condition.notify_one();
        }
        result
    }

    /// Blocks until `threshold_bytes` of log entries, a load or an event are queued, a batch arrives
    /// from `batch_wake_time` on, a wake-up is requested, or `timeout` elapses.
    pub fn wait_for_commands(
        &self,
        threshold_bytes: usize,
        batch_wake_time: Option<Instant>,
        timeout: Duration,
    ) {
        let mut state = lock_mutex(&self.state);
        state.wake_threshold_bytes = Some(threshold_bytes);
        state.batch_wake_time = batch_wake_time;
        let (mut state, _) = self
            .condition
            .wait_timeout_while(state, timeout, |state| !state.is_ready(threshold_bytes))
            .expect("a storage thread panicked");
        state.wake_threshold_bytes = None;
        state.batch_wake_time = None;
        state.is_wake_requested = false;
    }

    /// Exchanges the queued commands for the empty `batch`, so that both allocations are reused.
    /// Returns true if one of them has an event.
    pub fn take_commands(&self, batch: &mut Vec<Command>) -> bool {
        let mut state = lock_mutex(&self.state);
        state.payload_bytes = 0;
        std::mem::swap(&mut state.commands, batch);
        std::mem::take(&mut state.has_event)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use cellswarm_types::{CellId, LogRecord};

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    /// Returns true if a small batch ends a wait with `batch_wake_time`.
    fn is_woken_by_batch(batch_wake_time: Instant) -> bool {
        let queue = CommandQueue::new(usize::MAX);
        let is_waiting = || lock_mutex(&queue.state).wake_threshold_bytes.is_some();
        thread::scope(|scope| {
            scope.spawn(|| queue.wait_for_commands(4096, Some(batch_wake_time), LONG_TIMEOUT));
            while !is_waiting() {
                thread::yield_now();
            }
            let record = LogRecord::Tombstone { cell: CellId(1), config: Default::default() };
            queue.push_commands(&mut vec![Command::Append(record)]).unwrap();
            let is_woken = !is_waiting();
            queue.close();
            is_woken
        })
    }

    #[test]
    fn small_batch_wakes_the_consumer_only_from_the_batch_wake_time() {
        assert!(is_woken_by_batch(Instant::now()));
        assert!(!is_woken_by_batch(Instant::now() + LONG_TIMEOUT));
    }
}
