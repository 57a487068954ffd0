//! The load thread: reads values from the locations that the commit thread resolved.

use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;

use cellswarm_types::CellId;

use super::{Context, RETRY_INTERVAL, StorageEvent};
use crate::chain::Chain;

/// A value that stays unreadable for this many attempts is lost, which is corruption.
const MAX_ATTEMPT_COUNT: u32 = 60;

pub(super) struct Load {
    pub cell: CellId,
    pub load_id: u64,
    pub chain: Chain,
}

/// Answers every load in order, unless the store is corrupt or closed.
pub(super) fn run_loads(context: &Context, loads: &Receiver<Load>) {
    for load in loads {
        run_load(context, load);
        context.pending_load_count.fetch_sub(1, Ordering::Relaxed);
    }
}

fn run_load(context: &Context, Load { cell, load_id, chain }: Load) {
    let shared = &context.shared;
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        let mut result = chain.clone().load_value();
        if attempt_count == MAX_ATTEMPT_COUNT {
            result = result.map_err(|error| shared.directory.create_corruption_error("", error));
        }
        if let Some(value) = context.signal_failure(shared.record_failure(result)) {
            return context.emit_event(StorageEvent::Loaded { cell, load_id, value });
        }
        let is_corrupt = shared.get_failure().is_some_and(|failure| failure.is_corruption());
        if is_corrupt || !context.queue.wait_while_open(RETRY_INTERVAL) {
            return;
        }
    }
}
