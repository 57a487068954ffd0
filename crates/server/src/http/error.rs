//! Converts errors to responses. Every failure of the API passes through [`ApiError`].

use axum::Json;
use axum::extract::Request;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellswarm_api::{ErrorBody, headers};
use cellswarm_types::{CellError, ErrorCode};

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub struct ApiError(pub CellError);

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(code.with_message(message))
    }

    pub fn new_invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }
}

impl From<CellError> for ApiError {
    fn from(error: CellError) -> Self {
        Self(error)
    }
}

pub fn to_status_code(code: ErrorCode) -> StatusCode {
    StatusCode::from_u16(code.to_http_status()).expect("each code has a valid status")
}

/// Gives `node_full` the status 503 if `request` has a message ID. No cell stores that refusal, so an
/// earlier attempt that is still in transit can run later.
pub async fn mark_unknown_outcome(request: Request, next: Next) -> Response {
    let has_message_id = request.headers().contains_key(headers::SENDER);
    let mut response = next.run(request).await;
    if has_message_id && response.status() == to_status_code(ErrorCode::NodeFull) {
        *response.status_mut() = to_status_code(ErrorCode::Unavailable);
    }
    response
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let CellError { code, is_duplicate, .. } = self.0;
        let status = to_status_code(code);
        let mut response = (status, Json(ErrorBody::from(self.0))).into_response();
        response.extensions_mut().insert(code);
        let response_headers = response.headers_mut();
        if is_duplicate {
            response_headers.insert(headers::DUPLICATE, HeaderValue::from_static("true"));
        }
        match code {
            ErrorCode::Overloaded => response_headers.insert(RETRY_AFTER, HeaderValue::from(1)),
            ErrorCode::Unauthorized => {
                response_headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            _ => None,
        };
        response
    }
}
