//! Reads request bodies within limits of size, time and total memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use cellswarm_control::Reservation;
use cellswarm_types::ErrorCode;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::extractors::RequestOwner;
use super::{ApiError, ApiResult};
use crate::state::ServerState;

const MAX_JSON_BYTES: usize = 64 << 10;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// A whole body of at most `MAX_BYTES`. Keep `reservation` for as long as `bytes` is in use.
pub struct LimitedBody<const MAX_BYTES: usize> {
    pub bytes: Bytes,
    pub reservation: Reservation,
}

impl<const MAX_BYTES: usize> LimitedBody<MAX_BYTES> {
    async fn read(mut body: axum::body::Body, mut reservation: Reservation) -> ApiResult<Self> {
        let declared_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        Self::reserve_bytes(&mut reservation, declared_length)?;
        let mut buffer = Vec::with_capacity(declared_length);
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|error| ApiError::new_invalid(format!("cannot read the body: {error}")))?;
            let Some(data) = frame.data_ref() else { continue };
            Self::reserve_bytes(&mut reservation, declared_length.max(buffer.len() + data.len()))?;
            buffer.extend_from_slice(data);
            if body.is_end_stream() {
                break;
            }
        }
        Ok(Self { bytes: buffer.into(), reservation })
    }

    fn reserve_bytes(reservation: &mut Reservation, length: usize) -> ApiResult<()> {
        if length > MAX_BYTES {
            let message =
                format!("the body has at least {length} bytes, above the limit of {MAX_BYTES}");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        if !reservation.try_resize(length) {
            let message = "this token's memory for request bodies is in use; retry later";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl<const MAX_BYTES: usize> FromRequest<Arc<ServerState>> for LimitedBody<MAX_BYTES> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        let memory = RequestOwner::from_extensions(request.extensions()).get_memory(&state.control);
        let reservation = memory.requests.create_reservation(0);
        timeout(READ_TIMEOUT, Self::read(request.into_body(), reservation)).await.map_err(|_| {
            ApiError::new_invalid(format!("the body did not arrive within {READ_TIMEOUT:?}"))
        })?
    }
}

/// A JSON body, whatever its `Content-Type`, with or without a byte order mark.
pub struct JsonBody<T, const MAX_BYTES: usize = MAX_JSON_BYTES>(pub T);

impl<T: DeserializeOwned, const MAX_BYTES: usize> FromRequest<Arc<ServerState>>
    for JsonBody<T, MAX_BYTES>
{
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        let body = LimitedBody::<MAX_BYTES>::from_request(request, state).await?;
        let json = body.bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body.bytes);
        let result = serde_json::from_slice(json);
        result
            .map(Self)
            .map_err(|error| ApiError::new_invalid(format!("invalid JSON body: {error}")))
    }
}

/// Discards its unread data in the background when dropped. Closing the socket instead would reset
/// the connection, and a client that is still sending would lose the error response.
pub(super) struct DrainingBody(Option<Incoming>);

impl DrainingBody {
    pub fn new(body: Incoming) -> Self {
        Self(Some(body))
    }
}

impl Body for DrainingBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(context))
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Incoming::size_hint).unwrap_or_default()
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take_if(|body| !body.is_end_stream()) {
            tokio::spawn(timeout(DRAIN_TIMEOUT, async move {
                while let Some(Ok(_)) = body.frame().await {}
            }));
        }
    }
}
