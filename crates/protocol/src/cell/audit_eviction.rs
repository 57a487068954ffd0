//! Bounds each cell of the audit log.
//!
//! # Invariant
//!
//! The group that holds the most bytes loses its oldest entries first. So no token can evict the
//! entries of a token that holds less, and no flood of calls evicts the other actions of its token.

use std::collections::{BTreeMap, BinaryHeap};

use cellswarm_types::Section;
use cellswarm_types::audit::{AUDIT_CELL_KIND, AuditKey, EVICTION_KEY, MAX_AUDIT_CELL_BYTES};

use super::Transaction;

/// One eviction frees this much, which amortizes its scan.
const EVICTION_STEP_BYTES: usize = MAX_AUDIT_CELL_BYTES / 16;

impl Transaction<'_> {
    pub(super) fn evict_audit_entries(&mut self) {
        let state = self.cell.value[Section::State].clone();
        if state.byte_count() <= MAX_AUDIT_CELL_BYTES
            || self.cell.name.type_name().strip_prefix('$') != Some(AUDIT_CELL_KIND)
        {
            return;
        }
        let mut groups = BTreeMap::<_, (usize, Vec<_>)>::new();
        for (bytes, entry) in state.iter() {
            let Some(key) = AuditKey::from_bytes(bytes) else { continue };
            let (byte_count, entries) = groups.entry(key.get_group()).or_default();
            *byte_count += bytes.len() + entry.len();
            entries.push((key, entry));
        }
        // Among equal groups, that with the oldest entry is first.
        let mut groups = BinaryHeap::from_iter(groups.into_values());
        let (mut total_bytes, mut newest) = (state.byte_count(), None);
        while total_bytes > MAX_AUDIT_CELL_BYTES - EVICTION_STEP_BYTES
            && let Some((group_bytes, mut entries)) = groups.pop()
            && let Some((key, entry)) = entries.pop()
        {
            self.cell.set(Section::State, &key.0, None);
            total_bytes -= key.0.len() + entry.len();
            groups.push((group_bytes - key.0.len() - entry.len(), entries));
            newest = newest.into_iter().chain([(key, entry)]).min();
        }
        let marker = newest.map(|(key, entry)| [&key.0, entry].concat());
        if let Some(marker) = marker
            && state.get(EVICTION_KEY).is_none_or(|stored| *marker < *stored)
        {
            self.cell.set(Section::State, EVICTION_KEY, Some(marker.into()));
        }
    }
}
