//! Lets web pages of listed origins, and the dashboard of any other node, use the API.
//!
//! No request is authenticated by a cookie, so an allowed page still needs a token.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use axum::http::header::RETRY_AFTER;
use axum::http::{HeaderName, HeaderValue, Method, Uri};
use cellswarm_api::headers;
use cellswarm_control::Control;
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

/// Returns `text` as a browser writes it in the `Origin` header.
pub fn parse_origin(text: &str) -> Result<String, &'static str> {
    let text = text.trim().to_ascii_lowercase();
    let format_origin = |uri: Uri| {
        let (scheme, authority) = (uri.scheme_str()?, uri.authority()?.as_str());
        let default_port = match scheme {
            "http" => ":80",
            "https" => ":443",
            _ => return None,
        };
        let is_origin = uri.path() == "/" && !text.contains(['?', '#', '@', '*']);
        is_origin.then(|| {
            format!("{scheme}://{}", authority.strip_suffix(default_port).unwrap_or(authority))
        })
    };
    text.parse()
        .ok()
        .and_then(format_origin)
        .ok_or("expected an origin without a path or wildcard, such as https://farm.example:8443")
}

fn is_swarm_origin(control: &Control, origin: &HeaderValue) -> bool {
    let uri = Uri::try_from(origin.as_bytes()).ok();
    let ip = uri.and_then(|uri| match uri.host()? {
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        host => host.trim_matches(['[', ']']).parse::<IpAddr>().ok(),
    });
    ip.is_some_and(|ip| {
        let members = control.swarm.get_members();
        let mut http_addresses = members.iter().filter_map(|member| member.profile.http_address);
        http_addresses.any(|address| address.ip() == ip)
            || control
                .catalog
                .get_catalog()
                .list_floating_addresses()
                .iter()
                .any(|&address| address == ip)
    })
}

pub fn create_cors_layer(control: Arc<Control>, listed_origins: Vec<String>) -> CorsLayer {
    let is_allowed = move |origin: &HeaderValue, _: &_| {
        listed_origins.iter().any(|listed| origin == listed) || is_swarm_origin(&control, origin)
    };
    let [version, host, duplicate, cause_id, node_time] = [
        headers::VERSION,
        headers::HOST,
        headers::DUPLICATE,
        headers::CAUSE_ID,
        headers::NODE_TIME_MS,
    ]
    .map(HeaderName::from_static);
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(is_allowed))
        .allow_methods([Method::GET, Method::POST, Method::PUT, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([version, host, duplicate, cause_id, node_time, RETRY_AFTER])
        .max_age(PREFLIGHT_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_origins_and_refuses_other_urls() {
        assert_eq!(parse_origin("HTTPS://Farm.example:443/").unwrap(), "https://farm.example");
        assert_eq!(parse_origin("http://10.0.0.5:8080").unwrap(), "http://10.0.0.5:8080");
        for text in
            ["", "*", "null", "farm.example", "https://*.example", "https://a/page", "ftp://a"]
        {
            assert!(parse_origin(text).is_err(), "{text}");
        }
    }
}
