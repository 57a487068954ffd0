//! Sends one POST to a sink's URL. It follows no redirect, and uses no proxy.

use std::error::Error;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use cellswarm_api::Sink;
use cellswarm_node::NodeHandle;
use http_body_util::{BodyExt, Full};
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{HttpConnector, capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use percent_encoding::percent_decode_str;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Below the 5 s after which common servers close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RESPONSE_BYTES: usize = 4 << 10;
/// Bounds the head of a response, and the buffer of a connection.
const MAX_BUFFER_BYTES: usize = 16 << 10;
const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const RESERVED_HEADERS: [HeaderName; 5] = [
    IDEMPOTENCY_KEY,
    header::CONTENT_LENGTH,
    header::TRANSFER_ENCODING,
    header::CONNECTION,
    header::UPGRADE,
];

static SYSTEM_ROOTS: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots.into()
});

/// The parsed address of a sink.
pub(crate) struct Target {
    /// Has no user name or password.
    pub uri: Uri,
    headers: HeaderMap,
    /// `None` selects the board's.
    roots: Option<Arc<RootCertStore>>,
}

impl Target {
    pub fn parse(sink: &Sink) -> Result<Self, String> {
        const URL_ERROR: &str = "url must have the form http://HOST/PATH or https://HOST/PATH, with spaces percent-encoded";
        let mut parts = sink.url.parse::<Uri>().or(Err(URL_ERROR))?.into_parts();
        let scheme = parts.scheme.as_ref().map(|scheme| scheme.as_str());
        let (Some("http" | "https"), Some(authority)) = (scheme, parts.authority.clone()) else {
            return Err(URL_ERROR.into());
        };
        let mut headers = HeaderMap::new();
        if let Some((user, host)) = authority.as_str().rsplit_once('@') {
            let mut credentials = Vec::from_iter(percent_decode_str(user));
            credentials.extend((!user.contains(':')).then_some(b':'));
            let value = format!("Basic {}", BASE64_STANDARD.encode(credentials));
            headers.insert(header::AUTHORIZATION, value.try_into().or(Err(URL_ERROR))?);
            parts.authority = Some(host.parse().or(Err(URL_ERROR))?);
        }
        let authority = parts.authority.as_ref().expect("it was present above");
        let has_valid_port =
            authority.port_u16().is_some() || authority.as_str() == authority.host();
        if authority.host().is_empty() || !has_valid_port {
            return Err(URL_ERROR.into());
        }
        for (name, value) in &sink.headers {
            let name: HeaderName = name.parse().or(Err("a header has an invalid name"))?;
            if RESERVED_HEADERS.contains(&name) {
                return Err(format!("the node sets the header {name} itself"));
            }
            let value =
                value.parse().map_err(|_| format!("the header {name} has a control character"))?;
            headers.insert(name, value);
        }
        let mut roots = RootCertStore::empty();
        if let Some(pem) = &sink.ca_certificate {
            let pem = pem.trim_start_matches('\u{feff}').as_bytes();
            roots.add_parsable_certificates(
                CertificateDer::pem_slice_iter(pem).map_while(Result::ok),
            );
            if roots.is_empty() {
                return Err("ca_certificate has no valid PEM certificate".into());
            }
        }
        let uses_system_roots = roots.is_empty() && scheme == Some("https");
        let uri = Uri::from_parts(parts).or(Err(URL_ERROR))?;
        Ok(Self { uri, headers, roots: (!uses_system_roots).then(|| roots.into()) })
    }

    pub fn format_origin(&self) -> String {
        let authority = self.uri.authority().map_or("", |authority| authority.as_str());
        format!("{}://{authority}", self.uri.scheme_str().unwrap_or_default())
    }
}

/// Checks certificates by the swarm's calendar, because a board's clock can start in 1970.
struct CalendarClock(NodeHandle);

impl std::fmt::Debug for CalendarClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CalendarClock")
    }
}

impl TimeProvider for CalendarClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_millis(
            self.0.read_clock().calendar.unix_ms,
        )))
    }
}

type HttpClient = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

pub(crate) struct Endpoint {
    target: Result<Target, String>,
    node: NodeHandle,
    client: OnceCell<HttpClient>,
}

pub(crate) struct Answer {
    pub status: StatusCode,
    /// At most its first [`MAX_RESPONSE_BYTES`].
    pub body: Vec<u8>,
    pub retry_after: Option<Duration>,
}

pub(crate) struct Failure {
    pub may_have_arrived: bool,
    pub message: String,
}

impl Endpoint {
    pub fn new(sink: &Sink, node: NodeHandle) -> Self {
        Self { target: Target::parse(sink), node, client: OnceCell::new() }
    }

    async fn create_client(&self, target: &Target) -> HttpClient {
        let roots = match target.roots.clone() {
            Some(roots) => roots,
            None => tokio::task::spawn_blocking(|| SYSTEM_ROOTS.clone())
                .await
                .expect("it does not panic"),
        };
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is small")]
        let (provider, clock) =
            (rustls::crypto::ring::default_provider(), CalendarClock(self.node.clone()));
        let config = ClientConfig::builder_with_details(provider.into(), Arc::new(clock))
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let builder = HttpsConnectorBuilder::new().with_tls_config(config).https_or_http();
        Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_BYTES)
            .build(builder.enable_http1().wrap_connector(connector))
    }

    /// The sink's own headers precede `content_type`.
    pub async fn post_body(
        &self,
        content_type: &'static str,
        idempotency_key: u128,
        cause_id: Option<cellswarm_types::CauseId>,
        body: Bytes,
        deadline: Instant,
    ) -> Result<Answer, Failure> {
        let target = self.target.as_ref();
        let target =
            target.map_err(|cause| Failure { may_have_arrived: false, message: cause.clone() })?;
        let mut request = Request::post(&target.uri)
            .header(header::CONTENT_TYPE, content_type)
            .header(header::USER_AGENT, HeaderValue::from_static("cellswarm"))
            .header(IDEMPOTENCY_KEY, format!("{idempotency_key:032x}"))
            .body(Full::new(body))
            .expect("the URL and the headers are valid");
        if let Some(id) = cause_id.and_then(|id| id.to_string().try_into().ok()) {
            request.headers_mut().insert(cellswarm_api::headers::CAUSE_ID, id);
        }
        request.headers_mut().extend(target.headers.clone());
        let connection = capture_connection(&mut request);
        let exchange = async {
            self.client.get_or_init(|| self.create_client(target)).await.request(request).await
        };
        let message = match timeout_at(deadline, exchange).await {
            Ok(Ok(response)) => return Ok(read_answer(response, deadline).await),
            Ok(Err(error)) => {
                let causes =
                    std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
                causes.last().map(ToString::to_string).unwrap_or_default()
            }
            Err(_) => "no response in time".to_owned(),
        };
        let may_have_arrived = connection.connection_metadata().is_some();
        Err(Failure {
            may_have_arrived,
            message: format!("{}: {message:.200}", target.format_origin()),
        })
    }
}

/// The status is the outcome, so a body that is too long, too slow or interrupted is only shorter.
async fn read_answer(
    response: hyper::Response<hyper::body::Incoming>,
    deadline: Instant,
) -> Answer {
    let (head, mut frames) = response.into_parts();
    let mut body = Vec::new();
    while body.len() < MAX_RESPONSE_BYTES
        && let Ok(Some(Ok(frame))) = timeout_at(deadline, frames.frame()).await
    {
        let data = frame.data_ref().map_or(&[][..], |data| data);
        body.extend(&data[..data.len().min(MAX_RESPONSE_BYTES - body.len())]);
    }
    let seconds =
        head.headers.get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Answer { status: head.status, body, retry_after: seconds.map(Duration::from_secs) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_target(url: &str, header: (&str, &str)) -> Result<Target, String> {
        let headers = [(header.0.to_owned(), header.1.to_owned())].into();
        Target::parse(&Sink { url: url.into(), headers, ..Sink::default() })
    }

    #[test]
    fn moves_a_password_into_a_header() {
        let target =
            parse_target("http://farm:s%40cret@[::1]:8086/write?p=secret", ("a", "b")).unwrap();
        assert_eq!(target.format_origin(), "http://[::1]:8086");
        assert_eq!(target.headers[header::AUTHORIZATION], "Basic ZmFybTpzQGNyZXQ=");
    }

    #[test]
    fn errors_show_no_secret() {
        let urls = [
            "secret",
            "ftp://host/secret",
            "http://host/a secret",
            "http://host:secret/",
            "http://:1/secret",
        ];
        let headers = [("secret value", ""), ("a", "secret\r\nb: c"), ("Content-Length", "secret")];
        let results = urls.map(|url| parse_target(url, ("a", "b"))).into_iter();
        for result in results.chain(headers.map(|header| parse_target("http://host", header))) {
            assert!(result.is_err_and(|message| !message.contains("secret")));
        }
    }
}
