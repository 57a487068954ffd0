//! Sums the runs and failures of a type's deployments over the live nodes.

use std::sync::Arc;

use cellswarm_api::{DeploymentInfo, DeploymentStatus, TypeStatus};
use cellswarm_engine::RunCounts;
use cellswarm_types::{CellError, DeploymentNumber, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{Deadline, DeploymentService, PeerService, ServiceId};

#[derive(Serialize, Deserialize)]
pub(crate) struct RunCountQuery {
    type_name: String,
    deployments: Vec<DeploymentNumber>,
}

impl PeerService for RunCountQuery {
    const ID: ServiceId = ServiceId::QueryRunCounts;
    /// In the order of `deployments`.
    type Reply = Vec<RunCounts>;
}

impl DeploymentService {
    pub async fn read_type_status(
        &self,
        type_name: &str,
        deadline: Deadline,
    ) -> Result<TypeStatus, CellError> {
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        catalog.get_current_deployment(type_name)?;
        let create_status = |info: &DeploymentInfo| DeploymentStatus {
            info: info.clone(),
            run_count: 0,
            failure_count: 0,
        };
        let mut deployments: Vec<_> =
            catalog.list_type_deployments(type_name).map(create_status).collect();
        let query = RunCountQuery {
            type_name: type_name.to_owned(),
            deployments: deployments.iter().map(|status| status.info.deployment).collect(),
        };
        let replies =
            deadline.run("counting the runs", self.swarm.query_live_members(&query)).await?;
        for reply in replies.values() {
            for (status, counts) in deployments.iter_mut().zip(reply) {
                status.run_count += counts.run_count;
                status.failure_count += counts.failure_count;
            }
        }
        Ok(TypeStatus {
            deployments,
            is_complete: self.swarm.find_missing_member(&replies).is_none(),
        })
    }

    pub(crate) async fn handle_run_count_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        RunCountQuery { type_name, deployments }: RunCountQuery,
    ) -> Result<Vec<RunCounts>, CellError> {
        let registry = self.swarm.node.get_type_registry();
        Ok(deployments.iter().map(|&number| registry.get_run_counts(&type_name, number)).collect())
    }
}
