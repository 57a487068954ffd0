//! Limits a cell's undelivered sends, for each destination and in total.
//!
//! # Invariants
//!
//! For a send to any other destination, the stalled ones count as less than the calls' share of the
//! total. So unavailable destinations delay no send to another.
//!
//! A timer or a publish waits only for capacity that a destination is releasing, never for a stalled
//! destination. Either may be what stops a pump.

use cellswarm_types::{CellError, CellId, CellSend, ErrorCode, Section};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Transaction;
use super::outbox::OutboxKey;

/// The quotas of a call. [`RunKind`] gives the percentage for other runs.
const DESTINATION_QUOTA: Usage = Usage { count: 1024, byte_count: 256 << 10 };
const TOTAL_QUOTA: Usage = Usage { count: 4096, byte_count: 1 << 20 };
/// The stalled destinations together count as at most this percentage of [`TOTAL_QUOTA`] against others,
const MAX_STALLED_PERCENTAGE: usize = 75;
/// within this percentage for all sends, which bounds the value.
const MAX_TOTAL_PERCENTAGE: usize = 400;
/// Only sends and timers fill the outbox beyond this percentage. They can keep it there for ever,
const CONTENDED_PERCENTAGE: usize = 175;
/// so a publish waits for such an outbox only until it has this age.
const CONTENDED_PUBLISH_TIMEOUT_S: u64 = 10;
/// The chain of a cycle repeats up to this length, which shows a cycle of up to 16 cells.
const MAX_WAIT_CHAIN_LENGTH: usize = 17;

/// What started a run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RunKind {
    /// Is refused first, so cells that send to each other take no new work before they can deadlock.
    Call,
    /// A call from an MQTT connection. The device cannot repeat it, so it has a reserve, and waits.
    Publish { age_s: u64 },
    /// Waits in the outbox of its source.
    Send,
    /// Like `Send`, for a run whose full destinations all wait for that very send. Its quota exceeds
    /// that of timers and callbacks, so that the cells of a cycle do not wait for each other.
    Response,
    /// Waits, or else commits, and its excess sends fail.
    Timer,
    /// Like `Timer`. Its reserve lets failed callbacks drain, on which the outbox may depend.
    Callback,
    /// Like `Timer`, for a one-shot timer that does not set itself again, such as a pump's `stop`. Its
    /// reserve is left even if repeating timers and callbacks have filled the outbox.
    FinalTimer,
}

impl RunKind {
    pub fn get_quota_percentage(self) -> usize {
        match self {
            Self::Call => 100,
            Self::Publish { .. } => 150,
            Self::Send => 200,
            Self::Timer => 300,
            Self::Callback => 315,
            Self::Response => 320,
            Self::FinalTimer => 325,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    count: usize,
    byte_count: usize,
}

impl Usage {
    fn scale_quota(self, percentage: usize) -> Self {
        let [count, byte_count] =
            [self.count, self.byte_count].map(|quota| quota * percentage / 100);
        Self { count, byte_count }
    }

    fn add_send(self, byte_count: usize) -> Self {
        Self { count: self.count + 1, byte_count: self.byte_count + byte_count }
    }

    /// Returns this usage without the amount by which `part` of it exceeds `limit`.
    fn subtract_excess(self, part: Self, limit: Self) -> Self {
        Self {
            count: self.count - part.count.saturating_sub(limit.count),
            byte_count: self.byte_count - part.byte_count.saturating_sub(limit.byte_count),
        }
    }

    fn exceeds(self, quota: Self) -> bool {
        self.count > quota.count || self.byte_count > quota.byte_count
    }
}

#[derive(Default)]
struct OutboxUsage {
    total: Usage,
    by_destination: FxHashMap<CellId, Usage>,
    stalled_total: Usage,
    stalled_destinations: FxHashSet<CellId>,
}

impl OutboxUsage {
    /// Counts `send` if it fits, and otherwise describes the quota that it exceeds.
    fn reserve_capacity(&mut self, send: &CellSend, percentage: usize) -> Result<(), String> {
        let destination = self.by_destination.entry(send.destination.id()).or_default();
        let usages = [*destination, self.total].map(|usage| usage.add_send(send.payload.len()));
        let counted_total = if self.stalled_destinations.contains(&send.destination.id()) {
            usages[1]
        } else {
            usages[1].subtract_excess(
                self.stalled_total,
                TOTAL_QUOTA.scale_quota(MAX_STALLED_PERCENTAGE),
            )
        };
        for (usage, quota, scope) in [
            (usages[0], DESTINATION_QUOTA.scale_quota(percentage), send.destination.as_str()),
            (counted_total, TOTAL_QUOTA.scale_quota(percentage), "all cells"),
            (usages[1], TOTAL_QUOTA.scale_quota(MAX_TOTAL_PERCENTAGE), "all cells"),
        ] {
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

    /// Returns, for each of `sends`, the description of the quota that it exceeds.
    fn list_excesses(mut self, sends: &[CellSend], percentage: usize) -> Vec<Option<String>> {
        sends.iter().map(|send| self.reserve_capacity(send, percentage).err()).collect()
    }
}

impl Transaction<'_> {
    /// Returns the kind of a run that makes `sends` for a send of `source`, and the wait chain with
    /// which to defer it if it exceeds the quota of that kind.
    pub(super) fn classify_incoming_send(
        &self,
        source: CellId,
        sends: &[CellSend],
    ) -> (RunKind, Vec<CellId>) {
        let percentage = RunKind::Send.get_quota_percentage();
        if self.fits_destination_quota(sends, percentage) {
            return (RunKind::Send, Vec::new());
        }
        let excesses = self.measure_outbox(|_| true).list_excesses(sends, percentage);
        let excess_sends = std::iter::zip(sends, excesses).filter(|(_, excess)| excess.is_some());
        let chains = excess_sends.map(|(send, _)| {
            let destination = send.destination.id();
            let mut chain = [&[destination], (self.node.get_wait_chain)(destination)].concat();
            chain.truncate(MAX_WAIT_CHAIN_LENGTH);
            chain
        });
        let is_cycle =
            |chain: &[CellId]| chain.windows(2).any(|edge| edge == [source, self.name.id()]);
        // No reserve in the cycle helps while a cell outside it blocks the run too.
        let chain =
            chains.min_by_key(|chain| (is_cycle(chain), chain[0] == source)).unwrap_or_default();
        (if is_cycle(&chain) { RunKind::Response } else { RunKind::Send }, chain)
    }

    /// True if `sends` is empty, or all sends together are within `percentage` of one destination's quota.
    fn fits_destination_quota(&self, sends: &[CellSend], percentage: usize) -> bool {
        let outbox = &self.value[Section::Outbox];
        let total = Usage { count: outbox.len(), byte_count: outbox.byte_count() };
        let new_total = sends.iter().fold(total, |usage, send| usage.add_send(send.payload.len()));
        sends.is_empty() || !new_total.exceeds(DESTINATION_QUOTA.scale_quota(percentage))
    }

    /// Returns the refusal, if any, of each of `sends`, or an error if the whole run must fail. That
    /// error is `overloaded` for a publish that must be repeated.
    pub(super) fn check_outbox_capacity(
        &self,
        sends: &[CellSend],
        kind: RunKind,
    ) -> Result<Vec<Option<CellError>>, CellError> {
        if self.fits_destination_quota(sends, RunKind::Call.get_quota_percentage()) {
            return Ok(vec![None; sends.len()]);
        }
        let percentage = kind.get_quota_percentage();
        let excesses = self.measure_outbox(|_| true).list_excesses(sends, percentage);
        let Some(first_excess) = excesses.iter().flatten().next() else {
            return Ok(vec![None; sends.len()]);
        };
        let create_error = |code: ErrorCode, excess: &str, effect: &str| {
            code.with_message(format!("cell {} would have {excess}; {effect}", self.name))
        };
        // Waiting cannot help sends that exceed an empty outbox.
        let own_excesses = OutboxUsage::default().list_excesses(sends, percentage);
        if let Some(excess) = own_excesses.iter().flatten().next() {
            return Err(create_error(ErrorCode::StateTooLarge, excess, "nothing was changed"));
        }
        let lasting_excesses =
            self.measure_outbox(self.node.is_destination_stalled).list_excesses(sends, percentage);
        let is_draining = std::iter::zip(&excesses, lasting_excesses)
            .any(|(excess, lasting_excess)| excess.is_some() && lasting_excess.is_none());
        let is_contended = || {
            let excesses = self.measure_outbox(|_| true).list_excesses(sends, CONTENDED_PERCENTAGE);
            excesses.iter().any(Option::is_some)
        };
        let can_report_refusals = || {
            std::iter::zip(sends, &excesses).all(|(send, excess)| {
                let on_error = excess.as_ref().and(send.on_error.as_ref());
                on_error.is_none_or(|method| self.has_callback_capacity(&send.destination, method))
            })
        };
        let code = match kind {
            RunKind::Timer | RunKind::Callback | RunKind::FinalTimer
                if !is_draining && can_report_refusals() =>
            {
                let create_refusal =
                    |excess| create_error(ErrorCode::OutboxFull, excess, "this send had no effect");
                return Ok(excesses
                    .iter()
                    .map(|excess| excess.as_deref().map(create_refusal))
                    .collect());
            }
            RunKind::Publish { age_s }
                if is_draining && (age_s < CONTENDED_PUBLISH_TIMEOUT_S || !is_contended()) =>
            {
                ErrorCode::Overloaded
            }
            _ => ErrorCode::OutboxFull,
        };
        Err(create_error(code, first_excess, "nothing was changed"))
    }

    /// Returns the usage of the stored sends whose destination `is_counted`.
    fn measure_outbox(&self, is_counted: impl Fn(CellId) -> bool) -> OutboxUsage {
        let mut usage = OutboxUsage::default();
        for (key, entry) in self.value[Section::Outbox].iter() {
            let destination = OutboxKey::decode(key).destination;
            if is_counted(destination) {
                for usage in
                    [usage.by_destination.entry(destination).or_default(), &mut usage.total]
                {
                    *usage = usage.add_send(entry.len());
                }
                if (self.node.is_destination_stalled)(destination) {
                    usage.stalled_total = usage.stalled_total.add_send(entry.len());
                    usage.stalled_destinations.insert(destination);
                }
            }
        }
        usage
    }
}
