//! Keeps the values in memory within their budget: first by evicting pages, then whole values.

use std::time::Duration;

use cellswarm_types::memory::BACKLOG_VALUE_BYTES;
use cellswarm_types::{CellId, Section, StoredBase};

use super::{Entry, ReplicaTable};
use crate::context::Context;

/// Bounds the work of one eviction pass, in which every value may be in use.
const MAX_EVICTION_STEPS: usize = 512;
/// The fixed cost of a load, which reads the unfolded deltas of many cells, equals that of this many bytes.
const LOAD_OVERHEAD_BYTES: u32 = 240 << 10;
/// A value with evictable pages is counted as this long, because little else of it remains.
const MIN_VALUE_BYTES: u32 = 1 << 10;
/// Folds are requested while the unfolded changes exceed this fraction of the cache.
const UNFOLDED_CHANGE_DIVISOR: usize = 4;
const FOLD_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the requested folds of 32 MB of hosted state to 9 GB a day.
const MIN_FOLDED_BASE_AGE: Duration = Duration::from_secs(300);

impl Entry {
    /// Visits the value in an eviction pass, while the cache has `excess_bytes` too many.
    fn shrink_value(&mut self, excess_bytes: usize) {
        self.idle_pass_count = self.idle_pass_count.saturating_add(1);
        let is_urgent = excess_bytes > BACKLOG_VALUE_BYTES / 2;
        let is_evictable = self.replica.can_evict_value(excess_bytes > BACKLOG_VALUE_BYTES);
        let record = &mut self.replica.record;
        if !is_evictable || record.is_reading_pages() {
            return;
        }
        let (mut weight_bytes, mut has_shrunk) = (self.value_bytes, false);
        if !record.header().name.is_system()
            && let Some(value) = record.get_partial_value_mut()
            && value[Section::State].is_paged()
        {
            let previous_bytes = value.estimate_memory_bytes();
            value[Section::State].evict_unused_pages(is_urgent);
            has_shrunk = value.estimate_memory_bytes() < previous_bytes;
            weight_bytes = if value.is_complete() { weight_bytes } else { MIN_VALUE_BYTES };
        }
        let max_pass_count =
            if is_urgent { 1 } else { 1 + LOAD_OVERHEAD_BYTES / weight_bytes.max(MIN_VALUE_BYTES) };
        if !has_shrunk && u32::from(self.idle_pass_count) > max_pass_count {
            record.evict_value();
        }
    }
}

impl ReplicaTable {
    /// Evicts the least recently used pages and values until the rest fit the cache budget. A value
    /// stays in proportion to the cost of its load per byte, so a large one displaces few small ones.
    pub fn evict_values(&mut self, context: &mut Context) {
        for _ in 0..MAX_EVICTION_STEPS.min(2 * context.node.resident_cells.len()) {
            let excess_bytes = (context.node.statistics.resident_value_bytes as usize)
                .saturating_sub(context.settings.value_cache_bytes);
            if excess_bytes == 0 {
                return;
            }
            if self.next_fold_request_at <= context.now {
                self.next_fold_request_at = context.now + FOLD_REQUEST_INTERVAL;
                self.request_fold(context);
            }
            let Some(cell) = context.node.resident_cells.pop_front() else { return };
            let Some(entry) = self.entries.get_mut(&cell) else { continue };
            entry.shrink_value(excess_bytes);
            entry.account_for_memory(context);
            entry.is_in_eviction_queue = entry.value_bytes > 0;
            context.node.resident_cells.extend(entry.is_in_eviction_queue.then_some(cell));
        }
    }

    /// A fold covers many cells, so the oldest base indicates the one that frees the most memory.
    fn request_fold(&mut self, context: &mut Context) {
        let (mut unfolded_bytes, mut oldest_base) = (0, None);
        for &cell in &context.node.resident_cells {
            if let Some(entry) = self.entries.get_mut(&cell)
                && let Some((byte_count, age)) =
                    entry.replica.record.measure_unfolded_changes(context.now)
            {
                unfolded_bytes += byte_count;
                oldest_base = oldest_base.max(Some((age, cell)));
            }
        }
        if unfolded_bytes > context.settings.value_cache_bytes / UNFOLDED_CHANGE_DIVISOR
            && let Some((_, cell)) = oldest_base.filter(|&(age, _)| age >= MIN_FOLDED_BASE_AGE)
            && let Some(entry) = self.entries.get_mut(&cell)
        {
            entry.replica.record.request_fold(context);
        }
    }

    pub fn handle_fold(&mut self, context: &mut Context, cell: CellId, base: &StoredBase) {
        if let Some(entry) = self.entries.get_mut(&cell) {
            entry.replica.record.change_base(context.now, base);
            entry.account_for_memory(context);
        }
    }

    pub fn handle_read_pages(&mut self, context: &mut Context, read_id: u64, bytes: Option<&[u8]>) {
        let Some(cell) = context.node.scheduler.value_loads.finish_page_read(read_id) else {
            return;
        };
        let mut deferred_messages = Vec::new();
        self.update(context, cell, |replica, context| {
            let result;
            (deferred_messages, result) = replica.record.finish_page_read(read_id, bytes);
            if result.is_err() {
                context.node.statistics.failed_page_reads_total += 1;
                replica.discard_partial_value(context);
            }
        });
        for (from, epoch, message) in deferred_messages {
            self.handle_message(context, from, cell, epoch, message);
        }
    }
}
