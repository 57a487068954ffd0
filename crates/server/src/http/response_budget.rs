//! Limits the memory of the response bodies that clients have not read yet.
//!
//! # Invariant
//!
//! A large body holds its reservation until its last byte is written or its connection closes.
//! Otherwise each slow reader could keep a whole reply in memory. Small bodies are never refused,
//! so slow readers cannot block ordinary calls; the connection limit bounds their memory.

use std::sync::Arc;

use axum::body::to_bytes;
use axum::response::Response;
use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode};
use hyper::body::Body;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Exceeds the largest response, which is the export of one cell.
const MAX_RESERVED_BYTES: usize = 8 << 20;
const MAX_UNRESERVED_BODY_BYTES: usize = 16 << 10;

pub struct ResponseBudget(Arc<Semaphore>);

struct ReservedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Default for ResponseBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_RESERVED_BYTES)))
    }
}

impl ResponseBudget {
    /// Returns the semaphore with one permit for each byte, for other protocols to share.
    pub fn get_semaphore(&self) -> Arc<Semaphore> {
        self.0.clone()
    }

    /// Charges `bytes` to the budget until the result and all its slices are dropped.
    pub fn reserve_bytes(&self, bytes: Bytes) -> Result<Bytes, CellError> {
        if bytes.len() <= MAX_UNRESERVED_BODY_BYTES {
            return Ok(bytes);
        }
        let byte_count = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        match self.0.clone().try_acquire_many_owned(byte_count) {
            Ok(permit) => Ok(Bytes::from_owner(ReservedBytes { bytes, _permit: permit })),
            // Not `Overloaded`, which promises that the request had no effect.
            Err(_) => Err(ErrorCode::Unavailable.with_message(format!(
                "a response of {byte_count} bytes was discarded, because this node's \
                 {MAX_RESERVED_BYTES} bytes for unread responses are in use; the request may have \
                 taken effect, retry with the same message ID"
            ))),
        }
    }

    /// Charges a body of known length. A stream must pass each chunk to [`Self::reserve_bytes`].
    pub async fn reserve_response(&self, response: Response) -> Result<Response, CellError> {
        if response.body().size_hint().lower() <= MAX_UNRESERVED_BODY_BYTES as u64 {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.expect("a body of known length is in memory");
        Ok(Response::from_parts(parts, self.reserve_bytes(bytes)?.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_a_reservation_until_the_last_slice_is_dropped() {
        let budget = ResponseBudget::default();
        let reserve_bytes = |byte_count| budget.reserve_bytes(vec![0; byte_count].into());
        let last_byte = reserve_bytes(MAX_RESERVED_BYTES).unwrap().slice(MAX_RESERVED_BYTES - 1..);
        let error = reserve_bytes(MAX_UNRESERVED_BODY_BYTES + 1).unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(reserve_bytes(MAX_UNRESERVED_BODY_BYTES).is_ok());
        drop(last_byte);
        assert!(reserve_bytes(MAX_RESERVED_BYTES).is_ok());
    }
}
