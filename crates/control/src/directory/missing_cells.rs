//! Finds the cells of which no live member has a record. Only the directory can name them.
//!
//! It reads the live members' copies of the directory, so it needs no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellswarm_membership::Member;
use cellswarm_protocol::list_directory_entries;
use cellswarm_types::{
    CellError, CellId, CellName, Config, Epoch, Priority, ReplicaId, StoredCell, ValueId,
};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::{CellDirectory, Deadline, PeerService, ServiceId};

const MAX_CONCURRENT_DIRECTORY_READS: usize = 4;
/// Every member receives this many candidates at most. Further ones count as missing unchecked.
const MAX_CHECKED_CANDIDATE_COUNT: usize = 256;

pub(crate) struct MissingCells {
    /// The cells without a live replica, directory cells included.
    pub names: Vec<CellName>,
    /// The cells with a live replica, but with no record whose config has a live majority.
    pub without_majority: Vec<CellId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct QueryHeldCells {
    live: BTreeSet<ReplicaId>,
}

/// A record that a member reports.
#[derive(Serialize, Deserialize)]
pub(super) struct HeldCell {
    cell: CellId,
    has_majority: bool,
    /// For a directory cell, the order of its copies. The flag is set by the host.
    recency: Option<(Epoch, ValueId, bool)>,
}

impl PeerService for QueryHeldCells {
    const ID: ServiceId = ServiceId::QueryHeldCells;
    /// The directory cells, and the cells in whose config the member is the first live one.
    type Reply = Vec<HeldCell>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct FindUnheldCells {
    directory: CellId,
    held: BTreeSet<CellId>,
}

impl PeerService for FindUnheldCells {
    const ID: ServiceId = ServiceId::FindUnheldCells;
    /// The entries of the member's copy of `directory` that are not in `held`.
    type Reply = Vec<(CellName, Config)>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct QueryStoredCells(BTreeSet<CellId>);

impl PeerService for QueryStoredCells {
    const ID: ServiceId = ServiceId::QueryStoredCells;
    type Reply = Vec<(CellId, StoredCell)>;
}

fn has_majority(config: &Config, live: &BTreeSet<ReplicaId>) -> bool {
    config.members.iter().filter(|member| live.contains(member)).count() >= config.quorum_size()
}

impl CellDirectory {
    /// Fails unless each of `live_members` answers.
    pub(crate) async fn find_missing_cells(
        &self,
        live_members: &[Member],
        deadline: Deadline,
    ) -> Result<MissingCells, CellError> {
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let request = QueryHeldCells {
            live: live_members.iter().map(|member| member.profile.replica).collect(),
        };
        let (mut majorities, mut directory_copies) = (BTreeMap::new(), BTreeMap::new());
        for (holder, cells) in self.swarm.call_members(live_members, &request, deadline).await? {
            for HeldCell { cell, has_majority, recency } in cells {
                *majorities.entry(cell).or_default() |= has_majority;
                if let Some(recency) = recency {
                    let latest = directory_copies.entry(cell).or_insert((recency, holder));
                    *latest = (recency, holder).max(*latest);
                }
            }
        }
        let mut held_by_directory = vec![BTreeSet::new(); directory_count as usize];
        for &cell in majorities.keys() {
            held_by_directory[cell.get_directory_index(directory_count) as usize].insert(cell);
        }
        let (mut names, mut reads) = (Vec::new(), Vec::new());
        for (index, held) in (0..).zip(held_by_directory) {
            let name = CellName::new_directory(index);
            match directory_copies.get(&name.id()) {
                Some(&(_, holder)) => {
                    reads.push((holder, FindUnheldCells { directory: name.id(), held }))
                }
                None => names.push(name),
            }
        }
        let read_directory = |(holder, request): (ReplicaId, FindUnheldCells)| async move {
            self.swarm.call_service(holder, &request, Priority::Background, deadline).await
        };
        let reads =
            stream::iter(reads).map(read_directory).buffered(MAX_CONCURRENT_DIRECTORY_READS);
        let mut candidates: Vec<_> = reads.try_concat().await?;
        let unchecked = candidates.split_off(candidates.len().min(MAX_CHECKED_CANDIDATE_COUNT));
        names.extend(self.check_candidates(candidates, &request.live, &mut majorities).await);
        names.extend(unchecked.into_iter().map(|(name, _)| name));
        majorities.retain(|_, has_majority: &mut bool| !*has_majority);
        Ok(MissingCells { names, without_majority: majorities.into_keys().collect() })
    }

    /// Returns the `candidates` that are missing, and adds those with a record to `majorities`. A
    /// cell is also a candidate while it is being created, or its first member is being filled.
    async fn check_candidates(
        &self,
        mut candidates: Vec<(CellName, Config)>,
        live: &BTreeSet<ReplicaId>,
        majorities: &mut BTreeMap<CellId, bool>,
    ) -> Vec<CellName> {
        if candidates.is_empty() {
            return Vec::new();
        }
        let request = QueryStoredCells(candidates.iter().map(|(name, _)| name.id()).collect());
        let mut moved_cells = BTreeSet::new();
        for (cell, stored) in self.swarm.query_live_members(&request).await.into_values().flatten()
        {
            match stored {
                StoredCell::Record(header) => {
                    *majorities.entry(cell).or_default() |= has_majority(&header.config, live);
                }
                StoredCell::Tombstone(_) => drop(moved_cells.insert(cell)),
            }
        }
        candidates.retain(|(name, config)| {
            let can_be_created = config.is_initial()
                && has_majority(config, live)
                && !moved_cells.contains(&name.id());
            !can_be_created && !majorities.contains_key(&name.id())
        });
        candidates.into_iter().map(|(name, _)| name).collect()
    }

    pub(super) async fn handle_held_cell_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        QueryHeldCells { live }: QueryHeldCells,
    ) -> Result<Vec<HeldCell>, CellError> {
        let local_replica = self.swarm.node.get_replica_id();
        let cells = self.swarm.node.filter_replicas(move |replica| {
            let (name, config) = (&replica.header.name, &replica.header.config);
            let recency = (config.epoch, replica.header.accepted, replica.is_host);
            let first_live_member = config.members.iter().find(|member| live.contains(member));
            (name.is_directory() || first_live_member == Some(&local_replica)).then(|| HeldCell {
                cell: name.id(),
                has_majority: has_majority(config, &live),
                recency: name.is_directory().then_some(recency),
            })
        });
        cells.await
    }

    pub(super) async fn handle_unheld_cell_search(
        self: Arc<Self>,
        _caller: ReplicaId,
        FindUnheldCells { directory, held }: FindUnheldCells,
    ) -> Result<Vec<(CellName, Config)>, CellError> {
        let value = self.swarm.node.load_value(directory).await?;
        Ok(list_directory_entries(&value).filter(|(name, _)| !held.contains(&name.id())).collect())
    }

    pub(super) async fn handle_stored_cell_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        QueryStoredCells(cells): QueryStoredCells,
    ) -> Result<Vec<(CellId, StoredCell)>, CellError> {
        self.swarm.node.list_stored_cells(move |cell| cells.contains(&cell)).await
    }
}
