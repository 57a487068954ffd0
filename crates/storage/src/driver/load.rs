//! The load thread: reads values from the locations that the commit thread resolved.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use cellswarm_types::CellId;

use super::{Context, MAX_QUEUED_LOAD_COUNT, RETRY_INTERVAL, StorageEvent};
use crate::lock_mutex;
use crate::reader::{Chain, Reader};

/// A value that stays unreadable for this many attempts is lost, which is corruption.
const MAX_ATTEMPT_COUNT: u32 = 60;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The chunks of a partition stay in memory for one to two times this long after its last load.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Load {
    pub cell: CellId,
    pub load_id: u64,
    pub chain: Chain,
}

/// Answers every load, unless the store is corrupt or closed. Of those that wait together, the ones
/// without chunks go first, and the others go by partition.
pub(super) fn run_loads(context: &Context, receiver: &Receiver<Load>) {
    let (mut reader, mut expiry_time) = (Reader::default(), Instant::now());
    loop {
        let timeout = if reader.is_empty() { Duration::MAX } else { EXPIRY_INTERVAL };
        let mut loads = match receiver.recv_timeout(timeout) {
            Ok(load) => vec![load],
            Err(RecvTimeoutError::Timeout) => Vec::new(),
            Err(RecvTimeoutError::Disconnected) => return,
        };
        loads.extend(receiver.try_iter().take(MAX_QUEUED_LOAD_COUNT));
        loads.sort_by_key(|load| load.chain.get_partition());
        let mut report_time = Instant::now();
        let mut report_progress = || {
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                context.emit_event(StorageEvent::LoadProgressed);
            }
        };
        for load in loads {
            run_load(context, &mut reader, load, &mut report_progress);
            let mut pending_count = lock_mutex(&context.pending_load_count);
            *pending_count -= 1;
            if *pending_count == 0 {
                drop(pending_count);
                context.loads_finished.notify_one();
            }
        }
        if expiry_time.elapsed() >= EXPIRY_INTERVAL {
            reader.expire_partitions();
            expiry_time = Instant::now();
        }
    }
}

fn run_load(
    context: &Context,
    reader: &mut Reader,
    Load { cell, load_id, chain }: Load,
    report_progress: &mut dyn FnMut(),
) {
    let shared = &context.shared;
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        let mut result = reader.load_state(shared, &chain, report_progress);
        if attempt_count == MAX_ATTEMPT_COUNT {
            result = result.map_err(|error| shared.directory.create_corruption_error("", error));
        }
        if let Some(state) = context.signal_failure(shared.record_failure(result)) {
            let value = state.into_loaded_value();
            return context.emit_event(StorageEvent::Loaded { cell, load_id, value });
        }
        let is_corrupt = shared.get_failure().is_some_and(|failure| failure.is_corruption());
        if is_corrupt || !context.queue.wait_while_open(RETRY_INTERVAL) {
            return;
        }
    }
}
