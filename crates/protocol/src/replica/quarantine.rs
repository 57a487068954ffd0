//! Repairs a record whose stored deltas do not produce the value that its host had.
//!
//! # Invariant
//!
//! Until it is repaired, such a replica acts in its cell like a node that is down. It keeps its
//! header, and takes only a copy of the value that it accepted, or of a later one. If it forgot
//! what it had accepted, a majority that includes it could adopt a value that lacks a committed write.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{LoadedValue, ReplicaId};

use super::{CampaignReason, Replica, Role};
use crate::context::Context;
use crate::message::RegisterMessage;
use crate::record::{DeferredMessage, VoteSet};
use crate::transitions::ResignationReason;

/// True for the messages that a replica with a damaged value handles. It answers none with a vote
/// before it has replaced that value.
pub(super) fn is_allowed_in_quarantine(message: &RegisterMessage) -> bool {
    use RegisterMessage::*;
    matches!(
        message,
        Offer { .. } | Pull { .. } | Snapshot(_) | Moved(_) | SealCommitted { .. } | QueryClaim
    )
}

impl Replica {
    /// Ends a load, and returns the messages that waited for it.
    pub fn finish_load(
        &mut self,
        context: &mut Context,
        load_id: u64,
        value: LoadedValue,
    ) -> Vec<DeferredMessage> {
        let Some(messages) = self.record.finish_load(load_id, value) else { return Vec::new() };
        if self.record.is_damaged() {
            context.node.statistics.damaged_values_total += 1;
            self.resign(context, ResignationReason::ValueDamaged);
            self.request_repair(context);
        }
        messages
    }

    /// Handles a checkpoint's report of damage, which a later record may already have replaced.
    pub fn verify_stored_value(&mut self, context: &mut Context) {
        let is_replaced = self.rewrite_value(context);
        context.node.statistics.damaged_values_total += u64::from(is_replaced);
    }

    /// Stores the value from memory, or starts to load it and returns false.
    pub(super) fn rewrite_value(&mut self, context: &mut Context) -> bool {
        if let Role::Host(host) = &mut self.role {
            host.propose_changes(context, &mut self.record);
        }
        let is_resident = self.record.load_value(context).is_some();
        self.record.store_resident_value(context);
        is_resident
    }

    pub(super) fn request_repair(&self, context: &mut Context) {
        self.record.broadcast(context, VoteSet::default(), &RegisterMessage::ValueDamaged);
    }

    pub(super) fn handle_damaged_member(&mut self, context: &mut Context, member: ReplicaId) {
        if let Role::Candidate(candidate) = &self.role
            && let Some((ballot, ..)) = candidate.get_fetch().filter(|fetch| fetch.2 == member)
        {
            if is_mutation_active("adopt_lower_value_than_damaged") {
                return self.become_host(context, ballot, self.record.header().accepted);
            }
            // The next majority excludes `member`.
            self.step_down();
            self.start_campaign(context, CampaignReason::Request);
        }
        let accepted = self.record.header().accepted;
        self.record.send(context, member, RegisterMessage::Offer { accepted, is_urgent: true });
    }
}
