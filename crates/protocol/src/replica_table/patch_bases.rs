//! Loads the value against which a replica receives a snapshot, if its own is on disk.
//!
//! # Invariant
//!
//! A patch base may be older than the accepted value, so it never becomes a record's value. The
//! snapshot's checksum covers the result of the patch.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use cellswarm_types::{CellId, LoadedValue};
use rustc_hash::FxHashMap;

use super::ReplicaTable;
use crate::context::Context;
use crate::message::RegisterMessage;
use crate::record::DeferredMessage;

#[derive(Default)]
pub(crate) struct PatchBases {
    /// The ID of each load, and the `Offer` or `Snapshot` that waits for it.
    loads: FxHashMap<CellId, (u64, DeferredMessage)>,
    /// Set only while the message that has waited for it is handled.
    pub loaded: Option<Bytes>,
}

impl PatchBases {
    pub fn is_loading(&self, cell: CellId, load_id: u64) -> bool {
        self.loads.get(&cell).is_some_and(|&(other_id, _)| other_id == load_id)
    }
}

impl Context<'_> {
    /// Keeps `message` until a patch base of `cell` is loaded. Senders repeat the one that it displaces.
    pub fn load_patch_base(&mut self, cell: CellId, message: DeferredMessage) {
        let load_id = self.allocate_id();
        match self.node.patch_bases.loads.entry(cell) {
            Entry::Occupied(mut entry) => {
                let (_, waiting) = entry.get_mut();
                if !matches!(waiting.2, RegisterMessage::Snapshot(_)) {
                    *waiting = message;
                }
            }
            Entry::Vacant(entry) => {
                entry.insert((load_id, message));
                self.environment.request_patch_base(cell, load_id);
                self.node.scheduler.value_loads.record_load();
                self.node.statistics.value_loads_total += 1;
            }
        }
    }
}

impl ReplicaTable {
    /// Without an intact `value`, the base is empty.
    pub fn handle_patch_base(&mut self, context: &mut Context, cell: CellId, value: LoadedValue) {
        let bases = &mut context.node.patch_bases;
        let Some((_, (from, epoch, message))) = bases.loads.remove(&cell) else { return };
        bases.loaded = Some(value.map(|value| value.encode()).unwrap_or_default());
        self.handle_message(context, from, cell, epoch, message);
        context.node.patch_bases.loaded = None;
    }
}
