//! Lists and deletes the swarm's MQTT clients.
//!
//! A page covers a range of positions. It merges the stored contacts of that range with the connections
//! that the live nodes report for it, which take precedence.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{ClientInfo, ClientList, ClientQuery, ClientState};
use cellswarm_control::Deadline;
use cellswarm_types::{CellError, ErrorCode, ReplicaId};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::SemaphorePermit;

use crate::MqttServer;
use crate::session_store::{ClientIdentity, ClientKey, Contact, SHARD_COUNT, read_contact_page};

const MAX_CONCURRENT_SCANS: usize = 16;
/// A page takes further shards until it has this many stored clients.
const MIN_FULL_PAGE_LENGTH: usize = 2000;
const MAX_CONCURRENT_QUERIES: usize = 64;
/// Each page of a zone that is cut off takes this long.
const MAX_SCAN_TIMEOUT: Duration = Duration::from_secs(2);
/// The replies of all nodes share this node's link.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_CONCURRENT_PAGES: usize = 2;

/// Orders clients by shard, and then by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClientPosition {
    shard_index: usize,
    key: u128,
}

impl From<ClientKey> for ClientPosition {
    fn from(client_key: ClientKey) -> Self {
        Self { shard_index: client_key.get_shard_index(), key: u128::from_be_bytes(client_key.0) }
    }
}

impl ClientPosition {
    const FIRST: Self = Self { shard_index: 0, key: 0 };

    fn get_successor(self) -> Option<Self> {
        match self.key.checked_add(1) {
            Some(key) => Some(Self { key, ..self }),
            None => Some(Self { shard_index: self.shard_index + 1, key: 0 })
                .filter(|next| next.shard_index < SHARD_COUNT),
        }
    }

    fn format_cursor(self) -> String {
        format!("{}-{:x}", self.shard_index, self.key)
    }

    fn parse_cursor(text: &str) -> Option<Self> {
        let (shard_index, key) = text.split_once('-')?;
        let shard_index = shard_index.parse().ok().filter(|&index| index < SHARD_COUNT)?;
        Some(Self { shard_index, key: u128::from_str_radix(key, 16).ok()? })
    }
}

/// What a node knows about one of its connections.
#[derive(Serialize, Deserialize)]
pub struct ConnectionReport {
    pub client_key: ClientKey,
    pub identity: ClientIdentity,
    /// False once the connection has closed, while the node still stores that.
    pub is_open: bool,
    pub is_persistent: bool,
    /// The time since its last packet.
    pub idle_ms: u64,
}

struct StoredPage {
    range: RangeInclusive<ClientPosition>,
    contacts: Vec<Contact>,
    unavailable_cell_count: u32,
}

fn format_key(client_key: ClientKey) -> String {
    format!("{:032x}", u128::from_be_bytes(client_key.0))
}

fn parse_key(text: &str) -> Option<ClientKey> {
    let key = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32)?;
    Some(ClientKey(key.to_be_bytes()))
}

impl MqttServer {
    /// Returns one page of the clients that match `query`.
    pub async fn list_clients(
        &self,
        query: &ClientQuery,
        deadline: Deadline,
    ) -> Result<ClientList, CellError> {
        let start = query.after.as_deref().map(ClientPosition::parse_cursor);
        let start = start.unwrap_or(Some(ClientPosition::FIRST)).ok_or_else(|| {
            ErrorCode::InvalidRequest
                .with_message("after must be the \"next\" of the previous page")
        })?;
        let (mut list, next) = self.read_client_page(start, SHARD_COUNT, deadline).await?;
        let search = query.search.as_deref().unwrap_or_default().to_lowercase();
        list.clients.retain(|client| {
            let mut names = [&client.client_id, &client.token_name].into_iter();
            !(query.offline && client.is_connected)
                && (search.is_empty() || names.any(|name| name.to_lowercase().contains(&search)))
        });
        Ok(ClientList { next: next.map(ClientPosition::format_cursor), ..list })
    }

    /// Deletes the client whose key or client ID is `id`, and returns its last state.
    pub async fn delete_client(
        self: &Arc<Self>,
        id: &str,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<ClientInfo, CellError> {
        let client = self.find_client(id, deadline).await?;
        if !is_forced && matches!(client.state, ClientState::Connected | ClientState::Unknown) {
            return Err(ErrorCode::Conflict.with_message(format!(
                "client \"{}\" {} connected to {}; --force (?force=true) disconnects it, and drops \
                 its subscriptions, waiting commands and will",
                client.client_id,
                if client.is_connected { "is" } else { "may be" },
                client.node.unwrap_or_default()
            )));
        }
        let client_key = parse_key(&client.key).expect("a listed key is valid");
        // In its own task, a committed deletion is announced even if the request has ended.
        let deletion = tokio::spawn(self.clone().delete_record(client_key));
        deadline
            .run("deleting the client", deletion)
            .await?
            .expect("a panic aborts the process")?;
        Ok(client)
    }

    async fn find_client(&self, id: &str, deadline: Deadline) -> Result<ClientInfo, CellError> {
        let create_unavailable_error = || {
            ErrorCode::Unavailable.with_message(
                "a session cell did not answer, so nothing was deleted; retry, or name the client \
                 by its key from `cellswarm client list --json`",
            )
        };
        let read_client = async |client_key: ClientKey| {
            let (position, key) = (ClientPosition::from(client_key), format_key(client_key));
            match self.read_client_page(position, position.shard_index + 1, deadline).await?.0 {
                page if page.unavailable_cell_count > 0 => Err(create_unavailable_error()),
                page => Ok(page.clients.into_iter().find(|client| client.key == key)),
            }
        };
        if let Some(client_key) = parse_key(id)
            && let Some(client) = read_client(client_key).await?
        {
            return Ok(client);
        }
        let (mut matches, mut next) = (Vec::new(), Some(ClientPosition::FIRST));
        while let Some(start) = next {
            let _permit = self.acquire_listing_permit(deadline).await?;
            let page = self.read_stored_page(start, SHARD_COUNT, deadline).await;
            if page.unavailable_cell_count > 0 {
                return Err(create_unavailable_error());
            }
            next = page.range.end().get_successor();
            let contacts = page.contacts.into_iter().filter(|it| it.client_key.has_client_id(id));
            matches
                .extend(contacts.filter_map(|it| Some((it.client_key, it.identity?.token_name))));
        }
        let client = match &matches[..] {
            [] => None,
            [(client_key, _)] => read_client(*client_key).await?,
            _ => {
                let names =
                    matches.iter().map(|(key, name)| format!("{} ({name})", format_key(*key)));
                return Err(ErrorCode::Conflict.with_message(format!(
                    "{} tokens have a client \"{id:.80}\"; name one by its key: {:.1000}",
                    matches.len(),
                    Vec::from_iter(names).join(", ")
                )));
            }
        };
        client.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "no client has the ID or key \"{id:.80}\"; see `cellswarm client list`"
            ))
        })
    }

    async fn acquire_listing_permit(
        &self,
        deadline: Deadline,
    ) -> Result<SemaphorePermit<'_>, CellError> {
        let permit =
            deadline.run("waiting for other listings", self.listing_permits.acquire()).await?;
        Ok(permit.expect("the semaphore is never closed"))
    }

    /// Returns the clients from `start` on, in shards below `end_shard_index`, and the next position.
    async fn read_client_page(
        &self,
        start: ClientPosition,
        end_shard_index: usize,
        deadline: Deadline,
    ) -> Result<(ClientList, Option<ClientPosition>), CellError> {
        let _permit = self.acquire_listing_permit(deadline).await?;
        let StoredPage { range, contacts, unavailable_cell_count } =
            self.read_stored_page(start, end_shard_index, deadline).await;
        let members = self.control.swarm.get_members();
        let names: HashMap<_, _> =
            members.iter().map(|member| (member.profile.replica, &member.profile.name)).collect();
        let (reports, mut silent_nodes) = self.collect_connections(&range, deadline).await;
        let reporting_nodes = HashSet::<_>::from_iter(reports.iter().map(|(node, _)| *node));
        let now = self.control.node().read_clock().calendar.unix_ms;
        let mut clients = BTreeMap::new();
        let mut add_client = |client_key, identity, state, node, last_seen_ms, is_persistent| {
            let ClientIdentity { client_id, token_name } = identity;
            clients
                .entry(ClientPosition::from(client_key))
                .or_insert_with(|| ClientInfo {
                    client_id,
                    token_name,
                    key: format_key(client_key),
                    is_connected: state == ClientState::Connected,
                    state,
                    node: names.get(&node).map(|&name| name.clone()),
                    last_seen_ms,
                    is_persistent,
                })
                .state
        };
        let mut reports = Vec::from_iter(
            reports.into_iter().flat_map(|(node, list)| list.into_iter().map(move |it| (node, it))),
        );
        reports.sort_by_key(|(_, report)| (!report.is_open, report.idle_ms));
        for (node, report) in reports {
            let ConnectionReport { client_key, identity, is_open, is_persistent, idle_ms } = report;
            let state = if is_open { ClientState::Connected } else { ClientState::Disconnected };
            let last_seen_ms = now.saturating_sub(idle_ms);
            add_client(client_key, identity, state, node, last_seen_ms, is_persistent);
        }
        for Contact { client_key, identity, last_contact: contact } in contacts {
            let Some(identity) = identity else { continue };
            let (state, time_ms) = match contact.state {
                ClientState::Connected if reporting_nodes.contains(&contact.node) => {
                    (ClientState::Lost, now)
                }
                ClientState::Connected => (ClientState::Unknown, contact.unix_ms),
                state => (state, contact.unix_ms),
            };
            if add_client(client_key, identity, state, contact.node, time_ms, contact.is_persistent)
                == ClientState::Unknown
            {
                silent_nodes.insert(contact.node);
            }
        }
        let get_name = |node| names.get(node).map_or(node.to_string(), |&name| name.clone());
        let list = ClientList {
            clients: clients.into_values().collect(),
            is_complete: silent_nodes.is_empty() && unavailable_cell_count == 0,
            unreachable_nodes: silent_nodes.iter().map(get_name).collect(),
            unavailable_cell_count,
            next: None,
        };
        Ok((list, range.end().get_successor()))
    }

    async fn read_stored_page(
        &self,
        start: ClientPosition,
        end_shard_index: usize,
        deadline: Deadline,
    ) -> StoredPage {
        let timeout = (deadline.get_remaining_time() / 2).min(MAX_SCAN_TIMEOUT);
        let scan_deadline = Deadline::after(timeout);
        let mut page =
            StoredPage { range: start..=start, contacts: Vec::new(), unavailable_cell_count: 0 };
        let mut next = start;
        loop {
            // A shard that needs several pages is read alone, or its successors would be read each time.
            let scan_count = if next.key == 0 { MAX_CONCURRENT_SCANS } else { 1 };
            let shards = next.shard_index..end_shard_index.min(next.shard_index + scan_count);
            let after = next.key.checked_sub(1).map(|key| ClientKey(key.to_be_bytes()));
            let read_shard = |index| read_contact_page(&self.control, index, after, scan_deadline);
            let results = join_all(shards.clone().map(read_shard)).await;
            for (shard_index, result) in shards.clone().zip(results) {
                page.unavailable_cell_count += u32::from(result.is_err());
                let (contacts, has_more) = result.unwrap_or_default();
                let last = contacts.last().filter(|_| has_more);
                let end = last.map(|contact| contact.client_key.into());
                page.range = start..=end.unwrap_or(ClientPosition { shard_index, key: u128::MAX });
                page.contacts.extend(contacts);
                if has_more {
                    return page;
                }
            }
            if shards.end == end_shard_index
                || page.contacts.len() >= MIN_FULL_PAGE_LENGTH
                || scan_deadline.get_remaining_time() < timeout * 3 / 4
            {
                return page;
            }
            next = ClientPosition { shard_index: shards.end, key: 0 };
        }
    }

    /// Returns the reports of the live nodes, and those of them that did not answer.
    async fn collect_connections(
        &self,
        range: &RangeInclusive<ClientPosition>,
        deadline: Deadline,
    ) -> (Vec<(ReplicaId, Vec<ConnectionReport>)>, BTreeSet<ReplicaId>) {
        let query_node = |node| async move {
            let timeout = (deadline.get_remaining_time() * 3 / 4).min(MAX_QUERY_TIMEOUT);
            (node, self.query_connections(node, range.clone(), timeout).await)
        };
        let mut replies = stream::iter(self.list_live_nodes())
            .map(query_node)
            .buffer_unordered(MAX_CONCURRENT_QUERIES);
        let (mut reports, mut silent_nodes) = (Vec::new(), BTreeSet::new());
        while let Some((node, reply)) = replies.next().await {
            match reply {
                Ok(connections) => reports.push((node, connections)),
                Err(_) => _ = silent_nodes.insert(node),
            }
        }
        (reports, silent_nodes)
    }
}
