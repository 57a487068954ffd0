//! Limits a cell's undelivered sends, for each destination and in total.
//!
//! # Invariant
//!
//! Even with the timers' reserve, one destination uses less than the calls' share of the total. So
//! an unavailable destination delays no send to another.

use cellswarm_types::{CellError, CellId, CellSend, ErrorCode, Section};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::outbox::OutboxKey;

/// The quotas of a call. [`RunKind`] gives the factor for other runs.
const DESTINATION_QUOTA: Usage = Usage { count: 1024, byte_count: 256 << 10 };
const TOTAL_QUOTA: Usage = Usage { count: 4096, byte_count: 1 << 20 };

/// What started a run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RunKind {
    /// Is refused first, so cells that send to each other take no new work before they can deadlock.
    Call,
    /// Waits in the outbox of its source.
    Send,
    /// Fails, and is retried.
    Timer,
    /// Like `Timer`. Its success removes a stored callback, so failed callbacks must not refuse it.
    Callback,
    /// A one-shot timer that does not set itself again, such as a pump's `stop`. Its reserve is
    /// left even if a repeating timer has filled the outbox.
    FinalTimer,
}

impl RunKind {
    pub fn scale_quota(self, quota: usize) -> usize {
        let percentage = match self {
            Self::Call => 100,
            Self::Send => 200,
            Self::Timer | Self::Callback => 300,
            Self::FinalTimer => 325,
        };
        quota * percentage / 100
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    count: usize,
    byte_count: usize,
}

impl Usage {
    fn scale_quota(self, kind: RunKind) -> Self {
        Self { count: kind.scale_quota(self.count), byte_count: kind.scale_quota(self.byte_count) }
    }

    fn add_send(self, byte_count: usize) -> Self {
        Self { count: self.count + 1, byte_count: self.byte_count + byte_count }
    }

    fn exceeds(self, quota: Self) -> bool {
        self.count > quota.count || self.byte_count > quota.byte_count
    }
}

#[derive(Default)]
struct OutboxUsage {
    total: Usage,
    by_destination: FxHashMap<CellId, Usage>,
}

impl OutboxUsage {
    /// Counts `send` if it fits, and otherwise describes the quota that it exceeds.
    fn reserve_capacity(&mut self, send: &CellSend, kind: RunKind) -> Result<(), String> {
        let destination = self.by_destination.entry(send.destination.id()).or_default();
        let usages = [*destination, self.total].map(|usage| usage.add_send(send.payload.len()));
        let scopes = [(DESTINATION_QUOTA, send.destination.as_str()), (TOTAL_QUOTA, "all cells")];
        for (usage, (quota, scope)) in usages.into_iter().zip(scopes) {
            let quota = quota.scale_quota(kind);
            if usage.exceeds(quota) {
                return Err(format!(
                    "{} undelivered sends of {} bytes to {scope}, above the limit of {} sends or {} bytes",
                    usage.count, usage.byte_count, quota.count, quota.byte_count
                ));
            }
        }
        [*destination, self.total] = usages;
        Ok(())
    }
}

impl Transaction<'_> {
    /// Fails unless all of `sends` fit.
    pub(super) fn check_outbox_capacity(
        &self,
        sends: &[CellSend],
        kind: RunKind,
    ) -> Result<(), CellError> {
        let outbox = &self.value[Section::Outbox];
        let total = Usage { count: outbox.len(), byte_count: outbox.byte_count() };
        let new_total = sends.iter().fold(total, |usage, send| usage.add_send(send.payload.len()));
        if sends.is_empty() || !new_total.exceeds(DESTINATION_QUOTA) {
            return Ok(());
        }
        let mut usage = OutboxUsage { total, ..OutboxUsage::default() };
        for (key, entry) in outbox.iter() {
            let destination =
                usage.by_destination.entry(OutboxKey::decode(key).destination).or_default();
            *destination = destination.add_send(entry.len());
        }
        let create_error = |code: ErrorCode, excess: String| {
            code.with_message(format!(
                "cell {} would have {excess}; nothing was changed",
                self.name
            ))
        };
        let reserve_all = |mut usage: OutboxUsage| {
            sends.iter().try_for_each(|send| usage.reserve_capacity(send, kind))
        };
        // Waiting cannot help sends that exceed an empty outbox.
        reserve_all(OutboxUsage::default())
            .map_err(|excess| create_error(ErrorCode::StateTooLarge, excess))?;
        reserve_all(usage).map_err(|excess| create_error(ErrorCode::OutboxFull, excess))
    }
}
