//! Turns a publish into one authorized call for each route that matches it.

use std::sync::Arc;

use cellswarm_api::headers;
use cellswarm_control::{Call, Catalog, Credential, Deadline, build_message_id};
use cellswarm_types::{CellError, CellName, ErrorCode, MessageId, Request, SenderKind, SwarmTime};
use futures_util::FutureExt;
use rmqtt_codec::types::Publish;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::MqttServer;
use crate::drops::DropReason;
use crate::pattern::Captures;
use crate::payload::convert_inbound_payload;
use crate::retry::{OPERATION_TIMEOUT, retry_transient};
use crate::route::{CompiledRoute, SENDER_CAPTURE, SEQUENCE_CAPTURE, create_invalid_error};
use crate::route_table::{RESERVED_TOPIC_PREFIX, RouteTable};
use crate::session_store::ClientKey;

pub type RouteResults<T> = SmallVec<[Result<T, DropReason>; 1]>;

pub struct ResolvedCall {
    /// Its `original_id` is the message ID that the device supplied.
    pub request: Request,
    pub route_hash: RouteHash,
}

/// Distinguishes the calls of one publish to one cell.
#[derive(Clone, Copy)]
pub struct RouteHash {
    /// Of the method and the field, so that it survives a change of the route's name.
    pub by_effect: u64,
    /// For the receipts of release 0.4.0.
    pub by_name: u64,
}

/// The position of a call among its connection's unanswered calls to the same cell.
pub struct CallPosition {
    pub sequence: u64,
    pub oldest_sequence: u64,
    pub predecessor: Option<u64>,
    pub issue_time: SwarmTime,
}

pub fn hash_route_name(route: &CompiledRoute) -> u64 {
    xxh3_64(route.name.as_deref().unwrap_or_default().as_bytes())
}

pub fn convert_to_seconds(time: SwarmTime) -> u64 {
    time / 1000
}

impl ResolvedCall {
    fn new(mut request: Request, route_hash: RouteHash) -> Self {
        request.original_id = request.message_id.take().map(Box::new);
        Self { request, route_hash }
    }

    /// Returns a request that runs only after its predecessor, and then keeps everything below
    /// `oldest_sequence` from running, which includes all calls of older connections.
    pub fn build_request(&self, client_key: ClientKey, position: CallPosition) -> Request {
        let CallPosition { sequence, oldest_sequence, predecessor, issue_time } = position;
        let message_id = MessageId {
            kind: SenderKind::Connection {
                issued_at_s: convert_to_seconds(issue_time),
                predecessor,
            },
            retry_window: Some(sequence - oldest_sequence),
            ..MessageId::new(client_key.get_sender_id(), sequence)
        };
        Request { message_id: Some(message_id), ..self.request.clone() }
    }
}

/// Resolves the usual publish without a future, which would need a large allocation. Returns `None`
/// unless it has one route, to a known method, and need not wait. Then call [`resolve_publish`].
pub fn try_resolve_publish(
    server: &MqttServer,
    credential: &Credential,
    publish: &Publish,
) -> Option<(Arc<RouteTable>, RouteResults<ResolvedCall>)> {
    if credential.is_audited() {
        return None;
    }
    let (catalog, routes) = (server.control.catalog.get_catalog(), server.get_routes());
    let [result] = match_routes(&routes, &catalog, publish, &[]).into_inner().ok()?;
    let (call, route_hash) = result.ok().filter(|_| routes.revision == catalog.revision)?;
    catalog.resolve_method(&call.cell, &call.method).ok()?;
    let request =
        server.control.authorizer.build_call(credential, call, Deadline::after(OPERATION_TIMEOUT));
    let result = match request.now_or_never()? {
        Ok(request) => Ok(ResolvedCall::new(request, route_hash)),
        Err(error) if error.code.is_transient() => return None,
        Err(error) => Err(error.into()),
    };
    Some((routes, [result].into()))
}

/// Waits while the token's rate limit is reached, and during a restore. Omits the routes whose
/// [`RouteHash::by_name`] is in `called_routes`. A [`DropReason`] may come from a stale catalog.
/// Returns the table that it has used, which is `pinned_routes` if present.
pub async fn resolve_publish(
    server: &MqttServer,
    credential: &Credential,
    publish: &Publish,
    pinned_routes: Option<&Arc<RouteTable>>,
    called_routes: &[u64],
) -> (Arc<RouteTable>, RouteResults<ResolvedCall>) {
    loop {
        let catalog = server.control.catalog.get_catalog();
        let routes = pinned_routes.cloned().unwrap_or_else(|| server.get_routes());
        let mut results = RouteResults::new();
        for result in match_routes(&routes, &catalog, publish, called_routes) {
            results.push(match result {
                Err(reason) => Err(reason),
                Ok((call, route_hash)) => match authorize_call(server, credential, call).await {
                    Ok(request) => Ok(ResolvedCall::new(request, route_hash)),
                    Err(error) => Err(error.into()),
                },
            });
        }
        // A newer catalog may declare another payload format.
        if server.control.catalog.get_catalog().revision == catalog.revision {
            for call in results.iter_mut().flatten().filter(|_| credential.is_audited()) {
                let deadline = Deadline::after(OPERATION_TIMEOUT);
                Box::pin(server.control.audit.record_call(
                    credential,
                    "mqtt",
                    &mut call.request,
                    deadline,
                ))
                .await;
            }
            return (routes, results);
        }
    }
}

async fn authorize_call(
    server: &MqttServer,
    credential: &Credential,
    call: Call,
) -> Result<Request, CellError> {
    let build_call = || async {
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        let request = server.control.authorizer.build_call(credential, call.clone(), deadline);
        let method = server.control.catalog.get_catalog().resolve_method(&call.cell, &call.method);
        match method {
            // The caller confirms it, because a read here would block the later publishes.
            Err(error) if !error.code.is_transient() => {
                request.now_or_never().unwrap_or(Err(error))
            }
            _ => request.await,
        }
    };
    retry_transient(build_call).await
}

/// True if `results` lack a call because this node knows no such type or method.
pub fn has_catalog_miss(results: &RouteResults<ResolvedCall>) -> bool {
    let names = [ErrorCode::UnknownType, ErrorCode::UnknownMethod].map(ErrorCode::as_str);
    results.iter().any(|result| result.as_ref().is_err_and(|reason| names.contains(&reason.name)))
}

pub fn is_empty_retained(publish: &Publish) -> bool {
    publish.retain && publish.payload.is_empty()
}

/// Returns at least one result.
fn match_routes(
    routes: &RouteTable,
    catalog: &Catalog,
    publish: &Publish,
    called_routes: &[u64],
) -> RouteResults<(Call, RouteHash)> {
    if is_empty_retained(publish) {
        let message = "an empty retained publish only clears a retained message";
        return [Err(DropReason::new("empty_retained", message))].into();
    }
    let mut effects = SmallVec::<[(CellName, u64); 1]>::new();
    let build_result = |(route, captures): (&CompiledRoute, Captures)| {
        let call = build_route_call(catalog, publish, route, &captures)?;
        let field = route.definition.field.as_deref().unwrap_or_default();
        let mut by_effect = xxh3_64_with_seed(field.as_bytes(), xxh3_64(call.method.as_bytes()));
        while effects.iter().any(|(cell, hash)| (cell, *hash) == (&call.cell, by_effect)) {
            by_effect = by_effect.wrapping_add(1);
        }
        effects.push((call.cell.clone(), by_effect));
        Ok((call, RouteHash { by_effect, by_name: hash_route_name(route) }))
    };
    let is_uncalled = |result: &Result<(Call, RouteHash), DropReason>| {
        !result.as_ref().is_ok_and(|(_, hash)| called_routes.contains(&hash.by_name))
    };
    let mut results: RouteResults<_> =
        routes.match_topic(&publish.topic).map(build_result).filter(is_uncalled).collect();
    if results.is_empty() {
        results.push(Err(match publish.topic.starts_with(RESERVED_TOPIC_PREFIX) {
            true => create_invalid_error(
                "the topic must have the form cells/TYPE/NAME/METHOD[/SENDER/SEQUENCE]",
            )
            .into(),
            false => DropReason::new("unrouted", "no route matches the topic"),
        }));
    }
    results
}

fn build_route_call(
    catalog: &Catalog,
    publish: &Publish,
    route: &CompiledRoute,
    captures: &Captures,
) -> Result<Call, DropReason> {
    let cell: CellName = route.cell.render_with_default(captures, "").parse()?;
    let method = route.target.render_with_default(captures, "");
    let payload = match route.name {
        None => publish.payload.clone(),
        Some(_) => {
            let mut methods =
                catalog.get_cell_deployment(&cell).into_iter().flat_map(|info| &info.methods);
            let has_text_payload = methods.any(|info| info.has_text_payload && info.name == method);
            convert_inbound_payload(&route.definition, &publish.payload, has_text_payload)?
        }
    };
    Ok(Call { cell, method, payload, message_id: parse_message_id(publish, route, captures)? })
}

/// Reads the ID from the topic's captures, or from user properties named as the HTTP headers.
fn parse_message_id(
    publish: &Publish,
    route: &CompiledRoute,
    captures: &Captures,
) -> Result<Option<MessageId>, CellError> {
    let find_property = |name: &str| {
        let mut properties = publish.properties.as_ref()?.user_properties.iter();
        properties.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| &**value)
    };
    let find_value = |capture: &str, property| captures.get(capture).or(find_property(property));
    let mut message_id = build_message_id(
        find_value(SENDER_CAPTURE, headers::SENDER),
        parse_number(find_value(SEQUENCE_CAPTURE, headers::SEQUENCE))?,
        parse_number(find_property(headers::SINCE))?,
        parse_number(find_property(headers::RETRY_WINDOW))?,
    )?;
    if let Some(id) = &mut message_id {
        id.sender = route.qualify_sender(id.sender);
    }
    Ok(message_id)
}

fn parse_number(text: Option<&str>) -> Result<Option<u64>, CellError> {
    let Some(text) = text else { return Ok(None) };
    text.parse().map(Some).map_err(|_| {
        create_invalid_error(format!(
            "\"{text:.80}\" in the message ID must be an unsigned 64-bit integer"
        ))
    })
}
