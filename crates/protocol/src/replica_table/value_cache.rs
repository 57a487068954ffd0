//! Keeps the values in memory within their budget: first by evicting pages, then whole values.
//!
//! A load of a whole value can read a megabyte. So if the parts that are not evictable by the page exceed
//! the budget, as after a takeover, the cache first grows by a bounded *extension*.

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
/// A board with 2,000 cells fills its cache, and takes over 333 from each of two failed neighbors.
const MAX_EXTENSION_EIGHTHS: usize = 3;
/// The extension grows after this many passes in which the values have not fitted.
const MAX_FAILED_PASS_COUNT: usize = 4;
/// It leaves this fraction of the budget free, and shrinks as values leave.
const EXTENSION_SLACK_DIVISOR: usize = 32;
/// The extension is for values with less than this many bytes in memory. No burst of loads evicts those.
const MAX_SMALL_VALUE_BYTES: u32 = 8 << 10;

#[derive(Default)]
pub(super) struct CacheExtension {
    byte_count: usize,
    /// The eviction steps since the values last fitted.
    failed_step_count: usize,
}

impl Entry {
    /// Visits the value in an eviction pass, while the cache has `excess_bytes` too many.
    fn shrink_value(&mut self, excess_bytes: usize, fits_extension: bool) {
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
        let is_urgent = is_urgent && !(fits_extension && weight_bytes < MAX_SMALL_VALUE_BYTES);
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
        let budget_bytes = context.settings.value_cache_bytes;
        let max_extension_bytes = budget_bytes / 8 * MAX_EXTENSION_EIGHTHS;
        for _ in 0..MAX_EVICTION_STEPS.min(2 * context.node.resident_cells.len()) {
            let resident_bytes = context.node.statistics.resident_value_bytes as usize;
            if self.cache_extension.failed_step_count
                > MAX_FAILED_PASS_COUNT * context.node.resident_cells.len()
            {
                self.cache_extension.failed_step_count = 0;
                // A few large values are cheaper to load again.
                if self.count_small_value_bytes(context) > resident_bytes / 4 * 3 {
                    self.cache_extension.byte_count = max_extension_bytes;
                }
            }
            let extension = &mut self.cache_extension;
            let required_bytes = (resident_bytes + budget_bytes / EXTENSION_SLACK_DIVISOR)
                .saturating_sub(budget_bytes);
            extension.byte_count =
                extension.byte_count.min(required_bytes).min(max_extension_bytes);
            let excess_bytes =
                resident_bytes.saturating_sub(budget_bytes.saturating_add(extension.byte_count));
            if excess_bytes == 0 {
                extension.failed_step_count = 0;
                return;
            }
            extension.failed_step_count += 1;
            if self.next_fold_request_at <= context.now {
                self.next_fold_request_at = context.now + FOLD_REQUEST_INTERVAL;
                self.request_fold(context);
            }
            let Some(cell) = context.node.resident_cells.pop_front() else { return };
            let Some(entry) = self.entries.get_mut(&cell) else { continue };
            entry.shrink_value(excess_bytes, required_bytes < max_extension_bytes);
            entry.account_for_memory(context);
            entry.is_in_eviction_queue = entry.value_bytes > 0;
            context.node.resident_cells.extend(entry.is_in_eviction_queue.then_some(cell));
        }
    }

    fn count_small_value_bytes(&self, context: &Context) -> usize {
        let entries = context.node.resident_cells.iter().filter_map(|cell| self.entries.get(cell));
        let sizes = entries.map(|entry| entry.value_bytes);
        sizes.filter(|&byte_count| byte_count < MAX_SMALL_VALUE_BYTES).sum::<u32>() as usize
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
