//! The first sends of a cell's outbox to one destination, which the host may transmit.
//!
//! # Invariant
//!
//! A send stays in its window until its removal is committed. So no host has ever transmitted a
//! send that follows [`SendWindow::get_capacity`] others to the same destination.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{BackupNumber, CellError, Timestamp, Version};

use super::sink_window::SinkProgress;
use crate::cell::send_cycles::WaitState;

pub(super) const WINDOW_LENGTH: usize = 64;
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The delay grows with each consecutive failure, up to this multiple.
const MAX_RETRY_DELAY_FACTOR: u32 = 4;
/// All cells of a node can wait for one sink, for hours.
const MAX_SINK_RETRY_DELAY_FACTOR: u32 = 16;

pub(super) struct SendOutcome {
    pub result: Result<Bytes, CellError>,
    /// The backup number of the destination.
    pub backup: BackupNumber,
}

pub(super) enum SendState {
    Unsent,
    InFlight,
    Answered(Box<SendOutcome>),
    /// Removed from the outbox in this version, which may not be committed yet.
    Removed(Version),
}

#[derive(Default)]
pub(super) struct SendWindow {
    /// By ascending sequence.
    pub sends: VecDeque<(u64, SendState)>,
    /// A version of the destination, and the sequence from which no send had an outcome in it.
    pub since: (Version, u64),
    pub retry_at: Timestamp,
    /// How long the window had waited for its destination at the last scan of the outbox.
    pub waited_duration: Duration,
    /// The number of failed attempts since the last answer, up to the largest factor of the delay.
    pub failure_count: u32,
    pub wait_state: WaitState,
    /// Present if the destination is a sink.
    pub sink: Option<Box<SinkProgress>>,
}

impl SendWindow {
    /// An endpoint cannot order requests, so it gets one at a time.
    pub fn get_capacity(&self) -> usize {
        if self.sink.is_some() { 1 } else { WINDOW_LENGTH }
    }

    pub fn get_since(&self, sequence: u64) -> Version {
        let (version, first_sequence) = self.since;
        if sequence >= first_sequence { version } else { 0 }
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.sends.back().is_some_and(|&(last_sequence, _)| sequence <= last_sequence)
    }

    /// True if every earlier send has an outcome, so that `sequence` does not wait for a predecessor.
    pub fn is_first_unanswered(&self, sequence: u64) -> bool {
        let mut sends = self.sends.iter();
        let first = sends.find(|send| matches!(send.1, SendState::Unsent | SendState::InFlight));
        first.is_some_and(|send| send.0 == sequence)
    }

    pub fn count_in_flight(&self) -> usize {
        self.sends.iter().filter(|(_, state)| matches!(state, SendState::InFlight)).count()
    }

    pub fn get_state_mut(&mut self, sequence: u64) -> Option<&mut SendState> {
        let index = self.sends.binary_search_by_key(&sequence, |send| send.0).ok()?;
        Some(&mut self.sends[index].1)
    }

    /// Ends the attempt for `sequence`. Without an outcome, the send is repeated after a delay.
    pub fn finish_attempt(&mut self, now: Timestamp, sequence: u64, outcome: Option<SendOutcome>) {
        let Some(state @ SendState::InFlight) = self.get_state_mut(sequence) else { return };
        match outcome {
            Some(outcome) => {
                *state = SendState::Answered(Box::new(outcome));
                (self.failure_count, self.retry_at) = (0, now);
                self.wait_state.end_wait();
            }
            None => self.schedule_retry(now, sequence),
        }
    }

    pub fn schedule_retry(&mut self, now: Timestamp, sequence: u64) {
        if let Some(state) = self.get_state_mut(sequence) {
            *state = SendState::Unsent;
        }
        // The attempts that were in flight together count as one failure.
        if self.retry_at <= now {
            let max_factor = if self.sink.is_some() {
                MAX_SINK_RETRY_DELAY_FACTOR
            } else {
                MAX_RETRY_DELAY_FACTOR
            };
            self.failure_count = (self.failure_count + 1).min(max_factor);
            self.retry_at = now + RETRY_DELAY * self.failure_count;
        }
    }

    /// Returns the outcome of the first send that is not removed, so that callbacks run in order.
    pub fn take_outcome(&mut self, removal_version: Version) -> Option<(u64, SendOutcome)> {
        let (sequence, state) =
            self.sends.iter_mut().find(|(_, state)| !matches!(state, SendState::Removed(_)))?;
        match std::mem::replace(state, SendState::Removed(removal_version)) {
            SendState::Answered(outcome) => Some((*sequence, *outcome)),
            previous_state => {
                *state = previous_state;
                None
            }
        }
    }
}
