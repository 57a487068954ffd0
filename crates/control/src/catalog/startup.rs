//! Brings a restarted node's copy of the catalog up to date, before that node serves clients.

use std::time::Duration;

use cellswarm_types::CellError;
use tokio::time::sleep;

use super::Shard;
use crate::{CatalogStore, Deadline};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl CatalogStore {
    /// Like [`Self::refresh_catalog`], for the token shards too. While the catalog has no majority, as
    /// after a blackout, the revision that the running nodes know is sufficient.
    pub async fn refresh_at_startup(&self, deadline: Deadline) -> Result<(), CellError> {
        tokio::select! {
            result = self.refresh_catalog(deadline) => drop(result?),
            result = self.wait_for_gossiped_revision() => result?,
        }
        for shard in Shard::list_all() {
            self.fetch_listed_shard(shard, deadline).await?;
        }
        Ok(())
    }

    /// Returns once the catalog has no majority, and this node has the revision of its peers.
    async fn wait_for_gossiped_revision(&self) -> Result<(), CellError> {
        let mut required_revision = None;
        // The sleep lets the replicas of the catalog answer after the first peer has.
        while required_revision.is_none_or(|revision| revision > self.get_catalog().revision)
            || !self.swarm.node.lacks_majority(Shard::Main.get_cell().id()).await?
        {
            required_revision = self.swarm.node.get_required_catalog_version();
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
