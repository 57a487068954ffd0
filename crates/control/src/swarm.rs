//! The swarm as this node sees it: its members, its genesis record and its cells.

use std::sync::Arc;

use cellswarm_membership::{Genesis, Member, Mode, PlacementMember};
use cellswarm_node::NodeHandle;
use cellswarm_types::{CellError, CellName, CellResult, ErrorCode, Operation, ReplicaId, Request};
use futures_util::stream::{self, TryStreamExt};
use rand::seq::SliceRandom;

use crate::{Deadline, check_remaining_count, create_unknown_member_error};

const MAX_CONCURRENT_ACTIVATIONS: usize = 128;

/// The handle through which every service reaches members and cells. It authorizes nothing.
#[derive(Clone)]
pub struct Swarm {
    pub(crate) node: NodeHandle,
}

impl Swarm {
    pub fn get_genesis(&self) -> Result<Arc<Genesis>, CellError> {
        self.node.watch_genesis().borrow().clone().ok_or_else(|| {
            ErrorCode::Unavailable.with_message(
                "this node is not part of an initialized swarm; check its --join addresses and \
                 key, or run `cellswarm init` once",
            )
        })
    }

    /// Returns the member table, in order of name.
    pub fn get_members(&self) -> Arc<Vec<Member>> {
        self.node.watch_members().borrow().clone()
    }

    /// Includes this node.
    pub(crate) fn list_live_replicas(&self) -> Vec<ReplicaId> {
        let members = self.get_members();
        let live = members.iter().filter(|member| is_live_member(member));
        live.map(|member| member.profile.replica).collect()
    }

    /// Returns up to `count` random live members other than this node.
    pub(crate) fn sample_live_peers(&self, count: usize) -> Vec<ReplicaId> {
        let members = self.get_members();
        let local_replica = self.node.get_replica_id();
        let mut peers = Vec::from_iter(
            members
                .iter()
                .filter(|member| member.is_alive() && member.profile.replica != local_replica),
        );
        peers.shuffle(&mut rand::rng());
        // A degraded peer would be a slow source.
        peers.sort_by_key(|member| member.get_degradation().is_some());
        peers.into_iter().take(count).map(|member| member.profile.replica).collect()
    }

    pub(crate) fn find_member(&self, name: &str) -> Result<Member, CellError> {
        let is_named =
            |member: &&Member| member.profile.name == name && member.mode != Mode::Removed;
        self.get_members()
            .iter()
            .find(is_named)
            .cloned()
            .ok_or_else(|| create_unknown_member_error(name))
    }

    /// Returns the members in placement other than `leaving`. Fails if they cannot store a cell.
    pub(crate) fn list_remaining_members(
        &self,
        leaving: &[ReplicaId],
    ) -> Result<Vec<PlacementMember>, CellError> {
        let (members, replica_count) = (self.get_members(), self.get_genesis()?.replica_count);
        let remaining: Vec<_> = members
            .iter()
            .filter(|member| member.is_in_placement() && !leaving.contains(&member.profile.replica))
            .map(|member| member.profile.to_placement_member())
            .collect();
        check_remaining_count(remaining.len(), replica_count)?;
        Ok(remaining)
    }

    /// Submits `operation` without authorization, under a message ID that the node assigns.
    pub async fn submit_operation(
        &self,
        cell: CellName,
        operation: Operation,
        deadline: Deadline,
    ) -> CellResult {
        let request = Request::new(cell, operation);
        self.node.submit(request, deadline.get_remaining_time()).await
    }

    /// Runs `operation` on every directory cell.
    pub(crate) async fn submit_to_directory(
        &self,
        operation: &Operation,
        directory_count: u32,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let submit_to_cell = |index| async move {
            self.submit_operation(CellName::new_directory(index), operation.clone(), deadline)
                .await
                .map(drop)
        };
        let indexes = stream::iter((0..directory_count).map(Ok));
        indexes.try_for_each_concurrent(MAX_CONCURRENT_ACTIVATIONS, submit_to_cell).await
    }
}

pub(crate) fn is_live_member(member: &Member) -> bool {
    member.is_alive() && member.mode != Mode::Removed
}
