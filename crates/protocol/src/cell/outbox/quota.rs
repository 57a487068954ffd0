//! Applies the limits of [`OutboxUsage`] to the stored outbox.

use cellswarm_types::{
    CellError, CellSend, OutboxUsage, RunKind, Section, SendAdmission, is_below_outbox_limits,
};

use super::{OutboxKey, decode_reserve};
use crate::cell::Outbox;

impl Outbox<'_, '_> {
    /// See [`OutboxUsage::admit_sends`].
    pub(in crate::cell) fn admit_sends(
        &self,
        sends: &[CellSend],
        kind: RunKind,
    ) -> Result<Vec<SendAdmission>, CellError> {
        match self.measure_outbox(sends) {
            Some(usage) => usage.admit_sends(
                self.cell.name,
                sends,
                kind,
                self.cell.node.is_destination_stalled,
            ),
            None => Ok(vec![SendAdmission::Stored { reserve: None }; sends.len()]),
        }
    }

    /// Returns `None`, without reading the entries, if no limit can refuse `sends`.
    pub(in crate::cell) fn measure_outbox(&self, sends: &[CellSend]) -> Option<OutboxUsage> {
        let outbox = &self.cell.value[Section::Outbox];
        if is_below_outbox_limits(outbox.len(), outbox.byte_count(), sends) {
            return None;
        }
        let mut usage = OutboxUsage::default();
        for (key, entry) in outbox.iter() {
            usage.add_send(OutboxKey::decode(key).destination, entry.len(), decode_reserve(entry));
        }
        Some(usage)
    }
}
