//! Divides each cell of MQTT session records among the tokens.
//!
//! # Invariant
//!
//! A token adds sessions and filters only while it holds no more of such a cell than remains free, so
//! it cannot deny sessions to the others. The exchanges of its sessions have room beyond that.

use cellswarm_types::{CellError, ErrorCode, KeyState, Section, Table, codec, fits_share};

use super::Transaction;
use super::operations::MAX_SYSTEM_STATE_BYTES;

const SESSION_TYPE: &str = "$session";
/// A key of a record starts with one of this many kinds, followed by the hash of its token.
const KEY_KIND_COUNT: u8 = 4;
const TOKEN_HASH_BYTES: usize = 8;
/// With the entries of exchanges, a token may hold this multiple of what remains free.
const EXCHANGE_SHARE_FACTOR: usize = 3;

/// True for the key of a will (kind 1), a contact (kind 3), or an entry (kind 2) other than a filter
/// (variant 0).
fn is_exchange_key(mut key: &[u8]) -> bool {
    match codec::decode_next::<(u8, [u8; 2 * TOKEN_HASH_BYTES])>(&mut key) {
        Ok((1 | 3, _)) => true,
        Ok((2, _)) => matches!(codec::decode_next::<(u64, u8)>(&mut key), Ok((_, 1..))),
        _ => false,
    }
}

impl Transaction<'_> {
    /// `state` is the result of `writes`, which belong to one token. It must fit into the cell.
    pub(super) fn check_session_quota(
        &self,
        state: &Table,
        writes: &[KeyState],
    ) -> Result<(), CellError> {
        let free_bytes = MAX_SYSTEM_STATE_BYTES - state.byte_count();
        if self.cell.name.type_name() != SESSION_TYPE
            || state.byte_count() <= free_bytes.max(self.cell.value[Section::State].byte_count())
        {
            return Ok(());
        }
        let token_hash = writes[0].0.get(1..=TOKEN_HASH_BYTES).unwrap_or_default();
        let count_bytes = |kind: u8| -> usize {
            let prefix = [&[kind], token_hash].concat();
            state.scan_prefix(&prefix).map(|(key, entry)| key.len() + entry.len()).sum()
        };
        let held_bytes = (0..KEY_KIND_COUNT).map(count_bytes).sum();
        let is_new = |(key, value): &&KeyState| {
            value.is_some() && self.cell.value[Section::State].get(key).is_none()
        };
        let adds_only_exchanges = writes.iter().filter(is_new).all(|(key, _)| is_exchange_key(key));
        let factor = if adds_only_exchanges { EXCHANGE_SHARE_FACTOR } else { 1 };
        if fits_share(held_bytes, 0, factor * free_bytes) {
            return Ok(());
        }
        Err(ErrorCode::StateTooLarge.with_message(format!(
            "this token's MQTT sessions would hold {held_bytes} bytes of cell {}, above the \
             {free_bytes} that remain free; reuse client IDs, or use more tokens",
            self.cell.name
        )))
    }
}
