//! Describes members, changes their mode and removes them, from any node. Only a member itself can
//! gossip its mode.

mod stop_check;

use std::sync::Arc;

use cellswarm_api::{MemberActivity, MemberInfo, MemberMode, MemberSelection, StopCheck};
use cellswarm_membership::{Liveness, Member, Mode, normalize_label};
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::executable_hash::get_executable_hash;
use crate::{CellDirectory, Deadline, PeerService, ServiceId, Swarm};

pub fn describe_member(member: &Member) -> MemberInfo {
    let status = match (member.liveness, member.mode) {
        (_, Mode::Removed) => "removed",
        (Liveness::Evicted, _) => "evicted",
        (Liveness::Down | Liveness::Unconfirmed, _) => "down",
        (Liveness::Alive, Mode::Active | Mode::Degraded { .. }) => "alive",
        (Liveness::Alive, Mode::Draining) => "draining",
        (Liveness::Alive, Mode::Decommissioning) => "decommissioning",
    };
    let profile = member.profile.clone();
    MemberInfo {
        name: profile.name,
        status: status.into(),
        degradation: member.get_degradation().map(|cause| cause.get_name().into()),
        power: profile.power.unwrap_or_default(),
        rack: profile.rack.unwrap_or_default(),
        zone: profile.zone.unwrap_or_default(),
        weight: profile.weight,
        replica_id: profile.replica.to_string(),
        address: profile.node_address.to_string(),
        http_address: profile.http_address.map(|address| address.to_string()),
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryActivity {
    name: String,
}

impl PeerService for QueryActivity {
    const ID: ServiceId = ServiceId::QueryActivity;
    type Reply = MemberActivity;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveReplicas(pub Vec<ReplicaId>);

impl PeerService for RemoveReplicas {
    const ID: ServiceId = ServiceId::RemoveReplica;
    type Reply = ();
}

impl PeerService for MemberMode {
    const ID: ServiceId = ServiceId::SetMode;
    type Reply = ();
}

/// Drains, removes and inspects members.
pub struct MemberService {
    swarm: Swarm,
    directory: Arc<CellDirectory>,
    start_time: std::time::Instant,
}

impl MemberService {
    pub(crate) fn new(swarm: &Swarm, directory: &Arc<CellDirectory>) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            directory: directory.clone(),
            start_time: std::time::Instant::now(),
        })
    }

    pub(crate) fn start_member_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_mode_change);
        self.swarm.register_service(self, Self::handle_activity_query);
        self.swarm.register_service(self, Self::handle_replica_removal);
        self.swarm.register_service(self, Self::handle_vote_ability_query);
        self.swarm.register_service(self, Self::handle_stop_check);
    }

    /// Returns when the member has entered `mode`. Its cells move afterwards.
    pub async fn set_member_mode(
        &self,
        name: &str,
        mode: MemberMode,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let member = self.swarm.find_member(name)?;
        if mode == MemberMode::Decommissioning {
            self.swarm.list_remaining_members(&[member.profile.replica])?;
        }
        self.swarm.call_service(member.profile.replica, &mode, Priority::Live, deadline).await
    }

    pub async fn get_member_activity(
        &self,
        name: &str,
        deadline: Deadline,
    ) -> Result<MemberActivity, CellError> {
        let replica = self.swarm.find_member(name)?.profile.replica;
        self.swarm
            .call_service(
                replica,
                &QueryActivity { name: name.to_owned() },
                Priority::Live,
                deadline,
            )
            .await
    }

    /// Returns the names of the selected members when their removal is durable on every other live
    /// member. Repeating it completes an interrupted removal.
    pub async fn remove_members(
        &self,
        selection: &MemberSelection,
        deadline: Deadline,
    ) -> Result<Vec<String>, CellError> {
        let selected = self.select_members(selection)?;
        let replicas: Vec<_> = selected.iter().map(|member| member.profile.replica).collect();
        self.swarm.list_remaining_members(&replicas)?;
        let list_names = |is_included: fn(&Member) -> bool| -> Vec<String> {
            let included = selected.iter().filter(|member| is_included(member));
            included.map(|member| member.profile.name.clone()).collect()
        };
        let check_stop = async |names: &[String]| match names {
            [] => Ok(StopCheck::default()),
            _ => self.check_stop(names, deadline).await,
        };
        let live_names = list_names(Member::is_alive);
        let cell_count = check_stop(&live_names).await?.cell_count;
        if cell_count > 0 {
            return Err(ErrorCode::Conflict.with_message(format!(
                "{} is alive and votes in {cell_count} cells; run `cellswarm decommission` without --dead",
                live_names.join(", "),
            )));
        }
        let names = list_names(|member| member.mode != Mode::Removed);
        let blocking_cell_count = check_stop(&names).await?.blocking_cell_count;
        if blocking_cell_count > 0 {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "{blocking_cell_count} cells have no current majority without {}; start the nodes \
                 that are down, or see `cellswarm recover`",
                names.join(", ")
            )));
        }
        // A removed node exits at once, so it could not answer the request that removes it.
        if replicas.contains(&self.swarm.node.get_replica_id()) {
            let message = "a node cannot remove itself; pass the --url of another node";
            return Err(ErrorCode::Unavailable.with_message(message));
        }
        let mut others = Vec::clone(&self.swarm.get_members());
        others.retain(|other| other.is_alive() && !replicas.contains(&other.profile.replica));
        self.swarm.call_members(&others, &RemoveReplicas(replicas), deadline).await?;
        Ok(list_names(|_| true))
    }

    /// The result includes members that were removed recently.
    fn select_members(&self, selection: &MemberSelection) -> Result<Vec<Member>, CellError> {
        let MemberSelection { nodes, power_domain } = selection;
        let is_in_domain = |member: &Member| {
            let labels = member.profile.power.as_ref().zip(power_domain.as_ref());
            labels.is_some_and(|(label, domain)| normalize_label(label) == normalize_label(domain))
        };
        let mut members = Vec::clone(&self.swarm.get_members());
        members.retain(|member| nodes.contains(&member.profile.name) || is_in_domain(member));
        let is_unknown =
            |name: &&String| members.iter().all(|member| member.profile.name != **name);
        if let Some(name) = nodes.iter().find(is_unknown) {
            return Err(create_unknown_member_error(name));
        }
        if let Some(domain) = power_domain.as_ref().filter(|_| !members.iter().any(is_in_domain)) {
            let message =
                format!("no member has the power label \"{domain:.80}\"; see `cellswarm members`");
            return Err(ErrorCode::NotFound.with_message(message));
        }
        Ok(members)
    }

    pub(crate) async fn handle_activity_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: QueryActivity,
    ) -> Result<MemberActivity, CellError> {
        let Member { profile, incarnation, .. } = self.swarm.find_member(&request.name)?;
        let statistics = self.swarm.node.get_statistics().await?.runtime.protocol;
        Ok(MemberActivity {
            replica_id: profile.replica.to_string(),
            boot_count: incarnation.boot_count,
            software_version: profile.software_version,
            executable_hash: get_executable_hash(),
            replica_count: statistics.replica_count + statistics.dormant_replica_count,
            hosted_cell_count: statistics.hosted_cell_count,
            cluster_version: Some(self.swarm.node.get_versions().await?.cluster),
            uptime_ms: self.start_time.elapsed().as_millis() as u64,
        })
    }

    pub(crate) async fn handle_replica_removal(
        self: Arc<Self>,
        _caller: ReplicaId,
        RemoveReplicas(replicas): RemoveReplicas,
    ) -> Result<(), CellError> {
        self.swarm.node.remove_replicas(replicas).await
    }

    pub(crate) async fn handle_mode_change(
        self: Arc<Self>,
        _caller: ReplicaId,
        mode: MemberMode,
    ) -> Result<(), CellError> {
        tracing::info!(?mode, "an operator set the mode of this node");
        match mode {
            MemberMode::Active => self.swarm.node.set_draining(false).await,
            MemberMode::Draining => self.swarm.node.set_draining(true).await,
            MemberMode::Decommissioning => self.swarm.node.decommission().await,
        }
    }
}

/// Fails if `remaining_count` nodes cannot store a cell.
pub fn check_remaining_count(
    remaining_count: usize,
    replica_count: usize,
) -> Result<(), CellError> {
    if remaining_count >= replica_count {
        return Ok(());
    }
    Err(ErrorCode::Conflict.with_message(format!(
        "{remaining_count} nodes would remain, but each cell needs {replica_count} replicas; add \
         nodes first"
    )))
}

pub fn create_unknown_member_error(name: &str) -> CellError {
    ErrorCode::NotFound
        .with_message(format!("\"{name:.80}\" is not a member; see `cellswarm members`"))
}
