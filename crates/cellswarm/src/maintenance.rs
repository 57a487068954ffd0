//! The requests and the waiting that `drain`, `decommission` and `reboot` share.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    MemberActivity, MemberInfo, MemberMode, ModeSetting, StopCheck, StopCheckRequest,
};
use cellswarm_client::{Client, ClientConfig, ClientError, Method, Protocol};
use tokio::time::{Instant, sleep};

use crate::connection::ConnectionArguments;
use crate::parsers::parse_seconds;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct MaintenanceArguments {
    /// Time limit of each wait for the swarm
    #[arg(long, value_name = "SECONDS", default_value = "900", value_parser = parse_seconds)]
    wait_timeout: Duration,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl MaintenanceArguments {
    pub fn create_client(&self) -> Result<MaintenanceClient> {
        let client = self.connection.create_client()?;
        Ok(MaintenanceClient { client, wait_timeout: self.wait_timeout })
    }

    pub fn resolve_config(&self) -> Result<ClientConfig> {
        self.connection.resolve_config()
    }

    /// Once it has listed the members, this client falls back to their addresses if `--url` fails.
    pub fn create_client_with_fallback(&self) -> Result<MaintenanceClient> {
        let config = ClientConfig { protocol: Protocol::Http, ..self.connection.resolve_config()? };
        Ok(MaintenanceClient { client: Client::new(config)?, wait_timeout: self.wait_timeout })
    }
}

#[derive(Clone)]
pub struct MaintenanceClient {
    pub client: Client,
    pub wait_timeout: Duration,
}

impl MaintenanceClient {
    pub async fn set_mode(&self, name: &str, mode: MemberMode) -> Result<()> {
        let path = format_path(paths::MEMBER_MODE, &[name]);
        self.client.send_json::<ModeSetting>(Method::PUT, &path, &ModeSetting { mode }).await?;
        Ok(())
    }

    pub async fn get_activity(&self, name: &str) -> Result<MemberActivity> {
        Ok(self.client.get_json(&format_path(paths::MEMBER, &[name])).await?)
    }

    pub async fn check_stop(&self, members: &[MemberInfo]) -> Result<StopCheck> {
        let request = StopCheckRequest { nodes: list_names(members) };
        Ok(self.client.send_json(Method::POST, paths::STOP_CHECK, &request).await?)
    }

    /// Returns when the node hosts no cell.
    pub async fn drain_node(&self, name: &str) -> Result<MemberActivity> {
        self.set_mode(name, MemberMode::Draining).await?;
        let drained_boot = RefCell::new(None);
        self.wait_until(async || {
            let activity @ MemberActivity { hosted_cell_count, .. } =
                self.get_activity(name).await?;
            // A restart ends the mode.
            let boot = Some((activity.replica_id.clone(), activity.boot_count));
            if *drained_boot.borrow() != boot {
                self.set_mode(name, MemberMode::Draining).await?;
                drained_boot.replace(boot);
            }
            ensure!(hosted_cell_count == 0, "{name} still hosts {hosted_cell_count} cells");
            Ok(activity)
        })
        .await
    }

    /// Repeats `check` until it succeeds, the swarm refuses it, or `wait_timeout` has passed.
    pub async fn wait_until<T>(&self, check: impl AsyncFn() -> Result<T>) -> Result<T> {
        let start_time = Instant::now();
        loop {
            let error = match check().await {
                Err(error) if error.downcast_ref().is_none_or(ClientError::is_transient) => error,
                result => return result,
            };
            if start_time.elapsed() >= self.wait_timeout {
                return Err(error.context(format!("timed out after {:?}", self.wait_timeout)));
            }
            sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }
}

pub fn list_names(members: &[MemberInfo]) -> Vec<String> {
    members.iter().map(|member| member.name.clone()).collect()
}

pub fn find_member(members: &[MemberInfo], name: &str) -> Result<MemberInfo> {
    let member = members.iter().find(|member| member.name == name).cloned();
    Ok(member.ok_or_else(|| cellswarm_control::create_unknown_member_error(name))?)
}
