//! Repeats a run that has needed an evicted page, once that page is in memory.

use std::collections::VecDeque;

use cellswarm_types::{KeyRange, Operation, RunOutcome, Section, Table};

use super::Host;
use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::record::ReplicaRecord;

/// After this many misses, a job gets the whole state. So no job runs more than a few times.
const MAX_MISS_COUNT: u8 = 3;

/// The misses of the job that will run next.
pub(super) struct PageMisses {
    keys: KeyRange,
    count: u8,
    random_seed: Option<u64>,
}

impl PageMisses {
    pub fn get_random_seed(&self) -> Option<u64> {
        self.random_seed
    }
}

/// False only if `operation` reads and writes no state entry, except through a handler.
fn needs_whole_state(operation: &Operation) -> bool {
    use Operation::*;
    match operation {
        Scan { .. } | Transact { .. } | Delete { .. } | Export { .. } | Import { .. } => true,
        RestoreState(_) | Register { .. } | Lookup { .. } | ListCells { .. } => true,
        Call { .. } | Send(_) | GetSourceProgress { .. } => false,
        GetVersion | Inspect | RaiseGeneration { .. } | ReleaseSnapshot { .. } => false,
        RetryTimer { .. } | CancelTimer { .. } | ResetSenders { .. } | Resume => false,
        ReadEvents { .. } | AccessConsumer(_) | ListSeries | ReadHistory(_) => false,
    }
}

/// Returns a key that `outcome` writes, and whose previous entry the delta could not use.
fn find_evicted_write(state: &Table, outcome: &RunOutcome) -> Option<KeyRange> {
    let effects = outcome.result.as_ref().ok().filter(|_| !state.is_complete())?;
    let keys = effects.writes.iter().map(|(key, _)| &key[..]);
    let mut keys = keys.chain(effects.range_writes.iter().map(|write| &write.key[..]));
    keys.find(|key| state.check_key(key).is_err()).map(|key| KeyRange::Key(key.to_vec().into()))
}

impl Host {
    /// Returns true if `outcome` must be discarded, and its job repeated with more pages.
    pub(super) fn detect_miss(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        outcome: &RunOutcome,
    ) -> bool {
        let miss = match &outcome.miss {
            Some(miss) => Some((miss.keys.clone(), Some(miss.random_seed))),
            None => record
                .get_partial_value()
                .and_then(|value| find_evicted_write(&value[Section::State], outcome))
                .map(|keys| (keys, None)),
        };
        let previous_count = self.page_misses.take().map_or(0, |misses| misses.count);
        let Some((keys, random_seed)) = miss else { return false };
        let count = previous_count.saturating_add(1);
        let keys = if count < MAX_MISS_COUNT { keys } else { KeyRange::ALL };
        self.page_misses = Some(PageMisses { keys, count, random_seed }.into());
        context.node.statistics.page_misses_total += 1;
        true
    }

    /// Returns false if the next step must wait for pages that it is known to need.
    pub(super) fn load_required_pages(
        &self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
    ) -> bool {
        let operation = queue.front().map(|inbound| &inbound.forwarded.request.operation);
        let keys = match &self.page_misses {
            _ if self.deferred_job.is_some() => return true,
            _ if operation.is_some_and(needs_whole_state) => &KeyRange::ALL,
            Some(misses) => &misses.keys,
            None => return true,
        };
        if !record.lacks_pages(keys) {
            return true;
        }
        if !record.is_reading_pages() && self.try_start_load(context, record, queue) {
            record.request_pages(context, keys);
        }
        false
    }
}
