//! Commits a change of the catalog, then announces it to every member.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_membership::{Member, Mode};
use cellswarm_types::{CellError, ErrorCode, KeyState, Priority, ReplicaId};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::snapshot::{CatalogEntries, REVISION_KEY};
use crate::{Control, Deadline, PeerService, ServiceId};

/// A member that does not confirm within this time learns the change from gossip.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A member that gossip reports down may have just returned, and may already serve clients.
const DOWN_MEMBER_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Committed<T> {
    pub value: T,
    /// The names of the members, live or down, that did not confirm having the change on disk.
    pub unconfirmed_members: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct CatalogChange {
    base_revision: u64,
    revision: u64,
    writes: Vec<KeyState>,
}

impl PeerService for CatalogChange {
    const ID: ServiceId = ServiceId::AnnounceCatalog;
    type Reply = ();
}

impl Control {
    /// Applies `edit` atomically to the latest entries. `edit` runs again after a concurrent change.
    ///
    /// An edit that changes nothing is announced too, so that the retry of an update whose outcome
    /// was unknown gives the same guarantee as a first attempt.
    pub async fn update_catalog<T>(
        &self,
        deadline: Deadline,
        edit: impl Fn(&mut CatalogEntries) -> Result<T, CellError>,
    ) -> Result<Committed<T>, CellError> {
        let (value, change) = self.commit_edit(deadline, edit).await?;
        Ok(Committed { value, unconfirmed_members: self.announce_change(&change, deadline).await? })
    }

    async fn commit_edit<T>(
        &self,
        deadline: Deadline,
        edit: impl Fn(&mut CatalogEntries) -> Result<T, CellError>,
    ) -> Result<(T, CatalogChange), CellError> {
        let lock = self.catalog.commit_lock.lock();
        let _guard = deadline.run("waiting for another catalog update", lock).await?;
        loop {
            let cached = self.get_catalog();
            let (stored, version) = self.read_catalog_cell("", deadline).await?;
            // Only `recover` can leave the cell behind a copy. This write then restores the loss.
            let base =
                if cached.revision > stored.get_revision() { &cached.entries } else { &stored };
            let base_revision = base.get_revision();
            let mut edited = base.clone();
            let value = edit(&mut edited)?;
            if edited != stored {
                // The version includes the generation, so no revision is reused after `recover`.
                edited.insert(REVISION_KEY, &(version.max(base_revision) + 1));
                match self.swap_catalog_cell(&stored, &edited, deadline).await {
                    Err(error) if error.code == ErrorCode::Conflict => continue,
                    result => result?,
                }
            }
            let writes = edited.list_writes_since(base);
            let change = CatalogChange { base_revision, revision: edited.get_revision(), writes };
            self.adopt_catalog(edited);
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
            let call = self.call_service(replica, change, Priority::Live, Deadline::after(timeout));
            call.await.is_err().then(|| member.profile.name.clone())
        };
        let members = self.get_members();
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
        let catalog = self.get_catalog();
        if catalog.revision == change.base_revision {
            let mut entries = catalog.entries.clone();
            entries.apply_writes(change.writes);
            self.adopt_catalog(entries);
        }
        self.fetch_catalog(change.revision).await?;
        self.persist_catalog().await
    }
}
