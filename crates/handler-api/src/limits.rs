//! The limits of one run, in addition to those of `cellswarm_types`.

use cellswarm_types::{CellError, ErrorCode, MAX_EFFECT_PAYLOAD_BYTES};

/// The default limit on the total length of a cell's keys and values.
pub const DEFAULT_MAX_STATE_BYTES: usize = 256 << 10;
/// Bounds the per-entry memory overhead, which the state's byte count does not include.
pub const MAX_KEY_COUNT: usize = 16_384;
pub const MAX_KEY_BYTES: usize = 1024;
/// The limit on the total payload length of a run's events, sends and timers.
pub const MAX_TOTAL_EFFECT_BYTES: usize = 128 << 10;
pub const MIN_TIMER_PERIOD_MS: u64 = 100;
/// The limit on a delay, period or expiry: ten years, which is far from integer overflow.
pub const MAX_DURATION_MS: u64 = 3650 * 24 * 3600 * 1000;
/// The end of the year 8999: the limit on the time of a calendar timer.
pub const MAX_UNIX_MS: u64 = 221_845_391_999_999;
/// Longer log lines and error messages are truncated.
pub const MAX_TEXT_BYTES: usize = 1024;
/// The limit on a run's Wasm linear memory or JavaScript heap.
pub const MAX_MEMORY_BYTES: usize = 8 << 20;

/// Returns a `handler_error` that names `quantity` if `value` is above `limit`.
pub(crate) fn check_limit(quantity: &str, value: usize, limit: usize) -> Result<(), CellError> {
    if value <= limit {
        return Ok(());
    }
    Err(ErrorCode::HandlerError
        .with_message(format!("{quantity} is {value}, above the limit of {limit}")))
}

/// A binding can call this before it copies `payload`.
pub fn check_effect_payload(payload: &[u8]) -> Result<(), CellError> {
    let quantity = "the payload length in bytes of an event, send, timer or deferred reply";
    check_limit(quantity, payload.len(), MAX_EFFECT_PAYLOAD_BYTES)
}

pub fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}
