//! The undelivered sends of one cell in a unit test.

use std::collections::BTreeMap;

use cellswarm_types::{CellError, CellSend, ClockInstant, ClockReading, create_send_expiry_error};

#[derive(Clone, Default)]
pub struct ManualOutbox {
    /// Each send, and the moment of its run, by sequence.
    sends: BTreeMap<u64, (CellSend, ClockInstant)>,
    next_sequence: u64,
}

impl ManualOutbox {
    /// Stores the sends of one run, and returns the sequence of the first.
    pub fn add_sends(&mut self, clock: &ClockReading, sends: &[CellSend]) -> u64 {
        let first_sequence = self.next_sequence;
        self.next_sequence += sends.len() as u64;
        let entries = sends.iter().map(|send| (send.clone(), clock.get_instant()));
        self.sends.extend((first_sequence..).zip(entries));
        first_sequence
    }

    /// Removes the send `sequence` for its delivery. Fails if it has expired.
    pub fn remove_send(&mut self, clock: &ClockReading, sequence: u64) -> Result<(), CellError> {
        match self.sends.remove(&sequence) {
            Some((CellSend { expires_in_ms: Some(lifetime_ms), .. }, start))
                if clock.has_expired(start, lifetime_ms) =>
            {
                Err(create_send_expiry_error())
            }
            _ => Ok(()),
        }
    }

    pub fn clear_sends(&mut self) {
        self.sends.clear();
    }
}
