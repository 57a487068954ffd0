//! Parses the headers, path and query string of a request. Each failure is a JSON error.

use std::borrow::Cow;
use std::fmt::Display;
use std::os::fd::RawFd;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap, Method, Uri};
use cellswarm_api::Scope;
use cellswarm_api::headers::{self, DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS};
use cellswarm_control::{
    ClientMemory, Control, Credential, Deadline, Resource, RunningAction, build_message_id,
};
use cellswarm_types::{CellError, CellName, ErrorCode, MessageId};
use parking_lot::{Mutex, MutexGuard};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use super::connection::create_connection_limit_error;
use super::{ApiError, ApiResult};
use crate::listener::ConnectionPermit;
use crate::state::ServerState;
use crate::unauthenticated::Registration;

pub(super) const ACCESS_TOKEN_PREFIX: &str = "access_token=";

/// An extension of every request, through which its body and response are charged to its token.
#[derive(Clone)]
pub(super) struct RequestOwner {
    shared: Arc<RequestState>,
    registration: Arc<Registration>,
    /// Present if the connection is refused unless its token has the `admin` scope.
    refusal_permit: Option<Arc<Mutex<ConnectionPermit>>>,
}

#[derive(Default)]
struct RequestState {
    credential: OnceLock<Arc<Credential>>,
    action: Mutex<Option<Box<RunningAction>>>,
}

impl RequestOwner {
    pub fn new(
        registration: Arc<Registration>,
        refusal_permit: Option<Arc<Mutex<ConnectionPermit>>>,
    ) -> Self {
        Self { shared: Arc::default(), registration, refusal_permit }
    }

    fn record_authentication(&self, credential: &Arc<Credential>) {
        self.shared.credential.get_or_init(|| credential.clone());
        self.registration.remove_entry();
    }

    /// Returns the node's budgets until a [`Caller`] is extracted, and then those of its token.
    pub fn get_memory<'a>(&'a self, control: &'a Control) -> &'a ClientMemory {
        self.shared
            .credential
            .get()
            .map_or(control.authorizer.client_memory(), |credential| &credential.memory)
    }

    /// The request's entry in the audit log, if it has one.
    pub fn lock_action(&self) -> MutexGuard<'_, Option<Box<RunningAction>>> {
        self.shared.action.lock()
    }

    pub fn from_extensions(extensions: &Extensions) -> &Self {
        extensions.get().expect("the connection adds an owner to each request")
    }
}

/// An authenticated request. Its handler must still authorize it.
pub struct Caller {
    pub state: Arc<ServerState>,
    pub credential: Arc<Credential>,
    pub deadline: Deadline,
}

impl Caller {
    /// Returns the services if the token has `scope`, for all of `type_name` if there is one.
    pub fn authorize(&self, scope: Scope, type_name: Option<&str>) -> ApiResult<&Control> {
        self.authorize_resource(scope, type_name)
    }

    /// Returns the services if the token has `scope` for `resource`.
    pub fn authorize_resource<'a>(
        &self,
        scope: Scope,
        resource: impl Into<Resource<'a>>,
    ) -> ApiResult<&Control> {
        self.state.control.authorizer.authorize(&self.credential, scope, resource)?;
        Ok(&self.state.control)
    }

    /// Like [`Self::authorize`] for `cell`, whose type must also be deployed.
    pub async fn authorize_cell(&self, scope: Scope, cell: &CellName) -> ApiResult<&Control> {
        let control = self.authorize_resource(scope, cell)?;
        control.catalog.require_type(cell.type_name(), self.deadline).await?;
        Ok(control)
    }
}

impl FromRequestParts<Arc<ServerState>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> ApiResult<Self> {
        let token = parse_bearer_token(&parts.headers)
            .or_else(|error| find_event_source_token(parts).ok_or(error))?;
        let deadline = parse_deadline(&parts.headers, &parts.extensions)?;
        let credential = state.control.authorizer.authenticate(token, deadline).await?;
        let owner = RequestOwner::from_extensions(&parts.extensions);
        if let Some(permit) = &owner.refusal_permit
            && !(credential.is_admin()
                && state.connection_limit.try_admit_operator(&mut permit.lock()))
        {
            return Err(create_connection_limit_error(state));
        }
        owner.record_authentication(&credential);
        super::audit::record_request(&state.control, &credential, parts, deadline).await;
        Ok(Self { state: state.clone(), credential, deadline })
    }
}

/// The time of its extraction. Before [`Caller`], that precedes authentication and the audit entry.
pub struct ArrivalTime(pub std::time::Instant);

impl FromRequestParts<Arc<ServerState>> for ArrivalTime {
    type Rejection = ApiError;

    async fn from_request_parts(_: &mut Parts, _: &Arc<ServerState>) -> ApiResult<Self> {
        Ok(Self(std::time::Instant::now()))
    }
}

/// The segments of `/v1/cells/{type}/{name}/{method}`. `method` is empty if the path lacks it.
pub struct CellPath {
    pub cell: CellName,
    pub method: String,
}

impl CellPath {
    fn parse(uri: &Uri) -> ApiResult<Self> {
        let mut segments = uri.path().split('/').skip(3);
        let mut decode_next = || -> ApiResult<Cow<str>> {
            let decoded = percent_decode_str(segments.next().unwrap_or_default()).decode_utf8();
            decoded.map_err(|_| ApiError::new_invalid("the path must be percent-encoded UTF-8"))
        };
        let cell = CellName::new(&decode_next()?, &decode_next()?)?;
        Ok(Self { cell, method: decode_next()?.into_owned() })
    }
}

impl<S: Sync> FromRequestParts<S> for CellPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        Self::parse(&parts.uri)
    }
}

/// The only parameter of the route's path.
pub struct PathSegment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathSegment {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let result = Path::from_request_parts(parts, state).await;
        Ok(Self(result.map_err(|rejection| ApiError::new_invalid(rejection.body_text()))?.0))
    }
}

pub struct QueryString<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for QueryString<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        let pairs = parts.uri.query().unwrap_or_default().split('&');
        let pairs: Vec<_> = pairs.filter(|pair| !pair.starts_with(ACCESS_TOKEN_PREFIX)).collect();
        let result = serde_urlencoded::from_str(&pairs.join("&"));
        result
            .map(Self)
            .map_err(|error| ApiError::new_invalid(format!("invalid query string: {error}")))
    }
}

fn get_header_text<'a>(headers: &'a HeaderMap, name: &'static str) -> ApiResult<Option<&'a str>> {
    let mut values = headers.get_all(name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    match (str::from_utf8(value.as_bytes()), values.next()) {
        (Ok(text), None) => Ok(Some(text)),
        _ => Err(ApiError::new_invalid(format!("header {name} must occur once and be UTF-8"))),
    }
}

pub fn parse_header<T: FromStr<Err: Display>>(
    headers: &HeaderMap,
    name: &'static str,
) -> ApiResult<Option<T>> {
    let parse_text = |text: &str| {
        text.parse().map_err(|error| {
            ApiError::new_invalid(format!(
                "header {name} has the invalid value \"{text:.80}\": {error}"
            ))
        })
    };
    get_header_text(headers, name)?.map(parse_text).transpose()
}

pub fn parse_bearer_token(headers: &HeaderMap) -> ApiResult<&str> {
    let text = get_header_text(headers, "authorization").ok().flatten();
    match text.and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(ApiError::new(
            ErrorCode::Unauthorized,
            "the request needs one header \"Authorization: Bearer TOKEN\"",
        )),
    }
}

/// A browser's `EventSource` cannot set headers, so it passes its token as in RFC 6750, section 2.3.
fn find_event_source_token(parts: &Parts) -> Option<&str> {
    let accepted_type = get_header_text(&parts.headers, "accept").ok()??;
    if parts.method != Method::GET || accepted_type != "text/event-stream" {
        return None;
    }
    parts.uri.query()?.split('&').find_map(|pair| pair.strip_prefix(ACCESS_TOKEN_PREFIX))
}

/// The time that a `POST`, `PUT` or `DELETE` spent in the kernel's buffer, as during a pause of this
/// process. After the timeout its client continues elsewhere, so it could undo a later write.
#[derive(Clone)]
pub(super) struct RequestAge(pub Duration);

/// The socket of a request that has an `Upgrade` header.
#[derive(Clone, Copy)]
pub struct RequestSocket(pub RawFd);

/// Fails if a request that has waited for `age` is past its timeout.
pub fn create_deadline(timeout_ms: u64, age: Duration) -> Result<Deadline, CellError> {
    Duration::from_millis(timeout_ms).checked_sub(age).map(Deadline::after).ok_or_else(|| {
        ErrorCode::Unavailable.with_message(format!(
            "this node read the request after its timeout of {timeout_ms} ms; retry"
        ))
    })
}

pub fn parse_deadline(headers: &HeaderMap, extensions: &Extensions) -> ApiResult<Deadline> {
    let age = extensions.get().map_or(Duration::ZERO, |&RequestAge(age)| age);
    match parse_header(headers, headers::TIMEOUT_MS)?.unwrap_or(DEFAULT_TIMEOUT_MS) {
        timeout_ms @ 1..=MAX_TIMEOUT_MS => Ok(create_deadline(timeout_ms, age)?),
        timeout_ms => Err(ApiError::new_invalid(format!(
            "header Cell-Timeout-Ms is {timeout_ms}, but must be 1 to {MAX_TIMEOUT_MS}"
        ))),
    }
}

pub fn parse_message_id(headers: &HeaderMap) -> ApiResult<Option<MessageId>> {
    Ok(build_message_id(
        get_header_text(headers, headers::SENDER)?,
        parse_header(headers, headers::SEQUENCE)?,
        parse_header(headers, headers::SINCE)?,
        parse_header(headers, headers::RETRY_WINDOW)?,
    )?)
}
