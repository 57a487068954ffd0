//! The HTTP plumbing that all routes share: connections, extractors and error responses.

mod audit;
mod body;
mod connection;
mod cors;
mod error;
mod extractors;
mod response_budget;

pub use audit::{AuditNote, is_call_audited};
pub use body::{JsonBody, LimitedBody};
pub use connection::{MqttUpgrade, create_plain_http_error, serve_http};
pub use cors::{create_cors_layer, parse_origin};
pub use error::{ApiError, ApiResult, mark_unknown_outcome, to_status_code};
pub use extractors::{
    ArrivalTime, Caller, CellPath, PathSegment, QueryString, RequestSocket, create_deadline,
    parse_bearer_token, parse_deadline, parse_header, parse_message_id,
};
pub use response_budget::reserve_bytes;
