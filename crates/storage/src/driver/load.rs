//! The load thread: reads values from the locations that the commit thread resolved.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use cellswarm_types::memory::LOADED_VALUE_BYTES;
use cellswarm_types::{CellId, LogRecord};

use super::{Context, MAX_QUEUED_LOAD_COUNT, RETRY_INTERVAL, StorageEvent};
use crate::chain::{Chain, prefetch_entries};
use crate::lock_mutex;

/// A value that stays unreadable for this many attempts is lost, which is corruption.
const MAX_ATTEMPT_COUNT: u32 = 60;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Between the largest and the smallest load of a batch.
const MAX_SIZE_RATIO: u64 = 8;

pub(super) struct Load {
    pub cell: CellId,
    pub load_id: u64,
    pub chain: Chain,
}

impl Load {
    fn estimate_memory_bytes(&self) -> u64 {
        self.chain.list_entry_lengths().map(|length| length + size_of::<LogRecord>() as u64).sum()
    }
}

/// Answers every load, unless the store is corrupt or closed. Of those that wait together, the
/// smallest go first, so that an idle cell does not wait for the long histories of busy ones.
pub(super) fn run_loads(context: &Context, receiver: &Receiver<Load>) {
    while let Ok(first_load) = receiver.recv() {
        let mut loads = vec![first_load];
        loads.extend(receiver.try_iter().take(MAX_QUEUED_LOAD_COUNT));
        loads.sort_by_cached_key(Load::estimate_memory_bytes);
        let mut report_time = Instant::now();
        let mut report_progress = || {
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                context.emit_event(StorageEvent::LoadProgressed);
            }
        };
        while !loads.is_empty() {
            let count = count_batch_loads(&loads);
            let chains = loads[..count].iter_mut().map(|load| &mut load.chain);
            // `run_load` repeats a failed read, and reports its error.
            _ = prefetch_entries(chains, &mut report_progress);
            for load in loads.drain(..count.max(1)) {
                run_load(context, load, &mut report_progress);
                let mut pending_count = lock_mutex(&context.pending_load_count);
                *pending_count -= 1;
                if *pending_count == 0 {
                    drop(pending_count);
                    context.loads_finished.notify_one();
                }
            }
        }
    }
}

/// Returns how many of `loads`, which ascend in size, are read together.
fn count_batch_loads(loads: &[Load]) -> usize {
    let (max_bytes, mut batch_bytes) = (loads[0].estimate_memory_bytes() * MAX_SIZE_RATIO, 0);
    let sizes = loads.iter().map(Load::estimate_memory_bytes);
    sizes
        .take_while(|&byte_count| {
            batch_bytes += byte_count;
            byte_count <= max_bytes && batch_bytes <= LOADED_VALUE_BYTES as u64
        })
        .count()
}

fn run_load(
    context: &Context,
    Load { cell, load_id, chain }: Load,
    mut report_progress: impl FnMut(),
) {
    let shared = &context.shared;
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        let mut result = chain.load_value(&mut report_progress);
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
