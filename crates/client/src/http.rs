//! Sends one HTTP request to one node. Every connection of the client is opened here.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{CellVersion, ErrorBody, headers};
use cellswarm_types::CellName;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Builder;
use hyper::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client as ConnectionPool;
use hyper_util::rt::{TokioExecutor, TokioTimer};

use crate::connector::TcpConnector;
use crate::error::describe_root_cause;
use crate::message::{CellRequest, Identity};
use crate::{ClientConfig, ClientError, HostId, Reply, TlsSettings};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// The connection pool and credentials that all endpoints of a client share.
#[derive(Clone)]
pub(crate) struct HttpClient {
    pool: ConnectionPool<HttpsConnector<TcpConnector>, Full<Bytes>>,
    tls: Arc<TlsSettings>,
    authorization: HeaderValue,
    audits_calls: bool,
}

impl HttpClient {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let connector = TcpConnector::new(CONNECT_TIMEOUT);
        let pool = ConnectionPool::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build(config.tls.wrap_connector(connector)?);
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| ClientError::InvalidArgument("the token has control characters".into()))?;
        authorization.set_sensitive(true);
        Ok(Self {
            pool,
            tls: config.tls.clone().into(),
            authorization,
            audits_calls: config.audits_calls,
        })
    }

    pub fn create_endpoint(&self, url: &str) -> Result<Endpoint, ClientError> {
        let parts = url.trim().parse::<Uri>().unwrap_or_default().into_parts();
        match (parts.scheme, parts.authority, parts.path_and_query) {
            (Some(scheme), Some(authority), Some(path))
                if matches!(scheme.as_str(), "http" | "https") && path == "/" =>
            {
                self.tls.check_destination(scheme.as_str(), authority.host())?;
                Ok(Endpoint { client: self.clone(), url: format!("{scheme}://{authority}") })
            }
            _ => Err(ClientError::InvalidArgument(format!(
                "URL \"{url}\" must have the form http://HOST:PORT or https://HOST:PORT"
            ))),
        }
    }
}

/// The HTTP API of one node.
#[derive(Clone)]
pub(crate) struct Endpoint {
    client: HttpClient,
    /// `SCHEME://AUTHORITY`.
    pub url: String,
}

impl Endpoint {
    pub fn build_request(&self, method: Method, path: &str, timeout: Duration) -> Builder {
        let request = Request::builder()
            .method(method)
            .uri([&self.url, path].concat())
            .header(AUTHORIZATION, self.client.authorization.clone())
            .header(headers::TIMEOUT_MS, to_timeout_ms(timeout));
        if self.client.audits_calls { request.header(headers::AUDIT, "true") } else { request }
    }

    /// Sends `request`, and returns its response before reading the body, unless it is an error.
    pub async fn open_response(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let request = request
            .body(Full::new(body))
            .map_err(|error| ClientError::InvalidArgument(format!("invalid request: {error}")))?;
        let response = self.client.pool.request(request).await.map_err(|error| {
            if error.is_connect() {
                return self.describe_unreachable(describe_root_cause(&error));
            }
            self.describe_interruption(&error)
        })?;
        let status = response.status();
        if status.is_success() || status == StatusCode::SWITCHING_PROTOCOLS {
            return Ok(response);
        }
        let (headers, body) = self.read_response(response).await?;
        Err(match serde_json::from_slice::<ErrorBody>(&body) {
            Ok(error) => error.into_cell_error(headers.contains_key(headers::DUPLICATE)).into(),
            Err(_) => self.describe_invalid_response(format!(
                "status {status} without an error code; check that the URL is a cellswarm node"
            )),
        })
    }

    /// Sends `request`, and returns the headers and body of its response.
    pub async fn fetch_response(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<(HeaderMap, Bytes), ClientError> {
        self.read_response(self.open_response(request, body).await?).await
    }

    pub async fn send_cell_request(
        &self,
        CellRequest { cell, call }: CellRequest<'_>,
        timeout: Duration,
    ) -> Result<Reply, ClientError> {
        let Some(call) = call else { return self.fetch_version(cell, timeout).await };
        let path =
            format_path(paths::CELL_METHOD, &[cell.type_name(), cell.instance_name(), call.method]);
        let request =
            add_id_headers(self.build_request(Method::POST, &path, timeout), call.identity);
        let (headers, body) = self.fetch_response(request, call.payload.clone()).await?;
        let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let version = get_header(headers::VERSION)
            .and_then(|text| text.parse().ok())
            .ok_or_else(|| self.describe_invalid_response("the Cell-Version header is missing"))?;
        let host = get_header(headers::HOST).map(|name| HostId::Name(name.to_owned()));
        Ok(Reply { body, version, host, is_duplicate: headers.contains_key(headers::DUPLICATE) })
    }

    async fn fetch_version(
        &self,
        cell: &CellName,
        timeout: Duration,
    ) -> Result<Reply, ClientError> {
        let path = format_cell_path(paths::CELL_VERSION, cell);
        let request = self.build_request(Method::GET, &path, timeout);
        let (_, body) = self.fetch_response(request, Bytes::new()).await?;
        let CellVersion { version } =
            serde_json::from_slice(&body).map_err(|error| self.describe_interruption(&error))?;
        Ok(Reply { version, ..Reply::default() })
    }

    async fn read_response(
        &self,
        response: Response<Incoming>,
    ) -> Result<(HeaderMap, Bytes), ClientError> {
        let (head, body) = response.into_parts();
        let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await;
        Ok((head.headers, body.map_err(|error| self.describe_interruption(&*error))?.to_bytes()))
    }

    pub fn describe_unreachable(&self, cause: impl Into<String>) -> ClientError {
        ClientError::Unreachable { url: self.url.clone(), cause: cause.into() }
    }

    pub fn describe_invalid_response(&self, cause: impl Into<String>) -> ClientError {
        ClientError::Interrupted { url: self.url.clone(), cause: cause.into() }
    }

    pub fn describe_interruption(&self, error: &(dyn Error + 'static)) -> ClientError {
        self.describe_invalid_response(describe_root_cause(error))
    }
}

/// Converts `timeout` to a value that nodes accept.
pub(crate) fn to_timeout_ms(timeout: Duration) -> u64 {
    timeout.as_millis().clamp(1, headers::MAX_TIMEOUT_MS.into()) as u64
}

pub(crate) fn format_cell_path(template: &str, cell: &CellName) -> String {
    format_path(template, &[cell.type_name(), cell.instance_name()])
}

pub(crate) fn add_id_headers(request: Builder, identity: &Identity) -> Builder {
    let message_id = identity.get_message_id();
    let numbers = [
        (headers::SEQUENCE, Some(message_id.sequence)),
        (headers::SINCE, message_id.since),
        (headers::RETRY_WINDOW, message_id.retry_window),
    ];
    let mut request = request.header(headers::SENDER, identity.sender_name());
    for (name, number) in numbers {
        if let Some(number) = number {
            request = request.header(name, number);
        }
    }
    request
}
