//! Brings this node's copy of the catalog up to date.
//!
//! # Invariant
//!
//! The load on the catalog cell's host does not grow with the swarm or with the request rate. A
//! node has one quorum read in flight, which returns only the revision, and spaces its reads in
//! proportion to the member count. The entries come from peers; the cell is the fallback.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_membership::Member;
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::shard::ShardMap;
use super::snapshot::REVISION_KEY;
use super::{Catalog, CatalogEntries, Shard};
use crate::{CatalogStore, Deadline, PeerService, ServiceId};

/// Limits the whole swarm to 500 quorum reads a second.
const MIN_READ_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(2);
/// Unrequested reads find a change whose node crashed between the commit and the announcement.
const IDLE_READ_INTERVAL_PER_MEMBER: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(4);
const PEER_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_FETCH_ATTEMPTS: usize = 2;
/// Lets the announcement, which is much smaller than the catalog, arrive first.
const GOSSIP_REACTION_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct RefreshState {
    requests: Notify,
    last_read: watch::Sender<Option<CompletedRead>>,
    /// Locked during a fetch, so that concurrent callers transfer a shard once.
    fetch_locks: ShardMap<Mutex<()>>,
}

#[derive(Clone, Copy)]
struct CompletedRead {
    start_time: Instant,
    has_succeeded: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchCatalog {
    shard: Shard,
    min_revision: u64,
}

impl PeerService for FetchCatalog {
    const ID: ServiceId = ServiceId::FetchCatalog;
    type Reply = Option<CatalogEntries>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct QueryShardRevisions;

impl PeerService for QueryShardRevisions {
    const ID: ServiceId = ServiceId::QueryShardRevisions;
    /// The revisions of the member's copies, in the order of [`Shard::list_all`].
    type Reply = Vec<u64>;
}

impl CatalogStore {
    /// Returns a catalog whose main shard has every change that was committed before this call.
    pub async fn refresh_catalog(&self, deadline: Deadline) -> Result<Arc<Catalog>, CellError> {
        self.swarm.get_genesis()?;
        let request_time = Instant::now();
        let is_fresh = |read: CompletedRead| read.has_succeeded && read.start_time > request_time;
        let mut last_read = self.refresh.last_read.subscribe();
        while !last_read.borrow_and_update().is_some_and(is_fresh) {
            self.refresh.requests.notify_one();
            let activity =
                "reading the catalog of tokens and types from a majority of its replicas";
            deadline.run(activity, last_read.changed()).await?.expect("self owns the sender");
        }
        Ok(self.get_catalog())
    }

    pub(super) async fn serve_refresh_requests(self: Arc<Self>) {
        let state = &self.refresh;
        let count_members = || self.swarm.get_members().len().max(1) as u32;
        loop {
            let idle_interval = IDLE_READ_INTERVAL_PER_MEMBER * count_members();
            let idle_interval = idle_interval.mul_f64(rand::random_range(0.0..2.0));
            _ = timeout(idle_interval, state.requests.notified()).await;
            let start_time = Instant::now();
            let has_succeeded = self.read_latest_catalog().await.is_ok();
            state.last_read.send_replace(Some(CompletedRead { start_time, has_succeeded }));
            sleep_until(start_time + MIN_READ_INTERVAL_PER_MEMBER * count_members()).await;
        }
    }

    async fn read_latest_catalog(&self) -> Result<(), CellError> {
        let deadline = Deadline::after(READ_TIMEOUT);
        let (entries, _) = self.read_catalog_cell(Shard::Main, REVISION_KEY, deadline).await?;
        self.fetch_shard(Shard::Main, entries.get_revision()).await
    }

    pub(super) async fn follow_gossiped_revision(self: Arc<Self>) {
        let mut gossiped = self.swarm.node.watch_catalog_version();
        while gossiped.wait_for(|&revision| revision > self.get_catalog().revision).await.is_ok() {
            sleep(GOSSIP_REACTION_DELAY).await;
            let revision = *gossiped.borrow();
            let result = self.fetch_shard(Shard::Main, revision).await;
            if self.get_catalog().revision < revision {
                tracing::debug!(revision, ?result, "cannot fetch the gossiped catalog revision");
                sleep(PEER_FETCH_TIMEOUT).await;
            }
        }
    }

    /// Fetches each token shard that is older than the main shard lists it.
    pub(super) async fn follow_listed_revisions(self: Arc<Self>) {
        let mut catalog = self.watch_catalog();
        catalog.mark_changed();
        // With a different order on each node, most fetches find the shard at a peer.
        let mut shards: Vec<_> = Shard::list_all().collect();
        shards.shuffle(&mut rand::rng());
        while catalog.changed().await.is_ok() {
            for &shard in &shards {
                let revision = self.get_catalog().get_listed_revision(shard);
                if let Err(error) = self.fetch_shard(shard, revision).await {
                    tracing::debug!(?shard, ?error, "cannot fetch a catalog shard");
                    sleep(PEER_FETCH_TIMEOUT).await;
                    catalog.mark_changed();
                }
            }
        }
    }

    /// Returns the catalog after bringing `shard` up to the revision that the main shard lists.
    pub(crate) async fn fetch_listed_shard(
        &self,
        shard: Shard,
        deadline: Deadline,
    ) -> Result<Arc<Catalog>, CellError> {
        let fetch = self.fetch_shard(shard, self.get_catalog().get_listed_revision(shard));
        deadline.run("fetching tokens from another node", fetch).await??;
        Ok(self.get_catalog())
    }

    /// Adopts a copy of at least `min_revision`, from a peer or else from the cell.
    pub(super) async fn fetch_shard(
        &self,
        shard: Shard,
        min_revision: u64,
    ) -> Result<(), CellError> {
        let is_current = || self.get_catalog().get_shard(shard).get_revision() >= min_revision;
        if is_current() {
            return Ok(());
        }
        let _guard = self.refresh.fetch_locks[shard].lock().await;
        let mut peers = self.swarm.sample_live_peers(PEER_FETCH_ATTEMPTS);
        while !is_current() {
            let Some(peer) = peers.pop() else {
                let (entries, _) =
                    self.read_catalog_cell(shard, "", Deadline::after(READ_TIMEOUT)).await?;
                if entries.get_revision() < min_revision {
                    return Err(ErrorCode::Unavailable.with_message(format!(
                        "{} lacks revision {min_revision}; complete `cellswarm recover --apply`",
                        shard.get_cell()
                    )));
                }
                self.adopt_shard(shard, entries);
                break;
            };
            let request = FetchCatalog { shard, min_revision };
            let deadline = Deadline::after(PEER_FETCH_TIMEOUT);
            if let Ok(Some(entries)) =
                self.swarm.call_service(peer, &request, Priority::Live, deadline).await
            {
                self.adopt_shard(shard, entries);
            }
        }
        Ok(())
    }

    /// Adopts the newest copy of each shard that any of `members` has. Fails unless all answer.
    pub(crate) async fn adopt_newest_shards(
        &self,
        members: &[Member],
        deadline: Deadline,
    ) -> Result<(), CellError> {
        for (peer, revisions) in
            self.swarm.call_members(members, &QueryShardRevisions, deadline).await?
        {
            for (shard, min_revision) in Shard::list_all().zip(revisions) {
                if self.get_catalog().get_shard(shard).get_revision() < min_revision {
                    let request = FetchCatalog { shard, min_revision };
                    let entries =
                        self.swarm.call_service(peer, &request, Priority::Live, deadline).await?;
                    entries.into_iter().for_each(|entries| self.adopt_shard(shard, entries));
                }
            }
        }
        Ok(())
    }

    pub(super) async fn handle_shard_revision_query(
        self: Arc<Self>,
        _caller: ReplicaId,
        _request: QueryShardRevisions,
    ) -> Result<Vec<u64>, CellError> {
        let catalog = self.get_catalog();
        Ok(Shard::list_all().map(|shard| catalog.get_shard(shard).get_revision()).collect())
    }

    pub(super) async fn handle_catalog_fetch(
        self: Arc<Self>,
        _caller: ReplicaId,
        request: FetchCatalog,
    ) -> Result<Option<CatalogEntries>, CellError> {
        let catalog = self.get_catalog();
        let entries = catalog.get_shard(request.shard);
        Ok((entries.get_revision() >= request.min_revision).then(|| entries.clone()))
    }

    /// Runs `query` on this node's copy and, if it fails there, on a fresh one.
    pub(crate) async fn query_catalog<T>(
        &self,
        deadline: Deadline,
        query: impl Fn(&Catalog) -> Result<T, CellError>,
    ) -> Result<T, CellError> {
        if let Ok(value) = query(&self.get_catalog()) {
            return Ok(value);
        }
        // Boxing keeps the rare path's state out of every request's future.
        query(&*Box::pin(self.refresh_catalog(deadline)).await?)
    }

    /// Fails with `unknown_type` unless `type_name` is deployed.
    pub async fn require_type(&self, type_name: &str, deadline: Deadline) -> Result<(), CellError> {
        self.query_catalog(deadline, |catalog| catalog.get_current_deployment(type_name).map(drop))
            .await
    }
}
