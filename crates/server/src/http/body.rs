//! Reads request bodies within limits of size, time and total memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use cellswarm_types::ErrorCode;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{ApiError, ApiResult};
use crate::state::ServerState;

/// The limit on the bodies of all requests in progress.
pub const MAX_BUFFERED_BODY_BYTES: usize = 8 << 20;
const MAX_JSON_BYTES: usize = 64 << 10;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// A whole body of at most `MAX_BYTES`. Keep `permit` for as long as `bytes` is in use.
pub struct LimitedBody<const MAX_BYTES: usize> {
    pub bytes: Bytes,
    pub permit: OwnedSemaphorePermit,
}

impl<const MAX_BYTES: usize> LimitedBody<MAX_BYTES> {
    async fn read(mut body: axum::body::Body, budget: &Arc<Semaphore>) -> ApiResult<Self> {
        let declared_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut permit = Self::reserve_bytes(budget, 0, declared_length)?;
        let mut buffer = Vec::with_capacity(declared_length);
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|error| ApiError::new_invalid(format!("cannot read the body: {error}")))?;
            let Some(data) = frame.data_ref() else { continue };
            let length = buffer.len() + data.len();
            if length > permit.num_permits() {
                permit.merge(Self::reserve_bytes(budget, permit.num_permits(), length)?);
            }
            buffer.extend_from_slice(data);
            if body.is_end_stream() {
                break;
            }
        }
        Ok(Self { bytes: buffer.into(), permit })
    }

    fn reserve_bytes(
        budget: &Arc<Semaphore>,
        reserved_length: usize,
        length: usize,
    ) -> ApiResult<OwnedSemaphorePermit> {
        if length > MAX_BYTES {
            let message =
                format!("the body has at least {length} bytes, above the limit of {MAX_BYTES}");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        budget.clone().try_acquire_many_owned((length - reserved_length) as u32).map_err(|_| {
            let message = format!("this node's {MAX_BUFFERED_BODY_BYTES} bytes for request bodies are in use; retry later");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

impl<const MAX_BYTES: usize> FromRequest<Arc<ServerState>> for LimitedBody<MAX_BYTES> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        timeout(READ_TIMEOUT, Self::read(request.into_body(), &state.body_budget)).await.map_err(
            |_| ApiError::new_invalid(format!("the body did not arrive within {READ_TIMEOUT:?}")),
        )?
    }
}

/// A JSON body, whatever its `Content-Type`.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<ServerState>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        let body = LimitedBody::<MAX_JSON_BYTES>::from_request(request, state).await?;
        let result = serde_json::from_slice(&body.bytes);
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
