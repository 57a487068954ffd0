//! The load thread: reads values from the locations that the commit thread resolved.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use cellswarm_types::CellId;

use super::{Context, MAX_QUEUED_LOAD_COUNT, RETRY_INTERVAL, StorageEvent};
use crate::data_file::Extent;
use crate::lock_mutex;
use crate::partition::PartitionId;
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

/// The partition, the base and the number of arrival.
type LoadKey = (Option<PartitionId>, Option<Extent>, u64);

/// Serves loads in cycles of their order on the disk, so that those of a partition share their reads.
#[derive(Default)]
struct LoadQueue {
    loads: BTreeMap<LoadKey, Load>,
    last_key: LoadKey,
    arrival_count: u64,
}

impl LoadQueue {
    fn push_load(&mut self, load: Load) {
        self.arrival_count += 1;
        let key = (load.chain.get_partition(), load.chain.get_base(), self.arrival_count);
        self.loads.insert(key, load);
    }

    fn pop_load(&mut self) -> Option<Load> {
        // Further loads of the last base wait for the next cycle, so that they cannot delay the others.
        let (partition, base, _) = self.last_key;
        let later = self.loads.range((partition, base, u64::MAX)..);
        self.last_key = *later.chain(&self.loads).next()?.0;
        self.loads.remove(&self.last_key)
    }
}

/// Answers every load, unless the store is corrupt or closed.
pub(super) fn run_loads(context: &Context, receiver: &Receiver<Load>) {
    let (mut reader, mut expiry_time) = (Reader::default(), Instant::now());
    let (mut queue, mut report_time) = (LoadQueue::default(), Instant::now());
    loop {
        if queue.loads.is_empty() {
            let timeout = if reader.is_empty() { Duration::MAX } else { EXPIRY_INTERVAL };
            match receiver.recv_timeout(timeout) {
                Ok(load) => queue.push_load(load),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            report_time = Instant::now();
        }
        let free_count = MAX_QUEUED_LOAD_COUNT - queue.loads.len();
        receiver.try_iter().take(free_count).for_each(|load| queue.push_load(load));
        let mut report_progress = || {
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                context.emit_event(StorageEvent::LoadProgressed);
            }
        };
        if let Some(load) = queue.pop_load() {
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
