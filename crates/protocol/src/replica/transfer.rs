//! Moves a whole value between replicas: `Offer`, then `Pull`, then `Snapshot`.
//!
//! The one exchange serves four purposes, which the receiver tells apart by its own state: an
//! install into a later epoch, a candidate's fetch, a lagging follower's catch-up, and the repair of
//! a damaged value.
//!
//! # Invariant
//!
//! A snapshot of the receiver's own epoch passes the same ballot and order checks as an `Accept`.

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, Epoch, RecordHeader, ReplicaId, ValueId};

use super::{Replica, Role};
use crate::context::Context;
use crate::message::{Message, RegisterMessage, Snapshot};
use crate::record::{DeferredMessage, ReplicaRecord};
use crate::snapshot::{SnapshotPatch, create_signature};

/// Asks `holder` for its record of `epoch`, as a patch against the encoded value `base`.
pub(crate) fn request_snapshot(
    context: &mut Context,
    holder: ReplicaId,
    cell: CellId,
    epoch: Epoch,
    base: &[u8],
    is_urgent: bool,
) {
    if !context.is_transferring(holder, cell, is_urgent) {
        let body = RegisterMessage::Pull { signature: create_signature(base), is_urgent };
        context.send(holder, Message::Register { cell, epoch, body });
    }
}

/// Returns the record in `snapshot` as its receiver must store it. If the patch does not fit
/// `base`, asks `holder` for the whole value instead.
pub(crate) fn unpack_snapshot(
    context: &mut Context,
    holder: ReplicaId,
    snapshot: Snapshot,
    base: &[u8],
) -> Option<(RecordHeader, Bytes)> {
    let Snapshot { header, patch, is_urgent } = snapshot;
    if !header.config.contains(context.local_replica()) {
        return None;
    }
    let Some(value) = patch.apply(base) else {
        request_snapshot(context, holder, header.name.id(), header.config.epoch, &[], is_urgent);
        return None;
    };
    context.node.statistics.snapshot_bytes_total += patch.count_literal_bytes() as u64;
    Some((RecordHeader { promised: header.accepted.ballot, ..header }, value))
}

impl Replica {
    /// Pulls the value `accepted` of `epoch` from `holder`, if it is later than this record's.
    pub(super) fn handle_offer(
        &mut self,
        context: &mut Context,
        holder: ReplicaId,
        epoch: Epoch,
        accepted: ValueId,
        is_urgent: bool,
    ) {
        if !self.needs_value(epoch, accepted) {
            return;
        }
        // An overloaded node lags in most of its cells, and their catch-up would keep it overloaded.
        if !is_urgent && (context.is_overloaded() || context.node.peers.is_recovering(context.now))
        {
            return;
        }
        // A node that returns gets an offer for each cell that is written. The host repeats it.
        if !is_urgent && self.record.is_on_disk() && context.node.scheduler.value_loads.is_busy() {
            return;
        }
        match self.encode_patch_base(context) {
            Some(base) => {
                request_snapshot(context, holder, self.record.cell, epoch, &base, is_urgent)
            }
            None => self.await_patch_base(
                context,
                (holder, epoch, RegisterMessage::Offer { accepted, is_urgent }),
            ),
        }
    }

    pub(super) fn handle_pull(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        signature: Bytes,
        is_urgent: bool,
    ) {
        if context.is_transferring(from, self.record.cell, is_urgent) {
            return;
        }
        if self.record.is_damaged() {
            return self.record.send(context, from, RegisterMessage::ValueDamaged);
        }
        let Some(value) = self.encode_stored_value(context) else {
            let pull = RegisterMessage::Pull { signature, is_urgent };
            return self.record.defer_message((from, self.record.config().epoch, pull));
        };
        let patch = SnapshotPatch::new(&signature, &value);
        let snapshot = Snapshot { header: self.record.header().clone(), patch, is_urgent };
        self.record.send(context, from, RegisterMessage::Snapshot(Box::new(snapshot)));
    }

    pub(super) fn handle_snapshot(
        &mut self,
        context: &mut Context,
        holder: ReplicaId,
        snapshot: Box<Snapshot>,
    ) {
        let (epoch, accepted) = (snapshot.header.config.epoch, snapshot.header.accepted);
        let own_epoch = self.record.config().epoch;
        let is_install = epoch > own_epoch || is_mutation_active("snapshot_overwrites_record");
        if !is_install && !self.needs_value(epoch, accepted) {
            return;
        }
        let Some(base) = self.encode_patch_base(context) else {
            return self
                .await_patch_base(context, (holder, epoch, RegisterMessage::Snapshot(snapshot)));
        };
        let Some((header, value)) = unpack_snapshot(context, holder, *snapshot, &base) else {
            return;
        };
        self.maintenance.reset_standby();
        let fetch =
            if let Role::Candidate(candidate) = &self.role { candidate.get_fetch() } else { None };
        if is_install {
            self.install_record(context, header, value);
            self.record.send_after_sync(context, holder, RegisterMessage::Installed);
        } else if let Some((ballot, adopted, _)) =
            fetch.filter(|&(_, adopted, _)| adopted == accepted)
        {
            // The acceptor has promised `ballot`, so it may store the value only under that ballot.
            let header = RecordHeader {
                promised: ballot,
                accepted: ValueId { ballot, ..adopted },
                ..header
            };
            self.record = ReplicaRecord::store(context, header, value);
            self.become_host(context, ballot, adopted);
        } else if accepted <= self.record.header().accepted
            || (self.record.is_damaged() && accepted.ballot < self.record.header().promised)
        {
            // A repair keeps the promise, because it sends no vote for the lower ballot.
            let header = RecordHeader { promised: self.record.header().promised, ..header };
            self.record = ReplicaRecord::store(context, header, value);
        } else if self.admit_ballot(context, accepted.ballot) {
            self.record = ReplicaRecord::store(context, header, value);
            self.acknowledge_value(context);
        }
    }

    /// Replaces the record with one of a later epoch. Waiting requests carry over.
    pub fn install_record(&mut self, context: &mut Context, header: RecordHeader, value: Bytes) {
        self.reset_for_new_epoch();
        self.record = ReplicaRecord::store(context, header, value);
    }

    /// True if the value is later than this record's, or is the one that this record has lost.
    fn needs_value(&self, epoch: Epoch, accepted: ValueId) -> bool {
        let own = (self.record.config().epoch, self.record.header().accepted);
        let is_repair = (epoch, accepted) == own || is_mutation_active("repair_from_older_value");
        (epoch, accepted) > own || (is_repair && self.record.is_damaged())
    }

    fn encode_patch_base(&mut self, context: &mut Context) -> Option<Bytes> {
        if self.record.is_damaged() {
            Some(Bytes::new())
        } else if self.record.is_on_disk() {
            context.node.patch_bases.loaded.take()
        } else {
            self.encode_stored_value(context)
        }
    }

    fn await_patch_base(&mut self, context: &mut Context, message: DeferredMessage) {
        if self.record.is_on_disk() {
            context.load_patch_base(self.record.cell, message);
        } else {
            self.record.defer_message(message);
        }
    }

    /// Returns the encoding of the accepted value, or `None` while it is being loaded.
    fn encode_stored_value(&mut self, context: &mut Context) -> Option<Bytes> {
        if let Role::Host(host) = &mut self.role {
            host.propose_changes(context, &mut self.record);
        }
        self.record.load_value(context).map(|(_, value)| value.encode())
    }
}
