//! Limits the memory of the response bodies that clients have not read yet.
//!
//! # Invariant
//!
//! A large body holds its reservation until its last byte is written or its connection closes.
//! Otherwise each slow reader could keep a whole reply in memory. Small bodies are never refused,
//! so slow readers cannot block ordinary calls; the connection limit bounds their memory.

use axum::body::to_bytes;
use axum::response::Response;
use bytes::Bytes;
use cellswarm_control::{MemoryBudget, Reservation};
use cellswarm_types::{CellError, ErrorCode};
use hyper::body::Body;

const MAX_UNRESERVED_BODY_BYTES: usize = 16 << 10;

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges `bytes` to `budget` until the result and all its slices are dropped.
pub fn reserve_bytes(budget: &MemoryBudget, bytes: Bytes) -> Result<Bytes, CellError> {
    if bytes.len() <= MAX_UNRESERVED_BODY_BYTES {
        return Ok(bytes);
    }
    let mut reservation = budget.create_reservation(0);
    if !reservation.try_resize(bytes.len()) {
        // Not `Overloaded`, which promises that the request had no effect.
        return Err(ErrorCode::Unavailable.with_message(format!(
            "a response of {} bytes was discarded, because this token's memory for unread \
             responses is in use; the request may have taken effect, retry with the same message ID",
            bytes.len()
        )));
    }
    Ok(Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation }))
}

/// Charges a body of known length. A stream must pass each chunk to [`reserve_bytes`].
pub async fn reserve_response(
    budget: &MemoryBudget,
    response: Response,
) -> Result<Response, CellError> {
    if response.body().size_hint().lower() <= MAX_UNRESERVED_BODY_BYTES as u64 {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("a body of known length is in memory");
    Ok(Response::from_parts(parts, reserve_bytes(budget, bytes)?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_a_reservation_until_the_last_slice_is_dropped() {
        const MAX_RESERVED_BYTES: usize = 1 << 20;
        let budget = MemoryBudget::new(MAX_RESERVED_BYTES);
        let reserve_bytes = |byte_count| reserve_bytes(&budget, vec![0; byte_count].into());
        let last_byte = reserve_bytes(MAX_RESERVED_BYTES).unwrap().slice(MAX_RESERVED_BYTES - 1..);
        let error = reserve_bytes(MAX_UNRESERVED_BODY_BYTES + 1).unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(reserve_bytes(MAX_UNRESERVED_BODY_BYTES).is_ok());
        drop(last_byte);
        assert!(reserve_bytes(MAX_RESERVED_BYTES).is_ok());
    }
}
