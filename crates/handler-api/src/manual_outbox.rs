//! The undelivered sends of one cell in a unit test, with the limits and expiry of a node.

use std::collections::BTreeMap;

use cellswarm_types::{
    CellError, CellId, CellName, ClockInstant, ClockReading, Effects, OutboxUsage, RunKind,
    SEND_STALL_TIMEOUT, SendAdmission, create_send_expiry_error,
};

#[derive(Clone)]
struct StoredSend {
    destination: CellId,
    byte_count: usize,
    reserve: Option<RunKind>,
    /// The moment of its run.
    start: ClockInstant,
    lifetime_ms: Option<u64>,
}

impl StoredSend {
    fn has_expired(&self, clock: &ClockReading) -> bool {
        self.lifetime_ms.is_some_and(|lifetime_ms| clock.has_expired(self.start, lifetime_ms))
    }
}

#[derive(Clone, Default)]
pub struct ManualOutbox {
    /// By sequence.
    sends: BTreeMap<u64, StoredSend>,
    /// The sends that have expired or were refused, by sequence.
    failures: BTreeMap<u64, CellError>,
    next_sequence: u64,
}

impl ManualOutbox {
    /// Stores the sends of one run of `method`, and returns the sequence of the first. After an error,
    /// the run must have no effect.
    pub fn add_sends(
        &mut self,
        clock: &ClockReading,
        source: &CellName,
        (method, kind): (&str, RunKind),
        effects: &Effects,
    ) -> Result<u64, CellError> {
        let first_sequence = self.next_sequence;
        if effects.sends.is_empty() {
            return Ok(first_sequence);
        }
        let mut settings = effects.timers.iter().filter_map(|(_, setting)| setting.as_ref());
        let sets_itself =
            kind == RunKind::OneShotTimer && settings.any(|timer| timer.method == method);
        let kind = if sets_itself { RunKind::RepeatingTimer } else { kind };
        let usage = self.measure_usage(clock);
        let is_stalled = |destination| {
            let oldest = self.sends.values().find(|send| send.destination == destination);
            let timeout_ms = SEND_STALL_TIMEOUT.as_millis() as u64;
            oldest.is_some_and(|send| clock.has_expired(send.start, timeout_ms))
        };
        let admissions = usage.admit_sends(source, &effects.sends, kind, is_stalled)?;
        for (send, admission) in std::iter::zip(&effects.sends, admissions) {
            match admission {
                SendAdmission::Stored { reserve } => {
                    let stored = StoredSend {
                        destination: send.destination.id(),
                        byte_count: send.payload.len(),
                        reserve,
                        start: clock.get_instant(),
                        lifetime_ms: send.expires_in_ms,
                    };
                    self.sends.insert(self.next_sequence, stored);
                }
                SendAdmission::Refused(error) => {
                    _ = self.failures.insert(self.next_sequence, error)
                }
            }
            self.next_sequence += 1;
        }
        Ok(first_sequence)
    }

    /// Removes the send `sequence` for its delivery. Fails if it has expired or was refused.
    pub fn remove_send(&mut self, clock: &ClockReading, sequence: u64) -> Result<(), CellError> {
        match self.sends.remove(&sequence) {
            Some(send) if send.has_expired(clock) => Err(create_send_expiry_error()),
            _ => self.failures.remove(&sequence).map_or(Ok(()), Err),
        }
    }

    pub fn clear_sends(&mut self) {
        *self = Self { next_sequence: self.next_sequence, ..Self::default() };
    }

    /// Fails the expired sends, and returns the usage of the others.
    fn measure_usage(&mut self, clock: &ClockReading) -> OutboxUsage {
        let mut usage = OutboxUsage::default();
        self.sends.retain(|&sequence, send| {
            let has_expired = send.has_expired(clock);
            if has_expired {
                self.failures.insert(sequence, create_send_expiry_error());
            } else {
                usage.add_send(send.destination, send.byte_count, send.reserve);
            }
            !has_expired
        });
        usage
    }
}
