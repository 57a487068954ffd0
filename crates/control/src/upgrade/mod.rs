//! Reports the members' releases, and raises the cluster version in two phases.
//!
//! # Invariant
//!
//! The catalog names a version only after every member has stored it as required, which excludes
//! earlier releases from its disk and its sessions. Only then does any node write that version.

mod waiting;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{Finding, MemberRelease, Severity, UpgradeState, UpgradeStatus};
use cellswarm_membership::{Member, Mode};
use cellswarm_types::version::{ClusterVersion, Versions, get_max_cluster_version};
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};
use futures_util::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
pub use waiting::WaitingNode;

use crate::peer_service::MAX_CONCURRENT_MEMBER_CALLS;
use crate::{CatalogStore, Deadline, PeerService, ServiceId, Swarm, describe_member};

const CLUSTER_VERSION_KEY: &str = "cluster-version";
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LISTED_NAMES: usize = 10;

/// Raises a member's versions. With [`Versions::INITIAL`] it only reads them.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaiseVersions(Versions);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VersionReport {
    stored: Versions,
    max: ClusterVersion,
}

impl PeerService for RaiseVersions {
    const ID: ServiceId = ServiceId::RaiseVersions;
    type Reply = VersionReport;
}

/// Follows and raises the cluster version.
pub struct UpgradeService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
}

impl UpgradeService {
    pub(crate) fn new(swarm: &Swarm, catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone(), catalog: catalog.clone() })
    }

    pub(crate) fn start_upgrade_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_version_request);
        tokio::spawn(self.clone().follow_cluster_version());
    }

    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus, CellError> {
        self.exchange_versions(Versions::INITIAL).await
    }

    /// Raises the cluster version to that of the members' release. It can be repeated.
    pub async fn finalize_upgrade(&self, deadline: Deadline) -> Result<UpgradeStatus, CellError> {
        let status = self.get_upgrade_status().await?;
        if status.state == UpgradeState::Finalized {
            return Ok(status);
        }
        let version = find_highest_version(&status.members).unwrap_or(status.cluster_version);
        // After the first phase has ended on all members, an absent one no longer matters.
        if status.cluster_version < version {
            if let Some(obstacle) = describe_blocking_members(&status.members) {
                return Err(ErrorCode::Conflict.with_message(obstacle));
            }
            // The second phase needs the catalog, and the first one cannot be undone.
            self.catalog.refresh_catalog(deadline).await?;
            self.require_version(version, deadline).await?;
        }
        self.catalog
            .update_catalog(deadline, |entries| {
                if entries.get(CLUSTER_VERSION_KEY) < Some(version) {
                    entries.insert(CLUSTER_VERSION_KEY, &version);
                }
                Ok(())
            })
            .await?;
        self.exchange_versions(Versions::new_finalized(version)).await
    }

    /// Returns when `version` is required by every member, including those that join meanwhile.
    async fn require_version(
        &self,
        version: ClusterVersion,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let request = RaiseVersions(Versions { required: version, ..Versions::INITIAL });
        let mut confirmed = BTreeSet::new();
        loop {
            let mut members = self.list_current_members();
            members.retain(|member| !confirmed.contains(&member.profile.replica));
            if members.is_empty() {
                return Ok(());
            }
            let replies = self.swarm.call_members(&members, &request, deadline).await?;
            confirmed.extend(replies.into_iter().map(|(replica, _)| replica));
        }
    }

    /// Sends `versions` to the live members, and describes their replies.
    async fn exchange_versions(&self, versions: Versions) -> Result<UpgradeStatus, CellError> {
        let (members, request) = (&self.list_current_members(), &RaiseVersions(versions));
        let call_member = |index: usize| async move {
            let member = Some(&members[index]).filter(|member| member.is_alive())?;
            let (replica, deadline) = (member.profile.replica, Deadline::after(QUERY_TIMEOUT));
            self.swarm.call_service(replica, request, Priority::Live, deadline).await.ok()
        };
        let calls = stream::iter(0..members.len()).map(call_member);
        let reports: Vec<_> = calls.buffered(MAX_CONCURRENT_MEMBER_CALLS).collect().await;
        let local = self.swarm.node.get_versions().await?;
        let required_version = reports
            .iter()
            .flatten()
            .map(|report| report.stored.required)
            .fold(local.required, u16::max);
        let members = members.iter().zip(reports);
        let members = members.map(|(member, report)| describe_release(member, report)).collect();
        Ok(build_status(local.cluster, required_version, members))
    }

    /// Returns a finding while this node's release has a version that the swarm does not write.
    pub(crate) async fn diagnose_upgrade(&self) -> Option<Finding> {
        if self.swarm.node.get_versions().await.ok()?.cluster == get_max_cluster_version() {
            return None;
        }
        let UpgradeStatus { cluster_version, advice, .. } = self.get_upgrade_status().await.ok()?;
        Some(Finding {
            severity: Severity::Warning,
            code: "unfinished_upgrade".into(),
            message: format!(
                "An upgrade is not finalized: the cluster version is {cluster_version}"
            ),
            remedy: advice,
        })
    }

    fn list_current_members(&self) -> Vec<Member> {
        self.swarm
            .get_members()
            .iter()
            .filter(|member| member.mode != Mode::Removed)
            .cloned()
            .collect()
    }

    async fn follow_cluster_version(self: Arc<Self>) {
        let mut catalog = self.catalog.watch_catalog();
        catalog.mark_changed();
        while catalog.changed().await.is_ok() {
            let Some(version) = self.catalog.get_catalog().entries.get(CLUSTER_VERSION_KEY) else {
                continue;
            };
            if let Err(error) =
                self.swarm.node.raise_versions(Versions::new_finalized(version)).await
            {
                tracing::error!(%error, "this node cannot adopt the catalog's cluster version");
            }
        }
    }

    async fn handle_version_request(
        self: Arc<Self>,
        _caller: ReplicaId,
        RaiseVersions(versions): RaiseVersions,
    ) -> Result<VersionReport, CellError> {
        let storing = self.swarm.node.raise_versions(versions);
        Deadline::after(STORE_TIMEOUT).run("storing the cluster version", storing).await??;
        Ok(VersionReport {
            stored: self.swarm.node.get_versions().await?,
            max: get_max_cluster_version(),
        })
    }
}

fn describe_release(member: &Member, report: Option<VersionReport>) -> MemberRelease {
    MemberRelease {
        member: describe_member(member),
        release: member.profile.software_version.clone(),
        cluster_version: report.map(|report| report.stored.cluster),
        max_cluster_version: report.map(|report| report.max),
    }
}

fn find_highest_version(members: &[MemberRelease]) -> Option<ClusterVersion> {
    members.iter().filter_map(|member| member.max_cluster_version).max()
}

fn format_names(
    members: &[MemberRelease],
    is_included: impl Fn(&MemberRelease) -> bool,
) -> Option<String> {
    let included = members.iter().filter(|member| is_included(member));
    let names: Vec<_> = included.map(|release| release.member.name.as_str()).collect();
    match names.split_at_checked(MAX_LISTED_NAMES) {
        Some((first, rest @ [_, ..])) => {
            Some(format!("{} and {} more", first.join(", "), rest.len()))
        }
        _ => (!names.is_empty()).then(|| names.join(", ")),
    }
}

/// Describes the members that prevent the first phase.
fn describe_blocking_members(members: &[MemberRelease]) -> Option<String> {
    let highest = find_highest_version(members)?;
    let outdated =
        format_names(members, |member| member.max_cluster_version.is_some_and(|max| max < highest));
    let outdated = outdated.map(|names| {
        format!(
            "The release of {names} lacks cluster version {highest}. Install the new release there, \
             and restart with `cellswarm reboot`."
        )
    });
    let absent =
        format_names(members, |member| member.max_cluster_version.is_none()).map(|names| {
            format!(
                "No answer came from {names}. Start each with the new release, or remove it with \
             `cellswarm decommission --dead`."
            )
        });
    [outdated, absent].into_iter().flatten().reduce(|first, second| format!("{first} {second}"))
}

fn build_status(
    cluster_version: ClusterVersion,
    required_version: ClusterVersion,
    members: Vec<MemberRelease>,
) -> UpgradeStatus {
    let highest = find_highest_version(&members).unwrap_or(cluster_version);
    let lowest =
        members.iter().filter_map(|member| member.cluster_version).fold(cluster_version, u16::min);
    let obstacle = describe_blocking_members(&members);
    let (state, advice) = match obstacle {
        _ if lowest >= highest => (UpgradeState::Finalized, "No upgrade is pending.".into()),
        _ if required_version > lowest => (
            UpgradeState::Finalizing,
            obstacle.map_or_else(String::new, |obstacle| obstacle + " ")
                + "Run `cellswarm upgrade finalize` again. A downgrade now needs a backup.",
        ),
        Some(obstacle) => (UpgradeState::Mixed, obstacle),
        None => (
            UpgradeState::Ready,
            format!(
                "Run `cellswarm upgrade finalize` to start cluster version {highest}. Until then, a \
                 downgrade is a rolling restart."
            ),
        ),
    };
    UpgradeStatus { state, cluster_version, required_version, advice, members }
}
