//! The local steps of a query across cells. Each job is short, so live traffic runs between them.

use std::time::Duration;

use cellswarm_protocol::query::{
    BallotClaim, Confirmation, ReadLimits, ReadProgress, ReadResult, RecentRemovals,
    ScannedReplica, StateSelector,
};
use cellswarm_protocol::{Environment, Protocol};
use cellswarm_types::{CellError, CellId, CellName, ReplicaId};
use tokio::time::{Instant, sleep};

use crate::NodeHandle;
use crate::shared::create_stopped_error;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CLAIMS_PER_JOB: usize = 256;

impl NodeHandle {
    /// Passes each replica from `start` on to `visit`, in order of ID. Omits the dormant ones.
    pub async fn scan_replicas(
        &self,
        start: CellId,
        mut visit: impl FnMut(ScannedReplica),
    ) -> Result<(), CellError> {
        let mut next_start = Some(start);
        while let Some(start) = next_start {
            let replicas;
            (replicas, next_start) =
                self.run_query_step(move |protocol, _| protocol.scan_replicas(start)).await?;
            replicas.into_iter().filter(|replica| !replica.is_dormant).for_each(&mut visit);
        }
        Ok(())
    }

    pub async fn list_removals(&self, max_age: Duration) -> Result<RecentRemovals, CellError> {
        self.run_query_step(move |protocol, environment| {
            protocol.list_removals(environment, max_age)
        })
        .await
    }

    /// Reads hosted `cells`, which are in order of ID, for at most `timeout`. Must not be cancelled.
    pub async fn read_hosted_cells(
        &self,
        selector: StateSelector,
        cells: Vec<CellName>,
        limits: ReadLimits,
        timeout: Duration,
    ) -> Result<ReadResult, CellError> {
        let (read_id, end_time) = (rand::random(), Instant::now() + timeout);
        let start = self.run_query_step(move |protocol, environment| {
            protocol.start_state_read(read_id, selector, cells, limits);
            protocol.advance_state_read(environment, read_id)
        });
        let mut progress = start.await?;
        while progress != ReadProgress::Finished && Instant::now() < end_time {
            if progress == ReadProgress::WaitingForDisk {
                sleep(POLL_INTERVAL).await;
            }
            let step = self.run_query_step(move |protocol, environment| {
                protocol.advance_state_read(environment, read_id)
            });
            progress = step.await?;
        }
        let finish = self.run_query_step(move |protocol, _| protocol.finish_state_read(read_id));
        finish.await?.ok_or_else(create_stopped_error)
    }

    /// Votes on the `claims` of `host`, and returns the sorted cells that get no vote.
    pub async fn list_refused_claims(
        &self,
        host: ReplicaId,
        claims: &[BallotClaim],
    ) -> Result<Vec<CellId>, CellError> {
        let mut refused_cells = Vec::new();
        for claims in claims.chunks(CLAIMS_PER_JOB).map(<[_]>::to_vec) {
            let step = self.run_query_step(move |protocol, environment| {
                protocol.list_refused_claims(environment, host, &claims)
            });
            refused_cells.extend(step.await?);
        }
        refused_cells.sort_unstable();
        Ok(refused_cells)
    }

    /// Waits for at most `timeout` until no reading lacks only its commit.
    pub async fn wait_for_commits(
        &self,
        mut confirmation: Confirmation,
        timeout: Duration,
    ) -> Result<Confirmation, CellError> {
        let end_time = Instant::now() + timeout;
        while confirmation.awaits_commit() {
            let step = self.run_query_step(|protocol, _| {
                protocol.record_commits(&mut confirmation);
                confirmation
            });
            confirmation = step.await?;
            if !confirmation.awaits_commit() || Instant::now() >= end_time {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(confirmation)
    }

    /// Returns the most replicas of one cell that the placement puts into one power domain.
    pub async fn get_max_replicas_per_power_domain(&self) -> Result<usize, CellError> {
        self.run_job(|event_loop| {
            event_loop.runtime.get_membership().get_max_replicas_per_power_domain()
        })
        .await
    }

    async fn run_query_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Protocol, &mut dyn Environment) -> T + Send + 'static,
    ) -> Result<T, CellError> {
        Ok(self.run_job(|event_loop| event_loop.runtime.access_protocol(step)).await??.0)
    }
}
