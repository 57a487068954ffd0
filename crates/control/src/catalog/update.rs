//! Commits a change of the catalog, then announces it to every member.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_membership::{Member, Mode};
use cellswarm_types::{CellError, ErrorCode, KeyState, Priority, ReplicaId};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use super::Shard;
use super::snapshot::{CatalogEntries, REVISION_KEY};
use crate::{CatalogStore, Deadline, PeerService, ServiceId};

/// A member that does not confirm within this time learns the change from gossip.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A member that gossip reports down may have just returned, and may already serve clients.
const DOWN_MEMBER_TIMEOUT: Duration = Duration::from_millis(250);
/// Members fetch larger changes of token shards from each other, so one link does not carry all.
const MAX_ANNOUNCED_TOKEN_WRITES: usize = 8;
const MAX_CONCURRENT_SHARD_COMMITS: usize = 8;
/// Lets the request that changed a token shard, or another node, list the revision first.
const MIN_COMPLETION_DELAY: Duration = Duration::from_millis(500);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Committed<T> {
    pub value: T,
    /// The names of the members, live or down, that did not confirm having the change on disk.
    pub unconfirmed_members: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct CatalogChange(Vec<ShardChange>);

#[derive(Serialize, Deserialize)]
struct ShardChange {
    shard: Shard,
    base_revision: u64,
    revision: u64,
    writes: Vec<KeyState>,
}

impl PeerService for CatalogChange {
    const ID: ServiceId = ServiceId::AnnounceCatalog;
    type Reply = ();
}

impl CatalogStore {
    /// Applies `edit` atomically to the main shard. `edit` runs again after a concurrent change.
    ///
    /// An edit that changes nothing is announced too, so that the retry of an update whose outcome
    /// was unknown gives the same guarantee as a first attempt.
    pub async fn update_catalog<T>(
        &self,
        deadline: Deadline,
        edit: impl Fn(&mut CatalogEntries) -> Result<T, CellError>,
    ) -> Result<Committed<T>, CellError> {
        let Committed { value: mut values, unconfirmed_members } =
            self.update_shards(&[], deadline, |_, entries| edit(entries)).await?;
        Ok(Committed { value: values.remove(0), unconfirmed_members })
    }

    /// Applies `edit` to each token shard of `shards`, and then to the main shard. Each shard
    /// changes atomically. After an error, a token shard's edit may take effect with its next one.
    pub(crate) async fn update_shards<T>(
        &self,
        shards: &[Shard],
        deadline: Deadline,
        edit: impl Fn(Shard, &mut CatalogEntries) -> Result<T, CellError>,
    ) -> Result<Committed<Vec<T>>, CellError> {
        let edit = &edit;
        let mut commits = Vec::new();
        for &shard in shards.iter().filter(|&&shard| shard != Shard::Main) {
            commits.push(self.commit_edit(shard, deadline, move |entries| edit(shard, entries)));
        }
        let mut results = stream::iter(commits).buffer_unordered(MAX_CONCURRENT_SHARD_COMMITS);
        let (mut values, mut changes) = (Vec::new(), Vec::new());
        while let Some(result) = results.next().await {
            let (value, change) = result?;
            values.push(value);
            changes.push(change);
        }
        let edit_main_shard = |entries: &mut CatalogEntries| {
            for ShardChange { shard, revision, .. } in &changes {
                let key = shard.format_revision_key();
                if *revision > entries.get(&key).unwrap_or(0) {
                    entries.insert(&key, revision);
                }
            }
            edit(Shard::Main, entries)
        };
        let (value, main_change) = self.commit_edit(Shard::Main, deadline, edit_main_shard).await?;
        changes.iter().for_each(|change| self.apply_shard_change(change));
        let write_count: usize = changes.iter().map(|change| change.writes.len()).sum();
        if write_count > MAX_ANNOUNCED_TOKEN_WRITES {
            changes.clear();
        }
        values.push(value);
        changes.push(main_change);
        let unconfirmed_members = self.announce_change(&CatalogChange(changes), deadline).await?;
        Ok(Committed { value: values, unconfirmed_members })
    }

    /// Makes every member adopt the token shards that this node has fetched ahead of the main shard.
    pub(crate) async fn complete_unlisted_changes(
        &self,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        if self.get_catalog().find_unlisted_shards().is_empty() {
            return Ok(());
        }
        let shards = self.refresh_catalog(deadline).await?.find_unlisted_shards();
        if !shards.is_empty() {
            self.update_shards(&shards, deadline, |_, _| Ok(())).await?;
        }
        Ok(())
    }

    pub(super) async fn follow_unlisted_revisions(self: Arc<Self>) {
        let mut catalog = self.watch_catalog();
        while catalog.wait_for(|next| !next.find_unlisted_shards().is_empty()).await.is_ok() {
            tokio::time::sleep(MIN_COMPLETION_DELAY.mul_f64(rand::random_range(1.0..4.0))).await;
            let deadline = Deadline::after(COMPLETION_TIMEOUT);
            if let Err(error) = self.complete_unlisted_changes(deadline).await {
                tracing::debug!(%error, "cannot list the revision of a token shard yet");
            }
        }
    }

    /// Has no effect unless this node's copy has the base revision of the committed `change`.
    fn apply_shard_change(&self, change: &ShardChange) {
        let mut entries = self.get_catalog().get_shard(change.shard).clone();
        if entries.get_revision() == change.base_revision {
            entries.apply_writes(change.writes.clone());
            self.adopt_shard(change.shard, entries);
        }
    }

    async fn commit_edit<T>(
        &self,
        shard: Shard,
        deadline: Deadline,
        edit: impl Fn(&mut CatalogEntries) -> Result<T, CellError>,
    ) -> Result<(T, ShardChange), CellError> {
        let lock = self.commit_locks[shard].lock();
        let _guard = deadline.run("waiting for another catalog update", lock).await?;
        loop {
            let known_revision = match shard {
                Shard::Main => *self.swarm.node.watch_catalog_version().borrow(),
                Shard::Tokens(_) => self.get_catalog().get_listed_revision(shard),
            };
            let mut catalog = self.get_catalog();
            let (stored, version) = self.read_catalog_cell(shard, "", deadline).await?;
            // Only `recover` can leave the cell behind a copy. This write then restores the loss.
            let is_behind = stored.get_revision() < known_revision;
            if is_behind {
                let mut members = Vec::clone(&self.swarm.get_members());
                members.retain(Member::is_alive);
                self.adopt_newest_shards(&members, deadline).await?;
                catalog = self.get_catalog();
            }
            let cached = catalog.get_shard(shard);
            let base = if cached.get_revision() > stored.get_revision() { cached } else { &stored };
            let base_revision = base.get_revision();
            let mut edited = base.clone();
            let value = edit(&mut edited)?;
            if edited != stored || is_behind {
                // The version includes the generation, so no revision is reused after `recover`.
                edited.insert(REVISION_KEY, &(version.max(base_revision).max(known_revision) + 1));
                match self.swap_catalog_cell(shard, &stored, &edited, deadline).await {
                    Err(error) if error.code == ErrorCode::Conflict => continue,
                    result => result?,
                }
            }
            let writes = edited.list_writes_since(base);
            let change =
                ShardChange { shard, base_revision, revision: edited.get_revision(), writes };
            if shard == Shard::Main {
                self.adopt_shard(shard, edited);
            }
            return Ok((value, change));
        }
    }

    /// Returns the names of the members that did not confirm. Fails if `deadline` ends the wait
    /// early, because success promises that every responsive member has the change.
    async fn announce_change(
        &self,
        change: &CatalogChange,
        deadline: Deadline,
    ) -> Result<Vec<String>, CellError> {
        let announce_to = async |member: &Member| {
            let timeout =
                if member.is_alive() { ANNOUNCEMENT_TIMEOUT } else { DOWN_MEMBER_TIMEOUT };
            let replica = member.profile.replica;
            let call =
                self.swarm.call_service(replica, change, Priority::Live, Deadline::after(timeout));
            call.await.is_err().then(|| member.profile.name.clone())
        };
        let members = self.swarm.get_members();
        let recipients = members.iter().filter(|member| member.mode != Mode::Removed);
        let replies = join_all(recipients.map(announce_to));
        let replies = deadline.run("announcing a committed catalog change", replies).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    pub(super) async fn handle_catalog_announcement(
        self: Arc<Self>,
        _caller: ReplicaId,
        change: CatalogChange,
    ) -> Result<(), CellError> {
        for change in &change.0 {
            self.apply_shard_change(change);
            self.fetch_shard(change.shard, change.revision).await?;
        }
        // A stalled disk must not delay the adoption of any shard.
        for change in &change.0 {
            self.persist_shard(change.shard).await?;
        }
        Ok(())
    }
}
