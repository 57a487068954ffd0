//! The steps of a query across cells, in the order in which a node takes them.

use std::time::Duration;

use cellswarm_types::{CellId, CellName, ReplicaId};

use super::{Components, Protocol};
use crate::Environment;
use crate::query::{
    BallotClaim, Confirmation, ReadLimits, ReadProgress, ReadResult, RecentRemovals,
    ScannedReplica, StateSelector,
};

impl Protocol {
    /// Returns some replicas from `start` on, in order of ID, and the start of the next step.
    pub fn scan_replicas(&self, start: CellId) -> (Vec<ScannedReplica>, Option<CellId>) {
        self.components.replicas.scan_replicas(start)
    }

    pub fn list_removals(
        &mut self,
        environment: &mut dyn Environment,
        max_age: Duration,
    ) -> RecentRemovals {
        let (Components { replicas, .. }, context) = &mut self.split(environment);
        replicas.removals.list_removals(context.now, max_age)
    }

    /// `cells` is in order of ID, and `read_id` is unique. [`Self::finish_state_read`] must follow.
    pub fn start_state_read(
        &mut self,
        read_id: u64,
        selector: StateSelector,
        cells: Vec<CellName>,
        limits: ReadLimits,
    ) {
        self.components.state_reader.start_read(read_id, selector, cells, limits);
    }

    pub fn advance_state_read(
        &mut self,
        environment: &mut dyn Environment,
        read_id: u64,
    ) -> ReadProgress {
        let (Components { state_reader, replicas, .. }, context) = &mut self.split(environment);
        state_reader.advance_read(context, replicas, read_id)
    }

    /// Ends a read, even an unfinished one. Returns `None` if an earlier boot has started it.
    pub fn finish_state_read(&mut self, read_id: u64) -> Option<ReadResult> {
        self.components.state_reader.finish_read(read_id)
    }

    /// Votes on the `claims` of `host`, and returns the cells that get no vote.
    pub fn list_refused_claims(
        &mut self,
        environment: &mut dyn Environment,
        host: ReplicaId,
        claims: &[BallotClaim],
    ) -> Vec<CellId> {
        let (Components { replicas, .. }, context) = &mut self.split(environment);
        let is_refused = |claim: &&BallotClaim| {
            let replica = replicas.view_replica(claim.cell);
            replica.is_none_or(|replica| !replica.confirms_claim(context, host, **claim))
        };
        claims.iter().filter(is_refused).map(|claim| claim.cell).collect()
    }

    /// Marks the readings whose versions have been committed since they were taken.
    pub fn record_commits(&self, confirmation: &mut Confirmation) {
        for reading in confirmation.readings.iter_mut().filter(|reading| !reading.is_committed) {
            let replica = self.components.replicas.view_replica(reading.claim.cell);
            reading.is_committed =
                replica.is_some_and(|replica| replica.has_committed_reading(reading));
        }
    }
}
