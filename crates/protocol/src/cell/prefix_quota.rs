//! Divides a system cell among the owners of its key prefixes. See [`cellswarm_types::PrefixQuota`].
//!
//! # Invariant
//!
//! An owner adds ordinary keys only while it holds no more of the cell than remains free, so it cannot
//! deny the cell to the others.

use cellswarm_types::{CellError, ErrorCode, KeyState, Section, Table, fits_share};

use super::CellEditor;
use super::operations::MAX_SYSTEM_STATE_BYTES;

impl CellEditor<'_> {
    /// `state` is the result of `writes`, which belong to one owner. It must fit into the cell.
    pub(super) fn check_prefix_quota(
        &self,
        state: &Table,
        writes: &[KeyState],
    ) -> Result<(), CellError> {
        let quota = self.node.prefix_quota.filter(|quota| quota.cell_type == self.name.type_name());
        let Some(quota) = quota else { return Ok(()) };
        let previous_state = &self.value[Section::State];
        let free_bytes = MAX_SYSTEM_STATE_BYTES - state.byte_count();
        if state.byte_count() <= free_bytes.max(previous_state.byte_count()) {
            return Ok(());
        }
        let count_bytes = |prefix: &Vec<u8>| -> usize {
            state.scan_prefix(prefix).map(|(key, entry)| key.len() + entry.len()).sum()
        };
        let held_bytes = (quota.list_owner_prefixes)(&writes[0].0).iter().map(count_bytes).sum();
        let is_new =
            |(key, value): &&KeyState| value.is_some() && previous_state.get(key).is_none();
        let uses_reserve =
            writes.iter().filter(is_new).all(|(key, _)| (quota.is_reserved_key)(key));
        let factor = if uses_reserve { quota.reserve_factor } else { 1 };
        if fits_share(held_bytes, 0, factor * free_bytes) {
            return Ok(());
        }
        Err(ErrorCode::StateTooLarge.with_message(format!(
            "{} would hold {held_bytes} bytes of cell {}, above the {free_bytes} that remain free; {}",
            quota.subject, self.name, quota.hint
        )))
    }
}
