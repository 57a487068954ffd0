//! The JSON requests of the HTTP API: members, cells and deployments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    AuditList, AuditQuery, CellInfo, CellList, CellListQuery, CellStateQuery, CellVersion,
    ClientInfo, ClientList, ClientQuery, DeploymentInfo, FailingCellList, FailingCellQuery,
    History, HistoryQuery, MAX_AUDIT_PAGE_LENGTH, MemberList, QueryPage, SenderReset, SeriesList,
    StateList, StateQuery, StateRestorationQuery, TypeList, headers,
};
use cellswarm_types::{CanarySelector, CellName, ErrorCode, validate_identifier};
use hyper::Method;
use hyper::header::CONTENT_TYPE;
use hyper::http::request::Builder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::attempts::{AttemptHistory, RetryPolicy};
use crate::http::{add_id_headers, format_cell_path};
use crate::message::{Identity, encode_json, parse_json};
use crate::node::Node;
use crate::{Client, ClientError};

/// A write's attempt gets half of the timeout, within these bounds, until a node needs longer.
const MIN_FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// A node gets this long after its own deadline to deliver its error.
const RESPONSE_MARGIN: Duration = Duration::from_secs(1);
const FORCE_QUERY: &str = "?force=true";

impl Client {
    /// Returns the members, and updates the routes to them.
    pub async fn list_members(&self) -> Result<MemberList, ClientError> {
        let list: MemberList = self.get_json(paths::MEMBERS).await?;
        if self.use_direct_routing {
            self.dispatcher.router.set_members(&list.members);
        }
        Ok(list)
    }

    /// Waits, within the timeout, until a node reports that it is ready.
    pub async fn wait_until_ready(&self) -> Result<(), ClientError> {
        self.send_request(Method::GET, paths::READINESS, Bytes::new(), |request| request)
            .await
            .map(drop)
    }

    pub async fn list_types(&self) -> Result<TypeList, ClientError> {
        self.get_json(paths::TYPES).await
    }

    pub async fn deploy_type(
        &self,
        type_name: &str,
        module: impl Into<Bytes>,
    ) -> Result<DeploymentInfo, ClientError> {
        self.send_bytes(Method::PUT, &format_path(paths::TYPE, &[type_name]), module.into()).await
    }

    /// Like [`Self::deploy_type`], but `module` may lack methods of the current deployment.
    pub async fn force_deploy_type(
        &self,
        type_name: &str,
        module: impl Into<Bytes>,
    ) -> Result<DeploymentInfo, ClientError> {
        let path = format_path(paths::TYPE, &[type_name]) + FORCE_QUERY;
        self.send_bytes(Method::PUT, &path, module.into()).await
    }

    /// Deploys `module` to the cells of `selector`, and to those of the type's present canary.
    pub async fn deploy_canary(
        &self,
        type_name: &str,
        module: impl Into<Bytes>,
        selector: &CanarySelector,
        is_forced: bool,
    ) -> Result<DeploymentInfo, ClientError> {
        let path = format_canary_path(type_name, selector, is_forced);
        self.send_bytes(Method::PUT, &path, module.into()).await
    }

    /// Deploys each `(name, module)` of `types` unless a type of that name exists.
    pub async fn deploy_missing_types(
        &self,
        types: &[(&str, &'static [u8])],
    ) -> Result<(), ClientError> {
        let deployed = self.list_types().await?.types;
        for &(name, module) in types {
            if deployed.iter().all(|deployment| deployment.type_name != name) {
                self.deploy_type(name, module).await?;
            }
        }
        Ok(())
    }

    /// Returns one page of cell names.
    pub async fn list_cells(&self, query: &CellListQuery) -> Result<CellList, ClientError> {
        self.get_json(&append_query(paths::CELLS, query)).await
    }

    /// Returns one page of the cells that have errors.
    pub async fn list_failing_cells(
        &self,
        query: &FailingCellQuery,
    ) -> Result<FailingCellList, ClientError> {
        self.get_json(&append_query(paths::ERRORS, query)).await
    }

    /// Returns one page of the cells whose state matches `query`.
    pub async fn query_cells(&self, query: &CellStateQuery) -> Result<QueryPage, ClientError> {
        self.get_json(&append_query(paths::STATE, query)).await
    }

    pub async fn inspect_cell(&self, cell: &CellName) -> Result<CellInfo, ClientError> {
        self.get_json(&format_cell_path(paths::CELL, cell)).await
    }

    /// Returns one page of the state of `cell`.
    pub async fn read_state(
        &self,
        cell: &CellName,
        query: &StateQuery,
    ) -> Result<StateList, ClientError> {
        self.get_json(&append_query(&format_cell_path(paths::CELL_STATE, cell), query)).await
    }

    /// Returns the names of the series that `cell` has recorded.
    pub async fn list_series(&self, cell: &CellName) -> Result<SeriesList, ClientError> {
        self.get_json(&format_cell_path(paths::CELL_HISTORY, cell)).await
    }

    pub async fn read_history(
        &self,
        cell: &CellName,
        series: &str,
        query: &HistoryQuery,
    ) -> Result<History, ClientError> {
        validate_identifier("series name", series)?;
        let path = format!("{}/{series}", format_cell_path(paths::CELL_HISTORY, cell));
        self.get_json(&append_query(&path, query)).await
    }

    /// Clears the state, timers and events of `cell`, at most once. Fails with `conflict` while the
    /// cell has a pending one-shot timer or send.
    pub async fn delete_cell(&self, cell: &CellName) -> Result<CellVersion, ClientError> {
        self.administer_cell(cell, Method::DELETE, format_cell_path(paths::CELL, cell)).await
    }

    /// Like [`Self::delete_cell`], but drops pending timers. Pending sends are still delivered.
    pub async fn force_delete_cell(&self, cell: &CellName) -> Result<CellVersion, ClientError> {
        let path = format_cell_path(paths::CELL, cell) + FORCE_QUERY;
        self.administer_cell(cell, Method::DELETE, path).await
    }

    /// Makes the failed firing of `timer` due now, even if it is parked.
    pub async fn retry_timer(
        &self,
        cell: &CellName,
        timer: &str,
    ) -> Result<CellVersion, ClientError> {
        let path =
            format_path(paths::CELL_TIMER_RETRY, &[cell.type_name(), cell.instance_name(), timer]);
        self.administer_cell(cell, Method::POST, path).await
    }

    pub async fn cancel_timer(
        &self,
        cell: &CellName,
        timer: &str,
    ) -> Result<CellVersion, ClientError> {
        let path = format_path(paths::CELL_TIMER, &[cell.type_name(), cell.instance_name(), timer]);
        self.administer_cell(cell, Method::DELETE, path).await
    }

    /// Returns the newest `query.limit` entries that match, by default all. The timeout applies to each page.
    pub async fn list_audit_entries(
        &self,
        mut query: AuditQuery,
    ) -> Result<AuditList, ClientError> {
        let limit = query.limit.unwrap_or(u32::MAX);
        let mut list = AuditList { is_complete: true, ..AuditList::default() };
        loop {
            query.limit = Some(MAX_AUDIT_PAGE_LENGTH.min(limit - list.entries.len() as u32));
            let page: AuditList = self.get_json(&append_query(paths::AUDIT, &query)).await?;
            list.entries.extend(page.entries);
            list.is_complete &= page.is_complete;
            list.down_node_count = list.down_node_count.max(page.down_node_count);
            list.evicted_through_ms = list.evicted_through_ms.max(page.evicted_through_ms);
            if page.next.is_none() || list.entries.len() >= limit as usize {
                return Ok(AuditList { next: page.next, ..list });
            }
            query.after = page.next;
        }
    }

    /// Returns the MQTT clients in order of ID: all, or those that are offline or contain `search`.
    /// The timeout applies to each page.
    pub async fn list_clients(
        &self,
        offline: bool,
        search: Option<&str>,
    ) -> Result<ClientList, ClientError> {
        let mut query = ClientQuery { offline, search: search.map(str::to_owned), after: None };
        let mut list = ClientList { is_complete: true, ..ClientList::default() };
        loop {
            let page: ClientList = self.get_json(&append_query(paths::CLIENTS, &query)).await?;
            list.clients.extend(page.clients);
            list.is_complete &= page.is_complete;
            list.unreachable_nodes.extend(page.unreachable_nodes);
            list.unavailable_cell_count += page.unavailable_cell_count;
            query.after = page.next;
            if query.after.is_none() {
                list.clients.sort_by(|left, right| left.client_id.cmp(&right.client_id));
                list.unreachable_nodes.sort();
                list.unreachable_nodes.dedup();
                return Ok(list);
            }
        }
    }

    /// Deletes the MQTT client whose ID or key is `id`. Unless `is_forced`, a connected one is a `conflict`.
    pub async fn delete_client(
        &self,
        id: &str,
        is_forced: bool,
    ) -> Result<ClientInfo, ClientError> {
        let path = format_path(paths::CLIENT, &[id]) + if is_forced { FORCE_QUERY } else { "" };
        self.send_bytes(Method::DELETE, &path, Bytes::new()).await
    }

    /// Makes `cell` discard the sequences of `sender`, once.
    pub async fn reset_sender(
        &self,
        cell: &CellName,
        sender: &str,
    ) -> Result<SenderReset, ClientError> {
        let path =
            format_path(paths::CELL_SENDER, &[cell.type_name(), cell.instance_name(), sender]);
        self.administer_cell(cell, Method::DELETE, path).await
    }

    /// Sends a request with a message ID, so that it takes effect at most once.
    async fn administer_cell<T: DeserializeOwned>(
        &self,
        cell: &CellName,
        method: Method,
        path: String,
    ) -> Result<T, ClientError> {
        let version = match self.get_version(cell).await {
            // The request would create a deleted cell in order to store this error.
            Ok(0) => {
                let message = format!("cell {cell} does not exist; see `cellswarm cell list`");
                return Err(ErrorCode::UnknownCell.with_message(message).into());
            }
            // A send can have created the cell although its type is not deployed.
            Err(error) if error.get_code() == ErrorCode::UnknownType => 0,
            result => result?,
        };
        self.send_write(cell, version, method, &path, Bytes::new()).await
    }

    /// Replaces the state of `cell`, once. `value` is the cell's value in a backup.
    pub async fn restore_state(
        &self,
        cell: &CellName,
        value: Bytes,
        query: &StateRestorationQuery,
    ) -> Result<CellVersion, ClientError> {
        let path = append_query(&format_cell_path(paths::VALUE_STATE, cell), query);
        self.send_write(cell, self.get_version(cell).await?, Method::PUT, &path, value).await
    }

    /// Sends a request with a message ID. `cell` has reached `version`.
    async fn send_write<T: DeserializeOwned>(
        &self,
        cell: &CellName,
        version: u64,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        let identity = Identity::Assigned(self.sender.lease_sequence(cell.id(), version));
        let add_headers = |request| add_id_headers(request, &identity);
        parse_json(&self.send_request(method, path, body, add_headers).await?)
    }

    /// Sends `GET path`, and returns the response body.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, ClientError> {
        self.send_request(Method::GET, path, Bytes::new(), |request| request).await
    }

    /// Sends `GET path`, and parses the response as JSON.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.send_bytes(Method::GET, path, Bytes::new()).await
    }

    /// Like [`Self::send_bytes`], with `body` as JSON.
    pub async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let add_headers = |request: Builder| request.header(CONTENT_TYPE, "application/json");
        parse_json(&self.send_request(method, path, encode_json(body)?, add_headers).await?)
    }

    /// Sends a request without a message ID, and parses the response as JSON. It is retried after
    /// status 429 or 503 or a failure to connect, and after a lost response unless it is a `POST`.
    pub async fn send_bytes<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        parse_json(&self.send_request(method, path, body, |request| request).await?)
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        add_headers: impl Fn(Builder) -> Builder,
    ) -> Result<Bytes, ClientError> {
        let policy = match method {
            Method::GET => RetryPolicy::Read,
            Method::POST => RetryPolicy::Write,
            _ => RetryPolicy::IdempotentWrite,
        };
        let first_timeout =
            (self.timeout / 2).clamp(MIN_FIRST_WRITE_TIMEOUT, MAX_FIRST_WRITE_TIMEOUT);
        let (is_limited, is_slow) =
            (policy == RetryPolicy::IdempotentWrite, &AtomicBool::new(false));
        let send_attempt = |node: Arc<Node>, mut timeout: Duration| {
            if is_limited && !is_slow.load(Ordering::Relaxed) {
                timeout = timeout.min(first_timeout);
            }
            let request = add_headers(node.endpoint.build_request(method.clone(), path, timeout));
            let has_id = request.headers_ref().is_some_and(|map| map.contains_key(headers::SENDER));
            let (body, start_time) = (body.clone(), Instant::now());
            async move {
                let response = node.endpoint.fetch_response(request, body);
                if !is_limited {
                    return response.await;
                }
                let deadline = start_time + timeout + RESPONSE_MARGIN;
                let result = timeout_at(deadline, response).await.unwrap_or_else(|_| {
                    Err(node.endpoint.describe_invalid_response("the request has timed out"))
                });
                match result {
                    Err(ClientError::Rejected(_)) if start_time.elapsed() > timeout / 2 => {
                        is_slow.store(true, Ordering::Relaxed);
                    }
                    // Until its deadline, the node can commit this attempt over a later write.
                    Err(ClientError::Interrupted { .. }) if !has_id => sleep_until(deadline).await,
                    _ => {}
                }
                result
            }
        };
        let mut history = AttemptHistory::default();
        match self.dispatcher.run_attempts(policy, self.timeout, &mut history, send_attempt).await {
            Ok((_, body)) => Ok(body),
            Err(error) if policy == RetryPolicy::Read => Err(error),
            Err(error) => Err(history.classify_error(error)),
        }
    }
}

/// Returns the path and query of [`Client::deploy_canary`].
fn format_canary_path(type_name: &str, selector: &CanarySelector, is_forced: bool) -> String {
    let mut pairs =
        vec![("percent", selector.percent.to_string()), ("force", is_forced.to_string())];
    pairs.extend(selector.cells.iter().map(|pattern| ("cells", pattern.to_string())));
    append_query(&format_path(paths::TYPE_CANARY, &[type_name]), &pairs)
}

/// `query` must be a struct of scalar fields, or a list of pairs.
pub fn append_query(path: &str, query: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(query).expect("query types have only scalar fields");
    format!("{path}?{query}")
}
