//! Asks one node for its state at its own HTTP address, which works while it reaches no peer.

use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{MemberActivity, MemberInfo, WAITING_HEALTH_STATUS};
use cellswarm_client::{Client, ClientConfig, Protocol};
use serde_json::Value;
use tokio::time::timeout;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A member that is down delays `doctor` and `reboot` by this much.
const WAITING_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeState {
    Unreachable,
    /// It has this release or a later one, and may not convert its disk yet.
    Waiting,
    Running(MemberActivity),
}

impl NodeState {
    pub fn runs_without_cluster_version(&self) -> bool {
        matches!(self, Self::Running(activity) if activity.cluster_version.is_none())
    }
}

pub struct MemberProbe {
    pub client: Client,
    name: String,
}

impl MemberProbe {
    /// Uses the token and the scheme of `config`.
    pub fn new(config: &ClientConfig, member: &MemberInfo) -> Result<Self> {
        let name = member.name.clone();
        let address = member.http_address.as_ref();
        let address = address.with_context(|| format!("{name} has no HTTP address"))?;
        let is_plain = config.urls.iter().all(|url| url.starts_with("http://"));
        let client = Client::new(ClientConfig {
            urls: vec![format!("{}://{address}", if is_plain { "http" } else { "https" })],
            timeout: PROBE_TIMEOUT,
            protocol: Protocol::Http,
            use_direct_routing: false,
            ..config.clone()
        })?;
        Ok(Self { client, name })
    }

    pub async fn is_waiting(&self) -> Result<bool> {
        Ok(self.client.get_json::<Value>(paths::HEALTH).await?["status"] == WAITING_HEALTH_STATUS)
    }

    pub async fn read_activity(&self) -> Result<MemberActivity> {
        Ok(self.client.get_json(&format_path(paths::MEMBER, &[&self.name])).await?)
    }

    pub async fn read_state(&self) -> NodeState {
        match self.is_waiting().await {
            Ok(true) => NodeState::Waiting,
            Ok(false) => {
                self.read_activity().await.map_or(NodeState::Unreachable, NodeState::Running)
            }
            Err(_) => NodeState::Unreachable,
        }
    }
}

/// Returns the names of those of `members` that answer that they wait for the upgrade.
pub async fn list_waiting_names(config: &ClientConfig, members: &[&MemberInfo]) -> Vec<String> {
    let probes = members.iter().filter_map(|member| MemberProbe::new(config, member).ok());
    let checks = probes.map(async |probe| {
        let is_waiting = timeout(WAITING_CHECK_TIMEOUT, probe.is_waiting()).await;
        is_waiting.ok()?.ok()?.then_some(probe.name)
    });
    futures_util::future::join_all(checks).await.into_iter().flatten().collect()
}
