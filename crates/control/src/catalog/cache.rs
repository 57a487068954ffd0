//! This node's copy of the catalog, in memory and on disk.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode, codec};
use tokio::sync::{Mutex, watch};

use super::refresh::RefreshState;
use super::{Catalog, CatalogEntries};
use crate::Control;

pub(crate) const CATALOG_FILE_NAME: &str = "catalog";
const PERSIST_RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct CatalogCache {
    current: watch::Sender<Arc<Catalog>>,
    /// Locked during a write, so that an older revision never replaces a newer one on disk.
    persisted_revision: Mutex<u64>,
    /// Locked during a commit, so that updates through this node do not conflict with each other.
    pub(super) commit_lock: Mutex<()>,
    pub(super) refresh: RefreshState,
}

impl Control {
    /// Returns this node's copy, which can be stale.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.current.borrow().clone()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.catalog.current.subscribe()
    }

    /// Makes the committed `entries` this node's copy, unless that is already as recent.
    pub(super) fn adopt_catalog(&self, entries: CatalogEntries) {
        if entries.get_revision() <= self.get_catalog().revision {
            return;
        }
        let catalog = Catalog::from(entries);
        tracing::debug!(revision = catalog.revision, "adopted a catalog");
        self.apply_key_ring(&catalog);
        self.credentials.remove_revoked(&catalog);
        self.node.raise_catalog_version(catalog.revision);
        self.catalog.current.send_replace(Arc::new(catalog));
    }

    /// A missing or corrupt file is no error, because any peer can replace it.
    pub(crate) async fn load_stored_catalog(&self) {
        let contents = self.node.read_file(CATALOG_FILE_NAME).await.ok().flatten();
        if let Some(entries) = contents.and_then(|contents| codec::decode(&contents).ok()) {
            self.adopt_catalog(entries);
            *self.catalog.persisted_revision.lock().await = self.get_catalog().revision;
        }
    }

    /// Returns when the current copy, or a later one, is on disk.
    pub(super) async fn persist_catalog(&self) -> Result<(), CellError> {
        let mut persisted_revision = self.catalog.persisted_revision.lock().await;
        let catalog = self.get_catalog();
        if catalog.revision > *persisted_revision {
            let contents = codec::encode(&catalog.entries).into();
            self.node.write_file(CATALOG_FILE_NAME, contents).await.map_err(|error| {
                ErrorCode::Unavailable.with_message(format!("cannot store the catalog: {error}"))
            })?;
            *persisted_revision = catalog.revision;
        }
        Ok(())
    }

    pub(super) async fn persist_catalog_changes(self: Arc<Self>) {
        let mut catalog = self.watch_catalog();
        catalog.mark_changed();
        while catalog.changed().await.is_ok() {
            while let Err(error) = self.persist_catalog().await {
                tracing::warn!("{}", error.message);
                tokio::time::sleep(PERSIST_RETRY_INTERVAL).await;
            }
        }
    }
}
