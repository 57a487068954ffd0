//! The initial memory and globals of an instance, to which it is reset after each run.
//!
//! # Invariant
//!
//! A restored instance is indistinguishable from a new one. Otherwise data could pass between
//! cells, and a run could have a different outcome on another node.

use wasmi::{Global, Instance, Store, Val};

use super::imports::HostState;

/// The granularity of the search for initial data. It divides the Wasm page size.
const BLOCK_BYTES: usize = 256;

pub(super) struct Snapshot {
    memory_bytes: usize,
    /// The memory is zero except for `data` at this offset.
    data_offset: usize,
    data: Box<[u8]>,
    globals: Vec<(Global, Val)>,
}

impl Snapshot {
    pub fn capture_instance(store: &Store<HostState>, instance: Instance) -> Self {
        let memory = store.data().memory().data(store);
        let blocks = memory.as_chunks::<BLOCK_BYTES>().0;
        let has_data = |block| block != &[0; BLOCK_BYTES];
        let data_offset = blocks.iter().position(has_data).unwrap_or(0) * BLOCK_BYTES;
        let data_end = blocks.iter().rposition(has_data).map_or(0, |index| index + 1) * BLOCK_BYTES;
        let globals = instance.exports(store).filter_map(wasmi::Export::into_global);
        let globals = globals.filter(|global| global.ty(store).mutability().is_mut());
        Self {
            memory_bytes: memory.len(),
            data_offset,
            data: memory[data_offset..data_end].into(),
            globals: globals.map(|global| (global, global.get(store))).collect(),
        }
    }

    /// Resets the instance, or returns false if its memory has grown, which Wasm cannot undo.
    pub fn try_restore(&self, store: &mut Store<HostState>) -> bool {
        let memory = store.data().memory().data_mut(&mut *store);
        if memory.len() != self.memory_bytes {
            return false;
        }
        let data_end = self.data_offset + self.data.len();
        memory[..self.data_offset].fill(0);
        memory[self.data_offset..data_end].copy_from_slice(&self.data);
        memory[data_end..].fill(0);
        self.globals.iter().all(|(global, value)| global.set(&mut *store, value.clone()).is_ok())
    }
}
