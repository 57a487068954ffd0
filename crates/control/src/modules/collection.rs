//! Deletes the modules that no retained deployment has, from the swarm and from this node's disk.
//!
//! Each node examines the module cells of which it holds a replica. That also finds the modules of
//! failed deployments, of which the catalog has no record.
//!
//! # Invariant
//!
//! The chunks of a deployment's module exist when it commits, whatever the timing:
//!
//! - A deployment reads the catalog's collection count, writes each chunk with a new stamp, and
//!   commits only if that count is unchanged. Otherwise it starts again.
//! - A collection reads a chunk's stamp, raises the count in a commit that sees no deployment of the
//!   module, and deletes the chunk only if its stamp is unchanged.
//!
//! So a write after the collection's read defeats or follows the deletion, and a write before it
//! belongs to a deployment that the collection sees, or that starts again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::DeploymentInfo;
use cellswarm_types::{
    CellDescription, CellError, CellName, ErrorCode, MODULE_TYPE, Operation, StatePage, SwarmTime,
    codec,
};
use tokio::time::{sleep, timeout};

use super::ModuleId;
use super::fetch::CHUNK_KEY;
use crate::deployments::removal::PENDING_REMOVAL_PREFIX;
use crate::deployments::{DEPLOYMENT_PREFIX, History};
use crate::{CatalogEntries, Deadline, ModuleStore};

const COUNT_KEY: &str = "module-collections";
pub(super) const STAMP_KEY: &str = "stamp";
/// Keeps a collection from making a deployment start again. Safety does not depend on it.
const MIN_CHUNK_AGE: Duration = Duration::from_secs(10);
const IDLE_INTERVAL: Duration = Duration::from_secs(3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Lets one replica's node delete a chunk before the others examine it.
const MAX_START_DELAY: Duration = Duration::from_secs(5);
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// The time of a write, and a random number.
type Stamp = (SwarmTime, u64);

impl CatalogEntries {
    fn get_collection_count(&self) -> u64 {
        self.get(COUNT_KEY).unwrap_or(0)
    }

    fn list_module_hashes(&self) -> BTreeSet<String> {
        let deployments = self.scan_prefix::<DeploymentInfo>(DEPLOYMENT_PREFIX);
        let removals = self.scan_prefix::<Vec<String>>(PENDING_REMOVAL_PREFIX);
        let modules = deployments.map(|(_, info)| info).chain(self.list_staged_modules());
        let hashes = modules.map(|info| info.module_hash);
        hashes.chain(removals.flat_map(|(_, hashes)| hashes)).collect()
    }
}

/// Shows that a module is durable in the catalog revisions that it accepts.
pub(crate) struct StorageReceipt {
    module_hash: String,
    /// The count before the module's chunks were written, or `None` if they were not.
    collection_count: Option<u64>,
}

impl StorageReceipt {
    /// Accepts only a catalog that retains a deployment of the module.
    pub fn from_deployment(deployment: &DeploymentInfo) -> Self {
        Self { module_hash: deployment.module_hash.clone(), collection_count: None }
    }

    pub fn accepts_catalog(&self, entries: &CatalogEntries) -> bool {
        self.collection_count == Some(entries.get_collection_count())
            || self.collection_count.is_none()
                && entries.list_module_hashes().contains(&self.module_hash)
    }
}

fn get_module_hash(chunk: &CellName) -> &str {
    chunk.instance_name().split('-').next().unwrap_or_default()
}

/// Returns those of `chunks` that may be deleted if their stamps are unchanged.
fn list_deletable_chunks<'a, T>(
    entries: &mut CatalogEntries,
    chunks: &'a [(CellName, T)],
) -> Vec<&'a (CellName, T)> {
    let hashes = entries.list_module_hashes();
    let unused: Vec<_> =
        chunks.iter().filter(|(chunk, _)| !hashes.contains(get_module_hash(chunk))).collect();
    if !unused.is_empty() {
        entries.insert(COUNT_KEY, &(entries.get_collection_count() + 1));
    }
    unused
}

impl ModuleStore {
    pub(super) fn create_stamp(&self) -> Bytes {
        let stamp: Stamp = (self.swarm.node.read_clock().swarm_time, rand::random());
        codec::encode(&stamp).into()
    }

    /// Stores `module` for a deployment, which must check the receipt in its commit.
    pub(crate) async fn store_deployed_module(
        &self,
        module: Bytes,
        deadline: Deadline,
    ) -> Result<StorageReceipt, CellError> {
        let collection_count =
            self.catalog.refresh_catalog(deadline).await?.entries.get_collection_count();
        let module_hash = self.store_module(module, deadline).await?.format_hash();
        Ok(StorageReceipt { module_hash, collection_count: Some(collection_count) })
    }

    /// Runs after each change of the catalog that releases a module, and once an hour.
    pub(super) async fn collect_unused_modules(self: Arc<Self>) {
        let mut catalogs = self.catalog.watch_catalog();
        let (mut hashes, mut interval) = (BTreeSet::new(), RETRY_INTERVAL);
        loop {
            let wait_for_release = async {
                loop {
                    let current = catalogs.borrow_and_update().clone().entries.list_module_hashes();
                    let previous = std::mem::replace(&mut hashes, current);
                    if !previous.is_subset(&hashes) || catalogs.changed().await.is_err() {
                        return;
                    }
                }
            };
            _ = timeout(interval, wait_for_release).await;
            sleep(MAX_START_DELAY.mul_f64(rand::random())).await;
            self.remove_unused_files().await;
            interval = self.delete_unused_chunks().await.unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot delete unused modules yet");
                RETRY_INTERVAL
            });
        }
    }

    /// Also keeps the module that `deployment rollback` restores, which then needs no module cell.
    pub(super) async fn remove_unused_files(&self) {
        let catalog = self.catalog.get_catalog();
        let mut retained =
            Vec::from_iter(catalog.list_active_deployments().map(ModuleId::from_deployment));
        for type_name in catalog.types.keys() {
            let history = History::read(&catalog.entries, type_name).deployments;
            let previous = history.iter().filter(|info| info.canary.is_none()).nth_back(1);
            retained.extend(previous.map(ModuleId::from_deployment));
        }
        let staged = catalog.entries.list_staged_modules();
        retained.extend(staged.map(|info| ModuleId::from_deployment(&info)));
        retained.extend(self.list_pending_modules(&retained));
        if let Err(error) = self.files.remove_modules_except(retained).await {
            tracing::debug!(%error, "cannot remove unused modules");
        }
    }

    /// Returns the time until the next collection.
    async fn delete_unused_chunks(&self) -> Result<Duration, CellError> {
        let hashes = self.catalog.get_catalog().entries.list_module_hashes();
        let candidates = self.swarm.node.filter_replicas(move |replica| {
            let name = &replica.header.name;
            let is_unused = name.type_name() == MODULE_TYPE
                && !replica.header.status.is_deleted()
                && !hashes.contains(get_module_hash(name));
            is_unused.then(|| name.clone())
        });
        let (mut chunks, mut interval) = (Vec::new(), IDLE_INTERVAL);
        for chunk in candidates.await? {
            match self.read_stamp(&chunk).await {
                Ok(None) => {}
                Ok(Some(stamp)) if self.is_recent_stamp(stamp.as_deref()) => {
                    interval = MIN_CHUNK_AGE
                }
                Ok(Some(stamp)) => chunks.push((chunk, stamp)),
                Err(_) => interval = interval.min(RETRY_INTERVAL),
            }
        }
        if chunks.is_empty() {
            return Ok(interval);
        }
        let condemn = |entries: &mut CatalogEntries| Ok(list_deletable_chunks(entries, &chunks));
        for (chunk, stamp) in
            self.catalog.update_catalog(Deadline::after(STEP_TIMEOUT), condemn).await?.value
        {
            let deletion = Operation::Transact {
                conditions: vec![(STAMP_KEY.into(), stamp.clone())],
                writes: vec![(CHUNK_KEY.into(), None), (STAMP_KEY.into(), None)],
            };
            match self
                .swarm
                .submit_operation(chunk.clone(), deletion, Deadline::after(STEP_TIMEOUT))
                .await
            {
                Ok(_) => tracing::info!(%chunk, "deleted a chunk of an unused module"),
                Err(error) if error.code == ErrorCode::Conflict => interval = MIN_CHUNK_AGE,
                Err(_) => interval = interval.min(RETRY_INTERVAL),
            }
        }
        Ok(interval)
    }

    /// Returns `None` for a deleted chunk, and `Some(None)` for one of release 0.5.0 or earlier.
    async fn read_stamp(&self, chunk: &CellName) -> Result<Option<Option<Bytes>>, CellError> {
        let deadline = Deadline::after(STEP_TIMEOUT);
        let inspection =
            self.swarm.submit_operation(chunk.clone(), Operation::Inspect, deadline).await?;
        if inspection.decode_body::<CellDescription>()?.is_deleted {
            return Ok(None);
        }
        let scan = Operation::Scan { prefix: STAMP_KEY.into(), after: None, max_bytes: 0 };
        let mut page: StatePage =
            self.swarm.submit_operation(chunk.clone(), scan, deadline).await?.decode_body()?;
        Ok(Some(page.entries.pop().map(|(_, stamp)| stamp)))
    }

    fn is_recent_stamp(&self, stamp: Option<&[u8]>) -> bool {
        stamp.and_then(|bytes| codec::decode::<Stamp>(bytes).ok()).is_some_and(|(time, _)| {
            self.swarm.node.read_clock().swarm_time.abs_diff(time)
                < MIN_CHUNK_AGE.as_millis() as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::deployments::format_deployment_key;

    #[test]
    fn a_deployment_and_a_collection_of_its_module_exclude_each_other() {
        let deployment = DeploymentInfo { module_hash: "ab".into(), ..DeploymentInfo::default() };
        let chunks = [(CellName::new_system("module", "ab-0"), ())];
        let written = StorageReceipt { module_hash: "ab".into(), collection_count: Some(0) };
        let retained = StorageReceipt::from_deployment(&deployment);

        let mut entries = CatalogEntries::default();
        entries.insert(&format_deployment_key(&deployment), &deployment);
        assert!(list_deletable_chunks(&mut entries, &chunks).is_empty());
        assert!(written.accepts_catalog(&entries) && retained.accepts_catalog(&entries));

        let mut removing = CatalogEntries::default();
        removing.insert(&format!("{PENDING_REMOVAL_PREFIX}kv"), &["ab"]);
        assert!(list_deletable_chunks(&mut removing, &chunks).is_empty());

        entries.remove(&format_deployment_key(&deployment));
        assert!(written.accepts_catalog(&entries) && !retained.accepts_catalog(&entries));
        assert_eq!(list_deletable_chunks(&mut entries, &chunks).len(), 1);
        assert!(!written.accepts_catalog(&entries));
    }
}
