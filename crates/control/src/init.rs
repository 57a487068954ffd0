//! Forms a new swarm.
//!
//! # Invariant
//!
//! The genesis record is durable on one node, the live member with the lowest name, before any
//! other node receives it. That node accepts one record and answers each later proposal with it, so
//! a repeated or concurrent `init`, through any node, resumes the same swarm.

use std::sync::Arc;

use cellswarm_api::{InitRequest, InitResponse, Scope, TokenGrant};
use cellswarm_membership::{Genesis, GenesisError};
use cellswarm_types::version::{MIN_CLUSTER_VERSION, get_max_cluster_version};
use cellswarm_types::{CellError, ErrorCode, Operation, Priority, ReplicaId};

use crate::{Deadline, PeerService, ServiceId, Swarm, TimeService, TokenService, UpgradeService};

impl PeerService for Genesis {
    const ID: ServiceId = ServiceId::ProposeGenesis;
    /// The record that the peer holds, which may not be the proposed one.
    type Reply = Self;
}

/// Serves `init`.
pub struct Initializer {
    swarm: Swarm,
    tokens: Arc<TokenService>,
    time: Arc<TimeService>,
    upgrade: Arc<UpgradeService>,
}

impl Initializer {
    pub(crate) fn new(
        swarm: &Swarm,
        tokens: &Arc<TokenService>,
        time: &Arc<TimeService>,
        upgrade: &Arc<UpgradeService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            swarm: swarm.clone(),
            tokens: tokens.clone(),
            time: time.clone(),
            upgrade: upgrade.clone(),
        })
    }

    pub(crate) fn start_init_services(self: &Arc<Self>) {
        self.swarm.register_service(self, Self::handle_genesis_proposal);
    }

    /// Returns, with a new admin token, when every directory cell has answered.
    pub async fn initialize_swarm(
        &self,
        request: &InitRequest,
        deadline: Deadline,
    ) -> Result<InitResponse, CellError> {
        let is_new = self.swarm.get_genesis().is_err();
        if is_new {
            let proposal = self.build_genesis(request).await?;
            let first_member = proposal.members[0].replica;
            let genesis =
                self.swarm.call_service(first_member, &proposal, Priority::Live, deadline).await?;
            deadline
                .run("storing the genesis record", self.swarm.node.accept_genesis(genesis))
                .await??;
        }
        let genesis = self.swarm.get_genesis()?;
        let Genesis { swarm_id, replica_count, directory_count, .. } = *genesis;
        if (replica_count, directory_count) != (request.replica_count, request.directory_count) {
            return Err(ErrorCode::Conflict.with_message(format!(
                "the swarm is already initialized with {replica_count} replicas and \
                 {directory_count} directory cells, which cannot change; pass these values to \
                 resume `init` or to get a new admin token"
            )));
        }
        self.swarm.submit_to_directory(&Operation::GetVersion, directory_count, deadline).await?;
        // A swarm that `init` leaves at a lower version works, and `doctor` reports it.
        if is_new
            && get_max_cluster_version() > MIN_CLUSTER_VERSION
            && let Err(error) = self.upgrade.finalize_upgrade(deadline).await
        {
            tracing::warn!(%error, "the new swarm does not use the latest cluster version");
        }
        let grant = TokenGrant::new("init", Scope::Admin);
        Ok(InitResponse {
            swarm_id: format!("{swarm_id:016x}"),
            replica_count,
            directory_count,
            node_count: genesis.members.len(),
            token: self.tokens.create_token(&grant, deadline).await?.token,
        })
    }

    async fn build_genesis(&self, request: &InitRequest) -> Result<Genesis, CellError> {
        let members = self.swarm.get_members();
        let live_members =
            members.iter().filter(|member| member.is_alive() && member.is_in_placement());
        let genesis = Genesis {
            swarm_id: rand::random(),
            creation_time: 0,
            replica_count: request.replica_count,
            directory_count: request.directory_count,
            members: live_members.map(|member| member.profile.to_placement_member()).collect(),
        };
        genesis.validate().map_err(|error| {
            let is_transient = matches!(error, GenesisError::TooFewMembers { .. });
            let code =
                if is_transient { ErrorCode::Unavailable } else { ErrorCode::InvalidRequest };
            code.with_message(error.to_string())
        })?;
        if genesis.members.len() < request.node_count {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "{} of the expected {} nodes are alive; check the --join addresses and key of the others",
                genesis.members.len(),
                request.node_count
            )));
        }
        let creation_time = self.time.read_median_wall_clock(genesis.members.len()).await?;
        Ok(Genesis { creation_time, ..genesis })
    }

    pub(crate) async fn handle_genesis_proposal(
        self: Arc<Self>,
        _caller: ReplicaId,
        proposal: Genesis,
    ) -> Result<Genesis, CellError> {
        let result = self.swarm.node.accept_genesis(proposal).await;
        let genesis =
            self.swarm.get_genesis().map_err(|absence| result.err().unwrap_or(absence))?;
        Ok(Genesis::clone(&genesis))
    }
}
