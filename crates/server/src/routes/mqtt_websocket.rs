//! `/mqtt`: the opening handshake of MQTT over WebSocket (RFC 6455, section 4.2).
//!
//! The token is in the CONNECT packet, and no cookie counts, so a page of any origin may connect.

use axum::Extension;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{
    CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_PROTOCOL,
    SEC_WEBSOCKET_VERSION, UPGRADE,
};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use cellswarm_api::paths;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiError, ApiResult, MqttUpgrade};

const ACCEPT_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const SUBPROTOCOL: &str = "mqtt";

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(upgrade_to_websocket))
}

/// Switches the connection to MQTT over WebSocket, with the subprotocol `mqtt`.
#[utoipa::path(get, path = paths::MQTT_WEBSOCKET, responses((status = SWITCHING_PROTOCOLS)))]
async fn upgrade_to_websocket(request: Request) -> ApiResult<Response> {
    let has_item = |name, expected: &str| {
        let values = request.headers().get_all(name).iter();
        let mut items = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
        items.any(|item| item.trim().eq_ignore_ascii_case(expected))
    };
    let is_valid = has_item(CONNECTION, "upgrade")
        && has_item(UPGRADE, "websocket")
        && has_item(SEC_WEBSOCKET_VERSION, "13")
        && has_item(SEC_WEBSOCKET_PROTOCOL, SUBPROTOCOL);
    let Some(key) = request.headers().get(SEC_WEBSOCKET_KEY).filter(|_| is_valid) else {
        return Err(ApiError::new_invalid(format!(
            "this route needs a WebSocket handshake of version 13 with the subprotocol \"{SUBPROTOCOL}\""
        )));
    };
    let hash = digest(&SHA1_FOR_LEGACY_USE_ONLY, &[key.as_bytes(), ACCEPT_SUFFIX].concat());
    let headers = [
        (CONNECTION, "upgrade"),
        (UPGRADE, "websocket"),
        (SEC_WEBSOCKET_PROTOCOL, SUBPROTOCOL),
        (SEC_WEBSOCKET_ACCEPT, &BASE64_STANDARD.encode(hash)),
    ];
    let upgrade = Extension(MqttUpgrade(hyper::upgrade::on(request)));
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers, upgrade).into_response())
}
