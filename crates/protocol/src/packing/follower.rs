//! The acceptor of a packed follower. It handles only the messages that continue the accepted ballot.
//!
//! # Invariant
//!
//! It votes only where the acceptor of an awake replica would, and after the same sync.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Ballot, CellId, Epoch, LogRecord, RecordUpdate, ReplicaId, ValueStatus};

use super::slot::{CoarseTime, Flags, SlotRole};
use super::{PackedRole, PackedTable};
use crate::context::Context;
use crate::message::{Accept, Message, RegisterMessage};

/// A follower wakes at this fraction of the hot rate, so that it can become a standby.
const WAKING_RATE_DIVISOR: u32 = 4;

impl PackedTable {
    /// Returns `message` if the replica of `cell` must be awake to handle it.
    pub fn try_follow_host(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        (cell, epoch): (CellId, Epoch),
        message: RegisterMessage,
    ) -> Option<RegisterMessage> {
        let (RegisterMessage::Accept(Accept { round, .. })
        | RegisterMessage::Confirm { round, .. }) = message
        else {
            return Some(message);
        };
        let Some(index) = self.find_slot(cell) else { return Some(message) };
        let (replica, ballot) =
            (self.decode_entry(index).replica, Ballot { round, proposer: from });
        if !matches!(replica.role, PackedRole::Follower { .. })
            || (replica.config.epoch != epoch && !is_mutation_active("packed_vote_ignores_epoch"))
            || (replica.promised != ballot && !is_mutation_active("packed_vote_ignores_promise"))
            || replica.accepted.ballot != ballot
            || context.environment.awaits_holder(&replica.config.members)
        {
            return Some(message);
        }
        let wrap_vote = |body| Message::Register { cell, epoch, body };
        let accept = match message {
            RegisterMessage::Accept(accept) => accept,
            RegisterMessage::Confirm { read_round, .. } => {
                context.send(from, wrap_vote(RegisterMessage::Confirmed { round, read_round }));
                return None;
            }
            _ => unreachable!("it was matched above"),
        };
        let (slot, time) = (self.get_slot_mut(index), CoarseTime::new(Some(context.now)));
        let previous_count = if { slot.time } == time { slot.version_count.into() } else { 0 };
        let version_count = u8::try_from(accept.version_step.saturating_add(previous_count)).ok();
        let max_count = context.settings.get_hot_rate() / WAKING_RATE_DIVISOR;
        let has_base = accept.base_ballot.is_none()
            && (accept.version.checked_sub(accept.version_step) == Some(slot.version)
                || is_mutation_active("packed_accept_ignores_base"));
        let (Some(version_count), Some(flags), true) = (
            version_count.filter(|&count| u32::from(count) <= max_count),
            Flags::new(SlotRole::Follower, slot.flags.get_target_state(), &accept.status)
                .filter(|_| accept.status != ValueStatus::Dormant),
            has_base && accept.version > slot.version,
        ) else {
            return Some(RegisterMessage::Accept(accept));
        };
        let Accept { version, status, delta, .. } = accept;
        (slot.version, slot.flags) = (version, flags);
        (slot.time, slot.version_count) = (time, version_count);
        let update = RecordUpdate::Accept { ballot: None, version, status, delta };
        self.last_position = context.environment.append_record(LogRecord::Update { cell, update });
        let position =
            if is_mutation_active("packed_vote_before_sync") { 0 } else { self.last_position };
        let vote = wrap_vote(RegisterMessage::Accepted { round, version });
        context.send_after_sync(position, from, vote);
        None
    }
}
