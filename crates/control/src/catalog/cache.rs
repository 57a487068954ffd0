//! This node's copy of the catalog, in memory and on disk.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::DeploymentInfo;
use cellswarm_engine::Rollout;
use cellswarm_storage::NamedFiles;
use cellswarm_types::{CellError, ErrorCode, codec};
use tokio::sync::watch;

use super::{Catalog, CatalogEntries, Shard};
use crate::CatalogStore;
use crate::key_ring::apply_key_ring;

pub(crate) const CATALOG_FILE_NAME: &str = "catalog";
const PERSIST_RETRY_INTERVAL: Duration = Duration::from_secs(10);

impl Catalog {
    /// Returns the shards that are intact on disk. Blocks on the disk.
    pub(crate) fn read_files(files: &NamedFiles) -> Self {
        let mut catalog = Self::default();
        for shard in Shard::list_all() {
            if let Ok(Some(contents)) = files.read_file(&shard.format_file_name())
                && let Ok(entries) = codec::decode(&contents)
            {
                catalog.set_shard(shard, entries);
            }
        }
        catalog
    }
}

impl CatalogStore {
    /// Returns this node's copy, which can be stale.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.current.borrow().clone()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.current.subscribe()
    }

    /// Makes the committed `entries` this node's copy of `shard`, unless that is already as recent.
    pub(super) fn adopt_shard(&self, shard: Shard, entries: CatalogEntries) {
        let revision = entries.get_revision();
        if shard == Shard::Main && revision > self.get_catalog().revision {
            // This compares with the current copy, so it must precede the replacement.
            apply_key_ring(self, &entries.clone().into());
        }
        let is_adopted = self.current.send_if_modified(|catalog| {
            let is_newer = revision > catalog.get_shard(shard).get_revision();
            if is_newer {
                Arc::make_mut(catalog).set_shard(shard, entries);
            }
            is_newer
        });
        if !is_adopted {
            return;
        }
        tracing::debug!(?shard, revision, "adopted a catalog shard");
        let catalog = self.get_catalog();
        self.credentials.remove_revoked(&catalog);
        if shard == Shard::Main {
            self.report_rollouts(&catalog);
            self.swarm.node.set_placement_rules(catalog.placement_rules.clone(), catalog.revision);
            self.swarm.node.raise_catalog_version(revision);
        }
    }

    /// A missing or corrupt file is no error, because any peer can replace it.
    pub(crate) async fn load_stored_catalog(&self) {
        for shard in Shard::list_all() {
            if shard != Shard::Main && self.get_catalog().get_listed_revision(shard) == 0 {
                continue;
            }
            let contents =
                self.swarm.node.read_file(&shard.format_file_name()).await.ok().flatten();
            let entries = contents.and_then(|bytes| codec::decode::<CatalogEntries>(&bytes).ok());
            if let Some(entries) = entries {
                *self.persisted_revisions[shard].lock().await = entries.get_revision();
                self.adopt_shard(shard, entries);
            }
        }
    }

    /// Returns when the current copy of `shard`, or a later one, is on disk.
    pub(super) async fn persist_shard(&self, shard: Shard) -> Result<(), CellError> {
        let mut persisted_revision = self.persisted_revisions[shard].lock().await;
        let entries = self.get_catalog().get_shard(shard).clone();
        if entries.get_revision() > *persisted_revision {
            let contents = codec::encode(&entries).into();
            self.swarm.node.write_file(&shard.format_file_name(), contents).await.map_err(
                |error| {
                    ErrorCode::Unavailable
                        .with_message(format!("cannot store the catalog: {error}"))
                },
            )?;
            *persisted_revision = entries.get_revision();
        }
        Ok(())
    }

    pub(super) async fn persist_catalog_changes(self: Arc<Self>) {
        let mut catalog = self.watch_catalog();
        catalog.mark_changed();
        while catalog.changed().await.is_ok() {
            for shard in Shard::list_all() {
                while let Err(error) = self.persist_shard(shard).await {
                    tracing::warn!("{}", error.message);
                    tokio::time::sleep(PERSIST_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Tells the engine which deployment each cell runs. An outdated `catalog` has no effect.
    pub(crate) fn report_rollouts(&self, catalog: &Catalog) {
        let create_rollout = |stable: &DeploymentInfo| Rollout {
            stable: stable.deployment,
            equivalent_deployments: stable.equivalent_deployments.clone(),
            canary: (catalog.canaries.get(&stable.type_name))
                .and_then(|info| Some((info.deployment, info.canary.clone()?))),
        };
        let rollouts =
            catalog.types.iter().map(|(name, info)| (name.clone(), create_rollout(info)));
        self.swarm.node.get_type_registry().set_catalog(catalog.revision, rollouts);
    }
}
