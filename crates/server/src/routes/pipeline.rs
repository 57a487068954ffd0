//! `/v1/pipeline`: upgrades an authenticated connection to the binary client protocol.

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::{IntoResponse, Response};
use cellswarm_api::frame::UPGRADE_PROTOCOL;
use cellswarm_api::paths;
use hyper_util::rt::TokioIo;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::http::{ApiError, ApiResult, Caller, RequestSocket, is_call_audited};
use crate::pipeline::Session;

pub fn create_router() -> ApiRouter {
    ApiRouter::default().routes(routes!(upgrade_connection))
}

/// Switches the connection to the pipelined binary protocol.
#[utoipa::path(get, path = paths::PIPELINE,
    params(("Upgrade" = String, Header, description = "Must be `cellswarm/1`.")),
    responses((status = SWITCHING_PROTOCOLS)))]
async fn upgrade_connection(caller: Caller, request: Request) -> ApiResult<Response> {
    if request.headers().get(UPGRADE).is_none_or(|protocol| protocol != UPGRADE_PROTOCOL) {
        return Err(ApiError::new_invalid(format!(
            "this route needs the header \"Upgrade: {UPGRADE_PROTOCOL}\""
        )));
    }
    let &RequestSocket(socket) = request.extensions().get().expect("the request has `Upgrade`");
    let is_audited = is_call_audited(&caller.credential, request.headers())?;
    let upgrade = hyper::upgrade::on(request);
    let session = Session::new(caller.state.clone(), caller.credential, is_audited, socket);
    caller.state.connection_tasks.spawn(async move {
        if let Ok(stream) = upgrade.await
            && let Err(error) = session.serve_connection(TokioIo::new(stream)).await
        {
            tracing::debug!(%error, "closed a binary client connection");
        }
    });
    let headers = [(CONNECTION, "upgrade"), (UPGRADE, UPGRADE_PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}
