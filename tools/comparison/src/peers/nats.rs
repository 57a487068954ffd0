//! The NATS server's configuration, and a JetStream stream per group as a key-value store.
//!
//! A stream with one message per subject is what a JetStream KV bucket is. Using it directly keeps
//! the subjects short. The leader answers a read alone, without confirming its leadership.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use async_nats::{Client, ConnectOptions, HeaderMap};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};

use super::layout::{Group, Member};
use super::store::{Entry, Store};
use crate::scenario::Scenario;

const NO_MESSAGE_ERROR: u64 = 10037;
const WRONG_SEQUENCE_ERROR: u64 = 10071;

/// Returns the configuration file of the one server on the node of `member`.
pub fn build_config(
    groups: &[Group],
    member: &Member,
    data_directory: &Path,
    scenario: &Scenario,
) -> String {
    let own_groups = groups.iter().filter(|group| group.members.contains(member));
    let tags: Vec<_> = own_groups.map(|group| get_stream_name(group.index)).collect();
    let members = groups.iter().flat_map(|group| &group.members).filter(|other| *other != member);
    let routes: std::collections::BTreeSet<_> =
        members.map(|other| format!("nats://{}", other.peer_address)).collect();
    let mut config = json!({
        "server_name": member.name,
        "server_tags": tags,
        "listen": member.client_address,
        "jetstream": {"store_dir": data_directory, "sync_interval": "always"},
        "cluster": {
            "name": "comparison",
            "listen": member.peer_address,
            "routes": routes,
            "compression": if scenario.has_board_links { "s2_fast" } else { "off" },
        },
    });
    if scenario.has_devices {
        config["mqtt"] =
            json!({"listen": member.mqtt_address, "stream_replicas": groups[0].members.len()});
    }
    format!("{config:#}")
}

/// Fails until every member has joined the cluster, so the caller retries.
pub async fn create_stream(group: &Group) -> Result<Nats> {
    let store = Nats::connect(group.members[0].client_address, group.index).await?;
    let name = &store.stream_name;
    let config = json!({
        "name": name,
        "subjects": [format!("{name}.*")],
        "storage": "file",
        "max_msgs_per_subject": 1,
        "num_replicas": group.members.len(),
        "placement": {"tags": [name]},
    });
    ensure_success(&store.call_api("CREATE", config).await?)?;
    Ok(store)
}

/// Makes the first member the stream's leader. Fails until that has happened.
pub async fn prepare_group(group: &Group) -> Result<()> {
    let store = create_stream(group).await?;
    let name = &store.stream_name;
    let leader = store.call_api("INFO", json!({})).await?["cluster"]["leader"].take();
    if leader == group.members[0].name {
        return Ok(());
    }
    store.call_api("LEADER.STEPDOWN", json!({})).await?;
    bail!("the leader of stream {name} is {leader}, expected {}", group.members[0].name)
}

fn get_stream_name(group_index: usize) -> String {
    format!("g{group_index}")
}

pub fn ensure_success(response: &Value) -> Result<()> {
    ensure!(response["error"].is_null(), "JetStream answered {}", response["error"]);
    Ok(())
}

pub async fn send_api_request(client: &Client, operation: &str, request: Value) -> Result<Value> {
    let response =
        client.request(format!("$JS.API.{operation}"), request.to_string().into()).await?;
    Ok(serde_json::from_slice(&response.payload)?)
}

pub struct Nats {
    client: Client,
    stream_name: String,
}

impl Nats {
    async fn call_api(&self, operation: &str, request: Value) -> Result<Value> {
        send_api_request(&self.client, &format!("STREAM.{operation}.{}", self.stream_name), request)
            .await
    }
}

impl Store for Nats {
    async fn connect(address: SocketAddr, group_index: usize) -> Result<Self> {
        let options = ConnectOptions::new().ignore_discovered_servers().custom_inbox_prefix("i");
        let client = options.connect(address.to_string()).await?;
        Ok(Self { client, stream_name: get_stream_name(group_index) })
    }

    async fn read_key(&self, key: &str) -> Result<Entry> {
        let request = json!({"last_by_subj": format!("{}.{key}", self.stream_name)});
        let response = self.call_api("MSG.GET", request).await?;
        if response["error"]["err_code"] == NO_MESSAGE_ERROR {
            return Ok(Entry::default());
        }
        ensure_success(&response)?;
        let message = &response["message"];
        Ok(Entry {
            revision: message["seq"].as_u64().context("the message has no sequence")?,
            value: BASE64_STANDARD.decode(message["data"].as_str().unwrap_or_default())?,
        })
    }

    async fn swap_value(&self, key: &str, revision: u64, value: &[u8]) -> Result<Option<u64>> {
        let mut headers = HeaderMap::new();
        headers.insert("Nats-Expected-Last-Subject-Sequence", revision.to_string());
        let subject = format!("{}.{key}", self.stream_name);
        let reply = self.client.request_with_headers(subject, headers, value.to_vec().into());
        let response: Value = serde_json::from_slice(&reply.await?.payload)?;
        if response["error"]["err_code"] == WRONG_SEQUENCE_ERROR {
            return Ok(None);
        }
        ensure_success(&response)?;
        Ok(Some(response["seq"].as_u64().context("the acknowledgement has no sequence")?))
    }
}
