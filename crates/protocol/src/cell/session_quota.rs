//! Divides each cell of MQTT session records among the tokens.
//!
//! # Invariant
//!
//! A token holds no more of such a cell than remains free, so it cannot deny sessions to the others.

use cellswarm_types::{CellError, ErrorCode, KeyState, Section, Table, fits_share};

use super::Transaction;
use super::operations::MAX_SYSTEM_STATE_BYTES;

const SESSION_TYPE: &str = "$session";
/// A key of a record starts with one of this many kinds, followed by the hash of its token.
const KEY_KIND_COUNT: u8 = 3;
const TOKEN_HASH_BYTES: usize = 8;

impl Transaction<'_> {
    /// `state` is the result of `writes`, which belong to one token. It must fit into the cell.
    pub(super) fn check_session_quota(
        &self,
        state: &Table,
        writes: &[KeyState],
    ) -> Result<(), CellError> {
        let free_bytes = MAX_SYSTEM_STATE_BYTES - state.byte_count();
        if self.name.type_name() != SESSION_TYPE
            || state.byte_count() <= free_bytes.max(self.value[Section::State].byte_count())
        {
            return Ok(());
        }
        let token_hash = writes[0].0.get(1..=TOKEN_HASH_BYTES).unwrap_or_default();
        let count_bytes = |kind: u8| -> usize {
            let prefix = [&[kind], token_hash].concat();
            state.scan_prefix(&prefix).map(|(key, entry)| key.len() + entry.len()).sum()
        };
        let held_bytes = (0..KEY_KIND_COUNT).map(count_bytes).sum();
        if fits_share(held_bytes, 0, free_bytes) {
            return Ok(());
        }
        Err(ErrorCode::StateTooLarge.with_message(format!(
            "this token's MQTT sessions would hold {held_bytes} bytes of cell {}, above the \
             {free_bytes} that remain free; reuse client IDs, or use more tokens",
            self.name
        )))
    }
}
